//! `truckee ln`.

use anyhow::{Context, Result};
use truckee_directory::{Attributes, FileKind, NewEntry, Precondition};

use crate::directories::{build_directories, locate_destination, purge_expired_trash};
use crate::options::GlobalOptions;
use crate::session::{Workload, open_target, run_client};
use crate::target::Target;

/// Shares a file or directory under another name, without owning it
///
/// Removing the link never destroys the file. Unlike a hard link, it does not keep the file alive
/// once the owning entry has left the trash.
#[derive(clap::Args)]
pub struct Arguments {
    /// A capability, @FILE or ALIAS:path
    source: Target,
    /// The new name, or an existing directory to link it into
    destination: Target,
    /// Stores only the read capability
    #[arg(long)]
    read_only: bool,
    /// Makes a symbolic link whose text is SOURCE
    #[arg(long, short, conflicts_with = "read_only")]
    symbolic: bool,
}

impl Arguments {
    pub fn run(self, options: &GlobalOptions) -> Result<()> {
        run_client(options, Workload::Edit, async |client| {
            let source_name = if self.symbolic { None } else { self.source.list_names()?.pop() };
            let (parent, name) = locate_destination(
                &build_directories(client),
                &self.destination,
                source_name.as_deref(),
            )
            .await?;
            if self.symbolic {
                let text = self.source.expose_bytes().to_vec();
                parent.create_file(&name, Attributes::new(FileKind::Symlink), text).await?;
            } else {
                let file = open_target(client, &self.source).await?;
                let status = file.get_status().await?;
                parent.get_directories().check_not_recoded(&file, &status).await?;
                let kind = Attributes::from_metadata(&status.metadata).kind;
                let read_capability =
                    file.get_capability().to_read().context("cannot link a verify capability")?;
                let capability =
                    if self.read_only { read_capability } else { file.get_capability().clone() };
                let entry = NewEntry { kind, capability, is_owner: false };
                parent.insert_entry(&name, &entry, Precondition::Absent).await?;
            }
            purge_expired_trash(&parent).await;
            Ok(())
        })
    }
}
