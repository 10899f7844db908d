//! Two mounts under faults, judged by the history checker.
//!
//! Each mount appends to one file and follows the other's. A mount hides version numbers, so the
//! history counts a version for each record: a file of `n` records has version `n + 1`.

use std::fs::{File, OpenOptions};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread::{scope, sleep};
use std::time::{Duration, Instant};

use rand::seq::SliceRandom;
use rustix::io::Errno;
use rustix::process::Signal;
use truckee_checker::{
    Level, ReadOutcome, Recorder, Step, WriteOutcome, check_history, generate_bytes,
};

use crate::common::{Grid, wait_until};
use crate::harness::{Mount, assert_errno, is_long_run, read_range, retry_on_errno, start_grid};

/// Not a multiple of the segment size, so each append also rewrites old bytes.
const RECORD_BYTES: u64 = 1500;
const READ_BYTES: u64 = 512 << 10;

struct Run {
    recorder: Recorder,
    start_time: Instant,
    is_finished: AtomicBool,
    /// The records of each file that its follower has read.
    followed_counts: [AtomicU64; 2],
}

impl Run {
    fn get_time_ns(&self) -> u64 {
        self.start_time.elapsed().as_nanos() as u64
    }

    fn append_records(&self, index: u64, mut file: File) {
        for count in (1..).take_while(|_| !self.is_finished.load(Ordering::Relaxed)) {
            let seed = index << 32 | count;
            let steps = vec![Step::Append { length: RECORD_BYTES, seed }];
            let write = self.recorder.begin_write(index, index, self.get_time_ns(), steps, None);
            let mut result = file.write_all(&generate_bytes(seed, RECORD_BYTES));
            // A failed O_SYNC write stays buffered, and a later fsync acknowledges it.
            while result.is_err() {
                assert_errno(result, Errno::IO);
                result = file.sync_all();
            }
            let outcome =
                WriteOutcome::Acknowledged { version: count + 1, size: count * RECORD_BYTES };
            self.recorder.finish_write(write, self.get_time_ns(), outcome);
        }
    }

    fn follow_records(&self, index: u64, file: File) {
        let mut size: u64 = 0;
        while !self.is_finished.load(Ordering::Relaxed) {
            let (offset, time_ns) = (size.saturating_sub(2 * RECORD_BYTES), self.get_time_ns());
            let result = read_range(&file, offset, READ_BYTES as usize);
            let Ok(data) = result else {
                assert_errno(result, Errno::IO);
                continue;
            };
            size = offset + data.len() as u64;
            // Only a short read shows the size, and with it the version.
            if (data.len() as u64) < READ_BYTES {
                let read =
                    self.recorder.begin_read(1 - index, index, time_ns, offset, READ_BYTES, None);
                let outcome = ReadOutcome::from_bytes(size / RECORD_BYTES + 1, size, &data);
                self.recorder.finish_read(read, self.get_time_ns(), outcome);
            }
            self.followed_counts[index as usize].store(size / RECORD_BYTES, Ordering::Relaxed);
        }
    }

    fn wait_for_progress(&self) {
        for count in &self.followed_counts {
            let expected = count.load(Ordering::Relaxed) + 30;
            wait_until("the follower advances", || count.load(Ordering::Relaxed) >= expected);
        }
    }

    /// Kills and pauses two racks, which the mounts must work through, and then most of the grid.
    fn inject_faults(&self, grid: &Grid) {
        for (server_count, kills) in [(2, true), (2, false), (7, false), (7, true)] {
            self.wait_for_progress();
            let mut servers = grid.list_servers();
            servers.shuffle(&mut rand::rng());
            let servers = &servers[..server_count];
            if kills {
                grid.kill_servers(servers)
            } else {
                grid.signal_servers(servers, Signal::STOP)
            }
            if server_count == 2 {
                self.wait_for_progress()
            } else {
                sleep(Duration::from_secs(5))
            }
            if kills { grid.restart_servers() } else { grid.signal_servers(servers, Signal::CONT) }
        }
        self.wait_for_progress();
    }
}

#[test]
fn two_mounts_under_faults_are_linearizable() {
    let (grid, root) = start_grid();
    let mounts = [(); 2].map(|()| Mount::start(&grid, &root, &["--timeout", "3s"]));
    let (recorder, is_finished, followed_counts) = Default::default();
    let run = &Run { recorder, start_time: Instant::now(), is_finished, followed_counts };
    let descriptors = [0, 1].map(|index| {
        let name = format!("log-{index}");
        let creation = run.recorder.begin_write(index, index, run.get_time_ns(), Vec::new(), None);
        grid.run(&["put", "-", &format!("{root}/{name}")]).expect_text();
        let outcome = WriteOutcome::Acknowledged { version: 1, size: 0 };
        run.recorder.finish_write(creation, run.get_time_ns(), outcome);
        let open_file = |mount_index: u64, options: &OpenOptions| {
            let path = mounts[mount_index as usize].get_path(&name);
            retry_on_errno(Errno::IO, || options.open(&path)).unwrap()
        };
        let appender = open_file(index, File::options().append(true).custom_flags(libc::O_SYNC));
        (index, appender, open_file(1 - index, File::options().read(true)))
    });
    scope(|scope| {
        for (index, appender, follower) in descriptors {
            scope.spawn(move || run.append_records(index, appender));
            scope.spawn(move || run.follow_records(index, follower));
        }
        let round_count = if is_long_run() { 8 } else { 1 };
        let grid = &grid;
        let faults = scope.spawn(move || (0..round_count).for_each(|_| run.inject_faults(grid)));
        let result = faults.join();
        run.is_finished.store(true, Ordering::Relaxed);
        result.unwrap();
    });
    let history = run.recorder.take_history();
    println!("checking {} operations", history.operations.len());
    check_history(&history, Level::Linearizable).unwrap_or_else(|violation| panic!("{violation}"));
}
