//! Edits that wait behind a proposal are coded early, and later edits of their batch still replace them.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::sleep;
use truckee_client::Edit;
use truckee_testkit::{GridOptions, Latency, SimulatedGrid, run_simulation};

use crate::support::reopen_file;

const SEGMENT_BYTES: usize = 4096;
const FILE_BYTES: usize = 200 * SEGMENT_BYTES;

#[test]
fn overlapping_queued_edits_apply_in_order() {
    run_simulation(async {
        let latency = Latency { base: Duration::from_millis(20), jitter: Duration::ZERO };
        let grid =
            SimulatedGrid::start(GridOptions { latency, ..GridOptions::from_rack_count(10) });
        let file = grid.create_client().allocate_file(Default::default()).await.unwrap();
        let (mut random, mut expected) = (grid.fork_generator(), vec![255; FILE_BYTES]);
        file.write(0, expected.clone()).await.unwrap();
        for _ in 0..10 {
            let build_edit = |byte: u8| {
                let start = random.generate_in(0..=195) as usize * SEGMENT_BYTES;
                let length = random.generate_in(1..=3) as usize * SEGMENT_BYTES;
                // Each fifth edit is unaligned, and another punches a hole.
                let range = start + if byte % 5 == 3 { 7 } else { 0 }..start + length;
                let (offset, is_hole) = (range.start as u64, byte % 5 == 4);
                expected[range.clone()].fill(if is_hole { 0 } else { byte });
                match is_hole {
                    true => Edit::new().zero(offset, range.len() as u64),
                    false => Edit::new().write(offset, expected[range].to_vec()),
                }
            };
            let commit_edit = async |(delay_ms, edit)| {
                sleep(Duration::from_millis(delay_ms)).await;
                file.commit(edit).await.unwrap().version
            };
            let mut versions = join_all((1..).zip((1..=80).map(build_edit)).map(commit_edit)).await;
            versions.dedup();
            assert!(versions.len() <= 4, "{versions:?}");
            let result = reopen_file(&grid, &file).await.read(0, FILE_BYTES as u64).await.unwrap();
            assert!(result.data == expected);
        }
    });
}
