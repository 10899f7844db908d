//! Leases between clients that race, die, pause and meet failed or lying servers.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};
use truckee_client::LeaseMode::{Exclusive, Shared};
use truckee_client::{Edit, Encoding, Error, File, LEASE_LIFETIME, Result, Version};
use truckee_format::Ballot;
use truckee_protocol::{AcceptorReport, FileRequest, Refusal, Reply, Request};
use truckee_testkit::{
    Coalition, Liar, Lie, SimulatedClient, SimulatedGrid, Strategy, run_simulation,
};
use truckee_transport::{Caller, Handler, Outcome};

use crate::support::{
    RACK_COUNTS, assert_contents, drop_requests, map_response, reopen_file, start_grid,
    wait_until_current,
};

/// Returns a new file's creator, its handle, and another client's handle.
async fn create_shared_file(grid: &SimulatedGrid) -> (SimulatedClient, File, File) {
    let client = grid.create_client();
    let file = client.allocate_file(Encoding::default()).await.unwrap();
    file.write(0, "base").await.unwrap();
    let other = reopen_file(grid, &file).await;
    (client, file, other)
}

#[track_caller]
fn assert_leased<T>(result: Result<T>) {
    match result.map(drop) {
        Err(Error::Leased { holder }) => assert!(!holder.is_own && !holder.host.is_empty()),
        other => panic!("expected a refusal that names a holder, got {other:?}"),
    }
}

#[test]
fn exclusive_lease_excludes_other_clients_until_its_release() {
    for rack_count in RACK_COUNTS {
        run_simulation(async {
            let grid = start_grid(rack_count, 1);
            let (_, file, other) = create_shared_file(&grid).await;
            let lease = file.acquire_lease(Exclusive).await.unwrap();
            // If k is at most f, each acquisition commits an empty version.
            let encoding = file.get_encoding();
            let empty_count = u64::from(encoding.needed_shares() <= encoding.tolerated_liars());
            assert_eq!(lease.get_status().version, Version(1 + empty_count));
            sleep(5 * LEASE_LIFETIME).await;
            assert_leased(other.acquire_lease(Exclusive).await);
            assert_leased(other.acquire_lease(Shared).await);
            assert_leased(other.write(0, "lost").await);
            assert_leased(other.commit(Edit::new().write(0, "lost").ignore_leases()).await);
            assert_leased(other.delete().await);
            let holders = other.list_leases().await.unwrap();
            assert_eq!(holders.iter().map(|holder| holder.mode).collect::<Vec<_>>(), [Exclusive]);
            assert_eq!(file.write(0, "mine").await.unwrap().version, Version(2 + empty_count));
            lease.release().await;
            let next_lease = other.acquire_lease(Exclusive).await.unwrap();
            assert_eq!(next_lease.get_status().version, Version(2 + 2 * empty_count));
        });
    }
}

#[test]
fn shared_leases_exclude_a_writer_that_already_has_a_ballot() {
    run_simulation(async {
        let grid = start_grid(10, 2);
        let (_, file, first) = create_shared_file(&grid).await;
        let capability = file.get_capability().to_read().unwrap();
        let second = grid.create_client().open_file(&capability).await.unwrap();
        let first_lease = first.acquire_lease(Shared).await.unwrap();
        let second_lease = second.acquire_lease(Shared).await.unwrap();
        assert_leased(file.write(0, "lost").await);
        assert_leased(first.acquire_lease(Exclusive).await);
        for result in [second.acquire_lease(Exclusive).await.map(drop), second.break_leases().await]
        {
            assert!(matches!(result, Err(Error::PermissionDenied { .. })), "{result:?}");
        }
        second_lease.release().await;
        first.acquire_lease(Exclusive).await.unwrap().release().await;
        second.acquire_lease(Shared).await.unwrap().release().await;
        assert_leased(file.write(0, "lost").await);
        assert!(first_lease.verify_held().await.unwrap());
        assert_contents(&second, b"base").await;
    });
}

#[test]
fn attribute_change_and_holders_write_both_apply() {
    run_simulation(async {
        let grid = start_grid(10, 3);
        let (_, file, other) = create_shared_file(&grid).await;
        let lease = file.acquire_lease(Exclusive).await.unwrap();
        let handle = file.to_content_exclusive(lease.get_status());
        for byte in 0..40 {
            let edit = Edit::new().set_metadata([byte]).ignore_leases().retry_on_conflict();
            tokio::try_join!(handle.write(0, vec![byte; 4]), other.commit(edit)).unwrap();
            assert_eq!(file.get_status().await.unwrap().metadata, [byte]);
            assert_contents(&other, &[byte; 4]).await;
        }
    });
}

#[test]
fn paused_holder_loses_its_lease_and_overwrites_nothing() {
    for rival_writes in [false, true] {
        run_simulation(async {
            let grid = start_grid(10, 4);
            let (client, file, other) = create_shared_file(&grid).await;
            let lease = file.acquire_lease(Exclusive).await.unwrap();
            let handle = file.to_content_exclusive(lease.get_status());
            grid.get_network().set_paused(client.process.get_node(), true);
            let deadline = Instant::now() + Duration::from_secs(15);
            let rival_lease = other.wait_for_lease(Exclusive, Some(deadline)).await.unwrap();
            let rival = other.to_content_exclusive(rival_lease.get_status());
            if rival_writes {
                rival.write(0, "next").await.unwrap();
                rival_lease.release().await;
            }
            grid.get_network().set_paused(client.process.get_node(), false);
            let result = handle.write(0, "late").await;
            assert!(
                matches!(result, Err(Error::Leased { .. } | Error::Conflict { .. })),
                "{result:?}"
            );
            assert!(!lease.verify_held().await.unwrap() && lease.is_lost());
            rival.append("!").await.unwrap();
            assert_contents(&file, if rival_writes { b"next!" } else { b"base!" }).await;
        });
    }
}

#[test]
fn suspended_holder_learns_at_once_that_its_lease_is_lost() {
    run_simulation(async {
        let grid = start_grid(10, 4);
        let (_, file, other) = create_shared_file(&grid).await;
        let lease = file.acquire_lease(Exclusive).await.unwrap();
        grid.get_network().suspend_machines(LEASE_LIFETIME);
        let _rival_lease = other.acquire_lease(Exclusive).await.unwrap();
        assert!(!lease.verify_held().await.unwrap());
    });
}

#[test]
fn broken_lease_is_not_renewed() {
    for mode in [Shared, Exclusive] {
        run_simulation(async {
            let grid = start_grid(10, 5);
            let (_, file, other) = create_shared_file(&grid).await;
            let lease = file.acquire_lease(mode).await.unwrap();
            other.break_leases().await.unwrap();
            sleep(Duration::from_secs(3)).await;
            assert!(lease.is_lost());
            assert_eq!(other.list_leases().await.unwrap(), []);
            other.write(0, "next").await.unwrap();
            let new_lease = file.acquire_lease(mode).await.unwrap();
            lease.release().await;
            assert_leased(other.write(0, "lost").await);
            assert!(!new_lease.is_lost());
        });
    }
}

#[test]
fn lease_survives_a_restart_of_all_servers_while_a_rival_waits() {
    for outage in [Duration::ZERO, 2 * LEASE_LIFETIME] {
        run_simulation(async {
            let grid = start_grid(10, 6);
            let (_, file, other) = create_shared_file(&grid).await;
            let (lease, servers) =
                (file.acquire_lease(Exclusive).await.unwrap(), grid.list_holders(&file));
            servers.iter().for_each(|server| grid.kill_server(*server));
            sleep(outage).await;
            servers.iter().for_each(|server| grid.start_server(*server));
            let deadline = Instant::now() + 2 * LEASE_LIFETIME;
            assert_leased(other.wait_for_lease(Exclusive, Some(deadline)).await);
            assert!(lease.verify_held().await.unwrap());
        });
    }
}

#[test]
fn cancelled_acquisition_leaves_no_lease() {
    run_simulation(async {
        let grid = start_grid(10, 7);
        let (_, file, other) = create_shared_file(&grid).await;
        assert!(timeout(Duration::ZERO, other.acquire_lease(Exclusive)).await.is_err());
        sleep(Duration::from_secs(1)).await;
        assert_eq!(file.list_leases().await.unwrap(), []);
    });
}

#[test]
fn new_file_is_leased_by_its_first_write() {
    run_simulation(async {
        let grid = start_grid(10, 8);
        let file = grid.create_client().allocate_file(Encoding::default()).await.unwrap();
        let _lease = file.lease_new_file().unwrap();
        file.write(0, "base").await.unwrap();
        assert_leased(reopen_file(&grid, &file).await.write(0, "lost").await);
    });
}

#[test]
fn proposal_on_unreachable_servers_cannot_fail_the_next_holder() {
    run_simulation(async {
        let grid = start_grid(10, 9);
        let (client, file, other) = create_shared_file(&grid).await;
        let servers = grid.list_holders(&file);
        drop_requests(&grid, &servers[3..], |request| {
            matches!(request, FileRequest::Propose { .. })
        });
        client.process.spawn_task(async move { file.write(0, vec![1; 4096]).await });
        sleep(Duration::from_secs(1)).await;
        grid.get_network().set_paused(client.process.get_node(), true);
        drop_requests(&grid, &servers[3..], |_| false);
        drop_requests(&grid, &servers[..3], |_| true);
        let lease = other.acquire_lease(Exclusive).await.unwrap();
        // This takeover would meet all three holders of the proposal, and too few others to exclude it.
        drop_requests(&grid, &servers[..3], |_| false);
        drop_requests(&grid, &servers[8..], |_| true);
        let edit = Edit::new().set_metadata([7]).ignore_leases();
        reopen_file(&grid, &other).await.commit(edit).await.unwrap();
        other.to_content_exclusive(lease.get_status()).append("!").await.unwrap();
        assert_contents(&other, b"base!").await;
    });
}

/// The counter is in another file and is written unconditionally, so only the lease protects it.
async fn count_under_lease(grid: &SimulatedGrid, lock_file: &File, counter_file: &File) {
    let is_held = Cell::new(false);
    let run_client = async |_| {
        let lock = reopen_file(grid, lock_file).await;
        let counter = reopen_file(grid, counter_file).await;
        for _ in 0..5 {
            let lease = lock.wait_for_lease(Exclusive, None).await.unwrap();
            assert!(!is_held.replace(true), "two clients hold the exclusive lease");
            let count = counter.read(0, 1).await.unwrap().data[0];
            counter.write(0, vec![count + 1]).await.unwrap();
            is_held.set(false);
            drop(lease);
        }
    };
    join_all((0..8).map(run_client)).await;
    assert_contents(counter_file, &[40]).await;
}

#[test]
fn racing_clients_hold_the_lease_in_turn_with_two_servers_down_or_lying() {
    for (seed, lie) in Lie::list_all().iter().map(Some).chain([None; 4]).enumerate() {
        run_simulation(async {
            let grid = start_grid(10, seed as u64);
            let (client, file, _) = create_shared_file(&grid).await;
            let counter = client.create_file(Encoding::default(), 1).await.unwrap();
            let coalition = Coalition::default();
            for server in &grid.list_holders(&file)[..2] {
                let Some(lie) = lie else {
                    grid.kill_server(*server);
                    continue;
                };
                let liar = Liar::new(Strategy::from_lie(*lie), &coalition, grid.fork_generator());
                grid.set_interceptor(*server, Some(liar));
            }
            count_under_lease(&grid, &file, &counter).await;
        });
    }
}

#[test]
fn one_of_two_simultaneous_attempts_succeeds() {
    for seed in 0..40 {
        run_simulation(async {
            let grid = start_grid(10, seed);
            let (_, file, other) = create_shared_file(&grid).await;
            other.check().await.unwrap();
            let results = join_all([&file, &other].map(|file| file.acquire_lease(Exclusive))).await;
            assert_eq!(results.iter().flatten().count(), 1, "seed {seed}");
        });
    }
}

#[test]
fn lease_on_one_required_server_leaves_no_write_indeterminate() {
    run_simulation(async {
        let grid = start_grid(5, 1);
        let (_client, file, _) = create_shared_file(&grid).await;
        let (servers, rival) = (grid.list_holders(&file), grid.create_client());
        let rival_file = rival.open_file(file.get_capability()).await.unwrap();
        drop_requests(&grid, &servers[1..], |request| matches!(request, FileRequest::Lease { .. }));
        rival.process.spawn_task(async move { rival_file.acquire_lease(Shared).await.map(drop) });
        sleep(Duration::from_millis(500)).await;
        rival.process.kill_process();
        drop_requests(&grid, &servers[8..], |_| true);
        file.write(0, vec![1; 4096]).await.unwrap();
        assert_contents(&file, &[1; 4096]).await;
    });
}

#[test]
fn write_outlasts_a_dead_clients_lease_on_one_required_server() {
    run_simulation(async {
        let grid = start_grid(5, 1);
        let (_client, file, other) = create_shared_file(&grid).await;
        let (servers, rival) = (grid.list_holders(&file), grid.create_client());
        let rival_file = rival.open_file(file.get_capability()).await.unwrap();
        drop_requests(&grid, &servers[1..], |request| matches!(request, FileRequest::Lease { .. }));
        rival.process.spawn_task(async move { rival_file.acquire_lease(Shared).await.map(drop) });
        sleep(Duration::from_millis(500)).await;
        rival.process.kill_process();
        drop_requests(&grid, &servers[8..], |_| true);
        other.write(0, "next").await.unwrap();
        assert_contents(&file, b"next").await;
    });
}

#[test]
fn lease_taken_while_promisers_catch_up_is_reported_as_a_lease() {
    run_simulation(async {
        let grid = start_grid(10, 10);
        let (_, file, other) = create_shared_file(&grid).await;
        let _lease = file.acquire_lease(Exclusive).await.unwrap();
        other.get_status().await.unwrap();
        for server in grid.list_holders(&file) {
            // The first promise gets the answer of a share that has neither the version nor the lease.
            let is_first = AtomicBool::new(true);
            let answer_request =
                move |handler: &dyn Handler, caller: &Caller, request: Request| match request {
                    Request::File(_, FileRequest::Promise { ballot, .. })
                        if is_first.swap(false, Ordering::Relaxed) =>
                    {
                        let report =
                            AcceptorReport { promised: Some(ballot), ..Default::default() };
                        Outcome::Ready(Ok(Reply::Promised {
                            report,
                            has_space: true,
                            is_nearly_full: false,
                            retained_list: None,
                            unix_ms: 0,
                        }))
                    }
                    request => handler.handle_request(caller, request),
                };
            grid.set_interceptor(server, Some(Arc::new(answer_request)));
        }
        assert_leased(other.write(0, vec![1; 4096]).await);
    });
}

#[test]
fn lagging_liar_in_the_promise_quorum_does_not_hide_a_lease() {
    for (lease_count, liar_count) in [(3, 1), (2, 2)] {
        run_simulation(async {
            let grid = start_grid(10, 1);
            let (client, file, other) = create_shared_file(&grid).await;
            wait_until_current(&file).await;
            let holders = grid.list_holders(&file);
            // The client is killed while `lease_count` shares have granted its lease.
            drop_requests(&grid, &holders[lease_count..], |_| true);
            let acquisition = async move { file.acquire_lease(Exclusive).await.map(drop) };
            let task = client.process.spawn_task(acquisition);
            sleep(Duration::from_millis(100)).await;
            client.process.kill_process();
            assert!(task.await.is_err());
            holders.iter().for_each(|server| grid.set_interceptor(*server, None));
            let report_no_version = |handler: &dyn Handler, caller: &Caller, request| {
                map_response(handler.handle_request(caller, request), |mut response| {
                    if let Ok(Reply::Promised { report, .. }) = &mut response {
                        let promised = report.promised.take();
                        *report = AcceptorReport { promised, ..AcceptorReport::default() };
                    }
                    response
                })
            };
            for server in &holders[10 - liar_count..] {
                grid.set_interceptor(*server, Some(Arc::new(report_no_version)));
            }
            if lease_count <= Encoding::default().tolerated_liars() {
                // The lease is unproven, so the write waits for its expiry.
                other.write(0, "next").await.unwrap();
                return;
            }
            assert_leased(other.write(0, "lost").await);
            assert_leased(other.acquire_lease(Exclusive).await);
        });
    }
}

#[test]
fn liar_cannot_restart_the_wait_for_a_lease_release() {
    run_simulation(async {
        let grid = start_grid(10, 0);
        let (_, file, other) = create_shared_file(&grid).await;
        let _lease = file.acquire_lease(Shared).await.unwrap();
        // The key stands for the ballots of other writers, which only the liar has promised.
        let key = file.get_capability().get_write_key().unwrap().get_signing_key().clone();
        let preempt = move |handler: &dyn Handler, caller: &Caller, request: Request| {
            let Request::File(_, FileRequest::Promise { ballot, .. }) = &request else {
                return handler.handle_request(caller, request);
            };
            let rival = Ballot { counter: ballot.counter + 1, writer_id: 1 };
            Outcome::Ready(Err(Refusal::Preempted(key.sign_record(rival).into())))
        };
        grid.set_interceptor(0, Some(Arc::new(preempt)));
        grid.get_network().set_extra_delay(grid.get_node(0), Duration::from_millis(20));
        assert_leased(timeout(Duration::from_secs(1), other.write(0, "lost")).await.unwrap());
    });
}

#[test]
fn concurrent_verifications_share_renewals_that_start_after_them() {
    run_simulation(async {
        let grid = start_grid(10, 1);
        let (_, file, other) = create_shared_file(&grid).await;
        let lease = file.acquire_lease(Exclusive).await.unwrap();
        let measure_traffic = async |caller_count| {
            let start_bytes = grid.get_network().count_sent_bytes();
            let results = join_all((0..caller_count).map(|_| lease.verify_with_renewal())).await;
            assert!(results.into_iter().all(Result::unwrap));
            sleep(Duration::from_millis(100)).await;
            grid.get_network().count_sent_bytes() - start_bytes
        };
        measure_traffic(1).await;
        let (renewal_bytes, total_bytes) = (measure_traffic(1).await, measure_traffic(200).await);
        // The first caller's renewal has started before the other calls, so it cannot serve them.
        assert_eq!((total_bytes + renewal_bytes / 2) / renewal_bytes, 2, "the renewal count");
        other.break_leases().await.unwrap();
        let results = join_all((0..3).map(|_| lease.verify_with_renewal())).await;
        assert!(!results.into_iter().any(Result::unwrap));
    });
}
