//! What promise rounds and proposal rounds have in common.

use truckee_format::SignedBallot;

use super::{Action, Transition, WriterHost};
use crate::machine::Timer;
use crate::{Placement, ShareSet};

/// A timer that runs at most once in a round.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) enum Wait {
    #[default]
    Unstarted,
    Running,
    Expired,
}

impl Wait {
    /// Ignores the expiry of an earlier round's timer.
    pub(super) fn record_expiry(&mut self) {
        if *self == Self::Running {
            *self = Self::Expired;
        }
    }
}

impl<H: WriterHost> Transition<'_, H> {
    pub(super) fn set_timer(&mut self, timer: Timer) {
        self.actions.push(Action::SetTimer(timer, self.machine.operation.failed_ballot_count));
    }

    /// Sets `timer` unless `wait` has started, and returns whether it is still running.
    pub(super) fn start_wait(&mut self, wait: &mut Wait, timer: Timer) -> bool {
        if *wait == Wait::Unstarted {
            *wait = Wait::Running;
            self.set_timer(timer);
        }
        *wait == Wait::Running
    }

    /// Returns whether `rival` is above `ballot`, and remembers its counter.
    pub(super) fn record_rival(&mut self, ballot: &SignedBallot, rival: &SignedBallot) -> bool {
        self.machine.highest_counter = self.machine.highest_counter.max(rival.counter);
        rival.content > ballot.content
    }

    pub(super) fn has_moved(&self, placement: &Placement) -> bool {
        self.host.get_placement().epoch > placement.epoch
    }

    pub(super) fn abandon_round(
        &mut self,
        step: &'static str,
        needed_count: usize,
        usable_shares: ShareSet,
    ) {
        self.actions.push(Action::AbandonRound { step, needed_count, usable_shares });
    }
}
