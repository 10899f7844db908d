//! The system calls that the workload needs.

use std::time::Duration;

use rustix::fs::OFlags;
use rustix::io::Errno;

use crate::checker::{Id, Kind, Name};

/// The result of a system call.
pub type Result<T> = std::result::Result<T, Errno>;

/// What a lookup tells about an object.
#[derive(Clone, Copy, Debug)]
pub struct Inode {
    /// Identifies a file within one mount.
    pub number: u64,
    /// The type.
    pub kind: Kind,
    /// The `id` that its creation received, if the file system stores that.
    pub object: Option<Id>,
}

/// One process's access to a mount.
#[expect(async_fn_in_trait, reason = "no future is sent between threads")]
pub trait FileSystem {
    /// A descriptor that was opened with `O_PATH`.
    type Path;
    /// An open file.
    type File;

    /// Whether all programs are threads of one process, which has one base version for each name.
    const IS_SHARED_PROCESS: bool;

    /// Opens the mount point.
    fn open_root(&self) -> Self::Path;
    /// `openat` with `O_PATH`.
    async fn look_up_entry(&self, parent: &Self::Path, name: Name) -> Result<(Self::Path, Inode)>;
    /// Returns the names other than `.` and `..`.
    async fn list_names(&self, directory: &Self::Path) -> Result<Vec<Name>>;
    /// `mkdirat`.
    async fn create_directory(&self, parent: &Self::Path, name: Name, id: Id) -> Result<()>;
    /// `openat` with `O_CREAT`, `O_EXCL` and `O_WRONLY`. Also returns the inode number.
    async fn create_file(
        &self,
        parent: &Self::Path,
        name: Name,
        id: Id,
    ) -> Result<(Self::File, u64)>;
    /// `unlinkat`.
    async fn remove_entry(&self, parent: &Self::Path, name: Name, kind: Kind) -> Result<()>;
    /// `renameat2`.
    async fn rename_entry(
        &self,
        source: (&Self::Path, Name),
        target: (&Self::Path, Name),
        may_replace: bool,
    ) -> Result<()>;
    /// `chmod`.
    async fn set_mode(&self, path: &Self::Path, mode: u16) -> Result<()>;
    /// Opens the object of `path`, whatever its name is now.
    async fn open_file(&self, path: &Self::Path, flags: OFlags) -> Result<Self::File>;
    /// Returns the size and mode from `fstat`.
    async fn get_status(&self, file: &Self::File) -> Result<(u64, u16)>;
    /// One `pread` at offset 0.
    async fn read_file(&self, file: &Self::File, length: u32) -> Result<Vec<u8>>;
    /// `pwrite`.
    async fn write_file(&self, file: &Self::File, offset: u64, data: Vec<u8>) -> Result<()>;
    /// `ftruncate`.
    async fn truncate_file(&self, file: &Self::File, size: u64) -> Result<()>;
    /// Waits for an exclusive lock, which lasts until `file` is closed.
    async fn lock_file(&self, file: &Self::File) -> Result<()>;
    /// `fsync`.
    async fn sync_file(&self, file: &Self::File) -> Result<()>;
    /// `close`.
    async fn close_file(&self, file: Self::File) -> Result<()>;
    /// Suspends the process.
    async fn sleep_for(&self, duration: Duration);
}
