//! Power loss under load, on one server, two racks and the whole grid.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use tokio::time::sleep;
use truckee_client::{Edit, Encoding};
use truckee_testkit::{PowerLoss, run_simulation};

use crate::support::{RACK_COUNTS, assert_contents, assert_shares_sound, reopen_file, start_grid};

const RECORD_BYTES: usize = 3000;

fn build_record(index: usize) -> Vec<u8> {
    vec![1 + (index % 255) as u8; RECORD_BYTES]
}

/// Cuts the power of `failed_rack_count` racks while a writer appends, several times over.
async fn cut_power_under_load(rack_count: usize, failed_rack_count: usize, seed: u64) {
    let grid = start_grid(rack_count, seed);
    let mut random = grid.fork_generator();
    let file = grid.create_client().create_file(Encoding::default(), 0).await.unwrap();
    let racks: Vec<_> = (0..rack_count).map(|server| grid.get_rack(server)).collect();
    let acknowledged_count = Arc::new(AtomicUsize::new(0));
    for mode in [PowerLoss::DropUnsynced, PowerLoss::TearUnsynced, PowerLoss::TearUnsynced] {
        let (client, counter) = (grid.create_client(), acknowledged_count.clone());
        let handle = client.open_file(file.get_capability()).await.unwrap();
        client.process.spawn_task(async move {
            for index in counter.load(Ordering::Relaxed).. {
                handle.append(build_record(index)).await.unwrap();
                counter.store(index + 1, Ordering::Relaxed);
            }
        });
        sleep(random.generate_delay(1500) + std::time::Duration::from_millis(40)).await;
        for rack in random.choose_subset(&racks, failed_rack_count) {
            grid.list_rack_servers(&rack).into_iter().for_each(|it| grid.cut_power(it, mode));
        }
        client.process.kill_process();
        grid.start_stopped_servers();

        let successor = reopen_file(&grid, &file).await;
        let min_count = acknowledged_count.load(Ordering::Relaxed);
        let visible_count = successor.get_status().await.unwrap().size as usize / RECORD_BYTES;
        let settled_count =
            successor.commit(Edit::new()).await.unwrap().size as usize / RECORD_BYTES;
        assert!(
            [min_count, visible_count, settled_count, min_count + 1].is_sorted(),
            "seed {seed}"
        );
        acknowledged_count.store(settled_count, Ordering::Relaxed);
        let expected: Vec<_> = (0..settled_count).flat_map(build_record).collect();
        assert_contents(&successor, &expected).await;
    }
    assert!(acknowledged_count.load(Ordering::Relaxed) > 0);
    assert_shares_sound(&file).await;
    assert_eq!(grid.take_exit_errors(), []);
}

fn run_seeds(count_failed_racks: fn(usize) -> usize) {
    for (seed, rack_count) in RACK_COUNTS.into_iter().cycle().take(24).enumerate() {
        run_simulation(cut_power_under_load(
            rack_count,
            count_failed_racks(rack_count),
            seed as u64,
        ));
    }
}

#[test]
fn power_loss_of_one_rack_loses_no_write() {
    run_seeds(|_| 1);
}

#[test]
fn power_loss_of_two_racks_loses_no_write() {
    run_seeds(|_| 2);
}

#[test]
fn power_loss_of_the_whole_grid_loses_no_write() {
    run_seeds(|rack_count| rack_count);
}
