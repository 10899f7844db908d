//! Authenticates a coordinator's requests, and signs the share's votes once they are durable.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::timeout;
use truckee_format::Payload;
use truckee_protocol::machine::Timer;
use truckee_protocol::machine::share::ShareHost;
use truckee_protocol::{RecoveryRequest, RecoveryStep, Refusal, Reply, Response, ServerId};
use truckee_transport::Caller;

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
        if !is_authorized || !request.ballot.is_valid_for(&file_id) {
            return Err(Refusal::Invalid(
                "the recovery ballot or its certificate has an invalid signature".into(),
            ));
        }
        Ok(())
    }
}

impl Server {
    /// Casts the vote of an authenticated `request`, after fetching any blocks that it needs.
    pub(super) async fn vote_in_recovery(
        &self,
        hosted: &Arc<HostedShare>,
        request: RecoveryRequest,
    ) -> Response {
        // Votes queue behind a fetch, so that concurrent coordinators share it.
        let lock_timeout = Timer::RecoveryRound.get_duration(Duration::ZERO, 0);
        let vote_lock = timeout(lock_timeout, hosted.recovery_vote_lock.lock()).await;
        let _vote_guard = vote_lock.map_err(|_| Refusal::Overloaded)?;
        let origin = &request.ballot.origin;
        let needs_blocks = {
            let mut share = hosted.lock(self);
            share.get_machine().check_recovery(&request)?;
            let needs_blocks = matches!(request.step, RecoveryStep::Accept(_))
                && share.store.get_accepted().is_none_or(|held| held.body != origin.body);
            if needs_blocks {
                share.get_acceptor().check_parent(&origin.body)?;
            }
            needs_blocks
        };
        let cast_vote = |payload: &Payload| {
            let mut share = hosted.lock(self);
            let vote = share.get_machine().vote_in_recovery(&request, payload)?;
            Ok((vote, share.store.get_log_position()))
        };
        let (vote, position) = if needs_blocks {
            fetch_proposal_blocks(self, hosted, origin, cast_vote).await?
        } else {
            cast_vote(&Payload::default())?
        };
        self.store.wait_until_durable(position).await.map_err(convert_store_error)?;
        Ok(Reply::Vote(self.key.sign_record(vote).signature))
    }
}
