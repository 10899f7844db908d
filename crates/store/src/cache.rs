//! A least-recently-used cache of disk contents, keyed by address and bounded in bytes.
//!
//! An evicted value may have a much smaller summary, which stays in up to a quarter of the cache. The
//! values of transfers get only the room that other values leave.

use lru::LruCache;
use parking_lot::Mutex;
use truckee_cache::WeightedLru;

/// The memory of an entry apart from its value.
const ENTRY_OVERHEAD_BYTES: u64 = 96;
const SUMMARY_CAPACITY_DIVISOR: u64 = 4;
/// With less than this fraction of the capacity, sequential values would be evicted before any use.
const MIN_ROOM_DIVISOR: u64 = 16;
/// Shrinking frees at most this much each time that it holds the lock.
const SHRINK_STEP_BYTES: u64 = 1 << 20;

/// Returns a value's summary and its memory, if it has one.
pub(crate) type Summarizer<V> = fn(&V) -> Option<(V, usize)>;

/// How a value is used.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum AccessPattern {
    #[default]
    Random,
    /// By an upload or a long read, which must not displace the values of short reads.
    Sequential,
}

fn add_overhead(value_bytes: usize) -> u64 {
    value_bytes as u64 + ENTRY_OVERHEAD_BYTES
}

struct SequentialValue<V> {
    value: V,
    /// The tier's `inserted_bytes` before this value.
    offset: u64,
    was_read: bool,
}

/// The values of transfers, evicted in the order of their insertion.
///
/// Consecutive values may be slices of one buffer. So a removed value stays charged until all older ones
/// are gone.
struct SequentialTier<V> {
    values: LruCache<u64, SequentialValue<V>>,
    inserted_bytes: u64,
}

impl<V> SequentialTier<V> {
    fn get_used_bytes(&self) -> u64 {
        self.values.peek_lru().map_or(0, |(_, oldest)| self.inserted_bytes - oldest.offset)
    }

    fn insert_value(&mut self, address: u64, value: V, value_bytes: usize) {
        self.values
            .put(address, SequentialValue { value, offset: self.inserted_bytes, was_read: false });
        self.inserted_bytes += add_overhead(value_bytes);
    }
}

/// An address is in at most one tier.
struct Entries<V> {
    whole: WeightedLru<u64, V>,
    summaries: WeightedLru<u64, V>,
    sequential: SequentialTier<V>,
    capacity_bytes: u64,
    max_sequential_bytes: u64,
    /// Whether a sequential value has found no room since the capacity was set.
    has_refused_value: bool,
}

impl<V> Entries<V> {
    fn get_used_bytes(&self) -> u64 {
        self.whole.get_total_bytes()
            + self.summaries.get_total_bytes()
            + self.sequential.get_used_bytes()
    }

    fn has_sequential_room(&self) -> bool {
        let other_bytes = self.whole.get_total_bytes() + self.summaries.get_total_bytes();
        let room_bytes = self.capacity_bytes.saturating_sub(other_bytes);
        self.max_sequential_bytes > 0 && room_bytes > self.capacity_bytes / MIN_ROOM_DIVISOR
    }

    fn remove_value(&mut self, address: u64) -> Option<V> {
        self.summaries.remove_value(&address);
        let sequential = self.sequential.values.pop(&address).filter(|entry| entry.was_read);
        self.whole.remove_value(&address).or(sequential.map(|entry| entry.value))
    }

    fn evict_excess(&mut self, summarize_value: Summarizer<V>) {
        while self.get_used_bytes() > self.capacity_bytes
            || self.sequential.get_used_bytes() > self.max_sequential_bytes
        {
            if self.sequential.values.pop_lru().is_some() {
                continue;
            }
            if self.summaries.get_total_bytes() <= self.capacity_bytes / SUMMARY_CAPACITY_DIVISOR
                && let Some((address, value)) = self.whole.remove_oldest()
            {
                if let Some((summary, byte_count)) = summarize_value(&value) {
                    self.summaries.insert_value(address, summary, add_overhead(byte_count));
                }
            } else {
                self.summaries.remove_oldest();
            }
        }
    }
}

pub(crate) struct Cache<V> {
    entries: Mutex<Entries<V>>,
    summarize_value: Summarizer<V>,
}

impl<V: Clone> Cache<V> {
    pub fn new(capacity_bytes: u64, summarize_value: Summarizer<V>) -> Self {
        let entries = Entries {
            whole: WeightedLru::default(),
            summaries: WeightedLru::default(),
            sequential: SequentialTier { values: LruCache::unbounded(), inserted_bytes: 0 },
            capacity_bytes,
            max_sequential_bytes: 0,
            has_refused_value: false,
        };
        Self { entries: Mutex::new(entries), summarize_value }
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.entries.lock().get_used_bytes()
    }

    /// Blocks while it evicts.
    pub fn set_capacity(&self, capacity_bytes: u64, max_sequential_bytes: u64) {
        let mut entries = self.entries.lock();
        let get_next_limit = |used: u64, limit| used.saturating_sub(SHRINK_STEP_BYTES).max(limit);
        entries.has_refused_value = false;
        while (entries.capacity_bytes, entries.max_sequential_bytes)
            != (capacity_bytes, max_sequential_bytes)
        {
            entries.capacity_bytes = get_next_limit(entries.get_used_bytes(), capacity_bytes);
            entries.max_sequential_bytes =
                get_next_limit(entries.sequential.get_used_bytes(), max_sequential_bytes);
            entries.evict_excess(self.summarize_value);
            parking_lot::MutexGuard::bump(&mut entries);
        }
    }

    /// Returns whether a sequential value has found no room since the capacity was set.
    pub fn has_refused_value(&self) -> bool {
        self.entries.lock().has_refused_value
    }

    pub fn get_value(&self, address: u64) -> Option<V> {
        let Entries { whole, sequential, .. } = &mut *self.entries.lock();
        if let Some(value) = whole.get_value(&address) {
            return Some(value.clone());
        }
        let entry = sequential.values.peek_mut(&address)?;
        entry.was_read = true;
        Some(entry.value.clone())
    }

    /// Returns whether the value at `address` was inserted with [`AccessPattern::Sequential`].
    pub fn is_sequential(&self, address: u64) -> bool {
        self.entries.lock().sequential.values.contains(&address)
    }

    pub fn get_summary(&self, address: u64) -> Option<V> {
        self.entries.lock().summaries.get_value(&address).cloned()
    }

    pub fn insert_value(&self, address: u64, value: V, value_bytes: usize) {
        self.insert_by_access(address, value, value_bytes, AccessPattern::Random);
    }

    /// Only a sequential value may be a slice of a larger buffer.
    pub fn insert_by_access(
        &self,
        address: u64,
        value: V,
        value_bytes: usize,
        access: AccessPattern,
    ) {
        let mut entries = self.entries.lock();
        entries.remove_value(address);
        if access == AccessPattern::Random {
            entries.whole.insert_value(address, value, add_overhead(value_bytes));
        } else if entries.has_sequential_room() {
            entries.sequential.insert_value(address, value, value_bytes);
        } else {
            entries.has_refused_value = true;
        }
        entries.evict_excess(self.summarize_value);
    }

    /// Calls `visit` on the value, without counting a use of it. It must not change the value's memory.
    pub fn visit_value<T>(&self, address: u64, visit: impl FnOnce(&mut V) -> T) -> Option<T> {
        let Entries { whole, sequential, .. } = &mut *self.entries.lock();
        whole
            .peek_value(&address)
            .or_else(|| Some(&mut sequential.values.peek_mut(&address)?.value))
            .map(visit)
    }

    pub fn list_addresses(&self) -> Vec<u64> {
        let Entries { whole, summaries, sequential, .. } = &*self.entries.lock();
        let sequential = sequential.values.iter().map(|(address, _)| address);
        whole.list_keys().chain(summaries.list_keys()).chain(sequential).copied().collect()
    }

    /// Removes the value or its summary. Returns the value, unless it is a transfer's and has had no hit.
    pub fn remove_value(&self, address: u64) -> Option<V> {
        self.entries.lock().remove_value(address)
    }
}
