//! Keeps the server's boot history, signs its positions, and checks those that witnesses return.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};
use truckee_format::{Entropy, SigningKey};
use truckee_protocol::{BootHistory, ServerId, SignedPosition, SyncState};
use truckee_store::{Disk, Store, StoreError};

use super::directory_check::IDENTITY_PATH;
use super::state_file::{
    is_state_file_corrupt, read_state_file, save_state_file, scrub_state_file, write_state_file,
};
use super::{DirectoryCheck, StoreStatus};

pub(super) const HISTORY_PATH: &str = "boot-history";
const SAVE_RETRY_DELAY: Duration = Duration::from_secs(1);
/// The log positions of the current boot whose publication the process remembers.
const MAX_PUBLISHED_COUNT: usize = 4096;

#[derive(Clone, PartialEq, BorshSerialize, BorshDeserialize)]
struct HistoryFile {
    history: BootHistory,
    /// The creation time of the log file, which no file copy preserves.
    log_creation_nanoseconds: Option<u128>,
}

/// Makes the history name no existing log, so that the directory counts as a copy even if this start
/// fails after it has written to the log. Blocks.
pub(super) fn record_overwrite(disk: &dyn Disk) -> Result<(), StoreError> {
    if let Some(stored) = read_state_file::<HistoryFile>(disk, HISTORY_PATH)? {
        let file = HistoryFile { log_creation_nanoseconds: Some(0), ..stored };
        // On a full disk, `RollbackDetector::open` reports the error and repeats the write.
        drop(write_state_file(disk, HISTORY_PATH, &file));
    }
    Ok(())
}

struct State {
    file: HistoryFile,
    /// Whether `file` is durable. Until then, a crash would make a published position look lost.
    is_saved: bool,
    /// The published log positions of the current boot, ascending.
    published_positions: VecDeque<u64>,
    last_signed: Option<Arc<SignedPosition>>,
    has_asked_witnesses: bool,
    /// The witnesses that have returned what they hold since the start.
    answered_witnesses: BTreeSet<ServerId>,
    /// Whether the operator has declared the disk current, since the last start or rollback.
    is_trusted: bool,
    rollback_count: u64,
    rollback_time: Option<Instant>,
}

pub(crate) struct RollbackDetector {
    key: Arc<SigningKey>,
    disk: Arc<dyn Disk>,
    store: Store,
    entropy: Entropy,
    state: Mutex<State>,
    save_request: Notify,
    /// Signals that the sync state of all shares has changed.
    state_change: Notify,
    store_status: watch::Sender<StoreStatus>,
}

impl RollbackDetector {
    /// Adds a boot to the history on `disk`, whose `store` has just been opened. Blocks.
    pub(crate) fn open(
        key: Arc<SigningKey>,
        disk: Arc<dyn Disk>,
        store: Store,
        entropy: Entropy,
        directory_check: DirectoryCheck,
    ) -> Result<Self, StoreError> {
        let boot_id = entropy.generate_u128();
        let log_creation_nanoseconds = store.get_log_creation_time().map(|time| time.as_nanos());
        let mut history = BootHistory::new(boot_id);
        if let Some(stored) = read_state_file::<HistoryFile>(&*disk, HISTORY_PATH)? {
            history = stored.history;
            history.begin_boot(boot_id, store.get_recovered_position());
            let times = stored.log_creation_nanoseconds.zip(log_creation_nanoseconds);
            if directory_check.is_overwritten
                || times.is_some_and(|(recorded, actual)| recorded != actual)
            {
                tracing::warn!("the data directory is a copy, so its shares may be old");
                history.record_copy();
            }
        }
        let is_rolled_back = store.is_rolled_back();
        if is_rolled_back {
            history.record_rollback(&history.build_position(0), boot_id);
        }
        let file = HistoryFile { history, log_creation_nanoseconds };
        // A server with a full disk must still start, so that files can be deleted.
        let result = write_state_file(&*disk, HISTORY_PATH, &file).inspect_err(|error| {
            tracing::warn!(%error, path = HISTORY_PATH, "cannot save the boot history; retrying")
        });
        if result.is_ok() {
            directory_check.record_owner(&*disk, ServerId(key.get_public_key()));
        }
        if is_rolled_back && result.is_ok() {
            store.clear_rollback()?;
        }
        let state = State {
            file,
            is_saved: result.is_ok(),
            published_positions: VecDeque::new(),
            last_signed: None,
            has_asked_witnesses: false,
            answered_witnesses: BTreeSet::new(),
            is_trusted: false,
            rollback_count: is_rolled_back.into(),
            rollback_time: is_rolled_back.then(Instant::now),
        };
        let (save_request, state_change) = (Notify::new(), Notify::new());
        let (state, store_status) =
            (Mutex::new(state), watch::Sender::new(StoreStatus::Established));
        Ok(Self { key, disk, store, entropy, state, save_request, state_change, store_status })
    }

    pub(crate) fn get_store_status(&self) -> StoreStatus {
        *self.store_status.borrow()
    }

    pub(crate) fn set_store_status(&self, status: StoreStatus) {
        self.store_status.send_replace(status);
    }

    pub(crate) async fn wait_for_store_status(&self) -> StoreStatus {
        let mut receiver = self.store_status.subscribe();
        while !self.get_store_status().is_final() {
            _ = receiver.changed().await;
        }
        self.get_store_status()
    }

    /// Returns a number that changes with each start and each detected rollback.
    pub(crate) fn get_boot_id(&self) -> u128 {
        self.state.lock().file.history.get_boot_id()
    }

    /// Returns what the history says of a share that last synced in `synced_boot_id`, unless the
    /// operator has withdrawn that suspicion.
    pub(crate) fn get_recorded_state(&self, synced_boot_id: u128) -> SyncState {
        let state = self.state.lock();
        let recorded = state.file.history.get_share_state(synced_boot_id);
        if state.is_trusted { recorded.min(SyncState::Restarted) } else { recorded }
    }

    /// Returns whether state that was last synced in `synced_boot_id` may be old, even if the operator
    /// trusts the disk.
    pub(crate) fn is_suspected(&self, synced_boot_id: u128) -> bool {
        let state = self.state.lock();
        match state.file.history.get_share_state(synced_boot_id) {
            SyncState::Synced => false,
            recorded => !state.has_asked_witnesses || recorded > SyncState::Restarted,
        }
    }

    /// Returns the state under which such a share counts in a sync. `tolerated_liars` of the
    /// witnesses may withhold a lost position.
    pub(crate) fn get_sync_state(&self, synced_boot_id: u128, tolerated_liars: usize) -> SyncState {
        let state = self.state.lock();
        match state.file.history.get_share_state(synced_boot_id) {
            SyncState::Synced => SyncState::Synced,
            _ if state.is_trusted => SyncState::Synced,
            _ if !state.has_asked_witnesses => SyncState::RolledBack,
            SyncState::Restarted if state.answered_witnesses.len() > tolerated_liars => {
                SyncState::Witnessed
            }
            recorded => recorded,
        }
    }

    /// Returns the number of rollbacks that this process has detected.
    pub(crate) fn get_rollback_count(&self) -> u64 {
        self.state.lock().rollback_count
    }

    /// Returns when this process last detected a rollback.
    pub(crate) fn get_rollback_time(&self) -> Option<Instant> {
        self.state.lock().rollback_time
    }

    /// Signs the log's durable position. Returns `None` unless the history is durable and the store's
    /// status permits it.
    pub(crate) fn sign_position(&self) -> Option<Arc<SignedPosition>> {
        let mut state = self.state.lock();
        if !state.is_saved || !self.get_store_status().permits_signing() {
            return None;
        }
        let position = state.file.history.build_position(self.store.get_durable_position());
        if state.last_signed.as_ref().is_none_or(|signed| signed.content != position) {
            if state.published_positions.len() == MAX_PUBLISHED_COUNT {
                state.published_positions.pop_front();
            }
            state.published_positions.push_back(position.log_position);
            state.last_signed = Some(Arc::new(self.key.sign_record(position)));
        }
        state.last_signed.clone()
    }

    /// Returns whether the server has signed `shown`, and its disk lacks that position.
    pub(super) fn is_position_lost(&self, shown: &SignedPosition) -> bool {
        let state = self.state.lock();
        let published = &state.published_positions;
        let is_published = |position| match published.binary_search(&position) {
            Ok(_) => true,
            Err(index) => index == 0 && published.len() == MAX_PUBLISHED_COUNT,
        };
        state.file.history.is_position_lost(shown, is_published)
            && shown.is_signed_by(&self.key.get_public_key())
    }

    /// Stops all shares from voting if `shown` proves a rollback.
    pub(crate) fn check_position(&self, shown: &SignedPosition) {
        if !self.is_position_lost(shown) {
            return;
        }
        // A new generation would make the server's real disk count as rolled back.
        if self.get_store_status() != StoreStatus::Established {
            return self.set_store_status(StoreStatus::Rejected);
        }
        let mut state = self.state.lock();
        tracing::error!(
            lost_boot_number = shown.boot_number,
            lost_log_position = shown.log_position,
            "this server's disk was rolled back or replaced; no share votes until it has synced"
        );
        state.file.history.record_rollback(shown, self.entropy.generate_u128());
        state.published_positions.clear();
        (state.is_saved, state.is_trusted) = (false, false);
        state.rollback_count += 1;
        state.rollback_time = Some(Instant::now());
        self.save_request.notify_one();
        self.state_change.notify_one();
    }

    /// Records that `witness` has returned what it holds, and that any such position has been checked.
    pub(super) fn record_witness_answer(&self, witness: ServerId) {
        self.state.lock().answered_witnesses.insert(witness);
    }

    pub(super) fn has_witness_answered(&self, witness: &ServerId) -> bool {
        self.state.lock().answered_witnesses.contains(witness)
    }

    /// Records that every witness has answered, failed or timed out since the start.
    pub(super) fn mark_witnesses_asked(&self) {
        self.state.lock().has_asked_witnesses = true;
    }

    /// Returns whether [`Self::mark_witnesses_asked`] has been called.
    pub(crate) fn has_asked_witnesses(&self) -> bool {
        self.state.lock().has_asked_witnesses
    }

    /// Counts every unsynced share as current, on the operator's authority, until the next start.
    pub(crate) fn trust_disk(&self) {
        tracing::warn!("the operator has declared this server's disk current");
        self.state.lock().is_trusted = true;
        self.state_change.notify_one();
    }

    /// Waits up to `duration` for the sync state of all shares to change, and returns whether it did.
    pub(crate) async fn wait_for_change(&self, duration: Duration) -> bool {
        timeout(duration, self.state_change.notified()).await.is_ok()
    }

    /// Replaces the history and the directory's owner if their files are corrupt.
    pub(crate) async fn scrub_files(&self) {
        if is_state_file_corrupt(&self.disk, HISTORY_PATH).await {
            self.state.lock().is_saved = false;
            self.save_request.notify_one();
        }
        scrub_state_file(&self.disk, IDENTITY_PATH, ServerId(self.key.get_public_key())).await;
    }

    /// Writes the history whenever it is not durable.
    pub(super) async fn run_saves(&self) {
        loop {
            if self.state.lock().is_saved {
                self.save_request.notified().await;
                continue;
            }
            let file = self.state.lock().file.clone();
            match save_state_file(&self.disk, HISTORY_PATH, file.clone()).await {
                Ok(()) => {
                    let mut state = self.state.lock();
                    state.is_saved = state.file == file;
                }
                Err(error) => {
                    tracing::debug!(%error, path = HISTORY_PATH, "cannot save the boot history");
                    sleep(SAVE_RETRY_DELAY).await;
                }
            }
        }
    }
}
