//! `truckee mv`.

use anyhow::Result;
use truckee_directory::Precondition;

use crate::directories::{TrashOptions, locate_destination, purge_expired_trash};
use crate::options::GlobalOptions;
use crate::session::{Workload, run_client};
use crate::target::Target;

/// Renames a file or directory. A replaced file goes to the trash
#[derive(clap::Args)]
pub struct Arguments {
    /// The entry to rename, as ALIAS:path/name
    source: Target,
    /// Its new path, or an existing directory to move it into
    destination: Target,
    /// Fails if the new name exists
    #[arg(long, short)]
    no_clobber: bool,
    #[command(flatten)]
    trash: TrashOptions,
}

impl Arguments {
    pub fn run(self, options: &GlobalOptions) -> Result<()> {
        run_client(options, Workload::Edit, async |client| {
            let directories = self.trash.build_directories(client);
            let (parent, name) = self.source.require_parent(&directories).await?;
            let (destination, new_name) =
                locate_destination(&directories, &self.destination, Some(&name)).await?;
            let precondition =
                if self.no_clobber { Precondition::Absent } else { Precondition::Any };
            parent.rename_entry(&name, &destination, &new_name, precondition).await?;
            purge_expired_trash(&destination).await;
            Ok(())
        })
    }
}
