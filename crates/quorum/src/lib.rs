//! Talks to the servers of one file: lookup, fan-out, hedging and verified reads.
//!
//! Nothing here needs a file's keys, so clients, servers that catch up, and managers all use it.
//! Every value that leaves this crate has been checked against a signature or a hash.

mod busy;
mod cache_lease;
mod catalog;
mod collector;
mod congestion;
mod corroboration;
mod deletion;
mod fetch;
mod fork;
mod holder_audit;
mod latest;
mod lookup;
mod minority_lease;
mod own_writes;
mod pin;
mod quorum_read;
mod range_query;
mod ranking;
mod read_answers;
mod rebuild;
mod remote_file;
mod retained;
mod round;
mod segment_counts;
mod shared_round;
mod snapshot_read;
mod storage;
mod unavailable;
mod walk;
mod write_back;

pub use busy::{MAX_BUSY_WAIT, PROPOSAL_STALL_TIMEOUT, STALL_TIMEOUT};
pub use catalog::{GridRound, fetch_catalog};
pub use collector::{RangeCollector, VerifiedRange, VerifiedRun};
pub use corroboration::{audit_decision, corroborate_fork, corroborate_root};
pub use fetch::{FetchError, TreeSource, apply_changes};
pub use latest::LatestRead;
pub use pin::VersionPin;
pub use range_query::{KnownProof, RangeQuery};
pub use rebuild::{Rebuilt, RebuiltRecords};
pub use remote_file::RemoteFile;
pub use round::{Event, Round};
pub use unavailable::{Failure, Unavailable};
pub use walk::{TreeWalk, group_leaves};
