//! Snapshots of the whole grid.

mod catalog;
mod contents;
mod fences;
mod outcomes;
mod paused_writers;
mod space;
mod stale_writes;
mod support;
mod voters;
