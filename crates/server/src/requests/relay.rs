//! Passes messages between a file's writers and its committer.

use std::num::NonZeroUsize;

use lru::LruCache;
use tokio::time::Instant;
use truckee_protocol::{
    COMMITTER_TERM, ConnectionId, MAX_RELAYED_BYTES, Notice, Refusal, RelayNotice, RelayRequest,
    Reply,
};
use truckee_transport::Caller;

use super::Answered;
use crate::hosted_share::LockedShare;

/// The most recent submitters of one file that can get answers.
const MAX_SUBMITTER_COUNT: NonZeroUsize = NonZeroUsize::new(4096).unwrap();

/// A connection, and when its term began.
type Term = (ConnectionId, Instant);

#[derive(Default)]
pub(crate) struct RelayState {
    committer: Option<Term>,
    last_proposer: Option<Term>,
    submitters: Option<Box<LruCache<ConnectionId, ()>>>,
}

impl RelayState {
    pub(super) fn record_proposer(&mut self, caller: &Caller) {
        self.last_proposer = Some((caller.connection_id, Instant::now()));
    }
}

impl LockedShare<'_> {
    fn is_live(&self, (connection_id, start_time): &Term) -> bool {
        start_time.elapsed() < COMMITTER_TERM
            && self.server.leases.notices.is_connected(*connection_id)
    }

    fn find_committer(&self) -> Option<ConnectionId> {
        self.state.relay.committer.filter(|term| self.is_live(term)).map(|term| term.0)
    }

    fn send_relay_notice(&self, recipient: ConnectionId, notice: RelayNotice) {
        let file_id = self.hosted.get_file_id();
        self.server.leases.notices.send_notice(recipient, file_id, Notice::Relay(notice));
    }

    /// Tells a reader that another client is the committer, so that its next change preempts no ballot.
    pub(super) fn report_committer(&self, caller: &Caller) {
        if self.find_committer().is_some_and(|committer| committer != caller.connection_id) {
            self.send_relay_notice(caller.connection_id, RelayNotice::HasCommitter);
        }
    }

    /// Prefers a recent proposer to `submitter`, which may lose every race against it. One that has let
    /// its term end is not elected again.
    fn elect_committer(&mut self, submitter: ConnectionId) -> ConnectionId {
        let former = self.state.relay.committer.map(|term| term.0);
        let proposer = self
            .state
            .relay
            .last_proposer
            .filter(|term| self.is_live(term) && Some(term.0) != former);
        self.state.relay.committer.insert(proposer.unwrap_or((submitter, Instant::now()))).0
    }

    pub(super) fn answer_relay_request(
        &mut self,
        caller: &Caller,
        request: RelayRequest,
    ) -> Answered {
        let (sender, share_index) =
            (caller.connection_id, self.hosted.store_share.get_share_index());
        match request {
            RelayRequest::Submit(message) | RelayRequest::Answer(_, message)
                if message.len() > MAX_RELAYED_BYTES =>
            {
                return Err(Refusal::Invalid(format!(
                    "a relayed message exceeds {MAX_RELAYED_BYTES} bytes"
                )));
            }
            RelayRequest::Submit(message) => {
                let committer =
                    self.find_committer().unwrap_or_else(|| self.elect_committer(sender));
                let submitters = &mut self.state.relay.submitters;
                submitters
                    .get_or_insert_with(|| LruCache::sparse(MAX_SUBMITTER_COUNT).into())
                    .put(sender, ());
                if committer != sender {
                    self.send_relay_notice(
                        committer,
                        RelayNotice::Submitted(share_index, sender, message),
                    );
                }
                return Ok(Reply::Submitted { is_committer: committer == sender }.into());
            }
            // A writer must not fill the notice queues of other files' clients.
            RelayRequest::Answer(recipient, message) => {
                if self.state.relay.submitters.as_ref().is_some_and(|it| it.contains(&recipient)) {
                    self.send_relay_notice(recipient, RelayNotice::Answered(share_index, message));
                }
            }
            RelayRequest::Announce => self.state.relay.committer = Some((sender, Instant::now())),
        }
        Ok(Reply::Done.into())
    }
}
