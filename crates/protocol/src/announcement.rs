//! How managers learn of each other: each leaves a signed announcement on a few servers.
//! One with quarantines goes to every server, which stores it and tells clients.

use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use truckee_format::{Signable, Signed};

use crate::{ServerId, SignedCredential, VerifiedRoster};

/// The age up to which an announcement shows that its manager is running.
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

/// An announcement as a server returns it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RelayedAnnouncement {
    /// The time since it arrived, without the time for which the server was stopped.
    pub age_seconds: u32,
    /// The announcement.
    pub announcement: Arc<SignedAnnouncement>,
}

impl RelayedAnnouncement {
    /// Returns whether it shows that its manager is running.
    pub fn is_current(&self) -> bool {
        u64::from(self.age_seconds) < ANNOUNCEMENT_LIFETIME.as_secs()
    }

    /// Lists the quarantines that have not ended, each with its remaining seconds.
    pub fn list_quarantines(&self) -> impl Iterator<Item = (&Quarantine, u32)> {
        let quarantines = self.announcement.quarantines.iter();
        let unexpired = quarantines.filter(|it| it.remaining_seconds > self.age_seconds);
        unexpired.map(|it| (it, it.remaining_seconds - self.age_seconds))
    }
}

impl VerifiedRoster {
    /// Returns whether an authorized manager signed `announcement`, and it is within the limits.
    pub fn is_valid_announcement(&self, announcement: &SignedAnnouncement) -> bool {
        let quarantines = &announcement.quarantines;
        quarantines.len() <= MAX_QUARANTINE_COUNT
            && quarantines.iter().all(|quarantine| quarantine.evidence.len() <= MAX_EVIDENCE_BYTES)
            && self.check_manager_signature(&announcement.manager, announcement).is_ok()
    }
}
