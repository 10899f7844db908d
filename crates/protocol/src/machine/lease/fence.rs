//! Acquires a shared lease, under which no earlier proposal may change the contents.
//!
//! A read only shows that a proposal is not decided yet. So each share that grants the lease accepts no
//! change after its fence version, and the holder needs R fences that are not above the latest root.
//! X of them must be on shares without a change, and the others on shares that have confirmed none.

use std::sync::Arc;

use truckee_format::{SignedBallot, SignedProposal, Version};

use super::LeaseRound;
use crate::ShareSet;

/// Authenticates the records in grants. Most acquisitions need none of them, so the machine asks.
pub trait GrantVerifier {
    /// Returns whether the file's key has signed `proposal`.
    fn is_valid_proposal(&self, proposal: &Arc<SignedProposal>) -> bool;
    /// Returns whether the file's key has signed `ballot`.
    fn is_valid_ballot(&self, ballot: &SignedBallot) -> bool;
}

/// What the driver does next. A round without a quorum ends the acquisition, and so does a failed read.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum FenceStep {
    /// It asks for the lease on new terms, and delivers [`FenceEvent::Replies`].
    RequestGrant {
        /// The requested fence. A share that knows a later change answers with its version.
        fence_version: Version,
        /// Whether the round waits for the shares that answer after its quorum.
        awaits_stragglers: bool,
    },
    /// It delivers [`FenceEvent::Root`]. The first such read may have begun before the first grant.
    ReadRoot,
    /// It tries to give the version after the latest root a root, and delivers [`FenceEvent::Root`].
    CloseVersion {
        /// The shares that hold a change for that version.
        holders: ShareSet,
        /// Whether W shares have granted the lease.
        has_write_quorum: bool,
    },
    /// It extends the last grant with a `grant_count` of 0, and delivers [`FenceEvent::Replies`].
    ExtendGrant,
    /// It waits briefly, and delivers [`FenceEvent::Resumed`].
    Pause,
    /// It has the shares record a shared use after this ballot, and delivers [`FenceEvent::Replies`].
    RecordSharedUse(SignedBallot),
    /// The lease is acquired on the last terms, with the last root's version as its fence.
    Succeed,
    /// Fewer than R shares have fenced the latest version by the deadline.
    Fail,
}

/// The result of the last [`FenceStep`].
#[derive(Clone, Debug)]
pub enum FenceEvent {
    /// A quorum has carried out the request.
    Replies(LeaseRound),
    /// A read has ended.
    Root {
        /// The version of the latest root.
        version: Version,
        /// Whether the acquisition's deadline has passed.
        is_past_deadline: bool,
    },
    /// The pause has ended.
    Resumed,
}

/// The step whose result the machine awaits.
#[derive(Clone, Copy, Debug, Default)]
enum Phase {
    #[default]
    FirstGrant,
    /// Raises the fences that would block a proposal which may be decided.
    RaisedGrant,
    FirstRead,
    /// Raises the fences above a fast proposal that over f shares hold.
    GrantAboveProposal,
    RepeatedRead,
    /// Raises the fences that would keep the proposal of these holders from its root.
    GrantBeforeClosing(ShareSet),
    Closing,
    /// Lowers the fences to the latest root.
    RepeatedGrant,
    Extension,
    Pause,
    Recording,
}

/// One acquisition of a shared lease.
#[derive(Clone, Debug, Default)]
pub struct FenceMachine {
    phase: Phase,
    /// The fence version of the last [`FenceStep::RequestGrant`].
    requested_version: Version,
    /// The replies to that step.
    grants: Option<LeaseRound>,
    root_version: Version,
}

impl FenceMachine {
    /// Returns a new machine and its first step.
    pub fn start() -> (Self, FenceStep) {
        let mut machine = Self::default();
        let step = machine.request_grant(Phase::FirstGrant, Version(0));
        (machine, step)
    }

    /// Returns the replies to the last [`FenceStep::RequestGrant`]. It panics before the first.
    pub fn get_grants(&self) -> &LeaseRound {
        self.grants.as_ref().expect("the first step is a grant")
    }

    /// Takes the result of the last step, and returns the next step.
    pub fn handle_event(&mut self, event: FenceEvent, verifier: &impl GrantVerifier) -> FenceStep {
        match (self.phase, event) {
            (Phase::Recording, FenceEvent::Replies(_)) => FenceStep::Succeed,
            (Phase::Extension, FenceEvent::Replies(replies)) => {
                match replies.get_fence_version() <= self.root_version {
                    true => self.record_use(verifier),
                    false => self.enter_phase(Phase::Pause, FenceStep::Pause),
                }
            }
            (_, FenceEvent::Replies(grants)) => {
                self.grants = Some(grants);
                self.handle_grants(verifier)
            }
            (_, FenceEvent::Root { version, is_past_deadline }) => {
                self.handle_root(version, is_past_deadline, verifier)
            }
            (_, FenceEvent::Resumed) => self.check_fences(verifier),
        }
    }

    fn handle_grants(&mut self, verifier: &impl GrantVerifier) -> FenceStep {
        let grants = self.get_grants();
        let fence_version = grants.get_fence_version();
        match self.phase {
            Phase::FirstGrant
                if grants.count_lower_fences() > 0
                    && !self.select_holders(fence_version, verifier).0.is_empty() =>
            {
                self.request_grant(Phase::RaisedGrant, fence_version)
            }
            Phase::FirstGrant | Phase::RaisedGrant => {
                self.enter_phase(Phase::FirstRead, FenceStep::ReadRoot)
            }
            Phase::GrantBeforeClosing(holders) => self.close_version(holders),
            Phase::RepeatedGrant if !self.is_fenced() => {
                // An extension lowers the fences of the proposal's holders, which then confirm nothing.
                match grants.excludes_fast_quorum(self.root_version) {
                    true => self.enter_phase(Phase::Extension, FenceStep::ExtendGrant),
                    false => self.enter_phase(Phase::Pause, FenceStep::Pause),
                }
            }
            Phase::RepeatedGrant | Phase::GrantAboveProposal => self.check_fences(verifier),
            phase => unreachable!("{phase:?} awaits no grant"),
        }
    }

    fn handle_root(
        &mut self,
        version: Version,
        is_past_deadline: bool,
        verifier: &impl GrantVerifier,
    ) -> FenceStep {
        let previous_version = std::mem::replace(&mut self.root_version, version);
        let (grants, open_version) = (self.get_grants(), version.get_next());
        match self.phase {
            Phase::FirstRead => {
                // A sync could spread such a proposal until no read excludes it, and its fences would block reads.
                let (holders, is_fast) = self.select_holders(open_version, verifier);
                if is_fast
                    && holders.count_shares() > grants.get_placement().encoding.tolerated_liars()
                    && self.has_write_quorum()
                    && self.is_fenced()
                {
                    return self.request_grant(Phase::GrantAboveProposal, open_version);
                }
                self.check_fences(verifier)
            }
            Phase::RepeatedRead if self.is_fenced() => self.record_use(verifier),
            Phase::RepeatedRead if is_past_deadline => FenceStep::Fail,
            Phase::RepeatedRead => {
                let (holders, _) = self.select_holders(open_version, verifier);
                if holders.is_empty() {
                    self.request_grant(Phase::RepeatedGrant, version)
                } else if self.requested_version < open_version && grants.count_lower_fences() > 0 {
                    self.request_grant(Phase::GrantBeforeClosing(holders), open_version)
                } else {
                    self.close_version(holders)
                }
            }
            Phase::Closing if version > previous_version => self.check_fences(verifier),
            Phase::Closing => self.request_grant(Phase::RepeatedGrant, version),
            phase => unreachable!("{phase:?} awaits no root"),
        }
    }

    fn enter_phase(&mut self, phase: Phase, step: FenceStep) -> FenceStep {
        self.phase = phase;
        step
    }

    fn request_grant(&mut self, phase: Phase, fence_version: Version) -> FenceStep {
        self.requested_version = fence_version;
        let awaits_stragglers = matches!(phase, Phase::GrantAboveProposal | Phase::RepeatedGrant);
        self.enter_phase(phase, FenceStep::RequestGrant { fence_version, awaits_stragglers })
    }

    fn close_version(&mut self, holders: ShareSet) -> FenceStep {
        let step = FenceStep::CloseVersion { holders, has_write_quorum: self.has_write_quorum() };
        self.enter_phase(Phase::Closing, step)
    }

    /// The previous holder may have committed between the read and the grant.
    fn check_fences(&mut self, verifier: &impl GrantVerifier) -> FenceStep {
        match self.is_fenced() {
            true => self.record_use(verifier),
            false => self.enter_phase(Phase::RepeatedRead, FenceStep::ReadRoot),
        }
    }

    fn record_use(&mut self, verifier: &impl GrantVerifier) -> FenceStep {
        match self.get_grants().find_unrecorded_rival(|it| verifier.is_valid_ballot(it)).cloned() {
            Some(ballot) => self.enter_phase(Phase::Recording, FenceStep::RecordSharedUse(ballot)),
            None => FenceStep::Succeed,
        }
    }

    /// Returns whether R fences are not above the latest root.
    fn is_fenced(&self) -> bool {
        self.get_grants().get_fence_version() <= self.root_version
    }

    fn has_write_quorum(&self) -> bool {
        let grants = self.get_grants();
        grants.get_placement().quorums.is_write_quorum(grants.get_answered_shares())
    }

    /// Returns the granting shares that hold a change for `version`, and whether one of those is fast.
    fn select_holders(&self, version: Version, verifier: &impl GrantVerifier) -> (ShareSet, bool) {
        let proposals: Vec<_> = (self.get_grants().list_open_proposals(version))
            .filter(|(_, proposal)| verifier.is_valid_proposal(proposal))
            .collect();
        let is_fast = proposals.iter().any(|(_, proposal)| proposal.body.is_fast());
        (proposals.iter().map(|(index, _)| *index).collect(), is_fast)
    }
}
