//! Finds a file that is in use, whose lock may protect any other entry of its directory.

use anyhow::{Context, Result};
use truckee_client::Error as ClientError;
use truckee_directory::{Directory, Entry, Error, FileKind, escape_name};

use super::Walk;
use super::restore::list_entries;

/// The reason why no entry of a directory is removed.
#[derive(Clone, Debug, thiserror::Error)]
#[error("'{}' in the same directory is in use", escape_name(name))]
pub struct LeasedFile {
    name: Vec<u8>,
    source: Error,
}

/// Returns a regular file of `directory` on which another client holds a lease.
pub async fn find_leased_file(directory: &Directory) -> Result<Option<LeasedFile>> {
    let mut entries = Vec::from_iter(list_entries(directory).await?.into_values());
    entries.retain(|entry| entry.kind == FileKind::File);
    let check_entry = async |entry: Entry| match directory.check_unused(&entry).await {
        Err(source @ Error::Client(ClientError::Leased { .. })) => {
            Err(LeasedFile { name: entry.name, source }.into())
        }
        result => Ok(result?),
    };
    match Walk::default().visit_files(entries, check_entry).await {
        Ok(()) => Ok(None),
        Err(error) => error.downcast().map(Some),
    }
}

/// Fails if another client has leased a file of `directory` since the check that has allowed its removals.
pub async fn check_after_removals(directory: &Directory) -> Result<()> {
    let context = "a file was locked during the removals; the removed entries are in the trash";
    find_leased_file(directory).await?.map_or(Ok(()), |file| Err(file).context(context))
}
