//! The progress of a program that looks up each entry of a listing.

/// The lookups in a directory since its listing.
pub(crate) struct Scan {
    /// The lookups since the listing or the last batch.
    pub(crate) lookup_count: usize,
    pub(crate) has_batch: bool,
    /// The entries that its batches may still request.
    pub(crate) remaining_entry_count: usize,
}

impl Scan {
    /// Starts the scan of a listing with `entry_count` entries, each of which may be requested twice.
    pub(crate) fn new(entry_count: usize) -> Self {
        Self { lookup_count: 0, has_batch: false, remaining_entry_count: 2 * entry_count }
    }
}
