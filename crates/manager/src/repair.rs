//! Drains the queue, and takes one file from its current placement to a healthy one.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use tokio::time::{Instant, sleep, sleep_until};
use truckee_format::{PublicKey, ShareIndex};
use truckee_protocol::machine::placement::PlacementQuorum;
use truckee_protocol::{FileRequest, Request, ShareSet, VerifiedRoster, rank_servers};
use truckee_quorum::RemoteFile;
use truckee_transport::Lane;

use crate::file::{FileState, ShareCondition};
use crate::inspect::Inspection;
use crate::plan::{Plan, Planner};
use crate::queue::Urgency;
use crate::targets::Reservation;
use crate::tombstones::choose_tombstone_targets;
use crate::{Manager, MoveError};

/// The placement changes that one repair attempts. The next scan queues what remains.
const MAX_ATTEMPT_COUNT: usize = 8;
/// The longest random pause after losing a ballot to another manager.
const MAX_PREEMPTION_BACKOFF_MS: u64 = 500;
/// After a copy that takes longer, the handover is checked again.
const MAX_INSPECTION_AGE: Duration = Duration::from_millis(250);
/// The repairs that start in a second unless the backlog is long.
const SHORT_BACKLOG_STARTS: u32 = 200;
/// The files whose lagging members are timed at once.
const MAX_LAGGING_FILES: usize = 16384;
/// Rebalancing starts only while fewer than this fraction of the slots are in use, so that an
/// endangered file never waits for it.
const OPTIONAL_SLOT_DIVISOR: usize = 4;
/// A critical file starts while fewer than this many times the slots are in use.
const CRITICAL_SLOT_FACTOR: usize = 2;
/// The slots for each server that is up. A target works on about this many large copies at once.
const SLOTS_PER_SERVER: usize = 2;
/// The repairs that start in a second for each server while clients use the grid. Each takes about a
/// millisecond on the event loop of every member.
const BUSY_STARTS_PER_SERVER: usize = 20;
/// Starts that a timer has delayed by up to this long are made up for.
const START_TOLERANCE: Duration = Duration::from_millis(2);

/// What a repair is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Goal {
    Repair,
    /// Only adds the voters that [`FileState::count_missing_fast_voters`] counts.
    PartialRepair,
    /// Also moves one share to even out the fill.
    Rebalance,
    /// Also decides with fewer than W members, if all others are marked lost.
    Recover,
    /// Only replaces a placement that this key signed.
    Resign(PublicKey),
    /// Only signs the placement of a revoked manager again, which needs no decision.
    Restore,
}

impl Manager {
    pub(crate) async fn run_repairs(&self) -> Infallible {
        let (mut repairs, mut next_start_time) = (FuturesUnordered::new(), Instant::now());
        let mut has_moved = false;
        loop {
            let queue_time = self.state.lock().queue.get_next_start_time();
            let start_time = next_start_time.max(queue_time.unwrap_or(next_start_time));
            let may_start = Instant::now() >= start_time;
            if may_start && let Some((urgency, file)) = self.start_next_file() {
                repairs.push(self.run_queued_repair(urgency, file));
                let is_late = next_start_time.elapsed() > START_TOLERANCE;
                next_start_time = if is_late { Instant::now() } else { next_start_time };
                next_start_time += self.compute_start_interval();
                continue;
            }
            if has_moved && self.state.lock().queue.count_queued_files() == 0 {
                has_moved = false;
                self.request_scans();
            }
            tokio::select! {
                biased;
                Some(is_moved) = repairs.next() => has_moved |= is_moved,
                () = sleep_until(start_time), if !may_start => {}
                () = self.queue_change.notified() => {}
            }
        }
    }

    fn compute_start_interval(&self) -> Duration {
        let (server_count, state) = (self.pool.get_roster().servers.len(), self.state.lock());
        let rate = self.options.max_moves_per_second.min(match state.queue.has_long_backlog() {
            false => SHORT_BACKLOG_STARTS,
            true if state.has_clients => (BUSY_STARTS_PER_SERVER * server_count) as u32,
            true => u32::MAX,
        });
        Duration::from_secs(1) / rate.max(1)
    }

    pub(crate) fn count_repair_slots(&self) -> usize {
        let server_count = self.pool.get_roster().servers.len();
        self.options.max_concurrent_moves.min(SLOTS_PER_SERVER * server_count).max(1)
    }

    fn start_next_file(&self) -> Option<(Urgency, FileState)> {
        let (slot_count, queue) = (self.count_repair_slots(), &mut self.state.lock().queue);
        let (active_count, used_count) = (queue.count_active_files(), queue.count_used_slots());
        let allows_optional = active_count * OPTIONAL_SLOT_DIVISOR < slot_count;
        let factor = if queue.has_critical_file() { CRITICAL_SLOT_FACTOR } else { 1 };
        let has_slot = used_count < factor * slot_count
            && active_count < self.options.max_concurrent_moves.max(1).saturating_mul(factor);
        has_slot.then(|| queue.start_next_file(allows_optional)).flatten()
    }

    /// Returns whether the file's placement has changed.
    async fn run_queued_repair(&self, urgency: Urgency, mut file: FileState) -> bool {
        let (file_id, epoch) = (file.placement.file_id, file.placement.epoch);
        let goal = match urgency {
            Urgency::Optional => Goal::Rebalance,
            _ if file.needs_partial_repair() => Goal::PartialRepair,
            _ => Goal::Repair,
        };
        let targets =
            choose_tombstone_targets(&self.pool.get_roster(), &self.state.lock().servers, &file);
        let result = if targets.is_empty() {
            Box::pin(self.repair_file(&mut file, goal)).await
        } else {
            Box::pin(self.copy_tombstone(&file, targets)).await;
            Ok(())
        };
        let mut state = self.state.lock();
        state.queue.finish_file(&file_id);
        if let Err(error) = result {
            state.progress.failed_repairs += 1;
            tracing::warn!(file = %file_id, %error, "a repair failed");
        } else if goal == Goal::PartialRepair && file.placement.epoch > epoch {
            self.queue_repair(&mut state, file.clone());
        }
        file.placement.epoch > epoch
    }

    /// Changes the placement of `file` until `goal` needs no further move, and keeps `file` current.
    pub(crate) async fn repair_file(
        &self,
        file: &mut FileState,
        mut goal: Goal,
    ) -> Result<(), MoveError> {
        let remote = self.open_remote_file(&file.placement);
        let (mut result, epoch) = (Ok(()), file.placement.epoch);
        for _ in 0..MAX_ATTEMPT_COUNT {
            let inspection = self.update_lagging_members(&remote, file).await;
            for server in file.stale_holders.drain(..) {
                let placement = file.placement.clone();
                let request = FileRequest::InstallPlacement { placement, previous: None };
                let request = Request::File(file.placement.file_id, request);
                drop(self.pool.send(server, Lane::Interactive, request, None));
            }
            if goal == Goal::PartialRepair && file.placement.epoch > epoch {
                return Ok(());
            }
            result = match self.change_placement(&remote, file, &inspection, goal).await {
                Ok(false) => return result.or_else(|error| self.check_final_error(file, error)),
                Ok(true) if goal == Goal::Rebalance => {
                    goal = Goal::Repair;
                    Ok(())
                }
                // The scan after the backlog finds a handover that fails, and any further move.
                Ok(true)
                    if !file.has_large_shares() && self.state.lock().queue.has_long_backlog() =>
                {
                    file.placement = remote.get_placement();
                    return Ok(());
                }
                Ok(true) => Ok(()),
                Err(MoveError::Preempted) => {
                    let backoff_ms = self.entropy.generate_below(MAX_PREEMPTION_BACKOFF_MS);
                    sleep(Duration::from_millis(backoff_ms)).await;
                    Err(MoveError::Preempted)
                }
                Err(error @ MoveError::TargetFailed { .. }) => {
                    tracing::info!(file = %file.placement.file_id, %error, "choosing another target");
                    Err(error)
                }
                Err(error) => return Err(error),
            };
        }
        result
    }

    /// Returns `error` of an earlier attempt, unless the file no longer needs a move.
    fn check_final_error(&self, file: &FileState, error: MoveError) -> Result<(), MoveError> {
        let (roster, state) = (self.pool.get_roster(), self.state.lock());
        match Planner::new(&roster, &state.servers, file, &[]).is_move_required() {
            true => Err(error),
            false => Ok(()),
        }
    }

    /// Takes the file to its next epoch, and returns `false` if there is nothing to do.
    async fn change_placement(
        &self,
        remote: &RemoteFile,
        file: &FileState,
        inspection: &Inspection,
        goal: Goal,
    ) -> Result<bool, MoveError> {
        if inspection.tombstone.is_some() {
            return Ok(false);
        }
        let (roster, current) = (self.pool.get_roster(), &file.placement);
        let is_done = match goal {
            Goal::Resign(key) => !file.is_signed_by(key),
            _ => !inspection.may_have_version(remote),
        };
        let quorum =
            PlacementQuorum::new(current, current.get_live_shares(&roster), goal == Goal::Recover);
        // The current members must have taken over from the previous ones before they hand over.
        if !quorum.is_quorum(file.select_voters()) && (!is_done || inspection.reports.is_empty()) {
            return Err(self.describe_missing_quorum(remote, file, inspection).await);
        }
        if is_done {
            return Ok(false);
        }
        let mut intact_shares = file.select_voters().union(file.select_lagging());
        // A survivor that k others cannot bring up to date cannot supply a target either.
        if goal == Goal::Recover {
            intact_shares = intact_shares.difference(file.select_shares(&[ShareCondition::Behind]));
        }
        let intact_count = intact_shares.count_shares() + file.former_holders.len();
        let needed_count = current.encoding.needed_shares();
        if intact_count < needed_count && file.has_data() && file.has_data_or_upload {
            return Err(MoveError::TooFewShares { intact_count, needed_count });
        }
        let is_interrupted = inspection.reports.iter().any(|(_, report)| {
            let accepted = report.register.accepted.as_ref();
            accepted.is_some_and(|proposal| roster.is_valid_placement_proposal(current, proposal))
        });
        // An accepted candidate may be decided, and must be installed before its targets expire.
        if is_interrupted
            && self.decide_placement(remote, inspection, quorum, None).await?.is_some()
        {
            return Ok(true);
        }
        let Some(plan) = self.plan_move(&roster, file, goal).await else {
            let is_stuck = !current.quorums.is_write_quorum(file.select_voters());
            return if is_stuck { Err(MoveError::NoTarget) } else { Ok(false) };
        };
        // A catch-up asks only two placements. A target's copy shows that this one has the data.
        let current_count = file.select_shares(&[ShareCondition::Sound]).count_shares();
        let needed_count = needed_count + current.encoding.tolerated_liars();
        if plan.is_empty() && current_count < needed_count {
            return Err(MoveError::TooFewCurrentShares { current_count, needed_count });
        }
        self.check_handover(remote, inspection).await?;
        // The window limits how many servers rebuild at once. A refill in place adds none.
        if plan.is_empty() || plan.iter().any(|it| it.target.id != file.get_server(it.index)) {
            self.state.lock().queue.record_move_start(self.options.repair_window);
        }
        let (reservation, start_time) = (Reservation::new(self, file, plan), Instant::now());
        let candidate = self.prepare_placement(remote, &roster, &reservation).await?;
        if !file.conditions.iter().all(|condition| *condition == ShareCondition::Sound)
            && start_time.elapsed() > MAX_INSPECTION_AGE
        {
            self.check_handover(remote, &self.inspect_file(remote, &[]).await).await?;
        }
        let decided = self.decide_placement(remote, inspection, quorum, Some(&candidate)).await?;
        if decided.as_ref() == Some(&candidate) {
            reservation.record_success(&roster, &candidate);
        }
        Ok(true)
    }

    async fn plan_move(
        &self,
        roster: &VerifiedRoster,
        file: &FileState,
        goal: Goal,
    ) -> Option<Plan> {
        if matches!(goal, Goal::Resign(_)) {
            let is_valid = Planner::new(roster, &self.state.lock().servers, file, &[])
                .is_valid_plan(&Plan::new());
            if is_valid {
                return Some(Plan::new());
            }
        }
        let overdue_shares = self.record_faults(roster, file);
        let candidates = rank_servers(roster, &file.placement.file_id);
        let run_planner = |build_plan: &dyn Fn(&Planner) -> Option<Plan>| {
            let state = self.state.lock();
            let mut planner = Planner::new(roster, &state.servers, file, &candidates);
            planner.overdue_shares = overdue_shares;
            if goal == Goal::PartialRepair && file.needs_partial_repair() {
                planner.max_move_count = file.count_missing_fast_voters();
            }
            // The rack rule may need the other moves too.
            build_plan(&planner).or_else(|| {
                let was_limited =
                    std::mem::replace(&mut planner.max_move_count, usize::MAX) < usize::MAX;
                build_plan(was_limited.then_some(&planner)?)
            })
        };
        let mut plan = match run_planner(&|planner| planner.plan_repair()) {
            None if goal == Goal::Rebalance => run_planner(&|planner| planner.plan_rebalance())?,
            plan => plan?,
        };
        let trusted_shares = file.select_trusted(&self.state.lock().servers);
        let mut limit = plan.iter().filter(|it| trusted_shares.contains(it.index)).count();
        while limit > 0 && self.breaks_upload_quorum(file, &plan).await {
            limit -= 1;
            plan = run_planner(&|planner| planner.plan_partial_repair(limit))?;
        }
        Some(plan)
    }

    /// Records the lost shares of `file` and times its lagging ones. Returns the overdue shares.
    fn record_faults(&self, roster: &VerifiedRoster, file: &FileState) -> ShareSet {
        let (file_id, mut state) = (file.placement.file_id, self.state.lock());
        for index in file.select_shares(&[ShareCondition::Missing]).iter() {
            state.servers.record_loss(roster, file_id, file.placement.get_member(index));
        }
        let start_times = state.lagging_members.remove(&file_id).unwrap_or_default();
        let lagging =
            file.select_lagging().union(file.select_shares(&[ShareCondition::Unreachable]));
        // A server that rebuilds may have the retained versions of many moves in its queue.
        let stalled = (file.select_fetching().iter())
            .filter(|index| !state.servers.get_record(&file.get_server(*index)).is_rebuilding());
        let lagging = lagging.union(stalled.collect());
        let find_start_time = |index: ShareIndex| {
            let server = file.get_server(index);
            let record = state.servers.get_record(&server);
            // Time during which the server was down counts toward its grace period instead.
            let time = start_times.get(&server).copied().unwrap_or_else(Instant::now);
            record.is_up().then(|| (server, time.max(record.last_probe_failure.unwrap_or(time))))
        };
        let start_times: BTreeMap<_, _> = lagging.iter().filter_map(find_start_time).collect();
        let is_overdue = |index: &ShareIndex| {
            let server = file.get_server(*index);
            let copy_time = state.servers.estimate_copy_time(&server, file.stored_bytes);
            let limit = self.options.get_heal_timeout().saturating_add(copy_time);
            start_times.get(&server).is_some_and(|time| time.elapsed() >= limit)
        };
        let overdue_shares: ShareSet = lagging.iter().filter(is_overdue).collect();
        for index in overdue_shares.iter() {
            state.servers.get_record_mut(file.get_server(index)).demote_server();
        }
        if !start_times.is_empty() && state.lagging_members.len() < MAX_LAGGING_FILES {
            state.lagging_members.insert(file_id, start_times);
        }
        overdue_shares
    }
}
