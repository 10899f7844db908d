//! Asynchronous calls, which Linux splits into requests like any other.

use std::fs::{self, File};
use std::io::Write;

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
