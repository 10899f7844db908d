//! The signed list of a grid's snapshots.

use std::collections::BTreeSet;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use truckee_format::{
    MAX_SNAPSHOT_VERSIONS, ProposalBody, RetainedEntry, Signable, Signed, Stamp, StampRange,
};

use crate::SignedCredential;

/// The most snapshots that exist at once.
pub const MAX_SNAPSHOT_COUNT: usize = MAX_SNAPSHOT_VERSIONS;
/// The longest name of a snapshot.
pub const MAX_SNAPSHOT_NAME_BYTES: usize = 64;

/// The interval between scheduled snapshots.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum SnapshotPeriod {
    /// One in each hour.
    Hourly,
    /// One in each day, in UTC.
    Daily,
}

/// One state of the whole grid. It shows each file's last version whose stamp is below `serial`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Snapshot {
    /// The serial of the catalog that added it.
    pub serial: Stamp,
    /// Its unique name.
    pub name: String,
    /// When it was created, in milliseconds since 1970 by the servers' clocks.
    pub unix_ms: u64,
    /// The part of the schedule that created it, and that deletes it.
    pub period: Option<SnapshotPeriod>,
}

/// How many snapshots of each period the managers keep. They create none of a period with count 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct SnapshotSchedule {
    /// The number of hourly snapshots.
    pub hourly_count: u8,
    /// The number of daily snapshots.
    pub daily_count: u8,
}

/// The snapshots that exist. The default is that of a grid which has never had one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Catalog {
    /// Increases by one with every change.
    pub serial: Stamp,
    /// The snapshots, oldest first.
    pub snapshots: Vec<Snapshot>,
    /// The schedule.
    pub schedule: SnapshotSchedule,
    /// For each [`SnapshotPeriod`], the time of its last snapshot, even if that has been deleted.
    pub last_scheduled_unix_ms: [u64; 2],
}

/// Why a catalog is malformed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CatalogError {
    /// The name is not a valid component of a path.
    #[error(
        "invalid snapshot name {0:?}: expected 1 to {MAX_SNAPSHOT_NAME_BYTES} bytes without a slash \
         or a control character, other than . and .."
    )]
    InvalidName(String),
    /// Two snapshots have this name.
    #[error("a snapshot named {0:?} already exists")]
    DuplicateName(String),
    /// The catalog or its schedule has this many snapshots.
    #[error("the grid would have {0} snapshots; the limit is {MAX_SNAPSHOT_COUNT}")]
    TooManySnapshots(usize),
    /// The snapshots' serials repeat, descend or exceed that of the catalog.
    #[error("the snapshots' serials are not strictly ascending up to that of the catalog")]
    UnorderedSerials,
}

/// Fails unless `name` may name a snapshot.
pub fn validate_snapshot_name(name: &str) -> Result<(), CatalogError> {
    let is_valid = name.len() <= MAX_SNAPSHOT_NAME_BYTES
        && !matches!(name, "" | "." | "..")
        && !name.contains(|character: char| character == '/' || character.is_control());
    if is_valid { Ok(()) } else { Err(CatalogError::InvalidName(name.into())) }
}

impl Catalog {
    /// Checks the limits, the names and the order.
    pub fn validate(&self) -> Result<(), CatalogError> {
        let SnapshotSchedule { hourly_count, daily_count } = self.schedule;
        let count = self.snapshots.len().max(usize::from(hourly_count) + usize::from(daily_count));
        let mut names = BTreeSet::new();
        for Snapshot { name, .. } in &self.snapshots {
            validate_snapshot_name(name)?;
            if !names.insert(name) {
                return Err(CatalogError::DuplicateName(name.clone()));
            }
        }
        if count > MAX_SNAPSHOT_COUNT {
            return Err(CatalogError::TooManySnapshots(count));
        }
        let is_ordered = self.snapshots.is_sorted_by(|first, second| first.serial < second.serial)
            && self.snapshots.iter().all(|it| (Stamp(1)..=self.serial).contains(&it.serial));
        if is_ordered { Ok(()) } else { Err(CatalogError::UnorderedSerials) }
    }

    /// Returns a catalog with the same contents and the next serial.
    pub fn build_successor(&self) -> Self {
        Self { serial: Stamp(self.serial.0.saturating_add(1)), ..self.clone() }
    }

    /// Returns the snapshot with `name`.
    pub fn find_snapshot(&self, name: &str) -> Option<&Snapshot> {
        self.snapshots.iter().find(|snapshot| snapshot.name == name)
    }

    /// Returns whether the newest snapshot would show `body`, which may therefore only be repeated.
    pub fn is_stale_body(&self, body: &ProposalBody) -> bool {
        self.snapshots.last().is_some_and(|newest| body.stamp < newest.serial)
    }

    /// Returns whether a snapshot up to `fence_serial` would show `body`.
    pub fn is_fenced_body(&self, body: &ProposalBody, fence_serial: Stamp) -> bool {
        self.snapshots.iter().any(|it| body.stamp < it.serial && it.serial <= fence_serial)
    }

    /// Returns whether a snapshot in `range` exists in this catalog, or may exist in a later one.
    pub fn needs_range(&self, range: StampRange) -> bool {
        self.serial < range.through || self.snapshots.iter().any(|it| range.contains(it.serial))
    }

    /// Returns `entry` without a stamp range that no snapshot needs, or `None` if no reason remains.
    pub fn prune_entry(&self, entry: &RetainedEntry) -> Option<RetainedEntry> {
        let stamps = entry.stamps.filter(|range| self.needs_range(*range));
        Some(RetainedEntry { stamps, ..entry.clone() }).filter(RetainedEntry::has_reason)
    }
}

/// A decided catalog and the credential of its signer.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct CatalogCertificate {
    /// The catalog.
    pub catalog: Arc<Catalog>,
    /// The manager that signed it.
    pub manager: SignedCredential,
}

impl Signable for CatalogCertificate {
    const DOMAIN: &'static str = "snapshot-catalog";
}

/// A decided catalog, signed by a manager.
pub type SignedCatalog = Signed<CatalogCertificate>;
