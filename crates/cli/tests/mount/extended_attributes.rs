//! Extended attributes through the system calls, and through the programs that copy them.

use std::fs;
use std::io::Write;
use std::path::Path;
use std::process::Command;

use rustix::fs::{XattrFlags, getxattr, removexattr, setxattr};
use rustix::io::Errno;

use crate::exits::assert_newest_version_is_restorable;
use crate::harness::{Mount, close_file, open_read_write, start_grid};
use crate::shell::run_script;

fn read_attribute(path: &Path, name: &str) -> Vec<u8> {
    xattr::get(path, name).unwrap().unwrap_or_else(|| panic!("{path:?} lacks {name}"))
}

#[test]
fn system_calls_follow_xattr_semantics_across_mounts() {
    let (grid, root) = start_grid();
    let mounts = [(); 2].map(|()| Mount::start(&grid, &root, &[]));
    fs::write(mounts[0].get_path("file"), "contents").unwrap();
    fs::create_dir(mounts[0].get_path("directory")).unwrap();
    let (value, no_flags) = (vec![7; 65536], XattrFlags::empty());
    for name in ["file", "directory", ""] {
        let [path, other_path] = mounts.each_ref().map(|mount| mount.get_path(name));
        assert_eq!(xattr::get(&other_path, "user.a").unwrap(), None);
        assert_eq!(setxattr(&path, "user.a", b"", XattrFlags::REPLACE), Err(Errno::NODATA));
        setxattr(&path, "user.a", &value, XattrFlags::CREATE).unwrap();
        assert!(read_attribute(&other_path, "user.a") == value);
        assert_eq!(getxattr(&path, "user.a", &mut [0; 9]), Err(Errno::RANGE));
        assert_eq!(setxattr(&other_path, "user.a", b"", XattrFlags::CREATE), Err(Errno::EXIST));
        assert_eq!(setxattr(&path, "user.b", &value, no_flags), Err(Errno::NOSPC));
        assert_eq!(getxattr(&path, "security.capability", &mut [0; 99]), Err(Errno::OPNOTSUPP));
        setxattr(&other_path, "user.b", b"", no_flags).unwrap();
        assert_eq!(Vec::from_iter(xattr::list(&path).unwrap()), ["user.a", "user.b"]);
        removexattr(&path, "user.b").unwrap();
        assert_eq!(removexattr(&other_path, "user.b"), Err(Errno::NODATA));
    }
    fs::rename(mounts[0].get_path("file"), mounts[0].get_path("directory/file")).unwrap();
    fs::write(mounts[0].get_path("directory/file"), "new").unwrap();
    for name in ["directory/file", "directory"] {
        assert!(read_attribute(&mounts[1].get_path(name), "user.a") == value);
    }
    removexattr(mounts[0].get_path("directory/file"), "user.a").unwrap();
    let mut versions = fs::read_dir(mounts[1].get_path("directory/.versions/file")).unwrap();
    assert!(read_attribute(&versions.next().unwrap().unwrap().path(), "user.a") == value);
    fs::remove_dir_all(mounts[0].get_path("directory")).unwrap();
}

#[test]
fn attribute_change_neither_makes_a_save_stale_nor_commits_half_of_it() {
    let (grid, root) = start_grid();
    let mounts = [(); 2].map(|()| Mount::start(&grid, &root, &[]));
    let [path, other_path] = mounts.each_ref().map(|mount| mount.get_path("file"));
    fs::write(&path, "old").unwrap();
    assert_eq!(fs::read(&path).unwrap(), b"old");
    xattr::set(&other_path, "user.tag", b"red").unwrap();
    let mut file = fs::File::create(&path).unwrap();
    file.write_all(b"first ").unwrap();
    xattr::FileExt::set_xattr(&file, "user.own", b"1").unwrap();
    assert_eq!(fs::read(&other_path).unwrap(), b"old");
    file.write_all(b"second").unwrap();
    close_file(file).unwrap();
    assert_eq!(fs::read(&other_path).unwrap(), b"first second");
    assert_eq!(Vec::from_iter(xattr::list(&other_path).unwrap()), ["user.own", "user.tag"]);
}

#[test]
fn attribute_change_respects_only_locks_of_other_mounts() {
    let (grid, root) = start_grid();
    let mounts = [(); 2].map(|()| Mount::start(&grid, &root, &[]));
    let [path, other_path] = mounts.each_ref().map(|mount| mount.get_path("file"));
    fs::write(&path, "old").unwrap();
    for lock_file in [fs::File::lock, fs::File::lock_shared] {
        let mut file = mounts[0].open_or_create("file");
        lock_file(&file).unwrap();
        xattr::set(&path, "user.tag", b"own").unwrap();
        assert_eq!(
            setxattr(&other_path, "user.tag", b"other", XattrFlags::empty()),
            Err(Errno::BUSY)
        );
        assert_eq!(read_attribute(&other_path, "user.tag"), b"own");
        file.write_all(b"new").unwrap();
        close_file(file).unwrap();
        xattr::set(&other_path, "user.tag", b"other").unwrap();
    }
}

#[test]
fn copying_programs_preserve_attributes() {
    let (grid, root) = start_grid();
    let mount = Mount::start(&grid, &root, &[]);
    fs::create_dir(mount.get_path("source")).unwrap();
    for (name, size) in [("empty", 0), ("small", 9), ("large", 12 << 20)] {
        fs::write(mount.get_path("source").join(name), vec![1; size]).unwrap();
    }
    let names = [".", "empty", "small", "large"];
    for name in names {
        xattr::set(mount.get_path("source").join(name), "user.tag", name.as_bytes()).unwrap();
    }
    for arguments in [["cp", "-a", "source", "cp"], ["rsync", "-aX", "cp/", "rsync"]] {
        let mut command = Command::new(arguments[0]);
        assert!(
            command
                .args(&arguments[1..])
                .current_dir(mount.get_path(""))
                .status()
                .unwrap()
                .success()
        );
    }
    let get_local_path = |name| mount.get_path(name).display().to_string();
    let paths = [
        get_local_path("rsync"),
        format!("{root}/upload"),
        format!("{root}/grid"),
        get_local_path("download"),
    ];
    for pair in paths.windows(2) {
        grid.run(&["cp", "-r", &pair[0], &pair[1]]).expect_bytes();
    }
    for directory in ["cp", "rsync", "upload", "grid", "download"] {
        for name in names {
            assert_eq!(
                read_attribute(&mount.get_path(directory).join(name), "user.tag"),
                name.as_bytes()
            );
        }
    }
    assert!(fs::read(mount.get_path("download/large")).unwrap() == vec![1; 12 << 20]);
}

#[test]
fn save_retains_the_replaced_version_with_its_own_attributes() {
    let (grid, root) = start_grid();
    let mount = Mount::start_in_shared_namespace(&grid, &root);
    let (source, path) = (mount.get_path("source"), mount.get_path("file"));
    let assert_both_versions = || {
        let target = format!("{root}/file");
        assert_eq!(read_attribute(&path, "user.sum"), b"new");
        assert_newest_version_is_restorable(&grid, &target, b"old");
        assert_eq!(read_attribute(&path, "user.sum"), b"old");
    };
    fs::write(&path, "old").unwrap();
    xattr::set(&path, "user.sum", b"old").unwrap();
    for size in [0, 3, 12 << 20] {
        fs::write(&source, vec![1; size]).unwrap();
        xattr::set(&source, "user.sum", b"new").unwrap();
        run_script(&mount.get_path(""), "cp -a source file && cmp source file");
        assert_both_versions();
    }
    let mut file = open_read_write(&path);
    file.write_all(b"new").unwrap();
    xattr::set(&path, "user.sum", b"new").unwrap();
    close_file(file).unwrap();
    assert_both_versions();
}
