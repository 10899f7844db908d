//! `truckee truncate`.

use anyhow::Result;

use crate::directories::TrashOptions;
use crate::options::{ConflictOptions, GlobalOptions};
use crate::output::print_version;
use crate::session::{Workload, run_client};
use crate::target::Target;
use crate::units::parse_size;

/// Shrinks or extends a file and prints the new version's number
#[derive(clap::Args)]
pub struct Arguments {
    /// A write capability, @FILE or ALIAS:path
    target: Target,
    /// The new size. Added bytes read as zeros and take no space
    #[arg(long, value_parser = parse_size)]
    size: u64,
    #[command(flatten)]
    conflict: ConflictOptions,
    #[command(flatten)]
    trash: TrashOptions,
}

impl Arguments {
    pub fn run(self, options: &GlobalOptions) -> Result<()> {
        run_client(options, Workload::Edit, async |client| {
            let file = self.conflict.open_target(client, &self.target).await?;
            #[expect(clippy::disallowed_methods, reason = "`--size 0` frees space on full servers")]
            let edit = self.conflict.to_edit().set_size(self.size).free_space_if_full();
            print_version(
                self.trash.build_directories(client).commit_edit(&file, edit).await?.version,
            );
            Ok(())
        })
    }
}
