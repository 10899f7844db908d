//! Lets servers refuse a proposal that arrives late, however long a pause or the network has delayed it.
//!
//! Each server gets the expiry in its own clock, so no clocks need to be synchronized.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use truckee_format::ShareIndex;
use truckee_protocol::{BootTime, GridTime, Placement, ServerId, ShareSet};

use crate::lease::ProtectingLease;
use crate::{Error, Lease};

/// The age up to which readings of the servers' clocks convert an expiry.
const MAX_OFFSET_AGE: Duration = Duration::from_secs(60);

/// The time of the client's boot clock from which no server accepts a new proposal of an edit.
#[derive(Clone)]
pub struct Expiry {
    compute_time: Arc<dyn Fn() -> BootTime + Send + Sync>,
    /// The leases that protect the edit.
    leases: Vec<ProtectingLease>,
}

impl std::fmt::Debug for Expiry {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("Expiry")
    }
}

impl Expiry {
    /// The reason in the [`Error::Rejected`] of an expired edit. That edit is never applied.
    pub const REASON: &str = "the change expired before it reached the servers";
    /// That error.
    pub const ERROR: Error = Error::Rejected { reason: Self::REASON };

    /// `compute_time` runs again after the edit's upload, so it can follow the renewals of a lease.
    pub fn new(compute_time: impl Fn() -> BootTime + Send + Sync + 'static) -> Self {
        Self { compute_time: Arc::new(compute_time), leases: Vec::new() }
    }

    /// Returns the expiry that keeps a change from applying under the next holder of one of `leases`.
    ///
    /// Each attempt at a version first renews them, and the edit fails with [`Self::ERROR`] if one is lost or
    /// cannot be renewed. Later holders then [fence](Lease::protect_reads) the file, unless the lease is released.
    pub fn from_leases<'a>(leases: impl Iterator<Item = &'a Arc<Lease>>) -> Option<Self> {
        let leases = Vec::from_iter(leases.map(|lease| ProtectingLease::new(lease)));
        let timed_leases = leases.clone();
        let compute_time = Arc::new(move || {
            let times = timed_leases.iter().map(ProtectingLease::get_expiry_time);
            times.min().expect("`leases` is not empty")
        });
        (!leases.is_empty()).then_some(Self { compute_time, leases })
    }

    /// Adds the leases of `others`, for an edit that combines their changes.
    pub fn with_leases_of(mut self, others: &[Self]) -> Self {
        self.leases.extend(others.iter().flat_map(|other| other.leases.iter().cloned()));
        self
    }

    /// Returns whether it is from [`Self::from_leases`].
    pub fn has_leases(&self) -> bool {
        !self.leases.is_empty()
    }

    pub(super) fn get_leases(&self) -> &[ProtectingLease] {
        &self.leases
    }

    /// Returns the current value.
    pub fn compute_time(&self) -> BootTime {
        (self.compute_time)()
    }
}

/// The expiry of a writer's running write, and what converts it to each server's clock.
#[derive(Default)]
pub(super) struct ExpiryState {
    time: Option<BootTime>,
    /// When the last retention stamp becomes too early for a proposal.
    stamp_expiry_time: Option<BootTime>,
    /// The servers' lead by that stamp. A file's creator has no promises, and so no other offset.
    stamp_offset_ms: Option<i128>,
    /// The shares that have refused the running write as expired.
    refusing_shares: ShareSet,
    /// The shares that have refused it for a version fence.
    pub(super) fencing_shares: ShareSet,
    /// A lower bound of each server's lead over the boot clock. The first reading stays, because a
    /// later one would hide that a hypervisor has stopped that clock.
    offsets_ms: BTreeMap<ServerId, i128>,
    first_reading_time: BootTime,
    /// Whether the last write expired. The next then stages its records, in case the link is too slow.
    pub(super) was_last_write_late: bool,
}

impl ExpiryState {
    fn has_old_offsets(&self, now: BootTime) -> bool {
        now.get_duration_since(self.first_reading_time) > MAX_OFFSET_AGE
    }

    /// Returns whether an expiring write needs no new promises, which carry the readings.
    pub(super) fn has_recent_offsets(&self, now: BootTime) -> bool {
        !self.offsets_ms.is_empty() && !self.has_old_offsets(now)
    }

    /// Precedes a takeover.
    pub(super) fn remove_old_offsets(&mut self, now: BootTime) {
        if self.has_old_offsets(now) {
            self.offsets_ms.clear();
        }
    }

    pub(super) fn record_reading(&mut self, server: ServerId, unix_ms: u64, now: BootTime) {
        if self.offsets_ms.is_empty() {
            self.first_reading_time = now;
        }
        self.offsets_ms.entry(server).or_insert(i128::from(unix_ms) - now.0.as_millis() as i128);
    }

    /// Drops the reading of `server`, which is too low if its reply was delayed or its clock was set.
    /// Otherwise one such reading would fail each write that needs `server`.
    pub(super) fn record_refusal(&mut self, index: ShareIndex, server: &ServerId) {
        self.refusing_shares.insert(index);
        self.offsets_ms.remove(server);
    }

    /// Records that a version was stamped at `now` for `retention`, by a `time` that a pause may have made old.
    pub(super) fn record_stamp(&mut self, time: GridTime, now: BootTime, retention: Duration) {
        self.stamp_offset_ms = Some(i128::from(time.servers.latest_ms) - now.0.as_millis() as i128);
        self.stamp_expiry_time = Some(now + GridTime::compute_max_stamp_age(retention));
    }

    /// A write that `retains_parent` also expires with its stamp, and is then stamped again. That second
    /// stamp does not expire, so that a write which is always slower than its stamp still ends.
    pub(super) fn start_write(&mut self, time: Option<BootTime>, retains_parent: bool) {
        let stamp_expiry_time =
            self.stamp_expiry_time.take().filter(|_| retains_parent && !self.was_last_write_late);
        let time = time.into_iter().chain(stamp_expiry_time).min();
        (self.time, self.refusing_shares) = (time, ShareSet::default());
        self.fencing_shares = ShareSet::default();
    }

    /// `is_late` says that the write has lost its version after its expiry.
    pub(super) fn finish_write(&mut self, is_late: bool) {
        (self.time, self.was_last_write_late) = (None, is_late);
        self.fencing_shares = ShareSet::default();
        if !self.refusing_shares.is_empty() && is_late {
            self.offsets_ms.clear();
        }
    }

    /// Returns whether the client's clock, or that of an honest server, has reached the expiry.
    pub(super) fn is_expired(&self, placement: &Placement, now: BootTime) -> bool {
        self.time.is_some_and(|time| {
            time <= now
                || self.refusing_shares.count_shares() > placement.encoding.tolerated_liars()
        })
    }

    /// Returns whether an honest share has a version fence, which only an empty version passes.
    pub(super) fn has_met_version_fence(&self, placement: &Placement) -> bool {
        self.fencing_shares.count_shares() > placement.encoding.tolerated_liars()
    }

    /// Returns the expiry by the clock of `server`, or by the median clock if that has no reading.
    pub(super) fn convert_expiry(&self, server: &ServerId) -> Option<u64> {
        let time_ms = self.time?.0.as_millis() as i128;
        let offset_ms = self.offsets_ms.get(server).copied().or_else(|| {
            let mut offsets_ms: Vec<_> = self.offsets_ms.values().copied().collect();
            offsets_ms.sort_unstable();
            offsets_ms.get(offsets_ms.len() / 2).copied().or(self.stamp_offset_ms)
        })?;
        Some((time_ms + offset_ms).clamp(0, u64::MAX.into()) as u64)
    }
}
