//! Deterministic keys, rosters and signed records.

use std::sync::Arc;

use truckee_format::{
    Ballot, Encoding, FileId, Hash, Proposal, ProposalBody, ProposalKind, PublicKey, ShareIndex,
    SignedBallot, SignedProposal, SignedRoot, SigningKey, WriteId,
};
use truckee_protocol::{
    Credential, Epoch, Incarnation, Member, Placement, PlacementError, Role, Roster, ServerEntry,
    ServerId, ServerState, ShareSet, SignedCredential, VerifiedRoster,
};

pub fn create_authority_key() -> SigningKey {
    SigningKey::from_seed([1; 32])
}

pub fn create_file_key() -> SigningKey {
    SigningKey::from_seed([2; 32])
}

pub fn create_manager_key() -> SigningKey {
    SigningKey::from_seed([3; 32])
}

pub fn get_file_id() -> FileId {
    FileId(create_file_key().get_public_key())
}

pub fn collect_shares(indexes: impl IntoIterator<Item = u8>) -> ShareSet {
    indexes.into_iter().map(ShareIndex).collect()
}

/// Builds a roster with serial 1 that assigns its servers to racks in rotation.
pub fn build_roster(server_count: u8, rack_count: u8) -> Roster {
    let build_entry = |index| ServerEntry {
        id: ServerId(PublicKey([index; 32])),
        name: format!("s{index}"),
        address: format!("s{index}.test:7000"),
        rack: format!("r{}", index % rack_count),
        state: ServerState::Active,
        weight: 1,
        host: None,
    };
    Roster {
        serial: 1,
        servers: (0..server_count).map(build_entry).collect(),
        revoked_keys: vec![],
        feature_level: 0,
    }
}

pub fn verify_roster(roster: Roster) -> VerifiedRoster {
    let authority = create_authority_key();
    VerifiedRoster::new(authority.get_public_key(), authority.sign_record(roster)).unwrap()
}

/// Issues a credential for the manager key.
pub fn issue_credential(role: Role) -> SignedCredential {
    let key = create_manager_key().get_public_key();
    create_authority_key().sign_record(Credential::new(key, role, "m"))
}

pub fn build_placement<'a>(
    encoding: Encoding,
    servers: impl IntoIterator<Item = &'a ServerEntry>,
) -> Result<Placement, PlacementError> {
    let members = servers.into_iter().map(|entry| Member::new(entry, Incarnation::CREATED));
    Placement::new(get_file_id(), Epoch(0), encoding, 1, members.collect())
}

/// Builds a 3-of-10 placement in ten racks: W = 7, R = 6.
pub fn build_default_placement() -> Placement {
    build_placement(Encoding::default(), &build_roster(10, 10).servers).unwrap()
}

pub fn sign_ballot(counter: u64) -> SignedBallot {
    create_file_key().sign_record(Ballot { counter, writer_id: 1 }).into()
}

pub fn build_body(parent: Option<&SignedRoot>, write_id: u128) -> ProposalBody {
    ProposalBody {
        size: 0,
        metadata: Default::default(),
        changes: vec![],
        ..ProposalBody::from_parent(get_file_id(), parent, WriteId(write_id), ProposalKind::Classic)
    }
}

pub fn sign_proposal(counter: u64, body: ProposalBody) -> Arc<SignedProposal> {
    Arc::new(create_file_key().sign_record(Proposal {
        ballot: sign_ballot(counter),
        body,
        is_repeated: false,
    }))
}

pub fn sign_root(body: &ProposalBody) -> Arc<SignedRoot> {
    Arc::new(create_file_key().sign_root(body.build_root(Encoding::default(), Hash::HOLE)))
}
