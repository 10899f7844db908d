//! What a snapshot read adds to a freshness round, so that later reads of the snapshot agree with it.
//!
//! A member that has answered accepts no new body that the snapshot would show. One that members already
//! hold could still be repeated. With up to U possible holders, a second round has the other members fence
//! it. With more, the round has it recovered. If neither is possible, the caller must not return the head.

use std::sync::Arc;

use truckee_format::{SignedProposal, Stamp};

use super::{ReadGoal, Reader, ReaderAction};
use crate::machine::Timer;
use crate::{
    Evidence, FenceCertificate, FenceReport, FenceVote, ShareSet, SnapshotAccess, get_root_version,
};

/// The rounds of a snapshot read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum SnapshotRound {
    /// The only round below [`crate::SNAPSHOT_FENCE_FEATURE_LEVEL`]. Its result holds only without liars.
    Legacy,
    /// The first round. It sets no fence, because that could block the recovery of a stale proposal.
    Inspection,
    /// The round that follows if [`Reader::needs_fence_round`].
    Fence,
}

impl ReadGoal {
    /// Returns what the round's requests need for a snapshot.
    pub fn get_snapshot_access(self) -> SnapshotAccess {
        match self {
            Self::Snapshot(serial, SnapshotRound::Fence) => SnapshotAccess::Fence(serial),
            Self::Snapshot(..) => SnapshotAccess::Read,
            _ => SnapshotAccess::None,
        }
    }
}

/// The wait for the members beyond the first R.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct MemberWait {
    /// The parameters of [`ReadGoal::Snapshot`], which the plan loses once the head is fresh.
    snapshot: Option<(Stamp, SnapshotRound)>,
    pub(super) failed_shares: ShareSet,
    /// The members that have no share. One that they get later takes no new stale body.
    pub(super) absent_shares: ShareSet,
    has_started: bool,
    pub(super) has_expired: bool,
}

impl MemberWait {
    pub(super) fn new(goal: ReadGoal) -> Self {
        match goal {
            ReadGoal::Snapshot(serial, round) => {
                Self { snapshot: Some((serial, round)), ..Self::default() }
            }
            _ => Self::default(),
        }
    }
}

impl Reader {
    /// Returns the snapshot's serial and this round, if the snapshot may show a successor of the head.
    fn get_open_snapshot(&self) -> Option<(Stamp, SnapshotRound)> {
        let (serial, _) = self.member_wait.snapshot?;
        let is_final = self.head.as_ref().is_some_and(|head| head.is_final_in_snapshot(serial));
        let version = get_root_version(self.head.as_ref()).get_next();
        let is_certified = (self.reports.values())
            .filter_map(|report| report.find_fence_certificate(&self.plan.placement))
            .any(|it| it.vote.version == version && it.vote.serial >= serial);
        self.member_wait.snapshot.filter(|_| !is_final && !is_certified)
    }

    /// Returns the certificate that a finished [`SnapshotRound::Fence`] must send to the members. It is
    /// `None` if no honest member can hold a stale proposal, or too few have signed.
    pub fn build_fence_certificate(&self) -> Option<FenceCertificate> {
        let ((serial, _), placement) = (self.get_open_snapshot()?, &self.plan.placement);
        let version = get_root_version(self.head.as_ref()).get_next();
        let vote =
            FenceVote { file_id: placement.file_id, epoch: placement.epoch, version, serial };
        let signatures = self.reports.iter().filter_map(|(index, report)| {
            match report.snapshot_fence.as_deref() {
                Some(FenceReport::Vote(signed)) if signed.content == vote => {
                    Some((placement.get_member(*index).server, signed.signature))
                }
                _ => None,
            }
        });
        Some(FenceCertificate { vote, signatures: signatures.collect() })
            .filter(|it| self.count_possible_holders() > 0 && it.is_complete(placement))
    }

    /// Returns the most widely held proposal that the snapshot would show, and the number of its holders.
    fn find_stale_holders(&self) -> Option<(&Arc<SignedProposal>, usize)> {
        let (serial, _) = self.get_open_snapshot()?;
        let version = get_root_version(self.head.as_ref()).get_next();
        let evidence = Evidence::new(&self.plan.placement, &self.reports, version);
        let proposals = evidence.list_signed_proposals().filter(|it| it.body.stamp < serial);
        let counts = proposals.map(|it| (it, evidence.select_holders(&it.body).count_shares()));
        counts.max_by_key(|(_, holder_count)| *holder_count)
    }

    /// Counts the known holders of a stale proposal, and the members that have not answered. Each of those
    /// may hold one, even if no answer shows it.
    fn count_possible_holders(&self) -> usize {
        let answered = self.get_answered_shares().union(self.member_wait.absent_shares);
        let holder_count = self.find_stale_holders().map_or(0, |(_, count)| count);
        holder_count + self.plan.placement.members.len() - answered.count_shares()
    }

    /// Returns the most possible holders with which the snapshot may show the head. Without fences, a
    /// recovery needs f + 1 holders, and a takeover, a sync or a handover needs k.
    fn get_holder_limit(&self, round: SnapshotRound) -> usize {
        let (quorums, encoding) = (self.plan.placement.quorums, &self.plan.placement.encoding);
        match round {
            SnapshotRound::Legacy => encoding.tolerated_liars().min(encoding.needed_shares() - 1),
            _ => quorums.get_stale_holder_limit(encoding),
        }
    }

    /// Returns a stale proposal that over f members hold, if the round must have it recovered: k hold it, so
    /// that a recovery could race the first fences, or the members that will not answer exceed the limit.
    pub(super) fn find_stale_proposal(&self) -> Option<Arc<SignedProposal>> {
        let ((proposal, holder_count), encoding) =
            (self.find_stale_holders()?, &self.plan.placement.encoding);
        let is_recoverable = holder_count >= encoding.needed_shares();
        let mut fences = self.reports.values().flat_map(|report| &report.snapshot_fence);
        let needs_recovery = match self.count_missing_answers() {
            0 => is_recoverable && !fences.any(|fence| proposal.body.stamp < fence.get_serial()),
            _ => is_recoverable || !self.expects_answers(),
        };
        (needs_recovery && holder_count > encoding.tolerated_liars()).then(|| proposal.clone())
    }

    /// Returns how many more members must answer without a stale proposal before the snapshot may show
    /// the head.
    pub fn count_missing_answers(&self) -> usize {
        self.get_open_snapshot().map_or(0, |(_, round)| {
            self.count_possible_holders().saturating_sub(self.get_holder_limit(round))
        })
    }

    /// Returns whether a [`SnapshotRound::Fence`] must follow before the snapshot may show the head.
    ///
    /// One honest holder and f liars that have denied a body can have it repeated. If k is at most f, the
    /// liars can do that alone.
    pub fn needs_fence_round(&self) -> bool {
        let encoding = &self.plan.placement.encoding;
        matches!(self.get_open_snapshot(), Some((_, SnapshotRound::Inspection)))
            && (self.count_possible_holders() > 0
                || encoding.needed_shares() <= encoding.tolerated_liars())
    }

    /// Returns the members that have neither answered nor proved unreachable.
    fn select_silent_shares(&self) -> ShareSet {
        let unanswered =
            self.plan.placement.get_all_shares().difference(self.get_answered_shares());
        unanswered.difference(self.member_wait.failed_shares)
    }

    fn expects_answers(&self) -> bool {
        !self.select_silent_shares().is_empty() && !self.member_wait.has_expired
    }

    /// Returns whether the round must wait for more members. Up to U get only a hedge delay, unless
    /// [`Self::count_missing_answers`] needs them.
    pub(super) fn wait_for_members(&mut self, actions: &mut Vec<ReaderAction>) -> bool {
        if self.get_open_snapshot().is_none() || !self.expects_answers() {
            return false;
        }
        let silent = self.select_silent_shares();
        if !silent.intersection(self.awaited).is_empty() && self.pending_version.is_none() {
            return true;
        }
        let must_wait = self.count_missing_answers() > 0;
        if must_wait && !std::mem::replace(&mut self.member_wait.has_started, true) {
            actions.push(ReaderAction::SetTimer(Timer::SnapshotStraggler));
        }
        must_wait
    }

    /// Records that another timer has replaced [`Timer::SnapshotStraggler`].
    pub(super) fn interrupt_member_wait(&mut self) {
        self.member_wait.has_started = false;
    }
}
