//! Serves the requests that name an entry or an inode: lookups, listings, creations, renames and attributes.

pub(crate) mod attributes;
mod create_open;
pub(crate) mod entries;
pub(crate) mod extended_attributes;
mod lease_renewal;
mod link_count;
mod listing;
mod lock_file;
mod lookup;
mod missing_save;
mod open_retry;
mod permissions;
mod refused_rewrites;
mod rename;
mod versions;
