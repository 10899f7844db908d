//! A least-recently-used cache of disk contents, keyed by address and bounded in bytes.
//!
//! An evicted value may have a much smaller summary, which stays in up to a quarter of the cache.

use lru::LruCache;
use parking_lot::Mutex;

/// The memory of an entry apart from its value.
const ENTRY_OVERHEAD_BYTES: u64 = 96;
const SUMMARY_CAPACITY_DIVISOR: u64 = 4;
/// Shrinking frees at most this much each time that it holds the lock.
const SHRINK_STEP_BYTES: u64 = 1 << 20;

/// Returns a value's summary and its memory, if it has one.
pub(crate) type Summarizer<V> = fn(&V) -> Option<(V, usize)>;

struct Tier<V> {
    /// Each value with its memory.
    values: LruCache<u64, (V, u64)>,
    total_bytes: u64,
}

impl<V> Tier<V> {
    fn new() -> Self {
        Self { values: LruCache::unbounded(), total_bytes: 0 }
    }

    fn insert_value(&mut self, address: u64, value: V, value_bytes: usize) {
        let byte_count = value_bytes as u64 + ENTRY_OVERHEAD_BYTES;
        let replaced = self.values.put(address, (value, byte_count));
        self.total_bytes += byte_count;
        self.total_bytes -= replaced.map_or(0, |(_, byte_count)| byte_count);
    }

    fn remove_value(&mut self, address: u64) -> Option<V> {
        let (value, byte_count) = self.values.pop(&address)?;
        self.total_bytes -= byte_count;
        Some(value)
    }

    fn remove_oldest(&mut self) -> Option<(u64, V)> {
        let (address, (value, byte_count)) = self.values.pop_lru()?;
        self.total_bytes -= byte_count;
        Some((address, value))
    }
}

/// An address is in at most one tier.
struct Entries<V> {
    whole: Tier<V>,
    summaries: Tier<V>,
    capacity_bytes: u64,
}

impl<V> Entries<V> {
    fn get_used_bytes(&self) -> u64 {
        self.whole.total_bytes + self.summaries.total_bytes
    }

    fn evict_excess(&mut self, summarize_value: Summarizer<V>) {
        while self.get_used_bytes() > self.capacity_bytes {
            if self.summaries.total_bytes <= self.capacity_bytes / SUMMARY_CAPACITY_DIVISOR
                && let Some((address, value)) = self.whole.remove_oldest()
            {
                if let Some((summary, byte_count)) = summarize_value(&value) {
                    self.summaries.insert_value(address, summary, byte_count);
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
        let entries = Entries { whole: Tier::new(), summaries: Tier::new(), capacity_bytes };
        Self { entries: Mutex::new(entries), summarize_value }
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.entries.lock().get_used_bytes()
    }

    /// Blocks while it evicts.
    pub fn set_capacity(&self, capacity_bytes: u64) {
        let mut entries = self.entries.lock();
        entries.capacity_bytes = entries.get_used_bytes().max(capacity_bytes);
        while entries.capacity_bytes > capacity_bytes {
            entries.capacity_bytes =
                entries.capacity_bytes.saturating_sub(SHRINK_STEP_BYTES).max(capacity_bytes);
            entries.evict_excess(self.summarize_value);
            parking_lot::MutexGuard::bump(&mut entries);
        }
    }

    pub fn get_value(&self, address: u64) -> Option<V> {
        self.entries.lock().whole.values.get(&address).map(|(value, _)| value.clone())
    }

    pub fn get_summary(&self, address: u64) -> Option<V> {
        self.entries.lock().summaries.values.get(&address).map(|(value, _)| value.clone())
    }

    pub fn insert_value(&self, address: u64, value: V, value_bytes: usize) {
        let mut entries = self.entries.lock();
        entries.summaries.remove_value(address);
        entries.whole.insert_value(address, value, value_bytes);
        entries.evict_excess(self.summarize_value);
    }

    /// Returns the value without counting a use of it.
    pub fn peek_value(&self, address: u64) -> Option<V> {
        self.entries.lock().whole.values.peek(&address).map(|(value, _)| value.clone())
    }

    pub fn list_addresses(&self) -> Vec<u64> {
        let entries = self.entries.lock();
        entries.whole.values.iter().chain(&entries.summaries.values).map(|entry| *entry.0).collect()
    }

    /// Removes the value or its summary. Returns the value.
    pub fn remove_value(&self, address: u64) -> Option<V> {
        let mut entries = self.entries.lock();
        entries.summaries.remove_value(address);
        entries.whole.remove_value(address)
    }
}
