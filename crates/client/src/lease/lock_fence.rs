//! Keeps a change by an earlier holder of a lock from applying after this client has read under that lock.
//!
//! A holder proposes version v + 1 of a protected file only after a renewal that began once it knew v. So an
//! empty version that a later holder commits is at least v + 1, and decides that proposal. The later holder
//! needs this *fence* only if the lock file's shares count a protecting lease that was never released, or
//! if the earlier holder has used the same lease.
//! If it cannot commit, it takes a version fence instead. An empty version has a digest of the counts that it
//! follows, so another holder that finds the same counts needs none of its own.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};

use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::OnceCell;
use tokio::time::Instant;
use truckee_format::{FileId, Hash, ShareIndex, Version, hash_record};
use truckee_protocol::machine::Timer;
use truckee_protocol::{
    Epoch, FileRequest, LeaseMode, MembershipState, Reply, ShareReport, SignedPlacement,
};
use truckee_quorum::{Event, LatestRead, RemoteFile, Round, Unavailable};
use truckee_transport::Lane;

use super::join_task;
use super::session::SessionDriver;
use super::version_fence::HeldVersionFence;
use crate::client::SharedFile;
use crate::{Edit, Error, File, Lease, Result};

/// The feature level from which shares count the protecting leases that were never released.
const FENCE_FEATURE_LEVEL: u32 = 1;

type ShareCounts = BTreeMap<(Epoch, ShareIndex), u64>;

/// What a lock requires of a file before a read.
#[derive(Clone, Copy, Default)]
struct FenceRequirement {
    /// The generation for which the file needs a fence, or 0.
    generation: u64,
    /// Identifies the lock file and the counts of at least R shares. Any client's fence with it suffices.
    digest: Option<Hash>,
}

/// A lease that stands for a lock.
pub(super) struct HeldLock {
    driver: Arc<SessionDriver>,
    mode: LeaseMode,
    /// Whether a fence for this lock may commit a version.
    allows_commits: bool,
    pub(super) waits_for_rewrites: bool,
    requirement: OnceCell<FenceRequirement>,
}

/// The locks of one client.
#[derive(Default)]
pub(crate) struct LockRegistry {
    locks: Mutex<Vec<Weak<HeldLock>>>,
    /// Rises each time that a lock may follow an unreleased lease which the client has not seen before, or
    /// follows the client's own failed write.
    generation: AtomicU64,
}

impl LockRegistry {
    fn allocate_generation(&self) -> u64 {
        self.generation.fetch_add(1, Ordering::SeqCst) + 1
    }
}

/// What a lock file's shares last reported.
#[derive(Default)]
struct UnreleasedCounts {
    counts: ShareCounts,
    /// It dates from their last change.
    requirement: FenceRequirement,
}

/// The state of one file, as a lock file and as a protected one.
pub(crate) struct LockFenceState {
    registry: Arc<LockRegistry>,
    unreleased: tokio::sync::Mutex<UnreleasedCounts>,
    /// The registry's generation at the start of the file's last successful fence.
    fenced_generation: AtomicU64,
    fence_mutex: tokio::sync::Mutex<()>,
    pub(super) version_fence: Mutex<Weak<HeldVersionFence>>,
    /// The locks under which the file's leases have shown no mark.
    pub(super) checked_locks: Mutex<Vec<Weak<HeldLock>>>,
}

impl LockFenceState {
    pub(crate) fn new(registry: Arc<LockRegistry>) -> Self {
        let (unreleased, fenced_generation, fence_mutex, version_fence) = Default::default();
        let checked_locks = Mutex::default();
        Self { registry, unreleased, fenced_generation, fence_mutex, version_fence, checked_locks }
    }

    fn get_fenced_generation(&self) -> u64 {
        let fence = self.version_fence.lock().upgrade().filter(|fence| fence.lease.is_valid());
        self.fenced_generation.load(Ordering::SeqCst).max(fence.map_or(0, |fence| fence.generation))
    }

    /// Records that no change from before `generation` can still apply.
    pub(super) fn record_fence(&self, generation: u64) {
        self.fenced_generation.fetch_max(generation, Ordering::SeqCst);
    }

    pub(super) fn has_locks(&self) -> bool {
        self.registry.locks.lock().iter().any(|lock| lock.strong_count() > 0)
    }
}

/// A round that collects the reports of one placement's voters.
pub(super) struct Inspection<'a> {
    remote: &'a RemoteFile,
    round: Round,
}

/// The file has a newer placement than that of an [`Inspection`].
pub(super) struct PlacementChanged;

impl<'a> Inspection<'a> {
    pub(super) fn start(shared: &'a SharedFile, deadline: Instant) -> Self {
        let mut round = Round::new(&shared.remote, Lane::Interactive, deadline);
        round.send_to_shares(round.get_placement().get_all_shares(), &FileRequest::Inspect);
        Self { remote: &shared.remote, round }
    }

    pub(super) fn get_placement(&self) -> Arc<SignedPlacement> {
        self.round.get_placement()
    }

    /// Returns the next report, or `None` at `timer` or at the end of the round.
    pub(super) async fn receive_report(
        &mut self,
        timer: Option<Instant>,
    ) -> Result<Option<(ShareIndex, Box<ShareReport>)>, PlacementChanged> {
        let placement = self.get_placement();
        loop {
            match self.round.receive_event(timer).await {
                Event::Reply(index, Reply::Share(report))
                    if report.membership_state == MembershipState::Voting
                        && report.placement.epoch == placement.epoch
                        && report.has_voted_in(&placement, index) =>
                {
                    return Ok(Some((index, report)));
                }
                Event::Reply(_, Reply::Share(report)) => {
                    self.remote.adopt_placement(&report.placement);
                }
                Event::Reply(..) | Event::Failed(..) => {}
                Event::Moved => return Err(PlacementChanged),
                Event::Timer | Event::Ended => return Ok(None),
            }
        }
    }
}

pub(super) fn supports_lock_fences(shared: &SharedFile) -> bool {
    shared.remote.get_pool().get_roster().feature_level >= FENCE_FEATURE_LEVEL
}

impl HeldLock {
    pub(super) fn get_file_id(&self) -> FileId {
        self.driver.get_shared_file().remote.get_file_id()
    }

    /// Returns whether R shares report the counts in `known`, which it updates. An honest one of so many has
    /// recorded each earlier protecting lease. `reported` gets the counts of this round alone.
    async fn confirm_counts(&self, known: &mut ShareCounts, reported: &mut ShareCounts) -> bool {
        let shared @ SharedFile { remote, identity, timeout, .. } = self.driver.get_shared_file();
        let deadline = Instant::now() + *timeout;
        'placement: loop {
            let mut inspection = Inspection::start(shared, deadline);
            let placement = inspection.get_placement();
            let read_quorum = usize::from(placement.quorums.read);
            known.retain(|(epoch, _), _| *epoch == placement.epoch);
            reported.clear();
            let (mut is_unchanged, mut timer) = (BTreeMap::new(), None);
            while is_unchanged.values().filter(|it| **it).count() < read_quorum {
                if is_unchanged.len() == placement.members.len() {
                    return false;
                } else if is_unchanged.len() >= read_quorum && timer.is_none() {
                    let hedge_delay = remote.estimate_hedge_delay(&placement);
                    timer = Some(Instant::now() + Timer::Straggler.get_duration(hedge_delay, 0));
                }
                let (index, report) = match inspection.receive_report(timer).await {
                    Ok(Some(reply)) => reply,
                    Ok(None) => return false,
                    Err(PlacementChanged) => continue 'placement,
                };
                let count =
                    report.leases.find_unreleased_count(identity.get_client_id(), self.mode);
                let known_count = known.entry((placement.epoch, index)).or_default();
                is_unchanged.entry(index).or_insert(count == Some(*known_count));
                *known_count = count.unwrap_or(*known_count);
                reported.extend(count.map(|count| ((placement.epoch, index), count)));
            }
            return true;
        }
    }

    /// Returns the generation for which `file` needs a fence because of a failed write under this lease, or 0.
    fn get_failure_generation(&self, file: &File) -> u64 {
        let file_id = file.shared.remote.get_file_id();
        self.driver.access_protected_versions(|it| it.get_required_generation(file_id))
    }

    async fn fetch_requirement(&self, file: &File) -> FenceRequirement {
        let inspect_counts = || async {
            let SharedFile { remote, lock_fence: state, .. } = self.driver.get_shared_file();
            let mut unreleased = state.unreleased.lock().await;
            // A cancelled call must not keep new counts without a new generation.
            let (mut counts, mut reported) = (unreleased.counts.clone(), ShareCounts::new());
            if !self.confirm_counts(&mut counts, &mut reported).await {
                let placement = remote.get_placement();
                reported.retain(|(epoch, _), _| *epoch == placement.epoch);
                let digest = (reported.len() >= placement.quorums.read.into())
                    .then(|| hash_record("unreleased-counts", &(remote.get_file_id(), reported)));
                let generation = state.registry.allocate_generation();
                *unreleased = UnreleasedCounts {
                    counts,
                    requirement: FenceRequirement { generation, digest },
                };
            }
            unreleased.requirement
        };
        let requirement = *self.requirement.get_or_init(inspect_counts).await;
        match self.get_failure_generation(file) {
            0 => requirement,
            generation => FenceRequirement {
                generation: generation.max(requirement.generation),
                digest: None,
            },
        }
    }
}

/// Returns what one fence must meet for those of `requirements` that follow `fenced_generation`.
fn combine_requirements(
    mut requirements: Vec<FenceRequirement>,
    fenced_generation: u64,
) -> FenceRequirement {
    requirements.retain(|it| it.generation > fenced_generation);
    let digests: Option<BTreeSet<Hash>> = requirements.iter().map(|it| it.digest).collect();
    FenceRequirement {
        generation: requirements.iter().map(|it| it.generation).max().unwrap_or(0),
        digest: digests.map(|digests| hash_record("lock-fence", &digests)),
    }
}

impl Lease {
    /// States that the lease stands for a lock, which may protect any other file. While it lasts, the client's
    /// reads first fence every change that an earlier holder has left unfinished.
    ///
    /// That takes one round trip beside the first such read. If an earlier holder has changed another file
    /// and has not released its lease, each file also gets an empty version, unless its latest is such a fence. Without its write capability
    /// or a write quorum, the client instead holds a lease on it that excludes no other client.
    ///
    /// Each file's first read also lists its leases. It waits for a rewrite that a mount has left unfinished at its
    /// unlock of the same file, and fails with [`Error::Leased`] after the client's timeout.
    ///
    /// Call it for each new holder of the lock, which also fences the client's own failed writes under the lease.
    pub fn protect_reads(&self) {
        self.register_lock(true)
    }

    /// Like [`Self::protect_reads`], and no fence commits a version.
    pub fn protect_reads_without_commits(&self) {
        self.register_lock(false)
    }

    fn register_lock(&self, allows_commits: bool) {
        let driver = &self.guard.driver;
        if supports_lock_fences(driver.get_shared_file()) {
            let registry = &driver.get_shared_file().lock_fence.registry;
            driver.access_protected_versions(|it| {
                it.require_fences(|| registry.allocate_generation())
            });
            self.held_lock.get_or_init(|| {
                let (mode, requirement) = (self.get_mode(), OnceCell::new());
                let lock = Arc::new(HeldLock {
                    driver: driver.clone(),
                    mode,
                    allows_commits,
                    waits_for_rewrites: !self.skips_rewrite_waits.load(Ordering::SeqCst),
                    requirement,
                });
                let mut locks = registry.locks.lock();
                locks.retain(|other| other.strong_count() > 0);
                locks.push(Arc::downgrade(&lock));
                lock
            });
        }
    }
}

impl File {
    /// Returns whether the grid's feature level allows a [mark](crate::LockedRanges::compute_mark) on a lease.
    pub fn supports_rewrite_marks(&self) -> bool {
        supports_lock_fences(&self.shared)
    }

    /// Returns the locks on other files for which this one may need a fence after `fenced_generation`.
    fn list_unfenced_locks(&self, fenced_generation: u64) -> Vec<Arc<HeldLock>> {
        self.list_other_locks(|lock| {
            lock.requirement.get().is_none_or(|it| it.generation > fenced_generation)
                || lock.get_failure_generation(self) > fenced_generation
        })
    }

    /// Returns the locks on other files that may protect this one, and that `is_selected` accepts.
    pub(super) fn list_other_locks(
        &self,
        is_selected: impl Fn(&HeldLock) -> bool,
    ) -> Vec<Arc<HeldLock>> {
        let is_listed = |lock: &Arc<HeldLock>| {
            is_selected(lock)
                && !std::ptr::eq(lock.driver.get_shared_file(), &*self.shared)
                && !lock.driver.is_lost()
                && self.shared.snapshot.is_none()
        };
        let locks = self.shared.lock_fence.registry.locks.lock();
        locks.iter().filter_map(Weak::upgrade).filter(is_listed).collect()
    }

    pub(super) fn may_need_fence(&self) -> bool {
        !self.list_unfenced_locks(self.shared.lock_fence.get_fenced_generation()).is_empty()
            || !self.list_unchecked_locks().is_empty()
    }

    /// Runs the freshness round `read`. If one of the client's locks requires a fence, it sets that and
    /// reads again.
    pub(crate) async fn read_after_fence<F: Future<Output = Result<LatestRead, Unavailable>>>(
        &self,
        read: impl Fn() -> F,
    ) -> Result<LatestRead> {
        if !self.list_unchecked_locks().is_empty() {
            Box::pin(self.wait_for_marked_rewrite()).await?;
        }
        let fenced_generation = self.shared.lock_fence.get_fenced_generation();
        let locks = self.list_unfenced_locks(fenced_generation);
        if locks.is_empty() {
            return Ok(read().await?);
        }
        let requirements =
            join_all(locks.iter().map(|lock| Box::pin(lock.fetch_requirement(self))));
        let (latest, requirements) = futures::future::join(Box::pin(read()), requirements).await;
        let (latest, requirement) =
            (latest?, combine_requirements(requirements, fenced_generation));
        // A fence must not become the first version of a file, and no version follows a deletion.
        let Some(root) =
            latest.root.as_ref().filter(|it| requirement.generation > 0 && !it.deleted)
        else {
            return Ok(latest);
        };
        // This is not recorded, because it says nothing about the client's other lock files.
        if requirement.digest.is_some_and(|digest| root.withdrawn_digest == Some(digest)) {
            return Ok(latest);
        }
        let allows_commits = locks.iter().any(|lock| lock.allows_commits);
        // The task outlives a cancelled read, whose successor would otherwise commit a second version.
        join_task(self.spawn_task(self.clone().set_fence(
            requirement,
            root.version,
            allows_commits,
        )))
        .await?;
        Ok(Box::pin(read()).await?)
    }

    /// `read_version` is the result of a read that began after the locks of `requirement` were acquired.
    async fn set_fence(
        self,
        requirement: FenceRequirement,
        read_version: Version,
        allows_commits: bool,
    ) -> Result<()> {
        let (state, remote) = (&self.shared.lock_fence, &self.shared.remote);
        let _fence_guard = state.fence_mutex.lock().await;
        if state.get_fenced_generation() >= requirement.generation {
            return Ok(());
        }
        let placement = remote.get_placement();
        if allows_commits
            && placement.quorums.is_write_quorum(remote.get_reachable_shares(&placement))
            && let Ok(writer) = self.get_writer()
        {
            let generation = state.registry.generation.load(Ordering::SeqCst);
            let edit = Edit::new().ignore_leases().use_reserve().retry_on_conflict();
            let edit = Edit { withdrawn_digest: requirement.digest, ..edit };
            if let Ok(_) | Err(Error::Deleted) = writer.commit_edit(edit, None).await {
                state.record_fence(generation);
                return Ok(());
            }
        }
        match self.acquire_version_fence(read_version, requirement.generation).await {
            Err(Error::Deleted) => Ok(()),
            result => result,
        }
    }
}
