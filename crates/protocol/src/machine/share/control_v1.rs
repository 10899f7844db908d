//! Reads the control records of stored formats 1 to 4.

use std::io::{self, Read};

use borsh::BorshDeserialize;
use truckee_format::{VersionByte, read_extension};

use super::Control;

/// Decodes version 1. Its fast votes are an optional prefix, and it may end before each of its last
/// three groups of fields.
pub(super) fn decode_control_v1(mut bytes: &[u8]) -> io::Result<Control> {
    let (fast_votes, mut reader) = read_extension(&mut bytes)?;
    let mut field_bytes = Vec::new();
    reader.read_to_end(&mut field_bytes)?;
    let rest = &mut &field_bytes[..];
    let (VersionByte::<1>, placement, previous_placement, incarnation) =
        BorshDeserialize::deserialize(rest)?;
    let mut control = Control::new(placement, incarnation, 0);
    (control.previous_placement, control.fast_votes) =
        (previous_placement, fast_votes.unwrap_or_default());
    (control.voted_epoch, control.is_released, control.promised) =
        BorshDeserialize::deserialize(rest)?;
    (control.register, control.synced_boot_id, control.tombstone) =
        BorshDeserialize::deserialize(rest)?;
    if !rest.is_empty() {
        (control.hash_only_proposal, control.retained_votes, control.forked_version) =
            BorshDeserialize::deserialize(rest)?;
    }
    let lease_control = &mut control.lease_control;
    if !rest.is_empty() {
        lease_control.displaced_ballots = BorshDeserialize::deserialize(rest)?;
    }
    if !rest.is_empty() {
        (lease_control.shared_ballot, lease_control.leases) = borsh::from_slice(rest)?;
    }
    Ok(control)
}
