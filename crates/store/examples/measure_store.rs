//! Measures the store's calls on one share of 1 GiB of file data, in a temporary directory.

mod common;

use std::sync::Arc;
use std::time::{Duration, Instant};

use common::{commit_changes, generate_run};
use truckee_format::{
    Change, Encoding, Entropy, FileId, NodeId, Payload, PublicKey, SegmentRange, ShareIndex,
    StagingId, View, compute_changes, compute_subtree_hash,
};
use truckee_store::{FileSystemDisk, Result, Share, StagingBase, Store, StoreOptions};

const FILE_ID: FileId = FileId(PublicKey([1; 32]));
const FILE_LEVEL: u8 = 18;
const SEGMENT_COUNT: u64 = 1 << FILE_LEVEL;
const STAGING_RUN_SEGMENTS: u64 = 1024;
const SAMPLE_COUNT: usize = 5000;

fn print_percentiles(name: &str, mut samples: Vec<Duration>) {
    samples.sort();
    let (median, tail) = (samples[samples.len() / 2], samples[samples.len() * 99 / 100]);
    println!("{name}: p50 {median:.1?}, p99 {tail:.1?}");
}

async fn stage_file(share: &Share, entropy: &Entropy) -> Result<()> {
    let (staging_id, mut leaves, mut elapsed) = (StagingId(0), Vec::new(), Duration::ZERO);
    share.lock().create_staging(staging_id, StagingBase::Empty)?;
    for first_segment in (0..SEGMENT_COUNT).step_by(STAGING_RUN_SEGMENTS as usize) {
        let (run, run_leaves) = generate_run(entropy, first_segment, STAGING_RUN_SEGMENTS);
        leaves.extend(run_leaves);
        let start = Instant::now();
        share.lock().stage_records(staging_id, &run)?;
        elapsed += start.elapsed();
    }
    let start = Instant::now();
    share.seal_staging(staging_id).await?;
    println!("stage {SEGMENT_COUNT} records: {elapsed:.1?}, seal: {:.1?}", start.elapsed());
    let node = NodeId { level: FILE_LEVEL, index: 0 };
    let changes = vec![Change { node, hash: compute_subtree_hash(&leaves) }];
    commit_changes(share, changes, Payload { staging: Some(staging_id), runs: vec![] }, None, None)
        .map(drop)
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let (directory, entropy) = (tempfile::tempdir()?, Entropy::from_system());
    let disk = Arc::new(FileSystemDisk::open(directory.path())?);
    let store = Store::open(disk.clone(), StoreOptions::default())?;
    let task = tokio::spawn(store.run());
    let share =
        store.create_share(FILE_ID, Encoding::default(), ShareIndex(0), Default::default())?;
    stage_file(&share, &entropy).await?;
    store.wait_until_checkpointed().await?;

    for count in [1, 64] {
        let (mut reads, mut edits, mut syncs) = (Vec::new(), Vec::new(), Vec::new());
        for _ in 0..SAMPLE_COUNT {
            let first = entropy.generate_below(SEGMENT_COUNT - count);
            let (start, guard) = (Instant::now(), share.lock());
            let view = View::Version(guard.get_applied_version());
            guard.read_range(view, SegmentRange::new(first, first + count), true)?;
            reads.push(start.elapsed());
        }
        let before = store.get_usage();
        for _ in 0..SAMPLE_COUNT {
            store.wait_for_log_space().await?;
            let first = entropy.generate_below(SEGMENT_COUNT - count);
            let (run, leaves) = generate_run(&entropy, first, count);
            let payload = Payload { staging: None, runs: vec![run] };
            edits.push(commit_changes(
                &share,
                compute_changes(first, &leaves),
                payload,
                None,
                None,
            )?);
            let (start, position) = (Instant::now(), share.lock().get_log_position());
            store.wait_until_durable(position).await?;
            syncs.push(start.elapsed());
        }
        store.wait_until_checkpointed().await?;
        print_percentiles(&format!("read_range of {count}"), reads);
        print_percentiles(&format!("accept and record_root of {count}"), edits);
        print_percentiles(&format!("wait_until_durable of {count}"), syncs);
        let after = store.get_usage();
        let log_bytes = (after.log_written_bytes - before.log_written_bytes) / SAMPLE_COUNT as u64;
        let data_bytes =
            (after.data_written_bytes - before.data_written_bytes) / SAMPLE_COUNT as u64;
        println!("bytes written per edit of {count}: log {log_bytes}, data {data_bytes}");
    }

    task.abort();
    drop((task.await, share, store));
    let start = Instant::now();
    Store::open(disk, StoreOptions::default())?;
    println!("open: {:.1?}", start.elapsed());
    Ok(())
}
