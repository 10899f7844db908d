//! A file's coding parameters and the sizes that follow from them.

use std::hash::{Hash, Hasher};
use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::cipher::SEAL_OVERHEAD_BYTES;
use crate::{SEGMENT_LIMIT, SegmentRange, ShareIndex};

const MIN_SEGMENT_BYTES: u32 = 4 << 10;
const MAX_SEGMENT_BYTES: u32 = 1 << 20;

/// The largest N.
pub const MAX_SHARE_COUNT: u8 = 32;
/// The largest file: 4 TiB, which fills the tree at the smallest segment size.
pub const MAX_FILE_BYTES: u64 = SEGMENT_LIMIT * MIN_SEGMENT_BYTES as u64;

/// Valid coding parameters. They are fixed when a file is created.
///
/// An *adaptive* encoding, such as the default, leaves k and N to the creation, which chooses them
/// for the grid's racks. That property is neither stored nor compared.
#[derive(Clone, Copy, Debug, Eq, BorshSerialize)]
pub struct Encoding {
    needed_shares: u8,
    total_shares: u8,
    tolerated_liars: u8,
    segment_bytes: u32,
    #[borsh(skip)]
    is_adaptive: bool,
}

impl PartialEq for Encoding {
    fn eq(&self, other: &Self) -> bool {
        self.get_stored_fields() == other.get_stored_fields()
    }
}

impl Hash for Encoding {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.get_stored_fields().hash(hasher);
    }
}

/// Why coding parameters are invalid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum EncodingError {
    /// k or N is out of range.
    #[error("invalid encoding {needed}-of-{total}: expected 1 <= k < N <= {MAX_SHARE_COUNT}")]
    ShareCounts {
        /// The requested k.
        needed: u8,
        /// The requested N.
        total: u8,
    },
    /// f is too large for N.
    #[error("cannot tolerate {liars} lying servers among {total}: expected 2f < N")]
    LiarCount {
        /// The requested f.
        liars: u8,
        /// The requested N.
        total: u8,
    },
    /// The segment size is out of range.
    #[error("invalid segment size {0}: expected a power of two from 4 KiB to 1 MiB")]
    SegmentSize(u64),
}

impl Default for Encoding {
    /// Two liars, 4 KiB segments and adaptive share counts: 3-of-10 on nine or more racks, and on
    /// fewer racks the cheapest that survive two racks and two liars.
    fn default() -> Self {
        Self::THREE_OF_TEN.with_adaptive_counts()
    }
}

impl Encoding {
    /// The unit in which servers allocate disk space.
    pub const SECTOR_BYTES: usize = 512;

    /// Exactly 3-of-10 on any grid, with two liars and 4 KiB segments.
    pub const THREE_OF_TEN: Self = Self {
        needed_shares: 3,
        total_shares: 10,
        tolerated_liars: 2,
        segment_bytes: MIN_SEGMENT_BYTES,
        is_adaptive: false,
    };

    /// Validates k (`needed`), N (`total`), f (`liars`) and the segment size.
    pub fn new(
        needed: u8,
        total: u8,
        liars: u8,
        segment_bytes: u64,
    ) -> Result<Self, EncodingError> {
        if needed == 0 || needed >= total || total > MAX_SHARE_COUNT {
            return Err(EncodingError::ShareCounts { needed, total });
        }
        if liars >= total.div_ceil(2) {
            return Err(EncodingError::LiarCount { liars, total });
        }
        let size_range = u64::from(MIN_SEGMENT_BYTES)..=u64::from(MAX_SEGMENT_BYTES);
        if !segment_bytes.is_power_of_two() || !size_range.contains(&segment_bytes) {
            return Err(EncodingError::SegmentSize(segment_bytes));
        }
        Ok(Self {
            needed_shares: needed,
            total_shares: total,
            tolerated_liars: liars,
            segment_bytes: segment_bytes as u32,
            is_adaptive: false,
        })
    }

    /// Lets a creation replace k and N where they would not survive two racks and f liars.
    pub fn with_adaptive_counts(self) -> Self {
        Self { is_adaptive: true, ..self }
    }

    /// Changes only the segment size. An adaptive encoding stays adaptive.
    pub fn with_segment_bytes(self, segment_bytes: u64) -> Result<Self, EncodingError> {
        let (needed, total, liars, _) = self.get_stored_fields();
        Ok(Self {
            is_adaptive: self.is_adaptive,
            ..Self::new(needed, total, liars, segment_bytes)?
        })
    }

    /// Returns whether a creation may replace k and N. It is false for an existing file's encoding.
    pub fn is_adaptive(&self) -> bool {
        self.is_adaptive
    }

    fn get_stored_fields(&self) -> (u8, u8, u8, u32) {
        (self.needed_shares, self.total_shares, self.tolerated_liars, self.segment_bytes)
    }

    /// k: the number of shares that rebuild a segment.
    pub fn needed_shares(&self) -> usize {
        usize::from(self.needed_shares)
    }

    /// N: the number of shares.
    pub fn total_shares(&self) -> usize {
        usize::from(self.total_shares)
    }

    /// f: the number of lying servers under which reads stay fresh and a version has one winner.
    pub fn tolerated_liars(&self) -> usize {
        usize::from(self.tolerated_liars)
    }

    /// The plaintext size of a segment.
    pub fn segment_bytes(&self) -> usize {
        self.segment_bytes as usize
    }

    /// The size of one share's block of one segment.
    pub fn block_bytes(&self) -> usize {
        (self.segment_bytes() + SEAL_OVERHEAD_BYTES).div_ceil(self.needed_shares())
    }

    /// The number of hashes between a block and its segment hash.
    pub fn block_path_length(&self) -> usize {
        self.total_shares().next_power_of_two().ilog2() as usize
    }

    /// The size of a record: a block followed by its path.
    pub fn record_bytes(&self) -> usize {
        self.block_bytes() + 32 * self.block_path_length()
    }

    /// The size of all N records of one segment.
    pub fn stored_segment_bytes(&self) -> usize {
        self.record_bytes() * self.total_shares()
    }

    /// The space that all N records of one segment take on servers' disks.
    pub fn disk_segment_bytes(&self) -> usize {
        Self::compute_slot_bytes(self.record_bytes()) * self.total_shares()
    }

    /// Returns the space for a record of `record_bytes` on a disk: whole sectors, with its leaf hash.
    pub fn compute_slot_bytes(record_bytes: usize) -> usize {
        (size_of::<crate::Hash>() + record_bytes).next_multiple_of(Self::SECTOR_BYTES)
    }

    /// Returns k and N as text, such as `3-of-10`.
    pub fn format_counts(&self) -> String {
        format!("{}-of-{}", self.needed_shares, self.total_shares)
    }

    /// Iterates over the N share indexes.
    pub fn list_share_indexes(&self) -> impl Iterator<Item = ShareIndex> + use<> {
        (0..self.total_shares).map(ShareIndex)
    }

    /// Returns the number of segments that `size` bytes occupy.
    pub fn count_segments(&self, size: u64) -> u64 {
        size.div_ceil(u64::from(self.segment_bytes))
    }

    /// Returns the segments that the bytes `start..end` touch.
    pub fn locate_bytes(&self, start: u64, end: u64) -> SegmentRange {
        SegmentRange::new(start / u64::from(self.segment_bytes), self.count_segments(end))
    }
}

impl BorshDeserialize for Encoding {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (needed, total, liars, segment_bytes) =
            <(u8, u8, u8, u32)>::deserialize_reader(reader)?;
        Self::new(needed, total, liars, segment_bytes.into())
            .map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
    }
}
