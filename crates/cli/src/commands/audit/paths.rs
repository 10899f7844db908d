//! Finds the path of each file in a tree and its trash.

use std::collections::HashMap;
use std::collections::hash_map::Entry as MapEntry;

use anyhow::{Context, Result};
use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt};
use truckee_client::{Capability, Client};
use truckee_directory::{Attributes, Directories, Entry, FileKind, escape_name};

use crate::directories::build_directories;
use crate::exit::ignore_deleted;
use crate::session::open_target;
use crate::target::Target;

const MAX_CONCURRENT_DIRECTORIES: usize = 32;

/// Where a file is now.
#[derive(Clone, Default)]
pub struct Location {
    /// The escaped path below the target.
    pub path: String,
    pub is_in_trash: bool,
}

/// Returns the entries of `capability`, each with whether it is in the trash, which only writers can list.
async fn list_entries(
    directories: &Directories,
    capability: &Capability,
) -> Result<Vec<(Entry, bool)>> {
    let directory = directories.open_root(capability).await?;
    let mut entries: Vec<_> =
        directory.stream_entries().map_ok(|entry| (entry, false)).try_collect().await?;
    if capability.get_write_key().is_some() {
        entries.extend(directory.list_trash().await?.into_iter().map(|it| (it.entry, true)));
    }
    Ok(entries)
}

/// Returns the location of each file identifier in `target`. It reads only directories, and enters no link.
pub async fn find_locations(client: &Client, target: &Target) -> Result<HashMap<String, Location>> {
    let (file, directories) = (open_target(client, target).await?, &build_directories(client));
    let (capability, root) =
        (file.get_capability(), Location { path: ".".into(), is_in_trash: false });
    let kind = Attributes::from_metadata(&file.get_status().await?.metadata).kind;
    let mut pending = Vec::from_iter(
        (kind == FileKind::Directory).then(|| (capability.clone(), Location::default())),
    );
    let (mut owned, mut linked) =
        (HashMap::from([(capability.get_file_id(), root)]), HashMap::new());
    let mut listings = FuturesUnordered::new();
    loop {
        while listings.len() < MAX_CONCURRENT_DIRECTORIES
            && let Some((capability, parent)) = pending.pop()
        {
            listings.push(async move { (list_entries(directories, &capability).await, parent) });
        }
        let Some((listing, parent)) = listings.next().await else { break };
        let listing =
            ignore_deleted(listing).with_context(|| format!("cannot read './{}'", parent.path))?;
        for (entry, is_in_trash) in listing.unwrap_or_default() {
            let path = format!("{}{}", parent.path, escape_name(&entry.name));
            let mut location = Location { path, is_in_trash: is_in_trash || parent.is_in_trash };
            if entry.is_link() {
                linked.entry(entry.file_id).or_insert(location);
            } else if let MapEntry::Vacant(slot) = owned.entry(entry.file_id) {
                if entry.kind == FileKind::Directory {
                    location.path.push('/');
                    pending.push((entry.get_capability()?, location.clone()));
                }
                slot.insert(location);
            }
        }
    }
    Ok(linked.into_iter().chain(owned).map(|(file_id, it)| (file_id.to_string(), it)).collect())
}
