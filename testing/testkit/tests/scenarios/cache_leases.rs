//! Cached reads send nothing and are never stale, and writers pay a bounded price for them.

use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep};
use truckee_client::{CACHE_LEASE_TERM, Edit, Encoding, File, LeaseMode};
use truckee_protocol::{
    CacheLeaseId, CacheLeaseRequest, ClientId, FileRequest, HeadRequest, Request,
};
use truckee_testkit::{GridOptions, Latency, SimulatedClient, SimulatedGrid, run_simulation};
use truckee_transport::{Caller, Handler, Lane};

use crate::support::{create_filled_file, reopen_file};

const ROUND_TRIP: Duration = Duration::from_millis(10);
/// A blocked proposal is repeated at this interval at most.
const MAX_RETRY_INTERVAL: Duration = Duration::from_millis(250);

struct Fixture {
    grid: SimulatedGrid,
    /// The handle of the file's creator, which has a ballot.
    writer: File,
    client: SimulatedClient,
    cached: File,
}

impl Fixture {
    async fn start() -> Self {
        let grid = SimulatedGrid::start(GridOptions {
            latency: Latency { base: ROUND_TRIP / 2, jitter: Duration::ZERO },
            max_disk_delay: Duration::ZERO,
            ..GridOptions::default()
        });
        let ((writer, _), client) =
            (create_filled_file(&grid, 400 << 10).await, grid.create_client());
        let cached = client.open_file(writer.get_capability()).await.unwrap().to_cached();
        cached.check().await.unwrap();
        sleep(CACHE_LEASE_TERM).await;
        Self { grid, writer, client, cached }
    }

    async fn start_with_lease() -> Self {
        let fixture = Self::start().await;
        fixture.cached.get_status().await.unwrap();
        assert!(fixture.cached.get_cached_view().is_some());
        fixture
    }

    async fn count_requests<T>(&self, operation: impl Future<Output = T>) -> u64 {
        let first_count = self.client.get_pool().get_traffic().request_count;
        operation.await;
        self.client.get_pool().get_traffic().request_count - first_count
    }

    /// Returns the simulated duration of a write, after which the holder must have no older version.
    async fn measure_write(&self, writer: &File) -> Duration {
        // An idle writer's read of the head is no cost of a cache lease.
        writer.get_status().await.unwrap();
        let start_time = Instant::now();
        let version = writer.write(0, vec![1; 4096]).await.unwrap().version;
        let view = self.cached.get_cached_view();
        assert!(view.is_none_or(|view| view.get_status().version == version), "the cache is stale");
        start_time.elapsed()
    }

    fn isolate_holder(&self) {
        self.grid.get_network().isolate_nodes(&[self.client.process.get_node()]);
    }
}

#[test]
fn concurrent_reads_send_one_round_for_each_term() {
    run_simulation(async {
        let fixture = Fixture::start().await;
        let read_statuses = async || join_all((0..50).map(|_| fixture.cached.get_status())).await;
        for _ in 0..2 {
            assert_eq!(fixture.count_requests(read_statuses()).await, 6);
            assert_eq!(fixture.count_requests(read_statuses()).await, 0);
            assert_eq!(fixture.count_requests(fixture.cached.to_uncached().get_status()).await, 6);
            assert_eq!(fixture.count_requests(sleep(3 * CACHE_LEASE_TERM)).await, 0);
        }
    });
}

#[test]
fn only_the_first_write_pays_for_a_recall() {
    run_simulation(async {
        let fixture = Fixture::start_with_lease().await;
        assert_eq!(fixture.measure_write(&fixture.writer).await, 2 * ROUND_TRIP);
        for _ in 0..10 {
            sleep(CACHE_LEASE_TERM / 2).await;
            fixture.cached.get_status().await.unwrap();
            assert_eq!(fixture.measure_write(&fixture.writer).await, ROUND_TRIP);
        }
        let _lease = fixture.writer.acquire_lease(LeaseMode::Exclusive).await.unwrap();
        sleep(5 * CACHE_LEASE_TERM).await;
        fixture.cached.get_status().await.unwrap();
        assert_eq!(fixture.measure_write(&fixture.writer).await, ROUND_TRIP);
    });
}

#[test]
fn promise_or_explicit_recall_spares_the_proposal_its_wait() {
    run_simulation(async {
        let fixture = Fixture::start_with_lease().await;
        let new_writer = reopen_file(&fixture.grid, &fixture.writer).await;
        new_writer.check().await.unwrap();
        assert_eq!(fixture.measure_write(&new_writer).await, 2 * ROUND_TRIP);

        let fixture = Fixture::start_with_lease().await;
        fixture.isolate_holder();
        fixture.writer.recall_cache_leases().await.unwrap();
        assert_eq!(fixture.measure_write(&fixture.writer).await, ROUND_TRIP);

        let fixture = Fixture::start_with_lease().await;
        fixture.client.flush_requests().await;
        fixture.isolate_holder();
        assert_eq!(fixture.measure_write(&fixture.writer).await, ROUND_TRIP);
    });
}

#[test]
fn own_write_suspends_the_lease_until_its_acknowledgement() {
    run_simulation(async {
        let fixture = Fixture::start_with_lease().await;
        fixture.measure_write(&fixture.cached).await;
        let find_view = async {
            sleep(ROUND_TRIP / 2).await;
            fixture.cached.get_cached_view().is_some()
        };
        assert_eq!(
            tokio::join!(fixture.measure_write(&fixture.cached), find_view),
            (ROUND_TRIP, false)
        );
        assert!(fixture.cached.get_cached_view().is_some());
        fixture.measure_write(&fixture.writer).await;
    });
}

#[test]
fn busy_exclusive_writer_reads_other_ranges_without_rounds() {
    run_simulation(async {
        let fixture = Fixture::start().await;
        let file = &fixture.cached;
        let _lease = file.acquire_lease(LeaseMode::Exclusive).await.unwrap();
        let acknowledged_value = Cell::new(0u64);
        let write_forever = async {
            for value in 1u64.. {
                file.write(0, value.to_le_bytes().repeat(512)).await.unwrap();
                acknowledged_value.set(value);
            }
        };
        let count_slow_reads = async {
            let mut slow_counts = [0; 2];
            for _ in 0..300 {
                sleep(ROUND_TRIP * 13 / 10).await;
                for (offset, slow_count) in [0, 8192].into_iter().zip(&mut slow_counts) {
                    let (start_time, min_value) = (Instant::now(), acknowledged_value.get());
                    let data = file.read_bytes(offset, 8).await.unwrap().0;
                    assert!(
                        offset > 0 || u64::from_le_bytes(data[..].try_into().unwrap()) >= min_value
                    );
                    *slow_count += u32::from(!start_time.elapsed().is_zero());
                }
            }
            slow_counts
        };
        tokio::select! {
            () = write_forever => unreachable!(),
            [written_count, other_count] = count_slow_reads => {
                assert!(written_count == 300 && other_count <= 10, "{written_count}, {other_count}");
            }
        }
    });
}

#[test]
fn write_after_a_break_is_not_hidden_from_a_writer_with_a_proposal_in_flight() {
    for (is_isolated, delay_ms) in
        [false, true].into_iter().flat_map(|it| [1, 7].map(|ms| (it, ms)))
    {
        run_simulation(async {
            let fixture = Fixture::start().await;
            let file = &fixture.cached;
            let _lease = file.acquire_lease(LeaseMode::Exclusive).await.unwrap();
            file.write(8192, "old").await.unwrap();
            file.read_bytes(8192, 3).await.unwrap();
            let break_and_write = async {
                sleep(Duration::from_millis(delay_ms)).await;
                let request_count = fixture.count_requests(file.read_bytes(8192, 3)).await;
                assert_eq!((request_count, file.get_cached_view().is_some()), (0, false));
                if is_isolated {
                    fixture.isolate_holder();
                }
                fixture.writer.break_leases().await.unwrap();
                let edit = Edit::new().write(8192, "new").retry_on_conflict();
                fixture.writer.commit(edit).await.unwrap();
                file.read_bytes(8192, 3).await.ok().map(|(data, _)| data)
            };
            let data = tokio::join!(file.write(0, vec![1; 4096]), break_and_write).1;
            assert_eq!(data, (!is_isolated).then(|| "new".into()));
        });
    }
}

#[test]
fn unreachable_holder_delays_a_write_for_one_term_even_if_servers_restart() {
    for restart_count in [0, 6, 10] {
        run_simulation(async {
            let fixture = Fixture::start_with_lease().await;
            fixture.isolate_holder();
            (0..restart_count).for_each(|server| fixture.grid.start_server(server));
            let duration = fixture.measure_write(&fixture.writer).await;
            println!("restart_count={restart_count} duration={duration:?}");
            assert!(duration < CACHE_LEASE_TERM + MAX_RETRY_INTERVAL, "{duration:?}");
        });
    }
}

#[test]
fn restart_does_not_delay_a_new_file() {
    run_simulation(async {
        let fixture = Fixture::start().await;
        fixture
            .grid
            .list_servers()
            .into_iter()
            .for_each(|server| fixture.grid.start_server(server));
        let start_time = Instant::now();
        fixture.grid.create_client().create_file(Encoding::default(), 1).await.unwrap();
        assert!(start_time.elapsed() < CACHE_LEASE_TERM / 4);
    });
}

#[test]
fn lease_ends_during_a_suspend() {
    run_simulation(async {
        let fixture = Fixture::start_with_lease().await;
        fixture.isolate_holder();
        fixture.grid.get_network().suspend_machines(CACHE_LEASE_TERM);
        assert_eq!(fixture.measure_write(&fixture.writer).await, ROUND_TRIP);
    });
}

#[test]
fn round_of_another_file_ends_a_lease_after_a_pause_of_the_clock() {
    run_simulation(async {
        let fixture = Fixture::start().await;
        let (other, _) = create_filled_file(&fixture.grid, 100).await;
        let other = fixture.client.open_file(other.get_capability()).await.unwrap();
        other.get_status().await.and(fixture.cached.get_status().await).unwrap();
        let node = fixture.client.process.get_node();
        fixture.grid.get_network().stop_boot_clock(node, CACHE_LEASE_TERM);
        let version = fixture.writer.write(0, "new").await.unwrap().version;
        assert!(fixture.cached.get_cached_view().is_some(), "no server recalls an expired lease");
        other.get_status().await.unwrap();
        assert_eq!(fixture.cached.get_status().await.unwrap().version, version);
    });
}

#[test]
fn jumping_clocks_of_two_servers_end_no_lease() {
    run_simulation(async {
        let fixture = Fixture::start_with_lease().await;
        for _ in 0..10 {
            for server in fixture.grid.list_servers().into_iter().take(2) {
                let node = fixture.grid.get_node(server);
                fixture.grid.get_network().stop_boot_clock(node, Duration::from_millis(50));
            }
            fixture.cached.to_uncached().get_status().await.unwrap();
        }
        assert!(fixture.cached.get_cached_view().is_some());
    });
}

#[test]
fn four_declining_shares_cannot_deny_a_lease() {
    run_simulation(async {
        let fixture = Fixture::start().await;
        let decline_lease = |handler: &dyn Handler, caller: &Caller, mut request: Request| {
            if let Request::File(_, FileRequest::ReadHead(request)) = &mut request {
                request.cache_lease = None;
            }
            handler.handle_request(caller, request)
        };
        for (declining_count, server) in (1..=5).zip([0, 2, 4, 6, 8]) {
            fixture.grid.set_interceptor(server, Some(Arc::new(decline_lease)));
            sleep(CACHE_LEASE_TERM).await;
            fixture.cached.get_status().await.unwrap();
            sleep(2 * ROUND_TRIP).await;
            assert_eq!(fixture.cached.get_cached_view().is_some(), declining_count <= 4);
        }
    });
}

#[test]
fn read_leases_fetch_each_block_once_from_k_shares() {
    run_simulation(async {
        let fixture = Fixture::start().await;
        let client = (*fixture.grid.create_client()).clone().with_read_leases(true);
        let capability = fixture.writer.get_capability().to_read().unwrap();
        let file = client.open_file(&capability).await.unwrap();
        file.check().await.unwrap();
        file.read(0, 4096).await.unwrap();
        let first_count = client.get_pool().get_traffic().request_count;
        for index in 1..1000 {
            file.read_bytes(index % 100 * 4096, 4096).await.unwrap();
        }
        assert_eq!(client.get_pool().get_traffic().request_count - first_count, 3 * 99);
        fixture.measure_write(&fixture.writer).await;
        assert_eq!(file.read(0, 4096).await.unwrap().data, vec![1; 4096]);
    });
}

#[test]
fn recall_of_3000_holders_takes_one_round_trip() {
    run_simulation(async {
        let fixture = Fixture::start().await;
        let open_cached = async |_| reopen_file(&fixture.grid, &fixture.writer).await.to_cached();
        let holders = join_all((0..3000).map(open_cached)).await;
        join_all(holders.iter().map(File::get_status)).await;
        assert_eq!(holders.iter().filter_map(File::get_cached_view).count(), 3000);
        sleep(10 * ROUND_TRIP).await;
        let first_byte_count = fixture.grid.get_network().count_sent_bytes();
        assert_eq!(fixture.measure_write(&fixture.writer).await, 2 * ROUND_TRIP);
        assert_eq!(holders.iter().filter_map(File::get_cached_view).count(), 0);
        println!("byte_count={}", fixture.grid.get_network().count_sent_bytes() - first_byte_count);
    });
}

#[test]
fn reader_that_ignores_recalls_delays_a_write_for_one_term() {
    run_simulation(async {
        let fixture = Fixture::start().await;
        let (grid, servers) = (&fixture.grid, fixture.grid.list_servers());
        let nodes = Vec::from_iter(servers.iter().map(|server| grid.get_node(*server)));
        grid.get_network().block_direction(&nodes, &[fixture.client.process.get_node()]);
        let request_leases = async {
            for holder in 0..1000 {
                let lease = CacheLeaseRequest {
                    id: CacheLeaseId { holder, serial: 1 },
                    client_id: ClientId(1),
                };
                let request = FileRequest::ReadHead(HeadRequest {
                    cache_lease: Some(lease),
                    ..Default::default()
                });
                let request = Request::File(fixture.writer.get_capability().get_file_id(), request);
                for server in &servers {
                    let pool = fixture.client.get_pool();
                    drop(pool.send(
                        grid.get_server_id(*server),
                        Lane::Interactive,
                        request.clone(),
                        None,
                    ));
                }
                sleep(ROUND_TRIP).await;
            }
        };
        let write_later = async {
            sleep(ROUND_TRIP).await;
            fixture.measure_write(&fixture.writer).await
        };
        let ((), duration) = tokio::join!(request_leases, write_later);
        assert!(
            (CACHE_LEASE_TERM / 2..CACHE_LEASE_TERM + MAX_RETRY_INTERVAL).contains(&duration),
            "{duration:?}"
        );
    });
}
