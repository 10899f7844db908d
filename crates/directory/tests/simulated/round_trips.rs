//! The round trips that caches save, and the results after another client's change.

use std::time::Duration;

use bytes::Bytes;
use tokio::time::{Instant, sleep};
use truckee_client::File;
use truckee_directory::Precondition::{Absent, Any};
use truckee_directory::{Directory, Error, FileKind, Result, split_path};
use truckee_testkit::{GridOptions, Latency, run_simulation};

use crate::support::*;

const ROUND_TRIP: Duration = Duration::from_millis(20);

async fn read_file(file: File) -> Result<Bytes> {
    Ok(file.read(0, 100).await?.data)
}

async fn read_path(root: &Directory, path: &str) -> Result<Bytes> {
    let names = split_path(path.as_bytes())?;
    let (name, parent_names) = names.split_last().unwrap();
    root.follow_file((parent_names, name), read_file).await
}

async fn start_uniform_fixture() -> Fixture {
    let latency = Latency { base: ROUND_TRIP / 2, jitter: Duration::ZERO };
    Fixture::from_options(GridOptions {
        latency,
        max_disk_delay: Duration::ZERO,
        ..GridOptions::default()
    })
    .await
}

#[test]
fn read_through_a_cached_path_takes_one_round_trip_and_is_never_stale() {
    run_simulation(async {
        let fixture = start_uniform_fixture().await;
        let outer = create_directory(&fixture.root, "outer").await;
        let inner = create_directory(&outer, "inner").await;
        create_file(&inner, "old").await;
        create_file(&inner, "new").await;
        let (_client, reader) = fixture.connect_client(LONG_RETENTION).await;
        // The first reads fill the caches and open the connections.
        for _ in 0..3 {
            read_path(&reader, "outer/inner/old").await.unwrap();
        }
        let start_time = Instant::now();
        assert_eq!(read_path(&reader, "outer/inner/old").await.unwrap(), "old");
        assert!(start_time.elapsed() < 2 * ROUND_TRIP, "{:?}", start_time.elapsed());

        inner.rename_entry(b"new", &inner, b"old", Any).await.unwrap();
        assert_eq!(read_path(&reader, "outer/inner/old").await.unwrap(), "new");
        outer.rename_entry(b"inner", &outer, b"moved", Absent).await.unwrap();
        assert_error!(read_path(&reader, "outer/inner/old").await, Error::NotFound(_));
        assert_eq!(read_path(&reader, "outer/moved/old").await.unwrap(), "new");
    });
}

#[test]
fn creation_takes_three_round_trips_and_two_in_a_series() {
    run_simulation(async {
        let fixture = start_uniform_fixture().await;
        let (root, client) = (&fixture.root, fixture.root.get_directories().get_client());
        // The first creation also reads the servers' clocks.
        create_file(root, "first").await;
        let count_requests = || client.get_pool().get_traffic().request_count;
        for (index, expected_count) in [3, 3, 2, 2, 2, 2].into_iter().enumerate() {
            let (name, start_time, initial_count) =
                (index.to_string(), Instant::now(), count_requests());
            create_file(root, &name).await;
            assert_eq!(start_time.elapsed().as_millis() / ROUND_TRIP.as_millis(), expected_count);
            let request_count = count_requests() - initial_count;
            assert!(expected_count > 2 || request_count <= 40, "{request_count} requests");
        }
        for name in list_names(root).await {
            assert_eq!(read_path(root, &name).await.unwrap(), name);
        }
    });
}

#[test]
fn early_read_is_discarded_if_its_file_left_the_name_and_returned() {
    run_simulation(async {
        let fixture = start_uniform_fixture().await;
        let root = &fixture.root;
        create_file(root, "scene").await;
        let (_client, reader) = fixture.connect_client(LONG_RETENTION).await;
        read_path(&reader, "scene").await.unwrap();
        root.rename_entry(b"scene", root, b"draft", Absent).await.unwrap();
        root.rename_entry(b"draft", root, b"scene", Absent).await.unwrap();
        sleep(ROUND_TRIP).await;

        let start_time = Instant::now();
        let read_delay = |_| async move { Ok::<_, Error>(start_time.elapsed()) };
        assert!(reader.follow_entry(b"scene", read_delay).await.unwrap() >= ROUND_TRIP);
    });
}

#[test]
fn long_path_through_a_cycle_needs_no_deep_recursion() {
    run_simulation(async {
        let fixture = Fixture::start(0).await;
        let link = build_link(fixture.root.get_capability(), FileKind::Directory);
        fixture.root.insert_entry(b"a", &link, Absent).await.unwrap();
        create_file(&fixture.root, "file").await;
        let path = "a/".repeat(5000) + "file";
        assert_eq!(read_path(&fixture.root, &path).await.unwrap(), "file");
    });
}

#[test]
fn changes_take_the_documented_round_trips() {
    run_simulation(async {
        let fixture = start_uniform_fixture().await;
        let (root, other) = (&fixture.root, create_directory(&fixture.root, "other").await);
        create_directory(root, "empty").await;
        for name in ["a", "b", "c"] {
            create_file(root, name).await;
        }
        let (mut counts, mut start_time) = (Vec::new(), Instant::now());
        let mut record_count = || {
            counts.push(start_time.elapsed().as_millis() / ROUND_TRIP.as_millis());
            start_time = Instant::now();
        };
        root.remove_file(b"c", Any).await.unwrap();
        record_count();
        root.rename_entry(b"a", root, b"c", Any).await.unwrap();
        record_count();
        root.rename_entry(b"c", root, b"b", Any).await.unwrap();
        record_count();
        root.rename_entry(b"b", &other, b"b", Any).await.unwrap();
        record_count();
        root.remove_directory(b"empty").await.unwrap();
        record_count();
        // The move includes 1 that adds its destination to the root's schedule.
        assert_eq!(counts, [1, 2, 8, 9, 9]);
    });
}

#[test]
fn transaction_recalls_cache_leases_without_a_further_round_trip() {
    let measure_rename = |is_cached| {
        run_simulation(async {
            let fixture = start_uniform_fixture().await;
            let (_renamer, root) = fixture.connect_client(LONG_RETENTION).await;
            let other = create_directory(&root, "other").await;
            // The first removal also adds its directory to the root's schedule.
            create_file(&other, "old").await;
            other.remove_file(b"old", Any).await.unwrap();
            create_file(&root, "new").await;
            create_file(&other, "old").await;
            let (_client, reader) = fixture.connect_client(LONG_RETENTION).await;
            let reader_other = open_path(&reader, "other").await;
            let file =
                reader.open_file(&reader_other.get_entry(b"old").await.unwrap()).await.unwrap();
            sleep(Duration::from_secs(10)).await;
            for file in
                [reader.get_file(), reader_other.get_file(), &file].iter().filter(|_| is_cached)
            {
                file.to_cached().get_status().await.unwrap();
                assert!(file.get_cached_view().is_some());
            }
            let start_time = Instant::now();
            root.rename_entry(b"new", &other, b"old", Any).await.unwrap();
            let round_trip_count = start_time.elapsed().as_millis() / ROUND_TRIP.as_millis();
            assert!(reader.to_cached().find_entry(b"new").await.unwrap().is_none());
            round_trip_count
        })
    };
    assert_eq!(measure_rename(true), measure_rename(false));
}
