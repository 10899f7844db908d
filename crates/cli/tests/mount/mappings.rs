//! The page cache: each mapping shows one version, and its write-back reverts nothing.

#![expect(unsafe_code, reason = "the tests map files")]

use std::ffi::CString;
use std::fs::{self, File};
use std::io::{Seek, SeekFrom, Write};
use std::os::unix::fs::FileExt;
use std::sync::mpsc::RecvTimeoutError;
use std::time::{Duration, UNIX_EPOCH};

use memmap2::{Mmap, MmapMut, MmapOptions, UncheckedAdvice};
use rustix::fs::{Advice, FlockOperation, fadvise, flock};
use rustix::io::Errno;
use rustix::process::Signal;

use crate::common::Grid;
use crate::harness::{
    Mount, assert_errno, close_file, open_read_write, read_range, start_grid, wait_for_release,
};
use crate::shell::run_script;

const SIZE: usize = 4 << 20;

fn map_file(file: &File) -> Mmap {
    // SAFETY: no test holds a reference into a mapping while the file changes.
    unsafe { Mmap::map(file) }.unwrap()
}

pub fn map_for_writing(file: &File) -> MmapMut {
    // SAFETY: as in `map_file`.
    unsafe { MmapMut::map_mut(file) }.unwrap()
}

/// Replaces the contents of `f` with `SIZE` bytes of `value`, as another client.
fn put_version(grid: &Grid, root: &str, value: u8) {
    grid.run_with_input(&["put", "-", &format!("{root}/f")], &vec![value; SIZE]).expect_text();
}

fn start_mount(options: &[&str]) -> (Grid, String, Mount) {
    let (grid, root) = start_grid();
    put_version(&grid, &root, 1);
    let mount = Mount::start(&grid, &root, options);
    (grid, root, mount)
}

fn copy_pages(file: &File) -> Vec<u8> {
    let (output, mut offset) = (tempfile::NamedTempFile::new().unwrap(), 0);
    while rustix::fs::sendfile(&output, file, Some(&mut offset), SIZE).unwrap() > 0 {}
    fs::read(output).unwrap()
}

#[test]
fn mapping_keeps_its_version_after_an_eviction() {
    let (grid, root, mount) = start_mount(&[]);
    let file = File::open(mount.get_path("f")).unwrap();
    let mapping = map_file(&file);
    assert_eq!(mapping[0], 1);
    put_version(&grid, &root, 2);
    // SAFETY: the mapping is read-only, so no change is discarded.
    unsafe { mapping.unchecked_advise(UncheckedAdvice::DontNeed) }.unwrap();
    fadvise(&file, 0, None, Advice::DontNeed).unwrap();
    assert!(mapping.iter().all(|byte| *byte == 1));
}

#[test]
fn mapping_that_began_under_a_local_lease_keeps_its_version() {
    let (grid, root, mount) = start_mount(&[]);
    let writer = open_read_write(&mount.get_path("f"));
    writer.write_all_at(&[1], 0).and_then(|()| writer.sync_all()).unwrap();
    let mapping = map_file(&File::open(mount.get_path("f")).unwrap());
    assert_eq!(mapping[0], 1);
    close_file(writer).unwrap();
    wait_for_release(&grid, &format!("{root}/f"));
    put_version(&grid, &root, 2);
    assert!(mapping.iter().all(|byte| *byte == 1));
}

#[test]
fn pinned_mapping_shows_no_page_of_an_earlier_reader() {
    let (grid, root, mount) = start_mount(&["--pin"]);
    let writer = open_read_write(&mount.get_path("f"));
    writer.write_all_at(&[1], 0).and_then(|()| writer.sync_all()).unwrap();
    let first_mapping = map_file(&File::open(mount.get_path("f")).unwrap());
    close_file(writer).unwrap();
    wait_for_release(&grid, &format!("{root}/f"));
    put_version(&grid, &root, 2);
    let second_mapping = map_file(&File::open(mount.get_path("f")).unwrap());
    put_version(&grid, &root, 3);
    let first_value = first_mapping[0];
    assert!(second_mapping.iter().all(|byte| *byte == 2));
    assert!(first_mapping.iter().all(|byte| *byte == first_value));
}

#[test]
fn truncation_by_path_leaves_pinned_pages_whole() {
    let (_grid, _, mount) = start_mount(&["--pin"]);
    let reader = File::open(mount.get_path("f")).unwrap();
    nix::unistd::truncate(&mount.get_path("f"), 10).unwrap();
    assert_eq!(copy_pages(&reader).len(), SIZE);
    reader.set_permissions(reader.metadata().unwrap().permissions()).unwrap();
    assert_eq!(copy_pages(&reader).len(), SIZE);
}

#[test]
fn pinned_reader_puts_no_old_page_into_a_writable_mapping() {
    let (grid, root, mount) = start_mount(&["--pin"]);
    let writer = open_read_write(&mount.get_path("f"));
    let (mut mapping, reader) =
        (map_for_writing(&writer), File::open(mount.get_path("f")).unwrap());
    writer.write_all_at(&[2], 1).and_then(|()| writer.sync_all()).unwrap();
    copy_pages(&reader);
    mapping[0] = 3;
    mapping.flush().unwrap();
    assert_eq!(grid.run(&["get", &format!("{root}/f"), "-"]).expect_bytes()[..3], [3, 2, 1]);
}

#[test]
fn mappings_of_a_file_with_two_links_share_their_pages() {
    let (grid, root, mount) = start_mount(&[]);
    for name in ["a", "b"] {
        grid.run(&["ln", &format!("{root}/f"), &format!("{root}/{name}")]).expect_text();
    }
    let mut mappings =
        ["a", "b"].map(|name| map_for_writing(&open_read_write(&mount.get_path(name))));
    (mappings[0][0], mappings[1][1]) = (2, 3);
    mappings.iter().for_each(|mapping| mapping.flush().unwrap());
    assert_eq!(grid.run(&["get", &format!("{root}/f"), "-"]).expect_bytes()[..3], [2, 3, 1]);
}

#[test]
fn lock_by_a_child_refreshes_the_mapping_of_its_parent() {
    let (grid, root) = start_grid();
    put_version(&grid, &root, 1);
    let mount = Mount::start_in_shared_namespace(&grid, &root);
    let mapping = map_file(&File::open(mount.get_path("f")).unwrap());
    assert_eq!(mapping[0], 1);
    put_version(&grid, &root, 2);
    run_script(&mount.get_path(""), "flock --shared f true");
    assert!(mapping.iter().all(|byte| *byte == 2));
}

#[test]
fn deleted_open_file_does_not_appear_empty() {
    let (grid, root, mount) = start_mount(&[]);
    grid.run(&["ln", &format!("{root}/f"), &format!("{root}/link")]).expect_text();
    let file = File::open(mount.get_path("f")).unwrap();
    grid.run(&["delete", &format!("{root}/f")]).expect_text();
    fs::remove_file(mount.get_path("link")).unwrap();
    assert_errno(file.metadata(), Errno::STALE);
    let result = rustix::fs::sendfile(tempfile::tempfile().unwrap(), &file, None, SIZE);
    assert!(result.is_err(), "{result:?}");
}

/// Evicts the pages of `mapping`, so that the result depends on no asynchronous invalidation, and
/// returns whether each of its bytes is `expected`.
fn has_value_after_eviction(file: &File, mapping: &Mmap, expected: u8) -> bool {
    // SAFETY: the mapping is read-only, so no change is discarded.
    unsafe { mapping.unchecked_advise(UncheckedAdvice::DontNeed) }.unwrap();
    fadvise(file, 0, None, Advice::DontNeed).unwrap();
    mapping.iter().all(|byte| *byte == expected)
}

enum FileState {
    OpenForWriting,
    PreviouslyLocked,
}

/// Asserts that a read-only mapping of a file in `state` keeps its version when another client
/// replaces the contents and another process then runs `script`.
fn assert_mapping_keeps_version(state: FileState, script: &str) {
    let (grid, root) = start_grid();
    put_version(&grid, &root, 1);
    let mount = Mount::start_in_shared_namespace(&grid, &root);
    let file = File::open(mount.get_path("f")).unwrap();
    let _writer = match state {
        FileState::OpenForWriting => Some(open_read_write(&mount.get_path("f"))),
        FileState::PreviouslyLocked => {
            flock(&file, FlockOperation::LockShared).unwrap();
            flock(&file, FlockOperation::Unlock).unwrap();
            wait_for_release(&grid, &format!("{root}/f"));
            None
        }
    };
    let mapping = map_file(&file);
    assert!(mapping.iter().all(|byte| *byte == 1));
    put_version(&grid, &root, 2);
    assert!(has_value_after_eviction(&file, &mapping, 1), "version 1 is lost before `{script}`");
    run_script(&mount.get_path(""), script);
    assert!(
        has_value_after_eviction(&file, &mapping, 1),
        "the mapping has switched versions at `{script}`: its first byte is {}",
        mapping[0]
    );
}

#[test]
fn mapping_of_a_file_open_for_writing_keeps_its_version_at_stat() {
    assert_mapping_keeps_version(FileState::OpenForWriting, "stat f");
}

#[test]
fn mapping_of_a_file_open_for_writing_keeps_its_version_at_open() {
    assert_mapping_keeps_version(FileState::OpenForWriting, "exec 3<f; cat f >/dev/null");
}

#[test]
fn mapping_of_a_file_that_was_locked_keeps_its_version_at_stat() {
    assert_mapping_keeps_version(FileState::PreviouslyLocked, "stat f");
}

#[test]
fn mapping_of_a_file_that_was_locked_keeps_its_version_at_open() {
    assert_mapping_keeps_version(FileState::PreviouslyLocked, "exec 3<f; exec 4<>f");
}

#[test]
fn mapping_of_a_file_open_for_writing_keeps_its_version_at_an_open_for_writing() {
    assert_mapping_keeps_version(FileState::OpenForWriting, "exec 3<>f");
}

/// Returns a mount that sees its callers' IDs, and a descriptor of `f` whose `SIZE` bytes are 1.
fn open_first_version() -> (Grid, String, Mount, File) {
    let (grid, root) = start_grid();
    put_version(&grid, &root, 1);
    let mount = Mount::start_in_shared_namespace(&grid, &root);
    let file = File::open(mount.get_path("f")).unwrap();
    (grid, root, mount, file)
}

#[test]
fn mapping_keeps_its_version_when_its_own_thread_opens_the_file() {
    let (grid, root, mount, file) = open_first_version();
    let mapping = map_file(&file);
    assert_eq!(mapping[0], 1);
    put_version(&grid, &root, 2);
    assert!(map_file(&File::open(mount.get_path("f")).unwrap()).iter().all(|byte| *byte == 2));
    assert!(has_value_after_eviction(&file, &mapping, 1));
}

#[test]
fn mapping_of_a_closed_descriptor_keeps_its_version_at_its_own_stat() {
    let (grid, root, mount, file) = open_first_version();
    let mapping = map_file(&file);
    drop(file);
    assert_eq!(mapping[0], 1);
    put_version(&grid, &root, 2);
    std::thread::sleep(Duration::from_millis(200));
    mount.get_path("f").metadata().unwrap();
    assert!(mapping.iter().all(|byte| *byte == 1));
}

#[test]
fn cached_descriptor_sends_the_new_version_after_a_stat_by_path() {
    let (grid, root, mount, file) = open_first_version();
    assert!(copy_pages(&file) == vec![1; SIZE]);
    for (value, size) in [(2, SIZE), (3, 2 * SIZE), (4, 100)] {
        grid.run_with_input(&["put", "-", &format!("{root}/f")], &vec![value; size]).expect_text();
        mount.get_path("f").metadata().unwrap();
        assert!(copy_pages(&file) == vec![value; size], "version {value}");
    }
}

/// Runs `call` in the thread that has read a mapping, after another client's save.
fn assert_own_call_keeps_version(call: impl FnOnce(&Mount, &File)) {
    let (grid, root, mount, file) = open_first_version();
    let mapping = map_file(&file);
    assert_eq!(mapping[0], 1);
    put_version(&grid, &root, 2);
    assert!(has_value_after_eviction(&file, &mapping, 1), "version 1 is lost before the call");
    call(&mount, &file);
    assert!(!has_value_after_eviction(&file, &mapping, 2), "the mapping has switched versions");
    assert!(has_value_after_eviction(&file, &mapping, 1));
}

/// A known bug: the same requests come from a thread that has removed its mapping, and maps again.
#[test]
#[should_panic(expected = "the mapping has switched versions")]
fn mapping_keeps_its_version_at_its_own_fstat() {
    assert_own_call_keeps_version(|_, file| _ = file.metadata().unwrap());
}

/// A known bug, with the same cause.
#[test]
#[should_panic(expected = "the mapping has switched versions")]
fn mapping_keeps_its_version_at_a_seek_to_the_end() {
    assert_own_call_keeps_version(|_, mut file| _ = file.seek(SeekFrom::End(0)).unwrap());
}

/// A known bug: the same requests come from a server that calls `stat` before each `sendfile`.
#[test]
#[should_panic(expected = "the mapping has switched versions")]
fn mapping_of_an_open_descriptor_keeps_its_version_at_its_own_stat() {
    assert_own_call_keeps_version(|mount, _| _ = mount.get_path("f").metadata().unwrap());
}

/// A known bug: Linux reports neither the `munmap` nor the `mmap`, so the first mapping's pages stay.
#[test]
#[should_panic(expected = "the new mapping has the old version")]
fn new_mapping_of_an_earlier_descriptor_has_the_latest_version() {
    let (grid, root, _mount, file) = open_first_version();
    assert_eq!(map_file(&file)[0], 1);
    put_version(&grid, &root, 2);
    // SAFETY: as in `map_file`. A given length avoids the `fstat`, which would replace the pages.
    let value = unsafe { MmapOptions::new().len(SIZE).map(&file) }.unwrap()[0];
    assert_ne!(value, 1, "the new mapping has the old version");
    assert_eq!(value, 2);
}

#[test]
fn mapping_follows_local_writes_during_lookups_by_another_thread() {
    let (_grid, _, mount, file) = open_first_version();
    let (mapping, path) = (map_file(&file), &mount.get_path("f"));
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| {
            for value in 2..=100 {
                File::options().append(true).open(path).unwrap().write_all(b"x").unwrap();
                assert_eq!(mapping[0], value - 1);
                let writer = File::options().write(true).open(path).unwrap();
                writer.write_all_at(&[value], 0).and_then(|()| close_file(writer)).unwrap();
            }
        });
        while !writer.is_finished() {
            path.metadata().unwrap();
        }
    });
}

#[test]
fn writable_mappings_share_their_pages_across_a_rewrite() {
    let (grid, root, mount, _) = open_first_version();
    let first_file = open_read_write(&mount.get_path("f"));
    let mut first_mapping = map_for_writing(&first_file);
    assert_eq!(first_mapping[0], 1);
    put_version(&grid, &root, 2);
    let _appender = File::options().append(true).open(mount.get_path("f")).unwrap();
    let mut second_mapping = map_for_writing(&open_read_write(&mount.get_path("f")));
    let read_only_mapping = map_file(&File::open(mount.get_path("f")).unwrap());
    first_file.lock().unwrap();
    (first_mapping[0], second_mapping[1]) = (3, 4);
    assert_eq!(read_only_mapping[..3], [3, 4, 2]);
    first_file.unlock().unwrap();
    assert_eq!(grid.run(&["get", &format!("{root}/f"), "-"]).expect_bytes()[..3], [3, 4, 2]);
}

#[test]
fn new_mapping_follows_a_writer_that_kept_an_older_version() {
    let (grid, root, mount, _) = open_first_version();
    let writer = open_read_write(&mount.get_path("f"));
    let mut old_mapping = map_for_writing(&writer);
    assert_eq!(old_mapping[0], 1);
    put_version(&grid, &root, 2);
    let mapping = map_file(&File::open(mount.get_path("f")).unwrap());
    assert_eq!(mapping[0], 2);
    writer.lock().and_then(|()| writer.write_all_at(&[3], 0)).unwrap();
    assert_eq!(mapping[0], 3);
    old_mapping[0] = 4;
    writer.unlock().unwrap();
    crate::common::wait_until("the mapping shows the store", || mapping[0] == 4);
}

/// A known bug: the first page read fixes the version, because Linux does not report the `mmap`.
#[test]
#[should_panic(expected = "the mapping has the old length and the new bytes")]
fn untouched_mapping_shows_one_version() {
    let (grid, root, _mount, file) = open_first_version();
    let mapping = map_file(&file);
    grid.run_with_input(&["put", "-", &format!("{root}/f")], &vec![2; 2 * SIZE]).expect_text();
    assert_ne!(mapping[0], 2, "the mapping has the old length and the new bytes");
    assert_eq!(mapping[0], 1);
}

#[test]
fn mapping_shows_a_write_through_its_own_inode_after_a_rewrite() {
    let (grid, root, mount, file) = open_first_version();
    let mut writer = File::options().append(true).open(mount.get_path("f")).unwrap();
    // SAFETY: as in `map_file`. The test reads the last byte only once the file has it.
    let mapping = unsafe { MmapOptions::new().len(SIZE + 1).map(&file) }.unwrap();
    assert_eq!(mapping[0], 1);
    put_version(&grid, &root, 2);
    run_script(&mount.get_path(""), "stat f");
    writer.write_all(&[3]).unwrap();
    assert_eq!((mapping[0], mapping[SIZE]), (2, 3));
}

#[test]
fn write_back_of_an_earlier_store_keeps_an_explicit_modification_time() {
    let (_grid, _, mount) = start_mount(&[]);
    let (file, time) = (open_read_write(&mount.get_path("f")), UNIX_EPOCH + Duration::from_secs(9));
    let mut mapping = map_for_writing(&file);
    mapping[0] = 2;
    file.set_modified(time).unwrap();
    drop(mapping);
    file.sync_all().unwrap();
    assert_eq!(file.metadata().unwrap().modified().unwrap(), time);
}

/// Kills a mount during an unlock, with a cached page at `cached_offset` and a read at `pending_offset`.
///
/// A thread that waits in a notification keeps the connection to the kernel open, unless that wait is
/// killable, as in Linux 7.3.
fn assert_killed_mount_exits(cached_offset: usize, pending_offset: usize) {
    const DELAY: Duration = Duration::from_secs(2);
    let (grid, _, mut mount) = start_mount(&[]);
    let (file, servers) = (open_read_write(&mount.get_path("f")), grid.list_servers());
    let mount_point = CString::new(mount.get_path("").to_str().unwrap()).unwrap();
    let mapping = map_for_writing(&file);
    file.lock().unwrap();
    assert_eq!(mapping[cached_offset], 1);
    grid.signal_servers(&servers, Signal::STOP);
    // This starts the read of a page, for which the invalidation of the unlock then waits.
    fadvise(&file, pending_offset as u64, 4096.try_into().ok(), Advice::WillNeed).unwrap();
    let has_exited = std::thread::scope(|scope| {
        scope.spawn(|| file.unlock());
        std::thread::sleep(DELAY);
        mount.signal_process(Signal::KILL);
        std::thread::sleep(DELAY);
        let has_exited = mount.has_exited();
        // It fails because `file` is open, but aborts the connection first.
        // A child process would block while it closes its copy of `file`.
        // SAFETY: `mount_point` is a terminated string.
        unsafe { libc::umount2(mount_point.as_ptr(), libc::MNT_FORCE) };
        has_exited
    });
    grid.signal_servers(&servers, Signal::CONT);
    mount.wait_for_exit();
    assert!(has_exited, "the killed mount has not exited");
}

#[test]
fn mount_that_is_killed_during_an_invalidation_exits() {
    assert_killed_mount_exits(0, SIZE - 4096);
}

/// The last page starts no prefetch that could serve the first.
#[test]
fn mount_that_is_killed_during_an_invalidation_without_a_prefetch_exits() {
    assert_killed_mount_exits(SIZE - 1, 0);
}

/// Returns the major and minor version of Linux.
fn read_kernel_version() -> [u32; 2] {
    let release = fs::read_to_string("/proc/sys/kernel/osrelease").unwrap();
    let mut numbers = release.split(|character: char| !character.is_ascii_digit());
    [(); 2].map(|()| numbers.next().unwrap().parse().unwrap())
}

/// Kills a mount during a read, and returns the read's result. A thread that is stopped at its exit keeps
/// the connection open in every version of Linux.
fn read_from_killed_mount(
    grid: &Grid,
    mount: &mut Mount,
) -> Result<Result<(), Option<i32>>, RecvTimeoutError> {
    const TIMEOUT: Duration = Duration::from_secs(20);
    let (file, servers) = (File::open(mount.get_path("f")).unwrap(), grid.list_servers());
    let (pid, (sender, receiver)) = (mount.get_pid(), std::sync::mpsc::channel());
    // SAFETY: these requests take no pointer.
    let trace_mount =
        |request, data: i32| unsafe { libc::ptrace(request, pid, 0usize, data as usize) };
    assert_eq!(trace_mount(libc::PTRACE_SEIZE, libc::PTRACE_O_TRACEEXIT), 0);
    grid.signal_servers(&servers, Signal::STOP);
    let result = std::thread::scope(|scope| {
        scope
            .spawn(|| sender.send(file.read_exact_at(&mut [0], 0).map_err(|it| it.raw_os_error())));
        std::thread::sleep(Duration::from_millis(500));
        mount.signal_process(Signal::KILL);
        let result = receiver.recv_timeout(TIMEOUT);
        crate::common::wait_until("the thread is detached", || {
            trace_mount(libc::PTRACE_DETACH, 0) == 0
        });
        result
    });
    grid.signal_servers(&servers, Signal::CONT);
    mount.wait_for_exit();
    result
}

#[test]
fn requests_fail_while_a_thread_of_a_killed_mount_remains() {
    let (grid, _, mut mount) = start_mount(&[]);
    let result = read_from_killed_mount(&grid, &mut mount);
    if read_kernel_version() < [6, 9] && mount.read_log().contains("cannot start the watchdog") {
        // A known bug: without the watchdog, the read blocks for as long as the thread remains.
        assert_eq!(result, Err(RecvTimeoutError::Timeout));
    } else {
        assert_eq!(result, Ok(Err(Some(libc::ENOTCONN))));
    }
}

/// A known bug: no process is left to answer the request.
#[test]
#[should_panic(expected = "the read is blocked")]
fn requests_fail_after_a_kill_of_the_mount_and_its_watchdog() {
    let (grid, _, mut mount) = start_mount(&[]);
    // The mount point appears before the watchdog starts, but no request is answered until then.
    mount.get_path("f").metadata().unwrap();
    // A listing can miss a thread while another one exits.
    crate::common::wait_until("the watchdog is killed", || {
        let mut tasks = fs::read_dir(format!("/proc/{}/task", mount.get_pid())).unwrap();
        let pid = tasks.find_map(|task| {
            fs::read_to_string(task.ok()?.path().join("children")).ok()?.trim().parse().ok()
        });
        pid.inspect(|pid| crate::common::send_signal(*pid, Signal::KILL)).is_some()
            || mount.read_log().contains("cannot start the watchdog")
    });
    let result = read_from_killed_mount(&grid, &mut mount);
    assert_ne!(result, Err(RecvTimeoutError::Timeout), "the read is blocked");
    assert_eq!(result, Ok(Err(Some(libc::ENOTCONN))));
}

/// Linux gives the error of a write-back to the call that has started it.
#[test]
fn refused_page_fails_no_read_through_another_descriptor() {
    let (grid, root, mount, reader) = open_first_version();
    let mut mapping = map_for_writing(&open_read_write(&mount.get_path("f")));
    assert_eq!(mapping[0], 1);
    put_version(&grid, &root, 2);
    mapping[0] = 3;
    let mut byte = [0];
    reader.read_exact_at(&mut byte, 0).expect("the read has failed");
    assert_eq!(byte, [2]);
    assert_eq!(mapping.flush().unwrap_err().raw_os_error(), Some(libc::ESTALE));
}

/// The page cache answers a `read` of a pinned inode, so only the request for its size can refuse it.
#[test]
fn cached_read_under_a_lock_fails_if_its_pin_is_outdated() {
    let (grid, root, mount) = start_mount(&["--pin"]);
    let [locked, bystander] = [(); 2].map(|()| File::open(mount.get_path("f")).unwrap());
    assert_eq!(read_range(&locked, 0, 1).unwrap(), [1]);
    put_version(&grid, &root, 2);
    locked.lock_shared().unwrap();
    for _ in 0..2 {
        assert_eq!(read_range(&bystander, 0, 1).unwrap(), [1]);
        assert_errno(read_range(&locked, 0, 1), Errno::STALE);
    }
}
