//! The positions that this server keeps for other servers.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::timeout;
use truckee_protocol::{DurablePosition, ServerId, SignedPosition};
use truckee_store::{Disk, StoreError};
use truckee_transport::Pool;

use super::state_file::{is_state_file_corrupt, read_state_file, save_state_file};

const POSITIONS_PATH: &str = "peer-positions";
/// The minimum time between two writes of the file, unless a server's first position waits.
const SAVE_INTERVAL: Duration = Duration::from_secs(5);

/// One position for each live server of the roster, at most. Only its signer verifies it.
pub(crate) struct WitnessTable {
    disk: Arc<dyn Disk>,
    positions: Mutex<BTreeMap<ServerId, Arc<SignedPosition>>>,
    save_request: Notify,
    /// The servers whose first position waits for a write of the file.
    unsaved_servers: Mutex<BTreeSet<ServerId>>,
    /// A `watch` channel would wake its waiters in a random order, so a simulation would not replay.
    unsaved_change: Notify,
}

impl WitnessTable {
    pub(crate) fn open(disk: Arc<dyn Disk>) -> Result<Self, StoreError> {
        let positions = read_state_file(&*disk, POSITIONS_PATH)?.unwrap_or_default();
        Ok(Self {
            disk,
            positions: Mutex::new(positions),
            save_request: Notify::new(),
            unsaved_servers: Mutex::default(),
            unsaved_change: Notify::new(),
        })
    }

    pub(crate) fn get_position(&self, server: &ServerId) -> Option<Arc<SignedPosition>> {
        self.positions.lock().get(server).cloned()
    }

    /// Returns the servers whose positions the table holds.
    pub(crate) fn list_servers(&self) -> Vec<ServerId> {
        self.positions.lock().keys().copied().collect()
    }

    /// Stores `position`, unless that would discard a position other than `checked`. So the proof of
    /// a rollback stays until `server` has seen it, however often that restarts.
    pub(crate) fn replace_position(
        &self,
        server: ServerId,
        checked: Option<DurablePosition>,
        position: Arc<SignedPosition>,
    ) {
        let mut positions = self.positions.lock();
        if positions
            .get(&server)
            .is_none_or(|held| Some(held.content) == checked && *held != position)
        {
            if positions.insert(server, position).is_none() {
                self.unsaved_servers.lock().insert(server);
                self.unsaved_change.notify_waiters();
            }
            self.save_request.notify_one();
        }
    }

    /// Waits until no first position of `server` waits for a write. A failed write ends the wait too, since
    /// a grid whose disks are all full must admit new servers.
    pub(crate) async fn wait_for_first_save(&self, server: &ServerId) {
        self.wait_for_unsaved(|servers| !servers.contains(server)).await;
    }

    async fn wait_for_unsaved(&self, condition: impl Fn(&BTreeSet<ServerId>) -> bool) {
        loop {
            let change = self.unsaved_change.notified();
            if condition(&self.unsaved_servers.lock()) {
                return;
            }
            change.await;
        }
    }

    pub(crate) async fn scrub_file(&self) {
        if is_state_file_corrupt(&self.disk, POSITIONS_PATH).await {
            self.save_request.notify_one();
        }
    }

    /// Writes the table after it has changed, and retries after an error.
    pub(super) async fn run_saves(&self, pool: &Pool) {
        loop {
            self.save_request.notified().await;
            let (roster, new_servers) = (pool.get_roster(), self.unsaved_servers.lock().clone());
            self.positions.lock().retain(|server, _| roster.get_live_server(server).is_some());
            let positions = self.positions.lock().clone();
            if let Err(error) = save_state_file(&self.disk, POSITIONS_PATH, positions).await {
                tracing::debug!(%error, path = POSITIONS_PATH, "cannot save the peers' positions");
                self.save_request.notify_one();
            }
            self.unsaved_servers.lock().retain(|server| !new_servers.contains(server));
            self.unsaved_change.notify_waiters();
            _ = timeout(SAVE_INTERVAL, self.wait_for_unsaved(|servers| !servers.is_empty())).await;
        }
    }
}
