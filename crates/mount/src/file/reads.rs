//! Reads and seeks through a descriptor.

use bytes::Bytes;
use fuser::{Errno, FileHandle, Whence};
use truckee_client::ReadSource;

use crate::errno::Result;
use crate::inode::contents::Contents;
use crate::kernel::ThreadId;
use crate::open_file::OpenFile;
use crate::session::FlushScope;
use crate::volume::Volume;

impl Volume {
    /// Reads up to `length` bytes at `offset`, for a `read` call.
    pub async fn read_file(
        &self,
        handle: FileHandle,
        offset: u64,
        length: u32,
        caller: ThreadId,
    ) -> Result<Bytes> {
        let open_file = self.open_files.get_handle(handle)?;
        let OpenFile { session, reader, base, .. } = &*open_file;
        let bytes = offset..offset.saturating_add(length.into());
        session.inspect_state(|state| state.check_reader(handle, false))?;
        let drop_flag = open_file.find_rewrite_drop_flag();
        let (view, data) = match reader.is_pinned() {
            true => reader.read_range(bytes.clone()).await?,
            false => open_file.read_in_pass(caller, bytes.clone()).await?,
        };
        let needs_base = self.options.pins_open_files && open_file.can_write;
        session.inspect_state(|state| state.check_reader(handle, needs_base))?;
        open_file.check_read_offset(offset)?;
        let contents = Contents::new(open_file.node.get_file_id(), view.get_status());
        base.record_read(offset, data.len(), contents, session.get_size());
        let drop_flag = drop_flag.or_else(|| open_file.find_rewrite_drop_flag());
        base.record_rewrite_read(offset, drop_flag.filter(|_| !reader.is_pinned()));
        if open_file.can_write {
            session.record_read(handle, bytes, view);
        }
        Ok(data)
    }

    /// Reads up to `length` bytes at `offset`, for the kernel's page cache.
    pub async fn read_pages(
        &self,
        handle: FileHandle,
        offset: u64,
        length: u32,
        caller: ThreadId,
    ) -> Result<Bytes> {
        let open_file = self.open_files.get_handle(handle)?;
        let reader = open_file.page_reader.as_ref().unwrap_or(&open_file.reader);
        if let ReadSource::Pinned(pin) = reader.get_source() {
            self.share_page_base(
                &open_file,
                Contents::new(open_file.node.get_file_id(), pin.get_status()),
            );
            return self.read_file(handle, offset, length, caller).await;
        }
        let bytes = offset..offset.saturating_add(length.into());
        let sizes = open_file.node.state.lock().recent_sizes.clone();
        let min_size = sizes.iter().copied().min().unwrap_or(0);
        let is_first_readahead =
            open_file.session.is_first_page_read(open_file.node.number, caller)
                && (offset == 0 || u64::from(length) > procfs::page_size());
        let drop_flag = open_file.find_rewrite_drop_flag();
        let (contents, data) =
            open_file.session.read_pages((handle, caller), reader, bytes, min_size).await?;
        // A readahead from offset 0 is no reload.
        open_file.check_read_offset(offset.max(1))?;
        // The kernel may have a larger size, and ignore this short read because of a reply to another
        // thread. It repeats a failed readahead silently, and such replies then wait.
        if is_first_readahead
            && data.len() < length as usize
            && sizes.iter().any(|size| *size > offset + data.len() as u64)
        {
            return Err(Errno::EAGAIN.into());
        }
        if data.is_empty() {
            // This reply lowers the size to `offset`, which voids the short read before it. A failed
            // readahead changes no size, whichever reply arrives first.
            let size = open_file
                .session
                .inspect_state(|state| state.get_page_cache_size(open_file.node.number));
            if u64::from(length) > procfs::page_size() && size.is_some_and(|size| size < offset) {
                return Err(Errno::EAGAIN.into());
            }
            open_file.session.wait_for_short_reads().await;
        }
        open_file.base.record_read(offset, data.len(), contents, open_file.session.get_size());
        let drop_flag = drop_flag.or_else(|| open_file.find_rewrite_drop_flag());
        open_file.base.record_rewrite_read(offset, drop_flag);
        open_file.base.record_mapping();
        self.share_page_base(&open_file, contents);
        Ok(data)
    }

    /// Records that each other reader of the inode may see the pages of `contents` that `reader` has
    /// fetched, with no request of its own.
    fn share_page_base(&self, reader: &OpenFile, contents: Contents) {
        for (handle, can_read, _) in self.list_access_modes(&reader.node) {
            if can_read
                && handle != reader.handle
                && let Ok(other) = self.open_files.get_handle(handle)
            {
                other.base.record_cached_pages(contents);
            }
        }
    }

    /// Returns the first offset from `offset` on that is data, or that is in a hole.
    pub async fn seek_extent(
        &self,
        handle: FileHandle,
        offset: u64,
        whence: Whence,
    ) -> Result<u64> {
        let open_file = self.open_files.get_handle(handle)?;
        let OpenFile { session, reader, extents, .. } = &*open_file;
        open_file.check_read_offset(offset)?;
        let is_data = whence == Whence::Data;
        if !reader.is_pinned() {
            session.write_back_mappings().await;
            // A flush would publish an unfinished rewrite, so all of it counts as data.
            if session.inspect_state(|state| state.has_rewrite()) {
                let size =
                    Some(session.get_size()).filter(|size| offset < *size).ok_or(Errno::ENXIO)?;
                return Ok(if is_data { offset } else { size });
            }
            session.flush_under_inode_lock(handle, FlushScope::Ready).await?;
            return Ok(open_file.seek_in_pass(offset, is_data).await?.ok_or(Errno::ENXIO)?);
        }
        Ok(extents.find_offset(offset, is_data).await?.ok_or(Errno::ENXIO)?)
    }
}
