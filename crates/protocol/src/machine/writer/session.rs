//! A won ballot, and the writes that may be proposed under it.

use std::sync::Arc;

use truckee_format::{ProposalBody, ShareIndex, SignedBallot, SignedRoot, Version};

use crate::{LeaseClaim, Placement, ShareSet, get_root_version};

/// A body that the writer wants to become a version.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Write {
    /// The body.
    pub body: ProposalBody,
    /// Whether accepting it takes space that the servers have not given yet.
    pub needs_space: bool,
    /// Whether it only adds holes. That takes space where a retained version shares their groups, which
    /// only the servers know.
    pub is_trim: bool,
    /// Whether it writes data and retains its parent, so that a smaller size frees nothing.
    pub is_retaining_overwrite: bool,
    /// Whether it may commit while another client holds a lease.
    pub ignores_leases: bool,
}

impl Write {
    /// Returns whether full disks may take the write after `head` from their reserve, as they do a truncation.
    pub(super) fn uses_reserve(&self, head: Option<&Arc<SignedRoot>>) -> bool {
        let is_shrink = head.is_some_and(|head| self.body.size < head.size);
        !(self.needs_space || self.is_trim) || (is_shrink && !self.is_retaining_overwrite)
    }
}

/// Why a write may not be proposed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum AdmissionError {
    /// Another client holds this lease.
    Leased(Arc<LeaseClaim>),
    /// Fewer than W shares have room.
    DiskFull {
        /// The number of shares without room.
        full_count: usize,
    },
}

/// A ballot that a write quorum has promised, and under which the version after `head` is free.
///
/// A proposal consumes the session, and only its decision returns it. So a ballot signs at most one
/// body for each version.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Session {
    /// The ballot.
    pub ballot: SignedBallot,
    /// The root that the next proposal follows.
    pub head: Option<Arc<SignedRoot>>,
    /// Whether no lease blocks the ballot. No data may be proposed under it then.
    pub(super) is_exempt: bool,
    /// The lease that has refused an ordinary ballot.
    pub(super) rival_lease: Option<Arc<LeaseClaim>>,
    /// The shares that last said that they have no room.
    pub(super) full_shares: ShareSet,
    /// Whether fewer than W shares store the head, so that only a deletion or a truncation to size 0 may follow it.
    pub(super) is_deletion_only: bool,
}

impl Session {
    pub(super) fn new(ballot: SignedBallot, rival_lease: Option<Arc<LeaseClaim>>) -> Self {
        Self {
            ballot,
            head: None,
            is_exempt: rival_lease.is_some(),
            rival_lease,
            full_shares: ShareSet::default(),
            is_deletion_only: false,
        }
    }

    /// Returns the version after the head.
    pub fn get_open_version(&self) -> Version {
        get_root_version(self.head.as_ref()).get_next()
    }

    /// Returns whether the head deletes the file, so that nothing may follow it.
    pub fn is_deleted(&self) -> bool {
        self.head.as_ref().is_some_and(|head| head.deleted)
    }

    /// Returns whether over f shares have no room, or too few had room for the head.
    pub fn has_full_servers(&self, placement: &Placement) -> bool {
        self.is_deletion_only
            || self.full_shares.count_shares() > placement.encoding.tolerated_liars()
    }

    pub(super) fn record_space(&mut self, index: ShareIndex, has_space: bool) {
        if has_space {
            self.full_shares.remove(index);
        } else {
            self.full_shares.insert(index);
        }
    }

    /// Fails if a lease excludes `write`, or so many shares are full that it cannot reach a write
    /// quorum.
    pub fn check_admission(
        &self,
        placement: &Placement,
        write: &Write,
    ) -> Result<(), AdmissionError> {
        if let Some(claim) = self.rival_lease.as_ref().filter(|_| !write.ignores_leases) {
            return Err(AdmissionError::Leased(claim.clone()));
        }
        let shares_with_space = placement.get_all_shares().difference(self.full_shares);
        let lacks_space = write.needs_space
            && !write.uses_reserve(self.head.as_ref())
            && !placement.quorums.is_write_quorum(shares_with_space);
        if lacks_space
            || (self.is_deletion_only && !write.body.discards_contents() && !self.is_deleted())
        {
            return Err(AdmissionError::DiskFull { full_count: self.full_shares.count_shares() });
        }
        Ok(())
    }
}
