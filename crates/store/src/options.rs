//! Tunable sizes and fixed limits.

use std::time::Duration;

use crate::space::MAX_DATA_FILE_BYTES;

const MIB: u64 = 1 << 20;

/// The largest control record. It can hold two proposals with their retained lists.
pub const MAX_CONTROL_BYTES: usize = 1 << 20;
/// The most record bytes in one `accept` or `install`.
pub const MAX_INLINE_BYTES: usize = 4 << 20;
/// The most segments in one `read_range`.
pub const MAX_READ_SEGMENTS: usize = 1 << 16;
/// The most record bytes that one `read_range` returns.
pub const MAX_READ_BYTES: usize = 16 << 20;
/// The most nodes in one `get_node_hashes`, `install` or `find_damage` result.
pub const MAX_NODE_COUNT: usize = 8192;
/// The most roots in one `add_historic_roots`.
pub const MAX_HISTORIC_ROOT_COUNT: usize = 4096;
/// The most pins on one share.
pub const MAX_PIN_COUNT: usize = 1024;
/// The most readers' pins on one share.
pub const MAX_READER_PIN_COUNT: usize = 32_768;
/// The most stagings on one share.
pub const MAX_SHARE_STAGING_COUNT: usize = 13;

/// The store's configuration. The defaults use at most about 400 MiB of memory, without a cache budget.
#[derive(Clone, Debug)]
pub struct StoreOptions {
    /// The size of a new store's log file, at least 64 KiB. One mutation can use half of it.
    pub log_bytes: u64,
    /// The size to which a shorter log grows once its length causes checkpoints. It never shrinks.
    pub max_log_bytes: u64,
    /// The memory for mutations that await a checkpoint. Checkpoints start at 35% of it.
    pub overlay_bytes: u64,
    /// The least memory for cached tiles and index pages. See `Store::set_cache_budget`.
    pub metadata_cache_bytes: u64,
    /// The least memory for cached records and their leaf hashes.
    pub record_cache_bytes: u64,
    /// The memory for shares that are loaded but idle.
    pub share_cache_bytes: u64,
    /// The most free extents that each of the two allocators keeps in memory.
    pub free_extent_count: usize,
    /// The length at which a new records file or metadata file starts: a multiple of 4 KiB, up to
    /// 8 TiB. It is fixed when the store is created.
    pub data_file_bytes: u64,
    /// A run whose whole groups have this many bytes is written once, to new extents. A shorter one
    /// goes to the log and later in place. A lower value writes fewer bytes and fragments files:
    /// see journal/store-format-2.md.
    pub direct_write_bytes: usize,
    /// The most shared groups that a search for leaks keeps in memory, in 16 bytes each. It reads all
    /// tiles twice for each such number of shared groups.
    pub leak_search_group_count: usize,
    /// The most stagings of all shares.
    pub staging_count: usize,
    /// A quota on the store's disk usage, including the log.
    pub capacity_bytes: Option<u64>,
    /// The free disk space that records may not use, so that checkpoints can always finish.
    pub headroom_bytes: u64,
    /// The part of `headroom_bytes`, at most an eighth, that the store allocates in advance for removals
    /// on a disk that other programs have filled.
    pub removal_reserve_bytes: u64,
    /// How many bytes of a pinned version may be overwritten before the pin is dropped.
    pub pin_quota_bytes: u64,
    /// How long a replaced version stays readable, unless the overlay or the log is half full.
    pub retention: Duration,
    /// The age at which a mutation is checkpointed when nothing else requires it.
    pub checkpoint_interval: Duration,
    /// How long an idle staging lasts.
    pub staging_timeout: Duration,
    /// How many of a share's latest roots are kept.
    pub history_length: u64,
}

impl Default for StoreOptions {
    fn default() -> Self {
        Self {
            log_bytes: 64 * MIB,
            max_log_bytes: 192 * MIB,
            overlay_bytes: 192 * MIB,
            metadata_cache_bytes: 128 * MIB,
            record_cache_bytes: 64 * MIB,
            share_cache_bytes: 8 * MIB,
            free_extent_count: 4096,
            data_file_bytes: MAX_DATA_FILE_BYTES,
            direct_write_bytes: 128 << 10,
            leak_search_group_count: 1 << 23,
            staging_count: 1024,
            capacity_bytes: None,
            headroom_bytes: 64 * MIB,
            removal_reserve_bytes: 8 * MIB,
            pin_quota_bytes: 128 << 30,
            retention: Duration::from_secs(2),
            checkpoint_interval: Duration::from_secs(30),
            staging_timeout: Duration::from_secs(600),
            history_length: truckee_format::HISTORY_LENGTH,
        }
    }
}

impl StoreOptions {
    /// Returns the part of `record_cache_bytes` that holds leaf hashes.
    pub(crate) fn get_min_leaf_cache_bytes(&self) -> u64 {
        self.record_cache_bytes / 8
    }

    /// Returns options with small caches and frequent checkpoints, for tests and simulation.
    ///
    /// The log still holds a mutation of [`MAX_INLINE_BYTES`].
    pub fn build_small() -> Self {
        Self {
            log_bytes: 9 * MIB,
            max_log_bytes: 0,
            overlay_bytes: MIB / 2,
            metadata_cache_bytes: MIB / 8,
            record_cache_bytes: MIB / 8,
            share_cache_bytes: 16 << 10,
            free_extent_count: 16,
            headroom_bytes: MIB / 4,
            checkpoint_interval: Duration::from_secs(5),
            ..Self::default()
        }
    }
}
