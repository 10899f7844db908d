//! Keeps the requests of one large read at one version.
//!
//! The kernel splits a large read into requests, and `cat` and `cp` issue requests of the maximum
//! size themselves. A request that continues such a one belongs to the same *run*. It gets the latest
//! version only if that version has the bytes that the run has already returned.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use fuser::Errno;
use parking_lot::Mutex;
use tokio::time::Instant;
use truckee_client::VersionView;

use crate::calls::{CallRequest, MAX_THREAD_COUNT};
use crate::errno::Result;
use crate::kernel::{IoCounters, ThreadId};
use crate::prefetch::Prefetcher;
use crate::session::Session;

/// A call of unknown length counts as complete if no request has continued it for this long.
const CALL_TIMEOUT: Duration = Duration::from_secs(5);

/// How a run learns whether a newer version has the bytes that it returned.
#[derive(Clone)]
enum Evidence {
    /// The run has not reached the end of its version, and keeps that version readable.
    Pinned(Arc<Prefetcher>),
    /// The mount has a lease, so no other client is expected to replace the version.
    Leased,
    /// One request has reached the end of the file. This is the hash of its data.
    Digest(blake3::Hash),
    /// The run lasts only as long as a call of unknown length, which is not worth a pin.
    Unpinned { counters: Option<IoCounters>, reply_time: Instant },
}

#[derive(Clone)]
struct Run {
    view: VersionView,
    evidence: Evidence,
    returned: Range<u64>,
    thread: ThreadId,
    reads_whole_file: bool,
    /// Whether a newer version has changed the returned bytes.
    is_superseded: bool,
}

/// What the caller of a request is known to be reading.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ReadExtent {
    OnlyRequest,
    MoreRequests,
    /// The request may or may not be the last of its call.
    Unknown,
    /// The whole file, if the run began at offset 0.
    WholeFile,
}

/// The unfinished runs of one descriptor, at most one for each thread, the oldest first.
#[derive(Default)]
pub(crate) struct RunTracker(Mutex<Vec<Run>>);

impl Run {
    fn is_continued_by(&self, request: &CallRequest) -> bool {
        (self.thread, self.returned.end) == (request.caller, request.bytes.start)
            && match self.evidence {
                Evidence::Unpinned { counters, reply_time } => {
                    counters == request.counters && reply_time.elapsed() < CALL_TIMEOUT
                }
                _ => true,
            }
    }

    async fn can_advance(&self, newer: &VersionView) -> Result<bool> {
        let Range { start, end } = self.returned;
        match &self.evidence {
            Evidence::Pinned(_) | Evidence::Leased | Evidence::Unpinned { .. } => {
                Ok(self.view.has_same_range(newer, start..end).await?)
            }
            Evidence::Digest(hash) => {
                Ok(blake3::hash(&newer.read(start, end - start).await?) == *hash)
            }
        }
    }

    async fn read_own_version(&self, bytes: Range<u64>) -> Result<Bytes> {
        match &self.evidence {
            Evidence::Pinned(reader) => Ok(reader.read_range(bytes).await?.1),
            Evidence::Leased => Ok(self.view.read(bytes.start, bytes.end - bytes.start).await?),
            Evidence::Digest(_) => Ok(Bytes::new()),
            // Asynchronous reads change no counter, so either version could be wrong. The kernel ends
            // a split call with the bytes that it has, and a separate read is repeated.
            Evidence::Unpinned { .. } => Err(Errno::EINTR.into()),
        }
    }
}

impl RunTracker {
    pub(crate) fn end_runs(&self) {
        self.0.lock().clear();
    }

    /// Serves `request`. `find_extent` is called once the data has arrived.
    pub(crate) async fn read_range(
        &self,
        session: &Session,
        reader: &Prefetcher,
        request: &CallRequest,
        find_extent: impl FnOnce(&CallRequest) -> ReadExtent,
    ) -> Result<(VersionView, Bytes)> {
        let (thread, bytes) = (request.caller, &request.bytes);
        let read_latest = Box::pin(session.read_range(reader, bytes.clone()));
        let is_unpinned = |run: &Run| matches!(run.evidence, Evidence::Unpinned { .. });
        let mut run = {
            let runs = &mut *self.0.lock();
            let run = runs.iter().find(|run| run.is_continued_by(request)).cloned();
            runs.retain(|run| run.thread != thread || !is_unpinned(run));
            run
        };
        let (view, data, is_buffered) = match &mut run {
            None => read_latest.await?,
            Some(run) => 'continuation: {
                if !run.is_superseded {
                    let latest = read_latest.await?;
                    if session.is_current(run.view.get_status())
                        || run.can_advance(&latest.0).await?
                    {
                        break 'continuation latest;
                    }
                    run.is_superseded = true;
                }
                (run.view.clone(), run.read_own_version(bytes.clone()).await?, false)
            }
        };
        let (extent, end) = (find_extent(request), bytes.start + data.len() as u64);
        let runs = &mut *self.0.lock();
        let previous = runs.extract_if(.., |other| other.thread == thread).next();
        let start = run.as_ref().map_or(bytes.start, |run| run.returned.start);
        let reads_whole_file = (extent == ReadExtent::WholeFile && start == 0)
            || run.as_ref().is_some_and(|run| run.reads_whole_file);
        // After a short reply, a program confirms the end of the file with one more request.
        let can_continue = extent == ReadExtent::MoreRequests
            || reads_whole_file
            || (run.as_ref().is_some_and(|run| !is_unpinned(run)) && end < bytes.end);
        let may_be_split = extent == ReadExtent::Unknown && end == bytes.end;
        if data.is_empty() || is_buffered || !(can_continue || may_be_split) {
            return Ok((view, data));
        }
        let evidence = match run.clone().or(previous) {
            _ if !can_continue => {
                Evidence::Unpinned { counters: request.counters, reply_time: Instant::now() }
            }
            Some(Run { view: pinned, evidence: evidence @ Evidence::Pinned(_), .. })
                if pinned.get_status().version == view.get_status().version =>
            {
                evidence
            }
            _ if run.is_none() && end < bytes.end => Evidence::Digest(blake3::hash(&data)),
            _ if session.has_lease() => Evidence::Leased,
            _ => Evidence::Pinned(reader.pin_view(&view)),
        };
        if runs.len() == MAX_THREAD_COUNT {
            runs.remove(0);
        }
        runs.push(Run {
            view: view.clone(),
            evidence,
            returned: start..end,
            thread,
            reads_whole_file,
            is_superseded: run.is_some_and(|run| run.is_superseded),
        });
        Ok((view, data))
    }
}
