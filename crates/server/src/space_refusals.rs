//! What a share has recently failed to store for lack of space. None of it is durable.

use std::time::Duration;

use tokio::time::Instant;
use truckee_format::{StagingId, Version, WriteId};

/// How long the blocks of a proposal that did not fit are not fetched again, unless space is freed.
const REFETCH_INTERVAL: Duration = Duration::from_secs(60);
/// The most that a file may have grown while its share was down, for a catch-up from the reserve.
const MAX_MISSED_GROWTH_BYTES: u64 = 256 << 10;

#[derive(Default)]
pub(crate) struct SpaceRefusals {
    /// The last staging that did not fit.
    pub(crate) staging_id: Option<StagingId>,
    /// The last proposal whose fetched blocks did not fit, with the time and the free bytes then.
    pub(crate) proposal: Option<(WriteId, Instant, u64)>,
    /// The server's free bytes after the last catch-up, if that did not fit.
    pub(crate) catch_up_free_bytes: Option<u64>,
    /// The version of the last proposal whose records may use the reserve. So may a small catch-up to it.
    pub(crate) reserve_version: Version,
    /// Whether a writer has raised `reserve_version` since the last catch-up began.
    pub(crate) is_retry_requested: bool,
    /// The last write that the share has refused to keep the reserve, so its file is not a directory.
    /// The recovery of that write may take the reserve, but not the store's headroom.
    pub(crate) refused_write_id: Option<WriteId>,
}

impl SpaceRefusals {
    /// Returns whether a small catch-up to `version`, which lengthens the file by `growth_bytes`, may
    /// use the reserve. A share that was down cannot know whether it has missed a directory's change.
    pub(crate) fn may_use_reserve(&self, version: Version, growth_bytes: u64) -> bool {
        version <= self.reserve_version
            || (self.refused_write_id.is_none() && growth_bytes <= MAX_MISSED_GROWTH_BYTES)
    }

    /// Records the end of a catch-up, with the server's `free_bytes` if it did not fit.
    pub(crate) fn record_catch_up(&mut self, free_bytes: Option<u64>) {
        self.catch_up_free_bytes = free_bytes.filter(|_| !self.is_retry_requested);
    }

    pub(crate) fn is_catch_up_blocked(&self, get_free_bytes: impl FnOnce() -> u64) -> bool {
        self.catch_up_free_bytes.is_some_and(|free_bytes| get_free_bytes() <= free_bytes)
    }

    pub(crate) fn has_refused_proposal(
        &self,
        write_id: WriteId,
        get_free_bytes: impl FnOnce() -> u64,
    ) -> bool {
        self.proposal.is_some_and(|(id, time, free_bytes)| {
            id == write_id && time.elapsed() < REFETCH_INTERVAL && get_free_bytes() <= free_bytes
        })
    }
}
