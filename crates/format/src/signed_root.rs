//! A root with the proof that its version is decided, and its effect on a share.

use std::io::{self, Read, Write};
use std::ops::Deref;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::keys::is_valid_signature;
use crate::{
    Blob, FileId, Hash, ProposalKind, Root, Signature, Signed, SigningKey, Version, hash_record,
    read_extension, write_extension,
};

/// The largest certificate of a root. It holds the tree proof of the largest proposal.
pub const MAX_CERTIFICATE_BYTES: usize = 3 << 19;
/// The longest encoding of a writer-signed root.
pub const MAX_ROOT_BYTES: usize = 618;
/// The number of latest versions whose roots a share keeps.
pub const HISTORY_LENGTH: u64 = 16_384;
/// A deleted file keeps only the roots of writes that may have raced with its deletion.
pub const DELETED_HISTORY_LENGTH: u64 = 64;

/// The proof that a root's version is decided.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum RootProof {
    /// The signature of the file's key.
    Signature(Signature),
    /// The encoded certificate with which servers replace that signature after a recovery.
    Certificate(Blob),
}

/// A decided version. Two of them are the same version if their `content` is equal.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct SignedRoot {
    /// The version.
    pub content: Root,
    /// Decoding does not check it.
    pub proof: RootProof,
}

impl SigningKey {
    /// Signs the root of a decided proposal.
    pub fn sign_root(&self, root: Root) -> SignedRoot {
        self.sign_record(root).into()
    }
}

impl From<Signed<Root>> for SignedRoot {
    fn from(signed: Signed<Root>) -> Self {
        Self { content: signed.content, proof: RootProof::Signature(signed.signature) }
    }
}

impl SignedRoot {
    /// Returns whether servers certified the root. Such a root is never a parent.
    pub fn is_certified(&self) -> bool {
        matches!(self.proof, RootProof::Certificate(_))
    }

    /// Returns the record that the file's key signed, unless the root is certified.
    pub fn to_signed_record(&self) -> Option<Signed<Root>> {
        let RootProof::Signature(signature) = self.proof else { return None };
        Some(Signed::from_parts(self.content.clone(), signature))
    }

    /// Returns whether the root must be durable on a write quorum before a client returns its version
    /// or reports an outcome from it.
    pub fn needs_write_back(&self) -> bool {
        self.is_certified() || matches!(self.kind, ProposalKind::Classic | ProposalKind::Legacy)
    }

    /// Returns whether a writer makes the root durable on a write quorum before it reports an outcome
    /// from it. Two racks could otherwise leave only the confirmations of an acknowledged version.
    pub fn needs_commit(&self) -> bool {
        self.is_certified() || !self.is_fast()
    }

    /// Returns the digest that the next version names as its parent, unless the root is certified.
    ///
    /// It covers the signature, which Ed25519 makes deterministic, so one verified root
    /// authenticates all of its ancestors.
    pub fn compute_digest(&self) -> Hash {
        hash_record("root-digest", self)
    }

    /// Returns whether this root is well formed and the key of `file_id` signed it. A certified root
    /// fails, because only a roster can check it.
    pub fn is_valid_for(&self, file_id: &FileId) -> bool {
        let RootProof::Signature(signature) = &self.proof else { return false };
        self.is_well_formed_for(file_id) && is_valid_signature(&self.content, signature, &file_id.0)
    }

    /// Like [`Self::supersedes_root`], and a writer-signed root also outranks a certified root of its
    /// version that has other content.
    pub fn outranks_root(&self, other: Option<&Self>) -> bool {
        other.is_none_or(|other| {
            (self.version, !self.is_certified()) > (other.version, !other.is_certified())
        })
    }

    /// Returns whether this root has a higher version than `other`, or is its writer-signed form.
    pub fn supersedes_root(&self, other: Option<&Self>) -> bool {
        other.is_none_or(|other| {
            self.version > other.version
                || (other.is_certified() && !self.is_certified() && self.content == other.content)
        })
    }
}

impl Deref for SignedRoot {
    type Target = Root;

    fn deref(&self) -> &Root {
        &self.content
    }
}

impl BorshSerialize for SignedRoot {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let root = &self.content;
        match &self.proof {
            RootProof::Signature(signature) => (root, signature).serialize(writer),
            RootProof::Certificate(certificate) => write_extension(&(certificate, root), writer),
        }
    }
}

impl BorshDeserialize for SignedRoot {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (certificate, mut reader) = read_extension(reader)?;
        let content = Root::deserialize_reader(&mut reader)?;
        let proof = match certificate {
            Some(certificate) => RootProof::Certificate(certificate),
            None => RootProof::Signature(Signature::deserialize_reader(&mut reader)?),
        };
        Ok(Self { content, proof })
    }
}

/// What recording a root does to a share. Live requests and log replay use the same rule.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RootEffect {
    /// Whether the root becomes the latest root.
    pub sets_latest_root: bool,
    /// The change to the share's data.
    pub data: DataEffect,
}

/// What a root does to a share's applied version and accepted proposal.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum DataEffect {
    /// Nothing.
    #[default]
    None,
    /// The root replaces its certified form as the applied root.
    ReplaceCertified,
    /// Another proposal won the version, so the accepted one is dropped.
    DropAccepted,
    /// The accepted proposal is applied.
    ApplyAccepted,
    /// The root is applied, and all data is freed.
    Delete,
}

impl RootEffect {
    /// Returns the effect of the authenticated `root`. `matches_accepted` is `None` if the share holds
    /// no proposal, and otherwise says whether the root names that proposal and its tree.
    pub fn classify(
        root: &SignedRoot,
        applied_root: Option<&SignedRoot>,
        latest_root: Option<&SignedRoot>,
        matches_accepted: Option<bool>,
    ) -> Self {
        let applied_version = applied_root.map_or(Version(0), |applied| applied.version);
        let is_child =
            || root.parent == applied_root.map_or(Hash::HOLE, SignedRoot::compute_digest);
        let data = match matches_accepted {
            _ if !root.supersedes_root(applied_root) => return Self::default(),
            _ if root.version == applied_version => DataEffect::ReplaceCertified,
            _ if applied_root.is_some_and(|applied| applied.deleted) => return Self::default(),
            _ if root.deleted => DataEffect::Delete,
            _ if root.version != applied_version.get_next() => DataEffect::None,
            Some(true) if is_child() => DataEffect::ApplyAccepted,
            Some(_) => DataEffect::DropAccepted,
            None => DataEffect::None,
        };
        Self { sets_latest_root: root.supersedes_root(latest_root), data }
    }
}
