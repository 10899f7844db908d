//! Roster changes, recovery, re-signing, and the answer of `truckee status`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;
use truckee_client::Encoding;
use truckee_manager::{ManagerOptions, MoveError, MoveReason};
use truckee_protocol::{FileRequest, Refusal, Request, ServerState};
use truckee_testkit::{SimulatedGrid, run_simulation};
use truckee_transport::{Caller, Handler, Outcome};

use crate::support::*;

async fn count_racks(grid: &SimulatedGrid, modeled: &ModeledFile) -> usize {
    let shares = modeled.reopen_file(grid).await.list_shares();
    shares.into_iter().map(|share| share.rack).collect::<BTreeSet<_>>().len()
}

#[test]
fn draining_servers_lose_their_shares_and_free_their_disks() {
    run_simulation(async {
        let grid = start_grid(16, 16, 0);
        let (files, _manager) =
            (ModeledFile::create_many(&grid, 6, 64 * KIB).await, SimulatedManager::start(&grid));
        // More of one file's holders than a single move may replace.
        let servers = &grid.list_holders(&files[0].file)[..6];
        sleep(2 * REPAIR_DELAY).await;
        assert!(servers.iter().all(|server| count_data_files(&grid, *server) > 0));
        set_server_states(&grid, servers, ServerState::Draining).await;
        let is_empty = async || servers.iter().all(|server| count_data_files(&grid, *server) == 0);
        wait_until("the draining servers hold no data", is_empty).await;
        servers.iter().for_each(|server| grid.kill_server(*server));
        for modeled in &files {
            modeled.assert_intact(&grid).await;
        }
    });
}

#[test]
fn server_that_the_roster_omits_is_replaced_as_targets_appear() {
    run_simulation(async {
        let grid = start_grid(11, 11, 0);
        let (modeled, manager) =
            (ModeledFile::create(&grid, 64 * KIB).await, SimulatedManager::start(&grid));
        let removed: Vec<_> = grid.list_holders(&modeled.file)[..2]
            .iter()
            .map(|it| grid.get_server_id(*it))
            .collect();
        publish_roster(&grid, |roster| roster.servers.retain(|entry| !removed.contains(&entry.id)))
            .await;
        wait_until("one share has moved", async || manager.count_moves(MoveReason::Lost) == 1)
            .await;
        grid.add_server(11);
        wait_until_healthy(&grid).await;
        modeled.assert_intact(&grid).await;
    });
}

#[test]
fn re_racked_servers_get_new_placements() {
    run_simulation(async {
        let grid = start_grid(13, 13, 0);
        let (modeled, manager) =
            (ModeledFile::create(&grid, 64 * KIB).await, SimulatedManager::start(&grid));
        let holders = grid.list_holders(&modeled.file);
        publish_roster(&grid, |roster| roster.servers[holders[0]].rack = "renamed".into()).await;
        let is_renamed =
            async || modeled.reopen_file(&grid).await.list_shares()[0].rack == "renamed";
        wait_until("the placement names the new rack", is_renamed).await;
        assert_eq!(manager.count_all_moves(), 0);

        // Four shares in one rack break the rack rule.
        publish_roster(&grid, |roster| {
            holders[..4].iter().for_each(|it| roster.servers[*it].rack = "merged".into())
        })
        .await;
        wait_until("three shares have moved", async || {
            manager.count_moves(MoveReason::Spread) == 3
        })
        .await;
        wait_until_healthy(&grid).await;
        assert_eq!(count_racks(&grid, &modeled).await, 10);
        modeled.assert_intact(&grid).await;
    });
}

#[test]
fn shares_spread_when_racks_are_added() {
    run_simulation(async {
        let grid = start_grid(4, 12, 0);
        let (modeled, manager) =
            (ModeledFile::create(&grid, 64 * KIB).await, SimulatedManager::start(&grid));
        let status = survey_grid(&grid).await;
        assert!(status.data_survives_two_racks && !status.can_lose_two_racks);
        (4..10).for_each(|rack_index| _ = grid.add_server(rack_index));
        wait_until("two racks can fail", async || survey_grid(&grid).await.can_lose_two_racks)
            .await;
        sleep(10 * REPAIR_DELAY).await;
        assert_eq!((count_racks(&grid, &modeled).await, manager.count_all_moves()), (10, 6));
        modeled.assert_intact(&grid).await;
    });
}

#[test]
fn only_an_explicit_recovery_moves_a_file_with_fewer_than_w_survivors() {
    run_simulation(async {
        let grid = start_grid(15, 15, 0);
        let mut modeled = ModeledFile::create(&grid, 64 * KIB).await;
        let (manager, holders) = (SimulatedManager::start(&grid), grid.list_holders(&modeled.file));
        // The last version is on W servers, of which only three survive.
        let nodes: Vec<_> = holders[7..].iter().map(|server| grid.get_node(*server)).collect();
        grid.get_network().isolate_nodes(&nodes);
        modeled.file.write(0, "last").await.unwrap();
        modeled.contents[..4].copy_from_slice(b"last");
        holders[..4].iter().for_each(|server| grid.kill_server(*server));
        nodes.iter().for_each(|node| grid.get_network().reset_connections(*node, 100));
        grid.get_network().heal_partitions();
        set_server_states(&grid, &holders[..3], ServerState::Lost).await;

        let operator = SimulatedManager::create(&grid, build_manager_options());
        let report = operator.recover_files().await;
        let [(_, MoveError::NoQuorum { voter_count: 6, absent_servers, .. })] =
            &report.failures[..]
        else {
            panic!("{report:?}");
        };
        assert_eq!(*absent_servers, [format!("server-{}", holders[3])]);

        set_server_states(&grid, &holders[3..4], ServerState::Lost).await;
        sleep(10 * REPAIR_DELAY).await;
        assert_eq!((manager.count_all_moves(), manager.get_progress().blocked_files), (0, 1));
        let report = operator.recover_files().await;
        assert!(report.changed_count == 1 && report.failures.is_empty(), "{report:?}");
        modeled.assert_intact(&grid).await;
        modeled.file.write(0, "next").await.unwrap();
    });
}

#[test]
fn recovery_refuses_fewer_than_r_survivors() {
    run_simulation(async {
        let grid = start_grid(15, 15, 0);
        let modeled = ModeledFile::create(&grid, 64 * KIB).await;
        set_server_states(&grid, &grid.list_holders(&modeled.file)[..5], ServerState::Lost).await;
        let report = SimulatedManager::create(&grid, build_manager_options()).recover_files().await;
        assert!(
            matches!(report.failures[..], [(_, MoveError::NoQuorum { voter_count: 5, .. })]),
            "{report:?}"
        );
        assert_eq!(report.changed_count, 0);
    });
}

#[test]
fn re_signed_placements_outlive_the_revocation_of_their_first_signer() {
    run_simulation(async {
        let grid = start_grid(11, 11, 0);
        let (files, old) =
            (ModeledFile::create_many(&grid, 4, 16 * KIB).await, SimulatedManager::start(&grid));
        grid.kill_server(0);
        wait_until_healthy(&grid).await;
        files[0].file.delete().await.unwrap();
        old.client.process.kill_process();
        // A holder that is down keeps the old signature.
        grid.kill_server(1);
        let (new, old_key) =
            (SimulatedManager::create(&grid, build_manager_options()), old.client.credential.key);
        let report = new.resign_placements(old_key).await;
        assert!(report.failures.is_empty(), "{report:?}");
        assert_eq!(report.changed_count as u64, old.count_all_moves());
        assert_eq!(new.resign_placements(old_key).await.changed_count, 0);

        publish_roster(&grid, |roster| roster.revoked_keys.push(old_key)).await;
        grid.start_server(1);
        wait_until_healthy(&grid).await;
        for modeled in &files[1..] {
            modeled.assert_intact(&grid).await;
        }
        let counts = survey_grid(&grid).await.files;
        assert_eq!((counts.total, counts.deleted), (3, 1));
    });
}

#[test]
fn only_a_live_file_with_destroyed_shares_blocks_re_signing() {
    run_simulation(async {
        let grid = start_grid(11, 11, 0);
        let files = ModeledFile::create_many(&grid, 2, 16 * KIB).await;
        let [first, second] = [0, 1].map(|index| grid.list_holders(&files[index].file));
        grid.kill_server(first.into_iter().find(|server| second.contains(server)).unwrap());
        let old = SimulatedManager::start(&grid);
        wait_until("both files have moved", async || old.count_all_moves() == 2).await;
        wait_until_healthy(&grid).await;
        files[0].file.delete().await.unwrap();
        old.client.process.kill_process();
        (0..5).for_each(|server| wipe_server(&grid, server));
        let new = SimulatedManager::create(&grid, build_manager_options());
        let report = new.resign_placements(old.client.credential.key).await;
        let [(file_id, MoveError::NoQuorum { .. })] = &report.failures[..] else {
            panic!("{report:?}");
        };
        assert_eq!(*file_id, files[1].file.get_capability().get_file_id());
    });
}

#[test]
fn moves_of_a_backlog_start_over_the_repair_window() {
    run_simulation(async {
        let grid = start_grid(10, 10, 0);
        ModeledFile::create_many(&grid, 60, 4 * KIB).await;
        grid.add_server(10);
        set_server_states(&grid, &[0], ServerState::Lost).await;
        let repair_window = Duration::from_secs(20);
        let options = ManagerOptions { repair_window, ..build_manager_options() };
        let manager = SimulatedManager::start_with_options(&grid, options);
        sleep(repair_window / 2).await;
        assert!((25..=35).contains(&manager.count_all_moves()), "{:?}", manager.get_progress());
        sleep(repair_window / 2 + Duration::from_secs(1)).await;
        assert_eq!(manager.count_all_moves(), 60);
    });
}

#[test]
fn status_counts_files_by_the_failures_that_they_survive() {
    run_simulation(async {
        let grid = start_grid(10, 10, 0);
        ModeledFile::create_many(&grid, 3, 4 * KIB).await;
        for down_count in 0..=10 {
            (0..down_count).for_each(|server| grid.kill_server(server));
            let status = survey_grid(&grid).await;
            assert_eq!(status.can_lose_two_racks, down_count <= 1, "{down_count} are down");
            assert_eq!(status.data_survives_two_racks, down_count < 5, "{down_count} are down");
            if down_count < 10 {
                let expected = BTreeMap::from([(7 - down_count as i32, 3)]);
                assert_eq!(status.files.by_survivable_failures, expected);
                assert_eq!(status.files.unwritable, if down_count > 3 { 3 } else { 0 });
            }
        }
    });
}

#[test]
fn recovery_uses_one_replacement_in_the_rack_of_any_lost_server() {
    for rack_index in 0..4 {
        run_simulation(async {
            let grid = start_grid(10, 10, 0);
            let modeled = ModeledFile::create(&grid, 4 * KIB).await;
            sleep(Duration::from_secs(1)).await;
            grid.add_server(rack_index);
            set_server_states(&grid, &[0, 1, 2, 3], ServerState::Lost).await;
            let report = SimulatedManager::create(&grid, Default::default()).recover_files().await;
            assert!(report.failures.is_empty(), "{rack_index}: {report:?}");
            modeled.file.write(0, "next").await.unwrap();
        });
    }
}

#[test]
fn drain_of_a_file_that_breaks_the_rack_rule_keeps_w_members_in_each_move() {
    run_simulation(async {
        let grid = start_grid(10, 10, 0);
        let modeled = ModeledFile::create(&grid, 4 * KIB).await;
        (10..20).for_each(|rack_index| _ = grid.add_server(rack_index));
        publish_roster(&grid, |roster| {
            roster.servers[..4].iter_mut().for_each(|entry| entry.rack = "merged".into());
            roster.servers[..10].iter_mut().for_each(|entry| entry.state = ServerState::Draining);
        })
        .await;
        let manager = SimulatedManager::start(&grid);
        while manager.count_all_moves() == 0 {
            sleep(Duration::from_millis(1)).await;
        }
        assert_eq!(manager.count_all_moves(), 3);
        wait_until("all shares have moved", async || manager.count_all_moves() == 10).await;
        modeled.assert_intact(&grid).await;
    });
}

#[test]
fn former_members_are_needed_until_w_members_have_the_latest_version() {
    run_simulation(async {
        let grid = start_grid(10, 10, 0);
        let modeled = ModeledFile::create(&grid, 4 * KIB).await;
        (10..13).for_each(|rack_index| _ = grid.add_server(rack_index));
        set_server_states(&grid, &[0, 1, 2], ServerState::Draining).await;
        let refuse_requests = |is_refused: fn(&FileRequest) -> bool| {
            let intercept =
                move |handler: &dyn Handler, caller: &Caller, request: Request| match &request {
                    Request::File(_, inner) if is_refused(inner) => {
                        Outcome::Ready(Err(Refusal::Overloaded("requests".into())))
                    }
                    _ => handler.handle_request(caller, request),
                };
            (0..10).for_each(|server| grid.set_interceptor(server, Some(Arc::new(intercept))));
        };
        // The three targets and one member miss a write that precedes the decision.
        refuse_requests(|request| matches!(request, FileRequest::PromisePlacement(_)));
        let manager = SimulatedManager::start(&grid);
        sleep(Duration::from_secs(1)).await;
        grid.kill_server(9);
        modeled.file.write(0, vec![1; 4096]).await.unwrap();
        refuse_requests(|request| matches!(request, FileRequest::ReadRange { .. }));
        grid.start_server(9);
        wait_until("the shares have moved", async || manager.count_all_moves() == 3).await;
        sleep(Duration::from_secs(2)).await;

        let (operator, drained) =
            (SimulatedManager::create(&grid, Default::default()), [grid.get_server_id(0)].into());
        let is_needed = async || {
            let mut files = Vec::new();
            operator.visit_files(|file| files.push(file)).await;
            assert_eq!(files[0].voting_shares.count_shares(), 10);
            files[0].may_need_former_members(&drained)
        };
        let has_all_voters = async || {
            let mut voter_count = 0;
            operator.visit_files(|file| voter_count = file.voting_shares.count_shares()).await;
            voter_count == 10
        };
        wait_until("the restarted member votes", has_all_voters).await;
        assert!(is_needed().await);
        refuse_requests(|_| false);
        wait_until("the new members have caught up", async || !is_needed().await).await;
    });
}

#[test]
fn stopped_servers_may_hold_a_file_of_an_earlier_default_encoding() {
    run_simulation(async {
        let grid = start_grid(4, 12, 0);
        grid.create_client().create_file(Default::default(), 0).await.unwrap();
        (4..20).for_each(|rack_index| _ = grid.add_server(rack_index));
        (0..12).for_each(|server| grid.kill_server(server));
        let status = survey_grid(&grid).await;
        assert!(status.is_inventory_complete && status.may_have_unlisted_files);
    });
}

/// Stops the four servers that hold all remaining shares of a 1-of-`share_count` file, and asserts
/// that the scan gives `admin remove` a reason to refuse.
async fn assert_file_on_four_stopped_servers_blocks_removal(share_count: u8, liar_count: u8) {
    let grid = start_grid(10, 10, 0);
    let encoding = Encoding::new(1, share_count, liar_count, 4 * KIB).unwrap();
    let file = grid.create_client().create_file(encoding, 4 * KIB).await.unwrap();
    sleep(Duration::from_secs(2)).await;
    let holders = grid.list_holders(&file);
    holders[4..].iter().for_each(|server| wipe_server(&grid, *server));
    let counts = survey_grid(&grid).await.files;
    assert_eq!((counts.total, counts.unreadable), (1, 0));

    holders[..4].iter().for_each(|server| grid.kill_server(*server));
    let (operator, mut file_count) = (SimulatedManager::create(&grid, Default::default()), 0);
    let status = operator.visit_files(|_| file_count += 1).await;
    assert_eq!(status.unlisted_server_count, 4);
    // `admin remove` refuses only for a listed file or for one of these two flags.
    assert!(
        file_count > 0 || status.may_have_unlisted_files || !status.is_inventory_complete,
        "nothing blocks the removal of 4 stopped servers that hold a file with f = {liar_count}"
    );
}

#[test]
fn unlisted_file_with_f_0_blocks_the_removal_of_its_servers() {
    run_simulation(assert_file_on_four_stopped_servers_blocks_removal(4, 0));
}

#[test]
fn unlisted_degraded_file_with_f_1_blocks_the_removal_of_its_servers() {
    run_simulation(assert_file_on_four_stopped_servers_blocks_removal(5, 1));
}

#[test]
fn status_answers_no_while_a_file_is_only_on_stopped_servers() {
    run_simulation(async {
        let grid = start_grid(10, 10, 0);
        ModeledFile::create(&grid, 4 * KIB).await;
        let old_servers = grid.list_servers();
        (10..21).for_each(|rack_index| _ = grid.add_server(rack_index));
        // The second file gets no share on a draining server.
        set_server_states(&grid, &old_servers, ServerState::Draining).await;
        ModeledFile::create(&grid, 4 * KIB).await;
        set_server_states(&grid, &old_servers, ServerState::Active).await;
        assert_eq!(survey_grid(&grid).await.files.total, 2);

        old_servers.iter().for_each(|server| grid.kill_server(*server));
        let status = survey_grid(&grid).await;
        assert_eq!((status.files.total, status.unlisted_server_count), (1, 10));
        // `truckee status` exits with 0 if and only if this field is true.
        assert!(
            !status.can_lose_two_racks,
            "can_lose_two_racks is true while a file is only on stopped servers: {}",
            status.describe_answer()
        );
    });
}

/// Nine shares of an 8-of-14 file survive, and two of them have missed version 2.
#[test]
fn recovery_names_an_archive_whose_survivors_lack_a_version() {
    for is_retained in [false, true] {
        run_simulation(async {
            let grid = start_grid(19, 19, 0);
            let encoding = Encoding::new(8, 14, 2, 4096).unwrap();
            let file = grid.create_client().allocate_file(encoding).await.unwrap();
            file.write(0, vec![1; 65536]).await.unwrap();
            let holders = grid.list_holders(&file);
            sleep(Duration::from_secs(1)).await;
            holders[12..].iter().for_each(|server| grid.kill_server(*server));
            file.write(0, vec![2; 65536]).await.unwrap();
            if is_retained {
                file.keep_version("delivery").await.unwrap();
                file.set_size(0).await.unwrap();
            }
            sleep(Duration::from_secs(1)).await;
            holders[..5].iter().for_each(|server| grid.kill_server(*server));
            holders[12..].iter().for_each(|server| grid.start_server(*server));
            set_server_states(&grid, &holders[..5], ServerState::Lost).await;

            let start_time = tokio::time::Instant::now();
            let report = SimulatedManager::create(&grid, Default::default()).recover_files().await;
            let is_named = match report.failures[..] {
                [(_, MoveError::TooFewShares { intact_count: 7, .. })] => !is_retained,
                [(_, MoveError::TooFewVersionHolders { holder_count: 7, .. })] => is_retained,
                _ => false,
            };
            assert!(is_named, "{report:?}");
            assert!(start_time.elapsed() < Duration::from_secs(60), "simulated time to the report");
        });
    }
}
