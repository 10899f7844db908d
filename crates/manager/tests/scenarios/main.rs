//! Managers on a simulated grid of production servers.

mod administration;
mod failures;
mod handover;
mod liars;
mod load;
mod rebalancing;
mod reclamation;
mod support;
