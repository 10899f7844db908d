//! The ballots that order competing writers.

use std::io::{self, Read, Write};
use std::ops::Deref;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{PublicKey, RecordVersion, Signable, Signature, Signed};

/// Orders competing writers: first by counter, then by writer id.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct Ballot {
    /// Higher than any counter that the writer has seen.
    pub counter: u64,
    /// Random, so that no two writers use the same ballot.
    pub writer_id: u128,
}

impl Signable for Ballot {
    const DOMAIN: &'static str = "ballot";
}

/// What a writer signs for a ballot. With priority 0, the signature is that of the [`Ballot`] alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BallotRecord {
    /// The ballot.
    pub ballot: Ballot,
    /// Asks rivals to wait. It is not part of the order, and no safety property depends on it.
    pub priority: u8,
}

impl Signable for BallotRecord {
    const DOMAIN: &'static str = Ballot::DOMAIN;
    const IS_VERSIONED: bool = true;
}

impl BallotRecord {
    fn get_record_version(&self) -> RecordVersion {
        if self.priority == 0 { RecordVersion::V1 } else { RecordVersion::V2 }
    }
}

impl BorshSerialize for BallotRecord {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        match self.get_record_version() {
            version @ RecordVersion::V1 => (version, self.ballot).serialize(writer),
            version @ RecordVersion::V2 => (version, self.ballot, self.priority).serialize(writer),
        }
    }
}

impl BorshDeserialize for BallotRecord {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (version, ballot) = <(RecordVersion, Ballot)>::deserialize_reader(reader)?;
        let priority = match version {
            RecordVersion::V1 => 0,
            RecordVersion::V2 => u8::deserialize_reader(reader)?,
        };
        let record = Self { ballot, priority };
        version.check_canonical(record.get_record_version())?;
        Ok(record)
    }
}

/// A [`BallotRecord`] signed by the file's key. Decoding does not check the signature.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct SignedBallot {
    /// The ballot.
    pub content: Ballot,
    /// See [`BallotRecord::priority`].
    pub priority: u8,
    /// The signature of both.
    pub signature: Signature,
}

impl SignedBallot {
    fn to_signed_record(&self) -> Signed<BallotRecord> {
        let record = BallotRecord { ballot: self.content, priority: self.priority };
        Signed::from_parts(record, self.signature)
    }

    /// Returns whether `key` made the signature.
    pub fn is_signed_by(&self, key: &PublicKey) -> bool {
        self.to_signed_record().is_signed_by(key)
    }
}

impl From<Signed<BallotRecord>> for SignedBallot {
    fn from(signed: Signed<BallotRecord>) -> Self {
        Self { content: signed.ballot, priority: signed.priority, signature: signed.signature }
    }
}

impl From<Signed<Ballot>> for SignedBallot {
    fn from(signed: Signed<Ballot>) -> Self {
        Self { content: signed.content, priority: 0, signature: signed.signature }
    }
}

impl Deref for SignedBallot {
    type Target = Ballot;

    fn deref(&self) -> &Ballot {
        &self.content
    }
}

impl BorshSerialize for SignedBallot {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        self.to_signed_record().serialize(writer)
    }
}

impl BorshDeserialize for SignedBallot {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        Signed::<BallotRecord>::deserialize_reader(reader).map(Self::from)
    }
}
