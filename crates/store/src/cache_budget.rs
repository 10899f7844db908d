//! Divides a memory budget between the store's three caches.

use crate::context::Context;
use crate::{Store, StoreOptions};

/// Records and their leaves get at least this fraction of the budget.
const MIN_RECORD_DIVISOR: u64 = 16;
/// The records of uploads and long reads get at most this fraction.
const MAX_SEQUENTIAL_DIVISOR: u64 = 8;
/// They also get at most this. An upload takes a page fault for each 4 KiB by which they grow.
const MAX_SEQUENTIAL_BYTES: u64 = 1 << 30;

impl StoreOptions {
    /// Lowers the least sizes of the caches until they fit a budget of `max_bytes`.
    pub fn limit_caches(self, max_bytes: u64) -> Self {
        if self.record_cache_bytes.saturating_add(self.metadata_cache_bytes) <= max_bytes {
            return self;
        }
        let record_cache_bytes = self.record_cache_bytes.min(max_bytes / MIN_RECORD_DIVISOR);
        let metadata_cache_bytes = self.metadata_cache_bytes.min(max_bytes - record_cache_bytes);
        Self { record_cache_bytes, metadata_cache_bytes, ..self }
    }
}

impl Store {
    /// Returns the memory of the cached metadata, leaf hashes and records.
    pub fn get_cached_bytes(&self) -> u64 {
        let Context { metadata, leaf_cache, records, .. } = self.get_context();
        metadata.cache.get_used_bytes()
            + leaf_cache.get_used_bytes()
            + records.cache.get_used_bytes()
    }

    /// Returns whether the budget matters: a cache holds over half of its least size, or a transfer has
    /// found no room.
    pub fn is_cache_budget_used(&self) -> bool {
        let Context { options, metadata, leaf_cache, records, .. } = self.get_context();
        let record_bytes = leaf_cache.get_used_bytes() + records.cache.get_used_bytes();
        metadata.cache.get_used_bytes() > options.metadata_cache_bytes / 2
            || record_bytes > options.record_cache_bytes / 2
            || records.cache.has_refused_value()
    }

    /// Divides `budget_bytes` between the caches, none of which gets less than its option. Records and
    /// leaves get a sixteenth and what the metadata does not use now, and leaves at most half of that. So
    /// repeat the call as the caches grow. Blocks.
    pub fn set_cache_budget(&self, budget_bytes: u64) {
        let Context { options, metadata, leaf_cache, records, .. } = self.get_context();
        let min_record_bytes = options.record_cache_bytes.max(budget_bytes / MIN_RECORD_DIVISOR);
        let metadata_bytes = budget_bytes.saturating_sub(min_record_bytes);
        metadata.cache.set_capacity(metadata_bytes.max(options.metadata_cache_bytes), 0);
        let unused_bytes = budget_bytes.saturating_sub(metadata.cache.get_used_bytes());
        let min_leaf_bytes = options.get_min_leaf_cache_bytes();
        leaf_cache.set_capacity(min_leaf_bytes.max(unused_bytes / 2), unused_bytes / 2);
        let leaf_bytes = min_leaf_bytes.max(leaf_cache.get_used_bytes());
        records.cache.set_capacity(
            unused_bytes.max(options.record_cache_bytes).saturating_sub(leaf_bytes),
            MAX_SEQUENTIAL_BYTES.min(budget_bytes / MAX_SEQUENTIAL_DIVISOR),
        );
    }
}
