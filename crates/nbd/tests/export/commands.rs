//! Requests on a healthy grid, valid and malformed.

use std::collections::BTreeSet;
use std::time::Duration;

use tokio::io::AsyncWriteExt;
use tokio::time::{sleep, timeout};
use truckee_testkit::run_simulation;

use crate::fixture::*;

const FUA: u16 = 1;
const NO_HOLE: u16 = 2;
const REQUEST_ONE: u16 = 8;
const FAST_ZERO: u16 = 16;
const DATA: u32 = 0;
const HOLE: u32 = 3;

#[test]
fn random_commands_on_two_connections_match_a_byte_vector() {
    run_simulation(async {
        let mut model = vec![0; 300_001];
        let fixture = Fixture::start_shared(model.len() as u64).await;
        let mut clients = [fixture.connect_client(false).await, fixture.connect_client(true).await];
        let mut random = fixture.grid.fork_generator();
        for _ in 0..400 {
            let start = random.generate_index(model.len());
            let length = random.generate_skewed((model.len() - start) as u64) as u32;
            let (client, offset) = (&mut clients[random.generate_index(2)], start as u64);
            let expected = &mut model[start..][..length as usize];
            match random.generate_index(8) {
                0..3 => {
                    expected.copy_from_slice(&random.generate_bytes(length as usize));
                    client.write_range(offset, expected).await.unwrap();
                }
                3 => {
                    let variants =
                        [(TRIM, FUA), (WRITE_ZEROES, FAST_ZERO), (WRITE_ZEROES, NO_HOLE)];
                    let (command, flags) = variants[random.generate_index(3)];
                    client.run_command(command, flags, offset, length).await.unwrap();
                    expected.fill(0);
                }
                4 => assert_eq!(client.run_command(FLUSH, 0, 0, 0).await, Ok(vec![])),
                _ => assert!(client.read_range(offset, length).await.unwrap() == expected),
            }
        }
        assert!(fixture.file.read(0, 1 << 20).await.unwrap().data == model);
    });
}

#[test]
fn block_status_reports_data_and_holes() {
    run_simulation(async {
        let fixture = Fixture::start(60 << 30).await;
        let mut client = fixture.connect_client(true).await;
        client.write_range(4096, &[1; 5 * 4096]).await.unwrap();
        client.run_command(TRIM, 0, 2 * 4096, 4096).await.unwrap();
        client.run_command(WRITE_ZEROES, 0, 4 * 4096, 4096).await.unwrap();
        client.run_command(WRITE_ZEROES, NO_HOLE, 5 * 4096, 3 << 20).await.unwrap();
        let alternating = [HOLE, DATA, HOLE, DATA, HOLE].map(|state| (4096, state));
        let expected =
            [&alternating[..], &[(3 << 20, DATA), ((1 << 20) - 5 * 4096, HOLE)]].concat();
        assert_eq!(client.list_extents(0, 0, 4 << 20).await, expected);
        assert_eq!(client.list_extents(0, 4000, 100).await, [(96, HOLE), (4, DATA)]);
        assert_eq!(client.list_extents(REQUEST_ONE, 0, 1 << 20).await, [(4096, HOLE)]);
        assert_eq!(client.list_extents(REQUEST_ONE, 4100, 1 << 20).await, [(4092, DATA)]);
        assert_eq!(client.list_extents(0, 50 << 30, u32::MAX).await, [(256 << 20, HOLE)]);
        client.run_command(TRIM, 0, 0, u32::MAX).await.unwrap();
        assert_eq!(client.list_extents(0, 0, 4 << 20).await, [(4 << 20, HOLE)]);
    });
}

#[test]
fn invalid_requests_get_their_errno_and_change_nothing() {
    run_simulation(async {
        let size = 64 << 20;
        let fixture = Fixture::start(size).await;
        for (is_structured, overflow_errno) in [(false, EINVAL), (true, 75)] {
            let mut client = fixture.connect_client(is_structured).await;
            for (command, flags, offset, length, expected) in [
                (READ, 0, size - 1, 2, EINVAL),
                (READ, 0, u64::MAX, 2, EINVAL),
                (READ, 0, 0, (32 << 20) + 1, overflow_errno),
                (READ, NO_HOLE, 0, 1, EINVAL),
                (TRIM, 0, size, 1, EINVAL),
                (TRIM, 1 << 15, 0, 1, EINVAL),
                (WRITE_ZEROES, 0, size, 1, ENOSPC),
                (WRITE_ZEROES, NO_HOLE | FAST_ZERO, 0, 1, 95),
                (FLUSH, 0, 0, 1, EINVAL),
                (BLOCK_STATUS, 0, 0, 0, EINVAL),
                (BLOCK_STATUS, 0, size, 1, EINVAL),
                (99, 0, 0, 0, EINVAL),
            ] {
                let result = client.run_command(command, flags, offset, length).await;
                assert_eq!(result, Err(expected), "command {command} with flags {flags}");
            }
            assert_eq!(client.write_range(size - 1, &[1; 300_000]).await, Err(ENOSPC));
            assert_eq!(client.read_range(size - 1, 1).await, Ok(vec![0]));
        }
        assert_eq!(fixture.file.get_status().await.unwrap().version, EXPORT_VERSION);
    });
}

#[test]
fn malformed_or_truncated_requests_close_the_connection_and_change_nothing() {
    run_simulation(async {
        let fixture = Fixture::start(64 << 20).await;
        let oversized_write = encode_request(WRITE, 0, 0, 0, (32 << 20) + 1);
        for (bytes, cause) in [(vec![7; 28], "request magic"), (oversized_write, "write length")] {
            let mut client = fixture.connect_client(true).await;
            client.send_bytes(&bytes).await;
            assert!(client.wait_for_close().await.unwrap_err().contains(cause));
        }
        let mut client = fixture.connect_client(true).await;
        client.send_bytes(&[encode_request(WRITE, 0, 0, 0, 4096), vec![1; 4095]].concat()).await;
        client.stream.shutdown().await.unwrap();
        assert_eq!(client.wait_for_close().await, Ok(()));
        assert_eq!(fixture.file.get_status().await.unwrap().version, EXPORT_VERSION);
    });
}

#[test]
fn pipelined_writes_share_versions_and_finish_before_a_disconnect() {
    run_simulation(async {
        let fixture = Fixture::start(1 << 20).await;
        let mut client = fixture.connect_client(true).await;
        let data = fixture.grid.fork_generator().generate_bytes(500 * 512);
        for (index, sector) in data.chunks(512).enumerate() {
            client.send_write(index as u64 * 512, sector).await;
        }
        client.send_bytes(&encode_request(DISCONNECT, 0, 0, 0, 0)).await;
        let mut cookies = BTreeSet::new();
        while cookies.len() < 500 {
            let (cookie, result) = client.receive_reply(0).await;
            assert!(result.is_ok() && cookies.insert(cookie));
        }
        assert_eq!(client.wait_for_close().await, Ok(()));
        let result = fixture.file.read(0, data.len() as u64).await.unwrap();
        assert!(result.data == data && result.version.0 < 50, "{}", result.version);
    });
}

#[test]
fn client_that_reads_no_replies_is_blocked_and_blocks_no_other() {
    run_simulation(async {
        let fixture = Fixture::start(8 << 20).await;
        // The byte limit admits 8 long reads and the count limit 256 short ones. The read buffer
        // and the socket hold about 5,000 more headers.
        for length in [4 << 20, 512] {
            let mut client = fixture.connect_client(false).await;
            let requests = encode_request(READ, 0, 0, 0, length).repeat(6000);
            assert!(timeout(Duration::from_secs(5), client.send_bytes(&requests)).await.is_err());
            assert_eq!(fixture.connect_client(true).await.read_range(0, 1).await, Ok(vec![0]));
            for _ in 0..if length == 512 { 300 } else { 10 } {
                assert!(client.receive_reply(length).await.1.is_ok());
            }
        }
    });
}

#[test]
fn shutdown_answers_running_requests() {
    run_simulation(async {
        let fixture = Fixture::start(4096).await;
        let mut client = fixture.connect_client(true).await;
        fixture.grid.get_network().set_extra_delay(fixture.export_node, Duration::from_millis(100));
        client.send_write(0, b"last").await;
        sleep(Duration::from_millis(10)).await;
        fixture.shutdown.cancel();
        assert_eq!(client.receive_reply(0).await, (0, Ok(vec![])));
        assert_eq!(client.wait_for_close().await, Ok(()));
    });
}

#[test]
fn read_only_export_refuses_changes_and_follows_the_file() {
    run_simulation(async {
        let mut fixture = Fixture::start(8192).await;
        fixture.reopen_export(fixture.file.get_capability().to_read().unwrap()).await;
        let mut client = fixture.connect_client(true).await;
        assert_eq!((client.size, client.flags), (8192, 0x018f));
        assert_eq!(client.write_range(0, b"x").await, Err(EPERM));
        assert_eq!(client.run_command(TRIM, 0, 0, 1).await, Err(EPERM));
        assert_eq!(client.run_command(WRITE_ZEROES, 0, 0, 1).await, Err(EPERM));

        fixture.file.write(8190, "longer").await.unwrap();
        assert_eq!(client.read_range(8190, 2).await.unwrap(), b"lo");
        assert_eq!(client.read_range(8190, 6).await, Err(EINVAL));
        assert_eq!(
            fixture.connect_client(true).await.read_range(8190, 6).await.unwrap(),
            b"longer"
        );

        fixture.file.set_size(100).await.unwrap();
        assert_eq!(client.read_range(0, 100).await, Ok(vec![0; 100]));
        assert_eq!(client.read_range(0, 101).await, Err(EIO));
        assert_eq!(client.run_command(BLOCK_STATUS, 0, 0, 101).await, Err(EIO));
    });
}

#[test]
fn consecutive_large_writes_share_versions_and_all_apply() {
    run_simulation(async {
        let (length, write_count) = (250_001, 80);
        let fixture = Fixture::start(30_000_000).await;
        let mut client = fixture.connect_client(false).await;
        let data = fixture.grid.fork_generator().generate_bytes(length * write_count);
        let old_version = fixture.file.get_status().await.unwrap().version;
        for (index, payload) in (0..).zip(data.chunks(length)) {
            let header = encode_request(WRITE, 0, index, 7 + index * length as u64, length as u32);
            client.send_bytes(&[&header, payload].concat()).await;
        }
        for _ in 0..write_count {
            assert_eq!(client.receive_reply(0).await.1, Ok(vec![]));
        }
        let result = fixture.file.read(0, data.len() as u64 + 8).await.unwrap();
        assert!(result.data == [&[0; 7], &data[..], &[0]].concat());
        // The first write goes alone, and the others form two full runs and a shorter one.
        assert!(result.version.0 - old_version.0 <= 4);
    });
}

#[test]
fn allocated_zeros_are_written_whole_or_not_at_all() {
    const FILE_BYTES: usize = 6 << 20;
    run_simulation(async {
        let fixture = Fixture::start_shared(FILE_BYTES as u64).await;
        let mut client = fixture.connect_client(false).await;
        fixture.grid.get_network().set_extra_delay(fixture.export_node, Duration::from_millis(20));
        let mut zero_counts = BTreeSet::new();
        for close_delay_ms in [1, 100, 200, 5000] {
            client.write_range(0, &vec![1; FILE_BYTES]).await.unwrap();
            let mut closing_client = fixture.connect_client(false).await;
            let request = encode_request(WRITE_ZEROES, NO_HOLE, 0, 1, FILE_BYTES as u32 - 2);
            closing_client.send_bytes(&request).await;
            sleep(Duration::from_millis(close_delay_ms)).await;
            drop(closing_client);
            sleep(Duration::from_secs(1)).await;
            let data = client.read_range(0, FILE_BYTES as u32).await.unwrap();
            zero_counts.insert(data.iter().filter(|byte| **byte == 0).count());
        }
        assert_eq!(zero_counts, BTreeSet::from([0, FILE_BYTES - 2]));
    });
}
