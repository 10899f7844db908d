//! What the directory commands share.

use std::time::Duration;

use anyhow::{Context, Result};
use tokio::time::timeout;
use truckee_client::Client;
use truckee_directory::{Attributes, Directories, Directory, DirectoryOptions, Error, FileKind};

use crate::exit::AppliedSteps;
use crate::output::print_message;
use crate::target::Target;
use crate::units::parse_duration;

/// How long a command spends on expired trash. The next command resumes the purge.
const PURGE_TIMEOUT: Duration = Duration::from_secs(3);

/// The option of commands that can remove or replace an entry or a version.
#[derive(clap::Args)]
pub struct TrashOptions {
    /// How long a removed file stays in the trash, and an overwritten version restorable
    #[arg(long, value_name = "DURATION", env = "TRUCKEE_TRASH_RETENTION")]
    #[arg(default_value = "7d", value_parser = parse_duration)]
    trash_retention: Duration,
}

impl TrashOptions {
    /// Applies this retention to the versions of `client`, and returns the default settings with it.
    pub fn apply_retention(&self, client: &Client) -> DirectoryOptions {
        client.set_version_retention(self.trash_retention);
        DirectoryOptions { trash_retention: self.trash_retention, ..Default::default() }
    }

    /// Returns the directory layer with this retention.
    pub fn build_directories(&self, client: &Client) -> Directories {
        Directories::new(client.clone(), self.apply_retention(client))
    }
}

/// Returns the directory layer for a command that puts nothing in the trash.
pub fn build_directories(client: &Client) -> Directories {
    Directories::new(client.clone(), DirectoryOptions::default())
}

/// Frees the expired trash below the root of `directory`. The command has succeeded either way.
pub async fn purge_expired_trash(directory: &Directory) {
    let root = directory.get_root();
    if root.is_writable()
        && root.get_directories().get_client().get_snapshot().is_none()
        && let Ok(report) = timeout(PURGE_TIMEOUT, root.purge_expired_trash()).await
        && let Some(error) = report.first_error
    {
        print_message(format_args!("warning: some expired trash is not purged yet: {error}"));
    }
}

/// Returns the directory and name that `mv`, `ln` or `cp` creates. A `destination` that is a
/// directory receives `source_name`.
pub async fn locate_destination(
    directories: &Directories,
    destination: &Target,
    source_name: Option<&[u8]>,
) -> Result<(Directory, Vec<u8>)> {
    let directory = match destination.open_parent(directories).await? {
        None => destination.open_directory(directories).await?,
        Some((parent, name)) => match parent.find_entry(&name).await? {
            Some(entry) if entry.kind == FileKind::Directory => {
                parent.open_directory(&entry).await?
            }
            None if destination.has_trailing_slash() => return Err(Error::NotFound(name).into()),
            _ => return Ok((parent, name)),
        },
    };
    let name = source_name.context("the source has no name, so the destination needs a new one")?;
    Ok((directory, name.to_vec()))
}

/// Opens the subdirectory `name`, and creates it if it is missing.
pub async fn ensure_directory(
    parent: &Directory,
    name: &[u8],
    steps: &AppliedSteps,
) -> Result<Directory> {
    if parent.find_entry(name).await?.is_none() {
        match parent.create_directory(name, Attributes::new(FileKind::Directory)).await {
            Err(Error::AlreadyExists(_)) => {}
            result => return Ok(result.inspect(|_| steps.record_step())?.1),
        }
    }
    Ok(parent.open_directory(&parent.get_entry(name).await?).await?)
}

/// Fails if `directory` is deleted or is a regular file. Opening it does not read it.
pub async fn check_directory(directory: &Directory) -> Result<()> {
    Ok(directory.list_entries(&[], 1).await.map(drop)?)
}

/// Like [`check_directory`], and also fails if `directory` is in the trash, where an alias still reaches it.
pub async fn check_live_directory(directory: &Directory) -> Result<()> {
    check_directory(directory).await?;
    Ok(directory.check_active().await?)
}
