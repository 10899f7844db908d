//! What the kernel may cache, and for how long.
//!
//! A file's name is never cached, so every call with a path starts with a lookup, which returns the
//! latest attributes. They stay valid just long enough for the rest of that call. While the file is
//! open they are not cached at all, because `fstat` has no lookup.

use std::time::{Duration, Instant};

use fuser::{FileAttr, FileType, INodeNo};

use crate::attributes::Snapshot;
use crate::errno::Result;
use crate::nodes::Node;
use crate::volume::Volume;

const DIRECTORY_TTL: Duration = Duration::from_secs(1);
/// One tick of the slowest kernel timer.
const LOOKUP_ATTRIBUTE_TTL: Duration = Duration::from_millis(10);

/// How long the kernel caches each part of a lookup's reply.
pub(crate) struct Ttls {
    pub(crate) name: Duration,
    pub(crate) attributes: Duration,
}

/// Pairs attributes that come without a lookup with their TTL.
pub(crate) fn add_attribute_ttl(file_attr: FileAttr) -> (FileAttr, Duration) {
    (file_attr, if file_attr.kind == FileType::Directory { DIRECTORY_TTL } else { Duration::ZERO })
}

impl Node {
    /// Records that a lookup in this directory, which began at `start_time`, found its latest version.
    pub(crate) fn record_validation(&self, start_time: Instant) {
        self.state.lock().validation_time = Some(start_time);
    }

    /// Returns a directory's attributes and their remaining TTL, if a recent lookup validated them.
    ///
    /// The kernel drops them at each change in the directory, which this client already knows.
    fn find_recent_snapshot(&self) -> Option<(Snapshot, Duration)> {
        let ttl = DIRECTORY_TTL.checked_sub(self.state.lock().validation_time?.elapsed())?;
        Some((self.file.get_newest_view()?.get_status().into(), ttl))
    }
}

impl Volume {
    /// Serves `getattr`. Returns the attributes and their TTL.
    pub(crate) async fn get_cacheable_attributes(
        &self,
        number: INodeNo,
    ) -> Result<(FileAttr, Duration)> {
        let node = self.get_node(number)?;
        if let Some((snapshot, ttl)) = node.find_recent_snapshot() {
            return Ok((self.build_file_attr(&node, snapshot), ttl));
        }
        self.get_attributes(number).await.map(add_attribute_ttl)
    }

    pub(crate) fn choose_lookup_ttls(&self, file_attr: &FileAttr) -> Ttls {
        if file_attr.kind == FileType::Directory {
            return Ttls { name: DIRECTORY_TTL, attributes: DIRECTORY_TTL };
        }
        let is_closed =
            self.get_node(file_attr.ino).is_ok_and(|node| node.state.lock().open_count == 0);
        let attributes = if is_closed { LOOKUP_ATTRIBUTE_TTL } else { Duration::ZERO };
        Ttls { name: Duration::ZERO, attributes }
    }

    /// Drops the cached attributes of `node`, whose `open_count` must already be above 0. The kernel
    /// then also ignores the attributes of each lookup that is in flight.
    pub(crate) fn invalidate_attributes(&self, node: &Node) -> Result<()> {
        // A negative offset leaves the page cache alone, so the call does not block.
        let result = self.notifier.wait().inval_inode(node.number, -1, 0);
        Ok(result.map_err(fuser::Errno::from)?)
    }
}
