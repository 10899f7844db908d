//! Keeps changes that cannot be committed in a local directory.

pub(crate) mod reader;
pub(crate) mod unreported_drops;
pub(crate) mod writer;
