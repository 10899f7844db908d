//! Directories on a simulated grid.

mod entries;
mod faults;
mod paths;
mod scale;
mod support;
mod trash;
