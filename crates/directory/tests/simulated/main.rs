//! Directories on a simulated grid.

mod entries;
mod faults;
mod scale;
mod support;
mod trash;
