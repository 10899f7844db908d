//! The state that all handles to one object share, kept for a while after the last is dropped.

use std::collections::BTreeMap;
use std::sync::Arc;

/// It evicts only *idle* values: those to which it has the last reference.
pub struct HandleCache<K, V> {
    values: BTreeMap<K, Arc<V>>,
    sweep_interval: usize,
    /// The entry count at which idle values are dropped.
    sweep_threshold: usize,
}

impl<K: Ord, V> HandleCache<K, V> {
    /// Returns a cache that drops its idle values each time that it has grown by `sweep_interval` entries.
    pub fn new(sweep_interval: usize) -> Self {
        Self { values: BTreeMap::new(), sweep_interval, sweep_threshold: sweep_interval }
    }

    /// Returns the value of `key`.
    pub fn get_value(&self, key: &K) -> Option<Arc<V>> {
        self.values.get(key).cloned()
    }

    /// Iterates in ascending order of key.
    pub fn list_values(&self) -> impl Iterator<Item = &Arc<V>> {
        self.values.values()
    }

    /// Adds or replaces the value of `key`, and returns `value`.
    pub fn insert_value(&mut self, key: K, value: Arc<V>) -> Arc<V> {
        if self.values.len() >= self.sweep_threshold {
            self.values.retain(|_, value| Arc::strong_count(value) > 1);
            self.sweep_threshold = self.values.len() + self.sweep_interval;
        }
        self.values.insert(key, value.clone());
        value
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_idle_values_are_evicted() {
        let mut cache = HandleCache::new(4);
        let handle = cache.insert_value(0, Arc::new(0));
        for key in 1..100 {
            cache.insert_value(key, Arc::new(key));
            assert!(cache.list_values().count() <= 5 && cache.get_value(&key).is_some());
        }
        assert_eq!(cache.get_value(&0), Some(handle));
    }
}
