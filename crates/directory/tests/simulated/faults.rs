//! Crashes, pauses, outages and races.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{sleep, timeout};
use truckee_client::{Edit, File, Version};
use truckee_directory::Precondition::{self, Absent, Any};
use truckee_directory::{Attributes, Directory, Error, FileKind};
use truckee_testkit::{SimulatedClient, run_simulation};

use crate::support::*;

/// Runs `operation` until `client` is killed after `write_count` network writes. Returns whether it
/// finished first.
pub async fn run_until_crash<T: Send + 'static>(
    fixture: &Fixture,
    client: &SimulatedClient,
    write_count: u64,
    operation: impl Future<Output = T> + Send + 'static,
) -> bool {
    fixture.grid.get_network().kill_after_writes(client.process.get_node(), write_count);
    let (sender, receiver) = tokio::sync::oneshot::channel();
    client.process.spawn_task(async move { _ = sender.send(operation.await) });
    let result = timeout(Duration::from_secs(5), receiver).await;
    result.is_ok_and(|result| result.is_ok()) && client.process.is_alive()
}

/// Returns whether `name` refers to `file` and, if so, whether it owns it.
async fn find_role(directory: &Directory, name: &[u8], file: &File) -> Option<bool> {
    let entry = directory.find_entry(name).await.unwrap();
    entry
        .filter(|entry| entry.file_id == file.get_capability().get_file_id())
        .map(|entry| entry.is_owner)
}

#[test]
fn a_rename_that_crashes_at_any_point_loses_no_file_and_leaves_one_owner() {
    run_simulation(async {
        let fixture = Fixture::start(0).await;
        let root = &fixture.root;
        let (source, destination) =
            (create_directory(root, "source").await, create_directory(root, "destination").await);
        let mut states = BTreeSet::new();
        for write_count in (0..).step_by(2) {
            let (moved, replaced) =
                (create_file(&source, "old").await, create_file(&destination, "new").await);
            let (client, other_root) = fixture.connect_client(Duration::ZERO).await;
            let (from, to) = (
                open_path(&other_root, "source").await,
                open_path(&other_root, "destination").await,
            );
            let rename = async move { from.rename_entry(b"old", &to, b"new", Any).await };
            let has_finished = run_until_crash(&fixture, &client, write_count, rename).await;

            let roles = (
                find_role(&source, b"old", &moved).await,
                find_role(&destination, b"new", &moved).await,
            );
            assert!(roles != (None, None) && roles != (Some(true), Some(true)), "{roles:?}");
            states.insert(roles);
            // Removing the old name destroys the file exactly if it has no new name.
            let _ = source.remove_file(b"old", Any).await;
            purge_trash(&source).await;
            purge_trash(&destination).await;
            let has_moved = find_role(&destination, b"new", &moved).await.is_some();
            assert_eq!(is_deleted(&moved).await, !has_moved, "after {write_count} writes");
            assert_eq!(is_deleted(&replaced).await, has_moved, "after {write_count} writes");
            destination.remove_file(b"new", Any).await.unwrap();
            purge_trash(root).await;
            assert!(is_deleted(&moved).await && is_deleted(&replaced).await);
            if has_finished {
                break;
            }
        }
        let expected = [(Some(true), None), (None, Some(true))];
        assert_eq!(states, expected.into(), "the file always has one name, which owns it");
    });
}

#[test]
fn a_paused_rename_cannot_link_a_file_that_was_purged_meanwhile() {
    run_simulation(async {
        let fixture = Fixture::start(0).await;
        let (root, network) = (&fixture.root, fixture.grid.get_network());
        let destination = create_directory(root, "destination").await;
        let mut outcomes = BTreeSet::new();
        for delay_ms in 0..100 {
            let (file, name) = (create_file(root, "old").await, format!("new-{delay_ms}"));
            let (client, from) = fixture.connect_client(Duration::ZERO).await;
            let to = open_path(&from, "destination").await;
            let rename = from.rename_entry(b"old", &to, name.as_bytes(), Any);
            let interfere = async {
                sleep(Duration::from_millis(delay_ms)).await;
                network.isolate_nodes(&[client.process.get_node()]);
                let has_intent = root.has_intents(b"", 10).await.unwrap();
                let _ = root.remove_file(b"old", Any).await;
                purge_trash(root).await;
                network.heal_partitions();
                has_intent
            };
            let (result, has_intent) = tokio::join!(biased; rename, interfere);
            let role = find_role(&destination, name.as_bytes(), &file).await;
            assert_eq!(
                (role, is_deleted(&file).await),
                (result.is_ok().then_some(true), result.is_err()),
                "{result:?}"
            );
            outcomes.insert((has_intent, result.is_ok()));
        }
        assert!(
            outcomes.contains(&(true, false)) && outcomes.contains(&(true, true)),
            "{outcomes:?}"
        );
    });
}

#[test]
fn opposite_renames_never_detach_a_cycle() {
    for seed in 0..12 {
        run_simulation(async {
            let fixture = Fixture::start(seed).await;
            for name in ["a", "b"] {
                create_directory(&create_directory(&fixture.root, name).await, "inner").await;
            }
            let mut handles = Vec::new();
            for (name, path) in [(b"a", "b/inner"), (b"b", "a/inner")] {
                let (client, root) = fixture.connect_client(LONG_RETENTION).await;
                handles.push((client, open_path(&root, path).await, root, name));
            }
            let renames = handles.iter().map(|(_, destination, root, name)| {
                root.rename_entry(*name, destination, *name, Any)
            });
            let results = join_all(renames).await;
            assert_eq!(results.iter().filter(|result| result.is_ok()).count(), 1, "{results:?}");
            let entries = fixture.root.list_entries(b"", 10).await.unwrap();
            assert!(entries.len() == 1 && entries[0].is_owner, "{entries:?}");
        });
    }
}

#[test]
fn an_edit_that_races_with_a_save_by_rename_is_kept_or_refused() {
    run_simulation(async {
        let fixture = Fixture::start(0).await;
        let (root, editor) = (&fixture.root, fixture.grid.create_client());
        let mut undo_count = 0;
        for delay_ms in 0..40 {
            let directory = create_directory(root, &delay_ms.to_string()).await;
            let (original, saved) = (
                create_file(&directory, "scene").await,
                create_file(&directory, "temporary").await,
            );
            let file = editor.open_file(original.get_capability()).await.unwrap();
            let version = file.write(0, "first").await.unwrap().version;
            let precondition = Precondition::Version(file.get_capability().get_file_id(), version);
            let edit = async {
                sleep(Duration::from_millis(delay_ms)).await;
                file.commit(Edit::new().write(0, "second").if_version(version)).await
            };
            let (rename, edit) = tokio::join!(biased; directory.rename_entry(b"temporary", &directory, b"scene", precondition), edit);
            assert_ne!(rename.is_ok(), edit.is_ok(), "{rename:?} {edit:?}");
            if edit.is_ok() {
                assert_eq!(find_role(&directory, b"scene", &original).await, Some(true));
                assert_eq!(find_role(&directory, b"temporary", &saved).await, Some(true));
                undo_count += usize::from(
                    directory.get_file().get_status().await.unwrap().version > Version(3),
                );
            }
        }
        assert!(undo_count > 0, "some edit lands between the check and the rename");
    });
}

#[test]
fn a_creation_that_races_with_rmdir_is_kept_or_refused() {
    run_simulation(async {
        let fixture = Fixture::start(0).await;
        let (root, (_client, other_root)) =
            (&fixture.root, fixture.connect_client(LONG_RETENTION).await);
        let mut outcomes = BTreeSet::new();
        for offset_ms in -50..50_i64 {
            let name = offset_ms.to_string();
            create_directory(root, &name).await;
            let directory = open_path(&other_root, &name).await;
            let removal = async {
                sleep(Duration::from_millis(offset_ms.max(0) as u64)).await;
                root.remove_directory(name.as_bytes()).await
            };
            let creation = async {
                sleep(Duration::from_millis((-offset_ms).max(0) as u64)).await;
                directory.create_file(b"file", Attributes::default(), "").await
            };
            let (creation, removal) = tokio::join!(biased; creation, removal);
            assert_ne!(creation.is_ok(), removal.is_ok(), "{removal:?}");
            assert_eq!(creation.is_ok(), root.find_entry(name.as_bytes()).await.unwrap().is_some());
            outcomes.insert(creation.is_ok());
        }
        assert_eq!(outcomes.len(), 2, "each side wins some race");
    });
}

#[test]
fn a_change_that_times_out_is_resolved_and_applied_once() {
    run_simulation(async {
        let fixture = Fixture::start(0).await;
        let (root, network) = (&fixture.root, fixture.grid.get_network());
        create_file(root, "old").await;
        let link = build_link(root.get_capability(), FileKind::Directory);
        let nodes: Vec<_> = (0..5).map(|server| fixture.grid.get_node(server)).collect();
        network.isolate_nodes(&nodes);
        // The outage outlasts the write's timeout of 7 s, but not its resolution.
        let heal = async {
            sleep(Duration::from_secs(9)).await;
            network.heal_partitions();
        };
        tokio::join!(biased; root.insert_entry(b"link", &link, Absent), heal).0.unwrap();
        assert_eq!(list_names(root).await, ["link", "old"]);
        assert_error!(root.insert_entry(b"link", &link, Absent).await, Error::AlreadyExists(_));
    });
}

#[test]
fn concurrent_changes_from_several_clients_all_land_with_two_racks_killed() {
    for seed in 0..4 {
        run_simulation(async {
            let fixture = Fixture::start(seed).await;
            let run_client = async |client_index: usize| {
                let (_client, root) = fixture.connect_client(LONG_RETENTION).await;
                for index in 0..20 {
                    let name = format!("{client_index}-{index}");
                    create_file(&root, &format!("{name}.tmp")).await;
                    root.rename_entry(
                        format!("{name}.tmp").as_bytes(),
                        &root,
                        name.as_bytes(),
                        Absent,
                    )
                    .await
                    .unwrap();
                }
            };
            let kill_racks = async {
                sleep(Duration::from_millis(300)).await;
                (0..2).for_each(|server| fixture.grid.kill_server(server));
            };
            tokio::join!(biased; join_all((0..6).map(run_client)), kill_racks);
            let names = list_names(&fixture.root).await;
            assert!(names.len() == 120 && names.iter().all(|name| !name.ends_with(".tmp")));
        });
    }
}

/// Otherwise it could remove a file that a lock's next holder has found and saved.
#[test]
fn a_removal_that_crashes_at_any_point_is_settled_before_a_lease_expires() {
    run_simulation(async {
        let (fixture, mut outcomes) = (Fixture::start(0).await, BTreeSet::new());
        for write_count in 0.. {
            let name = write_count.to_string();
            let directory = create_directory(&fixture.root, &name).await;
            create_file(&directory, "scene").await;
            let (client, root) = fixture.connect_client(LONG_RETENTION).await;
            let parent = open_path(&root, &name).await;
            let remove = async move { parent.remove_file(b"scene", Any).await };
            let has_finished = run_until_crash(&fixture, &client, write_count, remove).await;
            sleep(Duration::from_secs(3)).await;
            let is_removed = list_names(&directory).await.is_empty();
            create_file(&directory, "other").await;
            let entry = directory.find_entry(b"scene").await.unwrap();
            assert_eq!(entry.is_none(), is_removed, "after {write_count} writes");
            outcomes.insert(is_removed);
            if has_finished {
                break;
            }
        }
        assert_both_outcomes(outcomes);
    });
}

/// As after a killed `cp -r`, many names have an undecided transaction each.
#[test]
fn settled_listing_waits_for_no_expired_transaction() {
    run_simulation(async {
        let fixture = Fixture::start(0).await;
        let source = create_directory(&fixture.root, "source").await;
        let names = Vec::from_iter((0..20).map(|index| format!("frame-{index}")));
        join_all(names.iter().map(|name| create_file(&source, name))).await;
        let (client, root) = fixture.connect_client(LONG_RETENTION).await;
        let parent = open_path(&root, "source").await;
        let network = fixture.grid.get_network();
        network.set_extra_delay(client.process.get_node(), Duration::from_millis(100));
        client.process.spawn_task(async move {
            let names = names.iter().map(String::as_bytes);
            join_all(names.map(|name| parent.rename_entry(name, &root, name, Any))).await;
        });
        while !source.has_intents(b"", 20).await.unwrap() {}
        client.process.kill_process();
        sleep(Duration::from_secs(12)).await;
        let listing = timeout(Duration::from_secs(3), source.list_owned_files()).await;
        listing.expect("the listing has waited for a decision timeout").unwrap();
        assert!(!source.has_intents(b"", 20).await.unwrap());
    });
}
