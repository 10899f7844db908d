//! Watches the requests that reach the servers, to count rare branches and to fill the ledger.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::FutureExt;
use parking_lot::Mutex;
use tokio::time::Instant;
use truckee_checker::Level;
use truckee_format::{
    FileId, ProposalBody, PublicKey, SignedBallot, SignedRoot, Version, View, WriteId,
};
use truckee_protocol::{
    FileRequest, Placement, Rank, RecoveryStep, Refusal, Reply, Request, Response, Role, ServerId,
    ServerVote, SyncState, VerifiedRoster, VotePhase, VoteSubject,
};
use truckee_transport::{Caller, Handler, Link, Outcome};

use super::ledger::Ledger;
use super::{Coverage, Event};
use crate::{Interceptor, Liar, Node, Process, SimulatedGrid};

/// A step of the write protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Phase {
    Promise,
    Propose,
    Confirm,
    Commit,
}

/// Runs when the first request of `phase` from `node` reaches any server.
struct Trigger {
    node: Node,
    phase: Phase,
    action: Box<dyn FnOnce() + Send>,
}

#[derive(Default)]
struct Observations {
    triggers: Vec<Trigger>,
    processes: BTreeMap<PublicKey, Process>,
    /// Everyone who has proposed each candidate, its author first.
    proposers: BTreeMap<WriteId, Vec<PublicKey>>,
    /// The number of candidates that preceded each one.
    proposal_indexes: BTreeMap<WriteId, usize>,
    /// Who first sent each version's root, and so collected its votes. It is `None` for a certified root.
    deciders: BTreeMap<(FileId, Version), Option<PublicKey>>,
    ledger: Ledger,
}

#[derive(Clone)]
pub(super) struct Observer {
    coverage: Arc<Mutex<Coverage>>,
    observations: Arc<Mutex<Observations>>,
    roster: Arc<VerifiedRoster>,
}

impl Observer {
    pub(super) fn new(grid: &SimulatedGrid, coverage: Arc<Mutex<Coverage>>) -> Self {
        let roster = VerifiedRoster::new(grid.get_authority().get_public_key(), grid.get_roster());
        let roster = Arc::new(roster.expect("the roster is valid"));
        Self { coverage, observations: Arc::default(), roster }
    }

    pub(super) fn add_client(&self, key: PublicKey, process: Process) {
        self.observations.lock().processes.insert(key, process);
    }

    /// Runs `action` while the rest of the next `phase` of `node` is still in flight.
    pub(super) fn add_trigger(
        &self,
        node: Node,
        phase: Phase,
        action: impl FnOnce() + Send + 'static,
    ) {
        self.observations.lock().triggers.push(Trigger { node, phase, action: Box::new(action) });
    }

    pub(super) fn cancel_triggers(&self) {
        self.observations.lock().triggers.clear();
    }

    fn fire_triggers(&self, caller: &Caller, phase: Phase) {
        let observations = &mut *self.observations.lock();
        let node = observations.processes.get(&caller.key).map(Process::get_node);
        let is_due = |trigger: &mut Trigger| Some(trigger.node) == node && trigger.phase == phase;
        observations.triggers.extract_if(.., is_due).for_each(|trigger| (trigger.action)());
    }

    /// Watches `server`, which from now on is honest or `liar`.
    pub(super) fn observe_server(
        &self,
        grid: &SimulatedGrid,
        server: usize,
        liar: Option<Arc<Liar>>,
    ) {
        let id = grid.get_server_id(server);
        if let Some(liar) = &liar {
            self.observations.lock().ledger.liars.insert(id);
            grid.install_liar(server, liar.clone());
        }
        let observed = ObservedServer { observer: self.clone(), id, inner: liar };
        grid.set_interceptor(server, Some(Arc::new(observed)));
    }

    /// Fails if the ledger has seen an invariant broken, even if no client has.
    pub(super) fn check_invariants(&self, level: Level) -> anyhow::Result<()> {
        match &self.observations.lock().ledger.violation {
            Some(violation) if level != Level::Integrity => anyhow::bail!("{violation}"),
            _ => Ok(()),
        }
    }

    pub(super) fn observe_acknowledgement(&self, file_id: FileId, version: Version) {
        self.observations.lock().ledger.record_acknowledgement(file_id, version);
    }

    /// Returns whether a party other than `author` has decided `version` and sent its root.
    pub(super) fn is_version_recovered(
        &self,
        file_id: FileId,
        version: Version,
        author: PublicKey,
    ) -> bool {
        let deciders = &self.observations.lock().deciders;
        deciders.get(&(file_id, version)).is_some_and(|decider| *decider != Some(author))
    }

    pub(super) fn count_proposals(&self) -> usize {
        self.observations.lock().proposal_indexes.len()
    }

    /// Returns whether `author` has proposed `version`, no earlier than the proposal `first_index`, and its
    /// root keeps its parent's contents.
    pub(super) fn is_empty_version_of(
        &self,
        file_id: FileId,
        version: Version,
        author: &PublicKey,
        first_index: usize,
    ) -> bool {
        let Observations { ledger, proposers, proposal_indexes, .. } = &*self.observations.lock();
        ledger.list_empty_roots(file_id, version).any(|root| {
            proposers.get(&root.write_id).and_then(|proposers| proposers.first()) == Some(author)
                && proposal_indexes[&root.write_id] >= first_index
        })
    }

    /// Returns a version after `version` that has changed the contents, and that `holder` never proposed.
    pub(super) fn find_foreign_change(
        &self,
        file_id: FileId,
        version: Version,
        holder: &PublicKey,
    ) -> Option<Version> {
        let Observations { ledger, proposers, .. } = &*self.observations.lock();
        let mut changes = ledger.list_changes_after(file_id, version);
        let change = changes
            .find(|root| proposers.get(&root.write_id).is_some_and(|it| !it.contains(holder)));
        change.map(|root| root.version)
    }

    pub(super) fn inspect_ledger<T>(&self, inspect: impl FnOnce(&Ledger) -> T) -> T {
        inspect(&self.observations.lock().ledger)
    }

    /// Returns the placements that creators and managers have sent to any server.
    pub(super) fn list_placements(&self) -> Vec<Placement> {
        self.observations.lock().ledger.list_placements().cloned().collect()
    }

    fn count_event(&self, event: Event) {
        self.coverage.lock().add_events(event, 1);
    }

    fn observe_root(&self, server: ServerId, caller: &Caller, root: &SignedRoot) {
        let Observations { ledger, deciders, .. } = &mut *self.observations.lock();
        ledger.record_root_recipient(root, server);
        if ledger.has_root(&root.content)
            || (caller.role == Role::Server && !self.roster.is_valid_root(&root.file_id, root))
        {
            return;
        }
        ledger.record_root(&root.content);
        deciders.insert((root.file_id, root.version), (!root.is_certified()).then_some(caller.key));
        if root.is_certified() {
            self.count_event(Event::RootCertified);
        }
    }

    fn observe_proposer(&self, body: &ProposalBody, key: PublicKey) {
        let observations = &mut *self.observations.lock();
        let index = observations.proposal_indexes.len();
        observations.proposal_indexes.entry(body.write_id).or_insert(index);
        let proposers = observations.proposers.entry(body.write_id).or_default();
        if proposers.contains(&key) {
            return;
        }
        if let Some(author) = proposers.first() {
            self.count_event(Event::ProposalRecovered);
            if observations.processes.get(author).is_some_and(|process| !process.is_alive()) {
                self.count_event(Event::DeadWriterRecovered);
            }
        }
        proposers.push(key);
    }

    /// Returns the vote that a successful reply to `request` casts.
    fn observe_request(
        &self,
        server: ServerId,
        caller: &Caller,
        request: &FileRequest,
    ) -> Option<ServerVote> {
        match request {
            FileRequest::Promise { .. } | FileRequest::PromiseWithLease { .. } => {
                self.fire_triggers(caller, Phase::Promise)
            }
            FileRequest::Propose { epoch, parent, proposal, payload, .. } => {
                self.fire_triggers(caller, Phase::Propose);
                parent.iter().for_each(|root| self.observe_root(server, caller, root));
                self.observe_proposer(&proposal.body, caller.key);
                if payload.staging.is_some() {
                    self.count_event(Event::StagedProposal);
                }
                if proposal.body.is_fast() {
                    self.count_event(Event::FastProposal);
                }
                let subject =
                    VoteSubject::new(*epoch, Rank::from(&proposal.ballot), &proposal.body);
                self.observations.lock().ledger.record_proposal(&subject, proposal);
                return Some(ServerVote { phase: VotePhase::Accept, subject });
            }
            FileRequest::ProposeHashes { epoch, proposal } => {
                let subject =
                    VoteSubject::new(*epoch, Rank::from(&proposal.ballot), &proposal.body);
                self.observations.lock().ledger.check_block_quorum(&subject);
                return Some(ServerVote { phase: VotePhase::Accept, subject });
            }
            FileRequest::Confirm(subject) => {
                self.fire_triggers(caller, Phase::Confirm);
                self.count_event(Event::ProposalConfirmed);
                self.observations.lock().ledger.check_confirmation(subject);
                return Some(ServerVote { phase: VotePhase::Confirm, subject: subject.content });
            }
            FileRequest::Recover(request) => return Some(request.build_vote()),
            FileRequest::ReadHead(request) => {
                request.awaited_version.inspect(|_| self.count_event(Event::RootAwaited));
                request
                    .carried_root
                    .iter()
                    .for_each(|(root, _)| self.observe_root(server, caller, root));
            }
            FileRequest::Commit { root, .. } | FileRequest::PublishRoot { root, .. } => {
                self.fire_triggers(caller, Phase::Commit);
                self.observe_root(server, caller, root);
            }
            FileRequest::Create { placement, .. }
            | FileRequest::InstallPlacement { placement, .. } => {
                self.observations.lock().ledger.record_placement(placement)
            }
            FileRequest::ReadRange { view: View::Accepted(_), .. } => {
                self.count_event(Event::CandidateFetched);
            }
            FileRequest::ReadRange { .. } if caller.role == Role::Server => {
                self.count_event(Event::CatchUpFetch);
            }
            _ => {}
        }
        None
    }

    /// Counts `vote` if the honest `server` has granted it.
    fn observe_vote(
        &self,
        server: ServerId,
        vote: ServerVote,
        has_blocks: bool,
        response: &Response,
    ) {
        let ledger = &mut self.observations.lock().ledger;
        match (response, vote.phase) {
            (Ok(_), VotePhase::Accept) => {
                ledger.record_promise(vote.subject.file_id, server, vote.subject.rank.ballot);
                ledger.vote_times.insert(server, Instant::now());
                ledger.get_tally(&vote.subject).acceptors.insert(server);
                ledger.get_tally(&vote.subject).block_holders.extend(has_blocks.then_some(server));
            }
            (Ok(_), VotePhase::Confirm) => {
                ledger.check_confirmation(&vote.subject);
                ledger.get_tally(&vote.subject).confirmers.insert(server);
            }
            _ => {}
        }
    }

    fn observe_refusal(&self, refusal: &Refusal) {
        self.count_event(match refusal {
            Refusal::Syncing => Event::RefusedSyncing,
            Refusal::Behind => Event::RefusedBehind,
            Refusal::Preempted(_) | Refusal::PreemptedByPriority(_) => Event::RefusedPreempted,
            Refusal::Recovering => Event::RefusedRecovering,
            Refusal::Damaged => Event::RefusedDamaged,
            _ => return,
        });
    }
}

fn get_promised_ballot(response: &Response) -> Option<&SignedBallot> {
    match response {
        Ok(Reply::Promised { report, .. }) => report.promised.as_ref(),
        Ok(Reply::PeerShare { report, .. }) => report.acceptor.promised.as_ref(),
        _ => None,
    }
}

struct ObservedServer {
    observer: Observer,
    id: ServerId,
    inner: Option<Arc<Liar>>,
}

impl Interceptor for ObservedServer {
    fn intercept_request(
        &self,
        handler: &dyn Handler,
        caller: &Caller,
        request: Request,
    ) -> Outcome {
        let vote = match &request {
            Request::File(_, request) => self.observer.observe_request(self.id, caller, request),
            _ => None,
        };
        tracing::trace!(server = ?self.id, caller = ?caller.key, is_liar = self.inner.is_some(), ?request);
        if let Some(inner) = &self.inner {
            return inner.intercept_request(handler, caller, request);
        }
        let sent_root = match &request {
            Request::File(_, FileRequest::Commit { root, .. }) => Some(root.clone()),
            Request::File(_, FileRequest::Propose { parent, .. }) => parent.clone(),
            _ => None,
        };
        let file_id = if let Request::File(file_id, _) = &request { Some(*file_id) } else { None };
        let has_blocks = match &request {
            Request::File(_, FileRequest::Recover(request)) => {
                matches!(request.step, RecoveryStep::Accept(_))
            }
            request => matches!(request, Request::File(_, FileRequest::Propose { .. })),
        };
        let outcome = handler.handle_request(caller, request);
        if let Outcome::Ready(Err(refusal)) = &outcome {
            tracing::trace!(%refusal);
            self.observer.observe_refusal(refusal);
        }
        let (observer, id, caller_key) = (self.observer.clone(), self.id, caller.key);
        let observe_response = move |response: &Response| {
            if let Some(vote) = vote {
                observer.observe_vote(id, vote, has_blocks, response);
            }
            if let Ok(Reply::Share(report) | Reply::PeerShare { report, .. }) = response {
                observer.observations.lock().ledger.record_held_blocks(&report.acceptor, id);
            }
            if let Ok(Reply::Promised { report, .. }) = response {
                observer.observations.lock().ledger.record_held_blocks(report, id);
            }
            if let (Some(file_id), Some(ballot)) = (file_id, get_promised_ballot(response)) {
                observer.observations.lock().ledger.record_promise(file_id, id, ballot.content);
            }
            if let Ok(Reply::PeerShare { sync_state, .. }) = response {
                let ledger = &mut observer.observations.lock().ledger;
                if matches!(sync_state, SyncState::Restarted | SyncState::Witnessed) {
                    ledger.unsuspected_times.insert(id, Instant::now());
                }
                ledger.report_times.insert((id, ServerId(caller_key)), Instant::now());
            }
            let durable_root = match response {
                Ok(Reply::PeerShare { report, .. }) => report.acceptor.latest_root.as_ref(),
                Ok(_) => sent_root.as_ref(),
                Err(_) => None,
            };
            if let Some(root) = durable_root {
                observer.observations.lock().ledger.record_durable_root(root, id);
            }
        };
        match outcome {
            Outcome::Ready(response) => {
                observe_response(&response);
                Outcome::Ready(response)
            }
            Outcome::Pending(response) => {
                Outcome::Pending(response.inspect(observe_response).boxed())
            }
        }
    }

    fn intercept_link(&self, link: Link) -> Link {
        match &self.inner {
            Some(inner) => inner.intercept_link(link),
            None => link,
        }
    }
}
