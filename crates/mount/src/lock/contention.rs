//! Acquires the lease of a lock, so that competing upgrades do not livelock.
//!
//! SQLite takes a read lock and then upgrades it, and starts again if either fails. Between mounts an
//! upgrade conflicts with every other read lock. So all upgrades but the first fail at once, and new
//! readers stay behind the first for as long as it waits for the others to unlock.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;
use truckee_client::{Error, File, Lease, LeaseMode, Result};

/// How long a request that must not block waits for a holder that may already have closed its
/// descriptor. The kernel reports the last close only after `close` has returned.
pub(crate) const RELEASE_DELAY: Duration = Duration::from_millis(100);
/// The round trips for which an upgrade waits. A rival needs about ten from its read lock to its unlock.
const UPGRADE_ROUND_TRIP_COUNT: u32 = 20;
const MIN_UPGRADE_DELAY: Duration = Duration::from_millis(250);
const MAX_UPGRADE_DELAY: Duration = Duration::from_secs(2);
const DEADLOCK_RETRY_DELAY: Duration = Duration::from_millis(10);

/// Waits for the lease until `interrupt`. An upgrade also fails behind another client's, once that has
/// lasted too long to be one that must not block.
pub(crate) async fn acquire_with_blocking(
    file: &File,
    mode: LeaseMode,
    is_upgrade: bool,
    interrupt: &CancellationToken,
) -> Result<Lease> {
    let mut deadline = None;
    loop {
        let result = file.wait_for_lease_until(mode, is_upgrade, interrupt.cancelled()).await;
        let deadline =
            *deadline.get_or_insert(Instant::now() + MAX_UPGRADE_DELAY + MIN_UPGRADE_DELAY);
        let is_deadlocked =
            matches!(result, Err(Error::Leased { .. })) && !interrupt.is_cancelled();
        if !is_deadlocked || Instant::now() > deadline {
            return result;
        }
        sleep(DEADLOCK_RETRY_DELAY).await;
    }
}

/// Waits for the lease for as long as an upgrade does.
async fn wait_for_upgrade(file: &File, mode: LeaseMode, is_upgrade: bool) -> Result<Lease> {
    let start_time = Instant::now();
    // This is first polled after the first attempt, which measures a round trip.
    let stop = async {
        let delay = start_time.elapsed() * UPGRADE_ROUND_TRIP_COUNT;
        sleep(delay.clamp(MIN_UPGRADE_DELAY, MAX_UPGRADE_DELAY)).await;
    };
    file.wait_for_lease_until(mode, is_upgrade, stop).await
}

/// Fails with [`Error::Leased`] if another client's lease conflicts for longer than a short delay.
pub(crate) async fn acquire_without_blocking(
    file: &File,
    mode: LeaseMode,
    is_upgrade: bool,
) -> Result<Lease> {
    if is_upgrade {
        return wait_for_upgrade(file, mode, true).await;
    }
    let result = file.wait_for_lease_until(mode, false, sleep(RELEASE_DELAY)).await;
    if mode == LeaseMode::Exclusive
        || !matches!(result, Err(Error::Leased { .. }))
        || file.list_leases().await?.iter().any(|holder| holder.mode == LeaseMode::Exclusive)
    {
        return result;
    }
    // Only a waiter is ahead. Unless it is an upgrade, it may wait for good, and the reader passes it.
    match wait_for_upgrade(file, mode, false).await {
        Err(Error::Leased { .. }) => file.acquire_lease(mode).await,
        result => result,
    }
}
