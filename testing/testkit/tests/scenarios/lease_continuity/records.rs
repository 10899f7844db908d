//! The durable lease records, which outlast restarts and moves.

use truckee_protocol::MAX_RECORDED_LEASES;

use super::*;

/// Restarts or replaces all of the file's servers, and returns the time of that.
async fn interrupt_servers(
    fixture: &Fixture,
    loss: TableLoss,
    prepare: impl AsyncFnOnce(),
) -> Instant {
    let installation = fixture.prepare_full_move().await;
    prepare().await;
    let start_time = Instant::now();
    match loss {
        TableLoss::Move => installation.await,
        _ => start_servers(&fixture.grid, &fixture.servers),
    }
    start_time
}

const INTERRUPTIONS: [TableLoss; 2] = [TableLoss::Restart, TableLoss::Move];

#[track_caller]
fn assert_leased<T>(result: Result<T, Error>, context: impl std::fmt::Debug) {
    let result = result.map(drop);
    assert!(matches!(result, Err(Error::Leased { .. })), "{context:?}: {result:?}");
}

#[test]
fn paused_holders_lease_lasts_its_whole_lifetime() {
    for (loss, mode) in INTERRUPTIONS.into_iter().flat_map(|it| [(it, Exclusive), (it, Shared)]) {
        run_simulation(async {
            let (fixture, mut lease) = (Fixture::start(30).await, None);
            let start_time = interrupt_servers(&fixture, loss, async || {
                lease = Some(fixture.holder.acquire_lease(mode).await.unwrap());
                fixture.set_holder_paused(true);
            })
            .await;
            while start_time.elapsed() < LEASE_LIFETIME - SECOND {
                let holders = fixture.rival.list_leases().await.unwrap();
                assert_eq!(Vec::from_iter(holders.iter().map(|it| it.mode)), [mode], "{loss:?}");
                assert_leased(fixture.rival.write(0, "lost").await, (loss, mode));
                assert_leased(fixture.rival.acquire_lease(Exclusive).await, (loss, mode));
            }
            fixture.set_holder_paused(false);
            assert!(lease.unwrap().verify_held().await.unwrap());
        });
    }
}

#[test]
fn dead_holders_lease_expires_and_no_restart_revives_it() {
    for loss in INTERRUPTIONS {
        run_simulation(async {
            let (fixture, mut lease) = (Fixture::start(31).await, None);
            interrupt_servers(&fixture, loss, async || {
                lease = Some(fixture.holder.acquire_lease(Exclusive).await.unwrap());
                fixture.set_holder_paused(true);
            })
            .await;
            sleep(LEASE_LIFETIME + 2 * SECOND).await;
            start_servers(&fixture.grid, &fixture.grid.list_servers());
            fixture.rival.write(0, "next").await.unwrap();
        });
    }
}

#[test]
fn release_ends_a_lease_during_a_restart_or_a_move() {
    for (loss, delay_ms) in INTERRUPTIONS.into_iter().flat_map(|it| [(it, 0), (it, 2), (it, 500)]) {
        run_simulation(async {
            let (fixture, mut lease) = (Fixture::start(32).await, None);
            let start_time = interrupt_servers(&fixture, loss, async || {
                lease = Some(fixture.holder.acquire_lease(Exclusive).await.unwrap());
            })
            .await;
            sleep(Duration::from_millis(delay_ms)).await;
            lease.unwrap().release().await;
            fixture.rival.write(0, "next").await.unwrap();
            assert!(start_time.elapsed() < 3 * SECOND, "{loss:?}, delay_ms = {delay_ms}");
        });
    }
}

#[test]
fn break_outlasts_an_immediate_restart_or_move() {
    for (loss, mode) in INTERRUPTIONS.into_iter().flat_map(|it| [(it, Exclusive), (it, Shared)]) {
        run_simulation(async {
            let (fixture, mut lease) = (Fixture::start(33).await, None);
            interrupt_servers(&fixture, loss, async || {
                lease = Some(fixture.holder.acquire_lease(mode).await.unwrap());
                fixture.rival.break_leases().await.unwrap();
            })
            .await;
            sleep(4 * SECOND).await;
            assert!(lease.unwrap().is_lost(), "{loss:?}, {mode}");
            assert_leased(fixture.open_file(false).await.acquire_lease(Shared).await, loss);
            fixture.rival.write(0, "next").await.unwrap();
        });
    }
}

#[test]
fn holders_beyond_the_records_limit_keep_their_leases() {
    run_simulation(async {
        let (fixture, mut holders) = (Fixture::start(34).await, Vec::new());
        let capability = fixture.rival.get_capability().to_read().unwrap();
        for _ in 0..3 * MAX_RECORDED_LEASES {
            let client = fixture.grid.create_client();
            let file = client.open_file(&capability).await.unwrap();
            holders.push((file.acquire_lease(Shared).await.unwrap(), client));
        }
        let set_paused = |client: &SimulatedClient, is_paused| {
            fixture.grid.get_network().set_paused(client.process.get_node(), is_paused)
        };
        let paused_holders = holders.split_off(3 * MAX_RECORDED_LEASES - 1);
        let (lease, client) = &paused_holders[0];
        set_paused(client, true);
        let start_time = Instant::now();
        start_servers(&fixture.grid, &fixture.servers);
        join_all(holders.into_iter().map(|(lease, _)| lease.release())).await;
        let resume_holder = async {
            sleep(9 * SECOND).await;
            set_paused(client, false);
        };
        let (result, ()) = tokio::join!(fixture.rival.write(0, "lost"), resume_holder);
        assert!(start_time.elapsed() >= 9 * SECOND, "the record names the paused holder");
        assert_leased(result, "the write");
        assert!(lease.verify_held().await.unwrap());
    });
}

#[test]
fn exclusive_lease_stays_lost_after_a_readers_lease() {
    for (loss, killed_count) in TABLE_LOSSES.into_iter().flat_map(|it| [(it, 0), (it, 3)]) {
        run_simulation(async {
            let fixture = Fixture::start(35).await;
            let lease = fixture.holder.acquire_lease(Exclusive).await.unwrap();
            fixture.set_holder_paused(true);
            let reader = fixture.open_file(false).await;
            reader.wait_for_lease(Shared, None).await.unwrap().release().await;
            fixture.lose_tables(loss).await;
            reader.get_status().await.unwrap();
            kill_servers(&fixture.grid, &fixture.grid.list_holders(&reader)[..killed_count]);
            fixture.set_holder_paused(false);
            assert!(!lease.verify_held().await.unwrap(), "{loss:?}, killed_count = {killed_count}");
        });
    }
}

#[test]
fn earlier_and_refused_shared_leases_do_not_end_an_expired_exclusive_lease() {
    for loss in TABLE_LOSSES {
        run_simulation(async {
            let fixture = Fixture::start(36).await;
            let reader = fixture.open_file(false).await;
            reader.acquire_lease(Shared).await.unwrap().release().await;
            fixture.partition_holder(&fixture.servers[..3]);
            let lease = fixture.holder.acquire_lease(Exclusive).await.unwrap();
            assert_leased(reader.acquire_lease(Shared).await, loss);
            fixture.set_holder_paused(true);
            fixture.grid.get_network().heal_partitions();
            sleep(2 * LEASE_LIFETIME).await;
            fixture.lose_tables(loss).await;
            fixture.set_holder_paused(false);
            assert!(lease.verify_held().await.unwrap(), "{loss:?}");
        });
    }
}

#[test]
fn lease_that_liars_invent_in_a_handover_only_delays_a_write() {
    run_simulation(async {
        let fixture = Fixture::start(37).await;
        let coalition = truckee_testkit::Coalition::default();
        for server in &fixture.servers[..2] {
            let strategy = truckee_testkit::Strategy::from_lie(truckee_testkit::Lie::InventLeases);
            let liar =
                truckee_testkit::Liar::new(strategy, &coalition, fixture.grid.fork_generator());
            fixture.grid.set_interceptor(*server, Some(liar));
        }
        let start_time = interrupt_servers(&fixture, TableLoss::Move, async || {}).await;
        fixture.rival.write(0, "next").await.unwrap();
        assert!(start_time.elapsed() < LEASE_LIFETIME + SECOND);
    });
}

#[test]
fn break_ends_a_lease_that_its_holder_has_not_renewed_since_a_restart_or_a_move() {
    for loss in INTERRUPTIONS {
        run_simulation(async {
            let (fixture, mut lease) = (Fixture::start(38).await, None);
            interrupt_servers(&fixture, loss, async || {
                lease = Some(fixture.holder.acquire_lease(Exclusive).await.unwrap());
            })
            .await;
            fixture.rival.break_leases().await.unwrap();
            sleep(4 * SECOND).await;
            assert!(lease.unwrap().is_lost(), "{loss:?}");
        });
    }
}

/// Opens the file with a client whose timeout is several lifetimes of a lease.
async fn open_with_long_timeout(fixture: &Fixture) -> File {
    let options = truckee_client::ClientOptions { timeout: 60 * SECOND };
    let client = fixture.grid.create_custom_client(truckee_protocol::Role::Client, options);
    client.open_file(fixture.rival.get_capability()).await.unwrap()
}

#[test]
fn holder_with_a_long_timeout_keeps_its_lease_without_a_write_quorum() {
    run_simulation(async {
        let fixture = Fixture::start(39).await;
        let lease = open_with_long_timeout(&fixture).await.acquire_lease(Exclusive).await.unwrap();
        kill_servers(&fixture.grid, &fixture.servers[..4]);
        sleep(2 * LEASE_LIFETIME).await;
        assert_leased(fixture.rival.write(0, "lost").await, "the write");
        start_servers(&fixture.grid, &fixture.servers[..4]);
        assert!(lease.verify_held().await.unwrap());
    });
}

#[test]
fn acquisition_does_not_succeed_on_expired_grants() {
    run_simulation(async {
        let fixture = Fixture::start(45).await;
        let (grid, servers) = (&fixture.grid, &fixture.servers);
        let file = open_with_long_timeout(&fixture).await;
        // The first holder's empty version is delayed beyond the expiry of its grants.
        kill_servers(grid, &servers[..1]);
        let end_time = Instant::now() + LEASE_LIFETIME + 3 * SECOND;
        let first_caller = Arc::new(std::sync::OnceLock::new());
        let delay_proposals = move |handler: &dyn Handler, caller: &Caller, request| match request {
            Request::File(_, FileRequest::Propose { .. })
                if *first_caller.get_or_init(|| caller.key) == caller.key
                    && Instant::now() < end_time =>
            {
                Outcome::Ready(Err(Refusal::Syncing))
            }
            request => handler.handle_request(caller, request),
        };
        let interceptor = Arc::new(delay_proposals);
        servers.iter().for_each(|server| grid.set_interceptor(*server, Some(interceptor.clone())));
        let acquire_as_rival = async {
            sleep(LEASE_LIFETIME + SECOND).await;
            fixture.rival.acquire_lease(Exclusive).await.unwrap()
        };
        let (result, _lease) = tokio::join!(file.acquire_lease(Exclusive), acquire_as_rival);
        assert_leased(result, "the slow acquisition");
    });
}

#[test]
fn acquisition_between_two_batches_of_restarts_excludes_a_rival() {
    for seed in 0..10 {
        run_simulation(async {
            let fixture = Fixture::start(seed).await;
            start_servers(&fixture.grid, &fixture.servers[..4]);
            let acquire_as_rival = async {
                sleep(2 * SECOND).await;
                start_servers(&fixture.grid, &fixture.servers[4..]);
                fixture.rival.acquire_lease(Exclusive).await
            };
            let results = tokio::join!(fixture.holder.acquire_lease(Exclusive), acquire_as_rival);
            assert!(results.0.is_ok() != results.1.is_ok(), "seed {seed}");
        });
    }
}

#[test]
fn lease_that_ended_while_servers_were_down_does_not_return_with_them() {
    for (mode, is_released) in [(Exclusive, true), (Shared, true), (Exclusive, false)] {
        for (rack_count, stopped_count) in [(20, 3), (5, 4)] {
            run_simulation(async {
                let fixture = Fixture::start_with_racks(rack_count, 49).await;
                let (grid, servers) = (&fixture.grid, &fixture.servers);
                let lease = fixture.holder.acquire_lease(mode).await.unwrap();
                sleep(SECOND).await;
                kill_servers(grid, &servers[..stopped_count]);
                if is_released {
                    lease.release().await;
                }
                fixture.set_holder_paused(true);
                sleep(2 * LEASE_LIFETIME).await;
                start_servers(grid, &servers[..stopped_count]);
                sleep(3 * SECOND).await;
                let file = fixture.open_file(true).await;
                assert_eq!(file.list_leases().await.unwrap().len(), 0, "the lease is listed");
                kill_servers(grid, &servers[9..]);
                file.write(0, "next").await.unwrap();
            });
        }
    }
}

/// The peers' reports equal those after a release, but the holder still counts the earlier grants.
#[test]
fn restarted_servers_keep_a_lease_whose_request_has_not_reached_their_peers() {
    run_simulation(async {
        let fixture = Fixture::start(50).await;
        let (grid, servers) = (&fixture.grid, &fixture.servers);
        fixture.partition_holder(&servers[3..]);
        let restart_servers = async {
            sleep(SECOND / 10).await;
            for server in &servers[..3] {
                grid.start_server(*server);
                sleep(SECOND / 5).await;
                fixture.rival.check().await.unwrap();
            }
            kill_servers(grid, &servers[9..]);
            let write = tokio::time::timeout(3 * SECOND, fixture.rival.write(0, "lost")).await;
            assert!(!matches!(write, Ok(Ok(_))), "the restarted servers have admitted the write");
        };
        _ = tokio::join!(fixture.holder.acquire_lease(Shared), restart_servers);
    });
}

/// A known issue: see `journal/bugs/new-released-lease-returns.md`.
#[test]
#[should_panic(expected = "the released lease has delayed the write")]
fn write_does_not_wait_for_a_server_that_has_missed_a_release() {
    run_simulation(async {
        let fixture = Fixture::start(53).await;
        let (grid, servers) = (&fixture.grid, &fixture.servers);
        let lease = fixture.holder.acquire_lease(Exclusive).await.unwrap();
        sleep(SECOND).await;
        kill_servers(grid, &servers[..3]);
        lease.release().await;
        sleep(2 * LEASE_LIFETIME).await;
        start_servers(grid, &servers[..3]);
        let start_time = Instant::now();
        sleep(3 * SECOND).await;
        kill_servers(grid, &servers[9..]);
        fixture.rival.write(0, "next").await.unwrap();
        let uptime = start_time.elapsed();
        assert!(uptime < LEASE_LIFETIME + SECOND, "the write has outlasted the lease: {uptime:?}");
        assert!(uptime < 5 * SECOND, "the released lease has delayed the write: {uptime:?}");
    });
}

/// On five racks, R shares grant the lease and the other R deny it in each sync.
#[test]
fn shared_lease_on_half_of_the_shares_outlasts_their_restart() {
    run_simulation(async {
        let fixture = Fixture::start_with_racks(5, 54).await;
        let writer = fixture.open_file(true).await;
        fixture.partition_holder(&fixture.servers[5..]);
        let lease = fixture.holder.acquire_lease(Shared).await.unwrap();
        fixture.set_holder_paused(true);
        start_servers(&fixture.grid, &fixture.servers[..5]);
        let resume_holder = async {
            sleep(4 * SECOND).await;
            fixture.set_holder_paused(false);
        };
        let (result, ()) = tokio::join!(writer.write(0, "lost"), resume_holder);
        assert!(matches!(result, Err(Error::Leased { .. })), "{result:?}");
        assert!(lease.verify_held().await.unwrap());
        assert_contents(&fixture.rival, &fixture.contents).await;
    });
}
