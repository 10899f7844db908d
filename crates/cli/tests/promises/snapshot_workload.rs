//! Saves one file by commands while snapshots are created, and checks its snapshots and retained versions.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use parking_lot::Mutex;
use rand::seq::IteratorRandom;

use crate::common::{Outcome, build_command, run_command, wait_until};

/// The writer deletes all retained versions at this count, long before thinning would evict one.
const MAX_VERSION_COUNT: usize = 32;
/// It is below the grid's limit.
const MAX_SNAPSHOT_COUNT: u64 = 100;
const STEP_INTERVAL: Duration = Duration::from_millis(100);

fn build_contents(save_number: u64) -> Vec<u8> {
    save_number.to_le_bytes().repeat(1000 + save_number as usize % 7 * 3000)
}

/// Runs a command. Returns `None` if it reports a conflict, an outage or an unknown outcome.
fn run_step(config_path: &Path, arguments: &[&str], input: &[u8]) -> Option<Outcome> {
    let outcome = run_command(build_command(arguments).env("TRUCKEE_CONFIG", config_path), input);
    assert!(matches!(outcome.exit_code, Some(0 | 3..=5)), "{arguments:?}: {outcome:?}");
    (outcome.exit_code == Some(0)).then_some(outcome)
}

#[derive(Default)]
struct Record {
    capability: String,
    started_save: AtomicU64,
    acknowledged_save: AtomicU64,
    /// The save of each acknowledged version that the writer has not asked to delete.
    versions: Mutex<BTreeMap<u64, u64>>,
    snapshot_attempt_count: AtomicU64,
    /// The saves that each acknowledged snapshot may show. Its first read leaves only one.
    snapshots: Mutex<BTreeMap<String, RangeInclusive<u64>>>,
}

impl Record {
    /// Returns the save whose whole contents `get` returns with `selector`.
    fn read_save(&self, config_path: &Path, selector: &str) -> Option<u64> {
        let data = run_step(config_path, &["get", &self.capability, "-", selector], &[])?.stdout;
        let save_number = u64::from_le_bytes(*data.first_chunk().expect("no save is empty"));
        assert!(data == build_contents(save_number), "{selector} has the contents of no save");
        Some(save_number)
    }

    fn check_version(&self, config_path: &Path, (version, expected): (u64, u64)) -> Option<()> {
        let actual = self.read_save(config_path, &format!("--at-version={version}"))?;
        assert_eq!(actual, expected, "version {version} has another save");
        Some(())
    }

    fn check_snapshot(&self, config_path: &Path, name: &str) -> Option<()> {
        let actual = self.read_save(config_path, &format!("--snapshot={name}"))?;
        let expected = self.snapshots.lock().insert(name.into(), actual..=actual).unwrap();
        assert!(expected.contains(&actual), "{name} has save {actual}; expected {expected:?}");
        Some(())
    }

    /// Also reads a retained version, since only this thread knows that it is not being deleted.
    fn save_file(&self, config_path: &Path) -> Option<()> {
        if self.versions.lock().len() >= MAX_VERSION_COUNT {
            self.versions.lock().clear();
            let arguments = ["version", "delete", "--all", &self.capability];
            wait_until("the versions are deleted", || {
                run_step(config_path, &arguments, &[]).is_some()
            });
        }
        let save_number = self.started_save.fetch_add(1, Ordering::SeqCst) + 1;
        let arguments = ["put", "-", &self.capability];
        let version = run_step(config_path, &arguments, &build_contents(save_number))?;
        self.acknowledged_save.store(save_number, Ordering::SeqCst);
        let mut versions = self.versions.lock();
        versions.insert(version.expect_json(), save_number);
        let (version, expected) = versions.iter().choose(&mut rand::rng())?;
        self.check_version(config_path, (*version, *expected))
    }

    fn create_snapshot(&self, config_path: &Path) -> Option<()> {
        let index = self.snapshot_attempt_count.fetch_add(1, Ordering::SeqCst);
        if index < MAX_SNAPSHOT_COUNT {
            let (name, first) =
                (format!("snapshot-{index}"), self.acknowledged_save.load(Ordering::SeqCst));
            run_step(config_path, &["snapshot", "create", &name], &[]).map(drop)?;
            self.snapshots.lock().insert(name, first..=self.started_save.load(Ordering::SeqCst));
        }
        Some(())
    }

    /// Reads the newest snapshot as often as all others, because the file's next write settles it.
    fn read_snapshot(&self, config_path: &Path) -> Option<()> {
        let name = {
            let snapshots = self.snapshots.lock();
            let newest = snapshots.iter().max_by_key(|(_, saves)| saves.end()).map(|it| it.0);
            newest.filter(|_| rand::random()).or(snapshots.keys().choose(&mut rand::rng()))?.clone()
        };
        self.check_snapshot(config_path, &name)
    }
}

pub struct SnapshotWorkload {
    record: Arc<Record>,
    direct_config_path: PathBuf,
    /// Each thread, and its number of successful steps.
    threads: Vec<(JoinHandle<()>, Arc<AtomicU64>)>,
    is_stopping: Arc<AtomicBool>,
}

impl SnapshotWorkload {
    /// `direct_config_path` bypasses the proxy, and has a manager's credential beside it.
    pub fn start(direct_config_path: PathBuf, config_paths: &[PathBuf]) -> Self {
        let creation = run_step(&direct_config_path, &["put", "-"], &build_contents(0));
        let capability = creation.expect("the grid has no fault yet").expect_text();
        let record = Arc::new(Record { capability, ..Record::default() });
        let is_stopping = Arc::<AtomicBool>::default();
        let start_thread = |step: fn(&Record, &Path) -> Option<()>, config_path: &PathBuf| {
            let (record, config_path) = (record.clone(), config_path.clone());
            let (is_stopping, success_count) = (is_stopping.clone(), Arc::<AtomicU64>::default());
            let count = success_count.clone();
            let run_steps = move || {
                while !is_stopping.load(Ordering::Relaxed) {
                    count
                        .fetch_add(step(&record, &config_path).is_some().into(), Ordering::Relaxed);
                    thread::sleep(STEP_INTERVAL);
                }
            };
            (thread::spawn(run_steps), success_count)
        };
        let threads = vec![
            start_thread(Record::save_file, &config_paths[0]),
            start_thread(Record::create_snapshot, &direct_config_path),
            start_thread(Record::read_snapshot, &config_paths[0]),
            start_thread(Record::read_snapshot, &config_paths[1]),
        ];
        Self { record, direct_config_path, threads, is_stopping }
    }

    /// Waits until each thread has finished a further step.
    pub fn wait_for_progress(&self) {
        let old_counts = Vec::from_iter(self.threads.iter().map(|it| it.1.load(Ordering::Relaxed)));
        wait_until("saves, snapshots and their reads succeed", || {
            assert!(!self.threads.iter().any(|it| it.0.is_finished()), "a thread has panicked");
            self.threads
                .iter()
                .zip(&old_counts)
                .all(|(it, old)| it.1.load(Ordering::Relaxed) > *old)
        });
    }

    /// Stops the threads, and reads each snapshot and retained version.
    pub fn finish_and_check(mut self) {
        self.is_stopping.store(true, Ordering::Relaxed);
        self.threads.drain(..).for_each(|(thread, _)| thread.join().unwrap());
        let (record, config_path) = (&self.record, &self.direct_config_path);
        let (snapshots, versions) =
            (record.snapshots.lock().clone(), record.versions.lock().clone());
        println!("saves in snapshots: {snapshots:?}");
        for name in snapshots.keys() {
            record.check_snapshot(config_path, name).expect("the grid has no fault left");
        }
        for version in versions {
            record.check_version(config_path, version).expect("the grid has no fault left");
        }
    }
}

impl Drop for SnapshotWorkload {
    fn drop(&mut self) {
        self.is_stopping.store(true, Ordering::Relaxed);
    }
}
