//! Finds the path of a file in the table of inodes, and its bases in the table of conflicts.

use std::sync::Arc;

use fuser::INodeNo;
use truckee_client::FileStatus;

use crate::conflict::SaveBase;
use crate::conflict::path::AncestorPath;
use crate::conflict::path::BasePath;
use crate::inode::contents::Contents;
use crate::inode::{Location, Node};
use crate::kernel::{ProcessId, ThreadId};
use crate::open_file::base_tracker::BaseTracker;
use crate::volume::Volume;

const MAX_ANCESTOR_COUNT: usize = 64;

impl Volume {
    /// Returns the directories above `location` and below the root, the nearest first.
    pub(crate) fn list_ancestors(&self, location: &Location) -> Vec<Arc<Node>> {
        let find_node = |number| self.get_node(number).ok().filter(|_| number != INodeNo::ROOT);
        let find_parent = |node: &Arc<Node>| find_node(node.get_location().parent);
        std::iter::successors(find_node(location.parent), find_parent)
            .take(MAX_ANCESTOR_COUNT)
            .collect()
    }

    /// Returns the path of a creation or a rename by `saver`, without the old name of a moved directory.
    pub(crate) fn build_save_path(&self, location: &Location, saver: ProcessId) -> BasePath {
        let mut path = self.build_base_path(location);
        let max_depth = self.moved_depths.lock().peek(&(saver, location.parent)).copied();
        path.ancestors.truncate(max_depth.unwrap_or(usize::MAX));
        path
    }

    pub(crate) fn build_base_path(&self, location: &Location) -> BasePath {
        let mut ancestors = Vec::<AncestorPath>::new();
        for directory in self.list_ancestors(location) {
            let (ancestor_id, name) = &directory.get_location().entry;
            let below = ancestors.last().map_or(&location.entry, |path| &path.key);
            ancestors.push(AncestorPath {
                key: (*ancestor_id, [name, &b"/"[..], &below.1].concat()),
                child_id: directory.get_file_id(),
            });
        }
        let directory_version = location.directory_version;
        BasePath { entry: location.entry.clone(), directory_version, ancestors }
    }

    /// Returns the base of a save by `saver` at `location`.
    pub(crate) fn find_save_base(&self, location: &Location, saver: ProcessId) -> Option<SaveBase> {
        let path = self.build_save_path(location, saver);
        self.write_back.bases.lock().find_base(saver, &path)
    }

    /// Returns whether a save by `saver` at `location` over `replaced` derives from no other client's
    /// contents.
    pub(crate) fn is_blind_save(
        &self,
        location: &Location,
        saver: ProcessId,
        replaced: Option<Contents>,
    ) -> bool {
        let path = self.build_save_path(location, saver);
        self.write_back.bases.lock().is_blind_save(saver, &path, replaced)
    }

    /// Records that `saver` has created or renamed a file with `contents` at `location`. With
    /// `is_own`, they become its base even if it has read nothing there.
    pub(crate) fn record_insertion(
        &self,
        location: &Location,
        saver: ProcessId,
        contents: Contents,
        is_own: bool,
    ) {
        let path = self.build_save_path(location, saver);
        let table = &mut self.write_back.bases.lock();
        table.record_insertion(&path, contents);
        table.record_save(saver, &path, contents, is_own);
    }

    /// Starts to cut the table, if it has passed its limit.
    fn evict_bases(&self) {
        let (table, kernel) = (self.write_back.bases.clone(), self.kernel.clone());
        let Some(mut exited) = table.lock().begin_eviction() else { return };
        tokio::spawn(async move {
            exited.retain(|id| kernel.get_process_id(ThreadId(id.pid)) != *id);
            table.lock().evict_records(&exited);
        });
    }

    /// Returns the entry through which `thread` opens `node`. Since the lookup of that call, a rename
    /// or another lookup may have changed the node's location.
    pub(crate) fn find_opened_location(&self, node: &Node, thread: ThreadId) -> Arc<Location> {
        match self.file_lookups.lock().peek(&thread.0) {
            Some((number, location)) if *number == node.number => location.clone(),
            _ => node.get_location(),
        }
    }

    /// Returns the tracker for a descriptor of `node` that `thread` of `process` opens at `status`. Its
    /// base applies to no path that names more than `max_depth` directories above the file.
    pub(crate) fn track_base(
        &self,
        node: &Node,
        (thread, process): (ThreadId, ProcessId),
        status: &FileStatus,
        max_depth: Option<usize>,
    ) -> BaseTracker {
        let location = self.find_opened_location(node, thread);
        self.file_lookups.lock().pop(&thread.0);
        self.evict_bases();
        let mut path = self.build_base_path(&location);
        path.ancestors.truncate(max_depth.unwrap_or(usize::MAX));
        BaseTracker::new(&self.write_back, process, node, (path, &location.path), status)
    }
}
