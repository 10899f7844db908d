//! Snapshots of the whole grid.

mod catalog;
mod contents;
mod outcomes;
mod space;
mod stale_writes;
mod support;
mod voters;
