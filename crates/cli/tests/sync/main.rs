//! Tests `sync`, `du`, the encodings of copies, and the guards of `recode` and `snapshot restore`.

#[path = "../common/mod.rs"]
mod common;
mod conflicts;
mod directory_records;
mod encodings;
mod file_systems;
mod harness;
mod increments;
mod interruptions;
mod leases;
mod links;
mod open_bugs;
mod overlaps;
mod properties;
mod random_trees;
mod removals;
mod restores;
mod source_moves;
mod unfinished_moves;
mod usage;
