//! The offsets of writes through an `O_APPEND` descriptor, which Linux takes from its cached size.

use std::fs::{self, File};
use std::io::{IoSlice, Seek, Write, read_to_string};
use std::time::Duration;

use rustix::fs::{Mode, OFlags, sendfile};
use rustix::io::{Errno, ReadWriteFlags, pwritev2};

use crate::harness::{Mount, retry_on_errno, start_grid};

const RWF_NOAPPEND: ReadWriteFlags = ReadWriteFlags::from_bits_retain(0x20);

fn open_log(mount: &Mount) -> File {
    File::options().append(true).create(true).open(mount.get_path("log")).unwrap()
}

/// Linux before 6.9 refuses the flag with the same error.
#[test]
fn positional_write_is_not_appended() {
    let (grid, root) = start_grid();
    let mount = Mount::start(&grid, &root, &[]);
    let mut log = open_log(&mount);
    log.write_all(b"count=0;").unwrap();
    for offset in [0, 100] {
        let result = pwritev2(&log, &[IoSlice::new(b"count=1")], offset, RWF_NOAPPEND);
        assert_eq!(result, Err(Errno::OPNOTSUPP), "offset={offset}");
    }
    log.write_all(b"record").unwrap();
    assert_eq!(fs::read(mount.get_path("log")).unwrap(), b"count=0;record");
}

/// Bug 138: this request equals that of an append. It needs Linux 6.9, since earlier ones refuse the flag.
#[test]
#[should_panic(expected = "the positional write is appended")]
fn positional_write_at_the_cached_size_is_not_appended() {
    let (grid, root) = start_grid();
    let mounts = [(); 2].map(|()| Mount::start(&grid, &root, &[]));
    let [mut first, mut second] = mounts.each_ref().map(open_log);
    first.write_all(b"one").and_then(|()| second.write_all(b"two")).unwrap();
    _ = pwritev2(&first, &[IoSlice::new(b"TWO")], 3, RWF_NOAPPEND);
    let contents = fs::read(mounts[1].get_path("log")).unwrap();
    assert_ne!(contents, b"onetwoTWO", "the positional write is appended");
}

/// A known bug: the reply to a write has only a count, which Linux adds to its cached size.
#[test]
#[should_panic(expected = "the offset lacks the other mount's append")]
fn unlocked_append_reports_its_offset() {
    let (grid, root) = start_grid();
    let mounts = [(); 2].map(|()| Mount::start(&grid, &root, &[]));
    let [mut first, mut second] = mounts.each_ref().map(open_log);
    first.write_all(b"one").and_then(|()| second.write_all(b"two")).unwrap();
    assert_eq!(second.stream_position().unwrap(), 6, "the offset lacks the other mount's append");
}

#[test]
fn positional_write_is_not_appended_after_a_truncating_open() {
    let (grid, root) = start_grid();
    let mount = Mount::start(&grid, &root, &[]);
    let path = mount.get_path("log");
    fs::write(&path, "old contents").unwrap();
    let flags = OFlags::WRONLY | OFlags::APPEND | OFlags::TRUNC;
    let mut log = File::from(rustix::fs::open(&path, flags, Mode::empty()).unwrap());
    log.write_all(b"count=0;").unwrap();
    let result = pwritev2(&log, &[IoSlice::new(b"count=1")], 0, RWF_NOAPPEND);
    assert_eq!(result, Err(Errno::OPNOTSUPP));
    log.write_all(b"record").unwrap();
    assert_eq!(fs::read(&path).unwrap(), b"count=0;record");
}

/// Linux raises its size by the length of a local append, wherever that has landed.
#[test]
fn copy_includes_an_append_that_has_landed_past_the_cached_size() {
    let (grid, root) = start_grid();
    let local = Mount::start_with_long_busy_timeout(&grid, &root);
    let remote = Mount::start(&grid, &root, &[]);
    let mut log = open_log(&local);
    log.write_all(b"first;").unwrap();
    let (input, mut output) =
        (File::open(local.get_path("log")).unwrap(), tempfile::tempfile().unwrap());
    // A page read that overlaps the start of the append can fail with `ESTALE` (bug 243).
    let send_bytes = || Ok(sendfile(&output, &input, None, 1 << 20)?);
    let mut remote_log = open_log(&remote);
    remote_log.lock().unwrap();
    remote_log.write_all(b"remote;").and_then(|()| remote_log.sync_all()).unwrap();
    std::thread::scope(|scope| {
        scope.spawn(|| log.write_all(b"locals;").unwrap());
        // The first page read must find the append in progress. The test also passes if it does not.
        std::thread::sleep(Duration::from_secs(1));
        while retry_on_errno(Errno::STALE, send_bytes).unwrap() > 0 {}
        remote_log.unlock().unwrap();
    });
    log.write_all(b"end;").unwrap();
    while send_bytes().unwrap() > 0 {}
    output.rewind().unwrap();
    assert_eq!(read_to_string(output).unwrap(), "first;remote;locals;end;");
}
