//! Credentials that expire, and are renewed, while a mount uses them.

use std::fs;
use std::os::unix::fs::FileExt;

use rustix::io::Errno;

use crate::common::wait_until;
use crate::harness::{Mount, assert_errno, close_file, start_grid};

#[test]
fn expiry_closes_open_connections_and_keeps_buffered_writes() {
    let (grid, root) = start_grid();
    let target = &format!("{root}/scene");
    grid.run_with_input(&["put", "-", target], b"the old text").expect_text();
    grid.install_credential("issue", "12s");
    let mount = Mount::start(&grid, &root, &[]);
    // A rewrite stays buffered until its close.
    let file = fs::File::create(mount.get_path("scene")).unwrap();
    file.write_all_at(b"the new text", 0).unwrap();
    assert!(mount.read_log().contains("the credential \"ana\" expires at"));

    drop(grid.run_until(&["get", target, "-"], 4, "the credential expired at"));
    close_file(file).unwrap_err();
    assert_errno(fs::create_dir(mount.get_path("directory")), Errno::KEYEXPIRED);
    assert!(grid.run(&["admin", "credential", "list"]).expect_text().contains("expired"));

    grid.install_credential("renew", "30d");
    wait_until("the mount works again", || fs::write(mount.get_path("other"), b"data").is_ok());
    wait_until("the mount has committed its buffer", || {
        grid.run(&["get", target, "-"]).stdout == b"the new text"
    });
}

#[test]
fn timely_renewal_fails_no_write_under_a_lock() {
    let (grid, root) = start_grid();
    grid.install_credential("issue", "12s");
    fs::copy(grid.get_path("client.toml"), grid.get_path("old.toml")).unwrap();
    let mount = Mount::start(&grid, &root, &[]);
    let file = mount.open_or_create("scene");
    file.lock().unwrap();
    grid.install_credential("renew", "30d");
    let mut expected = Vec::new();
    let mut append_byte = || {
        file.write_all_at(b"x", expected.len() as u64).unwrap();
        file.sync_all().unwrap();
        expected.push(b'x');
    };
    wait_until("the old credential has expired", || {
        append_byte();
        grid.run(&["--config", "old.toml", "stat", &root]).exit_code == Some(4)
    });
    append_byte();
    close_file(file).unwrap();
    grid.assert_contents(&format!("{root}/scene"), &expected);
}

#[test]
fn invalid_expiries_and_renewals_are_refused() {
    let (grid, root) = start_grid();
    let run_admin = |arguments: &[&str]| grid.run(&[&["admin", "credential"], arguments].concat());
    run_admin(&["issue", "ana", "--expires", "2001-01-01"]).expect_failure(2, "in the future");
    run_admin(&["issue", "ana", "--expires", "soon"]).expect_failure(2, "such as 90d");
    run_admin(&["renew", "ana", "--expires", "1d"]).expect_failure(1, "no credential is called");
    grid.install_credential("issue", "2099-06-30");
    run_admin(&["renew", "ana", "--expires", "1d"]).expect_failure(1, "cannot make it earlier");
    let text = fs::read_to_string(grid.get_path("client.toml")).unwrap();
    fs::write(grid.get_path("client.toml"), text.replace("2099-06", "2099-07")).unwrap();
    grid.run(&["stat", &root]).expect_failure(1, "edited after signing");
    run_admin(&["revoke", "ana"]).expect_text();
    run_admin(&["renew", "ana", "--expires", "2100-01-01"]).expect_failure(1, "is revoked");
}
