//! Saves after an unrelated process has read the newer version. `environments` repeats these tests with
//! callers outside the mount's PID namespace, which have no process ID.

use std::fs;
use std::io;
use std::path::Path;

use rustix::io::Errno;

use crate::harness::{Mount, assert_errno, start_grid};
use crate::shell::run_script;

fn save_by_rename(path: &Path) -> io::Result<()> {
    fs::write(path.with_extension("tmp"), "saved")?;
    fs::rename(path.with_extension("tmp"), path)
}

#[test]
fn read_by_another_process_does_not_hide_a_conflict() {
    let (grid, root) = start_grid();
    let (local, remote) =
        (Mount::start(&grid, &root, &[]), Mount::start_in_shared_namespace(&grid, &root));
    let path = local.get_path("f");
    for save in [|path: &Path| fs::write(path, "saved"), save_by_rename] {
        run_script(&remote.get_path(""), "printf base > f");
        fs::read(&path).unwrap();
        run_script(&remote.get_path(""), "printf remote > f");
        assert_eq!(run_script(&local.get_path(""), "cat f"), "remote");
        for _ in 0..2 {
            assert_errno(save(&path), Errno::STALE);
        }
        assert_eq!(fs::read(&path).unwrap(), b"remote");
        save(&path).unwrap();
        grid.assert_contents(&format!("{root}/f"), b"saved");
    }
}
