//! Paths through directories that another client replaces, renames, removes or links.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Duration;

use futures::future::try_join_all;
use rustix::fs::{Mode, OFlags, mkdirat, open, openat, renameat};
use rustix::io::Errno;
use truckee_directory::{Directories, FileKind, NewEntry, Precondition};

use crate::harness::{Mount, assert_errno, start_grid};
use crate::shell::run_script;

fn open_relative(directory: &File, name: &str, flags: OFlags) -> io::Result<File> {
    Ok(openat(directory, name, flags, Mode::from(0o644))?.into())
}

#[test]
fn every_call_finds_a_replaced_directory_at_once() {
    let (grid, root) = start_grid();
    let [publisher, user] = [(); 2].map(|()| Mount::start(&grid, &root, &[]));
    type Call = fn(&Path);
    let calls: [(Call, &str); 8] = [
        (|path| assert_eq!(fs::read(path.join("file")).unwrap(), b"new"), "file"),
        (|path| assert_eq!(path.join("file").metadata().unwrap().len(), 3), "file"),
        (|path| assert_eq!(fs::read_dir(path).unwrap().count(), 1), "file"),
        (|path| fs::write(path.join("created"), "").unwrap(), "created file"),
        (|path| fs::create_dir(path.join("obsolete")).unwrap(), "file obsolete"),
        (|path| fs::rename(path.join("file"), path.join("renamed")).unwrap(), "renamed"),
        (|path| fs::remove_file(path.join("file")).unwrap(), "*"),
        // `cp FILE DIRECTORY` makes these two calls.
        (
            |path| {
                let directory = open(path, OFlags::PATH, Mode::empty()).unwrap().into();
                open_relative(&directory, "copy", OFlags::CREATE).unwrap();
            },
            "copy file",
        ),
    ];
    let (publisher, path) = (publisher.get_path(""), user.get_path("current/shots"));
    run_script(&publisher, "mkdir -p current/shots");
    for (index, (call, expected_names)) in calls.into_iter().enumerate() {
        run_script(&publisher, "mkdir -p next/shots; printf new > next/shots/file");
        run_script(&path, "printf outdated > file; mkdir -p obsolete");
        fs::rename(publisher.join("current"), publisher.join(format!("old-{index}"))).unwrap();
        fs::rename(publisher.join("next"), publisher.join("current")).unwrap();
        call(&path);
        assert_eq!(run_script(&publisher, "cd current/shots; echo *"), expected_names);
    }
}

#[test]
fn directory_descriptor_follows_a_rename_by_another_client() {
    let (grid, root) = start_grid();
    let [first, second] = [(); 2].map(|()| Mount::start(&grid, &root, &[]));
    fs::create_dir_all(first.get_path("draft/shot")).unwrap();
    let directory = File::open(second.get_path("draft/shot")).unwrap();
    run_script(&first.get_path(""), "mv draft final; mkdir -p draft/shot");

    // In the second round the kernel has learned that the old path leads to another directory.
    for name in ["a", "b"] {
        let flags = OFlags::CREATE | OFlags::WRONLY;
        mkdirat(&directory, "take", Mode::RWXU).unwrap();
        open_relative(&directory, "take/file", flags).unwrap().write_all(b"data").unwrap();
        mkdirat(&directory, name, Mode::RWXU).unwrap();
        renameat(&directory, "take", &directory, format!("{name}/take")).unwrap();
        let path = first.get_path(&format!("final/shot/{name}/take/file"));
        assert_eq!(fs::read(path).unwrap(), b"data");
        assert_eq!(fs::read_dir(second.get_path("draft/shot")).unwrap().count(), 0);
    }
}

#[test]
fn directory_descriptor_reaches_nothing_in_a_removed_tree() {
    let (grid, root) = start_grid();
    let mount = Mount::start(&grid, &root, &[]);
    run_script(&mount.get_path(""), "mkdir -p film/shot; echo data > film/shot/file");
    let directory = File::open(mount.get_path("film/shot")).unwrap();
    grid.run(&["rm", "-r", &format!("{root}/film")]).expect_text();
    assert_errno(open_relative(&directory, "file", OFlags::WRONLY), Errno::NOENT);
    assert_errno(open_relative(&directory, "other", OFlags::CREATE), Errno::NOENT);
    grid.run(&["trash", "restore", &format!("{root}/film")]).expect_text();
    open_relative(&directory, "file", OFlags::WRONLY).unwrap();
}

#[test]
fn rmdir_that_races_creations_loses_no_file() {
    let (grid, root) = start_grid();
    let [remover, first, second] = [(); 3].map(|()| Mount::start(&grid, &root, &[]));
    // The delay converges on the time at which the removal and the creation collide.
    let mut delay = Duration::from_millis(4);
    for index in 0..50 {
        let name = &index.to_string();
        let directory = &remover.get_path(name);
        fs::create_dir(directory).unwrap();
        let create_file = |mount: &Mount, file_name| {
            File::create(mount.get_path(name).join(file_name))?.sync_all()
        };
        let (removal, creations) = std::thread::scope(|scope| {
            let creation = scope.spawn(|| create_file(&first, "first"));
            let removal = scope.spawn(|| {
                std::thread::sleep(delay);
                fs::remove_dir(directory)
            });
            // The second mount takes the name as soon as it is free.
            let is_listed = || {
                fs::read_dir(second.get_path(""))
                    .unwrap()
                    .any(|entry| entry.unwrap().file_name() == **name)
            };
            while !removal.is_finished() && is_listed() {}
            let recreation = fs::create_dir_all(second.get_path(name))
                .and_then(|()| create_file(&second, "second"));
            (removal.join().unwrap(), [("first", creation.join().unwrap()), ("second", recreation)])
        });
        delay = delay
            .mul_f64(if creations[0].1.is_ok() { 0.8 } else { 1.25 })
            .min(Duration::from_millis(300));
        if removal.is_err() {
            assert_errno(removal, Errno::NOTEMPTY);
        }
        for (file_name, result) in creations {
            assert_eq!(directory.join(file_name).exists(), result.is_ok());
            if result.is_err() {
                assert_errno(result, Errno::NOENT);
            }
        }
    }
}

#[test]
fn linked_directory_has_its_own_parent_and_survives_removal_of_the_link() {
    let (grid, root) = start_grid();
    let mount = Mount::start(&grid, &root, &[]);
    let top = mount.get_path("");
    run_script(&top, "mkdir -p a/assets/props b; echo a > a/edit; echo b > b/edit");
    let longest_path = format!("b/{}", "n".repeat(255));
    for (source, link) in [("a/assets", "b/assets"), ("a/assets", &longest_path), ("", "b/top")] {
        grid.run(&["ln", &format!("{root}/{source}"), &format!("{root}/{link}")]).expect_text();
    }
    for (film, other) in [("a", "b"), ("b", "a")] {
        let script = format!(
            "top=$PWD; cd {film}/assets/props; test -d $top/{other}/assets/props; cat ../../edit"
        );
        assert_eq!(run_script(&top, &script), film);
    }
    assert_eq!(run_script(&top, "cat b/top/b/top/a/edit"), "a");

    run_script(&top, "cd b/assets/props; echo data > model; : > unused; rm unused");
    let get_number = |path: &str| top.join(path).join("props/model").metadata().unwrap().ino();
    assert_eq!(get_number("a/assets"), get_number(&longest_path));
    assert_eq!(run_script(&top, "mv b/assets moved; cat moved/props/model"), "data");
    assert_eq!(run_script(&top, "rm -r moved b; echo * a/assets/*/*"), "a a/assets/props/model");
    grid.assert_contents(&format!("{root}/a/assets/props/model"), b"data\n");
}

#[test]
fn kernel_forgets_unused_inodes_and_keeps_open_ones() {
    const LINK_COUNT: usize = 20_000;
    let (grid, root) = start_grid();
    // Each link to a directory has its own inode, and needs no new file.
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let directories = Directories::new(grid.connect_client(), Default::default());
        let root = &directories.open_root(&root.parse().unwrap()).await.unwrap();
        let link = &NewEntry {
            kind: FileKind::Directory,
            capability: root.get_capability().clone(),
            is_owner: false,
        };
        let insert_link = async |index| {
            root.insert_entry(format!("{index:05}").as_bytes(), link, Precondition::Absent).await
        };
        try_join_all((0..LINK_COUNT).map(insert_link)).await.unwrap();
    });
    let mount = Mount::start(&grid, &root, &[]);
    let file = mount.open_or_create("open");
    for index in 0..LINK_COUNT {
        mount.get_path(&format!("{index:05}")).symlink_metadata().unwrap();
    }
    let descriptor_path = format!("/proc/self/fd/{}", std::os::fd::AsRawFd::as_raw_fd(&file));
    assert_eq!(fs::read_link(descriptor_path).unwrap(), mount.get_path("open"));
    let log = mount.read_log();
    let last_count: usize =
        log.rsplit("inode_count=").next().unwrap().lines().next().unwrap().parse().unwrap();
    assert!(last_count < 18_000 || log.contains("needs Linux 6.18"), "{log}");
}
