//! Lists a directory.

use fuser::{FileHandle, FileType, INodeNo};
use tokio::sync::Mutex;
use truckee_directory::{FileKind, MAX_LIST_ENTRIES};

use crate::errno::Result;
use crate::inode::Node;
use crate::inode::directory_link::is_directory_link;
use crate::inode::scan::Scan;
use crate::namespace::attributes::to_file_type;
use crate::volume::Volume;
use crate::volume::listing::{Entries, ListedDirectory, ListedEntry, Listing};

/// The number of entries before the first stored one: `.` and `..`.
const DOT_ENTRY_COUNT: usize = 2;

impl Volume {
    /// Opens the directory `number` for listing.
    pub fn open_listing(&self, number: INodeNo) -> Result<FileHandle> {
        let directory = match self.find_version_node(number) {
            Some(node) => ListedDirectory::Versions(number, node),
            None => ListedDirectory::Stored(self.get_node(number)?),
        };
        Ok(self.listings.insert_handle(Listing { directory, entries: Mutex::default() }))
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
        add_entry: impl FnMut(&ListedEntry) -> bool,
    ) -> Result<()> {
        let (listing, offset) = (self.listings.get_handle(handle)?, offset as usize);
        let mut guard = listing.entries.lock().await;
        let Entries { entries, is_complete } = &mut *guard;
        if offset == 0 || entries.is_empty() {
            let file_type = FileType::Directory;
            let (number, parent_number) = self.get_dot_numbers(&listing.directory);
            let dots = [(number, "."), (parent_number, "..")];
            *entries = dots
                .map(|(number, name)| ListedEntry { number, file_type, name: name.into() })
                .into();
            *is_complete = false;
        }
        while !*is_complete && entries.len() <= offset.max(DOT_ENTRY_COUNT) {
            let after = entries[DOT_ENTRY_COUNT..].last().map_or(&[][..], |entry| &entry.name);
            let (page, is_last) = match &listing.directory {
                ListedDirectory::Stored(node) => {
                    self.list_stored_page(node, after, entries.len()).await?
                }
                ListedDirectory::Versions(number, node) => {
                    Box::pin(self.list_version_page((*number, node), after)).await?
                }
            };
            entries.extend(page);
            *is_complete = is_last;
        }
        entries.iter().skip(offset).any(add_entry);
        Ok(())
    }

    /// Returns the `st_ino` of `directory` and that of its parent.
    fn get_dot_numbers(&self, directory: &ListedDirectory) -> (INodeNo, INodeNo) {
        let (number, parent) = match directory {
            ListedDirectory::Stored(node) => (node.stat_number, node.get_location().parent),
            ListedDirectory::Versions(number, _) => {
                (*number, self.version_nodes.lock().find_parent(*number).unwrap_or(*number))
            }
        };
        (number, self.get_node(parent).map_or(parent, |parent| parent.stat_number))
    }

    /// Returns entries of `node` that follow `after`, which ends the first `listed_count`, and whether they
    /// are the last.
    async fn list_stored_page(
        &self,
        node: &Node,
        after: &[u8],
        listed_count: usize,
    ) -> Result<(Vec<ListedEntry>, bool)> {
        let directory = node.get_directory()?.to_cached();
        let page = directory.list_entries(after, MAX_LIST_ENTRIES).await?;
        directory.check_active().await?;
        node.state.lock().scan = Some(Scan::new(listed_count + page.len()));
        let is_last = page.len() < MAX_LIST_ENTRIES;
        let entries = page.into_iter().map(|entry| {
            let number = node.build_child_key(&entry).compute_stable_number();
            let kind = if is_directory_link(&entry) { FileKind::Symlink } else { entry.kind };
            ListedEntry { number, file_type: to_file_type(kind), name: entry.name }
        });
        Ok((entries.collect(), is_last))
    }
}
