//! Repeats the other tests without privileges, and with callers outside the mount's PID namespace.

use std::path::PathBuf;
use std::process::{Command, Stdio};

use crate::common::Outcome;
use crate::harness::{PID_NAMESPACE_VARIABLE, is_long_run};

/// The tests whose results depend most on what the mount knows of its callers.
const SHORT_RUN_FILTERS: &[&str] = &[
    "atomicity::",
    "locks::paused_holder",
    "renames::",
    "saves::second_save",
    "shared_bases::",
    "sharing::write_on_a_stale_base",
    "sharing::writer_whose",
    "versions::",
];

/// These tests need a mount that tells two processes apart in an `open` or a rename, whose requests name
/// no lock owner. Each is an expected failure below, except `script_is_refused`: it expects a stale
/// `sed` and `mv` to succeed, which there depends on whether Linux has reused the lock owner of `sed`.
const PER_PROCESS_FILTERS: [&str; 5] = [
    "paths::every_call_finds_a_replaced_directory",
    "saves::base_follows_attribute_changes",
    "saves::saves_by_a_process_that_never_read",
    "saves::script_is_refused",
    "saves::second_save",
];

/// Returns a `TMPDIR` in which the user `nobody` finds this user's port reservations. With its own
/// registry it would take ports that concurrent tests have reserved.
fn create_temporary_directory() -> PathBuf {
    let user_id = rustix::process::getuid().as_raw();
    let [registry, directory] = ["ports", "unprivileged"].map(|name| {
        let path = std::env::temp_dir().join(format!("truckee-{name}-{user_id}"));
        std::fs::create_dir_all(&path).map(|()| path).unwrap()
    });
    let link = directory.join("truckee-ports-65534");
    // An earlier or concurrent test may have created the link.
    drop(std::os::unix::fs::symlink(&registry, &link));
    assert_eq!(link.read_link().unwrap(), registry);
    directory
}

/// Returns a command that runs this test binary as the user `nobody` of a new user namespace.
///
/// Its one capability, which is void outside that namespace, replaces a set-user-ID `fusermount3`.
fn build_unprivileged_run(filters: &[&str]) -> Command {
    let mut command = Command::new("unshare");
    command.args(["--map-user=65534", "--map-group=65534", "--mount", "--keep-caps", "setpriv"]);
    command.args(
        ["inh-caps", "ambient-caps", "bounding-set"].map(|set| format!("--{set}=-all,+sys_admin")),
    );
    // `smbd` needs root.
    command.arg(std::env::current_exe().unwrap()).arg("--skip=samba::");
    command.arg("--skip=environments::").args(filters).env("TMPDIR", create_temporary_directory());
    command
}

fn get_run_filters() -> &'static [&'static str] {
    if is_long_run() { &[] } else { SHORT_RUN_FILTERS }
}

#[track_caller]
fn assert_tests_pass(command: &mut Command) {
    let child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let Outcome { exit_code, stdout, stderr } = Outcome::wait_for_child(child);
    let stdout = String::from_utf8_lossy(&stdout);
    assert!(exit_code == Some(0) && stdout.contains("... ok"), "{stdout}{stderr}");
}

#[test]
fn guarantees_hold_for_an_unprivileged_user() {
    assert_tests_pass(build_unprivileged_run(get_run_filters()).arg("--test-threads=2"));
}

#[test]
fn guarantees_hold_for_callers_in_another_pid_namespace() {
    let mut command = build_unprivileged_run(get_run_filters());
    command.args(PER_PROCESS_FILTERS.iter().map(|filter| format!("--skip={filter}")));
    // Between an `open` and its first write, the `close` of a concurrent test's child ends a rewrite.
    assert_tests_pass(command.arg("--test-threads=1").env(PID_NAMESPACE_VARIABLE, "1"));
}

/// A known bug: no version of Linux passes the call to an unprivileged mount.
#[test]
#[should_panic(expected = "syncfs has succeeded without a commit")]
fn unprivileged_syncfs_fails_during_an_outage() {
    assert_tests_pass(build_unprivileged_run(&["faults::syncfs_fails"]).arg("--ignored"));
}

#[track_caller]
fn assert_passes_in_another_pid_namespace(filter: &str) {
    assert!(PER_PROCESS_FILTERS.contains(&filter), "{filter} is not in PER_PROCESS_FILTERS");
    assert_tests_pass(build_unprivileged_run(&[filter]).env(PID_NAMESPACE_VARIABLE, "1"));
}

// A known bug: callers outside the PID namespace share one base version.

#[test]
#[should_panic(expected = "cannot create file: Stale file handle")]
fn unmapped_save_in_a_replaced_directory_succeeds() {
    assert_passes_in_another_pid_namespace("paths::every_call_finds_a_replaced_directory");
}

#[test]
#[should_panic(expected = "cannot create f: Stale file handle")]
fn unmapped_neighbor_of_a_stale_reader_saves() {
    assert_passes_in_another_pid_namespace("saves::base_follows_attribute_changes");
}

#[test]
#[should_panic(expected = "a process that never read the file is refused")]
fn unmapped_exporter_saves_after_another_process_has_read() {
    assert_passes_in_another_pid_namespace("saves::saves_by_a_process_that_never_read");
}

#[test]
#[should_panic(expected = "the stale save has left only the backup")]
fn unmapped_refused_backup_save_leaves_the_name() {
    assert_passes_in_another_pid_namespace("saves::second_save");
}
