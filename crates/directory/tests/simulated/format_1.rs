//! A tree that release 0.1.0 wrote, with two renames that were killed. See `../format_1/generate`.

use std::fs;
use std::time::Duration;

use truckee_client::{Capability, Edit, Encoding, File};
use truckee_directory::Precondition::{Absent, Any};
use truckee_directory::{Attributes, Directory, FileKind};
use truckee_testkit::run_simulation;

use crate::support::*;

const DATA_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/format_1");

/// Stores the recorded bytes of `name` under its recorded key.
async fn load_file(fixture: &Fixture, name: &str, kind: FileKind) -> File {
    let text = fs::read_to_string(format!("{DATA_DIRECTORY}/{name}.capability")).unwrap();
    let mut key = text.parse::<Capability>().unwrap().get_write_key().cloned();
    let client = fixture.root.get_directories().get_client();
    let file = client.allocate_file_with_keys(Encoding::default(), false, || key.take().unwrap());
    let (file, bytes) = (file.await.unwrap(), fs::read(format!("{DATA_DIRECTORY}/{name}.bytes")));
    let edit = Edit::new().write(0, bytes.unwrap());
    file.commit(edit.set_metadata(Attributes::new(kind).to_metadata())).await.unwrap();
    file
}

/// Returns the root, and the files `accepted`, `undecided` and `trashed`.
async fn load_tree(fixture: &Fixture) -> (Directory, Vec<File>) {
    let mut files = Vec::new();
    for name in ["accepted", "undecided", "trashed"] {
        files.push(load_file(fixture, name, FileKind::File).await);
    }
    for name in ["source", "destination"] {
        load_file(fixture, name, FileKind::Directory).await;
    }
    let root = load_file(fixture, "root", FileKind::Directory).await;
    (fixture.root.get_directories().open_root(root.get_capability()).await.unwrap(), files)
}

async fn read_format_version(directory: &Directory) -> u8 {
    directory.get_file().read(2, 1).await.unwrap().data[0]
}

#[test]
fn unfinished_renames_end_with_one_name_that_owns_the_file() {
    run_simulation(async {
        let fixture = Fixture::start(0).await;
        let (root, files) = load_tree(&fixture).await;
        let (source, destination) =
            (open_path(&root, "source").await, open_path(&root, "destination").await);
        assert_eq!(read_format_version(&destination).await, 1);
        assert_eq!(list_names(&destination).await, ["accepted"]);
        destination.remove_file(b"accepted", Any).await.unwrap();
        assert_eq!(read_format_version(&destination).await, 2);
        assert_eq!(list_names(&source).await, ["undecided"]);
        assert!(source.get_entry(b"undecided").await.unwrap().is_owner);

        let [trashed] = &source.list_trash().await.unwrap()[..] else {
            panic!("expected one entry")
        };
        assert_eq!(trashed.remover, None);
        source.restore_entry(trashed.id, b"restored").await.unwrap();
        source.rename_entry(b"undecided", &destination, b"moved", Absent).await.unwrap();
        assert_eq!(purge_trash(&root).await, 1);
        for (file, expected) in files.iter().zip([true, false, false]) {
            assert_eq!(is_deleted(file).await, expected);
        }
    });
}

#[test]
fn purging_the_source_frees_only_the_file_that_did_not_move() {
    run_simulation(async {
        let fixture = Fixture::start(0).await;
        let (root, files) = load_tree(&fixture).await;
        root.remove_tree(b"source", Any).await.unwrap();
        purge_trash(&root).await;
        for (file, expected) in files.iter().zip([false, true, true]) {
            assert_eq!(is_deleted(file).await, expected);
        }
    });
}

#[test]
fn a_root_that_cannot_reach_the_destination_never_frees_its_file() {
    run_simulation(async {
        let fixture = Fixture::start(0).await;
        let (root, files) = load_tree(&fixture).await;
        let capability = root.get_entry(b"source").await.unwrap().get_capability().unwrap();
        let (_client, source) = fixture.open_capability(&capability, Duration::ZERO).await;
        assert!(!source.get_entry(b"accepted").await.unwrap().is_owner);
        source.rename_entry(b"accepted", &source, b"renamed", Absent).await.unwrap();
        source.remove_file(b"renamed", Any).await.unwrap();
        purge_trash(&source).await;
        assert!(!is_deleted(&files[0]).await);
    });
}
