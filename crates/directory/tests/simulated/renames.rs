//! What a rename checks of its source.

use std::collections::BTreeSet;
use std::time::Duration;

use tokio::time::sleep;
use truckee_client::{Error as ClientError, LeaseMode};
use truckee_directory::Precondition::{Absent, Any};
use truckee_directory::{Attributes, BulkOperation, Error, FileKind, find_rename_id};
use truckee_protocol::ServerState;
use truckee_testkit::run_simulation;

use crate::support::*;

#[test]
fn rename_waits_for_an_exclusive_lease_on_either_file() {
    run_simulation(async {
        for leased_index in [0, 1] {
            let fixture = Fixture::start(0).await;
            let (_client, root) = fixture.connect_client(LONG_RETENTION).await;
            let files =
                [create_file(&fixture.root, "a").await, create_file(&fixture.root, "b").await];
            let lease = files[leased_index].acquire_lease(LeaseMode::Exclusive).await.unwrap();
            let result = root.rename_entry(b"a", &root, b"b", Any).await;
            assert_error!(result, Error::Client(ClientError::Leased { .. }));
            let release_lease = async {
                sleep(Duration::from_secs(4)).await;
                assert_eq!(list_names(&fixture.root).await, ["a", "b"]);
                lease.release().await;
            };
            tokio::join!(root.rename_entry(b"a", &root, b"b", Any), release_lease).0.unwrap();
            assert_eq!(list_names(&root).await, ["b"]);
        }
    });
}

#[test]
fn conditional_rename_fails_or_the_racing_lease_holder_learns_of_it() {
    run_simulation(async {
        let (fixture, mut outcomes) = (Fixture::start(0).await, BTreeSet::new());
        let (_client, root) = fixture.connect_client(LONG_RETENTION).await;
        for delay_ms in 0..60 {
            let (name, backup_name) = (format!("scene-{delay_ms}"), format!("backup-{delay_ms}"));
            let file = create_file(&fixture.root, &name).await;
            let contents = (get_file_id(&file), file.get_status().await.unwrap().content_id);
            let source = (name.as_bytes(), Some(contents));
            let save_in_place = async {
                sleep(Duration::from_millis(delay_ms)).await;
                let lease = file.acquire_lease(LeaseMode::Exclusive).await.unwrap();
                let is_named = find_rename_id(lease.get_status()).is_none()
                    || fixture.root.find_settled_entry(source.0).await.unwrap().is_some();
                is_named && file.write(0, "saved").await.is_ok()
            };
            let rename = root.rename_entry_if(source, &root, backup_name.as_bytes(), Any);
            let (result, is_saved) = tokio::join!(rename, save_in_place);
            match result {
                Ok(()) => assert!(!is_saved, "both succeeded at delay_ms={delay_ms}"),
                Err(error) => {
                    assert!(is_saved && matches!(error, Error::EntryChanged(_)), "{error}")
                }
            }
            outcomes.insert(is_saved);
        }
        assert_both_outcomes(outcomes);
    });
}

#[test]
fn rename_onto_a_link_to_the_same_file_moves_the_entry() {
    run_simulation(async {
        let fixture = Fixture::start(0).await;
        let root = &fixture.root;
        let archive = create_directory(root, "archive").await;
        let file = create_file(root, "scene").await;
        let directory = create_directory(root, "shots").await;
        for (name, file, kind) in [
            (b"scene", &file, FileKind::File),
            (b"shots", directory.get_file(), FileKind::Directory),
        ] {
            let link = build_link(file.get_capability(), kind);
            archive.insert_entry(name, &link, Absent).await.unwrap();
            archive.insert_entry(b"second", &link, Absent).await.unwrap();
            archive.rename_entry(b"second", &archive, name, Any).await.unwrap();
            let result = root.rename_entry(name, &archive, name, Absent).await;
            assert_error!(result, Error::AlreadyExists(_));
            root.rename_entry(name, &archive, name, Any).await.unwrap();
            assert!(archive.get_entry(name).await.unwrap().is_owner);
            archive.rename_entry(name, &archive, name, Any).await.unwrap();
            purge_trash(root).await;
            assert!(!is_deleted(file).await);
        }
        assert_eq!(list_names(root).await, ["archive"]);
        assert_eq!(list_names(&archive).await, ["scene", "shots"]);
    });
}

#[test]
fn transactions_continue_while_a_server_of_a_minimal_grid_drains() {
    run_simulation(async {
        let Fixture { grid, root } = &Fixture::start(0).await;
        let destination = create_directory(root, "destination").await;
        create_file(root, "scene").await;
        let roster = grid.update_roster(|roster| roster.servers[0].state = ServerState::Draining);
        let pool = root.get_directories().get_client().get_pool();
        pool.get_roster_cell().offer_roster(roster).unwrap();
        root.rename_entry(b"scene", &destination, b"scene", Any).await.unwrap();
        root.remove_tree(b"destination", Any).await.unwrap();
    });
}

#[test]
fn scratch_subdirectory_cannot_move_into_an_ordinary_directory() {
    run_simulation(async {
        let fixture = Fixture::start(0).await;
        let root = &fixture.root;
        let attributes = Attributes::new(FileKind::Directory);
        let attributes = Attributes { is_scratch_directory: true, ..attributes };
        let (_, cache) = root.create_directory(b"cache", attributes).await.unwrap();
        let (shots, take) =
            (create_directory(root, "shots").await, create_directory(&cache, "take").await);
        create_directory(&take, "frames").await;
        assert_error!(cache.rename_entry(b"take", root, b"take", Any).await, Error::ScratchFile(_));
        take.rename_entry(b"frames", &cache, b"frames", Any).await.unwrap();
        // An ordinary directory moves in and out, and the top scratch directory moves anywhere.
        root.rename_entry(b"shots", &cache, b"shots", Any).await.unwrap();
        cache.rename_entry(b"shots", root, b"shots", Any).await.unwrap();
        root.rename_entry(b"cache", &shots, b"cache", Any).await.unwrap();

        let restore = root.get_directories().to_bulk(BulkOperation::Mirror);
        let root = restore.open_root(root.get_capability()).await.unwrap();
        let cache = open_path(&root, "shots/cache").await;
        cache.rename_entry(b"take", &root, b"take", Any).await.unwrap();
    });
}
