//! What `sync` records of a directory: its first entry, and the properties that it has left there.
//!
//! A file's tag names only its directory, so it would survive a rename above it. Each directory therefore has a
//! *salt* for the tags in it, which is 0 until it or one of its ancestors in the destination is moved.

use truckee_client::{ExtendedAttributes, Version};
use truckee_directory::{Attributes, SourceFingerprint, SyncTag};

use super::file::compute_digest;
use crate::copy::node::{Description, NodeVersion};
use crate::transfer::mode::{OWNER_BITS, restrict_mode};

/// The mode, and digests of the owner and the extended attributes, with which a sync has left a directory.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct RecordedProperties(pub SourceFingerprint);

impl RecordedProperties {
    pub fn new(attributes: &Attributes, extended_attributes: &ExtendedAttributes) -> Self {
        let owner_digest = compute_digest(&(attributes.user_id, attributes.group_id));
        let fields = [
            &attributes.mode.to_le_bytes(),
            &owner_digest[..4],
            &compute_digest(extended_attributes)[..6],
        ];
        Self(fields.concat().try_into().expect("the fields have 12 bytes"))
    }

    pub fn from_description(directory: &Description) -> Self {
        Self::new(&directory.attributes, &directory.extended_attributes)
    }

    /// Returns whether someone has removed a permission since, which `source_mode` would grant again.
    pub fn is_restriction_reverted(self, current: Self, source_mode: u16) -> bool {
        let [old_mode, mode] = [self, current].map(|it| u16::from_le_bytes([it.0[0], it.0[1]]));
        // A sync itself restricts the mode before it copies the entries.
        restrict_mode(old_mode, source_mode) & !mode & source_mode & !OWNER_BITS != 0
    }

    pub fn has_owner_of(self, other: Self) -> bool {
        self.0[2..6] == other.0[2..6]
    }

    pub fn has_extended_attributes_of(self, other: Self) -> bool {
        self.0[6..] == other.0[6..]
    }
}

fn find_tag(directory: &Description) -> Option<SyncTag> {
    let NodeVersion::Grid(_, view) = &directory.version else { return None };
    SyncTag::from_metadata(&view.get_status().metadata)
}

/// Returns whether release 0.3.0 has synced the grid's `directory`, and has recorded no properties.
pub fn has_legacy_tag(directory: &Description) -> bool {
    find_tag(directory) == Some(SyncTag::default())
}

/// Returns the digest of the entry under which a sync first finished the grid's `directory`, and its record.
pub fn find_grid_record(directory: &Description) -> Option<(u32, RecordedProperties)> {
    let tag = find_tag(directory).filter(|_| !has_legacy_tag(directory))?;
    Some((tag.get_entry_digest(), RecordedProperties(tag.source)))
}

pub fn build_directory_tag(entry_digest: u32, properties: RecordedProperties) -> SyncTag {
    SyncTag::new(Version(0), entry_digest, properties.0)
}
