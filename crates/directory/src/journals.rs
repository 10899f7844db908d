//! Tells a database's own removal of its journal from that of `rm -r`.
//!
//! SQLite commits by removing its rollback journal, and removes its write-ahead log after copying every page,
//! so a restored one would undo transactions. Any other must come back with its database, or that is corrupt.

use truckee_client::FileId;

use crate::{Directory, Result};

const JOURNAL_SUFFIXES: [&[u8]; 2] = [b"-journal", b"-wal"];

impl Directory {
    /// Returns whether `name` is the journal of one of the files `locked_ids`.
    pub(crate) async fn is_journal_of_own_lock(
        &self,
        name: &[u8],
        locked_ids: &[FileId],
    ) -> Result<bool> {
        let main_name = JOURNAL_SUFFIXES.iter().find_map(|suffix| name.strip_suffix(*suffix));
        let Some(main_name) = main_name.filter(|_| !locked_ids.is_empty()) else {
            return Ok(false);
        };
        let main_files = self.list_main_files(name).await?;
        Ok(main_files.iter().any(|it| it.name == main_name && locked_ids.contains(&it.file_id)))
    }
}
