//! A client's side of shared and exclusive leases. [`crate::LeaseTable`] is the server's side.

mod round;
mod session;

pub use round::{LeaseRound, LeaseRoundStep};
pub use session::{LeaseAction, LeaseEvent, LeaseSession, LeaseTerms};
