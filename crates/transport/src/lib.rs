//! Carries requests to servers and replies back, over authenticated, multiplexed connections.
//!
//! A [`Pool`] sends requests and [`serve_link`] answers them. Both work on any [`Link`], so a
//! simulator runs the same code as TLS does. `docs/transport.md` specifies the frames and limits.

mod buffers;
mod catalog_cell;
mod link;
#[cfg(feature = "memory-network")]
mod memory;
mod pool;
mod roster_cell;
mod serve;
mod tls;
mod wire;

pub use catalog_cell::{CatalogCell, CatalogRejection};
pub use link::{Link, Network, Stream};
#[cfg(feature = "memory-network")]
pub use memory::MemoryNetwork;
pub use pool::{
    BusyReport, CallError, CredentialCell, Direction, Lane, NoticeSubscription,
    PAUSE_CHECK_INTERVAL, PauseDetector, PendingResponse, Pool, PoolOptions, ServerPenalties,
    Traffic, Transfer, WindowPermit, repeat_if_paused,
};
pub use roster_cell::RosterCell;
pub use serve::{
    ADMIN_CREDENTIAL_NAME, Admission, Caller, CallerLevels, Handler, NoticeSender, Outcome,
    RequestPermit, ServeBudget, serve_link,
};
pub use tls::{EventLoops, TlsListener, TlsNetwork, start_runtime_thread};
pub use wire::Rejection;
