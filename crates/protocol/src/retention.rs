//! What a share reports of the versions in its retained list.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use truckee_format::{Encoding, MAX_RETAINED_VERSIONS, RetainedList, Stamp, Version};

use crate::{Catalog, count_clock_majority};

/// The state of one share's copy of a listed version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum CopyState {
    /// It is complete, with no known damage.
    Stored,
    /// The share has yet to fetch or heal it.
    Missing,
    /// The share lacks only ranges of which the grid has fewer than k intact copies.
    Unrecoverable,
    /// The share has freed it, or never fetched it, since its peers agreed on its expiry.
    Expired,
}

/// A share's own account of the retained list of its applied root. Each list is ascending.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct RetentionReport {
    /// The listed versions that it stores with no known damage.
    pub stored_versions: Vec<Version>,
    /// The listed versions that it has yet to fetch or heal. One that it has freed is not here while it is expired.
    pub missing_versions: Vec<Version>,
    /// The listed versions that have no reason left, by its own clock and its snapshot catalog.
    pub expired_versions: Vec<Version>,
    /// The missing versions with a range of which it has found fewer than k intact copies in the grid.
    /// It stores their other ranges.
    pub unrecoverable_versions: Vec<Version>,
    /// The serial of its [`crate::SnapshotFence`]. It is 0 below [`crate::SNAPSHOT_FENCE_FEATURE_LEVEL`].
    pub fence_serial: Stamp,
}

/// Precedes a `fence_serial` above 0, in place of the length of `stored_versions`. Without it, a report has
/// its released encoding.
const FENCE_MARKER: [u8; 4] = [0xff; 4];

impl BorshSerialize for RetentionReport {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        if self.fence_serial > Stamp(0) {
            (FENCE_MARKER, self.fence_serial).serialize(writer)?;
        }
        self.list_version_fields().serialize(writer)
    }
}

impl BorshDeserialize for RetentionReport {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let first_bytes = <[u8; 4]>::deserialize_reader(reader)?;
        let (fence_serial, unread_bytes) = match first_bytes {
            FENCE_MARKER => (Stamp::deserialize_reader(reader)?, &[][..]),
            _ => (Stamp(0), &first_bytes[..]),
        };
        let [stored_versions, missing_versions, expired_versions, unrecoverable_versions] =
            BorshDeserialize::deserialize_reader(&mut unread_bytes.chain(reader))?;
        Ok(Self {
            stored_versions,
            missing_versions,
            expired_versions,
            unrecoverable_versions,
            fence_serial,
        })
    }
}

impl RetentionReport {
    /// Describes the versions in `list` at the time `unix_ms`, on a server that has `catalog`.
    pub fn new(
        list: &RetainedList,
        catalog: &Catalog,
        unix_ms: u64,
        get_state: impl Fn(Version) -> CopyState,
    ) -> Self {
        let mut report = Self::default();
        for entry in list.get_entries() {
            let (version, state) = (entry.version, get_state(entry.version));
            let expiry = catalog.prune_entry(entry).map_or(Some(0), |it| it.get_expiry_unix_ms());
            let is_expired = expiry.is_some_and(|expiry| expiry <= unix_ms);
            match state {
                CopyState::Stored => report.stored_versions.push(version),
                CopyState::Missing => report.missing_versions.push(version),
                CopyState::Unrecoverable => {
                    report.missing_versions.push(version);
                    report.unrecoverable_versions.push(version);
                }
                CopyState::Expired if is_expired => {}
                // The clocks that freed it were ahead.
                CopyState::Expired => report.missing_versions.push(version),
            }
            if is_expired {
                report.expired_versions.push(version);
            }
        }
        report
    }

    /// Returns whether the retained `version` may be freed: it has expired by this report, and by enough
    /// `peer_reports` for a majority of the members. Over f of those are peers, so two are honest.
    pub fn is_expiry_agreed<'a>(
        &self,
        version: Version,
        encoding: &Encoding,
        peer_reports: impl IntoIterator<Item = &'a Self>,
    ) -> bool {
        let witnesses =
            peer_reports.into_iter().filter(|it| it.expired_versions.contains(&version));
        let needed_count =
            count_clock_majority(encoding.total_shares()).max(encoding.tolerated_liars() + 2);
        self.expired_versions.contains(&version) && witnesses.count() + 1 >= needed_count
    }

    /// Returns whether no field is longer than a retained list.
    pub fn is_well_formed(&self) -> bool {
        self.list_version_fields().iter().all(|versions| versions.len() <= MAX_RETAINED_VERSIONS)
    }

    fn list_version_fields(&self) -> [&Vec<Version>; 4] {
        [
            &self.stored_versions,
            &self.missing_versions,
            &self.expired_versions,
            &self.unrecoverable_versions,
        ]
    }
}
