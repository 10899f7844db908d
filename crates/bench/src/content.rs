//! File content that can be checked without a copy of it.
//!
//! Each write has a new 64-bit tag. A sector is a pseudorandom function of its file, its index and
//! that tag, and its first word is the masked tag. So a sector proves by itself that it is intact and
//! at the right offset, and names the write that made it.

use std::ops::Range;

use truckee_client::FileId;

/// The unit of every offset and length.
pub(crate) const SECTOR_BYTES: usize = 512;
const WORD_BYTES: usize = size_of::<u64>();
/// The increment of the SplitMix64 generator.
const GAMMA: u64 = 0x9e37_79b9_7f4a_7c15;

/// Names one write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub(crate) struct Tag(pub(crate) u64);

impl Tag {
    /// The tag of a newly prepared file's content.
    pub(crate) const PREPARED: Self = Self(0);
}

/// Consecutive byte ranges, each with the write that its sectors name.
pub(crate) type TagRuns = Vec<(Range<u64>, Tag)>;

/// Generates and checks one file's sectors.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Content {
    pub(crate) seed: u64,
}

/// The output function of the SplitMix64 generator.
fn mix_bits(mut word: u64) -> u64 {
    word = (word ^ (word >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    word = (word ^ (word >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    word ^ (word >> 31)
}

fn fill_sector(sector: &mut [u8; SECTOR_BYTES], first_word: u64) {
    let (words, _) = sector.as_chunks_mut::<WORD_BYTES>();
    words[0] = first_word.to_le_bytes();
    let mut state = mix_bits(first_word);
    for word in &mut words[1..] {
        state = state.wrapping_add(GAMMA);
        *word = mix_bits(state).to_le_bytes();
    }
}

impl Content {
    pub(crate) fn for_file(file_id: FileId) -> Self {
        Self {
            seed: file_id.to_string().bytes().fold(0, |seed, byte| mix_bits(seed ^ byte as u64)),
        }
    }

    fn compute_mask(&self, offset: u64) -> u64 {
        mix_bits(self.seed.wrapping_add(offset.wrapping_mul(GAMMA)))
    }

    /// Returns what the write `tag` puts into `range`, which consists of whole sectors.
    pub(crate) fn generate_data(&self, range: Range<u64>, tag: Tag) -> Vec<u8> {
        let mut data = vec![0; (range.end - range.start) as usize];
        for (sector, offset) in data.as_chunks_mut().0.iter_mut().zip(range.step_by(SECTOR_BYTES)) {
            fill_sector(sector, tag.0 ^ self.compute_mask(offset));
        }
        data
    }

    /// Returns the writes that `data` at `offset` names, or the offset of its first corrupt sector.
    ///
    /// A sector that is intact but belongs to another offset or file yields an unknown tag.
    pub(crate) fn decode_tags(&self, mut offset: u64, data: &[u8]) -> Result<TagRuns, u64> {
        let (mut runs, mut expected) = (TagRuns::new(), [0; SECTOR_BYTES]);
        for sector in data.chunks(SECTOR_BYTES) {
            let first_word = u64::from_le_bytes(*sector.first_chunk().ok_or(offset)?);
            fill_sector(&mut expected, first_word);
            // SplitMix64 maps 0 to 0 only in the first word, so a zeroed sector fails too.
            if sector != expected {
                return Err(offset);
            }
            let (tag, end) =
                (Tag(first_word ^ self.compute_mask(offset)), offset + SECTOR_BYTES as u64);
            match runs.last_mut() {
                Some((range, last_tag)) if *last_tag == tag => range.end = end,
                _ => runs.push((offset..end, tag)),
            }
            offset = end;
        }
        Ok(runs)
    }
}
