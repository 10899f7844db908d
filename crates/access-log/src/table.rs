//! The counters of the current minute.

use std::collections::HashMap;
use std::mem;
use std::time::{Duration, Instant, SystemTime};

use parking_lot::{Condvar, Mutex};
use truckee_format::{FileId, PublicKey};
use truckee_protocol::Credential;

use crate::classification::Access;
use crate::{AccessKind, AccessRecord, AccessTotals};

/// With this many entries, the table is written before its minute ends.
const FLUSH_ENTRY_COUNT: usize = 24_576;
/// Further accesses are counted for each caller and kind, without their files.
const MAX_FILE_ENTRY_COUNT: usize = 2 * FLUSH_ENTRY_COUNT;
/// How long a name outlasts its last connection, whose requests may still be running.
const NAME_RETENTION: Duration = Duration::from_secs(300);

type Entries = HashMap<(PublicKey, Option<FileId>, AccessKind), AccessTotals>;

struct Table {
    /// It is allocated at its full size, so that no request waits for a rehash.
    entries: Entries,
    is_closed: bool,
}

struct CallerName {
    name: String,
    connection_count: usize,
    close_time: Instant,
}

pub(crate) struct SharedTable {
    table: Mutex<Table>,
    flush_request: Condvar,
    names: Mutex<HashMap<PublicKey, CallerName>>,
}

impl SharedTable {
    pub(crate) fn new() -> Self {
        let table =
            Table { entries: Entries::with_capacity(MAX_FILE_ENTRY_COUNT), is_closed: false };
        Self { table: Mutex::new(table), flush_request: Condvar::new(), names: Mutex::default() }
    }

    pub(crate) fn open_connection(&self, credential: &Credential) {
        let name = credential.name.clone();
        let caller = CallerName { name, connection_count: 0, close_time: Instant::now() };
        self.names.lock().entry(credential.key).or_insert(caller).connection_count += 1;
    }

    pub(crate) fn close_connection(&self, key: PublicKey) {
        if let Some(caller) = self.names.lock().get_mut(&key) {
            caller.connection_count -= 1;
            caller.close_time = Instant::now();
        }
    }

    pub(crate) fn add_access(&self, key: PublicKey, file_id: FileId, (kind, totals): Access) {
        let entries = &mut self.table.lock().entries;
        let has_capacity = entries.len() < MAX_FILE_ENTRY_COUNT
            || entries.contains_key(&(key, Some(file_id), kind));
        entries.entry((key, has_capacity.then_some(file_id), kind)).or_default().add_totals(totals);
        if entries.len() == FLUSH_ENTRY_COUNT {
            self.flush_request.notify_one();
        }
    }

    pub(crate) fn close_table(&self) {
        self.table.lock().is_closed = true;
        self.flush_request.notify_one();
    }

    /// Waits up to `timeout` until the table must be written, and returns whether it is closed.
    pub(crate) fn wait_for_flush(&self, timeout: Duration) -> bool {
        let mut table = self.table.lock();
        let can_wait =
            |table: &mut Table| !table.is_closed && table.entries.len() < FLUSH_ENTRY_COUNT;
        self.flush_request.wait_while_for(&mut table, can_wait, timeout);
        table.is_closed
    }

    /// Empties the table into records with `time`.
    pub(crate) fn take_records(&self, time: SystemTime) -> Vec<AccessRecord> {
        let empty_entries = Entries::with_capacity(MAX_FILE_ENTRY_COUNT);
        let entries = mem::replace(&mut self.table.lock().entries, empty_entries);
        let records = entries.into_iter().map(|((key, file_id, access), totals)| {
            let credential = self.names.lock().get(&key).map(|caller| caller.name.clone());
            let (key, file) = (Some(key.to_string()), file_id.map(|id| id.to_string()));
            AccessRecord { time, credential, key, file, access, totals }
        });
        let records = records.collect();
        self.names
            .lock()
            .retain(|_, it| it.connection_count > 0 || it.close_time.elapsed() < NAME_RETENTION);
        records
    }
}

#[cfg(test)]
mod tests {
    use truckee_protocol::Role;

    use super::*;

    #[test]
    fn full_table_keeps_the_caller_and_totals_of_further_files() {
        let (table, key) = (SharedTable::new(), PublicKey([1; 32]));
        table.open_connection(&Credential::new(key, Role::Client, "ana"));
        let totals = AccessTotals { request_count: 1, byte_count: 10, versions: None };
        for index in (0..MAX_FILE_ENTRY_COUNT as u64 + 7).chain([0]) {
            let mut file_id = FileId(key);
            file_id.0.0[..8].copy_from_slice(&index.to_le_bytes());
            table.add_access(key, file_id, (AccessKind::Read, totals));
        }
        table.close_connection(key);
        assert!(!table.wait_for_flush(Duration::from_hours(1)));
        let records = table.take_records(SystemTime::UNIX_EPOCH);
        assert_eq!(records.len(), MAX_FILE_ENTRY_COUNT + 1);
        let overflow = records.iter().find(|record| record.file.is_none()).unwrap();
        assert_eq!((overflow.credential.as_deref(), overflow.totals.byte_count), (Some("ana"), 70));
        assert!(table.take_records(SystemTime::UNIX_EPOCH).is_empty());
    }
}
