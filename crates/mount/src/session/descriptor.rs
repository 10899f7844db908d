//! One open file description, and the rule for when it is stale.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use fuser::{Errno, FileHandle, INodeNo, OpenAccMode};
use futures::stream::{self, StreamExt};
use rangemap::RangeSet;
use tokio::time::Instant;
use truckee_client::{ContentId, FileStatus, PinnedReader, Version, VersionView};

use super::batch::BatchKind;
use super::state::State;
use crate::errno::{Failure, Result};
use crate::inode::Node;
use crate::kernel::{Kernel, ProcessId, ThreadId};
use crate::write::retention::RetentionTracker;

/// The separate ranges that a descriptor remembers. A further one is joined to its nearest neighbour.
const MAX_RANGE_COUNT: usize = 4096;
/// The writing processes and threads that a descriptor remembers. Past that many processes, every one counts
/// as a writer.
const MAX_WRITER_COUNT: usize = 1024;
const MAX_CONCURRENT_COMPARISONS: usize = 32;

/// The contents of one version.
#[derive(Clone, Copy)]
pub(super) struct Revision {
    pub(super) version: Version,
    pub(super) size: u64,
    pub(super) content_id: ContentId,
}

impl From<&FileStatus> for Revision {
    fn from(status: &FileStatus) -> Self {
        Self { version: status.version, size: status.size, content_id: status.content_id }
    }
}

impl Revision {
    /// Returns whether `status` is newer and has other contents.
    pub(super) fn is_superseded(&self, status: &FileStatus) -> bool {
        status.version > self.version && status.content_id != self.content_id
    }
}

/// An `open` that guarantees an empty file to its program, but keeps no lease.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum EmptyOpen {
    /// `O_TRUNC` has found the file empty. The first change starts a rewrite.
    Truncation,
    /// It has created the file, with `O_TRUNC` or `O_EXCL`.
    Creation,
}

pub(crate) struct Descriptor {
    pub(super) inode: INodeNo,
    pub(super) node: Arc<Node>,
    /// The thread and the process that opened it.
    pub(super) thread: ThreadId,
    pub(super) process: ProcessId,
    /// The processes that have opened or written it.
    writer_pids: BTreeSet<u32>,
    /// Some threads of those, whose writes need no lookup of their process.
    writer_thread_ids: BTreeSet<u32>,
    pub(super) can_read: bool,
    pub(super) can_write: bool,
    /// The contents on which its writes are based.
    pub(super) base: Revision,
    /// What it has read or written. Another client's change of these ranges makes it stale.
    used_ranges: RangeSet<u64>,
    /// The ranges by which other clients have grown the file, and which no call has shown to it.
    pub(super) unseen_growth: RangeSet<u64>,
    pub(super) opened_version: Version,
    /// The size that a probe for one of its reads must give the kernel, or 0.
    pub(super) required_size: u64,
    /// The size of its last such probe.
    pub(super) probed_size: u64,
    /// Whether its last write has failed, and no truncation has followed.
    pub(super) has_failed_write: bool,
    /// It reads `base`, for a comparison of those ranges. The pin keeps that possible.
    base_view: Option<VersionView>,
    base_pin: Option<PinnedReader>,
    /// Whether a write was refused because `base` is stale. A read or a lock clears that.
    pub(super) is_refused: bool,
    /// Why writes that it had buffered were dropped. That is final.
    pub(super) failure: Option<Failure>,
    /// Whether it has written outside any lock, and keeps the exclusive lease until it is closed.
    pub(super) holds_lease: bool,
    pub(super) has_locked: bool,
    /// The size that its opener's thread was last told for its inode.
    pub(super) shown_size: Option<u64>,
    /// A process that was killed during a rewrite, while it had a lock through this descriptor.
    pub(super) killed_holder_pid: Option<u32>,
    pub(super) retention: RetentionTracker,
    /// The last version that has its changes, other than appends without a lease.
    pub(super) saved_version: Option<Revision>,
    /// Whether its truncation to 0 was committed alone on full servers. Its writes then fail at once, because a
    /// shell ignores the error of a redirection's last `close`.
    pub(super) lacks_space: bool,
    /// It is set until the first acknowledgement. Meanwhile any unseen growth refuses a change.
    pub(super) empty_open: Option<EmptyOpen>,
    /// Whether it has created or replaced the contents, and this mount had not read the old ones.
    pub(super) is_blind_writer: bool,
    pub(super) is_closed_by_opener: bool,
    /// Whether its opener has closed it before any read or write, as a shell does after `> file`.
    pub(super) is_redirection: bool,
    /// When a process last closed it. The kernel reports the last close only some time afterwards.
    pub(super) close_time: Option<Instant>,
    /// The oldest contents that a mapping of it may have shown.
    pub(super) mapped_base: Option<Revision>,
    /// Whether another client is known to have rewritten the file since `mapped_base`.
    pub(super) is_mapped_base_rewritten: bool,
    /// The thread of its first read into the page cache.
    pub(super) page_reader: Option<ThreadId>,
    /// Whether it may have used cached pages with no request.
    pub(super) may_share_pages: bool,
    /// Whether another process's `fstat` has replaced those, so that it must not continue in the new ones.
    pub(super) has_lost_pages: bool,
    /// Whether a call that did not use it has replaced them with those of another client's rewrite.
    pub(super) may_mix_pages: bool,
    /// Whether it had then read some of them itself.
    pub(super) has_revoked_pages: bool,
}

impl Descriptor {
    pub(crate) fn new(
        node: Arc<Node>,
        (thread, process): (ThreadId, ProcessId),
        access: OpenAccMode,
        view: VersionView,
    ) -> Self {
        Self {
            inode: node.number,
            node,
            thread,
            process,
            writer_pids: [process.pid].into(),
            writer_thread_ids: [thread.0].into(),
            can_read: access != OpenAccMode::O_WRONLY,
            can_write: access != OpenAccMode::O_RDONLY,
            base: view.get_status().into(),
            used_ranges: RangeSet::new(),
            unseen_growth: RangeSet::new(),
            opened_version: view.get_status().version,
            required_size: 0,
            probed_size: 0,
            has_failed_write: false,
            base_view: Some(view),
            base_pin: None,
            is_refused: false,
            failure: None,
            holds_lease: false,
            has_locked: false,
            shown_size: None,
            killed_holder_pid: None,
            retention: RetentionTracker::default(),
            saved_version: None,
            lacks_space: false,
            empty_open: None,
            is_blind_writer: false,
            is_closed_by_opener: false,
            is_redirection: false,
            close_time: None,
            mapped_base: None,
            is_mapped_base_rewritten: false,
            page_reader: None,
            may_share_pages: false,
            has_lost_pages: false,
            may_mix_pages: false,
            has_revoked_pages: false,
        }
    }

    /// Records a `close` of it, or of a duplicate, by `process`.
    pub(super) fn record_close(&mut self, process: Option<ProcessId>) {
        self.close_time = Some(Instant::now());
        self.is_closed_by_opener |= process == Some(self.process);
        self.is_redirection |= self.is_closed_by_opener && self.used_ranges.is_empty();
    }

    pub(super) fn check_health(&self) -> Result<()> {
        self.failure.or(self.is_refused.then_some(Errno::ESTALE.into())).map_or(Ok(()), Err)
    }

    pub(super) fn has_writable_mapping(&self) -> bool {
        self.can_write && self.mapped_base.is_some()
    }

    pub(super) fn record_writer(&mut self, kernel: &dyn Kernel, thread: ThreadId) -> Result<()> {
        if self.writer_pids.len() < MAX_WRITER_COUNT && !self.writer_thread_ids.contains(&thread.0)
        {
            self.writer_pids.insert(kernel.identify_process(thread)?.pid);
            if self.writer_thread_ids.len() == MAX_WRITER_COUNT {
                self.writer_thread_ids.clear();
            }
            self.writer_thread_ids.insert(thread.0);
        }
        Ok(())
    }

    /// Iterates over the processes that are known to have opened or written it.
    pub(super) fn list_user_pids(&self) -> impl Iterator<Item = u32> {
        self.writer_pids.iter().copied()
    }

    /// Returns whether process `pid` has opened or written it.
    pub(super) fn is_used_by(&self, pid: u32) -> bool {
        self.writer_pids.len() == MAX_WRITER_COUNT || self.writer_pids.contains(&pid)
    }

    /// Moves the base to contents in which no other client has changed the used ranges.
    pub(super) fn advance_base(&mut self, base: Revision, view: Option<VersionView>) {
        (self.base, self.base_view, self.base_pin) = (base, view, None);
    }

    /// Follows a successful comparison with `current`, for a change of `target`.
    pub(super) fn accept_comparison(
        &mut self,
        current: Revision,
        target: Range<u64>,
        is_current: bool,
    ) {
        let growth = self.base.size..current.size;
        if !is_current && !growth.is_empty() {
            self.unseen_growth.extend(self.used_ranges.gaps(&growth));
        }
        if !target.is_empty() {
            self.unseen_growth.remove(target);
        }
        self.advance_base(current, None);
    }

    /// Starts again from `base`, as if it had just been opened.
    pub(super) fn reset_base(&mut self, base: Revision) {
        self.advance_base(base, None);
        (self.used_ranges, self.is_refused) = (RangeSet::new(), false);
        self.unseen_growth.clear();
    }

    pub(super) fn record_range(&mut self, mut bytes: Range<u64>) {
        if bytes.is_empty() {
            return;
        }
        if self.used_ranges.len() >= MAX_RANGE_COUNT && !self.used_ranges.overlaps(&bytes) {
            let previous = self.used_ranges.overlapping(0..bytes.end).next_back();
            let next = self.used_ranges.overlapping(bytes.start..u64::MAX).next();
            let joined = [
                previous.map(|previous| previous.end..bytes.end),
                next.map(|next| bytes.start..next.start),
            ];
            let shortest = joined.into_iter().flatten().min_by_key(|range| range.end - range.start);
            bytes = shortest.unwrap_or(bytes);
        }
        self.used_ranges.insert(bytes);
    }

    /// Records a request for `bytes` that was served from `view`. `is_current` is whether only this mount has
    /// changed the file since the base.
    pub(super) fn record_read(&mut self, bytes: Range<u64>, view: VersionView, is_current: bool) {
        let revision = Revision::from(view.get_status());
        // Unless the read shows the new end, the program may rely on the size at its open.
        let knows_size = revision.size <= self.base.size || bytes.end >= revision.size;
        if self.is_refused {
            self.reset_base(revision);
        } else if self.used_ranges.is_empty() && (knows_size || !is_current) {
            self.unseen_growth.extend((!knows_size).then_some(self.base.size..revision.size));
            self.advance_base(revision, None);
        }
        let shown = if bytes.end >= revision.size { 0..revision.size } else { bytes.clone() };
        if !shown.is_empty() {
            self.unseen_growth.remove(shown);
        }
        if revision.content_id == self.base.content_id {
            self.base_view.get_or_insert(view);
        }
        self.record_range(bytes);
    }

    /// Returns whether a later comparison may need a base that the servers retain only briefly. A
    /// descriptor that locks gets a new base with each lock.
    pub(super) fn needs_pin(&self) -> bool {
        self.base_view.is_some()
            && self.base_pin.is_none()
            && !(self.used_ranges.is_empty() || self.has_locked)
    }

    pub(super) fn pin_base(&mut self) {
        if self.needs_pin() {
            self.base_pin = self.base_view.as_ref().map(VersionView::request_pin);
        }
    }

    /// Returns what must be unchanged before it changes `target`. That includes the part of `target`
    /// past the end that it knows, because a program may have taken that offset from `fstat`.
    /// `is_current` is whether only this mount has changed the file since the base.
    pub(super) fn build_comparison(
        &self,
        target: Range<u64>,
        is_current: bool,
    ) -> Option<Comparison> {
        let past_end = (!is_current).then_some(self.base.size..u64::MAX);
        let unseen = self.unseen_growth.overlapping(&target).cloned().chain(past_end);
        let unseen = unseen.map(|it| it.start.max(target.start)..it.end.min(target.end));
        let unseen_ranges = Vec::from_iter(unseen.filter(|it| !it.is_empty()));
        if is_current && unseen_ranges.is_empty() {
            return None;
        }
        // A truncation also undoes a growth by zeros.
        let max_size =
            unseen_ranges.iter().map(|it| it.start).min().filter(|_| target.end == u64::MAX);
        let used_ranges = self.used_ranges.iter().filter(|_| !is_current).cloned().collect();
        let (old_view, old_size) = (self.base_view.clone(), self.base.size);
        Some(Comparison { old_view, old_size, used_ranges, unseen_ranges, max_size, target })
    }
}

impl State {
    /// Returns whether process `pid` has opened or written `handle`.
    pub(crate) fn is_descriptor_used_by(&self, handle: FileHandle, pid: u32) -> bool {
        self.get_descriptor(handle).is_ok_and(|descriptor| descriptor.is_used_by(pid))
    }

    /// Returns whether writes through `handle` were dropped.
    pub(crate) fn has_failed(&self, handle: FileHandle) -> bool {
        self.get_descriptor(handle).is_ok_and(|descriptor| descriptor.failure.is_some())
    }

    /// Returns the flag that a drop of the last uncommitted rewrite sets.
    pub(crate) fn find_rewrite_drop_flag(&self) -> Option<Arc<AtomicBool>> {
        let mut batches = self.queue.batches.iter();
        Some(batches.rfind(|batch| batch.kind == BatchKind::Replacement)?.is_dropped.clone())
    }
}

pub(super) struct Comparison {
    old_view: Option<VersionView>,
    old_size: u64,
    used_ranges: Vec<Range<u64>>,
    /// They must have only zeros.
    unseen_ranges: Vec<Range<u64>>,
    max_size: Option<u64>,
    /// The range of the change that waits for it.
    pub(super) target: Range<u64>,
}

impl Comparison {
    /// Returns whether `new_view` is known to have the old bytes in all ranges.
    pub(super) async fn is_unchanged(&self, new_view: &VersionView) -> bool {
        if self.max_size.is_some_and(|size| new_view.get_status().size > size) {
            return false;
        }
        let used = self.used_ranges.iter().map(|bytes| (bytes.clone(), self.old_size));
        let ranges =
            Vec::from_iter(used.chain(self.unseen_ranges.iter().map(|it| (it.clone(), 0))));
        let results = stream::iter(ranges)
            .map(|(bytes, old_size)| self.compare_range(new_view, bytes, old_size))
            .buffer_unordered(MAX_CONCURRENT_COMPARISONS);
        results.all(async |result| result == Some(true)).await
    }

    /// Bytes past the end of a version count as zeros. Returns `None` if a read fails.
    async fn compare_range(
        &self,
        new_view: &VersionView,
        bytes: Range<u64>,
        old_size: u64,
    ) -> Option<bool> {
        let (old_view, new_size) = (self.old_view.as_ref(), new_view.get_status().size);
        let (min_size, max_size) = (new_size.min(old_size), new_size.max(old_size));
        let common = bytes.start..bytes.end.min(min_size);
        if !common.is_empty() && !old_view?.has_same_range(new_view, common).await.ok()? {
            return Some(false);
        }
        let (start, end) = (bytes.start.max(min_size), bytes.end.min(max_size));
        if start >= end {
            return Some(true);
        }
        let longer_view = if new_size == max_size { new_view } else { old_view? };
        Some(longer_view.read(start, end - start).await.ok()?.iter().all(|byte| *byte == 0))
    }
}
