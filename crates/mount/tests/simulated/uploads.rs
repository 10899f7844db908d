//! Large consecutive writes, which are uploaded ahead of their commit.

use std::time::Duration;

use libc::{O_RDONLY, O_SYNC, O_TRUNC, O_WRONLY};
use tokio::time::sleep;
use truckee_testkit::run_simulation;

use crate::support::{Descriptor, Fixture};

const WRITE_BYTES: usize = 700_001;
const FILE_BYTES: usize = 40 * WRITE_BYTES;

#[test]
fn rewrite_is_uploaded_before_its_close_and_again_only_if_its_body_changes() {
    for (patch_offset, has_outage, is_resent) in
        [(9, false, false), (3_000_000, false, true), (9, true, true)]
    {
        run_simulation(async {
            let fixture = Fixture::start().await;
            let (local, remote) = (fixture.start_volume().await, fixture.start_volume().await);
            let creator = Descriptor::create_file(&local, "file", O_WRONLY | O_SYNC).await;
            creator.write_bytes(FILE_BYTES as u64, "old").await.unwrap();
            let reader = Descriptor::open_file(&remote, "file", O_RDONLY).await;
            let file = Descriptor::open_file(&local, "file", O_WRONLY | O_TRUNC).await;
            let mut expected = fixture.grid.fork_generator().generate_bytes(FILE_BYTES);
            for (offset, data) in (0..).step_by(WRITE_BYTES).zip(expected.chunks(WRITE_BYTES)) {
                file.write_bytes(offset, data.to_vec()).await.unwrap();
            }
            if has_outage {
                fixture.inject_outage(Duration::from_secs(10)).await;
            }
            sleep(Duration::from_secs(5)).await;
            assert_eq!(reader.read_bytes(FILE_BYTES as u64 - 1, 9).await, "\0old");

            let old_sent_bytes = fixture.grid.get_network().count_sent_bytes();
            file.write_bytes(patch_offset as u64, "patch").await.unwrap();
            expected[patch_offset..][..5].copy_from_slice(b"patch");
            file.close_file().await;
            let sent_bytes = fixture.grid.get_network().count_sent_bytes() - old_sent_bytes;
            // A whole upload sends over three times the data.
            assert_eq!(sent_bytes > 2 * FILE_BYTES as u64, is_resent, "sent_bytes={sent_bytes}");

            // The old bytes past the new end must not return when the file grows.
            creator.write_bytes(FILE_BYTES as u64 + 3, "x").await.unwrap();
            expected.extend(b"\0\0\0x");
            for (offset, data) in (0..).step_by(WRITE_BYTES).zip(expected.chunks(WRITE_BYTES)) {
                assert!(reader.read_bytes(offset, WRITE_BYTES as u32).await == data);
            }
        });
    }
}

#[test]
fn overlapping_uploads_of_consecutive_batches_keep_every_byte() {
    for has_outage in [false, true] {
        run_simulation(async {
            let fixture = Fixture::start().await;
            let (local, remote) = (fixture.start_volume().await, fixture.start_volume().await);
            let file = Descriptor::create_file(&local, "file", O_WRONLY).await;
            // The first commit starts at 8 MiB, and the second batch is full at 48 MiB more.
            let expected = fixture.grid.fork_generator().generate_bytes(90 * WRITE_BYTES);
            let list_requests = || (0..).step_by(WRITE_BYTES).zip(expected.chunks(WRITE_BYTES));
            let write_file = async {
                for (offset, data) in list_requests() {
                    file.write_bytes(offset, data.to_vec()).await.unwrap();
                }
            };
            let inject_outage = async {
                sleep(Duration::from_millis(200)).await;
                fixture.inject_outage(u32::from(has_outage) * Duration::from_secs(10)).await;
            };
            tokio::join!(write_file, inject_outage);
            file.close_file().await;
            let reader = Descriptor::open_file(&remote, "file", O_RDONLY).await;
            for (offset, data) in list_requests() {
                assert!(reader.read_bytes(offset, WRITE_BYTES as u32).await == data);
            }
        });
    }
}

#[test]
fn only_eight_rewrites_are_uploaded_ahead_and_idle_ones_give_way() {
    const REWRITE_BYTES: usize = 16 << 20;
    run_simulation(async {
        let fixture = Fixture::start().await;
        let (volume, network) = (fixture.start_volume().await, fixture.grid.get_network());
        let data = fixture.grid.fork_generator().generate_bytes(REWRITE_BYTES);
        let mut files = Vec::new();
        for index in 0..10 {
            let name = index.to_string();
            let creator = Descriptor::create_file(&volume, &name, O_WRONLY | O_SYNC).await;
            creator.write_bytes(0, "old").await.unwrap();
            sleep(Duration::from_secs(if index == 9 { 61 } else { 0 })).await;
            let file = Descriptor::open_file(&volume, &name, O_WRONLY | O_TRUNC).await;
            let old_sent_bytes = network.count_sent_bytes();
            for (offset, chunk) in (0..).step_by(WRITE_BYTES).zip(data.chunks(WRITE_BYTES)) {
                file.write_bytes(offset, chunk.to_vec()).await.unwrap();
            }
            sleep(Duration::from_secs(2)).await;
            let sent_bytes = network.count_sent_bytes() - old_sent_bytes;
            assert_eq!(sent_bytes > 1 << 20, index != 8, "file {index}: sent_bytes={sent_bytes}");
            files.push(file);
        }
        for index in [0, 8] {
            files[index].close_file().await;
            let reader = Descriptor::open_file(&volume, &index.to_string(), O_RDONLY).await;
            assert!(
                reader.read_bytes(REWRITE_BYTES as u64 - 9, 99).await == data[REWRITE_BYTES - 9..]
            );
        }
    });
}
