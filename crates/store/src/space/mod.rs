//! Address spaces on the disk, and their allocation.

mod allocator;
mod deferred_punches;
mod extent_set;
mod reference_pages;
mod reserve;
mod rewrites;
mod volume;

pub(crate) use allocator::{Allocator, SavedAllocator};
pub(crate) use deferred_punches::run_deferred_punches;
pub(crate) use extent_set::{Extent, ExtentSet};
pub(crate) use reference_pages::update_reference_page_count;
pub(crate) use reserve::ReserveFile;
pub(crate) use rewrites::{AWAITING_CHECKPOINT, Margin};
pub(crate) use volume::{Volume, create_first_file};

/// The most files of one volume.
const MAX_FILE_COUNT: u64 = 64;
/// The largest file of a volume. All its files together have 2^40 sectors.
pub(crate) const MAX_DATA_FILE_BYTES: u64 = 8 << 40;
