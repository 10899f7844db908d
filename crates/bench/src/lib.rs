//! A load generator that verifies every byte that it reads.
//!
//! [`prepare_files`] fills files with known content and returns a [`Manifest`]. [`run_load`] drives
//! them from many simulated clients and returns a [`Report`], which merges with those of other
//! machines. All clients of one file live in one process, where they share its exact model.
//!
//! [`run_farm`] offers the load of a render farm instead, which is mostly on directories.

mod content;
mod driver;
mod farm;
mod histogram;
mod history;
mod interface;
mod manifest;
mod model;
mod operations;
mod prepare;
mod range_lock;
mod report;
mod run;
mod scan;
mod snapshot;
mod summary;
mod timer;
mod workers;
mod workload;

pub use farm::{FarmLoad, FarmOptions, FarmReport, create_farm_root, delete_farm_root, run_farm};
pub use interface::{Interface, ServiceCommand};
pub use manifest::{Manifest, Part};
pub use prepare::{delete_files, prepare_files};
pub use report::Report;
pub use run::{RunOptions, run_load};
pub use snapshot::remove_snapshots;
pub use timer::PreciseTimer;
pub use workers::Workers;
pub use workload::{SizeMix, Workload};
