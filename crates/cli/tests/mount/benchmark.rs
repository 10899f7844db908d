//! The measurements of `docs/mount.md`. Each alternates the mount with its reference, and checks
//! the data.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::Instant;

use truckee_client::Encoding;

use crate::common::generate_data;
use crate::harness::{Mount, read_range, start_grid};

fn measure_seconds(operation: impl FnOnce()) -> f64 {
    let start_time = Instant::now();
    operation();
    start_time.elapsed().as_secs_f64()
}

fn get_quantile(samples: &mut [f64], quantile: f64) -> f64 {
    samples.sort_by(f64::total_cmp);
    samples[(samples.len() as f64 * quantile) as usize]
}

#[test]
#[ignore = "a measurement"]
fn measure_write_and_fsync() {
    let (grid, root) = start_grid();
    let mount = Mount::start(&grid, &root, &[]);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let _runtime_guard = runtime.enter();
    let client = grid.connect_client();
    let reference = runtime.block_on(client.create_file(Encoding::default(), 60 << 30)).unwrap();
    let file = File::create_new(mount.get_path("file")).unwrap();
    file.set_len(60 << 30).unwrap();
    for _ in 0..5 {
        let (mut library, mut mounted) = (Vec::new(), Vec::new());
        for _ in 0..1000 {
            let (offset, data) = (rand::random_range(0..15 << 20) * 4096, generate_data(4096));
            library.push(measure_seconds(|| {
                runtime.block_on(reference.write(offset, data.clone())).unwrap();
            }));
            mounted.push(measure_seconds(|| {
                file.write_all_at(&data, offset).unwrap();
                file.sync_all().unwrap();
            }));
            assert_eq!(read_range(&file, offset, 4096).unwrap(), data);
            assert_eq!(runtime.block_on(reference.read(offset, 4096)).unwrap().data, data);
        }
        for quantile in [0.5, 0.99] {
            let [library, mounted] =
                [&mut library, &mut mounted].map(|samples| 1e3 * get_quantile(samples, quantile));
            let ratio = mounted / library;
            println!("q{quantile}: library {library:.2} ms, mount {mounted:.2} ms, {ratio:.2}x");
        }
    }
}

fn copy_file(source: &Path, destination: &Path, buffer_bytes: usize) {
    let (mut source, mut output) =
        (File::open(source).unwrap(), File::create(destination).unwrap());
    let mut buffer = vec![0; buffer_bytes];
    while let count @ 1.. = source.read(&mut buffer).unwrap() {
        output.write_all(&buffer[..count]).unwrap();
    }
    output.sync_all().unwrap();
}

#[test]
#[ignore = "a measurement"]
fn measure_sequential_transfer() {
    const MEBIBYTES: usize = 512;
    let (grid, root) = start_grid();
    let mount = Mount::start(&grid, &root, &[]);
    let [source, copy] = ["source", "copy"].map(|name| grid.get_path(name));
    let (path, target) = (mount.get_path("file"), grid.put_data(b""));
    let mut samples: [Vec<f64>; 5] = Default::default();
    for _ in 0..5 {
        let data = generate_data(MEBIBYTES << 20);
        fs::write(&source, &data).unwrap();
        let operations: [&dyn Fn(); 5] = [
            &|| drop(grid.run(&["put", "source", &target]).expect_text()),
            &|| copy_file(&source, &path, 1 << 20),
            &|| drop(grid.run(&["get", &target, "copy"]).expect_text()),
            &|| copy_file(&path, &copy, 1 << 20),
            &|| copy_file(&path, &copy, 128 << 10),
        ];
        for (index, operation) in operations.into_iter().enumerate() {
            samples[index].push((MEBIBYTES as f64 / measure_seconds(operation)).round());
            if index >= 2 {
                assert!(fs::read(&copy).unwrap() == data);
                fs::remove_file(&copy).unwrap();
            }
        }
    }
    let labels = ["put", "mount write", "get", "mount read, 1 MiB", "mount read, 128 KiB"];
    for (label, mut samples) in labels.into_iter().zip(samples) {
        print!("{label}: {samples:?}");
        println!(", median {} MiB/s", get_quantile(&mut samples, 0.5));
    }
    println!("peak memory of the mount: {} MiB", mount.get_peak_memory_bytes() >> 20);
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
