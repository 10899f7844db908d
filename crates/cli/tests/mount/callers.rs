//! Callers whose memory or kind of I/O must not matter to the mount.

#![expect(unsafe_code, reason = "a test maps a file")]

use std::fs::{self, File};
use std::io::IoSliceMut;

use memmap2::{MmapMut, MmapOptions};

use crate::harness::{Mount, start_grid};
use crate::shell::run_script;

#[test]
fn vectored_reads_finish_while_other_threads_hold_the_lock_of_the_address_space() {
    let (grid, root) = start_grid();
    let mount = Mount::start(&grid, &root, &[]);
    fs::write(mount.get_path("file"), vec![7; 1 << 18]).unwrap();
    let file = &File::open(mount.get_path("file")).unwrap();
    std::thread::scope(|scope| {
        for _ in 0..64 {
            scope.spawn(move || {
                for length in 300..320 {
                    let mut buffer = vec![0; 2 * length];
                    let mut slices: Vec<_> =
                        buffer.chunks_mut(length).map(IoSliceMut::new).collect();
                    assert_eq!(rustix::io::preadv(file, &mut slices, 0), Ok(2 * length));
                    MmapMut::map_anon(4096).unwrap();
                }
            });
        }
        for _ in 0..20 {
            // SAFETY: nothing changes the file.
            let mapping = unsafe { MmapOptions::new().populate().map(file) }.unwrap();
            assert!(mapping.iter().all(|byte| *byte == 7));
        }
    });
}

#[test]
fn asynchronous_sequential_reads_succeed_while_another_mount_writes() {
    let (grid, root) = start_grid();
    let [writer, reader] = [(); 2].map(|()| Mount::start(&grid, &root, &[]));
    fs::write(writer.get_path("file"), [0; 1 << 16]).unwrap();
    let script = "fio --name=read --filename=file --readonly --rw=read --bs=4k --loops=30 \
        --ioengine=libaio --iodepth=4 --direct=1";
    std::thread::scope(|scope| {
        let fio = scope.spawn(|| run_script(&reader.get_path(""), script));
        for value in (0..=255).cycle().take_while(|_| !fio.is_finished()) {
            fs::write(writer.get_path("file"), [value; 1 << 16]).unwrap();
        }
        assert!(fio.join().unwrap().contains("err= 0"));
    });
}
