//! After an unclean stop, shares wait a bounded time for silent members.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::{Instant, sleep, sleep_until};
use truckee_format::Version;
use truckee_server::ServerOptions;
use truckee_testkit::run_simulation;

use crate::old_disks::{
    ACKNOWLEDGED, FIRST, assert_unavailable, create_current_file, fetch_sync_status, hide_write,
    kill_servers, start_servers, trust_disks,
};
use crate::restarts::{abandon_proposal, is_proposal_fetch};
use crate::rollback_limits::hide_rootless_write;
use crate::support::{assert_contents, drop_requests, reopen_file, start_grid};

/// With five old disks, none of the first seven servers has the write.
#[test]
fn four_or_five_old_disks_lose_no_write_if_all_members_return_in_time() {
    for old_count in [4, 5] {
        run_simulation(async {
            let grid = start_grid(10, 0);
            let (file, holders) = hide_rootless_write(&grid, old_count).await;
            for server in &holders[7..] {
                if old_count == 5 || *server != holders[9] {
                    assert_unavailable(&grid, &file).await;
                }
                grid.start_server(*server);
            }
            let file = reopen_file(&grid, &file).await;
            assert_contents(&file, ACKNOWLEDGED).await;
            assert_eq!(file.write(0, "rival").await.unwrap().version, Version(4));
        });
    }
}

/// The first servers number T = N - L, and the intact holders are in more than two racks.
#[test]
fn old_disks_at_the_bound_hide_no_write_below_ten_racks_if_all_members_return_in_time() {
    for (rack_count, missed_count, old_count) in [(5, 2, 4), (4, 1, 3)] {
        run_simulation(async {
            let grid = start_grid(rack_count, 0);
            let (file, mut holders) = create_current_file(&grid).await;
            holders.sort();
            let (missed, others) = holders.split_at(missed_count);
            hide_write(&grid, &file, missed, &others[..old_count]).await;
            assert_unavailable(&grid, &file).await;
            grid.start_stopped_servers();
            assert_contents(&reopen_file(&grid, &file).await, ACKNOWLEDGED).await;
        });
    }
}

/// All ten answer and six lack the proposal, so the sync rule alone would skip it.
#[test]
fn failed_fetch_beside_four_old_disks_is_retried() {
    run_simulation(async {
        let grid = start_grid(10, 0);
        drop_requests(&grid, &grid.list_servers(), is_proposal_fetch);
        let (file, holders) = hide_rootless_write(&grid, 4).await;
        grid.start_stopped_servers();
        sleep(Duration::from_secs(20)).await;
        assert_unavailable(&grid, &file).await;
        drop_requests(&grid, &holders, |_| false);
        sleep(Duration::from_secs(6)).await;
        assert_contents(&reopen_file(&grid, &file).await, ACKNOWLEDGED).await;
    });
}

#[test]
fn idle_share_names_its_silent_members_and_votes_at_the_timeout() {
    run_simulation(async {
        let grid = start_grid(10, 0);
        let (file, holders) = create_current_file(&grid).await;
        kill_servers(&grid, &holders);
        start_servers(&grid, &holders[..7]);
        let deadline = Instant::now() + ServerOptions::default().member_wait_timeout;
        let silent_servers = holders[7..].iter().map(|server| (grid.get_server_id(*server), 1));
        for (time, expected_servers) in [
            (deadline - Duration::from_secs(1), BTreeMap::from_iter(silent_servers)),
            (deadline + Duration::from_secs(1), BTreeMap::new()),
        ] {
            sleep_until(time).await;
            let status = fetch_sync_status(&grid, holders[0], None).await;
            assert_eq!(BTreeMap::from_iter(status.awaited_servers), expected_servers);
        }
        assert_contents(&reopen_file(&grid, &file).await, FIRST).await;
    });
}

#[test]
fn clean_stop_spares_only_the_next_start_the_wait_and_the_operator_can_end_it() {
    run_simulation(async {
        let grid = start_grid(10, 0);
        let (file, holders) = create_current_file(&grid).await;
        for server in &holders {
            grid.stop_server(*server).await;
        }
        start_servers(&grid, &holders[..7]);
        assert_contents(&reopen_file(&grid, &file).await, FIRST).await;

        kill_servers(&grid, &holders);
        start_servers(&grid, &holders[..7]);
        assert_unavailable(&grid, &file).await;
        trust_disks(&grid, &holders[..7]).await;
        assert_contents(&reopen_file(&grid, &file).await, FIRST).await;
    });
}

/// One holder and the two silent members would be k copies.
#[test]
fn restart_without_two_racks_waits_only_for_a_file_with_an_unfinished_proposal() {
    for has_proposal in [false, true] {
        run_simulation(async {
            let grid = start_grid(10, 0);
            let (file, holders) = create_current_file(&grid).await;
            if has_proposal {
                abandon_proposal(&grid, &file, &holders[1..]).await;
            }
            kill_servers(&grid, &holders);
            start_servers(&grid, &holders[..8]);
            let deadline = Instant::now() + ServerOptions::default().member_wait_timeout;
            if has_proposal {
                assert_unavailable(&grid, &file).await;
                sleep_until(deadline).await;
            }
            assert_contents(&reopen_file(&grid, &file).await, FIRST).await;
        });
    }
}

/// Four synced members include one of every write quorum.
#[test]
fn shares_do_not_wait_beside_four_members_that_stayed_up() {
    run_simulation(async {
        let grid = start_grid(10, 0);
        let (file, holders) = create_current_file(&grid).await;
        kill_servers(&grid, &holders[4..]);
        sleep(Duration::from_secs(1)).await;
        start_servers(&grid, &holders[4..7]);
        assert_contents(&reopen_file(&grid, &file).await, FIRST).await;
    });
}
