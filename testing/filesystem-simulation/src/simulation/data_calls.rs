//! Turns large, asynchronous and cached reads and writes into the requests that Linux would send.

use std::sync::Arc;

use bytes::Bytes;
use fuser::{FileHandle, INodeNo, LockOwner, LockType, OpenFlags, Owner, Whence, WriteFlags};
use parking_lot::{Mutex, MutexGuard};
use rustix::fs::OFlags;
use truckee_mount::{Creation, Failure, LockKind, LockRequest, MAX_REQUEST_BYTES, ThreadId};

use super::kernel::Superblock;
use super::page_cache::{PageCache, READAHEAD_BYTES, adopt_size};
use super::system_calls::{convert_failure, retry_stale};
use crate::large_files::{DataCalls, Method};
use crate::workload::Result;

/// The calls of one simulated process. Its kernel forgets no inode.
pub(super) struct SimulatedDataCalls {
    pub(super) superblock: Arc<Superblock>,
    pub(super) caller: ThreadId,
}

pub(super) struct OpenFile {
    number: INodeNo,
    handle: FileHandle,
    flags: OpenFlags,
}

impl SimulatedDataCalls {
    /// Returns the reply to `request`, and logs it as `description`. The thread may be preempted before and after it.
    async fn wait_for_reply<T>(
        &self,
        description: String,
        request: impl Future<Output = std::result::Result<T, Failure>>,
    ) -> std::result::Result<T, Failure> {
        let (kernel, thread) = (&self.superblock.kernel, self.caller.0);
        kernel.preempt_thread().await;
        tracing::info!("thread {thread} sends {description}");
        let reply = Box::pin(request).await;
        let error = reply.as_ref().err().map(|failure| failure.0);
        tracing::info!(?error, "the mount answers thread {thread}");
        kernel.preempt_thread().await;
        tracing::info!("thread {thread} resumes");
        reply
    }

    async fn send_request<T>(
        &self,
        description: String,
        request: impl Future<Output = std::result::Result<T, Failure>>,
    ) -> Result<T> {
        self.wait_for_reply(description, request).await.map_err(convert_failure)
    }

    fn lock_cache(&self) -> MutexGuard<'_, PageCache> {
        self.superblock.kernel.page_cache.lock()
    }

    fn get_cached_size(&self, file: &OpenFile) -> u64 {
        self.lock_cache().inodes[&file.number].size
    }

    async fn adopt_size(&self, number: INodeNo, size: u64, attribute_version: u64) {
        let kernel = &self.superblock.kernel;
        adopt_size(&kernel.page_cache, (number, size, attribute_version), kernel.preempt_thread())
            .await;
    }

    async fn fetch_size(&self, number: INodeNo) -> std::result::Result<u64, Failure> {
        let version = self.lock_cache().attribute_version;
        let request = self.superblock.volume.get_attributes(number, None, self.caller);
        let size = self.wait_for_reply(format!("getattr of {number}"), request).await?.size;
        self.adopt_size(number, size, version).await;
        Ok(size)
    }

    async fn try_open(&self, name: &str, flags: OFlags) -> std::result::Result<OpenFile, Failure> {
        let (volume, parent, caller) = (&self.superblock.volume, INodeNo::ROOT, self.caller);
        let (is_creation, flags) = (flags.contains(OFlags::CREATE), OpenFlags(flags.bits() as i32));
        let version = self.lock_cache().attribute_version;
        if is_creation {
            let owner = Owner { uid: 1, gid: 1, supplementary_gid: None };
            let creation = Creation { parent, name: name.into(), mode: 0o644, owner, caller };
            let (attributes, handle) = volume.create_open_file(&creation, flags).await?;
            return Ok(OpenFile { number: attributes.ino, handle, flags });
        }
        let attributes = self
            .wait_for_reply(
                format!("lookup of {name}"),
                volume.look_up_entry(parent, name.as_bytes(), caller),
            )
            .await?;
        let number = attributes.ino;
        self.adopt_size(number, attributes.size, version).await;
        // This is the permission check.
        self.fetch_size(number).await?;
        let handle = self
            .wait_for_reply(format!("open of {number}"), volume.open_file(number, flags, caller))
            .await?;
        self.lock_cache().inodes.entry(number).or_default().drop_pages();
        Ok(OpenFile { number, handle, flags })
    }

    /// Returns the cached bytes from `offset` to the end of their window or of the file.
    async fn read_cached(&self, file: &OpenFile, offset: u64) -> Result<Bytes> {
        let start = offset - offset % READAHEAD_BYTES;
        let page_lock = self.lock_cache().inodes[&file.number].page_lock.clone();
        let page_guard = page_lock.read().await;
        let (cached, invalidation_count) = {
            let inode = &self.lock_cache().inodes[&file.number];
            (inode.windows.get(&start).cloned(), inode.invalidation_count)
        };
        let window = match cached {
            Some(window) => window,
            None => {
                let read_pages = || {
                    let (volume, length) = (&self.superblock.volume, READAHEAD_BYTES as u32);
                    let request = volume.read_pages(file.handle, start, length, self.caller);
                    self.send_request(format!("page read at {start}"), request)
                };
                // Linux ignores the error of a readahead, and requests the page again.
                let mut data = Vec::from(match read_pages().await {
                    Ok(data) => data,
                    Err(_) => read_pages().await?,
                });
                data.resize(READAHEAD_BYTES as usize, 0);
                Arc::new(Mutex::new(data))
            }
        };
        let end = {
            let cache = &mut *self.lock_cache();
            let inode = cache.inodes.entry(file.number).or_default();
            if inode.invalidation_count == invalidation_count {
                inode.windows.insert(start, window.clone());
            }
            inode.size.clamp(offset, start + READAHEAD_BYTES)
        };
        drop(page_guard);
        self.superblock.kernel.preempt_thread().await;
        Ok(Bytes::copy_from_slice(
            &window.lock()[(offset - start) as usize..(end - start) as usize],
        ))
    }
}

impl DataCalls for SimulatedDataCalls {
    type File = OpenFile;

    async fn open_file(&self, name: &str, flags: OFlags) -> Result<OpenFile> {
        retry_stale(|| self.try_open(name, flags)).await
    }

    async fn get_size(&self, file: &OpenFile) -> Result<u64> {
        let kernel = &self.superblock.kernel;
        kernel.preempt_thread().await;
        let result = self.fetch_size(file.number).await;
        kernel.preempt_thread().await;
        result.map_err(convert_failure)
    }

    async fn read_range(
        &self,
        file: &OpenFile,
        offset: u64,
        length: usize,
        method: Method,
    ) -> Result<Vec<u8>> {
        let mut data = Vec::new();
        while data.len() < length {
            let (offset, max_bytes) =
                (offset + data.len() as u64, MAX_REQUEST_BYTES.min(length - data.len()));
            let is_past_end = offset >= self.get_cached_size(file);
            let result = match method {
                Method::PageCache if is_past_end => break,
                Method::Asynchronous if is_past_end && data.is_empty() => break,
                Method::PageCache => self.read_cached(file, offset).await,
                _ => {
                    self.send_request(
                        format!("read at {offset}"),
                        self.superblock.volume.read_file(
                            file.handle,
                            offset,
                            max_bytes as u32,
                            self.caller,
                        ),
                    )
                    .await
                }
            };
            let part = match result {
                Err(_) if !data.is_empty() => break,
                result => result?,
            };
            data.extend(&part[..part.len().min(max_bytes)]);
            if method != Method::PageCache && part.len() < max_bytes {
                break;
            }
        }
        Ok(data)
    }

    async fn write_range(
        &self,
        file: &OpenFile,
        offset: u64,
        data: &[u8],
        _: Method,
    ) -> Result<usize> {
        let (_guard, mut byte_count) = (self.superblock.lock_inode(file.number).await, 0);
        for part in data.chunks(MAX_REQUEST_BYTES) {
            let (offset, flags) = (offset + byte_count as u64, (file.flags, WriteFlags::empty()));
            let write = self.superblock.volume.write_file(
                file.handle,
                offset,
                part.to_vec().into(),
                flags,
                self.caller,
            );
            match self.send_request(format!("write at {offset}"), write).await {
                Err(_) if byte_count > 0 => break,
                result => result?,
            }
            byte_count += part.len();
            if let Some(inode) = self.lock_cache().invalidate_attributes(file.number) {
                inode.size = inode.size.max(offset + part.len() as u64);
                inode.drop_pages();
            }
        }
        Ok(byte_count)
    }

    async fn seek_extent(&self, file: &OpenFile, offset: u64, is_data: bool) -> Result<u64> {
        let whence = if is_data { Whence::Data } else { Whence::Hole };
        self.send_request(
            format!("seek of {whence:?} at {offset}"),
            self.superblock.volume.seek_extent(file.handle, offset, whence),
        )
        .await
    }

    async fn lock_file(&self, file: &OpenFile) -> Result<()> {
        let lock = LockRequest::for_whole_file(
            LockKind::Flock,
            LockOwner(file.handle.0),
            LockType::Write,
            self.caller.0,
        );
        self.send_request(
            "lock".into(),
            self.superblock.volume.set_lock(file.handle, lock, true, Default::default()),
        )
        .await
    }

    async fn close_file(&self, file: OpenFile) -> Result<()> {
        let (volume, owner) = (&self.superblock.volume, LockOwner(self.caller.0.into()));
        let result = self
            .send_request("flush".into(), volume.flush_handle(file.handle, owner, self.caller))
            .await;
        Box::pin(volume.release_file(file.handle)).await;
        result
    }
}
