//! Decides whether a history of file system calls is linearizable. It uses no code of the product.
//!
//! A path walk is not atomic in POSIX, so calls are those of the `openat` family: each names a
//! directory by a descriptor that an earlier lookup returned.

mod footprint;
mod history;
mod model;
mod refusals;
mod search;
#[cfg(test)]
mod tests;

pub use history::{
    Block, Call, Change, ClientId, Conditions, Id, Kind, Location, Name, Operation, Outcome, ROOTS,
    Refusal, Removal, Replacement,
};
pub use model::INITIAL_MODE;
pub use search::{Violation, check_history};
