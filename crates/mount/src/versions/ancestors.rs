//! `DIRECTORY/.snapshots/NAME` bypasses the directories that were above `DIRECTORY` in that snapshot, so
//! the kernel cannot check their modes.

use futures::future::try_join_all;
use truckee_client::{Error as ClientError, FileId};
use truckee_directory::{Attributes, Directories, Directory, Error, MAX_LIST_ENTRIES, Result};

const SEARCH_BITS: u16 = 0o111;

/// A directory on the path of the caller, who therefore has its current search permission.
pub(crate) struct Ancestor {
    pub(crate) directory: Directory,
    /// The name of the next directory on that path.
    pub(crate) child_name: Vec<u8>,
}

impl Ancestor {
    /// Returns whether it is known to lead to `child_id` in `snapshot`, for everyone who can search it now.
    async fn was_searchable(&self, snapshot: &Directories, child_id: FileId) -> Result<bool> {
        let directory = snapshot.open_root(self.directory.get_capability()).await?;
        let entry = directory.find_entry(&self.child_name).await?;
        if entry.is_none_or(|entry| entry.file_id != child_id) {
            let entries = directory.list_entries(b"", MAX_LIST_ENTRIES).await?;
            if entries.iter().all(|entry| entry.file_id != child_id) {
                return Ok(false);
            }
        }
        let old = Attributes::from_metadata(&directory.get_file().get_status().await?.metadata);
        if old.mode & SEARCH_BITS == SEARCH_BITS {
            return Ok(true);
        }
        let current = self.directory.get_file().to_cached().get_status().await?;
        let current = Attributes::from_metadata(&current.metadata);
        Ok(current.mode & !old.mode & SEARCH_BITS == 0
            && (current.user_id, current.group_id) == (old.user_id, old.group_id))
    }
}

/// Returns whether everyone who reaches `directory_id` through `ancestors`, of which the first is its
/// parent, could also reach it in `snapshot`.
pub(super) async fn was_reachable(
    snapshot: &Directories,
    directory_id: FileId,
    ancestors: &[Ancestor],
) -> Result<bool> {
    let child_ids =
        std::iter::once(directory_id).chain(ancestors.iter().map(|it| it.directory.get_file_id()));
    let checks = Vec::from_iter(
        ancestors.iter().zip(child_ids).map(|(it, child_id)| it.was_searchable(snapshot, child_id)),
    );
    match try_join_all(checks).await {
        Err(Error::Client(ClientError::NotInSnapshot { .. })) => Ok(false),
        results => Ok(!results?.contains(&false)),
    }
}
