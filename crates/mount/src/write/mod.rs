//! The changes that a mount buffers.

pub(crate) mod attribute_change;
pub(crate) mod changes;
pub(crate) mod extended_attributes;
pub(crate) mod retention;

pub(crate) use truckee_client::spill_file;
