//! Clients that wait for a lease, and the ranges of a shared one.

use std::cell::RefCell;
use std::future::{pending, ready};
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep};
use truckee_client::Error;
use truckee_client::LeaseMode::{Exclusive, Shared};
use truckee_testkit::run_simulation;

use crate::support::{create_filled_file, reopen_file, start_grid};

const ARRIVAL_INTERVAL: Duration = Duration::from_millis(100);

#[test]
fn waiters_are_served_in_order_without_waiting_for_a_poll() {
    run_simulation(async {
        let grid = start_grid(10, 1);
        let (file, _) = create_filled_file(&grid, 4).await;
        grid.list_holders(&file)[..2].iter().for_each(|server| grid.kill_server(*server));
        let (lease, grants) = (file.acquire_lease(Shared).await.unwrap(), RefCell::new(Vec::new()));
        let run_waiter = async |index: u32| {
            let other = reopen_file(&grid, &file).await;
            sleep(index * ARRIVAL_INTERVAL).await;
            let mode = if index % 3 == 1 { Shared } else { Exclusive };
            let lease = other.wait_for_lease(mode, None).await.unwrap();
            grants.borrow_mut().push(index);
            lease.release().await;
        };
        let release_lease = async {
            sleep(30 * ARRIVAL_INTERVAL).await;
            lease.release().await;
            let release_time = Instant::now();
            let _lease = file.wait_for_lease(Exclusive, None).await.unwrap();
            grants.borrow_mut().push(8);
            release_time.elapsed()
        };
        let (_, elapsed) = tokio::join!(join_all((0..8).map(run_waiter)), release_lease);
        assert_eq!(grants.into_inner(), Vec::from_iter(0..9));
        assert!(
            elapsed < Duration::from_millis(200),
            "9 handovers took {elapsed:?} of simulated time"
        );
    });
}

#[test]
fn waiter_outlasts_an_outage() {
    run_simulation(async {
        let grid = start_grid(10, 2);
        let (file, _) = create_filled_file(&grid, 4).await;
        let (other, lease) =
            (reopen_file(&grid, &file).await, file.acquire_lease(Exclusive).await.unwrap());
        let waiter = tokio::spawn(async move { other.wait_for_lease(Exclusive, None).await });
        sleep(Duration::from_secs(1)).await;
        grid.list_servers().into_iter().for_each(|server| grid.kill_server(server));
        sleep(Duration::from_secs(30)).await;
        grid.start_stopped_servers();
        sleep(Duration::from_secs(10)).await;
        assert!(!waiter.is_finished());
        lease.release().await;
        waiter.await.unwrap().unwrap();
    });
}

#[test]
fn stopped_and_dead_waiters_give_up_their_positions() {
    run_simulation(async {
        let grid = start_grid(10, 3);
        let ((file, _), client) = (create_filled_file(&grid, 4).await, grid.create_client());
        let other = client.open_file(file.get_capability()).await.unwrap();
        let lease = file.wait_for_lease_until(Exclusive, false, ready(())).await.unwrap();
        let result = other.wait_for_lease_until(Exclusive, false, sleep(ARRIVAL_INTERVAL)).await;
        assert!(matches!(result, Err(Error::Leased { .. })));
        lease.release().await;
        let lease = file.acquire_lease(Exclusive).await.unwrap();

        client.process.spawn_task(async move { other.wait_for_lease(Exclusive, None).await });
        sleep(ARRIVAL_INTERVAL).await;
        client.process.kill_process();
        lease.release().await;
        file.acquire_lease(Shared).await.unwrap().release().await;
        assert!(matches!(file.acquire_lease(Exclusive).await, Err(Error::Leased { .. })));
        sleep(Duration::from_secs(2)).await;
        file.acquire_lease(Exclusive).await.unwrap();
    });
}

#[test]
fn later_of_two_upgrades_fails() {
    run_simulation(async {
        let grid = start_grid(10, 4);
        let (file, _) = create_filled_file(&grid, 4).await;
        let upgrade_lease = async |index: u32| {
            let file = reopen_file(&grid, &file).await;
            let _shared_lease = file.acquire_lease(Shared).await.unwrap();
            sleep(index * ARRIVAL_INTERVAL).await;
            file.wait_for_lease_until(Exclusive, true, pending()).await.map(drop)
        };
        let results = join_all([1, 2].map(upgrade_lease)).await;
        assert!(matches!(results[..], [Ok(()), Err(Error::Leased { .. })]), "{results:?}");
    });
}

#[test]
fn other_clients_find_every_locked_range() {
    run_simulation(async {
        let grid = start_grid(10, 5);
        let (file, _) = create_filled_file(&grid, 4).await;
        let other = reopen_file(&grid, &file).await;
        let list_locked_bytes = async || {
            let [holder] = other.list_leases().await.unwrap().try_into().unwrap();
            Vec::from_iter((0..100).filter(|byte| holder.ranges.has_overlap(&(*byte..=*byte))))
        };
        file.set_locked_ranges([1..=2].into_iter().collect());
        let lease = file.acquire_lease(Shared).await.unwrap();
        assert_eq!(list_locked_bytes().await, [1, 2]);
        file.set_locked_ranges([7..=7, 1..=2].into_iter().collect());
        assert!(lease.verify_held().await.unwrap());
        assert_eq!(list_locked_bytes().await, [1, 2, 7]);
        file.set_locked_ranges([7..=7].into_iter().collect());
        sleep(Duration::from_secs(3)).await;
        assert_eq!(list_locked_bytes().await, [7]);
        file.set_locked_ranges((0..18).map(|index| 2 * index..=2 * index).collect());
        assert!(lease.verify_held().await.unwrap());
        assert_eq!(list_locked_bytes().await, Vec::from_iter((0..30).step_by(2).chain(30..=34)));
    });
}
