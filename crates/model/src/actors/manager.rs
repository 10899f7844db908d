//! A manager: prepares its targets, and decides the next placement on the register.

use truckee_protocol::SyncState;

use super::ActorStep;
use crate::Milestone;
use crate::state::{BALLOTS_PER_COUNTER, Phase, PlacementId, Reply, Share};
use crate::transition::{Transition, require};

impl Transition<'_> {
    pub(super) fn run_manager_step(
        &mut self,
        actor: usize,
        planned: PlacementId,
        step: ActorStep,
    ) -> Option<()> {
        let own = self.state.actors[actor];
        let ballot = own.counter * BALLOTS_PER_COUNTER + planned;
        let has_ballots = own.counter < self.model.scenario.manager_ballot_count.max(1);
        match (step, own.phase) {
            (ActorStep::Begin, _) => {
                require(has_ballots)?;
                let is_current =
                    |id: &PlacementId| self.get_epoch(*id) + 1 == self.get_epoch(planned);
                let current = self.state.list_decided_placements().find(is_current)?;
                self.prepare_targets(current, planned)?;
                self.get_actor(actor).placement = current;
                self.get_actor(actor).counter += 1;
                self.begin_round(actor, Phase::Collect, 0);
            }
            (ActorStep::Ask(server, lie), Phase::Collect) => {
                self.exchange_messages(actor, server, lie, |this| {
                    this.update_register(server, ballot, None)?;
                    Some(Reply {
                        accepted: this.get_share(server).register_accepted,
                        ..Reply::default()
                    })
                })?
            }
            (ActorStep::Decide, _) => {
                require(self.has_recovery_quorum(actor))?;
                let proposed = self.find_required_placement(actor).unwrap_or(planned);
                self.mark_milestone(Milestone::RegisterRecovery, proposed != planned);
                self.state.placements[usize::from(proposed)].ballots |= 1 << ballot;
                self.begin_round(actor, Phase::Propose, proposed);
            }
            (ActorStep::Ask(server, _), _) => {
                self.exchange_messages(actor, server, None, |this| {
                    this.update_register(server, ballot, Some(own.value)).map(|()| Reply::default())
                })?;
                if self.has_recovery_quorum(actor) {
                    self.state.placements[usize::from(own.value)].is_decided = true;
                    self.get_actor(actor).counter = self.model.scenario.manager_ballot_count.max(1);
                    self.begin_round(actor, Phase::Idle, 0);
                }
            }
            (ActorStep::Abort, _) => {
                require(has_ballots)?;
                self.begin_round(actor, Phase::Idle, 0);
            }
            _ => unreachable!("a manager has no step {step:?}"),
        }
        Some(())
    }

    fn has_recovery_quorum(&self, actor: usize) -> bool {
        let id = self.state.actors[actor].placement;
        self.get_quorums(id).is_recovery_quorum(
            &self.model.encoding,
            self.select_repliers(actor),
            self.get_live_shares(id),
        )
    }

    /// Creates each copy that `planned` lists and that has never existed. It starts with no data.
    fn prepare_targets(&mut self, current: PlacementId, planned: PlacementId) -> Option<()> {
        for &(server, incarnation) in &self.model.get_placement(planned).members {
            let node = &mut self.state.nodes[server];
            if node.last_incarnation < incarnation {
                require(node.share.incarnation == 0 && !node.is_lost)?;
                (node.last_incarnation, node.sync_state) = (incarnation, SyncState::Synced);
                node.share = Share { incarnation, placement: current, ..Share::default() };
            }
        }
        Some(())
    }
}
