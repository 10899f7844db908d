//! The crash-safe store for all shares of one server.
//!
//! A mutation is appended to one write-ahead log and takes effect in memory at once. Checkpoints
//! move the mutations of all shares into a few large files in the background. The store knows
//! nothing of quorums, ballot order or signatures. `docs/storage.md` specifies the bytes and the
//! crash order.

mod block;
mod btree;
mod cache;
mod cache_budget;
mod checkpoint;
mod checksum;
mod context;
mod counter;
mod direct_writer;
mod disk;
mod error;
mod fill;
mod group_reader;
mod log;
mod maintenance;
mod migration;
mod options;
mod position;
mod reader;
mod registry;
mod replay;
mod scrubbing;
mod share;
mod space;
mod store;
mod tree;

pub use block::{BlockKind, FoundBlock, find_block_owner, find_blocks};
pub use disk::{
    DirectoryEntry, Disk, DiskDirectory, DiskFile, DiskSpace, FileSystemDisk, FileTimes, IoPriority,
};
#[cfg(feature = "memory-disk")]
pub use disk::{DiskCounters, DiskSnapshot, MemoryDisk, PowerLoss};
pub use error::{Result, StoreError, is_data_loss, is_disk_failure};
pub use log::{LOG_PATH, LogPosition, is_log_end_current};
pub use migration::OLD_LOG_PATH;
pub use options::{
    MAX_CONTROL_BYTES, MAX_HISTORIC_ROOT_COUNT, MAX_INLINE_BYTES, MAX_NODE_COUNT, MAX_PIN_COUNT,
    MAX_READ_BYTES, MAX_READ_SEGMENTS, MAX_READER_PIN_COUNT, MAX_SHARE_STAGING_COUNT, StoreOptions,
};
pub use share::{RetainedState, Share, ShareGuard, StagingBase};
pub use store::{Store, StoreUsage};
pub use tree::{ScrubStep, TreeView, VersionSetView};
