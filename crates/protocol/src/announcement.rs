//! How managers learn of each other: each leaves a signed announcement on a few servers.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use truckee_format::{Signable, Signed};

use crate::{ServerId, SignedCredential, VerifiedRoster};

/// How long a server returns an announcement that is not renewed.
pub const ANNOUNCEMENT_LIFETIME: Duration = Duration::from_secs(20);
/// The most managers whose announcements a server keeps.
pub const MAX_MANAGER_COUNT: usize = 16;
/// The most quarantined servers in one announcement.
pub const MAX_QUARANTINE_COUNT: usize = 256;
/// The longest description of the evidence against a server.
pub const MAX_EVIDENCE_BYTES: usize = 512;

/// Says that a manager is running, and which servers it has quarantined.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Announcement {
    /// The signer's credential.
    pub manager: SignedCredential,
    /// Each quarantined server and a description of the evidence.
    pub quarantines: Vec<(ServerId, String)>,
}

impl Signable for Announcement {
    const DOMAIN: &'static str = "manager-announcement";
}

/// An announcement signed by its manager.
pub type SignedAnnouncement = Signed<Announcement>;

impl VerifiedRoster {
    /// Returns whether an authorized manager signed `announcement`, and it is within the limits.
    pub fn is_valid_announcement(&self, announcement: &SignedAnnouncement) -> bool {
        let quarantines = &announcement.quarantines;
        quarantines.len() <= MAX_QUARANTINE_COUNT
            && quarantines.iter().all(|(_, evidence)| evidence.len() <= MAX_EVIDENCE_BYTES)
            && self.check_manager_signature(&announcement.manager, announcement).is_ok()
    }
}
