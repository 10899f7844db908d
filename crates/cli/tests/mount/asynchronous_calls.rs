//! Asynchronous calls, which Linux splits into requests like any other.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;

use memmap2::MmapMut;
use rustix::io::Errno;

use crate::aio::AioContext;
use crate::common::wait_until;
use crate::harness::{Mount, assert_errno, open_read_write, read_range, start_grid};

const MIB: usize = 1 << 20;
const CALL_BYTES: usize = 4 * MIB;

#[test]
fn large_append_is_stored_in_order() {
    let (grid, root) = start_grid();
    let mount = Mount::start(&grid, &root, &[]);
    let file = File::options().create(true).append(true).open(mount.get_path("f")).unwrap();
    let (mut record, mut context) = (MmapMut::map_anon(CALL_BYTES).unwrap(), AioContext::new());
    record.chunks_mut(MIB).zip(1..).for_each(|(part, value)| part.fill(value));
    for index in 0..20 {
        assert_eq!(context.write_at(&file, &record, 0).unwrap(), CALL_BYTES);
        let reader = File::open(mount.get_path("f")).unwrap();
        let stored = read_range(&reader, (index * CALL_BYTES) as u64, CALL_BYTES).unwrap();
        let order = Vec::from_iter(stored.iter().step_by(MIB));
        assert!(stored == record[..], "append {index} has its parts in the order {order:?}");
    }
}

#[test]
fn large_read_beside_large_writes_has_one_version() {
    let (grid, root) = start_grid();
    let [first, second] = [(); 2].map(|()| Mount::start(&grid, &root, &[]));
    fs::write(first.get_path("f"), vec![1; CALL_BYTES]).unwrap();
    let (output, input) =
        (open_read_write(&first.get_path("f")), File::open(second.get_path("f")).unwrap());
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| {
            let mut context = AioContext::new();
            for value in 2..40 {
                assert_eq!(
                    context.write_at(&output, &vec![value; CALL_BYTES], 0).unwrap(),
                    CALL_BYTES
                );
                output.sync_all().unwrap();
            }
        });
        let (mut buffer, mut context) = (MmapMut::map_anon(CALL_BYTES).unwrap(), AioContext::new());
        while !writer.is_finished() {
            let byte_count = context.read_at(&input, &mut buffer, 0).unwrap();
            let mut values = buffer[..byte_count].to_vec();
            values.dedup();
            assert_eq!(values.len(), 1, "one read has the values {values:?}");
        }
    });
}

/// Linux follows a failed asynchronous write past its cached size with a truncation to that size.
#[test]
fn failed_write_removes_no_data_of_another_mount() {
    let (grid, root) = start_grid();
    let local = Mount::start(&grid, &root, &["--busy-timeout", "2s"]);
    let remote = Mount::start(&grid, &root, &[]);
    for (name, old_contents, is_append) in [("a", "", true), ("b", "old", true), ("c", "", false)] {
        fs::write(remote.get_path(name), old_contents).unwrap();
        let mut options = File::options();
        let file =
            options.read(true).write(true).append(is_append).open(local.get_path(name)).unwrap();
        let mut holder = File::options().append(true).open(remote.get_path(name)).unwrap();
        holder.write_all(b"record").and_then(|()| holder.lock()).unwrap();
        std::thread::scope(|scope| {
            let write = scope.spawn(|| AioContext::new().write_at(&file, b"new", 100));
            wait_until("the write is refused", || local.read_log().contains(&format!("/{name}:")));
            holder.unlock().unwrap();
            assert_errno(write.join().unwrap(), Errno::BUSY);
        });
        file.sync_all().unwrap();
        assert_eq!(
            fs::read_to_string(remote.get_path(name)).unwrap(),
            format!("{old_contents}record")
        );
    }
}

/// Copies `f` in asynchronous reads of 100 bytes. Another mount saves `new_size` bytes of 2 before the read
/// with `save_index`. Returns the copy.
fn copy_across_save(new_size: usize, save_index: usize, has_pages: bool) -> Vec<u8> {
    let (grid, root) = start_grid();
    let [saver, copier] = [(); 2].map(|()| Mount::start(&grid, &root, &[]));
    fs::write(saver.get_path("f"), [1; 500]).unwrap();
    let (input, mut context) = (File::open(copier.get_path("f")).unwrap(), AioContext::new());
    if has_pages {
        rustix::fs::sendfile(tempfile::tempfile().unwrap(), &input, None, 1).unwrap();
    }
    let (mut copy, mut buffer) = (Vec::new(), [0; 100]);
    for index in 0.. {
        if index == save_index {
            fs::write(saver.get_path("f"), vec![2; new_size]).unwrap();
        }
        if index > 0 && !has_pages && new_size < 500 {
            copier.get_path("f").metadata().and_then(|_| input.metadata()).unwrap();
        }
        match context.read_at(&input, &mut buffer, copy.len() as u64).unwrap() {
            0 => break,
            byte_count => copy.extend(&buffer[..byte_count]),
        }
    }
    copy
}

#[test]
fn copy_has_the_size_of_its_version() {
    assert_eq!(copy_across_save(900, 0, false), [2; 900]);
    assert_eq!(copy_across_save(200, 1, false), [1; 500]);
}

#[test]
fn copy_beside_an_idle_writer_keeps_its_size_at_other_calls_by_path() {
    let (grid, root) = start_grid();
    let [saver, copier] = [(); 2].map(|()| Mount::start(&grid, &root, &[]));
    for can_writer_read in [false, true] {
        let name = can_writer_read.to_string();
        let path = copier.get_path(&name);
        fs::write(saver.get_path(&name), [1; 500]).unwrap();
        let mut writer = File::options().read(can_writer_read).append(true).open(&path).unwrap();
        let (input, mut context) = (File::open(&path).unwrap(), AioContext::new());
        let mut copy = [0; 500];
        assert_eq!(context.read_at(&input, &mut copy[..300], 0).unwrap(), 300);
        fs::write(saver.get_path(&name), [2; 200]).unwrap();
        assert_eq!(path.metadata().unwrap().len(), 200);
        let later_input = File::open(&path).unwrap();
        assert_eq!(read_range(&later_input, 0, 500).unwrap(), [2; 200]);
        assert_eq!(context.read_at(&input, &mut copy[300..], 300).unwrap(), 200);
        assert_eq!(copy, [1; 500]);
        writer.write_all(&[3]).unwrap();
        assert_eq!(context.read_at(&later_input, &mut copy, 200).unwrap(), 1);
    }
}

/// `O_PATH` separates the two requests of a `stat` or an `open` by path, as a preemption does.
#[test]
fn copy_keeps_its_size_at_a_stat_whose_lookup_precedes_the_save() {
    let (grid, root) = start_grid();
    let [saver, copier] = [(); 2].map(|()| Mount::start(&grid, &root, &[]));
    let (path, mut copy) = (copier.get_path("f"), [0; 500]);
    fs::write(saver.get_path("f"), [1; 500]).unwrap();
    let (input, mut context) = (File::open(&path).unwrap(), AioContext::new());
    assert_eq!(context.read_at(&input, &mut copy[..300], 0).unwrap(), 300);
    let path_descriptor =
        File::options().read(true).custom_flags(libc::O_PATH).open(&path).unwrap();
    fs::write(saver.get_path("f"), [2; 200]).unwrap();
    assert_eq!(path_descriptor.metadata().unwrap().len(), 200);
    assert_eq!(context.read_at(&input, &mut copy[300..], 300).unwrap(), 200);
    assert_eq!(copy, [1; 500]);
}

#[test]
fn copy_keeps_its_size_when_another_descriptor_reads_a_smaller_version() {
    let (grid, root) = start_grid();
    let [saver, copier] = [(); 2].map(|()| Mount::start(&grid, &root, &[]));
    fs::write(saver.get_path("f"), [1; 100]).unwrap();
    let [input, other_input] = [(); 2].map(|()| File::open(copier.get_path("f")).unwrap());
    let (mut context, mut copy) = (AioContext::new(), [0; 500]);
    fs::write(saver.get_path("f"), [2; 500]).unwrap();
    assert_eq!(context.read_at(&input, &mut copy[..300], 0).unwrap(), 300);
    fs::write(saver.get_path("f"), [3; 200]).unwrap();
    assert_eq!(read_range(&other_input, 0, 10).unwrap(), [3; 10]);
    assert_eq!(context.read_at(&input, &mut copy[300..], 300).unwrap(), 200);
    assert_eq!(copy, [2; 500]);
}

/// A known bug: Linux has one size for the old pages and for asynchronous reads, and sends no request past it.
#[test]
#[should_panic(expected = "the copy ends at the size of the cached pages")]
fn copy_beside_older_pages_has_the_size_of_its_version() {
    let copy = copy_across_save(900, 0, true);
    assert_ne!(copy, [2; 500], "the copy ends at the size of the cached pages");
    assert_eq!(copy, [2; 900]);
}

/// A known bug: Linux sends no request for an asynchronous read at its cached size.
#[test]
#[should_panic(expected = "the read ends at the old size")]
fn read_at_the_old_size_returns_another_machines_growth() {
    let (grid, root) = start_grid();
    let [saver, reader] = [(); 2].map(|()| Mount::start(&grid, &root, &[]));
    fs::write(saver.get_path("f"), [1; 100]).unwrap();
    let (input, mut buffer) = (File::open(reader.get_path("f")).unwrap(), [0; 100]);
    fs::write(saver.get_path("f"), [2; 200]).unwrap();
    let byte_count = AioContext::new().read_at(&input, &mut buffer, 100).unwrap();
    assert_ne!(byte_count, 0, "the read ends at the old size");
    assert_eq!(buffer, [2; 100]);
}
