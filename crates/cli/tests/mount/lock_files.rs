//! A lock file protects the mappings of other files.

use std::fs::{self, File};

use crate::harness::{Mount, open_read_write, start_grid};
use crate::mappings::map_for_writing;

#[test]
fn mounts_take_turns_at_a_counter_that_both_keep_mapped() {
    let (grid, root) = start_grid();
    let mounts = [(); 2].map(|()| Mount::start_in_shared_namespace(&grid, &root));
    fs::write(mounts[0].get_path("counter"), [0; 4096]).unwrap();
    let lock_files = mounts.each_ref().map(|mount| mount.open_or_create("lock"));
    let files = mounts.each_ref().map(|mount| open_read_write(&mount.get_path("counter")));
    let mut mappings = files.each_ref().map(map_for_writing);
    for turn in 0..8 {
        let (lock_file, mapping) = (&lock_files[turn % 2], &mut mappings[turn % 2]);
        lock_file.lock().unwrap();
        mapping[0] += 1;
        if turn % 3 == 0 {
            mapping.flush().unwrap();
        }
        lock_file.unlock().unwrap();
    }
    assert_eq!(fs::read(mounts[0].get_path("counter")).unwrap()[0], 8);
}

/// Returns how many pages of the mapping at `address` are in the page cache.
#[expect(unsafe_code, reason = "rustix has no mincore")]
fn count_cached_pages(address: *const u8, page_count: usize) -> usize {
    let mut states = vec![0; page_count];
    // SAFETY: `states` has one byte for each page, and the call reads no mapped memory.
    let result = unsafe { libc::mincore(address as _, page_count * 4096, states.as_mut_ptr()) };
    assert_eq!(result, 0, "mincore failed: {}", std::io::Error::last_os_error());
    states.iter().filter(|state| *state & 1 == 1).count()
}

#[test]
fn unlock_keeps_the_clean_pages_of_another_mapping() {
    const PAGE_COUNT: usize = 256;
    let (grid, root) = start_grid();
    let [mount, observer] = [(); 2].map(|()| Mount::start_in_shared_namespace(&grid, &root));
    fs::write(mount.get_path("data"), vec![1; PAGE_COUNT * 4096]).unwrap();
    let lock_file: File = mount.open_or_create("lock");
    let mut mapping = map_for_writing(&open_read_write(&mount.get_path("data")));
    for value in 2..6 {
        lock_file.lock().unwrap();
        mapping[0] = value;
        assert!(mapping[1..].iter().all(|byte| *byte == 1));
        lock_file.unlock().unwrap();
        assert_eq!(count_cached_pages(mapping.as_ptr(), PAGE_COUNT), PAGE_COUNT, "value={value}");
        assert_eq!(fs::read(observer.get_path("data")).unwrap()[0], value);
    }
}
