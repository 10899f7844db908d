//! A model check of the write, read and move protocols that runs the production rules.
//!
//! The model replaces I/O and keeps the decisions: `rules` turns its small integers into real
//! records and calls `Acceptor`, `Takeover`, `SyncRound`, `Quorums`, `PlacementRegister` and
//! `ShareReport`.
//!
//! - A request and its reply are one step, which may never happen. Any signed proposal, root or
//!   placement may also reach any server at any later time with no reply. Together these cover
//!   loss, delay, duplication and reordering.
//! - A process that dies, and a rack that is down, take no further step. Durability is an
//!   invariant over every pair of racks.
//! - A lying server has no state. It acknowledges everything, and each of its reports is empty or
//!   replays any signed record.
//! - A server restarts on its disk or on a snapshot of it. It is not rolled back while a round in
//!   progress counts its reply, since it would be one more liar in that round.

mod actors;
mod catalog;
mod exhaustive;
mod invariants;
mod mutation;
mod progress;
mod random;
mod restart_catalog;
mod rules;
mod scenario;
mod servers;
mod state;
mod transition;

pub use catalog::{
    build_default_scenario, build_mutated_scenario, build_small_scenario,
    list_exhaustive_scenarios, list_large_exhaustive_scenarios,
};
pub use exhaustive::explore_all_states;
pub use invariants::Property;
pub use mutation::Mutation;
pub use random::explore_random_runs;
pub use restart_catalog::build_restart_scenario;
pub use scenario::{Move, Rollbacks, Scenario};
pub use transition::{Counterexample, Coverage, Milestone};
