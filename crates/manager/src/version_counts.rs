//! Counts a scan's retained versions, their space, and those that two racks could destroy.

use bytesize::ByteSize;
use serde::{Deserialize, Serialize};
use truckee_protocol::VerifiedRoster;

use crate::file::FileState;
use crate::servers::ServerTable;

const MAX_LISTED_VERSIONS: usize = 10;

/// Counts of retained versions, also of deleted files. Only the copies of current members count.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct VersionCounts {
    /// The versions that have not expired.
    pub total: u64,
    /// The disk space that only retained versions use, in all N shares.
    pub stored_bytes: u64,
    /// The recoverable versions with fewer than N shares.
    pub degraded: u64,
    /// The recoverable versions that some two racks would leave with fewer than k shares.
    pub lost_after_two_racks: u64,
    /// The versions of which the members have found fewer than k shares in the grid.
    pub unrecoverable: u64,
    /// The first ten of those.
    pub unrecoverable_examples: Vec<UnrecoverableVersion>,
}

/// A retained version that cannot be read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnrecoverableVersion {
    /// The identifier of its file.
    pub file_id: String,
    /// Its number.
    pub version: u64,
}

impl VersionCounts {
    pub(crate) fn add_file(
        &mut self,
        roster: &VerifiedRoster,
        servers: &ServerTable,
        file: &FileState,
    ) {
        let placement = &file.placement;
        let stored_bytes = file.retained_bytes.saturating_mul(placement.members.len() as u64);
        self.stored_bytes = self.stored_bytes.saturating_add(stored_bytes);
        if file.retained_versions.is_empty() {
            return;
        }
        self.total += file.retained_versions.len() as u64;
        for holders in file.list_version_holders(file.select_trusted(servers)) {
            self.degraded += u64::from(holders != placement.get_all_shares());
            let remaining_count = file.count_after_two_racks(roster, holders);
            self.lost_after_two_racks +=
                u64::from(remaining_count < placement.encoding.needed_shares());
        }
        for retained in file.retained_versions.iter().filter(|it| it.is_unrecoverable) {
            self.unrecoverable += 1;
            if self.unrecoverable_examples.len() < MAX_LISTED_VERSIONS {
                let (file_id, version) = (placement.file_id.to_string(), retained.version.0);
                self.unrecoverable_examples.push(UnrecoverableVersion { file_id, version });
            }
        }
    }

    /// Says how many versions there are, and how much space they hold.
    pub fn describe_totals(&self) -> String {
        let (Self { total, degraded, unrecoverable, .. }, size) =
            (self, ByteSize(self.stored_bytes));
        format!("{total} retained in {size}, {degraded} degraded, {unrecoverable} unrecoverable")
    }
}
