//! The hash type and its domains. Every hash is BLAKE3, keyed or derived for one purpose.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use data_encoding::HEXLOWER;

use crate::batch::hash_pairs;

pub(crate) const BLOCK_KEY: &[u8; 32] = b"truckee/1/block\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0";
pub(crate) const BLOCK_NODE_KEY: &[u8; 32] = b"truckee/1/block-node\0\0\0\0\0\0\0\0\0\0\0\0";
const TREE_NODE_KEY: &[u8; 32] = b"truckee/1/tree-node\0\0\0\0\0\0\0\0\0\0\0\0\0";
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
    #[inline]
    pub fn is_hole(&self) -> bool {
        *self == Self::HOLE
    }
}

impl fmt::Debug for Hash {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&HEXLOWER.encode(&self.0[..8]))
    }
}

/// Returns the hash of a tree node. Two holes make a hole.
pub fn hash_children(left: &Hash, right: &Hash) -> Hash {
    if left.is_hole() && right.is_hole() {
        return Hash::HOLE;
    }
    Hash(blake3::keyed_hash(TREE_NODE_KEY, [left.0, right.0].as_flattened()).into())
}

/// Sets each `parents[i]` to `hash_children(children[2 * i], children[2 * i + 1])`, in SIMD batches.
///
/// # Panics
///
/// If `children` is not twice as long as `parents`.
pub fn hash_level(children: &[Hash], parents: &mut [Hash]) {
    assert_eq!(children.len(), 2 * parents.len(), "each parent needs two children");
    if let ([left, right], [parent]) = (children, &mut *parents) {
        *parent = hash_children(left, right);
        return;
    }
    parents.fill(Hash::HOLE);
    let pairs = parents.iter_mut().zip(children.as_chunks().0.iter().copied());
    hash_pairs(TREE_NODE_KEY, pairs.filter(|(_, pair)| *pair != [Hash::HOLE; 2]));
}

/// Hashes the canonical bytes of `value` under `domain`.
pub fn hash_record(domain: &str, value: &impl BorshSerialize) -> Hash {
    Hash(blake3::keyed_hash(RECORD_KEY, &crate::encode_to_vec(&(domain, value))).into())
}
