//! Decides whether a server that has no local record of a store may use the one that it has opened.
//!
//! A reinstalled host whose disk is not mounted has the same files as a new server, so only its witnesses
//! can tell them apart. Two thirds of them must know of no other store, and two thirds must then save a
//! position of this one. The first quorum of a later store overlaps that second quorum in a third.

use std::collections::BTreeSet;

use crate::ServerId;

/// Whether the open store is the one that the grid knows as this server's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum StoreStatus {
    /// Too few witnesses have answered. The server takes no share and signs no position.
    #[default]
    Provisional,
    /// Too few witnesses have saved a position. The server signs positions, but takes no share.
    Registering,
    /// The server has recorded the store, or its witnesses have.
    Established,
    /// The server has signed a position on another store, and must exit.
    Rejected,
}

impl StoreStatus {
    /// Returns whether the status can no longer change.
    pub fn is_final(self) -> bool {
        matches!(self, Self::Established | Self::Rejected)
    }

    /// Returns whether the server may sign a position.
    pub fn permits_signing(self) -> bool {
        matches!(self, Self::Registering | Self::Established)
    }
}

/// What a witness has saved for the server.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HeldPosition {
    /// Nothing.
    Absent,
    /// A position that proves no other store.
    OfThisStore,
    /// A position with the server's signature, which the open store's history lacks.
    OfAnotherStore,
}

/// The progress of one first start.
#[derive(Clone, Debug, Default, Hash)]
pub struct FirstStart {
    status: StoreStatus,
    /// The witnesses that count towards leaving `status`.
    answered_witnesses: BTreeSet<ServerId>,
}

impl FirstStart {
    /// Returns the store's status.
    pub fn get_status(&self) -> StoreStatus {
        self.status
    }

    /// Returns those of `witnesses` that the next round asks.
    pub fn list_awaited_witnesses(&self, witnesses: &[ServerId]) -> Vec<ServerId> {
        witnesses.iter().filter(|id| !self.answered_witnesses.contains(id)).copied().collect()
    }

    /// Records the reply of `witness`.
    pub fn handle_reply(&mut self, witness: ServerId, held: HeldPosition) {
        match (self.status, held) {
            (StoreStatus::Established, _) | (StoreStatus::Registering, HeldPosition::Absent) => {}
            (_, HeldPosition::OfAnotherStore) => self.status = StoreStatus::Rejected,
            _ => _ = self.answered_witnesses.insert(witness),
        }
    }

    /// Advances the status if two thirds of `witnesses` have answered, and returns whether it did.
    ///
    /// Those may all be reinstalled too. So a provisional store also waits while the others span more
    /// racks, by `get_rack`, than the two without which a new grid must serve.
    pub fn finish_round<R: Ord>(
        &mut self,
        witnesses: &[ServerId],
        get_rack: impl Fn(&ServerId) -> R,
    ) -> bool {
        let awaited = self.list_awaited_witnesses(witnesses);
        let has_quorum = awaited.len() <= witnesses.len().div_ceil(3);
        let rack_count = BTreeSet::from_iter(awaited.iter().map(get_rack)).len();
        self.status = match self.status {
            StoreStatus::Provisional if has_quorum && rack_count <= 2 => StoreStatus::Registering,
            StoreStatus::Registering if has_quorum => StoreStatus::Established,
            _ => return false,
        };
        self.answered_witnesses.clear();
        true
    }
}
