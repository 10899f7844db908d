//! The proposer of one file's versions.
//!
//! The machine runs one operation at a time. [`Event::Prepare`] wins a ballot and finishes what an
//! earlier writer left (`promise`), which yields a [`Session`]. [`Event::Propose`] proposes a write
//! under that session (`proposal`), and takes further ballots until its version has a root. `commit`
//! delivers roots concurrently with the next operation, and says when an outcome may be reported.

mod commit;
mod interface;
mod promise;
mod proposal;
mod round;
mod session;
mod stamping;

use std::sync::Arc;

use commit::Committer;
pub use interface::{Action, Event, Job, LeasePolicy, Outcome, RecordSource, WriterHost};
use promise::{PromiseRound, RecordFetch};
use proposal::{ProposalRound, Purpose};
pub use session::{AdmissionError, Session, Write};
use stamping::NewProposal;
use truckee_format::{Ballot, Hash, SignedRoot, Version};

use super::Timer;
use crate::{LeaseClaim, LeaseRefusals, ShareSet};

/// The state of one file's writer.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct WriterMachine {
    phase: Phase,
    operation: Operation,
    /// The highest ballot counter that this writer has used or seen.
    highest_counter: u64,
    /// The highest version whose blocks W shares are known to have stored.
    stored_version: Version,
    /// What the last promise round learned about leases.
    lease_refusals: LeaseRefusals,
    /// The ballot with which W shares last granted the exclusive lease.
    lease_ballot: Option<Ballot>,
    committer: Committer,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Phase {
    Idle(Option<Session>),
    Promising(Box<PromiseRound>),
    FetchingRecords(RecordFetch),
    /// The stamp of the body changes the retained list of its parent, which the host lacks.
    FetchingList(Box<NewProposal>),
    Proposing(Box<ProposalRound>),
    /// The round's proposal is decided, and no acceptance has proved its tree root.
    FetchingTreeRoot(Box<ProposalRound>),
    BackingOff,
    /// The write's version is older than the highest root.
    FetchingRoot(Option<Session>),
    /// The write has this root, for which some shares may have voted without blocks.
    AwaitingStorage(Option<Session>, Arc<SignedRoot>),
}

impl Default for Phase {
    fn default() -> Self {
        Self::Idle(None)
    }
}

/// What outlasts the ballots of one takeover.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Operation {
    lease_policy: LeasePolicy,
    prepares_deletion: bool,
    /// The shares that have refused the write's last proposal for lack of space.
    full_shares: ShareSet,
    /// The ballot of that proposal, if those shares leave no write quorum.
    withdrawn_ballot: Option<Ballot>,
    /// The write that has been proposed, and whose version has no known root.
    write: Option<Arc<Write>>,
    /// The lease from which further ballots are exempt.
    rival_lease: Option<Arc<LeaseClaim>>,
    /// Whether at most f shares reported `rival_lease`. The session then ends with the operation, so
    /// that no caller is told of a lease that liars may have invented.
    is_lease_unproven: bool,
    failed_ballot_count: u32,
    /// Whether an unfinished proposal has failed without fetched records.
    must_fetch_records: bool,
    /// Whether an earlier writer's proposal could still win the session's open version.
    needs_fence: bool,
    /// Whether over f shares have refused a proposal under an exempt ballot because of a lease's fence.
    has_met_fence: bool,
}

impl WriterMachine {
    /// Returns the writer of a file whose key was just generated.
    ///
    /// It has a session without a promise: only the creator uses counter 0, so no lower ballot exists.
    pub fn for_new_file(host: &mut impl WriterHost) -> Self {
        let ballot = host.generate_ballot(0, false);
        let session = Session::new(host.sign_record(ballot).into(), None);
        Self { phase: Phase::Idle(Some(session)), ..Self::default() }
    }

    /// Returns the session, if there is one and no operation is running.
    pub fn get_session(&self) -> Option<&Session> {
        let Phase::Idle(session) = &self.phase else { return None };
        session.as_ref()
    }

    /// Returns whether a share has shown a ballot counter above that of the session.
    pub fn is_preempted(&self) -> bool {
        self.get_session().is_some_and(|session| session.ballot.counter < self.highest_counter)
    }

    /// Makes the next ballot's counter exceed `counter`, which a rival has used.
    pub fn observe_counter(&mut self, counter: u64) {
        self.highest_counter = self.highest_counter.max(counter);
    }

    /// Returns whether the running operation has proposed a write, so that it cannot fail definitely.
    pub fn has_undecided_write(&self) -> bool {
        self.operation.write.is_some()
    }

    /// Returns whether the operation's write is undecided, and a fence has blocked the closing of its version.
    pub fn is_write_blocked_by_fence(&self) -> bool {
        self.has_undecided_write() && self.operation.has_met_fence
    }

    /// Returns whether a root still waits for a timer or for its write-back.
    pub fn has_undelivered_root(&self) -> bool {
        self.committer.has_undelivered_root()
    }

    /// Returns whether the machine still needs the result of the last [`Action::WriteBack`].
    pub fn is_writing_back(&self) -> bool {
        self.committer.is_writing_back
    }

    /// Returns the highest version from which an outcome may be reported.
    pub fn get_committed_version(&self) -> Version {
        self.committer.get_committed_version()
    }

    /// Returns what the last promise round learned about leases.
    pub fn get_lease_refusals(&self) -> &LeaseRefusals {
        &self.lease_refusals
    }

    /// Returns the ballot with which W shares last granted the exclusive lease.
    pub fn get_lease_ballot(&self) -> Option<Ballot> {
        self.lease_ballot
    }

    /// Takes the result of [`Action::WriteBack`]: whether `root` is durable on W shares.
    pub fn finish_write_back(
        &mut self,
        root: &Arc<SignedRoot>,
        is_complete: bool,
        actions: &mut Vec<Action>,
    ) {
        self.committer.finish_write_back(root, is_complete, actions);
    }

    /// Applies `event`, and appends what the driver must do to `actions`.
    pub fn handle_event(
        &mut self,
        event: Event,
        host: &mut impl WriterHost,
        actions: &mut Vec<Action>,
    ) {
        match event {
            Event::Commit(root) => {
                self.committer.commit_root(&root, host.get_highest_version(), actions)
            }
            Event::Pause | Event::Timer(Timer::Commit) => self.committer.start_write_back(actions),
            Event::Timer(Timer::PublishRoot) => self.committer.publish_root(actions),
            event => {
                let phase = std::mem::take(&mut self.phase);
                self.phase = Transition { machine: self, host, actions }.apply_event(phase, event);
            }
        }
    }
}

/// The handling of one event. Its methods return the next phase.
struct Transition<'a, H> {
    machine: &'a mut WriterMachine,
    host: &'a mut H,
    actions: &'a mut Vec<Action>,
}

impl<H: WriterHost> Transition<'_, H> {
    fn apply_event(&mut self, phase: Phase, event: Event) -> Phase {
        match (phase, event) {
            (Phase::Idle(_), Event::Prepare(lease_policy)) => {
                self.machine.operation = Operation { lease_policy, ..Operation::default() };
                self.start_ballot()
            }
            (Phase::Idle(_), Event::PrepareDeletion(lease_policy)) => {
                self.machine.operation =
                    Operation { lease_policy, prepares_deletion: true, ..Operation::default() };
                self.start_ballot()
            }
            (Phase::Idle(Some(session)), Event::Propose(write)) => self.start_write(session, write),
            (_, Event::Prepare(_) | Event::PrepareDeletion(_) | Event::Propose(_)) => {
                panic!("an operation is running, or a proposal has no session")
            }
            (Phase::Promising(round), event) => self.handle_promise_event(round, event),
            (Phase::FetchingRecords(fetch), event) => self.handle_fetch_event(fetch, event),
            (Phase::FetchingList(proposal), Event::RetainedListFetched) => {
                let NewProposal { session, body, records, purpose } = *proposal;
                self.propose_new_body(session, body, records, purpose)
            }
            (Phase::FetchingList(_), Event::FetchFailed { .. }) => self.retry_ballot(),
            (Phase::Proposing(round), event) => self.handle_proposal_event(round, event),
            (Phase::FetchingTreeRoot(round), Event::TreeRootFetched(tree_root)) => {
                self.sign_decided_root(*round, tree_root)
            }
            (Phase::FetchingTreeRoot(round), Event::FetchFailed { .. }) => {
                self.retry_proposal(&round)
            }
            (Phase::FetchingTreeRoot(round), Event::Abort) => {
                self.retract_confirmation(&round);
                self.fail_operation()
            }
            (Phase::FetchingList(_) | Phase::BackingOff, Event::Abort) => self.fail_operation(),
            (Phase::BackingOff, Event::BackoffEnded) => self.resume_operation(),
            (Phase::FetchingRoot(session), Event::RootFetched(root)) => {
                self.finish_with_foreign_root(session, root)
            }
            (Phase::AwaitingStorage(session, root), Event::VersionStored) => {
                self.finish_operation(session, Outcome::Decided(root))
            }
            (
                Phase::FetchingRoot(session) | Phase::AwaitingStorage(session, _),
                Event::FetchFailed { .. } | Event::Abort,
            ) => self.finish_operation(session, Outcome::Indeterminate),
            (phase, _) => phase,
        }
    }

    fn start_write(&mut self, session: Session, write: Arc<Write>) -> Phase {
        assert!(
            write.ignores_leases || !session.is_exempt,
            "an exempt ballot must not propose data"
        );
        assert!(
            !(session.is_deletion_only && write.body.retains_parent()),
            "fewer than W shares store the parent that the body retains"
        );
        debug_assert_eq!(
            write.body.parent,
            session.head.as_ref().map_or(Hash::HOLE, |head| head.compute_digest()),
            "the body's parent is not the session's head"
        );
        let body = write.body.clone();
        self.machine.operation = Operation { write: Some(write), ..Operation::default() };
        self.propose_new_body(session, body, RecordSource::Own, Purpose::FirstAttempt)
    }

    /// Continues the operation under a session whose open version is free.
    fn continue_with_session(&mut self, session: Session) -> Phase {
        // Otherwise a dead writer's proposal could commit under the new holder of the lease.
        if self.machine.operation.needs_fence && session.head.is_some() && !session.is_deleted() {
            let body = self.host.generate_empty_body(session.head.as_ref(), None);
            let fence = Write {
                body,
                needs_space: false,
                is_trim: false,
                is_retaining_overwrite: false,
                ignores_leases: true,
            };
            return self.start_write(session, Arc::new(fence));
        }
        let Some(write) = self.machine.operation.write.clone() else {
            let outcome = Outcome::Prepared(session.head.clone());
            return self.finish_operation(Some(session), outcome);
        };
        if let Some(head) = session.head.clone().filter(|head| head.version == write.body.version) {
            self.finish_write(Some(session), head)
        } else if session.get_open_version() > write.body.version {
            self.find_deciding_root(Some(session), write.body.version)
        } else if session.is_deleted() {
            // The write's parent was no deletion, so the file is forked.
            self.abandon_round("preparing the write", 1, Default::default());
            self.fail_operation()
        } else if session.check_admission(&self.host.get_placement(), &write).is_ok()
            && !self.host.is_write_expired()
        {
            self.propose_new_body(session, write.body.clone(), RecordSource::Own, Purpose::Retry)
        } else if session.is_deletion_only {
            self.abandon_round("preparing the write", 1, Default::default());
            self.fail_operation()
        } else {
            // After a new lease, a full disk or an expiry, an empty version makes the failure definite.
            let body = self.host.generate_empty_body(session.head.as_ref(), None);
            self.propose_new_body(session, body, RecordSource::Omitted, Purpose::Retry)
        }
    }

    /// Follows a ballot that a higher ballot, root or placement has made useless.
    fn retry_ballot(&mut self) -> Phase {
        self.machine.operation.failed_ballot_count += 1;
        // A ballot that follows a pause is a guess, and may meet only a writer who has left.
        if self.machine.operation.failed_ballot_count % 2 == 1 && !self.host.must_yield() {
            self.resume_operation()
        } else {
            self.back_off()
        }
    }

    fn back_off(&mut self) -> Phase {
        if let Some(version) = self.find_decided_version() {
            return self.find_deciding_root(None, version);
        }
        self.actions.push(Action::StartJob(Job::BackOff));
        Phase::BackingOff
    }

    fn resume_operation(&mut self) -> Phase {
        match self.find_decided_version() {
            Some(version) => self.find_deciding_root(None, version),
            None => self.start_ballot(),
        }
    }

    /// Ends the operation without a further ballot. A rival may commit a write that was proposed, so
    /// only a root gives it a definite outcome.
    fn fail_operation(&mut self) -> Phase {
        match self.find_decided_version() {
            Some(version) => self.find_deciding_root(None, version),
            None if self.machine.has_undecided_write() => {
                self.finish_operation(None, Outcome::Indeterminate)
            }
            None => self.finish_operation(None, Outcome::Unavailable),
        }
    }

    /// Returns the version of the operation's write, if a root shows that it is decided.
    fn find_decided_version(&self) -> Option<Version> {
        let version = self.machine.operation.write.as_ref()?.body.version;
        (self.host.get_highest_version() >= version).then_some(version)
    }

    fn find_deciding_root(&mut self, session: Option<Session>, version: Version) -> Phase {
        if let Some(root) = self.host.get_highest_root().filter(|root| root.version == version) {
            return self.finish_with_foreign_root(session, root);
        }
        self.actions.push(Action::StartJob(Job::FetchRoot(version)));
        Phase::FetchingRoot(session)
    }

    fn finish_with_foreign_root(
        &mut self,
        session: Option<Session>,
        root: Arc<SignedRoot>,
    ) -> Phase {
        self.commit_root(&root);
        self.finish_write(session, root)
    }

    /// Ends the operation with the `root` of its write's version, once a winning write is on W shares.
    fn finish_write(&mut self, session: Option<Session>, root: Arc<SignedRoot>) -> Phase {
        let has_won =
            self.machine.operation.write.iter().any(|it| it.body.write_id == root.write_id);
        if !has_won || self.machine.stored_version >= root.version {
            return self.finish_operation(session, Outcome::Decided(root));
        }
        self.actions.push(Action::StartJob(Job::AwaitStorage(root.clone())));
        Phase::AwaitingStorage(session, root)
    }

    fn mark_stored(&mut self, version: Version) {
        self.machine.stored_version = self.machine.stored_version.max(version);
    }

    fn commit_root(&mut self, root: &Arc<SignedRoot>) {
        self.machine.committer.commit_root(root, self.host.get_highest_version(), self.actions);
    }

    fn finish_operation(&mut self, session: Option<Session>, outcome: Outcome) -> Phase {
        let Operation { write, is_lease_unproven, .. } =
            std::mem::take(&mut self.machine.operation);
        let version = write.map(|write| write.body.version);
        match &outcome {
            Outcome::Decided(root) => {
                assert_eq!(Some(root.version), version, "the root is not of the write's version")
            }
            Outcome::Indeterminate => assert!(version.is_some(), "no write was proposed"),
            Outcome::Prepared(_)
            | Outcome::Leased(_)
            | Outcome::Unavailable
            | Outcome::DiskFull { .. } => {
                assert_eq!(version, None, "a proposed write needs a root for a definite outcome")
            }
        }
        self.actions.push(Action::Finish(outcome));
        Phase::Idle(session.filter(|_| !is_lease_unproven))
    }
}
