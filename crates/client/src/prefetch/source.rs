//! The latest version of a file, or a pinned one.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;

use crate::{File, PinnedReader, Result, VersionView};

/// How far past the known end of the file a read asks at first. More growth costs a second round.
const GROWTH_ALLOWANCE_BYTES: u64 = 16 << 10;
/// No local network has such a round trip.
const MIN_DISTANT_LATENCY: Duration = Duration::from_millis(8);

/// The version that a [`Prefetcher`](crate::Prefetcher) reads.
#[derive(Clone)]
pub enum ReadSource {
    /// Each read gets the latest version.
    Latest(File),
    /// All reads get this version.
    Pinned(Arc<PinnedReader>),
}

impl ReadSource {
    pub(super) fn get_file(&self) -> &File {
        match self {
            Self::Latest(file) => file,
            Self::Pinned(reader) => &reader.view.file,
        }
    }

    /// Returns whether a read of fetched bytes saves a long round trip. Otherwise the servers are near, or each
    /// read waits for a freshness round anyway.
    pub(super) fn is_distant(&self) -> bool {
        let file = self.get_file();
        (matches!(self, Self::Pinned(_)) || file.uses_read_leases())
            && file.shared.remote.estimate_min_latency() >= Some(MIN_DISTANT_LATENCY)
    }

    pub(super) async fn read_range(&self, bytes: Range<u64>) -> Result<(VersionView, Bytes)> {
        let length = bytes.end - bytes.start;
        match self {
            Self::Latest(file) => {
                if let Some(result) = file.read_beside_own_write(bytes.start, length).await {
                    return result;
                }
                // Servers send and prove a hash for each requested segment, also past the end.
                let size = file.shared.remote.get_highest_root().map_or(u64::MAX, |root| root.size);
                let likely_end = size.max(bytes.start).saturating_add(GROWTH_ALLOWANCE_BYTES);
                if likely_end < bytes.end {
                    let result = file.read_with_view(bytes.start, likely_end - bytes.start).await?;
                    if result.0.get_status().size <= likely_end {
                        return Ok(result);
                    }
                }
                file.read_with_view(bytes.start, length).await
            }
            Self::Pinned(reader) => Ok((reader.to_view(), reader.read(bytes.start, length).await?)),
        }
    }

    /// Returns the version that a read gets now.
    pub(crate) async fn fetch_view(&self) -> Result<VersionView> {
        match self {
            Self::Latest(file) => file.fetch_latest_view().await,
            Self::Pinned(reader) => Ok(reader.to_view()),
        }
    }

    /// Returns the newest known version, with no round trip.
    pub(super) fn get_newest_view(&self) -> Option<VersionView> {
        match self {
            Self::Latest(file) => file.get_newest_view(),
            Self::Pinned(reader) => Some(reader.to_view()),
        }
    }
}
