//! `truckee cp`.

use anyhow::{Context, Result, ensure};
use truckee_directory::{FileKind, Profile};

use crate::copy::{Copier, Node, Slot};
use crate::directories::{TrashOptions, locate_destination, purge_expired_trash};
use crate::exit::UsageError;
use crate::options::GlobalOptions;
use crate::profile::build_profile_parser;
use crate::session::{Workload, run_client};
use crate::snapshot_options::SnapshotOptions;
use crate::target::Target;

/// Copies files and directories to, from or within the grid, with their modes and times
///
/// An argument is a local path unless it is a capability, @FILE or ALIAS:path. Write ./a:b for a
/// local name with a colon.
#[derive(clap::Args)]
pub struct Arguments {
    /// The file or directory to copy
    source: Target,
    /// The path of the copy, or an existing directory to copy into
    destination: Target,
    /// Copies a directory with its contents. A source without a name, such as ALIAS: or `.`, is
    /// merged into the destination
    #[arg(long, short)]
    recursive: bool,
    /// Also replaces files whose mode is read-only
    #[arg(long, short)]
    force: bool,
    /// Gives the copies this encoding instead of their sources' one
    #[arg(long, value_name = "NAME", value_parser = build_profile_parser())]
    profile: Option<Profile>,
    #[command(flatten)]
    snapshot: SnapshotOptions,
    #[command(flatten)]
    trash: TrashOptions,
}

impl Arguments {
    pub fn run(self, options: &GlobalOptions) -> Result<()> {
        self.snapshot.check_source(&self.source)?;
        ensure!(
            self.source.to_local_path().is_none() || self.destination.to_local_path().is_none(),
            UsageError(
                "both arguments are local paths; expected ALIAS:path or a capability".into()
            )
        );
        ensure!(
            self.profile.is_none() || self.destination.to_local_path().is_none(),
            UsageError("--profile needs a destination on a grid".into())
        );
        run_client(options, Workload::Transfer, async |client| {
            let directories = self.trash.build_directories(client);
            let source_layer =
                self.trash.build_directories(&self.snapshot.open_client(client).await?);
            let (source, name) = Node::open_argument(&self.source, &source_layer).await?;
            let is_directory = source.get_kind() == FileKind::Directory;
            ensure!(self.recursive || !is_directory, "the source is a directory; use -r");
            let copier = Copier::new(self.force, self.profile);
            if let Some(path) = self.destination.to_local_path() {
                let slot = match name.as_deref() {
                    Some(name) if path.is_dir() => Slot::join_local(path, name),
                    None if is_directory && path.is_dir() => Slot::LocalRoot(path.into()),
                    _ => Slot::Local(path.into()),
                };
                return copier.copy_node(source, slot).await;
            }
            let destination = &self.destination;
            let slot = match name {
                None if is_directory => match destination.open_parent(&directories).await? {
                    Some((parent, name)) => match parent.find_entry(&name).await? {
                        Some(entry) => Slot::Root(parent.open_directory(&entry).await?),
                        None => Slot::Entry(parent, name),
                    },
                    None => Slot::Root(destination.open_directory(&directories).await?),
                },
                name => {
                    let (parent, name) =
                        locate_destination(&directories, destination, name.as_deref()).await?;
                    Slot::Entry(parent, name)
                }
            };
            let directory = slot.get_directory().context("the destination is on the grid")?.clone();
            copier.copy_node(source, slot).await?;
            purge_expired_trash(&directory).await;
            Ok(())
        })
    }
}
