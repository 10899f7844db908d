//! A least-recently-used cache of disk contents, keyed by address and bounded in bytes.

use lru::LruCache;
use parking_lot::Mutex;

/// The memory of an entry apart from its value.
const ENTRY_OVERHEAD_BYTES: u64 = 128;

struct Entries<V> {
    /// Each value with its memory.
    values: LruCache<u64, (V, u64)>,
    total_bytes: u64,
}

pub(crate) struct Cache<V> {
    capacity_bytes: u64,
    entries: Mutex<Entries<V>>,
}

impl<V: Clone> Cache<V> {
    pub fn new(capacity_bytes: u64) -> Self {
        let entries = Mutex::new(Entries { values: LruCache::unbounded(), total_bytes: 0 });
        Self { capacity_bytes, entries }
    }

    pub fn get_value(&self, address: u64) -> Option<V> {
        self.entries.lock().values.get(&address).map(|(value, _)| value.clone())
    }

    pub fn insert_value(&self, address: u64, value: V, value_bytes: usize) {
        let byte_count = value_bytes as u64 + ENTRY_OVERHEAD_BYTES;
        let mut entries = self.entries.lock();
        let replaced = entries.values.put(address, (value, byte_count));
        entries.total_bytes += byte_count;
        entries.total_bytes -= replaced.map_or(0, |(_, byte_count)| byte_count);
        while entries.total_bytes > self.capacity_bytes
            && let Some((_, (_, byte_count))) = entries.values.pop_lru()
        {
            entries.total_bytes -= byte_count;
        }
    }

    /// Returns the value without counting a use of it.
    pub fn peek_value(&self, address: u64) -> Option<V> {
        self.entries.lock().values.peek(&address).map(|(value, _)| value.clone())
    }

    pub fn list_addresses(&self) -> Vec<u64> {
        self.entries.lock().values.iter().map(|(address, _)| *address).collect()
    }

    pub fn remove_value(&self, address: u64) -> Option<V> {
        let mut entries = self.entries.lock();
        let (value, byte_count) = entries.values.pop(&address)?;
        entries.total_bytes -= byte_count;
        Some(value)
    }
}
