//! How the production disk issues its requests. journal/disk-io.md has the measurements.

use strum::{Display, EnumString, VariantNames};

/// The mechanism that keeps the event loop from waiting for the disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Display, EnumString, VariantNames)]
#[strum(serialize_all = "kebab-case")]
pub enum IoEngine {
    /// `IoUring` where the kernel permits it, and otherwise `Threads`.
    #[default]
    Auto,
    /// An io_uring that the event loop drives. It needs Linux 5.19.
    IoUring,
    /// A thread pool for everything but reads that hit the page cache.
    Threads,
}

/// The requests that bypass the page cache. Each value includes the earlier ones.
///
/// A file system without direct I/O of 512-byte sectors always behaves as `Off`.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Display, EnumString, VariantNames,
)]
#[strum(serialize_all = "kebab-case")]
pub enum DirectIo {
    /// None.
    Off,
    /// Writes of the log.
    #[default]
    Log,
    /// All reads and writes. It saves CPU and written bytes on cold data, and is off because servers
    /// have stopped with `EIO` under it. Turn it on only to measure it: see journal/disk-io.md.
    All,
}

/// The I/O settings of a [`FileSystemDisk`](super::FileSystemDisk).
#[derive(Clone, Copy, Debug, Default)]
pub struct IoOptions {
    /// How requests are executed.
    pub engine: IoEngine,
    /// Which requests bypass the page cache.
    pub direct_io: DirectIo,
}
