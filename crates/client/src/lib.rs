//! The async client library of the Truckee storage grid.
//!
//! A [`Client`] creates and opens [`File`]s. Every change is one atomic version that is durable when
//! the call returns. Every read is verified and comes from one version, at least as new as any
//! write that was acknowledged before the read began.
//!
//! ```no_run
//! use truckee_client::{Client, Edit, Encoding};
//!
//! # async fn run() -> Result<(), Box<dyn std::error::Error>> {
//! let client = Client::from_config_file(None)?;
//! let file = client.create_file(Encoding::default(), 60 << 30).await?;
//! let receipt = file.write(4096, "first take").await?;
//!
//! // Two ranges in one version, unless someone else has written meanwhile.
//! let edit = Edit::new().write(0, "header").append("trailer").if_version(receipt.version);
//! file.commit(edit).await?;
//!
//! assert_eq!(file.read(4096, 10).await?.data, "first take");
//! client.flush_requests().await;
//! # Ok(())
//! # }
//! ```
//!
//! # Outcomes of a write
//!
//! | Result | The write |
//! |---|---|
//! | `Ok` | is applied, and survives the loss of any two racks |
//! | [`Error::Indeterminate`] | may or may not be applied; [`File::resolve_write`] tells |
//! | any other error | is not applied, and never will be |
//!
//! Dropping the future of a write does not cancel the write.

mod cache;
mod check;
mod client;
mod create;
mod data_map;
mod edit;
mod error;
mod extended_attributes;
mod extents;
mod file;
mod flush;
mod lease;
mod observer;
mod prefetch;
mod range_list;
mod range_reader;
mod read;
mod recoded;
pub mod relay;
mod replacement_mark;
mod resolve;
mod salvage;
mod server_status;
mod server_time;
mod snapshots;
#[doc(hidden)]
pub mod spill_file;
mod stream;
mod tiers;
mod tree_level;
mod versions;
mod write;

pub use cache::{DEFAULT_CACHE_BYTES, MAX_CACHE_BYTES};
pub use check::{CheckReport, ShareHealth, ShareState};
pub use client::{Client, ClientOptions, MAX_TIMEOUT};
pub use data_map::ExtentFinder;
pub use edit::{Edit, MAX_EDIT_BYTES, Retention, WriteReceipt};
pub use error::{Error, PendingWrite, Result};
pub use extended_attributes::ExtendedAttributes;
pub use extents::split_at_zeros;
pub use file::{ContentId, File, FileStatus, ShareLocation};
pub use flush::CleanupGuard;
pub use lease::{Lease, LeaseHolder};
pub use observer::{Observer, Operation};
pub use prefetch::{PrefetchBudget, Prefetcher, ReadSource};
pub use range_list::RangeList;
pub use read::{MAX_READ_BYTES, PinnedReader, ReadResult, VersionView};
pub use salvage::{SalvagedChunk, SalvagedVersion};
pub use server_time::{Clock, GridClock};
pub use stream::{MAX_UNSTAGED_BYTES, StreamPosition};
pub use tiers::MIN_CACHED_BYTES;
pub use tree_level::TreeLevel;
pub use truckee_format::{
    Capability, Encoding, FileId, MAX_FILE_BYTES, MAX_METADATA_BYTES, MAX_WHOLE_REPLACEMENTS,
    ShareIndex, Version,
};
pub use truckee_protocol::{
    BootTime, CACHE_LEASE_TERM, Catalog, LEASE_LIFETIME, LeaseMode, LeasePurpose, LockedRanges,
    Snapshot,
};
pub use truckee_quorum::Unavailable;
pub use versions::{DEFAULT_VERSION_RETENTION, RetainedVersion, SaveLimiter, VersionRecord};
pub use write::expiry::Expiry;
