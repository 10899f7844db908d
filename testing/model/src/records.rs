//! Builds the product's records. The machines take authenticated records, and the model forges none,
//! so every signature is zero.

use std::sync::Arc;

use truckee_format::{
    FileId, ProposalKind, PublicKey, Signable, Signature, Signed, SignedRoot, WriteId,
};
use truckee_protocol::{
    FinalVersion, Placement, PlacementCertificate, Quorums, ServerId, SignedPlacement,
};

pub(crate) const FILE_ID: FileId = FileId(PublicKey([0; 32]));
pub(crate) const SIGNATURE: Signature = Signature([0; 64]);
const DELETION_BIT: u128 = 1 << 8;

/// An index into `Model::placements`. Placement 0 is the creator's.
pub(crate) type PlacementId = usize;

pub(crate) fn sign_record<T: Signable>(content: T) -> Signed<T> {
    Signed::from_parts(content, SIGNATURE)
}

pub(crate) fn sign_finality(root: &SignedRoot) -> Arc<Signed<FinalVersion>> {
    Arc::new(sign_record(FinalVersion { file_id: root.file_id, version: root.version }))
}

pub(crate) fn build_server_id(server: usize) -> ServerId {
    ServerId(PublicKey([server as u8; 32]))
}

/// The model keeps a placement's identifier in its `roster_serial`.
pub(crate) fn get_placement_id(placement: &Placement) -> PlacementId {
    placement.roster_serial as PlacementId
}

/// Returns a copy of `placement` with the thresholds that `update` sets.
pub(crate) fn replace_quorums(
    placement: &Placement,
    update: impl FnOnce(&mut Quorums),
) -> Arc<SignedPlacement> {
    let mut placement = placement.clone();
    update(&mut placement.quorums);
    Arc::new(sign_record(PlacementCertificate { placement, manager: None }))
}

pub(crate) fn build_write_id(
    writer: u8,
    number: u8,
    is_deletion: bool,
    kind: ProposalKind,
) -> WriteId {
    let deletion_bit = if is_deletion { DELETION_BIT } else { 0 };
    WriteId((kind as u128) << 16 | deletion_bit | u128::from(writer << 4 | number))
}

pub(crate) fn get_writer_id(write_id: WriteId) -> u8 {
    write_id.0 as u8 >> 4
}

/// Returns whether the caller asked for a deletion, whatever a mutation has made of the body.
pub(crate) fn is_deletion(write_id: WriteId) -> bool {
    write_id.0 & DELETION_BIT != 0
}
