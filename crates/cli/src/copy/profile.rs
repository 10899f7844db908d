//! Named rules that choose the encoding of a new file.

use anyhow::{Context, Result};
use truckee_client::{Client, Encoding};
use truckee_format::MAX_SHARE_COUNT;
use truckee_protocol::RackLayout;

/// Each share's record has 160 bytes of hashes, so a wide code needs large segments.
const ARCHIVE_SEGMENT_BYTES: u64 = 64 << 10;
/// Below this size, the fixed cost of more shares exceeds the saving.
const MIN_ARCHIVE_FILE_BYTES: u64 = 1 << 20;

/// A rule that chooses the encoding of a new file.
#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Profile {
    /// For files that are edited: 3-of-10 with 4 KiB segments, on nine or more racks
    Default,
    /// For finished files of 1 MiB or more: the least storage that survives two racks and two
    /// liars, and stays writable without two racks
    Archive,
}

fn find_archive_encoding(layout: &RackLayout) -> Option<Encoding> {
    let liar_count = Encoding::default().tolerated_liars() as u8;
    (2..=MAX_SHARE_COUNT)
        .flat_map(|total| (1..total).map(move |needed| (needed, total)))
        .flat_map(|(needed, total)| Encoding::new(needed, total, liar_count, ARCHIVE_SEGMENT_BYTES))
        .filter(|it| layout.is_fully_durable(it) && matches!(layout.count_spare_racks(it), Ok(2)))
        .min_by_key(Encoding::stored_segment_bytes)
}

impl Profile {
    /// Returns the encoding for a file of `size` bytes on the grid of `client`.
    pub fn choose_encoding(self, client: &Client, size: u64) -> Result<Encoding> {
        if self == Self::Default || size < MIN_ARCHIVE_FILE_BYTES {
            return Ok(client.resolve_encoding(Encoding::default())?);
        }
        let layout = RackLayout::from_roster(&client.get_pool().get_roster());
        find_archive_encoding(&layout).with_context(|| {
            format!(
                "the archive profile has no encoding that stays writable without two of {} racks with {} servers",
                layout.count_racks(),
                layout.count_servers()
            )
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn archive_encoding_follows_the_rack_count() {
        let encoding = find_archive_encoding(&RackLayout::from_counts(600, 40)).unwrap();
        assert_eq!(encoding.format_counts(), "26-of-32");
        assert_eq!(find_archive_encoding(&RackLayout::from_counts(12, 4)), None);
    }
}
