//! One line of the log.

use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};

/// The time that one line covers.
pub(crate) const PERIOD: Duration = Duration::from_secs(60);

/// Returns the start of the period that contains `time`.
pub(crate) fn get_period_start(time: SystemTime) -> SystemTime {
    let seconds = time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs();
    SystemTime::UNIX_EPOCH + Duration::from_secs(seconds - seconds % PERIOD.as_secs())
}

/// What a request did to a file.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    strum::Display,
    strum::EnumString,
    strum::VariantNames,
)]
#[serde(rename_all = "kebab-case")]
#[strum(serialize_all = "kebab-case")]
pub enum AccessKind {
    /// Asked for the latest version or for hashes, as a `stat` and a read from the client's cache do.
    Stat,
    /// Received records.
    Read,
    /// Received records of a retained version.
    ReadHistory,
    /// Created the file.
    Create,
    /// Uploaded records, or proposed a version.
    Write,
    /// Passed a directory's change to the client that commits it.
    Submit,
    /// Proposed an unfinished version again, which may be another client's.
    Takeover,
    /// Proposed the file's deletion.
    Delete,
    /// Ended the file's leases.
    BreakLock,
    /// Lacked the file's key or the role.
    Denied,
    /// Counts the requests whose lines could not be written.
    Lost,
}

/// The sum of requests of one kind.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccessTotals {
    /// The number of requests.
    #[serde(rename = "requests")]
    pub request_count: u64,
    /// The record bytes that they carried.
    #[serde(rename = "bytes")]
    pub byte_count: u64,
    /// The lowest and the highest version that they proposed.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub versions: Option<[u64; 2]>,
}

impl AccessTotals {
    /// Adds `other`, and saturates.
    pub fn add_totals(&mut self, other: Self) {
        self.request_count = self.request_count.saturating_add(other.request_count);
        self.byte_count = self.byte_count.saturating_add(other.byte_count);
        self.versions = match (self.versions, other.versions) {
            (Some(own), Some(added)) => Some([own[0].min(added[0]), own[1].max(added[1])]),
            (own, added) => own.or(added),
        };
    }
}

/// The accesses of one kind by one caller to one file. A busy minute can have several such lines.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccessRecord {
    /// The start of the minute.
    #[serde(with = "humantime_serde")]
    pub time: SystemTime,
    /// For [`AccessKind::Lost`], the end of the last minute. Release 0.3.0 wrote none.
    #[serde(default, with = "humantime_serde", skip_serializing_if = "Option::is_none")]
    pub end_time: Option<SystemTime>,
    /// The name in the caller's credential. A server has none.
    pub credential: Option<String>,
    /// The public key that the caller proved.
    pub key: Option<String>,
    /// The file's identifier, unless the table in memory was full.
    pub file: Option<String>,
    /// What the requests did.
    pub access: AccessKind,
    /// Their sum.
    #[serde(flatten)]
    pub totals: AccessTotals,
}

impl AccessRecord {
    /// Returns whether it may count requests from `time` or later.
    pub fn ends_after(&self, time: SystemTime) -> bool {
        match self.access {
            AccessKind::Lost => self.end_time.is_none_or(|end_time| end_time > time),
            _ => self.time + PERIOD > time,
        }
    }

    /// Adds the requests and the period of this record to the [`AccessKind::Lost`] record `gap`.
    pub(crate) fn add_to_gap(&self, gap: &mut Option<Self>) {
        let gap = gap.get_or_insert(Self {
            time: self.time,
            end_time: None,
            credential: None,
            key: None,
            file: None,
            access: AccessKind::Lost,
            totals: AccessTotals::default(),
        });
        gap.time = gap.time.min(self.time);
        gap.end_time = gap.end_time.max(self.end_time.or(Some(self.time + PERIOD)));
        gap.totals.add_totals(AccessTotals { versions: None, ..self.totals });
    }
}
