//! Tells a clean stop from an unclean one, after which shares wait for their silent members.
//!
//! One power loss can make more disks drop their last writes than the sync rule tolerates. The intact
//! holders then restore those writes, provided that no share votes before they have answered.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use truckee_protocol::SyncState;
use truckee_protocol::machine::share::ShareHost;
use truckee_store::{Disk, StoreError};

use super::state_file::{read_state_file, save_state_file};

/// Holds the identifier of the last boot that ended with a clean stop.
const CLEAN_STOP_PATH: &str = "clean-stop";

pub(crate) struct MemberWait {
    disk: Arc<dyn Disk>,
    clean_boot_id: Option<u128>,
    deadline: Instant,
}

impl MemberWait {
    /// Starts a wait of `timeout`. Blocks.
    pub(crate) fn open(disk: Arc<dyn Disk>, timeout: Duration) -> Result<Self, StoreError> {
        let clean_boot_id = read_state_file(&*disk, CLEAN_STOP_PATH)?;
        Ok(Self { disk, clean_boot_id, deadline: Instant::now() + timeout })
    }

    /// Returns the time until the wait times out, or `None` if it has.
    pub(crate) fn get_remaining_time(&self) -> Option<Duration> {
        self.deadline.checked_duration_since(Instant::now()).filter(|time| !time.is_zero())
    }

    /// Returns whether `share` still waits: it last voted in a boot without a clean stop, and the
    /// operator has not declared its disk current.
    pub(crate) fn applies_to_share(&self, share: &impl ShareHost) -> bool {
        self.get_remaining_time().is_some()
            && self.clean_boot_id != Some(share.get_control().synced_boot_id)
            && share.get_sync_state() != SyncState::Synced
    }

    /// Records that the boot `boot_id` ends with a clean stop.
    pub(crate) async fn record_clean_stop(&self, boot_id: u128) {
        if let Err(error) = save_state_file(&self.disk, CLEAN_STOP_PATH, boot_id).await {
            tracing::warn!(%error, path = CLEAN_STOP_PATH, "cannot record the clean stop");
        }
    }
}
