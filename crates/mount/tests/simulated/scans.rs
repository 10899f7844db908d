//! Passes over a whole file by the page cache and by `lseek`.

use std::time::Duration;

use fuser::{INodeNo, OpenFlags, Whence};
use libc::{O_RDONLY, O_WRONLY};
use truckee_mount::ThreadId;
use truckee_testkit::run_simulation;

use crate::round_trips::count_round_trips;
use crate::support::{Descriptor, Fixture};

const CALLER: ThreadId = ThreadId(1);
const READAHEAD_BYTES: usize = 128 << 10;

#[test]
fn page_reads_of_a_reader_keep_one_version_without_freshness_rounds() {
    run_simulation(async {
        let fixture = Fixture::start().await;
        let volumes = [fixture.start_volume().await, fixture.start_volume().await];
        let writer = Descriptor::create_file(&volumes[0], "file", O_WRONLY).await;
        let data = fixture.grid.fork_generator().generate_bytes(64 * READAHEAD_BYTES);
        let list_requests = || (0..).step_by(READAHEAD_BYTES).zip(data.chunks(READAHEAD_BYTES));
        for (offset, bytes) in list_requests() {
            writer.write_bytes(offset, bytes.to_vec()).await.unwrap();
        }
        writer.sync_file().await.unwrap();
        let (reader, mut total_count) =
            (Descriptor::open_file(&volumes[1], "file", O_RDONLY).await, 0);
        for (offset, expected) in list_requests() {
            let read = volumes[1].read_pages(reader.handle, offset, expected.len() as u32, CALLER);
            let (count, bytes) = count_round_trips(read).await;
            assert!(bytes.unwrap() == expected, "the pages at offset {offset} differ");
            total_count += count;
            if offset == 0 {
                writer.write_bytes(6 << 20, vec![7; 100]).await.unwrap();
                writer.sync_file().await.unwrap();
            }
        }
        // A simulated connection carries 256 KiB in a round trip, so the data alone needs 11.
        assert!(total_count <= 16, "64 page reads took {total_count} round trips");
        assert_eq!(reader.read_bytes(6 << 20, 100).await, vec![7; 100]);
    });
}

#[test]
fn each_seek_of_a_scan_takes_one_round_trip_and_sees_new_data() {
    run_simulation(async {
        let fixture = Fixture::start().await;
        let volumes = [fixture.start_volume().await, fixture.start_volume().await];
        let writer = Descriptor::create_file(&volumes[0], "file", O_WRONLY).await;
        // One request of a walk returns the leaves of 64 of these extents.
        let extents =
            Vec::from_iter((1..=300).map(|index| (index << 27) - 4096..(index << 27) + 4096));
        for extent in &extents {
            writer.write_bytes(extent.start, vec![1; 8192]).await.unwrap();
        }
        writer.sync_file().await.unwrap();
        let reader = Descriptor::open_file(&volumes[1], "file", O_RDONLY).await;
        let seek_extent = async |offset, whence| {
            volumes[1].seek_extent(reader.handle, offset, whence).await.map_err(|failure| failure.0)
        };
        let (count, size) = count_round_trips(async {
            let mut offset = 0;
            for extent in &extents {
                assert_eq!(seek_extent(offset, Whence::Data).await, Ok(extent.start));
                assert_eq!(seek_extent(extent.start, Whence::Hole).await, Ok(extent.end));
                offset = extent.end;
            }
            offset
        })
        .await;
        assert!(count <= 650, "600 seeks took {count} round trips");
        assert_eq!(seek_extent(size, Whence::Data).await, Err(fuser::Errno::ENXIO));
        for offset in [size - (1 << 20), size + 4096] {
            assert_ne!(seek_extent(offset, Whence::Data).await, Ok(offset));
            writer.write_bytes(offset, vec![1; 4096]).await.unwrap();
            writer.sync_file().await.unwrap();
            assert_eq!(seek_extent(offset, Whence::Data).await, Ok(offset));
        }
    });
}

/// Linux drops an inode's pages at each `open`, `mmap` and eviction, so a copy repeats its reads.
#[test]
fn repeated_first_page_read_keeps_its_version() {
    for has_other_descriptor in [false, true] {
        run_simulation(async {
            let fixture = Fixture::start().await;
            let (remote, local) = (fixture.start_volume().await, fixture.start_volume().await);
            let writer = Descriptor::create_file(&remote, "file", O_WRONLY | libc::O_SYNC).await;
            writer.write_bytes(0, "old").await.unwrap();
            let reader = Descriptor::open_file(&local, "file", O_RDONLY).await;
            assert_eq!(local.read_pages(reader.handle, 0, 4096, CALLER).await.unwrap(), "old");
            if has_other_descriptor {
                Descriptor::open_file(&local, "file", O_RDONLY).await.release_file().await;
            }
            writer.write_bytes(0, "new").await.unwrap();
            assert_eq!(local.read_pages(reader.handle, 0, 4096, CALLER).await.unwrap(), "old");
            let new_reader = Descriptor::open_file(&local, "file", O_RDONLY).await;
            assert_eq!(local.read_pages(new_reader.handle, 0, 4096, CALLER).await.unwrap(), "new");
        });
    }
}

/// Readahead in flight delays the release of a closed descriptor for any length of time.
#[test]
fn stat_after_a_close_does_not_move_the_pages_that_another_thread_copies() {
    run_simulation(async {
        let fixture = Fixture::start().await;
        let (remote, local) = (fixture.start_volume().await, fixture.start_volume().await);
        let writer = Descriptor::create_file(&remote, "file", O_WRONLY | libc::O_SYNC).await;
        writer.write_bytes(0, vec![1; 8192]).await.unwrap();
        let number = local.look_up_entry(INodeNo::ROOT, b"file", CALLER).await.unwrap().ino;
        let (closed, copier) = (Descriptor::open_file(&local, "file", O_RDONLY).await, ThreadId(2));
        let handle = local.open_file(number, OpenFlags(O_RDONLY), copier).await.unwrap();
        assert_eq!(local.read_pages(closed.handle, 0, 4096, CALLER).await.unwrap()[0], 1);
        closed.close_file().await;
        writer.write_bytes(0, vec![2; 8192]).await.unwrap();
        tokio::time::sleep(Duration::from_secs(1)).await;
        local.get_attributes(number, None, CALLER).await.unwrap();
        assert_eq!(local.read_pages(handle, 4096, 4096, copier).await.unwrap()[0], 1);
    });
}
