//! Expected failures of tree removals. `journal/bugs` has a file for each.

use std::time::Duration;

use tokio::time::timeout;
use truckee_client::{Edit, Error as ClientError};
use truckee_directory::BulkOperation;
use truckee_directory::Precondition::Any;
use truckee_testkit::run_simulation;

use crate::bulk::open_bulk_root;
use crate::support::*;

/// Bug 307. The first removal is not polled from `delay_ms` until the second one has ended.
#[test]
#[should_panic(expected = "the restored file refuses writes")]
fn file_is_writable_after_overlapping_tree_removals_and_a_restore() {
    run_simulation(async {
        let fixture = Fixture::start(0).await;
        let (_first_client, first_root) = fixture.connect_client(LONG_RETENTION).await;
        let (_second_client, second_root) = fixture.connect_client(LONG_RETENTION).await;
        let first_root = open_bulk_root(&first_root, BulkOperation::Mirror).await;
        let second_root = open_bulk_root(&second_root, BulkOperation::Mirror).await;
        for delay_ms in 0.. {
            let (root, name) = (&fixture.root, format!("shot{delay_ms}"));
            let file = create_file(&create_directory(root, &name).await, "scene").await;
            let name = name.as_bytes();
            let mut first_removal = Box::pin(first_root.remove_tree(name, Any));
            if timeout(Duration::from_millis(delay_ms), &mut first_removal).await.is_ok() {
                break;
            }
            let second_result = second_root.remove_tree(name, Any).await;
            assert_ne!(first_removal.await.is_ok(), second_result.is_ok(), "delay_ms={delay_ms}");

            let trashed = root.find_restorable_entry(name, None).await.unwrap().unwrap();
            root.restore_entry(trashed.id, name).await.unwrap();
            let edit = Edit::new().write(0, "saved").retry_on_conflict();
            let result = root.get_directories().commit_edit(&file, edit).await;
            assert!(
                !matches!(result, Err(ClientError::Replaced)),
                "the restored file refuses writes: delay_ms={delay_ms}"
            );
            result.unwrap();
        }
    });
}
