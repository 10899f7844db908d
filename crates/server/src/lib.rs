//! The storage server: votes on versions, serves verifiable blocks, and repairs its own shares.
//!
//! `requests` answers callers with short synchronous steps on the store. Whatever needs other
//! servers (syncing after a restart, catch-up, joining a new placement) runs in `repair`, as at
//! most one background task for each share.

mod allocator;
mod backlog;
mod cache_budget;
mod damage_record;
mod digests;
mod disk_watchdog;
mod empty_servers;
mod error;
mod expected_store;
mod forks;
mod health;
mod hosted_share;
mod metrics;
mod options;
mod prefetch;
mod process;
mod read_quorums;
mod recovery;
mod repair;
mod requests;
mod rollback;
mod scheduler;
mod server;
mod share_host;
mod snapshots;
mod space_refusals;
mod state_lock;

pub use error::ServerError;
pub use expected_store::{StoreCheck, compare_store, confirm_replaced_disk};
pub use options::{ServerOptions, WallClock};
pub use process::run_server;
pub use server::Server;
