//! Acquires a shared lease, by carrying out the steps of a [`FenceMachine`].

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use truckee_format::{SignedBallot, SignedProposal, SignedRoot};
use truckee_protocol::machine::lease::{
    FenceEvent, FenceMachine, FenceStep, GrantVerifier, LeaseRound, LeaseTerms, RenewalVerdict,
};
use truckee_protocol::{
    FileRequest, HeadRequest, LeaseMode, LeaseRefusals, LeaseRequest, Placement, Refusal, ShareSet,
};
use truckee_quorum::{Failure, RemoteFile, Unavailable};

use super::Acquisition;
use super::requests::run_judged_round;
use super::session::SessionDriver;
use crate::{Edit, Error, File, Result};

/// How long one attempt to give a proposal a root may take.
const RECOVERY_TIMEOUT: Duration = Duration::from_millis(2500);
/// How long a repeated request waits for the shares whose fence it needs.
const STRAGGLER_TIMEOUT: Duration = Duration::from_millis(500);
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(5);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(200);

/// Reports that fewer than R shares of `round` have fenced the latest version.
pub(super) fn build_fence_error(round: &LeaseRound) -> Error {
    let placement = round.get_placement();
    let usable_count = round.count_lower_fences();
    let failure = ("a member".into(), Failure::Refused(Refusal::Behind));
    Error::Unavailable(Unavailable {
        operation: "excluding an unfinished write from the shared lease",
        needed_count: placement.quorums.read.into(),
        usable_count,
        failures: vec![failure; placement.members.len() - usable_count],
    })
}

/// The rounds of one acquisition.
struct SharedRequest<'a> {
    file: &'a File,
    driver: &'a SessionDriver,
    ticket: u64,
    refusals: &'a mut LeaseRefusals,
    machine: FenceMachine,
}

struct FileVerifier<'a>(&'a RemoteFile);

impl GrantVerifier for FileVerifier<'_> {
    fn is_valid_proposal(&self, proposal: &Arc<SignedProposal>) -> bool {
        self.0.authenticate_proposal(proposal)
    }

    fn is_valid_ballot(&self, ballot: &SignedBallot) -> bool {
        self.0.is_valid_ballot(ballot)
    }
}

impl SharedRequest<'_> {
    async fn run_round(
        &mut self,
        request: LeaseRequest,
        straggler_timeout: Duration,
    ) -> Result<LeaseRound> {
        let (shared, key) = (&self.file.shared, self.driver.get_key());
        let judge_reply = |_: &_| RenewalVerdict::Unused;
        let (round, result) = Box::pin(run_judged_round(
            shared,
            request,
            key.as_ref(),
            straggler_timeout,
            judge_reply,
        ))
        .await;
        *self.refusals = round.get_refusals().clone();
        result.map(|()| round)
    }

    fn deliver_event(&mut self, event: FenceEvent) -> FenceStep {
        self.machine.handle_event(event, &FileVerifier(&self.file.shared.remote))
    }

    /// Carries out `step` and its successors while they ask for grants. Returns the next step, and the terms
    /// of the last grant if there was one.
    async fn request_grants(
        &mut self,
        mut step: FenceStep,
    ) -> Result<(FenceStep, Option<LeaseTerms>)> {
        let mut last_terms = None;
        while let FenceStep::RequestGrant { fence_version, awaits_stragglers } = step {
            let terms =
                LeaseTerms { fence_version, ..self.driver.begin_acquisition(LeaseMode::Shared) };
            let request = LeaseRequest::Acquire(self.driver.build_claim(&terms, self.ticket)?);
            let straggler_timeout =
                if awaits_stragglers { STRAGGLER_TIMEOUT } else { Duration::ZERO };
            let grants = self.run_round(request, straggler_timeout).await?;
            (step, last_terms) = (self.deliver_event(FenceEvent::Replies(grants)), Some(terms));
        }
        Ok((step, last_terms))
    }
}

impl File {
    pub(super) async fn request_shared_lease(
        &self,
        driver: &SessionDriver,
        ticket: u64,
        refusals: &mut LeaseRefusals,
    ) -> Result<Acquisition> {
        let (machine, step) = FenceMachine::start();
        let mut request = SharedRequest { file: self, driver, ticket, refusals, machine };
        // The step after the first grants is a read, which runs beside them.
        let ((_, terms), mut root) =
            tokio::try_join!(biased; request.request_grants(step), self.fetch_latest_root())?;
        let (mut terms, deadline) =
            (terms.expect("the first step is a grant"), self.get_deadline());
        let build_root_event = |root: &SignedRoot| FenceEvent::Root {
            version: root.version,
            is_past_deadline: self.shared.remote.get_pool().is_past_deadline(deadline),
        };
        let mut event = build_root_event(&root);
        loop {
            let step = request.deliver_event(event);
            let (step, new_terms) = request.request_grants(step).await?;
            terms = new_terms.unwrap_or(terms);
            event = match step {
                FenceStep::RequestGrant { .. } => {
                    unreachable!("`request_grants` carries out this step")
                }
                FenceStep::ReadRoot => {
                    root = self.fetch_latest_root().await?;
                    build_root_event(&root)
                }
                FenceStep::CloseVersion { holders, has_write_quorum } => {
                    let placement = request.machine.get_grants().get_placement();
                    root =
                        self.close_open_version(placement, holders, has_write_quorum, root).await?;
                    build_root_event(&root)
                }
                FenceStep::ExtendGrant => {
                    let extension = LeaseRequest::Extend {
                        claim: driver.build_claim(&terms, ticket)?,
                        grant_count: 0,
                    };
                    FenceEvent::Replies(request.run_round(extension, Duration::ZERO).await?)
                }
                FenceStep::Pause => {
                    sleep(MAX_POLL_INTERVAL).await;
                    FenceEvent::Resumed
                }
                FenceStep::RecordSharedUse(ballot)
                    if !self.shared.identity.holds_version_fence() =>
                {
                    let client_id = self.shared.identity.get_client_id();
                    let record = LeaseRequest::RecordSharedUse { client_id, ballot };
                    FenceEvent::Replies(request.run_round(record, Duration::ZERO).await?)
                }
                // A version fence ends no exclusive lease.
                FenceStep::RecordSharedUse(_) | FenceStep::Succeed => {
                    let terms = LeaseTerms { fence_version: root.version, ..terms };
                    return Ok(Acquisition {
                        root,
                        terms,
                        rivals: request.machine.get_grants().list_rivals(),
                    });
                }
                FenceStep::Fail => return Err(build_fence_error(request.machine.get_grants())),
            };
        }
    }

    /// Tries to give the version after `parent` a root, and returns the latest root. A holder of the key
    /// finishes the proposal of `holders` or replaces it. Any other asks them to recover it, and so does a
    /// version fence.
    async fn close_open_version(
        &self,
        placement: &Placement,
        holders: ShareSet,
        has_write_quorum: bool,
        parent: Arc<SignedRoot>,
    ) -> Result<Arc<SignedRoot>> {
        if self.get_write_key().is_ok()
            && has_write_quorum
            && !self.shared.identity.holds_version_fence()
        {
            let edit = Edit::new().if_version(parent.version).ignore_leases();
            let writer = self.get_writer()?;
            // Whatever its outcome, the next round shows whether the lease is safe.
            _ = timeout(RECOVERY_TIMEOUT, writer.commit_edit(edit, self.precondition.clone()))
                .await;
            return self.fetch_latest_root().await;
        }
        let deadline = Instant::now() + RECOVERY_TIMEOUT;
        let request = FileRequest::ReadHead(HeadRequest {
            epoch: placement.epoch,
            known_version: parent.version,
            awaited_version: Some(parent.version.get_next()),
            ..HeadRequest::default()
        });
        let mut poll_interval = MIN_POLL_INTERVAL;
        while !self.shared.remote.get_pool().is_past_deadline(deadline) {
            self.shared.remote.notify_shares(placement, holders, &request);
            sleep(poll_interval).await;
            let root = self.fetch_latest_root().await?;
            if root.version > parent.version {
                return Ok(root);
            }
            poll_interval = MAX_POLL_INTERVAL.min(2 * poll_interval);
        }
        Ok(parent)
    }
}
