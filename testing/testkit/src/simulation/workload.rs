//! Clients that issue random operations, and record each for the checker.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures::future::{try_join, try_join_all};
use tokio::time::{Instant, sleep, timeout};
use truckee_checker::{ReadOutcome, Resolution, Step, WriteOutcome, generate_bytes};
use truckee_client::{
    CACHE_LEASE_TERM, ClientOptions, Edit, Error, File, LEASE_LIFETIME, LeaseMode, ReadResult,
    StreamPosition, Version, WriteReceipt,
};
use truckee_format::FileId;
use truckee_protocol::Role;

use super::faults::{restrict_client, trigger_fault};
use super::world::{OpenWrite, SimulatedFile, build_acknowledgement};
use super::{Event, Profile, World};
use crate::{Random, SimulatedClient};

/// Every operation must return within this time, whatever the faults.
const OPERATION_TIMEOUT: Duration = Duration::from_secs(900);
/// Some clients' versions expire during the run.
const SHORT_VERSION_RETENTION: Duration = Duration::from_secs(8);
/// The least stream length that a client stages.
const STAGED_BYTES: u64 = 4 << 20;

/// Runs one client after another, each until it is killed or exits, while operations remain.
pub(super) async fn run_clients(world: &Arc<World>) -> Result<()> {
    let mut random = world.grid.fork_generator();
    while world.state.lock().started_operation_count < world.plan.operation_count {
        let actor =
            Actor::create(world, ClientOptions { timeout: world.generate_timeout(&mut random) });
        let process = actor.client.process.clone();
        if world.plan.profile == Profile::MinimalQuorums && random.generate_bool(80) {
            restrict_client(world, process.get_node(), &mut random);
        }
        let loops: Vec<_> = (0..random.choose_item(&[1, 1, 2, 3]))
            .map(|_| actor.clone().run_operations(random.fork_generator()))
            .collect();
        match process.spawn_task(try_join_all(loops)).await {
            Ok(result) => drop(result?),
            Err(error) if error.is_cancelled() => world.count_event(Event::ClientKilled),
            Err(error) => return Err(error.into()),
        }
        process.kill_process();
    }
    Ok(())
}

/// Has new clients read the first file's version in turn, so that the checker can compare them.
pub(super) async fn probe_version(world: &Arc<World>) {
    for _ in 0..3 {
        let actor = Actor::create(world, ClientOptions::default());
        if let Ok(file) = actor.open_file(0).await {
            let _outcome = file.read_version().await.expect("a read fails only as unavailable");
        }
    }
}

fn build_edit(steps: &[Step]) -> Edit {
    steps.iter().fold(Edit::new(), |edit, step| match *step {
        Step::Write { offset, length, seed } => edit.write(offset, generate_bytes(seed, length)),
        Step::Append { length, seed } => edit.append(generate_bytes(seed, length)),
        Step::Zero { offset, length } => edit.zero(offset, length),
        Step::SetSize { size } => edit.set_size(size),
        Step::Delete => edit.delete_file(),
        Step::Restore { .. } => unreachable!("a restore is staged"),
    })
}

/// One client and its number in the history.
#[derive(Clone)]
pub(super) struct Actor {
    world: Arc<World>,
    number: u64,
    pub(super) client: SimulatedClient,
}

/// One file as an [`Actor`] has opened it.
pub(super) struct RecordedFile<'a> {
    actor: &'a Actor,
    pub(super) index: usize,
    pub(super) file: File,
    is_exclusive: bool,
}

impl Actor {
    pub(super) fn create(world: &Arc<World>, options: ClientOptions) -> Self {
        let client = world.grid.create_custom_client(Role::Client, options);
        world.observer.add_client(client.key.get_public_key(), client.process.clone());
        let mut state = world.state.lock();
        let number = state.clients.len() as u64 + 1;
        // The simulated files fit the default cache, which would spare liars most requests for blocks.
        client.set_cache_capacity(
            [0, truckee_client::DEFAULT_CACHE_BYTES, 64 << 10][number as usize % 3],
        );
        if number.is_multiple_of(4) {
            client.set_version_retention(SHORT_VERSION_RETENTION);
        }
        state.clients.push((number, client.process.get_node()));
        tracing::info!(client = number, key = ?client.key, "starting");
        Self { world: world.clone(), number, client }
    }

    pub(super) async fn open_file(&self, index: usize) -> Result<RecordedFile<'_>, Error> {
        let file = self.client.open_file(&self.world.files[index].capability).await?;
        // Classic and fast proposals meet in one file after a move or a migration.
        let client_interval = if self.world.plan.grid.seed.is_multiple_of(8) { 2 } else { 8 };
        file.force_classic_proposals(self.number.is_multiple_of(client_interval));
        Ok(RecordedFile { actor: self, index, file, is_exclusive: false })
    }

    /// Creates a file amid the faults. The recovery reads it back.
    async fn create_side_file(&self, random: &mut Random) -> Result<()> {
        let (size, start_time) = (random.generate_skewed(1 << 40), Instant::now());
        match self.client.create_file(self.world.plan.encoding, size).await {
            Ok(file) => {
                self.world.count_event(Event::FileCreated);
                let file =
                    SimulatedFile::new(&self.world.grid, &self.world.observer, &file, start_time);
                self.world.state.lock().side_files.push((file, size));
                Ok(())
            }
            result @ Err(Error::Unavailable(_) | Error::DiskFull { .. }) => {
                self.world.check_write_availability(None, &result)
            }
            Err(error) => bail!("unexpected creation error: {error}"),
        }
    }

    async fn run_operations(self, mut random: Random) -> Result<()> {
        let (world, plan) = (&self.world, &self.world.plan);
        for _ in
            0..=random.generate_index(if plan.profile == Profile::MinimalQuorums { 3 } else { 30 })
        {
            if plan.max_think_ms > 0 {
                sleep(random.generate_delay(plan.max_think_ms)).await;
            }
            {
                let mut state = world.state.lock();
                if state.started_operation_count >= plan.operation_count {
                    break;
                }
                state.started_operation_count += 1;
            }
            trigger_fault(world, (self.number, self.client.process.get_node()), &mut random);
            if random.generate_bool(2) {
                self.create_side_file(&mut random).await?;
            }
            let opened = self.open_file(random.generate_index(plan.file_count)).await;
            world.check_availability(&opened)?;
            if let Ok(mut file) = opened {
                if plan.uses_cache_leases {
                    Box::pin(file.begin_caching(&mut random)).await?;
                }
                let operation =
                    timeout(OPERATION_TIMEOUT, Box::pin(file.run_operation(&mut random)));
                operation.await.context("an operation never returned")??;
            }
        }
        Ok(())
    }
}

impl RecordedFile<'_> {
    pub(super) fn get_world(&self) -> &World {
        &self.actor.world
    }

    pub(super) fn get_client(&self) -> &SimulatedClient {
        &self.actor.client
    }

    pub(super) fn get_file_id(&self) -> FileId {
        self.file.get_capability().get_file_id()
    }

    /// Makes the handle use cache leases. Half of the time it then asks for one, after the pause that
    /// shares require since the last write.
    async fn begin_caching(&mut self, random: &mut Random) -> Result<()> {
        self.file = self.file.to_cached();
        let key = (self.index, self.actor.number);
        self.actor.world.state.lock().cached_files.insert(key, self.file.clone());
        if random.generate_bool(50) {
            sleep(CACHE_LEASE_TERM * random.choose_item(&[0, 1, 2, 5])).await;
            let _outcome = self.read_version().await?;
        }
        Ok(())
    }

    fn generate_offset(&self, random: &mut Random) -> u64 {
        let offset = random.generate_skewed(self.actor.world.plan.hot_bytes);
        match random.generate_index(20) {
            0 => offset + (50 << 30),
            1..10 => offset.next_multiple_of(4096),
            _ => offset,
        }
    }

    fn generate_step(&self, random: &mut Random) -> Step {
        let (offset, seed) = (self.generate_offset(random), random.generate_seed());
        let unaligned_length = random.generate_skewed(12_000);
        let length = random.choose_item(&[4096, 8192, unaligned_length, unaligned_length]);
        match random.generate_index(20) {
            0..11 => Step::Write { offset, length, seed },
            11..15 => Step::Append { length, seed },
            15..17 => Step::Zero { offset, length: length * random.choose_item(&[1, 100]) },
            19 if self.actor.world.plan.allows_deletion => Step::Delete,
            _ => Step::SetSize { size: offset },
        }
    }

    fn generate_steps(&self, random: &mut Random) -> Vec<Step> {
        let mut steps: Vec<_> =
            (0..random.choose_item(&[1, 1, 1, 2, 3])).map(|_| self.generate_step(random)).collect();
        if steps.contains(&Step::Delete) {
            steps = vec![Step::Delete];
        }
        steps
    }

    async fn run_operation(&self, random: &mut Random) -> Result<()> {
        let world = &self.actor.world;
        let open_write = random.find_item(&world.state.lock().open_writes);
        if let Some(write) = open_write.filter(|write| write.file_index == self.index)
            && random.generate_bool(30)
        {
            return self.resolve_write(write).await.map(drop);
        }
        if world.plan.uses_snapshots && random.generate_bool(25) {
            return Box::pin(self.run_snapshot_operation(random)).await;
        }
        if world.plan.retains_versions && random.generate_bool(30) {
            return Box::pin(self.run_version_operation(random)).await;
        }
        if !random.generate_bool(world.plan.write_percent) {
            return match random.generate_index(10) {
                0..2 => self.read_pinned(random).await,
                2 => self.read_version().await.map(drop),
                3 => {
                    // From the third concurrent read on, each follows another's freshness round.
                    let reads = (0..4).map(|_| self.read_range(self.generate_offset(random), 4096));
                    try_join_all(reads).await.map(drop)
                }
                4..7 => self.read_range(0, world.plan.hot_bytes.min(48 << 10)).await.map(drop),
                _ => self
                    .read_range(self.generate_offset(random), random.generate_skewed(20_000))
                    .await
                    .map(drop),
            };
        }
        let steps = self.generate_steps(random);
        let edit = world.add_retention(build_edit(&steps), random);
        if world.plan.uses_leases && random.generate_bool(30) {
            return self.write_under_lease(steps, random).await;
        }
        match random.generate_index(10) {
            0..3 => self.record_write(steps, None, self.file.commit(edit)).await.map(drop),
            3..5 => self
                .record_write(steps, None, self.file.commit(edit.retry_on_conflict()))
                .await
                .map(drop),
            5..7 => {
                let Ok(base) = self.read_version().await? else { return Ok(()) };
                self.record_write(steps, Some(base), self.file.commit(edit.if_version(base)))
                    .await
                    .map(drop)
            }
            7 => self.write_exclusively(random).await,
            _ => self.write_stream(random).await,
        }
    }

    async fn write_under_lease(&self, steps: Vec<Step>, random: &mut Random) -> Result<()> {
        let world = &self.actor.world;
        let mode =
            random.choose_item(&[LeaseMode::Exclusive, LeaseMode::Exclusive, LeaseMode::Shared]);
        let holder = Arc::new((self.actor.client.key.get_public_key(), self.get_file_id()));
        world.state.lock().lease_holders.push(Arc::downgrade(&holder));
        let start_time = Instant::now();
        let lease = match self.file.acquire_lease(mode).await {
            Ok(lease) => lease,
            Err(Error::Leased { .. } | Error::Deleted) => return Ok(()),
            Err(_) if world.get_level() == truckee_checker::Level::Integrity => return Ok(()),
            result @ Err(
                Error::Unavailable(_) | Error::Contended { .. } | Error::DiskFull { .. },
            ) => {
                return world.check_write_availability(Some(self.get_file_id()), &result);
            }
            Err(error) => bail!("unexpected lease error: {error}"),
        };
        world.count_event(Event::LeaseAcquired);
        let grant_time = Instant::now();
        world.state.lock().lease_grants.push((*holder, mode, start_time..grant_time));
        let (base, edit) = (lease.get_status().version, build_edit(&steps));
        sleep(random.generate_delay(world.plan.max_think_ms.max(1))).await;
        let _outcome =
            self.record_write(steps, Some(base), self.file.commit(edit.if_version(base))).await?;
        // A holder relies on a grant for less than the lifetime, whatever the servers have lost.
        let is_superseded =
            world.state.lock().lease_grants.iter().any(|(rival, rival_mode, times)| {
                (rival.0 != holder.0 && rival.1 == holder.1)
                    && mode.max(*rival_mode) == LeaseMode::Exclusive
                    && times.start > grant_time
                    && times.end.elapsed() > LEASE_LIFETIME / 2
            });
        let changed_version = world.observer.find_foreign_change(holder.1, base, &holder.0);
        if (is_superseded || changed_version.is_some())
            && matches!(lease.verify_held().await, Ok(true))
            && world.get_level() != truckee_checker::Level::Integrity
            && world.plan.profile != Profile::OldDisks
        {
            match changed_version {
                Some(version) => {
                    bail!("version {version} changed the contents under a {mode} lease")
                }
                None => bail!("a {mode} lease continues after another client's conflicting lease"),
            }
        }
        lease.release().await;
        Ok(())
    }

    async fn write_exclusively(&self, random: &mut Random) -> Result<()> {
        let Ok(mut base) = self.read_version().await? else { return Ok(()) };
        let exclusive = Self { file: self.file.to_exclusive(base), is_exclusive: true, ..*self };
        for _ in 0..2 {
            let steps = self.generate_steps(random);
            let commit = exclusive.file.commit(build_edit(&steps));
            match exclusive.record_write(steps, Some(base), commit).await? {
                Ok(receipt) => base = receipt.version,
                Err(_) => break,
            }
        }
        let [first, second] = [(); 2].map(|()| {
            let steps = self.generate_steps(random);
            self.record_write(steps.clone(), None, exclusive.file.commit(build_edit(&steps)))
        });
        try_join(first, second).await.map(drop)
    }

    async fn write_stream(&self, random: &mut Random) -> Result<()> {
        let (world, seed) = (&self.actor.world, random.generate_seed());
        let mut length = random.generate_skewed(30_000);
        if world.state.lock().staged_write_count < world.plan.staged_write_count {
            world.state.lock().staged_write_count += 1;
            length += STAGED_BYTES;
        }
        let (position, steps) = if random.generate_bool(30) {
            let steps = vec![Step::SetSize { size: 0 }, Step::Write { offset: 0, length, seed }];
            (StreamPosition::Replace, steps)
        } else {
            let offset = self.generate_offset(random);
            (StreamPosition::Offset(offset), vec![Step::Write { offset, length, seed }])
        };
        let data = generate_bytes(seed, length);
        let settings = random.choose_item(&[Edit::new(), Edit::new().retry_on_conflict()]);
        let settings = world.add_retention(settings, random);
        self.record_write(steps, None, self.file.write_stream(position, &data[..], settings))
            .await
            .map(drop)
    }

    /// Records an empty version that the client may commit by itself from now on, with an unknown outcome.
    pub(super) fn record_possible_empty_version(&self) {
        let Actor { world, number, .. } = self.actor;
        let start_time = world.advance_clock();
        world.recorder.begin_write(*number, self.index as u64, start_time, Vec::new(), None);
    }

    /// Runs and records `commit`. The outer error is one that no fault should cause.
    pub(super) async fn record_write(
        &self,
        steps: Vec<Step>,
        base: Option<Version>,
        commit: impl Future<Output = Result<WriteReceipt, Error>>,
    ) -> Result<Result<WriteReceipt, Error>> {
        let (world, client, file) = (&self.actor.world, self.actor.number, self.index as u64);
        let start_time = world.advance_clock();
        tracing::info!(client, file, start_time, ?steps, ?base, "writing");
        let handle =
            world.recorder.begin_write(client, file, start_time, steps, base.map(|base| base.0));
        let author = self.actor.client.key.get_public_key();
        let first_index = if self.is_exclusive { 0 } else { world.observer.count_proposals() };
        world.state.lock().write_authors.insert(start_time, (author, first_index));
        if world.list_cached_views(self.index).iter().any(|(holder, _)| *holder != client) {
            world.count_event(Event::WriteMetCacheLease);
        }
        let result = commit.await;
        let end_time = world.advance_clock();
        world.record_cached_reads(self.index);
        tracing::info!(client, start_time, result = ?result.as_ref().map_err(Error::to_string));
        let (event, outcome) = match &result {
            Ok(receipt) => (Event::WriteAcknowledged, build_acknowledgement(*receipt)),
            Err(Error::Conflict { .. }) => (Event::WriteConflict, WriteOutcome::Conflict),
            Err(Error::Unavailable(_) | Error::Contended { .. }) => {
                (Event::WriteUnavailable, WriteOutcome::Refused)
            }
            Err(Error::DiskFull { .. }) => (Event::WriteDiskFull, WriteOutcome::Refused),
            // Over f liars can invent a lease.
            Err(Error::Leased { .. })
                if world.plan.uses_leases
                    || world.get_level() == truckee_checker::Level::Integrity =>
            {
                (Event::WriteLeased, WriteOutcome::Refused)
            }
            Err(Error::Deleted) => (Event::FileDeleted, WriteOutcome::Deleted),
            Err(Error::Indeterminate { pending, .. }) => {
                let open_write =
                    OpenWrite { file_index: self.index, handle, end_time, pending: *pending };
                world.state.lock().open_writes.push(open_write);
                let version = Some(pending.version.0);
                (
                    Event::WriteIndeterminate,
                    WriteOutcome::Indeterminate { version, resolution: None },
                )
            }
            // Over f liars can make two writers win one version, and a client must then report it.
            Err(Error::Forked { .. }) if world.get_level() == truckee_checker::Level::Integrity => {
                (Event::WriteUnavailable, WriteOutcome::Refused)
            }
            Err(error) => bail!("unexpected write error: {error}"),
        };
        world.count_event(event);
        world.recorder.finish_write(handle, end_time, outcome);
        if let Ok(receipt) = &result {
            let author = self.actor.client.key.get_public_key();
            if world.observer.is_version_recovered(self.get_file_id(), receipt.version, author) {
                world.state.lock().recovered_writes.insert((client, file, start_time), end_time);
            }
            self.observe_acknowledgement(receipt.version);
        }
        world.check_write_availability(Some(self.get_file_id()), &result)?;
        Ok(result)
    }

    fn observe_acknowledgement(&self, version: Version) {
        let Actor { world, number, client } = self.actor;
        world.observer.observe_acknowledgement(self.get_file_id(), version);
        let trigger = world.state.lock().acknowledgement_triggers.remove(number);
        if trigger.is_some_and(|trigger| trigger.send(()).is_ok()) {
            tracing::info!(client = number, "killed at an acknowledgement");
            world.count_event(Event::KilledAtAcknowledgement);
            client.process.kill_process();
        }
    }

    pub(super) async fn resolve_write(&self, write: OpenWrite) -> Result<Result<(), Error>> {
        let world = &self.actor.world;
        let result = self.file.resolve_write(write.pending).await;
        tracing::info!(client = self.actor.number, pending = %write.pending, ?result, "resolved");
        let (event, resolution) = match result {
            Ok(true) => {
                (Event::ResolvedApplied, Resolution::Applied { time_ns: world.advance_clock() })
            }
            Ok(false) => (Event::ResolvedNotApplied, Resolution::NotApplied),
            Err(error @ Error::Indeterminate { .. }) => return Ok(Err(error)),
            Err(_) if world.get_level() == truckee_checker::Level::Integrity => return Ok(Ok(())),
            Err(error) => bail!("unexpected error resolving {}: {error}", write.pending),
        };
        let open_writes = &mut world.state.lock().open_writes;
        if let Some(position) = open_writes.iter().position(|open| open.handle == write.handle) {
            open_writes.remove(position);
            world.count_event(event);
            let (version, resolution) = (Some(write.pending.version.0), Some(resolution));
            let outcome = WriteOutcome::Indeterminate { version, resolution };
            world.recorder.finish_write(write.handle, write.end_time, outcome);
        }
        Ok(Ok(()))
    }

    /// Runs and records `read`. The outer error is one that no fault should cause.
    pub(super) async fn record_read(
        &self,
        offset: u64,
        length: u64,
        pinned: Option<Version>,
        read: impl Future<Output = Result<ReadResult, Error>>,
    ) -> Result<Result<ReadResult, Error>> {
        let (world, client, file) = (&self.actor.world, self.actor.number, self.index as u64);
        let (start_time, pinned) = (world.advance_clock(), pinned.map(|version| version.0));
        tracing::info!(client, file, start_time, offset, length, ?pinned, "reading");
        let handle = world.recorder.begin_read(client, file, start_time, offset, length, pinned);
        let record_cache_lease = || {
            if self.file.get_cached_view().is_some() {
                let mut state = world.state.lock();
                let time = state.leased_read_times.entry((client, file)).or_default();
                *time = start_time.max(*time);
            }
        };
        record_cache_lease();
        let result = read.await;
        // The read may have waited for the last grants of an earlier round.
        record_cache_lease();
        tracing::info!(client, start_time, result = ?result.as_ref().map(|read| read.version).map_err(Error::to_string));
        let (event, outcome) = match &result {
            Ok(read) => (
                Event::ReadReturned,
                ReadOutcome::from_bytes(read.version.0, read.size, &read.data),
            ),
            Err(Error::Deleted) => (Event::FileDeleted, ReadOutcome::Deleted),
            Err(Error::VersionNotRetained { .. })
                if world.plan.retains_versions && pinned.is_some() =>
            {
                (Event::ReadUnavailable, ReadOutcome::Failed)
            }
            Err(Error::Unavailable(_)) => (Event::ReadUnavailable, ReadOutcome::Failed),
            Err(Error::NoVersion | Error::Forked { .. })
                if world.get_level() == truckee_checker::Level::Integrity =>
            {
                (Event::ReadUnavailable, ReadOutcome::Failed)
            }
            Err(error) => bail!("unexpected read error: {error}"),
        };
        world.count_event(event);
        world.recorder.finish_read(handle, world.advance_clock(), outcome);
        world.check_availability(&result)?;
        Ok(result)
    }

    pub(super) async fn read_range(
        &self,
        offset: u64,
        length: u64,
    ) -> Result<Result<ReadResult, Error>> {
        self.record_read(offset, length, None, self.file.read(offset, length)).await
    }

    async fn read_version(&self) -> Result<Result<Version, Error>> {
        let read = async {
            let status = self.file.get_status().await?;
            Ok(ReadResult { version: status.version, size: status.size, data: Default::default() })
        };
        Ok(self.record_read(0, 0, None, read).await?.map(|read| read.version))
    }

    async fn read_pinned(&self, random: &mut Random) -> Result<()> {
        let mut pinned = None;
        let pin = async {
            let status = pinned.insert(self.file.pin_latest().await?).get_status();
            Ok(ReadResult { version: status.version, size: status.size, data: Default::default() })
        };
        let status = self.record_read(0, 0, None, pin).await?;
        let (Ok(status), Some(reader)) = (status, pinned) else { return Ok(()) };
        for _ in 0..2 {
            sleep(random.generate_delay(4000)).await;
            let (offset, length) = (self.generate_offset(random), random.generate_skewed(60_000));
            let read = async {
                Ok(ReadResult { data: reader.read(offset, length).await?, ..status.clone() })
            };
            if self.record_read(offset, length, Some(status.version), read).await?.is_ok()
                && self.read_version().await?.is_ok_and(|version| version > status.version)
            {
                self.actor.world.count_event(Event::ReplacedVersionRead);
            }
        }
        Ok(())
    }
}
