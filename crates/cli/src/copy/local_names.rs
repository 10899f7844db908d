//! Detects local file systems that resolve several names to one entry, as exFAT and SMB shares do for
//! names that differ only in case.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::{OsStr, OsString};
use std::path::Path;
use std::{fs, io};

use anyhow::{Result, bail, ensure};

use super::node::Children;
use crate::output::escape_path;

fn fold_case(name: &OsStr) -> String {
    name.to_string_lossy().to_lowercase()
}

fn describe_collision(name: &OsStr) -> String {
    let name = escape_path(name.as_ref());
    format!("the destination's file system does not distinguish '{name}' from another name")
}

pub fn list_names(directory: &Path) -> io::Result<BTreeSet<OsString>> {
    fs::read_dir(directory)?.map(|entry| Ok(entry?.file_name())).collect()
}

/// Fails if `name`, which an earlier listing of `directory` lacked, resolves to an entry with another name.
pub fn check_new_name(directory: &Path, name: &OsStr) -> Result<()> {
    let exists = || directory.join(name).symlink_metadata().is_ok();
    let is_collision = exists() && !list_names(directory)?.contains(name) && exists();
    ensure!(!is_collision, describe_collision(name));
    Ok(())
}

/// Fails unless each of the copied `names` has an entry of its own in `directory`.
pub fn check_copied_names(directory: &Path, names: &BTreeSet<OsString>) -> Result<()> {
    let listed_names = match list_names(directory) {
        // The directory is writable but not readable.
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => return Ok(()),
        result => result?,
    };
    // A replaced entry may keep the case of its name.
    let mut other_names =
        BTreeSet::from_iter(listed_names.difference(names).map(|it| fold_case(it)));
    for name in names.difference(&listed_names) {
        if !other_names.remove(&fold_case(name)) && directory.join(name).symlink_metadata().is_ok()
        {
            bail!(describe_collision(name));
        }
    }
    Ok(())
}

/// Returns the old and the new name of each of the `existing` entries of `directory` that
/// `source_children` has in another case, and to which the new name resolves.
pub fn list_case_changes(
    directory: &Path,
    existing: &Children,
    source_children: &Children,
) -> io::Result<Vec<(OsString, OsString)>> {
    let old_names = existing.keys().filter(|name| !source_children.contains_key(*name));
    let mut old_names = BTreeMap::from_iter(old_names.map(|name| (fold_case(name), name)));
    let new_names = source_children.keys().filter(|name| !existing.contains_key(*name));
    let mut changes: Vec<_> = new_names
        .filter_map(|name| Some((old_names.remove(&fold_case(name))?.clone(), name.clone())))
        .filter(|(_, name)| directory.join(name).symlink_metadata().is_ok())
        .collect();
    if !changes.is_empty() {
        // Another process may have created the new name.
        let listed_names = list_names(directory)?;
        changes.retain(|(_, name)| !listed_names.contains(name));
    }
    Ok(changes)
}

/// Renames an entry through a temporary name, because Linux ignores a rename onto the same inode.
pub fn change_case(directory: &Path, old_name: &OsStr, new_name: &OsStr) -> io::Result<()> {
    let rename_entry = |path: &Path| fs::rename(directory.join(old_name), path);
    let mut builder = tempfile::Builder::new();
    let builder = builder.prefix(".truckee-renamed-").disable_cleanup(true);
    fs::rename(builder.make_in(directory, rename_entry)?.path(), directory.join(new_name))
}
