//! Runs the workload on production mounts and directories in a seeded simulation of the grid.

mod audit;
mod commands;
mod data_calls;
mod faults;
mod forwarding;
mod kernel;
mod large_files;
mod machine;
mod page_cache;
mod runner;
mod saves;
mod scenario;
mod snapshots;
mod system_calls;

pub use forwarding::FIRST_FORWARDING_FAULT_SEED;
pub use large_files::{LargeFileScenario, run_large_file_seed};
pub use runner::{Report, Summary, check_seeds, run_seed, run_seeds};
pub use saves::run_save_seed;
pub use snapshots::FIRST_SNAPSHOT_SEED;

use crate::checker::Id;

/// A simulated file stores its object identifier as its group, above every real group.
const FIRST_GROUP_ID: u32 = 3 << 30;

fn encode_object_id(id: Id) -> u32 {
    FIRST_GROUP_ID + id
}

fn decode_object_id(group_id: u32) -> Option<Id> {
    group_id.checked_sub(FIRST_GROUP_ID)
}
