//! Measures a directory that is too large for `scripts/benchmark-interfaces`.

use std::fs;

use crate::common::generate_data;
use crate::harness::{Mount, measure_duration, start_grid};

fn measure_seconds(operation: impl FnOnce()) -> f64 {
    measure_duration(operation).1.as_secs_f64()
}

#[test]
#[ignore = "a measurement"]
fn measure_small_files() {
    const FILE_COUNT: usize = 10_000;
    let (grid, root) = start_grid();
    let mount = Mount::start(&grid, &root, &[]);
    for thread_count in [1, 16] {
        let name = format!("threads-{thread_count}");
        fs::create_dir(mount.get_path(&name)).unwrap();
        let create_files = |first_index: usize| {
            for index in (first_index..FILE_COUNT).step_by(thread_count) {
                fs::write(mount.get_path(&format!("{name}/{index}")), generate_data(1024)).unwrap();
            }
        };
        let creation = measure_seconds(|| {
            std::thread::scope(|scope| {
                (0..thread_count).for_each(|index| drop(scope.spawn(move || create_files(index))));
            });
        });
        let observer = Mount::start(&grid, &root, &[]);
        let list_entries = || fs::read_dir(observer.get_path(&name)).unwrap().map(Result::unwrap);
        let names = measure_seconds(|| assert_eq!(list_entries().count(), FILE_COUNT));
        let sizes = measure_seconds(|| {
            assert!(list_entries().all(|entry| entry.metadata().unwrap().len() == 1024));
        });
        println!("{name}: create {creation:.1} s, list {names:.3} s, list and stat {sizes:.1} s");
    }
}
