//! Moves bytes between the grid and local files, in bounded memory and with a progress bar.

mod download;
pub mod mode;
mod open_version;
mod replacement;
pub mod sparse;
mod upload;

pub use download::{Destination, LocalTarget};
pub use open_version::{MAX_UNPINNED_BYTES, OpenVersion};
pub use replacement::{AttributePolicy, apply_attributes, sync_parent};
pub use upload::Source;

/// The path that names standard input or standard output.
pub const STANDARD_STREAM_PATH: &str = "-";
