//! Background work that brings each share to the state that its placement requires.

mod abandonment;
mod catch_up;
mod comparison;
mod copy_slots;
mod damage;
mod deletion;
mod difference;
mod driver;
mod pacer;
mod proposal_fetch;
mod redundancy;
mod retained;
mod schedule;
mod scrub;
mod sink;
mod space;
mod sweep;

use std::sync::Arc;
use std::time::Duration;

use futures::stream::{self, StreamExt};
use parking_lot::Mutex;

pub(crate) use comparison::FailedComparisons;
use comparison::PeerAnswers;
pub(crate) use damage::KnownDamage;
pub(crate) use proposal_fetch::fetch_proposal_blocks;
pub(crate) use retained::{RetainedRepairs, RetentionState};
use schedule::LargePasses;
pub(crate) use schedule::RepairLimits;
pub(crate) use scrub::run_scrubber;
pub(crate) use space::SpaceShortage;
pub(crate) use sweep::{list_file_ids, run_sweeps};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout};
use truckee_format::{ShareIndex, SignedRoot, Version};
use truckee_protocol::machine::repair::{
    FreeingReason, HandoverMachine, ReleaseMachine, RepairOutcome, SyncMachine,
};
use truckee_protocol::machine::share::{Control, ShareHost};
use truckee_protocol::{FileRequest, Fork, MembershipState, ServerId, get_root_version};
use truckee_quorum::{FetchError, RemoteFile};
use truckee_store::StoreError;

use crate::Server;
use crate::backlog::Backlog;
use crate::hosted_share::{HostedShare, LockedShare};
use crate::prefetch::Prefetch;

const MAX_REPAIR_TASKS: usize = 512;
const FIRST_RETRY_DELAY: Duration = Duration::from_millis(2);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(500);
/// How long a task goes on failing. The next request or sweep starts another.
const GIVE_UP_TIME: Duration = Duration::from_secs(30);
/// A share that has applied no proposal for this long has no further one queued.
const QUEUED_PROPOSAL_TIMEOUT: Duration = Duration::from_millis(250);
/// How long one fetch from peers may take.
const FETCH_TIMEOUT: Duration = Duration::from_secs(5);

/// Why one step of a repair did not finish.
#[derive(Debug, thiserror::Error)]
enum RepairError {
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error(transparent)]
    Fetch(#[from] FetchError),
    #[error("too few peers have given the required answer")]
    TooFewPeers,
    #[error("the share changed during the step")]
    Outdated,
    #[error("the file has two histories")]
    Forked,
    #[error("a client has pinned a version of the share")]
    Pinned,
    #[error("the copy is large, and other large copies hold all permits")]
    NoLargeCopyPermit,
}

type RepairResult<T = ()> = Result<T, RepairError>;

fn check_outcome(outcome: RepairOutcome) -> RepairResult {
    match outcome {
        RepairOutcome::Done | RepairOutcome::Moved => Ok(()),
        RepairOutcome::TooFewPeers => Err(RepairError::TooFewPeers),
    }
}

/// The repair of one share.
struct Repair<'a> {
    server: &'a Server,
    hosted: &'a Arc<HostedShare>,
    /// The peers in the share's placement.
    remote: RemoteFile,
    large_passes: Mutex<LargePasses>,
    /// Whether a step of this task has failed.
    has_failed: bool,
    /// They replace requests of the first inspection.
    peer_answers: Mutex<Option<PeerAnswers>>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum RepairOrigin {
    /// The task repeats failed steps for `GIVE_UP_TIME`.
    Queue,
    /// The task ends at a failure, and leaves a copy to the queue, because other shares wait for it.
    Sweep,
}

enum Step {
    Sync,
    Join,
    ChangeIndex(ShareIndex),
    ScanDamage,
    CatchUp,
    ApplyDeletion(Arc<SignedRoot>),
    Release,
    ReportFork(Fork),
}

/// Runs one task for each share that `receiver` yields.
pub(crate) async fn run_repairs(server: &Server, mut receiver: mpsc::Receiver<Arc<HostedShare>>) {
    let shares = stream::poll_fn(|context| receiver.poll_recv(context));
    shares
        .for_each_concurrent(MAX_REPAIR_TASKS, |hosted| async move {
            repair_share(server, &hosted, RepairOrigin::Queue, None).await
        })
        .await;
}

/// Works on a share whose `is_repairing` the caller has set, until nothing is left to do, steps have
/// failed for too long, or its copy is deferred.
async fn repair_share(
    server: &Server,
    hosted: &Arc<HostedShare>,
    origin: RepairOrigin,
    peer_answers: Option<PeerAnswers>,
) {
    let give_up_time = if origin == RepairOrigin::Queue { GIVE_UP_TIME } else { Duration::ZERO };
    let (copy_slots, mut copy_slot, mut is_deferred) =
        (&server.repair_limits.copy_slots, None, false);
    let mut repair =
        Repair { peer_answers: Mutex::new(peer_answers), ..Repair::new(server, hosted) };
    server.repair_metrics.active_repairs.inc();
    let (mut retry_delay, mut failing_since) = (FIRST_RETRY_DELAY, None);
    let mut was_catch_up = false;
    while let Some(step) = repair.choose_step() {
        let (is_catch_up, start_version) =
            (matches!(step, Step::CatchUp), repair.get_applied_version());
        if is_catch_up && copy_slot.is_none() {
            copy_slot = copy_slots.try_acquire_slot().filter(|_| origin == RepairOrigin::Queue);
            is_deferred = copy_slot.is_none();
            if is_deferred {
                break;
            }
        }
        if !(std::mem::replace(&mut was_catch_up, is_catch_up) && is_catch_up) {
            repair.end_large_passes();
        }
        let result = match step {
            Step::Sync => Box::pin(repair.sync_with_peers()).await,
            Step::Join => Box::pin(repair.join_placement()).await,
            Step::ChangeIndex(index) => repair.change_share_index(index),
            Step::ScanDamage => Box::pin(repair.scan_damage()).await,
            Step::CatchUp => Box::pin(repair.catch_up_on_own_branch()).await,
            Step::ApplyDeletion(root) => Box::pin(repair.apply_deletion(root)).await,
            Step::Release => Box::pin(repair.release_if_replaced()).await,
            Step::ReportFork(fork) => {
                repair.remote.report_fork(&fork);
                Ok(())
            }
        };
        if let Some(root) = repair.remote.get_highest_root() {
            Box::pin(Prefetch::from_root(&root).fill_caches(hosted)).await;
        }
        let result = result.and(repair.adopt_findings());
        let Err(error) = result else {
            (retry_delay, failing_since) = (FIRST_RETRY_DELAY, None);
            continue;
        };
        repair.has_failed = true;
        repair.end_large_passes();
        if is_catch_up && repair.get_applied_version() > start_version {
            repair.wait_for_queued_proposals(start_version).await;
            failing_since = None;
            continue;
        }
        server.repair_metrics.failed_steps.inc();
        tracing::debug!(file_id = %hosted.get_file_id(), %error, "a repair step failed");
        if failing_since.get_or_insert_with(Instant::now).elapsed() >= give_up_time {
            break;
        }
        sleep(retry_delay).await;
        retry_delay = MAX_RETRY_DELAY.min(2 * retry_delay);
    }
    server.repair_metrics.active_repairs.dec();
    let mut share = hosted.lock(server);
    share.state.is_repairing = false;
    if is_deferred {
        copy_slots.defer_copy(hosted);
    } else {
        // Unhealable damage must not block catch-ups. It stays recorded, and a sweep finds it again.
        share.state.damaged_nodes.clear();
    }
    if failing_since.is_some() {
        share.state.backlog = Backlog::default();
    }
    drop((share, copy_slot));
    copy_slots.resume_copy(server);
}

impl LockedShare<'_> {
    /// Returns whether the file is deleted, or the share has moved to another server.
    fn is_copy_obsolete(&self) -> bool {
        self.get_pending_deletion().is_some()
            || self.get_membership_state() == MembershipState::Retired
    }
}

impl<'a> Repair<'a> {
    fn new(server: &'a Server, hosted: &'a Arc<HostedShare>) -> Self {
        let remote = server.open_remote_file(hosted.lock(server).get_control().placement.clone());
        Self {
            server,
            hosted,
            remote,
            large_passes: Mutex::default(),
            has_failed: false,
            peer_answers: Mutex::default(),
        }
    }

    /// Returns the members of the previous placement. After a move, they may be among the few that have
    /// the newest blocks.
    fn open_previous_placement(&self) -> Option<RemoteFile> {
        let placement = self.hosted.lock(self.server).get_control().previous_placement.clone();
        Some(self.server.open_remote_file(placement?))
    }

    fn get_applied_version(&self) -> Version {
        self.hosted.store_share.lock().get_applied_version()
    }

    fn end_large_passes(&self) {
        *self.large_passes.lock() = LargePasses::default();
    }

    /// Waits while the share advances from `version` by itself. A slow server can learn of a root whose
    /// proposals are still in its queue, and copying them as well would slow it further.
    async fn wait_for_queued_proposals(&self, mut version: Version) {
        while self.hosted.lock(self.server).is_behind() && self.get_applied_version() > version {
            version = self.get_applied_version();
            if timeout(QUEUED_PROPOSAL_TIMEOUT, self.hosted.placement_change.notified())
                .await
                .is_ok()
            {
                return;
            }
        }
    }

    fn choose_step(&self) -> Option<Step> {
        let mut share = self.hosted.lock(self.server);
        self.remote.adopt_placement(&share.get_control().placement);
        let (blocked_files, file_id) = (&self.server.blocked_files, self.hosted.get_file_id());
        let fork = blocked_files.get_fork(&file_id);
        if fork.is_some()
            || !matches!(
                share.get_membership_state(),
                MembershipState::Voting | MembershipState::Target
            )
        {
            blocked_files.set_waiting(file_id, None, false);
        }
        if let Some(fork) = fork {
            // Each sweep reports it again, for the peers that have restarted.
            return std::mem::take(&mut share.state.needs_resync).then_some(Step::ReportFork(fork));
        }
        share.apply_backlog();
        share.start_retained_repair();
        match share.get_membership_state() {
            _ if self.hosted.store_share.is_removed() => None,
            MembershipState::Released => None,
            _ if let Some(root) = share.get_pending_deletion() => Some(Step::ApplyDeletion(root)),
            MembershipState::Retired if share.is_damage_scan_due() => Some(Step::ScanDamage),
            MembershipState::Retired => Some(Step::Release),
            MembershipState::Joining => Some(Step::Join),
            MembershipState::Target
                if let Some(index) = share.get_control().find_joining_index(self.server.id) =>
            {
                Some(Step::ChangeIndex(index))
            }
            _ if share.state.needs_resync || !share.is_synced() => Some(Step::Sync),
            _ if share.is_damage_scan_due() => Some(Step::ScanDamage),
            _ if share.is_behind() || !share.state.damaged_nodes.is_empty() => Some(Step::CatchUp),
            MembershipState::Voting | MembershipState::Target => None,
        }
    }

    fn set_waiting(&self, awaited_servers: Option<Vec<ServerId>>) {
        let is_deleted =
            self.hosted.store_share.lock().get_applied_root().is_some_and(|it| it.deleted);
        self.server.blocked_files.set_waiting(
            self.hosted.get_file_id(),
            awaited_servers,
            is_deleted,
        );
    }

    async fn sync_with_peers(&self) -> RepairResult {
        self.hosted.lock(self.server).state.needs_resync = false;
        let is_target =
            self.hosted.lock(self.server).get_membership_state() == MembershipState::Target;
        let attempt = self.run_machine(|share, actions| {
            SyncMachine::start(share, share.get_live_shares(), actions)
                .with_member_wait(self.server.member_wait.applies_to_share(share))
        });
        let (machine, outcome) = attempt.await.inspect_err(|_| {
            let is_waiting =
                !self.hosted.store_share.is_removed() && !self.hosted.lock(self.server).is_synced();
            self.set_waiting(is_waiting.then(Vec::new));
        })?;
        if is_target {
            self.fill_deleted_history().await;
        }
        if outcome == RepairOutcome::Moved {
            self.hosted.lock(self.server).state.needs_resync = true;
        } else {
            let is_waiting = outcome == RepairOutcome::TooFewPeers
                && !machine.is_creation_abandoned(&self.hosted.lock(self.server));
            self.set_waiting(
                is_waiting.then(|| machine.list_silent_servers(&self.hosted.lock(self.server))),
            );
        }
        check_outcome(outcome)
    }

    async fn join_placement(&self) -> RepairResult {
        let roster = self.server.pool.get_roster();
        let attempt = self.run_machine(|share, actions| {
            HandoverMachine::start(share, |placement| placement.get_live_shares(&roster), actions)
        });
        let (_, outcome) = attempt.await?;
        let epoch = self.hosted.lock(self.server).get_control().placement.epoch;
        tracing::debug!(file_id = %self.hosted.get_file_id(), epoch = epoch.0, ?outcome, "a handover ended");
        let needs_blocks = {
            let mut share = self.hosted.lock(self.server);
            share.is_behind() && share.get_machine().check_read(epoch).is_ok()
        };
        if outcome == RepairOutcome::TooFewPeers && needs_blocks {
            self.catch_up_on_own_branch().await?;
        }
        check_outcome(outcome)
    }

    /// Replaces a target with an empty copy of the share `index`, for which the placement names it.
    fn change_share_index(&self, index: ShareIndex) -> RepairResult {
        let control = self.hosted.lock(self.server).get_control().clone();
        self.server
            .replace_share(Some(self.hosted), index, &control)?
            .lock(self.server)
            .start_repair();
        Ok(())
    }

    async fn release_if_replaced(&self) -> RepairResult {
        let reason = FreeingReason::Moved(self.hosted.store_share.get_share_index());
        let attempt = self.run_machine(|share, actions| {
            ReleaseMachine::start(share, share.get_live_shares(), reason, actions)
        });
        let (machine, outcome) = attempt.await?;
        let root = self.hosted.store_share.lock().get_latest_root().cloned();
        // The members may have replaced the holders of a write that old disks had hidden.
        if let Some(root) = root.filter(|root| !root.is_certified()) {
            let (placement, shares) =
                (self.remote.get_placement(), machine.select_members_behind(root.version));
            let request = FileRequest::Commit { epoch: placement.epoch, root };
            self.remote.notify_shares(&placement, shares, &request);
        }
        check_outcome(outcome)
    }

    /// Fails if the share's data is on another branch than the members', or the share has changed since
    /// the decision to replace its control record with `released`.
    async fn check_branch_before_release(&self, released: &Control) -> RepairResult {
        self.check_branch().await?;
        let share = self.hosted.lock(self.server);
        share.check_fork().map_err(|_| RepairError::Forked)?;
        if share.has_client_pin() || share.get_control().placement.epoch != released.placement.epoch
        {
            return Err(RepairError::Outdated);
        }
        Ok(())
    }

    /// Catches up, unless the peers' history shows that the applied version is on another branch.
    async fn catch_up_on_own_branch(&self) -> RepairResult {
        self.check_branch().await?;
        tokio::select! {
            biased;
            () = self.wait_until_copy_is_obsolete() => Ok(()),
            result = self.catch_up() => result,
        }
    }

    async fn wait_until_copy_is_obsolete(&self) {
        loop {
            let head_changed = self.hosted.head_change.notified();
            {
                let mut share = self.hosted.lock(self.server);
                if share.is_copy_obsolete() {
                    share.state.is_healing = false;
                    share.state.backlog = Backlog::default();
                    return;
                }
            }
            head_changed.await;
        }
    }

    /// Fails if the peers' history contradicts the applied root.
    async fn check_branch(&self) -> RepairResult {
        let own = self.hosted.lock(self.server).build_acceptor_report();
        let next_version = own.applied_version.get_next();
        // A latest root of `next_version` was compared on arrival. Peers keep only recent roots.
        if own.applied_version.0 > 0
            && get_root_version(own.latest_root.as_ref()) > next_version
            && let Ok(roots) = self.remote.fetch_roots(next_version, 1, FETCH_TIMEOUT / 10).await
        {
            let result = self.hosted.lock(self.server).compare_with_head(&roots[0]);
            result.map_err(|_| RepairError::Forked)?;
        }
        self.check_certified_branch().await
    }

    /// A successor names only the writer-signed form of its parent, so it cannot contradict a certified
    /// applied root. This compares that root with the signed one, before catching up overwrites it.
    async fn check_certified_branch(&self) -> RepairResult {
        let applied_root = self.hosted.store_share.lock().get_applied_root().cloned();
        let Some(own) = applied_root.filter(|root| root.is_certified()) else { return Ok(()) };
        let roots = self.remote.fetch_roots(own.version.get_next(), 2, FETCH_TIMEOUT / 10).await;
        let Ok([_, signed]) = roots.as_deref() else { return Ok(()) };
        let Some(fork) = self.hosted.lock(self.server).find_head_fork(signed) else {
            return Ok(());
        };
        self.server.suspected_forks.add_fork(&fork);
        match self.server.update_fork_alarm(self.hosted, &fork).await {
            Some(false) => Ok(()),
            Some(true) | None => Err(RepairError::Forked),
        }
    }

    /// Records any fork, newer placement or root that the step has come across.
    fn adopt_findings(&self) -> RepairResult {
        if self.hosted.store_share.is_removed() {
            return Ok(());
        }
        let mut share = self.hosted.lock(self.server);
        self.remote.get_fork().inspect(|fork| share.record_fork(fork));
        share.offer_placement(&self.remote.get_placement(), None)?;
        self.remote.get_highest_root().map_or(Ok(()), |root| Ok(share.record_root(&root)?))
    }
}
