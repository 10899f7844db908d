//! A new lock gives the kernel the file's current size.

use std::fs::{self, File};
use std::io::{IoSlice, Seek, Write};
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::process::Command;

use rustix::io::{ReadWriteFlags, pwritev2};

use crate::harness::{Mount, open_read_write, start_grid};

/// Each is larger or smaller than the previous one. A size of 1 ends a page with its first byte.
const SIZES: [usize; 5] = [50_000, 100, 4097, 0, 1];

/// Calls `check` under a lock, after each change of the size by another mount.
fn run_under_locks(options: &fs::OpenOptions, check: impl Fn(&File, &File, Vec<u8>)) {
    let (grid, root) = start_grid();
    let [first, second] = [(); 2].map(|()| Mount::start(&grid, &root, &[]));
    fs::write(first.get_path("file"), [0; 4096]).unwrap();
    let writer = open_read_write(&first.get_path("file"));
    let file = options.open(second.get_path("file")).unwrap();
    for (value, size) in (1..).zip(SIZES) {
        writer.lock().unwrap();
        writer.write_all_at(&vec![value; size], 0).unwrap();
        writer.set_len(size as u64).unwrap();
        writer.unlock().unwrap();
        file.lock().unwrap();
        check(&file, &writer, vec![value; size]);
        file.unlock().unwrap();
    }
}

#[test]
fn locked_copy_has_the_current_size() {
    run_under_locks(File::options().read(true), |file, _, expected| {
        let (output, mut offset) = (tempfile::NamedTempFile::new().unwrap(), 0);
        while rustix::fs::sendfile(&output, file, Some(&mut offset), 1 << 20).unwrap() > 0 {}
        let copy = fs::read(&output).unwrap();
        assert!(copy == expected, "{} bytes, expected {}", copy.len(), expected.len());
    });
}

#[test]
fn locked_append_reports_its_offset() {
    run_under_locks(File::options().append(true), |mut file, _, contents| {
        file.write_all(b"record").unwrap();
        assert_eq!(file.stream_position().unwrap(), contents.len() as u64 + 6);
    });
}

#[test]
fn locked_write_with_the_append_flag_goes_to_the_end() {
    run_under_locks(File::options().write(true), |file, writer, contents| {
        pwritev2(file, &[IoSlice::new(b"record")], 0, ReadWriteFlags::APPEND).unwrap();
        file.sync_all().unwrap();
        assert_eq!(writer.metadata().unwrap().len(), contents.len() as u64 + 6);
    });
}

#[test]
#[expect(unsafe_code, reason = "the test maps a file")]
fn locked_store_past_the_previous_size_is_committed() {
    let (grid, root) = start_grid();
    let [first, second] = [(); 2].map(|()| Mount::start(&grid, &root, &[]));
    fs::write(first.get_path("file"), "one").unwrap();
    let file = open_read_write(&first.get_path("file"));
    // SAFETY: only bytes inside the file are used, and only under the lock.
    let mut mapping = unsafe { memmap2::MmapOptions::new().len(4096).map_mut(&file) }.unwrap();
    fs::write(second.get_path("file"), "one two").unwrap();
    file.lock().unwrap();
    mapping[4..7].make_ascii_uppercase();
    file.unlock().unwrap();
    grid.assert_contents(&format!("{root}/file"), b"one TWO");
}

#[test]
fn lock_has_the_current_size_after_a_rename_above_the_mount_point() {
    let (grid, root) = start_grid();
    let [first, second] = [(); 2].map(|()| Mount::start(&grid, &root, &[]));
    fs::write(first.get_path("file"), "one").unwrap();
    let mut file = File::options().append(true).open(second.get_path("file")).unwrap();
    fs::write(first.get_path("file"), "one two").unwrap();
    let directory = second.get_path("").parent().unwrap().to_owned();
    let moved_directory = directory.with_extension("moved");
    fs::rename(&directory, &moved_directory).unwrap();
    let result = file.lock().and_then(|()| file.write_all(b"!"));
    fs::rename(&moved_directory, &directory).unwrap();
    assert_eq!(result.and_then(|()| file.stream_position()).unwrap(), 8);
}

#[test]
fn shared_mount_refuses_a_root_that_it_may_not_search() {
    let (grid, root) = start_grid();
    let mount = Mount::start(&grid, &root, &[]);
    fs::set_permissions(mount.get_path(""), PermissionsExt::from_mode(0o077)).unwrap();
    fs::create_dir(grid.get_path("shared")).unwrap();
    let command = grid.build_command(&["mount", &root, "shared", "--allow-other"]);
    // A process in a new user namespace has no capabilities after `exec`.
    let mut wrapper = Command::new("unshare");
    wrapper.arg("--user").arg(command.get_program()).args(command.get_args());
    wrapper.envs(command.get_envs().filter_map(|(name, value)| Some((name, value?))));
    let output = wrapper.current_dir(grid.get_path("")).output().unwrap();
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(message.contains("needs search permission on the root"), "{message}");
    assert_eq!(output.status.code(), Some(1));
}
