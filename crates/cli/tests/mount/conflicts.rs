//! Two mounts that change one file.

use std::fs;
use std::io;

use rustix::io::Errno;

use crate::harness::{Mount, assert_errno, start_grid};

fn save_by_rename(mount: &Mount, contents: &str) -> io::Result<()> {
    fs::write(mount.get_path("scene.tmp"), contents)?;
    fs::rename(mount.get_path("scene.tmp"), mount.get_path("scene"))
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
