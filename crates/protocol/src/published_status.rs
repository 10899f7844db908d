//! How `truckee status` gets a running manager's result: the manager leaves it on a few servers.

use borsh::{BorshDeserialize, BorshSerialize};
use truckee_format::{Signable, Signed};

use crate::roster::MAX_ROSTER_SERVERS;
use crate::{SignedCredential, VerifiedRoster};

/// The longest [`PublishedStatus::json`].
const MAX_STATUS_BYTES: usize = 2 << 20;

/// A manager's summary of the grid.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PublishedStatus {
    /// The signer's credential.
    pub manager: SignedCredential,
    /// Whether the manager has yet to scan the grid in its current state. Servers prefer one that has.
    pub is_outdated: bool,
    /// The [`crate::HealthReport::boot_id`] of each server that is up, in the roster's order.
    pub boot_ids: Vec<Option<u128>>,
    /// The [`crate::HealthReport::incomplete_creation_count`] of the same servers.
    pub incomplete_creation_counts: Vec<u64>,
    /// The summary, which servers do not interpret.
    pub json: String,
}

impl Signable for PublishedStatus {
    const DOMAIN: &'static str = "manager-status";
}

/// A summary signed by its manager.
pub type SignedStatus = Signed<PublishedStatus>;

impl VerifiedRoster {
    /// Returns whether an authorized manager signed `status`, and it is within the size limit.
    pub fn is_valid_status(&self, status: &SignedStatus) -> bool {
        status.json.len() <= MAX_STATUS_BYTES
            && status.boot_ids.len() <= MAX_ROSTER_SERVERS
            && status.incomplete_creation_counts.len() <= MAX_ROSTER_SERVERS
            && self.check_manager_signature(&status.manager, status).is_ok()
    }
}
