//! The size that the kernel keeps for an inode, which `SEEK_END` and `sendfile` use.

use std::fs::{self, File};
use std::io::{Seek, SeekFrom};
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use crate::harness::{Mount, start_grid};

const READER_COUNT: usize = 8;

fn seek_to_end(mut file: File) -> u64 {
    file.seek(SeekFrom::End(0)).unwrap()
}

fn count_sent_bytes(file: File) -> u64 {
    let output = tempfile::tempfile().unwrap();
    while rustix::fs::sendfile(&output, &file, None, 1 << 20).unwrap() > 0 {}
    output.metadata().unwrap().len()
}

#[test]
fn concurrent_opens_all_get_the_current_size() {
    let (grid, root) = start_grid();
    let [first, second] = [(); 2].map(|()| Mount::start(&grid, &root, &[]));
    let (writer, path) = (File::create(first.get_path("log")).unwrap(), &second.get_path("log"));
    for round_index in 0..100 {
        // The file grows in four rounds of five, and shrinks in the fifth.
        let size = (round_index % 5 + 1) * 1500;
        writer.write_all_at(b"x", size - 1).unwrap();
        writer.set_len(size).unwrap();
        writer.sync_all().unwrap();
        let measure_size = if round_index % 2 == 0 { seek_to_end } else { count_sent_bytes };
        std::thread::scope(|scope| {
            for _ in 0..READER_COUNT {
                scope.spawn(|| assert_eq!(measure_size(File::open(path).unwrap()), size));
            }
        });
    }
}

#[test]
fn seek_through_an_old_descriptor_finds_each_append_during_other_status_calls() {
    let (grid, root) = start_grid();
    let [first, second] = [(); 2].map(|()| Mount::start(&grid, &root, &[]));
    let writer = File::create(first.get_path("log")).unwrap();
    let mut reader = &File::open(second.get_path("log")).unwrap();
    std::thread::scope(|scope| {
        let seeker = Arc::new(scope.spawn(move || {
            for size in 1..=400 {
                writer.write_all_at(b"x", size - 1).and_then(|()| writer.sync_all()).unwrap();
                assert_eq!(reader.seek(SeekFrom::End(0)).unwrap(), size);
            }
        }));
        for seeker in std::iter::repeat_n(seeker, READER_COUNT) {
            scope.spawn(move || {
                while !seeker.is_finished() {
                    reader.metadata().unwrap();
                }
            });
        }
    });
}

#[test]
#[expect(unsafe_code, reason = "the test maps a file")]
fn one_thread_gets_the_new_size_of_a_file_that_it_has_mapped() {
    let (grid, root) = start_grid();
    let [writer, reader] = [(); 2].map(|()| Mount::start(&grid, &root, &[]));
    // SAFETY: the file does not change while it is mapped.
    let read_mapping = |file: &File| unsafe { memmap2::Mmap::map(file) }.unwrap().to_vec();
    for method in ["seek", "fstat", "stat", "writable", "other descriptor"] {
        let path = reader.get_path(method);
        let open_file = || File::options().read(true).write(method == "writable").open(&path);
        fs::write(writer.get_path(method), [0; 10_000]).unwrap();
        let mut file = open_file().unwrap();
        match method {
            "other descriptor" => read_mapping(&open_file().unwrap()),
            _ => read_mapping(&file),
        };
        for (value, size) in (1..).zip([500_000, 100, 10_100, 10_100, 10_200]) {
            fs::write(writer.get_path(method), vec![value; size]).unwrap();
            match method {
                "seek" => assert_eq!(file.seek(SeekFrom::End(0)).unwrap(), size as u64),
                "stat" => assert_eq!(path.metadata().unwrap().len(), size as u64),
                _ => {}
            }
            assert!(read_mapping(&file) == vec![value; size], "{method}, size {size}");
        }
    }
}
