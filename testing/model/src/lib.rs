//! A model check of the write, read, recovery and move protocols.
//!
//! It runs the state machines of `truckee_protocol::machine`. The model supplies only their
//! environment: the network, the disks, the transfers of blocks, and the faults.
//!
//! - A request and its reply are one step, which may never happen. Any request with a signed record
//!   may also reach any server at any later time with no reply. Together these cover loss, delay,
//!   duplication and reordering. A timer may expire at any time, or never.
//! - A process that dies, and a rack that is down, take no further step. Durability is an
//!   invariant over every pair of racks.
//! - A lying server has no state. It grants every vote, reports any signed records, and coordinates
//!   recoveries under any ballot.
//! - A server restarts on what it has synced, or on a snapshot. It is not rolled back while a round in
//!   progress counts its reply, since it would be one more liar in that round.

mod audits;
mod catalog;
mod catalog_register;
mod certificates;
mod counterexample;
mod coverage;
mod drivers;
mod exhaustive;
mod fetches;
mod first_start;
mod hashed;
mod invariants;
mod leases;
mod liars;
mod model;
mod mutation;
mod progress;
mod random;
mod ranges;
mod records;
mod retention;
mod run;
mod scenario;
mod servers;
mod snapshots;
mod state;
mod step;
mod symmetry;
mod tasks;
mod transition;

pub use catalog::exhaustive::{list_exhaustive_scenarios, list_large_exhaustive_scenarios};
pub use catalog::mutated::build_mutated_scenario;
pub use catalog::random::{RANDOM_FAMILIES, ScenarioBuilder, build_default_scenario};
pub use catalog_register::{RegisterMutation, RegisterScenario};
pub use counterexample::Counterexample;
pub use coverage::{Coverage, Milestone};
pub use exhaustive::explore_all_states;
pub use first_start::{FirstStartMutation, FirstStartScenario};
pub use invariants::Property;
pub use leases::*;
pub use mutation::Mutation;
pub use random::explore_random_runs;
pub use scenario::{Availability, Bodies, Move, Rollbacks, Scenario};
