//! Entries of files that the grid's authority has deleted.

use std::fs;

use rustix::io::Errno;

use crate::harness::{Mount, assert_errno, start_grid};
use crate::shell::run_script;

#[test]
fn entry_of_a_tombstoned_file_can_be_removed() {
    let (grid, root) = start_grid();
    grid.run(&["mkdir", &format!("{root}/shot")]).expect_text();
    grid.run(&["mkdir", &format!("{root}/shot/directory")]).expect_text();
    for name in ["removed", "replaced", "moved", "remaining", "directory"] {
        let target = format!("{root}/shot/{name}");
        if name != "directory" {
            grid.run_with_input(&["put", "-", &target], b"data").expect_text();
        }
        let capability = grid.run(&["cap", &target, "--verify"]).expect_text();
        grid.run(&["admin", "tombstone", &capability, "--force"]).expect_text();
    }
    let mount = Mount::start(&grid, &root, &[]);
    let path = mount.get_path("shot/removed");
    assert!(path.is_symlink());
    assert_errno(fs::read(&path), Errno::NOENT);
    assert_errno(fs::write(&path, "new"), Errno::NOENT);
    fs::remove_file(path).expect("the entry of a tombstone cannot be removed");
    let script = "cd shot; ls -l > /dev/null; echo new > t; mv t replaced; mv moved other; \
        cat replaced; cd ..; rm -r shot; ls";
    assert_eq!(run_script(&mount.get_path(""), script), "new");
}
