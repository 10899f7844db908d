//! Seeded choices.

use std::ops::RangeInclusive;
use std::time::Duration;

use rand::rngs::ChaCha8Rng;
use rand::seq::SliceRandom;
use rand::{Rng, RngExt, SeedableRng};
use truckee_format::Entropy;

/// A seeded generator. Each component forks its own, so that its draws do not shift another's.
pub struct Random(ChaCha8Rng);

impl Random {
    /// Creates the generator for `seed`.
    pub fn from_seed(seed: u64) -> Self {
        Self(ChaCha8Rng::seed_from_u64(seed))
    }

    /// Returns a seed for another generator.
    pub fn generate_seed(&mut self) -> u64 {
        self.0.random()
    }

    /// Returns an independent generator.
    pub fn fork_generator(&mut self) -> Self {
        Self::from_seed(self.generate_seed())
    }

    /// Returns an independent source of keys and salts for production code.
    pub fn fork_entropy(&mut self) -> Entropy {
        Entropy::from_seed(self.0.random())
    }

    /// Returns a uniform value in `range`.
    pub fn generate_in(&mut self, range: RangeInclusive<u64>) -> u64 {
        self.0.random_range(range)
    }

    /// Returns a uniform index below `length`, or 0 if `length` is 0.
    pub fn generate_index(&mut self, length: usize) -> usize {
        self.0.random_range(0..length.max(1))
    }

    /// Returns true with a probability of `percent` in 100.
    pub fn generate_bool(&mut self, percent: u64) -> bool {
        self.0.random_range(0..100) < percent
    }

    /// Returns a value of at most `limit` whose bit length is uniform, so small values are common.
    pub fn generate_skewed(&mut self, limit: u64) -> u64 {
        let shift = self.0.random_range(0..=limit.max(1).ilog2());
        self.generate_in(0..=limit >> shift)
    }

    /// Returns a duration of at most `limit_ms` milliseconds, skewed toward short ones.
    pub fn generate_delay(&mut self, limit_ms: u64) -> Duration {
        Duration::from_millis(self.generate_skewed(limit_ms))
    }

    /// Returns `length` random bytes.
    pub fn generate_bytes(&mut self, length: usize) -> Vec<u8> {
        let mut bytes = vec![0; length];
        self.0.fill_bytes(&mut bytes);
        bytes
    }

    /// Returns one of `items`, or `None` if there is none.
    pub fn find_item<T: Clone>(&mut self, items: &[T]) -> Option<T> {
        items.get(self.generate_index(items.len())).cloned()
    }

    /// Returns one of `items`, which must not be empty.
    pub fn choose_item<T: Clone>(&mut self, items: &[T]) -> T {
        self.find_item(items).expect("items is not empty")
    }

    /// Returns up to `count` of `items` in a random order.
    pub fn choose_subset<T: Clone>(&mut self, items: &[T], count: usize) -> Vec<T> {
        let mut items = items.to_vec();
        items.shuffle(&mut self.0);
        items.truncate(count);
        items
    }
}
