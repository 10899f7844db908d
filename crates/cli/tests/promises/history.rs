//! The record of what clients sent and received.

use std::collections::{BTreeMap, HashSet};
use std::ops::Range;
use std::time::Instant;

use truckee_checker::fill_bytes;

/// The unit of all ranges. It is an eighth of a segment, so most writes merge with old data.
pub const SECTOR_BYTES: usize = 512;
const TAG_BYTES: usize = size_of::<Tag>();

/// Identifies one write.
pub type Tag = u64;
/// Stands for a sector whose bytes no write has produced. No write has this tag.
pub const CORRUPT_TAG: Tag = 0;

/// Returns the data of a write. Each sector starts with `tag` and depends on its own offset.
pub fn encode_sectors(tag: Tag, sectors: Range<usize>) -> Vec<u8> {
    let mut data = vec![0; sectors.len() * SECTOR_BYTES];
    fill_bytes(tag, (sectors.start * SECTOR_BYTES) as u64, &mut data);
    for sector in data.chunks_mut(SECTOR_BYTES) {
        sector[..TAG_BYTES].copy_from_slice(&tag.to_le_bytes());
    }
    data
}

/// Verifies every byte of `data`, and returns its runs of equal tags with their sector counts.
pub fn decode_sectors(first_sector: usize, data: &[u8]) -> Vec<(Tag, usize)> {
    let decode_sector = |(sector, index): (&[u8], usize)| {
        let tag = sector.first_chunk().copied().map_or(CORRUPT_TAG, Tag::from_le_bytes);
        if sector == encode_sectors(tag, index..index + 1) { tag } else { CORRUPT_TAG }
    };
    let tags: Vec<_> = data.chunks(SECTOR_BYTES).zip(first_sector..).map(decode_sector).collect();
    tags.chunk_by(PartialEq::eq).map(|run| (run[0], run.len())).collect()
}

/// The final outcome of a write.
#[derive(Clone, Debug, PartialEq)]
pub enum WriteOutcome {
    /// It was acknowledged, or resolved as applied. NBD reports no version.
    Applied {
        version: Option<u64>,
    },
    Conflict,
    /// It was refused, or resolved as not applied.
    NotApplied,
    /// The test killed the writing process.
    Unknown,
}

#[derive(Clone, Debug)]
pub enum Action {
    /// NBD and `truckee read` report no version.
    Read {
        version: Option<u64>,
        runs: Vec<(Tag, usize)>,
    },
    FailedRead,
    Write {
        tag: Tag,
        base_version: Option<u64>,
        outcome: WriteOutcome,
        was_indeterminate: bool,
    },
}

#[derive(Clone, Debug)]
pub struct Operation {
    pub client_index: usize,
    pub file_index: usize,
    /// It is empty for a read of only the version.
    pub sectors: Range<usize>,
    pub start_time: Instant,
    /// For an indeterminate write, the time of its resolution.
    pub end_time: Instant,
    pub action: Action,
    /// The message of an unavailable or indeterminate result.
    pub failure: Option<String>,
}

impl Operation {
    pub fn is_write(&self) -> bool {
        matches!(self.action, Action::Write { .. })
    }

    /// Returns whether the operation returned data or was applied.
    pub fn is_success(&self) -> bool {
        matches!(
            self.action,
            Action::Read { .. } | Action::Write { outcome: WriteOutcome::Applied { .. }, .. }
        )
    }

    pub fn get_category(&self) -> &'static str {
        let Action::Write { outcome, was_indeterminate, .. } = &self.action else {
            return if self.is_success() { "read" } else { "failed read" };
        };
        match (outcome, was_indeterminate) {
            (WriteOutcome::Applied { .. }, false) => "acknowledged",
            (WriteOutcome::Applied { .. }, true) => "resolved as applied",
            (WriteOutcome::NotApplied, false) => "refused",
            (WriteOutcome::NotApplied, true) => "resolved as not applied",
            (WriteOutcome::Conflict, _) => "conflict",
            (WriteOutcome::Unknown, _) => "killed writer",
        }
    }
}

/// Counts `operations` by their result.
pub fn count_categories<'a>(
    operations: impl IntoIterator<Item = &'a Operation>,
) -> BTreeMap<&'static str, usize> {
    let mut counts = BTreeMap::new();
    for operation in operations {
        *counts.entry(operation.get_category()).or_default() += 1;
    }
    counts
}

/// Counts the writes of killed processes whose data some read has returned.
pub fn count_observed_killed_writes(operations: &[Operation]) -> usize {
    let (mut killed_tags, mut read_tags) = (HashSet::new(), HashSet::new());
    for operation in operations {
        match &operation.action {
            Action::Write { tag, outcome: WriteOutcome::Unknown, .. } => {
                _ = killed_tags.insert(*tag)
            }
            Action::Read { runs, .. } => read_tags.extend(runs.iter().map(|run| run.0)),
            Action::Write { .. } | Action::FailedRead => {}
        }
    }
    killed_tags.intersection(&read_tags).count()
}

#[test]
fn decoding_detects_changed_misplaced_and_truncated_sectors() {
    let mut data = [encode_sectors(7, 3..6), encode_sectors(8, 6..7)].concat();
    assert_eq!(decode_sectors(3, &data), [(7, 3), (8, 1)]);
    assert_eq!(decode_sectors(4, &data), [(CORRUPT_TAG, 4)]);
    data[2 * SECTOR_BYTES - 1] ^= 1;
    data.pop();
    assert_eq!(decode_sectors(3, &data), [(7, 1), (CORRUPT_TAG, 1), (7, 1), (CORRUPT_TAG, 1)]);
}
