//! Checks that several clients of one directory tree behave like one file system.
//!
//! [`workload`] runs random programs on any [`workload::FileSystem`] and records their calls.
//! [`checker`] searches for an order of those calls that a sequential model accepts. [`simulation`]
//! supplies the production mount and directory code on a simulated grid, injects faults, and audits
//! the servers. The command's `mount` test supplies real mounts instead. [`large_files`] is a second
//! workload, which checks its own reads.

pub mod checker;
pub mod large_files;
pub mod simulation;
pub mod workload;
