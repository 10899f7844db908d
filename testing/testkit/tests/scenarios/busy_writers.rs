//! A batch waits for the callers of a closed loop, and almost never for those of an open loop.
//! It combines only edits that commute.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep};
use truckee_client::{Edit, File, Retention};
use truckee_testkit::{GridOptions, Latency, SimulatedGrid, run_simulation};

const ROUND_TRIP: Duration = Duration::from_millis(10);

async fn create_file() -> (SimulatedGrid, File) {
    let latency = Latency { base: ROUND_TRIP / 2, jitter: Duration::ZERO };
    let options =
        GridOptions { latency, max_disk_delay: Duration::ZERO, ..GridOptions::from_rack_count(10) };
    let grid = SimulatedGrid::start(options);
    let file = grid.create_client().allocate_file(Default::default()).await.unwrap();
    measure_write(&file, 0).await;
    (grid, file)
}

async fn measure_write(file: &File, segment: u64) -> Duration {
    let start_time = Instant::now();
    file.write(segment * 4096, vec![1; 4096]).await.unwrap();
    start_time.elapsed()
}

#[test]
fn edits_of_a_closed_loop_share_one_round() {
    run_simulation(async {
        let (_grid, file) = create_file().await;
        let run_caller = async |index: u64| {
            for iteration in 0..30 {
                sleep(Duration::from_millis(index % 3)).await;
                let latency = measure_write(&file, 2 * index).await;
                assert!(
                    !(10..25).contains(&iteration)
                        || latency <= ROUND_TRIP + Duration::from_millis(2),
                    "{latency:?}"
                );
            }
        };
        join_all((0..16).map(run_caller)).await;
    });
}

#[test]
fn edits_of_an_open_loop_wait_only_for_the_previous_round() {
    run_simulation(async {
        let (_grid, file) = create_file().await;
        let run_caller = async |index: u64| {
            sleep(Duration::from_millis(index)).await;
            measure_write(&file, index % 64).await
        };
        let latencies = join_all((0..3000).map(run_caller)).await;
        let delayed_count = latencies.iter().filter(|latency| **latency > 2 * ROUND_TRIP).count();
        assert!((1..30).contains(&delayed_count), "{delayed_count} edits were delayed");
    });
}

/// Commits eight concurrent edits, and returns the number of their versions.
async fn count_versions(file: &File, build_edit: impl Fn(u8) -> Edit) -> usize {
    let receipts = join_all((0..8).map(|index| file.commit(build_edit(index)))).await;
    BTreeSet::from_iter(receipts.into_iter().map(|receipt| receipt.unwrap().version)).len()
}

#[test]
fn only_disjoint_writes_share_a_version() {
    let write_own_byte = |index: u8| Edit::new().write(index.into(), vec![index]);
    let build_edits = |index: u8| {
        [
            ("overlap", Edit::new().write(index.into(), vec![index; 8])),
            ("append", Edit::new().append(vec![index])),
            ("size", write_own_byte(index).set_size(100 - u64::from(index))),
            ("zero", Edit::new().zero(0, 1).write(index.into(), vec![index])),
            ("replaced metadata", write_own_byte(index).set_metadata([index])),
            ("updated metadata", Edit::new().update_metadata(move |_| Ok(vec![index]))),
            (
                "update beside a write",
                write_own_byte(index).update_metadata(move |_| Ok(vec![index])),
            ),
        ]
    };
    run_simulation(async {
        let (_grid, file) = create_file().await;
        for retention in [Retention::Never, Retention::AfterOtherClient, Retention::Always] {
            for (case_index, (name, _)) in build_edits(0).into_iter().enumerate() {
                let build_edit =
                    |index| build_edits(index)[case_index].1.clone().retain_parent(retention);
                assert_eq!(count_versions(&file, build_edit).await, 8, "{name} {retention:?}");
            }
            let build_edit = |index| write_own_byte(index).retain_parent(retention);
            assert!(count_versions(&file, build_edit).await <= 2, "{retention:?}");
        }
    });
}
