//! Values in the order of their use, with their total memory.

use std::hash::Hash;

use lru::LruCache;

/// It evicts only in [`Self::remove_oldest`], so several can share one capacity, and an evicted value
/// can be reused.
pub struct WeightedLru<K, V> {
    /// Each value with its memory.
    values: LruCache<K, (V, u64)>,
    total_bytes: u64,
}

impl<K: Hash + Eq, V> Default for WeightedLru<K, V> {
    fn default() -> Self {
        Self { values: LruCache::unbounded(), total_bytes: 0 }
    }
}

impl<K: Hash + Eq, V> WeightedLru<K, V> {
    /// Returns the memory of all values.
    pub fn get_total_bytes(&self) -> u64 {
        self.total_bytes
    }

    /// Returns the value of `key`, which becomes the most recently used.
    pub fn get_value(&mut self, key: &K) -> Option<&mut V> {
        Some(&mut self.values.get_mut(key)?.0)
    }

    /// Returns the value of `key` without counting a use of it.
    pub fn peek_value(&mut self, key: &K) -> Option<&mut V> {
        Some(&mut self.values.peek_mut(key)?.0)
    }

    /// Iterates from the most recently used key.
    pub fn list_keys(&self) -> impl Iterator<Item = &K> {
        self.values.iter().map(|(key, _)| key)
    }

    /// Adds or replaces the value of `key`. `byte_count` is the memory of the whole entry.
    pub fn insert_value(&mut self, key: K, value: V, byte_count: u64) {
        let replaced = self.values.put(key, (value, byte_count));
        self.total_bytes += byte_count;
        self.total_bytes -= replaced.map_or(0, |(_, byte_count)| byte_count);
    }

    /// Removes and returns the value of `key`.
    pub fn remove_value(&mut self, key: &K) -> Option<V> {
        let (value, byte_count) = self.values.pop(key)?;
        self.total_bytes -= byte_count;
        Some(value)
    }

    /// Removes and returns the least recently used entry.
    pub fn remove_oldest(&mut self) -> Option<(K, V)> {
        let (key, (value, byte_count)) = self.values.pop_lru()?;
        self.total_bytes -= byte_count;
        Some((key, value))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn total_follows_each_change_and_a_peek_is_no_use() {
        let mut cache = WeightedLru::default();
        for (key, byte_count) in [('a', 1), ('b', 20), ('c', 300), ('c', 4000)] {
            cache.insert_value(key, (), byte_count);
        }
        assert_eq!(cache.get_total_bytes(), 4021);
        assert!(cache.get_value(&'a').is_some() && cache.peek_value(&'b').is_some());
        assert_eq!((cache.remove_oldest(), cache.remove_value(&'c')), (Some(('b', ())), Some(())));
        assert_eq!(cache.get_total_bytes(), 1);
    }
}
