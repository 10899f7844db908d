//! The guards of bulk commands, which remove, replace and move only files that no other client uses.
//!
//! No user has asked to displace that particular file, so the rules of POSIX do not apply. The file
//! gets the "replaced" mark even in a removal, and the label of that transaction makes it refuse locks
//! and changes of attributes.

use std::time::Duration;

use futures::TryStreamExt;
use truckee_client::{Edit, Error as ClientError, File, FileStatus, Retention, WriteReceipt};

use crate::file_intent::FileState;
use crate::file_leases::LeaseWait;
use crate::purge::MAX_CONCURRENT_FILES;
use crate::tree::Tree;
use crate::tree_purge::{Pass, TreeWalk};
use crate::tree_removal::ignore_unwritable_file;
use crate::{Directories, Directory, Entry, FileKind, Result, TrashId};

/// The bytes after which a name can extend that of its main file, as `db-wal` extends `db`.
const SUFFIX_SEPARATORS: &[u8] = b"-.";

/// Returns the names that the main files of the entry `name` would have.
pub fn list_main_names(name: &[u8]) -> impl Iterator<Item = &[u8]> {
    (1..name.len()).filter(|it| SUFFIX_SEPARATORS.contains(&name[*it])).map(|it| &name[..it])
}

/// The kind of command that uses a handle from [`crate::Directories::to_bulk`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BulkOperation {
    /// It makes a tree equal to another one.
    Mirror,
    /// It replaces files by equal copies.
    Recode,
}

impl BulkOperation {
    /// Returns the high bits of the ID of a transaction that displaces a file.
    pub(crate) fn to_label(self) -> u64 {
        u64::from_be_bytes(match self {
            Self::Mirror => *b"tkmirror",
            Self::Recode => *b"tkrecode",
        })
    }

    pub(crate) fn from_label(label: u64) -> Option<Self> {
        [Self::Mirror, Self::Recode].into_iter().find(|it| it.to_label() == label)
    }
}

impl Directories {
    /// Fails with [`ClientError::Replaced`] if a bulk command has displaced `file`, whose version has
    /// `status`. A lock on it would not exclude the clients that lock the file which now has its name.
    pub async fn check_lockable(
        &self,
        file: &File,
        status: &FileStatus,
    ) -> Result<(), ClientError> {
        if FileState::split_metadata(&status.metadata).1.find_bulk_operation().is_none() {
            return Ok(());
        }
        match self.check_writable(file, status).await {
            // Only a write capability can learn the outcome.
            Err(ClientError::PermissionDenied { .. }) => Err(ClientError::Replaced),
            result => result,
        }
    }

    /// Fails with [`ClientError::Replaced`] if a copy with another encoding has replaced `file`, whose
    /// version has `status`. It passes if `file` cannot learn the outcome, as in a snapshot.
    pub async fn check_not_recoded(
        &self,
        file: &File,
        status: &FileStatus,
    ) -> Result<(), ClientError> {
        let state = FileState::split_metadata(&status.metadata).1;
        let is_decidable = !state.is_pending()
            || (file.get_capability().get_write_key().is_some()
                && self.get_client().get_snapshot().is_none());
        match state.find_bulk_operation() {
            Some(BulkOperation::Recode) if is_decidable => self.check_writable(file, status).await,
            // A handle without an exemption reads the outcome of a public record.
            Some(BulkOperation::Recode) => {
                let file = Box::pin(self.get_client().open_file(file.get_capability())).await?;
                Box::pin(file.fetch_latest_view()).await.map(drop)
            }
            _ => Ok(()),
        }
    }

    /// Like [`File::commit`], for an `edit` that changes no byte. As in POSIX, it applies to a file that a
    /// program has replaced, but it fails with [`ClientError::Replaced`] if a bulk command has.
    pub async fn commit_attribute_edit(
        &self,
        file: &File,
        edit: Edit,
    ) -> Result<WriteReceipt, ClientError> {
        let original = edit.clone();
        let guarded_edit = edit.clone().update_metadata(move |metadata| {
            match FileState::split_metadata(metadata).1.find_bulk_operation() {
                Some(_) => Err(ClientError::Replaced),
                None => original.compute_metadata(metadata),
            }
        });
        match file.commit(guarded_edit).await {
            // The transaction may still abort, which this commit learns.
            Err(ClientError::Replaced) => {
                Box::pin(self.commit_edit(file, edit.set_default_retention(Retention::Never))).await
            }
            result => result,
        }
    }
}

impl Directory {
    /// Fails with [`ClientError::Leased`] if another client holds any lease on the file of `entry`,
    /// on one that it owns or has a link to, or on a main file of its name, for [`crate::DirectoryOptions::busy_timeout`].
    pub async fn check_unused(&self, entry: &Entry) -> Result<()> {
        self.wait_until_unused(&entry.name, Some(entry)).await
    }

    /// In a bulk command, it is [`Self::check_unused`] for `name` and its `entry`. Otherwise it passes.
    pub(crate) async fn check_bulk_change(&self, name: &[u8], entry: Option<&Entry>) -> Result<()> {
        match self.directories.get_bulk_operation() {
            Some(_) => Box::pin(self.wait_until_unused(name, entry)).await,
            None => Ok(()),
        }
    }

    /// A mount releases its lease just after `close`, so a single check would refuse a finished save.
    async fn wait_until_unused(&self, name: &[u8], entry: Option<&Entry>) -> Result<()> {
        let mut lease_wait = LeaseWait::new(self);
        while let Err(error) = self.check_any_lease(name, entry).await {
            lease_wait.wait_for_retry(error).await?;
        }
        Ok(())
    }

    /// One attempt of [`Self::check_unused`].
    pub(crate) async fn check_any_lease(&self, name: &[u8], entry: Option<&Entry>) -> Result<()> {
        let main_files = self.list_main_files(name).await?;
        let entry = entry.filter(|entry| !entry.is_link() || entry.kind == FileKind::File);
        for entry in main_files.iter().chain(entry) {
            ignore_unwritable_file(self.check_owned_files(entry).await)?;
        }
        Ok(())
    }

    /// Fails if another client holds a lease on a regular file to which this directory has a link.
    pub(crate) async fn check_linked_files(&self) -> Result<()> {
        let check_link = |entry: Entry| async move {
            if entry.is_link() && entry.kind == FileKind::File {
                ignore_unwritable_file(self.check_file_leases(&entry).await)?;
            }
            Ok(())
        };
        self.stream_entries().try_for_each_concurrent(MAX_CONCURRENT_FILES, check_link).await
    }

    async fn check_file_leases(&self, entry: &Entry) -> Result<()> {
        let holders = self.open_file(entry).await?.list_leases().await?;
        let holder = holders.into_iter().find(|holder| !holder.is_own);
        holder.map_or(Ok(()), |holder| Err(ClientError::Leased { holder }.into()))
    }

    async fn check_owned_files(&self, entry: &Entry) -> Result<()> {
        match entry.kind {
            FileKind::Directory => {
                let walk =
                    TreeWalk::new(self, TrashId::default(), Pass::CheckWithLinks, Duration::ZERO);
                Box::pin(walk.visit_tree(entry)).await
            }
            FileKind::File => self.check_file_leases(entry).await,
            FileKind::Symlink => Ok(()),
        }
    }

    /// Returns the regular files whose names `name` extends. A lock on a database protects its journal,
    /// which has no lock of its own. The command has just listed the directory, so cached pages suffice.
    pub(crate) async fn list_main_files(&self, name: &[u8]) -> Result<Vec<Entry>> {
        let read_entries = |tree: &Tree| {
            let mut entries = Vec::new();
            for length in list_main_names(name).map(<[u8]>::len) {
                let stored = tree.get_entry(&name[..length])?;
                entries.extend(stored.filter(|it| it.kind == FileKind::File).zip(Some(length)));
            }
            Ok(entries)
        };
        let entries = match self.shared.store.read_cached_tree(read_entries) {
            Some((_, entries)) => entries,
            None => self.read_tree(read_entries).await?,
        };
        entries
            .into_iter()
            .map(|(it, length)| self.build_found_entry(&name[..length], it))
            .collect()
    }
}
