//! Keeps the requests of one large read at one version.
//!
//! The kernel splits a large `read` into requests of the maximum size, and `cat` and `cp` issue such
//! requests themselves. A request that continues a maximal one belongs to the same *run*. It gets
//! the latest version only if that version has the bytes that the run has already returned.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use truckee_client::{Result, VersionView};

use crate::prefetch::Prefetcher;
use crate::session::MAX_WRITE_BYTES;

/// How a run learns whether a newer version has the bytes that it returned.
#[derive(Clone)]
enum Evidence {
    /// The run has not reached the end of its version, and keeps that version readable.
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
    /// Whether the last request was maximal, or reached the end of the file.
    can_continue: bool,
    /// Whether a newer version has changed the returned bytes.
    is_superseded: bool,
    /// The mount's own changes to the file, each of which ends the run.
    change_count: u64,
}

/// The state of the file's session when a request begins.
pub(crate) struct ReadContext {
    /// The changes that processes on this mount have made to the data.
    pub(crate) change_count: u64,
    pub(crate) has_lease: bool,
}

/// The newest run of one descriptor.
#[derive(Default)]
pub(crate) struct RunTracker(Mutex<Option<Run>>);

fn has_same_contents(first: &VersionView, second: &VersionView) -> bool {
    first.get_status().content_id == second.get_status().content_id
}

impl Run {
    async fn can_advance(&self, newer: &VersionView) -> Result<bool> {
        let Range { start, end } = self.returned;
        match &self.evidence {
            _ if has_same_contents(&self.view, newer) => Ok(true),
            Evidence::Pinned(_) | Evidence::Leased => {
                self.view.has_same_range(newer, start..end).await
            }
            Evidence::Digest(hash) => {
                Ok(blake3::hash(&newer.read(start, end - start).await?) == *hash)
            }
        }
    }

    async fn read_own_version(&self, bytes: Range<u64>) -> Result<Bytes> {
        match &self.evidence {
            Evidence::Pinned(reader) => Ok(reader.read_range(bytes).await?.1),
            Evidence::Leased => self.view.read(bytes.start, bytes.end - bytes.start).await,
            Evidence::Digest(_) => Ok(Bytes::new()),
        }
    }
}

impl RunTracker {
    pub(crate) fn end_run(&self) {
        *self.0.lock() = None;
    }

    /// Reads `bytes`. `read_latest` returns them from the latest version, and also returns whether
    /// they include buffered changes.
    pub(crate) async fn read_range(
        &self,
        reader: &Prefetcher,
        bytes: Range<u64>,
        ReadContext { change_count, has_lease }: ReadContext,
        read_latest: impl Future<Output = Result<(VersionView, Bytes, bool)>>,
    ) -> Result<(VersionView, Bytes)> {
        let previous = self.0.lock().clone();
        let mut run = previous.clone().filter(|run| {
            run.can_continue && run.returned.end == bytes.start && run.change_count == change_count
        });
        let (view, data, is_buffered) = match &mut run {
            None => read_latest.await?,
            Some(run) => 'continuation: {
                if !run.is_superseded {
                    let latest = read_latest.await?;
                    if run.can_advance(&latest.0).await? {
                        break 'continuation latest;
                    }
                    run.is_superseded = true;
                }
                (run.view.clone(), run.read_own_version(bytes.clone()).await?, false)
            }
        };
        // 256 pages of a buffer with any alignment hold at least this many bytes.
        let can_continue = bytes.end - bytes.start >= MAX_WRITE_BYTES as u64;
        if data.is_empty() || is_buffered || !(can_continue || run.is_some()) {
            self.end_run();
            return Ok((view, data));
        }
        let end = bytes.start + data.len() as u64;
        let evidence = match previous {
            Some(Run { view: pinned, evidence: evidence @ Evidence::Pinned(_), .. })
                if pinned.get_status().version == view.get_status().version =>
            {
                evidence
            }
            _ if run.is_none() && end < bytes.end => Evidence::Digest(blake3::hash(&data)),
            _ if has_lease => Evidence::Leased,
            _ => Evidence::Pinned(reader.pin_view(&view)),
        };
        *self.0.lock() = Some(Run {
            view: view.clone(),
            evidence,
            returned: run.as_ref().map_or(bytes.start, |run| run.returned.start)..end,
            can_continue: can_continue || end < bytes.end,
            is_superseded: run.is_some_and(|run| run.is_superseded),
            change_count,
        });
        Ok((view, data))
    }
}
