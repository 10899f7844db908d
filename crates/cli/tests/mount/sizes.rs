//! The size that the kernel keeps for an inode, which `SEEK_END` and `sendfile` use.

use std::fs::File;
use std::io::{Seek, SeekFrom};
use std::os::unix::fs::FileExt;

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
