//! The cases that real processes cannot produce on demand: reused PIDs and a full table.

use std::io;

use fuser::INodeNo;
use futures::FutureExt;
use futures::future::{BoxFuture, ready};

use super::*;
use crate::kernel::{IoCounters, Process, ProcessId};

const FILE_ID: FileId = FileId(truckee_format::PublicKey([1; 32]));

struct ProcessTable(Vec<Process>);

impl Kernel for ProcessTable {
    fn find_pid(&self, thread_id: ThreadId) -> Option<u32> {
        Some(thread_id.0)
    }

    fn has_writable_descriptor(&self, _: ThreadId, _: INodeNo) -> bool {
        false
    }

    fn get_call_length(&self, _: ThreadId) -> Option<u64> {
        None
    }

    fn get_io_counters(&self, _: ThreadId) -> Option<IoCounters> {
        None
    }

    fn invalidate_attributes(&self, _: INodeNo) -> io::Result<()> {
        unreachable!("base versions use no inode")
    }

    fn extend_size(&self, _: INodeNo, _: u64, _: u8) -> BoxFuture<'static, io::Result<()>> {
        Box::pin(async { Ok(()) })
    }

    fn invalidate_pages(&self, _: INodeNo) -> BoxFuture<'static, io::Result<()>> {
        unreachable!("base versions use no inode")
    }

    fn find_process(&self, thread_id: ThreadId) -> BoxFuture<'static, Option<Process>> {
        ready(self.0.iter().copied().find(|process| process.id.pid == thread_id.0)).boxed()
    }
}

/// Returns a process in group 1, which has pipes to and from `parent_pid` unless that is 0.
fn build_process(pid: u32, start_time: u64, parent_pid: u32) -> Process {
    let (id, has_pipes) = (ProcessId { pid, start_time }, parent_pid != 0);
    Process {
        id,
        parent_pid,
        group_id: 1,
        sends_to_parent: has_pipes,
        receives_from_parent: has_pipes,
    }
}

/// Returns the caller for the first of `ancestry`.
async fn build_caller(ancestry: &[Process]) -> Caller {
    Caller::from_thread(&ProcessTable(ancestry.into()), ThreadId(ancestry[0].id.pid)).await
}

fn build_path(index: usize) -> BasePath {
    BasePath { entry: (FILE_ID, index.to_string().into()), ancestors: Vec::new() }
}

impl BaseVersions {
    fn read_entry(&self, caller: &Caller, index: usize) {
        self.lock_table().record_read(
            caller,
            &build_path(index),
            (FILE_ID, ContentId::EMPTY),
            true,
        );
    }

    fn find_base(&self, caller: &Caller, index: usize) -> Option<SaveBase> {
        self.lock_table().find_base(caller, &build_path(index), None)
    }
}

#[tokio::test]
async fn reused_pid_inherits_no_base() {
    let (bases, reader) = (BaseVersions::new(), build_caller(&[build_process(7, 100, 0)]).await);
    bases.read_entry(&reader, 0);
    assert!(bases.find_base(&reader, 0).is_some());
    assert!(bases.find_base(&build_caller(&[build_process(7, 200, 0)]).await, 0).is_none());
}

#[tokio::test]
async fn read_of_a_sibling_refuses_only_one_process() {
    let (bases, daemon) = (BaseVersions::new(), build_process(1, 0, 0));
    let start_job = async |pid| build_caller(&[build_process(pid, 1, 1), daemon]).await;
    bases.read_entry(&start_job(2).await, 0);
    let refused_job = start_job(3).await;
    let save_base = bases.find_base(&refused_job, 0).unwrap();
    bases.lock_table().record_refusal(&save_base);
    assert!(bases.find_base(&refused_job, 0).is_some());
    assert!(bases.find_base(&start_job(4).await, 0).is_none());
}

#[tokio::test]
async fn scan_of_many_files_does_not_evict_the_base_of_an_editor() {
    let [editor, scanner, exited] = [1, 2, 3].map(|pid| build_process(pid, 0, 0));
    let (bases, running) = (BaseVersions::new(), ProcessTable(vec![editor, scanner]));
    let (editor, scanner, exited) = (
        build_caller(&[editor]).await,
        build_caller(&[scanner]).await,
        build_caller(&[exited]).await,
    );
    bases.read_entry(&editor, 0);
    bases.read_entry(&exited, 0);
    let indexes = (0..).take_while(|_| !bases.lock_table().is_over_limit());
    let file_count = indexes.inspect(|index| bases.read_entry(&scanner, *index)).count();
    bases.evict_records(&running).await;

    assert!(!bases.lock_table().is_over_limit());
    assert!(bases.find_base(&editor, 0).is_some());
    assert!(bases.find_base(&scanner, file_count - 1).is_some());
    assert!(bases.find_base(&scanner, 0).is_none() && bases.find_base(&exited, 0).is_none());
}
