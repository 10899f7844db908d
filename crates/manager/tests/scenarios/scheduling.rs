//! The order and the speed of copies, with and without clients.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};
use truckee_format::SegmentRange;
use truckee_manager::ManagerOptions;
use truckee_protocol::{FileRequest, HeadRequest, Request, ServerState};
use truckee_testkit::{Latency, SimulatedGrid, run_simulation};
use truckee_transport::{Caller, Handler, Lane};

use crate::support::*;

const FILE_BYTES: u64 = 48 << 20;

/// Returns the MiB a second at which one of ten shares catches up while `down_count` others are down,
/// and the sorted latencies of a client's reads from its server.
fn measure_catch_up(
    is_busy: bool,
    down_count: usize,
    bits_per_second: Option<u32>,
) -> (f64, Vec<Duration>) {
    run_simulation(async {
        let mut options = build_grid_options(10, 10, 0);
        options.latency = Latency { base: Duration::from_millis(2), ..Latency::default() };
        options.server.store.log_bytes = 8 << 20;
        let grid = SimulatedGrid::start(options);
        let modeled = ModeledFile::create(&grid, 4 * KIB).await;
        sleep(Duration::from_secs(1)).await;
        grid.kill_server(0);
        modeled.file.write(0, vec![1; FILE_BYTES as usize]).await.unwrap();
        sleep(Duration::from_secs(1)).await;
        (1..=down_count).for_each(|server| grid.kill_server(server));
        grid.get_network().set_link_rate(grid.get_node(0), bits_per_second);
        grid.start_server(0);
        let latencies = Arc::new(Mutex::new(Vec::new()));
        let (client, file_id) = (grid.create_client(), modeled.file.get_capability().get_file_id());
        let request = Request::File(
            file_id,
            FileRequest::ReadHead(HeadRequest {
                range: Some(SegmentRange::new(0, 1)),
                ..HeadRequest::default()
            }),
        );
        let wait_for_bytes = async |byte_count: u64| {
            while grid.get_server_pool(0).unwrap().get_traffic().bytes_received < byte_count {
                if is_busy {
                    let (latencies, send_time) = (latencies.clone(), Instant::now());
                    let server = grid.get_server_id(0);
                    let response =
                        client.get_pool().send(server, Lane::Interactive, request.clone(), None);
                    tokio::spawn(async move {
                        // The share may answer `Syncing`, which crosses the same link.
                        drop(response.await.unwrap());
                        latencies.lock().push(send_time.elapsed());
                    });
                }
                sleep(Duration::from_millis(5)).await;
            }
            Instant::now()
        };
        let start_time = wait_for_bytes(FILE_BYTES / 4).await;
        latencies.lock().clear();
        let duration = wait_for_bytes(FILE_BYTES).await - start_time;
        let mut latencies = latencies.lock().clone();
        latencies.sort();
        ((FILE_BYTES >> 20) as f64 * 0.75 / 3.0 / duration.as_secs_f64(), latencies)
    })
}

#[test]
fn catch_up_yields_to_clients_unless_its_file_has_no_spare_voter() {
    let [idle_rate, busy_rate, urgent_rate] = [(false, 1), (true, 1), (true, 2)]
        .map(|(is_busy, down_count)| measure_catch_up(is_busy, down_count, None).0);
    println!("MiB/s: idle {idle_rate:.1}, busy {busy_rate:.1}, urgent {urgent_rate:.1}");
    assert!((30.0..40.0).contains(&busy_rate), "{busy_rate}");
    assert!(idle_rate.min(urgent_rate) > 3.0 * busy_rate, "{idle_rate}, {urgent_rate}");
}

/// A read takes 6 ms on an idle link. The copy of a file without a spare voter is not paced.
#[test]
fn paced_catch_up_keeps_the_latency_of_reads_on_a_shared_link() {
    let [paced_p90, urgent_p90] = [1, 2].map(|down_count| {
        let (_, latencies) = measure_catch_up(true, down_count, Some(1_000_000_000));
        latencies[latencies.len() * 9 / 10]
    });
    assert!(paced_p90 <= Duration::from_millis(13), "{paced_p90:?}");
    assert!(urgent_p90 > paced_p90, "{urgent_p90:?}, {paced_p90:?}");
}

#[test]
fn move_that_delays_edits_runs_at_the_minimum_rate() {
    run_simulation(async {
        let mut options = build_grid_options(11, 11, 0);
        options.server.store.log_bytes = 64 << 20;
        let grid = SimulatedGrid::start(options);
        set_server_states(&grid, &[0], ServerState::Draining).await;
        let _moved = ModeledFile::create(&grid, FILE_BYTES * 4 / 3).await;
        set_server_states(&grid, &[0], ServerState::Active).await;
        set_server_states(&grid, &[1], ServerState::Draining).await;
        let files = ModeledFile::create_many(&grid, 16, 4 * KIB).await;
        let edit_files = join_all(files.iter().map(async |modeled| {
            loop {
                let edit = modeled.file.write(0, vec![2; 4 * KIB as usize]);
                tokio::join!(edit, sleep(Duration::from_millis(50))).0.unwrap();
            }
        }));
        let wait_for_bytes = async |byte_count: u64| {
            while grid.get_server_pool(0).unwrap().get_traffic().bytes_received < byte_count {
                sleep(Duration::from_millis(5)).await;
            }
            Instant::now()
        };
        let measure_rate = async {
            sleep(Duration::from_secs(1)).await;
            let _manager = SimulatedManager::start_with_options(&grid, build_manager_options());
            wait_for_bytes(FILE_BYTES / 16).await;
            grid.get_disk(0).set_max_delay(Duration::from_millis(8));
            let start_time = wait_for_bytes(FILE_BYTES * 3 / 4).await;
            let duration = wait_for_bytes(FILE_BYTES * 5 / 4).await - start_time;
            (FILE_BYTES >> 20) as f64 * 0.5 / 3.0 / duration.as_secs_f64()
        };
        tokio::select! {
            biased;
            _ = edit_files => unreachable!("the edits never end"),
            rate = measure_rate => assert!((6.0..8.0).contains(&rate), "{rate} MiB/s"),
        }
    });
}

#[test]
fn queued_catch_ups_skip_the_versions_that_were_replaced_meanwhile() {
    const FILE_BYTES: u64 = 12 << 20;
    run_simulation(async {
        let mut options = build_grid_options(10, 10, 0);
        options.server.store.log_bytes = 32 << 20;
        let grid = SimulatedGrid::start(options);
        let files = ModeledFile::create_many(&grid, 8, 4 * KIB).await;
        sleep(Duration::from_secs(1)).await;
        grid.kill_server(0);
        for modeled in &files {
            modeled.file.write(0, vec![1; FILE_BYTES as usize]).await.unwrap();
        }
        grid.get_network().set_link_rate(grid.get_node(0), Some(50_000_000));
        grid.start_server(0);
        let count_received_bytes = || grid.get_server_pool(0).unwrap().get_traffic().bytes_received;
        wait_until("the first copies run", async || count_received_bytes() > FILE_BYTES).await;
        for modeled in &files {
            modeled.file.set_size(0).await.unwrap();
        }
        wait_until_healthy(&grid).await;
        let copy_count = count_received_bytes() / FILE_BYTES;
        assert!(copy_count <= 4, "{copy_count} files were copied, and only three had begun");
    });
}

#[test]
fn file_without_a_spare_voter_overtakes_the_moves_in_progress() {
    run_simulation(async {
        let mut options = build_grid_options(24, 24, 0);
        options.server.move_bytes_per_second = 16 << 10;
        let grid = SimulatedGrid::start(options);
        let mut files = Vec::new();
        for servers in [0..10, 10..20] {
            set_server_states(&grid, &grid.list_servers(), ServerState::Draining).await;
            set_server_states(&grid, &Vec::from_iter(servers), ServerState::Active).await;
            files.push(ModeledFile::create(&grid, 8 << 20).await);
        }
        set_server_states(&grid, &grid.list_servers(), ServerState::Active).await;
        let options = ManagerOptions { max_concurrent_moves: 1, ..build_manager_options() };
        let manager = SimulatedManager::start_with_options(&grid, options);
        grid.kill_server(0);
        wait_until("the first move runs", async || manager.get_progress().active_files == 1).await;

        (10..13).for_each(|server| grid.kill_server(server));
        sleep(2 * REPAIR_DELAY).await;
        assert_eq!((manager.count_all_moves(), manager.get_progress().active_files), (3, 1));
        files[1].assert_intact(&grid).await;
    });
}

#[test]
fn catch_up_finishes_although_a_servers_files_change_faster_than_its_paced_rate() {
    const FILE_BYTES: u64 = 12 << 20;
    const EDIT_BYTES: u64 = 256 * KIB;
    run_simulation(async {
        let mut options = build_grid_options(10, 10, 0);
        options.latency = Latency { base: Duration::from_millis(4), ..Latency::default() };
        options.server.store.log_bytes = 32 << 20;
        let grid = SimulatedGrid::start(options);
        let files = ModeledFile::create_many(&grid, 12, 4 * KIB).await;
        sleep(Duration::from_secs(1)).await;
        grid.kill_server(0);
        for modeled in &files {
            modeled.file.write(0, vec![1; FILE_BYTES as usize]).await.unwrap();
        }
        grid.start_server(0);

        // Together these edits change about 28 MiB of the server's records each second.
        let edit_files = join_all(files.iter().map(async |modeled| {
            for offset in (0..FILE_BYTES).step_by(EDIT_BYTES as usize).cycle() {
                let edit = modeled.file.write(offset, vec![2; EDIT_BYTES as usize]);
                tokio::join!(edit, sleep(Duration::from_millis(40))).0.unwrap();
            }
        }));
        let count_received_bytes = || grid.get_server_pool(0).unwrap().get_traffic().bytes_received;
        let wait_for_last_fetch = async {
            let mut previous_bytes = 0;
            sleep(Duration::from_secs(3)).await;
            while count_received_bytes() > previous_bytes + EDIT_BYTES {
                previous_bytes = count_received_bytes();
                sleep(Duration::from_secs(1)).await;
            }
        };
        tokio::select! {
            biased;
            _ = edit_files => unreachable!("the edits never end"),
            result = timeout(Duration::from_secs(20), wait_for_last_fetch) => result.unwrap(),
        }
        assert!(count_received_bytes() > files.len() as u64 * FILE_BYTES);
        wait_until_healthy(&grid).await;
    });
}

#[test]
fn every_file_gets_its_ninth_share_before_any_gets_its_tenth() {
    run_simulation(async {
        let mut options = build_grid_options(14, 14, 0);
        options.server.move_bytes_per_second = 1 << 20;
        let grid = SimulatedGrid::start(options);
        set_server_states(&grid, &[10, 11, 12, 13], ServerState::Draining).await;
        let files = ModeledFile::create_many(&grid, 4, 8 << 20).await;
        set_server_states(&grid, &[10, 11, 12, 13], ServerState::Active).await;
        let copies = Arc::new(Mutex::new(Vec::new()));
        for server in 10..14 {
            let copies = copies.clone();
            let record_copy = move |handler: &dyn Handler, caller: &Caller, request: Request| {
                if let Request::File(file_id, FileRequest::PrepareTarget { placement, .. }) =
                    &request
                {
                    let (mut copies, copy) = (copies.lock(), (placement.epoch.0, server, *file_id));
                    if !copies.contains(&copy) {
                        copies.push(copy);
                    }
                }
                handler.handle_request(caller, request)
            };
            grid.set_interceptor(server, Some(Arc::new(record_copy)));
        }
        (0..2).for_each(|server| grid.kill_server(server));
        let options = ManagerOptions { repair_window: Duration::ZERO, ..build_manager_options() };
        let manager = SimulatedManager::start_with_options(&grid, options);
        wait_until("eight shares have moved", async || manager.count_all_moves() == 8).await;
        let mut copies = copies.lock().clone();
        assert!(copies[..4].iter().all(|(epoch, ..)| *epoch == 0), "{copies:?}");
        assert!(copies[4..].iter().all(|(epoch, ..)| *epoch == 1), "{copies:?}");
        copies.sort();
        assert!(copies[..4].iter().map(|(_, server, _)| *server).eq(10..14), "{copies:?}");
        wait_until_healthy(&grid).await;
        files[0].assert_intact(&grid).await;
    });
}
