//! Calls that wait for another mount, and the calls beside them.

use std::fs::{self, File};
use std::io::Write;
use std::process::{Child, Command};
use std::time::Duration;

use rustix::io::Errno;
use rustix::process::Signal;

use crate::common::{send_signal, wait_until};
use crate::harness::{Mount, assert_errno, measure_duration, open_read_write, start_grid};

/// A call that has not returned after this long is taken to be waiting. If it has not even begun, a test
/// merely checks less.
const WAIT_DURATION: Duration = Duration::from_secs(3);

/// Runs `script` in the root of `mount`, and returns while it waits.
fn start_script(mount: &Mount, script: &str) -> Child {
    let child = Command::new("sh").args(["-c", script]).current_dir(mount.get_path("")).spawn();
    std::thread::sleep(WAIT_DURATION);
    child.unwrap()
}

fn create_locked_file(mount: &Mount, name: &str) -> File {
    fs::write(mount.get_path(name), "").unwrap();
    let file = open_read_write(&mount.get_path(name));
    file.lock().unwrap();
    file
}

#[test]
fn only_a_fatal_signal_ends_a_waiting_write() {
    let (grid, root) = start_grid();
    let [first, second] = [(); 2].map(|()| Mount::start_with_long_busy_timeout(&grid, &root));
    let holder = create_locked_file(&first, "log");
    let mut killed = start_script(&second, "echo killed >> log");
    send_signal(killed.id(), Signal::TERM);
    let (_, duration) = measure_duration(|| killed.wait().unwrap());
    assert!(duration < Duration::from_secs(10), "the write has waited for its timeout");
    let mut stopped = start_script(&second, "echo stopped >> log");
    send_signal(stopped.id(), Signal::STOP);
    std::thread::sleep(WAIT_DURATION);
    send_signal(stopped.id(), Signal::CONT);
    holder.unlock().unwrap();
    assert!(stopped.wait().unwrap().success());
    grid.assert_contents(&format!("{root}/log"), b"stopped\n");
}

#[test]
fn lock_waits_neither_for_a_rename_in_the_root_nor_for_a_truncation() {
    let (grid, root) = start_grid();
    let [first, second] = [(); 2].map(|()| Mount::start_with_long_busy_timeout(&grid, &root));
    // Opening an empty file would count as reading it, and make the truncation a stale save.
    fs::write(first.get_path("table"), "old").unwrap();
    let table = File::open(second.get_path("table")).unwrap();
    fs::write(first.get_path("table"), "grown").unwrap();
    let holder = create_locked_file(&first, "busy");
    let mut rename = start_script(&second, "mv busy moved");
    wait_until("the lock is granted", || table.try_lock().is_ok());
    table.unlock().and(holder.unlock()).unwrap();
    assert!(rename.wait().unwrap().success());

    let writer = open_read_write(&second.get_path("table"));
    fs::write(first.get_path("table"), "grown again").unwrap();
    let reader = File::open(first.get_path("table")).unwrap();
    reader.lock_shared().unwrap();
    let truncation = std::thread::spawn(move || writer.set_len(100));
    std::thread::sleep(WAIT_DURATION);
    table.try_lock_shared().unwrap();
    table.unlock().and(reader.unlock()).unwrap();
    truncation.join().unwrap().unwrap();
}

/// A known bug: Linux lowers no size during a truncation, and a lock must not keep a larger one.
#[test]
#[should_panic(expected = "a shared lock beside a reader is refused")]
fn non_blocking_lock_succeeds_after_a_remote_shrink_while_a_truncation_waits() {
    let (grid, root) = start_grid();
    let [first, second] = [(); 2].map(|()| Mount::start_with_long_busy_timeout(&grid, &root));
    fs::write(first.get_path("table"), "old contents").unwrap();
    let table = File::open(second.get_path("table")).unwrap();
    let writer = open_read_write(&second.get_path("table"));
    fs::write(first.get_path("table"), "new").unwrap();
    let reader = File::open(first.get_path("table")).unwrap();
    reader.lock_shared().unwrap();
    let (sender, receiver) = std::sync::mpsc::channel();
    let truncation = std::thread::spawn(move || {
        sender.send(()).unwrap();
        writer.set_len(100)
    });
    receiver.recv().unwrap();
    std::thread::sleep(WAIT_DURATION);
    let result = table.try_lock_shared();
    table.unlock().and(reader.unlock()).unwrap();
    truncation.join().unwrap().unwrap();
    let is_refused = matches!(result, Err(fs::TryLockError::WouldBlock));
    assert!(!is_refused, "a shared lock beside a reader is refused");
    result.unwrap();
}

/// Linux sends an append or a truncation only once the previous one to the same inode has returned.
#[test]
fn concurrent_appends_and_truncations_wait_for_one_busy_timeout() {
    const BUSY_TIMEOUT: Duration = Duration::from_secs(5);
    let (grid, root) = start_grid();
    let first = Mount::start(&grid, &root, &[]);
    let second = Mount::start(&grid, &root, &[]);
    let _holder = create_locked_file(&first, "log");
    let open_log = || File::options().append(true).open(second.get_path("log")).unwrap();
    std::thread::scope(|scope| {
        // The last call arrives shortly before the first fails, and must still get its whole timeout.
        for (index, delay_ms) in [0, 0, 0, 0, 3500].into_iter().enumerate() {
            let mut file = open_log();
            scope.spawn(move || {
                std::thread::sleep(Duration::from_millis(delay_ms));
                let (result, duration) = measure_duration(|| match index % 2 {
                    0 => file.write(b"x").map(drop),
                    _ => file.set_len(1),
                });
                assert_errno(result, Errno::BUSY);
                assert!((BUSY_TIMEOUT..2 * BUSY_TIMEOUT).contains(&duration), "{duration:?}");
                file
            });
        }
    });
}
