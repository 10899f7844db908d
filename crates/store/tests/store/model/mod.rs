//! Random operations against a plain model, with crashes, full disks and failed syncs.
//!
//! After each crash every share must equal its model at some log position that is at least its last
//! one reported durable. `STORE_SEED_COUNT` and `STORE_SEED_OFFSET` select other seeds.

mod retention;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};
use tokio::task::JoinHandle;
use tokio::time::Instant;
use truckee_format::{
    Encoding, NodeId, SEGMENT_LIMIT, SegmentRange, SignedProposal, SignedRoot, StagingId, Version,
    View,
};
use truckee_store::{
    LogPosition, MemoryDisk, PowerLoss, Result, RetainedState, Share, StagingBase, StoreError,
    StoreOptions,
};

use crate::fixture::*;

const SHARE_COUNT: usize = 3;
const STEP_COUNT: usize = 250;
/// Edits cluster at the boundaries of tiles of every tier.
const HOT_SEGMENTS: [u64; 6] =
    [0, 980, (1 << 16) - 40, (1 << 22) - 40, (1 << 28) - 40, SEGMENT_LIMIT - 400];

#[derive(Clone, Default)]
struct ShareModel {
    control: Bytes,
    applied: Arc<Content>,
    latest_root: Option<Arc<SignedRoot>>,
    accepted: Option<Arc<Candidate>>,
    /// The state of each version that `applied` lists.
    retained_states: RetainedStates,
}

type RetainedStates = BTreeMap<Version, RetainedState>;
type Summary = (
    Bytes,
    Option<Arc<SignedRoot>>,
    Option<Arc<SignedRoot>>,
    Option<Arc<SignedProposal>>,
    RetainedStates,
);
type Models = [Option<ShareModel>; SHARE_COUNT];

impl ShareModel {
    fn build_summary(&self) -> Summary {
        let accepted = self.accepted.as_ref().map(|candidate| candidate.proposal.clone());
        (
            self.control.clone(),
            self.applied.root.clone(),
            self.latest_root.clone(),
            accepted,
            self.retained_states.clone(),
        )
    }

    fn apply_content(&mut self, content: Content) {
        let latest = self.latest_root.as_ref().map_or(Version(0), |root| root.version);
        if content.get_version() > latest {
            self.latest_root = content.root.clone();
        }
        self.adopt_retained_list(&content);
        self.applied = Arc::new(content);
        self.accepted = None;
    }

    fn verify_share(&self, share: &Share) {
        assert!(self.build_summary() == read_summary(share), "the voting state differs");
        self.applied.verify_version(share).unwrap();
        self.list_versions(RetainedState::Stored).iter().for_each(|it| it.verify_retained(share));
        if let Some(candidate) = &self.accepted {
            let view = View::Accepted(candidate.proposal.body.compute_digest());
            candidate.content.verify_view(&share.lock(), view).unwrap();
        }
    }
}

fn read_summary(share: &Share) -> Summary {
    let guard = share.lock();
    let (applied, latest) = (guard.get_applied_root().cloned(), guard.get_latest_root().cloned());
    let versions = guard.get_retained_list().get_entries().iter().map(|entry| entry.version);
    let states = versions.map(|it| (it, guard.get_retained_state(it).unwrap())).collect();
    (guard.get_control().clone(), applied, latest, guard.get_accepted().cloned(), states)
}

/// A version that was applied, and until when it must stay readable.
struct OldVersion {
    share_number: usize,
    content: Arc<Content>,
    pin_deadline: Option<Instant>,
    pin_position: LogPosition,
}

struct Simulation {
    random: ChaCha8Rng,
    disk: MemoryDisk,
    options: StoreOptions,
    cache_budget_bytes: u64,
    running: RunningStore,
    models: Models,
    /// The model of each share after each of its mutations, from the last one known to be durable.
    snapshots: [Vec<(LogPosition, Option<ShareModel>)>; SHARE_COUNT],
    old_versions: Vec<OldVersion>,
    /// It runs beside the other steps.
    leak_search: Option<JoinHandle<Result<bool>>>,
    has_fault: bool,
    was_disk_limited: bool,
    /// Whether proposals retain their parents.
    retains_versions: bool,
}

type Coverage = BTreeMap<&'static str, u64>;

impl Simulation {
    fn new(seed: u64, retains_versions: bool) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let disk = MemoryDisk::new(seed);
        disk.set_max_delay(Duration::from_millis(random.random_range(0..3) * 2));
        disk.set_read_latency(Duration::from_millis(seed % 2 * 50));
        disk.set_write_interval(Duration::from_millis(seed / 4 % 2 * 20));
        let options = StoreOptions {
            log_bytes: 1 << random.random_range(20..22),
            overlay_bytes: 1 << random.random_range(15..23),
            metadata_cache_bytes: 1 << random.random_range(12..20),
            record_cache_bytes: 1 << (12 + seed % 9),
            free_extent_count: 1 << (seed % 5),
            data_file_bytes: 1 << [20, 21, 30][seed as usize % 3],
            direct_write_bytes: 1 << [0, 15, 16, 17][seed as usize % 4],
            share_cache_bytes: 0,
            history_length: 16,
            leak_search_group_count: if retains_versions { 16 } else { usize::MAX },
            staging_timeout: Duration::from_secs(20),
            ..StoreOptions::build_small()
        };
        let running = RunningStore::open(Arc::new(disk.clone()), options.clone()).unwrap();
        Self {
            random,
            disk,
            options,
            cache_budget_bytes: [0, 0, 1 << 20, 64 << 20][seed as usize / 4 % 4],
            running,
            models: Models::default(),
            snapshots: std::array::from_fn(|_| vec![Default::default()]),
            old_versions: Vec::new(),
            leak_search: None,
            has_fault: false,
            was_disk_limited: false,
            retains_versions,
        }
    }

    fn choose_segment(&mut self) -> u64 {
        HOT_SEGMENTS[self.random.random_range(0..HOT_SEGMENTS.len())]
            + self.random.random_range(0..150)
    }

    fn build_candidate(&mut self, number: usize, parent: &Content) -> Candidate {
        let start = self.choose_segment();
        let length = [1, 3, 20, 150][self.random.random_range(0..4)];
        let end = start + self.random.random_range(1..=length);
        let (replaced, density) = match self.random.random_range(0..20) {
            0 => (SegmentRange::new(start, SEGMENT_LIMIT), 0.0),
            1 => (SegmentRange::new(0, SEGMENT_LIMIT), 0.9),
            2 | 3 => (SegmentRange::new(start, end), 0.0),
            4..=6 => (SegmentRange::new(start, end), 0.7),
            _ => (SegmentRange::new(start, end), 1.0),
        };
        let written: Vec<u64> = (start..end).filter(|_| self.random.random_bool(density)).collect();
        let candidate =
            parent.build_edit(build_file_id(number as u8), replaced, written, self.random.random());
        if self.retains_versions { self.change_retained_list(parent, candidate) } else { candidate }
    }

    fn record_mutation(&mut self, number: usize, share: &Share, model: ShareModel) {
        assert!(model.build_summary() == read_summary(share), "the voting state differs");
        if model.is_deleted() {
            // A deletion ends the pins.
            self.old_versions.retain(|old| old.share_number != number);
        }
        let content = model.applied.clone();
        self.old_versions.push(OldVersion {
            share_number: number,
            content,
            pin_deadline: None,
            pin_position: LogPosition::default(),
        });
        self.models[number] = Some(model.clone());
        let snapshots = &mut self.snapshots[number];
        let position = share.lock().get_log_position().max(snapshots.last().unwrap().0);
        snapshots.push((position, Some(model)));
    }

    async fn accept_candidate(
        &mut self,
        number: usize,
        share: &Share,
        model: &mut ShareModel,
    ) -> Result<()> {
        let mut candidate = self.build_candidate(number, &model.applied);
        if self.random.random_bool(0.25) {
            stage_candidate(share, &mut candidate, StagingId(self.random.random_range(0..3)))
                .await?;
        }
        share.lock().accept(candidate.proposal.clone(), &candidate.payload)?;
        model.accepted = Some(Arc::new(candidate));
        self.record_mutation(number, share, model.clone());
        Ok(())
    }

    /// Skips versions, or reinstalls part of the applied one, inline or through a staging.
    async fn install_version(
        &mut self,
        number: usize,
        share: &Share,
        model: &mut ShareModel,
    ) -> Result<()> {
        let mut target = Content::clone(&model.applied);
        for _ in 0..self.random.random_range(u32::from(target.root.is_none())..3) {
            target = self.build_candidate(number, &target).content;
        }
        let (old, new) = (&model.applied.segments, &target.segments);
        let differing = old.keys().chain(new.keys()).filter(|key| old.get(key) != new.get(key));
        let level = self.random.random_range(0..8);
        let mut nodes: Vec<NodeId> = (differing.copied().chain([self.choose_segment()]))
            .map(|segment| NodeId { level, index: segment >> level })
            .collect();
        nodes.sort();
        nodes.dedup();
        let (changes, runs) = target.build_changes(&nodes);
        let root = target.root.clone().unwrap();
        share.lock().offer_retained_list(target.build_retained_list())?;
        if runs.iter().map(|run| run.records.len()).sum::<usize>() < 300_000 && self.random.random()
        {
            share.lock().install(root, &changes, &runs)?;
        } else {
            let staging_id = StagingId(9);
            share.lock().create_staging(staging_id, StagingBase::Applied)?;
            nodes.iter().try_for_each(|node| share.lock().stage_hole(staging_id, *node))?;
            // Checkpoints may pass the staging's base meanwhile.
            tokio::time::sleep(Duration::from_millis(self.random.random_range(0..7000))).await;
            runs.iter().try_for_each(|run| share.lock().stage_records(staging_id, run))?;
            share.seal_staging(staging_id).await?;
            share.lock().install_staging(root, staging_id)?;
        }
        if target.get_version() > model.applied.get_version() {
            model.apply_content(target);
        }
        Ok(())
    }

    async fn mutate_share(&mut self, coverage: &mut Coverage) -> Result<()> {
        let number = self.random.random_range(0..2 * SHARE_COUNT).saturating_sub(SHARE_COUNT);
        let (file_id, store) = (build_file_id(number as u8), self.running.store.clone());
        store.wait_for_log_space().await?;
        let Some(mut model) = self.models[number].clone() else {
            let share =
                store.create_share(file_id, Encoding::default(), SHARE_INDEX, Bytes::new())?;
            self.record_mutation(number, &share, ShareModel::default());
            return Ok(());
        };
        let share = store.get_share(file_id)?.unwrap();
        match (self.random.random_range(0..100), model.accepted.clone()) {
            (choice, _) if choice == 0 || (choice < 25 && model.is_deleted()) => {
                let position = store.remove_share(file_id)?;
                self.models[number] = None;
                self.old_versions.retain(|old| old.share_number != number);
                self.snapshots[number].push((position, None));
                return Ok(());
            }
            (choice, _) if self.retains_versions && (choice >= 75 || model.is_deleted()) => {
                self.mutate_retained_versions(number, &share, &mut model, coverage)?;
            }
            (1..8, _) => {
                model.control = self.random.random::<[u8; 20]>().to_vec().into();
                share.lock().set_control(model.control.clone())?;
            }
            (8..20, _) => {
                self.install_version(number, &share, &mut model).await?;
                *coverage.entry("install").or_default() += 1;
            }
            (20..30, Some(candidate)) => {
                let proposal = candidate.build_with_ballot(self.random.random());
                share.lock().accept(proposal.clone(), &Default::default())?;
                model.accepted =
                    Some(Arc::new(Candidate { proposal, ..Candidate::clone(&candidate) }));
            }
            (30..40, _) => return self.accept_candidate(number, &share, &mut model).await,
            (_, accepted) => {
                if accepted.is_none() {
                    self.accept_candidate(number, &share, &mut model).await?;
                }
                let candidate = model.accepted.clone().unwrap();
                if self.random.random() {
                    candidate.offer_siblings(&share);
                }
                share.lock().record_root(candidate.get_root())?;
                model.apply_content(candidate.content.clone());
                *coverage.entry("commit").or_default() += 1;
            }
        }
        self.record_mutation(number, &share, model);
        Ok(())
    }

    /// Reads an old version, and sometimes pins it.
    fn read_old_version(&mut self, coverage: &mut Coverage) -> Result<()> {
        let (now, count) = (Instant::now(), self.old_versions.len());
        let recent = count.saturating_sub(self.random.random_range(1..8));
        for (index, old) in self.old_versions.iter_mut().enumerate() {
            let is_pinned = old.pin_deadline.is_some_and(|deadline| deadline > now);
            if index != recent && !is_pinned {
                continue;
            }
            let share =
                self.running.store.get_share(build_file_id(old.share_number as u8))?.unwrap();
            match old.content.verify_version(&share) {
                Err(StoreError::VersionUnavailable { .. })
                    if !is_pinned || self.was_disk_limited =>
                {
                    continue;
                }
                result => result?,
            }
            *coverage
                .entry(if is_pinned { "pinned read" } else { "retained read" })
                .or_default() += 1;
            if !is_pinned && self.random.random_bool(0.3) {
                let ttl = Duration::from_secs(self.random.random_range(1..60));
                share.lock().pin(self.random.random(), old.content.get_version(), ttl)?;
                old.pin_deadline = Some(now + ttl);
                old.pin_position = share.lock().get_log_position();
            }
        }
        Ok(())
    }

    fn forget_durable_snapshots(&mut self) {
        let store = &self.running.store;
        for snapshots in &mut self.snapshots {
            let index = snapshots.iter().rposition(|(position, _)| store.is_durable(*position));
            snapshots.drain(..index.unwrap_or(0));
        }
    }

    /// Returns whether a mutation is durable while an earlier one is not.
    fn has_overtaken_entry(&self) -> bool {
        let positions = self.snapshots.iter().flatten().map(|snapshot| snapshot.0);
        let (durable, volatile): (Vec<_>, Vec<_>) =
            positions.partition(|position| self.running.store.is_durable(*position));
        volatile.iter().any(|position| Some(position) < durable.iter().max())
    }

    /// Cancels the search for leaks. One that has finished must have found none.
    async fn finish_leak_search(&mut self, coverage: &mut Coverage) {
        let Some(search) = self.leak_search.take() else { return };
        search.abort();
        match search.await {
            Err(error) => assert!(error.is_cancelled()),
            Ok(Err(StoreError::DiskFull)) => assert!(self.was_disk_limited),
            Ok(result) => {
                assert!(!result.unwrap(), "the store has leaked space");
                *coverage.entry("leak search").or_default() += 1;
            }
        }
    }

    async fn crash_store(mut self, coverage: &mut Coverage) -> Self {
        self.finish_leak_search(coverage).await;
        self.forget_durable_snapshots();
        self.old_versions.retain_mut(|old| {
            old.pin_deadline.is_some_and(|deadline| deadline > Instant::now())
                && self.running.store.is_durable(std::mem::take(&mut old.pin_position))
        });
        *coverage.entry("pin across a crash").or_default() += self.old_versions.len() as u64;
        self.running.kill_process().await;
        self.running = loop {
            match self.random.random_range(0..6) {
                0 => self.disk.cancel_faults(),
                1 => self.disk.lose_power(PowerLoss::DropUnsynced),
                2 => self.disk.lose_power(PowerLoss::KeepUnsynced),
                _ => self.disk.lose_power(PowerLoss::TearUnsynced),
            }
            self.has_fault = self.random.random_bool(0.2);
            if self.has_fault {
                self.disk.halt_after(self.random.random_range(0..20));
            }
            match RunningStore::open(Arc::new(self.disk.clone()), self.options.clone()) {
                Ok(running) => break running,
                Err(error) => assert!(self.has_fault, "cannot open the store: {error}"),
            }
            *coverage.entry("crash in recovery").or_default() += 1;
        };
        let store = &self.running.store;
        let shares: [_; SHARE_COUNT] =
            std::array::from_fn(|number| store.get_share(build_file_id(number as u8)).unwrap());
        let summaries = shares.each_ref().map(|share| share.as_deref().map(read_summary));
        let (mut kept_positions, mut lost_positions) = (Vec::new(), Vec::new());
        for (number, snapshots) in self.snapshots.iter_mut().enumerate() {
            let index = snapshots.iter().rposition(|(_, model)| {
                model.as_ref().map(ShareModel::build_summary) == summaries[number]
            });
            let index =
                index.expect("the recovered state is no prefix that includes the durable one");
            kept_positions.push(snapshots[index].0);
            lost_positions.extend(snapshots.get(index + 1).map(|snapshot| snapshot.0));
            self.models[number] = snapshots[index].1.clone();
            *snapshots = vec![(LogPosition::default(), self.models[number].clone())];
        }
        *coverage.entry("lost tail").or_default() += lost_positions.len() as u64;
        lost_positions.retain(|position| Some(position) < kept_positions.iter().max());
        *coverage.entry("overtaken entry").or_default() += lost_positions.len() as u64;
        self.old_versions.retain(|old| self.models[old.share_number].is_some());
        self.verify_store();
        self
    }

    fn verify_store(&self) {
        let (store, mut file_ids) = (&self.running.store, Vec::new());
        for (number, model) in self.models.iter().enumerate() {
            let Some(model) = model else { continue };
            let share = store.get_share(build_file_id(number as u8)).unwrap().unwrap();
            model.verify_share(&share);
            assert_eq!(share.lock().find_damage(NodeId::ROOT.get_segments()).unwrap(), []);
            file_ids.push(share.get_file_id());
        }
        assert_eq!(store.list_shares(None, 10).unwrap(), file_ids);
        assert_eq!(store.get_usage().share_count, file_ids.len() as u64);
    }

    async fn run_step(&mut self, coverage: &mut Coverage) -> Result<()> {
        self.running.store.set_cache_budget(self.cache_budget_bytes);
        match self.random.random_range(0..100) {
            0..3 => {
                self.has_fault = true;
                self.disk.halt_after(self.random.random_range(0..60));
            }
            3 => {
                self.has_fault = true;
                self.disk.fail_sync_after(self.random.random_range(0..20));
            }
            4 if self.random.random_bool(0.3) => {
                self.was_disk_limited = true;
                let free_bytes = self.random.random_range(0..500_000);
                self.disk.set_capacity(self.disk.get_allocated_bytes() + free_bytes);
            }
            5..8 => self.disk.set_capacity(1 << 40),
            8..18 => {
                let position =
                    self.snapshots[self.random.random_range(0..SHARE_COUNT)].last().unwrap().0;
                // A log that is full stays so while checkpoints fail.
                let wait = self.running.store.wait_until_durable(position);
                if let Ok(result) = tokio::time::timeout(Duration::from_secs(5), wait).await {
                    return result;
                }
                assert!(self.has_fault || self.was_disk_limited, "the log is stuck");
            }
            18..30 => {
                let limit_ms = [5, 500, 8000][self.random.random_range(0..3)];
                tokio::time::sleep(Duration::from_millis(self.random.random_range(0..limit_ms)))
                    .await;
            }
            30..42 => self.read_old_version(coverage)?,
            42 => self.verify_store(),
            43 => self.running.store.wait_until_checkpointed().await?,
            44 if self.leak_search.as_ref().is_none_or(JoinHandle::is_finished) => {
                self.finish_leak_search(coverage).await;
                let store = self.running.store.clone();
                self.leak_search = Some(tokio::spawn(async move { store.collect_leaks().await }));
            }
            _ => self.mutate_share(coverage).await?,
        }
        Ok(())
    }

    /// Asserts that nothing leaks once pins and stagings have expired.
    async fn verify_cleanup(mut self, coverage: &mut Coverage) {
        self.disk.set_capacity(1 << 40);
        while self.has_fault {
            self = self.crash_store(coverage).await;
        }
        for (number, model) in self.models.iter_mut().enumerate() {
            let Some(model) = model else { continue };
            let Some(candidate) = model.accepted.clone() else { continue };
            let share = self.running.store.get_share(build_file_id(number as u8)).unwrap().unwrap();
            share.lock().record_root(candidate.get_root()).unwrap();
            model.apply_content(candidate.content.clone());
        }
        tokio::time::sleep(Duration::from_secs(120)).await;
        self.verify_store();
        if self.retains_versions {
            self.verify_stored_bytes().await;
        }
        assert_eq!(self.running.store.get_usage().overlay_bytes, 0);
        self.finish_leak_search(coverage).await;
        // A pool of this size empties the B-trees of free extents.
        let options = StoreOptions { free_extent_count: 1 << 20, ..self.options };
        self.running.kill_process().await;
        self.running = RunningStore::open(Arc::new(self.disk.clone()), options).unwrap();
        let store = &self.running.store;
        for number in 0..=SHARE_COUNT as u8 {
            drop(store.create_share(
                build_file_id(number),
                Encoding::default(),
                SHARE_INDEX,
                Bytes::new(),
            ));
            store.remove_share(build_file_id(number)).unwrap();
            self.running.checkpoint_all().await;
        }
        let checkpoint_block_bytes = 512 + 4096;
        assert_eq!(
            store.get_usage().used_bytes + 8192,
            self.options.log_bytes + checkpoint_block_bytes
        );
        self.running.kill_process().await;
    }
}

async fn run_seed(seed: u64, retains_versions: bool, coverage: &mut Coverage) {
    let mut simulation = Simulation::new(seed, retains_versions);
    for _ in 0..STEP_COUNT {
        let must_crash = match simulation.run_step(coverage).await {
            Ok(()) if simulation.has_overtaken_entry() => simulation.random.random_bool(0.3),
            Ok(()) => simulation.random.random_bool(0.02),
            Err(StoreError::Io(_) | StoreError::Failed(_)) if simulation.has_fault => true,
            Err(StoreError::DiskFull) if simulation.was_disk_limited => {
                *coverage.entry("full disk").or_default() += 1;
                false
            }
            Err(StoreError::Busy(_)) => false,
            Err(error) => panic!("unexpected error: {error}"),
        };
        simulation.forget_durable_snapshots();
        if must_crash {
            simulation = simulation.crash_store(coverage).await;
        }
    }
    simulation.verify_cleanup(coverage).await;
}

async fn run_seeds(first_seed: u64, retains_versions: bool) {
    let read_variable = |name| std::env::var(name).ok().map(|text| text.parse::<u64>().unwrap());
    let first_seed = first_seed + read_variable("STORE_SEED_OFFSET").unwrap_or(0);
    let seed_count = read_variable("STORE_SEED_COUNT").unwrap_or(16);
    let mut coverage = Coverage::new();
    for seed in first_seed..first_seed + seed_count {
        println!("seed {seed}");
        run_seed(seed, retains_versions, &mut coverage).await;
    }
    println!("{coverage:?}");
    let branches = ["commit", "install", "pinned read", "retained read", "lost tail", "full disk"];
    let retention_branches = retention::BRANCHES.into_iter().filter(|_| retains_versions);
    for branch in branches.into_iter().chain(retention_branches).chain([
        "crash in recovery",
        "pin across a crash",
        "leak search",
        "overtaken entry",
    ]) {
        assert!(coverage.get(branch).is_some_and(|count| *count > 0), "never reached: {branch}");
    }
}

#[tokio::test(start_paused = true)]
async fn store_matches_model_from_seed_0() {
    run_seeds(0, false).await;
}

#[tokio::test(start_paused = true)]
async fn store_matches_model_from_seed_1000000() {
    run_seeds(1_000_000, false).await;
}

#[tokio::test(start_paused = true)]
async fn store_matches_model_from_seed_2000000() {
    run_seeds(2_000_000, false).await;
}

#[tokio::test(start_paused = true)]
async fn store_with_retained_versions_matches_model_from_seed_3000000() {
    run_seeds(3_000_000, true).await;
}

#[tokio::test(start_paused = true)]
async fn store_with_retained_versions_matches_model_from_seed_4000000() {
    run_seeds(4_000_000, true).await;
}
