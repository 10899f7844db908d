//! How a server learns that its disk was rolled back.
//!
//! It signs the durable position of its log, and witnesses keep that record. A record that the
//! server's own history does not contain proves a rollback. Only the server can sign one, so no
//! witness can invent a rollback.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use truckee_format::{FileId, Signable, Signed};

use crate::{Fork, Roster, ServerId, SyncState, rank_servers, select_servers};

/// The most servers that keep one server's position.
pub const MAX_WITNESS_COUNT: usize = 9;
/// The most forks in one [`SyncStatus`].
pub const MAX_LISTED_FORKS: usize = 8;
/// The most awaited servers in one [`SyncStatus`].
pub const MAX_AWAITED_SERVERS: usize = 8;
/// The most starts that a [`BootHistory`] remembers.
pub const MAX_BOOT_COUNT: usize = 1024;

/// A server's statement that its log was durable up to `log_position`.
///
/// Log positions alone prove nothing: each start skips ahead, so a rolled-back log overtakes the
/// lost one at once. They are comparable only within one boot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DurablePosition {
    /// Rises with each detected rollback, so that its proof cannot be replayed.
    pub generation: u64,
    /// Counts the server's boots.
    pub boot_number: u64,
    /// Random, so that the boots after a rollback differ from the lost ones.
    pub boot_id: u128,
    /// The last durable entry of the log.
    pub log_position: u64,
}

impl Signable for DurablePosition {
    const DOMAIN: &'static str = "durable-position";
}

/// A position signed by its server.
pub type SignedPosition = Signed<DurablePosition>;

/// A server's account of its rollbacks, and of the shares that they keep from voting.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SyncStatus {
    /// The position for the caller to keep. With `None`, it keeps the one that it has.
    pub position: Option<Arc<SignedPosition>>,
    /// The time since the server's process last detected a rollback.
    pub rollback_age_seconds: Option<u64>,
    /// The shares whose last attempt to sync found too few peers.
    pub waiting_share_count: u64,
    /// The silent servers that the most of those shares need, each with the number of shares.
    pub awaited_servers: Vec<(ServerId, u64)>,
    /// The proofs for the first forked files.
    pub forks: Vec<Fork>,
}

/// Returns the servers that keep the position of `server`, spread over the other racks.
pub fn select_witnesses(roster: &Roster, server: &ServerId) -> Vec<ServerId> {
    let (own, others): (Vec<_>, Vec<_>) =
        rank_servers(roster, &FileId(server.0)).into_iter().partition(|entry| entry.id == *server);
    select_servers(&others, &own, MAX_WITNESS_COUNT).iter().map(|entry| entry.id).collect()
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Boot {
    /// The last position of the boot that the disk holds.
    position: DurablePosition,
    /// The state of a share that last synced in this boot, once the boot has ended.
    share_state: SyncState,
}

/// The boots that have led to a server's disk. A detected rollback also begins a boot.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BootHistory {
    current: DurablePosition,
    /// The earlier boots of the current generation, oldest first.
    earlier: Vec<Boot>,
    /// The state of a share that last synced in none of these boots.
    oldest_share_state: SyncState,
}

impl BootHistory {
    /// Describes the first boot of a disk that has no history.
    pub fn new(boot_id: u128) -> Self {
        let current = DurablePosition { generation: 0, boot_number: 0, boot_id, log_position: 0 };
        Self { current, earlier: Vec::new(), oldest_share_state: SyncState::Restarted }
    }

    /// Begins the boot `boot_id`, which has found the log durable up to `recovered_position`.
    pub fn begin_boot(&mut self, boot_id: u128, recovered_position: u64) {
        if self.earlier.len() >= MAX_BOOT_COUNT {
            self.earlier.remove(0);
        }
        let position = self.build_position(recovered_position);
        self.earlier.push(Boot { position, share_state: SyncState::Restarted });
        self.current.boot_id = boot_id;
        self.current.boot_number = position.boot_number.saturating_add(1);
    }

    /// Returns the identifier of the current boot.
    pub fn get_boot_id(&self) -> u128 {
        self.current.boot_id
    }

    /// Describes `log_position` in the current boot. Sign it only once this history is durable.
    pub fn build_position(&self, log_position: u64) -> DurablePosition {
        DurablePosition { log_position, ..self.current }
    }

    /// Returns whether the server has lost the state that `shown` describes, if it signed `shown`.
    ///
    /// `is_published` tells whether this process has published a log position in the current boot.
    /// It has not if its memory was restored from a snapshot.
    pub fn is_position_lost(
        &self,
        shown: &DurablePosition,
        is_published: impl FnOnce(u64) -> bool,
    ) -> bool {
        if shown.generation != self.current.generation {
            return shown.generation > self.current.generation;
        }
        if shown.boot_id == self.current.boot_id {
            return !is_published(shown.log_position);
        }
        let mut positions = self.earlier.iter().map(|boot| boot.position);
        let oldest_number = positions.clone().next().unwrap_or(self.current).boot_number;
        match positions.find(|end| end.boot_id == shown.boot_id) {
            Some(end) => shown.log_position > end.log_position,
            None => shown.boot_number >= oldest_number,
        }
    }

    /// Begins a generation with the boot `boot_id`, because the position `lost` proves a rollback.
    pub fn record_rollback(&mut self, lost: &DurablePosition, boot_id: u128) {
        let generation = lost.generation.max(self.current.generation).saturating_add(1);
        *self = Self { oldest_share_state: SyncState::RolledBack, ..Self::new(boot_id) };
        self.current.generation = generation;
    }

    /// Records that the disk is a copy, which may have been taken before the last boot ended.
    pub fn record_copy(&mut self) {
        let states = self.earlier.iter_mut().map(|boot| &mut boot.share_state);
        let states = states.chain([&mut self.oldest_share_state]);
        states.for_each(|state| *state = SyncState::Copied.max(*state));
    }

    /// Returns the state of a share that last synced in the boot `synced_boot_id`.
    pub fn get_share_state(&self, synced_boot_id: u128) -> SyncState {
        if synced_boot_id == self.current.boot_id {
            return SyncState::Synced;
        }
        let boot = self.earlier.iter().rfind(|boot| boot.position.boot_id == synced_boot_id);
        boot.map_or(self.oldest_share_state, |boot| boot.share_state)
    }
}
