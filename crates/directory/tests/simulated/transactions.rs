//! Transactions that race with writers, readers and each other.

use std::collections::BTreeSet;
use std::time::Duration;

use tokio::time::sleep;
use truckee_client::{Capability, Edit, Error as ClientError, File, LeaseMode, Version};
use truckee_directory::Precondition::{self, Absent, Any};
use truckee_directory::{Attributes, Directory, Error, FileKind, mark_modified};
use truckee_testkit::{GridOptions, run_simulation};

use crate::faults::run_until_crash;
use crate::support::*;

/// Appends to `file` through the client of `root`.
async fn append_line(root: &Directory, file: &File) -> Result<(), ClientError> {
    let directories = root.get_directories();
    let file = directories.get_client().open_file(file.get_capability()).await?;
    let edit = mark_modified(Edit::new().append("+line").retry_on_conflict());
    directories.commit_edit(&file, edit).await.map(drop)
}

#[test]
fn a_save_by_rename_and_an_append_never_both_win_and_a_refused_save_is_never_seen() {
    run_simulation(async {
        let fixture = Fixture::start(0).await;
        let (_appender, appender_root) = fixture.connect_client(LONG_RETENTION).await;
        let mut outcomes = BTreeSet::new();
        for delay_ms in 0..50 {
            let directory = create_directory(&fixture.root, &delay_ms.to_string()).await;
            let original = create_file(&directory, "scene").await;
            create_file(&directory, "temporary").await;
            let capability = directory.get_capability().to_read().unwrap();
            let reader = appender_root.get_directories().open_root(&capability).await.unwrap();
            let precondition = Precondition::Version(get_file_id(&original), Version(1));
            let save = directory.rename_entry(b"temporary", &directory, b"scene", precondition);
            let append = async {
                sleep(Duration::from_millis(delay_ms)).await;
                append_line(&appender_root, &original).await
            };
            let mut was_save_seen = false;
            let read = async {
                loop {
                    let entry = reader.get_entry(b"scene").await.unwrap();
                    let is_saved = entry.file_id != get_file_id(&original);
                    assert!(is_saved || !was_save_seen, "the save was undone");
                    was_save_seen = is_saved;
                }
            };
            let (save, append) = tokio::select! {
                biased;
                results = async { tokio::join!(biased; save, append) } => results,
                results = read => results,
            };
            assert_ne!(save.is_ok(), append.is_ok(), "{save:?} {append:?}");
            assert!(save.is_ok() || !was_save_seen);
            outcomes.insert(save.is_ok());
        }
        assert_both_outcomes(outcomes);
    });
}

#[test]
fn a_writer_with_only_the_file_decides_a_replacement_that_crashed() {
    run_simulation(async {
        let fixture = Fixture::start(0).await;
        let (root, mut outcomes) = (&fixture.root, BTreeSet::new());
        for write_count in 0.. {
            let directory = create_directory(root, &write_count.to_string()).await;
            let original = create_file(&directory, "scene").await;
            create_file(&directory, "temporary").await;
            let (client, saver) =
                fixture.open_capability(directory.get_capability(), LONG_RETENTION).await;
            let save = async move { saver.rename_entry(b"temporary", &saver, b"scene", Any).await };
            let has_finished = run_until_crash(&fixture, &client, write_count, save).await;
            // A change of attributes keeps the intent.
            let chmod =
                Attributes::update_in_edit(Edit::new(), |attributes| attributes.mode = 0o600);
            let has_intent = original.commit(chmod).await.unwrap().version == Version(3);
            let result = append_line(root, &original).await;
            let entry = directory.get_entry(b"scene").await.unwrap();
            assert_eq!(result.is_ok(), entry.file_id == get_file_id(&original), "{result:?}");
            outcomes.extend(has_intent.then_some(result.is_ok()));
            if has_finished {
                break;
            }
        }
        assert_both_outcomes(outcomes);
    });
}

#[test]
fn a_replaced_file_takes_writes_only_from_its_replacer_until_it_is_restored() {
    run_simulation(async {
        let fixture = Fixture::start(0).await;
        let (_client, root) = fixture.connect_client(LONG_RETENTION).await;
        let original = create_file(&fixture.root, "scene").await;
        create_file(&root, "temporary").await;
        let lease = original.acquire_lease(LeaseMode::Exclusive).await.unwrap();
        let result = root.rename_entry(b"temporary", &root, b"scene", Any).await;
        assert_error!(result, Error::Client(ClientError::Leased { .. }));
        lease.release().await;

        let _hold = root.get_directories().hold_file(get_file_id(&original));
        root.rename_entry(b"temporary", &root, b"scene", Any).await.unwrap();
        append_line(&root, &original).await.unwrap();
        assert_error!(append_line(&fixture.root, &original).await, ClientError::Replaced);
        root.restore_entry(root.list_trash().await.unwrap()[0].id, b"older").await.unwrap();
        append_line(&fixture.root, &original).await.unwrap();
        assert_eq!(original.read(0, 100).await.unwrap().data, "scene+line+line");
    });
}

async fn contains_secret(directory: &Directory, capability: &Capability) -> bool {
    let bytes = directory.get_file().read(0, 1 << 20).await.unwrap().data;
    bytes.windows(32).any(|window| window == capability.get_read_key().unwrap().expose_secret())
}

#[test]
fn a_paused_move_and_a_rename_through_another_root_have_one_winner() {
    run_simulation(async {
        let fixture = Fixture::start(0).await;
        let (network, mut outcomes) = (fixture.grid.get_network(), BTreeSet::new());
        for delay_ms in (0..180).step_by(2) {
            let project = create_directory(&fixture.root, &delay_ms.to_string()).await;
            let (source, destination) =
                (create_directory(&project, "a").await, create_directory(&project, "b").await);
            let file = create_file(&source, "f").await;
            let (mover, mover_root) =
                fixture.open_capability(project.get_capability(), LONG_RETENTION).await;
            let (from, to) = (open_path(&mover_root, "a").await, open_path(&mover_root, "b").await);
            let directories = fixture.root.get_directories();
            let interfere = async {
                sleep(Duration::from_millis(delay_ms)).await;
                network.set_paused(mover.process.get_node(), true);
                sleep(Duration::from_millis(50)).await;
                let has_intent = source.has_intents(b"", 10).await.unwrap();
                let mut name_count = 0;
                for (directory, other) in [(&source, &destination), (&destination, &source)] {
                    let capability = directory.get_capability().to_read().unwrap();
                    let reader = directories.open_root(&capability).await.unwrap();
                    name_count += list_names(&reader).await.len();
                    assert!(!contains_secret(directory, other.get_capability()).await);
                }
                assert_eq!(name_count, 1);
                let is_revealed = contains_secret(&destination, file.get_capability()).await;
                let root = directories.open_root(source.get_capability()).await.unwrap();
                let result = root.rename_entry(b"f", &root, b"g", Any).await;
                assert!(!(is_revealed && result.is_ok()), "an aborted move has revealed the key");
                network.set_paused(mover.process.get_node(), false);
                (has_intent, result)
            };
            let (moved, (has_intent, renamed)) =
                tokio::join!(biased; from.rename_entry(b"f", &to, b"f", Any), interfere);
            assert_ne!(moved.is_ok(), renamed.is_ok(), "{moved:?} {renamed:?}");
            for (directory, result) in [(&source, &renamed), (&destination, &moved)] {
                let owned_count = directory.list_owned_files().await.unwrap().len();
                assert_eq!(owned_count, usize::from(result.is_ok()));
            }
            outcomes.extend(has_intent.then_some(moved.is_ok()));
        }
        assert_both_outcomes(outcomes);
    });
}

#[test]
fn duplicate_moves_have_one_winner() {
    run_simulation(async {
        let fixture = Fixture::start(0).await;
        let (_client, other_root) = fixture.connect_client(LONG_RETENTION).await;
        create_directory(&fixture.root, "b").await;
        for delay_ms in 0..50 {
            let name = delay_ms.to_string();
            create_file(&fixture.root, &name).await;
            let move_file = async |root: &Directory, delay_ms| {
                sleep(Duration::from_millis(delay_ms)).await;
                let destination = open_path(root, "b").await;
                root.rename_entry(name.as_bytes(), &destination, name.as_bytes(), Any).await
            };
            let results =
                tokio::join!(biased; move_file(&fixture.root, 0), move_file(&other_root, delay_ms));
            assert!(
                matches!(
                    results,
                    (Ok(()), Err(Error::NotFound(_))) | (Err(Error::NotFound(_)), Ok(()))
                ),
                "{results:?}"
            );
        }
    });
}

#[test]
fn a_commit_to_an_entry_never_changes_the_file_after_it_was_renamed() {
    run_simulation(async {
        let fixture = Fixture::start(0).await;
        let (root, network) = (&fixture.root, fixture.grid.get_network());
        let (client, writer) = fixture.connect_client(LONG_RETENTION).await;
        let mut outcomes = BTreeSet::new();
        for delay_ms in 0..40 {
            let (file, backup) = (create_file(root, "f").await, delay_ms.to_string());
            let entry = writer.get_entry(b"f").await.unwrap();
            let rename = async {
                sleep(Duration::from_millis(delay_ms)).await;
                network.set_paused(client.process.get_node(), true);
                let has_intent = root.has_intents(b"", 100).await.unwrap();
                root.rename_entry(b"f", root, backup.as_bytes(), Absent).await.unwrap();
                let contents = file.read(0, 100).await.unwrap().data;
                network.set_paused(client.process.get_node(), false);
                (has_intent, contents)
            };
            let commit = writer.commit_to_entry(&[], &entry, Edit::new().write(0, "new"));
            let (result, (has_intent, contents)) = tokio::join!(biased; commit, rename);
            assert_eq!(contents, if result.is_ok() { "new" } else { "f" }, "{result:?}");
            assert_eq!(file.read(0, 100).await.unwrap().data, contents);
            outcomes.extend(has_intent.then_some(result.is_ok()));
        }
        assert_both_outcomes(outcomes);
    });
}

/// Makes a commit to the entry `f` of version 1 fail while four servers of its file are down, and restarts
/// them. With `stops_directory`, the directory loses its write quorum after it has stored the lock.
async fn fail_commit_in_outage(stops_directory: bool) -> Fixture {
    let options = GridOptions { server_count: 20, ..GridOptions::default() };
    let fixture = Fixture::from_options(options).await;
    let Fixture { grid, root } = &fixture;
    let root_holders = grid.list_holders(root.get_file());
    let servers = loop {
        let mut servers = grid.list_holders(&create_file(root, "f").await);
        servers.retain(|server| !root_holders.contains(server));
        if servers.len() >= 4 {
            break servers;
        }
        root.remove_file(b"f", Any).await.unwrap();
    };
    let entry = root.get_entry(b"f").await.unwrap();
    let edit = Edit::new().write(0, "failed").if_version(Version(1));
    servers[..4].iter().for_each(|server| grid.kill_server(*server));
    let stop_directory = async {
        sleep(Duration::from_secs(1)).await;
        let servers = root_holders.iter().take(if stops_directory { 4 } else { 0 });
        servers.for_each(|server| grid.kill_server(*server));
    };
    let start_time = tokio::time::Instant::now();
    let (result, ()) = tokio::join!(root.commit_to_entry(&[], &entry, edit), stop_directory);
    assert!(matches!(result, Err(Error::Client(ClientError::Unavailable(_)))), "{result:?}");
    assert!(start_time.elapsed() < Duration::from_secs(10), "{:?}", start_time.elapsed());
    // The directory's writer may continue in the background until its timeout.
    sleep(Duration::from_secs(20)).await;
    grid.start_stopped_servers();
    sleep(Duration::from_secs(20)).await;
    fixture
}

#[test]
fn an_unavailable_commit_to_an_entry_removes_its_lock() {
    run_simulation(async {
        let Fixture { root, .. } = &fail_commit_in_outage(false).await;
        let entry = root.get_entry(b"f").await.unwrap();
        let edit = Edit::new().write(0, "new").if_version(Version(1));
        assert_eq!(root.commit_to_entry(&[], &entry, edit).await.unwrap().version, Version(2));
    });
}

/// Kills a writer of the entry `f` of version 1 after `delay`, and returns whether its file still has that version.
async fn kill_entry_writer(fixture: &Fixture, delay: Duration) -> bool {
    let file = create_file(&fixture.root, "f").await;
    let (client, writer) = fixture.connect_client(LONG_RETENTION).await;
    let entry = writer.get_entry(b"f").await.unwrap();
    client.process.spawn_task(async move {
        writer.commit_to_entry(&[], &entry, Edit::new().write(0, "killed")).await
    });
    sleep(delay).await;
    client.process.kill_process();
    sleep(Duration::from_secs(20)).await;
    file.settle_writes().await.unwrap().version == Version(1)
}

#[test]
fn one_of_two_conditional_commits_succeeds_after_a_killed_writer() {
    let mut abort_count = 0;
    for delay_ms in 0..40 {
        abort_count += run_simulation(async {
            let fixture = Fixture::from_options(GridOptions::default()).await;
            if !kill_entry_writer(&fixture, Duration::from_millis(delay_ms)).await {
                return 0;
            }
            let (root, entry) = (&fixture.root, fixture.root.get_entry(b"f").await.unwrap());
            let commit_text = |text: &'static str| {
                root.commit_to_entry(&[], &entry, Edit::new().write(0, text).if_version(Version(1)))
            };
            match tokio::join!(commit_text("first"), commit_text("second")) {
                (Ok(receipt), Err(Error::Client(ClientError::Conflict { .. })))
                | (Err(Error::Client(ClientError::Conflict { .. })), Ok(receipt)) => {
                    usize::from(receipt.version > Version(2))
                }
                results => panic!("not exactly one winner at {delay_ms} ms: {results:?}"),
            }
        });
    }
    assert!(abort_count > 0, "no killed writer has left a lock");
}

#[test]
fn a_conditional_commit_to_an_entry_succeeds_after_an_outage_of_its_directory() {
    run_simulation(async {
        let Fixture { root, .. } = &fail_commit_in_outage(true).await;
        let entry = root.get_entry(b"f").await.unwrap();
        let edit = Edit::new().write(0, "new").if_version(Version(1));
        root.commit_to_entry(&[], &entry, edit).await.unwrap();
    });
}

/// `sync` stores the number of the next version in that version.
#[test]
fn a_commit_to_an_entry_that_requires_a_direct_successor_follows_no_empty_version() {
    run_simulation(async {
        let Fixture { root, .. } = &fail_commit_in_outage(true).await;
        let entry = root.get_entry(b"f").await.unwrap();
        let commit = |base| {
            let edit = Edit::new().write(0, "new").require_direct_successor(Version(base));
            root.commit_to_entry(&[], &entry, edit)
        };
        let result = commit(1).await;
        assert!(matches!(result, Err(Error::Client(ClientError::Conflict { .. }))), "{result:?}");
        assert_eq!(commit(2).await.unwrap().version, Version(3));
    });
}

#[test]
fn a_conditional_removal_succeeds_after_an_unavailable_commit() {
    run_simulation(async {
        let Fixture { root, .. } = &fail_commit_in_outage(false).await;
        let file_id = root.get_entry(b"f").await.unwrap().file_id;
        root.remove_file(b"f", Precondition::Version(file_id, Version(1))).await.unwrap();
    });
}

/// Bug 385: the removal aborts the remaining lock with an empty version.
#[test]
#[should_panic(expected = "the removal has a conflict without a rival: EntryChanged")]
fn a_conditional_removal_succeeds_after_an_outage_of_its_directory() {
    run_simulation(async {
        let Fixture { root, .. } = &fail_commit_in_outage(true).await;
        let file_id = root.get_entry(b"f").await.unwrap().file_id;
        let result = root.remove_file(b"f", Precondition::Version(file_id, Version(1))).await;
        result.expect("the removal has a conflict without a rival");
    });
}

#[test]
fn a_paused_remover_closes_no_directory_of_a_restored_tree() {
    run_simulation(async {
        let fixture = Fixture::start(0).await;
        let (network, mut outcomes) = (fixture.grid.get_network(), BTreeSet::new());
        for delay_ms in (0..160).step_by(4) {
            let parent = create_directory(&fixture.root, &delay_ms.to_string()).await;
            let inner = create_directory(&create_directory(&parent, "tree").await, "inner").await;
            let (client, remover) =
                fixture.open_capability(parent.get_capability(), LONG_RETENTION).await;
            let restore = async {
                sleep(Duration::from_millis(delay_ms)).await;
                network.set_paused(client.process.get_node(), true);
                let trash = parent.list_trash().await.unwrap();
                for trashed in &trash {
                    parent.restore_entry(trashed.id, b"restored").await.unwrap();
                }
                network.set_paused(client.process.get_node(), false);
                !trash.is_empty()
            };
            let (removal, is_restored) =
                tokio::join!(biased; remover.remove_tree(b"tree", Any), restore);
            removal.unwrap();
            // As a root, it has no parent through which it could be reactivated.
            let root = parent.get_directories().open_root(inner.get_capability()).await.unwrap();
            assert_eq!(root.check_active().await.is_ok(), is_restored, "after {delay_ms} ms");
            outcomes.insert(is_restored);
        }
        assert_both_outcomes(outcomes);
    });
}

#[test]
fn removing_or_replacing_a_directory_link_leaves_the_original() {
    run_simulation(async {
        let fixture = Fixture::start(0).await;
        let root = &fixture.root;
        let assets = create_directory(root, "assets").await;
        let (model, project) =
            (create_file(&assets, "model").await, create_directory(root, "project").await);
        let link = build_link(assets.get_capability(), FileKind::Directory);
        for name in [b"a", b"b", b"c", b"d"] {
            project.insert_entry(name, &link, Absent).await.unwrap();
        }
        create_directory(&project, "empty").await;
        assert!(project.remove_directory(b"a").await.unwrap().is_none());
        project.remove_tree(b"b", Any).await.unwrap();
        project.rename_entry(b"empty", &project, b"c", Any).await.unwrap();
        root.remove_tree(b"project", Any).await.unwrap();
        purge_trash(root).await;
        create_file(&assets, "texture").await;
        assert_eq!(list_names(&assets).await, ["model", "texture"]);
        assert!(!is_deleted(&model).await);
    });
}
