//! Writes after a shell's `> file`, whose last `close` reports to no program.

use fuser::Errno;
use libc::{O_TRUNC, O_WRONLY};
use tokio::join;
use tokio::time::sleep;

use crate::page_cache::{SECOND, TwoMounts, run_with_page_cache};
use crate::support::Descriptor;

/// Opens `name` as a shell does, and waits until the servers' last status has expired.
async fn redirect_output<'a>(mounts: &'a TwoMounts, name: &str) -> Descriptor<'a> {
    let output = mounts.open_file(name, O_WRONLY | O_TRUNC).await;
    output.close_file().await;
    sleep(10 * SECOND).await;
    output
}

/// Leaves `free_bytes` on the first `server_count` servers.
fn limit_free_space(mounts: &TwoMounts, server_count: usize, free_bytes: u64) {
    let grid = &mounts.fixture.grid;
    for server in grid.list_servers().into_iter().take(server_count) {
        let disk = grid.get_disk(server);
        disk.set_capacity(disk.get_allocated_bytes() + free_bytes);
    }
}

#[test]
fn write_fails_if_the_servers_have_filled_since_the_redirection() {
    for name in ["file", "empty"] {
        run_with_page_cache(async |mounts| {
            mounts.create_file("empty", "").await;
            let output = redirect_output(mounts, name).await;
            mounts.fill_disks();
            let result = output.write_bytes(0, vec![1; 4096]).await;
            assert_eq!(result, Err(Errno::ENOSPC), "only the ignored close can fail");
        });
    }
}

#[test]
fn each_successful_write_is_stored_if_the_output_fills_the_servers() {
    const CHUNK_BYTES: usize = 512 << 10;
    run_with_page_cache(async |mounts| {
        limit_free_space(mounts, usize::MAX, 8 << 20);
        let output = redirect_output(mounts, "file").await;
        let (data, mut size) =
            (mounts.fixture.grid.fork_generator().generate_bytes(CHUNK_BYTES), 0);
        let errno = loop {
            match output.write_bytes(size, data.clone()).await {
                Ok(()) => size += CHUNK_BYTES as u64,
                Err(errno) => break errno,
            }
        };
        output.close_file().await;
        let status = mounts.open_with_library("file").await.get_status().await.unwrap();
        assert_eq!((errno, status.size), (Errno::ENOSPC, size), "a successful write is missing");
        assert!(size > 4 << 20, "only {size} bytes were accepted");
    });
}

/// Linux splits a `write` at 1 MiB, and a `writev` at 256 buffers.
#[test]
fn split_call_on_low_space_is_committed_whole() {
    for request_bytes in [1 << 20, 4096] {
        run_with_page_cache(async |mounts| {
            limit_free_space(mounts, usize::MAX, 1 << 30);
            let output = redirect_output(mounts, "file").await;
            let observer = mounts.open_with_library("file").await;
            let guard = mounts.pages.inode_lock.lock().await;
            for index in 0..3 {
                output
                    .write_bytes(index * request_bytes, vec![1; request_bytes as usize])
                    .await
                    .unwrap();
                let size = observer.get_status().await.unwrap().size;
                assert_eq!(size, 0, "part of the call is committed");
            }
            drop(guard);
            output.close_file().await;
            assert_eq!(observer.get_status().await.unwrap().size, 3 * request_bytes);
        });
    }
}

#[test]
fn output_stays_buffered_if_a_write_quorum_has_space() {
    run_with_page_cache(async |mounts| {
        limit_free_space(mounts, 2, 0);
        let output = redirect_output(mounts, "file").await;
        output.write_bytes(0, "new").await.unwrap();
        assert_eq!(mounts.read_remotely("file").await, "");
        output.close_file().await;
        assert_eq!(mounts.read_remotely("file").await, "new");
    });
}

#[test]
fn stopped_servers_do_not_count_as_full() {
    run_with_page_cache(async |mounts| {
        limit_free_space(mounts, 2, 0);
        let output = redirect_output(mounts, "file").await;
        let grid = &mounts.fixture.grid;
        let file = mounts.open_with_library("file").await;
        let holders = grid.list_holders(&file).into_iter().filter(|server| *server >= 2);
        holders.take(3).for_each(|server| grid.kill_server(server));
        output.write_bytes(0, "new").await.unwrap();
        grid.start_stopped_servers();
        sleep(20 * SECOND).await;
        output.close_file().await;
        assert_eq!(mounts.read_remotely("file").await, "new");
    });
}

#[test]
fn output_on_low_space_outlasts_an_outage() {
    run_with_page_cache(async |mounts| {
        limit_free_space(mounts, usize::MAX, 1 << 30);
        let output = redirect_output(mounts, "file").await;
        output.write_bytes(0, "a").await.unwrap();
        let write_in_outage = async {
            sleep(SECOND).await;
            output.write_bytes(1, "b").await.and(output.write_bytes(2, "c").await).unwrap();
        };
        join!(mounts.fixture.inject_outage(60 * SECOND), write_in_outage);
        sleep(30 * SECOND).await;
        output.close_file().await;
        assert_eq!(mounts.read_remotely("file").await, "abc");
    });
}
