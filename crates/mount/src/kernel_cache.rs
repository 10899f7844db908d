//! What the kernel may cache, and for how long.
//!
//! No name is cached, so a call looks up every component of its path. The mount could not validate
//! a cached directory later, because `chdir` and an `O_PATH` open send no further request.
//!
//! Attributes are not cached either, but the kernel keeps one size for each inode, which
//! `SEEK_END`, `sendfile` and mappings use. It takes that size from a reply only if nothing has
//! updated or invalidated the attributes since the request was sent. So an invalidation discards
//! the replies in flight to other threads, and can leave the old size in place.

use std::time::Duration;

use fuser::{Errno, FileAttr, FileType};
use tokio::time::Instant;

use crate::errno::Result;
use crate::kernel::ThreadId;
use crate::nodes::Node;
use crate::volume::Volume;

/// How long a lookup's result answers the `getattr` that follows it in `stat` and `open`.
const LOOKUP_REUSE_TIMEOUT: Duration = Duration::from_millis(10);
/// No result is reused for this long after an invalidation, so that two invalidations do not discard
/// both replies of one `open`.
const MIN_INVALIDATION_INTERVAL: Duration = Duration::from_secs(1);

/// How long the kernel caches each part of a lookup's reply.
#[derive(Clone, Copy, Debug)]
pub struct Ttls {
    /// How long the name resolves to the inode without another lookup.
    pub name: Duration,
    /// How long `stat` needs no request.
    pub attributes: Duration,
}

/// The result of the finished lookup of a node that started last. It is therefore fresh enough for
/// the caller of each finished lookup.
#[derive(Clone, Copy)]
pub(crate) struct RecentLookup {
    sequence_number: u64,
    reply_time: Instant,
    file_attr: FileAttr,
    /// The size in the last reused result, until the size changes.
    reused_size: Option<u64>,
    invalidation_time: Option<Instant>,
}

/// The result of a lookup of a directory, which answers one `getattr` of the same thread: the
/// permission check of its path walk. Any other `getattr` may be a `stat` of `.`, which has no lookup.
pub(crate) struct DirectoryLookup {
    caller: ThreadId,
    reply_time: Instant,
    file_attr: FileAttr,
}

/// Pairs the attributes of an entry with their TTLs.
pub(crate) fn add_entry_ttls(file_attr: FileAttr) -> (FileAttr, Ttls) {
    (file_attr, Ttls { name: Duration::ZERO, attributes: Duration::ZERO })
}

impl Node {
    /// Consumes the attributes from a lookup of this directory that `caller` has just finished.
    pub(crate) fn take_directory_lookup(&self, caller: ThreadId) -> Option<FileAttr> {
        let lookups = &mut self.state.lock().directory_lookups;
        let lookup =
            lookups.swap_remove(lookups.iter().position(|lookup| lookup.caller == caller)?);
        (lookup.reply_time.elapsed() < LOOKUP_REUSE_TIMEOUT)
            .then_some(FileAttr { ino: self.stat_number, ..lookup.file_attr })
    }

    /// Records that the kernel raises its size to `size` without a reply that has attributes.
    pub(crate) fn record_extension(&self, size: u64) {
        let mut state = self.state.lock();
        state.extended_size = state.extended_size.max(size);
    }

    /// Returns the attributes of a lookup that has just finished, unless the file is open: `fstat`
    /// has no lookup of its own.
    pub(crate) fn find_recent_attributes(&self) -> Option<FileAttr> {
        let state = &mut *self.state.lock();
        let lookup = state.recent_lookup.as_mut().filter(|lookup| {
            state.open_count == 0
                && lookup.reply_time.elapsed() < LOOKUP_REUSE_TIMEOUT
                && lookup
                    .invalidation_time
                    .is_none_or(|time| time.elapsed() > MIN_INVALIDATION_INTERVAL)
        })?;
        lookup.reused_size = Some(lookup.file_attr.size);
        Some(FileAttr { ino: self.stat_number, ..lookup.file_attr })
    }
}

impl Volume {
    /// Gives the kernel the `size` to which another client has grown `node`, for `SEEK_END`. An older
    /// reply to another thread could displace the reply that has it. `node` has no cached pages.
    pub(crate) async fn raise_kernel_size(&self, node: &Node, size: u64) -> Result<()> {
        // The notification displaces that reply too, so the kernel's size must not be larger.
        let has_grown = {
            let state = node.state.lock();
            state.extended_size < size
                && state.recent_sizes.iter().max() == Some(&size)
                && state.recent_sizes.iter().any(|old_size| *old_size < size)
        };
        if has_grown && let Some(last_byte) = node.file.read(size - 1, 1).await?.data.first() {
            self.kernel.extend_size(node.number, size, *last_byte).await.map_err(Errno::from)?;
            node.record_extension(size);
            self.kernel.invalidate_pages(node.number).await.map_err(Errno::from)?;
        }
        Ok(())
    }

    /// Discards the replies in flight that may exceed `size`, which a lock now protects.
    pub(crate) fn discard_larger_sizes(&self, node: &Node, size: u64) -> Result<()> {
        if node.state.lock().recent_sizes.iter().any(|old_size| *old_size > size) {
            self.kernel.invalidate_attributes(node.number).map_err(Errno::from)?;
        }
        Ok(())
    }

    /// Records `file_attr`, the result of a lookup by `caller`, if it describes a directory.
    pub(crate) fn record_directory_lookup(&self, file_attr: FileAttr, caller: ThreadId) {
        // All threads outside the mount's PID namespace have the ID 0.
        if file_attr.kind == FileType::Directory
            && caller.0 != 0
            && let Ok(node) = self.get_node(file_attr.ino)
        {
            let lookups = &mut node.state.lock().directory_lookups;
            lookups.retain(|lookup| {
                lookup.caller != caller && lookup.reply_time.elapsed() < LOOKUP_REUSE_TIMEOUT
            });
            lookups.push(DirectoryLookup { caller, reply_time: Instant::now(), file_attr });
        }
    }

    /// Records the result of a lookup of `node`. `sequence_number` orders lookups by their start.
    pub(crate) fn record_lookup(
        &self,
        node: &Node,
        sequence_number: u64,
        file_attr: FileAttr,
    ) -> Result<()> {
        let mut state = node.state.lock();
        if file_attr.kind == FileType::Directory
            || state.recent_lookup.is_some_and(|other| other.sequence_number > sequence_number)
        {
            return Ok(());
        }
        let reply_time = Instant::now();
        let (reused_size, invalidation_time) = state
            .recent_lookup
            .map_or((None, None), |old| (old.reused_size, old.invalidation_time));
        let lookup = state.recent_lookup.insert(RecentLookup {
            sequence_number,
            reply_time,
            file_attr,
            reused_size,
            invalidation_time,
        });
        // A reused result with the old size may still be in flight to a descheduled thread.
        if lookup.reused_size.take_if(|size| *size != file_attr.size).is_some()
            && !(self.write_back.find_session(node.get_file_id()))
                .is_some_and(|session| session.has_pages(node.number))
        {
            lookup.invalidation_time = Some(reply_time);
            self.kernel.invalidate_attributes(node.number).map_err(Errno::from)?;
        }
        Ok(())
    }
}
