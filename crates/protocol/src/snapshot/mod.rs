//! The rules of grid snapshots. `docs/snapshot-protocol.md` gives the safety argument.

mod catalog;
mod fence;
mod fence_certificate;
mod register;
mod stamper;

use std::time::Duration;

pub use catalog::{
    Catalog, CatalogCertificate, CatalogError, MAX_SNAPSHOT_COUNT, MAX_SNAPSHOT_NAME_BYTES,
    SignedCatalog, Snapshot, SnapshotPeriod, SnapshotSchedule, validate_snapshot_name,
};
pub use fence::{SNAPSHOT_FENCE_FEATURE_LEVEL, SnapshotAccess, SnapshotFence};
pub use fence_certificate::{FenceCertificate, FenceReport, FenceVote};
pub use register::{
    CatalogBallot, CatalogProposal, CatalogRegister, CatalogReply, CatalogRequest,
    SignedCatalogBallot, SignedCatalogProposal,
};
pub use stamper::Stamper;

/// A writer stamps a new write only if a successful round of R shares has started within this time.
/// The creation of a snapshot waits for as long. It covers [`crate::LEASE_RENEWAL_INTERVAL`].
pub const STAMP_WINDOW: Duration = Duration::from_secs(3);
