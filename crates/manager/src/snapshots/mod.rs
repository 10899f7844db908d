//! Creates and deletes snapshots, and runs their schedule.

mod absence;
mod consensus;
mod schedule;
mod summary;

use std::time::Duration;

use tokio::time::sleep;
use truckee_format::PublicKey;
use truckee_protocol::{
    Catalog, CatalogError, STAMP_WINDOW, Snapshot, SnapshotPeriod, SnapshotSchedule,
    validate_snapshot_name,
};
use truckee_quorum::{Failure, Unavailable};

use self::consensus::GridState;
pub use self::summary::SnapshotSummary;
use crate::Manager;

/// Covers the difference between the rates of this clock and a writer's.
const CLOCK_MARGIN: Duration = Duration::from_millis(100);

/// Why the snapshot catalog has not changed.
#[derive(Clone, Debug, thiserror::Error)]
pub enum SnapshotError {
    /// The result would be over a limit, or the name is invalid or taken.
    #[error(transparent)]
    Invalid(#[from] CatalogError),
    /// No snapshot has this name.
    #[error("the snapshot {0:?} does not exist, or has been deleted")]
    NotFound(String),
    /// This many servers are full.
    #[error(
        "no space: {0} servers are full, so the grid takes no new snapshot; delete snapshots or files first"
    )]
    GridFull(usize),
    /// Too few servers answered, and nothing was proposed.
    #[error("unavailable: {0}")]
    Unavailable(#[source] Unavailable),
    /// Too few servers answered after the proposal had left.
    #[error(
        "indeterminate: the change may take effect now or with the next one; repeat the command to find out: {0}"
    )]
    Indeterminate(Unavailable),
    /// The change is decided, but the servers that lack it may be a quorum of some file.
    #[error(
        "indeterminate: the change is decided, but the servers that lack it may still take writes that ignore it; \
         start them or mark them lost, and repeat the command: {0}"
    )]
    Unconfirmed(Unavailable),
}

/// The servers that have not confirmed a new catalog, each with the reason. They learn it from their peers.
pub type UnconfirmedServers = Vec<(String, Failure)>;

/// Adds a snapshot to `next`, which is the successor of the grid's catalog.
fn add_snapshot(
    mut next: Catalog,
    grid: &GridState,
    name: &str,
    period: Option<SnapshotPeriod>,
) -> Result<Catalog, SnapshotError> {
    next.snapshots.push(Snapshot {
        serial: next.serial,
        name: name.into(),
        unix_ms: grid.time.latest_ms,
        period,
    });
    next.validate()?;
    if grid.is_full() { Err(SnapshotError::GridFull(grid.full_count)) } else { Ok(next) }
}

impl Manager {
    /// Creates the snapshot `name`. It has every write that was acknowledged before the call, and none
    /// that begins after the return.
    pub async fn create_snapshot(&self, name: &str) -> Result<UnconfirmedServers, SnapshotError> {
        validate_snapshot_name(name)?;
        let mut proposed = Vec::new();
        let change = self.change_catalog(|grid| {
            if grid.catalog.find_snapshot(name).is_some_and(|snapshot| proposed.contains(snapshot))
            {
                return Ok(None);
            }
            let next = add_snapshot(grid.catalog.build_successor(), grid, name, None)?;
            proposed.extend(next.snapshots.last().cloned());
            Ok(Some(next))
        });
        let result = change.await;
        // This call may have finished the creation that an interrupted one began.
        if matches!(result, Ok(_) | Err(SnapshotError::Invalid(CatalogError::DuplicateName(_)))) {
            sleep(STAMP_WINDOW + CLOCK_MARGIN).await;
        }
        result
    }

    /// Deletes the snapshot `name`. Servers then free the versions that only it shows.
    pub async fn delete_snapshot(&self, name: &str) -> Result<UnconfirmedServers, SnapshotError> {
        let mut serial = None;
        self.change_catalog(|grid| {
            serial = serial.or(grid.catalog.find_snapshot(name).map(|snapshot| snapshot.serial));
            let serial = serial.ok_or_else(|| SnapshotError::NotFound(name.into()))?;
            let mut next = grid.catalog.build_successor();
            next.snapshots.retain(|snapshot| snapshot.serial != serial);
            Ok((next.snapshots != grid.catalog.snapshots).then_some(next))
        })
        .await
    }

    /// Sets the given counts of the schedule that all managers run. It deletes no snapshot.
    pub async fn set_snapshot_schedule(
        &self,
        hourly_count: Option<u8>,
        daily_count: Option<u8>,
    ) -> Result<UnconfirmedServers, SnapshotError> {
        self.change_catalog(|grid| {
            let schedule = SnapshotSchedule {
                hourly_count: hourly_count.unwrap_or(grid.catalog.schedule.hourly_count),
                daily_count: daily_count.unwrap_or(grid.catalog.schedule.daily_count),
            };
            let next = Catalog { schedule, ..grid.catalog.build_successor() };
            next.validate()?;
            Ok((schedule != grid.catalog.schedule).then_some(next))
        })
        .await
    }

    /// Signs the catalog again if `key`, which is about to be revoked, has signed it. The servers must have
    /// answered an earlier request of this process.
    pub async fn resign_catalog(&self, key: PublicKey) -> Result<(), SnapshotError> {
        let cell = self.pool.get_catalog_cell();
        let has_signer = || cell.get_signed_catalog().is_some_and(|it| it.manager.key == key);
        if has_signer() {
            let resign =
                |grid: &GridState| Ok(has_signer().then(|| grid.catalog.build_successor()));
            self.maintain_catalog(resign).await?;
        }
        Ok(())
    }

    /// Signs the catalog again if the roster has revoked its signer. New clients cannot write until then.
    /// The servers must have answered an earlier request of this process.
    pub async fn renew_catalog(&self) -> Result<(), SnapshotError> {
        if self.needs_catalog_renewal() {
            self.maintain_catalog(|_| Ok(None)).await?;
        }
        Ok(())
    }

    /// Returns whether the roster has revoked the signer of the newest catalog that a server has sent.
    pub(crate) fn needs_catalog_renewal(&self) -> bool {
        let cell = self.pool.get_catalog_cell();
        self.has_revoked_catalog() || cell.get_revoked_serial() > cell.get_serial()
    }
}
