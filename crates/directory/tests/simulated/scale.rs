//! The cost of operations in a large directory.

use futures::{StreamExt, TryStreamExt, stream};
use truckee_directory::FileKind;
use truckee_directory::Precondition::{Absent, Any};
use truckee_testkit::run_simulation;

use crate::support::*;

const ENTRY_COUNT: usize = 100_000;
/// One segment as three and as ten records, with an allowance for proofs and signed roots.
const SEGMENT_READ_BYTES: u64 = 8 << 10;
const SEGMENT_WRITE_BYTES: u64 = 16 << 10;

/// The signed messages of one write to ten servers, and of a writer's first promise.
const WRITE_OVERHEAD_BYTES: u64 = 20 << 10;

fn build_name(index: usize) -> String {
    format!("shot-010-frame-{index:06}.exr")
}

#[test]
fn a_lookup_or_change_among_100_000_entries_touches_a_few_segments() {
    run_simulation(async {
        let fixture = Fixture::start(0).await;
        let root = &fixture.root;
        let link =
            &build_link(create_file(root, "original").await.get_capability(), FileKind::File);
        let insert_entry = async |index| {
            root.insert_entry(build_name(index).as_bytes(), link, Absent).await.map(drop)
        };
        stream::iter(0..ENTRY_COUNT)
            .map(insert_entry)
            .buffer_unordered(512)
            .try_collect::<()>()
            .await
            .unwrap();
        let status = root.get_file().get_status().await.unwrap();
        assert!(status.version.0 < 1000, "the changes took {} versions", status.version);

        let (client, cold_root) = fixture.connect_client(LONG_RETENTION).await;
        // A status query opens the connections, and caches no page.
        cold_root.get_file().get_status().await.unwrap();
        let get_traffic = || fixture.grid.get_network().get_traffic(client.process.get_node());
        let start = get_traffic();
        cold_root.get_entry(build_name(54_321).as_bytes()).await.unwrap();
        let lookup_bytes = get_traffic().received_bytes - start.received_bytes;
        println!("a lookup received {lookup_bytes} bytes");
        assert!(lookup_bytes < 3 * SEGMENT_READ_BYTES);
        // A removal also writes to the leaf of the trash, and confirms that entry with a second write.
        for (operation, leaf_count) in [("insertion", 1), ("removal", 3)] {
            let start = get_traffic();
            if operation == "insertion" {
                cold_root.insert_entry(b"new", link, Absent).await.unwrap();
            } else {
                cold_root.remove_file(build_name(777).as_bytes(), Any).await.unwrap();
            }
            let end = get_traffic();
            let (sent_bytes, received_bytes) =
                (end.sent_bytes - start.sent_bytes, end.received_bytes - start.received_bytes);
            println!("the {operation} sent {sent_bytes} bytes and received {received_bytes}");
            assert!(sent_bytes < leaf_count * SEGMENT_WRITE_BYTES + WRITE_OVERHEAD_BYTES);
            assert!(received_bytes < 2 * SEGMENT_READ_BYTES + WRITE_OVERHEAD_BYTES);
        }

        let expected = (0..ENTRY_COUNT).filter(|index| *index != 777).map(build_name);
        assert!(list_names(&cold_root).await.into_iter().skip(2).eq(expected));
    });
}

#[test]
fn handle_of_a_deep_directory_is_dropped_without_recursion() {
    run_simulation(async {
        let fixture = Fixture::start(0).await;
        // Its handle cache is dropped with the last handle.
        let (_client, mut directory) = fixture.connect_client(LONG_RETENTION).await;
        for _ in 0..1000 {
            directory = create_directory(&directory, "child").await;
        }
        // The creations' background tasks hold handles too.
        tokio::time::sleep(std::time::Duration::from_secs(60)).await;
        let thread = std::thread::Builder::new().stack_size(32 << 10);
        assert!(thread.spawn(move || drop(directory)).unwrap().join().is_ok());
    });
}
