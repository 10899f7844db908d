//! A share's durable record of its placement and its promises.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use truckee_format::{ShareIndex, SignedBallot, VersionByte};
use truckee_protocol::{
    Epoch, Incarnation, PlacementRegister, ServerId, SignedPlacement, SignedTombstone, Standing,
};
use truckee_store::{Share, StoreError};

/// The store keeps this record for the server and does not interpret it.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Control {
    /// The version of this record's layout.
    control_version: VersionByte<1>,
    /// The highest placement that the share has installed.
    pub(crate) placement: Arc<SignedPlacement>,
    /// The placement before it, whose members hand their state over.
    pub(crate) previous_placement: Option<Arc<SignedPlacement>>,
    pub(crate) incarnation: Incarnation,
    /// The last epoch in which the share was allowed to vote.
    pub(crate) voted_epoch: Option<Epoch>,
    /// Whether the share's data and votes are gone, and only this record remains.
    pub(crate) is_released: bool,
    pub(crate) promised: Option<SignedBallot>,
    pub(crate) register: PlacementRegister,
    /// The start of the server in which the share last compared itself with its peers.
    pub(crate) synced_boot_id: u128,
    /// The authority's deletion of the file. A share that has one is released.
    pub(crate) tombstone: Option<Arc<SignedTombstone>>,
}

impl Control {
    /// Describes a share that has never voted.
    pub(crate) fn new(
        placement: Arc<SignedPlacement>,
        incarnation: Incarnation,
        boot_id: u128,
    ) -> Self {
        Self {
            control_version: VersionByte,
            placement,
            previous_placement: None,
            incarnation,
            voted_epoch: None,
            is_released: false,
            promised: None,
            register: PlacementRegister::default(),
            synced_boot_id: boot_id,
            tombstone: None,
        }
    }

    /// Decodes the record of `share`. The store has verified its checksum, so an error means that
    /// another release wrote it.
    pub(crate) fn read_from(share: &Share) -> Result<Self, StoreError> {
        borsh::from_slice(share.lock().get_control()).map_err(|cause| {
            let structure = format!("the control record of file {}", share.get_file_id());
            StoreError::from_decode_error(structure, cause)
        })
    }

    pub(crate) fn get_standing(&self, server: ServerId, index: ShareIndex) -> Standing {
        let member = self.placement.get_member(index);
        let is_member = member.server == server && member.incarnation == self.incarnation;
        match self.voted_epoch {
            _ if self.is_released => Standing::Released,
            Some(epoch) if is_member && epoch == self.placement.epoch => Standing::Voting,
            _ if is_member => Standing::Joining,
            Some(_) => Standing::Retired,
            None => Standing::Target,
        }
    }

    /// Raises `promised` to the authenticated `ballot`, unless it is higher already.
    pub(crate) fn raise_promised(&mut self, ballot: &SignedBallot) {
        if self.promised.as_ref().is_none_or(|promised| promised.content < ballot.content) {
            self.promised = Some(ballot.clone());
        }
    }
}
