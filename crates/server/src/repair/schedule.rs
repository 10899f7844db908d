//! Decides when one copy gets memory, and when it may fetch and write.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep_until, timeout};
use truckee_format::{SegmentRange, Version};
use truckee_protocol::machine::share::ShareHost;
use truckee_protocol::{
    FileRequest, MembershipState, Reply, ServerId, get_max_range_segments, get_root_version,
};
use truckee_quorum::{Event, Round};
use truckee_transport::Lane;

use super::Repair;
use super::copy_slots::CopySlots;
use super::pacer::FetchPacer;
use super::sink::CopyPurpose;
use crate::scheduler::{Permit, WorkClass};

/// The copies of one kind that may hold fetched records in memory at once, up to 8 MiB each.
const MAX_SMALL_COPIES: usize = 3;
/// A copy of a tiny file takes one of this many parts of a small copy's memory.
const TINY_COPIES_PER_SMALL_COPY: u32 = 32;
/// The size up to which a file is tiny.
pub(super) const TINY_FILE_BYTES: u64 = 128 << 10;
/// Like `MAX_SMALL_COPIES`, for copies that have outgrown memory and write to a staging, which take much longer.
const MAX_LARGE_COPIES: usize = 3;
/// Each pass of a catch-up after the second may go twice as fast, up to this many doublings.
const MAX_RATE_DOUBLINGS: u32 = 4;
/// A share that is still behind after this many passes lets the waiting shares go first.
const MAX_CONSECUTIVE_PASSES: u32 = 8;
/// How often a copy that is delayed checks that its file still has a spare voter.
const URGENCY_CHECK_INTERVAL: Duration = Duration::from_secs(5);
const INSPECTION_TIMEOUT: Duration = Duration::from_secs(2);

/// Each kind has its own memory, so that a move of hours delays no copy that a quorum needs.
#[derive(Clone, Copy, PartialEq, Eq)]
enum CopyKind {
    /// A proposal's blocks, for which a sync or a handover waits. It is never paced.
    Proposal,
    /// A share of a file without a spare voter. It is never paced either.
    Urgent,
    /// A member's missed versions or damage. It is paced once it is large.
    CatchUp,
    Move,
    /// A retained version. It is paced like a move, and is never urgent.
    Retained,
}

const KIND_COUNT: usize = CopyKind::Retained as usize + 1;

/// The limits that all copies of one server share.
pub(crate) struct RepairLimits {
    /// One for each [`CopyKind`].
    small_copies: [Arc<Semaphore>; KIND_COUNT],
    large_copies: [Arc<Semaphore>; KIND_COUNT],
    pub(crate) fetch_pacer: FetchPacer,
    pub(super) copy_slots: CopySlots,
    /// When a coming handover last opened the connection to each peer.
    pub(crate) probe_times: Mutex<BTreeMap<ServerId, Instant>>,
}

impl RepairLimits {
    pub(crate) fn new(max_move_bytes_per_second: u64) -> Self {
        Self {
            small_copies: [MAX_SMALL_COPIES * TINY_COPIES_PER_SMALL_COPY as usize; KIND_COUNT]
                .map(Semaphore::new)
                .map(Arc::new),
            large_copies: [MAX_LARGE_COPIES; KIND_COUNT].map(Semaphore::new).map(Arc::new),
            fetch_pacer: FetchPacer::new(max_move_bytes_per_second),
            copy_slots: CopySlots::new(),
            probe_times: Mutex::default(),
        }
    }
}

/// The consecutive large copies of one share, each of which fetches the edits made during the last.
///
/// The share keeps its permit between them. If a server's shares took turns instead, their edits together
/// could outrun the paced rate, and none would finish.
#[derive(Default)]
pub(super) struct LargePasses {
    permit: Option<OwnedSemaphorePermit>,
    large_pass_count: u32,
    /// The large and small passes that have begun with a permit.
    held_pass_count: u32,
}

impl LargePasses {
    fn begin_pass(&mut self) {
        self.held_pass_count += u32::from(self.permit.is_some());
        if self.held_pass_count.is_multiple_of(MAX_CONSECUTIVE_PASSES) {
            self.permit = None;
        }
    }
}

pub(super) struct CopySchedule<'a> {
    repair: &'a Repair<'a>,
    /// The share's latest version when the copy began.
    version: Version,
    state: Mutex<State>,
}

#[derive(Clone, Copy)]
struct State {
    kind: CopyKind,
    is_large: bool,
    next_check_time: Instant,
}

impl<'a> CopySchedule<'a> {
    pub(super) fn new(repair: &'a Repair<'a>, purpose: CopyPurpose) -> Self {
        let share = repair.hosted.lock(repair.server);
        let kind = match (purpose, share.get_membership_state()) {
            (CopyPurpose::Proposal, _) => CopyKind::Proposal,
            (CopyPurpose::RetainedVersion { .. }, _) => CopyKind::Retained,
            (CopyPurpose::LatestVersion, MembershipState::Target) => CopyKind::Move,
            (CopyPurpose::LatestVersion, _) => CopyKind::CatchUp,
        };
        let state = Mutex::new(State { kind, is_large: false, next_check_time: Instant::now() });
        Self { repair, version: get_root_version(share.store.get_latest_root()), state }
    }

    fn get_kind(&self) -> CopyKind {
        self.state.lock().kind
    }

    pub(super) fn is_urgent(&self) -> bool {
        matches!(self.get_kind(), CopyKind::Proposal | CopyKind::Urgent)
    }

    pub(super) async fn admit_small_copy(&self) -> Option<OwnedSemaphorePermit> {
        self.repair.large_passes.lock().begin_pass();
        let size =
            self.repair.hosted.store_share.lock().get_latest_root().map_or(0, |root| root.size);
        let is_tiny = self.get_kind() == CopyKind::Move && size <= TINY_FILE_BYTES;
        let permit_count = if is_tiny { 1 } else { TINY_COPIES_PER_SMALL_COPY };
        self.acquire_permit(&self.repair.server.repair_limits.small_copies, permit_count).await
    }

    /// Returns whether [`Self::admit_large_copy`] would not wait.
    pub(super) fn is_large_permit_available(&self) -> bool {
        let semaphore = &self.repair.server.repair_limits.large_copies[self.get_kind() as usize];
        self.repair.large_passes.lock().permit.is_some() || semaphore.available_permits() > 0
    }

    pub(super) async fn acquire_large_permit(&self) {
        let passes = &self.repair.large_passes;
        if passes.lock().permit.is_none() {
            let permit =
                self.acquire_permit(&self.repair.server.repair_limits.large_copies, 1).await;
            passes.lock().permit = permit;
        }
    }

    pub(super) async fn admit_large_copy(&self) {
        self.state.lock().is_large = true;
        self.acquire_large_permit().await;
        self.repair.large_passes.lock().large_pass_count += 1;
    }

    async fn acquire_permit(
        &self,
        semaphores: &[Arc<Semaphore>; KIND_COUNT],
        permit_count: u32,
    ) -> Option<OwnedSemaphorePermit> {
        if !self.is_urgent() {
            let mut permit =
                pin!(semaphores[self.get_kind() as usize].clone().acquire_many_owned(permit_count));
            let mut wait_time = Duration::ZERO;
            while !self.is_urgent() {
                if let Ok(permit) = timeout(wait_time, &mut permit).await {
                    return permit.ok();
                }
                self.update_urgency().await;
                wait_time = URGENCY_CHECK_INTERVAL;
            }
        }
        semaphores[self.get_kind() as usize].clone().acquire_many_owned(permit_count).await.ok()
    }

    /// Waits until the copy may write `byte_count` bytes.
    pub(super) async fn admit_write(&self, byte_count: usize) -> Permit {
        let class = if self.is_urgent() { WorkClass::UrgentRepair } else { WorkClass::Repair };
        self.repair.server.scheduler.admit_background(class, byte_count).await
    }

    /// Waits until the copy may fetch `segments`.
    pub(super) async fn wait_for_turn(&self, segments: SegmentRange) {
        let (pacer, State { kind, is_large, .. }) =
            (&self.repair.server.repair_limits.fetch_pacer, *self.state.lock());
        let (is_move, is_busy) = (
            matches!(kind, CopyKind::Move | CopyKind::Retained),
            self.repair.server.scheduler.has_foreground(),
        );
        let is_paced =
            if is_move { is_busy || pacer.has_move_limit() } else { is_busy && is_large };
        if !is_paced {
            return;
        }
        self.update_urgency().await;
        if self.is_urgent() {
            return;
        }
        let encoding = self.repair.remote.get_encoding();
        let [byte_count, full_bytes] =
            [segments.count_segments(), get_max_range_segments(&encoding)]
                .map(|length| length as usize * encoding.record_bytes());
        let doubling_count = self
            .repair
            .large_passes
            .lock()
            .large_pass_count
            .saturating_sub(2)
            .min(MAX_RATE_DOUBLINGS);
        let slowdown = is_busy.then(|| self.repair.server.scheduler.get_repair_slowdown());
        let rate_factor = if is_move { 1 } else { 1 << doubling_count };
        let start_time = pacer.reserve_fetch(
            byte_count,
            full_bytes,
            is_move,
            slowdown,
            rate_factor,
            Instant::now(),
        );
        if start_time > Instant::now() {
            sleep_until(start_time).await;
        }
    }

    /// Makes the copy urgent for good, if a check is due and finds no spare voter.
    async fn update_urgency(&self) {
        if self.is_urgent()
            || self.get_kind() == CopyKind::Retained
            || Instant::now() < self.state.lock().next_check_time
        {
            return;
        }
        let has_spare_voter = Box::pin(self.has_spare_voter()).await;
        let mut state = self.state.lock();
        state.next_check_time = Instant::now() + URGENCY_CHECK_INTERVAL;
        if !has_spare_voter {
            state.kind = CopyKind::Urgent;
        }
    }

    /// Returns whether over W other members vote, have the data, and are not quarantined.
    async fn has_spare_voter(&self) -> bool {
        let Repair { server, remote, .. } = self.repair;
        let (placement, mut ignored_servers) =
            (remote.get_placement(), server.list_quarantined_servers());
        ignored_servers.push(server.id);
        let ignored =
            ignored_servers.iter().filter_map(|server| placement.find_share_index(server));
        let peers = remote.get_reachable_shares(&placement).difference(ignored.collect());
        let mut round = Round::new(remote, Lane::Interactive, Instant::now() + INSPECTION_TIMEOUT)
            .with_single_attempt(&placement);
        round.send_to_shares(peers, &FileRequest::Inspect);
        let mut missing_count = usize::from(placement.quorums.write) + 1;
        while (1..=round.get_outstanding_shares().count_shares()).contains(&missing_count) {
            match round.receive_event(None).await {
                // A busy writer's latest root may not have reached every peer.
                Event::Reply(index, Reply::PeerShare { report, .. })
                    if report.has_voted_in(&placement, index)
                        && (report.get_intact_version() >= self.version
                            || report
                                .acceptor
                                .accepted
                                .iter()
                                .any(|it| it.body.version == self.version)) =>
                {
                    missing_count -= 1
                }
                Event::Ended => break,
                _ => {}
            }
        }
        missing_count == 0
    }
}
