//! Runs the production client, server, transport and store in a deterministic simulation.
//!
//! ```
//! use truckee_client::Encoding;
//! use truckee_testkit::{GridOptions, SimulatedGrid, run_simulation};
//!
//! run_simulation(async {
//!     let grid = SimulatedGrid::start(GridOptions::default());
//!     let file = grid.create_client().create_file(Encoding::default(), 0).await.unwrap();
//!     file.write(0, "first take").await.unwrap();
//!     grid.list_holders(&file)[..2].iter().for_each(|server| grid.kill_server(*server));
//!     assert_eq!(file.read(0, 10).await.unwrap().data, "first take");
//! });
//! ```
//!
//! No production binary depends on this crate.

mod disk;
mod grid;
mod interceptor;
mod liar;
mod network;
mod random;
mod rot;
mod runtime;
mod simulation;
mod wall_clock;

pub use grid::{GridOptions, SimulatedClient, SimulatedGrid};
pub use interceptor::{Interceptor, InterceptorSlot};
pub use liar::{Coalition, Liar, Lie, Strategy, sign_requested_fence};
pub use network::{Latency, Node, NodeTraffic, Process, SimulatedNetwork};
pub use random::Random;
pub use runtime::run_simulation;
pub use simulation::{
    Coverage, Event, FIRST_ARCHIVE_SEED, FIRST_COMPARISON_SEED, FIRST_REMOVAL_RESERVE_SEED,
    FIRST_RETENTION_SEED, FIRST_SCRATCH_SEED, FIRST_SNAPSHOT_SEED, Report, SeedFailure, Summary,
    run_managed_old_disk_seed, run_managed_seed, run_old_disk_seed, run_seed, run_seeds,
    run_seeds_with, run_unbounded_old_disk_seed,
};
pub use truckee_server::WallClock;
pub use truckee_store::{Disk, DiskSnapshot, MemoryDisk, PowerLoss};
pub use wall_clock::SimulatedWallClock;
