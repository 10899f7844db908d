//! Transactions as snapshots show them.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use tokio::time::{sleep, timeout};
use truckee_client::Capability;
use truckee_directory::Precondition::Any;
use truckee_directory::{Directories, Directory};
use truckee_protocol::{FileRequest, Request, Role};
use truckee_testkit::{GridOptions, run_simulation};
use truckee_transport::{Caller, Handler, Outcome};

use crate::faults::run_until_crash;
use crate::support::*;

const SNAPSHOT_NAME: &str = "first";

/// Returns a directory with the files `source/old` and `destination/new`.
async fn create_project(fixture: &Fixture, name: &str) -> Directory {
    let project = create_directory(&fixture.root, name).await;
    create_file(&create_directory(&project, "source").await, "old").await;
    create_file(&create_directory(&project, "destination").await, "new").await;
    project
}

async fn rename_file(project: Directory) {
    let (source, destination) =
        (open_path(&project, "source").await, open_path(&project, "destination").await);
    source.rename_entry(b"old", &destination, b"new", Any).await.unwrap();
}

/// Returns whether the snapshot has all of [`rename_file`], and asserts that it has none of it otherwise.
async fn has_rename(fixture: &Fixture, project: &Capability) -> bool {
    let client = fixture.grid.create_client_with_role(Role::HistoryClient);
    let directories = Directories::new((*client).clone(), Default::default());
    let snapshot = directories.open_snapshot(SNAPSHOT_NAME).await.unwrap();
    let project = snapshot.open_root(project).await.unwrap();
    let is_renamed = list_names(&open_path(&project, "source").await).await.is_empty();
    let destination = open_path(&project, "destination").await;
    let file = destination.open_file(&destination.get_entry(b"new").await.unwrap()).await.unwrap();
    assert_eq!(file.read(0, 10).await.unwrap().data, if is_renamed { "old" } else { "new" });
    is_renamed
}

/// Like [`has_rename`], with both capabilities, and again after the live rename has finished and its
/// trash is purged. It then deletes the snapshot.
async fn check_snapshot(fixture: &Fixture, project: &Directory) -> bool {
    let capabilities = [project.get_capability(), &project.get_capability().to_read().unwrap()];
    let is_renamed = has_rename(fixture, capabilities[0]).await;
    assert_eq!(has_rename(fixture, capabilities[1]).await, is_renamed);
    if !list_names(&open_path(project, "source").await).await.is_empty() {
        assert!(!is_renamed, "the snapshot has a rename that has not happened");
        rename_file(project.clone()).await;
    }
    purge_trash(&fixture.root).await;
    for capability in capabilities {
        assert_eq!(has_rename(fixture, capability).await, is_renamed);
    }
    fixture.grid.create_manager().0.delete_snapshot(SNAPSHOT_NAME).await.unwrap();
    is_renamed
}

#[test]
fn snapshot_has_all_or_none_of_a_rename_that_crashed_at_any_point() {
    run_simulation(async {
        let (fixture, mut outcomes) = (Fixture::start(0).await, BTreeSet::new());
        for write_count in (0..).step_by(5) {
            let project = create_project(&fixture, &write_count.to_string()).await;
            let (client, renamer) =
                fixture.open_capability(project.get_capability(), Duration::ZERO).await;
            let has_finished =
                run_until_crash(&fixture, &client, write_count, rename_file(renamer)).await;
            let source = open_path(&project, "source").await;
            let has_intents = source.has_intents(b"", 10).await.unwrap();
            fixture.grid.create_manager().0.create_snapshot(SNAPSHOT_NAME).await.unwrap();
            let is_renamed = check_snapshot(&fixture, &project).await;
            outcomes.extend(has_intents.then_some(is_renamed));
            if has_finished {
                assert!(is_renamed);
                break;
            }
        }
        assert_both_outcomes(outcomes);
    });
}

#[test]
fn snapshot_lacks_a_paused_rename_that_commits_after_it() {
    run_simulation(async {
        let (fixture, mut outcomes) = (Fixture::start(0).await, BTreeSet::new());
        let network = fixture.grid.get_network();
        for delay_ms in 0.. {
            let project = create_project(&fixture, &delay_ms.to_string()).await;
            let source = open_path(&project, "source").await;
            let (client, renamer) =
                fixture.open_capability(project.get_capability(), Duration::ZERO).await;
            list_names(&renamer).await;
            let create_snapshot = async {
                sleep(Duration::from_millis(delay_ms)).await;
                network.set_paused(client.process.get_node(), true);
                fixture.grid.create_manager().0.create_snapshot(SNAPSHOT_NAME).await.unwrap();
                let has_intents = source.has_intents(b"", 10).await.unwrap();
                network.set_paused(client.process.get_node(), false);
                has_intents
            };
            let ((), has_intents) = tokio::join!(biased; rename_file(renamer), create_snapshot);
            let is_renamed = check_snapshot(&fixture, &project).await;
            outcomes.extend(has_intents.then_some(is_renamed));
            if is_renamed && !has_intents {
                break;
            }
        }
        assert_both_outcomes(outcomes);
    });
}

/// Returns whether the snapshot lacks `source/old`, or `None` if too few servers answer.
async fn find_rename(fixture: &Fixture, project: &Capability) -> Option<bool> {
    let client = fixture.grid.create_client_with_role(Role::HistoryClient);
    let directories = Directories::new((*client).clone(), Default::default());
    let project = directories.open_snapshot(SNAPSHOT_NAME).await.ok()?.open_root(project).await;
    let project = project.ok()?;
    let source = project.open_directory(&project.get_entry(b"source").await.ok()?).await.ok()?;
    Some(source.find_entry(b"old").await.ok()?.is_none())
}

/// Makes each of `servers` ignore every proposal after its first `proposal_count`.
fn drop_later_proposals(fixture: &Fixture, servers: &[usize], proposal_count: usize) {
    for server in servers {
        let received_count = AtomicUsize::new(0);
        let intercept = move |handler: &dyn Handler, caller: &Caller, request| match request {
            Request::File(_, FileRequest::Propose { .. })
                if received_count.fetch_add(1, Ordering::Relaxed) >= proposal_count =>
            {
                Outcome::Pending(Box::pin(std::future::pending()))
            }
            request => handler.handle_request(caller, request),
        };
        fixture.grid.set_interceptor(*server, Some(Arc::new(intercept)));
    }
}

#[test]
fn snapshot_keeps_its_answer_on_a_rename_whose_decision_reached_only_stopped_racks() {
    // Two of six racks have the first four servers.
    let (holders, other_servers) = ([0, 6, 1, 7], [2, 3, 4, 5, 8, 9]);
    let mut outcomes = BTreeSet::new();
    for proposal_count in 0.. {
        let (has_finished, is_renamed) = run_simulation(async {
            let options = GridOptions { rack_count: 6, server_count: 10, ..Default::default() };
            let fixture = Fixture::from_options(options).await;
            let project = create_project(&fixture, "project").await;
            let read_capability = project.get_capability().to_read().unwrap();
            let (client, renamer) =
                fixture.open_capability(project.get_capability(), Duration::ZERO).await;
            list_names(&renamer).await;
            drop_later_proposals(&fixture, &other_servers, proposal_count);
            let has_finished =
                timeout(Duration::from_millis(900), rename_file(renamer)).await.is_ok();
            client.process.kill_process();
            other_servers.iter().for_each(|server| fixture.grid.set_interceptor(*server, None));
            fixture.grid.create_manager().0.create_snapshot(SNAPSHOT_NAME).await.unwrap();
            holders.iter().for_each(|server| fixture.grid.kill_server(*server));
            let first_answer = find_rename(&fixture, &read_capability).await;
            fixture.grid.start_stopped_servers();
            sleep(Duration::from_secs(30)).await;
            let is_renamed = has_rename(&fixture, &read_capability).await;
            assert!(first_answer.is_none_or(|it| it == is_renamed), "the snapshot has changed");
            assert_eq!(has_rename(&fixture, project.get_capability()).await, is_renamed);
            (has_finished, is_renamed)
        });
        if has_finished {
            break;
        }
        outcomes.insert(is_renamed);
    }
    assert_both_outcomes(outcomes);
}
