//! A global allocator that measures the heap growth of the current thread.

#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

/// An allocator cannot unwind, so at this growth it aborts before the machine runs out of memory.
const ABORT_BYTES: isize = 1 << 30;

#[derive(Clone, Copy)]
struct Measurement {
    live_bytes: isize,
    peak_bytes: isize,
    seed: Option<u64>,
}

thread_local! {
    static MEASUREMENT: Cell<Option<Measurement>> = const { Cell::new(None) };
}

fn record_growth(byte_count: isize) {
    let Some(mut measurement) = MEASUREMENT.take() else { return };
    measurement.live_bytes = measurement.live_bytes.saturating_add(byte_count);
    measurement.peak_bytes = measurement.peak_bytes.max(measurement.live_bytes);
    if measurement.live_bytes > ABORT_BYTES {
        let Measurement { live_bytes, seed, .. } = measurement;
        let backtrace = std::backtrace::Backtrace::force_capture();
        eprintln!("the input with seed {seed:?} allocates {live_bytes} bytes\n{backtrace}");
        std::process::abort();
    }
    MEASUREMENT.set(Some(measurement));
}

struct CountingAllocator;

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

// SAFETY: every method passes its arguments to `System` unchanged, and returns its result.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        record_growth(layout.size() as isize);
        unsafe { System.alloc(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        record_growth(layout.size() as isize);
        unsafe { System.alloc_zeroed(layout) }
    }

    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        record_growth(new_size as isize - layout.size() as isize);
        unsafe { System.realloc(pointer, layout, new_size) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        record_growth(-(layout.size() as isize));
        unsafe { System.dealloc(pointer, layout) }
    }
}

/// Returns the result of `function`, which must not unwind, and its peak heap growth in bytes.
///
/// An abort reports `seed`.
pub(crate) fn measure_peak<T>(seed: Option<u64>, function: impl FnOnce() -> T) -> (T, usize) {
    MEASUREMENT.set(Some(Measurement { live_bytes: 0, peak_bytes: 0, seed }));
    let output = function();
    (output, MEASUREMENT.take().map_or(0, |measurement| measurement.peak_bytes as usize))
}
