//! Answers a reader's question for the latest version.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, timeout};
use truckee_format::RangeData;
use truckee_protocol::machine::Timer;
use truckee_protocol::machine::share::{ReadAccess, ShareHost};
use truckee_protocol::{
    FenceCertificate, HeadReply, HeadRequest, Refusal, Reply, Response, SnapshotAccess,
    get_root_version,
};
use truckee_transport::Caller;

use super::{Answer, Answered, DelayedRequest};
use crate::Server;
use crate::hosted_share::{HostedShare, LockedShare};

impl LockedShare<'_> {
    pub(super) fn answer_head_request(
        &mut self,
        caller: &Caller,
        request: HeadRequest,
    ) -> Answered {
        if let Some(pending) = self.get_pending_proposal().filter(|_| request.awaits_pending_root) {
            let awaited_version = Some(pending.body.version);
            return self.delay_head_request(caller, HeadRequest { awaited_version, ..request });
        }
        if request.awaited_version <= Some(get_root_version(self.store.get_latest_root())) {
            let grants_cache_lease = self.grant_cache_lease(caller, &request);
            return self.read_head(&request, grants_cache_lease);
        }
        self.get_machine().check_vote(request.epoch)?;
        self.request_recovery();
        self.delay_head_request(caller, request)
    }

    pub(super) fn store_fence_certificate(
        &mut self,
        certificate: &Arc<FenceCertificate>,
    ) -> Answered {
        if self.server.supports_snapshot_fences()
            && self.get_machine().needs_fence_certificate(certificate)
        {
            // No promise depends on a certificate, so it gets none of the reserve.
            if !self.server.has_space() {
                return Err(Refusal::DiskFull);
            }
            if !certificate.has_valid_signatures() {
                return Err(Refusal::Invalid(
                    "the fence certificate has an invalid signature".into(),
                ));
            }
            self.get_machine().store_fence_certificate(certificate)?;
        }
        Ok(self.answer_durably(Reply::Done))
    }

    fn delay_head_request(&self, caller: &Caller, request: HeadRequest) -> Answered {
        let permit = self.server.delay_budget.reserve_request(caller, &request)?;
        Ok(self.delay_request(DelayedRequest::Head(request, permit)))
    }

    /// Needs no sync except for a fence: a root or a proposal that a crash takes back is still authentic evidence.
    fn read_head(&mut self, request: &HeadRequest, grants_cache_lease: bool) -> Answered {
        if request.snapshot_access != SnapshotAccess::None && !self.server.is_catalog_durable() {
            return Err(Refusal::Syncing);
        }
        let sets_fence = matches!(request.snapshot_access, SnapshotAccess::Fence(_));
        if sets_fence {
            self.check_log_space()?;
        }
        let access = self.get_machine().check_head_request(request)?;
        if self.is_behind() {
            self.start_repair();
        }
        let is_cached = request.omissions.omits_everything(self.store.get_applied_version());
        let range = request.range.filter(|_| !is_cached);
        let read = range.and_then(|range| self.start_applied_read(range, request.omissions));
        let mut report = self.build_acceptor_report();
        let version = get_root_version(report.latest_root.as_ref());
        let (promised, server) = (report.promised.take(), self.server);
        // An ordinary read needs the certificate only while it awaits a proposal.
        let needs_fence_report =
            request.snapshot_access != SnapshotAccess::None || request.awaited_version.is_some();
        report.snapshot_fence = (self.get_machine())
            .build_fence_report(request.snapshot_access, |vote| server.key.sign_record(vote))
            .filter(|_| needs_fence_report && server.supports_snapshot_fences());
        report.latest_root.take_if(|_| version <= request.known_version);
        let store = &self.server.store;
        report.fast_votes.acceptance.take_if(|_| !store.is_durable(self.store.get_log_position()));
        // Logging the evidence advances the root's log position. The answer to a fence follows a sync.
        let is_root_durable = self.get_control().get_finality(version).is_some()
            || (access == ReadAccess::Full
                && (sets_fence || store.is_durable(self.store.get_root_log_position())));
        let attribute_segment_count = self.store.get_applied_root().map_or(0, |root| {
            root.encoding.count_segments(root.extended_attribute_bytes.into()) as u32
        });
        // A rival must learn of a ballot's turn from a refusal, instead of outbidding it.
        let has_turn =
            self.state.recovery.turn.is_some_and(|(_, end_time)| Instant::now() < end_time);
        let promised = promised.filter(|_| report.latest_root.is_some() && !has_turn);
        let head = HeadReply {
            ballot_counter: promised.map(|ballot| ballot.counter),
            version,
            is_root_durable,
            grants_cache_lease,
            boot_time_ms: self.server.pool.get_boot_time().0.as_millis() as u64,
            segment_count: (self.store.get_applied_version() == version).then(|| {
                (self.store.count_applied_records() as u32).saturating_sub(attribute_segment_count)
            }),
            report,
            data: is_cached.then(RangeData::default),
        };
        let position = sets_fence.then(|| self.store.get_log_position());
        Ok(Answer { read, position, ..Reply::Head(Box::new(head)).into() })
    }
}

impl Server {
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
        let wait = async {
            loop {
                let head_change = hosted.head_change.notified();
                if is_ready(&hosted.lock(self)) {
                    return;
                }
                head_change.await;
            }
        };
        let _ = timeout(Timer::RootWait.get_duration(Duration::ZERO, 0), wait).await;
        let answer = hosted.lock(self).read_head(&request, false)?;
        self.wait_for_durable_reply(answer).await
    }
}
