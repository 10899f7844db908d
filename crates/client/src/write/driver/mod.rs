//! The operations of the writer machine as asynchronous calls.

mod event_loop;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use tokio::time::Instant;
use truckee_format::{SignedProposal, SignedRoot};
use truckee_protocol::LeaseClaim;
use truckee_protocol::machine::Timer;
use truckee_protocol::machine::writer::{
    Action, Event, LeasePolicy, Outcome, Write, WriterMachine,
};
use truckee_protocol::{BootTime, Epoch};
use truckee_quorum::{MAX_BUSY_WAIT, PROPOSAL_STALL_TIMEOUT, STALL_TIMEOUT, Unavailable};

use self::event_loop::JobOutput;
use super::VersionPrecondition;
use super::batch::DecidedBatch;
use super::contention::Contention;
use super::exchange::Exchange;
use super::host::Host;
use super::root_delay::RootDelay;
use super::takeover::JobError;
use super::upload::Records;
use crate::{Error, Result};

/// A running write-back, which yields its root and its result.
type WriteBack = BoxFuture<'static, (Arc<SignedRoot>, Result<(), Unavailable>)>;

/// Carries out the actions of one file's writer machine. It makes progress only during its calls.
pub(super) struct Driver {
    pub(super) machine: WriterMachine,
    pub(super) host: Host,
    actions: Vec<Action>,
    operation: OperationState,
    /// The timer that delivers the last signed root. It outlasts an operation.
    root_timer: Option<(Instant, Timer)>,
    root_delay: RootDelay,
    write_back: Option<WriteBack>,
    /// The edits that have won a version which is not committed yet.
    decided_batch: Option<DecidedBatch>,
}

/// The I/O of the running operation.
struct OperationState {
    deadline: Instant,
    /// The time until which busy servers may extend `deadline`.
    max_busy_deadline: Instant,
    /// How long a busy server may finish nothing.
    stall_timeout: Duration,
    /// Whether `deadline` was extended so that a lease could expire.
    has_awaited_lease: bool,
    /// Whether a share has refused a request of any round because of a lease.
    has_lease_refusal: bool,
    /// The last epoch in which it was extended for an unproven lease.
    unproven_lease_epoch: Option<Epoch>,
    exchange: Option<Box<Exchange>>,
    /// When the last round started.
    round_start_time: BootTime,
    /// The proposal of the last round, if it had one.
    proposal: Option<Arc<SignedProposal>>,
    /// The round's timers. They and its replies wait while a job runs.
    timers: Vec<(Instant, Timer)>,
    job: Option<BoxFuture<'static, Result<JobOutput, JobError>>>,
    /// Events that arose from carrying out actions.
    ready_events: VecDeque<Event>,
    own_records: Records,
    fetched_records: Records,
    /// Why the last round, fetch or write-back failed.
    cause: Option<Unavailable>,
    /// Why the driver aborted the operation, unless it timed out.
    fatal_error: Option<Error>,
    outcome: Option<Outcome>,
}

impl OperationState {
    fn new(deadline: Instant, own_records: Records) -> Self {
        Self {
            deadline,
            max_busy_deadline: deadline + MAX_BUSY_WAIT,
            stall_timeout: STALL_TIMEOUT,
            has_awaited_lease: false,
            has_lease_refusal: false,
            unproven_lease_epoch: None,
            exchange: None,
            round_start_time: BootTime::default(),
            proposal: None,
            timers: Vec::new(),
            job: None,
            ready_events: VecDeque::new(),
            own_records,
            fetched_records: Records::default(),
            cause: None,
            fatal_error: None,
            outcome: None,
        }
    }

    fn take_cause(&mut self) -> Unavailable {
        self.cause.take().expect("a failed round or fetch precedes every failure")
    }
}

impl Driver {
    pub(super) fn new(machine: WriterMachine, host: Host) -> Self {
        Self {
            machine,
            root_delay: RootDelay::new(&host.context.remote),
            host,
            actions: Vec::new(),
            operation: OperationState::new(Instant::now(), Records::default()),
            root_timer: None,
            write_back: None,
            decided_batch: None,
        }
    }

    fn compute_deadline(&self) -> Instant {
        Instant::now() + self.host.context.timeout
    }

    /// Runs [`super::host::WriteContext::refresh_old_head`], and delivers the last root meanwhile.
    pub(super) async fn refresh_old_head(&mut self) -> Result<(), Unavailable> {
        if self.host.context.has_old_head() {
            let context = self.host.context.clone();
            self.run_alongside(context.refresh_old_head()).await?;
        }
        Ok(())
    }

    /// Runs the operation that `event` starts, and returns its outcome and final state.
    async fn run_operation(&mut self, event: Event, records: Records) -> (Outcome, OperationState) {
        let deadline = self.compute_deadline();
        self.operation = OperationState::new(deadline, records);
        if matches!(event, Event::Propose(_)) {
            self.operation.stall_timeout = PROPOSAL_STALL_TIMEOUT;
        }
        self.apply_event(event);
        loop {
            if let Some(outcome) = self.operation.outcome.take() {
                if self.machine.get_session().is_some() {
                    self.host.context.remote.record_head_check(self.operation.round_start_time);
                }
                let idle_state = OperationState::new(deadline, Records::default());
                return (outcome, std::mem::replace(&mut self.operation, idle_state));
            }
            self.process_input().await;
        }
    }

    /// Wins a new ballot with an [`Event::Prepare`] or [`Event::PrepareDeletion`], and returns the latest
    /// root, which may not be committed yet.
    pub(super) async fn prepare_session(
        &mut self,
        event: Event,
    ) -> Result<Option<Arc<SignedRoot>>> {
        self.machine.observe_counter(self.host.context.remote.get_ballot_counter());
        match self.run_operation(event, Records::default()).await {
            (Outcome::Prepared(head), _) => Ok(head),
            (Outcome::Decided(root), _) => Ok(Some(root)),
            (Outcome::Leased(claim), _) => {
                Err(self.host.context.identity.build_lease_error(&claim))
            }
            (Outcome::DiskFull { full_count }, _) => Err(Error::DiskFull { full_count }),
            // Only an empty version can be undecided here, and the caller does not depend on it.
            (Outcome::Unavailable | Outcome::Indeterminate, mut state) => {
                Err(state.fatal_error.take().unwrap_or_else(|| state.take_cause().into()))
            }
        }
    }

    /// Acquires the exclusive lease `claim` together with a ballot, and returns the latest root.
    pub(super) async fn acquire_lease(
        &mut self,
        claim: Arc<LeaseClaim>,
    ) -> Result<Option<Arc<SignedRoot>>> {
        (self.host.contention, self.host.is_lease_exempt) = (Contention::default(), false);
        let head = self.prepare_session(Event::Prepare(LeasePolicy::Acquire(claim))).await?;
        self.wait_until_committed(head.as_ref()).await?;
        Ok(head)
    }

    /// Proposes `write` under the session, and returns the root of its version, which may be a
    /// rival's and may not be committed yet. An error leaves the outcome unknown.
    pub(super) async fn decide_version(
        &mut self,
        write: Arc<Write>,
        records: Records,
        precondition: Option<VersionPrecondition>,
    ) -> Result<Arc<SignedRoot>, Unavailable> {
        self.host.precondition =
            precondition.inspect(|precondition| precondition.record_attempt(write.body.write_id));
        let (outcome, mut state) = self.run_operation(Event::Propose(write), records).await;
        let precondition = self.host.precondition.take();
        let Outcome::Decided(root) = outcome else { return Err(state.take_cause()) };
        if let Some(precondition) = precondition {
            precondition.follow_head(Some(&root));
        }
        Ok(root)
    }

    /// Acknowledges `batch` once its version is committed, which the next proposal may do.
    pub(super) fn acknowledge_batch(&mut self, batch: DecidedBatch) {
        let root = batch.root.clone();
        let previous = self.decided_batch.replace(batch);
        assert!(previous.is_none(), "a version was decided before its parent was committed");
        self.send_receipts();
        // The write-back of `root` may have failed while the operation waited for its blocks.
        if self.decided_batch.is_some() && !self.machine.has_undelivered_root() {
            self.apply_event(Event::Commit(root));
        }
    }

    pub(super) fn has_unacknowledged_batch(&self) -> bool {
        self.decided_batch.is_some()
    }

    fn send_receipts(&mut self) {
        let version = self.machine.get_committed_version();
        if let Some(batch) = self.decided_batch.take_if(|batch| batch.root.version <= version) {
            batch.send_outcomes(Ok(()));
        }
    }

    /// Waits until an outcome may be reported from `root`.
    pub(super) async fn wait_until_committed(
        &mut self,
        root: Option<&Arc<SignedRoot>>,
    ) -> Result<(), Unavailable> {
        let Some(root) = root else { return Ok(()) };
        self.apply_event(Event::Commit(root.clone()));
        while self.machine.get_committed_version() < root.version {
            if self.write_back.is_none() {
                return Err(self.operation.take_cause());
            }
            self.process_input().await;
        }
        Ok(())
    }

    /// Awaits `future` between operations, and delivers the last root meanwhile.
    pub(super) async fn run_alongside<T>(&mut self, future: impl Future<Output = T>) -> T {
        let mut future = std::pin::pin!(future);
        match self.deliver_root_until(&mut future).await {
            Some(output) => output,
            None => future.await,
        }
    }

    /// Returns the output of `future`, or `None` if the last root is delivered first.
    pub(super) async fn deliver_root_until<T>(
        &mut self,
        future: impl Future<Output = T>,
    ) -> Option<T> {
        let deliver_root = async {
            self.apply_event(Event::Pause);
            while self.machine.has_undelivered_root() {
                self.process_input().await;
            }
        };
        tokio::select! {
            biased;
            output = future => Some(output),
            () = deliver_root => None,
        }
    }

    /// Pauses after a rival has won a version. It fails if rivals have won for too long.
    pub(super) async fn back_off(&mut self) -> Result<()> {
        self.host.contention.check_duration(&self.host.context)?;
        let deadline = self.compute_deadline();
        let backoff = self.host.contention.start_backoff(&self.host.context, deadline, None);
        self.run_alongside(backoff).await;
        self.host.contention.observe_progress(&self.host.context.remote);
        Ok(())
    }
}
