//! Reads and seeks through a descriptor.

use std::sync::Arc;

use bytes::Bytes;
use fuser::{Errno, FileHandle, Whence};
use truckee_client::ReadSource;

use crate::errno::Result;
use crate::inode::Node;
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
        if let Ok(reader) = self.version_readers.get_handle(handle) {
            return reader.read_bytes(offset, length).await;
        }
        let open_file = self.open_files.get_handle(handle)?;
        let OpenFile { session, reader, base, .. } = &*open_file;
        let bytes = offset..offset.saturating_add(length.into());
        open_file.check_pin()?;
        if !reader.is_pinned() {
            self.wait_for_marked_rewrite(&open_file.node, caller).await?;
        }
        session.inspect_state(|state| state.check_reader(handle, false))?;
        let drop_flag = open_file.find_rewrite_drop_flag();
        let (view, data) = match reader.is_pinned() {
            true => reader.read_range(bytes.clone()).await?,
            false => open_file.read_in_pass(caller, bytes.clone()).await?,
        };
        if !(reader.is_pinned() || open_file.node.file.uses_read_leases()) {
            self.read_lease_hint.record_read(data.len());
        }
        let needs_base = self.options.pins_open_files && open_file.can_write;
        session.inspect_state(|state| state.check_reader(handle, needs_base))?;
        open_file.check_read_offset(offset)?;
        let contents = Contents::new(open_file.node.get_file_id(), view.get_status());
        base.record_read(offset, data.len(), contents, session.get_size());
        let drop_flag = drop_flag.or_else(|| open_file.find_rewrite_drop_flag());
        base.record_rewrite_read(offset, drop_flag.filter(|_| !reader.is_pinned()));
        if !reader.is_pinned() && data.len() == length as usize {
            let size = session.get_visible_size(&view);
            if bytes.end < size {
                session.raise_size_for_read(handle, &open_file.node, size).await;
            }
        }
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
        if let Ok(reader) = self.version_readers.get_handle(handle) {
            return reader.read_bytes(offset, length).await;
        }
        let open_file = self.open_files.get_handle(handle)?;
        let reader = open_file.page_reader.as_ref().unwrap_or(&open_file.reader);
        if let ReadSource::Pinned(pin) = reader.get_source() {
            let contents = Contents::new(open_file.node.get_file_id(), pin.get_status());
            open_file.node.state.lock().has_pinned_pages = true;
            for reader in self.list_other_readers(&open_file).iter().chain([&open_file]) {
                reader.base.record_cached_file(contents);
            }
            let data = self.read_file(handle, offset, length, caller).await?;
            let bytes = offset..offset + data.len() as u64;
            return open_file
                .session
                .wait_for_truncations(&open_file.node, bytes)
                .await
                .map(|()| data);
        }
        let bytes = offset..offset.saturating_add(length.into());
        let (OpenFile { session, node, .. }, drop_flag) =
            (&*open_file, open_file.find_rewrite_drop_flag());
        let (contents, data) = session.read_pages((handle, caller), reader, bytes).await?;
        // A page read at offset 0 is no reload: a readahead or a store may have caused it.
        open_file.check_read_offset(offset.max(1))?;
        open_file.join_pass(contents, Some(caller))?;
        let other_readers = self.list_other_readers(&open_file);
        other_readers.iter().try_for_each(|other| other.join_pass(contents, None))?;
        if session.inspect_state(|state| state.has_dropped_pages(node.number) && !state.has_locks())
        {
            other_readers.iter().try_for_each(|other| other.check_read_offset(offset.max(1)))?;
        }
        let drop_flag = drop_flag.or_else(|| open_file.find_rewrite_drop_flag());
        session.set_page_drop_flag(node.number, drop_flag.clone());
        session.verify_page_size(node, length).await?;
        open_file.check_copied_pages()?;
        session.wait_for_truncations(node, offset..offset + data.len() as u64).await?;
        if data.len() < length as usize {
            node.state.lock().kernel_size.record_short_read(offset + data.len() as u64);
        }
        open_file.base.record_read(offset, data.len(), contents, open_file.session.get_size());
        open_file.base.record_rewrite_read(offset.max(1), drop_flag.clone());
        for other in other_readers {
            other.base.record_cached_pages(contents);
            if drop_flag.is_some() && !other.base.has_read_dropped_rewrite() {
                other.base.record_rewrite_read(offset.max(1), drop_flag.clone());
            }
        }
        Ok(data)
    }

    /// Returns the descriptors of `node` that were opened before another client's last change.
    fn list_outdated_files(&self, node: &Node) -> Vec<Arc<OpenFile>> {
        let session = self.write_back.find_session(node.get_file_id());
        let handles = session
            .map_or(Vec::new(), |it| it.inspect_state(|state| state.list_outdated_handles()));
        let open_files = handles.into_iter().flat_map(|handle| self.open_files.get_handle(handle));
        open_files.filter(|it| it.node.number == node.number).collect()
    }

    /// Returns the size of the largest rewritten version in which a pass through `node` is to finish.
    pub(crate) fn find_pass_size(&self, node: &Node) -> Option<u64> {
        self.list_outdated_files(node).iter().filter_map(|it| it.find_superseded_size()).max()
    }

    /// Returns whether a pass through `node` that has only made seeks has a rewritten version.
    pub(crate) fn has_superseded_listing(&self, node: &Node) -> bool {
        self.list_outdated_files(node).iter().any(|it| it.has_superseded_listing())
    }

    /// Makes the kernel ignore a reply with `size`, if that would end an asynchronous pass through `node`.
    /// It follows the record of `size`, so a pass that starts later raises the size itself.
    pub(crate) fn protect_pass_size(&self, node: &Node, size: u64) -> Result<()> {
        if self.find_pass_size(node) > Some(size) {
            node.discard_size_reply(&*self.kernel, size)?;
        }
        Ok(())
    }

    /// Returns the descriptors that may see the pages which `reader` fetches, with no request of their own.
    fn list_other_readers(&self, reader: &OpenFile) -> Vec<Arc<OpenFile>> {
        let modes = self.list_access_modes(&reader.node).into_iter();
        let others = modes.filter(|(handle, can_read, _)| *can_read && *handle != reader.handle);
        others.flat_map(|(handle, ..)| self.open_files.get_handle(handle)).collect()
    }

    /// Returns the first offset from `offset` on that is data, or that is in a hole.
    pub async fn seek_extent(
        &self,
        handle: FileHandle,
        offset: u64,
        whence: Whence,
    ) -> Result<u64> {
        if let Ok(reader) = self.version_readers.get_handle(handle) {
            return reader.seek_extent(offset, whence).await;
        }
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
            let result = open_file.seek_in_pass(offset, is_data).await?;
            let latest_size = session.get_size();
            let size = open_file.find_superseded_size().unwrap_or(latest_size);
            session.raise_size_for_read(handle, &open_file.node, size).await;
            return Ok(result.ok_or(Errno::ENXIO)?);
        }
        Ok(extents.find_offset(offset, is_data).await?.ok_or(Errno::ENXIO)?)
    }
}
