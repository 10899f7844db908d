//! Drives the recovery machine: sends its requests, and authenticates the replies.

use std::collections::BTreeMap;
use std::sync::Arc;

use tokio::time::Instant;
use truckee_format::{ShareIndex, SignedProposal, SignedRoot};
use truckee_protocol::machine::Timer;
use truckee_protocol::machine::recovery::{
    RecoveryAction, RecoveryEvent, RecoveryMachine, RecoveryOutcome,
};
use truckee_protocol::machine::share::ShareHost;
use truckee_protocol::{
    FileRequest, MembershipState, Refusal, Reply, RootCertificate, ShareReport, ShareSet,
    SignedPlacement, SyncState, VoteCertificate,
};
use truckee_quorum::{Event, Failure, RemoteFile, Round, TreeSource};
use truckee_transport::Lane;

use crate::Server;
use crate::hosted_share::{HostedShare, LockedShare};

/// The failed attempts after which a share leaves a proposal excluded.
const MAX_EXCLUDED_ATTEMPT_COUNT: u32 = 8;

pub(super) struct Coordinator<'a> {
    server: &'a Server,
    hosted: &'a Arc<HostedShare>,
    remote: RemoteFile,
    placement: Arc<SignedPlacement>,
    parent: Option<Arc<SignedRoot>>,
    failure_count: u32,
}

impl<'a> Coordinator<'a> {
    pub(super) fn new(share: &LockedShare<'a>) -> Self {
        let (server, placement) = (share.server, share.get_control().placement.clone());
        let remote =
            RemoteFile::new(server.pool.clone(), server.entropy.clone(), placement.clone());
        let parent =
            share.store.get_latest_root().inspect(|root| remote.remember_root(root)).cloned();
        Self {
            server,
            hosted: share.hosted,
            remote,
            placement,
            parent,
            failure_count: share.state.recovery.failure_count,
        }
    }

    /// Returns whether the writer's silence may be a wait at a busy member.
    fn may_writer_be_queued(&self) -> bool {
        let writer_time = self.hosted.lock(self.server).state.recovery.last_writer_time;
        writer_time.is_some_and(|time| time.elapsed() < super::BUSY_RECOVERY_DELAY)
            && !self.remote.get_busy_shares(&self.placement).is_empty()
    }

    fn compute_deadline(&self, timer: Timer) -> Instant {
        let hedge_delay = self.remote.estimate_hedge_delay(&self.placement);
        Instant::now() + timer.get_duration(hedge_delay, self.failure_count)
    }

    /// Sends `request` to all members. Replacing the round discards the replies to the one before.
    fn start_round(&self, request: FileRequest) -> Option<(Round, FileRequest)> {
        let deadline = self.compute_deadline(Timer::RecoveryRound);
        let mut round = Round::new(&self.remote, Lane::Interactive, deadline)
            .with_single_attempt(&self.placement);
        round.send_to_shares(self.placement.get_all_shares(), &request);
        Some((round, request))
    }

    pub(super) async fn run_machine(&self, is_forced: bool) -> RecoveryOutcome {
        let (mut actions, mut timers, mut current_round) = (Vec::new(), BTreeMap::new(), None);
        let mut machine = RecoveryMachine::start(
            self.placement.clone(),
            self.parent.clone(),
            is_forced,
            &mut actions,
        );
        if self.failure_count < MAX_EXCLUDED_ATTEMPT_COUNT {
            machine.include_excluded_proposal();
        }
        let false_holders = self.hosted.lock(self.server).state.recovery.false_holders.clone();
        if let Some((_, proposal, shares)) =
            false_holders.filter(|(epoch, ..)| *epoch == self.placement.epoch)
        {
            machine.handle_event(RecoveryEvent::FalseHolders(proposal, shares), &mut actions);
        }
        let mut audit = None;
        loop {
            while !actions.is_empty() {
                match actions.remove(0) {
                    RecoveryAction::Inspect => {
                        current_round = self.start_round(FileRequest::Inspect)
                    }
                    RecoveryAction::RequestVotes(_)
                        if !is_forced && self.may_writer_be_queued() =>
                    {
                        return RecoveryOutcome::Failed;
                    }
                    RecoveryAction::RequestVotes(request) => {
                        current_round = self.start_round(FileRequest::Recover(request))
                    }
                    RecoveryAction::Commit(root) => {
                        let epoch = self.placement.epoch;
                        current_round = self.start_round(FileRequest::Commit { epoch, root })
                    }
                    RecoveryAction::BuildRoot { proposal, confirmations } => {
                        let Some(root) = self.build_root(proposal, confirmations).await else {
                            return RecoveryOutcome::Failed;
                        };
                        machine.handle_event(RecoveryEvent::Root(Arc::new(root)), &mut actions);
                    }
                    RecoveryAction::SetTimer(timer) => {
                        _ = timers.insert(timer, self.compute_deadline(timer))
                    }
                    RecoveryAction::DiscardVotes(subject) => {
                        if self
                            .hosted
                            .lock(self.server)
                            .get_machine()
                            .discard_obsolete_votes(&subject)
                            .is_err()
                        {
                            return RecoveryOutcome::Failed;
                        }
                    }
                    RecoveryAction::AuditHolders(proposal, holders) => {
                        audit = Some((proposal, holders))
                    }
                    RecoveryAction::Finish(outcome) => {
                        if let (RecoveryOutcome::Failed, Some((proposal, holders))) =
                            (&outcome, audit)
                        {
                            Box::pin(self.audit_holders(proposal, holders)).await;
                        }
                        return outcome;
                    }
                }
            }
            let (round, request) =
                current_round.as_mut().expect("the machine starts with a request");
            let (timer, expiry_time) = timers
                .iter()
                .map(|(timer, time)| (*timer, *time))
                .min_by_key(|(_, time)| *time)
                .expect("every phase has a timeout");
            let event = match round.receive_event(Some(expiry_time)).await {
                Event::Reply(index, reply) => self
                    .authenticate_reply(request, index, reply)
                    .unwrap_or(RecoveryEvent::Failed(index)),
                Event::Failed(_, Failure::Refused(Refusal::Superseded(root)))
                    if root.supersedes_root(self.parent.as_deref())
                        && self.remote.authenticate_root(&root) =>
                {
                    RecoveryEvent::Root(root)
                }
                Event::Failed(index, Failure::Refused(Refusal::DiskFull)) => {
                    RecoveryEvent::DiskFull(index)
                }
                Event::Failed(index, _) => RecoveryEvent::Failed(index),
                Event::Timer | Event::Ended | Event::Moved => {
                    timers.remove(&timer);
                    RecoveryEvent::Timeout(timer)
                }
            };
            if let Some(fork) = self.remote.get_fork() {
                self.hosted.lock(self.server).record_fork(fork);
                return RecoveryOutcome::Failed;
            }
            machine.handle_event(event, &mut actions);
        }
    }

    async fn audit_holders(&self, proposal: Arc<SignedProposal>, holders: ShareSet) {
        let (epoch, parent) = (self.placement.epoch, self.parent.as_ref());
        let deadline = self.compute_deadline(Timer::RecoveryRound);
        let shares =
            self.remote.find_false_holders(epoch, parent, &proposal.body, holders, deadline).await;
        self.hosted.lock(self.server).state.recovery.false_holders =
            Some((epoch, proposal, shares));
    }

    fn authenticate_reply(
        &self,
        request: &FileRequest,
        index: ShareIndex,
        reply: Reply,
    ) -> Option<RecoveryEvent> {
        match (request, reply) {
            (
                FileRequest::Inspect,
                Reply::PeerShare { report, sync_state: SyncState::Synced, .. }
                | Reply::Share(report),
            ) => self.authenticate_report(index, *report),
            (FileRequest::Recover(request), Reply::Vote(signature)) => {
                let is_valid = self.placement.is_valid_vote(index, request.build_vote(), signature);
                is_valid.then_some(RecoveryEvent::Vote(index, signature))
            }
            (FileRequest::Commit { .. }, Reply::Done | Reply::Final(_)) => {
                Some(RecoveryEvent::Committed(index))
            }
            _ => None,
        }
    }

    /// Accepts only a report that the member could also have given to a reader.
    fn authenticate_report(&self, index: ShareIndex, report: ShareReport) -> Option<RecoveryEvent> {
        if report.placement.epoch > self.placement.epoch {
            let mut share = self.hosted.lock(self.server);
            share.offer_placement(&report.placement, report.previous_placement.as_ref()).ok()?;
        }
        let is_valid = (report.membership_state, report.placement.epoch)
            == (MembershipState::Voting, self.placement.epoch)
            && report.has_voted_in(&self.placement, index)
            && self.remote.authenticate_report(&report.acceptor, None);
        is_valid.then(|| RecoveryEvent::Report(index, Box::new(report.acceptor)))
    }

    async fn build_root(
        &self,
        proposal: Arc<SignedProposal>,
        confirmations: Arc<VoteCertificate>,
    ) -> Option<SignedRoot> {
        let timeout = self.compute_deadline(Timer::RecoveryRound) - Instant::now();
        let source = TreeSource::from_root(self.parent.as_ref(), Lane::Interactive, timeout);
        let tree_proof = self.remote.fetch_proof(&source, &proposal.body.changes).await.ok()?;
        let parent = self.parent.clone();
        let root = RootCertificate { proposal, parent, tree_proof, confirmations }.build_root()?;
        self.server.repair_metrics.certified_roots.inc();
        tracing::info!(file_id = %root.file_id, version = root.version.0, "certified a root whose writer is silent");
        Some(root)
    }
}
