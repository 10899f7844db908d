//! Proofs that a caller holds a file's key, valid on one connection only.

use std::num::NonZeroUsize;

use borsh::BorshSerialize;
use lru::LruCache;
use truckee_format::{FileId, Signable, Signature, Signed, SigningKey};

const MAX_PROOF_COUNT: NonZeroUsize = NonZeroUsize::new(512).unwrap();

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
    proofs: LruCache<FileId, Signature>,
}

impl ProofCache {
    pub(crate) fn new(channel_binding: [u8; 32]) -> Self {
        Self { channel_binding, proofs: LruCache::sparse(MAX_PROOF_COUNT) }
    }

    /// Returns the proof for the file whose key is `writer_key`.
    pub(crate) fn sign_proof(&mut self, writer_key: &SigningKey) -> Signature {
        let file_id = FileId(writer_key.get_public_key());
        self.proofs.get(&file_id).copied().unwrap_or_else(|| {
            let proof = WriterProof { channel_binding: self.channel_binding, file_id };
            let signature = writer_key.sign_record(proof).signature;
            self.proofs.put(file_id, signature);
            signature
        })
    }

    /// Returns whether `signature` proves the key of `file_id` on this connection.
    pub(crate) fn verify_proof(&mut self, file_id: FileId, signature: Signature) -> bool {
        if self.proofs.get(&file_id) == Some(&signature) {
            return true;
        }
        let proof = WriterProof { channel_binding: self.channel_binding, file_id };
        let is_valid = Signed::from_parts(proof, signature).is_signed_by(&file_id.0);
        if is_valid {
            self.proofs.put(file_id, signature);
        }
        is_valid
    }
}
