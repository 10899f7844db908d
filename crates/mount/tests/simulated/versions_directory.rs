//! The unlisted directory `.versions`.

use fuser::{Errno, FileAttr, FileType, INodeNo, OpenFlags};
use libc::{O_RDONLY, O_RDWR, O_TRUNC};
use tokio::time::sleep;
use truckee_directory::{Attributes, FileKind};
use truckee_mount::{ThreadId, Volume};
use truckee_testkit::run_simulation;

use crate::history::{open_root, read_versions};
use crate::page_cache::{SECOND, run_with_page_cache, run_with_short_version_lists};
use crate::process::Process;
use crate::support::Fixture;

const CALLER: ThreadId = ThreadId(1);

pub async fn look_up_path(volume: &Volume, path: &str) -> Result<FileAttr, Errno> {
    let root = volume.get_attributes(INodeNo::ROOT, None, CALLER).await.unwrap();
    // A lookup returns the node ID in `ino`, but `get_attributes` returns `st_ino`.
    let mut attributes = FileAttr { ino: INodeNo::ROOT, ..root };
    for name in path.split_terminator('/') {
        let lookup = Box::pin(volume.look_up_entry(attributes.ino, name.as_bytes(), CALLER));
        attributes = lookup.await.map_err(|failure| failure.0)?;
    }
    Ok(attributes)
}

pub async fn list_names(volume: &Volume, path: &str) -> Vec<String> {
    let handle = volume.open_listing(look_up_path(volume, path).await.unwrap().ino).unwrap();
    let mut names = Vec::new();
    let listing = volume.read_listing(handle, 0, |entry| {
        names.push(String::from_utf8(entry.name.clone()).unwrap());
        false
    });
    listing.await.unwrap();
    names.split_off(2)
}

#[test]
fn saves_do_not_evict_the_version_that_is_open() {
    run_with_short_version_lists(async |mounts| {
        let (volume, saver) = (&mounts.local, Process::new(&mounts.local, 2));
        for contents in ["A", "B", "C", "D", "E"] {
            saver.write_file("f", contents).await.unwrap();
        }
        let path = format!(".versions/f/{}", list_names(volume, ".versions/f").await[1]);
        let number = look_up_path(volume, &path).await.unwrap().ino;
        volume.open_file(number, OpenFlags(O_RDONLY), CALLER).await.unwrap();
        for contents in ["F", "G"] {
            saver.write_file("f", contents).await.unwrap();
        }
        assert_eq!(read_versions(mounts, "f").await, ["F", "E", "D", "B"]);
    });
}

#[test]
fn deleted_version_fails_and_returns_no_other_bytes() {
    run_with_page_cache(async |mounts| {
        let volume = &mounts.local;
        Process::new(&mounts.remote, 2).write_file("file", "new").await.unwrap();
        let path = format!(".versions/file/{}", list_names(volume, ".versions/file").await[0]);
        let number = look_up_path(volume, &path).await.unwrap().ino;
        let open_file = async |flags| {
            volume.open_file(number, OpenFlags(flags), CALLER).await.map_err(|it| it.0)
        };
        for flags in [O_RDWR, O_RDONLY | O_TRUNC] {
            assert_eq!(open_file(flags).await, Err(Errno::EROFS));
        }
        let handle = open_file(O_RDONLY).await.unwrap();

        let root = open_root(mounts).await;
        let file = root.open_file(&root.get_entry(b"file").await.unwrap()).await.unwrap();
        file.delete_all_versions().await.unwrap();
        assert_eq!(look_up_path(volume, &path).await.err(), Some(Errno::ENOENT));
        // Servers keep any replaced version readable for a short time.
        sleep(60 * SECOND).await;
        let result = volume.read_file(handle, 0, 9, CALLER).await;
        assert_eq!(result.map_err(|failure| failure.0), Err(Errno::ESTALE));
    });
}

#[test]
fn only_listed_names_exist() {
    run_with_page_cache(async |mounts| {
        let (volume, saver) = (&mounts.local, Process::new(&mounts.local, 1));
        saver.write_file("file", "new").await.unwrap();
        saver.write_file("other", "1").await.and(saver.write_file("new", "2").await).unwrap();
        saver.rename_file("new", "other").await.unwrap();
        assert_eq!(list_names(volume, "").await, ["file", "other"]);
        assert_eq!(list_names(volume, ".versions").await, ["file", "other"]);
        let retained_name = &list_names(volume, ".versions/file").await[0];
        let trashed_name = &list_names(volume, ".versions/other").await[0];
        for path in [
            "missing".into(),
            ".versions".into(),
            "file/x".into(),
            format!("file/{retained_name}.swp"),
            format!("file/{trashed_name}"),
            format!("other/{retained_name}"),
        ] {
            let result = look_up_path(volume, &format!(".versions/{path}")).await;
            assert_eq!(result.err(), Some(Errno::ENOENT), "{path}");
        }
    });
}

#[test]
fn stored_entry_of_that_name_is_not_hidden() {
    run_with_page_cache(async |mounts| {
        assert_eq!(
            look_up_path(&mounts.local, ".versions").await.unwrap().kind,
            FileType::Directory
        );
        let root = open_root(mounts).await;
        root.create_file(b".versions", Attributes::new(FileKind::File), "stored").await.unwrap();
        assert_eq!(Process::new(&mounts.local, 1).read_file(".versions").await, "stored");
        assert_eq!(list_names(&mounts.local, "").await, [".versions", "file"]);
    });
}

#[test]
fn read_capability_has_no_versions_directory() {
    run_simulation(async {
        let mut fixture = Fixture::start().await;
        let volume = fixture.start_volume().await;
        for contents in ["secret", "public"] {
            Process::new(&volume, 1).write_file("file", contents).await.unwrap();
        }
        fixture.root = fixture.root.to_read().unwrap();
        let reader = fixture.start_volume().await;
        assert_eq!(Process::new(&reader, 1).read_file("file").await, "public");
        assert_eq!(look_up_path(&reader, ".versions").await.err(), Some(Errno::ENOENT));
    });
}

#[test]
fn save_to_a_file_that_another_mount_has_recreated_is_listed() {
    run_with_page_cache(async |mounts| {
        let (volume, remover) = (&mounts.local, Process::new(&mounts.remote, 2));
        let file = Process::new(volume, 1).open_file("file", O_RDWR).await.unwrap();
        remover.remove_file("file").await.and(remover.write_file("file", "new").await).unwrap();
        file.write_bytes(0, "saved").await.and(file.close_file().await).unwrap();

        assert_eq!(Process::new(volume, 3).read_file("file").await, "new");
        let path = format!(".versions/file/{}", list_names(volume, ".versions/file").await[0]);
        let number = look_up_path(volume, &path).await.unwrap().ino;
        let handle = volume.open_file(number, OpenFlags(O_RDONLY), CALLER).await.unwrap();
        assert_eq!(volume.read_file(handle, 0, 5, CALLER).await.unwrap(), "saved");
    });
}

#[test]
fn removed_backup_of_a_save_is_listed_under_the_saved_name() {
    run_with_page_cache(async |mounts| {
        let (volume, editor) = (&mounts.local, Process::new(&mounts.local, 2));
        editor.read_file("file").await;
        editor.rename_file("file", "file~").await.unwrap();
        for name in ["file", "file.unrelated"] {
            editor.write_file(name, "new contents").await.unwrap();
        }
        editor.remove_file("file~").await.and(editor.remove_file("file.unrelated").await).unwrap();
        let names = list_names(volume, ".versions/file").await;
        assert_eq!(names.len(), 1);
        let path = format!(".versions/file/{}", names[0]);
        assert_eq!(look_up_path(volume, &path).await.unwrap().size, "old".len() as u64);
    });
}
