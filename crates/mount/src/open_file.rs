//! Opens regular files, and reads and writes through their descriptors.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use fuser::{
    Errno, FallocateFlags, FileAttr, FileHandle, INodeNo, OpenAccMode, OpenFlags, Whence,
    WriteFlags,
};
use rustix::fs::OFlags;
use truckee_client::PinnedReader;
use truckee_directory::{FileHold, FileKind};

use crate::attributes::{check_file_size, drop_privileges};
use crate::base_versions::BaseTracker;
use crate::errno::Result;
use crate::kernel::ThreadId;
use crate::namespace::Creation;
use crate::nodes::Node;
use crate::prefetch::{Prefetcher, Source};
use crate::session::WriteSession;
use crate::volume::Volume;

pub(crate) struct OpenFile {
    node: Arc<Node>,
    reader: Prefetcher,
    /// It is `None` unless the file is open for writing.
    pub(crate) session: Option<Arc<WriteSession>>,
    pub(crate) base: BaseTracker,
    _hold: FileHold,
}

impl OpenFile {
    fn get_session(&self) -> Result<&Arc<WriteSession>> {
        Ok(self.session.as_ref().ok_or(Errno::EBADF)?)
    }
}

impl Drop for OpenFile {
    fn drop(&mut self) {
        self.node.state.lock().open_count -= 1;
        if let Some(session) = &self.session {
            session.writer_count.fetch_sub(1, Ordering::Relaxed);
        }
    }
}

/// `O_SYNC` includes the bit of `O_DSYNC`, so any common bit counts.
fn has_flag(flags: OpenFlags, flag: OFlags) -> bool {
    flags.0 as u32 & flag.bits() != 0
}

impl Volume {
    /// Returns the inode of each descriptor that is open for writing.
    pub(crate) fn list_written_inodes(&self) -> Vec<INodeNo> {
        let open_files = self.open_files.list_handles();
        let writers = open_files.iter().filter(|open_file| open_file.session.is_some());
        writers.map(|open_file| open_file.node.number).collect()
    }

    fn register_open_file(
        &self,
        node: Arc<Node>,
        base: BaseTracker,
        pin: Option<Arc<PinnedReader>>,
        session: Option<Arc<WriteSession>>,
    ) -> Result<FileHandle> {
        let file_id = node.get_file_id();
        if let Some(session) = &session {
            session.writer_count.fetch_add(1, Ordering::Relaxed);
        }
        let source = pin.map_or_else(|| Source::Latest(node.file.clone()), Source::Pinned);
        let reader = Prefetcher::new(source, self.prefetch_budget.clone());
        let hold = self.directories.hold_file(file_id);
        node.state.lock().open_count += 1;
        let open_file = OpenFile { node, reader, session, base, _hold: hold };
        self.publish_size(&open_file.node)?;
        Ok(self.open_files.insert_handle(open_file))
    }

    /// Returns the pin of `node`, whose lookup has just found it current, or else a new one.
    async fn join_pin(&self, node: &Node) -> Result<Arc<PinnedReader>> {
        let _open_guard = node.open_lock.lock().await;
        if let Some(pin) = node.get_pin() {
            return Ok(pin);
        }
        self.flush_file(node.get_file_id()).await?;
        let pin = Arc::new(node.file.pin_latest().await?);
        let session = self.write_back.find_session(node.get_file_id());
        if !session.is_some_and(|session| session.has_writers()) {
            node.state.lock().pin = Arc::downgrade(&pin);
        }
        Ok(pin)
    }

    /// Opens the regular file `number`.
    pub async fn open_file(
        &self,
        number: INodeNo,
        flags: OpenFlags,
        caller: ThreadId,
    ) -> Result<FileHandle> {
        let (node, truncates) = (self.get_node(number)?, has_flag(flags, OFlags::TRUNC));
        let base = self.track_base(&node, flags, caller).await;
        if flags.acc_mode() != OpenAccMode::O_RDONLY || truncates {
            let session = self.join_session(&node).await?;
            if node.get_pin().is_some() {
                // On ESTALE the kernel repeats the lookup, which gives the writer its own inode.
                self.nodes.lock().detach_node(&node);
                return Err(Errno::ESTALE.into());
            }
            if truncates {
                base.check_rewrite(session.get_base_content_id())?;
                let result = session.apply_change(0, |changes, attributes| {
                    changes.set_size(0);
                    attributes.touch_times();
                    Ok(())
                });
                result.await?;
            }
            self.register_open_file(node, base, None, Some(session))
        } else if self.options.pins_open_files {
            let pin = self.join_pin(&node).await?;
            self.register_open_file(node, base, Some(pin), None)
        } else {
            self.register_open_file(node, base, None, None)
        }
    }

    /// Creates a regular file and opens it.
    pub async fn create_open_file(
        &self,
        creation: &Creation,
        flags: OpenFlags,
    ) -> Result<(FileAttr, FileHandle)> {
        let (node, file_attr, status) =
            match self.create_file(creation, FileKind::File, Bytes::new()).await {
                // Another client has just created it. On ESTALE the kernel repeats the lookup, and
                // opens that file with the usual permission check.
                Err(failure) if failure.0 == Errno::EEXIST && !has_flag(flags, OFlags::EXCL) => {
                    return Err(Errno::ESTALE.into());
                }
                result => result?,
            };
        let base = self.track_base(&node, flags, creation.caller).await;
        let path = node.get_location().path;
        let session = (flags.acc_mode() != OpenAccMode::O_RDONLY)
            .then(|| WriteSession::start(&self.write_back, &node.file, &status, path));
        let pin = match session.is_none() && self.options.pins_open_files {
            true => Some(self.join_pin(&node).await?),
            false => None,
        };
        Ok((file_attr, self.register_open_file(node, base, pin, session)?))
    }

    /// Reads up to `length` bytes at `offset`.
    pub async fn read_file(&self, handle: FileHandle, offset: u64, length: u32) -> Result<Bytes> {
        let open_file = self.open_files.get_handle(handle)?;
        let data =
            self.read_range(&open_file, offset..offset.saturating_add(length.into())).await?;
        let contents = match open_file.reader.get_source() {
            Source::Pinned(pin) => Some(pin.get_status().content_id),
            Source::Latest(_) => {
                open_file.node.get_newest_contents().map(|(_, content_id)| content_id)
            }
        };
        contents.inspect(|content_id| open_file.base.record_read(offset, *content_id));
        Ok(data)
    }

    async fn read_range(&self, open_file: &OpenFile, bytes: std::ops::Range<u64>) -> Result<Bytes> {
        let reader = &open_file.reader;
        if let Some(session) = open_file.session.as_ref().filter(|_| self.options.pins_open_files) {
            return Ok(session.read_range(reader, bytes).await?.ok_or(Errno::ESTALE)?);
        }
        if let Some(session) = self.write_back.find_session(open_file.node.get_file_id())
            && !reader.is_pinned()
            && session.has_visible_changes()
            && let Some(data) = session.read_range(reader, bytes.clone()).await?
        {
            return Ok(data);
        }
        Ok(reader.read_range(bytes).await?.data)
    }

    /// Writes `data` at `offset`.
    pub async fn write_file(
        &self,
        handle: FileHandle,
        offset: u64,
        data: Bytes,
        (flags, write_flags): (OpenFlags, WriteFlags),
    ) -> Result<()> {
        let open_file = self.open_files.get_handle(handle)?;
        let session = open_file.get_session()?;
        let is_from_mapping = write_flags.contains(WriteFlags::FUSE_WRITE_CACHE);
        let result = session.apply_change(data.len(), |changes, attributes| {
            // The kernel's offset for an append comes from a size that may be older than the open.
            let appends = has_flag(flags, OFlags::APPEND) && !is_from_mapping;
            let offset = if appends { changes.get_size() } else { offset };
            check_file_size(offset.saturating_add(data.len() as u64))?;
            changes.write_bytes(offset, data);
            attributes.touch_times();
            if write_flags.contains(WriteFlags::FUSE_WRITE_KILL_SUIDGID) {
                drop_privileges(attributes);
            }
            Ok(())
        });
        result.await?;
        if has_flag(flags, OFlags::SYNC) {
            session.flush_changes().await?;
        }
        Ok(())
    }

    /// Extends the file or zeroes a range. The grid reserves no space.
    pub async fn allocate_range(
        &self,
        handle: FileHandle,
        offset: u64,
        length: u64,
        mode: FallocateFlags,
    ) -> Result<()> {
        let (open_file, end) = (self.open_files.get_handle(handle)?, offset.saturating_add(length));
        if !FallocateFlags::all().contains(mode) {
            return Err(Errno::EOPNOTSUPP.into());
        }
        let zeroing = FallocateFlags::FALLOC_FL_PUNCH_HOLE | FallocateFlags::FALLOC_FL_ZERO_RANGE;
        let result = open_file.get_session()?.apply_change(0, |changes, attributes| {
            if !mode.contains(FallocateFlags::FALLOC_FL_KEEP_SIZE) && end > changes.get_size() {
                changes.set_size(check_file_size(end)?);
            }
            if mode.intersects(zeroing) {
                changes.zero_range(offset..end);
            }
            attributes.touch_times();
            Ok(())
        });
        result.await
    }

    /// Returns the first offset from `offset` on that is data, or that is in a hole.
    pub async fn seek_extent(
        &self,
        handle: FileHandle,
        offset: u64,
        whence: Whence,
    ) -> Result<u64> {
        let open_file = self.open_files.get_handle(handle)?;
        let pin = match open_file.reader.get_source() {
            Source::Pinned(pin) => pin.clone(),
            Source::Latest(file) => {
                self.flush_file(open_file.node.get_file_id()).await?;
                Arc::new(file.pin_latest().await?)
            }
        };
        if offset >= pin.get_status().size {
            return Err(Errno::ENXIO.into());
        }
        // Finding the end of a data range walks its whole tree, so the first segment is tried alone.
        let starts_in_data = !pin.list_data_ranges(offset, 1, 1).await?.is_empty();
        if starts_in_data == (whence == Whence::Data) {
            return Ok(offset);
        }
        let range = pin.list_data_ranges(offset, u64::MAX, 1).await?.pop().ok_or(Errno::ENXIO)?;
        Ok(if starts_in_data { range.end } else { range.start })
    }

    /// Serves `close`, which commits only through a descriptor that can write.
    pub async fn flush_handle(&self, handle: FileHandle) -> Result<()> {
        match &self.open_files.get_handle(handle)?.session {
            Some(session) => session.flush_changes().await,
            None => Ok(()),
        }
    }

    /// Ends `handle`. Writes from a mapping may follow the last `flush_handle`. The background task
    /// commits them.
    pub async fn release_file(&self, handle: FileHandle) {
        self.open_files.remove_handle(handle);
    }

    /// Serves `fsync`, which covers the writes through every descriptor of the file.
    pub async fn sync_file(&self, handle: FileHandle) -> Result<()> {
        let open_file = self.open_files.get_handle(handle)?;
        match &open_file.session {
            Some(session) if session.is_current() => session.flush_changes().await,
            _ => {
                self.flush_handle(handle).await?;
                self.flush_file(open_file.node.get_file_id()).await
            }
        }
    }
}
