//! What `truckee status`, the status page and the metrics say about snapshots.

use std::fmt;

use serde::{Deserialize, Serialize};
use truckee_protocol::Catalog;

use super::schedule::{find_due_time_ms, format_time};

/// The grid's snapshots. Their space is in [`crate::VersionCounts`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SnapshotSummary {
    /// Their number.
    pub total: usize,
    /// The time of the newest one.
    pub newest_unix_ms: Option<u64>,
    /// When the schedule requires the next one. It is in the past while that cannot be created.
    pub due_unix_ms: Option<u64>,
}

impl SnapshotSummary {
    pub(crate) fn from_catalog(catalog: &Catalog) -> Self {
        Self {
            total: catalog.snapshots.len(),
            newest_unix_ms: catalog.snapshots.last().map(|snapshot| snapshot.unix_ms),
            due_unix_ms: find_due_time_ms(catalog),
        }
    }
}

impl fmt::Display for SnapshotSummary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}", self.total)?;
        if let Some(unix_ms) = self.newest_unix_ms {
            write!(formatter, ", the newest from {}", format_time(unix_ms))?;
        }
        match self.due_unix_ms {
            None => Ok(()),
            Some(0) => write!(formatter, ", the next is due now"),
            Some(unix_ms) => write!(formatter, ", the next is due at {}", format_time(unix_ms)),
        }
    }
}
