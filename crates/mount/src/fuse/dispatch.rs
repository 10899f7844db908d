//! Answers the kernel's requests.

use std::collections::HashMap;
use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use fuser::{
    CopyFileRangeFlags, Errno, FallocateFlags, FileAttr, FileHandle, FileType, Filesystem,
    FopenFlags, Generation, INodeNo, InitFlags, KernelConfig, LockOwner, LockType, Mode, OpenFlags,
    Owner, RenameFlags, ReplyAttr, ReplyCopyFileRange, ReplyCreate, ReplyData, ReplyDirectory,
    ReplyEmpty, ReplyEntry, ReplyLock, ReplyLseek, ReplyOpen, ReplyStatfs, ReplyWrite, ReplyXattr,
    Request, RequestId, SecurityContext, SetAttr, Whence, WriteFlags, XattrFlags,
};
use futures::FutureExt;
use parking_lot::Mutex;
use rustix::fs::OFlags;
use tokio_util::sync::CancellationToken;
use truckee_directory::{FileKind, MAX_NAME_BYTES};

use crate::errno::{Failure, Result};
use crate::fuse::parallel_writers::ParallelWriters;
use crate::fuse::request_runner::RequestRunner;
use crate::fuse::size_probe::{PROBE_HANDLE, RemovalReply, SizeProbe};
use crate::fuse::snapshot_replies;
use crate::interrupt::run_until_killed;
use crate::kernel::{MAX_WRITE_BYTES, ThreadId};
use crate::lock::table::{LockKind, LockRequest};
use crate::namespace::entries::Creation;
use crate::open_file::has_flag;
use crate::session::inode_queue::InodeCall;
use crate::volume::Volume;
use crate::volume::listing::ListedEntry;

const MAX_BACKGROUND_REQUESTS: u16 = 64;
const STATFS_BLOCK_BYTES: u32 = 4096;
/// The grid has no limit on the number of files, but `statfs` must state one.
const STATFS_FILE_COUNT: u64 = u32::MAX as u64;
const GENERATION: Generation = Generation(0);

pub(crate) struct Dispatcher {
    volume: Arc<Volume>,
    size_probe: Arc<SizeProbe>,
    runner: RequestRunner,
    parallel_writers: Arc<ParallelWriters>,
    /// The locks, opens and changes in progress, which a signal to their caller interrupts.
    interrupts: Arc<Mutex<HashMap<RequestId, CancellationToken>>>,
}

fn send_entry(reply: ReplyEntry, result: Result<FileAttr>) {
    match result {
        Ok(file_attr) => reply.entry(&Duration::ZERO, &file_attr, GENERATION),
        Err(Failure(errno)) => reply.error(errno),
    }
}

fn send_attributes(reply: ReplyAttr, result: Result<FileAttr>) {
    match result {
        Ok(file_attr) => reply.attr(&Duration::ZERO, &file_attr),
        Err(Failure(errno)) => reply.error(errno),
    }
}

fn send_status(reply: ReplyEmpty, result: Result<()>) {
    match result {
        Ok(()) => reply.ok(),
        Err(Failure(errno)) => reply.error(errno),
    }
}

fn send_data(reply: ReplyData, result: Result<Bytes>) {
    match result {
        Ok(data) => reply.data(&data),
        Err(Failure(errno)) => reply.error(errno),
    }
}

/// A `buffer_size` of 0 asks only for the length of the result.
fn send_attribute_bytes(reply: ReplyXattr, buffer_size: u32, result: Result<Vec<u8>>) {
    match result {
        Ok(bytes) if buffer_size == 0 => reply.size(bytes.len() as u32),
        Ok(bytes) if bytes.len() <= buffer_size as usize => reply.data(&bytes),
        Ok(_) => reply.error(Errno::ERANGE),
        Err(Failure(errno)) => reply.error(errno),
    }
}

fn get_caller(request: &Request) -> ThreadId {
    ThreadId(request.pid())
}

fn get_user_id(request: &Request) -> u32 {
    request.uid().expect("the mount does not request FUSE_ALLOW_IDMAP")
}

/// The kernel has already applied the umask to `mode`.
fn build_creation(
    request: &Request,
    parent: INodeNo,
    name: &OsStr,
    mode: Mode,
    owner: Owner,
) -> Creation {
    let (name, caller) = (name.as_bytes().into(), get_caller(request));
    Creation { parent, name, mode: mode.bits(), owner, caller }
}

impl Dispatcher {
    pub(crate) fn new(
        volume: Arc<Volume>,
        size_probe: Arc<SizeProbe>,
        runner: RequestRunner,
    ) -> Self {
        Self {
            volume,
            size_probe,
            runner,
            parallel_writers: Arc::default(),
            interrupts: Arc::default(),
        }
    }

    fn run_request<F>(&self, request: impl FnOnce(Arc<Volume>) -> F)
    where
        F: Future<Output = ()> + Send + 'static,
    {
        self.runner.run_request(|| request(self.volume.clone()));
    }

    fn set_lock(
        &self,
        request: &Request,
        handle: FileHandle,
        lock: LockRequest,
        waits: bool,
        reply: ReplyEmpty,
    ) {
        let caller = get_caller(request);
        self.run_interruptible(request, async move |volume, interrupt| {
            let result = volume.set_thread_lock((handle, caller), lock, waits, interrupt).await;
            send_status(reply, result);
        });
    }

    /// Like [`Self::run_request`], with a token that a signal to the caller cancels.
    fn run_interruptible<F>(
        &self,
        request: &Request,
        serve: impl FnOnce(Arc<Volume>, CancellationToken) -> F,
    ) where
        F: Future<Output = ()> + Send + 'static,
    {
        let (id, interrupts) = (request.request_id(), self.interrupts.clone());
        let interrupt = interrupts.lock().entry(id).or_default().clone();
        self.run_request(|volume| {
            run_until_killed(get_caller(request), interrupt.clone(), serve(volume, interrupt))
                .map(move |()| _ = interrupts.lock().remove(&id))
        });
    }

    fn set_extended_attribute(
        &self,
        request: &Request,
        number: INodeNo,
        name: &OsStr,
        value: Option<Vec<u8>>,
        flags: XattrFlags,
        reply: ReplyEmpty,
    ) {
        let (name, caller) = (name.as_bytes().to_vec(), get_caller(request));
        let user_id = get_user_id(request);
        self.run_interruptible(request, async move |volume, _| {
            let call = InodeCall { number, caller, handle: None, is_exclusive: false };
            let change = Box::pin(async {
                volume.check_write_permission(number, user_id).await?;
                volume.set_extended_attribute(number, name, value, flags, caller).await
            });
            send_status(reply, volume.write_back.run_inode_call(call, change).await);
        });
    }

    fn create_node(&self, creation: Creation, kind: FileKind, data: Bytes, reply: ReplyEntry) {
        self.run_request(async move |volume| {
            send_entry(reply, volume.create_node(&creation, kind, data).await);
        });
    }

    fn remove_entry(
        &self,
        request: &Request,
        parent: INodeNo,
        name: &OsStr,
        is_directory: bool,
        reply: ReplyEmpty,
    ) {
        let (name, caller) = (name.as_bytes().to_vec(), ThreadId(request.pid()));
        self.run_request(async move |volume| {
            send_status(reply, volume.remove_entry(parent, &name, is_directory, caller).await);
        });
    }
}

impl Filesystem for Dispatcher {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        let required = InitFlags::FUSE_ATOMIC_O_TRUNC
            | InitFlags::FUSE_AUTO_INVAL_DATA
            | InitFlags::FUSE_FLOCK_LOCKS
            | InitFlags::FUSE_POSIX_LOCKS
            | InitFlags::FUSE_PARALLEL_DIROPS;
        config.add_capabilities(required).map_err(|missing| {
            io::Error::other(format!("the kernel lacks the FUSE capabilities {missing:?}"))
        })?;
        if config.add_capabilities(InitFlags::FUSE_DIRECT_IO_ALLOW_MMAP).is_err() {
            tracing::warn!("shared memory mappings will fail with ENODEV: they need Linux 6.6");
        }
        if config.add_capabilities(InitFlags::FUSE_HAS_SYNCFS).is_err() {
            tracing::info!("the kernel does not pass sync and syncfs to this mount: use fsync");
        }
        // With this capability Linux sends the requests of one asynchronous call at once, and releases
        // the inode's lock before their replies. `journal/mount-asynchronous-calls.md` has its gain.
        config.remove_capabilities(InitFlags::FUSE_ASYNC_DIO);
        config.set_max_write(MAX_WRITE_BYTES as u32).expect("the size is within fuser's limit");
        if self.volume.is_snapshot() {
            snapshot_replies::configure_kernel(config)?;
        }
        config.set_max_background(MAX_BACKGROUND_REQUESTS).expect("the count is not 0");
        Ok(())
    }

    /// fuser repeats the call if it comes before the request's handler has returned.
    fn interrupt(&self, _: &Request, id: RequestId) -> Result<(), Errno> {
        self.interrupts.lock().get(&id).inspect(|interrupt| interrupt.cancel());
        Ok(())
    }

    fn lookup(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let caller = get_caller(request);
        if let Some(number) = self.size_probe.find_target(caller) {
            let record = self.size_probe.find_record(caller);
            return self.run_request(async move |volume| {
                send_entry(reply, volume.look_up_node(parent, number, record.as_deref()))
            });
        }
        let name = name.as_bytes().to_vec();
        self.run_request(async move |volume| {
            match volume.look_up_entry(parent, &name, caller).await {
                result if volume.is_snapshot() => {
                    snapshot_replies::send_entry(&volume, reply, result)
                }
                result => send_entry(reply, result),
            }
        });
    }

    fn forget(&self, _: &Request, number: INodeNo, count: u64) {
        let _runtime_guard = self.runner.runtime.enter();
        self.volume.forget_lookups(number, count);
    }

    fn getattr(
        &self,
        request: &Request,
        number: INodeNo,
        handle: Option<FileHandle>,
        reply: ReplyAttr,
    ) {
        let caller = get_caller(request);
        if let Some(target) = self.size_probe.find_target(caller)
            && self.volume.can_describe_node(number)
        {
            let record = self.size_probe.find_record(caller).filter(|_| target == number);
            return self.run_request(async move |volume| {
                send_attributes(reply, volume.answer_probe(number, record.as_deref()))
            });
        }
        self.run_request(async move |volume| {
            match volume.get_attributes_under_locks(number, handle, caller).await {
                result if volume.is_snapshot() => snapshot_replies::send_attributes(reply, result),
                Ok(file_attr) => reply.attr(&volume.get_attribute_timeout(handle), &file_attr),
                Err(Failure(errno)) => reply.error(errno),
            }
        });
    }

    fn setattr(
        &self,
        request: &Request,
        number: INodeNo,
        change: SetAttr,
        handle: Option<FileHandle>,
        _: bool,
        reply: ReplyAttr,
    ) {
        let (caller, user_id) = (get_caller(request), get_user_id(request));
        self.run_interruptible(request, async move |volume, _| {
            let call = InodeCall { number, caller, handle, is_exclusive: change.size.is_some() };
            let change =
                Box::pin(volume.set_attributes_as_user(number, change, handle, (caller, user_id)));
            send_attributes(reply, volume.write_back.run_inode_call(call, change).await);
        });
    }

    fn readlink(&self, _: &Request, number: INodeNo, reply: ReplyData) {
        self.run_request(async move |volume| send_data(reply, volume.read_link(number).await));
    }

    fn mknod(
        &self,
        request: &Request,
        parent: INodeNo,
        name: &OsStr,
        file_type: FileType,
        mode: Mode,
        _: Mode,
        _: u32,
        owner: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyEntry,
    ) {
        if file_type != FileType::RegularFile {
            return reply.error(Errno::EPERM);
        }
        let creation = build_creation(request, parent, name, mode, owner);
        self.create_node(creation, FileKind::File, Bytes::new(), reply);
    }

    fn mkdir(
        &self,
        request: &Request,
        parent: INodeNo,
        name: &OsStr,
        mode: Mode,
        _: Mode,
        owner: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyEntry,
    ) {
        let creation = build_creation(request, parent, name, mode, owner);
        self.create_node(creation, FileKind::Directory, Bytes::new(), reply);
    }

    fn unlink(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        self.remove_entry(request, parent, name, false, reply);
    }

    fn rmdir(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        self.remove_entry(request, parent, name, true, reply);
    }

    fn symlink(
        &self,
        request: &Request,
        parent: INodeNo,
        name: &OsStr,
        target: &Path,
        owner: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyEntry,
    ) {
        let creation =
            build_creation(request, parent, name, Mode::from_bits_truncate(0o777), owner);
        let target = Bytes::copy_from_slice(target.as_os_str().as_bytes());
        self.create_node(creation, FileKind::Symlink, target, reply);
    }

    fn rename(
        &self,
        request: &Request,
        parent: INodeNo,
        name: &OsStr,
        new_parent: INodeNo,
        new_name: &OsStr,
        flags: RenameFlags,
        _: Option<Owner>,
        reply: ReplyEmpty,
    ) {
        let (name, new_name) = (name.as_bytes().to_vec(), new_name.as_bytes().to_vec());
        let caller = get_caller(request);
        self.run_request(async move |volume| {
            let result =
                volume.rename_entry((parent, &name), (new_parent, &new_name), flags, caller).await;
            send_status(reply, result);
        });
    }

    /// A link in the grid does not keep its file alive, so `link` and then `unlink` would lose it.
    fn link(&self, _: &Request, _: INodeNo, _: INodeNo, _: &OsStr, reply: ReplyEntry) {
        reply.error(Errno::EPERM);
    }

    fn open(
        &self,
        request: &Request,
        number: INodeNo,
        flags: OpenFlags,
        _: bool,
        reply: ReplyOpen,
    ) {
        let (caller, user_id) = (get_caller(request), get_user_id(request));
        if self.size_probe.find_target(caller).is_some() {
            let flags = FopenFlags::FOPEN_KEEP_CACHE | FopenFlags::FOPEN_NOFLUSH;
            return reply.opened(PROBE_HANDLE, flags | FopenFlags::FOPEN_DIRECT_IO);
        }
        let writers = self.parallel_writers.clone();
        self.run_interruptible(request, async move |volume, interrupt| {
            match volume.open_file_until(number, flags, caller, interrupt).await {
                Ok(handle) if volume.is_snapshot() => {
                    reply.opened(handle, snapshot_replies::FILE_FLAGS)
                }
                Ok(handle) => {
                    if has_flag(flags, OFlags::TRUNC) {
                        volume.drop_privileges(handle, (caller, user_id)).await;
                    }
                    volume.inherit_shown_size(handle, caller);
                    let cache_flags = volume.select_cache_flags(handle, caller);
                    let add_descriptor = || writers.add_descriptor(handle, flags);
                    reply.opened(handle, cache_flags.unwrap_or_else(add_descriptor));
                }
                Err(Failure(errno)) => reply.error(errno),
            }
        });
    }

    fn create(
        &self,
        request: &Request,
        parent: INodeNo,
        name: &OsStr,
        mode: Mode,
        _: Mode,
        flags: OpenFlags,
        _: bool,
        owner: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyCreate,
    ) {
        let creation = build_creation(request, parent, name, mode, owner);
        let writers = self.parallel_writers.clone();
        self.run_request(async move |volume| {
            match volume.create_open_file(&creation, flags).await {
                Ok((file_attr, handle)) => {
                    let flags = writers.add_descriptor(handle, flags);
                    reply.created(&Duration::ZERO, &file_attr, GENERATION, handle, flags);
                }
                Err(Failure(errno)) => reply.error(errno),
            }
        });
    }

    fn read(
        &self,
        request: &Request,
        _: INodeNo,
        handle: FileHandle,
        offset: u64,
        length: u32,
        _: OpenFlags,
        owner: Option<LockOwner>,
        reply: ReplyData,
    ) {
        let caller = get_caller(request);
        if let (ThreadId::UNMAPPED, Some(owner)) = (caller, owner) {
            self.volume.record_unmapped_reader(handle, owner);
        }
        self.run_request(async move |volume| {
            // The kernel names an owner in every read but those that fill its page cache.
            let result = match owner {
                Some(_) => volume.read_file(handle, offset, length, caller).await,
                None => Box::pin(volume.read_pages(handle, offset, length, caller)).await,
            };
            send_data(reply, result);
        });
    }

    fn write(
        &self,
        request: &Request,
        number: INodeNo,
        handle: FileHandle,
        offset: u64,
        data: &[u8],
        write_flags: WriteFlags,
        flags: OpenFlags,
        owner: Option<LockOwner>,
        reply: ReplyWrite,
    ) {
        let caller = get_caller(request);
        if let (ThreadId::UNMAPPED, Some(owner)) = (caller, owner) {
            self.volume.record_unmapped_writer(handle, owner);
        }
        if has_flag(flags, OFlags::APPEND)
            && !write_flags.contains(WriteFlags::FUSE_WRITE_CACHE)
            && let Err(Failure(errno)) = self.volume.check_append_offset(handle, offset)
        {
            return reply.error(errno);
        }
        let (length, data) = (data.len() as u32, Bytes::copy_from_slice(data));
        let is_parallel = self.parallel_writers.has_descriptor(handle);
        self.run_interruptible(request, async move |volume, _| {
            let write = pin!(volume.write_file(handle, offset, data, (flags, write_flags), caller));
            let result = if write_flags.contains(WriteFlags::FUSE_WRITE_CACHE) {
                // Each acknowledgement reports a refused page. Linux would give an error to any call
                // that has started the write-back, such as another process's `read`.
                write.await.or(Ok(()))
            } else {
                let end = offset.saturating_add(length.into());
                let is_exclusive = !is_parallel
                    || has_flag(flags, OFlags::APPEND)
                    || volume
                        .open_files
                        .get_handle(handle)
                        .is_ok_and(|it| end > it.session.get_size());
                let call = InodeCall { number, caller, handle: Some(handle), is_exclusive };
                volume.write_back.run_inode_call(call, write).await
            };
            match result {
                Ok(()) => reply.written(length),
                Err(Failure(errno)) => reply.error(errno),
            }
        });
    }

    fn flush(
        &self,
        request: &Request,
        _: INodeNo,
        handle: FileHandle,
        owner: LockOwner,
        reply: ReplyEmpty,
    ) {
        let caller = get_caller(request);
        self.run_request(async move |volume| {
            send_status(reply, volume.flush_handle(handle, owner, caller).await)
        });
    }

    fn release(
        &self,
        _: &Request,
        _: INodeNo,
        handle: FileHandle,
        _: OpenFlags,
        _: Option<LockOwner>,
        _: bool,
        reply: ReplyEmpty,
    ) {
        self.parallel_writers.remove_descriptor(handle);
        // No call waits for this reply. Until it is sent, the request occupies one of the
        // `MAX_BACKGROUND_REQUESTS`, which the write-back of the file's pages needs too.
        reply.ok();
        self.run_request(async move |volume| volume.release_file(handle).await);
    }

    fn fsync(&self, _: &Request, _: INodeNo, handle: FileHandle, _: bool, reply: ReplyEmpty) {
        if handle == PROBE_HANDLE {
            return reply.ok();
        }
        self.run_request(async move |volume| send_status(reply, volume.sync_file(handle).await));
    }

    fn syncfs(&self, _: &Request, _: INodeNo, reply: ReplyEmpty) {
        self.run_request(async move |volume| send_status(reply, volume.sync_volume().await));
    }

    fn getlk(
        &self,
        _: &Request,
        _: INodeNo,
        handle: FileHandle,
        owner: LockOwner,
        start: u64,
        end: u64,
        lock_type: LockType,
        reply: ReplyLock,
    ) {
        let lock = LockRequest { kind: LockKind::Posix, owner, lock_type, start, end, pid: 0 };
        self.run_request(async move |volume| match volume.get_lock(handle, lock).await {
            Ok(Some(held)) => reply.locked(held.start, held.end, held.lock_type, held.pid),
            Ok(None) => reply.locked(start, end, LockType::Unlock, 0),
            Err(Failure(errno)) => reply.error(errno),
        });
    }

    fn setlk(
        &self,
        request: &Request,
        _: INodeNo,
        handle: FileHandle,
        owner: LockOwner,
        start: u64,
        end: u64,
        lock_type: LockType,
        pid: u32,
        waits: bool,
        reply: ReplyEmpty,
    ) {
        let lock = LockRequest { kind: LockKind::Posix, owner, lock_type, start, end, pid };
        self.set_lock(request, handle, lock, waits, reply);
    }

    fn flock(
        &self,
        request: &Request,
        _: INodeNo,
        handle: FileHandle,
        owner: LockOwner,
        lock_type: LockType,
        pid: u32,
        waits: bool,
        reply: ReplyEmpty,
    ) {
        let lock = LockRequest::for_whole_file(LockKind::Flock, owner, lock_type, pid);
        self.set_lock(request, handle, lock, waits, reply);
    }

    fn getxattr(&self, _: &Request, number: INodeNo, name: &OsStr, size: u32, reply: ReplyXattr) {
        let name = name.as_bytes().to_vec();
        self.run_request(async move |volume| {
            send_attribute_bytes(reply, size, volume.get_extended_attribute(number, &name).await);
        });
    }

    fn listxattr(&self, _: &Request, number: INodeNo, size: u32, reply: ReplyXattr) {
        self.run_request(async move |volume| {
            send_attribute_bytes(reply, size, volume.list_extended_attributes(number).await);
        });
    }

    fn setxattr(
        &self,
        request: &Request,
        number: INodeNo,
        name: &OsStr,
        value: &[u8],
        flags: XattrFlags,
        _: u32,
        _: bool,
        reply: ReplyEmpty,
    ) {
        self.set_extended_attribute(request, number, name, Some(value.to_vec()), flags, reply);
    }

    fn removexattr(&self, request: &Request, number: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        if self.size_probe.find_target(get_caller(request)).is_some() {
            return self.size_probe.serve_removal(get_caller(request), RemovalReply(Some(reply)));
        }
        self.set_extended_attribute(request, number, name, None, XattrFlags::empty(), reply);
    }

    fn opendir(&self, _: &Request, number: INodeNo, _: OpenFlags, reply: ReplyOpen) {
        match self.volume.open_listing(number) {
            Ok(handle) if self.volume.is_snapshot() => {
                reply.opened(handle, snapshot_replies::DIRECTORY_FLAGS)
            }
            Ok(handle) => reply.opened(handle, FopenFlags::empty()),
            Err(Failure(errno)) => reply.error(errno),
        }
    }

    fn readdir(
        &self,
        _: &Request,
        _: INodeNo,
        handle: FileHandle,
        offset: u64,
        mut reply: ReplyDirectory,
    ) {
        self.run_request(async move |volume| {
            let mut next_offset = offset;
            let add_entry = |entry: &ListedEntry| {
                next_offset += 1;
                reply.add(
                    entry.number,
                    next_offset,
                    entry.file_type,
                    OsStr::from_bytes(&entry.name),
                )
            };
            match volume.read_listing(handle, offset, add_entry).await {
                Ok(()) => reply.ok(),
                Err(Failure(errno)) => reply.error(errno),
            }
        });
    }

    fn releasedir(
        &self,
        _: &Request,
        _: INodeNo,
        handle: FileHandle,
        _: OpenFlags,
        reply: ReplyEmpty,
    ) {
        let _runtime_guard = self.runner.runtime.enter();
        self.volume.release_listing(handle);
        reply.ok();
    }

    /// A change to a directory is durable when its call returns.
    fn fsyncdir(&self, _: &Request, _: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        reply.ok();
    }

    fn statfs(&self, _: &Request, _: INodeNo, reply: ReplyStatfs) {
        self.run_request(async move |volume| match volume.measure_capacity().await {
            Ok((capacity, free)) => {
                let [capacity, free] = [capacity, free].map(|n| n / u64::from(STATFS_BLOCK_BYTES));
                let (files, block) = (STATFS_FILE_COUNT, STATFS_BLOCK_BYTES);
                reply.statfs(
                    capacity,
                    free,
                    free,
                    files,
                    files,
                    block,
                    MAX_NAME_BYTES as u32,
                    block,
                );
            }
            Err(Failure(errno)) => reply.error(errno),
        });
    }

    fn fallocate(
        &self,
        request: &Request,
        number: INodeNo,
        handle: FileHandle,
        offset: u64,
        length: u64,
        mode: FallocateFlags,
        reply: ReplyEmpty,
    ) {
        let (caller, user_id) = (get_caller(request), get_user_id(request));
        self.run_interruptible(request, async move |volume, _| {
            let call = InodeCall { number, caller, handle: Some(handle), is_exclusive: true };
            let change = Box::pin(async {
                volume.allocate_range(handle, offset, length, mode, caller).await?;
                volume.finish_allocation(handle, (caller, user_id)).await
            });
            send_status(reply, volume.write_back.run_inode_call(call, change).await);
        });
    }

    /// It only checks the call. `EOPNOTSUPP` makes Linux copy the bytes, and ask again next time.
    fn copy_file_range(
        &self,
        _: &Request,
        _: INodeNo,
        source: FileHandle,
        offset: u64,
        _: INodeNo,
        destination: FileHandle,
        _: u64,
        length: u64,
        _: CopyFileRangeFlags,
        reply: ReplyCopyFileRange,
    ) {
        self.run_request(async move |volume| {
            let bytes = offset..offset.saturating_add(length);
            // A retained version has no open file, and never changes.
            let open_file = volume.open_files.get_handle(source).ok();
            let failure = open_file.and_then(|it| it.check_range_copy(bytes, destination).err());
            reply.error(failure.map_or(Errno::EOPNOTSUPP, |Failure(errno)| errno));
        });
    }

    fn lseek(
        &self,
        _: &Request,
        _: INodeNo,
        handle: FileHandle,
        offset: u64,
        whence: Whence,
        reply: ReplyLseek,
    ) {
        self.run_request(async move |volume| {
            match volume.seek_extent(handle, offset, whence).await {
                Ok(offset) => reply.offset(offset),
                Err(Failure(errno)) => reply.error(errno),
            }
        });
    }
}
