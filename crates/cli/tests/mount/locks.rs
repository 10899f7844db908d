//! `flock`, `fcntl` and open file description locks, within one mount and between two.

use std::fs::{self, File, TryLockError};
use std::io::{self, BufRead, BufReader, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::process::{Child, Command, Stdio};

use libc::{
    F_GETLK, F_OFD_GETLK, F_OFD_SETLK, F_OFD_SETLKW, F_RDLCK, F_SETLK, F_SETLKW, F_UNLCK, F_WRLCK,
};
use memmap2::MmapMut;
use rustix::io::Errno;
use rustix::process::Signal;

use crate::common::{Outcome, wait_until};
use crate::harness::{
    Mount, assert_errno, open_read_write, read_range, start_grid, wait_for_release,
};

#[expect(unsafe_code, reason = "rustix has no byte-range locks")]
fn call_fcntl(
    file: &File,
    command: i32,
    lock_type: i32,
    start: i64,
    length: i64,
) -> io::Result<libc::flock> {
    let mut lock = libc::flock {
        l_type: lock_type as _,
        l_whence: 0,
        l_start: start,
        l_len: length,
        l_pid: 0,
    };
    // SAFETY: each lock command takes a pointer to one `flock`.
    match unsafe { libc::fcntl(file.as_raw_fd(), command, &raw mut lock) } {
        0 => Ok(lock),
        _ => Err(io::Error::last_os_error()),
    }
}

#[test]
#[expect(unsafe_code, reason = "the test maps a file")]
fn each_kind_of_lock_protects_a_counter() {
    let (grid, root) = start_grid();
    let mounts = [(); 2].map(|()| Mount::start(&grid, &root, &[]));
    let set_flock: fn(&File, i32) = |file, lock_type| {
        if lock_type == F_UNLCK { file.unlock() } else { file.lock() }.unwrap();
    };
    let set_description_lock: fn(&File, i32) =
        |file, lock_type| _ = call_fcntl(file, F_OFD_SETLKW, lock_type, 0, 1).unwrap();
    let set_process_lock: fn(&File, i32) =
        |file, lock_type| _ = call_fcntl(file, F_SETLKW, lock_type, 0, 1).unwrap();
    // The threads of one process share its `fcntl` locks, so each mount gets only one of them.
    for (name, set_lock, thread_count) in [
        ("flock", set_flock, 4),
        ("description", set_description_lock, 4),
        ("process", set_process_lock, 2),
        ("mapped", set_flock, 4),
    ] {
        fs::write(mounts[0].get_path(name), [0]).unwrap();
        std::thread::scope(|scope| {
            for mount in mounts.iter().cycle().take(thread_count) {
                let file = open_read_write(&mount.get_path(name));
                scope.spawn(move || {
                    // SAFETY: the mapping is used only under the lock.
                    let mut mapping = unsafe { MmapMut::map_mut(&file) }.unwrap();
                    for _ in 0..15 {
                        set_lock(&file, F_WRLCK);
                        if name == "mapped" {
                            mapping[0] += 1;
                        } else {
                            file.write_all_at(&[read_range(&file, 0, 1).unwrap()[0] + 1], 0)
                                .unwrap();
                        }
                        set_lock(&file, F_UNLCK);
                        // This round trip gives the other mount a turn.
                        file.metadata().unwrap();
                    }
                });
            }
        });
        grid.assert_contents(&format!("{root}/{name}"), &[15 * thread_count as u8]);
    }
}

#[test]
fn other_mount_is_refused_and_learns_the_holder() {
    let (grid, root) = start_grid();
    let [first, second] = [(); 2].map(|()| Mount::start(&grid, &root, &[]));
    fs::write(first.get_path("file"), "data").unwrap();
    let [reader, other_reader] =
        [&first, &second].map(|mount| File::open(mount.get_path("file")).unwrap());
    let writer = open_read_write(&second.get_path("file"));
    let get_lock_type = || i32::from(call_fcntl(&writer, F_GETLK, F_WRLCK, 9, 1).unwrap().l_type);

    // HDF5 takes these locks when it opens a file for reading and for writing.
    wait_for_release(&grid, &format!("{root}/file"));
    reader.try_lock_shared().unwrap();
    other_reader.try_lock_shared().unwrap();
    other_reader.unlock().unwrap();
    assert!(matches!(writer.try_lock(), Err(TryLockError::WouldBlock)));
    assert_eq!(get_lock_type(), F_RDLCK);
    wait_until("the shared lease is released", || reader.try_lock().is_ok());
    assert!(matches!(other_reader.try_lock_shared(), Err(TryLockError::WouldBlock)));
    assert_errno(call_fcntl(&writer, F_SETLK, F_RDLCK, 9, 1).map(drop), Errno::AGAIN);
    assert_eq!(get_lock_type(), F_WRLCK);
    assert!(second.read_log().contains("/file: conflict: the file is locked by credential"));
    assert_eq!(read_range(&other_reader, 0, 9).unwrap(), b"data");

    // The timeout of `flock` is a signal that interrupts the blocked call.
    let mut command = Command::new("flock");
    command
        .args(["--timeout=0.3", "--conflict-exit-code=9"])
        .arg(second.get_path("file"))
        .arg("true");
    assert_eq!(command.status().unwrap().code(), Some(9));

    reader.unlock().unwrap();
    wait_until("the exclusive lease is released", || get_lock_type() == F_UNLCK);
    reader.lock().unwrap();
    drop(reader);
    writer.lock().unwrap();
}

#[test]
fn ranges_are_resolved_within_one_mount() {
    let (grid, root) = start_grid();
    let mount = Mount::start(&grid, &root, &[]);
    fs::write(mount.get_path("file"), "").unwrap();
    let [first, second] = [(); 2].map(|()| open_read_write(&mount.get_path("file")));
    call_fcntl(&first, F_SETLK, F_WRLCK, 10, 10).unwrap();
    call_fcntl(&second, F_OFD_SETLK, F_WRLCK, 20, 10).unwrap();
    assert_errno(call_fcntl(&second, F_OFD_SETLK, F_RDLCK, 19, 1).map(drop), Errno::AGAIN);
    let holder = call_fcntl(&second, F_OFD_GETLK, F_RDLCK, 0, 0).unwrap();
    assert_eq!((holder.l_start, holder.l_len), (10, 10));
    // Closing any descriptor ends the process's locks, and closing the last ends the description's.
    drop(File::open(mount.get_path("file")).unwrap());
    call_fcntl(&second, F_OFD_SETLK, F_WRLCK, 0, 0).unwrap();
    drop(second);
    call_fcntl(&first, F_SETLKW, F_WRLCK, 0, 0).unwrap();
}

#[test]
fn empty_lock_file_opens_with_truncation_while_it_is_locked() {
    let (grid, root) = start_grid();
    let [first, second] = [(); 2].map(|()| Mount::start(&grid, &root, &[]));
    let creator = File::create(first.get_path("lock")).unwrap();
    let holder = File::create(second.get_path("lock")).unwrap();
    holder.lock().unwrap();
    File::create(first.get_path("lock")).unwrap().sync_all().unwrap();
    assert!(matches!(creator.try_lock(), Err(TryLockError::WouldBlock)));
}

#[test]
fn paused_holder_loses_its_lock_and_overwrites_nothing() {
    let (grid, root) = start_grid();
    let [paused, other] = [(); 2].map(|()| Mount::start(&grid, &root, &[]));
    fs::write(paused.get_path("file"), "old").unwrap();
    let [stale, current] = [&paused, &other].map(|mount| open_read_write(&mount.get_path("file")));
    fs::write(paused.get_path("other"), "old").unwrap();
    stale.lock().unwrap();
    paused.signal_process(Signal::STOP);
    let result = current.lock();
    paused.signal_process(Signal::CONT);
    result.unwrap();

    assert_errno(stale.set_modified(std::time::UNIX_EPOCH), Errno::STALE);
    assert_errno(stale.write_all_at(b"bad", 0), Errno::STALE);
    current.write_all_at(b"new", 0).unwrap();
    current.unlock().unwrap();
    assert_errno(fs::write(paused.get_path("file"), "bad"), Errno::STALE);
    assert_errno(fs::write(paused.get_path("other"), "bad"), Errno::STALE);
    fs::write(paused.get_path("copy"), "kept").unwrap();
    assert_errno(fs::rename(paused.get_path("copy"), paused.get_path("other")), Errno::STALE);
    assert_errno(read_range(&stale, 0, 3), Errno::STALE);
    assert_errno(stale.unlock(), Errno::STALE);
    stale.lock().unwrap();
    assert_eq!(read_range(&stale, 0, 3).unwrap(), b"new");
    stale.write_all_at(b"end", 0).unwrap();
}

#[test]
fn lost_write_lock_protects_every_file_from_every_process() {
    let (grid, root) = start_grid();
    let paused = Mount::start_in_shared_namespace(&grid, &root);
    let other = Mount::start(&grid, &root, &[]);
    let run_child = |script: &str| {
        let mut command = Command::new("sh");
        command.args(["-c", script]).current_dir(paused.get_path("")).env("LC_ALL", "C");
        command.output().unwrap()
    };
    fs::write(paused.get_path("file"), "old").unwrap();
    let [stale, current] =
        [&paused, &other].map(|mount| File::open(mount.get_path("file")).unwrap());
    stale.lock().unwrap();
    paused.signal_process(Signal::STOP);
    let result = current.lock();
    paused.signal_process(Signal::CONT);
    result.unwrap();
    current.unlock().unwrap();

    // The other mount saves in place, and then by a rename.
    for saved_name in ["file", "replacement"] {
        fs::write(other.get_path(saved_name), saved_name).unwrap();
        fs::rename(other.get_path(saved_name), other.get_path("file")).unwrap();
        for script in [
            "echo bad > file",
            "echo bad | dd of=file conv=notrunc",
            "truncate -s 1 file",
            "echo bad > copy && mv copy file",
            "mv file backup",
            "rm file",
        ] {
            let stderr = String::from_utf8(run_child(script).stderr).unwrap();
            assert!(stderr.contains("Stale file handle"), "{saved_name}: {script}: {stderr}");
            assert_eq!(fs::read_to_string(other.get_path("file")).unwrap(), saved_name);
        }
    }
    // The lock may protect another file, so only a new one can be written.
    assert!(run_child("echo new > unrelated").status.success());
    fs::write(other.get_path("data"), "saved").unwrap();
    for script in ["echo bad > data", "mv unrelated data", "rm data"] {
        assert!(!run_child(script).status.success(), "{script}");
        assert_eq!(fs::read(other.get_path("data")).unwrap(), b"saved");
    }
    assert_errno(stale.unlock(), Errno::STALE);
    assert!(run_child("mv unrelated file").status.success());
    assert_eq!(fs::read(other.get_path("file")).unwrap(), b"new\n");
}

/// Starts an interactive program, sends it `input`, and waits for a line that contains `expected`.
fn start_program(command: &mut Command, input: &str, expected: &str) -> Child {
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut child = command.spawn().unwrap();
    writeln!(child.stdin.as_mut().unwrap(), "{input}").unwrap();
    let mut lines = BufReader::new(child.stdout.as_mut().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().contains(expected)));
    child
}

fn finish_program(mut child: Child, input: &str) {
    writeln!(child.stdin.take().unwrap(), "{input}").unwrap();
    Outcome::wait_for_child(child).expect_text();
}

#[test]
fn sqlite_in_wal_mode_refuses_the_second_mount() {
    let (grid, root) = start_grid();
    let [first, second] = [(); 2].map(|()| Mount::start(&grid, &root, &[]));
    let build_sqlite = |mount: &Mount| {
        let mut command = Command::new("sqlite3");
        command.arg("-bail").arg(mount.get_path("assets.db"));
        command
    };
    let setup =
        "PRAGMA journal_mode = wal; CREATE TABLE t (n); INSERT INTO t VALUES (1); SELECT 'ready';";
    let holder = start_program(&mut build_sqlite(&first), setup, "ready");
    let refused = build_sqlite(&second).arg("INSERT INTO t VALUES (9)").output().unwrap();
    // SQLite reports this once it has failed to lock the `-shm` file for 10 s.
    assert!(String::from_utf8_lossy(&refused.stderr).contains("locking protocol"), "{refused:?}");
    finish_program(holder, "INSERT INTO t VALUES (2);");
    wait_for_release(&grid, &format!("{root}/assets.db"));
    let input = ".timeout 60000\nINSERT INTO t VALUES (3); SELECT group_concat(n) FROM t;";
    let output = build_sqlite(&second).args(input.lines()).output().unwrap();
    assert_eq!(output.stdout, b"1,2,3\n");
}

#[test]
fn qemu_refuses_an_image_that_another_mount_writes() {
    let (grid, root) = start_grid();
    let [first, second] = [(); 2].map(|()| Mount::start(&grid, &root, &[]));
    fs::write(first.get_path("disk"), [0; 8192]).unwrap();
    let build_qemu = |mount: &Mount| {
        let mut command = Command::new("qemu-io");
        command.args(["-f", "raw"]).arg(mount.get_path("disk"));
        command
    };
    let holder = start_program(&mut build_qemu(&first), "write -P 1 0 4k", "wrote");
    let refused = build_qemu(&second).args(["-c", "write -P 9 0 8k"]).output().unwrap();
    assert!(String::from_utf8_lossy(&refused.stderr).contains("lock"));
    finish_program(holder, "write -P 1 4k 4k");
    grid.assert_contents(&format!("{root}/disk"), &[1; 8192]);
}

#[test]
fn readers_of_a_database_or_an_image_do_not_exclude_each_other() {
    let (grid, root) = start_grid();
    let mounts = [(); 2].map(|()| Mount::start(&grid, &root, &[]));
    fs::write(mounts[0].get_path("disk"), [0; 8192]).unwrap();
    let mut setup = Command::new("sqlite3");
    setup.arg(mounts[0].get_path("assets.db")).arg("CREATE TABLE t AS SELECT 'ready' AS n");
    assert!(setup.status().unwrap().success());
    ["disk", "assets.db"]
        .into_iter()
        .for_each(|name| wait_for_release(&grid, &format!("{root}/{name}")));
    let start_readers = |mount: &Mount| {
        let (mut sqlite, mut qemu) = (Command::new("sqlite3"), Command::new("qemu-io"));
        sqlite.arg("-bail").arg(mount.get_path("assets.db"));
        qemu.args(["-r", "-f", "raw"]).arg(mount.get_path("disk"));
        [
            start_program(&mut sqlite, "BEGIN; SELECT n FROM t;", "ready"),
            start_program(&mut qemu, "read 0 4k", "read 4096/4096"),
        ]
    };
    let readers: Vec<_> = mounts.iter().flat_map(start_readers).collect();
    readers.into_iter().for_each(|reader| finish_program(reader, ""));
}

/// A known bug: Linux locks a directory locally, and sends no request.
#[test]
#[should_panic(expected = "both mounts have locked the directory")]
fn flock_of_a_directory_excludes_another_mount() {
    let (grid, root) = start_grid();
    let mounts = [(); 2].map(|()| Mount::start(&grid, &root, &[]));
    fs::create_dir(mounts[0].get_path("shots")).unwrap();
    let [first, second] = mounts.each_ref().map(|it| File::open(it.get_path("shots")).unwrap());
    first.lock().unwrap();
    assert!(second.try_lock().is_err(), "both mounts have locked the directory");
}
