//! The counters of the current minute.

use std::collections::HashMap;
use std::mem;
use std::time::{Duration, Instant, SystemTime};

use parking_lot::{Condvar, Mutex};
use truckee_format::{FileId, PublicKey};
use truckee_protocol::Credential;

use crate::classification::Access;
use crate::record::get_period_start;
use crate::{AccessKind, AccessRecord, AccessTotals};

/// With this many entries, the table is written before its minute ends.
const FLUSH_ENTRY_COUNT: usize = 24_576;
/// Further accesses are counted for each caller and kind, without their files.
const MAX_FILE_ENTRY_COUNT: usize = 2 * FLUSH_ENTRY_COUNT;
/// Further accesses are only counted as lost. It takes a disk that stalls for many minutes.
const MAX_ENTRY_COUNT: usize = 2 * MAX_FILE_ENTRY_COUNT;
/// How long a name outlasts its last connection, whose requests may still be running.
const NAME_RETENTION: Duration = Duration::from_secs(300);

/// The key begins with the start of the minute.
type Entries = HashMap<(SystemTime, PublicKey, Option<FileId>, AccessKind), AccessTotals>;

struct Table {
    /// It is allocated at its full size, so that no request waits for a rehash.
    entries: Entries,
    gap: Option<AccessRecord>,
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
        let entries = Entries::with_capacity(MAX_FILE_ENTRY_COUNT);
        let table = Table { entries, gap: None, is_closed: false };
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

    pub(crate) fn add_access(&self, key: PublicKey, file_id: FileId, access: Access) {
        self.add_access_at(SystemTime::now(), key, file_id, access);
    }

    fn add_access_at(
        &self,
        time: SystemTime,
        key: PublicKey,
        file_id: FileId,
        (access, totals): Access,
    ) {
        let (time, Table { entries, gap, .. }) = (get_period_start(time), &mut *self.table.lock());
        if entries.len() >= MAX_ENTRY_COUNT {
            let (end_time, credential, key, file) = Default::default();
            return AccessRecord { time, end_time, credential, key, file, access, totals }
                .add_to_gap(gap);
        }
        let has_capacity = entries.len() < MAX_FILE_ENTRY_COUNT
            || entries.contains_key(&(time, key, Some(file_id), access));
        entries
            .entry((time, key, has_capacity.then_some(file_id), access))
            .or_default()
            .add_totals(totals);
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

    /// Empties the table into records.
    pub(crate) fn take_records(&self) -> Vec<AccessRecord> {
        let empty_entries = Entries::with_capacity(MAX_FILE_ENTRY_COUNT);
        let (entries, gap) = {
            let mut table = self.table.lock();
            (mem::replace(&mut table.entries, empty_entries), table.gap.take())
        };
        let records = entries.into_iter().map(|((time, key, file_id, access), totals)| {
            let credential = self.names.lock().get(&key).map(|caller| caller.name.clone());
            let (key, file) = (Some(key.to_string()), file_id.map(|id| id.to_string()));
            AccessRecord { time, end_time: None, credential, key, file, access, totals }
        });
        let records = records.chain(gap).collect();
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
            table.add_access_at(SystemTime::UNIX_EPOCH, key, file_id, (AccessKind::Read, totals));
        }
        table.close_connection(key);
        assert!(!table.wait_for_flush(Duration::from_hours(1)));
        let records = table.take_records();
        assert_eq!(records.len(), MAX_FILE_ENTRY_COUNT + 1);
        let overflow = records.iter().find(|record| record.file.is_none()).unwrap();
        assert_eq!((overflow.credential.as_deref(), overflow.totals.byte_count), (Some("ana"), 70));
        assert!(table.take_records().is_empty());
    }

    #[test]
    fn accesses_during_a_stall_keep_their_minutes_or_count_as_lost() {
        let (table, key) = (SharedTable::new(), PublicKey([1; 32]));
        let totals = AccessTotals { request_count: 1, ..Default::default() };
        let get_time = |index: usize| SystemTime::UNIX_EPOCH + Duration::from_mins(index as u64);
        for index in 0..MAX_ENTRY_COUNT + 3 {
            let time = get_time(index) + Duration::from_secs(59);
            table.add_access_at(time, key, FileId(key), (AccessKind::Read, totals));
        }
        let mut records = table.take_records();
        records.sort_by_key(|record| record.time);
        assert!(records.iter().map(|record| record.time).eq((0..=MAX_ENTRY_COUNT).map(get_time)));
        let gap = records.last().unwrap();
        assert_eq!((gap.access, gap.totals.request_count), (AccessKind::Lost, 3));
        assert_eq!(gap.end_time, Some(get_time(MAX_ENTRY_COUNT + 3)));
    }
}
