//! Creates the hourly and daily snapshots. The catalog holds the schedule, so any manager can run it.

use std::convert::Infallible;
use std::time::{Duration, UNIX_EPOCH};

use tokio::time::{Instant, sleep};
use truckee_protocol::{Catalog, SnapshotPeriod};

use super::consensus::GridState;
use super::{SnapshotError, add_snapshot};
use crate::Manager;

const CHECK_INTERVAL: Duration = Duration::from_secs(2);
const RETRY_DELAY: Duration = Duration::from_secs(30);
/// How long the servers' time is extrapolated.
const MAX_READING_AGE: Duration = Duration::from_hours(2);
/// The end of the year 9999.
const MAX_UNIX_MS: u64 = 253_402_300_799_000;

fn get_kept_count(catalog: &Catalog, period: SnapshotPeriod) -> usize {
    match period {
        SnapshotPeriod::Hourly => catalog.schedule.hourly_count.into(),
        SnapshotPeriod::Daily => catalog.schedule.daily_count.into(),
    }
}

pub(super) fn format_time(unix_ms: u64) -> String {
    let time = UNIX_EPOCH + Duration::from_millis(unix_ms.min(MAX_UNIX_MS));
    humantime::format_rfc3339_seconds(time).to_string()
}

/// Returns when the schedule of `catalog` requires its next snapshot, or 0 for a period's first one.
pub(super) fn find_due_time_ms(catalog: &Catalog) -> Option<u64> {
    let periods = [(SnapshotPeriod::Hourly, 3_600_000), (SnapshotPeriod::Daily, 86_400_000)];
    let compute_due_time =
        |(period, length_ms)| match catalog.last_scheduled_unix_ms[period as usize] {
            0 => 0,
            last_ms => (last_ms.min(MAX_UNIX_MS) + 1).next_multiple_of(length_ms),
        };
    let periods = periods.into_iter().filter(|(period, _)| get_kept_count(catalog, *period) > 0);
    periods.map(compute_due_time).min()
}

/// Returns the name of the snapshot of `period` at `unix_ms`, such as `hourly-2027-01-09T14Z`.
fn build_snapshot_name(period: SnapshotPeriod, unix_ms: u64) -> String {
    let text = format_time(unix_ms);
    match period {
        SnapshotPeriod::Hourly => format!("hourly-{}Z", &text[.."YYYY-MM-DDTHH".len()]),
        SnapshotPeriod::Daily => format!("daily-{}", &text[.."YYYY-MM-DD".len()]),
    }
}

/// Returns a scheduled snapshot that `catalog` lacks at `unix_ms`.
fn find_due_snapshot(catalog: &Catalog, unix_ms: u64) -> Option<(SnapshotPeriod, String)> {
    let periods = [SnapshotPeriod::Hourly, SnapshotPeriod::Daily].into_iter();
    periods
        .filter(|period| get_kept_count(catalog, *period) > 0)
        .map(|period| (period, build_snapshot_name(period, unix_ms)))
        .filter(|(period, name)| {
            *name != build_snapshot_name(*period, catalog.last_scheduled_unix_ms[*period as usize])
        })
        .find(|(_, name)| catalog.find_snapshot(name).is_none())
}

/// Adds a due snapshot, and in the same change deletes the oldest ones of its period.
fn add_due_snapshot(grid: &GridState) -> Result<Option<Catalog>, SnapshotError> {
    let Some((period, name)) = find_due_snapshot(&grid.catalog, grid.unix_ms) else {
        return Ok(None);
    };
    let mut next = grid.catalog.build_successor();
    next.last_scheduled_unix_ms[period as usize] = grid.unix_ms;
    let old_count = next.snapshots.iter().filter(|it| it.period == Some(period)).count();
    let excess_count = (old_count + 1).saturating_sub(get_kept_count(&next, period));
    next.snapshots.extract_if(.., |it| it.period == Some(period)).take(excess_count).for_each(drop);
    add_snapshot(next, grid, &name, Some(period)).map(Some)
}

impl Manager {
    pub(crate) async fn run_snapshot_schedule(&self) -> Infallible {
        // The servers' time at the last change, and this process's.
        let mut clock_reading = None::<(u64, Instant)>;
        let (cell, mut checked_serial) = (self.pool.get_catalog_cell(), Default::default());
        loop {
            sleep(CHECK_INTERVAL).await;
            // Without a recent reading, any schedule is due, and the change reads the clocks.
            let unix_ms = (clock_reading.filter(|(_, time)| time.elapsed() < MAX_READING_AGE))
                .map_or(MAX_UNIX_MS, |(unix_ms, time)| {
                    unix_ms.saturating_add(time.elapsed().as_millis() as u64)
                });
            let revoked_serial = cell.get_revoked_serial();
            if find_due_snapshot(&cell.get_catalog(), unix_ms).is_none()
                && !self.has_revoked_catalog()
                && revoked_serial <= cell.get_serial().max(checked_serial)
            {
                continue;
            }
            let change = self.maintain_catalog(|grid| {
                clock_reading = Some((grid.unix_ms, Instant::now()));
                add_due_snapshot(grid)
            });
            match change.await {
                Ok(()) => checked_serial = revoked_serial,
                Err(error) => {
                    tracing::warn!(%error, "cannot run the snapshot schedule; retrying");
                    sleep(RETRY_DELAY).await;
                }
            }
        }
    }
}
