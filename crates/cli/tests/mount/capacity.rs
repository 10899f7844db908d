//! A mount on a grid that fills up.

use std::fs::File;
use std::io::Write;

use rustix::fs::statvfs;
use rustix::io::Errno;
use truckee_client::Encoding;

use crate::common::{Grid, generate_data, wait_until};
use crate::exits::assert_newest_version_is_restorable;
use crate::harness::{Mount, assert_errno, close_file, open_read_write};
use crate::shell::{build_script, run_script};

#[test]
fn full_grid_reports_its_capacity_and_no_free_space() {
    let grid =
        Grid::start_with_options(&["--servers", "10", "--racks", "10", "--capacity", "90MiB"]);
    let mount = Mount::start(&grid, &grid.run(&["mkdir"]).expect_text(), &[]);
    let encoding = Encoding::default();
    let segment_count = (900 << 20) / encoding.stored_segment_bytes();
    let block_count = (segment_count * encoding.segment_bytes() / 4096) as u64;
    // `statfs` counts only the servers that answer promptly.
    let wait_for_capacity = |is_full: bool| {
        wait_until("statfs reports the capacity of all servers", || {
            statvfs(mount.get_path("")).is_ok_and(|status| {
                status.f_blocks == block_count && (status.f_bavail == 0) == is_full
            })
        });
    };
    wait_for_capacity(false);
    let mut data = generate_data(8 << 20);
    for index in 0..1000 {
        let mut file = match File::create(mount.get_path(&index.to_string())) {
            Ok(file) => file,
            result => {
                assert_errno(result, Errno::NOSPC);
                break;
            }
        };
        if let result @ Err(_) = file.write_all(&data).and_then(|()| file.sync_all()) {
            assert_errno(result, Errno::NOSPC);
            data.truncate(data.len().div_ceil(4));
        }
    }
    wait_for_capacity(true);
}

#[test]
fn ftruncate_on_a_full_grid_is_restorable() {
    check_truncation_on_a_full_grid(None, run_truncate);
}

#[test]
fn truncation_on_a_full_grid_keeps_extended_attributes() {
    check_truncation_on_a_full_grid(Some(b"red"), run_truncate);
}

/// Samba stores a file's DOS attributes after it has truncated the file.
#[test]
fn ftruncate_with_an_extended_attribute_change_is_restorable_on_a_full_grid() {
    check_truncation_on_a_full_grid(Some(b"red"), |mount| {
        // Another client has restored the file since this process saved it, so its base is stale.
        assert!(!std::fs::read(mount.get_path("0")).unwrap().is_empty());
        let file = open_read_write(&mount.get_path("0"));
        file.set_len(0).unwrap();
        xattr::FileExt::set_xattr(&file, "user.new", b"1").unwrap();
        close_file(file).unwrap();
    });
}

fn run_truncate(mount: &Mount) {
    run_script(&mount.get_path(""), "truncate -s 0 0");
}

fn check_truncation_on_a_full_grid(attribute_value: Option<&[u8]>, truncate_file: fn(&Mount)) {
    let grid =
        Grid::start_with_options(&["--servers", "10", "--racks", "10", "--capacity", "90MiB"]);
    let root = grid.run(&["mkdir"]).expect_text();
    let mount = Mount::start_in_shared_namespace(&grid, &root);
    let data = generate_data(8 << 20);
    let write_file = |index: usize| {
        let mut file = File::create(mount.get_path(&index.to_string()))?;
        file.write_all(&data).and_then(|()| file.sync_all())?;
        // The first file is larger than the space that a refused write leaves.
        (0..if index == 0 { 3 } else { 0 }).try_for_each(|_| file.write_all(&data))?;
        file.sync_all()
    };
    write_file(0).unwrap();
    if let Some(value) = attribute_value {
        xattr::set(mount.get_path("0"), "user.tag", value).unwrap();
    }
    assert_errno((1..1000).try_for_each(write_file), Errno::NOSPC);
    let target = format!("{root}/0");
    for (script, expected) in [("echo new > 0", "new\n"), (": > 0", "")] {
        let output = build_script("sh", &mount.get_path(""), script).output().unwrap();
        grid.assert_contents(
            &target,
            if output.status.success() { expected.as_bytes() } else { b"" },
        );
        assert_newest_version_is_restorable(&grid, &target, &data.repeat(4));
    }
    grid.run(&["version", "delete", &target, "--all"]).expect_text();
    wait_until("the refused upload is discarded", || {
        statvfs(mount.get_path("")).unwrap().f_bavail > 0
    });
    truncate_file(&mount);
    grid.assert_contents(&target, b"");
    assert_newest_version_is_restorable(&grid, &target, &data.repeat(4));
    grid.run(&["version", "delete", &target, "--all"]).expect_text();
    grid.run(&["truncate", &target, "--size", "0"]).expect_text();
    wait_until("the space is free", || {
        let status = statvfs(mount.get_path("")).unwrap();
        status.f_bavail * status.f_frsize > 3 * data.len() as u64
    });
    write_file(1000).unwrap();
    assert_eq!(xattr::get(mount.get_path("0"), "user.tag").unwrap().as_deref(), attribute_value);
}
