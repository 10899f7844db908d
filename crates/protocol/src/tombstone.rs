//! The grid authority's order to free a file whose key is lost.

use borsh::{BorshDeserialize, BorshSerialize};
use truckee_format::{FileId, Signable, Signed};

use crate::VerifiedRoster;

/// Deletes one file for good, whatever its version and placement.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Tombstone {
    /// The file.
    pub file_id: FileId,
}

impl Signable for Tombstone {
    const DOMAIN: &'static str = "tombstone";
}

/// A tombstone signed by the grid authority.
pub type SignedTombstone = Signed<Tombstone>;

impl VerifiedRoster {
    /// Returns whether this grid's authority signed `tombstone` for `file_id`.
    pub fn is_valid_tombstone(&self, file_id: &FileId, tombstone: &SignedTombstone) -> bool {
        tombstone.file_id == *file_id && tombstone.is_signed_by(&self.get_authority())
    }
}
