//! The cases that real processes cannot produce on demand: reused PIDs and a full table.

use truckee_client::FileId;
use truckee_client::{ContentId, Version};

use super::path::BasePath;
use super::*;
use crate::inode::contents::Contents;
use crate::kernel::ProcessId;

const FILE_ID: FileId = FileId(truckee_format::PublicKey([1; 32]));

fn build_path(index: usize) -> BasePath {
    let entry = (FILE_ID, index.to_string().into());
    BasePath { entry, directory_version: Version(0), ancestors: Vec::new() }
}

fn read_entry(table: &mut BaseTable, reader: ProcessId, index: usize) {
    let contents =
        Contents { file_id: FILE_ID, content_id: ContentId::EMPTY, size: 0, rewrite_time: None };
    let base = table.share_base(&build_path(index), contents);
    table.record_read(reader, (&build_path(index), 0), base, true);
}

fn has_base(table: &BaseTable, saver: ProcessId, index: usize) -> bool {
    table.find_base(saver, &build_path(index)).is_some()
}

#[test]
fn reused_pid_inherits_no_base() {
    let (mut table, reader) = (BaseTable::new(), ProcessId { pid: 7, generation: 100 });
    read_entry(&mut table, reader, 0);
    assert!(has_base(&table, reader, 0));
    assert!(!has_base(&table, ProcessId { generation: 200, ..reader }, 0));
}

#[test]
fn scan_of_many_files_does_not_evict_the_base_of_an_editor() {
    let [editor, scanner, exited] = [1, 2, 3].map(|pid| ProcessId { pid, generation: 0 });
    let (mut table, mut file_count) = (BaseTable::new(), 0);
    read_entry(&mut table, editor, 0);
    read_entry(&mut table, exited, 0);
    while table.begin_eviction().is_none() {
        read_entry(&mut table, scanner, file_count);
        file_count += 1;
    }
    table.evict_records(&[exited]);

    assert!(table.begin_eviction().is_none());
    assert!(has_base(&table, editor, 0) && has_base(&table, scanner, file_count - 1));
    assert!(!has_base(&table, scanner, 0) && !has_base(&table, exited, 0));
}

#[test]
#[should_panic(expected = "a save of the first file is no longer checked")]
fn running_process_keeps_its_bases_past_the_limit() {
    let (mut table, reader) = (BaseTable::new(), ProcessId { pid: 1, generation: 0 });
    let mut file_count = 0;
    while table.begin_eviction().is_none() {
        read_entry(&mut table, reader, file_count);
        file_count += 1;
    }
    table.evict_records(&[]);
    assert!(has_base(&table, reader, 0), "a save of the first file is no longer checked");
}
