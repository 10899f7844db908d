//! Sends a batch to the directory's committer, and decides the requests of other clients as the committer.
//!
//! Any writer may decide any request, because its version is conditional and stores a receipt. So two
//! committers, or a server that lies about them, cost only time.

use std::sync::{Arc, Weak};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};
use truckee_client::relay::{MAX_RELAYED_BYTES, NoticeSubscription, RelayEvent, Submission};
use truckee_client::{BootTime, Client, FileId, Version};
use truckee_format::ShareIndex;

use super::PageStore;
use super::batch::{BatchPlan, ChangeKind, QueuedChange};
use super::change_set::ChangeSet;
use super::receipts::{ChangeRequest, REQUEST_LIFETIME, RequestId, Verdict};
use super::relay::RelayState;
use crate::backoff::{Backoff, STARVATION_DURATION};
use crate::pending_change::UndecidedChange;
use crate::{Error, Result};

/// How long a submitter waits for an answer, before it also tries the next server.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(300);
/// How long a submitter waits before it commits its request itself. With the client's default timeout,
/// an outage is still reported within 10 s.
const SUBMISSION_TIMEOUT: Duration = Duration::from_secs(2);

/// The result of an attempt to decide a request.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) enum Answer {
    /// The verdict is part of this version.
    Decided(Verdict, Version),
    /// Another client has won the version.
    Conflict,
    /// The committer has failed for another reason.
    Failed,
}

/// The plaintext of a relayed message.
#[derive(BorshSerialize, BorshDeserialize)]
enum Message {
    Request(Arc<ChangeRequest>),
    Answer(RequestId, Answer),
}

pub(super) struct SealedRequest {
    request: Arc<ChangeRequest>,
    message: Vec<u8>,
}

/// Passes the relay events of `file_id` to `store`, which has `relay`.
pub(super) fn subscribe_store(
    client: &Client,
    file_id: FileId,
    store: Weak<PageStore>,
    relay: Arc<RelayState>,
) -> NoticeSubscription {
    // The callback must not end a subscription, so only a task may drop a reference to the store.
    client.subscribe_relay(file_id, move |event| match event {
        RelayEvent::HasCommitter => relay.record_other_committer(),
        RelayEvent::Submitted(submission) => {
            drop(store.upgrade().map(|store| tokio::spawn(store.serve_submission(submission))))
        }
        RelayEvent::Answered(share, message) => {
            drop(store.upgrade().map(|store| tokio::spawn(store.receive_answer(share, message))))
        }
    })
}

impl PageStore {
    fn unseal_message(&self, message: &[u8]) -> Option<Message> {
        self.relay_sealer.as_ref()?.unseal_value(message).ok()
    }

    async fn receive_answer(self: Arc<Self>, relay: ShareIndex, message: Vec<u8>) {
        if let Some(Message::Answer(id, answer)) = self.unseal_message(&message) {
            self.relay.deliver_answer(relay, id, answer);
        }
    }

    async fn serve_submission(self: Arc<Self>, submission: Submission) {
        let (Some(Message::Request(request)), Some(sealer)) =
            (self.unseal_message(&submission.message), &self.relay_sealer)
        else {
            return;
        };
        self.relay.record_writer(Some(submission.sender));
        let answer = self.commit_request(request.clone()).await.unwrap_or(Answer::Failed);
        self.file
            .answer_submission(submission, sealer.seal_value(&Message::Answer(request.id, answer)));
    }

    /// Decides `request` in this client's next version.
    async fn commit_request(self: &Arc<Self>, request: Arc<ChangeRequest>) -> Result<Answer> {
        let kind = ChangeKind::Submitted { key_count: request.change_set.count_keys() };
        let clock = self.clock.clone();
        match self
            .queue_change(move |tree| tree.decide_request(&request, clock.read_both_clocks()), kind)
            .await
        {
            Ok(verdict) => Ok(Answer::Decided(verdict, self.get_newest_version())),
            Err(Error::Contended { .. }) => Ok(Answer::Conflict),
            Err(error) => Err(error),
        }
    }

    /// Returns `None` if the request is too large to relay, or the grid's time is unknown.
    pub(super) fn seal_request(
        &self,
        base_version: Version,
        change_set: ChangeSet,
        expiry_time: Option<BootTime>,
    ) -> Option<SealedRequest> {
        let id = RequestId::from_le_bytes(self.entropy.generate_bytes());
        let (grid_time, boot_time) = self.clock.read_both_clocks()?;
        let lifetime = expiry_time.map_or(Duration::MAX, |time| time.get_duration_since(boot_time));
        let deadline_ms = (grid_time + lifetime.min(REQUEST_LIFETIME)).as_millis();
        let request = Arc::new(ChangeRequest { id, base_version, deadline_ms, change_set });
        let message = self.relay_sealer.as_ref()?.seal_value(&Message::Request(request.clone()));
        (message.len() <= MAX_RELAYED_BYTES).then_some(SealedRequest { request, message })
    }

    /// Has `sealed` decided. Then it sends `batch` the results of `plan`, or queues it again.
    pub(super) async fn forward_batch(
        self: Arc<Self>,
        mut batch: Vec<QueuedChange>,
        plan: BatchPlan,
        sealed: SealedRequest,
    ) {
        let result = self.obtain_verdict(&sealed).await;
        self.relay.remove_waiter(sealed.request.id);
        let error = match result {
            Ok(Verdict::Applied) => return plan.send_results(batch, &Ok(())),
            Ok(Verdict::Rejected) => {
                // Nearer clients may keep changing its keys. A direct change can reserve a turn.
                for change in
                    batch.iter_mut().filter(|it| it.arrival_time.elapsed() >= STARVATION_DURATION)
                {
                    change.kind = ChangeKind::Direct;
                }
                return self.requeue_changes(batch);
            }
            Ok(Verdict::Expired) => Error::Contended { attempt_count: 1 },
            Err(error) => error,
        };
        // Another client may have applied the request, or may still.
        let ChangeRequest { id, base_version, .. } = *sealed.request;
        let change = UndecidedChange::Request { id, base_version };
        plan.send_results(batch, &Err(change.build_error(&self.file, &self.entropy, error)));
    }

    /// Returns whether the request `id` is applied, after rejecting it if it has no verdict.
    pub(crate) async fn resolve_request(
        self: &Arc<Self>,
        id: RequestId,
        base_version: Version,
    ) -> Result<bool> {
        let change_set = ChangeSet::default();
        let request = Arc::new(ChangeRequest { id, base_version, deadline_ms: 0, change_set });
        let mut backoff = Backoff::new(&self.entropy);
        loop {
            match self.commit_request(request.clone()).await? {
                Answer::Decided(Verdict::Expired, _) => return Err(Error::OutcomeUnknown),
                Answer::Decided(verdict, _) => return Ok(verdict == Verdict::Applied),
                Answer::Conflict | Answer::Failed => backoff.wait_for_retry().await?,
            }
            self.reserve_turn_if_starving(&backoff).await?;
        }
    }

    async fn obtain_verdict(self: &Arc<Self>, sealed: &SealedRequest) -> Result<Verdict> {
        let (mut answers, mut first_share) = self.relay.add_waiter(sealed.request.id);
        let mut backoff = Backoff::new(&self.entropy);
        loop {
            let answer = match self.submit_request(sealed, &mut answers, first_share).await {
                Answer::Failed => {
                    self.reserve_turn_if_starving(&backoff).await?;
                    self.commit_request(sealed.request.clone()).await?
                }
                answer => answer,
            };
            if let Answer::Decided(verdict, _) = answer {
                return Ok(verdict);
            }
            // A lying server may elect every client.
            first_share = (self.file.choose_relay(first_share).as_usize())
                + usize::from(backoff.has_retried());
            backoff.wait_for_retry().await?;
        }
    }

    /// Submits `sealed` through one server after another, from that of `first_share` on. Returns
    /// [`Answer::Failed`] if this client must commit it: it is elected, or no committer has answered.
    async fn submit_request(
        &self,
        sealed: &SealedRequest,
        answers: &mut watch::Receiver<Answer>,
        first_share: usize,
    ) -> Answer {
        let deadline = Instant::now() + SUBMISSION_TIMEOUT;
        let mut relay = self.file.choose_relay(first_share);
        for _ in 0..self.file.get_encoding().total_shares() {
            let attempt_deadline = deadline.min(Instant::now() + ANSWER_TIMEOUT);
            match timeout_at(attempt_deadline, self.submit_through(relay, sealed, answers)).await {
                Ok(Some(answer)) => return answer,
                Err(_) if attempt_deadline == deadline => break,
                Ok(None) | Err(_) => {}
            }
            relay = self.file.choose_relay(relay.as_usize() + 1);
        }
        Answer::Failed
    }

    /// Returns `None` if the request to the server of `relay` fails.
    async fn submit_through(
        &self,
        relay: ShareIndex,
        sealed: &SealedRequest,
        answers: &mut watch::Receiver<Answer>,
    ) -> Option<Answer> {
        // An answer to an earlier submission also ends the wait for this server.
        tokio::select! {
            biased;
            _ = answers.changed() => Some(*answers.borrow_and_update()),
            reply @ (None | Some(true)) = self.file.submit_message(relay, sealed.message.clone()) => reply.map(|_| Answer::Failed),
        }
    }
}
