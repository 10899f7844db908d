//! The access log of a server or a site cache: which credential used which file, how, and in which minute.
//!
//! A request only updates a counter in memory, and a thread writes the files. `docs/audit.md` is the manual.

mod classification;
mod files;
mod handler;
mod log;
mod record;
mod table;

pub use files::{LOG_EXTENSION, read_records};
pub use log::AccessLog;
pub use record::{AccessKind, AccessRecord, AccessTotals};
