//! Acquires a shared lease, under which no earlier proposal may change the contents.
//!
//! A read only shows that a proposal is not decided yet. So each share that grants the lease accepts no
//! change after its fence version, and the holder needs R fences that are not above the latest root.
//! X of them must be on shares without a change, and the others on shares that have confirmed none.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use truckee_format::{SignedRoot, Version};
use truckee_protocol::machine::lease::{LeaseRound, LeaseTerms, RenewalVerdict};
use truckee_protocol::{
    FileRequest, HeadRequest, LeaseMode, LeaseRefusals, LeaseRequest, Refusal, ShareSet,
};
use truckee_quorum::{Failure, Unavailable};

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

    /// Asks for fences at `fence_version`. A share that knows a later change answers with its version.
    async fn request_grant(
        &mut self,
        fence_version: Version,
        straggler_timeout: Duration,
    ) -> Result<(LeaseTerms, LeaseRound)> {
        let terms =
            LeaseTerms { fence_version, ..self.driver.begin_acquisition(LeaseMode::Shared) };
        let request = LeaseRequest::Acquire(self.driver.build_claim(&terms, self.ticket)?);
        Ok((terms, self.run_round(request, straggler_timeout).await?))
    }

    /// Asks for the first grant, and raises the fences that would block a proposal which may be decided.
    async fn request_first_grant(&mut self) -> Result<(LeaseTerms, LeaseRound)> {
        let (terms, round) = self.request_grant(Version(0), Duration::ZERO).await?;
        let version = round.get_fence_version();
        if round.count_lower_fences() == 0 || self.file.select_holders(&round, version).0.is_empty()
        {
            return Ok((terms, round));
        }
        self.request_grant(version, Duration::ZERO).await
    }
}

impl File {
    pub(super) async fn request_shared_lease(
        &self,
        driver: &SessionDriver,
        ticket: u64,
        refusals: &mut LeaseRefusals,
    ) -> Result<Acquisition> {
        let mut request = SharedRequest { file: self, driver, ticket, refusals };
        let ((mut terms, mut round), mut root) =
            tokio::try_join!(biased; request.request_first_grant(), self.fetch_latest_root())?;
        let deadline = self.get_deadline();
        // A sync could spread such a proposal until no read excludes it, and its fences would block reads.
        let open_version = root.version.get_next();
        let (holders, is_fast) = self.select_holders(&round, open_version);
        if is_fast
            && holders.count_shares() > self.get_encoding().tolerated_liars()
            && round.get_placement().quorums.is_write_quorum(round.get_answered_shares())
            && round.get_fence_version() < open_version
        {
            (terms, round) = request.request_grant(open_version, STRAGGLER_TIMEOUT).await?;
        }
        // The previous holder may have committed between the read and the grant.
        while root.version < round.get_fence_version() {
            root = self.fetch_latest_root().await?;
            if root.version >= round.get_fence_version() {
                break;
            }
            if self.shared.remote.get_pool().is_past_deadline(deadline) {
                return Err(build_fence_error(&round));
            }
            let open_version = root.version.get_next();
            let (holders, _) = self.select_holders(&round, open_version);
            if !holders.is_empty() {
                if terms.fence_version < open_version && round.count_lower_fences() > 0 {
                    (terms, round) = request.request_grant(open_version, Duration::ZERO).await?;
                }
                root = self.close_open_version(&round, holders, root).await?;
                if root.version >= open_version {
                    continue;
                }
            }
            (terms, round) = request.request_grant(root.version, STRAGGLER_TIMEOUT).await?;
            if root.version < round.get_fence_version() && round.excludes_fast_quorum(root.version)
            {
                // An extension lowers the fences of the proposal's holders, which then confirm nothing.
                let claim = driver.build_claim(&terms, ticket)?;
                let extension = LeaseRequest::Extend { claim, grant_count: 0 };
                let replies = request.run_round(extension, Duration::ZERO).await?;
                if replies.get_fence_version() <= root.version {
                    break;
                }
            }
            if root.version < round.get_fence_version() {
                sleep(MAX_POLL_INTERVAL).await;
            }
        }
        let remote = &self.shared.remote;
        if let Some(ballot) = round.find_unrecorded_rival(|it| remote.is_valid_ballot(it)).cloned()
        {
            let client_id = self.shared.identity.get_client_id();
            request
                .run_round(LeaseRequest::RecordSharedUse { client_id, ballot }, Duration::ZERO)
                .await?;
        }
        let terms = LeaseTerms { fence_version: root.version, ..terms };
        Ok(Acquisition { root, terms, rivals: round.list_rivals() })
    }

    /// Returns the shares of `round` that hold a change for `version`, and whether one of those is fast.
    fn select_holders(&self, round: &LeaseRound, version: Version) -> (ShareSet, bool) {
        let proposals: Vec<_> = (round.list_open_proposals(version))
            .filter(|(_, proposal)| self.shared.remote.authenticate_proposal(proposal))
            .collect();
        let is_fast = proposals.iter().any(|(_, proposal)| proposal.body.is_fast());
        (proposals.iter().map(|(index, _)| *index).collect(), is_fast)
    }

    /// Tries to give the version after `parent` a root, and returns the latest root. A holder of the key
    /// finishes the proposal of `holders` or replaces it. Any other asks them to recover it.
    async fn close_open_version(
        &self,
        round: &LeaseRound,
        holders: ShareSet,
        parent: Arc<SignedRoot>,
    ) -> Result<Arc<SignedRoot>> {
        let placement = round.get_placement();
        if self.get_write_key().is_ok()
            && placement.quorums.is_write_quorum(round.get_answered_shares())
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
