//! Refuses a save that would replace changes of another client that the saver has not read.
//!
//! A save is a truncation, a descriptor's first overwrite, or a rename over a file. Its base is what
//! the saving process last read or saved at that path. A process without a base has no conflict.

mod backups;
pub(crate) mod path;
pub(crate) mod record;
mod rewrite_reads;
pub(crate) mod table;
#[cfg(test)]
mod tests;

pub(crate) use self::record::{SaveBase, SaveKind};
pub(crate) use self::table::{BaseTable, MAX_PENDING_SAVE_COUNT};
