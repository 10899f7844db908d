//! The version of a signed record's encoding.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

/// The first byte of a signed record. Its signature covers it.
///
/// A record is encoded in the lowest version that can represent it. Each value therefore has one
/// encoding, and a record of an earlier release keeps its bytes, its digest and its signature.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
pub enum RecordVersion {
    /// The records of stored formats 1 to 4.
    V1 = 1,
    /// Appends fields to ballots, proposals, roots, rosters and credentials.
    V2 = 2,
}

impl RecordVersion {
    /// Fails unless this version, in which a record was encoded, is its `lowest_version`.
    pub fn check_canonical(self, lowest_version: Self) -> io::Result<()> {
        if self == lowest_version {
            return Ok(());
        }
        let message =
            format!("the record has version {}, expected {}", self as u8, lowest_version as u8);
        Err(io::Error::new(io::ErrorKind::InvalidData, message))
    }
}
