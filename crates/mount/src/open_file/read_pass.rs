//! Keeps a sequential read from offset 0 to the end of the file, a *pass*, out of a later rewrite.
//!
//! Each request of a pass gets the latest version, unless another client has replaced all contents. The
//! pass then finishes in the last version that it has read. It may skip holes with `SEEK_DATA`, as `cp` does,
//! or list extents before it reads them, as `tar --sparse` and `nbdcopy` do.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use fuser::Errno;
use parking_lot::Mutex;
use tokio::time::Instant;
use truckee_client::{ExtentFinder, Prefetcher, ReadSource, Version, VersionView};

use crate::errno::Result;
use crate::inode::contents::Contents;
use crate::kernel::{ThreadId, is_maximal_request};
use crate::open_file::OpenFile;
use crate::open_file::shown_sizes::{ShownSize, ShownSizes};
use crate::session::barriers::{BarrierSource, Epoch};
use crate::session::page_rebase::get_rewrite_time;
use crate::session::pass_pins::SharedPin;

/// A pass of up to this many bytes also continues in a rewrite that has kept them.
const MAX_HASHED_BYTES: u64 = 256 << 10;

/// A buffered reader consumes the first empty read with its last bytes, and reads once more.
const MAX_EMPTY_READ_COUNT: usize = 2;

/// How long a copy that skips holes takes from its `fstat` to its first seek, and on to its first read.
/// Servers normally retain a replaced version for longer. Otherwise the reads of the pass fail.
const MAX_START_DELAY: Duration = Duration::from_secs(1);

/// The holes that a pass may list ahead of its reads.
const MAX_LISTED_HOLE_COUNT: usize = 1 << 20;

/// Serves a pass whose version was rewritten.
struct OwnVersion {
    reader: Prefetcher,
    extents: ExtentFinder,
}

#[derive(Clone)]
struct Pass {
    view: VersionView,
    /// It keeps `view` readable, unless the pass has reached its end or the mount had a lease.
    pin: Option<Arc<SharedPin>>,
    own_version: Option<Arc<OwnVersion>>,
    /// The number of bytes returned or skipped.
    end: u64,
    /// The highest result of a seek. A seek between `end` and it lists extents ahead of the reads.
    listed_end: u64,
    /// The offset after the last read and the last seek.
    min_seek_offset: u64,
    /// Whether the last seek has found nothing.
    is_last_seek_empty: bool,
    /// Whether the program depends on the extents of `view`: it has listed a hole, or has read pages.
    depends_on_extents: bool,
    /// Those holes that no read has skipped yet, in ascending order.
    listed_holes: Arc<Mutex<VecDeque<Range<u64>>>>,
    /// It has the bytes before `end`, if they are at most [`MAX_HASHED_BYTES`].
    hasher: Box<blake3::Hasher>,
    /// The `end` and `hasher` before the holes that were skipped since the last read.
    state_before_skip: Option<(u64, Box<blake3::Hasher>)>,
    is_superseded: bool,
    /// When a seek has started it. Its program then pads the copy to the size from `fstat`.
    seek_time: Option<Instant>,
    /// The reads at `end` that have returned nothing.
    empty_read_count: usize,
    /// Whether a read has returned data.
    has_data: bool,
    /// Whether the last read has returned data, and has stopped before the end of the file.
    has_remainder: bool,
    /// The size that its program was shown before its first read.
    shown_size: Option<ShownSize>,
    /// The epoch at which its last request arrived.
    epoch: Epoch,
    /// The thread of that request, if its call may have a further one.
    split_caller: Option<ThreadId>,
}

/// The unfinished pass of one descriptor.
#[derive(Default)]
pub(crate) struct PassTracker {
    current: Mutex<Option<Pass>>,
    /// The version with holes that the last `fstat` has described, its time and its epoch.
    last_status: Mutex<Option<(VersionView, Instant, Epoch)>>,
    /// Whether the descriptor has had a `read` request that bypasses the page cache.
    has_direct_read: AtomicBool,
    pub(super) shown_sizes: ShownSizes,
}

impl PassTracker {
    fn end_pass(&self) {
        self.current.lock().take();
        self.last_status.lock().take();
    }

    /// Follows an `fstat` that has described `view`, which has holes.
    pub(crate) fn record_sparse_status(&self, view: VersionView, epoch: Epoch) {
        *self.last_status.lock() = Some((view, Instant::now(), epoch));
    }

    /// Follows a reply from `version`, after which no pass may start in another one.
    fn observe_version(&self, version: Version) {
        self.last_status.lock().take_if(|(view, ..)| view.get_status().version != version);
    }
}

impl Pass {
    /// Returns whether `newer`, another client's version, has been rewritten with other bytes.
    async fn is_superseded_by(&self, newer: &VersionView) -> Result<bool> {
        let needs_size =
            self.seek_time.is_some_and(|it| self.end > 0 || it.elapsed() < MAX_START_DELAY);
        Ok(get_rewrite_time(newer) != get_rewrite_time(&self.view)
            && (self.end > MAX_HASHED_BYTES
                || self.depends_on_extents
                || (needs_size && newer.get_status().size != self.view.get_status().size)
                || blake3::hash(&newer.read(0, self.end).await?) != self.hasher.finalize()))
    }

    /// Returns whether its program has asked for the size, and has read only a part of the file.
    fn is_partial_copy(&self) -> bool {
        self.has_remainder && self.shown_size.is_some()
    }

    /// Returns what serves a superseded pass, or `None` if that has reached its end.
    fn get_own_version(&self) -> Result<Option<&OwnVersion>> {
        match &self.own_version {
            _ if self.end >= self.view.get_status().size => Ok(None),
            Some(own_version) => Ok(Some(own_version)),
            None => Err(Errno::ESTALE.into()),
        }
    }

    fn add_bytes(&mut self, data: &[u8]) {
        self.state_before_skip = None;
        self.end += data.len() as u64;
        self.has_data |= !data.is_empty();
        self.min_seek_offset = self.min_seek_offset.max(self.end);
        self.empty_read_count = if data.is_empty() { self.empty_read_count + 1 } else { 0 };
        if self.end <= MAX_HASHED_BYTES {
            self.hasher.update(data);
        }
    }

    fn skip_hole(&mut self, end: u64) {
        self.state_before_skip.get_or_insert_with(|| (self.end, self.hasher.clone()));
        if end <= MAX_HASHED_BYTES {
            self.hasher.update(&vec![0; (end - self.end) as usize]);
        }
        self.end = end;
    }

    /// Prepares a read at `offset`, and returns whether that continues the pass.
    fn advance_to_read(&mut self, offset: u64) -> bool {
        // An aligned read starts before the data that a seek has found.
        let is_in_hole = |start: u64| (start..self.end).contains(&offset);
        if let Some(state) = self.state_before_skip.take_if(|(start, _)| is_in_hole(*start)) {
            (self.end, self.hasher) = state;
            self.skip_hole(offset);
        }
        let hole = {
            let holes = &mut *self.listed_holes.lock();
            while holes.pop_front_if(|hole| hole.end <= self.end).is_some() {}
            holes.front().cloned()
        };
        if hole
            .is_some_and(|hole| hole.start <= self.end && (self.end..=hole.end).contains(&offset))
        {
            self.skip_hole(offset);
        }
        self.end == offset
    }

    /// Returns whether a seek at `offset` continues the pass. One at 0 starts a new list of extents.
    fn is_continued_by_seek(&self, offset: u64) -> bool {
        let max_offset = self.listed_end.max(self.end);
        let is_at_boundary = !self.is_last_seek_empty && [self.end, max_offset].contains(&offset);
        (is_at_boundary || (self.min_seek_offset..=max_offset).contains(&offset))
            && !(offset == 0 && (self.depends_on_extents || self.end > 0))
    }

    /// Follows a seek at `offset` with `result`. Returns whether the pass continues.
    fn record_seek(&mut self, offset: u64, is_data: bool, result: Option<u64>) -> bool {
        let size = self.view.get_status().size;
        let extent_end = result.unwrap_or(size);
        self.listed_end = self.listed_end.max(extent_end);
        self.min_seek_offset = self.min_seek_offset.max(offset.saturating_add(1));
        self.is_last_seek_empty = result.is_none();
        if offset <= self.end {
            result.filter(|start| is_data && *start > self.end).inspect(|it| self.skip_hole(*it));
            return offset < size;
        }
        let holes = &mut *self.listed_holes.lock();
        if is_data && offset < extent_end && holes.back().is_none_or(|last| last.end <= offset) {
            holes.push_back(offset..extent_end);
            self.depends_on_extents = true;
        }
        holes.len() <= MAX_LISTED_HOLE_COUNT
    }
}

impl OpenFile {
    /// Returns the pass that `is_continued` accepts, and ends any other. A seek has no `reader`.
    fn find_pass(
        &self,
        reader: Option<ThreadId>,
        is_continued: impl FnOnce(&mut Pass) -> bool,
    ) -> Result<Option<Pass>> {
        let mut slot = self.passes.current.lock();
        slot.take_if(|pass| !is_continued(pass));
        let Some(pass) = slot.clone() else { return Ok(None) };
        drop(slot);
        // Its version lacks a buffered write.
        let is_overwritten = !pass.is_superseded && self.session.has_write_after(pass.epoch);
        self.check_local_rewrite(&pass, reader)?;
        if is_overwritten {
            self.passes.current.lock().take();
            return Ok(None);
        }
        pass.pin.as_ref().and_then(|pin| pin.request_reader());
        Ok((!self.end_pass_at_barrier(&pass, reader)?).then_some(pass))
    }

    /// Ends `pass` if it would answer from a version that precedes a barrier, and returns whether it did.
    /// Fails if the latest version cannot answer either.
    fn end_pass_at_barrier(&self, pass: &Pass, reader: Option<ThreadId>) -> Result<bool> {
        let find_barrier = || {
            let unread_version = (!pass.has_data).then_some(pass.view.get_status().version);
            self.session.find_barrier(pass.epoch, (self.base.process.pid, reader), unread_version)
        };
        let Some(source) = pass.is_superseded.then(find_barrier).flatten() else {
            return Ok(false);
        };
        // A file server locks other files for other clients.
        let is_unrelated = pass.is_partial_copy()
            && self.session.get_lock_epoch() <= pass.epoch
            && !self.session.has_write_after(pass.epoch);
        if source == BarrierSource::Bystander || is_unrelated {
            return self.fail_pass(pass, reader);
        }
        self.passes.end_pass();
        if self.may_continue_call(pass, reader) { Err(Errno::EINTR.into()) } else { Ok(true) }
    }

    /// Returns whether the request of `reader` may belong to the same call as the last one of `pass`.
    fn may_continue_call(&self, pass: &Pass, reader: Option<ThreadId>) -> bool {
        let split_caller = pass.split_caller.filter(|it| Some(*it) == reader);
        split_caller.is_some_and(|it| !self.session.has_call_ended(it, pass.epoch))
    }

    /// Ends `pass` with `ESTALE`. Linux replaces the error of a call's later request with a short count,
    /// so such a request only ends its call, and the next one fails.
    fn fail_pass<T>(&self, pass: &Pass, reader: Option<ThreadId>) -> Result<T> {
        if self.may_continue_call(pass, reader) {
            self.passes.current.lock().iter_mut().for_each(|it| it.split_caller = None);
            return Err(Errno::EINTR.into());
        }
        self.passes.end_pass();
        let (pid, path) = (self.base.process.pid, &self.node.get_location().path);
        tracing::warn!("process {pid} must read {path} again: it has been rewritten");
        Err(Errno::ESTALE.into())
    }

    /// Returns whether another local process has rewritten the file since the last request of `pass`, or has written
    /// another client's rewrite. For a partial copy, another descriptor of its own process counts too, since one
    /// `smbd` serves a whole connection. A lock that orders the two exempts it.
    fn has_local_rewrite(&self, pass: &Pass, reader: Option<ThreadId>) -> bool {
        let (session, pid) = (&self.session, self.base.process.pid);
        let is_ordered = || match pass.is_partial_copy() {
            true => session.has_own_lock_after(pass.epoch, pid),
            false => self.write_back.barriers.has_lock_after(pass.epoch, pid),
        };
        let has_written_rewrite = || {
            session.has_write_after(pass.epoch)
                && self.is_rewritten(&pass.view)
                && session.has_bystander_write(pass.epoch, (pid, reader))
        };
        let has_rewrite = match pass.is_partial_copy() {
            true => session.has_rewrite_through_other_handle(pass.epoch, self.handle),
            false => session.has_other_rewrite(pass.epoch, pid),
        };
        (has_rewrite || has_written_rewrite()) && !is_ordered()
    }

    /// Fails `pass` if it is unfinished, and would continue in such a rewrite.
    fn check_local_rewrite(&self, pass: &Pass, reader: Option<ThreadId>) -> Result<()> {
        match pass.has_remainder && self.has_local_rewrite(pass, reader) {
            true => self.fail_pass(pass, reader),
            false => Ok(()),
        }
    }

    /// Returns whether the latest contents are known to start with the bytes that `pass` has returned.
    async fn has_same_start(&self, pass: &Pass) -> Result<bool> {
        if pass.end > MAX_HASHED_BYTES {
            return Ok(false);
        }
        let (_, data, _) = self.session.read_range(&self.reader, 0..pass.end).await?;
        Ok(blake3::hash(&data) == pass.hasher.finalize())
    }

    /// Follows a reply to `caller` with the attributes of `version`. `is_own` is whether the descriptor's
    /// user is known to have asked.
    pub(crate) fn observe_status(&self, caller: ThreadId, version: Option<Version>, is_own: bool) {
        let is_older = |view: &VersionView| version.is_none_or(|it| view.get_status().version < it);
        let has_older_start =
            self.passes.last_status.lock().as_ref().is_some_and(|it| is_older(&it.0));
        let has_older_pass = self
            .passes
            .current
            .lock()
            .as_ref()
            .is_some_and(|it| !it.has_data && is_older(&it.view));
        if is_own {
            self.passes.last_status.lock().take_if(|_| has_older_start);
            self.passes.current.lock().take_if(|_| has_older_pass);
        } else if has_older_start || has_older_pass {
            self.session.add_status_barrier(caller, self.base.process.pid, version);
        }
    }

    fn is_rewritten(&self, view: &VersionView) -> bool {
        self.session.inspect_state(|state| state.is_rewritten(view.get_status()))
    }

    /// Returns whether a pass that has only made seeks has a rewritten version.
    pub(crate) fn has_superseded_listing(&self) -> bool {
        let has_listing = self.passes.current.lock().as_ref().is_some_and(|pass| !pass.has_data);
        has_listing && self.find_superseded_size().is_some()
    }

    /// Returns the size of the version of an unfinished pass, if that was rewritten.
    pub(crate) fn find_superseded_size(&self) -> Option<u64> {
        let (view, end) =
            self.passes.current.lock().as_ref().map(|it| (it.view.clone(), it.end))?;
        Some(view.get_status().size).filter(|size| end < *size && self.is_rewritten(&view))
    }

    /// Precedes the reply to `reader` with pages of `contents`. A copy takes their extents from any pass that
    /// has only made seeks, so that pass must keep their version. Fails with `ESTALE` if it has an older one.
    /// That never ends the pass, because Linux ignores the error of a readahead and repeats the request.
    pub(crate) fn join_pass(&self, contents: Contents, reader: Option<ThreadId>) -> Result<()> {
        let (view, epoch) = match self.passes.current.lock().as_mut().filter(|pass| !pass.has_data)
        {
            None => return Ok(()),
            Some(pass) if pass.view.get_status().content_id == contents.content_id => {
                pass.depends_on_extents = true;
                return Ok(());
            }
            Some(pass) => (pass.view.clone(), pass.epoch),
        };
        if !self.is_rewritten(&view) {
            return Ok(());
        }
        // An `fstat` that may have used another descriptor does not count.
        match self.session.find_barrier(epoch, (self.base.process.pid, reader), None) {
            Some(BarrierSource::Participant) => self.passes.end_pass(),
            // The locking process must get its pages through its own descriptor.
            Some(BarrierSource::Bystander) if reader.is_none() => {}
            _ => return Err(Errno::ESTALE.into()),
        }
        Ok(())
    }

    /// Returns whether a rewrite separates `pass` from the cached pages of its inode. `sendfile` would copy
    /// its extents from those, with no request.
    fn has_rewritten_pages(&self, pass: &Pass) -> bool {
        let pages = self.session.inspect_state(|state| state.find_page_view(self.node.number));
        pages.is_some_and(|pages| {
            (pass.is_superseded || !self.session.is_current(pages.get_status()))
                && pages.get_status().content_id != pass.view.get_status().content_id
                && get_rewrite_time(&pages) != get_rewrite_time(&pass.view)
        })
    }

    /// Fails with `ESTALE` if a copy through the page cache may be cut or mixed. One that finds its pages
    /// cached sends no request before its `close`. A process that locks expects its pages to move.
    pub(crate) fn check_page_copy(&self) -> Result<()> {
        let pid = self.base.process.pid;
        if !self.session.inspect_state(|state| state.may_mix_pages(self.handle))
            || self.passes.has_direct_read.load(Ordering::Relaxed)
            || self.write_back.barriers.is_locking_process(pid)
        {
            return Ok(());
        }
        let path = &self.node.get_location().path;
        tracing::warn!(
            "process {pid} must read {path} again: it may have used pages of two versions"
        );
        Err(Errno::ESTALE.into())
    }

    fn begin_pass(view: &VersionView, epoch: Epoch) -> Pass {
        Pass {
            view: view.clone(),
            pin: None,
            own_version: None,
            end: 0,
            listed_end: 0,
            min_seek_offset: 0,
            is_last_seek_empty: false,
            depends_on_extents: false,
            listed_holes: Arc::default(),
            hasher: Box::default(),
            state_before_skip: None,
            is_superseded: false,
            seek_time: None,
            empty_read_count: 0,
            has_data: false,
            has_remainder: false,
            shown_size: None,
            epoch,
            split_caller: None,
        }
    }

    /// Moves `pass` to `latest`, unless that is another client's rewrite.
    async fn follow_version(&self, pass: &mut Pass, latest: &VersionView) -> Result<()> {
        pass.is_superseded = !self.session.is_current(pass.view.get_status())
            && Box::pin(pass.is_superseded_by(latest)).await?;
        if pass.is_superseded {
            let pin = pass.pin.as_ref().and_then(|pin| pin.request_reader());
            pass.own_version = pin.map(ReadSource::Pinned).map(|source| {
                let reader = Prefetcher::new(source.clone(), self.session.get_prefetch_budget());
                Arc::new(OwnVersion { reader, extents: ExtentFinder::new(source) })
            });
        } else {
            pass.pin
                .take_if(|_| pass.view.get_status().content_id != latest.get_status().content_id);
            pass.view = latest.clone();
        }
        Ok(())
    }

    /// Like [`Self::follow_version`], and empties `slot` if a barrier ends its pass.
    async fn advance_pass(
        &self,
        slot: &mut Option<Pass>,
        latest: &VersionView,
        reader: Option<ThreadId>,
    ) -> Result<()> {
        let Some(pass) = slot else { return Ok(()) };
        self.check_local_rewrite(pass, reader)?;
        self.follow_version(pass, latest).await?;
        // A run has already kept the call at one version.
        pass.split_caller = None;
        if self.end_pass_at_barrier(pass, reader)? {
            *slot = None;
        }
        Ok(())
    }

    /// Keeps `pass` for the next request, and pins its version.
    fn store_pass(&self, mut pass: Pass) {
        let (view, session) = (&pass.view, &self.session);
        if pass.pin.is_none()
            && !pass.is_superseded
            && pass.end < view.get_status().size
            && !session.inspect_state(|state| state.has_lease())
        {
            pass.pin = Some(session.pass_pins.share_pin(view, || self.runs.find_pin(view)));
        }
        *self.passes.current.lock() =
            Some(pass).filter(|it| it.empty_read_count < MAX_EMPTY_READ_COUNT);
    }

    /// Serves the request of `thread` for `bytes`. A pass that has reached the end of its version gets no tail of a
    /// local rewrite. Like a superseded one it returns nothing, since an error would stop a program that follows a log.
    pub(crate) async fn read_in_pass(
        &self,
        thread: ThreadId,
        bytes: Range<u64>,
    ) -> Result<(VersionView, Bytes)> {
        let is_at_end = |it: &&Pass| it.has_data && !it.has_remainder && it.end == bytes.start;
        let finished_pass =
            self.passes.current.lock().as_ref().filter(is_at_end).cloned().map(Box::new);
        let result = self.continue_pass(thread, bytes).await?;
        self.passes.shown_sizes.clear_hidden_error();
        if let Some(mut pass) = finished_pass
            && self.has_local_rewrite(&pass, Some(thread))
            && !Box::pin(self.has_same_start(&pass)).await?
        {
            let view = pass.view.clone();
            pass.add_bytes(&[]);
            self.store_pass(*pass);
            return Ok((view, Bytes::new()));
        }
        Ok(result)
    }

    /// Reads `bytes` for `thread`, in the pass that they continue or begin.
    async fn continue_pass(
        &self,
        thread: ThreadId,
        bytes: Range<u64>,
    ) -> Result<(VersionView, Bytes)> {
        let Self { session, reader, runs, .. } = self;
        self.passes.has_direct_read.store(true, Ordering::Relaxed);
        let (epoch, length) = (self.write_back.barriers.get_epoch(), bytes.end - bytes.start);
        let is_continued_call = (self.passes.current.lock().as_ref())
            .is_some_and(|it| it.end == bytes.start && it.split_caller == Some(thread));
        let (mut pass, mut data) =
            match self.find_pass(Some(thread), |it| it.advance_to_read(bytes.start))? {
                Some(pass) if pass.is_superseded => (pass, Bytes::new()),
                mut pass => {
                    let (user, request) = ((self.base.process.pid, thread), (bytes.clone(), epoch));
                    let (view, data) = runs.read_range(session, reader, user, request).await?;
                    self.passes.observe_version(view.get_status().version);
                    self.advance_pass(&mut pass, &view, Some(thread)).await?;
                    match pass {
                        Some(pass) => (pass, data),
                        None if bytes.start == 0 && !data.is_empty() => {
                            (Self::begin_pass(&view, epoch), data)
                        }
                        None => return Ok((view, data)),
                    }
                }
            };
        if !pass.has_data {
            pass.shown_size = self.passes.shown_sizes.get_last_size();
        }
        let shown_size = self.passes.shown_sizes.find_reopened_size(bytes.end).or(pass.shown_size);
        self.check_shown_size(shown_size, bytes.end, &pass.view).inspect_err(|_| {
            self.passes.shown_sizes.record_refusal(is_continued_call);
            // The request succeeds once its program has asked for the size again.
            let shown_size = self.passes.shown_sizes.get_last_size();
            self.passes.current.lock().iter_mut().for_each(|it| it.shown_size = shown_size);
        })?;
        if pass.is_superseded {
            data = match pass.get_own_version()? {
                Some(own_version) => Box::pin(own_version.reader.read_range(bytes)).await?.1,
                None => Bytes::new(),
            };
        }
        pass.add_bytes(&data);
        pass.has_remainder = !data.is_empty() && pass.end < session.get_visible_size(&pass.view);
        self.passes.shown_sizes.record_read(pass.end);
        let is_split = is_maximal_request(length) && data.len() as u64 == length;
        (pass.epoch, pass.split_caller) = (epoch, is_split.then_some(thread));
        let view = pass.view.clone();
        self.store_pass(pass);
        Ok((view, data))
    }

    /// Returns the first offset from `offset` on that is data if `is_data`, and otherwise in a hole.
    pub(crate) async fn seek_in_pass(&self, offset: u64, is_data: bool) -> Result<Option<u64>> {
        let epoch = self.write_back.barriers.get_epoch();
        let begin_pass = |view: &VersionView, epoch| Pass {
            seek_time: Some(Instant::now()),
            ..Self::begin_pass(view, epoch)
        };
        let last_status = self.passes.last_status.lock().take();
        if let Some((view, time, status_epoch)) = last_status
            && offset == 0
            && time.elapsed() < MAX_START_DELAY
        {
            // Its program may copy cached pages with no request.
            let depends_on_extents = self.session.has_pages(self.node.number);
            self.store_pass(Pass { depends_on_extents, ..begin_pass(&view, status_epoch) });
        }
        let (mut pass, mut result) =
            match self.find_pass(None, |it| it.is_continued_by_seek(offset))? {
                Some(pass) if pass.is_superseded => (pass, None),
                mut pass => {
                    let (view, result) = self.extents.find_offset_and_view(offset, is_data).await?;
                    self.session.observe_status(view.get_status()).await?;
                    self.advance_pass(&mut pass, &view, None).await?;
                    match pass {
                        Some(pass) => (pass, result),
                        None if offset == 0 => (begin_pass(&view, epoch), result),
                        None => return Ok(result),
                    }
                }
            };
        if !pass.has_data && self.has_rewritten_pages(&pass) {
            return Err(Errno::ESTALE.into());
        }
        pass.epoch = epoch;
        if pass.is_superseded {
            result = match pass.get_own_version()? {
                Some(own_version) => own_version.extents.find_offset(offset, is_data).await?,
                None => None,
            };
        }
        match pass.record_seek(offset, is_data, result) {
            true => self.store_pass(pass),
            false => self.passes.end_pass(),
        }
        Ok(result)
    }
}
