//! Measures latency under one server's part of the studio load, in an open loop.
//!
//! Run it under `taskset` with one core to see how checkpoints delay reads and durable edits.

mod common;

use std::sync::Arc;
use std::time::Duration;

use common::{commit_changes, generate_run};
use tokio::time::Instant;
use truckee_format::{
    Encoding, Entropy, FileId, Payload, PublicKey, SegmentRange, ShareIndex, View, compute_changes,
};
use truckee_store::{FileSystemDisk, LogPosition, Result, Share, Store, StoreOptions};

const SHARE_COUNT: u8 = 50;
const SEGMENT_COUNT: u64 = 1 << 12;
const FILL_RUN_SEGMENTS: u64 = 256;
/// An operation has 1 to this many segments, which makes about 5 MB of edited records a second.
const MAX_OPERATION_SEGMENTS: u64 = 25;
const OPERATION_INTERVAL: Duration = Duration::from_millis(1);
const OPERATION_COUNT: u32 = 20_000;
const OPERATIONS_PER_EDIT: u32 = 4;

fn write_run(share: &Share, entropy: &Entropy, first: u64, count: u64) -> Result<LogPosition> {
    let (run, leaves) = generate_run(entropy, first, count);
    let payload = Payload { staging: None, runs: vec![run] };
    commit_changes(share, compute_changes(first, &leaves), payload, None, None)?;
    Ok(share.lock().get_log_position())
}

fn print_tail(name: &str, mut samples: Vec<Duration>) {
    samples.sort();
    let [median, p99, p999] = [500, 990, 999].map(|rank| samples[samples.len() * rank / 1000]);
    println!("{name}: p50 {median:.2?}, p99 {p99:.2?}, p99.9 {p999:.2?}");
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let (directory, entropy) = (tempfile::tempdir()?, Entropy::from_system());
    let disk = Arc::new(FileSystemDisk::open(directory.path())?);
    let (store, mut shares) = (Store::open(disk, StoreOptions::default())?, Vec::new());
    tokio::spawn(store.run());
    for number in 0..SHARE_COUNT {
        let file_id = FileId(PublicKey([number; 32]));
        let share =
            store.create_share(file_id, Encoding::default(), ShareIndex(0), Default::default())?;
        for first in (0..SEGMENT_COUNT).step_by(FILL_RUN_SEGMENTS as usize) {
            store.wait_for_log_space().await?;
            write_run(&share, &entropy, first, FILL_RUN_SEGMENTS)?;
        }
        shares.push(share);
    }
    store.wait_until_checkpointed().await?;

    let (mut reads, mut edit_tasks, start_time) = (Vec::new(), Vec::new(), Instant::now());
    for index in 0..OPERATION_COUNT {
        let intended_time = start_time + OPERATION_INTERVAL * index;
        tokio::time::sleep_until(intended_time).await;
        let share = &shares[entropy.generate_below(SHARE_COUNT.into()) as usize];
        let count = 1 + entropy.generate_below(MAX_OPERATION_SEGMENTS);
        let first = entropy.generate_below(SEGMENT_COUNT - count);
        if index.is_multiple_of(OPERATIONS_PER_EDIT) {
            store.wait_for_log_space().await?;
            let (store, position) = (store.clone(), write_run(share, &entropy, first, count)?);
            edit_tasks.push(tokio::spawn(async move {
                store.wait_until_durable(position).await.map(|()| intended_time.elapsed())
            }));
        } else {
            let guard = share.lock();
            let view = View::Version(guard.get_applied_version());
            guard.read_range(view, SegmentRange::new(first, first + count), true)?;
            reads.push(intended_time.elapsed());
        }
    }
    let edits = futures::future::try_join_all(edit_tasks).await.expect("no task panics");
    print_tail("read", reads);
    print_tail("durable edit", edits.into_iter().collect::<Result<_>>()?);
    Ok(())
}
