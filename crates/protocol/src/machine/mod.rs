//! The protocol's roles as state machines without I/O, clocks, randomness or cryptography.
//!
//! A role that sends requests has `handle_event(event, &mut actions)`. Its driver authenticates each
//! record before it becomes an event, and carries out the actions in order. The share only answers
//! requests, so it has one method for each, and logs through [`share::ShareHost`].
//!
//! The servers, the clients and the model checker drive the same machines.

pub mod first_start;
pub mod lease;
pub mod placement;
pub mod reader;
pub mod recovery;
pub mod repair;
pub mod share;
mod timer;
pub mod writer;

pub use timer::Timer;
