//! `truckee recover`.

use std::fs;
use std::os::unix::fs::{FileExt, MetadataExt};

use rustix::process::Signal;

use crate::common::{Grid, generate_data};
use crate::harness::{Mount, start_grid, wait_for_release};

/// Writes a recovery directory in the format of release 0.1.0, and returns its path.
fn write_old_directory(grid: &Grid, lines: &str, data: &[u8]) -> String {
    let directory = grid.get_path("unsaved");
    fs::create_dir_all(&directory).unwrap();
    fs::write(directory.join("changes"), format!("# changes to version 1 of /mnt/scene\n{lines}"))
        .unwrap();
    fs::write(directory.join("data"), data).unwrap();
    directory.to_str().unwrap().into()
}

#[test]
fn changes_of_a_mount_stopped_in_an_outage_apply_only_to_their_base() {
    let (grid, root) = start_grid();
    let (target, other) = (&format!("{root}/scene"), &grid.put_data(b"another file, longer"));
    grid.run_with_input(&["put", "-", target], b"the old text").expect_text();
    let mut mount = Mount::start(&grid, &root, &[]);
    let file = mount.open_or_create("scene");
    file.write_all_at(b"T", 0).unwrap();
    file.sync_all().unwrap();
    grid.kill_servers(&grid.list_servers());
    file.write_all_at(b"new", 4).unwrap();
    assert_eq!(mount.stop_process(Signal::TERM), Some(1));
    grid.restart_servers();
    // The stopped mount's lease outlasts the restart.
    wait_for_release(&grid, target);
    let (directory, output) = (mount.find_unsaved_path(), grid.get_path("output"));
    let (directory, output) = (directory.to_str().unwrap(), output.to_str().unwrap());

    let description = grid.run(&["recover", directory]).expect_text();
    assert!(description.starts_with("3 unsaved bytes of 12") && description.ends_with("/scene"));
    grid.run(&["recover", directory, other]).expect_failure(3, "is not the file that was at");
    grid.run(&["recover", directory, &root, "--force"]).expect_failure(1, "not a regular file");
    grid.run(&["recover", directory, "--output", output]).expect_failure(2, "needs a TARGET");
    grid.run(&["recover", directory, target, "--output", output]).expect_text();
    assert_eq!(fs::read(output).unwrap(), b"The new text");
    assert_eq!(fs::metadata(output).unwrap().mode() & 0o077, 0);
    grid.run(&["recover", directory, other, "--output", output]).expect_failure(1, "exists");
    grid.assert_contents(target, b"The old text");

    grid.run(&["recover", directory, target]).expect_text();
    grid.assert_contents(target, b"The new text");
    grid.run_with_input(&["write", target, "--offset", "4"], b"odd text, longer").expect_text();
    grid.run(&["recover", directory, target]).expect_failure(3, "were made to version");
    grid.run(&["recover", directory, target, "--append"]).expect_text();
    grid.assert_contents(target, b"The odd text, longernew");
    grid.run(&["recover", directory, target, "--force"]).expect_text();
    grid.assert_contents(target, b"The new text, longernew");
}

#[test]
fn rewrite_that_release_0_1_left_is_recovered() {
    let grid = Grid::start();
    let target = &grid.put_data(b"the old text");
    let directory = &write_old_directory(&grid, "write 0 3\nzero 3 9\nsize 3\n", b"new");
    assert_eq!(grid.run(&["recover", directory, "--output", "-"]).expect_bytes(), b"new");
    grid.run(&["recover", directory, target]).expect_failure(3, "0.1.0 did not record");
    grid.run(&["recover", directory, target, "--force"]).expect_text();
    grid.assert_contents(target, b"new");
    assert_eq!(grid.run(&["get", target, "-", "--at-version", "1"]).expect_text(), "the old text");
}

#[test]
fn more_extents_than_one_edit_holds_become_one_version() {
    const STRIDE: usize = 8192;
    let grid = Grid::start();
    let size = 1200 * 2 * STRIDE;
    let (mut expected, data) = (vec![0; size], generate_data(size));
    let target = &grid.run(&["create", "--size", "20MiB", "--segment-size", "4KiB"]).expect_text();
    expected[..3 * STRIDE].fill(7);
    grid.run_with_input(&["write", target, "--offset", "0"], &expected[..3 * STRIDE]).expect_text();
    let mut lines = String::from("zero 0 10\n");
    expected[..10].fill(0);
    for offset in (STRIDE + 1..size).step_by(STRIDE) {
        lines += &format!("write {offset} 100\n");
        expected[offset..offset + 100].copy_from_slice(&data[offset..offset + 100]);
    }
    lines += &format!("zero {size} {}\nsize {size}\n", (20 << 20) - size);
    let directory = &write_old_directory(&grid, &lines, &data);
    assert_eq!(grid.run(&["recover", directory, target, "--force"]).expect_text(), "3");
    grid.assert_contents(target, &expected);
}
