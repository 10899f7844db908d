//! Bursts of durable edits and reads from many threads on one file of a mount.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::thread::{scope, sleep};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rand::{random_bool, random_range};

use crate::fixtures::{LARGE_FILE_BYTES, LARGE_FILE_PATH, generate_data};
use crate::jobs::{BLOCK_BYTES, Run};

/// Each makes one operation in each burst. Half are edits, and a quarter are unaligned.
const THREAD_COUNT: usize = 64;
const BURST_COUNT: u32 = 100;
const BURST_INTERVAL: Duration = Duration::from_millis(60);
/// Each thread has its own part of the file, so that it knows what its reads must return.
const STRIPE_BYTES: usize = LARGE_FILE_BYTES / THREAD_COUNT / BLOCK_BYTES * BLOCK_BYTES;

/// Returns whether each operation was an edit, and its latency from the intended start of its burst.
fn run_thread(
    file: &File,
    (stripe_offset, expected): (usize, &mut [u8]),
    start_time: Instant,
) -> Result<Vec<(bool, Duration)>> {
    let run_operation = |burst_index: u32| {
        let alignment = if random_bool(0.25) { 1 } else { BLOCK_BYTES };
        let index = random_range(0..STRIPE_BYTES - BLOCK_BYTES) / alignment * alignment;
        let (offset, expected) =
            ((stripe_offset + index) as u64, &mut expected[index..][..BLOCK_BYTES]);
        let (is_edit, mut data) = (random_bool(0.5), generate_data(BLOCK_BYTES));
        let burst_time = start_time + burst_index * BURST_INTERVAL;
        sleep(burst_time.saturating_duration_since(Instant::now()));
        if is_edit {
            file.write_all_at(&data, offset).and_then(|()| file.sync_data())?;
            expected.copy_from_slice(&data);
        } else {
            file.read_exact_at(&mut data, offset)?;
            ensure!(data == *expected, "the read at offset {offset} differs");
        }
        Ok((is_edit, burst_time.elapsed()))
    };
    (1..=BURST_COUNT).map(run_operation).collect()
}

pub fn measure_bursts(run: &mut Run) -> Result<()> {
    let interface = (run.start_interface)()?;
    let (path, expected) =
        (interface.get_mounted_path(LARGE_FILE_PATH)?, run.fixtures.get_large_data()?);
    let files = (0..THREAD_COUNT).map(|_| File::options().read(true).write(true).open(&path));
    let (files, start_time) = (files.collect::<Result<Vec<_>, _>>()?, Instant::now());
    let samples = scope(|scope| {
        let stripes = (0..).step_by(STRIPE_BYTES).zip(expected.chunks_mut(STRIPE_BYTES));
        let spawn_thread =
            |(file, stripe)| scope.spawn(move || run_thread(file, stripe, start_time));
        let threads: Vec<_> = files.iter().zip(stripes).map(spawn_thread).collect();
        let results = threads.into_iter().map(|thread| thread.join().expect("it does not panic"));
        results.collect::<Result<Vec<_>>>()
    })?;
    let mut samples = samples.concat();
    samples.sort();
    let (reads, edits) = samples.split_at(samples.partition_point(|(is_edit, _)| !is_edit));
    for (label, samples, percentile) in [
        ("burst edit, p50", edits, 50),
        ("burst edit, p99", edits, 99),
        ("burst read, p50", reads, 50),
        ("burst read, p99", reads, 99),
    ] {
        run.figures.push((label, samples[samples.len() * percentile / 100].1.as_secs_f64() * 1e3));
    }
    Ok(())
}
