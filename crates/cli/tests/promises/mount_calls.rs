//! Makes the calls of the programs that share large files on a real mount.

use std::fs::File;
use std::io;
use std::os::fd::IntoRawFd;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use memmap2::MmapMut;
use parking_lot::Mutex;
use rustix::fs::{FlockOperation, MemfdFlags, Mode, OFlags, SeekFrom};
use rustix::io::Errno;
use truckee_filesystem_simulation::large_files::{DataCalls, Method};
use truckee_filesystem_simulation::workload::Result;

use crate::aio::AioContext;

pub struct MountCalls {
    pub mount_point: PathBuf,
    pub context: Mutex<AioContext>,
}

fn convert_error(error: io::Error) -> Errno {
    Errno::from_io_error(&error).expect("a system call has failed")
}

impl DataCalls for MountCalls {
    type File = File;

    async fn open_file(&self, name: &str, flags: OFlags) -> Result<File> {
        Ok(rustix::fs::open(
            self.mount_point.join(name),
            flags | OFlags::CLOEXEC,
            Mode::RUSR | Mode::WUSR,
        )?
        .into())
    }

    async fn get_size(&self, file: &File) -> Result<u64> {
        Ok(rustix::fs::fstat(file)?.st_size as u64)
    }

    async fn read_range(
        &self,
        file: &File,
        mut offset: u64,
        length: usize,
        method: Method,
    ) -> Result<Vec<u8>> {
        let mut buffer = MmapMut::map_anon(length).unwrap();
        let byte_count = match method {
            Method::Synchronous => file.read_at(&mut buffer, offset),
            Method::Asynchronous => self.context.lock().read_at(file, &mut buffer, offset),
            Method::PageCache => {
                let output = File::from(rustix::fs::memfd_create("copy", MemfdFlags::CLOEXEC)?);
                rustix::fs::sendfile(&output, file, Some(&mut offset), length)?;
                output.read_at(&mut buffer, 0)
            }
        };
        Ok(buffer[..byte_count.map_err(convert_error)?].into())
    }

    async fn write_range(
        &self,
        file: &File,
        offset: u64,
        data: &[u8],
        method: Method,
    ) -> Result<usize> {
        match method {
            Method::Asynchronous => {
                self.context.lock().write_at(file, data, offset).map_err(convert_error)
            }
            _ => rustix::io::pwrite(file, data, offset),
        }
    }

    async fn seek_extent(&self, file: &File, offset: u64, is_data: bool) -> Result<u64> {
        rustix::fs::seek(
            file,
            if is_data { SeekFrom::Data(offset) } else { SeekFrom::Hole(offset) },
        )
    }

    async fn lock_file(&self, file: &File) -> Result<()> {
        rustix::fs::flock(file, FlockOperation::LockExclusive)
    }

    #[expect(unsafe_code, reason = "the standard library has no fallible close")]
    async fn close_file(&self, file: File) -> Result<()> {
        // SAFETY: the descriptor is owned, and is not used again.
        unsafe { rustix::io::try_close(file.into_raw_fd()) }
    }
}
