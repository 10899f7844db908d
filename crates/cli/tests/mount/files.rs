//! File semantics on one mount, and freshness between two.

use std::ffi::OsStr;
use std::fs::{self, File, FileTimes, Permissions};
use std::io::{Read, Write};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt, PermissionsExt, symlink};
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::time::{Duration, UNIX_EPOCH};

use memmap2::{Mmap, MmapMut};
use rustix::fs::{FallocateFlags, OFlags, SeekFrom, fallocate, seek, statvfs};
use rustix::io::Errno;
use rustix::process::Signal;

use crate::common::{generate_data, wait_until};
use crate::harness::{Mount, assert_errno, open_read_write, read_range, start_grid};

#[test]
fn names_modes_times_and_links_reach_another_mount() {
    let (grid, root) = start_grid();
    let [first, second] = [(); 2].map(|()| Mount::start(&grid, &root, &[]));
    let name = OsStr::from_bytes(b"line\nbreak \xff");
    let time = UNIX_EPOCH + Duration::new(1_000_000_000, 123_456_789);
    fs::create_dir(first.get_path("shots")).unwrap();
    let path = first.get_path("shots").join(name);
    fs::write(&path, "take").unwrap();
    fs::set_permissions(&path, Permissions::from_mode(0o640)).unwrap();
    File::open(&path).unwrap().set_times(FileTimes::new().set_modified(time)).unwrap();
    symlink("shots", first.get_path("link")).unwrap();

    let entries: Vec<_> = fs::read_dir(second.get_path("link")).unwrap().flatten().collect();
    assert_eq!(entries.iter().map(|entry| entry.file_name()).collect::<Vec<_>>(), [name]);
    let metadata = entries[0].metadata().unwrap();
    assert_eq!((metadata.mode(), metadata.len()), (0o100640, 4));
    assert_eq!(metadata.modified().unwrap(), time);
    assert_eq!(metadata.ino(), path.metadata().unwrap().ino());
    assert_errno(fs::remove_dir(second.get_path("shots")), Errno::NOTEMPTY);
    assert_errno(fs::hard_link(&path, first.get_path("other")), Errno::PERM);
    wait_until("enough servers answer statfs promptly", || {
        statvfs(first.get_path(""))
            .is_ok_and(|status| (1..=status.f_blocks).contains(&status.f_bavail))
    });
}

#[test]
fn open_descriptor_reads_every_acknowledged_write() {
    let (grid, root) = start_grid();
    let [first, second] = [(); 2].map(|()| Mount::start(&grid, &root, &[]));
    let mut expected = generate_data(12 << 20);
    fs::write(first.get_path("file"), &expected).unwrap();
    let flags = (OFlags::SYNC | OFlags::DIRECT).bits() as i32;
    let writer =
        File::options().write(true).custom_flags(flags).open(first.get_path("file")).unwrap();
    let mut reader = File::open(second.get_path("file")).unwrap();

    // Sequential reads start the prefetch, and each write then changes a prefetched chunk.
    let mut buffer = vec![0; 512 << 10];
    for offset in (0..expected.len()).step_by(buffer.len()) {
        if offset % (3 << 20) == 2 << 20 {
            expected[offset..][..4096].copy_from_slice(&generate_data(4096));
            writer.write_all_at(&expected[offset..][..4096], offset as u64).unwrap();
        }
        reader.read_exact(&mut buffer).unwrap();
        assert!(buffer == expected[offset..][..buffer.len()], "stale data at offset {offset}");
    }
    assert_eq!(reader.read(&mut buffer).unwrap(), 0);
    writer.write_all_at(b"appended", expected.len() as u64).unwrap();
    assert_eq!(reader.read(&mut buffer).unwrap(), 8);
    assert_eq!(&buffer[..8], b"appended");
    writer.set_len(5).unwrap();
    writer.sync_all().unwrap();
    assert_eq!(read_range(&reader, 0, 100).unwrap(), expected[..5]);
    assert_eq!(reader.metadata().unwrap().len(), 5);
}

#[test]
fn descriptors_on_one_mount_share_buffered_writes() {
    let (grid, root) = start_grid();
    let [first, second] = [(); 2].map(|()| Mount::start(&grid, &root, &[]));
    let path = first.get_path("log");
    let open_appender = || File::options().create(true).append(true).open(&path).unwrap();
    let (mut appenders, reader) = ([open_appender(), open_appender()], File::open(&path).unwrap());
    let mut expected = Vec::new();
    for index in 0..200 {
        let line = format!("line {index}\n");
        appenders[index % 2].write_all(line.as_bytes()).unwrap();
        expected.extend(line.bytes());
        assert_eq!(read_range(&reader, 0, 1 << 16).unwrap(), expected);
        if index % 50 == 0 {
            appenders[0] = open_appender();
        }
    }
    wait_until("the background commit is visible", || {
        fs::read(second.get_path("log")).unwrap() == expected
    });
}

#[test]
fn unlinked_and_replaced_files_stay_usable() {
    let (grid, root) = start_grid();
    let mount = Mount::start(&grid, &root, &["--trash-retention", "0s"]);
    let files = ["unlinked", "replaced"].map(|name| {
        fs::write(mount.get_path(name), "old").unwrap();
        open_read_write(&mount.get_path(name))
    });
    fs::remove_file(mount.get_path("unlinked")).unwrap();
    fs::write(mount.get_path("temporary"), "new").unwrap();
    fs::rename(mount.get_path("temporary"), mount.get_path("replaced")).unwrap();
    // The trash collector runs meanwhile.
    std::thread::sleep(Duration::from_secs(3));
    for file in files {
        file.write_all_at(b" and more", 3).unwrap();
        file.sync_all().unwrap();
        assert_eq!(read_range(&file, 0, 100).unwrap(), b"old and more");
        assert_eq!(file.metadata().unwrap().nlink(), 0);
    }
    assert_eq!(fs::read(mount.get_path("replaced")).unwrap(), b"new");
    assert!(!mount.get_path("unlinked").exists());
}

#[test]
fn huge_sparse_file_reports_its_holes() {
    let (grid, root) = start_grid();
    let mount = Mount::start(&grid, &root, &[]);
    let file = File::create_new(mount.get_path("image")).unwrap();
    let offset = 40 << 30;
    file.set_len(60 << 30).unwrap();
    file.write_all_at(&[7; 16384], offset).unwrap();
    fallocate(&file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, offset, 4096).unwrap();
    assert_eq!(seek(&file, SeekFrom::Hole(0)), Ok(0));
    assert_eq!(seek(&file, SeekFrom::Data(0)), Ok(offset + 4096));
    assert_eq!(seek(&file, SeekFrom::Hole(offset + 5000)), Ok(offset + 16384));
    assert_eq!(seek(&file, SeekFrom::Data(offset + 16384)), Err(Errno::NXIO));
    assert_eq!(read_range(&file, offset + 4094, 4).unwrap(), [0, 0, 7, 7]);
    assert_errno(file.set_len(1 << 62), Errno::FBIG);
}

#[test]
fn scattered_and_long_writes_exceed_one_version_in_bounded_memory() {
    let (grid, root) = start_grid();
    let mount = Mount::start(&grid, &root, &[]);
    let (mut file, data) =
        (File::create_new(mount.get_path("file")).unwrap(), generate_data(1 << 20));
    let offsets = (0..2500).map(|index| index * 12_345);
    offsets.clone().for_each(|offset| file.write_all_at(&data[..100], offset).unwrap());
    file.sync_all().unwrap();
    for offset in offsets.step_by(97) {
        assert_eq!(read_range(&file, offset, 100).unwrap(), data[..100]);
    }
    // The same bytes are overwritten, so the grid stores little.
    for _ in 0..1500 {
        file.write_all_at(&data, 0).unwrap();
    }
    (0..70).for_each(|_| file.write_all(&data).unwrap());
    file.sync_all().unwrap();
    assert!((0..70).all(|index| read_range(&file, index << 20, 1 << 20).unwrap() == data));
    assert!(mount.get_peak_memory_bytes() < 1 << 30);
}

#[test]
#[expect(unsafe_code, reason = "the test maps files")]
fn pinned_descriptors_and_mappings_keep_their_versions() {
    let (grid, root) = start_grid();
    let (writer, pinned) =
        (Mount::start(&grid, &root, &[]), Mount::start(&grid, &root, &["--pin"]));
    let versions = [3 << 20, 100, 1 << 20].map(generate_data);
    let readers = versions.each_ref().map(|data| {
        fs::write(writer.get_path("file"), data).unwrap();
        File::open(pinned.get_path("file")).unwrap()
    });
    let editor = open_read_write(&pinned.get_path("file"));
    editor.write_all_at(b"own", 0).unwrap();
    editor.sync_all().unwrap();
    assert_eq!(read_range(&editor, 0, 3).unwrap(), b"own");
    grid.run(&["lock", "break", &format!("{root}/file")]).expect_text();
    assert!(fs::read(writer.get_path("file")).unwrap().starts_with(b"own"));
    fs::write(writer.get_path("file"), "last").unwrap();
    assert_errno(read_range(&editor, 0, 3), Errno::STALE);
    for (mut reader, expected) in readers.into_iter().zip(versions) {
        assert_eq!(reader.metadata().unwrap().len(), expected.len() as u64);
        // SAFETY: a pinned version does not change.
        assert!(unsafe { Mmap::map(&reader) }.unwrap()[..] == expected);
        let mut data = Vec::new();
        reader.read_to_end(&mut data).unwrap();
        assert!(data == expected);
    }
}

#[test]
#[expect(unsafe_code, reason = "the test maps a file")]
fn sigterm_commits_buffered_and_mapped_writes_and_unmounts() {
    let (grid, root) = start_grid();
    let [mut first, mut second] = [(); 2].map(|()| Mount::start(&grid, &root, &[]));
    let [buffered, mapped] =
        ["buffered", "mapped"].map(|name| File::create_new(first.get_path(name)).unwrap());
    // Enough dirty pages that their writeback outlasts a shutdown that does not wait for it.
    let data = generate_data(16 << 20);
    mapped.set_len(data.len() as u64).unwrap();
    // SAFETY: nothing else changes the file.
    let mut mapping = unsafe { MmapMut::map_mut(&mapped) }.unwrap();
    mapping.copy_from_slice(&data);
    buffered.write_all_at(b"buffered", 0).unwrap();
    assert_eq!(first.stop_process(Signal::TERM), Some(0));
    assert!(!first.is_mounted());
    assert_eq!(fs::read(second.get_path("buffered")).unwrap(), b"buffered");
    assert!(fs::read(second.get_path("mapped")).unwrap() == data);
    second.run_fusermount();
    assert_eq!(second.wait_for_exit(), Some(0));
}

#[test]
fn access_is_limited_by_capability_and_user() {
    let (grid, root) = start_grid();
    let writable = Mount::start(&grid, &root, &[]);
    fs::write(writable.get_path("file"), "data").unwrap();
    let read_capability = grid.run(&["cap", &root, "--read"]).expect_text();
    let read_only = Mount::start(&grid, &read_capability, &[]);
    assert_eq!(fs::read(read_only.get_path("file")).unwrap(), b"data");
    assert_errno(fs::write(read_only.get_path("file"), "other"), Errno::ROFS);
    if rustix::process::geteuid().is_root() {
        let shared = Mount::start(&grid, &root, &["--allow-other"]);
        let can_other_user_read = |mount: &Mount| {
            let mut command = Command::new("cat");
            command
                .arg(mount.get_path("file"))
                .uid(65534)
                .gid(65534)
                .output()
                .unwrap()
                .status
                .success()
        };
        assert_eq!([&writable, &shared].map(can_other_user_read), [false, true]);
    }
    assert!(!writable.read_log().contains(&root));
}

#[test]
fn bad_arguments_are_refused() {
    let (grid, root) = start_grid();
    fs::create_dir(grid.get_path("empty")).unwrap();
    grid.run(&["mount", &grid.put_data(b"data"), "empty"]).expect_failure(1, "not a directory");
    grid.run(&["mount", &root, "missing"]).expect_failure(1, "cannot mount missing");
    grid.run(&["mount", &root, "client.toml"]).expect_failure(1, "not a directory");
    grid.run(&["mount", &root, "empty", "--recovery-directory", "empty/unsaved"])
        .expect_failure(1, "outside the mount point");
}
