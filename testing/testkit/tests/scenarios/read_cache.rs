//! What a client's cache of verified segments and tree nodes spares the servers, and what it must not.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use truckee_client::{Error, File};
use truckee_format::{Capability, ReadKey};
use truckee_protocol::{Reply, Request, Response};
use truckee_testkit::{GridOptions, Latency, SimulatedGrid, run_simulation};
use truckee_transport::{Caller, Handler};

use crate::support::{
    create_filled_file, map_response, reopen_file, wait_for_publication, wait_until_current,
    write_random_bytes,
};

const SEGMENT_BYTES: u64 = 4096;

/// What the servers have returned.
#[derive(Debug, Default, PartialEq)]
struct Served {
    record_count: usize,
    sibling_count: usize,
}

struct Fixture {
    grid: SimulatedGrid,
    writer: File,
    reader: File,
    contents: Vec<u8>,
    served: Arc<Mutex<Served>>,
}

impl Fixture {
    async fn start() -> Self {
        // Without jitter no read hedges, so the counts are exact.
        let latency = Latency { jitter: Duration::ZERO, ..Latency::default() };
        let options = GridOptions {
            latency,
            max_disk_delay: Duration::ZERO,
            ..GridOptions::from_rack_count(10)
        };
        let grid = SimulatedGrid::start(options);
        let (writer, contents) = create_filled_file(&grid, 1024 * SEGMENT_BYTES).await;
        let (reader, served) = (reopen_file(&grid, &writer).await, Arc::<Mutex<Served>>::default());
        wait_until_current(&reader).await;
        let counters = served.clone();
        let count_response = move |response: Response| {
            let data = match &response {
                Ok(Reply::Range(data)) => Some(data),
                Ok(Reply::Head(head)) => head.data.as_ref(),
                _ => None,
            };
            if let Some(data) = data {
                counters.lock().record_count += data.leaves.len();
                counters.lock().sibling_count += data.siblings.len();
            }
            response
        };
        let intercept_request = move |handler: &dyn Handler, caller: &Caller, request: Request| {
            map_response(handler.handle_request(caller, request), count_response.clone())
        };
        for server in grid.list_servers() {
            grid.set_interceptor(server, Some(Arc::new(intercept_request.clone())));
        }
        Self { grid, writer, reader, contents, served }
    }

    /// Reads and checks each of `segments`.
    async fn read_segments(&self, file: &File, segments: impl IntoIterator<Item = u64>) -> Served {
        *self.served.lock() = Served::default();
        for segment in segments {
            let data = file.read(segment * SEGMENT_BYTES, SEGMENT_BYTES).await.unwrap().data;
            assert!(
                self.contents[(segment * SEGMENT_BYTES) as usize..][..4096] == data,
                "segment {segment}"
            );
        }
        std::mem::take(&mut self.served.lock())
    }

    async fn write_segment(&mut self, segment: u64) {
        write_random_bytes(
            &self.grid,
            &self.writer,
            &mut self.contents,
            segment * SEGMENT_BYTES,
            SEGMENT_BYTES,
        )
        .await;
        wait_for_publication().await;
    }
}

#[test]
fn each_block_is_fetched_once_and_a_foreign_edit_invalidates_only_its_range() {
    run_simulation(async {
        let mut fixture = Fixture::start().await;
        let segments = (0..1000).map(|index| index % 100 * 7);
        assert_eq!(
            fixture.read_segments(&fixture.reader, segments.clone()).await.record_count,
            300
        );
        fixture.write_segment(0).await;
        fixture.write_segment(70).await;
        fixture.write_segment(71).await;
        assert_eq!(fixture.read_segments(&fixture.reader, segments.clone()).await.record_count, 6);
        assert_eq!(fixture.read_segments(&fixture.reader, segments).await, Served::default());
    });
}

#[test]
fn one_share_sends_only_the_siblings_that_the_client_lacks() {
    run_simulation(async {
        let mut fixture = Fixture::start().await;
        for (segment, sibling_count) in [(0, 30), (512, 9), (4, 2), (5, 0)] {
            let served = fixture.read_segments(&fixture.reader, [segment]).await;
            assert_eq!(served, Served { record_count: 3, sibling_count });
        }
        // The client's own edit keeps its tree current.
        fixture.read_segments(&fixture.writer, [512]).await;
        fixture.write_segment(0).await;
        let served = fixture.read_segments(&fixture.writer, [0, 1, 512, 513]).await;
        assert_eq!(served, Served { record_count: 6, sibling_count: 0 });
    });
}

#[test]
fn cached_read_needs_a_quorum_unless_its_version_is_fixed() {
    run_simulation(async {
        let fixture = Fixture::start().await;
        let view = fixture.reader.fetch_latest_view().await.unwrap();
        assert!(view.read(100, 9000).await.unwrap() == fixture.contents[100..9100]);
        (0..10).for_each(|server| fixture.grid.kill_server(server));
        assert!(view.read(5000, 100).await.unwrap() == fixture.contents[5000..5100]);
        let result = fixture.reader.read(5000, 100).await;
        assert!(matches!(result, Err(Error::Unavailable(_))), "{result:?}");
    });
}

#[test]
fn pinned_read_gets_its_proof_from_any_k_shares() {
    for first_survivor in 0..8 {
        run_simulation(async {
            let fixture = Fixture::start().await;
            let pinned = fixture.reader.pin_latest().await.unwrap();
            wait_for_publication().await;
            let mut servers = fixture.grid.list_holders(&fixture.reader);
            servers.drain(first_survivor..first_survivor + 3);
            for server in servers {
                fixture.grid.get_network().set_paused(fixture.grid.get_node(server), true);
            }
            assert!(pinned.read(0, 4096).await.unwrap() == fixture.contents[..4096]);
        });
    }
}

#[test]
fn wrong_read_key_gets_no_cached_plaintext() {
    run_simulation(async {
        let fixture = Fixture::start().await;
        let (client, capability) = (fixture.grid.create_client(), fixture.writer.get_capability());
        fixture.read_segments(&client.open_file(capability).await.unwrap(), [0]).await;
        let forged = Capability::Read(capability.get_file_id(), ReadKey::from_secret([7; 32]));
        let result = client.open_file(&forged).await.unwrap().read(0, 4096).await;
        assert!(matches!(result, Err(Error::WrongKey)), "{result:?}");
    });
}

#[test]
fn cache_evicts_the_least_recently_used_segments_at_its_capacity() {
    run_simulation(async {
        let fixture = Fixture::start().await;
        let client = fixture.grid.create_client();
        client.set_cache_capacity(256 << 10);
        let file = client.open_file(fixture.writer.get_capability()).await.unwrap();
        // A full cache admits a segment at its second read.
        fixture.read_segments(&file, (0..100).flat_map(|segment| [segment; 2])).await;
        assert_eq!(fixture.read_segments(&file, 60..100).await.record_count, 0);
        assert_eq!(fixture.read_segments(&file, 0..50).await.record_count, 150);
    });
}

#[test]
fn concurrent_hits_share_one_round_and_still_see_a_foreign_edit() {
    run_simulation(async {
        let mut fixture = Fixture::start().await;
        let client = fixture.grid.create_client();
        let file = client.open_file(fixture.writer.get_capability()).await.unwrap();
        fixture.read_segments(&file, 0..50).await;
        let request_count = client.get_pool().get_traffic().request_count;
        join_all((0..50).map(|segment| fixture.read_segments(&file, [segment]))).await;
        // The first read is alone when it starts, and the other 49 share the second round.
        assert_eq!(client.get_pool().get_traffic().request_count - request_count, 12);
        fixture.write_segment(30).await;
        join_all((0..50).map(|segment| fixture.read_segments(&file, [segment]))).await;
    });
}
