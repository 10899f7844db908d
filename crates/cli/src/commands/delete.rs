//! `truckee delete`.

use anyhow::{Result, ensure};
use truckee_directory::{Attributes, FileKind, Owner};

use crate::directories::build_directories;
use crate::options::GlobalOptions;
use crate::session::{Workload, open_target, run_client};
use crate::target::Target;

/// Deletes a file permanently and frees its space. `rm` goes through the trash instead
#[derive(clap::Args)]
pub struct Arguments {
    /// A write capability, @FILE, or an owning entry as ALIAS:path/name
    target: Target,
}

impl Arguments {
    pub fn run(self, options: &GlobalOptions) -> Result<()> {
        run_client(options, Workload::Edit, async |client| {
            let directories = build_directories(client);
            if let Some((parent, name)) = self.target.open_parent(&directories).await? {
                let entry = parent.get_entry(&name).await?;
                ensure!(
                    !entry.is_link(),
                    "the entry is a link and does not own the file; use `rm`"
                );
                return Ok(parent.delete_entry(&entry).await?);
            }
            let file = open_target(client, &self.target).await?;
            let status = file.get_status().await?;
            if Attributes::from_metadata(&status.metadata).kind != FileKind::Directory {
                return Ok(file.delete().await.map(drop)?);
            }
            // The directory may hold the only keys that can free its files.
            let directory = directories.open_root(file.get_capability()).await?;
            ensure!(
                directory.list_entries(&[], 1).await?.is_empty()
                    && directory
                        .list_owned_files()
                        .await?
                        .iter()
                        .all(|it| it.owner == Owner::Schedule),
                "the directory has entries, trash or uploads; use `rm -r` and `trash purge --all` first"
            );
            Ok(directory.delete_root(status.version).await?)
        })
    }
}
