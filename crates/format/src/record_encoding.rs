//! The bytes of proposals and roots. Record version 2 appends [`AddedFields`] to those of version 1.

use std::borrow::Cow;
use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Hash, Proposal, ProposalBody, ProposalKind, RecordVersion, RetainedUpdate, Root, SealedName,
    Stamp, WriteId, hash_record,
};

/// A write identifier of record version 1 has its proposal's kind above this many bits.
const V1_RANDOM_BIT_COUNT: u32 = 88;

fn get_v1_kind(write_id: WriteId) -> ProposalKind {
    match write_id.0 >> V1_RANDOM_BIT_COUNT {
        0xfa_57c0_de02 => ProposalKind::Fast,
        0xc1_a551_c002 => ProposalKind::Classic,
        _ => ProposalKind::Legacy,
    }
}

/// In record version 1, bits 16 to 87 of a withdrawal's `write_id` start the withdrawn `digest`.
pub(crate) fn is_v1_withdrawal(write_id: WriteId, digest: &Hash) -> bool {
    get_v1_kind(write_id) != ProposalKind::Legacy
        && write_id.0.to_le_bytes()[2..11] == digest.0[..9]
}

/// The fields that record version 2 adds. `R` is a body's [`RetainedUpdate`] or a root's digest.
#[derive(PartialEq, BorshSerialize, BorshDeserialize)]
struct AddedFields<'a, R> {
    kind: ProposalKind,
    withdrawn_digest: Option<Hash>,
    stamp: Stamp,
    retained: R,
    writer_name: Cow<'a, Option<SealedName>>,
    extended_attribute_bytes: u32,
    content_root: Option<Hash>,
    written_size: Option<u64>,
}

/// A reference to a retained list.
trait RetainedField: PartialEq + BorshDeserialize {
    const EMPTY_LIST: Self;
}

impl RetainedField for Hash {
    const EMPTY_LIST: Self = Self::HOLE;
}

impl RetainedField for RetainedUpdate {
    const EMPTY_LIST: Self = Self::Unchanged(Hash::HOLE);
}

impl<R: RetainedField> AddedFields<'_, R> {
    /// Returns the values that a record of version 1 with `write_id` implies.
    fn from_v1(write_id: WriteId) -> Self {
        Self {
            kind: get_v1_kind(write_id),
            withdrawn_digest: None,
            stamp: Stamp(0),
            retained: R::EMPTY_LIST,
            writer_name: Cow::Owned(None),
            extended_attribute_bytes: 0,
            content_root: None,
            written_size: None,
        }
    }

    fn read_fields(
        reader: &mut impl Read,
        version: RecordVersion,
        write_id: WriteId,
    ) -> io::Result<Self> {
        match version {
            RecordVersion::V1 => Ok(Self::from_v1(write_id)),
            RecordVersion::V2 => Self::deserialize_reader(reader),
        }
    }

    fn get_lowest_version(&self, write_id: WriteId) -> RecordVersion {
        if *self == Self::from_v1(write_id) { RecordVersion::V1 } else { RecordVersion::V2 }
    }
}

/// Encodes as a body's fields in one record version.
struct BodyFields<'a>(&'a ProposalBody, RecordVersion);

impl BorshSerialize for BodyFields<'_> {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let ProposalBody {
            file_id,
            version,
            parent,
            write_id,
            size,
            deleted,
            metadata,
            changes,
            ..
        } = self.0;
        (file_id, version, parent, write_id, size, deleted, metadata, changes).serialize(writer)?;
        match self.1 {
            RecordVersion::V1 => Ok(()),
            RecordVersion::V2 => self.0.get_added_fields().serialize(writer),
        }
    }
}

impl ProposalBody {
    fn get_added_fields(&self) -> AddedFields<'_, RetainedUpdate> {
        let Self { kind, withdrawn_digest, stamp, extended_attribute_bytes, content_root, .. } =
            *self;
        let (retained, writer_name) = (self.retained.clone(), Cow::Borrowed(&self.writer_name));
        AddedFields {
            kind,
            withdrawn_digest,
            stamp,
            retained,
            writer_name,
            extended_attribute_bytes,
            content_root,
            written_size: self.written_size,
        }
    }

    fn get_record_version(&self) -> RecordVersion {
        self.get_added_fields().get_lowest_version(self.write_id)
    }

    /// Returns the digest that the version's root repeats. It depends only on the body, so a body of
    /// record version 1 keeps it in a proposal of version 2.
    pub fn compute_digest(&self) -> Hash {
        let version = self.get_record_version();
        let domain = match version {
            RecordVersion::V1 => "proposal-digest",
            RecordVersion::V2 => "proposal-digest-2",
        };
        hash_record(domain, &BodyFields(self, version))
    }
}

impl Proposal {
    fn get_record_version(&self) -> RecordVersion {
        if self.is_repeated { RecordVersion::V2 } else { self.body.get_record_version() }
    }
}

impl BorshSerialize for Proposal {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let version = self.get_record_version();
        (version, &self.ballot, BodyFields(&self.body, version)).serialize(writer)?;
        match version {
            RecordVersion::V1 => Ok(()),
            RecordVersion::V2 => self.is_repeated.serialize(writer),
        }
    }
}

impl BorshDeserialize for Proposal {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (record_version, ballot) = <(RecordVersion, _)>::deserialize_reader(reader)?;
        let (file_id, version, parent, write_id, size, deleted, metadata, changes) =
            BorshDeserialize::deserialize_reader(reader)?;
        let added = AddedFields::read_fields(reader, record_version, write_id)?;
        let body = ProposalBody {
            file_id,
            version,
            parent,
            write_id,
            size,
            deleted,
            metadata,
            changes,
            kind: added.kind,
            withdrawn_digest: added.withdrawn_digest,
            stamp: added.stamp,
            retained: added.retained,
            writer_name: added.writer_name.into_owned(),
            extended_attribute_bytes: added.extended_attribute_bytes,
            content_root: added.content_root,
            written_size: added.written_size,
        };
        let is_repeated = record_version == RecordVersion::V2 && bool::deserialize_reader(reader)?;
        let proposal = Self { ballot, body, is_repeated };
        record_version.check_canonical(proposal.get_record_version())?;
        Ok(proposal)
    }
}

impl Root {
    fn get_added_fields(&self) -> AddedFields<'_, Hash> {
        let Self { kind, withdrawn_digest, stamp, extended_attribute_bytes, content_root, .. } =
            *self;
        let (retained, writer_name) = (self.retained_digest, Cow::Borrowed(&self.writer_name));
        AddedFields {
            kind,
            withdrawn_digest,
            stamp,
            retained,
            writer_name,
            extended_attribute_bytes,
            content_root,
            written_size: self.written_size,
        }
    }
}

impl BorshSerialize for Root {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let added = self.get_added_fields();
        let record_version = added.get_lowest_version(self.write_id);
        let Self { file_id, version, tree_root, size, encoding, proposal_digest, .. } = self;
        (record_version, file_id, version, tree_root, size, encoding).serialize(writer)?;
        (proposal_digest, self.write_id, self.parent, self.deleted, &self.metadata)
            .serialize(writer)?;
        match record_version {
            RecordVersion::V1 => Ok(()),
            RecordVersion::V2 => added.serialize(writer),
        }
    }
}

impl BorshDeserialize for Root {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let record_version = RecordVersion::deserialize_reader(reader)?;
        let (file_id, version, tree_root, size, encoding) =
            BorshDeserialize::deserialize_reader(reader)?;
        let (proposal_digest, write_id, parent, deleted, metadata) =
            BorshDeserialize::deserialize_reader(reader)?;
        let added = AddedFields::read_fields(reader, record_version, write_id)?;
        record_version.check_canonical(added.get_lowest_version(write_id))?;
        Ok(Self {
            file_id,
            version,
            tree_root,
            size,
            encoding,
            proposal_digest,
            write_id,
            parent,
            deleted,
            metadata,
            kind: added.kind,
            withdrawn_digest: added.withdrawn_digest,
            stamp: added.stamp,
            retained_digest: added.retained,
            writer_name: added.writer_name.into_owned(),
            extended_attribute_bytes: added.extended_attribute_bytes,
            content_root: added.content_root,
            written_size: added.written_size,
        })
    }
}
