//! Large reads and mappings while another client commits.

#![expect(unsafe_code, reason = "the tests map files")]

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use memmap2::{Advice, Mmap, MmapMut};
use rustix::io::Errno;
use rustix::process::Signal;

use crate::common::{Grid, Outcome, wait_until};
use crate::harness::{
    Mount, assert_errno, measure_duration, open_read_write, read_range, start_grid,
};
use crate::shell::build_script;

const MIB: usize = 1 << 20;
/// After this gap between two requests, a large read no longer continues in a replaced version.
const MAX_REQUEST_GAP: Duration = Duration::from_secs(1);
/// For this long after an `open`, its thread's first `fstat` does not fail.
const MAX_FIRST_STATUS_DELAY: Duration = Duration::from_secs(5);

/// The refusals beside 15 copies. Only a copy whose `fstat` has shown the smallest of three sizes can be refused,
/// so 7.5 are expected at most, and over 30 have a probability below 1 in 300,000.
const MAX_REFUSAL_COUNT: usize = 30;

/// Each version has one byte value, which also determines its size.
fn build_version(value: u8) -> Vec<u8> {
    vec![value; 2 * MIB + usize::from(value % 3) * 300_001]
}

/// Returns whether one `read` may return `data` after a gap: a short count after a request of over 1,020 KiB.
fn is_interrupted_read(data: &[u8]) -> bool {
    data.len() > 1020 << 10 && build_version(data[0]).starts_with(data)
}

#[test]
fn each_way_to_copy_a_file_gives_one_version() {
    let (grid, root) = start_grid();
    // The copying processes inherit the writer's descriptor, and their close must not end its rewrite.
    let writer = Mount::start_in_shared_namespace(&grid, &root);
    let reader = Mount::start(&grid, &root, &[]);
    let (path, is_finished) = (reader.get_path("file"), AtomicBool::new(false));
    fs::write(writer.get_path("file"), build_version(1)).unwrap();
    let copy_file = |method: &str| {
        let output_path = grid.get_path(method);
        let (input, output) = (path.display(), output_path.display());
        match method {
            "read" => return Some(read_range(&File::open(&path).unwrap(), 0, 4 * MIB).unwrap()),
            "sendfile" => {
                let (input, output) =
                    (File::open(&path).unwrap(), File::create(&output_path).unwrap());
                while rustix::fs::sendfile(&output, &input, None, 4 * MIB).unwrap() > 0 {}
            }
            _ => {
                let script = match method {
                    "cp" => format!("cp {input} {output}"),
                    _ => format!("set -o pipefail; cat {input} | cat > {output}"),
                };
                let child = build_script("bash", grid.get_directory(), &script).spawn().unwrap();
                let outcome = Outcome::wait_for_child(child);
                // A request ends at 2 MiB, as for a program that reads only the size from its `fstat`.
                if outcome.exit_code == Some(1) && outcome.stderr.contains("Stale file handle") {
                    return None;
                }
                outcome.expect_text();
            }
        }
        Some(fs::read(output_path).unwrap())
    };
    std::thread::scope(|scope| {
        scope.spawn(|| {
            for value in (1..=255).cycle().take_while(|_| !is_finished.load(Ordering::Relaxed)) {
                fs::write(writer.get_path("file"), build_version(value)).unwrap();
            }
        });
        let readers = ["read", "sendfile", "cp", "cat"].map(|method| {
            scope.spawn(move || {
                let mut refusal_count = 0;
                for _ in 0..15 {
                    wait_until(&format!("{method} copies exactly one version"), || {
                        let (data, duration) = measure_duration(|| copy_file(method));
                        let Some(data) = data else {
                            refusal_count += 1;
                            assert!(
                                refusal_count <= MAX_REFUSAL_COUNT,
                                "{method} is refused too often"
                            );
                            return false;
                        };
                        let is_exact = data == build_version(data[0]);
                        let is_interrupted = method == "read"
                            && duration >= MAX_REQUEST_GAP
                            && is_interrupted_read(&data);
                        assert!(is_exact || is_interrupted, "{method} mixed {} bytes", data.len());
                        is_exact
                    });
                }
            })
        });
        let results = readers.map(|reader| reader.join());
        is_finished.store(true, Ordering::Relaxed);
        assert!(results.iter().all(Result::is_ok));
    });
}

#[test]
fn sequential_reader_advances_only_to_a_version_that_keeps_what_it_read() {
    let (grid, root) = start_grid();
    let [first, second] = [(); 2].map(|()| Mount::start(&grid, &root, &[]));
    fs::write(first.get_path("file"), vec![1; 4 * MIB]).unwrap();
    let (writer, reader) =
        (open_read_write(&first.get_path("file")), File::open(second.get_path("file")).unwrap());
    let fill_from = |index: usize, value| {
        writer.write_all_at(&vec![value; (4 - index) * MIB], (index * MIB) as u64).unwrap();
        writer.sync_all().unwrap();
    };
    // Like `cat`, the reader has a page-aligned buffer.
    let mut buffer = MmapMut::map_anon(MIB).unwrap();
    let mut read_value = |index: usize| {
        assert_eq!(rustix::io::pread(&reader, &mut buffer[..], (index * MIB) as u64)?, MIB);
        Ok(buffer[0])
    };
    assert_eq!(read_value(0), Ok(1));
    fill_from(1, 2);
    let (result, duration) = measure_duration(|| {
        assert_eq!(read_value(1), Ok(2));
        fill_from(0, 3);
        read_value(2)
    });
    let is_interrupted = result == Err(Errno::INTR) && duration >= MAX_REQUEST_GAP;
    assert!(result == Ok(2) || is_interrupted, "{result:?} after {duration:?}");
    assert_eq!(read_value(2), Ok(3));

    assert_eq!(read_value(0), Ok(3));
    fill_from(0, 4);
    std::thread::sleep(MAX_REQUEST_GAP);
    assert_eq!([read_value(1), read_value(1)], [Err(Errno::INTR), Ok(4)]);
}

#[test]
fn read_only_mapping_keeps_its_version_beside_newer_mappings() {
    let (grid, root) = start_grid();
    let [writer, reader] = [(); 2].map(|()| Mount::start(&grid, &root, &[]));
    // SAFETY: the test does not hold a reference into a mapping while the file changes.
    let map_file = || unsafe { Mmap::map(&File::open(reader.get_path("file")).unwrap()) }.unwrap();
    fs::write(writer.get_path("file"), build_version(3)).unwrap();
    let mapping = map_file();
    assert_eq!(mapping[0], 3);
    fs::write(writer.get_path("file"), build_version(4)).unwrap();
    std::thread::scope(|scope| _ = scope.spawn(|| assert!(map_file()[..] == build_version(4))));
    assert!(mapping[..] == build_version(3));
    assert!(map_file()[..] == build_version(4));
    assert!(mapping[..] == build_version(3));
}

/// Maps a file, lets another client enlarge it, and runs `test` on a second thread with an earlier
/// descriptor. The first mapping must keep its version.
fn run_beside_retained_pages(
    start_reader: fn(&Grid, &str) -> Mount,
    test: fn(&Grid, &File, &Path),
) {
    let (grid, root) = start_grid();
    let (writer, reader) = (Mount::start(&grid, &root, &[]), start_reader(&grid, &root));
    let path = reader.get_path("file");
    fs::write(writer.get_path("file"), build_version(3)).unwrap();
    let (old_descriptor, old_mapping) =
        (File::open(&path).unwrap(), map_file(&File::open(&path).unwrap()));
    assert_eq!(old_mapping[0], 3);
    fs::write(writer.get_path("file"), build_version(4)).unwrap();
    let result =
        std::thread::scope(|scope| scope.spawn(|| test(&grid, &old_descriptor, &path)).join());
    assert!(old_mapping[..] == build_version(3));
    result.unwrap_or_else(|panic| std::panic::resume_unwind(panic));
}

fn map_file(file: &File) -> Mmap {
    // SAFETY: no test holds a reference into a mapping while the file changes.
    unsafe { Mmap::map(file) }.unwrap()
}

#[test]
fn fstat_fails_while_its_process_retains_pages_of_another_size() {
    run_beside_retained_pages(Mount::start_in_shared_namespace, |_, old_descriptor, path| {
        assert_errno(old_descriptor.metadata(), Errno::STALE);
        assert!(map_file(&File::open(path).unwrap())[..] == build_version(4));
    });
}

/// To the mount, the second thread is another process.
#[test]
fn fstat_fails_while_another_process_retains_pages_of_another_size() {
    run_beside_retained_pages(Mount::start_in_own_namespace, |grid, old_descriptor, path| {
        std::thread::sleep(MAX_FIRST_STATUS_DELAY);
        assert_errno(old_descriptor.metadata(), Errno::STALE);
        let mapping = map_file(&File::open(path).unwrap());
        // A system call fails with `EFAULT` where a load would raise `SIGBUS`.
        fs::write(grid.get_path("copy"), &mapping[..]).unwrap();
        assert!(mapping[..] == build_version(4));
    });
}

#[test]
fn stale_mapping_never_commits_into_the_winners_version() {
    let (grid, root) = start_grid();
    let [loser, winner] = [(); 2].map(|()| Mount::start(&grid, &root, &[]));
    for (name, has_second_mapping) in [("one", false), ("two", true)] {
        fs::write(winner.get_path(name), [0; 8192]).unwrap();
        // SAFETY: the test only stores bytes, and reads none that may change.
        let map_file =
            || unsafe { MmapMut::map_mut(&open_read_write(&loser.get_path(name))) }.unwrap();
        let mut mapping = map_file();
        assert_eq!(mapping[0], 0);
        fs::write(winner.get_path(name), [7; 8192]).unwrap();
        let _second_mapping = has_second_mapping.then(map_file);
        mapping[..5].copy_from_slice(b"stale");
        assert!(mapping.flush().is_err());
        assert_errno(mapping.flush(), Errno::STALE);
        assert!(fs::read(loser.find_unsaved_path().join("data")).unwrap().starts_with(b"stale"));
        grid.assert_contents(&format!("{root}/{name}"), &[7; 8192]);
    }
}

#[test]
fn mapped_writes_during_an_outage_are_kept() {
    let (grid, root) = start_grid();
    let mount = Mount::start(&grid, &root, &[]);
    // Every other page is dirtied, which takes three versions.
    let (size, servers) = (32 * MIB, grid.list_servers());
    let file = mount.open_or_create("file");
    nix::unistd::truncate(&mount.get_path("file"), size as i64).unwrap();
    file.sync_all().unwrap();
    // SAFETY: nothing else changes the file.
    let mut mapping = unsafe { MmapMut::map_mut(&file) }.unwrap();
    // A page read that times out gives `EFAULT` here, and would raise `SIGBUS` in a load.
    mapping.advise(Advice::PopulateRead).unwrap();
    assert!(mapping.iter().all(|byte| *byte == 0));
    grid.signal_servers(&servers, Signal::STOP);
    (0..size).step_by(8192).for_each(|offset| mapping[offset] = 1);
    let (expected, result) = (mapping.to_vec(), file.sync_all());
    grid.signal_servers(&servers, Signal::CONT);
    assert_errno(result, Errno::IO);
    wait_until("fsync succeeds", || file.sync_all().is_ok());
    grid.assert_contents(&format!("{root}/file"), &expected);
}
