//! `truckee rm`.

use anyhow::Result;
use truckee_directory::{Error, FileKind, Precondition};

use crate::directories::{TrashOptions, purge_expired_trash};
use crate::exit::AppliedSteps;
use crate::options::GlobalOptions;
use crate::session::{Workload, run_client};
use crate::target::Target;

/// Removes entries. An owning entry goes to the trash; removing a link leaves its file alone
#[derive(clap::Args)]
pub struct Arguments {
    /// Files, links or empty directories, as ALIAS:path/name
    #[arg(required = true)]
    targets: Vec<Target>,
    /// Removes a directory with its contents
    #[arg(long, short)]
    recursive: bool,
    /// Ignores a name that does not exist
    #[arg(long, short)]
    force: bool,
    #[command(flatten)]
    trash: TrashOptions,
}

impl Arguments {
    pub fn run(self, options: &GlobalOptions) -> Result<()> {
        run_client(options, Workload::Edit, async |client| {
            let (directories, mut last_parent) = (self.trash.build_directories(client), None);
            let steps = AppliedSteps::default();
            for (index, target) in self.targets.iter().enumerate() {
                let remove_target = async {
                    let (parent, name) = target.require_parent(&directories).await?;
                    let entry = parent.get_entry(&name).await?;
                    if !self.recursive && entry.kind == FileKind::Directory && !entry.is_link() {
                        parent.remove_directory(&name).await?;
                    } else {
                        parent.remove_tree(&name, Precondition::File(entry.file_id)).await?;
                    }
                    steps.record_step();
                    anyhow::Ok(parent)
                };
                match remove_target.await {
                    Err(error)
                        if self.force
                            && matches!(error.downcast_ref(), Some(Error::NotFound(_))) => {}
                    result => {
                        last_parent = Some(result.map_err(|error| {
                            steps.convert_error(error, index + 1 < self.targets.len())
                        })?)
                    }
                }
            }
            if let Some(parent) = last_parent {
                purge_expired_trash(&parent).await;
            }
            Ok(())
        })
    }
}
