//! Which server holds which share of a file.

use std::collections::BTreeSet;
use std::fmt;
use std::ops::Deref;

use borsh::{BorshDeserialize, BorshSerialize};
use truckee_format::{Encoding, FileId, ShareIndex, Signable, Signed};

use crate::layout::MIN_ADAPTIVE_RACK_COUNT;
use crate::roster::MAX_LABEL_BYTES;
use crate::{
    CredentialError, QuorumError, Quorums, ServerEntry, ServerId, ShareSet, SignedCredential,
    VerifiedRoster,
};

/// Counts a file's placements from 0.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
)]
pub struct Epoch(pub u64);

impl Epoch {
    /// Returns the epoch that follows this one.
    pub fn get_next(self) -> Self {
        Self(self.0.saturating_add(1))
    }
}

impl fmt::Display for Epoch {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// Names one life of a share on a server. A server that loses its state loses this too, so a
/// replayed placement cannot make it vote again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Incarnation(pub u128);

impl Incarnation {
    /// The incarnation of a share that the file's creator made. A move's target picks a random one.
    pub const CREATED: Self = Self(0);
}

/// The holder of one share.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Member {
    /// The server.
    pub server: ServerId,
    /// Its rack in the roster that the placement names.
    pub rack: String,
    /// The copy of the share that may vote.
    pub incarnation: Incarnation,
}

impl Member {
    /// Describes the copy `incarnation` on the server `entry`.
    pub fn new(entry: &ServerEntry, incarnation: Incarnation) -> Self {
        Self { server: entry.id, rack: entry.rack.clone(), incarnation }
    }
}

/// A file's servers and quorums in one epoch.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Placement {
    /// The file.
    pub file_id: FileId,
    /// The epoch.
    pub epoch: Epoch,
    /// The file's coding parameters.
    pub encoding: Encoding,
    /// The serial of the roster that gave the racks.
    pub roster_serial: u64,
    /// The holder of each share index.
    pub members: Vec<Member>,
    /// The quorums that follow from the encoding and the racks.
    pub quorums: Quorums,
}

/// Why a placement is not valid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PlacementError {
    /// There are not N distinct servers.
    #[error(
        "too few servers: {total} shares need {total} distinct servers, and {available} are available"
    )]
    TooFewServers {
        /// N.
        total: usize,
        /// The number of distinct servers.
        available: usize,
    },
    /// No share counts are fully durable on the active servers.
    #[error(
        "too few servers or racks: the grid has {server_count} active servers in {rack_count} racks; surviving two racks and {liar_count} lying servers needs {MIN_ADAPTIVE_RACK_COUNT} racks, and {} servers outside the two largest",
        liar_count + 2
    )]
    NoDurableEncoding {
        /// The number of active servers.
        server_count: usize,
        /// The number of their racks.
        rack_count: usize,
        /// f.
        liar_count: usize,
    },
    /// The racks cannot keep the promises.
    #[error(transparent)]
    Quorum(#[from] QuorumError),
    /// The recorded quorums or racks are not the computed ones.
    #[error("the placement's quorums or racks do not match the roster")]
    Inconsistent,
    /// The placement is for another file, or the wrong key signed it.
    #[error("the placement is not signed for this file")]
    WrongSignature,
    /// The manager that signed it is not authorized.
    #[error("the placement's manager is not authorized: {0}")]
    Manager(#[from] CredentialError),
}

fn compute_quorums(encoding: &Encoding, members: &[Member]) -> Result<Quorums, PlacementError> {
    let total = encoding.total_shares();
    let available = members.iter().map(|member| member.server).collect::<BTreeSet<_>>().len();
    if members.len() != total || available != total {
        return Err(PlacementError::TooFewServers { total, available });
    }
    Ok(Quorums::compute(encoding, members.iter().map(|member| member.rack.as_str()))?)
}

impl Placement {
    /// Returns whether `servers` include R members.
    pub fn has_read_quorum_in(&self, servers: &std::collections::BTreeSet<ServerId>) -> bool {
        let indexes = servers.iter().filter_map(|server| self.find_share_index(server));
        self.quorums.is_read_quorum(indexes.collect())
    }

    /// Builds a placement, or says why `members` cannot keep the promises.
    pub fn new(
        file_id: FileId,
        epoch: Epoch,
        encoding: Encoding,
        roster_serial: u64,
        members: Vec<Member>,
    ) -> Result<Self, PlacementError> {
        let quorums = compute_quorums(&encoding, &members)?;
        Ok(Self { file_id, epoch, encoding, roster_serial, members, quorums })
    }

    /// Returns whether there are N distinct members, from whose racks the recorded quorums follow.
    pub fn is_well_formed(&self) -> bool {
        compute_quorums(&self.encoding, &self.members) == Ok(self.quorums)
    }

    /// Checks the rack rule and the recorded quorums, and the racks if `roster` is the one named.
    pub fn validate(&self, roster: &VerifiedRoster) -> Result<(), PlacementError> {
        let has_roster_rack = |member: &Member| {
            // A manager keeps a member that the roster has dropped until it finds a target for it.
            let entry = roster.get_server(&member.server);
            entry.map_or(self.epoch > Epoch(0), |entry| entry.rack == member.rack)
        };
        if compute_quorums(&self.encoding, &self.members)? != self.quorums
            || self.members.iter().any(|member| member.rack.len() > MAX_LABEL_BYTES)
            || (roster.serial == self.roster_serial && !self.members.iter().all(has_roster_rack))
        {
            return Err(PlacementError::Inconsistent);
        }
        Ok(())
    }

    /// Returns the holder of the share `index`.
    pub fn get_member(&self, index: ShareIndex) -> &Member {
        &self.members[index.as_usize()]
    }

    /// Returns the share that `server` holds.
    pub fn find_share_index(&self, server: &ServerId) -> Option<ShareIndex> {
        let position = self.members.iter().position(|member| member.server == *server)?;
        Some(ShareIndex(position as u8))
    }

    /// Returns all N share indexes.
    pub fn get_all_shares(&self) -> ShareSet {
        self.encoding.list_share_indexes().collect()
    }

    /// Returns the shares whose servers `roster` does not revoke.
    ///
    /// A roster older than the placement omits servers that were added since, so it revokes none.
    pub fn get_live_shares(&self, roster: &VerifiedRoster) -> ShareSet {
        let is_live = |index: &ShareIndex| {
            roster.serial < self.roster_serial
                || roster.get_live_server(&self.get_member(*index).server).is_some()
        };
        self.encoding.list_share_indexes().filter(is_live).collect()
    }
}

/// A placement and the credential of its signer.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct PlacementCertificate {
    /// The placement.
    pub placement: Placement,
    /// The manager that signed it, or `None` for the file's key, which signs only epoch 0.
    pub manager: Option<SignedCredential>,
}

impl Signable for PlacementCertificate {
    const DOMAIN: &'static str = "placement";
}

impl Deref for PlacementCertificate {
    type Target = Placement;

    fn deref(&self) -> &Placement {
        &self.placement
    }
}

/// A decided placement.
pub type SignedPlacement = Signed<PlacementCertificate>;

impl VerifiedRoster {
    /// Checks that `signed` is a well-formed placement of `file_id` from an authorized signer.
    pub fn check_placement(
        &self,
        file_id: &FileId,
        signed: &SignedPlacement,
    ) -> Result<(), PlacementError> {
        match (&signed.manager, signed.epoch) {
            _ if signed.file_id != *file_id => return Err(PlacementError::WrongSignature),
            (None, Epoch(0)) if signed.is_signed_by(&file_id.0) => {}
            (Some(credential), Epoch(1..)) => self.check_manager_signature(credential, signed)?,
            _ => return Err(PlacementError::WrongSignature),
        }
        signed.validate(self)
    }
}
