//! Every wait of a write ends.

use bytes::Bytes;
use fuser::Errno;
use fuser::LockType::Write;
use futures::future::join_all;
use libc::{O_RDWR, O_TRUNC};
use tokio::time::{Instant, timeout};

use crate::page_cache::{SECOND, run_with_page_cache};
use crate::support::Descriptor;

#[test]
fn small_rewrites_past_the_memory_budget_do_not_block() {
    run_with_page_cache(async |mounts| {
        let (data, mut files) = (Bytes::from(vec![1; 960 << 10]), Vec::new());
        for index in 0..300 {
            mounts.create_file(&index.to_string(), "old").await;
            files.push(mounts.open_file(&index.to_string(), O_RDWR | O_TRUNC).await);
        }
        for file in &files {
            timeout(10 * SECOND, file.write_bytes(0, data.clone())).await.unwrap().unwrap();
        }
        for index in [0, 299] {
            files[index].close_file().await;
            assert_eq!(mounts.read_remotely(&index.to_string()).await, data[..4096]);
        }
    });
}

#[test]
fn concurrent_writes_each_wait_for_one_busy_timeout() {
    run_with_page_cache(async |mounts| {
        let holder = Descriptor::open_file(&mounts.remote, "file", O_RDWR).await;
        holder.set_lock(1, Write).await.unwrap();
        let (file, start_time) = (mounts.open_file("file", O_RDWR).await, Instant::now());
        let results = join_all((1..9).map(|offset| file.write_bytes(offset, "x"))).await;
        assert_eq!(results, [Err(Errno::EBUSY); 8]);
        assert_eq!(start_time.elapsed().as_secs(), 5);
    });
}
