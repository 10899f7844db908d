//! Decides when mimalloc, the allocator of the `truckee` program, returns free memory to the kernel.

#![expect(unsafe_code, reason = "mimalloc's options have only a C interface")]

use libmimalloc_sys::{mi_arenas_purge, mi_option_purge_delay, mi_option_set};

/// Arenas wait four times as long, which exceeds the interval between checkpoints.
const PURGE_DELAY_MS: i16 = 15_000;

/// Keeps the memory that a checkpoint frees for the next mutations, which would otherwise take a page
/// fault for each 4 KiB.
pub(crate) fn delay_purges() {
    // SAFETY: the option exists, and the call only stores an integer.
    unsafe { mi_option_set(mi_option_purge_delay, PURGE_DELAY_MS.into()) }
}

/// Blocks.
pub(crate) fn purge_free_memory() {
    // SAFETY: the call takes no argument, and touches only memory that is not allocated.
    unsafe { mi_arenas_purge() }
}
