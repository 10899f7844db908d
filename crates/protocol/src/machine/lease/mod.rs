//! A client's side of leases. [`crate::LeaseTable`] and [`crate::CacheGrants`] are the server's side.

mod cache_holder;
mod fence;
mod round;
mod server_clocks;
mod session;

pub use cache_holder::{CacheGrant, CacheLeaseHolder};
pub use fence::{FenceEvent, FenceMachine, FenceStep, GrantVerifier};
pub use round::{LeaseRound, LeaseRoundStep};
pub use server_clocks::ServerClocks;
pub use session::{LeaseAction, LeaseEvent, LeaseSession, LeaseTerms, RenewalVerdict};
