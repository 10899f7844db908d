//! Writes that the kernel splits into several requests, beside another mount.

use bytes::Bytes;
use libc::{O_APPEND, O_RDONLY, O_WRONLY};
use tokio::join;
use tokio::time::{Instant, sleep};
use truckee_mount::MAX_REQUEST_BYTES;

use crate::page_cache::{SECOND, TwoMounts, run_with_page_cache};
use crate::support::Descriptor;

const MIB: u64 = MAX_REQUEST_BYTES as u64;

/// Sends the requests of one call that has `request_count` maximal ones, from an unaligned buffer.
async fn append_record(file: &Descriptor<'_>, value: u8, request_count: usize) {
    let data = Bytes::from(vec![value; MAX_REQUEST_BYTES]);
    for index in 0..request_count {
        file.write_bytes(0, data.slice(if index == 0 { 16 } else { 0 }..)).await.unwrap();
    }
    file.write_bytes(0, vec![value]).await.unwrap();
}

/// Returns a descriptor of the empty file `log` on each mount.
async fn open_log(mounts: &TwoMounts) -> [Descriptor<'_>; 2] {
    mounts.create_file("log", "").await;
    let flags = O_WRONLY | O_APPEND;
    [
        mounts.open_file("log", flags).await,
        Descriptor::open_file(&mounts.remote, "log", flags).await,
    ]
}

/// Returns the bytes of `log`, without repetitions.
async fn list_runs(mounts: &TwoMounts) -> Vec<u8> {
    let file = Descriptor::open_file(&mounts.remote, "log", O_RDONLY).await;
    let mut runs = Vec::new();
    for offset in (0..).step_by(MAX_REQUEST_BYTES) {
        let data = file.read_bytes(offset, MIB as u32).await;
        if data.is_empty() {
            break;
        }
        runs.extend(data.chunk_by(u8::eq).map(|run| run[0]));
    }
    runs.dedup();
    runs
}

#[test]
fn large_appends_do_not_interleave() {
    for request_count in [0, 3] {
        run_with_page_cache(async |mounts| {
            let [first, second] = open_log(mounts).await;
            let append_later = async {
                sleep(SECOND / 20).await;
                append_record(&second, 2, request_count).await;
            };
            join!(append_record(&first, 1, 3), append_later);
            assert_eq!(list_runs(mounts).await.len(), 2);
        });
    }
}

#[test]
fn maximal_appends_keep_no_other_mount_out_for_long() {
    run_with_page_cache(async |mounts| {
        let [first, second] = open_log(mounts).await;
        let (data, start_time) = (Bytes::from(vec![1; MAX_REQUEST_BYTES - 16]), Instant::now());
        let append_for_long = async {
            while start_time.elapsed() < 7 * SECOND {
                first.write_bytes(0, data.clone()).await.unwrap();
                sleep(SECOND / 4).await;
            }
        };
        let append_later = async {
            sleep(SECOND / 2).await;
            append_record(&second, 2, 0).await;
        };
        join!(append_for_long, append_later);
        append_record(&second, 2, 0).await;
    });
}

#[test]
#[should_panic(expected = "the append is interleaved")]
fn append_from_an_aligned_buffer_does_not_interleave() {
    run_with_page_cache(async |mounts| {
        let [first, second] = open_log(mounts).await;
        let append_slowly = async {
            for _ in 0..12 {
                first.write_bytes(0, vec![1; MAX_REQUEST_BYTES]).await.unwrap();
                sleep(SECOND / 4).await;
            }
            append_record(&first, 1, 0).await;
        };
        let append_later = async {
            sleep(SECOND / 2).await;
            append_record(&second, 2, 0).await;
        };
        join!(append_slowly, append_later);
        assert!(list_runs(mounts).await == [1, 2], "the append is interleaved");
    });
}

/// What another mount sees at that moment is what a crash of this one would leave.
#[test]
#[should_panic(expected = "part of the call is committed")]
fn write_of_over_48_mib_is_committed_whole() {
    run_with_page_cache(async |mounts| {
        let file = mounts.open_file("file", O_WRONLY).await;
        let data = Bytes::from(vec![1; MAX_REQUEST_BYTES]);
        for index in 0..50 {
            file.write_bytes(index * MIB, data.clone()).await.unwrap();
        }
        sleep(2 * SECOND).await;
        assert!(mounts.read_remotely("file").await == "old", "part of the call is committed");
    });
}

#[test]
fn appends_of_exactly_one_mib_take_no_lease() {
    run_with_page_cache(async |mounts| {
        let [first, _] = open_log(mounts).await;
        first.write_bytes(0, vec![1; MAX_REQUEST_BYTES]).await.unwrap();
        assert_eq!(mounts.open_with_library("log").await.list_leases().await.unwrap(), []);
    });
}
