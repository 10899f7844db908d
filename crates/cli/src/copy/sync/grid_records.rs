//! Interprets the [`SyncTag`] with which `sync` records what it has written to a file on a grid.

use anyhow::Result;
use truckee_client::{File, FileStatus, Version};
use truckee_directory::{Attributes, Directory, SyncTag};

use super::destination::History;
use super::file::compute_digest;

/// Returns the value that binds a [`SyncTag`] to the entry `name` of `parent`.
pub(super) fn compute_entry_digest(parent: Option<&Directory>, name: &[u8]) -> u32 {
    let digest = compute_digest(&(parent.map(Directory::get_file_id), name));
    u32::from_le_bytes(*digest.first_chunk().expect("a digest has 12 bytes"))
}

/// Returns the history of `file`, whose latest version has `status`.
pub(super) async fn fetch_grid_history(
    file: &File,
    status: &FileStatus,
    entry_digest: u32,
) -> Result<History> {
    let Some(tag) = SyncTag::from_metadata(&status.metadata) else {
        return Ok(History::Unrecorded);
    };
    // Naming a version and a fence make versions that change nothing.
    let tagged_status = match tag.get_version(status, entry_digest) {
        version if version == status.version => return Ok(History::Unmodified(tag.source)),
        version
            if status.version.0 - version.0 >= truckee_format::HISTORY_LENGTH || version.0 == 0 =>
        {
            return Ok(History::Modified);
        }
        version => Box::pin(file.fetch_past_status(version)).await?,
    };
    let get_state = |it: &FileStatus| (it.content_id, Attributes::from_metadata(&it.metadata));
    Ok(match get_state(&tagged_status) == get_state(status) {
        true => History::Unmodified(tag.source),
        false => History::Modified,
    })
}

/// Returns the tag that gives `copy_version` of a copy the history of `file`, which it replaces as the
/// entry `name` of `parent`.
pub async fn build_tag_for_copy(
    (parent, name): (&Directory, &[u8]),
    (file, status): (&File, &FileStatus),
    copy_version: Version,
) -> Result<Option<SyncTag>> {
    let entry_digest = compute_entry_digest(Some(parent), name);
    Ok(match fetch_grid_history(file, status, entry_digest).await? {
        History::Unrecorded => None,
        History::Modified => Some(SyncTag::new(Version(0), entry_digest, Default::default())),
        History::Unmodified(source) => Some(SyncTag::new(copy_version, entry_digest, source)),
    })
}
