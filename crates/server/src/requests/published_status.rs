//! Keeps each running manager's latest status in memory.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use tokio::time::Instant;
use truckee_format::PublicKey;
use truckee_protocol::{ANNOUNCEMENT_LIFETIME, MAX_MANAGER_COUNT, Refusal, Reply, SignedStatus};
use truckee_transport::Caller;

use super::Answered;
use crate::Server;

type Entries = BTreeMap<PublicKey, (Instant, Arc<SignedStatus>)>;

#[derive(Default)]
pub(crate) struct PublishedStatuses(Mutex<Entries>);

impl PublishedStatuses {
    fn lock_unexpired(&self) -> MutexGuard<'_, Entries> {
        let mut entries = self.0.lock();
        entries.retain(|_, (time, _)| time.elapsed() < ANNOUNCEMENT_LIFETIME);
        entries
    }
}

impl Server {
    pub(super) fn keep_status(&self, caller: &Caller, status: Arc<SignedStatus>) -> Answered {
        if status.manager.key != caller.key || !self.pool.get_roster().is_valid_status(&status) {
            return Err(Refusal::Invalid("the status is too large, or not the caller's".into()));
        }
        let mut entries = self.published_statuses.lock_unexpired();
        if entries.len() >= MAX_MANAGER_COUNT && !entries.contains_key(&caller.key) {
            return Err(Refusal::Overloaded(format!("{MAX_MANAGER_COUNT} managers")));
        }
        entries.insert(caller.key, (Instant::now(), status));
        Ok(Reply::Done.into())
    }

    pub(super) fn get_published_status(&self) -> Reply {
        let entries = self.published_statuses.lock_unexpired();
        let statuses = entries.values().map(|(time, it)| (it.clone(), time.elapsed().as_secs()));
        Reply::PublishedStatus(statuses.min_by_key(|(status, _)| status.is_outdated))
    }
}
