//! Calls of several requests, from a thread that the mount may not trace.

use std::time::Duration;

use fuser::Errno;
use libc::{O_APPEND, O_RDONLY, O_SYNC, O_WRONLY};
use tokio::time::sleep;
use truckee_mount::{IoCounters, MAX_WRITE_BYTES};
use truckee_testkit::run_simulation;

use crate::support::{Descriptor, Fixture};

/// The length of a request with 256 buffers of 100 bytes.
const VECTOR_BYTES: usize = 25_600;
/// It exceeds the delay of a background commit.
const COMMIT_WAIT: Duration = Duration::from_millis(1500);

fn update_counters(fixture: &Fixture, update: impl FnOnce(&mut IoCounters)) {
    update(fixture.kernel.counters.lock().get_or_insert_default());
}

#[test]
fn split_write_is_invisible_until_its_last_request() {
    run_simulation(async {
        let fixture = Fixture::start().await;
        let (local, remote) = (fixture.start_volume().await, fixture.start_volume().await);
        update_counters(&fixture, |_| {});
        for (flags, request_bytes) in
            [(0, VECTOR_BYTES), (O_APPEND, VECTOR_BYTES), (O_SYNC, MAX_WRITE_BYTES)]
        {
            // With `other_bytes`, the thread has also dirtied a page of a local file.
            for other_bytes in [0, 4096] {
                let (name, length) = (format!("{flags}-{other_bytes}"), request_bytes + 300);
                let writer = Descriptor::create_file(&local, &name, O_WRONLY | flags).await;
                let reader = Descriptor::open_file(&remote, &name, O_RDONLY).await;
                update_counters(&fixture, |it| it.written_bytes += length as u64 + other_bytes);
                writer.write_bytes(0, vec![1; request_bytes]).await.unwrap();
                sleep(COMMIT_WAIT).await;
                assert_eq!(reader.read_bytes(0, 1).await, "", "{name}");
                writer.write_bytes(request_bytes as u64, vec![1; 300]).await.unwrap();
                update_counters(&fixture, |it| it.write_call_count += 1);
                if flags == 0 {
                    sleep(COMMIT_WAIT).await;
                }
                assert_eq!(reader.read_bytes(0, 1 << 20).await.len(), length, "{name}");
            }
        }
    });
}

#[test]
fn split_read_never_continues_in_another_version_and_a_new_call_is_fresh() {
    run_simulation(async {
        let fixture = Fixture::start().await;
        let (local, remote) = (fixture.start_volume().await, fixture.start_volume().await);
        update_counters(&fixture, |_| {});
        let writer = Descriptor::create_file(&remote, "file", O_WRONLY | O_SYNC).await;
        let reader = Descriptor::open_file(&local, "file", O_RDONLY).await;
        let fill_file =
            async |value| writer.write_bytes(0, vec![value; 4 * VECTOR_BYTES]).await.unwrap();
        let read_value = async |index: usize| {
            Ok(reader.try_read((index * VECTOR_BYTES) as u64, VECTOR_BYTES as u32).await?[0])
        };
        fill_file(1).await;
        assert_eq!([read_value(0).await, read_value(1).await], [Ok(1); 2]);
        fill_file(2).await;
        assert_eq!([read_value(2).await, read_value(2).await], [Err(Errno::EINTR), Ok(2)]);
        update_counters(&fixture, |it| it.read_call_count += 1);
        fill_file(3).await;
        assert_eq!(read_value(3).await, Ok(3));
    });
}
