//! Deterministic scenarios on a simulated grid.

mod byte_model;
mod capabilities;
mod catch_up;
mod creation;
mod data_retention;
mod dead_writer;
mod edit_cost;
mod fast_votes;
mod forks;
mod handover;
mod keyless_recovery;
mod leases;
mod liars;
mod old_disks;
mod overload;
mod pending_versions;
mod power_loss;
mod racing_writers;
mod raw_writer;
mod regressions;
mod round_trips;
mod shared_rounds;
mod sparse_replacement;
mod streaming_reader;
mod support;
mod voting_rules;
