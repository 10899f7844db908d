//! A long upload ends with every share that can keep up, and no other share delays it much.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join;
use parking_lot::Mutex;
use tokio::io::AsyncWriteExt;
use tokio::time::{Instant, sleep, sleep_until};
use truckee_client::{Edit, Encoding, File, StreamPosition};
use truckee_manager::ListedKind;
use truckee_protocol::{FileRequest, Request, StagingStep};
use truckee_testkit::{GridOptions, PowerLoss, SimulatedGrid, run_simulation};
use truckee_transport::{Caller, Handler, Outcome};

use crate::support::{MIB, assert_contents, assert_shares_sound, reopen_file, start_grid};

/// Makes `server` take `duration` for each append.
fn set_append_duration(grid: &SimulatedGrid, server: usize, duration: Duration) {
    let idle_time = Mutex::new(Instant::now());
    let delay_append = move |handler: &dyn Handler, caller: &Caller, request: Request| {
        let is_append = matches!(
            request,
            Request::File(_, FileRequest::Stage { step: StagingStep::Append(_), .. })
        );
        let outcome = handler.handle_request(caller, request);
        if !is_append {
            return outcome;
        }
        let mut idle_time = idle_time.lock();
        *idle_time = Instant::now().max(*idle_time) + duration;
        let response = sleep_until(*idle_time).then(async |()| match outcome {
            Outcome::Ready(response) => response,
            Outcome::Pending(response) => response.await,
        });
        Outcome::Pending(response.boxed())
    };
    grid.set_interceptor(server, Some(Arc::new(delay_append)));
}

async fn upload_file(grid: &SimulatedGrid, source: impl tokio::io::AsyncRead + Unpin) -> File {
    let file = grid.create_client().allocate_file(Encoding::THREE_OF_TEN).await.unwrap();
    file.write_stream(StreamPosition::Replace, source, Edit::new()).await.unwrap();
    file
}

/// Waits until all shares of `file` are sound, and returns the servers that had to catch up.
async fn list_rebuilding_servers(grid: &SimulatedGrid, file: &File) -> Vec<usize> {
    assert_shares_sound(file).await;
    let has_fetched =
        |server: &usize| grid.get_server_pool(*server).unwrap().get_traffic().bytes_received > MIB;
    grid.list_servers().into_iter().filter(has_fetched).collect()
}

/// Returns the time that an upload of `size` bytes takes, and the servers that had to catch up.
fn measure_upload(size: u64, append_durations_ms: [u64; 10]) -> (Duration, Vec<usize>) {
    run_simulation(async {
        let grid = start_grid(10, 0);
        for (server, duration_ms) in append_durations_ms.into_iter().enumerate() {
            set_append_duration(&grid, server, Duration::from_millis(duration_ms));
        }
        let start_time = Instant::now();
        let file = upload_file(&grid, &vec![1; size as usize][..]).await;
        let result = (start_time.elapsed(), list_rebuilding_servers(&grid, &file).await);
        println!("{size} bytes, {append_durations_ms:?} ms: {result:?}");
        result
    })
}

#[test]
fn upload_is_paced_by_servers_that_are_somewhat_slower() {
    let (_, rebuilding_servers) =
        measure_upload(96 * MIB, [20, 20, 20, 20, 20, 20, 20, 24, 30, 50]);
    assert!(rebuilding_servers.is_empty(), "{rebuilding_servers:?}");
}

#[test]
fn much_slower_server_at_most_doubles_an_upload() {
    for size in [5 * MIB, 96 * MIB] {
        let (base_duration, _) = measure_upload(size, [20; 10]);
        let (duration, rebuilding_servers) =
            measure_upload(size, [20, 20, 20, 20, 20, 20, 20, 20, 20, 500]);
        assert!(duration <= 2 * base_duration, "{duration:?} against {base_duration:?}");
        assert!(rebuilding_servers.iter().all(|server| *server == 9), "{rebuilding_servers:?}");
    }
}

/// Calls `inject_fault` with each server's index during an upload, which must end with every share.
fn assert_upload_survives(inject_fault: impl AsyncFn(&SimulatedGrid, usize)) {
    run_simulation(async {
        let grid = start_grid(10, 0);
        let contents = grid.fork_generator().generate_bytes(64 << 20);
        let (mut sender, receiver) = tokio::io::duplex(MIB as usize);
        let send_contents = async {
            for chunk in contents.chunks(MIB as usize) {
                sender.write_all(chunk).await.unwrap();
                sleep(Duration::from_secs(2)).await;
            }
            drop(sender);
        };
        let inject_faults = async {
            let start_time = Instant::now() + Duration::from_millis(20_003);
            for server in 0..10 {
                sleep_until(start_time + Duration::from_secs(10) * server as u32).await;
                inject_fault(&grid, server).await;
            }
        };
        let (file, _) =
            join(upload_file(&grid, receiver), join(send_contents, inject_faults)).await;
        assert_eq!(list_rebuilding_servers(&grid, &file).await, [0; 0]);
        assert_contents(&file, &contents).await;
    });
}

#[test]
fn upload_survives_a_rolling_restart() {
    assert_upload_survives(async |grid, server| {
        grid.kill_server(server);
        sleep(Duration::from_secs(5)).await;
        grid.start_server(server);
    });
}

#[test]
fn upload_survives_power_losses_that_take_back_answered_appends() {
    assert_upload_survives(async |grid, server| {
        grid.get_disk(server).set_max_delay(Duration::from_secs(60));
        sleep(Duration::from_secs(3)).await;
        grid.cut_power(server, PowerLoss::DropUnsynced);
        grid.get_disk(server).set_max_delay(Duration::from_millis(1));
        grid.start_server(server);
    });
}

#[test]
fn upload_survives_servers_that_fall_silent_in_turn() {
    assert_upload_survives(async |grid, server| {
        grid.get_network().isolate_nodes(&[grid.get_node(server)]);
        sleep(Duration::from_secs(8)).await;
        grid.get_network().heal_partitions();
    });
}

#[test]
fn one_slow_server_of_twelve_at_most_doubles_small_uploads() {
    let measure_uploads = |delay: Duration, is_disk: bool| {
        run_simulation(async {
            let grid = start_grid(12, 0);
            match is_disk {
                true => grid.get_disk(0).set_max_delay(delay + Duration::from_millis(1)),
                false => grid.get_network().set_extra_delay(grid.get_node(0), delay),
            }
            let mut max_duration = Duration::ZERO;
            for _ in 0..20 {
                let start_time = Instant::now();
                upload_file(&grid, &[1; 4096][..]).await;
                max_duration = max_duration.max(start_time.elapsed());
            }
            max_duration
        })
    };
    let base_duration = measure_uploads(Duration::ZERO, false);
    for is_disk in [false, true] {
        let duration = measure_uploads(Duration::from_millis(400), is_disk);
        println!("is_disk {is_disk}: {duration:?} against {base_duration:?}");
        assert!(duration <= 2 * base_duration, "{duration:?} against {base_duration:?}");
    }
}

/// Calls `inject_fault` three times while appends are in flight and the disks lag behind them.
fn assert_upload_survives_grid_fault(inject_fault: impl AsyncFn(&SimulatedGrid)) {
    run_simulation(async {
        let grid = start_grid(10, 0);
        (0..10).for_each(|server| grid.get_disk(server).set_max_delay(Duration::from_millis(200)));
        let contents = grid.fork_generator().generate_bytes(64 << 20);
        let (mut sender, receiver) = tokio::io::duplex(MIB as usize);
        let send_contents = async {
            for (index, chunk) in contents.chunks(16 * MIB as usize).enumerate() {
                if index > 0 {
                    join(inject_fault(&grid), sender.write_all(chunk)).await.1.unwrap();
                } else {
                    sender.write_all(chunk).await.unwrap();
                }
            }
            drop(sender);
        };
        let (file, ()) = join(upload_file(&grid, receiver), send_contents).await;
        assert_shares_sound(&file).await;
        assert_contents(&file, &contents).await;
    });
}

#[test]
fn upload_survives_power_losses_of_the_whole_grid() {
    for outage_ms in [0, 4000] {
        assert_upload_survives_grid_fault(async |grid| {
            (0..10).for_each(|server| grid.cut_power(server, PowerLoss::DropUnsynced));
            sleep(Duration::from_millis(outage_ms)).await;
            for server in 0..10 {
                grid.start_server(server);
                sleep(Duration::from_millis(outage_ms / 40)).await;
            }
        });
    }
}

#[test]
fn upload_survives_resets_of_all_connections() {
    assert_upload_survives_grid_fault(async |grid| {
        for _ in 0..20 {
            (0..10).for_each(|it| grid.get_network().reset_connections(grid.get_node(it), 100));
            sleep(Duration::from_millis(11)).await;
        }
    });
}

#[test]
fn check_directly_after_a_write_waits_for_shares_with_slow_disks() {
    for (size, seed) in [(4096, 0)].into_iter().chain((0..6).map(|seed| (9 * MIB, seed))) {
        run_simulation(async {
            let grid = start_grid(10, seed);
            let file = upload_file(&grid, &[1; 4096][..]).await;
            (0..2).for_each(|it| grid.get_disk(it).set_max_delay(Duration::from_secs(2)));
            file.write(0, vec![2; size as usize]).await.unwrap();
            let report = reopen_file(&grid, &file).await.verify(|_, _| {}).await.unwrap();
            assert!(report.is_healthy(), "{size} bytes: {report:?}");
        });
    }
}

#[test]
fn upload_to_disks_with_uneven_syncs_ends_with_every_share() {
    for seed in 0..8 {
        run_simulation(async {
            let grid = start_grid(10, seed);
            (0..10).for_each(|it| grid.get_disk(it).set_max_delay(Duration::from_millis(200)));
            let file = upload_file(&grid, &vec![1; (5 + 4 * seed as usize) << 20][..]).await;
            assert_eq!(list_rebuilding_servers(&grid, &file).await, [0; 0], "seed {seed}");
        });
    }
}

#[test]
fn first_upload_creates_the_shares_that_its_creation_has_missed() {
    run_simulation(async {
        let grid = start_grid(10, 0);
        (0..3).for_each(|server| grid.kill_server(server));
        let contents = grid.fork_generator().generate_bytes(32 << 20);
        let (mut sender, receiver) = tokio::io::duplex(MIB as usize);
        let send_contents = async {
            for (index, chunk) in contents.chunks(MIB as usize).enumerate() {
                match index {
                    10 => grid.start_stopped_servers(),
                    25 => (7..10).for_each(|server| grid.kill_server(server)),
                    _ => {}
                }
                sender.write_all(chunk).await.unwrap();
                sleep(Duration::from_secs(2)).await;
            }
            drop(sender);
        };
        let (file, ()) = join(upload_file(&grid, receiver), send_contents).await;
        assert_contents(&reopen_file(&grid, &file).await, &contents).await;
        grid.start_stopped_servers();
        assert_shares_sound(&file).await;
    });
}

/// Runs `check_grid` during the upload of a new file whose source has yielded 4 bytes.
fn assert_idle_upload_succeeds(check_grid: impl AsyncFn(&SimulatedGrid)) {
    run_simulation(async {
        let mut options = GridOptions::default();
        options.server.abandonment_timeout = Duration::from_secs(60);
        options.server.sweep_interval = Duration::from_secs(10);
        let grid = SimulatedGrid::start(options);
        let (mut sender, receiver) = tokio::io::duplex(MIB as usize);
        let send_contents = async {
            sender.write_all(b"head").await.unwrap();
            sleep(Duration::from_secs(2)).await;
            check_grid(&grid).await;
            sender.write_all(b"tail").await.unwrap();
            drop(sender);
        };
        let (file, ()) = join(upload_file(&grid, receiver), send_contents).await;
        assert_contents(&reopen_file(&grid, &file).await, b"headtail").await;
    });
}

#[test]
fn first_upload_with_an_idle_source_outlasts_an_outage_and_the_abandonment_timeout() {
    assert_idle_upload_succeeds(async |grid| {
        grid.list_servers().into_iter().for_each(|server| grid.kill_server(server));
        sleep(Duration::from_secs(30)).await;
        grid.start_stopped_servers();
        sleep(Duration::from_secs(200)).await;
    });
}

/// Bug 415: each idle upload keeps one of the slots, of which a credential gets half.
#[test]
#[should_panic(expected = "idle uploads hold all slots")]
fn idle_first_uploads_leave_a_slot_for_another_upload() {
    run_simulation(async {
        let mut options = GridOptions::default();
        options.server.store.staging_count = 8;
        let grid = SimulatedGrid::start(options);
        let (client, mut senders) = (grid.create_client(), Vec::new());
        let busy_file = client.allocate_file(Encoding::THREE_OF_TEN).await.unwrap();
        let contents = vec![1; 5 * MIB as usize];
        busy_file.write_stream(StreamPosition::Replace, &contents[..], Edit::new()).await.unwrap();
        for _ in 0..4 {
            let file = client.allocate_file(Encoding::THREE_OF_TEN).await.unwrap();
            let (sender, receiver) = tokio::io::duplex(1);
            senders.push(sender);
            tokio::spawn(async move {
                file.write_stream(StreamPosition::Replace, receiver, Edit::new()).await
            });
        }
        sleep(Duration::from_secs(2)).await;
        if let Err(error) =
            busy_file.write_stream(StreamPosition::Replace, &contents[..], Edit::new()).await
        {
            assert!(
                !error.to_string().contains("4 uploads for one"),
                "idle uploads hold all slots"
            );
            panic!("{error}");
        }
    });
}

#[test]
fn first_upload_with_an_idle_source_is_listed() {
    assert_idle_upload_succeeds(async |grid| {
        let (mut upload_count, (manager, _client)) = (0, grid.create_manager());
        manager
            .visit_files(|file| {
                upload_count += usize::from(matches!(file.kind, ListedKind::FirstUpload))
            })
            .await;
        assert_eq!(upload_count, 1);
    });
}
