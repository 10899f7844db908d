//! The source of keys, salts, identifiers and jitter.

use std::sync::Arc;

use parking_lot::Mutex;
use rand::rngs::ChaCha20Rng;
use rand::{Rng, RngExt, SeedableRng};

/// A shared cryptographic random generator. It is injected so that a simulation can replay a seed.
#[derive(Clone)]
pub struct Entropy(Arc<Mutex<ChaCha20Rng>>);

impl Entropy {
    /// Seeds a generator from the operating system.
    pub fn from_system() -> Self {
        Self::from_seed(rand::random())
    }

    /// Builds a reproducible generator. Anyone who knows `seed` knows every key made from it.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self(Arc::new(Mutex::new(ChaCha20Rng::from_seed(seed))))
    }

    /// Overwrites `buffer` with random bytes.
    pub fn fill_bytes(&self, buffer: &mut [u8]) {
        self.0.lock().fill_bytes(buffer);
    }

    /// Returns `LENGTH` random bytes.
    pub fn generate_bytes<const LENGTH: usize>(&self) -> [u8; LENGTH] {
        let mut bytes = [0; LENGTH];
        self.fill_bytes(&mut bytes);
        bytes
    }

    /// Returns a random identifier.
    pub fn generate_u128(&self) -> u128 {
        u128::from_le_bytes(self.generate_bytes())
    }

    /// Returns a uniform value in `0..bound`, or 0 if `bound` is 0.
    pub fn generate_below(&self, bound: u64) -> u64 {
        self.0.lock().random_range(0..bound.max(1))
    }
}
