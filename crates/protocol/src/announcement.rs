//! How managers learn of each other: each leaves a signed announcement on a few servers.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use truckee_format::{Signable, Signed};

use crate::{ServerId, SignedCredential, VerifiedRoster};

/// How long a server returns an announcement that is not renewed. Its own manager gets it back at any
/// age, in exchange for the next one.
pub const ANNOUNCEMENT_LIFETIME: Duration = Duration::from_secs(20);
/// The most managers whose announcements a server keeps.
pub const MAX_MANAGER_COUNT: usize = 16;
/// The most quarantined servers in one announcement.
pub const MAX_QUARANTINE_COUNT: usize = 256;
/// The longest description of the evidence against a server.
pub const MAX_EVIDENCE_BYTES: usize = 512;

/// A manager's verdict on one server.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Quarantine {
    /// The server.
    pub server: ServerId,
    /// The time from the announcement to the end of the quarantine.
    pub remaining_seconds: u32,
    /// A description of the evidence.
    pub evidence: String,
}

/// Says that a manager is running, and which servers it has quarantined.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Announcement {
    /// The signer's credential.
    pub manager: SignedCredential,
    /// The quarantines that it has imposed.
    pub quarantines: Vec<Quarantine>,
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
            && quarantines.iter().all(|quarantine| quarantine.evidence.len() <= MAX_EVIDENCE_BYTES)
            && self.check_manager_signature(&announcement.manager, announcement).is_ok()
    }
}
