//! The start time in a transaction's ID, which spares others the wait for a dead coordinator.
//!
//! Any client may abort any transaction, so a wrong time costs only a wait or a retry.

use std::ops::Range;

use truckee_client::File;

use crate::decision::TransactionId;
use crate::{Directories, Directory, Result};

/// The random bits below the time.
const TIME_SHIFT: u32 = 40;
/// The time is in seconds, and wraps around after 194 days.
const TIME_PERIOD_SECONDS: u64 = 1 << 24;
/// The ages at which a transaction is aborted at once. A higher one is a start in the future.
const EXPIRED_AGES_SECONDS: Range<u64> = 10..TIME_PERIOD_SECONDS - 24 * 3600;

/// Returns the random `id` with the start time `time_ms`.
pub(crate) fn set_start_time(id: TransactionId, time_ms: u64) -> TransactionId {
    let mask = u128::from(TIME_PERIOD_SECONDS - 1) << TIME_SHIFT;
    id & !mask | u128::from(time_ms / 1000) << TIME_SHIFT & mask
}

pub(crate) fn is_same_except_time(id: TransactionId, other_id: TransactionId) -> bool {
    set_start_time(id, 0) == set_start_time(other_id, 0)
}

impl Directory {
    /// Returns the ID of a transaction that starts now.
    pub(crate) async fn generate_transaction_id(&self) -> Result<TransactionId> {
        Ok(set_start_time(self.get_entropy().generate_u128(), self.fetch_time_ms().await?))
    }
}

impl Directories {
    /// Returns whether the transaction `id`, which `file` decides, is too old to be waited for.
    pub(crate) async fn is_transaction_expired(&self, id: TransactionId, file: &File) -> bool {
        // The IDs of earlier releases have no time.
        if self.get_feature_level() == 0 {
            return false;
        }
        let time = match self.get_clock().extrapolate_time() {
            Some(time) => time,
            None => match Box::pin(file.read_server_clocks()).await {
                Ok(reading) => self.get_clock().record_reading(reading),
                Err(_) => return false,
            },
        };
        let age_seconds = (time.get_cutoff_ms() / 1000).wrapping_sub((id >> TIME_SHIFT) as u64);
        EXPIRED_AGES_SECONDS.contains(&(age_seconds % TIME_PERIOD_SECONDS))
    }
}
