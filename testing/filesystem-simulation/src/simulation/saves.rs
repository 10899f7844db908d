//! Checks rule 4 of `docs/mount-rules.md`: a save is restorable.
//!
//! Mounts take turns at changing one file, through new and long-lived descriptors and under faults. After
//! each change, another client compares the retained versions with the contents that it has observed.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::{join, try_join_all};
use rustix::fs::OFlags;
use strum::VariantArray;
use tempfile::TempDir;
use tokio::time::{Instant, sleep};
use truckee_client::{Edit, File, Version};
use truckee_directory::{Attributes, Directories, FileKind};
use truckee_mount::ThreadId;
use truckee_testkit::{GridOptions, SimulatedGrid, WallClock, run_simulation};

use super::faults::inject_fault;
use super::machine::Machine;
use super::system_calls::{OpenFile, SystemCalls};
use crate::workload::{COUNTER_NAME, FileSystem, Random};

const MOUNT_COUNT: usize = 3;
const STEP_COUNT: usize = 60;
/// The overwrites of a descriptor that retain without a pause of [`MIN_PAUSE`].
const UNLIMITED_SAVE_COUNT: usize = 16;
const MIN_PAUSE: Duration = Duration::from_secs(1);
const MAX_FILE_BYTES: u32 = 1 << 20;
/// After this time a live mount has committed its change, and a dead one's lease has expired.
const RECOVERY_DELAY: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, PartialEq, Eq, VariantArray)]
enum Change {
    Append,
    Overwrite,
    /// [`UNLIMITED_SAVE_COUNT`] saves that keep the contents, and an overwrite.
    RepeatedOverwrite,
    Shrink,
    TruncateToZero,
    /// `ftruncate` to 0, and a write.
    TruncateAndWrite,
    /// `O_TRUNC`, and a write.
    Rewrite,
    /// `ftruncate` to 0 through an `O_APPEND` descriptor.
    TruncateLog,
}

/// A process that may keep its descriptor between changes.
struct Saver {
    calls: SystemCalls,
    descriptor: Option<OpenFile>,
    /// The saves of `descriptor` that have overwritten bytes, and the end of the last one.
    save_count: usize,
    last_save_time: Instant,
    /// Whether the current change has followed a pause, unless that may have ended during its write.
    follows_pause: Option<bool>,
    /// Whether another mount has changed the file since this one has last retained or emptied it.
    has_foreign_change: bool,
}

impl Saver {
    fn new(machine: &Machine, random: &mut Random) -> Self {
        let mut calls = machine.create_process(random).file_system;
        if random.generate_bool(40) {
            calls.caller = ThreadId::UNMAPPED;
        }
        Self {
            calls,
            descriptor: None,
            save_count: 0,
            last_save_time: Instant::now(),
            follows_pause: None,
            has_foreign_change: true,
        }
    }

    /// Returns whether `change` must retain a non-empty parent. Another overwrite does so only after a pause.
    fn must_retain(&self, change: Change) -> bool {
        match change {
            Change::Append => false,
            Change::Overwrite | Change::RepeatedOverwrite => {
                self.descriptor.is_none()
                    || self.save_count < UNLIMITED_SAVE_COUNT
                    || self.has_foreign_change
            }
            Change::Shrink
            | Change::TruncateToZero
            | Change::TruncateAndWrite
            | Change::TruncateLog
            | Change::Rewrite => true,
        }
    }

    async fn overwrite_bytes(&mut self, file: &OpenFile, offset: u64, data: Vec<u8>) -> Result<()> {
        let was_paused = self.last_save_time.elapsed() >= MIN_PAUSE;
        self.calls.write_file(file, offset, data).await?;
        let is_paused = self.last_save_time.elapsed() >= MIN_PAUSE;
        self.follows_pause = (was_paused == is_paused).then_some(is_paused);
        self.calls.sync_file(file).await?;
        (self.save_count, self.last_save_time) = (self.save_count + 1, Instant::now());
        Ok(())
    }

    async fn edit_file(
        &mut self,
        file: &OpenFile,
        change: Change,
        random: &mut Random,
    ) -> Result<()> {
        let (calls, length) = (&self.calls, random.generate_in(16..=9000));
        let contents = calls.read_file(file, MAX_FILE_BYTES / 2).await?;
        let size = contents.len() as u64;
        let (offset, data) = (
            random.generate_in(0..=size.saturating_sub(1)),
            random.generate_bytes(length as usize),
        );
        match change {
            Change::Append | Change::Rewrite => calls.write_file(file, size, data).await?,
            Change::Overwrite | Change::RepeatedOverwrite if size == 0 => {
                calls.write_file(file, offset, data).await?
            }
            Change::Overwrite => return self.overwrite_bytes(file, offset, data).await,
            Change::RepeatedOverwrite => {
                for _ in 0..UNLIMITED_SAVE_COUNT {
                    self.overwrite_bytes(file, 0, vec![contents[0]]).await?;
                }
                let result = self.overwrite_bytes(file, offset, data).await;
                self.follows_pause = None;
                return result;
            }
            Change::Shrink => calls.truncate_file(file, offset).await?,
            Change::TruncateToZero | Change::TruncateLog => calls.truncate_file(file, 0).await?,
            Change::TruncateAndWrite => {
                calls.truncate_file(file, 0).await?;
                calls.write_file(file, 0, data).await?;
            }
        }
        Ok(calls.sync_file(file).await?)
    }

    /// Commits `change`. A lock around it ends the lease of a descriptor that stays open.
    async fn apply_change(&mut self, change: Change, mut random: Random) -> Result<()> {
        let (path, _) = self.calls.look_up_entry(&self.calls.open_root(), COUNTER_NAME).await?;
        let lock = self.calls.open_file(&path, OFlags::RDWR).await?;
        let change_locked_file = async {
            self.calls.lock_file(&lock).await?;
            self.calls.read_file(&lock, MAX_FILE_BYTES / 2).await?;
            let flags = match change {
                Change::Rewrite => OFlags::TRUNC,
                Change::TruncateLog => OFlags::APPEND,
                _ => OFlags::empty(),
            };
            if self.descriptor.is_none() {
                self.save_count = 0;
            }
            let file = match self.descriptor.take_if(|_| flags.is_empty()) {
                Some(file) => file,
                None => self.calls.open_file(&path, OFlags::RDWR | flags).await?,
            };
            let result = self.edit_file(&file, change, &mut random).await;
            match result.is_ok() && flags.is_empty() && random.generate_bool(85) {
                true => self.descriptor = Some(file),
                false => self.calls.close_file(file).await?,
            }
            result
        };
        let result = Box::pin(change_locked_file).await;
        self.calls.close_file(lock).await?;
        result
    }
}

/// The contents of each version that was the latest between two changes. The versions up to the next
/// change have them too.
type Observations = BTreeMap<Version, Vec<u8>>;

async fn read_latest(file: &File) -> Result<(Version, Vec<u8>)> {
    let result = file.read(0, MAX_FILE_BYTES.into()).await?;
    Ok((result.version, result.data.into()))
}

/// Checks the contents of each retained version of `file`, and returns the newest.
async fn check_retained_versions(
    file: &File,
    observations: &Observations,
) -> Result<Option<Version>> {
    let versions = Vec::from_iter(file.list_versions().await?.iter().map(|it| it.version));
    for version in &versions {
        let actual = file.open_version(*version).await?.read(0, MAX_FILE_BYTES.into()).await?;
        let (_, expected) =
            observations.range(..=version).next_back().context("version 0 is retained")?;
        ensure!(actual == *expected, "retained version {version} has other contents than it had");
    }
    Ok(versions.first().copied())
}

async fn simulate_saves(seed: u64) -> Result<usize> {
    let grid = SimulatedGrid::start(GridOptions { seed, ..GridOptions::default() });
    let (mut random, recovery_directory) = (grid.fork_generator(), TempDir::new()?);
    let clock = grid.get_wall_clock().clone();
    let directories = Directories::with_clock(
        (*grid.create_client()).clone(),
        Default::default(),
        Arc::new(move || clock.get_time()),
    );
    let root = directories.create_root(Attributes::new(FileKind::Directory)).await?;
    let (_, file, _) = root
        .create_file(&COUNTER_NAME.to_bytes(), Attributes::new(FileKind::File), "initial")
        .await?;
    let start_machine = async || {
        Machine::start(
            &grid,
            &Default::default(),
            (0, root.get_capability()),
            recovery_directory.path(),
        )
        .await
    };
    let machines = try_join_all((0..MOUNT_COUNT).map(|_| start_machine()));
    let mut machines = machines.await?;
    let mut savers = Vec::from_iter(machines.iter().map(|it| Saver::new(it, &mut random)));
    let (mut observations, mut retained_count) =
        (Observations::from([read_latest(&file).await?]), 0);
    for step_index in 0..STEP_COUNT {
        let (index, has_fault) = (random.generate_index(MOUNT_COUNT), random.generate_bool(20));
        let change = match random.generate_bool(50) {
            true => Change::Overwrite,
            false => random.choose_item(Change::VARIANTS),
        };
        let (&old_version, old) =
            observations.last_key_value().expect("the first version is observed");
        let must_retain = !old.is_empty() && savers[index].must_retain(change);
        let may_retain = !old.is_empty() && change != Change::Append;
        savers[index].follows_pause = None;
        let mut result = None;
        let run_change = machines[index].run_until_killed(async {
            sleep(Duration::from_millis(random.generate_in(0..=400))).await;
            result =
                Some(Box::pin(savers[index].apply_change(change, random.fork_generator())).await);
        });
        let run_fault = async {
            if has_fault {
                inject_fault(&grid, &machines[index..=index], grid.fork_generator()).await;
            }
        };
        join(run_change, run_fault).await;
        if has_fault {
            sleep(RECOVERY_DELAY).await;
            // Only a later version decides a dead writer's proposal that few servers have accepted.
            file.commit(Edit::new().ignore_leases().retry_on_conflict()).await?;
        }

        let step =
            format!("step {step_index}, {change:?} on mount {index} with the result {result:?}");
        ensure!(
            has_fault || matches!(result, Some(Ok(()))),
            "{step}: it has failed without a fault"
        );
        let (version, new) = read_latest(&file).await?;
        let newest =
            Box::pin(check_retained_versions(&file, &observations)).await.context(step.clone())?;
        let (is_applied, is_retained) = (new != *old, newest >= Some(old_version));
        let expected = match (must_retain, may_retain) {
            // A fault may have followed some of its saves.
            _ if change == Change::RepeatedOverwrite && !is_applied => None,
            (false, true) if is_applied => savers[index].follows_pause,
            _ => Some(must_retain && is_applied),
        };
        ensure!(expected != Some(!is_retained), "{step}: is_retained is {is_retained}");
        retained_count += usize::from(is_retained);
        for (other_index, saver) in
            savers.iter_mut().enumerate().filter(|_| is_applied || is_retained)
        {
            saver.has_foreign_change = other_index != index
                || (saver.has_foreign_change && !is_retained && !old.is_empty());
        }
        observations.insert(version, new);
        if !machines[index].process.is_alive() {
            machines[index] = start_machine().await?;
            savers[index] = Saver::new(&machines[index], &mut random);
        }
    }
    Ok(retained_count)
}

/// Runs and checks the saves of `seed`. Returns how many of them have retained a version.
pub fn run_save_seed(seed: u64) -> Result<usize> {
    run_simulation(Box::pin(simulate_saves(seed)))
}
