//! Tells a database's own removal of its journal from that of `rm -r`.
//!
//! SQLite commits by removing its journal, so a restored one would undo that transaction. The journal of a
//! crashed program must come back with its database, or that is corrupt. A restored write-ahead log is
//! harmless, since SQLite removes one only after it has copied every page.

use truckee_client::LeaseMode;

use crate::{Directory, Result};

impl Directory {
    /// Returns whether `name` is the journal of a file on which this client holds the exclusive lease.
    pub(crate) async fn is_journal_of_own_lock(&self, name: &[u8]) -> Result<bool> {
        let Some(main_name) = name.strip_suffix(b"-journal") else {
            return Ok(false);
        };
        let main_files = self.list_main_files(name).await?;
        let Some(entry) = main_files.iter().find(|it| it.name == main_name) else {
            return Ok(false);
        };
        let holders = self.open_file(entry).await?.list_leases().await?;
        Ok(holders.iter().any(|holder| holder.is_own && holder.mode == LeaseMode::Exclusive))
    }
}
