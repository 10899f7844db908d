//! Purges of removed trees that are leased or large.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::timeout;
use truckee_client::{Error as ClientError, File, LeaseMode};
use truckee_directory::Precondition::Any;
use truckee_directory::{Directory, Error};
use truckee_testkit::run_simulation;

use crate::support::*;

#[test]
fn tree_with_a_leased_file_stays_restorable() {
    for (mode, is_in_inner_trash) in [(LeaseMode::Exclusive, false), (LeaseMode::Shared, true)] {
        run_simulation(async {
            let fixture = Fixture::start(0).await;
            let (_client, other_root) = fixture.connect_client(LONG_RETENTION).await;
            let tree = create_directory(&other_root, "tree").await;
            let inner = create_directory(&tree, "inner").await;
            let files = [create_file(&tree, "a").await, create_file(&inner, "disk").await];
            let lease = files[1].acquire_lease(mode).await.unwrap();
            if is_in_inner_trash {
                inner.remove_file(b"disk", Any).await.unwrap();
            }
            let root = &fixture.root;
            root.remove_tree(b"tree", Any).await.unwrap();
            let error = root.purge_expired_trash().await.first_error;
            assert!(matches!(error, Some(Error::Client(ClientError::Leased { .. }))), "{error:?}");
            root.restore_entry(root.list_trash().await.unwrap()[0].id, b"tree").await.unwrap();
            assert!(!is_deleted(&files[0]).await && !is_deleted(&files[1]).await);

            lease.release().await;
            root.remove_tree(b"tree", Any).await.unwrap();
            purge_trash(root).await;
            assert!(is_deleted(&files[0]).await && is_deleted(&files[1]).await);
        });
    }
}

async fn create_files(directory: &Directory, file_count: usize) -> Vec<File> {
    let names: Vec<_> = (0..file_count).map(|index| format!("frame-{index:04}")).collect();
    join_all(names.iter().map(|name| create_file(directory, name))).await
}

/// Purges for 3 s on a new client that is 50 ms away, as a command does.
async fn run_short_purge(fixture: &Fixture) {
    let (client, root) = fixture.connect_client(Duration::ZERO).await;
    let network = fixture.grid.get_network();
    network.set_extra_delay(client.process.get_node(), Duration::from_millis(25));
    let _ = timeout(Duration::from_secs(3), root.purge_expired_trash()).await;
}

#[test]
fn short_purges_free_a_tree_that_none_of_them_can_visit() {
    run_simulation(async {
        let fixture = Fixture::start(0).await;
        let tree = create_directory(&fixture.root, "tree").await;
        let mut files = create_files(&create_directory(&tree, "wide").await, 1000).await;
        for index in 0..30 {
            let directory = create_directory(&tree, &format!("shot-{index}")).await;
            files.extend([create_file(&directory, "frame").await, directory.get_file().clone()]);
        }
        fixture.root.remove_tree(b"tree", Any).await.unwrap();
        let mut purge_count = 0;
        while !fixture.root.list_trash().await.unwrap().is_empty() {
            assert!(purge_count < 80, "the purge does not advance");
            run_short_purge(&fixture).await;
            purge_count += 1;
        }
        assert!(purge_count > 2, "purge_count={purge_count}");
        for file in files.iter().chain([tree.get_file()]) {
            assert!(is_deleted(file).await);
        }
    });
}

#[test]
fn large_tree_does_not_delay_the_trash_of_another_directory() {
    run_simulation(async {
        let fixture = Fixture::start(0).await;
        let (shots, notes) = (
            create_directory(&fixture.root, "shots").await,
            create_directory(&fixture.root, "notes").await,
        );
        create_files(&create_directory(&shots, "frames").await, 600).await;
        let note = create_file(&notes, "note").await;
        shots.remove_tree(b"frames", Any).await.unwrap();
        notes.remove_file(b"note", Any).await.unwrap();
        run_short_purge(&fixture).await;
        assert_eq!(shots.list_trash().await.unwrap().len(), 1);
        assert!(is_deleted(&note).await);
    });
}

#[test]
fn check_that_a_lease_has_stopped_starts_again() {
    run_simulation(async {
        let fixture = Fixture::start(0).await;
        let files = create_files(&create_directory(&fixture.root, "tree").await, 400).await;
        let last_lease = files[399].acquire_lease(LeaseMode::Exclusive).await.unwrap();
        fixture.root.remove_tree(b"tree", Any).await.unwrap();
        for _ in 0..5 {
            run_short_purge(&fixture).await;
        }
        let _first_lease = files[0].acquire_lease(LeaseMode::Exclusive).await.unwrap();
        last_lease.release().await;
        for _ in 0..5 {
            run_short_purge(&fixture).await;
        }
        assert_eq!(fixture.root.list_restorable_entries().await.unwrap().len(), 1);
    });
}
