//! Moves bytes between the grid and local files, in bounded memory and with a progress bar.

mod download;
mod latest;
mod upload;

pub use download::Destination;
pub use latest::LatestVersion;
pub use upload::Source;

/// The path that names standard input or standard output.
pub const STANDARD_STREAM_PATH: &str = "-";
