//! A long read gets exactly one version while a writer edits as fast as it can.

use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use futures::future::try_join_all;
use parking_lot::Mutex;
use tokio::time::sleep;
use truckee_client::{Edit, Encoding, StreamPosition, Version};
use truckee_testkit::run_simulation;

use crate::support::{MIB, RACK_COUNTS, reopen_file, start_grid};

const WRITE_DEPTH: usize = 4;

/// Streams a file of `size` bytes whose first `data_bytes` are not holes.
async fn stream_under_writes(rack_count: usize, size: u64, data_bytes: u64) {
    let grid = start_grid(rack_count, 0);
    let mut random = grid.fork_generator();
    let file = grid.create_client().create_file(Encoding::default(), size).await.unwrap();
    let original = random.generate_bytes(data_bytes as usize);
    file.write_stream(StreamPosition::Offset(0), &original[..], Edit::new()).await.unwrap();

    let edits = Arc::new(Mutex::new(Vec::<(Version, u64, Vec<u8>)>::new()));
    let (writer_file, writer_edits) = (file.clone(), edits.clone());
    let writer = tokio::spawn(async move {
        loop {
            let batch: Vec<_> = (0..WRITE_DEPTH)
                .map(|_| {
                    let limit = random.choose_item(&[data_bytes, size]);
                    (random.generate_in(0..=limit / 4096 - 1) * 4096, random.generate_bytes(4096))
                })
                .collect();
            let writes =
                batch.iter().map(|(offset, data)| writer_file.write(*offset, data.clone()));
            let receipts = try_join_all(writes).await.unwrap();
            let records = receipts.into_iter().zip(batch);
            (writer_edits.lock())
                .extend(records.map(|(receipt, (offset, data))| (receipt.version, offset, data)));
        }
    });
    sleep(Duration::from_millis(200)).await;
    let reader = reopen_file(&grid, &file).await.pin_latest().await.unwrap();
    let pinned_version = reader.get_status().version;
    // This outlasts the retention of replaced versions and a checkpoint.
    sleep(Duration::from_secs(6)).await;
    let mut included_edits = edits.lock().clone();
    included_edits.retain(|(version, ..)| *version <= pinned_version);
    assert!(!included_edits.is_empty());

    let (mut chunks, mut start) = (reader.stream_range(0, u64::MAX), 0);
    while let Some(chunk) = chunks.try_next().await.unwrap() {
        let end = start + chunk.len();
        let mut expected = original[start.min(original.len())..end.min(original.len())].to_vec();
        expected.resize(chunk.len(), 0);
        for (_, offset, data) in &included_edits {
            if (start..end).contains(&(*offset as usize)) {
                expected[*offset as usize - start..][..data.len()].copy_from_slice(data);
            }
        }
        assert!(chunk == expected, "the chunk at {start} is not of version {pinned_version}");
        start = end;
    }
    assert_eq!(start as u64, size);
    assert!(!writer.is_finished());
    writer.abort();
    assert!(file.get_status().await.unwrap().version.0 > pinned_version.0 + 300);
}

#[test]
fn streams_one_version_of_a_sparse_gigabyte() {
    for rack_count in RACK_COUNTS {
        run_simulation(stream_under_writes(rack_count, 1024 * MIB, 16 * MIB));
    }
}

#[test]
fn streams_one_version_of_a_dense_gigabyte() {
    run_simulation(stream_under_writes(10, 1024 * MIB, 1024 * MIB));
}
