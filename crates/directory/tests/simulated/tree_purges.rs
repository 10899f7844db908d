//! Purges of removed trees that are leased or large.

use std::time::Duration;

use futures::future::join_all;
use tokio::task::JoinHandle;
use tokio::time::timeout;
use truckee_client::{Edit, Error as ClientError, File, LeaseMode};
use truckee_directory::Precondition::Any;
use truckee_directory::{Attributes, Directory, Error};
use truckee_testkit::{GridOptions, SimulatedClient, WallClock, run_simulation};

use crate::faults::run_until_crash;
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

/// Writes `file` with the grid's time as its change time.
async fn write_file(fixture: &Fixture, file: &File) {
    let change_time = fixture.grid.get_wall_clock().get_time();
    let set_time = move |attributes: &mut Attributes| attributes.change_time = change_time;
    let edit = Attributes::update_in_edit(Edit::new().write(0, "work"), set_time);
    file.commit(edit.retry_on_conflict()).await.unwrap();
}

async fn advance_time(fixture: &Fixture, duration: Duration) {
    fixture.grid.get_network().suspend_machines(duration);
    fixture.grid.get_wall_clock().advance_time(duration);
    tokio::time::sleep(Duration::from_secs(1)).await;
}

/// Removes a tree, and writes its first file between two purges. Returns that file.
async fn write_after_partial_check(fixture: &Fixture) -> File {
    let (_client, root) = fixture.connect_client(LONG_RETENTION).await;
    let mut files = create_files(&create_directory(&fixture.root, "tree").await, 600).await;
    write_file(fixture, &files[0]).await;
    root.remove_tree(b"tree", Any).await.unwrap();
    advance_time(fixture, 2 * LONG_RETENTION).await;
    run_short_purge(fixture).await;
    assert_eq!(fixture.root.list_restorable_entries().await.unwrap().len(), 1);
    write_file(fixture, &files[0]).await;
    let _ = fixture.root.purge_expired_trash().await;
    files.swap_remove(0)
}

#[test]
fn resumed_purge_keeps_a_file_that_was_written_after_its_check() {
    run_simulation(async {
        let fixture = Fixture::start(0).await;
        let file = write_after_partial_check(&fixture).await;
        assert!(!is_deleted(&file).await, "the purge has deleted a recent write");
        advance_time(&fixture, 2 * LONG_RETENTION).await;
        purge_trash(&fixture.root).await;
        assert!(is_deleted(&file).await);
    });
}

#[test]
fn file_that_was_written_after_its_check_gets_its_own_trash_entry() {
    run_simulation(async {
        let fixture = Fixture::start(0).await;
        let file = write_after_partial_check(&fixture).await;
        let entries = fixture.root.list_restorable_entries().await.unwrap();
        assert!(!entries.is_empty(), "the written file cannot be restored");
        assert_eq!(entries[0].entry.name, b"tree_frame-0000");
        assert_eq!(fixture.root.list_trash().await.unwrap().len(), 1);
        fixture.root.restore_entry(entries[0].id, b"frame").await.unwrap();
        advance_time(&fixture, 2 * LONG_RETENTION).await;
        purge_trash(&fixture.root).await;
        assert_eq!(&file.read(0, 4).await.unwrap().data[..], b"work");
    });
}

/// Bug 172: the file's own trash entry needs feature level 1.
#[test]
#[should_panic(expected = "the written file cannot be restored")]
fn file_that_was_written_after_its_check_is_restorable_at_feature_level_zero() {
    run_simulation(async {
        let options = GridOptions { feature_level: 0, ..GridOptions::default() };
        let fixture = Fixture::from_options(options).await;
        let file = write_after_partial_check(&fixture).await;
        assert!(!is_deleted(&file).await, "the purge has deleted a recent write");
        let entries = fixture.root.list_restorable_entries().await.unwrap();
        assert!(!entries.is_empty(), "the written file cannot be restored");
    });
}

/// Returns the files of an expired tree, and a client whose purge has just claimed that.
async fn start_purge_until_claim(
    fixture: &Fixture,
    is_forced: bool,
) -> (Vec<File>, SimulatedClient, JoinHandle<()>) {
    let (client, root) = fixture.connect_client(LONG_RETENTION).await;
    let inner = create_directory(&create_directory(&fixture.root, "tree").await, "inner").await;
    let files = create_files(&inner, 3).await;
    for file in &files {
        write_file(fixture, file).await;
    }
    root.remove_tree(b"tree", Any).await.unwrap();
    advance_time(fixture, 2 * LONG_RETENTION).await;
    let (network, node) = (fixture.grid.get_network(), client.process.get_node());
    network.set_extra_delay(node, Duration::from_millis(25));
    let id = root.list_trash().await.unwrap()[0].id;
    let task = tokio::spawn(async move {
        match is_forced {
            true => _ = root.purge_entry(id).await,
            false => _ = root.purge_expired_entry(id).await,
        }
    });
    while !fixture.root.list_restorable_entries().await.unwrap().is_empty() {}
    (files, client, task)
}

#[test]
fn stalled_purge_deletes_no_file_that_was_split_off_and_restored() {
    for is_forced in [false, true] {
        run_simulation(async {
            let mut restored_count = 0;
            for delay_ms in (0..1200).step_by(40) {
                let fixture = Fixture::start(0).await;
                let (files, client, task) = start_purge_until_claim(&fixture, is_forced).await;
                tokio::time::sleep(Duration::from_millis(delay_ms)).await;
                let (network, node) = (fixture.grid.get_network(), client.process.get_node());
                network.set_paused(node, true);
                let Ok(lease) = files[0].acquire_lease(LeaseMode::Shared).await else { continue };
                let (_client, root) = fixture.connect_client(LONG_RETENTION).await;
                let _ = root.purge_expired_trash().await;
                lease.release().await;
                let entries = root.list_restorable_entries().await.unwrap();
                assert_eq!(entries.len(), usize::from(!is_forced), "delay_ms={delay_ms}");
                for trashed in &entries {
                    assert_eq!(trashed.entry.name, b"tree_inner_frame-0000");
                    root.restore_entry(trashed.id, b"frame").await.unwrap();
                    restored_count += 1;
                }
                network.set_paused(node, false);
                task.await.unwrap();
                purge_trash(&root).await;
                assert_eq!(is_deleted(&files[0]).await, is_forced, "delay_ms={delay_ms}");
                assert!(is_deleted(&files[1]).await && root.list_trash().await.unwrap().is_empty());
            }
            assert!(is_forced || restored_count > 3, "restored_count={restored_count}");
        });
    }
}

#[test]
fn split_that_crashes_at_any_point_leaves_one_trash_entry() {
    run_simulation(async {
        for write_count in (0..).step_by(23) {
            let fixture = Fixture::start(0).await;
            let (files, claimer, task) = start_purge_until_claim(&fixture, false).await;
            claimer.process.kill_process();
            task.abort();
            write_file(&fixture, &files[0]).await;
            let (client, root) = fixture.connect_client(LONG_RETENTION).await;
            let purge = async move { root.purge_expired_trash().await };
            let has_finished = run_until_crash(&fixture, &client, write_count, purge).await;
            purge_trash(&fixture.root).await;
            let trash = fixture.root.list_trash().await.unwrap();
            assert!(
                trash.len() == 1 && !trash[0].is_purging,
                "after {write_count} writes: {trash:?}"
            );
            assert!(!is_deleted(&files[0]).await && is_deleted(&files[1]).await);
            if has_finished {
                break;
            }
        }
    });
}

#[test]
fn file_that_is_written_and_closed_during_a_purge_stays_restorable() {
    run_simulation(async {
        for delay_ms in (0..600).step_by(25) {
            let fixture = Fixture::start(0).await;
            let (client, root) = fixture.connect_client(LONG_RETENTION).await;
            let network = fixture.grid.get_network();
            network.set_extra_delay(client.process.get_node(), Duration::from_millis(25));
            let file = create_file(&root, "scene").await;
            let hold = root.get_directories().hold_file(get_file_id(&file));
            root.remove_file(b"scene", Any).await.unwrap();
            advance_time(&fixture, 2 * LONG_RETENTION).await;
            write_file(&fixture, &file).await;
            let close_file = async {
                tokio::time::sleep(Duration::from_millis(delay_ms)).await;
                drop(hold);
            };
            tokio::join!(biased; root.purge_expired_trash(), close_file);
            let entries = root.list_restorable_entries().await.unwrap();
            assert_eq!(entries.len(), 1, "delay_ms={delay_ms}");
        }
    });
}

#[test]
fn resumed_purge_keeps_a_file_that_was_locked_after_its_check() {
    for mode in [LeaseMode::Shared, LeaseMode::Exclusive] {
        run_simulation(async {
            let fixture = Fixture::start(0).await;
            let (_client, root) = fixture.connect_client(LONG_RETENTION).await;
            let files = create_files(&create_directory(&root, "tree").await, 600).await;
            fixture.root.remove_tree(b"tree", Any).await.unwrap();
            run_short_purge(&fixture).await;
            let lease = files[0].acquire_lease(mode).await.unwrap();
            let _ = fixture.root.purge_expired_trash().await;
            assert!(!is_deleted(&files[0]).await, "the purge has deleted a locked file");
            lease.release().await;
            purge_trash(&fixture.root).await;
            assert!(is_deleted(&files[0]).await);
        });
    }
}

#[test]
fn purge_that_an_outage_interrupts_is_incomplete_only_if_it_has_claimed_the_entry() {
    run_simulation(async {
        let mut incomplete_count = 0;
        for delay_ms in (0..300).step_by(20) {
            let fixture = Fixture::start(0).await;
            let (client, root) = fixture.connect_client(LONG_RETENTION).await;
            create_files(&create_directory(&root, "tree").await, 3).await;
            root.remove_tree(b"tree", Any).await.unwrap();
            let (network, node) = (fixture.grid.get_network(), client.process.get_node());
            network.set_extra_delay(node, Duration::from_millis(10));
            let id = root.list_trash().await.unwrap()[0].id;
            let start_outage = async {
                tokio::time::sleep(Duration::from_millis(delay_ms)).await;
                network.isolate_nodes(&[node]);
            };
            if let Err(Error::Incomplete(_)) =
                tokio::join!(biased; root.purge_entry(id), start_outage).0
            {
                assert_error!(fixture.root.restore_entry(id, b"tree").await, Error::NotFound(_));
                incomplete_count += 1;
            }
        }
        assert!(incomplete_count > 0, "no outage has followed the claim");
    });
}
