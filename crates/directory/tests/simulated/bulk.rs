//! What a bulk command may displace, and what a displaced file still accepts.

use std::collections::BTreeSet;
use std::time::Duration;

use tokio::time::sleep;
use truckee_client::{Edit, Error as ClientError, LeaseMode};
use truckee_directory::Precondition::{Absent, Any};
use truckee_directory::{BulkOperation, Directory, Error};
use truckee_testkit::run_simulation;

use crate::support::*;

async fn open_bulk_root(root: &Directory, operation: BulkOperation) -> Directory {
    root.get_directories().to_bulk(operation).open_root(root.get_capability()).await.unwrap()
}

#[test]
fn removal_fails_or_the_racing_lock_is_refused() {
    run_simulation(async {
        let (fixture, mut outcomes) = (Fixture::start(0).await, BTreeSet::new());
        let (_client, root) = fixture.connect_client(LONG_RETENTION).await;
        let root = open_bulk_root(&root, BulkOperation::Mirror).await;
        for delay_ms in (0..60).step_by(2).chain([1000]) {
            let name = format!("db{delay_ms}");
            let file = create_file(&fixture.root, &name).await;
            let lock_file = async {
                sleep(Duration::from_millis(delay_ms)).await;
                let lease = file.acquire_lease(LeaseMode::Shared).await.unwrap();
                let directories = fixture.root.get_directories();
                directories.check_lockable(&file, lease.get_status()).await.map(|()| lease)
            };
            let (result, lock) = tokio::join!(root.remove_file(name.as_bytes(), Any), lock_file);
            assert_ne!(result.is_ok(), lock.is_ok(), "delay_ms={delay_ms}");
            outcomes.insert(result.is_ok());
        }
        assert_both_outcomes(outcomes);
    });
}

#[test]
fn only_a_recoded_file_refuses_reads_until_it_is_restored() {
    run_simulation(async {
        let fixture = Fixture::start(0).await;
        let (root, directories) = (&fixture.root, fixture.root.get_directories());
        for operation in [None, Some(BulkOperation::Mirror), Some(BulkOperation::Recode)] {
            let name = format!("{operation:?}");
            let file = create_file(root, &name).await;
            create_file(root, "copy").await;
            let parent = match operation {
                Some(operation) => open_bulk_root(root, operation).await,
                None => root.clone(),
            };
            parent.rename_entry(b"copy", &parent, name.as_bytes(), Any).await.unwrap();
            let is_refused = |result: Result<(), ClientError>| match result {
                Err(ClientError::Replaced) => true,
                result => result.map(|()| false).unwrap(),
            };
            let is_recoded = operation == Some(BulkOperation::Recode);
            assert_eq!(is_refused(file.read(0, 1).await.map(drop)), is_recoded);
            assert_eq!(is_refused(file.pin_latest().await.map(drop)), is_recoded);
            file.to_recode_exempt().read(0, 1).await.unwrap();
            let result = directories.commit_attribute_edit(&file, Edit::new()).await;
            assert_eq!(is_refused(result.map(drop)), operation.is_some());

            let trashed = root.find_restorable_entry(name.as_bytes(), None).await.unwrap().unwrap();
            root.restore_entry(trashed.id, format!("restored{name}").as_bytes()).await.unwrap();
            file.read(0, 1).await.unwrap();
        }
    });
}

#[test]
fn rename_of_a_listed_entry_moves_no_other_file() {
    run_simulation(async {
        let fixture = Fixture::start(0).await;
        let root = &fixture.root;
        create_file(root, "scene").await;
        let listed = root.get_entry(b"scene").await.unwrap();
        create_file(root, "saved").await;
        root.rename_entry(b"saved", root, b"scene", Any).await.unwrap();
        let result = root.rename_listed_entry(&listed, root, b"moved", Absent).await;
        assert_error!(result, Error::EntryChanged(_));
        assert_eq!(list_names(root).await, ["scene"]);
    });
}

#[test]
#[should_panic(expected = "the write went to the trash")]
fn file_of_a_removed_directory_refuses_writes() {
    run_simulation(async {
        let fixture = Fixture::start(0).await;
        let file = create_file(&create_directory(&fixture.root, "shot").await, "scene").await;
        let root = open_bulk_root(&fixture.root, BulkOperation::Mirror).await;
        root.remove_tree(b"shot", Any).await.unwrap();
        let edit = Edit::new().write(0, "saved");
        let result = fixture.root.get_directories().commit_edit(&file, edit).await;
        assert!(result.is_err(), "the write went to the trash");
    });
}
