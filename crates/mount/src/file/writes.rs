//! Writes through a descriptor.

use std::pin::pin;

use bytes::Bytes;
use fuser::{Errno, FallocateFlags, FileHandle, OpenFlags, WriteFlags};
use rustix::fs::OFlags;

use crate::errno::Result;
use crate::kernel::ThreadId;
use crate::open_file::{OpenFile, has_flag};
use crate::session::{Change, WriteRequest};
use crate::volume::Volume;
use crate::write::changes::check_file_size;

impl Volume {
    /// Writes `data` at `offset`.
    pub async fn write_file(
        &self,
        handle: FileHandle,
        offset: u64,
        data: Bytes,
        (flags, write_flags): (OpenFlags, WriteFlags),
        caller: ThreadId,
    ) -> Result<()> {
        let open_file = self.open_files.get_handle(handle)?;
        let session = &open_file.session;
        if write_flags.contains(WriteFlags::FUSE_WRITE_CACHE) {
            let result = Box::pin(session.write_pages((handle, caller), offset, data)).await;
            if result.is_err() {
                session.wait_for_unsaved_data().await;
            }
            // Any thread's call can start a write-back, also a read that has further requests.
            session.add_write_barrier(ThreadId::UNMAPPED);
            return result;
        }
        open_file.node.state.lock().kernel_size.finish_open(handle);
        let end_offset = offset.saturating_add(data.len() as u64);
        let write =
            pin!(Self::write_directly(&open_file, offset, data, (flags, write_flags), caller));
        let result = open_file.node.track_extension(end_offset, write).await;
        session.set_write_failure(handle, result.is_err());
        result
    }

    /// Fails if Linux cannot have chosen `offset` for an append through `handle`. A write with `RWF_NOAPPEND` has
    /// its descriptor's flags too, so nothing else shows that it must not be appended.
    pub(crate) fn check_append_offset(&self, handle: FileHandle, offset: u64) -> Result<()> {
        let node = &self.open_files.get_handle(handle)?.node;
        if node.state.lock().kernel_size.is_append_offset(offset) {
            return Ok(());
        }
        let path = &node.get_location().path;
        tracing::warn!("cannot write {path} at offset {offset} through an O_APPEND descriptor");
        Err(Errno::EOPNOTSUPP.into())
    }

    /// Serves one request of a `write` call.
    async fn write_directly(
        open_file: &OpenFile,
        offset: u64,
        data: Bytes,
        (flags, write_flags): (OpenFlags, WriteFlags),
        caller: ThreadId,
    ) -> Result<()> {
        let OpenFile { handle, ref node, ref session, ref base, .. } = *open_file;
        let (is_append, is_synchronous) =
            (has_flag(flags, OFlags::APPEND), has_flag(flags, OFlags::SYNC));
        if !is_append {
            open_file.check_edit().await?;
        }
        let end = offset.saturating_add(data.len() as u64);
        // The fetch overlaps the lease's acquisition, or the commit before that of a synchronous write.
        if !is_append && (is_synchronous || !session.inspect_state(|state| state.has_lease())) {
            node.file.prefetch_partial_segments(offset..end);
        }
        let request = WriteRequest {
            offset,
            data,
            is_append,
            is_synchronous,
            drops_privileges: write_flags.contains(WriteFlags::FUSE_WRITE_KILL_SUIDGID),
        };
        let kind = base.classify_write(offset, end, session.get_size()).filter(|_| !is_append);
        open_file.begin_save(caller, offset..end, kind).await?;
        if caller == ThreadId::UNMAPPED {
            open_file.check_unmapped_caller(None).await?;
        }
        let result = session.write_data((handle, caller), request).await;
        // A synchronous write or an append may stay buffered after `EBUSY`.
        let is_refused = result.is_err_and(|failure| {
            failure.0 == Errno::ESTALE
                || (failure.0 == Errno::EBUSY && !(is_append || is_synchronous))
        });
        if !is_refused {
            session.add_write_barrier(caller);
        }
        session.invalidate_overwrites().await;
        if result.is_ok() {
            if is_append {
                session.check_appended_size(node, offset..end).await;
            }
            session.refresh_pages(node.number).await;
            session.refresh_writer_pages(handle, caller).await;
        }
        result
    }

    /// Extends the file or zeroes a range. The grid reserves no space.
    pub async fn allocate_range(
        &self,
        handle: FileHandle,
        offset: u64,
        length: u64,
        mode: FallocateFlags,
        caller: ThreadId,
    ) -> Result<()> {
        let (open_file, end) = (self.open_files.get_handle(handle)?, offset.saturating_add(length));
        if !FallocateFlags::all().contains(mode) {
            return Err(Errno::EOPNOTSUPP.into());
        }
        open_file.check_edit().await?;
        let keeps_size = mode.contains(FallocateFlags::FALLOC_FL_KEEP_SIZE);
        let min_size = if keeps_size { 0 } else { check_file_size(end)? };
        let zeroing = FallocateFlags::FALLOC_FL_PUNCH_HOLE | FallocateFlags::FALLOC_FL_ZERO_RANGE;
        let zeros = if mode.intersects(zeroing) { offset..end } else { 0..0 };
        let (base, size) = (&open_file.base, open_file.session.get_size());
        let kind = match zeros.is_empty() {
            true => {
                base.classify_resize(size, size.max(min_size), false).filter(|_| min_size > size)
            }
            false => base.classify_write(offset, end, size),
        };
        open_file.begin_save(caller, zeros.clone(), kind).await?;
        let change = pin!(open_file.apply_change(caller, Change::Allocate { min_size, zeros }));
        let result = open_file.node.track_extension(min_size, change).await;
        open_file.session.invalidate_overwrites().await;
        result
    }
}
