//! Finds the path of each file in a tree and its trash.

use std::collections::HashMap;
use std::collections::hash_map::Entry as MapEntry;

use anyhow::{Context, Result};
use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt};
use truckee_client::{Capability, Client, FileId};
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

/// Adds a directory to `locations` and to `pending`, unless it has a location.
fn add_directory(
    capability: Capability,
    mut location: Location,
    locations: &mut HashMap<FileId, Location>,
    pending: &mut Vec<(Capability, Location)>,
) {
    if let MapEntry::Vacant(slot) = locations.entry(capability.get_file_id()) {
        location.path.push('/');
        pending.push((capability, slot.insert(location).clone()));
    }
}

/// Returns the location of each file identifier in `target`. It reads only directories. It enters
/// links last, so a file has its owning path if the tree has one.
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
    let (mut listings, mut linked_directories) = (FuturesUnordered::new(), Vec::new());
    loop {
        while listings.is_empty()
            && pending.is_empty()
            && let Some((capability, location)) = linked_directories.pop()
        {
            add_directory(capability, location, &mut owned, &mut pending);
        }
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
            let location = Location { path, is_in_trash: is_in_trash || parent.is_in_trash };
            match (entry.kind == FileKind::Directory, entry.is_link()) {
                (true, true) => linked_directories.push((entry.get_capability()?, location)),
                (true, false) => {
                    add_directory(entry.get_capability()?, location, &mut owned, &mut pending)
                }
                (false, true) => _ = linked.entry(entry.file_id).or_insert(location),
                (false, false) => _ = owned.entry(entry.file_id).or_insert(location),
            }
        }
    }
    Ok(linked.into_iter().chain(owned).map(|(file_id, it)| (file_id.to_string(), it)).collect())
}
