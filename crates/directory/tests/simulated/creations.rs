//! Creators that fail, die, pause, are slow or are many.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::sleep;
use truckee_client::{Edit, Error as ClientError, File};
use truckee_directory::Precondition::Absent;
use truckee_directory::{Attributes, Directory, Error, FileKind};
use truckee_protocol::{Refusal, Request};
use truckee_testkit::run_simulation;
use truckee_transport::{Caller, Handler, Outcome};

use crate::faults::run_until_crash;
use crate::support::*;

const HOUR: Duration = Duration::from_secs(3600);

#[test]
fn the_file_of_a_creator_that_crashes_at_any_point_is_named_or_freed() {
    run_simulation(async {
        let mut outcomes = BTreeSet::new();
        for write_count in (0..).step_by(7) {
            let fixture = Fixture::start(write_count).await;
            let directory = create_directory(&fixture.root, "shots").await;
            let (client, root) = fixture.connect_client(LONG_RETENTION).await;
            let parent = open_path(&root, "shots").await;
            let (sender, mut receiver) = tokio::sync::oneshot::channel();
            let create = async move {
                let creation = parent.begin_creation(b"scene", FileKind::File, Absent).await?;
                let _ = sender.send(creation.get_file().get_capability().clone());
                creation.write_and_link(Attributes::default(), "data".into()).await
            };
            let has_finished = run_until_crash(&fixture, &client, write_count, create).await;
            // The collector knows only the root.
            let (collector, later_root) = fixture.connect_later_client(3 * HOUR).await;
            purge_trash(&later_root).await;
            if let Ok(capability) = receiver.try_recv() {
                let is_named = directory.find_entry(b"scene").await.unwrap().is_some();
                let file = collector.open_file(&capability).await.unwrap();
                assert_ne!(is_named, is_deleted(&file).await, "after {write_count} writes");
                assert!(list_creations(&directory).await.is_empty());
                outcomes.insert(is_named);
            }
            if has_finished {
                break;
            }
        }
        assert_both_outcomes(outcomes);
    });
}

#[test]
fn a_last_renewal_that_races_the_collector_leaves_no_file_behind() {
    run_simulation(async {
        for delay_ms in 4950..5000 {
            let fixture = Fixture::start(0).await;
            let directory = create_directory(&fixture.root, "shots").await;
            let (_collector, later_root) = fixture.connect_later_client(3 * HOUR).await;
            let creation =
                directory.begin_creation(b"scene", FileKind::File, Absent).await.unwrap();
            sleep(Duration::from_millis(delay_ms)).await;
            purge_trash(&later_root).await;
            assert!(is_deleted(creation.get_file()).await, "after {delay_ms} ms");
        }
    });
}

#[test]
fn a_slow_creator_keeps_its_file_and_a_paused_one_cannot_link_it() {
    run_simulation(async {
        let fixture = Fixture::start(0).await;
        let (network, (client, root)) =
            (fixture.grid.get_network(), fixture.connect_client(LONG_RETENTION).await);
        let slow = root.begin_creation(b"slow", FileKind::File, Absent).await.unwrap();
        let paused = root.begin_creation(b"paused", FileKind::File, Absent).await.unwrap();
        let paused_file = paused.get_file().clone();
        paused_file.write(0, "data").await.unwrap();
        assert_eq!(fixture.root.reclaim_creations().await.unwrap(), 0);
        slow.write_and_link(Attributes::default(), "data".into()).await.unwrap();

        network.isolate_nodes(&[client.process.get_node()]);
        assert_eq!(fixture.root.reclaim_creations().await.unwrap(), 1);
        network.heal_partitions();
        sleep(Duration::from_secs(20)).await;
        assert_error!(paused.link_file().await, Error::EntryChanged(_));
        assert!(is_deleted(&paused_file).await);
        assert_eq!(list_names(&root).await, ["slow"]);
    });
}

#[test]
fn a_failed_upload_or_a_lost_race_frees_the_file_at_once() {
    run_simulation(async {
        let fixture = Fixture::start(0).await;
        let (root, mut files) = (&fixture.root, Vec::new());
        let fail_upload = async |file: &File| {
            files.push(file.clone());
            file.write(0, "data").await.and(Err(ClientError::Overloaded))
        };
        let result = root.store_file(b"scene", FileKind::File, Absent, fail_upload).await;
        assert_error!(result, Error::Client(ClientError::Overloaded));
        let lose_race = async |file: &File| {
            files.push(file.clone());
            create_file(root, "scene").await;
            file.commit(Edit::new()).await
        };
        let result = root.store_file(b"scene", FileKind::File, Absent, lose_race).await;
        assert_error!(result, Error::AlreadyExists(_));
        assert!(is_deleted(&files[0]).await && is_deleted(&files[1]).await);
        assert!(list_creations(root).await.is_empty());
    });
}

#[test]
fn the_record_of_a_file_that_servers_have_discarded_is_removed() {
    run_simulation(async {
        let fixture = Fixture::start(0).await;
        let (client, root) = fixture.connect_client(LONG_RETENTION).await;
        let creation = root.begin_creation(b"scene", FileKind::File, Absent).await.unwrap();
        let capability = creation.get_file().get_capability().clone();
        client.process.kill_process();
        drop(creation);
        sleep(2 * HOUR).await;
        let (collector, later_root) = fixture.connect_later_client(2 * HOUR).await;
        assert_error!(collector.open_file(&capability).await, ClientError::Unavailable(_));
        purge_trash(&later_root).await;
        assert!(list_creations(&later_root).await.is_empty());
    });
}

/// Kills a creator before its first write, and removes `removed_count` of the file's servers.
fn assert_record_is_removed_without_servers(removed_count: usize) {
    run_simulation(async {
        let fixture = Fixture::start(0).await;
        (10..40).for_each(|rack_index| _ = fixture.grid.add_server(rack_index));
        let (client, root) = fixture.connect_client(LONG_RETENTION).await;
        let creation = root.begin_creation(b"scene", FileKind::File, Absent).await.unwrap();
        let mut holders = fixture.grid.list_holders(creation.get_file());
        holders.retain(|server| *server >= 10);
        client.process.kill_process();
        drop(creation);
        fixture.grid.update_roster(|roster| {
            for server in &holders[..removed_count] {
                let id = fixture.grid.get_server_id(*server);
                roster.servers.retain(|entry| entry.id != id);
            }
        });
        let (_collector, later_root) = fixture.connect_later_client(2 * HOUR).await;
        purge_trash(&later_root).await;
        assert!(list_creations(&later_root).await.is_empty());
    });
}

#[test]
fn the_record_of_a_file_without_a_version_and_a_write_quorum_is_removed() {
    assert_record_is_removed_without_servers(4);
}

#[test]
fn the_record_of_a_file_without_a_version_and_a_read_quorum_is_removed() {
    (5..=7).for_each(assert_record_is_removed_without_servers);
}

#[test]
fn all_of_150_clients_create_their_file_in_one_directory() {
    run_simulation(async {
        let fixture = Fixture::start(0).await;
        let directory = create_directory(&fixture.root, "frames").await;
        let create = async |index: usize| {
            let (_client, root) = fixture.connect_client(LONG_RETENTION).await;
            create_file(&open_path(&root, "frames").await, &index.to_string()).await;
        };
        join_all((0..150).map(create)).await;
        assert_eq!(list_names(&directory).await.len(), 150);
    });
}

/// Creates enough files for the directory to get a spare one.
async fn create_series(directory: &Directory, prefix: &str) {
    for index in 0..5 {
        create_file(directory, &format!("{prefix}{index}")).await;
    }
}

#[test]
fn each_file_of_a_series_that_crashes_at_any_point_is_named_or_freed() {
    run_simulation(async {
        for write_count in (100..).step_by(7) {
            let fixture = Fixture::start(write_count).await;
            let directory = create_directory(&fixture.root, "shots").await;
            let (client, root) = fixture.connect_client(LONG_RETENTION).await;
            let (parent, (sender, receiver)) =
                (open_path(&root, "shots").await, std::sync::mpsc::channel());
            let create = async move {
                for name in [b"1", b"2", b"3", b"4", b"5"] {
                    let creation =
                        parent.begin_creation(name, FileKind::File, Absent).await.unwrap();
                    sender.send((name, creation.get_file().get_capability().clone())).unwrap();
                    creation.write_and_link(Attributes::default(), "data".into()).await.unwrap();
                }
            };
            let has_finished = run_until_crash(&fixture, &client, write_count, create).await;
            let (collector, later_root) = fixture.connect_later_client(3 * HOUR).await;
            purge_trash(&later_root).await;
            for (name, capability) in receiver.try_iter() {
                let is_named = directory.find_entry(name).await.unwrap().is_some();
                let file = collector.open_file(&capability).await.unwrap();
                assert_ne!(is_named, is_deleted(&file).await, "after {write_count} writes");
            }
            assert!(list_creations(&directory).await.is_empty());
            if has_finished {
                assert!(write_count > 150);
                break;
            }
        }
    });
}

#[test]
fn record_of_an_unused_spare_is_removed_after_a_pause_or_a_flush() {
    run_simulation(async {
        let fixture = Fixture::start(0).await;
        for is_flushed in [false, true] {
            create_series(&fixture.root, &is_flushed.to_string()).await;
            assert_eq!(list_creations(&fixture.root).await.len(), 1);
            match is_flushed {
                true => fixture.root.get_directories().get_client().flush_requests().await,
                false => sleep(Duration::from_secs(3)).await,
            }
            assert!(list_creations(&fixture.root).await.is_empty());
        }
    });
}

#[test]
fn creation_with_a_spare_fails_if_its_name_exists() {
    run_simulation(async {
        let fixture = Fixture::start(0).await;
        let (_client, other_root) = fixture.connect_client(LONG_RETENTION).await;
        for (name, creator) in [("own", &fixture.root), ("other", &other_root)] {
            create_series(&fixture.root, name).await;
            create_file(creator, name).await;
            let result = fixture.root.create_file(name.as_bytes(), Attributes::default(), "").await;
            assert_error!(result, Error::AlreadyExists(_));
            sleep(Duration::from_secs(3)).await;
            assert!(list_creations(&fixture.root).await.is_empty());
        }
    });
}

#[test]
fn creator_without_its_record_deletes_no_file() {
    run_simulation(async {
        let fixture = Fixture::start(0).await;
        let directory = create_directory(&fixture.root, "shots").await;
        let creation = directory.begin_creation(b"scene", FileKind::File, Absent).await.unwrap();
        let file = creation.get_file().clone();
        file.write(0, "data").await.unwrap();
        // Without its directory, the creator cannot tell whether the file has got a name.
        directory.get_file().delete().await.unwrap();
        creation.discard_file().await;
        assert!(!is_deleted(&file).await);
    });
}

/// Of the file's servers, `missing_count` have no share, and `stopped_count` others are down.
fn assert_record_is_removed(missing_count: usize, stopped_count: usize) {
    run_simulation(async {
        let fixture = Fixture::start(0).await;
        let (client, root) = fixture.connect_client(LONG_RETENTION).await;
        let creation = root.begin_creation(b"scene", FileKind::File, Absent).await.unwrap();
        let (file_id, holders) =
            (get_file_id(creation.get_file()), fixture.grid.list_holders(creation.get_file()));
        client.process.kill_process();
        drop(creation);
        let deny_share =
            Arc::new(move |handler: &dyn Handler, caller: &Caller, request| match request {
                Request::File(id, _) if id == file_id => Outcome::Ready(Err(Refusal::NoSuchShare)),
                request => handler.handle_request(caller, request),
            });
        holders[..missing_count]
            .iter()
            .for_each(|it| fixture.grid.set_interceptor(*it, Some(deny_share.clone())));
        holders[missing_count..][..stopped_count]
            .iter()
            .for_each(|it| fixture.grid.kill_server(*it));
        assert_eq!(fixture.root.reclaim_creations().await.unwrap(), 1);
        assert!(list_creations(&fixture.root).await.is_empty());
    });
}

#[test]
fn record_of_a_file_that_lacks_a_write_quorum_of_shares_is_removed() {
    assert_record_is_removed(4, 0);
}

#[test]
fn record_of_a_file_with_missing_shares_is_removed_during_an_outage() {
    assert_record_is_removed(2, 2);
}

#[test]
fn shares_of_an_unused_spare_are_released_after_a_pause_or_a_flush() {
    for is_flushed in [false, true] {
        run_simulation(async {
            let Fixture { grid, root } = Fixture::start(0).await;
            let directories = root.get_directories();
            create_series(&root, "named").await;
            for _ in 0..3 {
                directories.allocate_file().await.unwrap().write(0, "data").await.unwrap();
            }
            match is_flushed {
                true => directories.get_client().flush_requests().await,
                false => sleep(Duration::from_secs(3)).await,
            }
            let status = grid.create_manager().0.survey_grid().await;
            assert_eq!((status.files.unfinished, status.files.degraded), (0, 0));
        });
    }
}

#[test]
fn release_of_an_allocation_removes_no_written_share() {
    run_simulation(async {
        let Fixture { grid, root } = Fixture::start(0).await;
        let file = root.get_directories().allocate_file().await.unwrap();
        file.write(0, "data").await.unwrap();
        let capability = file.get_capability().clone();
        file.release_allocation();
        sleep(Duration::from_secs(3)).await;
        let file = grid.create_client().open_file(&capability).await.unwrap();
        assert_eq!(file.read(0, 4).await.unwrap().data, "data");
    });
}
