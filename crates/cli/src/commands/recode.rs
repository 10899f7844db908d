//! `truckee recode`.

use anyhow::Result;
use truckee_directory::Profile;

use crate::copy::recode::{SearchOptions, recode_target};
use crate::directories::TrashOptions;
use crate::options::GlobalOptions;
use crate::profile::build_profile_parser;
use crate::session::{Workload, run_client};
use crate::target::Target;

/// Converts a file or a tree to the encodings of a profile, and prints each converted path
///
/// Each file is replaced atomically by a copy with its attributes, links and retained versions, and
/// goes to the trash. Run it again to resume. It names a file that is being written, and exits with 1.
#[derive(clap::Args)]
pub struct Arguments {
    /// The file or directory, as ALIAS:path
    target: Target,
    /// Converts a directory's tree, and sets the profile of its new files
    #[arg(long, short)]
    recursive: bool,
    /// The profile to convert to
    #[arg(long, value_name = "NAME", value_parser = build_profile_parser())]
    profile: Profile,
    #[command(flatten)]
    search: SearchOptions,
    #[command(flatten)]
    trash: TrashOptions,
}

impl Arguments {
    pub fn run(self, options: &GlobalOptions) -> Result<()> {
        run_client(options, Workload::Transfer, async |client| {
            let target = (&self.target, &self.trash.build_directories(client));
            Box::pin(recode_target(target, self.profile, &self.search, self.recursive)).await
        })
    }
}
