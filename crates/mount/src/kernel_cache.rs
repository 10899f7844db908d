//! What the kernel may cache, and for how long.
//!
//! A file's name is never cached, so every call with a path starts with a lookup, which returns the
//! latest attributes. They stay valid just long enough for the rest of that call. While the file is
//! open they are not cached at all, because `fstat` has no lookup.

use std::time::Duration;

use fuser::{FileAttr, FileType};
use tokio::time::Instant;

use crate::errno::Result;
use crate::kernel::ThreadId;
use crate::nodes::Node;
use crate::volume::Volume;

const DIRECTORY_TTL: Duration = Duration::from_secs(1);
/// One tick of the slowest kernel timer.
const LOOKUP_ATTRIBUTE_TTL: Duration = Duration::from_millis(10);
/// How long after a reply the calling thread is assumed to have processed it.
const MAX_REPLY_DELAY: Duration = Duration::from_secs(1);

/// How long the kernel caches each part of a lookup's reply.
#[derive(Clone, Copy, Debug)]
pub struct Ttls {
    /// How long the name resolves to the inode without another lookup.
    pub name: Duration,
    /// How long `stat` needs no request.
    pub attributes: Duration,
}

/// Pairs attributes that come without a lookup with their TTL.
pub fn add_attribute_ttl(file_attr: FileAttr) -> (FileAttr, Duration) {
    (file_attr, if file_attr.kind == FileType::Directory { DIRECTORY_TTL } else { Duration::ZERO })
}

/// Pairs the attributes of a new entry with their TTLs.
pub(crate) fn add_entry_ttls(file_attr: FileAttr) -> (FileAttr, Ttls) {
    let (file_attr, ttl) = add_attribute_ttl(file_attr);
    (file_attr, Ttls { name: ttl, attributes: ttl })
}

impl Volume {
    /// Pairs the result of a lookup with its TTLs. `thread_id` is the caller, or 0 if that is unknown.
    pub(crate) fn add_lookup_ttls(
        &self,
        file_attr: FileAttr,
        ThreadId(thread_id): ThreadId,
    ) -> Result<(FileAttr, Ttls)> {
        if file_attr.kind == FileType::Directory {
            return Ok(add_entry_ttls(file_attr));
        }
        let (node, mut attributes) = (self.get_node(file_attr.ino)?, Duration::ZERO);
        let mut state = node.state.lock();
        match state.cached_lookup.take() {
            // Of two overlapping lookups the kernel keeps the first reply, which may be older than
            // the second call. The lookups of one thread cannot overlap.
            Some((other_id, time)) if other_id != thread_id && time.elapsed() < MAX_REPLY_DELAY => {
                self.invalidate_attributes(&node)?;
            }
            _ if state.open_count == 0 && thread_id != 0 => {
                state.cached_lookup = Some((thread_id, Instant::now()));
                attributes = LOOKUP_ATTRIBUTE_TTL;
            }
            _ => {}
        }
        Ok((file_attr, Ttls { name: Duration::ZERO, attributes }))
    }

    /// Drops the cached attributes of `node`. The kernel then also ignores the attributes of each
    /// lookup that is in flight.
    pub(crate) fn invalidate_attributes(&self, node: &Node) -> Result<()> {
        Ok(self.kernel.invalidate_attributes(node.number).map_err(fuser::Errno::from)?)
    }
}
