//! Newtypes that keep the format's numbers apart.

use std::fmt;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{KeyParseError, PublicKey};

/// Names a file. It is the public key that verifies the file's signed records.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct FileId(pub PublicKey);

impl fmt::Display for FileId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl FromStr for FileId {
    type Err = KeyParseError;

    fn from_str(text: &str) -> Result<Self, KeyParseError> {
        text.parse().map(Self)
    }
}

/// A file's version number. The first root has version 1; version 0 is the empty tree before it.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
)]
pub struct Version(pub u64);

impl Version {
    /// Returns the version that follows this one.
    pub fn get_next(self) -> Self {
        Self(self.0.saturating_add(1))
    }
}

impl fmt::Display for Version {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// The highest snapshot serial that a version's writer had seen, or 0. It never falls within a file.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
)]
pub struct Stamp(pub u64);

/// Which of a segment's N blocks a share holds.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct ShareIndex(pub u8);

impl ShareIndex {
    /// Returns the index as a slice position.
    pub fn as_usize(self) -> usize {
        usize::from(self.0)
    }
}

impl fmt::Display for ShareIndex {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// A random name for one attempt to write one version. The version's root records the winner's.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct WriteId(pub u128);

impl WriteId {
    /// The top 40 bits of a fast proposal's identifier.
    const FAST_PREFIX: u128 = 0xfa_57c0_de02;
    /// The same for a classic proposal, unless it is [legacy](Self::is_legacy).
    const CLASSIC_PREFIX: u128 = 0xc1_a551_c002;
    const RANDOM_BIT_COUNT: u32 = 88;

    /// Builds the identifier of a fast or a classic proposal from `random_bits`.
    pub fn new(random_bits: u128, is_fast: bool) -> Self {
        let prefix = if is_fast { Self::FAST_PREFIX } else { Self::CLASSIC_PREFIX };
        Self(prefix << Self::RANDOM_BIT_COUNT | random_bits & ((1 << Self::RANDOM_BIT_COUNT) - 1))
    }

    /// Returns an identifier of the same kind for an empty version that replaces its writer's own
    /// proposal with `digest`. It keeps the low 16 bits, and takes the next 72 from `digest`.
    pub fn into_withdrawal(self, digest: &crate::Hash) -> Self {
        let digest_bits =
            u128::from_le_bytes(*digest.0.first_chunk().expect("a hash has 32 bytes"));
        Self::new(digest_bits << 16 | u128::from(self.0 as u16), self.is_fast())
    }

    /// Returns whether this is a result of [`Self::into_withdrawal`] with `digest`.
    pub fn is_withdrawal_of(self, digest: &crate::Hash) -> bool {
        self == self.into_withdrawal(digest)
    }

    /// Returns whether the proposal follows the one-round rules. A classic one takes two rounds.
    pub fn is_fast(self) -> bool {
        self.0 >> Self::RANDOM_BIT_COUNT == Self::FAST_PREFIX
    }

    /// Returns whether the proposal is a classic one of an earlier release, which W acceptances decided.
    pub fn is_legacy(self) -> bool {
        !self.is_fast() && self.0 >> Self::RANDOM_BIT_COUNT != Self::CLASSIC_PREFIX
    }
}

/// A random name for blocks that are streamed to a server ahead of their proposal.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct StagingId(pub u128);
