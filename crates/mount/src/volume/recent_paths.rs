//! What each recent thread has looked up, and which of its calls Linux is repeating.

use std::num::NonZeroUsize;

use fuser::INodeNo;
use lru::LruCache;
use truckee_client::FileId;

use crate::kernel::ThreadId;
use crate::open_file::shown_sizes::{MAX_SIZE_COUNT, ShownSize};

pub(crate) const MAX_THREAD_COUNT: NonZeroUsize = NonZeroUsize::new(1024).unwrap();
const MAX_PATH_DEPTH: usize = 64;

/// The nodes of the path that each recent thread has last looked up, from the top.
pub(crate) struct RecentPaths {
    paths: LruCache<u32, Vec<INodeNo>>,
    /// The result of each thread's last lookup, until the thread asks for its attributes.
    last_lookups: LruCache<u32, INodeNo>,
    /// The sizes that a thread was shown since its last lookup of a file, the oldest first.
    shown_sizes: LruCache<(u32, INodeNo), Vec<ShownSize>>,
}

impl RecentPaths {
    pub(crate) fn new() -> Self {
        Self {
            paths: LruCache::new(MAX_THREAD_COUNT),
            last_lookups: LruCache::new(MAX_THREAD_COUNT),
            shown_sizes: LruCache::new(MAX_THREAD_COUNT),
        }
    }

    /// A new thread inherits the path that was used last, as the commands of a script share theirs.
    pub(crate) fn get_path(&mut self, caller: ThreadId) -> &mut Vec<INodeNo> {
        if self.paths.peek(&caller.0).is_none() {
            let path = self.paths.iter().next().map(|(_, path)| path.clone());
            self.paths.put(caller.0, path.unwrap_or_default());
        }
        self.paths.get_mut(&caller.0).expect("the entry exists")
    }

    /// Returns whether a request by `caller` for the attributes of `number` is the first after its lookup.
    pub(crate) fn take_lookup(&mut self, caller: ThreadId, number: INodeNo) -> bool {
        self.last_lookups.peek(&caller.0) == Some(&number)
            && self.last_lookups.pop(&caller.0).is_some()
    }

    /// Records that `caller` was shown `size` for the file `number`.
    pub(crate) fn record_status(
        &mut self,
        (caller, number): (ThreadId, INodeNo),
        size: ShownSize,
        follows_lookup: bool,
    ) {
        let sizes = self.shown_sizes.get_or_insert_mut((caller.0, number), Vec::new);
        if follows_lookup {
            sizes.clear();
        } else if sizes.len() > MAX_SIZE_COUNT {
            sizes.remove(1);
        }
        sizes.push(size);
    }

    /// Follows an `open` of `number` by `caller`, whose last request for the size has checked the permissions. Returns
    /// the sizes before that. An `open` by path has none, since it starts with a lookup.
    pub(crate) fn take_reopened_sizes(
        &mut self,
        caller: ThreadId,
        number: INodeNo,
    ) -> Vec<ShownSize> {
        let sizes = self.shown_sizes.pop(&(caller.0, number));
        let mut sizes = sizes.filter(|_| caller != ThreadId::UNMAPPED).unwrap_or_default();
        sizes.pop();
        sizes
    }

    /// Records a lookup. The rest of the path stays for as long as the walk follows it.
    pub(crate) fn record_lookup(&mut self, caller: ThreadId, parent: INodeNo, child: INodeNo) {
        self.last_lookups.put(caller.0, child);
        let path = self.get_path(caller);
        match path.iter().take(MAX_PATH_DEPTH).position(|number| *number == parent) {
            Some(index) if path.get(index + 1) == Some(&child) => {}
            index => drop(path.splice(index.unwrap_or(0).., [parent, child])),
        }
    }
}

/// An `open` or a rename that Linux is repeating.
#[derive(Clone, Copy)]
pub(crate) struct RefusedOpen {
    /// The file, or the directory that gets the entry of a creation or a rename.
    pub(crate) file_id: FileId,
    /// The directory in which the first walk has found the file.
    pub(crate) parent: INodeNo,
}

impl RefusedOpen {
    /// Returns whether the repeated walk may have found `file_id` in `parent`.
    pub(crate) fn matches_entry(&self, parent: INodeNo, file_id: FileId) -> bool {
        self.parent == parent || self.file_id == file_id
    }
}
