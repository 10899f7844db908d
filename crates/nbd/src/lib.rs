//! Serves one file of the grid as the default export of an NBD server.
//!
//! An [`Export`] maps block commands to grid operations, a [`Listener`] accepts clients, and
//! [`wire`] holds the protocol's parsers and encoders, which do no I/O.

#![cfg_attr(not(test), warn(clippy::disallowed_methods))]

mod connection;
mod export;
mod framing;
mod lease;
mod listener;
mod liveness;
mod outage;
mod peer;
mod receive_queue;
mod recent_writes;
mod tcp_peer;
mod transmission;
pub mod wire;
mod write_order;
mod write_runs;

pub use connection::{serve_connection, serve_network_connection};
pub use export::{Export, ExportOptions};
pub use listener::{ListenAddress, Listener};
pub use liveness::SendQueueProbe;
pub use receive_queue::{ReceiveQueueProbe, ReceiveStatus};
