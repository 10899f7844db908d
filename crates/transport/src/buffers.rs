//! Each thread's spare buffers. A connection borrows one only while it has bytes in it, so thousands
//! of connections take turns on memory that is already mapped and in the processor's cache.

use std::cell::RefCell;
use std::mem;

const MAX_SPARE_COUNT: usize = 8;
const MAX_SPARE_BYTES: usize = 128 << 10;

thread_local! {
    static SPARE_BUFFERS: RefCell<Vec<Vec<u8>>> = const { RefCell::new(Vec::new()) };
}

/// Gives `buffer` a capacity of exactly `capacity` bytes, if it has no memory.
pub(crate) fn acquire_buffer(buffer: &mut Vec<u8>, capacity: usize) {
    if buffer.capacity() == 0 {
        *buffer = SPARE_BUFFERS.with_borrow_mut(|spares| {
            let index = spares.iter().rposition(|spare| spare.capacity() == capacity);
            index.map_or_else(|| Vec::with_capacity(capacity), |index| spares.remove(index))
        });
    }
}

/// Takes the memory of `buffer` and discards its bytes.
pub(crate) fn release_buffer(buffer: &mut Vec<u8>) {
    let mut buffer = mem::take(buffer);
    if (1..=MAX_SPARE_BYTES).contains(&buffer.capacity()) {
        buffer.clear();
        SPARE_BUFFERS.with_borrow_mut(|spares| {
            if spares.len() == MAX_SPARE_COUNT {
                spares.remove(0);
            }
            spares.push(buffer);
        });
    }
}
