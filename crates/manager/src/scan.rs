//! Scans the inventory, counts the files by health, and queues those that need work.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::{self, StreamExt};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};
use truckee_format::Entropy;
use truckee_protocol::{Epoch, ServerId, ShareFilter, VerifiedRoster};

use crate::file::{FileKind, FileState, ShareCondition};
use crate::inventory::Inventory;
use crate::plan::Planner;
use crate::published_status::GridState;
use crate::queue::Urgency;
use crate::state::State;
use crate::tombstones::choose_tombstone_targets;
use crate::unlisted::ListingGap;
use crate::{FileCounts, Manager};

/// The pause after a scan for each entry that it has read, which sets the interval on a large grid.
pub(crate) const ENTRY_PAUSE: Duration = Duration::from_micros(100);
/// A change to the grid divides the interval by this, so a flapping server cannot cause more scans.
const REQUESTED_SCAN_SPEEDUP: u32 = 10;
const MAX_CONCURRENT_INSPECTIONS: usize = 64;
const MAX_SAMPLED_FILES: usize = 4096;
/// The servers that are tried as targets to learn whether a sampled file can be rebalanced.
const REBALANCING_CANDIDATE_COUNT: usize = 64;

/// The result of one scan.
pub(crate) struct ScanSummary {
    pub(crate) files: FileCounts,
    /// The number of servers whose listing was read to its end.
    pub(crate) listed_server_count: usize,
    /// Whether the other live servers could hold a whole file.
    pub(crate) gap: ListingGap,
    /// The servers' state when it began.
    pub(crate) grid_state: GridState,
    /// The roster when it began, unless it found a placement with other racks or a revoked signer.
    pub(crate) matching_roster: Option<Arc<VerifiedRoster>>,
    pub(crate) entry_count: u64,
    pub(crate) duration: Duration,
    pub(crate) end_time: Instant,
}

/// The shares that placements assign to one server.
#[derive(Default)]
struct AssignedShares {
    share_count: u64,
    deleted_count: u64,
    pinned_count: u64,
    lagging_count: u64,
    byte_count: u64,
    unfetched_bytes: u64,
}

/// A uniform sample of up to `MAX_SAMPLED_FILES` of the offered files.
#[derive(Default)]
struct FileSample {
    files: Vec<FileState>,
    offered_count: u64,
}

impl FileSample {
    fn offer_file(&mut self, file: FileState, entropy: &Entropy) {
        self.offered_count += 1;
        let index = entropy.generate_below(self.offered_count) as usize;
        if self.files.len() < MAX_SAMPLED_FILES {
            self.files.push(file);
        } else if index < MAX_SAMPLED_FILES {
            self.files[index] = file;
        }
    }
}

impl Manager {
    pub(crate) async fn run_scans(&self) -> Infallible {
        loop {
            let entry_count = self.fill_queue().await;
            self.wait_for_next_scan(
                self.options.full_scan_entry_pause.mul_f64(entry_count as f64),
                &self.scan_request,
            )
            .await;
            // A full scan would take a third of the time of the task that also runs the evacuation.
            while self.state.lock().is_evacuating {
                sleep(self.options.get_probe_interval()).await;
            }
        }
    }

    /// Waits for `pause` or the least scan interval. `request` shortens that.
    pub(crate) async fn wait_for_next_scan(&self, pause: Duration, request: &Notify) {
        let interval = pause.max(self.options.get_min_scan_interval());
        let min_interval = interval / REQUESTED_SCAN_SPEEDUP;
        sleep(min_interval).await;
        let _ = timeout(interval - min_interval, request.notified()).await;
    }

    /// Queues `file` if it needs work. Returns `None` unless this manager repairs it.
    pub(crate) fn queue_if_needed(&self, file: &FileState) -> Option<Assessment> {
        let (roster, mut state) = (self.pool.get_roster(), self.state.lock());
        if (file.has_revoked_signer && !file.has_tombstone())
            || !state.is_owner(&self.credential.key, &file.placement.file_id)
        {
            return None;
        }
        let assessment = assess_file(&roster, &state, file);
        if assessment == Assessment::Queue {
            self.queue_repair(&mut state, file.clone());
        }
        Some(assessment)
    }

    /// Scans once, queues this manager's files that need work, and returns the number of entries.
    async fn fill_queue(&self) -> u64 {
        let (mut sample, mut deleted_sample) = (FileSample::default(), FileSample::default());
        let (mut lagging_files, mut blocked_count) = (BTreeSet::new(), 0);
        let visit_file = |file: FileState| {
            let Some(assessment) = self.queue_if_needed(&file) else { return };
            let file_id = file.placement.file_id;
            if self.state.lock().lagging_members.contains_key(&file_id) {
                lagging_files.insert(file_id);
            }
            let is_live = file.kind == FileKind::Live;
            let is_repairable_deletion = file.is_repairable_deletion(&self.pool.get_roster());
            blocked_count += u64::from(
                assessment == Assessment::Blocked && (file.has_data() || is_repairable_deletion),
            );
            if is_live {
                sample.offer_file(file, &self.entropy);
            } else if is_repairable_deletion || file.has_data() {
                deleted_sample.offer_file(file, &self.entropy);
            }
        };
        let start_time = Instant::now();
        self.scan_grid(false, visit_file).await;

        let (roster, mut state) = (self.pool.get_roster(), self.state.lock());
        state.lagging_members.retain(|file_id, members| {
            lagging_files.contains(file_id) || members.values().any(|time| *time >= start_time)
        });
        let candidates = state.servers.list_emptiest_targets(&roster, REBALANCING_CANDIDATE_COUNT);
        for file in &sample.files {
            if Planner::new(&roster, &state.servers, file, &candidates).plan_rebalance().is_some() {
                state.queue.push_file(Urgency::Optional, file.clone(), &self.entropy);
                self.queue_change.notify_one();
            }
        }
        if blocked_count != state.progress.blocked_files && blocked_count > 0 {
            tracing::warn!(blocked_count, "files need a move that has no quorum or no target");
        }
        (state.sample, state.deleted_sample) = (sample.files, deleted_sample.files);
        state.progress.blocked_files = blocked_count;
        state.last_scan.as_ref().map_or(0, |scan| scan.entry_count)
    }

    pub(crate) fn queue_repair(&self, state: &mut State, file: FileState) {
        let (trusted, spare_count) =
            (file.select_trusted(&state.servers), file.count_spare_shares(&state.servers));
        let urgency = match file.kind {
            // Only the deletion has to reach its members.
            FileKind::Deleted
                if !file.has_data() && (!file.has_final_root() || !file.has_intact_quorum()) =>
            {
                Urgency::Required { spare_count: i32::MAX }
            }
            _ if trusted.count_shares() <= file.placement.quorums.write.into() => {
                Urgency::Critical { spare_count }
            }
            _ => Urgency::Required { spare_count },
        };
        state.queue.push_file(urgency, file, &self.entropy);
        self.queue_change.notify_one();
    }

    /// Passes every file to `visit_file`, and then publishes the totals. With `tests_servers`, a share
    /// counts only if its server also answers a request for a file.
    pub(crate) async fn scan_grid(&self, tests_servers: bool, visit_file: impl FnMut(FileState)) {
        let summary = self.scan_files(None, tests_servers, visit_file).await;
        self.state.lock().last_scan = Some(summary);
    }

    /// Like [`Self::scan_grid`], for the files that `filter` selects. It returns their totals.
    pub(crate) async fn scan_files(
        &self,
        filter: Option<ShareFilter>,
        tests_servers: bool,
        mut visit_file: impl FnMut(FileState),
    ) -> ScanSummary {
        let (start_time, grid_state) = (Instant::now(), self.get_grid_state());
        let mut matching_roster = Some(self.pool.get_roster());
        let mut baseline_check = self.start_baseline_check(filter.is_none());
        let mut inventory = Inventory::new(self, filter.clone());
        let (mut counts, mut assignments) = (FileCounts::default(), BTreeMap::new());
        let (silent_servers, mut tested_servers) = (Mutex::default(), BTreeSet::new());
        while let Some(mut files) = inventory.fetch_next_files().await {
            if tests_servers {
                self.test_servers(&mut files, &mut tested_servers).await;
            }
            let (doubtful, mut files): (Vec<_>, Vec<_>) =
                files.into_iter().partition(|file| self.is_doubtful(file));
            let inspections =
                stream::iter(doubtful).map(|file| self.confirm_file(file, &silent_servers));
            let inspections = inspections.buffer_unordered(MAX_CONCURRENT_INSPECTIONS);
            files.extend(inspections.collect::<Vec<_>>().await);
            let roster = self.pool.get_roster();
            for file in files {
                baseline_check.add_file(&file);
                if file.is_unopenable(&roster) || (file.has_data() && file.has_stale_racks(&roster))
                {
                    matching_roster = None;
                }
                counts.add_file(&roster, &self.state.lock().servers, &file);
                // Members are roster servers, except in a placement that a liar has invented.
                let members = file.placement.members.iter().zip(&file.conditions);
                let is_deleted = !file.has_data() && file.is_repairable_deletion(&roster);
                let members = members.filter(|(member, _)| {
                    (file.has_data() || is_deleted) && roster.get_server(&member.server).is_some()
                });
                for (member, condition) in members {
                    let totals: &mut AssignedShares = assignments.entry(member.server).or_default();
                    totals.share_count += u64::from(!is_deleted);
                    totals.deleted_count += u64::from(is_deleted);
                    totals.lagging_count += u64::from(matches!(
                        condition,
                        ShareCondition::Behind | ShareCondition::Joining | ShareCondition::Missing
                    ));
                    totals.byte_count = totals.byte_count.saturating_add(file.stored_bytes);
                }
                let needed_holders =
                    if file.needs_former_holders() { &file.former_holders } else { &Vec::new() };
                for server in BTreeSet::from_iter(needed_holders.iter().chain(&file.pin_holders)) {
                    assignments.entry(*server).or_default().pinned_count += 1;
                }
                for index in file.select_incomplete().iter() {
                    let totals = assignments.entry(file.get_server(index)).or_default();
                    totals.lagging_count += 1;
                    totals.unfetched_bytes =
                        totals.unfetched_bytes.saturating_add(file.retained_bytes);
                }
                visit_file(file);
            }
        }
        let listed_servers = inventory.list_finished_servers();
        let gap = self.assess_listing_gap(&listed_servers, baseline_check).await;
        let (roster, mut state) = (self.pool.get_roster(), self.state.lock());
        for entry in &roster.servers {
            let record = state.servers.get_record_mut(entry.id);
            record.has_failed_listing = !listed_servers.contains(&entry.id);
            if filter.as_ref().is_some_and(|filter| !filter.servers.contains(&entry.id)) {
                // The files that it alone would have selected are uncounted.
                matching_roster.take_if(|_| record.has_failed_listing);
                continue;
            }
            let totals = assignments.remove(&entry.id).unwrap_or_default();
            record.assigned_shares = totals.share_count;
            record.deleted_shares = totals.deleted_count;
            record.pinned_shares = totals.pinned_count;
            record.lagging_shares = totals.lagging_count;
            record.assigned_bytes = totals.byte_count;
            record.unfetched_bytes = totals.unfetched_bytes;
        }
        state.servers.update_totals(&roster);
        let duration = start_time.elapsed();
        tracing::debug!(counts.total, counts.degraded, ?duration, "scanned the inventory");
        ScanSummary {
            grid_state,
            matching_roster,
            gap,
            files: counts,
            listed_server_count: listed_servers.len(),
            entry_count: inventory.entry_count,
            duration,
            end_time: Instant::now(),
        }
    }

    /// Returns whether `file` has an unfinished write, or a server that is up seems to lack a sound
    /// share. Listings are taken at different times, so a write or a move in between looks the same.
    fn is_doubtful(&self, file: &FileState) -> bool {
        let state = self.state.lock();
        let mut members = file.placement.members.iter().zip(&file.conditions);
        let has_unsound_share = members.any(|(member, condition)| {
            *condition != ShareCondition::Sound && state.servers.get_record(&member.server).is_up()
        });
        let has_unfinished_write = !file.unconfirmed_holders.is_empty();
        match file.kind {
            _ if file.has_revoked_signer => false,
            FileKind::Deleted => has_unsound_share && file.has_final_root(),
            _ if file.has_deletion_claim => true,
            FileKind::Live => has_unfinished_write || has_unsound_share,
            FileKind::Unfinished => has_unfinished_write || file.placement.epoch > Epoch(0),
            FileKind::Unconfirmed => file.has_version_claim,
        }
    }

    /// Inspects `file`. A server that lets one inspection time out delays no other in this scan.
    async fn confirm_file(
        &self,
        mut file: FileState,
        silent_servers: &Mutex<Vec<ServerId>>,
    ) -> FileState {
        let (remote, ignored) =
            (self.open_remote_file(&file.placement), silent_servers.lock().clone());
        let inspection = self.inspect_file(&remote, &ignored).await;
        inspection.update_file(&remote, &mut file);
        for server in inspection.silent_shares.iter().map(|index| file.get_server(index)) {
            let mut silent_servers = silent_servers.lock();
            if !silent_servers.contains(&server) {
                silent_servers.push(server);
            }
        }
        let unreachable = file.select_shares(&[ShareCondition::Unreachable]);
        let unchecked_count = file.unconfirmed_holders.intersection(unreachable).count_shares();
        if file.kind == FileKind::Unfinished
            && (unchecked_count > file.placement.encoding.tolerated_liars()
                || inspection.may_have_version(&remote))
        {
            file.kind = FileKind::Live;
        }
        // A destroyed file and a liar's invention look alike, and a false alarm is the safe error.
        if file.kind == FileKind::Unconfirmed && remote.get_highest_root().is_some() {
            file.kind = FileKind::Live;
        }
        if file.kind == FileKind::Live {
            file.availability = self.assess_availability(&remote, &file, &inspection).await;
        }
        file
    }
}

#[derive(PartialEq)]
pub(crate) enum Assessment {
    Idle,
    Queue,
    /// The file needs a move that cannot be made now.
    Blocked,
}

fn assess_file(roster: &VerifiedRoster, state: &State, file: &FileState) -> Assessment {
    let has_pending_work =
        !file.select_lagging().is_empty() || !file.stale_holders.is_empty() || file.has_target;
    if matches!(file.kind, FileKind::Unfinished | FileKind::Unconfirmed) {
        return Assessment::Idle;
    }
    if !choose_tombstone_targets(roster, &state.servers, file).is_empty() {
        return Assessment::Queue;
    }
    if file.has_revoked_signer {
        return Assessment::Idle;
    }
    let is_withheld = file
        .select_shares(&[ShareCondition::Unreachable])
        .iter()
        .any(|index| state.servers.get_record(&file.get_server(index)).is_up());
    let is_watched = is_withheld
        || !file.select_fetching().is_empty()
        || state.lagging_members.contains_key(&file.placement.file_id);
    let planner = Planner::new(roster, &state.servers, file, &[]);
    let is_required = planner.is_move_required();
    if !has_pending_work && !is_watched && !is_required && !planner.can_improve_spread() {
        return Assessment::Idle;
    }
    if !file.has_intact_quorum() {
        // Lagging members that have the deletion may never vote again, and need nothing else.
        let lacks_deletion = file.has_undeleted_claim || !file.stale_holders.is_empty();
        return if lacks_deletion && file.kind == FileKind::Deleted {
            Assessment::Queue
        } else {
            Assessment::Blocked
        };
    }
    // Any order of candidates shows whether a move exists, and ranking them costs a hash each.
    let candidates: Vec<_> = roster.servers.iter().collect();
    let planner = Planner::new(roster, &state.servers, file, &candidates);
    if has_pending_work || is_watched || planner.plan_repair().is_some() {
        Assessment::Queue
    } else if is_required {
        Assessment::Blocked
    } else {
        Assessment::Idle
    }
}
