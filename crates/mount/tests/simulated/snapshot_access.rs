//! Who can read what in `.snapshots`.

use std::sync::Arc;

use fuser::Errno;
use truckee_client::Edit;
use truckee_directory::{
    Attributes, Directories, Directory, FileKind, MAX_LIST_ENTRIES, Precondition,
};
use truckee_mount::{MountOptions, Volume};
use truckee_testkit::run_simulation;

use crate::support::{EmptyKernel, Fixture};
use crate::versions_directory::{list_names, look_up_path};

/// Starts a volume with `--allow-other`, and also returns its root through another client.
pub async fn start_shared_volume(fixture: &Fixture, pins_open_files: bool) -> (Volume, Directory) {
    let open_root = async || {
        let client = (*fixture.grid.create_client()).clone();
        Directories::new(client, Default::default()).open_root(&fixture.root).await.unwrap()
    };
    let options = MountOptions {
        recovery_directory: fixture.recovery_directory.path().into(),
        pins_open_files,
        is_read_only: false,
        allows_other_users: true,
        hides_versions: false,
    };
    let volume = Volume::new(open_root().await, "/mount".into(), options, Arc::new(EmptyKernel));
    (volume, open_root().await)
}

async fn create_snapshot(fixture: &Fixture) {
    let (manager, _client) = fixture.grid.create_manager();
    manager.create_snapshot("daily").await.unwrap();
}

async fn create_directory(parent: &Directory, name: &str, mode: u16) -> Directory {
    let attributes = Attributes { mode, ..Attributes::new(FileKind::Directory) };
    Box::pin(parent.create_directory(name.as_bytes(), attributes)).await.unwrap().1
}

async fn get_mode(volume: &Volume, path: &str) -> u16 {
    look_up_path(volume, path).await.unwrap().perm
}

#[test]
fn directory_that_was_below_a_private_one_shows_its_snapshot_only_to_its_owner() {
    run_simulation(async {
        let fixture = Fixture::start().await;
        let (volume, root) = start_shared_volume(&fixture, false).await;
        let (home, opened) = (
            create_directory(&root, "home", 0o700).await,
            create_directory(&root, "opened", 0o700).await,
        );
        let team = create_directory(&root, "team", 0o750).await;
        for parent in [&home, &opened, &team] {
            let project = create_directory(parent, "project", 0o755).await;
            create_directory(&project, "shots", 0o755).await;
        }
        create_snapshot(&fixture).await;
        home.rename_entry(b"project", &root, b"moved", Precondition::Absent).await.unwrap();
        team.rename_entry(b"project", &team, b"renamed", Precondition::Absent).await.unwrap();
        let edit = Attributes::update_in_edit(Edit::new(), |attributes| attributes.mode = 0o755);
        opened.get_file().commit(edit.retry_on_conflict()).await.unwrap();
        for (path, expected) in [
            ("moved", 0o700),
            ("moved/shots", 0o700),
            ("opened/project", 0o700),
            ("team/renamed/shots", 0o755),
        ] {
            assert_eq!(
                get_mode(&volume, &format!("{path}/.snapshots/daily")).await,
                expected,
                "{path}"
            );
        }
    });
}

#[test]
fn file_that_has_taken_the_name_restricts_a_snapshot() {
    run_simulation(async {
        let fixture = Fixture::start().await;
        let (volume, root) = start_shared_volume(&fixture, false).await;
        let public = Attributes::new(FileKind::File);
        for name in [&b"saved"[..], b"removed"] {
            Box::pin(root.create_file(name, public, "old")).await.unwrap();
        }
        create_snapshot(&fixture).await;
        for name in [&b"saved"[..], b"removed"] {
            root.rename_entry(name, &root, &[b"old-", name].concat(), Precondition::Absent)
                .await
                .unwrap();
        }
        Box::pin(root.create_file(b"saved", Attributes { mode: 0o600, ..public }, "new"))
            .await
            .unwrap();
        assert_eq!(get_mode(&volume, ".snapshots/daily/saved").await, 0o600);
        assert_eq!(get_mode(&volume, ".snapshots/daily/removed").await, 0o644);
    });
}

#[test]
fn read_capability_has_no_snapshots_directory() {
    run_simulation(async {
        let mut fixture = Fixture::start().await;
        fixture.root = fixture.root.to_read().unwrap();
        let reader = fixture.start_volume().await;
        assert_eq!(look_up_path(&reader, ".snapshots").await.err(), Some(Errno::ENOENT));
    });
}

#[test]
fn listing_continues_after_a_page_of_scratch_files() {
    run_simulation(async {
        let fixture = Fixture::start().await;
        let (volume, root) = start_shared_volume(&fixture, false).await;
        let attributes =
            Attributes { is_scratch_directory: true, ..Attributes::new(FileKind::Directory) };
        let (_, scratch) = root.create_directory(b"scratch", attributes).await.unwrap();
        let names = Vec::from_iter((0..MAX_LIST_ENTRIES).map(|index| index.to_string()));
        for names in names.chunks(64) {
            let attributes = Attributes::new(FileKind::File);
            let creations =
                names.iter().map(|it| scratch.create_file(it.as_bytes(), attributes, ""));
            futures::future::try_join_all(creations).await.unwrap();
        }
        create_directory(&scratch, "last", 0o755).await;
        create_snapshot(&fixture).await;
        assert_eq!(list_names(&volume, ".snapshots/daily/scratch").await, ["last"]);
    });
}
