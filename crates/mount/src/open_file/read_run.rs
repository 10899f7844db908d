//! Keeps the requests of one large read at one version.
//!
//! The kernel splits a large read into requests, and marks none as the last. So a request that starts
//! where a maximal one ended belongs to the same *run*. It gets the latest version only if that version
//! has the bytes that the run has already returned.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use fuser::Errno;
use parking_lot::Mutex;
use tokio::time::Instant;
use truckee_client::{Error as ClientError, PinnedReader, Prefetcher, ReadSource, VersionView};

use crate::errno::Result;
use crate::kernel::{ThreadId, is_maximal_request};
use crate::session::Session;
use crate::session::barriers::Epoch;

/// After this gap between two requests, a run no longer returns a replaced version.
const MAX_REQUEST_GAP: Duration = Duration::from_secs(1);
/// The unfinished runs that one descriptor remembers.
const MAX_RUN_COUNT: usize = 256;

/// How a run learns whether a newer version has the bytes that it returned.
#[derive(Clone)]
enum Evidence {
    /// The run keeps its version readable.
    Pinned(Arc<Prefetcher>),
    /// The mount has a lease, so no other client is expected to replace the version.
    Leased,
    /// One request has reached the end of the file. This is the hash of its data.
    Digest(blake3::Hash),
}

#[derive(Clone)]
struct Run {
    view: VersionView,
    evidence: Evidence,
    returned: Range<u64>,
    thread: ThreadId,
    /// The epoch at which its last request arrived.
    epoch: Epoch,
    /// Until then, the run may continue in its own version.
    deadline: Option<Instant>,
    /// Whether a short reply has ended the call. `cat` confirms the end with one more request.
    is_at_end: bool,
    /// Whether a newer version has changed the returned bytes.
    is_superseded: bool,
}

/// The unfinished runs of one descriptor, the oldest first.
#[derive(Default)]
pub(crate) struct RunTracker(Mutex<Vec<Run>>);

/// Returns `None` if the servers have dropped the version of a run, which had no pin or has lost it.
fn ignore_dropped_version<T>(result: Result<T, ClientError>) -> Result<Option<T>> {
    match result {
        Err(ClientError::Unavailable(cause)) if cause.has_missing_version() => Ok(None),
        result => Ok(Some(result?)),
    }
}

impl Run {
    async fn can_advance(&self, newer: &VersionView) -> Result<bool> {
        let Range { start, end } = self.returned;
        Ok(match &self.evidence {
            Evidence::Digest(hash) => blake3::hash(&newer.read(start, end - start).await?) == *hash,
            _ => {
                ignore_dropped_version(self.view.has_same_range(newer, start..end).await)?
                    == Some(true)
            }
        })
    }

    async fn read_own_version(&self, bytes: Range<u64>) -> Result<Bytes> {
        let result = match &self.evidence {
            Evidence::Pinned(reader) => reader.read_range(bytes).await.map(|(_, data)| data),
            Evidence::Leased => self.view.read(bytes.start, bytes.end - bytes.start).await,
            Evidence::Digest(_) => Ok(Bytes::new()),
        };
        Ok(ignore_dropped_version(result)?.ok_or(Errno::EINTR)?)
    }
}

impl RunTracker {
    /// Returns a run's pin of `view`.
    pub(crate) fn find_pin(&self, view: &VersionView) -> Option<Arc<PinnedReader>> {
        self.0.lock().iter().rev().find_map(|run| {
            let Evidence::Pinned(reader) = &run.evidence else { return None };
            let ReadSource::Pinned(pin) = reader.get_source() else { return None };
            (run.view.get_status().version == view.get_status().version).then(|| pin.clone())
        })
    }

    /// Returns the runs that a request of `thread` at `offset` may continue, and removes the first.
    /// Only unmapped threads can have several. The newest version comes first, so that an older one
    /// remains for whichever thread has read it.
    fn take_runs(&self, thread: ThreadId, offset: u64) -> Vec<Run> {
        let runs = &mut *self.0.lock();
        let is_match = |run: &Run| (run.thread, run.returned.end) == (thread, offset);
        runs.retain(|run| is_match(run) || run.thread != thread || thread == ThreadId::UNMAPPED);
        runs.retain(|run| !run.is_at_end || Some(Instant::now()) < run.deadline);
        let indexes = (0..runs.len()).filter(|index| is_match(&runs[*index]));
        let Some(index) = indexes.max_by_key(|index| runs[*index].view.get_status().version) else {
            return Vec::new();
        };
        let mut matches = vec![runs.remove(index)];
        for other in runs.iter_mut().filter(|other| is_match(other)) {
            if other.view.get_status().content_id != matches[0].view.get_status().content_id {
                // Either version could be the wrong one for either thread.
                (other.deadline, matches[0].deadline) = (None, None);
            }
            matches.push(other.clone());
        }
        matches
    }

    /// Serves the request of `thread` for `bytes`, which has arrived at `epoch`, through a descriptor that
    /// process `opener_pid` has opened.
    pub(crate) async fn read_range(
        &self,
        session: &Arc<Session>,
        reader: &Prefetcher,
        (opener_pid, thread): (u32, ThreadId),
        (bytes, epoch): (Range<u64>, Epoch),
    ) -> Result<(VersionView, Bytes)> {
        // A series of maximal reads at random offsets shares one pin.
        let last_run = self.0.lock().iter().rfind(|run| run.thread == thread).cloned();
        let (arrival_time, mut runs) = (Instant::now(), self.take_runs(thread, bytes.start));
        runs.retain(|run| !session.has_call_ended(thread, run.epoch));
        let may_keep_version = |run: &Run| {
            Some(arrival_time) < run.deadline
                && session.find_barrier(run.epoch, (opener_pid, Some(thread)), None).is_none()
        };
        let read_latest = Box::pin(session.read_range(reader, bytes.clone()));
        let mut latest = match runs.iter().any(|run| run.is_superseded) {
            true => None,
            false => Some(read_latest.await?),
        };
        for run in runs.iter().filter(|run| !session.is_current(run.view.get_status())) {
            if let Some((view, ..)) = &latest
                && !run.can_advance(view).await?
            {
                latest = None;
            }
        }
        let (run, is_superseded) = (runs.first(), latest.is_none());
        let (view, data, is_buffered) = match (latest, run) {
            (Some(latest), _) => latest,
            (None, Some(run)) if may_keep_version(run) => {
                (run.view.clone(), run.read_own_version(bytes.clone()).await?, false)
            }
            // The kernel ends a split call with the bytes that it has, and a new call is repeated.
            (None, _) => return Err(Errno::EINTR.into()),
        };
        if data.is_empty() || is_buffered || !is_maximal_request(bytes.end - bytes.start) {
            return Ok((view, data));
        }
        let end = bytes.start + data.len() as u64;
        let evidence = match run.or(last_run.as_ref()) {
            Some(Run { view: pinned, evidence: evidence @ Evidence::Pinned(_), .. })
                if pinned.get_status().version == view.get_status().version =>
            {
                evidence.clone()
            }
            _ if run.is_none() && end < bytes.end => Evidence::Digest(blake3::hash(&data)),
            _ if session.inspect_state(|state| state.has_lease()) => Evidence::Leased,
            _ => Evidence::Pinned(reader.pin_view(&view)),
        };
        let all_runs = &mut *self.0.lock();
        if all_runs.len() == MAX_RUN_COUNT {
            all_runs.remove(0);
        }
        all_runs.push(Run {
            view: view.clone(),
            evidence,
            returned: run.map_or(bytes.start, |run| run.returned.start)..end,
            thread,
            epoch,
            deadline: Some(Instant::now() + MAX_REQUEST_GAP),
            is_at_end: end < bytes.end,
            is_superseded,
        });
        Ok((view, data))
    }
}
