//! A share's durable record of its placement and its promises.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use truckee_format::{ShareIndex, SignedBallot, SignedProposal, SignedRoot, Version, VersionByte};

use super::control_v1::decode_control_v1;
use crate::{
    CastVote, DisplacedBallots, Epoch, FastVotes, Finality, Incarnation, LeaseRecord,
    MembershipState, PlacementRegister, ServerId, SignedPlacement, SignedTombstone, SnapshotFence,
    get_root_version,
};

const CONTROL_VERSION: u8 = 2;

/// The part of [`Control`] that leases need.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct LeaseControl {
    /// The ballots that `promised` hides.
    pub displaced_ballots: DisplacedBallots,
    /// The highest ballot that a shared lease of another client has followed.
    pub shared_ballot: Option<SignedBallot>,
    /// The leases that the share must honour after a restart.
    pub leases: LeaseRecord,
}

impl LeaseControl {
    /// Raises `shared_ballot` to the authenticated `ballot`, unless it is higher already.
    pub fn raise_shared_ballot(&mut self, ballot: &SignedBallot) {
        if self.shared_ballot.as_ref().is_none_or(|own| own.content < ballot.content) {
            self.shared_ballot = Some(ballot.clone());
        }
    }
}

/// The store keeps this record for the server and does not interpret it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Control {
    /// The version of this record's layout.
    control_version: VersionByte<CONTROL_VERSION>,
    /// The highest placement that the share has installed.
    pub placement: Arc<SignedPlacement>,
    /// The placement before it, whose members hand their state over.
    pub previous_placement: Option<Arc<SignedPlacement>>,
    /// Which copy of the share this is.
    pub incarnation: Incarnation,
    /// The last epoch in which the share was allowed to vote.
    pub voted_epoch: Option<Epoch>,
    /// Whether the share's data and votes are gone, and only this record remains.
    pub is_released: bool,
    /// The highest writer ballot that the share has promised or accepted.
    pub promised: Option<SignedBallot>,
    /// The votes on the next placement.
    pub register: PlacementRegister,
    /// The start of the server in which the share last compared itself with its peers.
    pub synced_boot_id: u128,
    /// The authority's deletion of the file. A share that has one is released.
    pub tombstone: Option<Arc<SignedTombstone>>,
    /// Logged before the proposal that they concern, so only those that match the held one count.
    pub fast_votes: FastVotes,
    /// A proposal that the share holds without blocks. It replaces the one in the store.
    pub(super) hash_only_proposal: Option<Arc<SignedProposal>>,
    /// The replaced votes that an audit may still need, oldest first.
    pub retained_votes: Vec<CastVote>,
    /// The version whose decision an audit has found overridden.
    pub forked_version: Option<Version>,
    /// The leases, and the ballots that fence them.
    pub lease_control: LeaseControl,
    /// The evidence for the highest version that the share knows to be final.
    pub finality: Option<Finality>,
    /// The stale bodies that the share refuses. It is stored as a prefix.
    #[borsh(skip)]
    pub snapshot_fence: SnapshotFence,
}

impl Control {
    /// Decodes a stored record of any released version.
    pub fn from_stored_bytes(mut bytes: &[u8]) -> io::Result<Self> {
        let snapshot_fence = SnapshotFence::decode_prefix(&mut bytes)?;
        match bytes.first() {
            Some(&CONTROL_VERSION) => Ok(Self { snapshot_fence, ..borsh::from_slice(bytes)? }),
            _ => decode_control_v1(bytes),
        }
    }

    /// Describes a share that has never voted.
    pub fn new(placement: Arc<SignedPlacement>, incarnation: Incarnation, boot_id: u128) -> Self {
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
            finality: None,
            snapshot_fence: SnapshotFence::default(),
            fast_votes: FastVotes::default(),
            hash_only_proposal: None,
            retained_votes: Vec::new(),
            forked_version: None,
            lease_control: LeaseControl::default(),
        }
    }

    /// Returns the proposal that the share holds without blocks, unless `latest_root` has ended it.
    pub fn get_hash_only_proposal(
        &self,
        latest_root: Option<&Arc<SignedRoot>>,
    ) -> Option<&Arc<SignedProposal>> {
        let proposal = self.hash_only_proposal.as_ref();
        proposal.filter(|held| held.body.version > get_root_version(latest_root))
    }

    /// Returns the relation of the share `index` on `server` to the installed placement.
    pub fn get_membership_state(&self, server: ServerId, index: ShareIndex) -> MembershipState {
        let member = self.placement.get_member(index);
        let is_member = member.server == server && member.incarnation == self.incarnation;
        match self.voted_epoch {
            _ if self.is_released => MembershipState::Released,
            Some(epoch) if is_member && epoch == self.placement.epoch => MembershipState::Voting,
            _ if is_member => MembershipState::Joining,
            Some(_) => MembershipState::Retired,
            None => MembershipState::Target,
        }
    }

    /// Returns the index under which the placement names this copy on `server`, if it has never voted.
    ///
    /// That differs from the index of its data if a second manager has restarted the copy.
    pub fn find_joining_index(&self, server: ServerId) -> Option<ShareIndex> {
        self.placement.find_share_index(&server).filter(|index| {
            self.voted_epoch.is_none()
                && self.get_membership_state(server, *index) == MembershipState::Joining
        })
    }

    /// Raises `promised` to the authenticated `ballot`, unless it is higher already.
    pub fn raise_promised(&mut self, ballot: &SignedBallot) {
        self.lease_control.displaced_ballots.raise_promised(&mut self.promised, ballot);
    }
}
