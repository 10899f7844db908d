//! Directories on a simulated grid.

mod bulk;
mod clocks;
mod committers;
mod creations;
mod distant_writer;
mod entries;
mod faults;
mod format_1;
mod full_grid;
mod outcomes;
mod renames;
mod round_trips;
mod saves;
mod scale;
mod schedules;
mod snapshots;
mod subtree_states;
mod support;
mod transactions;
mod trash;
mod tree_purges;
