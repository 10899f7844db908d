//! The state that the workload, the faults and the checks of one seed share.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::task::AbortHandle;
use tokio::time::Instant;
use truckee_checker::{Level, ReadOutcome, Recorder, Step, WriteHandle, WriteOutcome};
use truckee_client::{
    Capability, ClientOptions, Edit, Error, File, PendingWrite, VersionView, WriteReceipt,
};
use truckee_format::{FileId, PublicKey};
use truckee_protocol::{Quorums, Refusal};
use truckee_quorum::Failure;

use super::losses::Restoration;
use super::observer::Observer;
use super::retention::NamedVersions;
use super::snapshots::GridSnapshot;
use super::{Coverage, Event, Plan, Profile};
use crate::{Coalition, DiskSnapshot, Node, Random, SimulatedGrid};

pub(super) struct SimulatedFile {
    pub(super) capability: Capability,
    pub(super) holders: Vec<usize>,
    pub(super) quorums: Quorums,
    /// The times between which its shares were created.
    pub(super) creation: RangeInclusive<Instant>,
}

impl SimulatedFile {
    /// Describes `file`, whose creation began at `start_time` and has just returned.
    pub(super) fn new(
        grid: &SimulatedGrid,
        observer: &Observer,
        file: &File,
        start_time: Instant,
    ) -> Self {
        let shares = file.list_shares();
        let racks = shares.iter().map(|share| &*share.rack);
        // `shares` has the racks of the current roster, which may have changed during the creation.
        let quorums = Quorums::compute(&file.get_encoding(), racks).unwrap_or_else(|_| {
            let file_id = file.get_capability().get_file_id();
            let placement =
                observer.list_placements().into_iter().rfind(|it| it.file_id == file_id);
            let members = placement.expect("a server has received the placement").members;
            Quorums::compute(&file.get_encoding(), members.iter().map(|member| &*member.rack))
                .expect("the placement is valid")
        });
        Self {
            capability: file.get_capability().clone(),
            holders: grid.list_holders(file),
            quorums,
            creation: start_time..=Instant::now(),
        }
    }
}

#[derive(Clone)]
pub(super) struct TimedSnapshot {
    pub(super) server: usize,
    pub(super) time: Instant,
    pub(super) content: DiskSnapshot,
}

/// An indeterminate write.
#[derive(Clone, Copy)]
pub(super) struct OpenWrite {
    pub(super) file_index: usize,
    pub(super) handle: WriteHandle,
    pub(super) end_time: u64,
    pub(super) pending: PendingWrite,
}

#[derive(Default)]
pub(super) struct State {
    pub(super) started_operation_count: u64,
    pub(super) staged_write_count: u64,
    /// The number and node of every client so far.
    pub(super) clients: Vec<(u64, Node)>,
    pub(super) open_writes: Vec<OpenWrite>,
    pub(super) named_versions: NamedVersions,
    pub(super) grid_snapshots: Vec<GridSnapshot>,
    /// The client key of each write and the index of the first proposal that it may skip, by its start time.
    pub(super) write_authors: BTreeMap<u64, (PublicKey, usize)>,
    /// The handles that use cache leases, by file index and client number.
    pub(super) cached_files: BTreeMap<(usize, u64), File>,
    /// The start time of the last read under a valid cache lease, by client number and file index.
    pub(super) leased_read_times: BTreeMap<(u64, u64), u64>,
    /// The client key and file of each operation that uses a lease, while it runs.
    pub(super) lease_holders: Vec<Weak<(PublicKey, FileId)>>,
    /// The client key, file and mode of each acquisition, and when it ran.
    pub(super) lease_grants:
        Vec<((PublicKey, FileId), truckee_client::LeaseMode, std::ops::Range<Instant>)>,
    /// The end time of each acknowledged write that another party has decided, by its client, file and
    /// start time.
    pub(super) recovered_writes: BTreeMap<(u64, u64, u64), u64>,
    /// The servers of each fault in progress that can keep running servers from answering their peers.
    pub(super) impaired_servers: Vec<Vec<usize>>,
    /// Once old disks have exceeded their bound, the result of checking the run up to that moment.
    pub(super) verdict_within_bound: Option<Result<(), String>>,
    /// The files that were created amid the faults, with their sizes.
    pub(super) side_files: Vec<(SimulatedFile, u64)>,
    pub(super) fault_tasks: Vec<AbortHandle>,
    /// The clients that die at their next acknowledgement, each with the fault that waits for it.
    pub(super) acknowledgement_triggers: BTreeMap<u64, oneshot::Sender<()>>,
    pub(super) snapshots: Vec<TimedSnapshot>,
    pub(super) restorations: Vec<Restoration>,
    /// The servers whose disks were told to return errors.
    pub(super) failing_servers: BTreeSet<usize>,
    /// The servers whose disks were filled.
    pub(super) filled_servers: BTreeSet<usize>,
}

pub(super) struct World {
    pub(super) plan: Plan,
    pub(super) grid: SimulatedGrid,
    pub(super) files: Vec<SimulatedFile>,
    pub(super) unreliable_servers: Vec<usize>,
    pub(super) recorder: Recorder,
    pub(super) observer: Observer,
    pub(super) coalition: Coalition,
    pub(super) coverage: Arc<Mutex<Coverage>>,
    pub(super) state: Mutex<State>,
    clock: AtomicU64,
}

pub(super) fn build_acknowledgement(receipt: WriteReceipt) -> WriteOutcome {
    WriteOutcome::Acknowledged { version: receipt.version.0, size: receipt.size }
}

impl World {
    /// Starts the grid and creates the files, with no fault yet.
    pub(super) async fn create(plan: Plan) -> anyhow::Result<Arc<Self>> {
        let grid = SimulatedGrid::start(plan.grid.clone());
        let (coverage, recorder) = (Arc::<Mutex<Coverage>>::default(), Recorder::default());
        let observer = Observer::new(&grid, coverage.clone());
        for server in grid.list_servers() {
            observer.observe_server(&grid, server, None);
        }
        let (creator, mut random, mut files) =
            (grid.create_client(), grid.fork_generator(), Vec::new());
        for file_index in 0..plan.file_count as u64 {
            let size = random.choose_item(&[0, plan.hot_bytes, 60 << 30]);
            let handle = recorder.begin_write(0, file_index, 0, vec![Step::SetSize { size }], None);
            let start_time = Instant::now();
            let file = creator.allocate_file(plan.encoding).await?;
            file.set_scratch(plan.scratch_file_index == Some(file_index as usize));
            file.commit(Edit::new().set_size(size)).await?;
            recorder.finish_write(handle, 0, WriteOutcome::Acknowledged { version: 1, size });
            files.push(SimulatedFile::new(&grid, &observer, &file, start_time));
        }
        let mut world = Self {
            unreliable_servers: random.choose_subset(&files[0].holders, plan.unreliable_count),
            plan,
            grid,
            files,
            recorder,
            observer,
            coalition: Coalition::default(),
            coverage,
            state: Mutex::default(),
            clock: AtomicU64::new(1),
        };
        if world.plan.profile == Profile::Tolerable {
            world.unreliable_servers.truncate(world.count_spare_servers());
        }
        Ok(Arc::new(world))
    }

    /// Returns the next time of the history. A counter orders even simultaneous events.
    pub(super) fn advance_clock(&self) -> u64 {
        self.clock.fetch_add(1, Ordering::Relaxed)
    }

    /// Returns each client that has a valid cache lease on a file, with its version.
    pub(super) fn list_cached_views(&self, file_index: usize) -> Vec<(u64, VersionView)> {
        let state = self.state.lock();
        let files = state.cached_files.range((file_index, 0)..(file_index + 1, 0));
        files.filter_map(|(key, file)| Some((key.1, file.get_cached_view()?))).collect()
    }

    /// Records a read by each such client, even a paused one.
    pub(super) fn record_cached_reads(&self, file_index: usize) {
        for (client, view) in self.list_cached_views(file_index) {
            let (status, start_time) = (view.get_status(), self.advance_clock());
            self.state.lock().leased_read_times.insert((client, file_index as u64), start_time);
            let handle =
                self.recorder.begin_read(client, file_index as u64, start_time, 0, 0, None);
            let outcome = ReadOutcome::from_bytes(status.version.0, status.size, &[]);
            self.recorder.finish_read(handle, self.advance_clock(), outcome);
        }
    }

    pub(super) fn count_event(&self, event: Event) {
        self.coverage.lock().add_events(event, 1);
    }

    /// Returns the fewest servers that a write to any of the files can do without.
    pub(super) fn count_spare_servers(&self) -> usize {
        let counts =
            self.files.iter().map(|file| file.holders.len() - usize::from(file.quorums.write));
        counts.min().expect("there is a file")
    }

    pub(super) fn take_snapshot(&self, server: usize) {
        let content = self.grid.get_disk(server).take_snapshot();
        self.state.lock().snapshots.push(TimedSnapshot { server, time: Instant::now(), content });
    }

    /// Restarts `server` on any of its snapshots. It must have one.
    pub(super) fn restore_snapshot(&self, server: usize, random: &mut Random) {
        let mut snapshots = self.state.lock().snapshots.clone();
        snapshots.retain(|snapshot| snapshot.server == server);
        self.restore_disk(server, Some(&random.choose_item(&snapshots)));
    }

    /// Replaces the disk of `server` with `snapshot`, or with an empty one, and restarts it.
    pub(super) fn restore_disk(&self, server: usize, snapshot: Option<&TimedSnapshot>) {
        tracing::info!(server, "restoring a disk");
        let (snapshot_time, time) = (snapshot.map(|snapshot| snapshot.time), Instant::now());
        self.state.lock().restorations.push(Restoration { server, snapshot_time, time });
        let empty = DiskSnapshot::default();
        self.grid.kill_server(server);
        self.grid.get_disk(server).restore_snapshot(snapshot.map_or(&empty, |it| &it.content));
        self.grid.start_server(server);
    }

    /// Returns what the design promises for this plan.
    pub(super) fn get_level(&self) -> Level {
        let exceeds_fault_model = match self.plan.profile {
            Profile::OldDisks => self.state.lock().verdict_within_bound.is_some(),
            _ => self.plan.unreliable_count > self.plan.encoding.tolerated_liars(),
        };
        if exceeds_fault_model { Level::Integrity } else { Level::Linearizable }
    }

    /// Fails if `result` shows a lack of servers that the plan's faults do not explain.
    pub(super) fn check_availability<T>(&self, result: &Result<T, Error>) -> anyhow::Result<()> {
        match result {
            Err(
                error @ (Error::Unavailable(_)
                | Error::Indeterminate { .. }
                | Error::Contended { .. }
                | Error::DiskFull { .. }),
            ) if self.plan.profile == Profile::Tolerable => {
                anyhow::bail!("failed under tolerable faults: {error}")
            }
            _ => Ok(()),
        }
    }

    /// Like [`Self::check_availability`], for an operation that needs W servers of `file_id`, or of a
    /// new file. Drains can leave so few racks that W no longer spares the unreliable servers.
    pub(super) fn check_write_availability<T>(
        &self,
        file_id: Option<FileId>,
        result: &Result<T, Error>,
    ) -> anyhow::Result<()> {
        match self.check_availability(result) {
            Err(_) if !self.can_spare_servers(file_id, self.unreliable_servers.clone()) => Ok(()),
            Err(_)
                if result
                    .as_ref()
                    .is_err_and(|error| self.is_refused_for_lease(file_id, error)) =>
            {
                Ok(())
            }
            result => result,
        }
    }

    /// Returns whether a reliable server has refused because of a live client that still holds or
    /// acquires a lease on `file_id`. No other client can tell at most f such servers from liars.
    fn is_refused_for_lease(&self, file_id: Option<FileId>, error: &Error) -> bool {
        let Error::Unavailable(cause) = error else { return false };
        let (roster, state) = (self.grid.get_roster(), self.state.lock());
        cause.failures.iter().any(|(name, failure)| {
            let Failure::Refused(Refusal::Leased(claim) | Refusal::LeaseUnproven(claim)) = failure
            else {
                return false;
            };
            let mut holders = state.lease_holders.iter().filter_map(Weak::upgrade);
            holders.any(|holder| (holder.0, Some(holder.1)) == (claim.credential.key, file_id))
                && self.unreliable_servers.iter().all(|it| roster.servers[*it].name != *name)
        })
    }

    /// Returns whether each placement so far of `file_id`, or of any file, has W members outside `servers`.
    pub(super) fn can_spare_servers(
        &self,
        file_id: Option<FileId>,
        servers: impl IntoIterator<Item = usize>,
    ) -> bool {
        let ids: Vec<_> = servers.into_iter().map(|it| self.grid.get_server_id(it)).collect();
        self.observer.list_placements().iter().all(|placement| {
            let others = placement.members.iter().filter(|member| !ids.contains(&member.server));
            file_id.is_some_and(|file_id| file_id != placement.file_id)
                || others.count() >= placement.quorums.write.into()
        })
    }

    /// Returns a client's timeout. Its range stands for client clocks that run fast or slow.
    pub(super) fn generate_timeout(&self, random: &mut Random) -> Duration {
        if self.plan.profile == Profile::Tolerable {
            return ClientOptions::default().timeout;
        }
        Duration::from_millis(random.choose_item(&[60, 700, 7000, 7000, 7000, 20_000]))
    }
}
