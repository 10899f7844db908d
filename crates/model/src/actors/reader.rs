//! A reader: the freshness round and the write-back.

use super::ActorStep;
use crate::state::{Phase, Reply};
use crate::transition::{Transition, require};
use crate::{Milestone, Mutation, Property};

impl Transition<'_> {
    pub(super) fn run_reader_step(&mut self, actor: usize, step: ActorStep) -> Option<()> {
        let own = self.state.actors[actor];
        match (step, own.phase) {
            (ActorStep::Begin, _) => {
                require(own.operation_count < self.model.scenario.read_count)?;
                self.get_actor(actor).operation_count += 1;
                self.get_actor(actor).min_versions =
                    (self.state.acknowledged_version, self.state.returned_version);
                self.begin_round(actor, Phase::Collect, 0);
            }
            (ActorStep::Ask(server, lie), Phase::Collect) => {
                self.exchange_messages(actor, server, lie, |this| {
                    Some(Reply { root: this.get_share(server).latest_root, ..Reply::default() })
                })?
            }
            (ActorStep::Ask(server, _), _) => self.send_commit(actor, server)?,
            (ActorStep::Decide, Phase::Collect) => self.choose_root(actor)?,
            (ActorStep::Decide, _) => {
                let is_confirmed =
                    self.has_write_quorum(actor) || self.model.has_mutation(Mutation::NoWriteBack);
                let quorums = self.get_quorums(own.placement);
                require(
                    is_confirmed
                        || quorums.is_reduced_write_back_quorum(
                            &self.model.encoding,
                            self.select_repliers(actor),
                        ),
                )?;
                if is_confirmed {
                    self.state.returned_version =
                        self.state.returned_version.max(self.state.get_version(own.value));
                }
                self.mark_milestone(Milestone::WriteBack, true);
                self.begin_round(actor, Phase::Idle, 0);
            }
            (ActorStep::FollowMove(id), _) => self.follow_move(actor, id),
            _ => return None,
        }
        Some(())
    }

    /// Takes the highest root of a read quorum. The shares that reported it need no write-back.
    fn choose_root(&mut self, actor: usize) -> Option<()> {
        let own = self.state.actors[actor];
        require(self.get_quorums(own.placement).is_read_quorum(self.select_repliers(actor)))?;
        let roots = self.state.nodes.iter().map(|node| node.replies[actor].root);
        let root = roots.max_by_key(|root| self.state.get_version(*root))?;
        self.violation = Property::check_read(self.state.get_version(root), own.min_versions);
        for node in &mut self.state.nodes {
            node.replies[actor] = Reply {
                is_present: root != 0 && node.replies[actor].root == root,
                ..Reply::default()
            };
        }
        let own = self.get_actor(actor);
        (own.phase, own.value, own.min_versions) =
            (if root == 0 { Phase::Idle } else { Phase::Commit }, root, (0, 0));
        Some(())
    }
}
