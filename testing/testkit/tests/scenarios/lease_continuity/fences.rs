//! The fences with which a shared lease stops earlier proposals.

use std::sync::atomic::{AtomicUsize, Ordering};

use super::*;
use crate::support::drop_request;

/// Takes a reader's lease that three unreachable holders of a truncation lack, and pauses its holder.
async fn fence_hidden_truncation(fixture: &Fixture) -> Lease {
    fixture.run_dying_writer(Edit::new().set_size(0), 3).await;
    fixture.partition_holder(&fixture.servers[..3]);
    let capability = fixture.rival.get_capability().to_read().unwrap();
    let file = fixture.client.open_file(&capability).await.unwrap();
    let lease = file.acquire_lease(Shared).await.unwrap();
    fixture.set_holder_paused(true);
    lease
}

#[test]
fn readers_fence_outlasts_a_rolling_restart() {
    run_simulation(async {
        let fixture = Fixture::start(40).await;
        let lease = fence_hidden_truncation(&fixture).await;
        for server in &fixture.servers[3..7] {
            fixture.grid.start_server(*server);
            sleep(SECOND).await;
        }
        fixture.force_recovery().await;
        fixture.set_holder_paused(false);
        assert_contents(&fixture.rival, &fixture.contents).await;
        assert!(lease.verify_held().await.unwrap());
    });
}

#[test]
#[should_panic(expected = "the fence blocks the read")]
fn fenced_proposal_that_a_restart_has_spread_blocks_no_read() {
    run_simulation(async {
        let fixture = Fixture::start(44).await;
        let lease = fence_hidden_truncation(&fixture).await;
        fixture.set_holder_paused(false);
        start_servers(&fixture.grid, &fixture.servers);
        sleep(3 * SECOND).await;
        let result = fixture.rival.get_status().await;
        assert!(lease.verify_held().await.unwrap());
        lease.release().await;
        fixture.rival.get_status().await.unwrap();
        match result {
            Err(Error::Unavailable(cause)) if cause.operation == "deciding an unfinished write" => {
                panic!("the fence blocks the read: {cause}")
            }
            result => assert_eq!(result.unwrap().size, 12 * KIB),
        }
    });
}

#[test]
fn attribute_change_applies_no_dead_writers_change_under_a_shared_lease() {
    for (rack_count, has_key) in [(20, false), (20, true), (5, false), (5, true)] {
        for holder_count in 1..=10 {
            run_simulation(async {
                let fixture = Fixture::start_with_racks(rack_count, 41).await;
                let is_commit = |request: &FileRequest| {
                    matches!(request, FileRequest::Commit { .. } | FileRequest::PublishRoot { .. })
                };
                drop_requests(&fixture.grid, &fixture.servers, is_commit);
                fixture.run_dying_writer(Edit::new().write(0, vec![1; 4096]), holder_count).await;
                drop_requests(&fixture.grid, &fixture.servers, |_| false);
                let file = fixture.open_file(has_key).await;
                let lease = file.acquire_lease(Shared).await.unwrap();
                kill_servers(&fixture.grid, &fixture.servers[8..]);
                // It fails if it cannot exclude the change.
                _ = fixture.rival.commit(Edit::new().set_metadata([1]).ignore_leases()).await;
                start_servers(&fixture.grid, &fixture.servers[8..]);
                sleep(5 * SECOND).await;
                assert_eq!(
                    file.get_status().await.unwrap().content_id,
                    lease.get_status().content_id,
                    "rack_count = {rack_count}, has_key = {has_key}, holder_count = {holder_count}"
                );
                lease.release().await;
                fixture.rival.commit(Edit::new().append("next").retry_on_conflict()).await.unwrap();
            });
        }
    }
}

#[test]
fn shared_lease_includes_an_acknowledged_write_whose_recovery_needs_other_shares() {
    for has_key in [false, true] {
        run_simulation(async {
            let fixture = Fixture::start(42).await;
            let is_root =
                |request: &FileRequest| matches!(request, FileRequest::PublishRoot { .. });
            drop_requests(&fixture.grid, &fixture.servers, is_root);
            fixture.run_dying_writer(Edit::new().write(0, vec![1; 4096]), 8).await;
            kill_servers(&fixture.grid, &fixture.servers[..2]);
            let lease = fixture.open_file(has_key).await.acquire_lease(Shared).await.unwrap();
            assert_eq!(lease.get_status().version, Version(2));
        });
    }
}

#[test]
fn writer_reports_a_lease_that_reaches_its_promisers_after_their_promises() {
    run_simulation(async {
        let fixture = Fixture::start_with_racks(4, 43).await;
        let (grid, late_servers) = (&fixture.grid, &fixture.servers[2..]);
        let (writer, reader) = (fixture.open_file(true).await, fixture.open_file(false).await);
        let is_delayed = Arc::new(std::sync::atomic::AtomicBool::new(true));
        for server in late_servers {
            let is_delayed = is_delayed.clone();
            let delay_leases = move |handler: &dyn Handler, caller: &Caller, request| match request
            {
                Request::File(_, FileRequest::Lease { .. })
                    if is_delayed.load(std::sync::atomic::Ordering::Relaxed) =>
                {
                    Outcome::Ready(Err(Refusal::Syncing))
                }
                request => handler.handle_request(caller, request),
            };
            grid.set_interceptor(*server, Some(Arc::new(delay_leases)));
        }
        let run_write = async {
            sleep(SECOND / 10).await;
            let start_time = Instant::now();
            (writer.write(0, "lost").await, start_time.elapsed())
        };
        let end_delay = async {
            sleep(SECOND / 5).await;
            is_delayed.store(false, std::sync::atomic::Ordering::Relaxed);
        };
        let (lease, (result, duration), ()) =
            tokio::join!(reader.acquire_lease(Shared), run_write, end_delay);
        lease.unwrap();
        assert!(matches!(result, Err(Error::Leased { .. })), "{result:?} after {duration:?}");
        assert!(duration < 2 * SECOND, "{duration:?}");
    });
}

#[test]
fn proposal_on_the_shares_where_a_shared_lease_has_expired_does_not_apply() {
    run_simulation(async {
        let fixture = Fixture::start(46).await;
        let (writer, servers) = (fixture.grid.create_client(), &fixture.servers);
        let file = writer.open_file(fixture.rival.get_capability()).await.unwrap();
        file.write(0, fixture.contents.clone()).await.unwrap();
        let _lease = fixture.holder.acquire_lease(Shared).await.unwrap();
        fixture.partition_holder(&servers[..3]);
        sleep(LEASE_LIFETIME + 2 * SECOND).await;
        // The writer dies before it can close the refused version.
        drop_requests(&fixture.grid, servers, |it| matches!(it, FileRequest::Promise { .. }));
        writer.process.spawn_task(async move { file.write(0, vec![1; 4096]).await });
        sleep(SECOND / 10).await;
        writer.process.kill_process();
        sleep(2 * SECOND).await;
        fixture.force_version(Version(3)).await;
        assert_contents(&fixture.rival, &fixture.contents).await;
    });
}

#[test]
fn holders_own_takeover_applies_no_dead_writers_change_under_its_shared_lease() {
    for is_upgrade in [false, true] {
        run_simulation(async {
            let fixture = Fixture::start(47).await;
            let (grid, servers) = (&fixture.grid, &fixture.servers);
            fixture.run_dying_writer(Edit::new().set_size(0), 3).await;
            drop_requests(grid, &servers[..3], |it| matches!(it, FileRequest::Lease { .. }));
            let lease = fixture.holder.acquire_lease(Shared).await.unwrap();
            // The takeover meets all three holders of the truncation, and too few others to exclude it.
            drop_requests(grid, &servers[..3], |_| false);
            drop_requests(grid, &servers[7..], |it| {
                matches!(it, FileRequest::Promise { .. } | FileRequest::PromiseWithLease { .. })
            });
            let result = match is_upgrade {
                true => fixture.holder.acquire_lease(Exclusive).await.map(drop),
                false => fixture.holder.append("own").await.map(drop),
            };
            assert!(matches!(result, Err(Error::Unavailable(_))), "{result:?}");
            drop_requests(grid, servers, |_| false);
            fixture.holder.append("own").await.unwrap();
            assert!(lease.verify_held().await.unwrap());
            assert_contents(&fixture.rival, &[&fixture.contents[..], b"own"].concat()).await;
        });
    }
}

#[test]
fn classic_write_with_delayed_acceptances_does_not_apply_under_a_readers_lease() {
    run_simulation(async {
        let fixture = Fixture::start_with_racks(5, 48).await;
        let (grid, file) = (&fixture.grid, fixture.open_file(false).await);
        fixture.holder.append("first").await.unwrap();
        // The writer receives no acceptance until the lease is granted.
        let nodes = Vec::from_iter(fixture.servers.iter().map(|server| grid.get_node(*server)));
        grid.get_network().block_direction(&nodes, &[fixture.client.process.get_node()]);
        let acquire_lease = async {
            sleep(SECOND / 10).await;
            let lease = file.acquire_lease(Shared).await.unwrap();
            grid.get_network().heal_partitions();
            lease
        };
        let (lease, _) = tokio::join!(acquire_lease, fixture.holder.write(0, vec![1; 4096]));
        assert!(
            file.get_status().await.unwrap().content_id == lease.get_status().content_id,
            "the delayed write has committed under the lease"
        );
    });
}

/// The writer may have W acceptances, and six servers can neither exclude nor recover its proposal.
#[test]
fn shared_lease_is_unavailable_while_a_classic_proposal_may_still_commit() {
    for has_key in [false, true] {
        run_simulation(async {
            let fixture = Fixture::start_with_racks(5, 51).await;
            let (grid, servers) = (&fixture.grid, &fixture.servers);
            fixture.run_dying_writer(Edit::new().write(0, vec![1; 4096]), 6).await;
            kill_servers(grid, &servers[6..]);
            let file = fixture.open_file(has_key).await;
            let result = file.acquire_lease(Shared).await.map(drop);
            assert!(matches!(result, Err(Error::Unavailable(_))), "{result:?}");
            assert_contents(&file, &fixture.contents).await;
            start_servers(grid, &servers[6..8]);
            sleep(5 * SECOND).await;
            assert_eq!(file.acquire_lease(Shared).await.unwrap().get_status().version, Version(2));
        });
    }
}

/// A known issue: see `journal/bugs/new-delayed-writer-passes-shared-lease.md`.
#[test]
#[should_panic(expected = "excluding an unfinished write from the shared lease")]
fn dead_writer_blocks_no_shared_lease_on_five_racks_without_two() {
    run_simulation(async {
        let mut fixture = Fixture::start_with_racks(5, 55).await;
        fixture.servers.sort_by_key(|server| fixture.grid.get_rack(*server));
        fixture.run_dying_writer(Edit::new().write(0, vec![1; 4096]), 2).await;
        kill_servers(&fixture.grid, &fixture.servers[6..]);
        fixture.holder.acquire_lease(Shared).await.map(drop).unwrap();
    });
}

/// W = 8, R = 5, F = 9 and X = 4, so proposals are classic.
async fn start_five_of_ten(seed: u64) -> Fixture {
    Fixture::start_with_encoding(Encoding::new(5, 10, 2, 4096).unwrap(), 10, seed).await
}

#[test]
fn write_quorum_grants_a_readers_lease_beside_any_dead_proposal() {
    for (write_quorum, holder_count) in (1..=8).flat_map(|count| [(7, count), (8, count)]) {
        run_simulation(async {
            let fixture = match write_quorum {
                7 => Fixture::start(56).await,
                _ => start_five_of_ten(56).await,
            };
            fixture.run_dying_writer(Edit::new().write(0, vec![1; 4096]), holder_count).await;
            kill_servers(&fixture.grid, &fixture.servers[write_quorum..]);
            let file = fixture.open_file(false).await;
            let case = format!("write_quorum = {write_quorum}, holder_count = {holder_count}");
            let lease = file.acquire_lease(Shared).await.expect(&case);
            start_servers(&fixture.grid, &fixture.servers[write_quorum..]);
            sleep(5 * SECOND).await;
            fixture.force_recovery().await;
            assert!(lease.verify_held().await.unwrap(), "{case}");
            let status = file.get_status().await.unwrap();
            assert_eq!(status.content_id, lease.get_status().content_id, "{case}");
        });
    }
}

/// Eight shares accept the proposal. Two of them stop and two hide it, so the reader sees X non-holders.
#[test]
fn delayed_confirmations_do_not_apply_a_write_under_a_readers_lease() {
    for is_confirmed in [false, true] {
        run_simulation(async {
            let fixture = start_five_of_ten(57).await;
            let (grid, servers) = (&fixture.grid, &fixture.servers);
            let (reader, writer) = (grid.create_client(), fixture.holder.clone());
            let capability = writer.get_capability().to_read().unwrap();
            let (file, reader_key) =
                (reader.open_file(&capability).await.unwrap(), reader.key.get_public_key());
            let (writer_key, writer_node) =
                (fixture.client.key.get_public_key(), fixture.client.process.get_node());
            let reply_count = Arc::new(AtomicUsize::new(0));
            for (index, server) in servers.iter().enumerate() {
                let (network, reply_count) = (grid.get_network().clone(), reply_count.clone());
                let filter = move |handler: &dyn Handler, caller: &Caller, request: Request| {
                    let Request::File(_, file_request) = &request else {
                        return handler.handle_request(caller, request);
                    };
                    let is_last_step = match (index, file_request) {
                        (8.., FileRequest::Propose { .. }) => return drop_request(),
                        (..8, FileRequest::Propose { .. }) => !is_confirmed,
                        (..8, FileRequest::Confirm { .. }) => is_confirmed,
                        _ if caller.key == writer_key => false,
                        (4 | 5, FileRequest::Lease { .. }) => {
                            return Outcome::Ready(Ok(Reply::LeaseUpdated {
                                latest_version: Version(0),
                                fence_version: Version(1),
                                rival_ballot: None,
                                shared_ballot: None,
                                open_proposal: None,
                            }));
                        }
                        (4 | 5, _) if caller.key == reader_key => false,
                        (4..8, _) => return drop_request(),
                        _ => false,
                    };
                    if is_last_step && reply_count.fetch_add(1, Ordering::Relaxed) == 7 {
                        network.set_paused(writer_node, true);
                    }
                    handler.handle_request(caller, request)
                };
                grid.set_interceptor(*server, Some(Arc::new(filter)));
            }
            fixture.client.process.spawn_task(async move { writer.write(0, vec![1; 4096]).await });
            sleep(SECOND / 10).await;
            assert_eq!(reply_count.load(Ordering::Relaxed), 8);
            let lease = tokio::time::timeout(5 * SECOND, file.acquire_lease(Shared)).await;
            assert_eq!(matches!(lease, Ok(Ok(_))), !is_confirmed, "is_confirmed = {is_confirmed}");
            fixture.set_holder_paused(false);
            sleep(5 * SECOND).await;
            let is_applied = file.read(0, 4096).await.unwrap().data == vec![1; 4096];
            assert!(is_confirmed || !is_applied, "the write has committed under the lease");
        });
    }
}

/// The servers' state equals that of `fenced_proposal_that_a_restart_has_spread_blocks_no_read`.
#[test]
fn fence_on_old_disks_hides_no_acknowledged_write() {
    run_simulation(async {
        let writer = crate::raw_writer::RawWriter::start().await;
        let (grid, edit) = (&writer.grid, writer.build_edit(1));
        let lease = writer.file.acquire_lease(Shared).await.unwrap();
        sleep(SECOND).await;
        let snapshots = crate::old_disks::take_snapshots(grid, &writer.holders[3..]);
        lease.release().await;
        sleep(SECOND / 100).await;
        writer.propose_edit(0..8, &edit, 1).await;
        kill_servers(grid, &grid.list_servers());
        crate::old_disks::restore_snapshots(grid, &snapshots);
        start_servers(grid, &writer.holders);
        sleep(LEASE_LIFETIME + 5 * SECOND).await;
        assert_contents(&reopen_file(grid, &writer.file).await, &edit.contents).await;
    });
}
