//! What a snapshot read adds to a freshness round, so that later reads of the snapshot agree with it.
//!
//! A member that has answered accepts no new body that the snapshot would show. One that over f members
//! already hold could still be repeated, so the round has it recovered first. If that depends on the
//! members that have not answered, the caller must not return the head.

use std::sync::Arc;

use truckee_format::{SignedProposal, Stamp};

use super::{ReadGoal, Reader, ReaderAction};
use crate::machine::Timer;
use crate::{Evidence, ShareSet, get_root_version};

/// The wait for the members beyond the first R.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct MemberWait {
    pub(super) failed_shares: ShareSet,
    /// The members that have no share. One that they get later takes no new stale body.
    pub(super) absent_shares: ShareSet,
    has_started: bool,
    pub(super) has_expired: bool,
}

impl Reader {
    /// Returns the serial of the snapshot that is read, if it may show a successor of the head.
    pub(super) fn get_open_snapshot(&self) -> Option<Stamp> {
        let ReadGoal::Snapshot(serial) = self.plan.goal else { return None };
        self.head.as_ref().is_none_or(|head| !head.is_final_in_snapshot(serial)).then_some(serial)
    }

    /// Returns a proposal that the snapshot would show, and that over f members hold.
    pub(super) fn find_stale_proposal(&self) -> Option<Arc<SignedProposal>> {
        let (serial, placement) = (self.get_open_snapshot()?, &self.plan.placement);
        let version = get_root_version(self.head.as_ref()).get_next();
        let evidence = Evidence::new(placement, &self.reports, version);
        let stale_proposal = evidence.list_signed_proposals().find(|proposal| {
            proposal.body.stamp < serial
                && evidence.select_holders(&proposal.body).count_shares()
                    > placement.encoding.tolerated_liars()
        });
        stale_proposal.cloned()
    }

    /// Returns how many more members must answer without a stale proposal before the snapshot with
    /// `serial` may show the head.
    ///
    /// Each member that has not answered may hold one, even if no answer shows it. A recovery needs
    /// f + 1 holders, and a takeover, a sync or a handover needs k.
    pub fn count_missing_answers(&self, serial: Stamp) -> usize {
        let (placement, answered) = (&self.plan.placement, self.get_answered_shares());
        if self.head.as_ref().is_some_and(|head| head.is_final_in_snapshot(serial)) {
            return 0;
        }
        let version = get_root_version(self.head.as_ref()).get_next();
        let evidence = Evidence::new(placement, &self.reports, version);
        let proposals = evidence.list_signed_proposals().filter(|it| it.body.stamp < serial);
        let holder_count =
            proposals.map(|it| evidence.select_holders(&it.body).count_shares()).max().unwrap_or(0);
        let unanswered_count =
            placement.members.len() - answered.union(self.member_wait.absent_shares).count_shares();
        let max_holder_count =
            placement.encoding.tolerated_liars().min(placement.encoding.needed_shares() - 1);
        (holder_count + unanswered_count).saturating_sub(max_holder_count)
    }

    /// Returns whether the round must wait for more members. Up to f get only a hedge delay, unless
    /// [`Self::count_missing_answers`] needs them.
    pub(super) fn wait_for_members(&mut self, actions: &mut Vec<ReaderAction>) -> bool {
        let (placement, answered) = (&self.plan.placement, self.get_answered_shares());
        let unanswered = placement.get_all_shares().difference(answered);
        let silent = unanswered.difference(self.member_wait.failed_shares);
        if self.get_open_snapshot().is_none() || silent.is_empty() || self.member_wait.has_expired {
            return false;
        }
        if !silent.intersection(self.awaited).is_empty() && self.pending_version.is_none() {
            return true;
        }
        let must_wait =
            self.get_open_snapshot().is_some_and(|it| self.count_missing_answers(it) > 0);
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
