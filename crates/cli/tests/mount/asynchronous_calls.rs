//! Asynchronous calls, which Linux splits into requests like any other.

use std::fs::{self, File};

use memmap2::MmapMut;

use crate::aio::AioContext;
use crate::harness::{Mount, open_read_write, read_range, start_grid};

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
