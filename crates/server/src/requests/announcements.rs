//! Relays managers' announcements, from which they learn which of them are running.

use std::collections::BTreeMap;
use std::sync::Arc;

use tokio::time::Instant;
use truckee_format::PublicKey;
use truckee_protocol::{
    ANNOUNCEMENT_LIFETIME, MAX_MANAGER_COUNT, Refusal, Reply, Role, SignedAnnouncement,
};
use truckee_transport::Caller;

use super::Answered;
use crate::Server;

/// Each manager's last announcement and its arrival time. It is not durable.
pub(crate) type Announcements = BTreeMap<PublicKey, (Instant, Arc<SignedAnnouncement>)>;

impl Server {
    pub(super) fn exchange_announcements(
        &self,
        caller: &Caller,
        announcement: Option<Arc<SignedAnnouncement>>,
    ) -> Answered {
        if caller.role != Role::Manager {
            return Err(Refusal::Forbidden);
        }
        let mut announcements = self.announcements.lock();
        announcements.retain(|_, (time, _)| time.elapsed() < ANNOUNCEMENT_LIFETIME);
        if let Some(announcement) = announcement {
            if announcement.manager.key != caller.key
                || !self.pool.get_roster().is_valid_announcement(&announcement)
            {
                return Err(Refusal::Invalid("the announcement is not the caller's".into()));
            }
            if announcements.len() >= MAX_MANAGER_COUNT && !announcements.contains_key(&caller.key)
            {
                return Err(Refusal::Overloaded);
            }
            announcements.insert(caller.key, (Instant::now(), announcement));
        }
        let current = announcements.values().map(|(_, announcement)| announcement.clone());
        Ok(Reply::Announcements(current.collect()).into())
    }
}
