//! Retention, restores and purges.

use std::time::Duration;

use truckee_client::{Edit, Error as ClientError, LeaseMode};
use truckee_directory::Precondition::{Absent, Any};
use truckee_directory::{Attributes, Directory, Error, FileKind};
use truckee_testkit::{WallClock, run_simulation};

use crate::support::*;

#[test]
fn a_purge_at_the_root_frees_expired_owned_files_and_nothing_else() {
    run_simulation(async {
        let fixture = Fixture::start(0).await;
        let root = &fixture.root;
        let (parent, shared) =
            (create_directory(root, "parent").await, create_file(root, "shared").await);
        let tree = create_directory(&parent, "tree").await;
        let inner = create_directory(&tree, "inner").await;
        let (nested, replaced) =
            (create_file(&inner, "nested").await, create_file(&parent, "replaced").await);
        let (retained, held) =
            (create_file(&parent, "retained").await, create_file(&parent, "held").await);
        let replacement = create_file(root, "replacement").await;
        for directory in [&parent, &inner] {
            directory
                .insert_entry(b"link", &build_link(shared.get_capability(), FileKind::File), Absent)
                .await
                .unwrap();
        }
        inner
            .insert_entry(b"up", &build_link(root.get_capability(), FileKind::Directory), Absent)
            .await
            .unwrap();
        parent.remove_file(b"link", Any).await.unwrap();
        parent.remove_tree(b"tree", Any).await.unwrap();
        assert_error!(inner.create_file(b"late", Attributes::default(), "").await, Error::Removed);
        root.rename_entry(b"replacement", &parent, b"replaced", Any).await.unwrap();
        let hold = root.get_directories().hold_file(held.get_capability().get_file_id());
        parent.remove_file(b"held", Any).await.unwrap();
        let (_client, other_root) = fixture.connect_client(LONG_RETENTION).await;
        open_path(&other_root, "parent").await.remove_file(b"retained", Any).await.unwrap();

        let report = root.purge_expired_trash().await;
        assert!(
            report.purged_count == 3 && matches!(report.first_error, Some(Error::InUse)),
            "{report:?}"
        );
        for file in [&nested, &replaced, tree.get_file(), inner.get_file()] {
            assert!(is_deleted(file).await);
        }
        for file in [&shared, &retained, &held, &replacement, root.get_file()] {
            assert!(!is_deleted(file).await);
        }
        drop(hold);
        // Expiry follows the system clock, and the retry is scheduled one millisecond later.
        std::thread::sleep(Duration::from_millis(2));
        assert_eq!(purge_trash(&other_root).await, 1);
        let [trashed] = &parent.list_trash().await.unwrap()[..] else {
            panic!("expected one entry")
        };
        assert!(parent.restore_entry(trashed.id, b"restored").await.unwrap().is_owner);
        assert!(!parent.purge_entry(trashed.id).await.unwrap());
        assert!(!is_deleted(&retained).await);
    });
}

#[test]
fn a_restore_that_races_with_a_purge_never_yields_a_deleted_file() {
    run_simulation(async {
        let fixture = Fixture::start(0).await;
        let (root, (_client, other_root)) =
            (&fixture.root, fixture.connect_client(Duration::ZERO).await);
        let mut outcomes = std::collections::BTreeSet::new();
        for delay_ms in 0..30 {
            let name = format!("file-{delay_ms}");
            let file = create_file(root, &name).await;
            root.remove_file(name.as_bytes(), Any).await.unwrap();
            let id = root.list_trash().await.unwrap()[0].id;
            let restore = async {
                tokio::time::sleep(Duration::from_millis(delay_ms)).await;
                root.restore_entry(id, name.as_bytes()).await.is_ok()
            };
            let (is_restored, _) = tokio::join!(biased; restore, purge_trash(&other_root));
            assert_ne!(is_restored, is_deleted(&file).await);
            outcomes.insert(is_restored);
        }
        assert_eq!(outcomes.len(), 2, "each side wins some race");
    });
}

#[test]
fn another_client_resumes_a_purge_that_crashed_at_any_point() {
    run_simulation(async {
        let fixture = Fixture::start(0).await;
        for write_count in (0..).step_by(11) {
            let tree = create_directory(&fixture.root, "tree").await;
            let inner = create_directory(&tree, "inner").await;
            let files = [create_file(&tree, "a").await, create_file(&inner, "b").await];
            inner.remove_file(b"b", Any).await.unwrap();
            fixture.root.remove_tree(b"tree", Any).await.unwrap();
            let (client, root) = fixture.connect_client(Duration::ZERO).await;
            let purge = async move { root.purge_expired_trash().await };
            let has_finished =
                crate::faults::run_until_crash(&fixture, &client, write_count, purge).await;
            purge_trash(&fixture.root).await;
            for file in files.iter().chain([tree.get_file(), inner.get_file()]) {
                assert!(is_deleted(file).await, "after {write_count} writes");
            }
            assert!(fixture.root.list_trash().await.unwrap().is_empty());
            if has_finished {
                assert!(write_count > 100);
                break;
            }
        }
    });
}

/// Follows the purge at the end of a removal's period. Only if the remover has crashed may that leave the entry
/// in `directory`, which then lasts for exactly one more period.
async fn purge_after_second_period(fixture: &Fixture, directory: &Directory, has_finished: bool) {
    let Some(trashed) = directory.list_trash().await.unwrap().pop() else { return };
    assert!(!has_finished, "a finished removal has got a second period");
    assert!(!trashed.is_unconfirmed && !trashed.is_purging, "{trashed:?}");
    for (offset, expected_count) in [(LONG_RETENTION * 19 / 10, 0), (2 * LONG_RETENTION, 1)] {
        let (_collector, root) = fixture.connect_later_client(offset).await;
        assert_eq!(purge_trash(&root).await, expected_count);
    }
}

#[test]
fn a_removal_that_crashes_at_any_point_is_purged_without_a_walk() {
    run_simulation(async {
        let mut outcomes = std::collections::BTreeSet::new();
        for write_count in (0..).step_by(7) {
            let fixture = Fixture::start(write_count).await;
            let directory = create_directory(&fixture.root, "shots").await;
            let file = create_file(&directory, "scene").await;
            let (client, root) = fixture.connect_client(LONG_RETENTION).await;
            let parent = open_path(&root, "shots").await;
            let remove = async move { parent.remove_file(b"scene", Any).await };
            let has_finished =
                crate::faults::run_until_crash(&fixture, &client, write_count, remove).await;
            // A listing can exclude a proposal that the next writer still finishes. A change decides it.
            directory
                .insert_entry(b"fence", &build_link(file.get_capability(), FileKind::File), Absent)
                .await
                .unwrap();
            let is_removed = directory.find_entry(b"scene").await.unwrap().is_none();
            let (_collector, later_root) = fixture.connect_later_client(LONG_RETENTION).await;
            let is_unconfirmed =
                directory.list_trash().await.unwrap().iter().any(|it| it.is_unconfirmed);
            assert_eq!(purge_trash(&later_root).await, usize::from(is_removed && !is_unconfirmed));
            purge_after_second_period(&fixture, &directory, has_finished).await;
            assert_eq!(is_deleted(&file).await, is_removed, "after {write_count} writes");
            assert_eq!(directory.find_entry(b"scene").await.unwrap().is_none(), is_removed);
            outcomes.insert(is_removed);
            if has_finished {
                break;
            }
        }
        assert_both_outcomes(outcomes);
    });
}

#[test]
fn restoring_a_tree_brings_back_what_was_removed_with_it_and_nothing_older() {
    run_simulation(async {
        let fixture = Fixture::start(0).await;
        let tree = create_directory(&fixture.root, "tree").await;
        let inner = create_directory(&tree, "inner").await;
        for directory in [&tree, &inner] {
            let file = create_file(directory, "current").await;
            let link = build_link(file.get_capability(), FileKind::File);
            directory.insert_entry(b"link", &link, Absent).await.unwrap();
            create_file(directory, "obsolete").await;
            directory.remove_file(b"obsolete", Any).await.unwrap();
        }
        let (_client, root) = fixture.connect_later_client(Duration::from_secs(120)).await;
        for (path, parent, name) in [("tree/inner", "tree", "inner"), ("tree", "", "tree")] {
            for file_name in ["current", "link"] {
                open_path(&root, path).await.remove_file(file_name.as_bytes(), Any).await.unwrap();
            }
            open_path(&root, parent).await.remove_directory(name.as_bytes()).await.unwrap();
        }
        root.restore_tree(root.list_trash().await.unwrap()[0].id, b"tree").await.unwrap();
        assert_eq!(list_names(&tree).await, ["current", "inner", "link"]);
        assert_eq!(list_names(&inner).await, ["current", "link"]);
    });
}

#[test]
fn a_deletion_or_purge_that_a_lease_refuses_changes_nothing() {
    run_simulation(async {
        let fixture = Fixture::start(0).await;
        let (_client, root) = fixture.connect_client(LONG_RETENTION).await;
        let file = create_file(&fixture.root, "scene").await;
        let lease = file.acquire_lease(LeaseMode::Exclusive).await.unwrap();
        let entry = root.get_entry(b"scene").await.unwrap();
        assert_error!(root.delete_entry(&entry).await, Error::Client(ClientError::Leased { .. }));
        root.remove_file(b"scene", Any).await.unwrap();
        let id = root.list_trash().await.unwrap()[0].id;
        assert_error!(root.purge_entry(id).await, Error::Client(ClientError::Leased { .. }));
        root.restore_entry(id, b"scene").await.unwrap();
        lease.release().await;
        root.delete_entry(&entry).await.unwrap();
        assert!(is_deleted(&file).await && root.list_trash().await.unwrap().is_empty());
    });
}

#[test]
fn a_restore_that_crashes_at_any_point_leaves_no_visible_directory_closed() {
    run_simulation(async {
        let fixture = Fixture::start(0).await;
        for write_count in (0..).step_by(17) {
            let parent = create_directory(&fixture.root, &write_count.to_string()).await;
            let inner = create_directory(&create_directory(&parent, "tree").await, "inner").await;
            parent.remove_tree(b"tree", Any).await.unwrap();
            let id = parent.list_trash().await.unwrap()[0].id;
            let (client, root) =
                fixture.open_capability(parent.get_capability(), LONG_RETENTION).await;
            let restore = async move { root.restore_entry(id, b"tree").await };
            let has_finished =
                crate::faults::run_until_crash(&fixture, &client, write_count, restore).await;
            let is_restored = parent.find_entry(b"tree").await.unwrap().is_some();
            let second_root =
                parent.get_directories().open_root(inner.get_capability()).await.unwrap();
            assert!(
                !is_restored || second_root.check_active().await.is_ok(),
                "after {write_count} writes"
            );
            if has_finished {
                assert!(is_restored);
                break;
            }
        }
    });
}

#[test]
fn a_collector_closes_the_tree_of_a_removal_or_restore_that_crashed_at_any_point() {
    run_simulation(async {
        let fixture = Fixture::start(0).await;
        let (_collector, later_root) = fixture.connect_later_client(Duration::from_secs(60)).await;
        let (_remover, local_root) = fixture.connect_client(LONG_RETENTION).await;
        for is_restore in [false, true] {
            for write_count in (0..).step_by(17) {
                let name = format!("{is_restore}-{write_count}");
                let parent = create_directory(&local_root, &name).await;
                let inner =
                    create_directory(&create_directory(&parent, "tree").await, "inner").await;
                if is_restore {
                    parent.remove_tree(b"tree", Any).await.unwrap();
                    purge_trash(&later_root).await;
                }
                let trashed = parent.list_trash().await.unwrap().pop();
                let (client, root) = fixture.connect_client(LONG_RETENTION).await;
                let directory = open_path(&root, &name).await;
                let operation = async move {
                    match trashed {
                        Some(trashed) => {
                            directory.restore_entry(trashed.id, b"tree").await.map(drop)
                        }
                        None => directory.remove_tree(b"tree", Any).await,
                    }
                };
                let has_finished =
                    crate::faults::run_until_crash(&fixture, &client, write_count, operation).await;
                purge_trash(&later_root).await;
                let is_listed = parent.find_entry(b"tree").await.unwrap().is_some();
                let result = inner.create_file(b"scene", Attributes::default(), "").await;
                assert_eq!(result.is_ok(), is_listed, "{name}");
                if has_finished {
                    break;
                }
            }
        }
    });
}

#[test]
fn restore_follows_removals_in_time_across_directories() {
    run_simulation(async {
        let fixture = Fixture::start(0).await;
        let (_client, root) = fixture.connect_client(LONG_RETENTION).await;
        let tree = create_directory(&root, "tree").await;
        let directories = [create_directory(&tree, "a").await, create_directory(&tree, "b").await];
        // Each directory's own removals are 80 s apart.
        for (index, directory) in directories.iter().cycle().take(4).enumerate() {
            let name = index.to_string();
            create_file(directory, &name).await;
            directory.remove_file(name.as_bytes(), Any).await.unwrap();
            tokio::time::sleep(Duration::from_secs(40)).await;
        }
        for (parent, name) in [(&tree, "b"), (&tree, "a"), (&root, "tree")] {
            parent.remove_directory(name.as_bytes()).await.unwrap();
        }
        root.restore_tree(root.list_trash().await.unwrap()[0].id, b"tree").await.unwrap();
        assert_eq!(list_names(&directories[0]).await, ["0", "2"]);
        assert_eq!(list_names(&directories[1]).await, ["1", "3"]);
    });
}

#[test]
fn write_after_a_removal_stays_restorable_for_a_whole_retention_period() {
    for is_tree in [false, true] {
        run_simulation(async {
            let fixture = Fixture::start(0).await;
            let clock = fixture.grid.get_wall_clock();
            let file = create_file(&create_directory(&fixture.root, "shot").await, "scene").await;
            let (_remover, root) = fixture.connect_client(LONG_RETENTION).await;
            match is_tree {
                true => root.remove_tree(b"shot", Any).await.unwrap(),
                false => {
                    _ = open_path(&root, "shot").await.remove_file(b"scene", Any).await.unwrap()
                }
            }
            clock.advance_time(LONG_RETENTION * 9 / 10);
            let write_time = clock.get_time();
            let edit = Edit::new().write(0, "saved");
            let edit = Attributes::update_in_edit(edit, move |it| it.change_time = write_time);
            fixture.root.get_directories().commit_edit(&file, edit).await.unwrap();
            for is_expired in [false, true] {
                clock.advance_time(LONG_RETENTION * 9 / 10);
                let (_collector, root) = fixture.connect_client(LONG_RETENTION).await;
                let report = root.purge_expired_trash().await;
                assert_eq!(is_deleted(&file).await, is_expired, "is_tree={is_tree}: {report:?}");
            }
        });
    }
}

#[test]
fn restored_tree_has_a_journal_only_if_its_database_has_not_removed_it() {
    run_simulation(async {
        let fixture = Fixture::start(0).await;
        let (_client, root) = fixture.connect_client(LONG_RETENTION).await;
        let tree = create_directory(&root, "tree").await;
        for name in ["committed", "crashed"] {
            let (database, journal_name) =
                (create_file(&tree, name).await, format!("{name}-journal"));
            let lease = database.acquire_lease(truckee_client::LeaseMode::Exclusive).await.unwrap();
            for name in [&journal_name, &format!("{name}-wal")] {
                create_file(&tree, name).await;
                let locked_ids = [get_file_id(&database)];
                tree.remove_file_under_locks(name.as_bytes(), Any, &locked_ids).await.unwrap();
            }
            if name == "crashed" {
                create_file(&tree, "crashed-wal").await;
                tree.remove_file(b"crashed-wal", Any).await.unwrap();
                create_file(&tree, &journal_name).await;
            }
            lease.release().await;
        }
        for name in ["crashed-journal", "crashed", "committed"] {
            tree.remove_file(name.as_bytes(), Any).await.unwrap();
        }
        root.remove_directory(b"tree").await.unwrap();
        root.restore_tree(root.list_trash().await.unwrap()[0].id, b"tree").await.unwrap();
        assert_eq!(
            list_names(&tree).await,
            ["committed", "crashed", "crashed-journal", "crashed-wal"]
        );
    });
}

/// Each step creates (`+`) or removes (`-`) a file.
#[test]
fn restored_tree_has_the_log_of_its_last_database_in_any_order_of_removal() {
    run_simulation(async {
        let fixture = Fixture::start(0).await;
        let (_client, root) = fixture.connect_client(LONG_RETENTION).await;
        for (steps, expected) in [
            ("+db +db-wal -db-wal -db +db -db", "db"),
            ("+db +db-journal -db -db-journal +db -db", "db"),
            ("+db -db +db +db-wal -db-wal -db", "db db-wal"),
            ("+db -db +db +db-wal -db -db-wal", "db db-wal"),
            ("+db +db-wal -db +db -db-wal -db", "db db-wal"),
            ("+db +db-wal -db -db-wal +db +db-wal -db-wal -db", "db db-wal"),
            ("+db-wal -db-wal", "db-wal"),
        ] {
            let tree = create_directory(&root, steps).await;
            for step in steps.split(' ') {
                match step.split_at(1) {
                    ("+", name) => _ = create_file(&tree, name).await,
                    (_, name) => _ = tree.remove_file(name.as_bytes(), Any).await.unwrap(),
                }
            }
            root.remove_directory(steps.as_bytes()).await.unwrap();
            let id = root.list_trash().await.unwrap()[0].id;
            root.restore_tree(id, steps.as_bytes()).await.unwrap();
            assert_eq!(list_names(&tree).await.join(" "), expected, "{steps}");
        }
    });
}

/// Bug 406. Each step creates (`+`) or removes (`-`) a file or, with a final slash, a directory.
/// `^` restores the first removal of a name.
#[test]
fn journal_is_restorable_unless_a_later_database_is_restored_with_it() {
    run_simulation(async {
        let fixture = Fixture::start(0).await;
        let (_client, root) = fixture.connect_client(LONG_RETENTION).await;
        let mut omitting_cases = Vec::new();
        for steps in [
            "+db +db-wal -db-wal -db +db -db +db",
            "+db +db-wal -db -db-wal +db -db ^db",
            "+db-wal/ -db-wal/ +db -db",
            "+db-wal -db-wal +db/ -db/",
            "+db-wal -db-wal +db -db +db/ -db/",
        ] {
            let tree = create_directory(&root, &steps.replace('/', "_")).await;
            for step in steps.split(' ') {
                let (action, name) = step.trim_end_matches('/').split_at(1);
                match (action, step.ends_with('/')) {
                    ("+", false) => _ = create_file(&tree, name).await,
                    ("+", true) => _ = create_directory(&tree, name).await,
                    ("-", false) => _ = tree.remove_file(name.as_bytes(), Any).await.unwrap(),
                    ("-", true) => _ = tree.remove_directory(name.as_bytes()).await.unwrap(),
                    _ => {
                        let trash = tree.list_restorable_entries().await.unwrap();
                        let first = trash.iter().rfind(|it| it.entry.name == name.as_bytes());
                        tree.restore_entry(first.unwrap().id, name.as_bytes()).await.unwrap();
                    }
                }
            }
            let trash = tree.list_removed_entries().await.unwrap();
            omitting_cases
                .extend(trash.iter().all(|it| it.entry.name != b"db-wal").then_some(steps));
        }
        assert!(omitting_cases.is_empty(), "the journal is omitted after {omitting_cases:#?}");
    });
}

#[test]
fn restored_tree_has_no_log_of_an_earlier_database() {
    run_simulation(async {
        let fixture = Fixture::start(0).await;
        let (_client, root) = fixture.connect_client(LONG_RETENTION).await;
        let tree = create_directory(&root, "tree").await;
        for names in [&["db", "db-wal"][..], &["db"]] {
            for name in names {
                create_file(&tree, name).await;
            }
            for name in names {
                tree.remove_file(name.as_bytes(), Any).await.unwrap();
            }
        }
        root.remove_directory(b"tree").await.unwrap();
        root.restore_tree(root.list_trash().await.unwrap()[0].id, b"tree").await.unwrap();
        let names = list_names(&tree).await;
        assert!(names != ["db", "db-wal"], "the earlier database's log is restored");
        assert_eq!(names, ["db"]);
    });
}

/// Bug 342. A rename leaves no trash entry, so the last database looks like the log's own.
#[test]
#[should_panic(expected = "the renamed database's log is restored")]
fn restored_tree_has_no_log_of_a_renamed_database() {
    run_simulation(async {
        let fixture = Fixture::start(0).await;
        let (_client, root) = fixture.connect_client(LONG_RETENTION).await;
        let tree = create_directory(&root, "tree").await;
        for name in ["db", "db-wal"] {
            create_file(&tree, name).await;
        }
        tree.remove_file(b"db-wal", Any).await.unwrap();
        tree.rename_entry(b"db", &root, b"crashed", Any).await.unwrap();
        create_file(&tree, "db").await;
        tree.remove_file(b"db", Any).await.unwrap();
        root.remove_directory(b"tree").await.unwrap();
        root.restore_tree(root.list_trash().await.unwrap()[0].id, b"tree").await.unwrap();
        let names = list_names(&tree).await;
        assert!(names != ["db", "db-wal"], "the renamed database's log is restored");
        assert_eq!(names, ["db"]);
    });
}

/// No other change decides the removal before the purge.
#[test]
fn undecided_removal_frees_no_listed_file_and_misses_no_purge() {
    for seed in 0..6 {
        run_simulation(async {
            let mut outcomes = std::collections::BTreeSet::new();
            for write_count in (seed..).step_by(6) {
                let fixture = Fixture::start(write_count).await;
                let directory = create_directory(&fixture.root, "shots").await;
                let file = create_file(&directory, "scene").await;
                let (client, root) = fixture.connect_client(LONG_RETENTION).await;
                let parent = open_path(&root, "shots").await;
                let remove = async move { parent.remove_file(b"scene", Any).await };
                let has_finished =
                    crate::faults::run_until_crash(&fixture, &client, write_count, remove).await;
                let (_collector, later_root) = fixture.connect_later_client(LONG_RETENTION).await;
                purge_trash(&later_root).await;
                tokio::time::sleep(Duration::from_secs(100)).await;
                create_file(&directory, "other").await;
                purge_trash(&later_root).await;
                purge_after_second_period(&fixture, &directory, has_finished).await;
                let is_removed = directory.find_entry(b"scene").await.unwrap().is_none();
                assert_eq!(is_deleted(&file).await, is_removed, "after {write_count} writes");
                outcomes.insert(is_removed);
                if has_finished {
                    break;
                }
            }
            assert_both_outcomes(outcomes);
        });
    }
}
