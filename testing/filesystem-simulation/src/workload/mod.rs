//! Random programs that share a few names and files, and the record of their calls.

mod blocks;
mod calls;
mod file_system;
mod programs;
mod recorder;
mod statistics;
mod updates;

pub(crate) use blocks::encode_blocks;
pub use calls::{Client, Process};
pub use file_system::{FileSystem, Inode, Result};
pub use programs::{COUNTER_NAME, Mix, SHARED_NAME};
pub use recorder::Recorder;
pub(crate) use recorder::classify_result;
pub use statistics::{OutcomeCounts, Statistics};
pub use truckee_testkit::Random;
