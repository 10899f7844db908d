//! Creates the hourly and daily snapshots. The catalog holds the schedule, so any manager can run it.

use std::convert::Infallible;
use std::ops::Range;
use std::time::{Duration, UNIX_EPOCH};

use tokio::time::{Instant, sleep};
use truckee_protocol::{Catalog, SnapshotPeriod, TimeBounds};

use super::consensus::GridState;
use super::{SnapshotError, add_snapshot};
use crate::Manager;

const CHECK_INTERVAL: Duration = Duration::from_secs(2);
const RETRY_DELAY: Duration = Duration::from_secs(30);
/// How long the servers' time is extrapolated.
const MAX_READING_AGE: Duration = Duration::from_hours(2);
/// The end of the year 9999.
const MAX_UNIX_MS: u64 = 253_402_300_799_000;
/// A time at which every schedule is due.
const END_OF_TIME: TimeBounds = TimeBounds { earliest_ms: u64::MAX, latest_ms: u64::MAX };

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
    list_last_periods(catalog).map(|(_, last_period_ms)| last_period_ms.end).min()
}

/// Iterates over the periods that `catalog` schedules, each with the hour or day of its last snapshot.
fn list_last_periods(catalog: &Catalog) -> impl Iterator<Item = (SnapshotPeriod, Range<u64>)> {
    let periods = [(SnapshotPeriod::Hourly, 3_600_000), (SnapshotPeriod::Daily, 86_400_000)];
    let periods = periods.into_iter().filter(|(period, _)| get_kept_count(catalog, *period) > 0);
    periods.map(|(period, length_ms)| match catalog.last_scheduled_unix_ms[period as usize] {
        0 => (period, 0..0),
        last_ms => {
            let start_ms = last_ms.min(MAX_UNIX_MS) / length_ms * length_ms;
            (period, start_ms..start_ms + length_ms)
        }
    })
}

/// Returns the name of the snapshot of `period` at `unix_ms`, such as `hourly-2027-01-09T14Z`.
fn build_snapshot_name(period: SnapshotPeriod, unix_ms: u64) -> String {
    let text = format_time(unix_ms);
    match period {
        SnapshotPeriod::Hourly => format!("hourly-{}Z", &text[.."YYYY-MM-DDTHH".len()]),
        SnapshotPeriod::Daily => format!("daily-{}", &text[.."YYYY-MM-DD".len()]),
    }
}

/// Returns a period whose last snapshot is surely from another hour or day than `time`, and whether that
/// one is later.
fn find_due_period(catalog: &Catalog, time: TimeBounds) -> Option<(SnapshotPeriod, bool)> {
    list_last_periods(catalog).find_map(|(period, last_period_ms)| {
        let is_in_future = time.latest_ms < last_period_ms.start;
        (is_in_future || time.earliest_ms >= last_period_ms.end).then_some((period, is_in_future))
    })
}

/// Adds a due snapshot, and in the same change deletes the oldest ones of its period.
fn add_due_snapshot(grid: &GridState) -> Result<Option<Catalog>, SnapshotError> {
    let Some((period, is_in_future)) = find_due_period(&grid.catalog, grid.time) else {
        return Ok(None);
    };
    let mut next = grid.catalog.build_successor();
    next.last_scheduled_unix_ms[period as usize] = grid.time.latest_ms;
    // The clocks were ahead at the last snapshot, which now counts for the current period.
    if is_in_future {
        return Ok(Some(next));
    }
    // Writes on the other side of a partition would enter the snapshot.
    grid.outage.clone().map_or(Ok(()), |cause| Err(SnapshotError::Unavailable(cause)))?;
    let old_count = next.snapshots.iter().filter(|it| it.period == Some(period)).count();
    let excess_count = (old_count + 1).saturating_sub(get_kept_count(&next, period));
    next.snapshots.extract_if(.., |it| it.period == Some(period)).take(excess_count).for_each(drop);
    let mut name = build_snapshot_name(period, grid.time.latest_ms);
    if next.find_snapshot(&name).is_some() {
        name = format!("{name}.{}", next.serial.0);
    }
    add_snapshot(next, grid, &name, Some(period)).map(Some)
}

impl Manager {
    pub(crate) async fn run_snapshot_schedule(&self) -> Infallible {
        // The servers' time at the last change, and this process's.
        let mut clock_reading = None::<(TimeBounds, Instant)>;
        let (cell, mut checked_serial) = (self.pool.get_catalog_cell(), Default::default());
        loop {
            sleep(CHECK_INTERVAL).await;
            // Without a recent reading, any schedule is due, and the change reads the clocks.
            let reading = clock_reading.filter(|(_, time)| time.elapsed() < MAX_READING_AGE);
            let time = reading.map_or(END_OF_TIME, |(bounds, time)| {
                let advance = |ms: u64| ms.saturating_add(time.elapsed().as_millis() as u64);
                TimeBounds {
                    earliest_ms: advance(bounds.earliest_ms),
                    latest_ms: advance(bounds.latest_ms),
                }
            });
            let revoked_serial = cell.get_revoked_serial();
            if find_due_period(&cell.get_catalog(), time).is_none()
                && !self.has_revoked_catalog()
                && revoked_serial <= cell.get_serial().max(checked_serial)
            {
                continue;
            }
            let change = self.maintain_catalog(|grid| {
                clock_reading = Some((grid.time, Instant::now()));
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
