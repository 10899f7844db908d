//! The system calls of one process on the files of the root directory.

use bytes::Bytes;
use fuser::{Errno, FileHandle, INodeNo, LockOwner, LockType, OpenFlags, Owner};
use fuser::{RenameFlags, SetAttr, Whence, WriteFlags};
use libc::{O_CREAT, O_RDONLY, O_TRUNC, O_WRONLY};
use truckee_mount::{Creation, Failure, LockKind, LockRequest, ThreadId, Volume};
use truckee_testkit::run_simulation;

use crate::support::Fixture;

pub type Result<T = ()> = std::result::Result<T, Errno>;

/// Runs `test` with one process on each of two mounts.
pub fn run_on_two_mounts(test: impl AsyncFnOnce(Process, Process)) {
    run_simulation(async {
        let fixture = Fixture::start().await;
        let (local, remote) = (fixture.start_volume().await, fixture.start_volume().await);
        Box::pin(test(Process::new(&local, 1), Process::new(&remote, 2))).await;
    });
}

fn to_errno(Failure(errno): Failure) -> Errno {
    errno
}

#[derive(Clone, Copy)]
pub struct Process<'a> {
    pub volume: &'a Volume,
    pub caller: ThreadId,
}

pub struct File<'a> {
    process: Process<'a>,
    pub number: INodeNo,
    pub handle: FileHandle,
    flags: OpenFlags,
}

impl<'a> Process<'a> {
    pub fn new(volume: &'a Volume, pid: u32) -> Self {
        Self { volume, caller: ThreadId(pid) }
    }

    /// Sends the request that follows a lookup which has found `name` missing.
    pub async fn create_file(self, name: &str, flags: i32) -> Result<File<'a>> {
        let (flags, owner) = (OpenFlags(flags), Owner { uid: 0, gid: 0, supplementary_gid: None });
        let (parent, name, caller) = (INodeNo::ROOT, name.into(), self.caller);
        let creation = Creation { parent, name, mode: 0o644, owner, caller };
        let result = Box::pin(self.volume.create_open_file(&creation, flags)).await;
        let (attributes, handle) = result.map_err(to_errno)?;
        Ok(File { process: self, number: attributes.ino, handle, flags })
    }

    pub async fn create_directory(self, name: &str) -> Result {
        let owner = Owner { uid: 0, gid: 0, supplementary_gid: None };
        let (parent, name, caller) = (INodeNo::ROOT, name.into(), self.caller);
        let creation = Creation { parent, name, mode: 0o755, owner, caller };
        Box::pin(self.volume.create_directory(&creation)).await.map(drop).map_err(to_errno)
    }

    async fn try_open(self, name: &str, flags: i32) -> Result<File<'a>> {
        let lookup = self.volume.look_up_entry(INodeNo::ROOT, name.as_bytes(), self.caller);
        let number = match Box::pin(lookup).await.map_err(to_errno) {
            Err(Errno::ENOENT) if flags & O_CREAT != 0 => {
                return self.create_file(name, flags).await;
            }
            result => result?.ino,
        };
        let flags = OpenFlags(flags);
        let result = Box::pin(self.volume.open_file(number, flags, self.caller)).await;
        Ok(File { process: self, number, handle: result.map_err(to_errno)?, flags })
    }

    /// Like Linux, it repeats the lookup once after `ESTALE`.
    pub async fn open_file(self, name: &str, flags: i32) -> Result<File<'a>> {
        match self.try_open(name, flags).await {
            Err(Errno::ESTALE) => self.try_open(name, flags).await,
            result => result,
        }
    }

    pub async fn read_file(self, name: &str) -> Bytes {
        let file = self.open_file(name, O_RDONLY).await.unwrap();
        let contents = file.read_bytes(0, 4096).await.unwrap();
        file.close_file().await.map(|()| contents).unwrap()
    }

    /// Opens `name` with `flags`, writes `data` at `offset`, and closes it.
    pub async fn write_at(self, name: &str, flags: i32, offset: u64, data: &str) -> Result {
        let file = self.open_file(name, flags).await?;
        file.write_bytes(offset, data).await.and(file.close_file().await)
    }

    pub async fn write_file(self, name: &str, data: &str) -> Result {
        self.write_at(name, O_WRONLY | O_CREAT | O_TRUNC, 0, data).await
    }

    /// Serves `truncate` to 0.
    pub async fn truncate_path(self, name: &str) -> Result {
        let lookup = self.volume.look_up_entry(INodeNo::ROOT, name.as_bytes(), self.caller);
        let (number, mut request) =
            (Box::pin(lookup).await.map_err(to_errno)?.ino, SetAttr::default());
        request.size = Some(0);
        let change = self.volume.set_attributes(number, request, None, self.caller);
        Box::pin(change).await.map(drop).map_err(to_errno)
    }

    pub async fn rename_file(self, name: &str, new_name: &str) -> Result {
        let [source, target] = [name, new_name].map(|name| (INodeNo::ROOT, name.as_bytes()));
        for (parent, name) in [source, target] {
            _ = Box::pin(self.volume.look_up_entry(parent, name, self.caller)).await;
        }
        let rename = self.volume.rename_entry(source, target, RenameFlags::empty(), self.caller);
        Box::pin(rename).await.map_err(to_errno)
    }

    pub async fn remove_file(self, name: &str) -> Result {
        let removal = self.volume.remove_entry(INodeNo::ROOT, name.as_bytes(), false, self.caller);
        Box::pin(removal).await.map_err(to_errno)
    }
}

impl File<'_> {
    /// Returns the same open file description, as process `pid` uses it.
    pub fn to_inherited(&self, pid: u32) -> Self {
        Self { process: Process::new(self.process.volume, pid), ..*self }
    }

    pub async fn read_bytes(&self, offset: u64, length: u32) -> Result<Bytes> {
        let Process { volume, caller } = self.process;
        Box::pin(volume.read_file(self.handle, offset, length, caller)).await.map_err(to_errno)
    }

    /// Serves a read into the page cache.
    pub async fn read_pages(&self, offset: u64, length: u32) -> Result<Bytes> {
        let Process { volume, caller } = self.process;
        Box::pin(volume.read_pages(self.handle, offset, length, caller)).await.map_err(to_errno)
    }

    pub async fn seek_extent(&self, offset: u64, whence: Whence) -> Result<u64> {
        Box::pin(self.process.volume.seek_extent(self.handle, offset, whence))
            .await
            .map_err(to_errno)
    }

    /// Serves `fstat`.
    pub async fn get_size(&self) -> Result<u64> {
        let Process { volume, caller } = self.process;
        Ok(Box::pin(volume.get_attributes(self.number, None, caller)).await.map_err(to_errno)?.size)
    }

    pub async fn write_bytes(&self, offset: u64, data: &str) -> Result {
        let (Process { volume, caller }, flags) = (self.process, (self.flags, WriteFlags::empty()));
        let write = volume.write_file(self.handle, offset, data.to_owned().into(), flags, caller);
        Box::pin(write).await.map_err(to_errno)
    }

    pub async fn set_size(&self, size: u64) -> Result {
        let (Process { volume, caller }, mut request) = (self.process, SetAttr::default());
        request.size = Some(size);
        let change = volume.set_attributes(self.number, request, Some(self.handle), caller);
        Box::pin(change).await.map(drop).map_err(to_errno)
    }

    /// Takes an exclusive `flock`.
    pub async fn lock_file(&self) {
        self.set_lock(LockType::Write).await;
    }

    pub async fn unlock_file(&self) {
        self.set_lock(LockType::Unlock).await;
    }

    async fn set_lock(&self, lock_type: LockType) {
        let (Process { volume, caller }, owner) = (self.process, LockOwner(self.handle.0));
        let lock = LockRequest::for_whole_file(LockKind::Flock, owner, lock_type, caller.0);
        Box::pin(volume.set_lock(self.handle, lock, true, Default::default())).await.unwrap();
    }

    /// Serves the `close` of a duplicate of the descriptor.
    pub async fn flush_file(&self) -> Result {
        let Process { volume, caller } = self.process;
        Box::pin(volume.flush_handle(self.handle, LockOwner(0), caller)).await.map_err(to_errno)
    }

    pub async fn close_file(self) -> Result {
        let result = self.flush_file().await;
        Box::pin(self.process.volume.release_file(self.handle)).await;
        result
    }
}
