//! Compares every share with its peers, so that one which nobody uses still catches up, is released or expires.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::stream::{self, Stream, StreamExt};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use truckee_format::FileId;
use truckee_protocol::machine::share::ShareHost;
use truckee_protocol::{Bucket, MembershipState, RetentionReport, SyncState};

use super::comparison::{Comparison, PeerAnswers};
use super::{RepairOrigin, repair_share};
use crate::Server;
use crate::digests::{Entry, ShareStatus};
use crate::hosted_share::HostedShare;

/// The least shares in one comparison, and the least for each server of the roster.
const MIN_COMPARED_PAGE_SHARES: usize = 2048;
const COMPARED_SHARES_PER_SERVER: usize = 32;
/// Each regular sweep ignores the digests of one bucket in this many, and inspects its shares.
const FULL_INSPECTION_PERIOD: u16 = 1024;
const PAGE_SHARES: usize = 256;
/// The shares that the first sweep after a start works on at once.
const CONCURRENT_SHARES: usize = 32;
/// The least pause before each inspected share in later sweeps, which bounds their load on a server with many.
const MIN_SHARE_PAUSE: Duration = Duration::from_millis(10);
/// The pause before the next sweep while shares are unsynced or behind. It doubles each time.
const FIRST_RETRY_INTERVAL: Duration = Duration::from_secs(1);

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
    let mut regular_count = 0_u16;
    loop {
        let was_awaiting_members = server.member_wait.get_remaining_time().is_some();
        let sweep =
            Sweep { server, is_retry, old_idle_times: idle_times, idle_times: Mutex::default() };
        let share_count = server.get_status().share_count;
        // Each share opens connections to its peers. Servers that started together sweep together,
        // so a sweep is spread over `spread_time`.
        let share_pause = spread_time.div_f64(share_count.max(1) as f64);
        let has_unfinished = if share_count < server.options.min_compared_shares {
            let visits = list_file_ids(server, None).map(|file_id| (file_id, None));
            sweep.visit_shares(visits, MIN_SHARE_PAUSE.max(share_pause)).await
        } else {
            // A server that restarts often must not always begin with the same buckets.
            let offset = server.rollback_detector.get_boot_id() as u16;
            sweep.compare_all_shares(share_pause, regular_count.wrapping_add(offset)).await
        };
        regular_count = regular_count.wrapping_add((!is_retry).into());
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
        let has_change = tokio::select! {
            biased;
            has_change = server.rollback_detector.wait_for_change(pause) => has_change,
            () = server.failed_comparisons.peer_return.notified(), if has_unfinished => {
                sleep(FIRST_RETRY_INTERVAL).await;
                true
            }
        };
        if has_change {
            (is_retry, retry_interval) = (true, FIRST_RETRY_INTERVAL);
        }
    }
}

pub(super) struct Sweep<'a> {
    pub(super) server: &'a Server,
    /// Whether the sweep skips the shares that have nothing known to do.
    is_retry: bool,
    pub(super) old_idle_times: IdleTimes,
    pub(super) idle_times: Mutex<IdleTimes>,
}

type Visit = (FileId, Option<PeerAnswers>);

impl Sweep<'_> {
    /// Visits the shares that differ from a peer's or have work of their own, and returns whether any is
    /// unfinished. `sweep_number` selects the buckets that are inspected in full.
    async fn compare_all_shares(&self, share_pause: Duration, sweep_number: u16) -> bool {
        let server = self.server;
        let (mut comparison, mut first, mut has_unfinished) =
            (Comparison::default(), Bucket(0), false);
        let page_shares = MIN_COMPARED_PAGE_SHARES
            .max(COMPARED_SHARES_PER_SERVER * server.pool.get_roster().servers.len());
        loop {
            let buckets = match server.refresh_next_buckets(first, page_shares).await {
                Ok(buckets) => buckets,
                Err(error) => {
                    tracing::warn!(%error, "cannot list the shares");
                    return true;
                }
            };
            let Some(last) = buckets.last() else { return has_unfinished };
            first = Bucket(last.0 + 1);
            let (buckets, mut visits) = self.select_buckets(buckets);
            let entries = comparison.compare_buckets(server, &buckets).await;
            for entries in entries.chunks(PAGE_SHARES) {
                visits.extend(
                    entries.iter().filter_map(|it| self.plan_visit(it, &comparison, sweep_number)),
                );
                tokio::task::yield_now().await;
            }
            has_unfinished |= self.visit_shares(stream::iter(visits), MIN_SHARE_PAUSE).await;
            sleep(share_pause * if self.is_retry { 0 } else { entries.len() as u32 }).await;
        }
    }

    /// Returns those of `buckets` that need a comparison, and the visits of the others.
    fn select_buckets(&self, mut buckets: Vec<Bucket>) -> (Vec<Bucket>, Vec<Visit>) {
        let (server, mut visits) = (self.server, Vec::new());
        let table = server.digests.table.lock();
        buckets.retain(|bucket| {
            let entries = table.get_entries(*bucket).iter();
            let read_quorums = BTreeSet::from_iter(entries.clone().map(|entry| entry.read_quorum));
            read_quorums.range(1..).for_each(|quorum| server.read_quorums.record_share(*quorum));
            let settled = entries.clone().filter(|entry| entry.get_digest().is_some());
            let mut sync_keys =
                BTreeSet::from_iter(settled.map(|entry| entry.sync_key)).into_iter();
            if !self.is_retry
                || sync_keys.any(|key| server.get_entry_state(&table, key) != SyncState::Synced)
            {
                return true;
            }
            let unsettled = entries
                .filter(|it| matches!(it.status, ShareStatus::Unknown | ShareStatus::Unsettled));
            visits.extend(unsettled.map(|entry| (entry.file_id, None)));
            false
        });
        (buckets, visits)
    }

    fn plan_visit(
        &self,
        entry: &Entry,
        comparison: &Comparison,
        sweep_number: u16,
    ) -> Option<Visit> {
        let (server, file_id) = (self.server, entry.file_id);
        let Some(answers) = comparison.collect_answers(entry) else {
            return (entry.status != ShareStatus::Released).then_some((file_id, None));
        };
        let mut table = server.digests.table.lock();
        if entry.has_mismatch != answers.has_mismatch {
            table.set_mismatch(file_id, answers.has_mismatch);
        }
        if answers.has_mismatch || answers.matches.len() + 1 >= entry.members.len() {
            server.digests.incomplete_files.lock().file_ids.remove(&file_id);
        }
        let is_synced = server.get_entry_state(&table, entry.sync_key) == SyncState::Synced;
        if self.is_retry {
            return (!is_synced).then_some((file_id, Some(answers)));
        }
        if Bucket::from_file_id(&file_id).0 % FULL_INSPECTION_PERIOD
            == sweep_number % FULL_INSPECTION_PERIOD
        {
            return Some((file_id, None));
        }
        // With too few peers, the file may have moved.
        let is_due = !is_synced
            || answers.has_mismatch
            || answers.matches.len() + 1 < entry.read_quorum.into()
            || u64::from(entry.due_unix_seconds) <= server.options.get_unix_ms() / 1000;
        is_due.then_some((file_id, Some(answers)))
    }

    /// Returns whether any share is unfinished. In a regular sweep, `pause` precedes each that sends requests.
    async fn visit_shares(
        &self,
        visits: impl Stream<Item = Visit> + Send,
        pause: Duration,
    ) -> bool {
        let paced = visits.then(|visit: Visit| async move {
            if !self.is_retry && visit.1.as_ref().is_none_or(|answers| answers.has_mismatch) {
                sleep(pause).await;
            } else if visit.1.is_some() {
                // No round trip slows this visit down. If the log stays full, its sync reports that.
                let _ = self.server.store.wait_for_log_space().await;
                tokio::task::yield_now().await;
            }
            visit
        });
        let results =
            paced.map(|visit| self.visit_share(visit)).buffer_unordered(CONCURRENT_SHARES);
        results.boxed().filter(|is_finished| std::future::ready(!is_finished)).count().await > 0
    }

    async fn repair_unclaimed_share(
        &self,
        hosted: &Arc<HostedShare>,
        answers: Option<PeerAnswers>,
    ) {
        if !std::mem::replace(&mut hosted.lock(self.server).state.is_repairing, true) {
            repair_share(self.server, hosted, RepairOrigin::Sweep, answers).await;
        }
    }

    /// Returns whether the share has nothing left to do.
    async fn visit_share(&self, (file_id, answers): Visit) -> bool {
        let server = self.server;
        let hosted = match server.load_share(file_id).await {
            Ok(Some(hosted)) => hosted,
            Ok(None) => return self.remove_lost_share(file_id).await.is_ok(),
            Err(_) => return false,
        };
        {
            let mut share = hosted.lock(server);
            server.read_quorums.record_share(share.get_control().placement.quorums.read);
            share.state.needs_resync |= !self.is_retry;
            // A request would void a running scan. The repair of a retained version has its own retries.
            if !share.state.is_repairing
                && (share.has_applied_damage() || !share.has_retained_damage())
            {
                share.request_damage_scan();
            }
        }
        let has_withheld_answer = answers.as_ref().is_some_and(|it| it.has_withheld_answer);
        self.repair_unclaimed_share(&hosted, answers).await;
        if has_withheld_answer && !hosted.lock(server).is_synced() {
            self.repair_unclaimed_share(&hosted, None).await;
        }
        // A failure leaves the share in place until the next sweep.
        let _ = self.expire_if_abandoned(&hosted).await;
        let mut share = hosted.lock(server);
        share.update_digest();
        match share.get_membership_state() {
            MembershipState::Voting => {
                let RetentionReport { missing_versions, unrecoverable_versions, .. } =
                    share.build_retention_report();
                share.is_synced()
                    && !share.is_behind()
                    && !share.has_applied_damage()
                    && missing_versions == unrecoverable_versions
            }
            MembershipState::Joining | MembershipState::Retired => false,
            MembershipState::Target | MembershipState::Released => true,
        }
    }
}
