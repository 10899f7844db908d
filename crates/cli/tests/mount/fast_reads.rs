//! The reads that `--pin`, `.versions` and `--read-leases` answer with no round trip.

use std::fs::{self, File};
use std::path::Path;

use rustix::io::Errno;

use crate::common::{generate_data, wait_until};
use crate::harness::{Mount, assert_errno, read_range, start_grid};

const FILE_BYTES: usize = 1 << 20;
/// A request for the attributes before each call would take over 100 KiB of replies.
const MAX_CACHED_READ_BYTES: usize = 32 << 10;
const HINT: &str = "--read-leases";
/// The disk cache writes in the background, which [`count_written_bytes`] would include.
const NO_DISK_CACHE: &str = "--cache-size=0";

/// Returns the bytes that the mount has written, which include its replies to the kernel.
fn count_written_bytes(mount: &Mount) -> usize {
    let counters = fs::read_to_string(format!("/proc/{}/io", mount.get_pid())).unwrap();
    counters.lines().find_map(|line| line.strip_prefix("wchar: ")).unwrap().parse().unwrap()
}

/// Reads `path` in calls of 1 KiB.
fn assert_contents(path: &Path, expected: &[u8]) {
    let file = File::open(path).unwrap();
    for (index, block) in expected.chunks(1024).enumerate() {
        assert!(read_range(&file, index as u64 * 1024, 1024).unwrap() == block, "block {index}");
    }
}

/// Returns the bytes that the mount writes during one read of `path`.
fn measure_written_bytes(mount: &Mount, path: &Path, expected: &[u8]) -> usize {
    let first_count = count_written_bytes(mount);
    assert_contents(path, expected);
    count_written_bytes(mount) - first_count
}

fn assert_second_read_is_cached(mount: &Mount, path: &Path, expected: &[u8]) {
    assert_contents(path, expected);
    let byte_count = measure_written_bytes(mount, path, expected);
    assert!(byte_count < MAX_CACHED_READ_BYTES, "the mount has written {byte_count} bytes");
}

/// The disk cache's writes end, whereas each uncached read would exceed the limit.
#[test]
fn pinned_file_stays_in_the_page_cache_beside_the_disk_cache() {
    let (grid, root) = start_grid();
    let (saver, contents) = (Mount::start(&grid, &root, &[]), generate_data(FILE_BYTES));
    fs::write(saver.get_path("f"), &contents).unwrap();
    let reader = Mount::start(&grid, &root, &["--pin", "--read-only"]);
    wait_until("a read uses only the page cache", || {
        measure_written_bytes(&reader, &reader.get_path("f"), &contents) < MAX_CACHED_READ_BYTES
    });
}

#[test]
fn pinned_file_stays_in_the_page_cache_until_it_changes() {
    let (grid, root) = start_grid();
    let saver = Mount::start(&grid, &root, &[]);
    let reader = Mount::start(&grid, &root, &["--pin", "--read-only", NO_DISK_CACHE]);
    let mut old_files = Vec::new();
    for (value, size) in (1..).zip([FILE_BYTES, FILE_BYTES, FILE_BYTES, 5000, 2 * FILE_BYTES]) {
        fs::write(saver.get_path("f"), vec![value; size]).unwrap();
        // The kernel also drops pages when the time changes.
        File::open(saver.get_path("f")).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
        assert_second_read_is_cached(&reader, &reader.get_path("f"), &vec![value; size]);
        if value % 2 == 0 {
            old_files.push((File::open(reader.get_path("f")).unwrap(), vec![value; size]));
        }
    }
    for (file, expected) in old_files {
        assert!(read_range(&file, 0, 4 * FILE_BYTES).unwrap() == expected);
    }
}

#[test]
fn pinned_pages_do_not_outlast_a_local_write() {
    let (grid, root) = start_grid();
    let mount = Mount::start(&grid, &root, &["--pin"]);
    for value in 0..20 {
        let contents = vec![value; 5000 + usize::from(value / 2)];
        fs::write(mount.get_path("f"), &contents).unwrap();
        assert!(fs::read(mount.get_path("f")).unwrap() == contents, "version {value}");
    }
}

#[test]
fn read_of_pinned_pages_is_the_base_of_a_save() {
    let (grid, root) = start_grid();
    let (remote, local) = (Mount::start(&grid, &root, &[]), Mount::start(&grid, &root, &["--pin"]));
    let path = local.get_path("f");
    let save_and_cache = |contents: &str| {
        fs::write(remote.get_path("f"), contents).unwrap();
        let output = std::process::Command::new("cat").arg(&path).output().unwrap();
        assert_eq!(output.stdout, contents.as_bytes());
    };
    save_and_cache("first");
    assert_eq!(fs::read_to_string(&path).unwrap(), "first");
    save_and_cache("second");
    assert_eq!(read_range(&File::open(&path).unwrap(), 0, 1).unwrap(), b"s");
    assert_errno(fs::write(&path, "stale"), Errno::STALE);
    assert_eq!(fs::read_to_string(&path).unwrap(), "second");
    fs::write(&path, "third").unwrap();
}

#[test]
fn retained_version_stays_in_the_page_cache() {
    let (grid, root) = start_grid();
    let (mount, contents) =
        (Mount::start(&grid, &root, &[NO_DISK_CACHE]), generate_data(FILE_BYTES));
    fs::write(mount.get_path("f"), &contents).unwrap();
    fs::write(mount.get_path("f"), "new").unwrap();
    let entry = fs::read_dir(mount.get_path(".versions/f")).unwrap().next().unwrap();
    assert_second_read_is_cached(&mount, &entry.unwrap().path(), &contents);
}

#[test]
fn only_a_mount_without_read_leases_suggests_them_once() {
    let (grid, root) = start_grid();
    let contents = generate_data(FILE_BYTES);
    for (options, expected_count) in [(&[][..], 1), (&[HINT], 0)] {
        let mount = Mount::start(&grid, &root, options);
        fs::write(mount.get_path("f"), &contents).unwrap();
        assert_contents(&mount.get_path("f"), &contents);
        assert_eq!(mount.read_log().matches(HINT).count(), expected_count);
    }
}
