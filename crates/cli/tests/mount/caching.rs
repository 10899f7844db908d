//! What one mount sees right after another mount's change, despite the kernel's caches.

use std::fs::{self, File, Permissions};
use std::io::Write;
use std::os::unix::fs::PermissionsExt;
use std::sync::atomic::{AtomicU64, Ordering};

use rustix::fs::{AtFlags, Mode, OFlags, fstat, open, statat};

use crate::common::generate_data;
use crate::harness::{Mount, read_range, start_grid};

const APPEND_COUNT: u64 = 200;

fn append_durably(mut file: &File, data: &[u8]) {
    file.write_all(data).unwrap();
    file.sync_all().unwrap();
}

#[test]
fn stat_and_fstat_see_every_acknowledged_write() {
    let (grid, root) = start_grid();
    let [first, second] = [(); 2].map(|()| Mount::start(&grid, &root, &[]));
    let (writer, path) = (File::create(first.get_path("log")).unwrap(), second.get_path("log"));
    let acknowledged_size = AtomicU64::new(0);
    let check_sizes = |get_size: &dyn Fn() -> u64| {
        let mut min_size = 0;
        while min_size < APPEND_COUNT {
            min_size = acknowledged_size.load(Ordering::SeqCst);
            assert!(get_size() >= min_size);
        }
    };
    // The lookups of these threads overlap.
    std::thread::scope(|scope| {
        for _ in 0..3 {
            scope.spawn(|| check_sizes(&|| path.metadata().unwrap().len()));
        }
        for size in 1..=APPEND_COUNT {
            append_durably(&writer, b"x");
            acknowledged_size.store(size, Ordering::SeqCst);
        }
    });
    // The write follows the lookup of `open`, and in odd rounds also that of a `stat`.
    for size in APPEND_COUNT + 1..APPEND_COUNT + 50 {
        // With `O_PATH`, the mount gets no request but the lookup.
        let flags = if size % 4 < 2 { OFlags::RDONLY } else { OFlags::PATH };
        let reader = File::from(open(&path, flags | OFlags::CLOEXEC, Mode::empty()).unwrap());
        if size % 2 == 1 {
            assert_eq!(path.metadata().unwrap().len(), size - 1);
        }
        append_durably(&writer, b"x");
        assert_eq!(reader.metadata().unwrap().len(), size);
    }
}

#[test]
fn one_read_returns_all_growth_since_the_open() {
    let (grid, root) = start_grid();
    let [first, second] = [(); 2].map(|()| Mount::start(&grid, &root, &[]));
    let writer = File::create(first.get_path("log")).unwrap();
    let (reader, mut expected) = (File::open(second.get_path("log")).unwrap(), Vec::new());
    for length in [1, 16 << 10, (16 << 10) + 1, 300 << 10] {
        expected.extend(generate_data(length));
        append_durably(&writer, &expected[expected.len() - length..]);
        assert!(read_range(&reader, 0, 512 << 10).unwrap() == expected);
    }
}

#[test]
fn directory_shows_the_time_of_each_own_change() {
    let (grid, root) = start_grid();
    let mount = Mount::start(&grid, &root, &[]);
    let get_time = || mount.get_path("").metadata().unwrap().modified().unwrap();
    let before_creation = get_time();
    fs::write(mount.get_path("file"), "data").unwrap();
    let before_removal = get_time();
    fs::remove_file(mount.get_path("file")).unwrap();
    assert!(before_creation < before_removal && before_removal < get_time());
}

#[test]
fn stat_of_a_directory_without_a_lookup_sees_every_acknowledged_change() {
    let (grid, root) = start_grid();
    let [first, second] = [(); 2].map(|()| Mount::start(&grid, &root, &[]));
    fs::create_dir(first.get_path("shots")).unwrap();
    for name in ["", "shots"] {
        let (path, directory) = (first.get_path(name), File::open(second.get_path(name)).unwrap());
        fs::set_permissions(&path, Permissions::from_mode(0o750)).unwrap();
        assert_eq!(fstat(&directory).unwrap().st_mode & 0o777, 0o750);
        fs::set_permissions(&path, Permissions::from_mode(0o711)).unwrap();
        assert_eq!(statat(&directory, ".", AtFlags::empty()).unwrap().st_mode & 0o777, 0o711);
        let old_time = second.get_path(name).metadata().unwrap().modified().unwrap();
        fs::write(path.join("file"), "data").unwrap();
        assert!(directory.metadata().unwrap().modified().unwrap() > old_time);
    }
}
