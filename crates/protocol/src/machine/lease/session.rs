//! One uninterrupted lease of one client on one file: its users, its renewals and its release.

use std::sync::Arc;
use std::time::Duration;

use truckee_format::Version;

use crate::{
    BootTime, KnownRivals, LEASE_LIFETIME, LEASE_RENEWAL_INTERVAL, LEASE_VALIDITY, LeaseClaim,
    LeaseMode, LeasePurpose, LeaseRequest, LeaseRevision, LockedRanges, Reply,
};

/// Covers clock drift, and the recovery of a proposal that only some shares have accepted.
const EXPIRY_MARGIN: Duration = Duration::from_secs(3);
/// The pause after a renewal that failed.
const RENEWAL_RETRY_DELAY: Duration = Duration::from_millis(100);

/// What one request asks for, and when it left.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LeaseTerms {
    /// The mode.
    pub mode: LeaseMode,
    /// Orders the request among the session's others.
    pub revision: LeaseRevision,
    /// The locked ranges.
    pub ranges: LockedRanges,
    /// The last version whose contents another client may change.
    pub fence_version: Version,
    /// A time before any share received the request.
    pub request_time: BootTime,
    /// How often a quorum had granted the lease, if it was valid then.
    pub grant_count: Option<u64>,
}

impl LeaseTerms {
    /// Returns the request that renews `claim` on these terms.
    pub fn build_renewal_request(&self, claim: Arc<LeaseClaim>) -> LeaseRequest {
        match self.grant_count {
            Some(grant_count) => LeaseRequest::Extend { claim, grant_count },
            None => LeaseRequest::Renew(claim),
        }
    }
}

/// What a share's grant of a renewal shows about other clients.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RenewalVerdict {
    /// None has used the file on that share.
    Unused,
    /// One has a new ballot, which may have got no quorum.
    Suspect,
    /// One has held a shared lease since this exclusive one was acquired.
    Superseded,
}

/// An input of a [`LeaseSession`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LeaseEvent {
    /// A caller needs the lease in this mode.
    Joined(LeaseMode),
    /// Such a caller no longer needs it, or has failed to acquire it.
    Left(LeaseMode),
    /// The locked ranges have changed.
    RangesChanged(LockedRanges),
    /// A caller uses the exclusive lease for this purpose.
    PurposeAdded(LeasePurpose),
    /// The holder is about to propose a change to another file under the lease.
    ProtectsChange,
    /// A quorum has granted an acquisition or a renewal, and has reported these rivals.
    Granted(LeaseTerms, KnownRivals),
    /// A renewal has ended at this time without a quorum.
    RenewalFailed(BootTime),
    /// The lease was broken, or another client has used the file since it expired.
    Lost,
}

/// An output of a [`LeaseSession`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LeaseAction {
    /// Cancels the scheduled or running renewal, and schedules the next one for this time, if any.
    ScheduleRenewal(Option<BootTime>),
    /// Sends [`LeaseSession::build_renewal`] to all shares once, which makes the lease shared.
    Downgrade,
    /// Sends a release to all shares once.
    Release,
}

/// The lease that all of a client's users of one file share. It has the strongest of their modes.
#[derive(Clone, Debug, Default)]
pub struct LeaseSession {
    /// The users of each mode, including those whose acquisition is in progress.
    user_counts: [usize; 2],
    /// The highest revision so far.
    revision: LeaseRevision,
    ranges: LockedRanges,
    /// The last `range_serial` that a request has sent with a purpose other than a lock, until a quorum has
    /// granted a later one.
    unlocked_serial: Option<u64>,
    grant: Option<LeaseTerms>,
    grant_count: u64,
    rivals: KnownRivals,
    is_lost: bool,
}

impl LeaseSession {
    /// Returns the strongest mode that a user needs. Once that is `None` again, the session is over.
    pub fn get_needed_mode(&self) -> Option<LeaseMode> {
        let is_needed = |mode: &LeaseMode| self.user_counts[*mode as usize] > 0 && !self.is_lost;
        [LeaseMode::Exclusive, LeaseMode::Shared].into_iter().find(is_needed)
    }

    /// Returns the mode that a quorum has granted, however long ago.
    pub fn get_granted_mode(&self) -> Option<LeaseMode> {
        self.grant.as_ref().map(|grant| grant.mode)
    }

    /// Returns whether the lease becomes a shared one when its last exclusive user leaves.
    pub fn may_downgrade(&self) -> bool {
        self.get_granted_mode() == Some(LeaseMode::Exclusive)
            && self.user_counts[LeaseMode::Shared as usize] > 0
    }

    /// Returns the last version whose contents another client may change.
    pub fn get_fence_version(&self) -> Version {
        self.grant.as_ref().map_or(LeaseClaim::NO_FENCE, |grant| grant.fence_version)
    }

    /// Returns whether the holder may rely on the granted mode without a renewal. No other client can
    /// then have used the file since the last grant.
    pub fn is_valid(&self, now: BootTime) -> bool {
        self.grant.as_ref().is_some_and(|grant| now < grant.request_time + LEASE_VALIDITY)
    }

    /// Returns the time until which servers keep the last grant, less [`EXPIRY_MARGIN`].
    pub fn get_expiry_time(&self) -> BootTime {
        let duration = LEASE_LIFETIME - EXPIRY_MARGIN;
        self.grant.as_ref().map_or_else(BootTime::default, |grant| grant.request_time + duration)
    }

    /// Judges a share's `reply` to a renewal. A share that has forgotten an expired lease grants its renewal,
    /// and a clock that a hypervisor has stopped does not show the expiry.
    pub fn judge_renewal_reply(&self, reply: &Reply) -> RenewalVerdict {
        let Reply::LeaseUpdated { rival_ballot, shared_ballot, .. } = reply else {
            return RenewalVerdict::Unused;
        };
        if self.is_lost {
            // A concurrent renewal has found that out.
            RenewalVerdict::Superseded
        } else if self.get_granted_mode() == Some(LeaseMode::Exclusive)
            && shared_ballot.is_some_and(|ballot| self.rivals.is_superseded_by(ballot))
        {
            RenewalVerdict::Superseded
        } else if self.rivals.contains_ballot(rival_ballot.as_ref().map(|it| it.content)) {
            RenewalVerdict::Unused
        } else {
            RenewalVerdict::Suspect
        }
    }

    /// Returns whether the lease is known to be lost. That is final.
    pub fn is_lost(&self) -> bool {
        self.is_lost
    }

    /// Returns whether another client could find a locked byte unlocked until the next renewal.
    pub fn has_unpublished_ranges(&self) -> bool {
        self.grant.as_ref().is_some_and(|grant| match grant.mode {
            LeaseMode::Shared => !grant.ranges.contains_ranges(&self.ranges),
            LeaseMode::Exclusive => {
                self.unlocked_serial.is_some() && self.get_purpose() == Some(LeasePurpose::Lock)
            }
        })
    }

    fn get_purpose(&self) -> Option<LeasePurpose> {
        LeasePurpose::from_claim(self.revision, &self.ranges)
    }

    /// Precedes a request with the current `range_serial`.
    fn record_request(&mut self) {
        if self.get_purpose().is_some_and(|purpose| purpose != LeasePurpose::Lock) {
            self.unlocked_serial = Some(self.revision.range_serial);
        }
    }

    /// Returns the terms of an acquisition. Only one may be in progress at a time.
    pub fn begin_acquisition(&mut self, mode: LeaseMode, now: BootTime) -> LeaseTerms {
        self.record_request();
        self.revision.mode_serial += 1;
        let fence_version = match (&self.grant, mode) {
            (Some(grant), _) => grant.fence_version,
            (None, LeaseMode::Shared) => Version(0),
            (None, LeaseMode::Exclusive) => LeaseClaim::NO_FENCE,
        };
        LeaseTerms {
            mode,
            fence_version,
            revision: self.revision,
            ranges: self.ranges.clone(),
            request_time: now,
            grant_count: None,
        }
    }

    /// Returns the terms of a renewal, if there is a grant.
    ///
    /// They keep the grant's `mode_serial`, so they cannot undo an upgrade that is in progress.
    pub fn build_renewal(&mut self, now: BootTime) -> Option<LeaseTerms> {
        self.record_request();
        let grant_count = self.is_valid(now).then_some(self.grant_count);
        let grant = self.grant.as_mut()?;
        if grant.revision.range_serial < self.revision.range_serial {
            // Shares may now drop ranges, so only the reply to this request shows what they have.
            grant.revision.range_serial = self.revision.range_serial;
            grant.ranges = LockedRanges::default();
        }
        Some(LeaseTerms { ranges: self.ranges.clone(), request_time: now, grant_count, ..*grant })
    }

    /// Applies `event`, and appends what the driver must do to `actions`.
    pub fn handle_event(&mut self, event: LeaseEvent, actions: &mut Vec<LeaseAction>) {
        let previous_mode = self.get_needed_mode();
        match event {
            LeaseEvent::Joined(mode) => self.user_counts[mode as usize] += 1,
            LeaseEvent::Left(mode) => self.user_counts[mode as usize] -= 1,
            LeaseEvent::RangesChanged(ranges) => {
                self.revision.range_serial += u64::from(ranges != self.ranges);
                self.ranges = ranges;
            }
            LeaseEvent::PurposeAdded(purpose) => self.revision.range_serial |= purpose.get_bit(),
            LeaseEvent::ProtectsChange => {
                self.revision.range_serial |= LeaseRevision::PROTECTION_BIT
            }
            LeaseEvent::Granted(terms, rivals) => {
                self.grant_count += 1;
                self.unlocked_serial.take_if(|serial| *serial < terms.revision.range_serial);
                self.rivals.add_rivals(rivals);
                self.record_grant(terms, actions)
            }
            LeaseEvent::RenewalFailed(now) => {
                let retry_time = self.grant.as_ref().map(|_| now + RENEWAL_RETRY_DELAY);
                actions.push(LeaseAction::ScheduleRenewal(retry_time));
            }
            LeaseEvent::Lost => self.is_lost = true,
        }
        if self.get_needed_mode() < previous_mode {
            self.weaken_lease(actions);
        }
    }

    fn record_grant(&mut self, mut terms: LeaseTerms, actions: &mut Vec<LeaseAction>) {
        let is_current = self.grant.as_ref().is_none_or(|grant| grant.revision <= terms.revision);
        if is_current && Some(terms.mode) <= self.get_needed_mode() {
            if let Some(grant) = &self.grant
                && grant.mode == terms.mode
            {
                terms.request_time = terms.request_time.max(grant.request_time);
            }
            self.grant = Some(terms);
        }
        self.schedule_renewal(actions);
    }

    fn weaken_lease(&mut self, actions: &mut Vec<LeaseAction>) {
        let needed_mode = self.get_needed_mode();
        self.grant = self.grant.take().filter(|_| needed_mode.is_some());
        self.schedule_renewal(actions);
        if let Some(grant) = &mut self.grant {
            self.revision.mode_serial += 1;
            (grant.mode, grant.revision.mode_serial) =
                (LeaseMode::Shared, self.revision.mode_serial);
            actions.push(LeaseAction::Downgrade);
        } else if needed_mode.is_none() {
            actions.push(LeaseAction::Release);
        }
    }

    fn schedule_renewal(&self, actions: &mut Vec<LeaseAction>) {
        let time = self.grant.as_ref().map(|grant| grant.request_time + LEASE_RENEWAL_INTERVAL);
        actions.push(LeaseAction::ScheduleRenewal(time));
    }
}
