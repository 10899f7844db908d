//! Snapshots of the whole grid.

mod catalog;
mod contents;
mod space;
mod stale_writes;
mod support;
