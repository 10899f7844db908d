//! Removing files from a grid that takes no more data.

use std::time::Duration;

use tokio::time::{sleep, timeout};
use truckee_client::Error as ClientError;
use truckee_directory::Precondition::Any;
use truckee_directory::{Attributes, BulkOperation, Error};
use truckee_testkit::{GridOptions, run_simulation};

use crate::bulk::open_bulk_root;
use crate::support::*;

const MIB: u64 = 1 << 20;

/// `lost_bytes` of each disk go to another program once the grid is full.
async fn fill_and_empty_grid(lost_bytes: u64) {
    let options = GridOptions { server: Default::default(), ..GridOptions::default() };
    let capacity_bytes =
        options.server.store.log_bytes + options.server.store.headroom_bytes + 12 * MIB;
    let Fixture { grid, root } = &Fixture::from_options(options).await;
    let set_capacity = |bytes| (0..10).for_each(|server| grid.get_disk(server).set_capacity(bytes));
    set_capacity(capacity_bytes);
    let client = root.get_directories().get_client();
    let tree = create_directory(root, "tree").await;
    create_directory(root, "empty").await;
    create_file(root, "removed").await;
    create_file(root, "deleted").await;
    let large = create_file(&tree, "large").await;
    sleep(Duration::from_secs(40)).await;
    let (_, initial_free_bytes) = client.measure_capacity().await;
    let mut size = 0;
    for _ in 0..3 {
        sleep(Duration::from_secs(40)).await;
        while large.write(size, vec![1; 1 << 18]).await.is_ok() {
            size += 1 << 18;
        }
        assert_eq!(client.measure_capacity().await.1, 0);
    }
    // The code expands data about 3.75 times.
    assert!((3 * size..4 * size).contains(&initial_free_bytes), "{size} of {initial_free_bytes}");
    set_capacity(capacity_bytes - lost_bytes);
    let result = root.create_file(b"new", Attributes::default(), "new").await;
    assert_error!(result, Error::Client(ClientError::DiskFull { .. }));

    // A rename frees nothing, so it must not use up the reserve.
    let result = root.rename_entry(b"removed", &tree, b"moved", Any).await;
    assert_error!(result, Error::Client(ClientError::DiskFull { .. }));

    root.remove_file(b"removed", Any).await.unwrap();
    root.remove_directory(b"empty").await.unwrap();
    root.delete_entry(&root.get_entry(b"deleted").await.unwrap()).await.unwrap();
    root.remove_tree(b"tree", Any).await.unwrap();
    root.purge_expired_trash().await;
    assert!(root.list_trash().await.unwrap().is_empty());
    sleep(Duration::from_secs(10)).await;
    assert!(grid.get_store_usage(0).record_bytes < MIB / 4);
    set_capacity(capacity_bytes);
    assert!(client.measure_capacity().await.1 > initial_free_bytes / 2);
    create_file(root, "new").await;
}

#[test]
fn entries_can_be_removed_and_purged_on_a_full_grid() {
    run_simulation(fill_and_empty_grid(0));
}

#[test]
fn entries_can_be_removed_and_purged_without_a_reserve() {
    run_simulation(fill_and_empty_grid(20 * MIB));
}

/// Returns a full grid with two files and 400 empty directories, and the directories' names.
async fn fill_grid_with_directories() -> (Fixture, Vec<String>) {
    let mut options = GridOptions::default();
    options.server.store.headroom_bytes = 4 * MIB;
    let fixture = Fixture::from_options(options).await;
    let Fixture { grid, root } = &fixture;
    let names: Vec<_> = (0..400).map(|index| format!("directory-{index}")).collect();
    for name in &names {
        create_directory(root, name).await;
    }
    create_file(root, "removed").await;
    create_file(root, "large").await.write(0, vec![1; 12 << 20]).await.unwrap();
    sleep(Duration::from_secs(60)).await;
    for disk in (0..10).map(|server| grid.get_disk(server)) {
        disk.set_capacity(disk.get_allocated_bytes() + MIB);
    }
    (fixture, names)
}

#[test]
fn files_can_be_deleted_after_removals_of_directories_have_run_out_of_space() {
    run_simulation(async {
        let (Fixture { root, .. }, names) = &fill_grid_with_directories().await;
        let mut names = names.iter();
        // A checkpoint can free the space for a few more.
        for _ in 0..3 {
            let result = loop {
                let name = names.next().expect("the reserve has run out");
                if let result @ Err(_) = root.remove_directory(name.as_bytes()).await {
                    break result;
                }
            };
            assert_error!(result, Error::Client(ClientError::DiskFull { .. }));
            sleep(Duration::from_secs(60)).await;
        }
        root.remove_file(b"removed", Any).await.unwrap();
        root.delete_entry(&root.get_entry(b"large").await.unwrap()).await.unwrap();
        sleep(Duration::from_secs(60)).await;
        root.remove_directory(names.next().unwrap().as_bytes()).await.unwrap();
    });
}

#[test]
fn files_can_be_removed_and_purged_after_another_program_has_filled_the_disks() {
    run_simulation(async {
        let options = GridOptions { server: Default::default(), ..GridOptions::default() };
        let Fixture { grid, root } = &Fixture::from_options(options).await;
        create_file(root, "file").await;
        create_file(root, "large").await.write(0, vec![1; 12 << 20]).await.unwrap();
        sleep(Duration::from_secs(60)).await;
        for disk in (0..10).map(|server| grid.get_disk(server)) {
            disk.set_capacity(disk.get_allocated_bytes());
        }
        sleep(Duration::from_secs(60)).await;
        root.remove_file(b"file", Any).await.unwrap();
        sleep(Duration::from_secs(60)).await;
        root.delete_entry(&root.get_entry(b"large").await.unwrap()).await.unwrap();
    });
}

#[test]
fn bulk_removal_of_a_large_tree_takes_no_marks_from_the_reserve() {
    run_simulation(async {
        let Fixture { grid, root } = &Fixture::start(0).await;
        let (tree, mut files) = (create_directory(root, "tree").await, Vec::new());
        for index in 0..300 {
            let file = create_file(&tree, &index.to_string()).await;
            files.push((file.get_status().await.unwrap().version, file));
        }
        create_file(root, "large").await.write(0, vec![1; 12 << 20]).await.unwrap();
        sleep(Duration::from_secs(60)).await;
        for disk in (0..10).map(|server| grid.get_disk(server)) {
            disk.set_capacity(disk.get_allocated_bytes() + MIB);
        }
        sleep(Duration::from_secs(60)).await;
        let result =
            open_bulk_root(root, BulkOperation::Mirror).await.remove_tree(b"tree", Any).await;
        for (version, file) in files {
            assert_eq!(file.get_status().await.unwrap().version, version, "the file has a mark");
        }
        let message = result.unwrap_err().to_string();
        assert!(message.contains("no space"), "{message}");
        root.remove_tree(b"tree", Any).await.unwrap();
        root.delete_entry(&root.get_entry(b"large").await.unwrap()).await.unwrap();
    });
}

/// The marks need 1.2 MiB of each of ten servers, and a sixth of that of each of 60.
#[test]
fn bulk_removal_of_a_large_directory_counts_the_space_of_all_servers() {
    run_simulation(async {
        let options = GridOptions { server_count: 60, ..GridOptions::default() };
        let Fixture { grid, root } = &Fixture::from_options(options).await;
        let tree = create_directory(root, "tree").await;
        for index in 0..600 {
            create_file(&tree, &index.to_string()).await;
        }
        sleep(Duration::from_secs(60)).await;
        for disk in grid.list_servers().into_iter().map(|server| grid.get_disk(server)) {
            // A sixteenth of the capacity is the reserve.
            disk.set_capacity((disk.get_allocated_bytes() + 3 * MIB / 2) * 16 / 15);
        }
        sleep(Duration::from_secs(60)).await;
        open_bulk_root(root, BulkOperation::Mirror).await.remove_tree(b"tree", Any).await.unwrap();
    });
}

/// Fills eight disks before each of `removal_count` removals. Returns the index of the first that fails,
/// after it has checked that failure.
async fn remove_files_between_fills(removal_count: usize) -> Option<usize> {
    let options = GridOptions { server: Default::default(), ..GridOptions::default() };
    let Fixture { grid, root } = &Fixture::from_options(options).await;
    let names: Vec<_> = (0..removal_count).map(|index| format!("file-{index}")).collect();
    for name in &names {
        create_file(root, name).await;
    }
    for (index, name) in names.iter().enumerate() {
        sleep(Duration::from_secs(60)).await;
        for disk in (0..8).map(|server| grid.get_disk(server)) {
            disk.set_capacity(disk.get_allocated_bytes());
        }
        let removal = timeout(Duration::from_secs(30), root.remove_file(name.as_bytes(), Any));
        let result = removal.await.expect("the removal did not return within 30 s");
        if result.is_err() {
            assert_error!(result, Error::Client(ClientError::DiskFull { .. }));
            root.get_entry(name.as_bytes()).await.unwrap();
            return Some(index);
        }
    }
    None
}

#[test]
fn removal_reports_disks_that_another_program_has_filled() {
    run_simulation(async {
        let index = remove_files_between_fills(20).await.expect("the reserve has run out");
        assert!(index >= 8, "removal {index} has failed");
    });
}

#[test]
#[should_panic(expected = "repeated fills have taken the space for removal Some(8)")]
fn files_can_be_removed_while_another_program_keeps_filling_the_disks() {
    run_simulation(async {
        let index = remove_files_between_fills(20).await;
        assert!(index.is_none(), "repeated fills have taken the space for removal {index:?}");
    });
}

#[test]
#[should_panic(expected = "no space for the decision record")]
fn any_number_of_directories_can_be_removed_from_a_full_grid() {
    run_simulation(async {
        let (Fixture { root, .. }, names) = &fill_grid_with_directories().await;
        for (index, name) in names.iter().enumerate() {
            if root.remove_directory(name.as_bytes()).await.is_err() {
                // A purge and a checkpoint free what the earlier removals have left.
                root.purge_expired_trash().await;
                sleep(Duration::from_secs(60)).await;
                let result = root.remove_directory(name.as_bytes()).await;
                let is_full = matches!(result, Err(Error::Client(ClientError::DiskFull { .. })));
                assert!(!is_full, "no space for the decision record of directory {index}");
                result.unwrap();
            }
        }
    });
}

#[test]
fn bulk_command_can_remove_and_restore_a_tree_on_a_full_grid() {
    run_simulation(async {
        let options = GridOptions { server: Default::default(), ..GridOptions::default() };
        let store = &options.server.store;
        let capacity_bytes = store.log_bytes + store.headroom_bytes + 12 * MIB;
        let Fixture { grid, root } = &Fixture::from_options(options).await;
        (0..10).for_each(|server| grid.get_disk(server).set_capacity(capacity_bytes));
        let tree = create_directory(root, "tree").await;
        for index in 0..50 {
            create_file(&tree, &index.to_string()).await;
        }
        let large = create_file(&tree, "large").await;
        for _ in 0..3 {
            sleep(Duration::from_secs(40)).await;
            while large.append(vec![1; 1 << 18]).await.is_ok() {}
        }
        assert_eq!(root.get_directories().get_client().measure_capacity().await.1, 0);
        let root = open_bulk_root(root, BulkOperation::Mirror).await;
        root.remove_tree(b"tree", Any).await.unwrap();
        root.restore_entry(root.list_trash().await.unwrap()[0].id, b"tree").await.unwrap();
    });
}
