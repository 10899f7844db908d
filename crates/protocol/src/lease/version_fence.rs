//! The lease with which a lock's holder fences another file without committing to it.
//!
//! A *version fence* is a shared lease that excludes no client. Shares only refuse changes of the contents at its
//! last version and the one before, so a writer passes it by deciding those versions as empty.

use truckee_format::Version;

use crate::{LeaseClaim, LeaseRevision};

/// An earlier holder may have decided one version that a read misses, and proposed its successor.
pub const FENCED_VERSION_COUNT: u64 = 2;

impl LeaseRevision {
    /// The bit of `range_serial` that marks a version fence. The claim's `generation` is then its last version.
    pub const VERSION_FENCE_BIT: u64 = 1 << 62;
}

impl LeaseClaim {
    /// Returns whether the lease is a version fence.
    pub fn is_version_fence(&self) -> bool {
        self.revision.range_serial & LeaseRevision::VERSION_FENCE_BIT != 0
    }

    /// Returns whether the lease concerns a change at `version`, which is above its fence version.
    pub fn covers_version(&self, version: Version) -> bool {
        !self.is_version_fence()
            || self.generation.checked_sub(version.0).is_some_and(|it| it < FENCED_VERSION_COUNT)
    }

    /// Returns whether the two leases cannot both be granted.
    pub(super) fn conflicts_with(&self, other: &Self) -> bool {
        !other.is_version_fence() && self.excludes_client(other.client_id, other.mode)
    }
}
