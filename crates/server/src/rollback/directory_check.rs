//! Examines the data directory before the store writes to it: whose it is, and whether another program
//! has overwritten its files.

use std::time::{Duration, SystemTime};

use truckee_protocol::ServerId;
use truckee_store::{Disk, LOG_PATH, is_log_end_current};

use super::detector::{HISTORY_PATH, record_overwrite};
use super::state_file::{read_state_file, write_state_file};
use crate::ServerError;

pub(super) const IDENTITY_PATH: &str = "server-id";
/// A write sets both times of the log. The end of a `fallocate` may set only the change time.
const MAX_CHANGE_DELAY: Duration = Duration::from_millis(50);
/// Earlier releases did not set the modification time of the boot history, so it follows the creation.
const MAX_WRITE_DELAY: Duration = Duration::from_secs(10);

pub(crate) struct DirectoryCheck {
    has_identity: bool,
    /// Whether the files were restored in place, which keeps their creation times.
    pub(super) is_overwritten: bool,
}

fn is_within(time: SystemTime, start_time: SystemTime, max_delay: Duration) -> bool {
    time.duration_since(start_time).is_ok_and(|delay| delay <= max_delay)
}

impl DirectoryCheck {
    /// Fails, without a write, if `disk` belongs to another server than `id`. Blocks.
    pub(crate) fn examine_directory(disk: &dyn Disk, id: ServerId) -> Result<Self, ServerError> {
        let owner = read_state_file::<ServerId>(disk, IDENTITY_PATH)?;
        if let Some(owner) = owner.filter(|owner| *owner != id) {
            return Err(ServerError::ForeignDataDirectory { owner, id });
        }
        let get_times = |path| disk.open_file(path).ok()?.get_times();
        // A copy that preserves times sets the log's modification time back. `chown` leaves the same
        // times. If the record of the log's end is current, the store notices an older log by itself.
        let is_log_restored = get_times(LOG_PATH)
            .is_some_and(|times| times.change_time > times.modification_time + MAX_CHANGE_DELAY)
            && !is_log_end_current(disk);
        // Any other copy advances that of the boot history, which the server only replaces.
        let max_delay = if owner.is_some() { Duration::ZERO } else { MAX_WRITE_DELAY };
        let is_history_restored = get_times(HISTORY_PATH).is_some_and(|times| {
            times.creation_time.is_some_and(|it| !is_within(times.modification_time, it, max_delay))
        });
        let is_overwritten = is_log_restored || is_history_restored;
        if is_overwritten {
            record_overwrite(disk)?;
        }
        Ok(Self { has_identity: owner.is_some(), is_overwritten })
    }

    /// Names `id` as the directory's owner. Call it once this release has written the boot history.
    pub(super) fn record_owner(&self, disk: &dyn Disk, id: ServerId) {
        if !self.has_identity
            && let Err(error) = write_state_file(disk, IDENTITY_PATH, &id)
        {
            tracing::warn!(%error, path = IDENTITY_PATH, "cannot record the directory's owner");
        }
    }
}
