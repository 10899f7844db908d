//! Programs that share large files, and check the mount's rules 1 to 3 at each read.
//!
//! Each word of data is the *generation* of the write that has stored it. A read must have one
//! generation (rule 3), and none below the last that was acknowledged before its `open` or its lock
//! (rules 1 and 2). Any call may fail. The simulation and the promise check supply the calls.

mod checks;
mod programs;

use rustix::fs::OFlags;
use strum::VariantArray;

pub use self::checks::Ledger;
pub use self::programs::{Program, Role};
use crate::workload::Result;

/// How a call reaches the mount.
#[derive(Clone, Copy, Debug, PartialEq, VariantArray)]
pub enum Method {
    /// `pread` or `pwrite`, with a page-aligned buffer.
    Synchronous,
    /// `io_submit`.
    Asynchronous,
    /// `sendfile`. A write is synchronous instead.
    PageCache,
}

/// One process's calls on the files in the root of a mount.
#[expect(async_fn_in_trait, reason = "no future is sent between threads")]
pub trait DataCalls {
    /// An open file.
    type File;

    /// `open`.
    async fn open_file(&self, name: &str, flags: OFlags) -> Result<Self::File>;
    /// `fstat`.
    async fn get_size(&self, file: &Self::File) -> Result<u64>;
    /// One call that reads up to `length` bytes.
    async fn read_range(
        &self,
        file: &Self::File,
        offset: u64,
        length: usize,
        method: Method,
    ) -> Result<Vec<u8>>;
    /// One call that writes `data`. Returns its byte count.
    async fn write_range(
        &self,
        file: &Self::File,
        offset: u64,
        data: &[u8],
        method: Method,
    ) -> Result<usize>;
    /// `lseek` with `SEEK_DATA` if `is_data`, and otherwise with `SEEK_HOLE`.
    async fn seek_extent(&self, file: &Self::File, offset: u64, is_data: bool) -> Result<u64>;
    /// Waits for an exclusive `flock`, which lasts until `file` is closed.
    async fn lock_file(&self, file: &Self::File) -> Result<()>;
    /// `close`.
    async fn close_file(&self, file: Self::File) -> Result<()>;
}
