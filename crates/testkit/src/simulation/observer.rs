//! Watches the requests that reach the servers, to count rare branches and to detect forks.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::ensure;
use parking_lot::Mutex;
use truckee_checker::Level;
use truckee_format::{FileId, PublicKey, SignedRoot, Version, View, WriteId};
use truckee_protocol::{FileRequest, Placement, Refusal, Request, Role};
use truckee_transport::{Caller, Handler, Link, Outcome};

use super::{Coverage, Event};
use crate::{Interceptor, Node, Process};

/// A step of the write protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Phase {
    Promise,
    Propose,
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
    roots: BTreeMap<(FileId, Version), Arc<SignedRoot>>,
    forked_version: Option<Version>,
    /// The distinct placements that managers have asked servers to install.
    placements: Vec<Placement>,
}

#[derive(Clone)]
pub(super) struct Observer {
    coverage: Arc<Mutex<Coverage>>,
    observations: Arc<Mutex<Observations>>,
}

impl Observer {
    pub(super) fn new(coverage: Arc<Mutex<Coverage>>) -> Self {
        Self { coverage, observations: Arc::default() }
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

    pub(super) fn wrap_interceptor(
        &self,
        inner: Option<Arc<dyn Interceptor>>,
    ) -> Arc<dyn Interceptor> {
        Arc::new(ObservedServer { observer: self.clone(), inner })
    }

    /// Fails if two roots were signed for one version, even if no client saw both.
    pub(super) fn check_roots(&self, level: Level) -> anyhow::Result<()> {
        let version = self.observations.lock().forked_version.filter(|_| level != Level::Integrity);
        ensure!(version.is_none(), "two roots were signed for {version:?}");
        Ok(())
    }

    pub(super) fn list_placements(&self) -> Vec<Placement> {
        self.observations.lock().placements.clone()
    }

    fn count_event(&self, event: Event) {
        self.coverage.lock().add_events(event, 1);
    }

    fn observe_root(&self, root: &Arc<SignedRoot>) {
        let mut observations = self.observations.lock();
        if observations.roots.entry((root.file_id, root.version)).or_insert(root.clone()).content
            != root.content
        {
            observations.forked_version = Some(root.version);
        }
    }

    fn observe_proposer(&self, write_id: WriteId, key: PublicKey) {
        let observations = &mut *self.observations.lock();
        let proposers = observations.proposers.entry(write_id).or_default();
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

    fn observe_request(&self, caller: &Caller, request: &FileRequest) {
        match request {
            FileRequest::Promise { .. } => self.fire_triggers(caller, Phase::Promise),
            FileRequest::Propose { parent, proposal, payload, .. } => {
                self.fire_triggers(caller, Phase::Propose);
                parent.iter().for_each(|root| self.observe_root(root));
                self.observe_proposer(proposal.body.write_id, caller.key);
                if payload.staging.is_some() {
                    self.count_event(Event::StagedProposal);
                }
            }
            FileRequest::Confirm(_) => self.fire_triggers(caller, Phase::Commit),
            FileRequest::Commit { root, .. } | FileRequest::PublishRoot { root, .. } => {
                self.fire_triggers(caller, Phase::Commit);
                self.observe_root(root);
            }
            FileRequest::InstallPlacement { placement, .. } if placement.manager.is_some() => {
                let placements = &mut self.observations.lock().placements;
                if !placements.contains(&placement.placement) {
                    placements.push(placement.placement.clone());
                }
            }
            FileRequest::ReadRange { view: View::Accepted(_), .. } => {
                self.count_event(Event::CandidateFetched);
            }
            FileRequest::ReadRange { .. } if caller.role == Role::Server => {
                self.count_event(Event::CatchUpFetch);
            }
            _ => {}
        }
    }

    fn observe_refusal(&self, refusal: &Refusal) {
        self.count_event(match refusal {
            Refusal::Syncing => Event::RefusedSyncing,
            Refusal::Behind => Event::RefusedBehind,
            Refusal::Preempted(_) => Event::RefusedPreempted,
            Refusal::Damaged => Event::RefusedDamaged,
            _ => return,
        });
    }
}

struct ObservedServer {
    observer: Observer,
    inner: Option<Arc<dyn Interceptor>>,
}

impl Interceptor for ObservedServer {
    fn intercept_request(
        &self,
        handler: &dyn Handler,
        caller: &Caller,
        request: Request,
    ) -> Outcome {
        if let Request::File(_, request) = &request {
            self.observer.observe_request(caller, request);
        }
        tracing::trace!(caller = ?caller.key, is_liar = self.inner.is_some(), ?request);
        if let Some(inner) = &self.inner {
            return inner.intercept_request(handler, caller, request);
        }
        let outcome = handler.handle_request(caller, request);
        if let Outcome::Ready(Err(refusal)) = &outcome {
            tracing::trace!(%refusal);
            self.observer.observe_refusal(refusal);
        }
        outcome
    }

    fn intercept_link(&self, link: Link) -> Link {
        match &self.inner {
            Some(inner) => inner.intercept_link(link),
            None => link,
        }
    }
}
