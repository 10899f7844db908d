//! Tells a database's own removal of its journal from that of `rm -r`.
//!
//! SQLite commits by removing its rollback journal, and removes its write-ahead log after copying every page,
//! so a restored one would undo transactions. Any other must come back with its database, or that is corrupt.
//! So is a later database of that name beside it.

use std::collections::{BTreeSet, HashMap};

use truckee_client::FileId;

use crate::{Directory, FileKind, Result, TrashId, TrashedEntry};

const JOURNAL_SUFFIXES: [&[u8]; 2] = [b"-journal", b"-wal"];

/// Returns the name of the database whose journal would have `name`.
pub(crate) fn find_database_name(name: &[u8]) -> Option<&[u8]> {
    JOURNAL_SUFFIXES.iter().find_map(|it| name.strip_suffix(*it)).filter(|it| !it.is_empty())
}

/// Returns the journals in `trash`, whose last removal is first, that a later database of their name has followed.
fn list_superseded_journals(trash: &[TrashedEntry]) -> Vec<(TrashId, &[u8])> {
    // The last two removals of each name.
    let mut removals: HashMap<&[u8], Vec<&TrashedEntry>> = HashMap::new();
    let mut journals = Vec::new();
    for trashed in trash.iter().filter(|it| it.directory_version.is_some()) {
        let last_removals = removals.entry(&trashed.entry.name).or_default();
        last_removals.extend((last_removals.len() < 2).then_some(trashed));
        let is_file = |it: &TrashedEntry| it.entry.kind == FileKind::File;
        let Some(name) = find_database_name(&trashed.entry.name).filter(|_| is_file(trashed))
        else {
            continue;
        };
        let later_count = (removals.get(name).into_iter().flatten())
            .take_while(|it| is_file(it) && it.directory_version > trashed.directory_version)
            .count();
        // Unless the journal was orphaned, the first later removal is that of its own database.
        if later_count > usize::from(!trashed.is_orphaned_journal) {
            journals.push((trashed.id, name));
        }
    }
    journals
}

impl Directory {
    /// Removes from `trash`, whose last removal is first, each journal that a restore of all free names
    /// would put back together with a later database.
    pub(crate) async fn remove_superseded_journals(
        &self,
        trash: &mut Vec<TrashedEntry>,
    ) -> Result<()> {
        let (mut skipped_ids, mut name_states) = (BTreeSet::new(), HashMap::new());
        for (id, database_name) in list_superseded_journals(trash) {
            let is_free = match name_states.get(database_name) {
                Some(is_free) => *is_free,
                None => self.find_entry(database_name).await?.is_none(),
            };
            name_states.insert(database_name, is_free);
            skipped_ids.extend(is_free.then_some(id));
        }
        trash.retain(|trashed| !skipped_ids.contains(&trashed.id));
        Ok(())
    }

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
