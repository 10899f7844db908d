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
        let is_current = |time: &Instant| time.elapsed() < ANNOUNCEMENT_LIFETIME;
        let mut replaced = None;
        if let Some(announcement) = announcement {
            if announcement.manager.key != caller.key
                || !self.pool.get_roster().is_valid_announcement(&announcement)
            {
                return Err(Refusal::Invalid("the announcement is not the caller's".into()));
            }
            if announcements.len() >= MAX_MANAGER_COUNT && !announcements.contains_key(&caller.key)
            {
                let oldest = announcements.iter().map(|(key, (time, _))| (*time, *key)).min();
                let (_, key) =
                    oldest.filter(|(time, _)| !is_current(time)).ok_or(Refusal::Overloaded)?;
                announcements.remove(&key);
            }
            replaced = announcements.insert(caller.key, (Instant::now(), announcement));
        }
        // A manager that has restarted restores its quarantines from the announcement that it replaces.
        let current = announcements.iter().filter(|(_, (time, _))| is_current(time));
        let current = current.map(|(key, entry)| {
            replaced.as_ref().filter(|_| *key == caller.key).unwrap_or(entry).1.clone()
        });
        Ok(Reply::Announcements(current.collect()).into())
    }
}
