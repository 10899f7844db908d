//! An open directory stream.

use std::sync::Arc;

use fuser::{FileHandle, FileType, INodeNo};
use futures::stream::{self, StreamExt};
use tokio::sync::Mutex;
use truckee_directory::{FileKind, MAX_LIST_ENTRIES};

use crate::attributes::to_file_type;
use crate::directory_link::is_directory_link;
use crate::errno::Result;
use crate::nodes::Node;
use crate::volume::Volume;

/// The number of entries before the first stored one: `.` and `..`.
const DOT_ENTRY_COUNT: usize = 2;
/// The lookups after a listing that show a program such as `ls -l`, `cp -r` or `rm -r`.
const SCAN_LOOKUP_COUNT: usize = 3;
const MAX_CONCURRENT_LOCATIONS: usize = 16;

/// The last page that was listed, whose files are not located yet.
pub(crate) struct ListedPage {
    after: Vec<u8>,
    lookup_count: usize,
}

/// One result of [`Volume::read_listing`].
#[derive(Clone, Copy, Debug)]
pub struct ListedEntry<'a> {
    /// The inode number.
    pub number: INodeNo,
    /// The type of the file.
    pub file_type: FileType,
    /// The name in the directory.
    pub name: &'a [u8],
    /// The offset at which the listing continues after this entry.
    pub next_offset: u64,
}

#[derive(Default)]
struct Entries {
    /// The entries read so far. The kernel's offset is an index, which `seekdir` may return to.
    entries: Vec<(INodeNo, FileType, Vec<u8>)>,
    is_complete: bool,
}

pub(crate) struct Listing {
    node: Arc<Node>,
    entries: Mutex<Entries>,
}

impl Volume {
    /// Counts a lookup in `parent`. During a scan, it finds the servers of the listed files in the
    /// background, which saves each of their lookups a round trip. One such task runs at a time.
    pub(crate) fn locate_listed_files(&self, parent: &Node) {
        let listed_page = &mut parent.state.lock().listed_page;
        let (Some(page), Ok(directory)) = (listed_page.as_mut(), parent.get_directory()) else {
            return;
        };
        page.lookup_count += 1;
        if page.lookup_count < SCAN_LOOKUP_COUNT {
            return;
        }
        let Ok(guard) = self.location_lock.clone().try_lock_owned() else { return };
        let (after, directory) = (std::mem::take(&mut page.after), directory.clone());
        *listed_page = None;
        tokio::spawn(async move {
            let (_guard, directory) = (guard, &directory);
            // The lookups report any error.
            let entries =
                directory.list_entries(&after, MAX_LIST_ENTRIES).await.unwrap_or_default();
            let locate_file = |entry| async move { drop(directory.open_file(&entry).await) };
            stream::iter(entries).for_each_concurrent(MAX_CONCURRENT_LOCATIONS, locate_file).await;
        });
    }

    /// Opens the directory `number` for listing.
    pub fn open_listing(&self, number: INodeNo) -> Result<FileHandle> {
        let node = self.get_node(number)?;
        Ok(self.listings.insert_handle(Listing { node, entries: Mutex::default() }))
    }

    /// Ends `handle`.
    pub fn release_listing(&self, handle: FileHandle) {
        self.listings.remove_handle(handle);
    }

    /// Passes the entries from `offset` on to `add_entry`, until it returns true for a full buffer.
    /// An `offset` of 0 starts a new listing.
    pub async fn read_listing(
        &self,
        handle: FileHandle,
        offset: u64,
        mut add_entry: impl FnMut(ListedEntry<'_>) -> bool,
    ) -> Result<()> {
        let (listing, offset) = (self.listings.get_handle(handle)?, offset as usize);
        let (node, mut guard) = (&listing.node, listing.entries.lock().await);
        let Entries { entries, is_complete } = &mut *guard;
        if offset == 0 || entries.is_empty() {
            let dots = [(node.number, "."), (node.get_location().parent, "..")];
            *entries = dots.map(|(number, name)| (number, FileType::Directory, name.into())).into();
            *is_complete = false;
        }
        while !*is_complete && entries.len() <= offset.max(DOT_ENTRY_COUNT) {
            let after = entries[DOT_ENTRY_COUNT..].last().map_or(&[][..], |(_, _, name)| name);
            let page = node.get_directory()?.list_entries(after, MAX_LIST_ENTRIES).await?;
            node.get_directory()?.check_active().await?;
            node.state.lock().listed_page =
                Some(ListedPage { after: after.into(), lookup_count: 0 });
            *is_complete = page.len() < MAX_LIST_ENTRIES;
            let nodes = self.nodes.lock();
            entries.extend(page.into_iter().map(|entry| {
                let number = nodes.compute_stat_number(&node.build_child_key(&entry));
                let kind = if is_directory_link(&entry) { FileKind::Symlink } else { entry.kind };
                (number, to_file_type(kind), entry.name)
            }));
        }
        for (index, (number, file_type, name)) in entries.iter().enumerate().skip(offset) {
            let (number, file_type, next_offset) = (*number, *file_type, index as u64 + 1);
            if add_entry(ListedEntry { number, file_type, name, next_offset }) {
                break;
            }
        }
        Ok(())
    }
}
