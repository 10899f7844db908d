//! Exchanges requests and notifications with Linux.

pub(crate) mod core_dumps;
pub(crate) mod dispatch;
pub(crate) mod inode_pruner;
pub(crate) mod linux;
mod parallel_writers;
pub(crate) mod request_runner;
pub(crate) mod size_probe;
mod snapshot_replies;
pub(crate) mod watchdog;
