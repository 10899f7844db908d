//! What a share reports of the versions in its retained list.

use borsh::{BorshDeserialize, BorshSerialize};
use truckee_format::{MAX_RETAINED_VERSIONS, Version};

/// A share's own account of the retained list of its applied root. Each field is ascending.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct RetentionReport {
    /// The listed versions that it stores with no known damage.
    pub stored_versions: Vec<Version>,
    /// The listed versions that it has yet to fetch or heal. One that it has freed as expired is not here.
    pub missing_versions: Vec<Version>,
    /// The listed versions that it has freed, or whose expiry has passed by its own clock.
    pub expired_versions: Vec<Version>,
    /// The missing versions of which it has found fewer than k intact copies in the grid.
    pub unrecoverable_versions: Vec<Version>,
}

impl RetentionReport {
    /// Returns whether no field is longer than a retained list.
    pub fn is_well_formed(&self) -> bool {
        let Self { stored_versions, missing_versions, expired_versions, unrecoverable_versions } =
            self;
        [stored_versions, missing_versions, expired_versions, unrecoverable_versions]
            .iter()
            .all(|versions| versions.len() <= MAX_RETAINED_VERSIONS)
    }
}
