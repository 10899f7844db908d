//! Finds out whether another client has removed an open file, which then has a link count of 0.
//!
//! A program that waits for a lock file checks that count, because the previous holder may have removed the
//! file. A file records neither its entry nor its removal, so only the trash tells a removal from a rename.

use truckee_directory::{Directory, Error};

use crate::errno::Result;
use crate::inode::{EntryState, Node};

impl Node {
    /// Returns whether the file, which has lost its entry in `directory`, was removed from there.
    async fn is_removed_from(&self, directory: &Directory) -> Result<bool> {
        // A read capability does not show the trash, and a removed file must not pass for a linked one.
        if !directory.is_writable() {
            return Ok(true);
        }
        match directory.has_trashed_file(self.get_file_id()).await {
            Ok(true) => return Ok(true),
            Err(error) if !error.is_deleted() => return Err(error.into()),
            _ => {}
        }
        // A purge deletes the file before it removes the entry from the trash.
        match self.file.get_status().await {
            Err(truckee_client::Error::Deleted) => Ok(true),
            result => Ok(result.map(|_| false)?),
        }
    }

    /// Updates [`NodeState::entry_state`](crate::inode::NodeState). It takes no round trip while the directory
    /// has a cache lease and the entry is unchanged.
    pub(super) async fn refresh_entry_state(&self) -> Result<()> {
        let location = self.get_location();
        let Some(directory) = &location.directory else { return Ok(()) };
        let cached = directory.to_cached();
        let find_entry = async {
            let entry = cached.find_entry(&location.entry.1).await?;
            let is_present = entry.is_some_and(|entry| entry.file_id == self.get_file_id());
            if is_present {
                cached.check_active().await?;
            }
            Ok::<_, Error>(is_present)
        };
        let entry_state = match find_entry.await {
            Ok(true) => EntryState::Present,
            // The entry has gone to the trash with its directory.
            Err(Error::Removed) => EntryState::Removed,
            Err(error) if !error.is_deleted() => return Err(error.into()),
            _ if self.state.lock().entry_state != EntryState::Present => return Ok(()),
            _ if self.is_removed_from(directory).await? => EntryState::Removed,
            _ => EntryState::Renamed,
        };
        // A lookup or this mount's rename may have found the file elsewhere meanwhile.
        if self.get_location().entry == location.entry {
            self.state.lock().entry_state = entry_state;
        }
        Ok(())
    }

    /// Makes the next `fstat` search the trash again, since a renamed file may have been removed by now.
    pub(crate) fn forget_rename(&self) {
        let entry_state = &mut self.state.lock().entry_state;
        if *entry_state == EntryState::Renamed {
            *entry_state = EntryState::Present;
        }
    }
}
