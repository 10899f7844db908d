//! Keeps ciphertext and tree nodes in a local directory, for mounts, exports and site caches.
//!
//! A load hashes everything up to a tree root that the caller trusts. So the files need no sync, no index
//! and no lock, and any damage is a miss. `docs/caches.md` describes the layout.

mod cache;
mod partial_range;
mod range_id;
mod records;
mod space;
mod sparse_file;
mod tree;

pub use cache::DiskCache;
pub use partial_range::PartialRange;
pub use range_id::RangeId;
pub use space::DEFAULT_DISK_CACHE_BYTES;
