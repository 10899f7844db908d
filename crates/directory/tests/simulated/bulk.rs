//! What a bulk command may displace, and what a displaced file still accepts.

use std::collections::BTreeSet;
use std::time::Duration;

use tokio::time::{sleep, timeout};
use truckee_client::{Capability, Edit, Error as ClientError, File, LeaseMode};
use truckee_directory::Precondition::{Absent, Any};
use truckee_directory::{
    Attributes, BulkOperation, Directory, Error, Precondition, TreePreconditions,
};
use truckee_format::WriteKey;
use truckee_testkit::{GridOptions, run_simulation};

use crate::faults::run_until_crash;
use crate::support::*;

pub async fn open_bulk_root(root: &Directory, operation: BulkOperation) -> Directory {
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

/// A directory `name` with the file `inner/scene`.
struct Shot {
    inner: Directory,
    scene: File,
    preconditions: TreePreconditions,
}

impl Shot {
    async fn create(root: &Directory, name: &str) -> Self {
        let top = create_directory(root, name).await;
        let inner = create_directory(&top, "inner").await;
        let scene = create_file(&inner, "scene").await;
        let contents = Precondition::Contents(
            get_file_id(&scene),
            scene.get_status().await.unwrap().content_id,
        );
        let preconditions = TreePreconditions::from([
            ((top.get_file_id(), b"inner".into()), Precondition::File(inner.get_file_id())),
            ((inner.get_file_id(), b"scene".into()), contents),
        ]);
        Self { inner, scene, preconditions }
    }

    async fn save_scene(&self) -> Result<(), ClientError> {
        let edit = Edit::new().write(0, "saved").retry_on_conflict();
        self.inner.get_directories().commit_edit(&self.scene, edit).await.map(drop)
    }
}

async fn restore_name(root: &Directory, name: &[u8]) {
    let trashed = root.find_restorable_entry(name, None).await.unwrap().unwrap();
    root.restore_entry(trashed.id, name).await.unwrap();
}

#[test]
fn file_of_a_removed_directory_refuses_writes_until_it_is_restored() {
    run_simulation(async {
        let fixture = Fixture::start(0).await;
        let shot = Shot::create(&fixture.root, "shot").await;
        let root = open_bulk_root(&fixture.root, BulkOperation::Mirror).await;
        root.remove_tree(b"shot", Any).await.unwrap();
        assert_error!(shot.save_scene().await, ClientError::Replaced);
        restore_name(&fixture.root, b"shot").await;
        shot.save_scene().await.unwrap();
    });
}

#[test]
fn subtree_that_was_removed_from_a_removed_tree_is_writable_once_restored() {
    run_simulation(async {
        let fixture = Fixture::start(0).await;
        let shot = Shot::create(&fixture.root, "shot").await;
        let top = fixture.root.open_path(&[b"shot".to_vec()]).await.unwrap();
        let root = open_bulk_root(&fixture.root, BulkOperation::Mirror).await;
        root.remove_tree(b"shot", Any).await.unwrap();
        top.remove_tree(b"inner", Any).await.unwrap();
        restore_name(&fixture.root, b"shot").await;
        restore_name(&top, b"inner").await;
        shot.save_scene().await.unwrap();
    });
}

#[test]
fn tree_removal_fails_or_the_racing_lock_save_or_creation_is_refused() {
    for rival in ["lock", "save", "creation"] {
        run_simulation(async {
            let (fixture, mut outcomes) = (Fixture::start(0).await, BTreeSet::new());
            let (_client, root) = fixture.connect_client(LONG_RETENTION).await;
            let root = open_bulk_root(&root, BulkOperation::Mirror).await;
            for delay_ms in (0..120).step_by(3).chain([1000]) {
                let name = format!("shot{delay_ms}");
                let shot = Shot::create(&fixture.root, &name).await;
                let use_tree = async {
                    sleep(Duration::from_millis(delay_ms)).await;
                    match rival {
                        "save" => shot.save_scene().await.ok().map(|()| None),
                        "creation" => shot
                            .inner
                            .create_file(b"new", Attributes::default(), "")
                            .await
                            .ok()
                            .map(|_| None),
                        _ => {
                            let lease = shot.scene.acquire_lease(LeaseMode::Shared).await.unwrap();
                            let check = shot
                                .inner
                                .get_directories()
                                .check_lockable(&shot.scene, lease.get_status());
                            check.await.ok().map(|()| Some(lease))
                        }
                    }
                };
                let removal =
                    root.remove_tree_if(name.as_bytes(), Any, Some(shot.preconditions.clone()));
                let (result, usage) = tokio::join!(biased; removal, use_tree);
                assert_ne!(
                    result.is_ok(),
                    usage.is_some(),
                    "{rival}, delay_ms={delay_ms}: {result:?}"
                );
                if let Some(Some(lease)) = usage {
                    lease.release().await;
                }
                assert_eq!(shot.save_scene().await.is_ok(), result.is_err());
                outcomes.insert(result.is_ok());
            }
            assert_both_outcomes(outcomes);
        });
    }
}

#[test]
fn tree_removal_or_restore_that_crashes_at_any_point_leaves_every_visible_file_writable() {
    for is_restore in [false, true] {
        run_simulation(async {
            let (fixture, mut outcomes) = (Fixture::start(0).await, BTreeSet::new());
            for write_count in (0..).step_by(11) {
                let name = write_count.to_string();
                let shot = Shot::create(&fixture.root, &name).await;
                let (client, root) = fixture.connect_client(LONG_RETENTION).await;
                let root = open_bulk_root(&root, BulkOperation::Mirror).await;
                if is_restore {
                    root.remove_tree(name.as_bytes(), Any).await.unwrap();
                }
                let change_tree = async move {
                    let name = write_count.to_string();
                    match is_restore {
                        true => restore_name(&root, name.as_bytes()).await,
                        false => root.remove_tree(name.as_bytes(), Any).await.unwrap(),
                    }
                };
                let has_finished =
                    run_until_crash(&fixture, &client, write_count, change_tree).await;
                let has_name =
                    fixture.root.find_settled_entry(name.as_bytes()).await.unwrap().is_some();
                let is_writable = shot.save_scene().await.is_ok();
                assert!(
                    is_writable == has_name || (is_restore && is_writable),
                    "after {write_count} writes"
                );
                assert!(
                    !has_name
                        || shot.inner.create_file(b"new", Attributes::default(), "").await.is_ok()
                );
                outcomes.insert(has_name);
                if has_finished {
                    break;
                }
            }
            assert_both_outcomes(outcomes);
        });
    }
}

/// The first change is not polled from `delay_ms` until the tree removal has ended.
#[test]
fn restored_file_is_writable_after_a_paused_change_has_overlapped_the_tree_removal() {
    for change in ["tree_removal", "file_removal", "replacement", "conditional_rename"] {
        run_simulation(async {
            let fixture = Fixture::start(0).await;
            let (_first_client, plain_root) = fixture.connect_client(LONG_RETENTION).await;
            let (_second_client, second_root) = fixture.connect_client(LONG_RETENTION).await;
            let first_root = open_bulk_root(&plain_root, BulkOperation::Mirror).await;
            let second_root = open_bulk_root(&second_root, BulkOperation::Mirror).await;
            for delay_ms in 0.. {
                let (root, name) = (&fixture.root, format!("shot{delay_ms}"));
                let directory = create_directory(root, &name).await;
                let file = create_file(&directory, "scene").await;
                create_file(&directory, "saved").await;
                let contents = (get_file_id(&file), file.get_status().await.unwrap().content_id);
                let bulk_parent = open_path(&first_root, &name).await;
                let (parent, name) = (open_path(&plain_root, &name).await, name.as_bytes());
                let mut first_change = Box::pin(async {
                    match change {
                        "tree_removal" => first_root.remove_tree(name, Any).await,
                        "file_removal" => bulk_parent.remove_file(b"scene", Any).await.map(drop),
                        "replacement" => {
                            parent.rename_entry(b"saved", &parent, b"scene", Any).await
                        }
                        _ => {
                            let source = (&b"scene"[..], Some(contents));
                            parent.rename_entry_if(source, &parent, b"backup", Absent).await
                        }
                    }
                });
                if timeout(Duration::from_millis(delay_ms), &mut first_change).await.is_ok() {
                    break;
                }
                let is_removed = second_root.remove_tree(name, Any).await.is_ok();
                let is_changed = first_change.await.is_ok();
                let context = format!("change={change}, delay_ms={delay_ms}");
                assert_eq!(is_removed, !(change == "tree_removal" && is_changed), "{context}");

                restore_name(root, name).await;
                for entry in directory.list_entries(b"", 9).await.unwrap() {
                    let file = directory.open_file(&entry).await.unwrap();
                    let edit = Edit::new().write(0, "saved").retry_on_conflict();
                    let result = root.get_directories().commit_edit(&file, edit).await;
                    assert!(result.is_ok(), "{context}: {result:?}");
                }
            }
        });
    }
}

/// Bug 307. The first restore is not polled from `delay_ms` until the tree removal has ended.
#[test]
#[should_panic(expected = "the restored file refuses writes")]
fn restored_file_is_writable_after_a_paused_restore_has_overlapped_the_tree_removal() {
    run_simulation(async {
        let fixture = Fixture::start(0).await;
        let (_first_client, first_root) = fixture.connect_client(LONG_RETENTION).await;
        let root = &fixture.root;
        let bulk_root = open_bulk_root(root, BulkOperation::Mirror).await;
        for delay_ms in 0.. {
            let name = format!("shot{delay_ms}");
            let directory = create_directory(root, &name).await;
            let file = create_file(&directory, "scene").await;
            open_path(&bulk_root, &name).await.remove_file(b"scene", Any).await.unwrap();
            let id = directory.find_restorable_entry(b"scene", None).await.unwrap().unwrap().id;
            let parent = open_path(&first_root, &name).await;
            let mut first_restore = Box::pin(parent.restore_entry(id, b"scene"));
            if timeout(Duration::from_millis(delay_ms), &mut first_restore).await.is_ok() {
                break;
            }
            let second_result = directory.restore_entry(id, b"scene").await;
            bulk_root.remove_tree(name.as_bytes(), Any).await.unwrap();
            let first_result = first_restore.await;
            assert!(first_result.is_ok() || second_result.is_ok(), "delay_ms={delay_ms}");

            restore_name(root, name.as_bytes()).await;
            assert_eq!(list_names(&directory).await, ["scene"]);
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

#[test]
fn reader_of_a_marked_file_cannot_commit_the_removal() {
    run_simulation(async {
        let fixture = Fixture::start(0).await;
        let shot = Shot::create(&fixture.root, "shot").await;
        let (client, root) = fixture.connect_client(LONG_RETENTION).await;
        let root = open_bulk_root(&root, BulkOperation::Mirror).await;
        fixture
            .grid
            .get_network()
            .set_extra_delay(client.process.get_node(), Duration::from_millis(100));
        client.process.spawn_task(async move { root.remove_tree(b"shot", Any).await });
        let id = loop {
            let metadata = shot.scene.get_status().await.unwrap().metadata;
            if let Some(body) = metadata.strip_suffix(b"\x00\x01tk-intent\x03") {
                break *body.last_chunk::<16>().unwrap();
            }
        };
        client.process.kill_process();
        let key = WriteKey::from_secret([id, *b"tk-public-record"].concat().try_into().unwrap());
        let record = fixture
            .root
            .get_directories()
            .get_client()
            .open_file(&Capability::Write(key))
            .await
            .unwrap();
        let edit = Edit::new().delete_file().set_metadata([&b"committed"[..], &[0; 32]].concat());
        record.commit(edit.retry_on_conflict()).await.unwrap();
        assert_eq!(list_names(&fixture.root).await, ["shot"]);
        shot.save_scene().await.unwrap();
    });
}

#[test]
fn journal_is_not_removed_under_a_racing_lock_on_its_main_file() {
    run_simulation(async {
        let (fixture, mut outcomes) = (Fixture::start(0).await, BTreeSet::new());
        let (client, root) = fixture.connect_client(LONG_RETENTION).await;
        let root = open_bulk_root(&root, BulkOperation::Mirror).await;
        fixture
            .grid
            .get_network()
            .set_extra_delay(client.process.get_node(), Duration::from_millis(20));
        for delay_ms in (0..600).step_by(20).chain([3000]) {
            let (main_name, name) = (format!("db{delay_ms}"), format!("db{delay_ms}-wal"));
            let (main_file, journal) = (
                create_file(&fixture.root, &main_name).await,
                create_file(&fixture.root, &name).await,
            );
            let write_under_lock = async {
                sleep(Duration::from_millis(delay_ms)).await;
                let lease = main_file.acquire_lease(LeaseMode::Shared).await.unwrap();
                let edit = Edit::new().write(0, "commit").retry_on_conflict();
                (fixture.root.get_directories().commit_edit(&journal, edit).await, lease)
            };
            let (result, (write, _lease)) =
                tokio::join!(biased; root.remove_file(name.as_bytes(), Any), write_under_lock);
            assert_ne!(result.is_ok(), write.is_ok(), "delay_ms={delay_ms}");
            outcomes.insert(result.is_ok());
        }
        assert_both_outcomes(outcomes);
    });
}

/// Release 0.3.0 would restore the tree without clearing them.
#[test]
fn tree_removal_of_feature_level_zero_leaves_no_marks() {
    run_simulation(async {
        let fixture =
            Fixture::from_options(GridOptions { feature_level: 0, ..GridOptions::default() }).await;
        let shot = Shot::create(&fixture.root, "shot").await;
        let (_client, root) = fixture.connect_client(LONG_RETENTION).await;
        let status = shot.scene.get_status().await.unwrap();
        open_bulk_root(&root, BulkOperation::Mirror).await.remove_tree(b"shot", Any).await.unwrap();
        assert_eq!(shot.scene.get_status().await.unwrap().version, status.version);
    });
}

/// Bug 155: the marks of a removed tree need feature level 1.
#[test]
#[should_panic(expected = "the save has gone to the trash at feature_level=0")]
fn file_of_a_removed_directory_refuses_writes_at_every_feature_level() {
    for feature_level in [1, 0] {
        run_simulation(async {
            let options = GridOptions { feature_level, ..GridOptions::default() };
            let fixture = Fixture::from_options(options).await;
            let shot = Shot::create(&fixture.root, "shot").await;
            let (_client, root) = fixture.connect_client(LONG_RETENTION).await;
            let root = open_bulk_root(&root, BulkOperation::Mirror).await;
            root.remove_tree(b"shot", Any).await.unwrap();
            let is_saved = shot.save_scene().await.is_ok();
            assert!(!is_saved, "the save has gone to the trash at feature_level={feature_level}");
        });
    }
}

/// The mark of a `recode` that died after its decision is still an intent.
#[test]
fn recode_that_crashes_at_any_point_leaves_no_replaced_file_readable() {
    run_simulation(async {
        let fixture = Fixture::start(0).await;
        for write_count in (0..).step_by(5) {
            let directory = create_directory(&fixture.root, &write_count.to_string()).await;
            let file = create_file(&directory, "scene").await;
            create_file(&directory, "copy").await;
            let (client, root) = fixture.connect_client(LONG_RETENTION).await;
            let root = open_bulk_root(&root, BulkOperation::Recode).await;
            let parent = open_path(&root, &write_count.to_string()).await;
            let replace = async move { parent.rename_entry(b"copy", &parent, b"scene", Any).await };
            let has_finished = run_until_crash(&fixture, &client, write_count, replace).await;
            let is_replaced = directory.find_settled_entry(b"copy").await.unwrap().is_none();
            let reader = fixture.grid.create_client();
            let link = reader.open_file(&file.get_capability().to_read().unwrap()).await.unwrap();
            let is_readable = link.read(0, 1).await.is_ok();
            assert_eq!(file.fetch_latest_view().await.is_ok(), is_readable);
            assert_eq!(link.pin_latest().await.is_ok(), is_readable);
            let (status, descriptor) = (link.get_status().await.unwrap(), link.to_recode_exempt());
            let check = fixture.root.get_directories().check_not_recoded(&descriptor, &status);
            assert_eq!(check.await.is_ok(), is_readable);
            assert!(is_readable || is_replaced, "a file that has its name is unreadable");
            assert!(!(is_readable && is_replaced), "the recoded file is readable");
            if has_finished {
                break;
            }
        }
    });
}

#[test]
fn restore_that_crashes_at_any_point_leaves_no_recoded_file_readable() {
    assert_crashed_restores_expose_no_recoded_file(1);
}

/// Bug 369. Without a public record, the intent of the restore replaces the mark of `recode`.
#[test]
#[should_panic(expected = "the recoded file is readable in the trash")]
fn crashed_restore_of_feature_level_zero_leaves_no_recoded_file_readable() {
    assert_crashed_restores_expose_no_recoded_file(0);
}

fn assert_crashed_restores_expose_no_recoded_file(feature_level: u32) {
    run_simulation(async move {
        let fixture =
            Fixture::from_options(GridOptions { feature_level, ..GridOptions::default() }).await;
        let recode_root = open_bulk_root(&fixture.root, BulkOperation::Recode).await;
        // `None` kills the restore between its intent and its decision.
        for write_count in [None].into_iter().chain((0..1000).step_by(5).map(Some)) {
            let name = format!("{write_count:?}");
            let directory = create_directory(&fixture.root, &name).await;
            let file = create_file(&directory, "scene").await;
            create_file(&directory, "copy").await;
            let parent = open_path(&recode_root, &name).await;
            parent.rename_entry(b"copy", &parent, b"scene", Any).await.unwrap();
            let id = directory.list_trash().await.unwrap()[0].id;
            let (client, root) = fixture.connect_client(LONG_RETENTION).await;
            let parent = open_path(&root, &name).await;
            let restore = async move { parent.restore_entry(id, b"original").await };
            let has_finished = match write_count {
                Some(count) => run_until_crash(&fixture, &client, count, restore).await,
                None => {
                    let (node, version) =
                        (client.process.get_node(), file.get_status().await.unwrap().version);
                    fixture.grid.get_network().set_extra_delay(node, Duration::from_millis(50));
                    client.process.spawn_task(restore);
                    let wait_for_intent =
                        async { while file.get_status().await.unwrap().version == version {} };
                    tokio::time::timeout(Duration::from_secs(60), wait_for_intent)
                        .await
                        .expect("the restore has written no intent");
                    client.process.kill_process();
                    false
                }
            };
            let is_restored = directory.find_settled_entry(b"original").await.unwrap().is_some();
            let reader = fixture.grid.create_client();
            let link = reader.open_file(&file.get_capability().to_read().unwrap()).await.unwrap();
            let is_readable = link.read(0, 1).await.is_ok();
            assert!(is_restored || !is_readable, "the recoded file is readable in the trash");
            assert!(is_readable || !is_restored, "the restored file is unreadable");
            if !is_restored {
                directory.restore_entry(id, b"original").await.unwrap();
                link.read(0, 1).await.unwrap();
            }
            let edit = Edit::new().write(0, "later").retry_on_conflict();
            directory.get_directories().commit_edit(&file, edit).await.unwrap();
            if has_finished {
                return;
            }
        }
        panic!("no restore has finished within 1000 writes");
    });
}

#[test]
fn file_without_room_for_the_mark_is_not_replaced() {
    run_simulation(async {
        let fixture = Fixture::start(0).await;
        let (root, file) = (&fixture.root, create_file(&fixture.root, "scene").await);
        file.commit(Edit::new().set_metadata(vec![1; 101])).await.unwrap();
        create_file(root, "saved").await;
        let result = root.rename_entry(b"saved", root, b"scene", Any).await;
        assert_error!(result, Error::Client(ClientError::Rejected { .. }));
        assert_eq!(list_names(root).await, ["saved", "scene"]);
        assert_eq!(file.get_status().await.unwrap().metadata, [1; 101]);

        file.commit(Edit::new().set_metadata(vec![1; 100])).await.unwrap();
        root.rename_entry(b"saved", root, b"scene", Any).await.unwrap();
        let edit = Edit::new().write(0, "late").retry_on_conflict();
        assert_error!(root.get_directories().commit_edit(&file, edit).await, ClientError::Replaced);
    });
}

#[test]
fn replaced_file_refuses_a_plain_commit() {
    run_simulation(async {
        let fixture = Fixture::start(0).await;
        let (root, file) = (&fixture.root, create_file(&fixture.root, "scene").await);
        let (shot, edit) =
            (Shot::create(root, "shot").await, Edit::new().write(0, "late").retry_on_conflict());
        create_file(root, "saved").await;
        root.rename_entry(b"saved", root, b"scene", Any).await.unwrap();
        assert_error!(file.commit(edit.clone()).await, ClientError::Replaced);
        open_bulk_root(root, BulkOperation::Mirror).await.remove_tree(b"shot", Any).await.unwrap();
        assert_error!(shot.scene.commit(edit.clone()).await, ClientError::Rejected { .. });

        restore_name(root, b"shot").await;
        shot.scene.commit(edit).await.unwrap();
    });
}

/// Bug 255: the file of a link has another name, so no mark can refuse a lock that follows the check.
#[test]
#[should_panic(expected = "the locked link is removed")]
fn link_removal_fails_or_the_racing_lock_is_refused() {
    run_simulation(async {
        let fixture = Fixture::start(0).await;
        let (client, root) = fixture.connect_client(LONG_RETENTION).await;
        let root = open_bulk_root(&root, BulkOperation::Mirror).await;
        let network = fixture.grid.get_network();
        network.set_extra_delay(client.process.get_node(), Duration::from_millis(20));
        let file = create_file(&fixture.root, "db").await;
        let link = build_link(file.get_capability(), truckee_directory::FileKind::File);
        for delay_ms in (0..600).step_by(20) {
            let name = format!("link{delay_ms}");
            fixture.root.insert_entry(name.as_bytes(), &link, Absent).await.unwrap();
            let lock_link = async {
                sleep(Duration::from_millis(delay_ms)).await;
                let lease = file.acquire_lease(LeaseMode::Shared).await.unwrap();
                (fixture.root.find_entry(name.as_bytes()).await.unwrap().is_some(), lease)
            };
            let (result, (has_name, lease)) =
                tokio::join!(biased; root.remove_file(name.as_bytes(), Any), lock_link);
            assert!(result.is_err() || !has_name, "the locked link is removed");
            lease.release().await;
        }
    });
}

/// Bug 394: only a tree of 256 entries or more checks whether its marks fit outside the reserve.
#[test]
#[should_panic(expected = "the file has a mark from the reserve")]
fn bulk_removal_of_a_small_tree_takes_no_mark_from_the_reserve() {
    run_simulation(async {
        let Fixture { grid, root } = &Fixture::start(0).await;
        let shot = Shot::create(root, "shot").await;
        let version = shot.scene.get_status().await.unwrap().version;
        create_file(root, "large").await.write(0, vec![1; 12 << 20]).await.unwrap();
        sleep(Duration::from_secs(60)).await;
        for disk in (0..10).map(|server| grid.get_disk(server)) {
            disk.set_capacity(disk.get_allocated_bytes() + (1 << 20));
        }
        sleep(Duration::from_secs(60)).await;
        assert_eq!(root.get_directories().get_client().measure_capacity().await.1, 0);
        // A refusal would be a fix.
        _ = open_bulk_root(root, BulkOperation::Mirror).await.remove_tree(b"shot", Any).await;
        let new_version = shot.scene.get_status().await.unwrap().version;
        assert_eq!(new_version, version, "the file has a mark from the reserve");
    });
}
