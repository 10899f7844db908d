//! An honest server's log, the steps that it takes by itself, and its faults.

use truckee_format::ProposalBody;
use truckee_protocol::machine::share::{MemoryShare, ShareHost};
use truckee_protocol::{FileRequest, Refusal, SyncState, get_root_version};

use crate::drivers::share::{Answer, StorageState, store_share};
use crate::drivers::{Channel, Process};
use crate::hashed::{Hashed, Message};
use crate::model::Model;
use crate::records::{PlacementId, get_placement_id};
use crate::state::{Node, State, Task};
use crate::step::ServerStep;
use crate::transition::{Transition, require};
use crate::{Bodies, Milestone, Mutation, Rollbacks};

impl Node {
    fn is_root_durable(&self) -> bool {
        let mut shares = self.synced_share.iter().zip(&self.share);
        shares.all(|(synced, current)| synced.latest_root == current.latest_root)
    }
}

impl Model {
    /// Returns whether over f members of the placement `id` claim to hold `body`.
    fn has_honest_holder(&self, state: &State, id: PlacementId, body: &ProposalBody) -> bool {
        self.select_claimants(state, id, body).count_shares() > self.encoding.tolerated_liars()
            || self.has_mutation(Mutation::StaleRecoveryNeedsNoHolder)
    }

    /// Returns the members that an inspection would show as holders of `body`.
    pub(crate) fn select_claimants(
        &self,
        state: &State,
        id: PlacementId,
        body: &ProposalBody,
    ) -> truckee_protocol::ShareSet {
        let do_liars_claim = !state.have_faults_stopped || self.scenario.has_false_holders;
        self.select_members(id, |server| {
            (self.servers[server].is_liar && do_liars_claim)
                || state
                    .get_share(server)
                    .is_some_and(|it| it.build_acceptor_report().holds_body(body))
        })
    }

    /// Returns the answer of the honest `server` to `request`, without changing `state`.
    pub(crate) fn answer_request(
        &self,
        state: &State,
        server: usize,
        request: &Message<FileRequest>,
    ) -> Answer {
        let node = &state.nodes[server];
        let Some(share) = &node.share else {
            return Answer {
                response: Message::from_content(Err(Refusal::NoSuchShare)),
                share: None,
            };
        };
        let id = get_placement_id(&share.control.placement);
        if request.get_content().get_root().is_some_and(|root| {
            root.version > get_root_version(share.latest_root.as_ref())
                && !self.is_usable_root(state, id, root)
        }) {
            return Answer { response: Message::from_content(Err(Refusal::Syncing)), share: None };
        }
        let has_blocks = match request.get_content() {
            FileRequest::Propose { payload, .. } => payload.staging.is_some(),
            FileRequest::Recover(request) => {
                let placement = &share.control.placement;
                let (id, peers) = (get_placement_id(placement), placement.get_all_shares());
                self.scenario.staged_servers.contains(&server)
                    || self.can_fetch_proposal(state, id, peers, &request.ballot.origin.body)
            }
            _ => false,
        };
        let has_honest_holder = matches!(request.get_content(), FileRequest::Recover(request)
            if share.catalog.is_stale_body(&request.ballot.origin.body)
                && self.has_honest_holder(state, id, &request.ballot.origin.body));
        let storage =
            StorageState { is_root_durable: node.is_root_durable(), has_blocks, has_honest_holder };
        match self.exempt_stale_body(state, share, request.get_content()) {
            Some(exempted) => {
                let answer = self.compute_answer(server, &exempted, request, storage);
                Answer { share: answer.share.or(Some(exempted)), ..answer }
            }
            None => self.compute_answer(server, share, request, storage),
        }
    }
}

impl Transition<'_> {
    /// Changes the share of `server`. A power loss takes the change back until the log is synced.
    pub(crate) fn log_share(&mut self, server: usize, share: Hashed<MemoryShare>) {
        let can_lose_power = self.state.power_loss_count < self.model.scenario.power_loss_count;
        let node = self.state.get_node_mut(server);
        let replaced = node.share.replace(share);
        node.synced_share = node.synced_share.take().or(replaced).filter(|_| can_lose_power);
        self.effects.affects_invariants = true;
    }

    pub(crate) fn sync_log(&mut self, server: usize) {
        if self.state.nodes[server].synced_share.is_some() {
            self.state.get_node_mut(server).synced_share = None;
            self.effects.affects_invariants = true;
        }
    }

    pub(crate) fn sync_before_reply(&mut self, server: usize, request: &FileRequest) {
        match request {
            FileRequest::ReadHead(request)
                if !matches!(
                    request.snapshot_access,
                    truckee_protocol::SnapshotAccess::Fence(_)
                ) => {}
            FileRequest::Commit { .. } if self.state.nodes[server].is_root_durable() => {}
            _ => self.sync_log(server),
        }
    }

    pub(crate) fn run_server_step(&mut self, server: usize, step: ServerStep) -> Option<()> {
        if step == ServerStep::Reconnect {
            let share = self.state.nodes[server].offline_share.clone()?;
            let node = self.state.get_node_mut(server);
            (node.share, node.offline_share, node.is_silent) = (Some(share), None, false);
            return Some(());
        }
        let (scenario, nodes) = (&self.model.scenario, &self.state.nodes);
        let (node, share) = (&nodes[server], self.state.get_share(server)?);
        let is_delivery = matches!(step, ServerStep::Receive(_));
        require(
            is_delivery || self.model.list_own_steps(self.state).any(|offered| offered == step),
        )?;
        match step {
            ServerStep::Receive(position) => {
                let request = &self.state.history.requests[position];
                self.log_share(
                    server,
                    self.model.answer_request(self.state, server, request).share?,
                );
            }
            ServerStep::ReceiveForgery(position) => self.forge_certificates(server, position)?,
            ServerStep::CatchUp => self.catch_up(server)?,
            ServerStep::Reconnect => unreachable!("a server with a share is not silent"),
            ServerStep::FetchRetainedVersion => self.fetch_retained_version(server)?,
            ServerStep::Catalog(step) => self.run_catalog_step(server, step)?,
            ServerStep::SyncLog => {
                require(node.synced_share.is_some())?;
                self.sync_log(server);
            }
            ServerStep::Wipe => {
                require(!node.was_wiped)?;
                let keeps_voting = self.model.has_mutation(Mutation::WipedShareVotes);
                self.replace_share(server, keeps_voting.then(|| self.copy_peer_state(server)));
                self.state.get_node_mut(server).was_wiped = true;
            }
            ServerStep::Die => {
                self.replace_share(server, None);
                let node = self.state.get_node_mut(server);
                (node.is_lost, node.is_silent) = (true, true);
            }
            ServerStep::TakeSnapshot => {
                self.state.get_node_mut(server).snapshot = node.share.clone();
            }
            ServerStep::LosePower => {
                let durable = node.get_durable_share()?;
                let restarted = restart_share(durable, durable.get_sync_state());
                self.mark_milestone(Milestone::LostRoot, !node.is_root_durable());
                self.replace_share(server, Some(restarted));
                self.state.power_loss_count += 1;
                if self.state.power_loss_count == scenario.power_loss_count {
                    (0..self.model.servers.len()).for_each(|server| self.sync_log(server));
                }
            }
            ServerStep::RollBack => {
                require(
                    node.snapshot.as_deref() != Some(share)
                        && (scenario.allows_rollbacks_within_rounds
                            || !self.has_counted_reply(server)),
                )?;
                let sync_state = match scenario.rollbacks {
                    _ if self.model.has_mutation(Mutation::RolledBackShareCounts) => {
                        SyncState::Restarted
                    }
                    _ if self.model.has_mutation(Mutation::RestartedShareCountsAsWitnessed) => {
                        SyncState::Witnessed
                    }
                    Rollbacks::Detected => SyncState::RolledBack,
                    Rollbacks::Witnessed => SyncState::Witnessed,
                    _ => SyncState::Restarted,
                };
                let restored = node.snapshot.as_ref().map(|share| match scenario.rollbacks {
                    Rollbacks::WithMemory => MemoryShare::clone(share),
                    _ => restart_share(share, sync_state),
                });
                self.replace_share(server, restored);
                self.state.get_node_mut(server).was_rolled_back = true;
                self.state.rollback_count += 1;
            }
        }
        Some(())
    }

    /// Replaces the disk of `server`, and ends its repair.
    fn replace_share(&mut self, server: usize, share: Option<MemoryShare>) {
        let node = self.state.get_node_mut(server);
        (node.share, node.synced_share) = (share.map(store_share), None);
        self.effects.affects_invariants = true;
        for task in self.state.tasks.iter_mut().filter(|task| task.server == Some(server)) {
            *task = Task::new(Process::Repair(Box::default()));
        }
    }

    /// Returns an empty share of epoch 0 with the highest ballot and root of the peers of `server`.
    fn copy_peer_state(&self, server: usize) -> MemoryShare {
        let mut share =
            MemoryShare::new(self.model.get_placement(0), self.model.servers[server].index);
        let peers = (0..self.model.servers.len()).filter(|peer| *peer != server);
        for peer in peers.filter_map(|peer| self.state.get_share(peer)) {
            peer.control.promised.iter().for_each(|ballot| share.control.raise_promised(ballot));
            if get_root_version(peer.latest_root.as_ref())
                > get_root_version(share.latest_root.as_ref())
            {
                share.latest_root = peer.latest_root.clone();
            }
        }
        share
    }

    /// A server that is rolled back while a round counts its reply is one more liar in that round.
    fn has_counted_reply(&self, server: usize) -> bool {
        let index = self.model.servers[server].index.as_usize();
        self.state.tasks.iter().flat_map(|task| &task.rounds).any(|round| {
            self.model.placements[round.placement].members[index] == server
                && round.links.get(index).is_some_and(|link| link.last_response.is_some())
        })
    }

    /// Returns whether the answer of `peer` would take the repair `task` to a limit of
    /// `docs/rollbacks.md` that the scenario excludes.
    pub(crate) fn exceeds_rollback_limits(&self, task: &Task, peer: usize) -> bool {
        let Some(server) = task.server.filter(|_| self.state.rollback_count > 0) else {
            return false;
        };
        let (round, scenario) = (task.get_round(Channel::Main), &self.model.scenario);
        let placement = &self.model.placements[round.placement];
        let (mut has_silent_member, mut has_old_disk) = (false, false);
        let (mut unanswered_count, mut fault_count, mut denier_count) = (0, 0, 0);
        for (link, &member) in round.links.iter().zip(&placement.members) {
            let node = &self.state.nodes[member];
            has_old_disk |=
                node.was_rolled_back && node.share.iter().any(|share| !share.is_synced());
            fault_count += u8::from(self.model.servers[member].is_liar || node.is_faulty());
            denier_count += usize::from(self.model.servers[member].is_liar || node.was_rolled_back);
            if ![server, peer].contains(&member) && link.last_response.is_none() {
                unanswered_count += 1;
                has_silent_member |= !node.is_lost;
            }
        }
        // With every member's answer, a sync assumes that a decided proposal has k holders.
        let lacks_holders =
            !has_silent_member && fault_count + scenario.needed_shares > placement.quorums.write;
        let needs_proposals = scenario.writers.len() > 1 || scenario.bodies != Bodies::Classic;
        let (quorums, encoding) = (placement.quorums, &self.model.encoding);
        let reaches_bound = denier_count + encoding.total_shares()
            >= quorums.get_restart_quorum(encoding) + usize::from(quorums.write);
        let is_large_outage = scenario.rollbacks == Rollbacks::UndetectedInLargeOutage;
        (lacks_holders && needs_proposals)
            || (is_large_outage
                && has_old_disk
                && reaches_bound
                && unanswered_count <= placement.quorums.two_rack_shares)
    }
}

/// Returns `share` after a start. The boot id stays the same, so that states do not count the boots.
fn restart_share(share: &MemoryShare, sync_state: SyncState) -> MemoryShare {
    let mut share = share.clone();
    share.boot_state = sync_state.max(SyncState::Witnessed);
    (share.control.synced_boot_id, share.read_grant) = (!share.boot_id, None);
    share
}
