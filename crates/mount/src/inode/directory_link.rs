//! Shows a directory that `truckee ln` has shared as a symbolic link.
//!
//! A recursive removal empties a directory before it removes the name, with the same requests that
//! remove single files. Only a symbolic link stops it. The link `NAME` points at the unlisted entry
//! `.truckee-link.NAME` beside it, so `..` below the link is the directory that holds the link.

use truckee_directory::{Entry, FileKind};

const TARGET_PREFIX: &[u8] = b".truckee-link.";

pub(crate) fn is_directory_link(entry: &Entry) -> bool {
    entry.kind == FileKind::Directory && !entry.is_owner
}

/// Returns the unlisted name that the link `link_name` points at.
pub(crate) fn build_target_name(link_name: &[u8]) -> Vec<u8> {
    [TARGET_PREFIX, link_name].concat()
}

/// Returns the name of the link that would point at `target_name`.
pub(crate) fn parse_target_name(target_name: &[u8]) -> Option<&[u8]> {
    let link_name = target_name.strip_prefix(TARGET_PREFIX)?;
    truckee_directory::validate_name(link_name).is_ok().then_some(link_name)
}
