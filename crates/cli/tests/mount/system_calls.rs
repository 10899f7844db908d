//! Makes the calls of the file system workload on a real mount.

use std::fs::{self, File, Permissions};
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::PermissionsExt;
use std::sync::Arc;
use std::time::Duration;

use rustix::fs::{AtFlags, FileType, FlockOperation, Mode, OFlags, RenameFlags, StatxFlags};
use rustix::io::Errno;
use truckee_filesystem_simulation::checker::{INITIAL_MODE, Id, Kind, Name};
use truckee_filesystem_simulation::workload::{FileSystem, Inode, Result};

use crate::harness::{close_file, read_range};

const MODE: Mode = Mode::from_bits_truncate(INITIAL_MODE as u32);

/// The calls below the directory `root`.
pub struct SystemCalls {
    pub root: Arc<OwnedFd>,
}

fn convert_error(error: io::Error) -> Errno {
    Errno::from_io_error(&error).expect("a system call has failed")
}

fn get_descriptor_path(descriptor: &OwnedFd) -> String {
    format!("/proc/self/fd/{}", descriptor.as_raw_fd())
}

/// Returns what the kernel knows of `descriptor`. It sends no request, so it cannot fail.
fn get_inode(descriptor: &OwnedFd) -> Inode {
    let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
    let status =
        rustix::fs::statx(descriptor, "", flags, StatxFlags::INO | StatxFlags::TYPE).unwrap();
    let is_directory = FileType::from_raw_mode(status.stx_mode.into()).is_dir();
    let kind = if is_directory { Kind::Directory } else { Kind::File };
    Inode { number: status.stx_ino, kind, object: None }
}

impl FileSystem for SystemCalls {
    type Path = Arc<OwnedFd>;
    type File = File;

    const IS_SHARED_PROCESS: bool = true;

    fn open_root(&self) -> Self::Path {
        self.root.clone()
    }

    async fn look_up_entry(&self, parent: &Self::Path, name: Name) -> Result<(Self::Path, Inode)> {
        let flags = OFlags::PATH | OFlags::CLOEXEC;
        let descriptor = rustix::fs::openat(parent, name.to_string(), flags, Mode::empty())?;
        let inode = get_inode(&descriptor);
        Ok((descriptor.into(), inode))
    }

    async fn list_names(&self, directory: &Self::Path) -> Result<Vec<Name>> {
        let entries = fs::read_dir(get_descriptor_path(directory)).map_err(convert_error)?;
        let names =
            entries.map(|entry| Ok(Name::from_bytes(entry?.file_name().as_encoded_bytes())));
        names.collect::<io::Result<_>>().map_err(convert_error)
    }

    async fn create_directory(&self, parent: &Self::Path, name: Name, _: Id) -> Result<()> {
        rustix::fs::mkdirat(parent, name.to_string(), MODE)
    }

    async fn create_file(&self, parent: &Self::Path, name: Name, _: Id) -> Result<(File, u64)> {
        let flags = OFlags::CREATE | OFlags::EXCL | OFlags::WRONLY | OFlags::CLOEXEC;
        let descriptor = rustix::fs::openat(parent, name.to_string(), flags, MODE)?;
        let inode_number = get_inode(&descriptor).number;
        Ok((descriptor.into(), inode_number))
    }

    async fn remove_entry(&self, parent: &Self::Path, name: Name, kind: Kind) -> Result<()> {
        let mut flags = if kind == Kind::Directory { AtFlags::REMOVEDIR } else { AtFlags::empty() };
        loop {
            match rustix::fs::unlinkat(parent, name.to_string(), flags) {
                // A link to a directory appears as a symbolic link, which needs `unlink`.
                Err(Errno::NOTDIR | Errno::ISDIR) if kind == Kind::Directory => {
                    flags ^= AtFlags::REMOVEDIR
                }
                result => return result,
            }
        }
    }

    async fn rename_entry(
        &self,
        (parent, name): (&Self::Path, Name),
        (new_parent, new_name): (&Self::Path, Name),
        may_replace: bool,
    ) -> Result<()> {
        let flags = if may_replace { RenameFlags::empty() } else { RenameFlags::NOREPLACE };
        rustix::fs::renameat_with(parent, name.to_string(), new_parent, new_name.to_string(), flags)
    }

    async fn set_mode(&self, path: &Self::Path, mode: u16) -> Result<()> {
        let permissions = Permissions::from_mode(mode.into());
        fs::set_permissions(get_descriptor_path(path), permissions).map_err(convert_error)
    }

    async fn open_file(&self, path: &Self::Path, flags: OFlags) -> Result<File> {
        Ok(rustix::fs::open(get_descriptor_path(path), flags | OFlags::CLOEXEC, Mode::empty())?
            .into())
    }

    async fn get_status(&self, file: &File) -> Result<(u64, u16)> {
        let status = rustix::fs::fstat(file)?;
        Ok((status.st_size as u64, status.st_mode as u16 & 0o777))
    }

    async fn read_file(&self, file: &File, length: u32) -> Result<Vec<u8>> {
        read_range(file, 0, length as usize).map_err(convert_error)
    }

    async fn write_file(&self, file: &File, offset: u64, data: Vec<u8>) -> Result<()> {
        assert_eq!(rustix::io::pwrite(file, &data, offset)?, data.len());
        Ok(())
    }

    async fn truncate_file(&self, file: &File, size: u64) -> Result<()> {
        rustix::fs::ftruncate(file, size)
    }

    async fn lock_file(&self, file: &File) -> Result<()> {
        rustix::fs::flock(file, FlockOperation::LockExclusive)
    }

    async fn sync_file(&self, file: &File) -> Result<()> {
        rustix::fs::fsync(file)
    }

    async fn close_file(&self, file: File) -> Result<()> {
        close_file(file).map_err(convert_error)
    }

    async fn sleep_for(&self, duration: Duration) {
        std::thread::sleep(duration);
    }
}
