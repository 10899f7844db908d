//! Tells a database's own removal of its journal from that of `rm -r`.
//!
//! SQLite commits by removing its rollback journal, and removes its write-ahead log after copying every page,
//! so a restored one would undo transactions. Any other must come back with its database, or that is corrupt.
//! So is a later database of that name beside it.

use std::collections::HashMap;

use truckee_client::{FileId, Version};

use crate::{Directory, Result, TrashedEntry};

const JOURNAL_SUFFIXES: [&[u8]; 2] = [b"-journal", b"-wal"];

/// Returns the name of the database whose journal would have `name`.
pub(crate) fn find_database_name(name: &[u8]) -> Option<&[u8]> {
    JOURNAL_SUFFIXES.iter().find_map(|it| name.strip_suffix(*it)).filter(|it| !it.is_empty())
}

/// Removes from `trash`, whose last removal is first, each journal that a later database of its name has followed.
pub(crate) fn remove_superseded_journals(trash: &mut Vec<TrashedEntry>) {
    // The directory's versions at the last two removals of each name.
    let mut removals: HashMap<Vec<u8>, Vec<Version>> = HashMap::new();
    trash.retain(|trashed| {
        let Some(version) = trashed.directory_version else { return true };
        let versions = removals.entry(trashed.entry.name.clone()).or_default();
        versions.extend((versions.len() < 2).then_some(version));
        let versions = find_database_name(&trashed.entry.name).and_then(|it| removals.get(it));
        let later_count = versions.into_iter().flatten().filter(|it| **it > version).count();
        // Unless the journal was orphaned, the first later removal is that of its own database.
        later_count <= usize::from(!trashed.is_orphaned_journal)
    });
}

impl Directory {
    /// Returns whether `name` is the journal of one of the files `locked_ids`.
    pub(crate) async fn is_journal_of_own_lock(
        &self,
        name: &[u8],
        locked_ids: &[FileId],
    ) -> Result<bool> {
        let Some(main_name) = find_database_name(name).filter(|_| !locked_ids.is_empty()) else {
            return Ok(false);
        };
        let main_files = self.list_main_files(name).await?;
        Ok(main_files.iter().any(|it| it.name == main_name && locked_ids.contains(&it.file_id)))
    }
}
