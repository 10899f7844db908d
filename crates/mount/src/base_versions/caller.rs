//! Decides on whose behalf a process reads and saves.
//!
//! A file's contents can pass between processes before they are saved, as in `cat f | sort > t` or
//! `x=$(cat f)`. So a read also counts for each ancestor that may receive the reader's output, and
//! a save is also based on the reads of each ancestor that may have supplied the saver's input.

use crate::kernel::{Kernel, Process, ProcessId, ThreadId};

/// The most ancestors that one process acts for.
const MAX_ANCESTOR_COUNT: usize = 8;

/// The owner of base versions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Reader {
    /// A process, with its own reads. No other process changes these.
    Process(ProcessId),
    /// The descendants of a process in one process group, whose output it may have received. The
    /// group separates the command lines of an interactive shell.
    Descendants(ProcessId, u32),
}

impl Reader {
    pub(super) fn get_process_id(self) -> ProcessId {
        match self {
            Self::Process(id) | Self::Descendants(id, _) => id,
        }
    }
}

/// A process that opens or renames a file.
pub(crate) struct Caller {
    /// The process, followed by the ancestors that it acts for.
    ancestry: Vec<Process>,
}

impl Caller {
    /// Returns the caller that `thread_id` belongs to. A hidden thread counts as a process.
    pub(crate) async fn from_thread(kernel: &dyn Kernel, thread_id: ThreadId) -> Self {
        let mut process = kernel.find_process(thread_id).await.unwrap_or(Process {
            id: ProcessId { pid: thread_id.0, start_time: 0 },
            parent_pid: 0,
            group_id: 0,
            sends_to_parent: false,
            receives_from_parent: false,
        });
        let mut ancestry = vec![process];
        while ancestry.len() <= MAX_ANCESTOR_COUNT
            && process.group_id == ancestry[0].group_id
            && (ancestry.iter().all(|process| process.sends_to_parent)
                || ancestry.iter().all(|process| process.receives_from_parent))
            && let Some(parent) = kernel.find_process(ThreadId(process.parent_pid)).await
        {
            process = parent;
            ancestry.push(parent);
        }
        Self { ancestry }
    }

    pub(super) fn get_process_id(&self) -> ProcessId {
        self.ancestry[0].id
    }

    /// Iterates over the ancestors, for as long as `is_connected` holds for their child.
    fn list_ancestors(
        &self,
        is_connected: fn(&Process) -> bool,
    ) -> impl Iterator<Item = ProcessId> {
        let pairs = self.ancestry.windows(2);
        pairs.take_while(move |pair| is_connected(&pair[0])).map(|pair| pair[1].id)
    }

    /// Iterates over the readers that a read of the caller counts for.
    pub(super) fn list_recipients(&self) -> impl Iterator<Item = Reader> {
        let Process { id, group_id, .. } = self.ancestry[0];
        let ancestors = self.list_ancestors(|process| process.sends_to_parent);
        std::iter::once(Reader::Process(id))
            .chain(ancestors.map(move |id| Reader::Descendants(id, group_id)))
    }

    /// Iterates over the readers that a save of the caller may be based on, the closest first.
    pub(super) fn list_sources(&self) -> impl Iterator<Item = Reader> {
        let Process { id, group_id, .. } = self.ancestry[0];
        let ids =
            std::iter::once(id).chain(self.list_ancestors(|process| process.receives_from_parent));
        ids.flat_map(move |id| [Reader::Process(id), Reader::Descendants(id, group_id)])
    }
}
