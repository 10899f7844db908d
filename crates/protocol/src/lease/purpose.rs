//! Why a client holds an exclusive lease. Servers do not interpret it.
//!
//! Each purpose has a bit of [`LeaseRevision::range_serial`]. A session only adds bits, so its revisions still rise.

use crate::{LeaseRevision, LockedRanges};

/// Why a client holds an exclusive lease. A lease with several users has the last of their purposes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum LeasePurpose {
    /// One edit, such as an append, after which the holder releases the lease.
    SingleEdit,
    /// Writes through a descriptor that may stay open.
    OpenWriter,
    /// A lock.
    Lock,
}

impl LeasePurpose {
    pub(crate) fn get_bit(self) -> u64 {
        1 << (59 + self as u32)
    }

    /// Returns the purpose of a claim with `revision` and `ranges`. It is `None` for a lease that a share has
    /// inherited, or that a client of release 0.3.0 holds, unless it has a locked range.
    pub fn from_claim(revision: LeaseRevision, ranges: &LockedRanges) -> Option<Self> {
        let has_bit = |purpose: &Self| revision.range_serial & purpose.get_bit() != 0;
        let purpose = [Self::Lock, Self::OpenWriter, Self::SingleEdit].into_iter().find(has_bit);
        if ranges.has_lock() { Some(Self::Lock) } else { purpose }
    }
}
