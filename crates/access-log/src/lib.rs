//! The access log of a server or a site cache: which credential used which file, how, and in which minute.
//!
//! A request only updates a counter in memory, and a thread writes the files. `docs/audit.md` is the manual.

mod classification;
mod evictions;
mod files;
mod handler;
mod log;
mod record;
mod table;

pub use evictions::list_evicted_periods;
pub use files::{LOG_EXTENSION, read_records};
pub use log::AccessLog;
pub use record::{AccessKind, AccessRecord, AccessTotals};
