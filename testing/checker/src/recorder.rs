//! Collects the operations of concurrent tasks.

use std::sync::Arc;

use parking_lot::Mutex;

use crate::{Action, History, Operation, Read, ReadOutcome, Step, Write, WriteOutcome};

/// Identifies a write of one [`Recorder`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WriteHandle(usize);

/// Identifies a read of one [`Recorder`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReadHandle(usize);

/// A shared history under construction. It reads no clock: callers pass the times.
///
/// A write that is never finished stays [`WriteOutcome::WriterDied`], and a read
/// [`ReadOutcome::Failed`], so a task may be aborted at any point.
#[derive(Clone, Debug, Default)]
pub struct Recorder {
    operations: Arc<Mutex<Vec<Operation>>>,
}

impl Recorder {
    fn add_operation(
        &self,
        client: u64,
        file: u64,
        start_ns: u64,
        end_ns: u64,
        action: Action,
    ) -> usize {
        let mut operations = self.operations.lock();
        operations.push(Operation { client, file, start_ns, end_ns, clock_error_ns: 0, action });
        operations.len() - 1
    }

    /// Records a write that is about to be issued. `base_version` makes it conditional.
    pub fn begin_write(
        &self,
        client: u64,
        file: u64,
        start_ns: u64,
        steps: Vec<Step>,
        base_version: Option<u64>,
    ) -> WriteHandle {
        let action =
            Action::Write(Write { steps, base_version, outcome: WriteOutcome::WriterDied });
        WriteHandle(self.add_operation(client, file, start_ns, u64::MAX, action))
    }

    /// Records a write's outcome. Call it again to add the resolution of an indeterminate write.
    pub fn finish_write(&self, handle: WriteHandle, end_ns: u64, outcome: WriteOutcome) {
        let operation = &mut self.operations.lock()[handle.0];
        operation.end_ns = end_ns;
        let Action::Write(write) = &mut operation.action else {
            panic!("{handle:?} belongs to another recorder");
        };
        write.outcome = outcome;
    }

    /// Records a read that is about to be issued, of `pinned_version` or else of the latest.
    pub fn begin_read(
        &self,
        client: u64,
        file: u64,
        start_ns: u64,
        offset: u64,
        length: u64,
        pinned_version: Option<u64>,
    ) -> ReadHandle {
        let action =
            Action::Read(Read { offset, length, pinned_version, outcome: ReadOutcome::Failed });
        ReadHandle(self.add_operation(client, file, start_ns, u64::MAX, action))
    }

    /// Records a read's outcome.
    pub fn finish_read(&self, handle: ReadHandle, end_ns: u64, outcome: ReadOutcome) {
        let operation = &mut self.operations.lock()[handle.0];
        operation.end_ns = end_ns;
        let Action::Read(read) = &mut operation.action else {
            panic!("{handle:?} belongs to another recorder");
        };
        read.outcome = outcome;
    }

    /// Records that `client` could not reach a write quorum of `file` throughout an interval.
    pub fn record_outage(
        &self,
        client: u64,
        file: u64,
        start_ns: u64,
        end_ns: u64,
        prevents_reads: bool,
    ) {
        self.add_operation(client, file, start_ns, end_ns, Action::Outage { prevents_reads });
    }

    /// Returns the history so far. Operations in progress appear as if their clients had died.
    pub fn copy_history(&self) -> History {
        History { operations: self.operations.lock().clone() }
    }

    /// Removes and returns the history. It invalidates every handle.
    pub fn take_history(&self) -> History {
        History { operations: std::mem::take(&mut self.operations.lock()) }
    }
}
