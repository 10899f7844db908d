//! The release of a descriptor, which the kernel sends in the background.

#![expect(unsafe_code, reason = "the test maps files")]

use std::fs::{self, File};
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use memmap2::MmapMut;

use crate::common::wait_until;
use crate::harness::{Mount, open_read_write, start_grid};

/// Far more than the background requests that the kernel has in flight.
const FILE_COUNT: usize = 200;

#[test]
fn many_releases_do_not_block_the_write_back() {
    let (grid, root) = start_grid();
    let mount = Mount::start(&grid, &root, &[]);
    let paths: Vec<_> = (0..FILE_COUNT).map(|index| mount.get_path(&index.to_string())).collect();
    paths.iter().for_each(|path| fs::write(path, [0]).unwrap());
    // SAFETY: only one thread uses each mapping, and no file changes its size.
    let map_file = |path| unsafe { MmapMut::map_mut(&open_read_write(path)) }.unwrap();
    let mut mappings: Vec<_> = paths.iter().map(|path| map_file(path)).collect();
    let is_finished = Arc::new(AtomicBool::new(false));
    let is_stopped = is_finished.clone();
    let mapper = std::thread::spawn(move || {
        while !is_stopped.load(Ordering::Relaxed) {
            mappings.iter_mut().for_each(|mapping| mapping[0] = 1);
            std::thread::sleep(std::time::Duration::from_millis(1));
        }
        mappings.iter().for_each(|mapping| mapping.flush().unwrap());
    });
    let locker = std::thread::spawn(move || {
        for _ in 0..3 {
            // The exit of the shell releases all descriptors at once.
            let script = r#"for path; do exec {descriptor}<"$path"; flock $descriptor; done"#;
            let mut command = Command::new("bash");
            assert!(command.args(["-ec", script, "bash"]).args(&paths).status().unwrap().success());
            paths.iter().for_each(|path| File::open(path).unwrap().lock().unwrap());
        }
        is_finished.store(true, Ordering::Relaxed);
    });
    wait_until("the locks are released", || locker.is_finished() && mapper.is_finished());
    [locker, mapper].into_iter().for_each(|thread| thread.join().unwrap());
    grid.assert_contents(&format!("{root}/0"), &[1]);
}
