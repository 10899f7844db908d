//! `truckee write`.

use anyhow::Result;
use truckee_client::StreamPosition;

use crate::directories::TrashOptions;
use crate::options::{ConflictOptions, GlobalOptions};
use crate::output::print_version;
use crate::session::{Workload, run_client};
use crate::target::Target;
use crate::transfer::Source;
use crate::units::parse_size;

/// Writes standard input as one atomic version and prints its number
#[derive(clap::Args)]
pub struct Arguments {
    /// A write capability, @FILE or ALIAS:path
    target: Target,
    /// The first byte to overwrite. The file is extended if needed
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    offset: u64,
    #[command(flatten)]
    conflict: ConflictOptions,
    #[command(flatten)]
    trash: TrashOptions,
}

impl Arguments {
    pub fn run(self, options: &GlobalOptions) -> Result<()> {
        run_client(options, Workload::Transfer, async |client| {
            let source = Source::open_standard_input()?;
            let file = self.conflict.open_target(client, &self.target).await?;
            let position = StreamPosition::Offset(self.offset);
            let edit = source.stage_edit(&file, position, self.conflict.to_edit()).await?;
            print_version(
                self.trash.build_directories(client).commit_edit(&file, edit).await?.version,
            );
            Ok(())
        })
    }
}
