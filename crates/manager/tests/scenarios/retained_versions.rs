//! The status, moves and audits of files with retained versions.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;
use truckee_client::{Edit, Retention, Version};
use truckee_format::View;
use truckee_manager::{ListedFile, MoveReason};
use truckee_protocol::{FileRequest, Refusal, Request, ServerState};
use truckee_testkit::{Disk, SimulatedGrid, run_simulation};
use truckee_transport::{Caller, Handler, Outcome};

use crate::support::*;

const FILE_BYTES: u64 = 256 * KIB;
const SHARE_BYTES: u64 = 96 * KIB;
const SETTLING_TIME: Duration = Duration::from_secs(60);

/// Overwrites the file, which retains version 1. Returns that version's contents.
async fn replace_contents(grid: &SimulatedGrid, modeled: &mut ModeledFile) -> Vec<u8> {
    let contents = grid.fork_generator().generate_bytes(FILE_BYTES as usize);
    let edit = Edit::new().write(0, contents.clone()).retain_parent(Retention::Always);
    assert_eq!(modeled.file.commit(edit).await.unwrap().retained_version, Some(Version(1)));
    sleep(SETTLING_TIME).await;
    std::mem::replace(&mut modeled.contents, contents)
}

async fn assert_first_version(grid: &SimulatedGrid, modeled: &ModeledFile, expected: &[u8]) {
    let reader = modeled.reopen_file(grid).await.open_version(Version(1)).await.unwrap();
    assert!(reader.read(0, FILE_BYTES).await.unwrap() == expected, "version 1 differs");
}

fn refuse_retained_reads(grid: &SimulatedGrid, servers: &[usize], refusal: fn() -> Refusal) {
    let intercept = move |handler: &dyn Handler, caller: &Caller, request: Request| match request {
        Request::File(_, FileRequest::ReadRange { view: View::Retained(_), .. }) => {
            Outcome::Ready(Err(refusal()))
        }
        request => handler.handle_request(caller, request),
    };
    servers.iter().for_each(|server| grid.set_interceptor(*server, Some(Arc::new(intercept))));
}

fn block_retained_fetches(grid: &SimulatedGrid) {
    refuse_retained_reads(grid, &grid.list_servers(), || Refusal::Forbidden);
}

fn remove_interceptors(grid: &SimulatedGrid) {
    grid.list_servers().into_iter().for_each(|server| grid.set_interceptor(server, None));
}

/// Flips a bit of each record of version 1, which was written first.
fn corrupt_first_version(grid: &SimulatedGrid, server: usize) {
    grid.kill_server(server);
    let disk = grid.get_disk(server);
    assert!(disk.open_file("records.0").unwrap().get_length().unwrap() >= 2 * SHARE_BYTES);
    for offset in (0..SHARE_BYTES).step_by(1536) {
        assert!(disk.corrupt_byte("records.0", 4096 + offset + 100));
    }
    grid.start_server(server);
}

async fn list_only_file(grid: &SimulatedGrid) -> ListedFile {
    let (manager, mut files) = (SimulatedManager::create(grid, build_manager_options()), vec![]);
    manager.visit_files(|file| files.push(file)).await;
    files.pop().unwrap()
}

#[test]
fn status_counts_versions_and_their_space_until_they_are_deleted_or_expire() {
    for is_deleted in [true, false] {
        run_simulation(async {
            let grid = start_grid(10, 10, 0);
            let mut modeled = ModeledFile::create(&grid, FILE_BYTES).await;
            replace_contents(&grid, &mut modeled).await;
            let status = survey_grid(&grid).await;
            assert!(status.can_lose_two_racks);
            let expected = "1 retained in 960.0 KiB, 0 degraded, 0 unrecoverable";
            assert_eq!(status.files.versions.describe_totals(), expected);
            assert_eq!(status.servers[0].assigned_bytes, 2 * SHARE_BYTES);
            if is_deleted {
                modeled.file.delete_version(Version(1)).await.unwrap();
            } else {
                grid.get_wall_clock().advance_time(Duration::from_secs(8 * 24 * 3600));
            }
            sleep(20 * SETTLING_TIME).await;
            let versions = survey_grid(&grid).await.files.versions;
            assert_eq!((versions.total, versions.stored_bytes), (0, 0));
        });
    }
}

#[test]
fn status_says_no_while_too_few_members_have_fetched_a_version() {
    run_simulation(async {
        let grid = start_grid(10, 10, 0);
        let mut modeled = ModeledFile::create(&grid, FILE_BYTES).await;
        replace_contents(&grid, &mut modeled).await;
        block_retained_fetches(&grid);
        let manager = SimulatedManager::start(&grid);
        for server in 0..6 {
            assert!(survey_grid(&grid).await.can_lose_two_racks);
            wipe_server(&grid, server);
            wait_until("it is refilled", async || manager.count_all_moves() > server as u64).await;
            sleep(Duration::from_secs(2)).await;
        }
        let status = survey_grid(&grid).await;
        assert_eq!(status.describe_answer(), "No: 1 of 1 retained versions could be lost.");
        assert!(!status.can_lose_two_racks && !status.data_survives_two_racks);
        assert_eq!((status.files.degraded, status.servers[0].lagging_shares), (1, 1));
        let listed = list_only_file(&grid).await;
        let select_ids = |servers: [usize; 2]| servers.map(|it| grid.get_server_id(it)).into();
        assert!(listed.loses_retained_version(&select_ids([8, 9])));
        assert!(!listed.loses_retained_version(&select_ids([0, 9])));

        remove_interceptors(&grid);
        sleep(20 * SETTLING_TIME).await;
        let status = survey_grid(&grid).await;
        assert!(status.can_lose_two_racks && status.files.versions.degraded == 0);
    });
}

#[test]
fn drain_of_all_members_keeps_each_version_on_a_write_quorum() {
    run_simulation(async {
        let grid = start_grid(20, 20, 0);
        let mut modeled = ModeledFile::create(&grid, FILE_BYTES).await;
        let first_contents = replace_contents(&grid, &mut modeled).await;
        let holders = grid.list_holders(&modeled.file);
        block_retained_fetches(&grid);
        set_server_states(&grid, &holders, ServerState::Draining).await;
        let manager = SimulatedManager::start(&grid);
        sleep(2 * SETTLING_TIME).await;
        assert_eq!(manager.count_moves(MoveReason::Draining), 3);
        assert_eq!(list_only_file(&grid).await.version_holders[0].count_shares(), 7);

        remove_interceptors(&grid);
        sleep(20 * SETTLING_TIME).await;
        let status = survey_grid(&grid).await;
        assert!(holders.iter().all(|server| status.servers[*server].assigned_shares == 0));
        holders.iter().for_each(|server| grid.kill_server(*server));
        assert_first_version(&grid, &modeled, &first_contents).await;
    });
}

#[test]
fn former_member_is_needed_while_fewer_than_w_members_store_a_version() {
    run_simulation(async {
        let grid = start_grid(13, 13, 0);
        let mut modeled = ModeledFile::create(&grid, FILE_BYTES).await;
        replace_contents(&grid, &mut modeled).await;
        let holders = grid.list_holders(&modeled.file);
        block_retained_fetches(&grid);
        set_server_states(&grid, &holders[..3], ServerState::Draining).await;
        let manager = SimulatedManager::start(&grid);
        wait_until("three shares have moved", async || manager.count_all_moves() >= 3).await;
        sleep(Duration::from_secs(2)).await;
        manager.client.process.kill_process();
        let drained = BTreeSet::from([grid.get_server_id(holders[0])]);
        assert!(!list_only_file(&grid).await.may_need_former_members(&drained));
        grid.kill_server(holders[9]);
        assert!(list_only_file(&grid).await.may_need_former_members(&drained));
        assert_eq!(survey_grid(&grid).await.servers[holders[0]].assigned_shares, 1);
    });
}

#[test]
fn member_that_never_fetches_a_version_is_replaced() {
    run_simulation(async {
        let grid = start_grid(12, 12, 0);
        let mut modeled = ModeledFile::create(&grid, FILE_BYTES).await;
        replace_contents(&grid, &mut modeled).await;
        let server = grid.list_holders(&modeled.file)[0];
        block_retained_fetches(&grid);
        wipe_server(&grid, server);
        let manager = SimulatedManager::start(&grid);
        wait_until("it is replaced", async || manager.count_moves(MoveReason::Lagging) > 0).await;
        remove_interceptors(&grid);
        wait_until_healthy(&grid).await;
        assert!(!modeled.list_holders(&grid).await.contains(&server));
    });
}

#[test]
fn audits_heal_rot_in_a_retained_version_and_quarantine_a_server_that_drops_one() {
    run_simulation(async {
        let grid = start_grid(12, 12, 0);
        let mut modeled = ModeledFile::create(&grid, FILE_BYTES).await;
        sleep(SETTLING_TIME).await;
        let first_contents = replace_contents(&grid, &mut modeled).await;
        let holders = grid.list_holders(&modeled.file);
        corrupt_first_version(&grid, holders[0]);
        refuse_retained_reads(&grid, &holders[1..2], || Refusal::NotRetained { is_expired: true });
        let manager = SimulatedManager::start(&grid);
        wait_until("the rot is healed", async || manager.get_progress().healed_blocks > 0).await;
        wait_until("the liar is replaced", async || manager.count_all_moves() > 0).await;
        assert_eq!(manager.list_quarantined_servers(), holders[1..2]);
        let evidence = manager.get_status().servers[holders[1]].evidence.clone().unwrap();
        assert!(evidence.contains("version 1 segment "), "{evidence}");
        assert_first_version(&grid, &modeled, &first_contents).await;
    });
}

#[test]
fn audits_accuse_nobody_while_saves_drop_versions() {
    run_simulation(async {
        let grid = start_grid(10, 10, 0);
        let modeled = ModeledFile::create(&grid, FILE_BYTES).await;
        let manager = SimulatedManager::start(&grid);
        for index in 0..600 {
            let edit =
                Edit::new().write(0, vec![index as u8; 100]).retain_parent(Retention::Always);
            modeled.file.commit(edit).await.unwrap();
            sleep(Duration::from_millis(100)).await;
        }
        let progress = manager.get_progress();
        assert!(progress.audited_blocks > 50 && progress.failed_audits == 0, "{progress:?}");
        assert!(manager.get_status().can_lose_two_racks && manager.count_all_moves() == 0);
    });
}

#[test]
fn unrecoverable_version_raises_an_alarm_and_blocks_no_drain() {
    run_simulation(async {
        let grid = start_grid(20, 20, 0);
        let mut modeled = ModeledFile::create(&grid, FILE_BYTES).await;
        sleep(SETTLING_TIME).await;
        replace_contents(&grid, &mut modeled).await;
        let holders = grid.list_holders(&modeled.file);
        holders[..8].iter().for_each(|server| corrupt_first_version(&grid, *server));
        // The scrubbers run once an hour.
        sleep(80 * SETTLING_TIME).await;
        let status = survey_grid(&grid).await;
        let answer = status.describe_answer();
        assert!(answer.starts_with("No: 1 retained versions are unrecoverable."), "{answer}");
        assert_eq!(status.files.versions.unrecoverable_examples[0].version, 1);

        set_server_states(&grid, &holders, ServerState::Draining).await;
        let _manager = SimulatedManager::start(&grid);
        wait_until("the servers are drained", async || {
            let status = survey_grid(&grid).await;
            holders.iter().all(|server| status.servers[*server].assigned_shares == 0)
        })
        .await;
        assert!(!survey_grid(&grid).await.can_lose_two_racks);
        modeled.reopen_file(&grid).await.delete_version(Version(1)).await.unwrap();
        wait_until_healthy(&grid).await;
        assert!(survey_grid(&grid).await.can_lose_two_racks);
        modeled.assert_intact(&grid).await;
    });
}
