//! The status agrees with what clients can do, and raises no alarm without a cause.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use truckee_client::{Edit, Encoding, Error, Retention};
use truckee_manager::{GridStatus, ManagerOptions, ServerHealth};
use truckee_protocol::{FileRequest, HealthReport, Refusal, Reply, Request, Role, ServerState};
use truckee_testkit::{SimulatedGrid, run_simulation};
use truckee_transport::{Caller, Handler, Outcome};

use crate::support::*;

const HUNG_DISK_DELAY: Duration = Duration::from_secs(1 << 24);

fn count_servers(status: &GridStatus, health: ServerHealth) -> usize {
    status.servers.iter().filter(|server| server.health == health).count()
}

async fn wait_until_all_clear(grid: &SimulatedGrid) {
    wait_until("no server has a problem", async || {
        let status = survey_grid(grid).await;
        status.can_lose_two_racks
            && count_servers(&status, ServerHealth::Up) == status.servers.len()
    })
    .await;
}

#[test]
fn failing_checkpoints_are_reported_and_leave_files_readable() {
    run_simulation(async {
        let grid = start_grid(10, 10, 0);
        let set_capacity =
            |byte_count| (0..10).for_each(|server| grid.get_disk(server).set_capacity(byte_count));
        let modeled = ModeledFile::create(&grid, 4 * KIB).await;
        sleep(Duration::from_millis(100)).await;
        set_capacity(0);
        sleep(Duration::from_secs(10)).await;

        let status = survey_grid(&grid).await;
        assert_eq!(count_servers(&status, ServerHealth::Failing), 10);
        assert!(status.servers[0].get_cause().unwrap().contains("no free inodes"));
        assert!(status.describe_answer().ends_with("1 of 1 files are not writable now."));
        let file = modeled.reopen_file(&grid).await;
        assert!(matches!(file.write(0, vec![1; 4096]).await, Err(Error::DiskFull { .. })));
        modeled.assert_intact(&grid).await;

        set_capacity(1 << 30);
        wait_until_all_clear(&grid).await;
        file.write(0, vec![1; 4096]).await.unwrap();
    });
}

#[test]
fn full_log_makes_files_unreadable_and_unwritable() {
    run_simulation(async {
        let grid = start_grid(10, 10, 0);
        let modeled = ModeledFile::create(&grid, 4 * KIB).await;
        for server in grid.list_servers() {
            let disk = grid.get_disk(server);
            let fill_disk = move |handler: &dyn Handler, caller: &Caller, request: Request| {
                let is_proposal = matches!(request, Request::File(_, FileRequest::Propose { .. }));
                let outcome = handler.handle_request(caller, request);
                if is_proposal {
                    disk.set_capacity(disk.get_allocated_bytes());
                }
                outcome
            };
            grid.set_interceptor(server, Some(Arc::new(fill_disk)));
        }
        // Each share's records exceed the memory for writes that await a checkpoint.
        let file = modeled.reopen_file(&grid).await;
        file.write(0, vec![1; 2 << 20]).await.unwrap();
        sleep(Duration::from_secs(10)).await;

        let status = survey_grid(&grid).await;
        assert_eq!(status.describe_answer(), "No: 1 of 1 files are not readable now.");
        assert!(!status.can_lose_two_racks && status.files.unwritable == 1);
        assert!(status.servers[0].get_cause().unwrap().contains("its log is full"));
        (0..10).for_each(|server| grid.get_disk(server).set_capacity(1 << 30));
        wait_until_all_clear(&grid).await;
    });
}

#[test]
fn files_on_full_disks_are_not_writable() {
    run_simulation(async {
        let grid = start_grid(10, 10, 0);
        let modeled = ModeledFile::create(&grid, 4 * KIB).await;
        sleep(Duration::from_secs(10)).await;
        for full_count in 1..=4 {
            let disk = grid.get_disk(full_count);
            disk.set_capacity(disk.get_allocated_bytes());
            let status = survey_grid(&grid).await;
            assert_eq!(status.can_lose_two_racks, full_count == 1);
            assert_eq!(
                (status.files.unreadable, status.files.unwritable),
                (0, u64::from(full_count == 4))
            );
        }
        let result = modeled.reopen_file(&grid).await.write(0, vec![1; 4096]).await;
        // The writer proposes after W promises, which may not include all four full servers.
        let is_refused =
            matches!(result, Err(Error::DiskFull { .. } | Error::Indeterminate { .. }));
        assert!(is_refused, "{result:?}");
    });
}

#[test]
fn server_without_room_to_catch_up_says_so() {
    run_simulation(async {
        let grid = start_grid(10, 10, 0);
        let mut modeled = ModeledFile::create(&grid, 4 * KIB).await;
        sleep(Duration::from_secs(10)).await;
        grid.kill_server(0);
        modeled.contents = grid.fork_generator().generate_bytes(12 << 20);
        modeled.file.write(0, modeled.contents.clone()).await.unwrap();
        grid.get_disk(0).set_capacity(grid.get_disk(0).get_allocated_bytes() + (2 << 20));
        grid.start_server(0);
        sleep(Duration::from_secs(20)).await;

        let status = survey_grid(&grid).await;
        assert_eq!(status.servers[0].health, ServerHealth::Behind);
        assert_eq!((status.servers[0].lagging_shares, status.servers[1].lagging_shares), (1, 0));
        let expected = "1 shares cannot catch up: the disk or the storage quota is full";
        assert_eq!(status.servers[0].get_cause(), Some(expected));
        grid.get_disk(0).set_capacity(1 << 30);
        wait_until_all_clear(&grid).await;
        modeled.assert_intact(&grid).await;
    });
}

#[test]
fn server_behind_an_mtu_black_hole_is_down() {
    for (max_sent_bytes, max_received_bytes) in
        [(1500, usize::MAX), (usize::MAX, 1500), (8950, usize::MAX), (usize::MAX, 8950)]
    {
        run_simulation(async {
            let grid = start_grid(10, 10, 0);
            ModeledFile::create(&grid, 4 * KIB).await;
            let manager = SimulatedManager::start_with_options(&grid, ManagerOptions::default());
            sleep(Duration::from_secs(1)).await;
            for node in (0..4).map(|server| grid.get_node(server)) {
                grid.get_network().limit_packet_size(node, max_sent_bytes, max_received_bytes);
            }
            let status = survey_grid(&grid).await;
            assert_eq!(count_servers(&status, ServerHealth::Down), 4);
            assert!(!status.can_lose_two_racks);
            sleep(Duration::from_secs(30)).await;
            for _ in 0..60 {
                let status = manager.get_manager().get_status();
                assert_eq!(count_servers(&status, ServerHealth::Down), 4);
                sleep(Duration::from_secs(1)).await;
            }
        });
    }
}

#[test]
fn reported_problem_is_escaped_and_shortened() {
    run_simulation(async {
        let grid = start_grid(10, 10, 0);
        let forge_report = |handler: &dyn Handler, caller: &Caller, request: Request| {
            let checkpoint_error = Some("\x1b[2J\n".repeat(10_000));
            match request {
                Request::GetHealth => Outcome::Ready(Ok(Reply::Health(HealthReport {
                    checkpoint_error,
                    ..Default::default()
                }))),
                _ => handler.handle_request(caller, request),
            }
        };
        grid.set_interceptor(0, Some(Arc::new(forge_report)));
        let problem = survey_grid(&grid).await.servers.remove(0).problem.unwrap();
        assert!(problem.len() < 300 && !problem.contains(char::is_control), "{problem}");
    });
}

#[test]
fn file_without_a_version_raises_no_alarm_after_its_servers_are_drained() {
    for removed_count in 1..10 {
        run_simulation(async {
            let grid = start_grid(20, 20, 0);
            let file = grid.create_client().allocate_file(Encoding::default()).await.unwrap();
            let holders = &grid.list_holders(&file)[..removed_count];
            set_server_states(&grid, holders, ServerState::Draining).await;
            let ids: Vec<_> = holders.iter().map(|server| grid.get_server_id(*server)).collect();
            publish_roster(&grid, |roster| roster.servers.retain(|it| !ids.contains(&it.id))).await;

            let status = survey_grid(&grid).await;
            assert!(status.can_lose_two_racks && status.files.unfinished == 1, "{removed_count}");
            let report = SimulatedManager::create(&grid, Default::default()).recover_files().await;
            assert!(report.failures.is_empty(), "{report:?}");
        });
    }
}

#[test]
fn file_whose_holders_are_down_is_not_overlooked() {
    // With five down, only two of the five that answer have the version.
    for down_count in [5, 7, 10] {
        run_simulation(async {
            let grid = start_grid(24, 24, 0);
            let file = grid.create_client().allocate_file(Encoding::default()).await.unwrap();
            let holders = grid.list_holders(&file);
            let nodes: Vec<_> = holders[7..].iter().map(|server| grid.get_node(*server)).collect();
            grid.get_network().isolate_nodes(&nodes);
            file.write(0, vec![1; 4096]).await.unwrap();
            sleep(Duration::from_secs(60)).await;
            nodes.iter().for_each(|node| grid.get_network().reset_connections(*node, 100));
            holders[..down_count].iter().for_each(|server| grid.kill_server(*server));
            grid.get_network().heal_partitions();

            let status = survey_grid(&grid).await;
            assert!(!status.can_lose_two_racks, "{down_count}: {:?}", status.files);
            assert!(status.describe_answer().starts_with("No"));
        });
    }
}

#[test]
fn file_whose_placement_has_a_revoked_signer_is_not_readable() {
    run_simulation(async {
        let grid = start_grid(10, 10, 0);
        ModeledFile::create(&grid, 4 * KIB).await;
        wipe_server(&grid, 0);
        let manager = SimulatedManager::start(&grid);
        wait_until_healthy(&grid).await;
        manager.client.process.kill_process();
        publish_roster(&grid, |roster| roster.revoked_keys.push(manager.client.credential.key))
            .await;
        let status = survey_grid(&grid).await;
        assert_eq!(status.describe_answer(), "No: 1 of 1 files are not readable now.");
        assert!(!status.can_lose_two_racks);
    });
}

#[test]
fn outage_is_no_failed_audit() {
    run_simulation(async {
        let grid = start_grid(10, 10, 0);
        ModeledFile::create(&grid, 4 * KIB).await;
        let options =
            ManagerOptions { audit_interval: Duration::from_millis(100), ..Default::default() };
        let manager = SimulatedManager::start_with_options(&grid, options);
        sleep(Duration::from_secs(1)).await;
        grid.kill_server(0);
        sleep(Duration::from_secs(10)).await;
        grid.get_network().cut_power(grid.get_node(1));
        sleep(Duration::from_secs(20)).await;
        let progress = manager.get_progress();
        assert!(progress.audited_blocks > 100 && progress.failed_audits == 0, "{progress:?}");
    });
}

#[test]
fn share_that_missed_the_inspection_and_is_absent_fails_no_audit() {
    run_simulation(async {
        let grid = start_grid(10, 10, 0);
        ModeledFile::create(&grid, 4 * KIB).await;
        wipe_server(&grid, 0);
        let refuse_inspection =
            |handler: &dyn Handler, caller: &Caller, request: Request| match request {
                Request::File(_, FileRequest::Inspect) => {
                    Outcome::Ready(Err(Refusal::Overloaded("requests".into())))
                }
                _ => handler.handle_request(caller, request),
            };
        grid.set_interceptor(0, Some(Arc::new(refuse_inspection)));
        let manager = SimulatedManager::start(&grid);
        sleep(Duration::from_secs(20)).await;
        let progress = manager.get_progress();
        assert!(progress.audited_blocks > 0 && progress.failed_audits == 0, "{progress:?}");
    });
}

#[test]
fn status_says_what_each_encoding_survives() {
    run_simulation(async {
        let grid = start_grid(4, 12, 0);
        for encoding in [Encoding::default(), Encoding::THREE_OF_TEN, Encoding::THREE_OF_TEN] {
            grid.create_client().create_file(encoding, 0).await.unwrap();
        }
        let list_classes = async || {
            let files = survey_grid(&grid).await.files;
            let classes = files.by_durability.into_iter();
            (
                files.weak,
                Vec::from_iter(classes.map(|it| (it.encoding, it.survived_liars, it.file_count))),
            )
        };
        let expected = vec![("3-of-10".into(), Some(0), 2), ("2-of-12".into(), Some(2), 1)];
        assert_eq!(list_classes().await, (2, expected));

        publish_roster(&grid, |roster| {
            let merged = roster.servers.iter_mut().filter(|entry| entry.rack == "rack-1");
            merged.for_each(|entry| entry.rack = "rack-0".into());
        })
        .await;
        let expected = vec![("2-of-12".into(), None, 1), ("3-of-10".into(), None, 2)];
        assert_eq!(list_classes().await, (3, expected));
    });
}

#[test]
fn hung_disks_make_a_file_unwritable() {
    run_simulation(async {
        let grid = start_grid(10, 10, 0);
        let modeled = ModeledFile::create(&grid, 4 * KIB).await;
        sleep(Duration::from_secs(60)).await;
        (0..4).for_each(|server| grid.get_disk(server).set_max_delay(HUNG_DISK_DELAY));
        assert!(modeled.file.write(0, vec![1; 4096]).await.is_err());
        sleep(Duration::from_secs(12)).await;

        let status = survey_grid(&grid).await;
        assert_eq!((count_servers(&status, ServerHealth::Hung), status.files.unwritable), (4, 1));
        assert!(status.servers[0].get_cause().unwrap().contains("has completed no write"));
    });
}

#[test]
fn shares_leave_a_hung_disk_that_no_client_writes_to() {
    run_simulation(async {
        let grid = start_grid(11, 11, 0);
        let modeled = ModeledFile::create(&grid, 4 * KIB).await;
        let (manager, server) =
            (SimulatedManager::start(&grid), grid.list_holders(&modeled.file)[0]);
        sleep(Duration::from_secs(60)).await;
        grid.get_disk(server).set_max_delay(HUNG_DISK_DELAY);
        wait_until("the share has moved", async || manager.count_all_moves() == 1).await;
        assert_eq!(manager.get_status().servers[server].health, ServerHealth::Hung);
        assert!(!modeled.list_holders(&grid).await.contains(&server));
    });
}

#[test]
fn file_with_a_read_quorum_is_readable_and_unwritable() {
    run_simulation(async {
        let grid = start_grid(10, 10, 0);
        let modeled = ModeledFile::create(&grid, 4 * KIB).await;
        sleep(Duration::from_secs(1)).await;
        (0..4).for_each(|server| grid.kill_server(server));
        let files = survey_grid(&grid).await.files;
        assert_eq!((files.unreadable, files.unwritable), (0, 1));
        let file = grid.create_client().open_file(modeled.file.get_capability()).await.unwrap();
        assert!(file.read(0, 4 * KIB).await.unwrap().data == modeled.contents);
    });
}

#[test]
fn status_shows_the_capacity_and_predicts_the_end_of_a_repair() {
    run_simulation(async {
        let mut options = build_grid_options(10, 10, 0);
        options.server.move_bytes_per_second = 16 << 10;
        let grid = SimulatedGrid::start(options);
        ModeledFile::create_many(&grid, 40, 256 * KIB).await;
        sleep(Duration::from_secs(60)).await;
        grid.add_server(10);
        grid.kill_server(0);
        let manager = SimulatedManager::start(&grid);
        sleep(Duration::from_secs(60)).await;

        let (status, start_time) = (survey_grid(&grid).await, Instant::now());
        let capacities = status.servers[1..].iter().map(|server| server.capacity_bytes);
        assert_eq!(status.capacity_bytes, capacities.sum::<u64>());
        wait_until("all shares have moved", async || manager.count_all_moves() == 40).await;
        let ratio =
            status.remaining_repair_seconds.unwrap() as f64 / start_time.elapsed().as_secs_f64();
        assert!((0.75..1.25).contains(&ratio), "{ratio}: {}", status.describe_repair());
        wait_until_healthy(&grid).await;
        assert_eq!(survey_grid(&grid).await.describe_repair(), "nothing to rebuild");
    });
}

#[test]
fn file_with_one_or_two_remaining_shares_is_not_readable() {
    for wiped_count in [8, 9] {
        run_simulation(async {
            let grid = start_grid(10, 10, 0);
            ModeledFile::create(&grid, 4 * KIB).await;
            sleep(Duration::from_secs(1)).await;
            (0..wiped_count).for_each(|server| wipe_server(&grid, server));
            let status = survey_grid(&grid).await;
            assert_eq!(status.describe_answer(), "No: 1 of 1 files are not readable now.");
            assert!(!status.can_lose_two_racks && !status.data_survives_two_racks);
        });
    }
}

#[test]
fn first_status_finds_idle_disks_that_have_hung() {
    run_simulation(async {
        let grid = start_grid(10, 10, 0);
        ModeledFile::create(&grid, 4 * KIB).await;
        sleep(Duration::from_secs(120)).await;
        (0..4).for_each(|server| grid.get_disk(server).set_max_delay(HUNG_DISK_DELAY));
        let status = survey_grid(&grid).await;
        assert_eq!((count_servers(&status, ServerHealth::Hung), status.files.unwritable), (4, 1));
    });
}

#[test]
fn first_status_finds_idle_disks_that_fail_writes() {
    run_simulation(async {
        let grid = start_grid(10, 10, 0);
        ModeledFile::create(&grid, 4 * KIB).await;
        sleep(Duration::from_secs(120)).await;
        (0..8).for_each(|server| grid.get_disk(server).halt_after(0));
        // A server without free inodes or descriptors still writes its open files.
        grid.get_disk(8).set_file_limit(0);
        grid.get_disk(9).exhaust_descriptors_after(0);
        for _ in 0..2 {
            let status = survey_grid(&grid).await;
            assert_eq!(count_servers(&status, ServerHealth::Hung), 8);
            assert!(!status.can_lose_two_racks);
            assert!(status.servers[0].get_cause().unwrap().contains("has no power"));
        }
        (0..10).for_each(|server| grid.get_disk(server).cancel_faults());
        sleep(Duration::from_secs(2)).await;
        assert!(survey_grid(&grid).await.can_lose_two_racks);
    });
}

#[test]
fn servers_that_answer_no_file_request_do_not_count() {
    run_simulation(async {
        let grid = start_grid(10, 10, 0);
        ModeledFile::create_many(&grid, 5, 4 * KIB).await;
        let withhold_reply = |handler: &dyn Handler, caller: &Caller, request| match request {
            Request::File(..) => Outcome::Pending(Box::pin(std::future::pending())),
            _ => handler.handle_request(caller, request),
        };
        (0..2).for_each(|server| grid.set_interceptor(server, Some(Arc::new(withhold_reply))));
        let status = survey_grid(&grid).await;
        assert!(status.describe_answer().ends_with("5 of 5 files could refuse writes."));
        assert_eq!(count_servers(&status, ServerHealth::Up), 8);
    });
}

#[test]
fn file_in_an_interrupted_handover_is_readable_if_a_client_can_read_it() {
    run_simulation(async {
        let grid = start_grid(6, 12, 0);
        let modeled = ModeledFile::create(&grid, 4 * KIB).await;
        let holders = grid.list_holders(&modeled.file);
        set_server_states(&grid, &holders[..1], ServerState::Draining).await;
        // Four members vote for the move, and fail before its handover.
        let stall_handover = |handler: &dyn Handler, caller: &Caller, request| match request {
            Request::File(_, FileRequest::InstallPlacement { .. }) => {
                Outcome::Pending(Box::pin(std::future::pending()))
            }
            _ => handler.handle_request(caller, request),
        };
        holders[6..]
            .iter()
            .for_each(|it| grid.set_interceptor(*it, Some(Arc::new(stall_handover))));
        let manager = SimulatedManager::start(&grid);
        while manager.count_all_moves() == 0 {
            sleep(Duration::from_millis(1)).await;
        }
        holders[6..].iter().for_each(|server| grid.kill_server(*server));
        sleep(Duration::from_secs(10)).await;

        let file = grid.create_client().open_file(modeled.file.get_capability()).await.unwrap();
        assert!(file.read(0, 4 * KIB).await.unwrap().data == modeled.contents);
        let files = survey_grid(&grid).await.files;
        assert_eq!((files.unreadable, files.unwritable), (0, 1));
    });
}

#[test]
fn pause_of_the_survey_marks_no_server_as_down() {
    for delay_ms in 0..8 {
        run_simulation(async {
            let grid = start_grid(10, 10, delay_ms);
            ModeledFile::create(&grid, 4 * KIB).await;
            sleep(Duration::from_secs(2)).await;
            let surveyor = SimulatedManager::create(&grid, build_manager_options());
            let (process, manager) = (&surveyor.client.process, surveyor.get_manager());
            let survey =
                tokio::spawn(process.guard_future(async move { manager.survey_grid().await }));
            sleep(Duration::from_millis(delay_ms)).await;
            grid.get_network().set_paused(process.get_node(), true);
            sleep(Duration::from_secs(35)).await;
            grid.get_network().set_paused(process.get_node(), false);
            let status = survey.await.unwrap();
            assert!(status.can_lose_two_racks, "{delay_ms} ms: {}", status.describe_answer());
        });
    }
}

/// Bug 180: clients do not report the servers that fail them.
#[test]
#[should_panic(expected = "the answer is yes although a client cannot write without two racks")]
fn answer_is_no_beside_servers_that_withhold_replies_from_a_client() {
    run_simulation(async {
        let grid = start_grid(10, 10, 0);
        let client = grid.create_client();
        let (file, key) = (
            client.create_file(Encoding::THREE_OF_TEN, 0).await.unwrap(),
            client.key.get_public_key(),
        );
        let withhold_reply = Arc::new(move |handler: &dyn Handler, caller: &Caller, request| {
            match caller.key == key {
                true => Outcome::Pending(Box::pin(std::future::pending())),
                false => handler.handle_request(caller, request),
            }
        });
        (0..2).for_each(|server| grid.set_interceptor(server, Some(withhold_reply.clone())));
        file.write(0, "first").await.unwrap();
        sleep(Duration::from_secs(3600)).await;
        let status = survey_grid(&grid).await;
        (2..4).for_each(|server| grid.kill_server(server));
        assert!(
            !status.can_lose_two_racks || file.write(0, "second").await.is_ok(),
            "the answer is yes although a client cannot write without two racks"
        );
    });
}

/// Bug 180: four empty shares do not prove that the other six have no version, and a creator that
/// is killed releases no allocation.
#[test]
#[should_panic(expected = "an unused allocation counts as an unreadable file")]
fn unused_allocation_on_dead_servers_is_no_unreadable_file() {
    run_simulation(async {
        let grid = start_grid(22, 22, 0);
        let client = grid.create_client();
        let file = client.allocate_file(Encoding::THREE_OF_TEN).await.unwrap();
        sleep(Duration::from_secs(2)).await;
        grid.list_holders(&file)[..6].iter().for_each(|server| grid.kill_server(*server));
        let status = survey_grid(&grid).await;
        assert_eq!(status.files.unreadable, 0, "an unused allocation counts as an unreadable file");
    });
}

#[test]
fn retried_creation_leaves_no_unused_allocation() {
    run_simulation(async {
        let grid = start_grid(22, 22, 0);
        let has_refused = Arc::new(std::sync::atomic::AtomicBool::new(false));
        let refuse_once = Arc::new(move |handler: &dyn Handler, caller: &Caller, request| {
            let is_creation = matches!(request, Request::File(_, FileRequest::Create { .. }));
            match is_creation && !has_refused.swap(true, std::sync::atomic::Ordering::Relaxed) {
                true => Outcome::Ready(Err(truckee_protocol::Refusal::Forbidden)),
                false => handler.handle_request(caller, request),
            }
        });
        (0..22).for_each(|server| grid.set_interceptor(server, Some(refuse_once.clone())));
        let (client, mut key_count) = (grid.create_client(), 0);
        let generate_key = || {
            key_count += 1;
            truckee_format::WriteKey::generate(client.get_entropy())
        };
        let file = client.allocate_file_with_keys(Encoding::THREE_OF_TEN, false, generate_key);
        file.await.unwrap().write(0, "data").await.unwrap();
        assert_eq!(key_count, 2);
        sleep(Duration::from_secs(2)).await;
        let files = survey_grid(&grid).await.files;
        assert_eq!((files.total, files.degraded, files.unfinished), (1, 0, 0));
    });
}

/// Replaces a version while three servers ignore the writer, and their peers too if `are_peers_ignored`.
/// Returns whether a reader can salvage that version 40 s later.
async fn can_salvage_replaced_version(
    retention: Retention,
    does_writer_exit: bool,
    are_peers_ignored: bool,
    is_handle_dropped: bool,
) -> bool {
    let grid = start_grid(10, 10, 0);
    let reader = grid.create_client();
    let file = grid.create_client().create_file(Encoding::THREE_OF_TEN, 0).await.unwrap();
    let version = file.write(0, "cut").await.unwrap().version;
    sleep(Duration::from_secs(3)).await;
    // A new client's flush ends before the check that follows a write by a second.
    let writer = grid.create_client();
    let file = writer.open_file(file.get_capability()).await.unwrap();
    let key = writer.key.get_public_key();
    let drop_request =
        Arc::new(move |handler: &dyn Handler, caller: &Caller, request| {
            match caller.key == key || (are_peers_ignored && caller.role == Role::Server) {
                true => Outcome::Pending(Box::pin(std::future::pending())),
                false => handler.handle_request(caller, request),
            }
        });
    (0..3).for_each(|server| grid.set_interceptor(server, Some(drop_request.clone())));
    file.commit(Edit::new().write(0, "new").retain_parent(retention)).await.unwrap();
    if does_writer_exit {
        writer.flush_requests().await;
        writer.process.kill_process();
    }
    let capability = file.get_capability().to_read().unwrap();
    let _handles = (!is_handle_dropped).then_some((file, writer));
    sleep(Duration::from_secs(40)).await;
    reader.salvage_version(&capability, version).await.is_ok()
}

#[test]
fn reader_cannot_salvage_a_version_from_servers_that_missed_its_successor() {
    for does_writer_exit in [false, true] {
        run_simulation(async {
            assert!(
                !can_salvage_replaced_version(Retention::Always, does_writer_exit, false, false)
                    .await
            );
        });
    }
}

#[test]
fn reader_cannot_salvage_a_version_from_servers_that_missed_an_edit_in_place() {
    for does_writer_exit in [false, true] {
        run_simulation(async {
            let is_salvaged =
                can_salvage_replaced_version(Retention::Never, does_writer_exit, false, false)
                    .await;
            assert!(!is_salvaged, "a reader has salvaged the replaced version");
        });
    }
}

/// Dropping the client frees the handle, as an eviction from its cache does.
#[test]
fn reader_cannot_salvage_a_version_whose_writer_has_dropped_its_handle() {
    run_simulation(async {
        let is_salvaged = can_salvage_replaced_version(Retention::Never, false, false, true).await;
        assert!(!is_salvaged, "a reader has salvaged the replaced version");
    });
}

/// Bug 184: a server that hears from neither the writer nor a peer cannot know of the write.
#[test]
#[should_panic(expected = "a reader has salvaged the replaced version")]
fn reader_cannot_salvage_a_version_from_servers_that_are_cut_off_from_their_peers() {
    run_simulation(async {
        let is_salvaged = can_salvage_replaced_version(Retention::Always, false, true, false).await;
        assert!(!is_salvaged, "a reader has salvaged the replaced version");
    });
}

#[test]
fn survey_is_prompt_while_restarted_shares_lack_their_peers() {
    run_simulation(async {
        let grid = start_grid(10, 10, 0);
        let _files = ModeledFile::create_many(&grid, 330, 100).await;
        sleep(Duration::from_secs(2)).await;
        (0..10).for_each(|server| grid.kill_server(server));
        (0..5).for_each(|server| grid.start_server(server));
        sleep(Duration::from_secs(5)).await;
        let start_time = Instant::now();
        assert_eq!(survey_grid(&grid).await.files.unwritable, 330);
        assert!(start_time.elapsed() < Duration::from_secs(15), "the survey waits for each file");
    });
}

#[test]
fn manager_exports_no_yes_from_a_scan_that_precedes_an_outage() {
    run_simulation(async {
        let grid = start_grid(10, 10, 0);
        ModeledFile::create(&grid, 100).await;
        let manager = SimulatedManager::start_with_options(&grid, ManagerOptions::default());
        wait_until("the answer is yes", async || manager.get_exported_status().can_lose_two_racks)
            .await;
        let stall_listing = |handler: &dyn Handler, caller: &Caller, request| match request {
            Request::ListShares { .. } => Outcome::Pending(Box::pin(std::future::pending())),
            _ => handler.handle_request(caller, request),
        };
        grid.set_interceptor(9, Some(Arc::new(stall_listing)));
        (0..4).for_each(|server| grid.kill_server(server));
        while count_servers(&manager.get_status(), ServerHealth::Down) < 4 {
            sleep(Duration::from_millis(10)).await;
        }
        assert!(manager.get_status().can_lose_two_racks, "the next scan has already ended");
        let status = manager.get_exported_status();
        assert!(!status.can_lose_two_racks && status.describe_answer().starts_with("Unknown"));
    });
}
