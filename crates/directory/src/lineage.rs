//! Relates a file to its copies by `recode`, in a part of the write secret, which no later version changes.
//!
//! A copy's secret has 22 random bytes, so it stays unknown to those who hold the original's.

use truckee_client::Capability;
use truckee_format::{Entropy, WriteKey};

/// The last 10 bytes of a write secret. They are random in a file that is no copy.
#[derive(Clone, Copy)]
pub struct Lineage {
    /// It is equal in a file and all its copies.
    pub family_id: [u8; 8],
    /// It is one higher in a copy, and wraps around.
    generation: u16,
}

impl Lineage {
    /// Returns `None` unless `capability` is a write capability.
    pub fn from_capability(capability: &Capability) -> Option<Self> {
        let (rest, family_id) = capability.get_write_key()?.expose_secret().split_last_chunk()?;
        Some(Self { family_id: *family_id, generation: u16::from_le_bytes(*rest.last_chunk()?) })
    }

    /// Returns the number of conversions that lead from `original` to this file, if it is a later copy.
    pub fn count_conversions_since(self, original: Self) -> Option<usize> {
        let count = self.generation.wrapping_sub(original.generation).cast_signed();
        (self.family_id == original.family_id && count > 0).then_some(count as usize)
    }

    /// Generates the key of a copy of this file.
    pub(crate) fn generate_copy_key(self, entropy: &Entropy) -> WriteKey {
        let (random, generation): ([u8; 22], _) =
            (entropy.generate_bytes(), self.generation.wrapping_add(1));
        let secret = [&random[..], &generation.to_le_bytes(), &self.family_id].concat();
        WriteKey::from_secret(secret.try_into().expect("the parts have 32 bytes"))
    }
}
