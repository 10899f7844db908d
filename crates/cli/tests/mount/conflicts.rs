//! Two mounts that change one file.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};

use rustix::io::Errno;

use crate::harness::{Mount, assert_errno, close_file, open_read_write, read_range, start_grid};

fn save_by_rename(mount: &Mount, contents: &str) -> io::Result<()> {
    fs::write(mount.get_path("scene.tmp"), contents)?;
    fs::rename(mount.get_path("scene.tmp"), mount.get_path("scene"))
}

#[test]
fn losing_writer_gets_estale_and_keeps_its_data() {
    let (grid, root) = start_grid();
    let [loser, winner] = [(); 2].map(|()| Mount::start(&grid, &root, &[]));
    fs::write(loser.get_path("scene"), "original").unwrap();
    let file = open_read_write(&loser.get_path("scene"));
    fs::write(winner.get_path("scene"), "the winner's version").unwrap();

    file.write_all_at(b"lost", 2).unwrap();
    assert_eq!(read_range(&file, 0, 100).unwrap(), b"the winner's version");
    assert_errno(file.sync_all(), Errno::STALE);
    assert_errno(file.write_all_at(b" too", 6), Errno::STALE);
    let unsaved = loser.find_unsaved_path();
    assert_eq!(fs::read(unsaved.join("data")).unwrap(), b"\0\0lost too");
    let changes = fs::read_to_string(unsaved.join("changes")).unwrap();
    assert!(
        changes.contains("/scene\nwrite 2 4\n") && changes.contains("write 6 4\n"),
        "{changes}"
    );
    for path in [unsaved.join("data"), unsaved.join("changes"), unsaved] {
        assert_eq!(path.metadata().unwrap().mode() & 0o077, 0);
    }
    assert_eq!(fs::read(winner.get_path("scene")).unwrap(), b"the winner's version");

    // A new descriptor starts from the winner's version, and the old one stays stale.
    fs::write(loser.get_path("scene"), "merged").unwrap();
    assert_errno(close_file(file), Errno::STALE);
    assert_eq!(fs::read(winner.get_path("scene")).unwrap(), b"merged");
}

#[test]
fn close_reports_a_conflict() {
    let (grid, root) = start_grid();
    let [loser, winner] = [(); 2].map(|()| Mount::start(&grid, &root, &[]));
    let file = File::create(loser.get_path("scene")).unwrap();
    fs::write(winner.get_path("scene"), "winner").unwrap();
    file.write_all_at(b"loser", 0).unwrap();
    assert_errno(close_file(file), Errno::STALE);
    assert_eq!(fs::read(loser.find_unsaved_path().join("data")).unwrap(), b"loser");
    assert_eq!(fs::read(loser.get_path("scene")).unwrap(), b"winner");
}

#[test]
fn save_by_rename_fails_over_a_changed_or_replaced_file() {
    let (grid, root) = start_grid();
    let [first, second] = [(); 2].map(|()| Mount::start(&grid, &root, &[]));
    let change_in_place: fn(&Mount) = |mount| fs::write(mount.get_path("scene"), "theirs").unwrap();
    let replace_file: fn(&Mount) = |mount| {
        fs::read(mount.get_path("scene")).unwrap();
        save_by_rename(mount, "theirs").unwrap();
    };
    for interfere in [change_in_place, replace_file] {
        // The mount's own saves, in place or by rename, are no conflict.
        fs::write(first.get_path("scene"), "own 1").unwrap();
        fs::read(first.get_path("scene")).unwrap();
        save_by_rename(&first, "own 2").unwrap();
        save_by_rename(&first, "own 3").unwrap();
        interfere(&second);

        // Looking at the attributes is not opening the file.
        assert_eq!(first.get_path("scene").metadata().unwrap().len(), 6);
        assert_errno(save_by_rename(&first, "ours"), Errno::STALE);
        assert_eq!(first.find_unsaved_path(), first.get_path("scene.tmp"));
        assert_eq!(fs::read(second.get_path("scene.tmp")).unwrap(), b"ours");
        assert_eq!(fs::read(first.get_path("scene")).unwrap(), b"theirs");
        save_by_rename(&first, "merged").unwrap();
        assert_eq!(fs::read(second.get_path("scene")).unwrap(), b"merged");
    }
}

#[test]
fn racing_saves_by_rename_lose_no_update() {
    let (grid, root) = start_grid();
    let mounts = [(); 2].map(|()| Mount::start(&grid, &root, &[]));
    fs::write(mounts[0].get_path("counter"), "0").unwrap();
    let increment_counter = |mount: &Mount, name: &str| {
        let value: u32 = fs::read_to_string(mount.get_path("counter"))?.parse().unwrap();
        fs::write(mount.get_path(name), (value + 1).to_string())?;
        fs::rename(mount.get_path(name), mount.get_path("counter"))
    };
    std::thread::scope(|scope| {
        for (mount, name) in mounts.iter().zip(["first.tmp", "second.tmp"]) {
            scope.spawn(move || {
                for _ in 0..20 {
                    while let error @ Err(_) = increment_counter(mount, name) {
                        assert_errno(error, Errno::STALE);
                    }
                }
            });
        }
    });
    assert_eq!(fs::read_to_string(mounts[0].get_path("counter")).unwrap(), "40");
}
