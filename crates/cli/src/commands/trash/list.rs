//! `truckee trash list`.

use std::collections::BTreeSet;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::json;
use truckee_client::Capability;
use truckee_directory::{Directories, Directory, Error, FileKind, Owner, escape_name};

use super::MAX_CONCURRENT_FILES;
use super::walk::{Item, collect_trash};
use crate::output::{format_time, print_json, print_message, print_table};

/// Returns the size of a regular file or a symbolic link, or else the files that a directory owns.
async fn inspect_file(
    directories: &Directories,
    (capability, kind): (Capability, FileKind),
) -> Result<(u64, Vec<(Capability, FileKind)>), Error> {
    if kind != FileKind::Directory {
        let file = directories.get_client().open_file(&capability).await?;
        return Ok((file.get_status().await?.size, Vec::new()));
    }
    let mut files = directories.open_root(&capability).await?.list_owned_files().await?;
    files.retain(|file| !matches!(file.owner, Owner::Creation | Owner::Schedule));
    Ok((0, files.into_iter().map(|file| (file.capability, file.kind)).collect()))
}

/// Returns the total size of the files that a purge of `item` frees.
async fn measure_item(item: &Item) -> Result<u64, Error> {
    let (directories, entry) = (item.directory.get_directories(), &item.trashed.entry);
    if entry.is_link() {
        return Ok(0);
    }
    let (mut total_bytes, mut visited) = (0_u64, BTreeSet::new());
    let mut pending = vec![(entry.get_capability()?, entry.kind)];
    while !pending.is_empty() {
        pending.retain(|(capability, _)| visited.insert(capability.get_file_id()));
        let inspections = stream::iter(std::mem::take(&mut pending)).map(async |file| {
            match inspect_file(directories, file).await {
                Err(error) if error.is_deleted() => Ok(Default::default()),
                result => result,
            }
        });
        let mut inspections = inspections.buffered(MAX_CONCURRENT_FILES);
        while let Some((size, children)) = inspections.try_next().await? {
            total_bytes = total_bytes.saturating_add(size);
            pending.extend(children);
        }
    }
    Ok(total_bytes)
}

pub async fn print_trash(root: Directory, is_json: bool) -> Result<()> {
    let mut items = collect_trash(root, true).await?.0;
    items.sort_by_cached_key(|item| (item.format_path(), item.trashed.get_removal_order()));
    let sizes = stream::iter(&items).map(async |item| {
        let report_error = |error| {
            print_message(format_args!("warning: no size for '{}': {error}", item.format_path()))
        };
        measure_item(item).await.map_err(report_error).ok()
    });
    let sizes: Vec<_> = sizes.buffered(MAX_CONCURRENT_FILES).collect().await;
    if is_json {
        let describe_item = |(item, size): (&Item, _)| {
            json!({
                "id": item.trashed.id.to_string(),
                "path": item.format_path(),
                "type": item.trashed.entry.kind,
                "is_owner": item.trashed.entry.is_owner,
                "is_copy": item.trashed.is_copy,
                "size": size,
                "removed_by": item.trashed.remover,
                "removal_time": format_time(item.trashed.get_removal_time()),
                "expiry_time": format_time(item.trashed.get_expiry_time()),
            })
        };
        let entries: Vec<_> = items.iter().zip(sizes).map(describe_item).collect();
        return print_json(&json!({ "entries": entries }));
    }
    let rows = items.iter().zip(sizes).map(|(item, size)| {
        [
            item.trashed.id.to_string(),
            format_time(item.trashed.get_removal_time()),
            format_time(item.trashed.get_expiry_time()),
            size.map_or("-".into(), |size| size.to_string()),
            escape_name(item.trashed.remover.as_deref().unwrap_or("-").as_bytes()),
            item.format_path(),
        ]
    });
    print_table(["ID", "REMOVED", "EXPIRES", "SIZE", "BY", "PATH"], rows)
}
