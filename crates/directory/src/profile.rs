//! Named rules that choose the encoding of a new file, and each directory's rule.

use truckee_client::{Client, Edit, Encoding};
use truckee_format::MAX_SHARE_COUNT;
use truckee_protocol::RackLayout;

use crate::{Attributes, Directory, Result};

/// Each share's record has 160 bytes of hashes, so a wide code needs large segments.
const ARCHIVE_SEGMENT_BYTES: u64 = 64 << 10;
/// Below this size, the fixed cost of more shares exceeds the saving.
pub const MIN_ARCHIVE_FILE_BYTES: u64 = 1 << 20;

/// A rule that chooses the encoding of a new file.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Profile {
    /// The grid's default encoding, for files that are edited.
    #[default]
    Default,
    /// For files of [`MIN_ARCHIVE_FILE_BYTES`] or more, the least storage that survives two racks and two
    /// liars, and stays writable without two racks.
    Archive,
}

fn find_archive_encoding(layout: &RackLayout) -> Option<Encoding> {
    let liar_count = Encoding::default().tolerated_liars() as u8;
    (2..=MAX_SHARE_COUNT)
        .flat_map(|total| (1..total).map(move |needed| (needed, total)))
        .flat_map(|(needed, total)| Encoding::new(needed, total, liar_count, ARCHIVE_SEGMENT_BYTES))
        .filter(|it| layout.is_fully_durable(it) && matches!(layout.count_spare_racks(it), Ok(2)))
        .min_by_key(Encoding::disk_segment_bytes)
}

impl Profile {
    /// Returns the encoding of a large file, or `None` if `layout` has too few racks for it.
    pub fn resolve_encoding(self, layout: &RackLayout) -> Option<Encoding> {
        match self {
            Self::Default => layout.resolve_encoding(Encoding::default()).ok(),
            Self::Archive => find_archive_encoding(layout),
        }
    }

    /// Returns the encoding for a file of `size` bytes, or `None` if the grid of `client` has too few racks
    /// for it. An unknown size counts as large.
    pub fn find_encoding(self, client: &Client, size: Option<u64>) -> Option<Encoding> {
        if self == Self::Default || size.is_some_and(|size| size < MIN_ARCHIVE_FILE_BYTES) {
            return Some(Encoding::default());
        }
        find_archive_encoding(&RackLayout::from_roster(&client.get_pool().get_roster()))
    }
}

impl Directory {
    /// Returns the attributes of the newest version that this client has seen, or else of the latest.
    pub(crate) async fn fetch_known_attributes(&self) -> Result<Attributes> {
        Ok(match self.get_file().get_newest_view() {
            Some(view) => Attributes::from_metadata(&view.get_status().metadata),
            None => {
                Attributes::from_metadata(&Box::pin(self.get_file().get_status()).await?.metadata)
            }
        })
    }

    /// Returns the profile of new files. It takes no round trip once any version was read.
    pub async fn fetch_profile(&self) -> Result<Profile> {
        Ok(self.fetch_known_attributes().await?.profile)
    }

    /// Sets the profile of the files and subdirectories that are created here from now on.
    pub async fn set_profile(&self, profile: Profile) -> Result<()> {
        let edit = Edit::new().update_metadata(move |metadata| {
            Ok(Attributes { profile, ..Attributes::from_metadata(metadata) }
                .store_in_metadata(metadata))
        });
        Ok(self.get_file().commit(edit.retry_on_conflict()).await.map(drop)?)
    }

    /// Returns the encoding of a new regular file of `size` bytes: the configured one unless that is the
    /// default, or else that of the directory's profile if the grid can place it.
    pub async fn choose_encoding(&self, size: Option<u64>) -> Result<Encoding> {
        self.get_sealer()?;
        let configured = self.directories.get_options().encoding;
        if configured != Encoding::default() {
            return Ok(configured);
        }
        let profile = self.fetch_profile().await?;
        Ok(profile.find_encoding(self.directories.get_client(), size).unwrap_or(configured))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn archive_encoding_follows_the_rack_count() {
        let encoding = find_archive_encoding(&RackLayout::from_counts(600, 40)).unwrap();
        assert_eq!(encoding.format_counts(), "23-of-29");
        assert!(encoding.disk_segment_bytes() < encoding.segment_bytes() * 3 / 2);
        assert_eq!(find_archive_encoding(&RackLayout::from_counts(12, 4)), None);
    }
}
