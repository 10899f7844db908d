//! Relays managers' announcements, and keeps their quarantines across restarts.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};
use truckee_format::PublicKey;
use truckee_protocol::{
    ANNOUNCEMENT_LIFETIME, MAX_MANAGER_COUNT, Refusal, RelayedAnnouncement, Reply, Role, ServerId,
    SignedAnnouncement,
};
use truckee_store::{Disk, StoreError};
use truckee_transport::Caller;

use super::Answered;
use crate::Server;
use crate::rollback::state_file::{is_state_file_corrupt, read_state_file, save_state_file};

const STATE_PATH: &str = "quarantines";
/// How often the ages are saved. Each restart can extend a quarantine by this much.
const SAVE_INTERVAL: Duration = Duration::from_secs(3600);
const SAVE_RETRY_DELAY: Duration = Duration::from_secs(10);

struct Entry {
    /// The time at which `relayed` had its age.
    time: Instant,
    relayed: RelayedAnnouncement,
}

impl Entry {
    fn build_relayed(&self) -> RelayedAnnouncement {
        let elapsed_seconds = self.time.elapsed().as_secs().try_into().unwrap_or(u32::MAX);
        let age_seconds = self.relayed.age_seconds.saturating_add(elapsed_seconds);
        RelayedAnnouncement { age_seconds, announcement: self.relayed.announcement.clone() }
    }
}

fn has_quarantines(relayed: &RelayedAnnouncement) -> bool {
    relayed.list_quarantines().next().is_some()
}

fn list_servers(relayed: &RelayedAnnouncement) -> Vec<ServerId> {
    relayed.list_quarantines().map(|(quarantine, _)| quarantine.server).collect()
}

/// Each manager's last announcement. Those with quarantines are saved in the background.
pub(crate) struct Announcements {
    disk: Arc<dyn Disk>,
    entries: Mutex<BTreeMap<PublicKey, Entry>>,
    save_request: Notify,
}

impl Announcements {
    pub(crate) fn open(disk: Arc<dyn Disk>) -> Result<Self, StoreError> {
        let saved: Vec<RelayedAnnouncement> =
            read_state_file(&*disk, STATE_PATH)?.unwrap_or_default();
        let entries = saved.into_iter().map(|mut relayed| {
            relayed.age_seconds = relayed.age_seconds.max(ANNOUNCEMENT_LIFETIME.as_secs() as u32);
            (relayed.announcement.manager.key, Entry { time: Instant::now(), relayed })
        });
        Ok(Self { disk, entries: Mutex::new(entries.collect()), save_request: Notify::new() })
    }

    fn list_announcements(&self) -> Vec<RelayedAnnouncement> {
        let entries = self.entries.lock();
        let relayed = entries.values().map(Entry::build_relayed);
        relayed.filter(|relayed| relayed.is_current() || has_quarantines(relayed)).collect()
    }

    pub(crate) fn has_quarantines(&self) -> bool {
        self.entries.lock().values().any(|entry| has_quarantines(&entry.build_relayed()))
    }

    fn add_announcement(&self, announcement: Arc<SignedAnnouncement>) -> Result<(), Refusal> {
        let (mut entries, key) = (self.entries.lock(), announcement.manager.key);
        if entries.len() >= MAX_MANAGER_COUNT && !entries.contains_key(&key) {
            let stopped = entries.values().map(Entry::build_relayed).filter(|it| !it.is_current());
            let evicted = stopped.max_by_key(|it| (!has_quarantines(it), it.age_seconds));
            let build_refusal = || Refusal::Overloaded(format!("{MAX_MANAGER_COUNT} managers"));
            entries.remove(&evicted.ok_or_else(build_refusal)?.announcement.manager.key);
        }
        let relayed = RelayedAnnouncement { age_seconds: 0, announcement };
        let old_servers = entries.get(&key).map(|entry| list_servers(&entry.relayed));
        if old_servers.unwrap_or_default() != list_servers(&relayed) {
            self.save_request.notify_one();
        }
        entries.insert(key, Entry { time: Instant::now(), relayed });
        Ok(())
    }

    pub(crate) async fn scrub_file(&self) {
        if is_state_file_corrupt(&self.disk, STATE_PATH).await {
            self.save_request.notify_one();
        }
    }

    pub(crate) async fn run_saves(&self) {
        loop {
            if self.has_quarantines() {
                let _ = timeout(SAVE_INTERVAL, self.save_request.notified()).await;
            } else {
                self.save_request.notified().await;
            }
            let mut saved = self.list_announcements();
            saved.retain(has_quarantines);
            if let Err(error) = save_state_file(&self.disk, STATE_PATH, saved).await {
                tracing::warn!(%error, "cannot save the quarantines");
                sleep(SAVE_RETRY_DELAY).await;
                self.save_request.notify_one();
            }
        }
    }
}

impl Server {
    /// Returns the servers that a manager with an unrevoked credential has quarantined.
    pub(crate) fn list_quarantined_servers(&self) -> Vec<ServerId> {
        let (roster, mut relayed) =
            (self.pool.get_roster(), self.announcements.list_announcements());
        relayed.retain(|it| !roster.revoked_keys.contains(&it.announcement.manager.key));
        BTreeSet::from_iter(relayed.iter().flat_map(list_servers)).into_iter().collect()
    }

    pub(super) fn exchange_announcements(
        &self,
        caller: &Caller,
        announcement: Option<Arc<SignedAnnouncement>>,
    ) -> Answered {
        if caller.role != Role::Manager {
            return Err(Refusal::Forbidden);
        }
        if let Some(announcement) = announcement {
            if announcement.manager.key != caller.key
                || !self.pool.get_roster().is_valid_announcement(&announcement)
            {
                return Err(Refusal::Invalid("the announcement is not the caller's".into()));
            }
            self.announcements.add_announcement(announcement)?;
        }
        Ok(Reply::Announcements(self.announcements.list_announcements()).into())
    }
}
