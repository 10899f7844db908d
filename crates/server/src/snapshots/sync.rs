//! Keeps a server with a new or old disk out of the catalog's quorums until it has adopted its peers' state.
//!
//! A sync asks every server. So until the grid has a catalog, only a request about it starts one.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use truckee_format::Stamp;
use truckee_protocol::{CatalogRegister, CatalogRequest, Refusal, Reply, Request};
use truckee_quorum::{Failure, GridRound};
use truckee_store::{Disk, StoreError};

use crate::Server;
use crate::rollback::StoreStatus;
use crate::rollback::state_file::{read_state_file, save_state_file};

/// Holds the boot in which a copied or rolled-back server has last synced.
const SYNC_PATH: &str = "catalog-sync";
/// The duration of one attempt, and of a request's wait for it.
const SYNC_TIMEOUT: Duration = Duration::from_secs(3);
/// The wait for the servers beyond the quorum, and the interval at which their refusals are counted.
const STRAGGLER_TIMEOUT: Duration = Duration::from_millis(100);
const WITNESS_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// The pause before an attempt that no request has started. It doubles after each failure.
const FIRST_SYNC_DELAY: Duration = Duration::from_secs(10);
const MAX_SYNC_DELAY: Duration = Duration::from_secs(160);

/// Whether a server counts in the catalog's quorums.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum VoterState {
    /// It does.
    Synced,
    /// It has no vote, and no sign of a lost one.
    New,
    /// Its disk is a copy, was rolled back or may replace another, so it may have lost votes.
    Suspected,
}

#[derive(Clone, Copy)]
struct LastSync {
    /// The boot of the last sync that has ended a suspicion, or 0.
    boot_id: u128,
    has_synced: bool,
}

pub(super) struct CatalogSync {
    disk: Arc<dyn Disk>,
    last_sync: Mutex<LastSync>,
    sync_request: Notify,
    attempt_end: Notify,
}

impl CatalogSync {
    /// Only a synced server has a promise in its stored `register`, so a lost file needs another sync.
    pub(super) fn open(
        disk: Arc<dyn Disk>,
        register: &CatalogRegister,
    ) -> Result<Self, StoreError> {
        let boot_id = read_state_file(&*disk, SYNC_PATH)?.unwrap_or_default();
        let last_sync = Mutex::new(LastSync { boot_id, has_synced: register.promised.is_some() });
        Ok(Self { disk, last_sync, sync_request: Notify::new(), attempt_end: Notify::new() })
    }
}

impl Server {
    fn get_voter_state(&self) -> VoterState {
        let (detector, last_sync) =
            (&self.rollback_detector, *self.snapshots.sync.last_sync.lock());
        // The operator's trust does not count: a second catalog with one serial would raise no alarm.
        let is_suspected = detector.is_suspected(last_sync.boot_id)
            || detector.get_store_status() != StoreStatus::Established;
        match (is_suspected, last_sync.has_synced) {
            (true, _) => VoterState::Suspected,
            (false, true) => VoterState::Synced,
            (false, false) => VoterState::New,
        }
    }

    /// Returns the state once the witnesses have had their chance to prove a rollback. With `starts_sync`,
    /// an unsynced server first tries to sync.
    pub(super) async fn wait_for_voter_state(&self, starts_sync: bool) -> VoterState {
        let (detector, sync) = (&self.rollback_detector, &self.snapshots.sync);
        let wait = async {
            while !detector.has_asked_witnesses() {
                sleep(WITNESS_POLL_INTERVAL).await;
            }
            if starts_sync && self.get_voter_state() != VoterState::Synced {
                let attempt_end = sync.attempt_end.notified();
                sync.sync_request.notify_one();
                attempt_end.await;
            }
        };
        let _ = timeout(SYNC_TIMEOUT, wait).await;
        self.get_voter_state()
    }

    /// Returns the highest votes of enough servers, or `None` if too few answer. Their catalogs precede
    /// their answers.
    async fn fetch_catalog_votes(&self) -> Option<CatalogRegister> {
        // The server asks itself too.
        let start_round = || GridRound::start(&self.pool, Request::Catalog(CatalogRequest::Store));
        let (mut round, mut votes, mut new_count) = (start_round(), CatalogRegister::default(), 0);
        let attempt_deadline = Instant::now() + SYNC_TIMEOUT;
        let mut deadline = attempt_deadline;
        loop {
            if round.has_old_roster() {
                (round, votes, new_count) = (start_round(), CatalogRegister::default(), 0);
                deadline = attempt_deadline;
            }
            let synced_count = round.count_replies() - new_count;
            let is_unsynced = |it: &Failure| matches!(it, Failure::Refused(Refusal::Syncing));
            // Once all servers have answered, no other copy of the catalog exists.
            if round.get_failures().values().all(is_unsynced) {
                return Some(votes);
            }
            let has_quorum =
                round.quorums.is_sync_quorum(synced_count, new_count, round.list_racks(false));
            if Instant::now() >= deadline {
                return has_quorum.then_some(votes);
            }
            let poll_deadline = deadline.min(Instant::now() + STRAGGLER_TIMEOUT);
            if has_quorum {
                deadline = poll_deadline;
            }
            match round.receive_reply(usize::MAX, poll_deadline).await {
                Some((_, Reply::Catalog(mut reply))) => {
                    if reply.register != votes {
                        self.pool.get_roster().remove_invalid_catalog_votes(&mut reply.register);
                        votes.adopt_votes(&reply.register);
                    }
                }
                Some((_, Reply::Done)) => new_count += 1,
                Some((server, _)) => round.record_failure(server, Failure::InvalidReply),
                None => sleep_until(poll_deadline).await,
            }
        }
    }

    async fn sync_catalog(&self) -> Result<(), StoreError> {
        let (sync, state) = (&self.snapshots.sync, self.get_voter_state());
        // A rollback that is detected during the attempt begins another boot.
        let boot_id = self.rollback_detector.get_boot_id();
        if state == VoterState::Synced {
            return Ok(());
        }
        let Some(votes) = self.fetch_catalog_votes().await else { return Ok(()) };
        self.save_catalog_state(|register| register.adopt_votes(&votes)).await?;
        if state == VoterState::Suspected {
            // On a full disk, the server syncs again after its next start.
            if let Err(error) = save_state_file(&sync.disk, SYNC_PATH, boot_id).await {
                tracing::debug!(%error, path = SYNC_PATH, "cannot record the catalog's sync");
            }
            sync.last_sync.lock().boot_id = boot_id;
        }
        sync.last_sync.lock().has_synced = true;
        Ok(())
    }

    /// Resolves once the server has been unsynced for `delay` in a grid with a catalog. An outage could leave
    /// too few peers for a later sync.
    async fn wait_until_sync_is_due(&self, delay: Duration) {
        self.pool.get_catalog_cell().wait_for_successor(Stamp(0)).await;
        sleep(delay).await;
        while self.get_voter_state() == VoterState::Synced
            || !self.rollback_detector.has_asked_witnesses()
        {
            sleep(FIRST_SYNC_DELAY).await;
        }
    }

    /// Runs one attempt after each request for it, and further ones while the server is unsynced.
    pub(super) async fn run_catalog_syncs(&self) {
        let mut delay = FIRST_SYNC_DELAY;
        loop {
            tokio::select! {
                biased;
                () = self.snapshots.sync.sync_request.notified() => {}
                () = self.wait_until_sync_is_due(delay) => {}
            }
            if let Err(error) = self.sync_catalog().await {
                tracing::warn!(%error, "cannot save the snapshot catalog after its sync");
            }
            self.snapshots.sync.attempt_end.notify_waiters();
            delay = match self.get_voter_state() {
                VoterState::Synced => FIRST_SYNC_DELAY,
                VoterState::New | VoterState::Suspected => MAX_SYNC_DELAY.min(2 * delay),
            };
        }
    }
}
