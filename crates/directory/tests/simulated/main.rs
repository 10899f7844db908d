//! Directories on a simulated grid.

mod entries;
mod faults;
mod round_trips;
mod scale;
mod support;
mod trash;
