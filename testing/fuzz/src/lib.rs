//! Fuzz targets: functions that feed bytes to the production code, in process.
//!
//! An input fails if it causes a panic, breaks a target's assertion, or raises the heap by more
//! than the target's bound. `journal/fuzzing.md` has the commands. No production binary depends on
//! this crate.

mod allocator;
mod choices;
mod damage;
mod driver;
mod fixture;
mod history;
mod mutation;
mod sender;
mod targets;
mod workload;

pub use driver::{Failure, Inputs, Target, Verdict};
pub use targets::{TARGETS, find_target};
