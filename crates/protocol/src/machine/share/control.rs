//! A share's durable record of its placement and its promises.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use truckee_format::{ShareIndex, SignedBallot, SignedProposal, SignedRoot, Version, VersionByte};

use crate::votes::implement_extended_encoding;
use crate::{
    CastVote, DisplacedBallots, Epoch, FastVotes, Incarnation, LeaseRecord, MembershipState,
    PlacementRegister, ServerId, SignedPlacement, SignedTombstone, get_root_version,
};

/// The last fields of [`Control`]. The default has no bytes, as in the records of earlier releases.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct ControlTrailer {
    /// A proposal that the share holds without blocks. It replaces the one in the store.
    pub(super) hash_only_proposal: Option<Arc<SignedProposal>>,
    /// The replaced votes that an audit may still need, oldest first.
    pub retained_votes: Vec<CastVote>,
    /// The version whose decision an audit has found overridden.
    pub forked_version: Option<Version>,
    /// The ballots that `promised` hides. The default has no bytes.
    pub displaced_ballots: DisplacedBallots,
    /// The highest ballot that a shared lease of another client has followed.
    pub shared_ballot: Option<SignedBallot>,
    /// The leases that the share must honour after a restart.
    pub leases: LeaseRecord,
}

impl BorshSerialize for ControlTrailer {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        if *self == Self::default() {
            return Ok(());
        }
        (&self.hash_only_proposal, &self.retained_votes, &self.forked_version).serialize(writer)?;
        if self.has_lease_state() || self.displaced_ballots != DisplacedBallots::default() {
            self.displaced_ballots.serialize(writer)?;
        }
        if self.has_lease_state() {
            (&self.shared_ballot, &self.leases).serialize(writer)?;
        }
        Ok(())
    }
}

impl ControlTrailer {
    fn has_lease_state(&self) -> bool {
        self.shared_ballot.is_some() || self.leases != LeaseRecord::default()
    }

    /// Raises `shared_ballot` to the authenticated `ballot`, unless it is higher already.
    pub fn raise_shared_ballot(&mut self, ballot: &SignedBallot) {
        if self.shared_ballot.as_ref().is_none_or(|own| own.content < ballot.content) {
            self.shared_ballot = Some(ballot.clone());
        }
    }
}

impl BorshDeserialize for ControlTrailer {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut bytes = Vec::new();
        if reader.read_to_end(&mut bytes)? == 0 {
            return Ok(Self::default());
        }
        let (mut rest, mut trailer) = (&bytes[..], Self::default());
        (trailer.hash_only_proposal, trailer.retained_votes, trailer.forked_version) =
            BorshDeserialize::deserialize(&mut rest)?;
        if !rest.is_empty() {
            trailer.displaced_ballots = BorshDeserialize::deserialize(&mut rest)?;
        }
        if !rest.is_empty() {
            (trailer.shared_ballot, trailer.leases) = borsh::from_slice(rest)?;
        }
        if borsh::object_length(&trailer)? != bytes.len() {
            let message = "the trailer ends with a field that has no value";
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        Ok(trailer)
    }
}

/// The store keeps this record for the server and does not interpret it.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Control {
    /// The version of this record's layout.
    control_version: VersionByte<1>,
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
    /// The fields that most records lack.
    pub trailer: ControlTrailer,
}

implement_extended_encoding!(Control {
    control_version,
    placement,
    previous_placement,
    incarnation,
    voted_epoch,
    is_released,
    promised,
    register,
    synced_boot_id,
    tombstone,
    trailer
});

impl Control {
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
            fast_votes: FastVotes::default(),
            trailer: ControlTrailer::default(),
        }
    }

    /// Returns the proposal that the share holds without blocks, unless `latest_root` has ended it.
    pub fn get_hash_only_proposal(
        &self,
        latest_root: Option<&Arc<SignedRoot>>,
    ) -> Option<&Arc<SignedProposal>> {
        let proposal = self.trailer.hash_only_proposal.as_ref();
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
        self.trailer.displaced_ballots.raise_promised(&mut self.promised, ballot);
    }
}
