//! Everything that a manager remembers. All of it is bounded, and none of it is durable.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tokio::time::Instant;
use truckee_format::{FileId, PublicKey, hash_record};
use truckee_protocol::ServerId;

use crate::file::FileState;
use crate::queue::RepairQueue;
use crate::scan::ScanSummary;
use crate::servers::ServerTable;
use crate::status::RepairProgress;
use crate::unlisted::Baseline;

pub(crate) struct State {
    pub(crate) servers: ServerTable,
    /// The names of the running managers.
    pub(crate) managers: BTreeMap<PublicKey, String>,
    /// Whether the relays have returned the announcement from before this process started.
    pub(crate) has_restored_quarantines: bool,
    /// Whether any server has reported small reads or edits in the last probe.
    pub(crate) has_clients: bool,
    pub(crate) is_evacuating: bool,
    pub(crate) queue: RepairQueue,
    /// A uniform sample of this manager's files, for audits and rebalancing.
    pub(crate) sample: Vec<FileState>,
    /// The same for its deleted files, so that they take no audits from the others.
    pub(crate) deleted_sample: Vec<FileState>,
    /// Since when each member that answers probes has failed to be a current voter.
    pub(crate) lagging_members: BTreeMap<FileId, BTreeMap<ServerId, Instant>>,
    /// How often the timeout for each file's copies has doubled.
    pub(crate) timeout_doublings: BTreeMap<FileId, u32>,
    pub(crate) baseline: Baseline,
    /// The servers that have answered no probe since before the latest scan began.
    pub(crate) stopped_in_scan: BTreeSet<ServerId>,
    pub(crate) last_scan: Option<ScanSummary>,
    pub(crate) last_partial_scan: Option<ScanSummary>,
    pub(crate) progress: RepairProgress,
}

impl State {
    pub(crate) fn new(repair_delay: Duration) -> Self {
        Self {
            servers: ServerTable::new(repair_delay),
            managers: BTreeMap::new(),
            has_restored_quarantines: false,
            has_clients: false,
            is_evacuating: false,
            queue: RepairQueue::default(),
            sample: Vec::new(),
            deleted_sample: Vec::new(),
            lagging_members: BTreeMap::new(),
            timeout_doublings: BTreeMap::new(),
            baseline: Baseline::default(),
            stopped_in_scan: BTreeSet::new(),
            last_scan: None,
            last_partial_scan: None,
            progress: RepairProgress::default(),
        }
    }

    /// Returns whether the manager with `key` is the first in the rendezvous order of `file_id`.
    pub(crate) fn is_owner(&self, key: &PublicKey, file_id: &FileId) -> bool {
        let compute_score = |key: &PublicKey| hash_record("manager-rendezvous", &(file_id, key));
        let mut others = self.managers.keys().filter(|other| *other != key);
        others.all(|other| compute_score(other) < compute_score(key))
    }
}
