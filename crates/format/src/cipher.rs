//! Authenticated encryption under a key that is used once.
//!
//! A sealed buffer is `salt (16) | ciphertext | tag (16)`. Its AES-256-GCM key is derived from the
//! read key, the random salt and the buffer's position, so the nonce can be constant.

use std::fmt;
use std::io::{self, Read};

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use borsh::{BorshDeserialize, BorshSerialize};
use zeroize::Zeroizing;

use crate::Entropy;

pub(crate) const SALT_BYTES: usize = 16;
const TAG_BYTES: usize = 16;
pub(crate) const SEAL_OVERHEAD_BYTES: usize = SALT_BYTES + TAG_BYTES;

/// The longest plaintext that a root's metadata field holds.
pub const MAX_METADATA_BYTES: usize = 128;
pub(crate) const MAX_SEALED_METADATA_BYTES: usize = MAX_METADATA_BYTES + SEAL_OVERHEAD_BYTES;

/// The longest plaintext of a [`SealedName`].
pub const MAX_NAME_BYTES: usize = 64;

/// The positions under which metadata and names are sealed. No segment has these indexes.
const METADATA_POSITION: u64 = u64::MAX;
const NAME_POSITION: u64 = u64::MAX - 1;

/// The ciphertext was not sealed with this read key at this position.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the read key does not decrypt this file")]
pub struct DecryptionError;

/// The symmetric key of one file.
#[derive(Clone, PartialEq, Eq)]
pub struct ReadKey(pub(crate) Zeroizing<[u8; 32]>);

/// A root's sealed metadata. Decoding rejects more than [`MAX_METADATA_BYTES`] of plaintext.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize)]
pub struct EncryptedMetadata(pub Vec<u8>);

/// Reads a length prefix of at most `max_bytes`, and then that many bytes.
fn read_sealed_bytes(reader: &mut impl Read, field: &str, max_bytes: usize) -> io::Result<Vec<u8>> {
    let length = u32::deserialize_reader(reader)? as usize;
    if length > max_bytes {
        let message = format!("the {field} has {length} bytes; the limit is {max_bytes}");
        return Err(io::Error::new(io::ErrorKind::InvalidData, message));
    }
    let mut bytes = vec![0; length];
    reader.read_exact(&mut bytes)?;
    Ok(bytes)
}

impl BorshDeserialize for EncryptedMetadata {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        read_sealed_bytes(reader, "metadata", MAX_SEALED_METADATA_BYTES).map(Self)
    }
}

/// The sealed name of a writer or of a retained version, with at most [`MAX_NAME_BYTES`] of UTF-8.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize)]
pub struct SealedName(Vec<u8>);

impl BorshDeserialize for SealedName {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        read_sealed_bytes(reader, "sealed name", MAX_NAME_BYTES + SEAL_OVERHEAD_BYTES).map(Self)
    }
}

/// A name has more than [`MAX_NAME_BYTES`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the name has {byte_count} bytes; the limit is {MAX_NAME_BYTES}")]
pub struct NameLengthError {
    /// The length of the name in UTF-8.
    pub byte_count: usize,
}

impl ReadKey {
    /// Wraps the bytes of a key.
    pub fn from_secret(secret: [u8; 32]) -> Self {
        Self(Zeroizing::new(secret))
    }

    /// Returns the bytes that [`ReadKey::from_secret`] takes.
    pub fn expose_secret(&self) -> &[u8; 32] {
        &self.0
    }

    fn derive_cipher(&self, salt: &[u8], position: u64) -> LessSafeKey {
        let mut input = [0; SALT_BYTES + 8];
        input[..SALT_BYTES].copy_from_slice(salt);
        input[SALT_BYTES..].copy_from_slice(&position.to_le_bytes());
        let key = blake3::keyed_hash(&self.0, &input);
        LessSafeKey::new(UnboundKey::new(&AES_256_GCM, key.as_bytes()).expect("a 32-byte key"))
    }

    /// Encrypts `buffer` in place. The caller has filled in the salt and the plaintext.
    pub(crate) fn seal_in_place(&self, position: u64, buffer: &mut [u8]) {
        let (salt, rest) = buffer.split_at_mut(SALT_BYTES);
        let (text, tag) = rest.split_at_mut(rest.len() - TAG_BYTES);
        let nonce = Nonce::assume_unique_for_key([0; 12]);
        let computed_tag = self
            .derive_cipher(salt, position)
            .seal_in_place_separate_tag(nonce, Aad::empty(), text)
            .expect("a segment is far below the AES-GCM length limit");
        tag.copy_from_slice(computed_tag.as_ref());
    }

    /// Decrypts `buffer` in place and returns the plaintext.
    pub(crate) fn open_in_place<'a>(
        &self,
        position: u64,
        buffer: &'a mut [u8],
    ) -> Result<&'a mut [u8], DecryptionError> {
        let (salt, text) = buffer.split_at_mut_checked(SALT_BYTES).ok_or(DecryptionError)?;
        let nonce = Nonce::assume_unique_for_key([0; 12]);
        let cipher = self.derive_cipher(salt, position);
        cipher.open_in_place(nonce, Aad::empty(), text).map_err(|_| DecryptionError)
    }

    fn seal_bytes(&self, position: u64, plaintext: &[u8], entropy: &Entropy) -> Vec<u8> {
        let mut salt = [0; SALT_BYTES];
        entropy.fill_salts(&mut salt, plaintext);
        let mut buffer = [&salt, plaintext, &[0; TAG_BYTES]].concat();
        self.seal_in_place(position, &mut buffer);
        buffer
    }

    /// Seals `name` under a fresh salt.
    pub fn seal_name(&self, name: &str, entropy: &Entropy) -> Result<SealedName, NameLengthError> {
        if name.len() > MAX_NAME_BYTES {
            return Err(NameLengthError { byte_count: name.len() });
        }
        Ok(SealedName(self.seal_bytes(NAME_POSITION, name.as_bytes(), entropy)))
    }

    /// Opens `name`, and replaces invalid UTF-8. The result may contain control characters.
    pub fn open_name(&self, name: &SealedName) -> Result<String, DecryptionError> {
        let mut buffer = name.0.clone();
        Ok(String::from_utf8_lossy(self.open_in_place(NAME_POSITION, &mut buffer)?).into_owned())
    }

    /// Seals `plaintext` under a fresh salt.
    pub fn encrypt_metadata(&self, plaintext: &[u8], entropy: &Entropy) -> EncryptedMetadata {
        EncryptedMetadata(self.seal_bytes(METADATA_POSITION, plaintext, entropy))
    }

    /// Opens `metadata`. Every root has some, so this also detects a wrong read key.
    pub fn decrypt_metadata(
        &self,
        metadata: &EncryptedMetadata,
    ) -> Result<Vec<u8>, DecryptionError> {
        Ok(self.open_in_place(METADATA_POSITION, &mut metadata.0.clone())?.to_vec())
    }

    /// Derives an independent key for the purpose that `context` names.
    pub fn derive_key(&self, context: &str) -> [u8; 32] {
        blake3::derive_key(context, &*self.0)
    }
}

impl fmt::Debug for ReadKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("ReadKey")
    }
}
