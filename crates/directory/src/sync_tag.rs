//! The field of a file's metadata in which `truckee sync` records what it has written.

use borsh::{BorshDeserialize, BorshSerialize};
use truckee_client::{FileStatus, Version};
use truckee_format::encode_to_vec;

use crate::Attributes;
use crate::file_intent::FileState;

/// The first byte after [`Attributes::rewrite_time`].
const FIELD_TYPE: u8 = b's';

/// Identifies the contents that a file was copied from.
pub type SourceFingerprint = [u8; 12];

/// States that one version of a file is a copy of a source. It commits with that version, and later
/// edits preserve it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SyncTag {
    /// The low bits of the version, XORed with the digest of the file's entry. Metadata has no room for more.
    version_bits: u32,
    /// The source's contents.
    pub source: SourceFingerprint,
}

impl SyncTag {
    /// Returns the tag for the edit that becomes `version`. `entry_digest` identifies the file's
    /// directory and name, so that a rename invalidates the tag.
    pub fn new(version: Version, entry_digest: u32, source: SourceFingerprint) -> Self {
        Self { version_bits: version.0 as u32 ^ entry_digest, source }
    }

    /// Returns the `entry_digest` of a tag for version 0, as a directory has.
    pub fn get_entry_digest(&self) -> u32 {
        self.version_bits
    }

    /// Splits the tag from the `fields` that follow the attributes.
    fn split_fields(fields: &[u8]) -> (Option<Self>, &[u8]) {
        let mut other_fields = fields;
        match BorshDeserialize::deserialize(&mut other_fields) {
            Ok((FIELD_TYPE, tag)) => (Some(tag), other_fields),
            _ => (None, fields),
        }
    }

    /// Returns the tag in `metadata`, if it has one.
    pub fn from_metadata(metadata: &[u8]) -> Option<Self> {
        Self::split_fields(Attributes::parse_metadata(metadata)?.1).0
    }

    /// Returns the tagged version, given the `status` whose metadata has the tag. Another `entry_digest`
    /// gives a version at a random distance, or 0.
    pub fn get_version(&self, status: &FileStatus, entry_digest: u32) -> Version {
        let distance = (status.version.0 as u32).wrapping_sub(self.version_bits ^ entry_digest);
        Version(status.version.0.saturating_sub(distance.into()))
    }

    /// Returns `metadata` with this tag and `attributes`. It keeps the transaction state and other fields.
    pub fn replace_in_metadata(&self, mut attributes: Attributes, metadata: &[u8]) -> Vec<u8> {
        let (previous, fields) = Attributes::parse_metadata(metadata).unwrap_or_default();
        attributes = attributes.keep_settings(metadata);
        // Fields can follow only a rewrite time.
        attributes.rewrite_time =
            attributes.rewrite_time.or(previous.rewrite_time).or(Some(attributes.change_time));
        let field = encode_to_vec(&(FIELD_TYPE, self));
        let body = [&attributes.to_metadata(), &field, Self::split_fields(fields).1].concat();
        FileState::split_metadata(metadata).1.append_to(body)
    }
}

#[cfg(test)]
mod tests {
    use truckee_client::{ContentId, MAX_METADATA_BYTES};

    use super::*;
    use crate::file_intent::SUFFIX_BYTES;
    use crate::touch_metadata;

    #[test]
    fn tag_survives_edits_and_leaves_room_for_the_transaction_state() {
        let attributes = Attributes { user_id: Some(1), group_id: Some(2), ..Default::default() };
        let version = Version((1 << 33) - 1);
        let tag = SyncTag::new(version, 99, [7; 12]);
        let first_metadata = SyncTag::default().replace_in_metadata(attributes, &[]);
        let metadata = touch_metadata(&tag.replace_in_metadata(attributes, &first_metadata));
        assert!(metadata.len() + SUFFIX_BYTES <= MAX_METADATA_BYTES);
        assert_eq!(SyncTag::from_metadata(&metadata), Some(tag));
        assert_eq!(SyncTag::from_metadata(&attributes.to_metadata()), None);
        let (later_version, content_id) = (Version(version.0 + 5), ContentId::EMPTY);
        let status = FileStatus { version: later_version, size: 0, metadata, content_id };
        assert_eq!(tag.get_version(&status, 99), version);
    }
}
