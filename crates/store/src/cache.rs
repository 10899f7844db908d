//! A bounded cache that approximates least-recently-used eviction with two generations.

use std::hash::Hash;

use foldhash::HashMap;
use parking_lot::Mutex;

/// The maps are never iterated, so their random seeds cannot affect a simulation.
pub(crate) struct Cache<K, V> {
    generation_capacity: usize,
    /// The current generation, then the previous one.
    generations: Mutex<[HashMap<K, V>; 2]>,
}

impl<K: Copy + Eq + Hash, V: Clone> Cache<K, V> {
    pub fn new(capacity: usize) -> Self {
        Self { generation_capacity: (capacity / 2).max(1), generations: Mutex::default() }
    }

    pub fn get_value(&self, key: K) -> Option<V> {
        let mut generations = self.generations.lock();
        if let Some(value) = generations[0].get(&key) {
            return Some(value.clone());
        }
        let value = generations[1].remove(&key)?;
        self.insert_current(&mut generations, key, value.clone());
        Some(value)
    }

    pub fn insert_value(&self, key: K, value: V) {
        let mut generations = self.generations.lock();
        generations[1].remove(&key);
        self.insert_current(&mut generations, key, value);
    }

    pub fn remove_value(&self, key: K) {
        for generation in self.generations.lock().iter_mut() {
            generation.remove(&key);
        }
    }

    pub fn clear_values(&self) {
        self.generations.lock().iter_mut().for_each(HashMap::clear);
    }

    fn insert_current(&self, generations: &mut [HashMap<K, V>; 2], key: K, value: V) {
        generations[0].insert(key, value);
        if generations[0].len() >= self.generation_capacity {
            generations.swap(0, 1);
            generations[0].clear();
        }
    }
}
