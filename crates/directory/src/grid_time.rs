//! The time by which trash and unfinished creations expire.
//!
//! [`GridTime`] has the rule.

use std::time::{Duration, SystemTime};

use tokio::time::timeout;
use truckee_protocol::GridTime;

use crate::tree::Tree;
use crate::{Directory, Result, TrashId, TrashedEntry};

/// The last millisecond of the year 9999, to which times are cut.
pub(crate) const MAX_TIME_MS: u64 = 253_402_300_799_999;

/// After this wait for the servers' clocks, the client's boot clock measures a removal that needs no confirmation.
const CLOCK_TIMEOUT: Duration = Duration::from_secs(2);

/// The client that confirms a trash entry.
#[derive(Clone, Copy)]
pub(crate) enum Confirmer {
    /// It has just committed the removal, so a new stamp is the removal time.
    Remover,
    /// It may run any time after the commit, so a new stamp moves only the expiry.
    Purge,
}

pub(crate) fn convert_time(time_ms: u64) -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::from_millis(time_ms.min(MAX_TIME_MS))
}

impl Directory {
    /// Returns the time by which trash expires. This machine and a majority of the servers have reached it.
    pub async fn fetch_grid_time(&self) -> Result<SystemTime> {
        self.fetch_cutoff_ms().await.map(convert_time)
    }

    /// Returns that time in milliseconds since 1970.
    pub(crate) async fn fetch_cutoff_ms(&self) -> Result<u64> {
        Ok(self.fetch_recent_time().await?.get_cutoff_ms().min(MAX_TIME_MS))
    }

    /// Returns the start of a period whose early end destroys no acknowledged data.
    pub(crate) async fn fetch_time_ms(&self) -> Result<u64> {
        Ok(self.fetch_recent_time().await?.get_stamp_ms().min(MAX_TIME_MS))
    }

    /// Returns the time by the servers alone, for work that a fast clock of this client must not delay.
    pub(crate) async fn fetch_server_time_ms(&self) -> Result<u64> {
        Ok(self.fetch_recent_time().await?.servers.latest_ms.min(MAX_TIME_MS))
    }

    /// With a recent reading it takes no round trip.
    async fn fetch_recent_time(&self) -> Result<GridTime> {
        match self.directories.get_clock().extrapolate_time() {
            Some(time) => Ok(time),
            None => Box::pin(self.read_server_clocks()).await,
        }
    }

    pub(crate) async fn read_server_clocks(&self) -> Result<GridTime> {
        let reading = self.get_file().read_server_clocks().await?;
        Ok(self.directories.get_clock().record_reading(reading))
    }

    fn build_removal_stamp(&self, time: GridTime, retention: Duration) -> (u64, TrashId) {
        let start_ms = if retention.is_zero() { time.get_cutoff_ms() } else { time.get_stamp_ms() };
        let id = TrashId::generate(start_ms, retention, self.get_entropy());
        (time.get_stamp_ms().min(MAX_TIME_MS), id)
    }

    /// Returns the removal time and the identifier of a new trash entry. After a pause they are too early,
    /// so [`Self::confirm_removal`] must follow the commit.
    pub(crate) async fn stamp_removal(&self) -> Result<(u64, TrashId)> {
        let retention = self.directories.get_options().trash_retention;
        Ok(self.build_removal_stamp(self.fetch_recent_time().await?, retention))
    }

    /// Confirms the stamp of `trashed`, which this client has just committed. Returns its identifier.
    pub(crate) async fn confirm_removal(&self, trashed: &TrashedEntry) -> Result<TrashId> {
        if trashed.get_retention().is_zero() {
            return Ok(trashed.id);
        }
        if trashed.is_unconfirmed {
            // The removal has succeeded. After a failure, the first purge starts its period again.
            return Ok(self
                .confirm_trashed_entry(trashed, Confirmer::Remover)
                .await
                .unwrap_or(trashed.id));
        }
        // A successful round replaces the reading.
        let _ = timeout(CLOCK_TIMEOUT, self.read_server_clocks()).await;
        match self.directories.get_clock().estimate_time().filter(|it| is_late_stamp(trashed, *it))
        {
            Some(time) => self.write_removal_stamp(trashed, time, Confirmer::Remover).await,
            None => Ok(trashed.id),
        }
    }

    /// Lets the committed entry `trashed` expire, after a new stamp if that is late. Returns its identifier.
    pub(crate) async fn confirm_trashed_entry(
        &self,
        trashed: &TrashedEntry,
        confirmer: Confirmer,
    ) -> Result<TrashId> {
        self.write_removal_stamp(trashed, self.read_server_clocks().await?, confirmer).await
    }

    /// `time` must follow the commit of `trashed`.
    async fn write_removal_stamp(
        &self,
        trashed: &TrashedEntry,
        time: GridTime,
        confirmer: Confirmer,
    ) -> Result<TrashId> {
        let (id, sealer) = (trashed.id, self.get_sealer()?.clone());
        let (time_ms, new_id) = match is_late_stamp(trashed, time) {
            true => self.build_removal_stamp(time, trashed.get_retention()),
            false => (trashed.removal_time_ms, id),
        };
        let write_stamp = move |tree: &mut Tree| {
            let trashed = tree.get_trashed_entry(id, &sealer)?.filter(|it| !it.is_purging);
            let Some(mut trashed) = trashed else { return Ok(()) };
            (trashed.id, trashed.is_unconfirmed) = (new_id, false);
            match confirmer {
                Confirmer::Remover => trashed.removal_time_ms = time_ms,
                Confirmer::Purge => trashed.restart_retention(time_ms),
            }
            if new_id != id {
                tree.remove_value(&id.to_key())?;
            }
            tree.put_trashed_entry(&trashed, &sealer)
        };
        self.apply_change(write_stamp).await.map(|()| new_id)
    }
}

/// Returns whether a commit at `time` leaves `trashed` too little of its retention period.
fn is_late_stamp(trashed: &TrashedEntry, time: GridTime) -> bool {
    Duration::from_millis(time.get_stamp_ms().saturating_sub(trashed.removal_time_ms))
        > GridTime::compute_max_stamp_age(trashed.get_retention())
}
