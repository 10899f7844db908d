//! Measures the space, the memory and the start-up time of a store with many shares of 4 KiB files.
//!
//! Usage: `measure_shares DIRECTORY SHARE_COUNT`. It adds that many shares, so run it again with 0
//! to measure a start.

mod common;

use std::sync::Arc;
use std::time::Instant;

use common::{commit_changes, generate_run};
use truckee_format::{Encoding, Entropy, FileId, Payload, PublicKey, ShareIndex, compute_changes};
use truckee_store::{FileSystemDisk, Result, Store, StoreOptions};

/// A server's control record for a placement on ten servers.
const CONTROL_BYTES: usize = 1300;

/// The log has its final length from the start.
fn build_options() -> StoreOptions {
    StoreOptions { log_bytes: StoreOptions::default().max_log_bytes, ..StoreOptions::default() }
}

fn print_step(name: &str, start_time: Instant, store: &Store) -> Result<()> {
    let (status, usage) = (std::fs::read_to_string("/proc/self/status")?, store.get_usage());
    let peak_memory =
        status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap_or("").trim();
    let share_bytes =
        usage.used_bytes.saturating_sub(build_options().log_bytes) / usage.share_count.max(1);
    println!(
        "{name}: {:.1?}, peak memory {peak_memory}, {} shares of {share_bytes} bytes, {} reads, {} MiB written",
        start_time.elapsed(),
        usage.share_count,
        usage.blocking_read_count,
        usage.data_written_bytes >> 20,
    );
    Ok(())
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let directory = std::env::args().nth(1).expect("DIRECTORY is required");
    let share_count: u64 =
        std::env::args().nth(2).map_or(0, |text| text.parse().expect("a number"));
    let (start_time, entropy) = (Instant::now(), Entropy::from_system());
    let store = Store::open(Arc::new(FileSystemDisk::open(directory)?), build_options())?;
    print_step("open", start_time, &store)?;
    tokio::spawn(store.run());
    for _ in 0..share_count {
        store.wait_for_log_space().await?;
        let (file_id, control) =
            (FileId(PublicKey(entropy.generate_bytes())), vec![1; CONTROL_BYTES]);
        let share =
            store.create_share(file_id, Encoding::default(), ShareIndex(0), control.into())?;
        let (run, leaves) = generate_run(&entropy, 0, 1);
        commit_changes(
            &share,
            compute_changes(0, &leaves),
            Payload { staging: None, runs: vec![run] },
            None,
            None,
        )?;
    }
    store.wait_until_checkpointed().await?;
    print_step("create", start_time, &store)?;
    let mut file_ids = store.list_shares(None, 1000)?;
    while let Some(&last) = file_ids.last() {
        file_ids.iter().try_for_each(|file_id| store.get_share(*file_id).map(drop))?;
        file_ids = store.list_shares(Some(last), 1000)?;
    }
    print_step("load every share", start_time, &store)
}
