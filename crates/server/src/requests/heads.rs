//! Answers a reader's question for the latest version.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::timeout;
use truckee_format::{SegmentRange, Version};
use truckee_protocol::machine::Timer;
use truckee_protocol::machine::share::{ReadAccess, ShareHost};
use truckee_protocol::{Epoch, HeadReply, HeadRequest, Refusal, Reply, Response, get_root_version};

use super::{Answer, Answered, DelayedRequest};
use crate::Server;
use crate::hosted_share::{HostedShare, LockedShare};

/// A `ReadLatest` that arrived while the share held a fast proposal.
pub(super) struct DelayedRead {
    epoch: Epoch,
    known_version: Version,
    range: Option<SegmentRange>,
    pending_version: Version,
    /// The number of recovery attempts that had started by then.
    attempt_count: u64,
}

impl LockedShare<'_> {
    pub(super) fn answer_head_request(&mut self, request: HeadRequest) -> Answered {
        if request.awaited_version <= Some(get_root_version(self.store.get_latest_root())) {
            return self.read_head(&request);
        }
        self.get_machine().check_vote(request.epoch)?;
        self.request_recovery(true);
        Ok(self.delay_request(DelayedRequest::Head(request)))
    }

    /// The pending proposal may be acknowledged, and this reply cannot show it.
    pub(super) fn answer_latest_request(
        &mut self,
        epoch: Epoch,
        known_version: Version,
        range: Option<SegmentRange>,
    ) -> Answered {
        let Some(pending_version) = self.get_pending_proposal().map(|pending| pending.body.version)
        else {
            return self.read_latest(epoch, known_version, range);
        };
        self.get_machine().check_vote(epoch)?;
        self.request_recovery(false);
        let attempt_count = self.state.recovery.attempt_count;
        let read = DelayedRead { epoch, known_version, range, pending_version, attempt_count };
        Ok(self.delay_request(DelayedRequest::Latest(read)))
    }

    /// Needs no sync: a root or a proposal that a crash takes back is still authentic evidence.
    fn read_head(&mut self, request: &HeadRequest) -> Answered {
        let access = self.get_machine().check_read(request.epoch)?;
        if self.is_behind() {
            self.start_repair();
        }
        let mut read = self.start_applied_read(request.range);
        read.iter_mut().for_each(|read| read.omits_proof = request.omits_proof);
        let mut report = self.build_acceptor_report();
        let version = get_root_version(report.latest_root.as_ref());
        report.promised = None;
        report.latest_root.take_if(|_| version <= request.known_version);
        let store = &self.server.store;
        report.fast_votes.acceptance.take_if(|_| !store.is_durable(self.store.get_log_position()));
        let is_root_durable =
            access == ReadAccess::Full && store.is_durable(self.store.get_root_log_position());
        let head = HeadReply { version, is_root_durable, report, data: None };
        Ok(Answer { read, ..Reply::Head(Box::new(head)).into() })
    }
}

impl Server {
    /// Waits until `is_ready` holds for the share or `timer` expires, and returns whether it holds.
    async fn wait_for_head(
        &self,
        hosted: &Arc<HostedShare>,
        timer: Timer,
        is_ready: impl Fn(&LockedShare) -> bool,
    ) -> bool {
        let wait = async {
            loop {
                let head_change = hosted.head_change.notified();
                if is_ready(&hosted.lock(self)) {
                    return;
                }
                head_change.await;
            }
        };
        timeout(timer.get_duration(Duration::ZERO, 0), wait).await.is_ok()
    }

    /// Answers once the share has a root of the awaited version, has moved, or the wait has timed out.
    pub(super) async fn read_awaited_head(
        &self,
        hosted: &Arc<HostedShare>,
        request: HeadRequest,
    ) -> Response {
        let is_ready = |share: &LockedShare| {
            Some(get_root_version(share.store.get_latest_root())) >= request.awaited_version
                || share.get_control().placement.epoch != request.epoch
        };
        self.wait_for_head(hosted, Timer::RootWait, is_ready).await;
        let answer = hosted.lock(self).read_head(&request)?;
        self.wait_for_durable_reply(answer).await
    }

    /// Answers a reader that sees only roots, once the proposal that was pending at its arrival has a
    /// root, or a recovery attempt that started later has excluded it.
    pub(super) async fn read_delayed_latest(
        &self,
        hosted: &Arc<HostedShare>,
        read: DelayedRead,
    ) -> Response {
        let is_ready = |share: &LockedShare| {
            get_root_version(share.store.get_latest_root()) >= read.pending_version
                || share.state.recovery.excluding_attempt > read.attempt_count
                || share.get_control().placement.epoch != read.epoch
        };
        if !self.wait_for_head(hosted, Timer::RootOnlyRead, is_ready).await {
            return Err(Refusal::Syncing);
        }
        let answer = hosted.lock(self).read_latest(read.epoch, read.known_version, read.range)?;
        self.wait_for_durable_reply(answer).await
    }
}
