//! Placements, the placement register, and the state that a share adopts from its peers.

use std::sync::Arc;

use truckee_format::SignedProposal;

use super::{ShareHost, ShareMachine};
use crate::{
    AcceptorReport, Epoch, FastVotes, MembershipState, PlacementRegister, Refusal, ShareReport,
    SignedManagerBallot, SignedPlacement, SignedPlacementProposal, get_root_version,
};

impl<H: ShareHost> ShareMachine<'_, H> {
    /// Installs a decided placement, which ends the share's votes in earlier epochs, and learns the
    /// placement before it.
    pub fn install_placement(
        &mut self,
        placement: &Arc<SignedPlacement>,
        previous: Option<&Arc<SignedPlacement>>,
    ) -> Result<(), H::Error> {
        self.update_control(|control| {
            if placement.epoch > control.placement.epoch {
                let replaced = std::mem::replace(&mut control.placement, placement.clone());
                control.previous_placement =
                    Some(replaced).filter(|replaced| replaced.epoch.get_next() == placement.epoch);
                control.register = PlacementRegister::default();
            } else if placement.placement == control.placement.placement {
                // Another manager has signed the same decision.
                control.placement = placement.clone();
            }
            if control.previous_placement.is_none() {
                control.previous_placement = previous
                    .filter(|previous| previous.epoch.get_next() == control.placement.epoch)
                    .cloned();
            }
        })?;
        if matches!(
            self.host.get_membership_state(),
            MembershipState::Joining | MembershipState::Retired
        ) || self.host.get_control().find_joining_index(self.host.get_identity().0).is_some()
        {
            self.host.request_repair(false);
        }
        Ok(())
    }

    /// Promises a manager's ballot, and returns the register.
    pub fn promise_placement(
        &mut self,
        ballot: &SignedManagerBallot,
    ) -> Result<PlacementRegister, Refusal> {
        self.update_register(ballot.epoch, |register| register.promise_ballot(ballot))
    }

    /// Accepts a candidate for the next placement, and returns the register.
    pub fn accept_placement(
        &mut self,
        proposal: &SignedPlacementProposal,
    ) -> Result<PlacementRegister, Refusal> {
        self.update_register(proposal.ballot.epoch, |register| register.accept_proposal(proposal))
    }

    fn update_register(
        &mut self,
        epoch: Epoch,
        update: impl FnOnce(&mut PlacementRegister) -> Result<(), Refusal>,
    ) -> Result<PlacementRegister, Refusal> {
        self.check_vote(epoch)?;
        let mut register = self.host.get_control().register.clone();
        update(&mut register)?;
        self.log_vote(|control| control.register = register.clone())?;
        Ok(register)
    }

    /// Raises the placement, the register, the root and the promised ballots to those of a peer.
    pub fn adopt_report(&mut self, report: &ShareReport) -> Result<(), H::Error> {
        self.install_placement(&report.placement, report.previous_placement.as_ref())?;
        let (epoch, mut register) =
            (self.host.get_control().placement.epoch, report.register.clone());
        register.promised.take_if(|ballot| ballot.epoch != epoch);
        // A synced share has lost no acceptance.
        register
            .accepted
            .take_if(|proposal| proposal.ballot.epoch != epoch || self.host.is_synced());
        self.update_control(|control| control.register.adopt_votes(&register))?;
        report.acceptor.latest_root.iter().try_for_each(|root| self.host.adopt_root(root))?;
        self.adopt_promises(&report.acceptor)?;
        self.update_control(|control| {
            report
                .displaced_ballots
                .list_ballots()
                .for_each(|ballot| control.raise_promised(ballot));
            report
                .shared_ballot
                .iter()
                .for_each(|it| control.lease_control.raise_shared_ballot(it));
        })
    }

    /// Raises the promised writer and recovery ballots to a peer's. Record the peer's root first.
    pub fn adopt_promises(&mut self, report: &AcceptorReport) -> Result<(), H::Error> {
        let own = self.host.build_acceptor_report();
        let own_rank = own.fast_votes.recovery_promise.map(|ballot| ballot.get_rank());
        let recovery_promise = report.fast_votes.recovery_promise.as_ref().filter(|ballot| {
            ballot.origin.body.version == get_root_version(own.latest_root.as_ref()).get_next()
                && Some(ballot.get_rank()) > own_rank
        });
        self.update_control(|control| {
            report.promised.iter().for_each(|ballot| control.raise_promised(ballot));
            if let Some(ballot) = recovery_promise {
                control.raise_promised(&ballot.promised);
                control.fast_votes.recovery_promise = Some(ballot.clone());
            }
        })
    }

    /// Makes the share a holder of a proposal that may be decided, with the peers' `votes` on its body.
    /// The share's data must be at the proposal's parent, or beyond. Only a share that has voted before
    /// may omit the `payload`, if its disk is full: a move must not reduce the holders of the blocks.
    ///
    /// An adoption ignores the promised ballot, so it never counts as an acceptance.
    pub fn adopt_proposal(
        &mut self,
        proposal: &Arc<SignedProposal>,
        votes: &FastVotes,
        payload: Option<&H::Payload>,
    ) -> Result<(), H::Error> {
        let own = self.host.build_acceptor_report();
        if own.covers_votes(proposal, votes) {
            return Ok(());
        }
        self.retain_current_vote()?;
        let own_votes = own.holds_body(&proposal.body).then_some(&own.fast_votes);
        let merged = FastVotes::merge_votes(own_votes.into_iter().chain([votes]));
        self.update_control(|control| {
            control.raise_promised(&proposal.ballot);
            let recovery_promise = control.fast_votes.recovery_promise.take();
            control.fast_votes = FastVotes { recovery_promise, ..merged };
        })?;
        self.hold_proposal(proposal, payload.filter(|_| !own.holds_body(&proposal.body)))
    }

    /// Lets the share vote once its handover into `epoch` is complete, unless it has moved on since.
    pub fn finish_handover(&mut self, epoch: Epoch) -> Result<(), H::Error> {
        if self.host.get_control().placement.epoch != epoch
            || self.host.get_membership_state() != MembershipState::Joining
        {
            return Ok(());
        }
        self.delay_votes_after_handover();
        self.update_control(|control| control.voted_epoch = Some(epoch))
    }

    /// Records that the share has compared itself with its peers in the boot `boot_id`.
    pub fn finish_sync(&mut self, boot_id: u128) -> Result<(), H::Error> {
        self.update_control(|control| control.synced_boot_id = boot_id)
    }
}
