//! Write, read and verify capabilities, and their text form.

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use data_encoding::BASE32_NOPAD_NOCASE;
use zeroize::Zeroizing;

use crate::{Entropy, FileId, PublicKey, ReadKey, SigningKey, hash_record};

const CHECKSUM_BYTES: usize = 3;
const WRITE_PREFIX: &str = "tk1w-";
const READ_PREFIX: &str = "tk1r-";
const VERIFY_PREFIX: &str = "tk1v-";

/// The secret from which all keys of one file derive.
#[derive(Clone)]
pub struct WriteKey {
    secret: Zeroizing<[u8; 32]>,
    signing_key: Arc<SigningKey>,
    read_key: ReadKey,
}

impl WriteKey {
    /// Generates the key of a new file.
    pub fn generate(entropy: &Entropy) -> Self {
        Self::from_secret(entropy.generate_bytes())
    }

    /// Derives the signing key and the read key from `secret`.
    pub fn from_secret(secret: [u8; 32]) -> Self {
        let seed = blake3::derive_key("truckee/1/signing-key", &secret);
        let read_key = ReadKey(Zeroizing::new(blake3::derive_key("truckee/1/read-key", &secret)));
        let signing_key = Arc::new(SigningKey::from_seed(seed));
        Self { secret: Zeroizing::new(secret), signing_key, read_key }
    }

    /// Returns the secret that [`WriteKey::from_secret`] takes.
    pub fn expose_secret(&self) -> &[u8; 32] {
        &self.secret
    }

    /// Returns the key that signs the file's records.
    pub fn get_signing_key(&self) -> &Arc<SigningKey> {
        &self.signing_key
    }

    /// Returns the key that encrypts the file.
    pub fn get_read_key(&self) -> &ReadKey {
        &self.read_key
    }

    /// Returns the file's identifier.
    pub fn get_file_id(&self) -> FileId {
        FileId(self.signing_key.get_public_key())
    }

    /// Derives a key that holders of the read capability cannot compute.
    pub fn derive_key(&self, context: &str) -> [u8; 32] {
        blake3::derive_key(context, &*self.secret)
    }
}

impl PartialEq for WriteKey {
    fn eq(&self, other: &Self) -> bool {
        self.get_file_id() == other.get_file_id()
    }
}

impl Eq for WriteKey {}

/// The authority to use one file. Each variant derives the ones below it offline.
///
/// There is no `Display`, and `Debug` shows no key, so that a capability is never logged by
/// accident. [`Capability::expose_text`] gives the text that `parse` accepts.
#[derive(Clone, PartialEq, Eq)]
pub enum Capability {
    /// Changes, reads and verifies the file.
    Write(WriteKey),
    /// Reads and verifies the file.
    Read(FileId, ReadKey),
    /// Checks and repairs the file's shares without seeing its contents.
    Verify(FileId),
}

/// Why a text is not a capability. No variant repeats the text, which may be a mistyped secret.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CapabilityError {
    /// The text has none of the three prefixes.
    #[error("malformed capability: expected the prefix tk1w-, tk1r- or tk1v-")]
    UnknownPrefix,
    /// The text is truncated or has extra characters.
    #[error("malformed capability: it has {actual} characters, expected {expected}")]
    WrongLength {
        /// The number of characters in the text.
        actual: usize,
        /// The number of characters in a capability with that prefix.
        expected: usize,
    },
    /// A character is wrong.
    #[error("malformed capability: the checksum does not match, so a character is wrong")]
    ChecksumMismatch,
}

impl Capability {
    /// Returns the file's identifier.
    pub fn get_file_id(&self) -> FileId {
        match self {
            Self::Write(key) => key.get_file_id(),
            Self::Read(file_id, _) | Self::Verify(file_id) => *file_id,
        }
    }

    /// Returns the write key of a write capability.
    pub fn get_write_key(&self) -> Option<&WriteKey> {
        match self {
            Self::Write(key) => Some(key),
            Self::Read(..) | Self::Verify(_) => None,
        }
    }

    /// Returns the read key of a write or read capability.
    pub fn get_read_key(&self) -> Option<&ReadKey> {
        match self {
            Self::Write(key) => Some(key.get_read_key()),
            Self::Read(_, key) => Some(key),
            Self::Verify(_) => None,
        }
    }

    /// Derives the read capability. A verify capability has none.
    pub fn to_read(&self) -> Option<Self> {
        Some(Self::Read(self.get_file_id(), self.get_read_key()?.clone()))
    }

    /// Derives the verify capability.
    pub fn to_verify(&self) -> Self {
        Self::Verify(self.get_file_id())
    }

    /// Returns the secret text form.
    pub fn expose_text(&self) -> String {
        let (prefix, mut bytes) = match self {
            Self::Write(key) => (WRITE_PREFIX, key.secret.to_vec()),
            Self::Read(file_id, key) => (READ_PREFIX, [file_id.0.0, *key.0].concat()),
            Self::Verify(file_id) => (VERIFY_PREFIX, file_id.0.0.to_vec()),
        };
        bytes.extend(compute_checksum(prefix, &bytes));
        format!("{prefix}{}", BASE32_NOPAD_NOCASE.encode(&bytes).to_ascii_lowercase())
    }
}

fn compute_checksum(prefix: &str, keys: &[u8]) -> [u8; CHECKSUM_BYTES] {
    *hash_record("capability", &(prefix, keys)).0.first_chunk().expect("a hash has 32 bytes")
}

fn parse_keys<const COUNT: usize>(
    prefix: &str,
    digits: &str,
) -> Result<[[u8; 32]; COUNT], CapabilityError> {
    let expected = prefix.len() + BASE32_NOPAD_NOCASE.encode_len(32 * COUNT + CHECKSUM_BYTES);
    let actual = prefix.len() + digits.chars().count();
    if actual != expected {
        return Err(CapabilityError::WrongLength { actual, expected });
    }
    let bytes = BASE32_NOPAD_NOCASE.decode(digits.as_bytes()).unwrap_or_default();
    let (keys, checksum) = bytes.as_chunks::<32>();
    if checksum != compute_checksum(prefix, keys.as_flattened()) {
        return Err(CapabilityError::ChecksumMismatch);
    }
    keys.try_into().map_err(|_| CapabilityError::ChecksumMismatch)
}

impl FromStr for Capability {
    type Err = CapabilityError;

    /// Parses a capability, ignoring a byte order mark and surrounding white space.
    fn from_str(text: &str) -> Result<Self, CapabilityError> {
        let text = text.trim_start_matches('\u{feff}').trim();
        if let Some(digits) = text.strip_prefix(WRITE_PREFIX) {
            let [secret] = parse_keys(WRITE_PREFIX, digits)?;
            Ok(Self::Write(WriteKey::from_secret(secret)))
        } else if let Some(digits) = text.strip_prefix(READ_PREFIX) {
            let [file_id, key] = parse_keys(READ_PREFIX, digits)?;
            Ok(Self::Read(FileId(PublicKey(file_id)), ReadKey(Zeroizing::new(key))))
        } else if let Some(digits) = text.strip_prefix(VERIFY_PREFIX) {
            let [file_id] = parse_keys(VERIFY_PREFIX, digits)?;
            Ok(Self::Verify(FileId(PublicKey(file_id))))
        } else {
            Err(CapabilityError::UnknownPrefix)
        }
    }
}

impl fmt::Debug for Capability {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Write(_) => "Capability::Write",
            Self::Read(..) => "Capability::Read",
            Self::Verify(_) => "Capability::Verify",
        })
    }
}
