//! One file has one `st_ino` and one owner, and all threads of a process have one process ID.

use std::fs::{self, File};
use std::os::unix::fs::{DirEntryExt, MetadataExt};
use std::os::unix::process::CommandExt;
use std::process::Command;

use rustix::io::Errno;
use truckee_client::Edit;
use truckee_directory::{Attributes, Directories};

use crate::harness::{Mount, assert_errno, open_read_write, start_grid};
use crate::shell::run_script;

#[test]
fn thread_whose_name_is_not_utf8_has_the_base_of_its_process() {
    let (grid, root) = start_grid();
    let [local, remote] = [(); 2].map(|()| Mount::start_in_shared_namespace(&grid, &root));
    let path = local.get_path("f");
    run_script(&remote.get_path(""), "printf base > f");
    fs::read(&path).unwrap();
    run_script(&remote.get_path(""), "printf remote > f");
    // Linux truncates the name to 15 bytes, inside the eighth character.
    let saver = std::thread::Builder::new().name("é".repeat(8));
    assert_errno(saver.spawn(|| fs::write(path, "stale")).unwrap().join().unwrap(), Errno::STALE);
    grid.assert_contents(&format!("{root}/f"), b"remote");
}

#[test]
fn file_has_one_inode_number_through_a_read_only_link() {
    let (grid, root) = start_grid();
    let mount = Mount::start(&grid, &root, &[]);
    run_script(&mount.get_path(""), "mkdir assets; printf data > assets/f");
    let (source, link) = (format!("{root}/assets"), format!("{root}/view"));
    grid.run(&["ln", "--read-only", &source, &link]).expect_text();
    let listed_entry = fs::read_dir(mount.get_path("view")).unwrap().next().unwrap().unwrap();
    let numbers = ["assets/f", "view/f"].map(|name| mount.get_path(name).metadata().unwrap().ino());
    assert_eq!(numbers, [listed_entry.ino(); 2]);
    run_script(&mount.get_path(""), "! cp view/f assets/");
    grid.assert_contents(&format!("{source}/f"), b"data");
}

#[test]
fn pinned_reader_and_writer_have_one_inode_number() {
    let (grid, root) = start_grid();
    grid.run_with_input(&["put", "-", &format!("{root}/f")], b"data").expect_text();
    let mount = Mount::start(&grid, &root, &["--pin"]);
    let reader = File::open(mount.get_path("f")).unwrap();
    let writer = open_read_write(&mount.get_path("f"));
    assert_eq!(reader.metadata().unwrap().ino(), writer.metadata().unwrap().ino());
}

#[test]
fn symbolic_link_replaces_a_directory_link() {
    let (grid, root) = start_grid();
    let mount = Mount::start(&grid, &root, &[]);
    run_script(&mount.get_path(""), "mkdir old new; : > old/f");
    grid.run(&["ln", &format!("{root}/old"), &format!("{root}/link")]).expect_text();
    assert_eq!(
        run_script(&mount.get_path(""), "ln -sfn new link; readlink link; ls old"),
        "new\nf"
    );
}

#[test]
fn open_file_moves_onto_its_link() {
    let (grid, root) = start_grid();
    grid.run_with_input(&["put", "-", &format!("{root}/f")], b"data").expect_text();
    grid.run(&["ln", &format!("{root}/f"), &format!("{root}/link")]).expect_text();
    let mount = Mount::start_in_shared_namespace(&grid, &root);
    let _files = ["link", "f"].map(|name| fs::File::open(mount.get_path(name)).unwrap());
    fs::rename(mount.get_path("f"), mount.get_path("link")).unwrap();
    assert!(!mount.get_path("f").exists());
    assert_eq!(fs::read(mount.get_path("link")).unwrap(), b"data");
}

#[test]
fn rename_does_not_take_the_target_name_of_a_directory_link() {
    let (grid, root) = start_grid();
    for name in ["shared", "other"] {
        grid.run(&["mkdir", &format!("{root}/{name}")]).expect_text();
    }
    grid.run(&["ln", &format!("{root}/shared"), &format!("{root}/link")]).expect_text();
    let mount = Mount::start(&grid, &root, &[]);
    let result = fs::rename(mount.get_path("other"), mount.get_path(".truckee-link.link"));
    assert_eq!(result.unwrap_err().kind(), std::io::ErrorKind::ResourceBusy);
}

/// A known bug: Linux refuses by its cached owner, and sends no request.
#[test]
#[should_panic(expected = "the new owner is refused")]
fn new_owner_sets_the_times_through_an_open_descriptor() {
    let (grid, root) = start_grid();
    grid.run_with_input(&["put", "-", &format!("{root}/f")], b"data").expect_text();
    let set_owner = |user_id: Option<u32>| {
        tokio::runtime::Runtime::new().unwrap().block_on(async {
            let directories = Directories::new(grid.connect_client(), Default::default());
            let root = directories.open_root(&root.parse().unwrap()).await.unwrap();
            let file = root.open_file(&root.get_entry(b"f").await.unwrap()).await.unwrap();
            let edit = Attributes::update_in_edit(Edit::new(), move |attributes| {
                (attributes.user_id, attributes.mode) = (user_id, 0o666);
            });
            directories.commit_attribute_edit(&file, edit.retry_on_conflict()).await.unwrap();
        })
    };
    set_owner(Some(70_001));
    // Root may set the times of any file, so it runs `touch` as another user.
    let other_id = rustix::process::geteuid().is_root().then_some(65534);
    let mount = Mount::start(&grid, &root, other_id.map_or(&[], |_| &["--allow-other"]));
    let mut command = Command::new("touch");
    command.args(["-d", "@1", "-"]).env("LC_ALL", "C").stdout(mount.open_or_create("f"));
    if let Some(id) = other_id {
        command.uid(id).gid(id);
    }
    set_owner(other_id);
    let error = String::from_utf8(command.output().unwrap().stderr).unwrap();
    assert!(!error.contains("Operation not permitted"), "the new owner is refused");
    assert_eq!(error, "");
}
