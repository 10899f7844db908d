//! The engine of `cp` and `sync`: walks, reads and writes trees on local disks and grids.
//!
//! [`Copier`], [`recode`], [`restore`] and [`sync`] decide what to write. The other modules serve all of them.

mod copier;
mod differences;
mod directory;
mod extended_attributes;
mod leased_files;
mod local_names;
mod local_status;
mod mounts;
mod node;
mod omissions;
mod open_file;
mod predecessors;
pub mod recode;
pub mod restore;
pub mod sync;
mod upload;
mod walk;

use anyhow::Result;
use tokio::sync::{Semaphore, SemaphorePermit};
use truckee_directory::Profile;

pub use self::copier::{Copier, Slot};
pub use self::node::Node;
use self::omissions::Omissions;
pub use self::walk::{Ancestors, Walk, spawn_visit};
use crate::progress::Progress;

/// A file over [`MAX_SMALL_FILE_BYTES`] buffers tens of MiB, so fewer are copied at once.
const MAX_CONCURRENT_LARGE_FILES: usize = 2;
const MAX_SMALL_FILE_BYTES: u64 = 1 << 20;
/// The total size of the smaller files that are copied at once.
const MAX_CONCURRENT_SMALL_BYTES: usize = 64 << 20;

/// What the transfers of one command share.
struct Engine {
    walk: Walk,
    large_file_permits: Semaphore,
    small_byte_permits: Semaphore,
    omissions: Omissions,
    progress: Progress,
    /// Overrides the encodings of sources and of replaced files.
    profile: Option<Profile>,
}

impl Engine {
    fn new(progress: Progress, omissions: Omissions, profile: Option<Profile>) -> Self {
        let large_file_permits = Semaphore::new(MAX_CONCURRENT_LARGE_FILES);
        let small_byte_permits = Semaphore::new(MAX_CONCURRENT_SMALL_BYTES);
        Self {
            walk: Walk::default(),
            large_file_permits,
            small_byte_permits,
            omissions,
            progress,
            profile,
        }
    }

    /// Waits until a file of `size` bytes may be transferred.
    async fn acquire_transfer_permit(&self, size: u64) -> Result<SemaphorePermit<'_>> {
        Ok(match size > MAX_SMALL_FILE_BYTES {
            true => self.large_file_permits.acquire().await?,
            false => self.small_byte_permits.acquire_many(size as u32).await?,
        })
    }
}
