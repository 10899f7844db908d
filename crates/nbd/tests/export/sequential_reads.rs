//! Consecutive reads, which the export serves from prefetched chunks.

use truckee_testkit::run_simulation;

use crate::fixture::*;

const FILE_BYTES: usize = (12 << 20) + 1234;
/// It is no divisor of a chunk's size, so some requests span two chunks.
const REQUEST_BYTES: usize = 200_000;

/// Returns a read-only export of random data, which the fixture's other client can change.
async fn start_read_only_export() -> (Fixture, Vec<u8>) {
    let mut fixture = Fixture::start(0).await;
    let data = fixture.grid.fork_generator().generate_bytes(FILE_BYTES);
    fixture.file = fixture.grid.create_client().create_file(Default::default(), 0).await.unwrap();
    fixture.file.write(0, data.clone()).await.unwrap();
    fixture.reopen_export(fixture.file.get_capability().to_read().unwrap()).await;
    (fixture, data)
}

#[test]
fn concurrent_reads_share_their_requests_to_servers() {
    run_simulation(async {
        let (fixture, data) = start_read_only_export().await;
        let mut client = fixture.connect_client(true).await;
        let get_sent_bytes =
            || fixture.grid.get_network().get_traffic(fixture.export_node).sent_bytes;
        let expected: Vec<_> = data.chunks(REQUEST_BYTES).collect();
        let mut measure_sent_bytes = async |indexes: Vec<usize>| {
            let first_sent_bytes = get_sent_bytes();
            for index in indexes {
                let (offset, length) =
                    ((index * REQUEST_BYTES) as u64, expected[index].len() as u32);
                client.send_bytes(&encode_request(READ, 0, index as u64, offset, length)).await;
            }
            for _ in &expected {
                let (index, bytes) = client.receive_reply(0).await;
                assert!(
                    bytes.unwrap() == expected[index as usize],
                    "request {index} has wrong data"
                );
            }
            get_sent_bytes() - first_sent_bytes
        };
        let ascending = measure_sent_bytes((0..expected.len()).collect()).await;
        let descending = measure_sent_bytes((0..expected.len()).rev().collect()).await;
        assert!(2 * ascending < descending, "ascending={ascending} descending={descending}");
    });
}

#[test]
fn read_sees_a_write_to_prefetched_bytes() {
    run_simulation(async {
        let (fixture, mut data) = start_read_only_export().await;
        let mut client = fixture.connect_client(false).await;
        for (index, expected) in data.chunks_mut(REQUEST_BYTES).enumerate() {
            let offset = (index * REQUEST_BYTES) as u64;
            if index % 9 == 8 {
                expected[..100].fill(7);
                fixture.file.write(offset, vec![7; 100]).await.unwrap();
            }
            let bytes = client.read_range(offset, expected.len() as u32).await.unwrap();
            assert!(bytes == expected, "the read at offset {offset} has wrong data");
        }
    });
}

#[test]
fn file_that_keeps_changing_is_fetched_about_once() {
    run_simulation(async {
        let (fixture, data) = start_read_only_export().await;
        let mut client = fixture.connect_client(false).await;
        for (offset, expected) in (0..).step_by(REQUEST_BYTES).zip(data.chunks(REQUEST_BYTES)) {
            assert!(client.read_range(offset, expected.len() as u32).await.unwrap() == expected);
            fixture.file.write(0, vec![7; 100]).await.unwrap();
        }
        let bytes_received =
            fixture.grid.get_network().get_traffic(fixture.export_node).received_bytes;
        assert!(bytes_received < FILE_BYTES as u64 * 3 / 2, "bytes_received={bytes_received}");
    });
}

#[test]
fn block_status_finds_a_single_hole_in_a_dense_file() {
    run_simulation(async {
        let (fixture, _) = start_read_only_export().await;
        let (mut client, length) = (fixture.connect_client(true).await, FILE_BYTES as u32);
        assert_eq!(client.list_extents(0, 0, length).await, [(length, 0)]);
        fixture.file.commit(truckee_client::Edit::new().zero(4096, 4096)).await.unwrap();
        let expected = [(4096, 0), (4096, 3), (length - 8192, 0)];
        assert_eq!(client.list_extents(0, 0, length).await, expected);
    });
}
