//! A mount that is no longer at its original mount point still follows other clients' sizes.

use std::fs::{self, File};
use std::io::{Seek, Write};
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::process::Command;

use crate::harness::{Mount, start_grid};
use crate::page_copies::send_bytes;

/// Unmounts its path when it is dropped.
struct BindMount(PathBuf);

impl Drop for BindMount {
    fn drop(&mut self) {
        _ = Command::new("umount").arg("--lazy").arg(&self.0).status();
    }
}

/// Checks that a copy through each new `open` of `path` has all that `writer` has appended.
fn check_growing_copies(writer: &Mount, path: &Path) {
    let mut output = File::options().append(true).open(writer.get_path("f")).unwrap();
    let _first_input = File::open(path).unwrap();
    for size in [200, 300, 400, 500] {
        output.write_all(&[1; 100]).unwrap();
        assert_eq!(send_bytes(&File::open(path).unwrap(), 4096).unwrap(), vec![1; size]);
    }
}

#[test]
fn new_open_has_the_current_size_after_a_lazy_unmount() {
    let (grid, root) = start_grid();
    let [writer, reader] = [(); 2].map(|()| Mount::start(&grid, &root, &[]));
    fs::write(writer.get_path("f"), [1; 100]).unwrap();
    let directory = File::open(reader.get_path("")).unwrap();
    reader.run_fusermount();
    check_growing_copies(&writer, format!("/proc/self/fd/{}/f", directory.as_raw_fd()).as_ref());
}

#[test]
fn lock_has_the_current_size_in_a_bind_mount_that_outlasts_the_original() {
    // `mount --bind` needs root.
    if !rustix::process::getuid().is_root() {
        return;
    }
    let (grid, root) = start_grid();
    let [writer, original] = [(); 2].map(|()| Mount::start(&grid, &root, &[]));
    fs::write(writer.get_path("f"), [1; 100]).unwrap();
    let bind_mount = BindMount(grid.get_path("bind mount"));
    fs::create_dir(&bind_mount.0).unwrap();
    let mut command = Command::new("mount");
    command.arg("--bind").arg(original.get_path("")).arg(&bind_mount.0);
    assert!(command.status().unwrap().success());
    original.run_fusermount();
    let mut file = File::options().append(true).open(bind_mount.0.join("f")).unwrap();
    check_growing_copies(&writer, &bind_mount.0.join("f"));
    file.lock().and_then(|()| file.write_all(b"!")).unwrap();
    assert_eq!(file.stream_position().unwrap(), 501);
}
