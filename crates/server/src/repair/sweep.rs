//! Visits every share, so that one which nobody uses still catches up, is released or expires.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::{self, Stream, StreamExt};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use truckee_format::{FileId, SignedProposal, Version};
use truckee_protocol::machine::repair::{InspectionMachine, RepairOutcome};
use truckee_protocol::machine::share::ShareHost;
use truckee_protocol::{Epoch, Evidence, MembershipState, RetentionReport, ShareSet};

use super::{Repair, RepairError, RepairOrigin, RepairResult, repair_share};
use crate::Server;
use crate::hosted_share::HostedShare;

const PAGE_SHARES: usize = 256;
/// The shares that the first sweep after a start works on at once.
const CONCURRENT_SHARES: usize = 32;
/// The least pause before each share in later sweeps, which bounds their load on a server with many.
const MIN_SHARE_PAUSE: Duration = Duration::from_millis(10);
/// The pause before the next sweep while shares are unsynced or behind. It doubles each time.
const FIRST_RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// The unfinished creations and moves whose age is tracked at once.
const MAX_TRACKED_SHARES: usize = 16384;

/// Yields the identifier of each stored share, a page at a time.
pub(crate) fn list_file_ids(server: &Server, after: Option<FileId>) -> impl Stream<Item = FileId> {
    let pages = stream::unfold(after, move |after| async move {
        tokio::task::yield_now().await;
        let page = server
            .store
            .load_share_list(after, PAGE_SHARES)
            .await
            .inspect_err(|error| tracing::warn!(%error, "cannot list the shares"))
            .ok()?;
        let last = *page.last()?;
        Some((stream::iter(page), Some(last)))
    });
    pages.flatten()
}

/// When each share whose creation or move is unfinished was last seen in use.
type IdleTimes = BTreeMap<FileId, Instant>;

pub(crate) async fn run_sweeps(server: &Server) {
    let (mut idle_times, mut retry_interval) = (IdleTimes::new(), FIRST_RETRY_INTERVAL);
    let (mut is_retry, spread_time) = (true, server.options.sweep_interval / 4);
    loop {
        let was_awaiting_members = server.member_wait.get_remaining_time().is_some();
        let sweep =
            Sweep { server, is_retry, old_idle_times: idle_times, idle_times: Mutex::default() };
        // Each share opens connections to its peers. Servers that started together sweep together,
        // so a sweep of few shares is spread over `spread_time`.
        let share_count = u32::try_from(server.get_status().share_count).unwrap_or(u32::MAX);
        let share_pause = MIN_SHARE_PAUSE.max(spread_time / share_count.max(1));
        let file_ids = list_file_ids(server, None).then(|file_id| async move {
            if !is_retry {
                sleep(share_pause).await;
            }
            file_id
        });
        let visits =
            file_ids.map(|file_id| sweep.visit_share(file_id)).buffer_unordered(CONCURRENT_SHARES);
        let has_unfinished = visits
            .fold(
                false,
                |has_unfinished, is_finished| async move { has_unfinished || !is_finished },
            )
            .await;
        server.read_quorums.record_sweep();
        idle_times = sweep.idle_times.into_inner();
        is_retry = has_unfinished && retry_interval < server.options.sweep_interval;
        let pause = match server.member_wait.get_remaining_time() {
            _ if !is_retry => server.options.sweep_interval,
            Some(remaining_time) => retry_interval.min(remaining_time),
            None if was_awaiting_members => Duration::ZERO,
            None => retry_interval,
        };
        retry_interval = if is_retry { 2 * retry_interval } else { FIRST_RETRY_INTERVAL };
        if server.rollback_detector.wait_for_change(pause).await {
            (is_retry, retry_interval) = (true, FIRST_RETRY_INTERVAL);
        }
    }
}

struct Sweep<'a> {
    server: &'a Server,
    /// Whether the sweep skips the shares that have nothing known to do.
    is_retry: bool,
    old_idle_times: IdleTimes,
    idle_times: Mutex<IdleTimes>,
}

impl Sweep<'_> {
    /// Returns whether the share has nothing left to do.
    async fn visit_share(&self, file_id: FileId) -> bool {
        let server = self.server;
        let hosted = match server.load_share(file_id).await {
            Ok(Some(hosted)) => hosted,
            Ok(None) => return self.remove_lost_share(file_id).await.is_ok(),
            Err(_) => return false,
        };
        let is_claimed = {
            let mut share = hosted.lock(server);
            server.read_quorums.record_share(share.get_control().placement.quorums.read);
            share.state.needs_resync |= !self.is_retry;
            !std::mem::replace(&mut share.state.is_repairing, true)
        };
        if is_claimed {
            repair_share(server, &hosted, RepairOrigin::Sweep).await;
        }
        // A failure leaves the share in place until the next sweep.
        let _ = self.expire_if_abandoned(&hosted).await;
        let share = hosted.lock(server);
        match share.get_membership_state() {
            MembershipState::Voting => {
                let RetentionReport { missing_versions, unrecoverable_versions, .. } =
                    share.build_retention_report();
                share.is_synced()
                    && !share.is_behind()
                    && missing_versions == unrecoverable_versions
            }
            MembershipState::Joining | MembershipState::Retired => false,
            MembershipState::Target | MembershipState::Released => true,
        }
    }

    /// Removes a share that has lost its state, once the file no longer needs its blocks.
    async fn remove_lost_share(&self, file_id: FileId) -> RepairResult {
        let server = self.server;
        if !server.has_lost_share(file_id)? {
            return Ok(());
        }
        if !server.is_lost_share_redundant(file_id).await {
            tracing::warn!(%file_id, "keeping a share that has lost its state: no write quorum holds its file");
            return Err(RepairError::TooFewPeers);
        }
        server.remove_share(file_id, None)?;
        tracing::warn!(%file_id, "removed a share that has lost its state");
        server.repair_metrics.lost_shares.inc();
        Ok(())
    }

    /// Removes a move's target that no placement names, and a share of a file with no version.
    ///
    /// A share that is gone counts in no quorum.
    async fn expire_if_abandoned(&self, hosted: &Arc<HostedShare>) -> RepairResult {
        let (server, file_id) = (self.server, hosted.get_file_id());
        let is_unfinished = || {
            let share = hosted.lock(server);
            let membership_state = share.get_membership_state();
            membership_state == MembershipState::Target
                || (membership_state != MembershipState::Released
                    && share.store.get_latest_root().is_none())
        };
        if !is_unfinished() {
            return Ok(());
        }
        let last_request = hosted.get_last_request();
        let idle_since = self.old_idle_times.get(&file_id).copied().unwrap_or_else(Instant::now);
        let idle_since = last_request.map_or(idle_since, |time| time.max(idle_since));
        if self.idle_times.lock().len() < MAX_TRACKED_SHARES {
            self.idle_times.lock().insert(file_id, idle_since);
        }
        if idle_since.elapsed() < server.options.abandonment_timeout {
            return Ok(());
        }
        let had_root = has_root(hosted);
        if self.is_expendable(hosted).await?
            && has_root(hosted) == had_root
            && is_unfinished()
            && hosted.get_last_request() == last_request
        {
            tracing::info!(file_id = %file_id, "removing a share whose creation or move was abandoned");
            server.remove_share(file_id, Some(hosted))?;
        }
        Ok(())
    }

    /// Returns whether the peers confirm that an abandoned share holds nothing that the file needs.
    async fn is_expendable(&self, hosted: &Arc<HostedShare>) -> RepairResult<bool> {
        let server = self.server;
        let repair = Repair::new(server, hosted);
        let placement = repair.remote.get_placement();
        // This adopts any root or newer placement that a peer has.
        let attempt = repair.run_machine(|share, actions| {
            InspectionMachine::start(share, share.get_live_shares(), actions)
        });
        let (inspection, RepairOutcome::Done) = attempt.await? else { return Ok(false) };
        let peers = inspection.get_round();
        // The next manager must complete an accepted candidate, however long it has waited.
        let incarnation = hosted.lock(server).get_control().incarnation;
        if peers.has_candidate_member(server.id, incarnation) {
            return Ok(false);
        }
        if has_root(hosted) {
            return Ok(server.is_share_redundant(placement).await);
        }
        let live_shares = placement.get_live_shares(&server.pool.get_roster());
        let own_share: ShareSet = placement.find_share_index(&server.id).into_iter().collect();
        let answered = peers.get_answered_shares();
        let has_silent_peer = !live_shares.difference(answered.union(own_share)).is_empty();
        // A fast first version may be acknowledged although no share has its root. Only voters can
        // exclude it: a target or a joining member has not adopted it yet.
        let (own_report, voters) = (hosted.lock(server).build_report(), peers.select_voters());
        let own_vote = own_share.iter().filter(|index| own_report.has_voted_in(&placement, *index));
        let reports = (peers.list_reports().filter(|(index, _)| voters.contains(*index)))
            .chain(own_vote.map(|index| (index, &own_report)));
        let reports: BTreeMap<_, _> =
            reports.map(|(index, report)| (index, report.acceptor.clone())).collect();
        let evidence = Evidence::new(&placement, &reports, Version(1));
        let has_moved = placement.epoch > Epoch(0);
        let may_be_recoverable = |pending: &Arc<SignedProposal>| {
            let holder_count = evidence.select_holders(&pending.body).count_shares();
            has_silent_peer || has_moved || holder_count >= placement.encoding.needed_shares()
        };
        // Until a handover has ended, only former members may hold the version.
        let is_handing_over =
            has_moved && !placement.quorums.is_write_quorum(reports.keys().copied().collect());
        if is_handing_over || evidence.find_pending().is_some_and(may_be_recoverable) {
            return Ok(false);
        }
        // A silent peer may have the root that commits this share's proposal.
        Ok(!has_silent_peer
            || (placement.quorums.is_sync_quorum(answered)
                && hosted.store_share.lock().get_accepted().is_none()))
    }
}

fn has_root(hosted: &HostedShare) -> bool {
    hosted.store_share.lock().get_latest_root().is_some()
}
