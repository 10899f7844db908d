//! The round trips, requests and syncs of an edit, in each state of the grid.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use truckee_client::{Edit, File, Version};
use truckee_protocol::machine::Timer;
use truckee_protocol::{FileRequest, Request, Role};
use truckee_testkit::{Interceptor, SimulatedGrid, run_simulation};
use truckee_transport::{Caller, Handler, Outcome};

use crate::raw_writer::RawWriter;
use crate::round_trips::{ROUND_TRIP, count_round_trips, start_uniform_grid};
use crate::support::{
    KIB, RawManager, assert_contents, assert_shares_sound, create_filled_file, drop_requests,
    reopen_file, write_random_bytes,
};

const EDIT_COUNT: u64 = 8;

type RequestCounts = BTreeMap<&'static str, u64>;

/// Counts the requests of clients by their kind.
#[derive(Clone, Default)]
struct RequestCounter {
    counts: Arc<Mutex<RequestCounts>>,
}

impl Interceptor for RequestCounter {
    fn intercept_request(
        &self,
        handler: &dyn Handler,
        caller: &Caller,
        request: Request,
    ) -> Outcome {
        let kind = match &request {
            Request::File(_, FileRequest::Propose { .. }) => "propose",
            Request::File(_, FileRequest::Confirm(_)) => "confirm",
            Request::File(_, FileRequest::Commit { .. }) => "commit",
            Request::File(_, FileRequest::PublishRoot { .. }) => "publish",
            Request::File(_, FileRequest::ForwardRoot(_)) => "forward",
            _ => "other",
        };
        if caller.role == Role::Client {
            *self.counts.lock().entry(kind).or_default() += 1;
        }
        handler.handle_request(caller, request)
    }
}

/// An open file on ten racks where only the network takes time.
struct Fixture {
    grid: SimulatedGrid,
    file: File,
    contents: Vec<u8>,
    counter: RequestCounter,
}

impl Fixture {
    async fn start() -> Self {
        let (grid, counter) = (start_uniform_grid(10), RequestCounter::default());
        for server in grid.list_servers() {
            grid.set_interceptor(server, Some(Arc::new(counter.clone())));
        }
        let (file, contents) = create_filled_file(&grid, 256 * KIB).await;
        let fixture = Self { grid, file, contents, counter };
        sleep(Duration::from_secs(10)).await;
        fixture.refresh_head().await;
        fixture
    }

    /// Spares the next edit the read of an idle writer, and resets the counts.
    async fn refresh_head(&self) {
        self.file.get_status().await.unwrap();
        self.take_counts().await;
    }

    /// Returns the requests since the previous call, once the last root has arrived.
    async fn take_counts(&self) -> Vec<(&'static str, u64)> {
        sleep(Timer::DeferredRoot.get_duration(Duration::ZERO, 0) + 2 * ROUND_TRIP).await;
        std::mem::take(&mut *self.counter.counts.lock()).into_iter().collect()
    }

    /// Like [`Self::take_counts`], without the `ForwardRoot` requests since `start_time`. It allows f + 1 of
    /// those in each second of an outage, and none if `down_count` is 0.
    async fn take_outage_counts(
        &self,
        down_count: usize,
        start_time: Instant,
    ) -> Vec<(&'static str, u64)> {
        let mut counts = self.take_counts().await;
        let max_count = if down_count == 0 { 0 } else { 3 * (start_time.elapsed().as_secs() + 1) };
        for (_, count) in counts.extract_if(.., |(kind, _)| *kind == "forward") {
            assert!(
                count <= max_count,
                "{count} forwarding requests, expected at most {max_count}"
            );
        }
        counts
    }

    /// Returns each server's syncs, without those of `log-end`, for which no small edit waits.
    fn list_sync_counts(&self) -> Vec<u64> {
        let servers = self.grid.list_servers().into_iter();
        let disks = servers.map(|server| self.grid.get_disk(server));
        disks
            .map(|disk| disk.get_counters().sync_count - disk.count_file_syncs("log-end"))
            .collect()
    }

    async fn count_edit_round_trips(&mut self, offset: u64, length: u64) -> u128 {
        let edit = write_random_bytes(&self.grid, &self.file, &mut self.contents, offset, length);
        count_round_trips(edit).await
    }

    /// Asserts that each of some aligned edits takes `round_count` round trips, and as many syncs on
    /// each server from `first_live_server` on. A `pause` follows each.
    async fn assert_edit_cost(
        &mut self,
        round_count: u64,
        first_live_server: usize,
        pause: Duration,
    ) {
        let initial_sync_counts = self.list_sync_counts();
        for index in 0..EDIT_COUNT {
            let round_trip_count = self.count_edit_round_trips(index * 8 * KIB, 4 * KIB).await;
            assert_eq!(round_trip_count, round_count.into(), "edit {index}");
            if !pause.is_zero() {
                sleep(pause).await;
            }
        }
        for (server, count) in self.list_sync_counts().iter().enumerate().skip(first_live_server) {
            let sync_count = count - initial_sync_counts[server];
            assert_eq!(sync_count, round_count * EDIT_COUNT, "syncs of server {server}");
        }
    }

    async fn assert_readable(&self) {
        assert_contents(&reopen_file(&self.grid, &self.file).await, &self.contents).await;
    }
}

#[test]
fn aligned_edit_takes_one_round_trip_and_one_sync_with_up_to_two_racks_down() {
    for down_count in 0..=2 {
        run_simulation(async {
            let mut fixture = Fixture::start().await;
            (0..down_count).for_each(|server| fixture.grid.kill_server(server));
            let live_count = 10 - down_count as u64;
            let proposals = ("propose", EDIT_COUNT * live_count);

            // Only the last root leaves by itself.
            for pause in [Duration::ZERO, ROUND_TRIP] {
                let start_time = Instant::now();
                fixture.assert_edit_cost(1, down_count, pause).await;
                let counts = fixture.take_outage_counts(down_count, start_time).await;
                assert_eq!(counts, [proposals, ("publish", live_count)]);
            }
            fixture.assert_readable().await;
        });
    }
}

#[test]
fn root_forwarding_is_bounded_in_an_outage_and_ends_after_the_last_edit() {
    for down_count in [0, 2] {
        run_simulation(async {
            let mut fixture = Fixture::start().await;
            (0..down_count).for_each(|server| fixture.grid.kill_server(server));
            let (start_time, live_count) = (Instant::now(), 10 - down_count as u64);
            for _ in 0..50 {
                assert_eq!(fixture.count_edit_round_trips(0, 4 * KIB).await, 1);
            }
            sleep(Duration::from_secs(2)).await;
            let counts = fixture.take_outage_counts(down_count, start_time).await;
            assert_eq!(counts, [("propose", 50 * live_count), ("publish", live_count)]);
            sleep(Duration::from_secs(10)).await;
            assert_eq!(fixture.take_counts().await, []);
        });
    }
}

#[test]
fn edit_after_an_idle_second_adds_one_read() {
    run_simulation(async {
        let mut fixture = Fixture::start().await;
        sleep(Duration::from_secs(1)).await;
        assert_eq!(fixture.count_edit_round_trips(0, 4 * KIB).await, 2);
        assert_eq!(fixture.take_counts().await, [("other", 6), ("propose", 10), ("publish", 10)]);
    });
}

#[test]
fn each_root_leaves_at_once_after_another_clients_read() {
    run_simulation(async {
        let mut fixture = Fixture::start().await;
        fixture.assert_readable().await;
        fixture.take_counts().await;
        fixture.assert_edit_cost(1, 0, ROUND_TRIP).await;
        let expected = ["propose", "publish"].map(|kind| (kind, 10 * EDIT_COUNT));
        assert_eq!(fixture.take_counts().await, expected);
    });
}

#[test]
fn edit_takes_two_rounds_with_two_racks_down_and_a_silent_server() {
    run_simulation(async {
        let mut fixture = Fixture::start().await;
        (0..2).for_each(|server| fixture.grid.kill_server(server));
        fixture.grid.get_network().set_paused(fixture.grid.get_node(2), true);
        // Only the first edit waits for the silent server, for three quarters of a round trip.
        assert!((2..=3).contains(&fixture.count_edit_round_trips(0, 4 * KIB).await));
        fixture.take_counts().await;
        // The servers save their witness tables now, and those syncs are no cost of an edit.
        sleep(3 * ROUND_TRIP).await;
        let start_time = Instant::now();
        fixture.assert_edit_cost(2, 3, Duration::ZERO).await;
        let expected = [("confirm", 7 * EDIT_COUNT), ("propose", 7 * EDIT_COUNT), ("publish", 7)];
        assert_eq!(fixture.take_outage_counts(3, start_time).await, expected);
        fixture.assert_readable().await;
    });
}

#[test]
fn classic_edit_takes_two_rounds_and_a_fast_edit_can_follow_it() {
    run_simulation(async {
        let mut fixture = Fixture::start().await;
        fixture.file.force_classic_proposals(true);
        assert_eq!(fixture.count_edit_round_trips(0, 4 * KIB).await, 2);
        assert_eq!(fixture.take_counts().await, [("commit", 10), ("propose", 10)]);
        fixture.file.force_classic_proposals(false);
        assert_shares_sound(&fixture.file).await;
        fixture.assert_readable().await;
        fixture.refresh_head().await;
        assert_eq!(fixture.count_edit_round_trips(0, 4 * KIB).await, 1);
        assert_eq!(fixture.take_counts().await, [("propose", 10), ("publish", 10)]);
    });
}

#[test]
fn partial_edit_of_a_recent_segment_adds_no_round_trip() {
    run_simulation(async {
        let mut fixture = Fixture::start().await;
        // The creator has cached the whole file. A new client's first edit wins a ballot.
        fixture.file = reopen_file(&fixture.grid, &fixture.file).await;
        fixture.count_edit_round_trips(128 * KIB, 4 * KIB).await;
        assert_eq!(fixture.count_edit_round_trips(100, 10).await, 2, "an unknown segment");
        assert_eq!(fixture.count_edit_round_trips(200, 10).await, 1, "a written segment");
        fixture.file.read(16 * KIB + 1, 32 * KIB).await.unwrap();
        // Each edit keeps the other segments of the read valid.
        for offset in [16 * KIB + 7, 24 * KIB - 5, 48 * KIB + 9, 16 * KIB + 9, 300] {
            assert_eq!(fixture.count_edit_round_trips(offset, 10).await, 1, "offset {offset}");
        }
        for line in ["first", "second"] {
            let append = async { _ = fixture.file.append(line).await.unwrap() };
            assert_eq!(count_round_trips(append).await, 1);
            fixture.contents.extend(line.bytes());
        }
        fixture.assert_readable().await;
    });
}

#[test]
fn partial_edit_never_restores_replaced_bytes() {
    run_simulation(async {
        let mut fixture = Fixture::start().await;
        let rival = reopen_file(&fixture.grid, &fixture.file).await;
        for learns_rival_version in [false, true] {
            fixture.file.read(0, 256 * KIB).await.unwrap();
            write_random_bytes(&fixture.grid, &rival, &mut fixture.contents, 0, 50).await;
            if learns_rival_version {
                fixture.file.read(64 * KIB, 1).await.unwrap();
            }
            fixture.count_edit_round_trips(100, 10).await;
            fixture.assert_readable().await;
        }
        // The cache gets no plaintext of a hole, and only the last segment of a long write.
        fixture.file.read(0, 256 * KIB).await.unwrap();
        fixture.file.commit(Edit::new().zero(0, 8 * KIB)).await.unwrap();
        fixture.contents[..8192].fill(0);
        for (offset, length) in [(64 * KIB, 128 * KIB), (100, 10), (68 * KIB, 10)] {
            fixture.count_edit_round_trips(offset, length).await;
        }
        fixture.assert_readable().await;
    });
}

#[test]
fn flush_delivers_the_signed_root_before_the_process_exits() {
    run_simulation(async {
        let Fixture { grid, file, .. } = Fixture::start().await;
        let client = grid.create_client();
        let handle = client.open_file(file.get_capability()).await.unwrap();
        handle.write(0, vec![1; 4096]).await.unwrap();
        client.flush_requests().await;
        client.process.kill_process();
        let manager = RawManager::create(&grid, &file);
        for server in grid.list_servers() {
            let report = manager.inspect_share(&grid, server).await.acceptor;
            assert_eq!(report.applied_version, Version(2));
            assert!(!report.latest_root.unwrap().is_certified());
        }
    });
}

#[test]
fn dead_writer_blocks_no_write_with_two_racks_down_and_a_silent_server() {
    for (first_holder, holder_count) in (0..=3).flat_map(|first| (1..=7).map(move |it| (first, it)))
    {
        run_simulation(async {
            let writer = RawWriter::start().await;
            let (grid, edit) = (&writer.grid, writer.build_edit(1));
            let holders = first_holder..first_holder + holder_count;
            let successor = reopen_file(grid, &writer.file).await;
            writer.propose_edit(holders.clone(), &edit, 5).await;
            writer.holders[..2].iter().for_each(|server| grid.kill_server(*server));
            grid.get_network().set_paused(grid.get_node(writer.holders[2]), true);

            let receipt = successor.append("next").await.unwrap();
            // Of the seven that answer, k hold the proposal or five exclude it.
            let is_recovered = holders.end >= 6;
            assert_eq!(receipt.version, Version(2 + u64::from(is_recovered)), "{holders:?}");
            let base = if is_recovered { &edit.contents } else { &writer.old_contents };
            let expected = [base, &b"next"[..]].concat();
            assert_contents(&reopen_file(grid, &writer.file).await, &expected).await;
        });
    }
}

/// W holders accept again without records, so no other share can replace one that then fails.
#[test]
fn takeover_sends_records_if_holders_fail_before_confirming() {
    run_simulation(async {
        let writer = RawWriter::start().await;
        let (grid, edit) = (&writer.grid, writer.build_edit(1));
        let successor = reopen_file(grid, &writer.file).await;
        // This opens the successor's connections, so that it gets all ten promises.
        successor.check().await.unwrap();
        writer.propose_edit(0..7, &edit, 5).await;
        drop_requests(grid, &writer.holders[..2], |request| {
            matches!(request, FileRequest::Confirm(_))
        });
        assert_eq!(successor.append("next").await.unwrap().version, Version(3));
        assert_contents(&writer.file, &[&edit.contents, &b"next"[..]].concat()).await;
    });
}
