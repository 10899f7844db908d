//! The timed jobs. Each checks every result outside its timing.

use std::fs;
use std::time::Instant;

use anyhow::{Result, ensure};
use rand::random_range;

use crate::fixtures::{
    FLAT_DIRECTORY_PATH, Fixtures, LARGE_FILE_BYTES, LARGE_FILE_PATH, generate_data,
    generate_small_file, generate_tree,
};
use crate::interface::Interface;

pub const BLOCK_BYTES: usize = 4096;
const UNALIGNED_EDIT_BYTES: usize = 100;
const SAMPLE_COUNT: usize = 60;
const COLD_OPEN_COUNT: usize = 9;

/// One job on one interface.
pub struct Run<'a> {
    pub fixtures: &'a mut Fixtures,
    /// Starts a client with no connections and empty caches.
    pub start_interface: &'a dyn Fn() -> Result<Box<dyn Interface>>,
    /// A name in the root directory that only this run uses.
    pub directory: String,
    /// The figure of each row of the job.
    pub figures: &'a mut Vec<(&'static str, f64)>,
}

pub type Job = fn(&mut Run) -> Result<()>;

pub const JOBS: [(&str, Job); 7] = [
    ("transfer", measure_transfers),
    ("range", measure_ranges),
    ("burst", crate::bursts::measure_bursts),
    ("lookup", measure_lookups),
    ("list", measure_listings),
    ("entry", measure_entry_changes),
    ("tree", measure_trees),
];

/// Returns the output of `operation` and its duration in milliseconds.
fn time_operation<T>(operation: impl FnOnce() -> Result<T>) -> Result<(T, f64)> {
    let start_time = Instant::now();
    Ok((operation()?, start_time.elapsed().as_secs_f64() * 1e3))
}

/// Returns the median of what `sample` returns for the indexes below `count`.
fn compute_median(count: usize, sample: impl FnMut(usize) -> Result<f64>) -> Result<f64> {
    let mut samples = (0..count).map(sample).collect::<Result<Vec<_>>>()?;
    samples.sort_by(f64::total_cmp);
    Ok(samples[count / 2])
}

fn measure_transfers(run: &mut Run) -> Result<()> {
    // Each interface replaces written data, also the first.
    run.fixtures.get_large_data()?;
    let mut interface = (run.start_interface)()?;
    let (source, copy) = (run.fixtures.renew_large_file()?, run.fixtures.get_local_path("copy"));
    let to_rate = |duration_ms| LARGE_FILE_BYTES as f64 / f64::from(1 << 20) * 1e3 / duration_ms;
    let ((), duration_ms) = time_operation(|| interface.put_file(&source, LARGE_FILE_PATH))?;
    run.figures.push(("put 200 MiB, MiB/s", to_rate(duration_ms)));
    // An export holds the file's lease.
    drop(interface);
    let duration_ms = compute_median(3, |_| {
        // A new client has nothing cached.
        let mut interface = (run.start_interface)()?;
        let ((), duration_ms) = time_operation(|| interface.get_file(LARGE_FILE_PATH, &copy))?;
        ensure!(fs::read(&copy)? == *run.fixtures.get_large_data()?, "the download differs");
        fs::remove_file(&copy)?;
        Ok(duration_ms)
    })?;
    run.figures.push(("get 200 MiB, MiB/s", to_rate(duration_ms)));
    Ok(())
}

/// Picks a range of the large file. It is aligned if `length` is [`BLOCK_BYTES`].
fn choose_offset(length: usize) -> usize {
    let offset = random_range(0..LARGE_FILE_BYTES - length);
    if length == BLOCK_BYTES { offset / BLOCK_BYTES * BLOCK_BYTES } else { offset }
}

fn time_block_read(interface: &mut dyn Interface, expected: &[u8]) -> Result<f64> {
    let offset = choose_offset(BLOCK_BYTES);
    let (data, duration_ms) = time_operation(|| interface.read_range(offset as u64, BLOCK_BYTES))?;
    ensure!(data == expected[offset..][..BLOCK_BYTES], "the read at offset {offset} differs");
    Ok(duration_ms)
}

fn measure_ranges(run: &mut Run) -> Result<()> {
    let expected = run.fixtures.get_large_data()?;
    let open_interface = || {
        let mut interface = (run.start_interface)()?;
        interface.open_file(LARGE_FILE_PATH).map(|()| interface)
    };
    let cold_open_ms = compute_median(COLD_OPEN_COUNT, |_| {
        let (mut interface, duration_ms) = time_operation(open_interface)?;
        Ok(duration_ms + time_block_read(&mut *interface, expected)?)
    })?;
    run.figures.push(("start, open, read 4 KiB", cold_open_ms));
    let mut interface = open_interface()?;
    let read_ms = compute_median(SAMPLE_COUNT, |_| time_block_read(&mut *interface, expected))?;
    run.figures.push(("read 4 KiB", read_ms));
    run.fixtures.reference.open_file(LARGE_FILE_PATH)?;
    for (label, length) in [("edit 4 KiB", BLOCK_BYTES), ("edit 100 B", UNALIGNED_EDIT_BYTES)] {
        let edit_ms = compute_median(SAMPLE_COUNT, |_| {
            let (offset, data) = (choose_offset(length), generate_data(length));
            let ((), duration_ms) = time_operation(|| interface.write_range(offset as u64, &data))?;
            let stored = run.fixtures.reference.read_range(offset as u64, length)?;
            ensure!(stored == data, "the edit at offset {offset} is not on the grid");
            run.fixtures.get_large_data()?[offset..][..length].copy_from_slice(&data);
            Ok(duration_ms)
        })?;
        run.figures.push((label, edit_ms));
    }
    Ok(())
}

/// Each file is new to the client.
fn measure_lookups(run: &mut Run) -> Result<()> {
    let mut interface = (run.start_interface)()?;
    let files = run.fixtures.get_flat_files()?;
    let stride = files.len() / SAMPLE_COUNT;
    let stat_ms = compute_median(SAMPLE_COUNT, |index| {
        let (path, expected) = &files[index * stride];
        let (size, duration_ms) = time_operation(|| interface.get_size(path))?;
        ensure!(size == expected.len() as u64, "the size of {path} differs");
        Ok(duration_ms)
    })?;
    run.figures.push(("stat small file", stat_ms));
    let read_ms = compute_median(SAMPLE_COUNT, |index| {
        let (path, expected) = &files[index * stride + 1];
        let (data, duration_ms) = time_operation(|| interface.read_file(path))?;
        ensure!(data == *expected, "the contents of {path} differ");
        Ok(duration_ms)
    })?;
    run.figures.push(("read small file", read_ms));
    Ok(())
}

fn measure_listings(run: &mut Run) -> Result<()> {
    let files = run.fixtures.get_flat_files()?;
    let mut interface = (run.start_interface)()?;
    let (names, duration_ms) = time_operation(|| interface.list_names(FLAT_DIRECTORY_PATH))?;
    let paths = names.iter().map(|name| format!("{FLAT_DIRECTORY_PATH}/{name}"));
    ensure!(paths.eq(files.iter().map(|(path, _)| path.clone())), "the listed names differ");
    run.figures.push(("ls, 1,000 files", duration_ms));
    let (sizes, duration_ms) = time_operation(|| interface.list_sizes(FLAT_DIRECTORY_PATH))?;
    let expected = files.iter().map(|(_, data)| data.len() as u64);
    ensure!(sizes.into_iter().eq(expected), "the listed sizes differ");
    run.figures.push(("ls -l, 1,000 files", duration_ms));
    Ok(())
}

fn measure_entry_changes(run: &mut Run) -> Result<()> {
    let (mut interface, reference) = ((run.start_interface)()?, &mut run.fixtures.reference);
    let build_path = |prefix, index| format!("{}/{prefix}{index:03}", run.directory);
    reference.create_directory(&run.directory)?;
    let create_ms = compute_median(SAMPLE_COUNT, |index| {
        let (path, data) = (build_path("f", index), generate_small_file());
        let ((), duration_ms) = time_operation(|| interface.create_file(&path, &data))?;
        ensure!(reference.read_file(&path)? == data, "the contents of {path} differ");
        Ok(duration_ms)
    })?;
    run.figures.push(("create small file", create_ms));
    let removal_count = SAMPLE_COUNT / 2;
    let mut measure_calls = |label, call: &mut dyn FnMut(usize) -> Result<()>| {
        let sample = |index| Ok(time_operation(|| call(index))?.1);
        run.figures.push((label, compute_median(removal_count, sample)?));
        anyhow::Ok(())
    };
    let mut check_names = |prefixes: [&str; 2]| {
        let build_names = |(prefix, start)| {
            (start..start + removal_count).map(move |index| format!("{prefix}{index:03}"))
        };
        let expected = prefixes.into_iter().zip([0, removal_count]).flat_map(build_names);
        let names = reference.list_names(&run.directory)?;
        ensure!(names.into_iter().eq(expected), "the names in {} differ", run.directory);
        Ok(())
    };
    measure_calls("mkdir", &mut |index| interface.create_directory(&build_path("d", index)))?;
    measure_calls("remove file", &mut |index| interface.remove_file(&build_path("f", index)))?;
    check_names(["d", "f"])?;
    measure_calls("rename file", &mut |index| {
        let [path, new_path] = ["f", "g"].map(|prefix| build_path(prefix, removal_count + index));
        interface.rename_file(&path, &new_path)
    })?;
    check_names(["d", "g"])
}

fn measure_trees(run: &mut Run) -> Result<()> {
    let path = &run.directory;
    let [source, copy] =
        ["in", "out"].map(|suffix| run.fixtures.get_local_path(&format!("{path}-{suffix}")));
    let files = generate_tree(&source)?;
    let mut interface = (run.start_interface)()?;
    let ((), duration_ms) = time_operation(|| interface.upload_tree(&source, path))?;
    run.figures.push(("cp -r in, 300 files", duration_ms));
    let mut interface = (run.start_interface)()?;
    let ((), duration_ms) = time_operation(|| interface.download_tree(path, &copy))?;
    for (name, expected) in files {
        ensure!(fs::read(copy.join(&name))? == expected, "the copy of {name} differs");
    }
    run.figures.push(("cp -r out", duration_ms));
    let ((), duration_ms) = time_operation(|| interface.remove_tree(path))?;
    let names = run.fixtures.reference.list_names("")?;
    ensure!(!names.contains(path), "{path} is not removed");
    run.figures.push(("rm -r", duration_ms));
    Ok(())
}
