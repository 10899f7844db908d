//! The hash type and its domains. Every hash is BLAKE3, keyed or derived for one purpose.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use data_encoding::HEXLOWER;

pub(crate) const BLOCK_KEY: &[u8; 32] = b"truckee/1/block\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0";
pub(crate) const BLOCK_NODE_KEY: &[u8; 32] = b"truckee/1/block-node\0\0\0\0\0\0\0\0\0\0\0\0";
pub(crate) const TREE_NODE_KEY: &[u8; 32] = b"truckee/1/tree-node\0\0\0\0\0\0\0\0\0\0\0\0\0";
const RECORD_KEY: &[u8; 32] = b"truckee/1/record\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0";

/// A 256-bit hash.
#[derive(
    Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct Hash(pub [u8; 32]);

impl Hash {
    /// The hash of a subtree that holds no segment, at every level.
    pub const HOLE: Self = Self([0; 32]);

    /// Returns whether this is [`Hash::HOLE`].
    pub fn is_hole(&self) -> bool {
        *self == Self::HOLE
    }
}

impl fmt::Debug for Hash {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&HEXLOWER.encode(&self.0[..8]))
    }
}

pub(crate) fn hash_pair(key: &[u8; 32], left: &Hash, right: &Hash) -> Hash {
    Hash(blake3::keyed_hash(key, [left.0, right.0].as_flattened()).into())
}

/// Returns the hash of a tree node. Two holes make a hole.
pub fn hash_children(left: &Hash, right: &Hash) -> Hash {
    if left.is_hole() && right.is_hole() {
        return Hash::HOLE;
    }
    hash_pair(TREE_NODE_KEY, left, right)
}

/// Hashes the canonical bytes of `value` under `domain`.
pub fn hash_record(domain: &str, value: &impl BorshSerialize) -> Hash {
    Hash(blake3::keyed_hash(RECORD_KEY, &crate::encode_to_vec(&(domain, value))).into())
}
