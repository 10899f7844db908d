//! Scratch directories: no snapshot keeps the regular files that are created below one.
//!
//! The directories themselves are in snapshots, because they may own files that were moved there.

use futures::{StreamExt, TryStreamExt, stream};
use truckee_client::Error as ClientError;

use crate::purge::MAX_CONCURRENT_FILES;
use crate::{Directory, Entry, Error, FileKind, Result};

impl Directory {
    /// Returns [`crate::Attributes::is_scratch_directory`]. It takes no round trip once any version was read.
    pub async fn is_scratch(&self) -> Result<bool> {
        Ok(self.fetch_known_attributes().await?.is_scratch_directory)
    }

    /// Returns `entries` without the scratch files, if this is a scratch directory in a snapshot.
    pub async fn omit_scratch_files(&self, entries: Vec<Entry>) -> Result<Vec<Entry>> {
        if self.get_directories().get_client().get_snapshot().is_none()
            || !self.is_scratch().await?
        {
            return Ok(entries);
        }
        let filter_entry = |entry: Entry| async move {
            match self.open_file(&entry).await {
                Err(Error::Client(ClientError::NotInSnapshot { .. })) => Ok(None),
                result => result.map(|_| Some(entry)),
            }
        };
        let results = stream::iter(entries).map(filter_entry).buffered(MAX_CONCURRENT_FILES);
        Ok(results.try_collect::<Vec<_>>().await?.into_iter().flatten().collect())
    }

    /// Fails if `entry` owns a scratch file or directory, and the users of `destination` expect snapshots.
    pub(crate) async fn check_scratch_move(&self, entry: &Entry, destination: &Self) -> Result<()> {
        if entry.is_link() || !self.is_scratch().await? || destination.is_scratch().await? {
            return Ok(());
        }
        let is_scratch = match entry.kind {
            FileKind::File => {
                let file = self.open_file(entry).await?;
                file.get_status().await?;
                file.is_scratch()
            }
            // A restore moves it back to where the snapshot has it.
            FileKind::Directory if self.directories.get_bulk_operation().is_some() => false,
            FileKind::Directory => self.open_directory(entry).await?.is_scratch().await?,
            FileKind::Symlink => false,
        };
        if is_scratch { Err(Error::ScratchFile(entry.name.clone())) } else { Ok(()) }
    }
}
