//! The first step of a move: the targets copy their shares from the members, without voting.

use std::time::Duration;

use futures::future::try_join_all;
use tokio::time::{Instant, sleep, timeout};
use truckee_format::Version;
use truckee_protocol::{
    FileRequest, Incarnation, Member, MembershipState, Placement, Refusal, Reply, Request,
    ShareReport, VerifiedRoster, get_root_version,
};
use truckee_quorum::{Failure, RemoteFile};
use truckee_transport::Lane;

use crate::challenge::{Challenge, Fault, Verdict};
use crate::file::FileState;
use crate::plan::{Plan, Replacement};
use crate::{Manager, MoveError};

const FIRST_POLL_INTERVAL: Duration = Duration::from_millis(10);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(2);
/// How long a target may go without a usable answer.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);
/// The time that any copy may take, besides that for its bytes.
const BASE_COPY_TIMEOUT: Duration = Duration::from_secs(30);
/// A file's timeout doubles each time that a target exceeds it in spite of progress, up to this often.
const MAX_TIMEOUT_DOUBLINGS: u32 = 10;
/// The files whose doublings are remembered.
const MAX_SLOW_FILES: usize = 16384;
/// After a pass that takes longer, the target copies what was written meanwhile before it joins.
const MAX_FINAL_PASS_TIME: Duration = Duration::from_secs(2);
/// A file that is written faster than a target's rate limit never has a short pass. Its target
/// joins after this many, and then catches up at full speed.
const MAX_PASS_COUNT: usize = 4;

/// A plan's claim on its targets' space, so that concurrent moves do not overfill a disk.
pub(crate) struct Reservation<'a> {
    manager: &'a Manager,
    file: &'a FileState,
    plan: Plan,
}

impl<'a> Reservation<'a> {
    pub(crate) fn new(manager: &'a Manager, file: &'a FileState, plan: Plan) -> Self {
        let reservation = Self { manager, file, plan };
        reservation.update_records(u64::saturating_add);
        reservation
    }

    fn update_records(&self, apply: fn(u64, u64) -> u64) {
        let (servers, bytes) = (&mut self.manager.state.lock().servers, self.file.stored_bytes);
        for Replacement { index, target, .. } in &self.plan {
            let target = servers.get_record_mut(target.id);
            target.inbound_move_count =
                apply(target.inbound_move_count as u64, self.file.has_large_shares().into())
                    as usize;
            target.inbound_bytes = apply(target.inbound_bytes, bytes);
            let source = servers.get_record_mut(self.file.get_server(*index));
            source.outbound_bytes = apply(source.outbound_bytes, bytes);
        }
    }

    /// Moves the bytes between the servers' totals, which the next scan replaces.
    pub(crate) fn record_success(self, roster: &VerifiedRoster, decided: &Placement) {
        let (mut state, stored_bytes) = (self.manager.state.lock(), self.file.stored_bytes);
        state.timeout_doublings.remove(&decided.file_id);
        let assumed_bytes = stored_bytes.saturating_mul(state.servers.manager_count);
        let [old_liar_count, liar_count] = [self.file.placement.quorums, decided.quorums]
            .map(|quorums| quorums.count_survived_liars(&decided.encoding));
        if liar_count < old_liar_count {
            tracing::warn!(
                file = %decided.file_id,
                old_liar_count,
                liar_count,
                "a file is now in fewer racks, and survives fewer liars in addition to two racks"
            );
        }
        for Replacement { index, target, reason } in &self.plan {
            let source = self.file.get_server(*index);
            tracing::info!(
                file = %decided.file_id,
                epoch = decided.epoch.0,
                share = index.0,
                from = roster.get_server_name(&source),
                to = target.name,
                ?reason,
                stored_bytes,
                "moved a share"
            );
            let source = state.servers.get_record_mut(source);
            source.assigned_bytes = source.assigned_bytes.saturating_sub(assumed_bytes);
            let target = state.servers.get_record_mut(target.id);
            target.assigned_bytes = target.assigned_bytes.saturating_add(assumed_bytes);
            target.unfetched_bytes =
                target.unfetched_bytes.saturating_add(self.file.retained_bytes);
            let copy = decided.get_member(*index).incarnation;
            target.record_copy(copy, stored_bytes, &self.manager.entropy);
            *state.progress.moved_shares.entry(*reason).or_default() += 1;
            state.progress.moved_bytes = state.progress.moved_bytes.saturating_add(stored_bytes);
        }
    }
}

impl Drop for Reservation<'_> {
    fn drop(&mut self) {
        self.update_records(u64::saturating_sub);
    }
}

impl Manager {
    /// Waits until every target holds the data, and returns the placement that names their copies.
    pub(crate) async fn prepare_placement(
        &self,
        remote: &RemoteFile,
        roster: &VerifiedRoster,
        Reservation { file, plan, .. }: &Reservation<'_>,
    ) -> Result<Placement, MoveError> {
        let copies = plan.iter().map(|replacement| self.prepare_target(remote, file, replacement));
        let incarnations = try_join_all(copies).await?;
        let current = &file.placement;
        let mut members = current.members.clone();
        for (member, rack) in members.iter_mut().zip(file.list_racks(roster)) {
            member.rack = rack.into();
        }
        for (replacement, incarnation) in plan.iter().zip(incarnations) {
            members[replacement.index.as_usize()] = Member::new(&replacement.target, incarnation);
        }
        let epoch = current.epoch.get_next();
        Ok(Placement::new(current.file_id, epoch, current.encoding, roster.serial, members)?)
    }

    async fn prepare_target(
        &self,
        remote: &RemoteFile,
        file: &FileState,
        replacement: &Replacement,
    ) -> Result<Incarnation, MoveError> {
        let Replacement { index, target, .. } = replacement;
        let mut pass_count = 0;
        loop {
            let (root, start_time) = (remote.get_highest_root(), Instant::now());
            let version = get_root_version(root.as_ref());
            // The members of a busy file may have dropped this version by the end of the copy.
            let choose_challenge =
                async { Challenge::choose_segment(remote, root.as_ref()?, None).await };
            let copy = self.wait_for_copy(remote, file, replacement, version);
            let (incarnation, challenge) =
                tokio::try_join!(biased; copy, async { Ok(choose_challenge.await) })?;
            // A first version without a root has no tree to copy. The handover transfers its blocks.
            let Some(root) = root else { return Ok(incarnation) };
            pass_count += 1;
            if start_time.elapsed() > MAX_FINAL_PASS_TIME && pass_count < MAX_PASS_COUNT {
                self.inspect_file(remote, &[]).await;
                if remote.get_highest_version() > root.version {
                    continue;
                }
            }
            // A target that only claims to have the data must not replace a member.
            if let Some(challenge) = challenge
                && let Verdict::Failed(fault) =
                    challenge.ask_server(remote, target.id, *index).await
            {
                if let Fault::Withheld(failure) = &fault
                    && self.is_outage(target.id, failure).await
                {
                    return Err(self.reject_target(replacement, failure.to_string()));
                }
                self.state.lock().servers.get_record_mut(target.id).demote_server();
                let cause = format!("failed an audit of {}", challenge.describe_fault(&fault));
                return Err(self.reject_target(replacement, cause));
            }
            return Ok(incarnation);
        }
    }

    fn reject_target(&self, Replacement { target, .. }: &Replacement, cause: String) -> MoveError {
        self.state.lock().servers.get_record_mut(target.id).record_target_failure();
        MoveError::TargetFailed { server: target.name.clone(), cause }
    }

    /// Polls the target until its data is at least as new as `version`.
    async fn wait_for_copy(
        &self,
        remote: &RemoteFile,
        file: &FileState,
        replacement: &Replacement,
        version: Version,
    ) -> Result<Incarnation, MoveError> {
        let (server, start_time) = (replacement.target.id, Instant::now());
        let (mut interval, mut answer_time, mut backlog_bytes) =
            (FIRST_POLL_INTERVAL, start_time, 0);
        let (file_id, mut has_progressed) = (file.placement.file_id, false);
        let doubling_count =
            self.state.lock().timeout_doublings.get(&file_id).copied().unwrap_or(0);
        loop {
            let result = self.poll_target(remote, file, replacement).await;
            if remote.get_placement().epoch > file.placement.epoch {
                return Err(MoveError::Preempted);
            }
            match result {
                Ok(report) if report.get_intact_version() >= version => {
                    return Ok(report.incarnation);
                }
                Ok(_) => answer_time = Instant::now(),
                Err(failure)
                    if matches!(failure, Failure::Refused(Refusal::DiskFull))
                        || answer_time.elapsed() >= ANSWER_TIMEOUT =>
                {
                    return Err(self.reject_target(replacement, failure.to_string()));
                }
                Err(_) => {}
            }
            let limit = {
                let servers = &self.state.lock().servers;
                let record = servers.get_record(&server);
                // The target shares its rate among the copies of all managers.
                let inbound_bytes = record.inbound_bytes.saturating_mul(servers.manager_count);
                backlog_bytes = inbound_bytes.max(backlog_bytes);
                has_progressed |= record.is_rebuilding();
                let copy_time = servers.estimate_copy_time(&server, backlog_bytes);
                BASE_COPY_TIMEOUT.saturating_add(copy_time).saturating_mul(1 << doubling_count)
            };
            if start_time.elapsed() >= limit {
                let mut state = self.state.lock();
                state.servers.get_record_mut(server).demote_server();
                if has_progressed {
                    if state.timeout_doublings.len() >= MAX_SLOW_FILES {
                        state.timeout_doublings.pop_first();
                    }
                    let doubling_count = MAX_TIMEOUT_DOUBLINGS.min(doubling_count + 1);
                    state.timeout_doublings.insert(file_id, doubling_count);
                }
                drop(state);
                let cause = format!("did not finish its copy in {limit:?}");
                return Err(self.reject_target(replacement, cause));
            }
            sleep(interval).await;
            interval = MAX_POLL_INTERVAL.min(interval * 3 / 2);
        }
    }

    /// Starts or continues the copy, and returns the target's report.
    async fn poll_target(
        &self,
        remote: &RemoteFile,
        file: &FileState,
        Replacement { index, target, .. }: &Replacement,
    ) -> Result<Box<ShareReport>, Failure> {
        let placement = file.placement.clone();
        let request = FileRequest::PrepareTarget { placement, share_index: *index };
        let request = Request::File(file.placement.file_id, request);
        let response = self.pool.send(target.id, Lane::Interactive, request, None);
        let response = timeout(ANSWER_TIMEOUT, response).await.map_err(|_| Failure::Silent)?;
        match response.map_err(Failure::Call)? {
            Ok(Reply::Share(report))
                if report.membership_state == MembershipState::Target
                    && report.share_index == *index =>
            {
                Ok(report)
            }
            Ok(_) => Err(Failure::InvalidReply),
            Err(refusal) => {
                if let Refusal::Moved(placement) = &refusal {
                    remote.adopt_placement(placement);
                }
                Err(Failure::Refused(refusal))
            }
        }
    }
}
