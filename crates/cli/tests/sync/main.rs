//! Tests `sync`, `du` and the encodings of copies.

#[path = "../common/mod.rs"]
mod common;
mod conflicts;
mod encodings;
mod harness;
mod increments;
mod interruptions;
mod links;
mod properties;
mod usage;
