//! What `sync` records of a directory: its first entry, and the properties that it has left there.
//!
//! A file's tag names only its directory, so it would survive a rename above it. Each directory therefore has a
//! *salt* for the tags in it, which is 0 until it or one of its ancestors in the destination is moved.
//! A directory records its last salt for the syncs whose root it is, which see no move. A root without
//! a record takes the salt of its parent.

use anyhow::Result;
use truckee_client::{Edit, ExtendedAttributes, Version};
use truckee_directory::{Attributes, Directory, SourceFingerprint, SyncTag};

use super::file::compute_digest;
use super::grid_records::compute_entry_digest;
use crate::copy::directory::restrict_directory_mode;
use crate::copy::node::{Description, NodeVersion};
use crate::transfer::mode::{OWNER_BITS, restrict_mode};

/// The start of the salt in a directory's tag, after its [`RecordedProperties`].
const SALT_OFFSET: usize = 8;

/// The mode, and digests of the owner and the extended attributes, with which a sync has left a directory.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct RecordedProperties(pub SourceFingerprint);

impl RecordedProperties {
    pub fn new(attributes: &Attributes, extended_attributes: &ExtendedAttributes) -> Self {
        let owner_digest = compute_digest(&(attributes.user_id, attributes.group_id));
        let fields = [
            &attributes.mode.to_le_bytes(),
            &owner_digest[..3],
            &compute_digest(extended_attributes)[..3],
            &[0; size_of::<u32>()],
        ];
        Self(fields.concat().try_into().expect("the fields have 12 bytes"))
    }

    pub fn from_description(directory: &Description) -> Self {
        Self::new(&directory.attributes, &directory.extended_attributes)
    }

    /// Returns this record without the permissions that a sync removes for `source_mode` before it copies.
    pub fn restrict_mode(mut self, source_mode: u16) -> Self {
        let mode = u16::from_le_bytes([self.0[0], self.0[1]]);
        self.0[..2].copy_from_slice(&restrict_directory_mode(mode, source_mode).to_le_bytes());
        self
    }

    /// Returns whether someone has removed a permission since, which `source_mode` would grant again.
    pub fn is_restriction_reverted(self, current: Self, source_mode: u16) -> bool {
        let [old_mode, mode] = [self, current].map(|it| u16::from_le_bytes([it.0[0], it.0[1]]));
        // A sync itself restricts the mode before it copies the entries.
        restrict_mode(old_mode, source_mode) & !mode & source_mode & !OWNER_BITS != 0
    }

    pub fn has_owner_of(self, other: Self) -> bool {
        self.0[2..5] == other.0[2..5]
    }

    pub fn has_extended_attributes_of(self, other: Self) -> bool {
        self.0[5..] == other.0[5..]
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

/// The contents of a directory's tag.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct GridRecord {
    /// The digest of the owning entry through which a sync first opened the directory.
    pub entry_digest: u32,
    /// The salt with which a sync has last opened the directory for writing.
    pub salt: u32,
    /// `None` until a sync has finished the directory.
    pub properties: Option<RecordedProperties>,
}

impl GridRecord {
    pub fn to_tag(self) -> SyncTag {
        let mut fingerprint = self.properties.map(|it| it.0).unwrap_or_default();
        fingerprint[SALT_OFFSET..].copy_from_slice(&self.salt.to_le_bytes());
        SyncTag::new(Version(0), self.entry_digest, fingerprint)
    }
}

/// Returns the entry digest of a root that an alias or a link names, whose owning entry is unknown.
pub fn compute_unknown_entry_digest() -> u32 {
    compute_entry_digest(None, &[])
}

pub fn find_grid_record(directory: &Description) -> Option<GridRecord> {
    decode_grid_record(find_tag(directory)?)
}

/// Returns `None` for the tag of release 0.3.0.
fn decode_grid_record(tag: SyncTag) -> Option<GridRecord> {
    if tag == SyncTag::default() {
        return None;
    }
    let mut fields = tag.source;
    let salt = u32::from_le_bytes(std::mem::take(fields.last_chunk_mut()?));
    let properties = (fields != SourceFingerprint::default()).then_some(RecordedProperties(fields));
    Some(GridRecord { entry_digest: tag.get_entry_digest(), salt, properties })
}

/// Returns the record that `directory` needs before a sync writes to it through the entry `entry_digest`,
/// because that sync may never finish it. The root of a sync keeps its recorded salt.
pub fn build_initial_record(
    directory: &Description,
    (entry_digest, parent_salt): (u32, u32),
    is_root: bool,
    source_mode: Option<u16>,
) -> GridRecord {
    let record = find_grid_record(directory);
    let known_digest =
        record.map(|it| it.entry_digest).filter(|it| *it != compute_unknown_entry_digest());
    let properties = record.and_then(|it| it.properties);
    let first_digest = known_digest.unwrap_or(entry_digest);
    GridRecord {
        entry_digest: first_digest,
        salt: record
            .filter(|_| is_root)
            .map_or(parent_salt ^ first_digest ^ entry_digest, |it| it.salt),
        properties: properties.map(|it| source_mode.map_or(it, |mode| it.restrict_mode(mode))),
    }
}

/// Replaces the tag of `directory` with `record`, and keeps its attributes.
pub async fn write_grid_record(directory: &Directory, record: GridRecord) -> Result<()> {
    update_tag(directory, move |_| record.to_tag()).await
}

/// Records that a sync has passed `directory` through the entry `entry_digest`, unless it has a tag.
/// Returns its recorded salt, or `parent_salt` if it has none.
pub async fn ensure_grid_record(
    directory: &Directory,
    (entry_digest, parent_salt): (u32, u32),
    is_dry_run: bool,
) -> Result<u32> {
    let tag = SyncTag::from_metadata(&directory.get_file().get_status().await?.metadata);
    if tag.is_none() && !is_dry_run {
        let record = GridRecord { entry_digest, salt: parent_salt, properties: None };
        update_tag(directory, move |tag| tag.unwrap_or(record.to_tag())).await?;
    }
    Ok(tag.and_then(decode_grid_record).map_or(parent_salt, |record| record.salt))
}

async fn update_tag(
    directory: &Directory,
    compute_tag: impl Fn(Option<SyncTag>) -> SyncTag + Send + Sync + 'static,
) -> Result<()> {
    let edit = Edit::new().update_metadata(move |metadata| {
        let tag = compute_tag(SyncTag::from_metadata(metadata));
        Ok(tag.replace_in_metadata(Attributes::from_metadata(metadata), metadata))
    });
    #[expect(
        clippy::disallowed_methods,
        reason = "a directory has no versions, and is never marked as replaced"
    )]
    directory.get_file().commit(edit.retry_on_conflict()).await?;
    Ok(())
}
