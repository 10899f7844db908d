//! Proofs that a caller holds a file's key, valid on one connection only.

use std::collections::BTreeMap;
use std::mem;

use borsh::BorshSerialize;
use truckee_format::{FileId, Signable, Signature, Signed, SigningKey};

/// A cache holds two generations of this many proofs.
const GENERATION_CAPACITY: usize = 256;

#[derive(BorshSerialize)]
struct WriterProof {
    channel_binding: [u8; 32],
    file_id: FileId,
}

impl Signable for WriterProof {
    const DOMAIN: &'static str = "writer proof";
}

/// The valid proofs that one side of a connection has used recently. Every request carries its
/// proof, so the two sides may evict independently.
pub(crate) struct ProofCache {
    channel_binding: [u8; 32],
    recent: BTreeMap<FileId, Signature>,
    previous: BTreeMap<FileId, Signature>,
}

impl ProofCache {
    pub(crate) fn new(channel_binding: [u8; 32]) -> Self {
        Self { channel_binding, recent: BTreeMap::new(), previous: BTreeMap::new() }
    }

    /// Returns the proof for the file whose key is `writer_key`.
    pub(crate) fn sign_proof(&mut self, writer_key: &SigningKey) -> Signature {
        let file_id = FileId(writer_key.get_public_key());
        self.find_proof(file_id).unwrap_or_else(|| {
            let proof = WriterProof { channel_binding: self.channel_binding, file_id };
            let signature = writer_key.sign_record(proof).signature;
            self.insert_proof(file_id, signature);
            signature
        })
    }

    /// Returns whether `signature` proves the key of `file_id` on this connection.
    pub(crate) fn verify_proof(&mut self, file_id: FileId, signature: Signature) -> bool {
        if self.find_proof(file_id) == Some(signature) {
            return true;
        }
        let proof = WriterProof { channel_binding: self.channel_binding, file_id };
        let is_valid = Signed::from_parts(proof, signature).is_signed_by(&file_id.0);
        if is_valid {
            self.insert_proof(file_id, signature);
        }
        is_valid
    }

    fn find_proof(&mut self, file_id: FileId) -> Option<Signature> {
        self.recent.get(&file_id).copied().or_else(|| {
            let signature = self.previous.remove(&file_id)?;
            self.insert_proof(file_id, signature);
            Some(signature)
        })
    }

    fn insert_proof(&mut self, file_id: FileId, signature: Signature) {
        if self.recent.len() == GENERATION_CAPACITY {
            self.previous = mem::take(&mut self.recent);
        }
        self.recent.insert(file_id, signature);
    }
}
