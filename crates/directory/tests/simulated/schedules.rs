//! The file that holds a root's purge schedule.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::sleep;
use truckee_client::File;
use truckee_directory::Precondition::Any;
use truckee_directory::{Directory, Owner};
use truckee_testkit::run_simulation;

use crate::support::*;

async fn open_schedule_file(root: &Directory) -> File {
    let mut files = root.list_owned_files().await.unwrap();
    files.retain(|file| matches!(file.owner, Owner::Schedule | Owner::Creation));
    assert!(files.len() == 1 && files[0].owner == Owner::Schedule, "{files:?}");
    root.get_directories().get_client().open_file(&files[0].capability).await.unwrap()
}

/// Creates and removes a file in the directory `shot` of `root`.
async fn create_trash(root: &Directory, name: &str) -> File {
    let shot = open_path(root, "shot").await;
    let file = create_file(&shot, name).await;
    shot.remove_file(name.as_bytes(), Any).await.map(|_| file).unwrap()
}

#[test]
fn changes_and_purges_below_the_root_do_not_write_it() {
    run_simulation(async {
        let fixture = Fixture::start(0).await;
        create_directory(&fixture.root, "shot").await;
        let fetch_version = async || fixture.root.get_file().get_status().await.unwrap().version;
        let (version, (_client, root)) =
            (fetch_version().await, fixture.connect_client(Duration::ZERO).await);
        let (file, shot) = (create_trash(&root, "old").await, open_path(&root, "shot").await);
        let frames = create_directory(&shot, "frames").await;
        create_file(&shot, "frame").await;
        shot.rename_entry(b"frame", &frames, b"frame", Any).await.unwrap();
        shot.remove_tree(b"frames", Any).await.unwrap();
        let (_collector, later_root) = fixture.connect_later_client(3 * LONG_RETENTION).await;
        assert_eq!(purge_trash(&later_root).await, 2);
        assert!(is_deleted(&file).await);
        assert_eq!(fetch_version().await, version);
    });
}

#[test]
fn racing_clients_share_one_schedule_file_which_is_purged_with_its_root() {
    run_simulation(async {
        let fixture = Fixture::start(0).await;
        let project = create_directory(&fixture.root, "project").await;
        create_directory(&project, "shot").await;
        let clients = join_all(
            (0..8).map(|_| fixture.open_capability(project.get_capability(), Duration::ZERO)),
        )
        .await;
        let removals = (0..)
            .zip(&clients)
            .map(async |(index, (_, root))| create_trash(root, &format!("{index}")).await);
        join_all(removals).await;
        sleep(Duration::from_secs(1)).await;
        assert_eq!(purge_trash(&clients[0].1).await, clients.len());
        let schedule_file = open_schedule_file(&project).await;
        fixture.root.remove_tree(b"project", Any).await.unwrap();
        purge_trash(&fixture.root).await;
        assert!(is_deleted(&schedule_file).await);
    });
}

#[test]
fn root_takes_the_records_of_a_deleted_schedule_file() {
    run_simulation(async {
        let fixture = Fixture::start(0).await;
        create_directory(&fixture.root, "shot").await;
        open_schedule_file(&fixture.root).await.delete().await.unwrap();
        let (_client, root) = fixture.connect_client(Duration::ZERO).await;
        let file = create_trash(&root, "old").await;
        purge_trash(&root).await;
        assert!(is_deleted(&file).await);
    });
}
