//! Transfers through a saturated link succeed, and an outage behind it is still reported in time.

use std::time::Duration;

use futures::TryStreamExt;
use futures::future::{join_all, try_join_all};
use tokio::time::{Instant, sleep};
use truckee_client::{Edit, Encoding, Error, File, LeaseMode, StreamPosition};
use truckee_protocol::FileRequest;
use truckee_testkit::{SimulatedClient, SimulatedGrid, run_simulation};

use crate::support::{KIB, MIB, assert_contents, create_filled_file, drop_requests, start_grid};

const MBIT: u32 = 1_000_000;
/// The bytes that a client uploads for each byte of a file.
const EXPANSION: f64 = 10.0 / 3.0;

fn create_limited_client(grid: &SimulatedGrid, bits_per_second: u32) -> SimulatedClient {
    let client = grid.create_client();
    grid.get_network().set_link_rate(client.process.get_node(), Some(bits_per_second));
    client
}

/// Asserts that at most 1.5 times the link's time for `byte_count` has passed since `start_time`.
fn assert_link_efficiency(start_time: Instant, byte_count: f64, bits_per_second: u32) {
    let min_duration = Duration::from_secs_f64(8.0 * byte_count / f64::from(bits_per_second));
    let duration = start_time.elapsed();
    assert!(
        duration < min_duration.mul_f64(1.5),
        "{duration:?}, and {min_duration:?} at the least"
    );
}

async fn download_file(client: &SimulatedClient, file: &File) -> Result<Vec<u8>, Error> {
    let reader = client.open_file(file.get_capability()).await?.pin_latest().await?;
    Ok(reader.stream_range(0, u64::MAX).try_collect::<Vec<_>>().await?.concat())
}

async fn upload_file(client: &SimulatedClient, contents: &[u8]) -> Result<File, Error> {
    let file = client.allocate_file(Encoding::THREE_OF_TEN).await?;
    file.write_stream(StreamPosition::Replace, contents, Edit::new()).await?;
    Ok(file)
}

#[test]
fn downloads_use_a_slow_link_without_waste() {
    for (rate, download_count) in [(MBIT, 1), (10 * MBIT, 1), (50 * MBIT, 6)] {
        run_simulation(async {
            let grid = start_grid(10, 1);
            let (file, contents) = create_filled_file(&grid, 20 * MIB).await;
            let (client, start_time) = (create_limited_client(&grid, rate), Instant::now());
            let downloads = (0..download_count).map(|_| download_file(&client, &file));
            assert!(try_join_all(downloads).await.unwrap().iter().all(|data| *data == contents));
            assert_link_efficiency(start_time, (download_count * contents.len()) as f64, rate);
        });
    }
}

#[test]
fn uploads_of_any_size_and_count_wait_for_a_slow_link() {
    for (rate, size, upload_count) in [
        (10 * MBIT, 4000 * KIB, 1),
        (2 * MBIT, 6 * MIB, 1),
        (10 * MBIT, MIB, 24),
        (500 * MBIT, 16 * MIB, 8),
    ] {
        run_simulation(async {
            let grid = start_grid(10, 2);
            let contents = grid.fork_generator().generate_bytes(size as usize);
            let (client, start_time) = (create_limited_client(&grid, rate), Instant::now());
            // The later files are created while the earlier ones fill the link.
            let run_upload = async |index| {
                sleep(index * Duration::from_millis(10)).await;
                upload_file(&client, &contents).await
            };
            let files = try_join_all((0..upload_count).map(run_upload)).await.unwrap();
            let byte_count = EXPANSION * f64::from(upload_count) * size as f64;
            assert_link_efficiency(start_time, byte_count, rate);
            grid.get_network().set_link_rate(client.process.get_node(), None);
            for file in &files {
                assert_contents(file, &contents).await;
            }
        });
    }
}

#[test]
fn reads_of_many_files_wait_for_a_slow_link() {
    run_simulation(async {
        let grid = start_grid(10, 3);
        let files = join_all((0..32).map(|_| create_filled_file(&grid, MIB))).await;
        let (client, start_time) = (create_limited_client(&grid, 10 * MBIT), Instant::now());
        let read_file = async |index: usize| {
            sleep(index as u32 * Duration::from_millis(100)).await;
            let file = client.open_file(files[index].0.get_capability()).await.unwrap();
            assert!(file.read(0, MIB).await.unwrap().data == files[index].1);
        };
        join_all((0..files.len()).map(read_file)).await;
        assert_link_efficiency(start_time, (32 * MIB) as f64, 10 * MBIT);
    });
}

#[test]
fn salvage_waits_for_a_slow_link() {
    run_simulation(async {
        let grid = start_grid(10, 4);
        let (file, contents) = create_filled_file(&grid, 12 * MIB).await;
        let client = create_limited_client(&grid, MBIT);
        let version = client.salvage_file(file.get_capability()).await.unwrap();
        let chunks = version.stream_contents().map_ok(|chunk| chunk.data);
        assert!(chunks.try_collect::<Vec<_>>().await.unwrap().concat() == contents);
    });
}

#[test]
fn server_catches_up_through_a_slow_link_and_check_waits_for_it() {
    run_simulation(async {
        let grid = start_grid(10, 5);
        let files = join_all((0..4).map(|_| create_filled_file(&grid, 1))).await;
        grid.kill_server(0);
        for (file, _) in &files {
            file.write(0, vec![1; 8 * MIB as usize]).await.unwrap();
        }
        grid.get_network().set_link_rate(grid.get_node(0), Some(5 * MBIT));
        grid.start_server(0);
        let start_time = Instant::now();
        for report in try_join_all(files.iter().map(|(file, _)| file.check())).await.unwrap() {
            assert!(report.is_healthy(), "{report:?}");
        }
        assert_link_efficiency(start_time, (32 * MIB) as f64, 5 * MBIT);
    });
}

#[test]
fn catch_up_through_a_link_with_bursts_does_not_hedge_every_fetch() {
    run_simulation(async {
        let grid = start_grid(10, 5);
        let (file, _) = create_filled_file(&grid, 1).await;
        grid.kill_server(0);
        file.write(0, vec![1; 48 * MIB as usize]).await.unwrap();
        grid.get_network().set_link_rate(grid.get_node(0), Some(8 * MBIT));
        grid.get_network().enable_deep_queue(grid.get_node(0));
        grid.start_server(0);
        let start_time = Instant::now();
        assert!(file.check().await.unwrap().is_healthy());
        assert_link_efficiency(start_time, (48 * MIB) as f64, 8 * MBIT);
    });
}

#[test]
fn slow_servers_within_the_bound_of_liars_do_not_delay_a_download() {
    run_simulation(async {
        let grid = start_grid(10, 6);
        let (file, contents) = create_filled_file(&grid, 16 * MIB).await;
        for server in 0..10 {
            let slow_nodes = [server, (server + 1) % 10].map(|server| grid.get_node(server));
            let set_rate = |rate| slow_nodes.map(|it| grid.get_network().set_link_rate(it, rate));
            set_rate(Some(MBIT / 4));
            let (client, start_time) = (grid.create_client(), Instant::now());
            assert!(download_file(&client, &file).await.unwrap() == contents);
            assert!(start_time.elapsed() < Duration::from_secs(4), "{:?}", start_time.elapsed());
            set_rate(None);
        }
    });
}

#[test]
fn queued_transfers_report_an_outage_within_ten_seconds() {
    run_simulation(async {
        let grid = start_grid(10, 7);
        let (file, contents) = create_filled_file(&grid, 12 * MIB).await;
        let client = create_limited_client(&grid, 10 * MBIT);
        let downloads = join_all((0..4).map(|_| download_file(&client, &file)));
        let uploads = join_all((0..4).map(|_| upload_file(&client, &contents)));
        let start_outage = async {
            sleep(Duration::from_secs(20)).await;
            grid.get_network().isolate_nodes(&[client.process.get_node()]);
            Instant::now()
        };
        let (downloads, uploads, outage_time) = tokio::join!(downloads, uploads, start_outage);
        assert!(downloads.iter().all(|result| matches!(result, Err(Error::Unavailable(_)))));
        assert!(uploads.iter().all(|result| matches!(result, Err(Error::Unavailable(_)))));
        let duration = outage_time.elapsed();
        assert!((6..10).contains(&duration.as_secs()), "{duration:?}");
    });
}

#[test]
fn transfers_continue_after_a_pause_of_the_process() {
    run_simulation(async {
        let grid = start_grid(10, 8);
        let (file, contents) = create_filled_file(&grid, 12 * MIB).await;
        let client = create_limited_client(&grid, 100 * MBIT);
        let pause_repeatedly = async {
            loop {
                sleep(Duration::from_millis(170)).await;
                // No task runs during the jump, and the link delivers only what was in flight.
                tokio::time::advance(Duration::from_secs(10)).await;
            }
        };
        let transfers = async {
            tokio::try_join!(download_file(&client, &file), upload_file(&client, &contents))
        };
        let (data, uploaded_file) = tokio::select! {
            biased;
            result = transfers => result.unwrap(),
            () = pause_repeatedly => unreachable!(),
        };
        assert!(data == contents);
        assert_contents(&uploaded_file, &contents).await;
    });
}

#[test]
fn lease_outlasts_the_writes_that_fill_its_holders_uplink() {
    run_simulation(async {
        let grid = start_grid(10, 9);
        let (rival, _) = create_filled_file(&grid, 1).await;
        let client = create_limited_client(&grid, 4 * MBIT);
        let holder = client.open_file(rival.get_capability()).await.unwrap();
        let lease = holder.acquire_lease(LeaseMode::Exclusive).await.unwrap();
        let contents = vec![1; 3 * MIB as usize];
        let contend_for_lease = async {
            loop {
                let result = rival.acquire_lease(LeaseMode::Exclusive).await.map(drop);
                assert!(matches!(result, Err(Error::Leased { .. })), "{result:?}");
                sleep(Duration::from_secs(1)).await;
            }
        };
        tokio::select! {
            biased;
            result = try_join_all((0..3).map(|_| upload_file(&client, &contents))) => drop(result.unwrap()),
            () = contend_for_lease => unreachable!(),
        }
        assert!(lease.verify_held().await.unwrap());
    });
}

#[test]
fn takeover_copies_a_dead_writers_proposal_through_a_slow_link() {
    run_simulation(async {
        let grid = start_grid(10, 10);
        let (file, _) = create_filled_file(&grid, 1).await;
        let (servers, dead_writer) = (grid.list_holders(&file), grid.create_client());
        let is_recovery = |request: &FileRequest| matches!(request, FileRequest::Recover(_));
        drop_requests(&grid, &servers[..6], is_recovery);
        drop_requests(&grid, &servers[6..], |it| matches!(it, FileRequest::Propose { .. }));
        let mut contents = vec![1; 3 * MIB as usize];
        let handle = dead_writer.open_file(file.get_capability()).await.unwrap();
        let data = contents.clone();
        dead_writer.process.spawn_task(async move { handle.write(0, data).await });
        sleep(Duration::from_millis(100)).await;
        dead_writer.process.kill_process();
        drop_requests(&grid, &servers, is_recovery);
        let client = create_limited_client(&grid, MBIT);
        client.open_file(file.get_capability()).await.unwrap().append("next").await.unwrap();
        let traffic = grid.get_network().get_traffic(client.process.get_node());
        assert!(traffic.received_bytes >= 3 * MIB, "{traffic:?}");
        contents.extend(b"next");
        assert_contents(&file, &contents).await;
    });
}
