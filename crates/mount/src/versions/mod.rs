//! The unlisted, read-only directory `.versions`, in which `NAME/` has the earlier contents of the file
//! `NAME`: its retained versions, and the files of that name in the trash. In the same way,
//! `.snapshots/NAME/` has a directory as the snapshot `NAME` shows it.
//!
//! Their inodes and descriptors join no session, so they take no lease and set no base of a save.

pub(crate) mod ancestors;
mod history;
mod names;
pub(crate) mod node;
pub(crate) mod reader;
pub(crate) mod snapshots;
pub(crate) mod table;

pub(crate) const VERSIONS_NAME: &[u8] = b".versions";
pub(crate) const SNAPSHOTS_NAME: &[u8] = b".snapshots";
