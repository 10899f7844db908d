//! Servers whose disks cannot keep up make their callers wait, and are not mistaken for absent ones.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::future::{join, join_all};
use tokio::time::{Instant, sleep};
use truckee_client::{Encoding, Error, File};
use truckee_protocol::{FileRequest, Request};
use truckee_testkit::{GridOptions, SimulatedGrid, run_simulation};
use truckee_transport::{Caller, Handler};

use crate::support::{KIB, MIB, assert_contents, create_filled_file, reopen_file};

/// Creates files with one client each, and then lets every disk job take up to `max_disk_delay`.
async fn create_files(
    grid: &SimulatedGrid,
    file_count: usize,
    max_disk_delay: Duration,
) -> Vec<File> {
    let files = join_all((0..file_count).map(|_| create_filled_file(grid, 4 * KIB))).await;
    grid.list_servers().into_iter().for_each(|it| grid.get_disk(it).set_max_delay(max_disk_delay));
    files.into_iter().map(|(file, _)| file).collect()
}

/// Returns the longest time that any of `write_count` consecutive writes took.
async fn write_repeatedly(file: &File, write_count: u8, write_bytes: u64) -> Duration {
    let mut max_latency = Duration::ZERO;
    for byte in 1..=write_count {
        let start_time = Instant::now();
        file.write(0, vec![byte; write_bytes as usize]).await.unwrap();
        max_latency = max_latency.max(start_time.elapsed());
    }
    assert_contents(file, &vec![write_count; write_bytes as usize]).await;
    max_latency
}

#[test]
fn writes_wait_beyond_their_timeout_for_slow_disks() {
    for (client_count, write_count, write_bytes) in [(60, 4, 128 * KIB), (70, 2, MIB)] {
        run_simulation(async {
            let options = GridOptions::default();
            let (timeout, grid) = (options.client.timeout, SimulatedGrid::start(options));
            let files = create_files(&grid, client_count, Duration::from_millis(500)).await;
            let latencies =
                join_all(files.iter().map(|it| write_repeatedly(it, write_count, write_bytes)))
                    .await;
            assert!(latencies.iter().any(|latency| *latency > timeout), "{latencies:?}");
        });
    }
}

#[test]
fn greedy_credential_does_not_make_a_light_writer_wait_for_checkpoints() {
    for write_bytes in [256 * KIB, MIB] {
        run_simulation(async {
            let (mut options, max_disk_delay) = (GridOptions::default(), Duration::from_millis(50));
            options.server.store.overlay_bytes = 24 * MIB;
            let grid = SimulatedGrid::start(options);
            let light_file = &create_files(&grid, 1, max_disk_delay).await[0];
            let greedy = grid.create_client();
            let files = join_all((0..40).map(|_| greedy.create_file(Encoding::default(), 0))).await;
            let idle_latency = write_repeatedly(light_file, 40, 4 * KIB).await;
            let load =
                files.iter().map(|it| write_repeatedly(it.as_ref().unwrap(), 3, write_bytes));
            let (latency, _) =
                join(write_repeatedly(light_file, 40, 4 * KIB), join_all(load)).await;
            assert!(latency < 3 * idle_latency, "{latency:?}, and {idle_latency:?} when idle");
        });
    }
}

#[test]
fn writes_wait_for_servers_of_unequal_speed() {
    for seed in 0..4 {
        run_simulation(async {
            let mut options = GridOptions { seed, ..GridOptions::default() };
            options.server.store.overlay_bytes = 4 * MIB;
            let grid = SimulatedGrid::start(options);
            let files = create_files(&grid, 40, Duration::ZERO).await;
            let mut random = grid.fork_generator();
            let vary_speeds = async {
                loop {
                    for server in grid.list_servers() {
                        let delay_ms = random.choose_item(&[50, 500, 1500]);
                        grid.get_disk(server).set_max_delay(Duration::from_millis(delay_ms));
                    }
                    sleep(Duration::from_secs(10)).await;
                }
            };
            tokio::select! {
                biased;
                _ = vary_speeds => {}
                _ = join_all(files.iter().map(|file| write_repeatedly(file, 3, MIB))) => {}
            }
        });
    }
}

#[test]
fn single_write_waits_for_slow_syncs_but_not_for_hung_disks() {
    for (max_disk_seconds, is_acknowledged) in [(20, true), (100_000, false)] {
        run_simulation(async {
            let grid = SimulatedGrid::start(GridOptions::default());
            let files = create_files(&grid, 1, Duration::from_secs(max_disk_seconds)).await;
            let start_time = Instant::now();
            let result = files[0].write(0, vec![1; 4096]).await;
            assert_eq!(result.is_ok(), is_acknowledged, "{result:?}");
            assert!(
                (8..45).contains(&start_time.elapsed().as_secs()),
                "{:?}",
                start_time.elapsed()
            );
        });
    }
}

#[test]
fn at_most_f_busy_servers_do_not_extend_a_deadline() {
    // A staged upload that loses its quorum spends a fifth of its timeout on refills.
    for (write_bytes, max_seconds) in [(4 * KIB, 8), (16 * MIB, 9)] {
        run_simulation(async {
            let grid = SimulatedGrid::start(GridOptions::from_rack_count(10));
            let file = &create_files(&grid, 1, Duration::ZERO).await[0];
            let holders = grid.list_holders(file);
            holders[..2].iter().for_each(|server| grid.kill_server(*server));
            // Like liars, these two send `Busy` frames and no reply. W needs one of them.
            for server in &holders[2..4] {
                grid.get_disk(*server).set_max_delay(Duration::from_secs(100_000));
            }
            let start_time = Instant::now();
            file.write(0, vec![1; write_bytes as usize]).await.unwrap_err();
            let duration = start_time.elapsed();
            assert!(duration.as_secs() < max_seconds, "{write_bytes} bytes: {duration:?}");
        });
    }
}

#[test]
fn busy_servers_with_hung_disks_are_unavailable_within_ten_seconds() {
    run_simulation(async {
        let grid = SimulatedGrid::start(GridOptions::from_rack_count(10));
        let files = create_files(&grid, 20, Duration::from_secs(100_000)).await;
        // These are proposed at once. Each server starts some, and keeps the others waiting.
        let load = join_all(files[2..].iter().map(|it| it.write(0, vec![1; 2 * MIB as usize])));
        let write_later = async |file, write_bytes| {
            sleep(Duration::from_secs(1)).await;
            let (start_time, file) = (Instant::now(), reopen_file(&grid, file).await);
            let result = file.write(0, vec![1; write_bytes as usize]).await;
            assert!(matches!(result, Err(Error::Unavailable(_))), "{result:?}");
            assert!(start_time.elapsed().as_secs() < 9, "{:?}", start_time.elapsed());
        };
        join(load, join(write_later(&files[0], 4 * KIB), write_later(&files[1], 16 * MIB))).await;
    });
}

/// These requests need no turn, so the scheduler's queues do not see their wait.
#[test]
fn write_outlasts_a_stall_of_all_disks_in_its_second_round() {
    run_simulation(async {
        let grid = SimulatedGrid::start(GridOptions::from_rack_count(10));
        let file = &create_files(&grid, 1, Duration::ZERO).await[0];
        (0..3).for_each(|server| grid.kill_server(server));
        for server in 3..10 {
            let disk = grid.get_disk(server);
            let stall_disk = move |handler: &dyn Handler, caller: &Caller, request: Request| {
                if matches!(request, Request::File(_, FileRequest::Confirm(_))) {
                    disk.set_max_delay(Duration::from_secs(20));
                }
                handler.handle_request(caller, request)
            };
            grid.set_interceptor(server, Some(Arc::new(stall_disk)));
        }
        let start_time = Instant::now();
        file.write(0, vec![1; 4096]).await.unwrap();
        assert!(start_time.elapsed() > Duration::from_secs(10), "{:?}", start_time.elapsed());
    });
}

#[test]
fn flush_waits_until_a_busy_server_has_taken_the_write() {
    run_simulation(async {
        let grid = SimulatedGrid::start(GridOptions::from_rack_count(10));
        let files = create_files(&grid, 11, Duration::ZERO).await;
        grid.get_disk(0).set_max_delay(Duration::from_millis(200));
        join_all(files[1..].iter().map(|file| write_repeatedly(file, 1, MIB))).await;
        sleep(Duration::from_millis(500)).await;
        let (file_id, is_taken) =
            (files[0].get_capability().get_file_id(), Arc::new(AtomicBool::new(false)));
        let shared_flag = is_taken.clone();
        let record_proposal = move |handler: &dyn Handler, caller: &Caller, request: Request| {
            if matches!(request, Request::File(id, FileRequest::Propose { .. }) if id == file_id) {
                shared_flag.store(true, Ordering::Relaxed);
            }
            handler.handle_request(caller, request)
        };
        grid.set_interceptor(0, Some(Arc::new(record_proposal)));
        let client = grid.create_client();
        let file = client.open_file(files[0].get_capability()).await.unwrap();
        file.write(0, vec![1; MIB as usize]).await.unwrap();
        let start_time = Instant::now();
        client.flush_requests().await;
        assert!(is_taken.load(Ordering::Relaxed));
        assert!(start_time.elapsed() > Duration::from_secs(1), "{:?}", start_time.elapsed());
    });
}
