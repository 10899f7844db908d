//! Authenticates a coordinator's requests, and signs the share's votes once they are durable.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, timeout};
use truckee_format::{Payload, ProposalBody};
use truckee_protocol::machine::Timer;
use truckee_protocol::machine::share::ShareHost;
use truckee_protocol::{
    FileRequest, RecoveryRequest, RecoveryStep, Refusal, Reply, Response, ServerId, ShareSet,
    VotePhase,
};
use truckee_quorum::{Event, RemoteFile, Round};
use truckee_transport::{Caller, Lane};

use crate::Server;
use crate::error::convert_store_error;
use crate::hosted_share::{HostedShare, LockedShare};
use crate::repair::fetch_proposal_blocks;

impl LockedShare<'_> {
    /// Checks the coordinator and every signature in `request`, and records its parent root.
    pub(super) fn authenticate_recovery(
        &mut self,
        caller: &Caller,
        request: &RecoveryRequest,
    ) -> Result<(), Refusal> {
        self.get_machine().check_vote(request.epoch)?;
        self.get_control()
            .placement
            .find_share_index(&ServerId(caller.key))
            .ok_or(Refusal::Forbidden)?;
        self.receive_root(caller, request.parent.as_ref())?;
        self.get_machine().check_recovery(request)?;
        if request.step == RecoveryStep::Promise && !self.is_writer_silent(&request.ballot) {
            return Err(Refusal::Invalid("the proposal's writer is not silent".into()));
        }
        let (roster, file_id) = (self.server.pool.get_roster(), self.hosted.get_file_id());
        let is_authorized = request.step.get_certificate().is_none_or(|(phase, votes)| {
            votes.placement.placement == self.get_control().placement.placement
                && roster.is_valid_certificate(&file_id, phase, votes)
        });
        let has_block_quorum = match &request.step {
            RecoveryStep::AcceptHashes { promises, acceptances } => {
                acceptances.placement == promises.placement
                    && roster.is_valid_block_quorum(&file_id, acceptances)
            }
            _ => true,
        };
        if !is_authorized || !has_block_quorum || !request.ballot.is_valid_for(&file_id) {
            return Err(Refusal::Invalid(
                "the recovery ballot or its certificate has an invalid signature".into(),
            ));
        }
        Ok(())
    }
}

impl Server {
    /// Fails unless over f members hold `body`.
    ///
    /// A new lease holder has ended every proposal that a share reported. Liars may have hidden theirs,
    /// and a body that is staged or has no blocks needs no further holder to be recovered.
    async fn check_honest_holder(
        &self,
        hosted: &Arc<HostedShare>,
        body: &ProposalBody,
    ) -> Result<(), Refusal> {
        let placement = hosted.lock(self).get_control().placement.clone();
        let remote = RemoteFile::new(self.pool.clone(), self.entropy.clone(), placement.clone());
        let deadline = Instant::now() + Timer::PeerStraggler.get_duration(Duration::ZERO, 0);
        let mut round =
            Round::new(&remote, Lane::Interactive, deadline).with_single_attempt(&placement);
        round.send_to_shares(placement.get_all_shares(), &FileRequest::Inspect);
        let mut holders = ShareSet::default();
        while holders.count_shares() <= placement.encoding.tolerated_liars() {
            match round.receive_event(None).await {
                Event::Reply(index, Reply::PeerShare { report, .. })
                    if report.acceptor.holds_body(body) =>
                {
                    holders.insert(index)
                }
                Event::Ended | Event::Moved => return Err(Refusal::Behind),
                _ => {}
            }
        }
        Ok(())
    }

    /// Casts the vote of an authenticated `request`, after fetching any blocks that it needs.
    pub(super) async fn vote_in_recovery(
        &self,
        hosted: &Arc<HostedShare>,
        request: RecoveryRequest,
    ) -> Response {
        // Votes queue behind a fetch, so that concurrent coordinators share it.
        let lock_timeout = Timer::RecoveryRound.get_duration(Duration::ZERO, 0);
        let vote_lock = timeout(lock_timeout, hosted.recovery_vote_lock.lock()).await;
        let _vote_guard = vote_lock
            .map_err(|_| Refusal::Overloaded("one recovery vote for a share at a time".into()))?;
        let origin = &request.ballot.origin;
        // An exclusive holder's ballot remains after its lease has expired on this share.
        let is_preempted = request.ballot.promised.content > origin.ballot.content;
        let may_pass_lease = request.build_vote().phase == VotePhase::Accept
            && (is_preempted || self.leases.excludes_ballot(hosted.get_file_id(), &origin.ballot))
            && !hosted.lock(self).build_acceptor_report().holds_body(&origin.body);
        let checks_holders =
            may_pass_lease || hosted.lock(self).get_machine().adds_stale_holder(&request);
        if checks_holders {
            Box::pin(self.check_honest_holder(hosted, &origin.body)).await?;
        }
        let get_free_bytes = || self.get_status().free_bytes;
        let (needs_blocks, is_full) = {
            let mut share = hosted.lock(self);
            share.get_machine().check_recovery(&request)?;
            let report = share.build_acceptor_report();
            let needs_blocks = request.build_vote().phase == VotePhase::Accept
                && !origin.body.discards_contents()
                && !report.holds_blocks(&origin.body);
            let is_full = report.is_catch_up_blocked
                || share
                    .state
                    .space_refusals
                    .has_refused_proposal(origin.body.write_id, get_free_bytes);
            if needs_blocks && !is_full {
                share.get_acceptor().check_parent(&origin.body)?;
            }
            (needs_blocks, is_full)
        };
        let cast_vote = |payload: Option<&Payload>| {
            let mut share = hosted.lock(self);
            // A snapshot may have arrived during the fetch.
            if !checks_holders && share.get_machine().adds_stale_holder(&request) {
                return Err(Refusal::Behind);
            }
            let vote = share.get_machine().vote_in_recovery(&request, payload)?;
            Ok((vote, share.store.get_log_position()))
        };
        let (vote, position) = if !needs_blocks {
            cast_vote(Some(&Payload::default()))?
        } else if is_full {
            cast_vote(None)?
        } else {
            match fetch_proposal_blocks(self, hosted, origin, |payload| cast_vote(Some(payload)))
                .await
            {
                Err(Refusal::DiskFull) => {
                    hosted.lock(self).state.space_refusals.proposal =
                        Some((origin.body.write_id, Instant::now(), get_free_bytes()));
                    cast_vote(None)?
                }
                result => result?,
            }
        };
        self.store.wait_until_durable(position).await.map_err(convert_store_error)?;
        Ok(Reply::Vote(self.key.sign_record(vote).signature))
    }
}
