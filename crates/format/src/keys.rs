//! Ed25519 keys and the envelope of every signed record.

use std::fmt;
use std::io::{self, Read, Write};
use std::ops::Deref;
use std::str::FromStr;

use aws_lc_rs::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};
use borsh::{BorshDeserialize, BorshSerialize};
use data_encoding::HEXLOWER_PERMISSIVE;
use zeroize::Zeroizing;

use crate::{Entropy, Hash, RecordVersion, VersionByte, hash_record};

/// A key or signature is not hexadecimal text of the right length.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("expected {digit_count} hexadecimal digits")]
pub struct KeyParseError {
    digit_count: usize,
}

fn parse_hex<const LENGTH: usize>(text: &str) -> Result<[u8; LENGTH], KeyParseError> {
    let bytes = HEXLOWER_PERMISSIVE.decode(text.trim().as_bytes()).ok();
    bytes.and_then(|bytes| bytes.try_into().ok()).ok_or(KeyParseError { digit_count: 2 * LENGTH })
}

macro_rules! implement_hex_text {
    ($type:ty) => {
        impl fmt::Display for $type {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.write_str(&HEXLOWER_PERMISSIVE.encode(&self.0))
            }
        }

        impl fmt::Debug for $type {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.write_str(&HEXLOWER_PERMISSIVE.encode(&self.0[..6]))
            }
        }

        impl FromStr for $type {
            type Err = KeyParseError;

            fn from_str(text: &str) -> Result<Self, KeyParseError> {
                parse_hex(text).map(Self)
            }
        }
    };
}

/// An Ed25519 public key. Its text form is hexadecimal.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct PublicKey(pub [u8; 32]);
implement_hex_text!(PublicKey);

/// An Ed25519 signature. Its text form is hexadecimal.
#[derive(Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Signature(pub [u8; 64]);
implement_hex_text!(Signature);

/// An Ed25519 private key. `Debug` shows only its public half.
pub struct SigningKey {
    seed: Zeroizing<[u8; 32]>,
    pair: Ed25519KeyPair,
    public_key: PublicKey,
}

impl SigningKey {
    /// Generates a new key.
    pub fn generate(entropy: &Entropy) -> Self {
        Self::from_seed(entropy.generate_bytes())
    }

    /// Expands an RFC 8032 private key.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        let pair = Ed25519KeyPair::from_seed_unchecked(&seed).expect("any 32 bytes are a seed");
        let public_key = pair.public_key().as_ref().try_into().expect("the key has 32 bytes");
        Self { seed: Zeroizing::new(seed), pair, public_key: PublicKey(public_key) }
    }

    /// Derives the key for `label`. It reveals nothing of this key, or of those for other labels.
    pub fn derive_child(&self, label: &impl BorshSerialize) -> Self {
        let key = Zeroizing::new(blake3::derive_key("truckee/1/child-key", &*self.seed));
        Self::from_seed(blake3::keyed_hash(&key, &crate::encode_to_vec(label)).into())
    }

    /// Returns the secret seed.
    pub fn expose_seed(&self) -> &[u8; 32] {
        &self.seed
    }

    /// Returns the secret seed as the hexadecimal text that `parse` accepts.
    pub fn expose_text(&self) -> String {
        HEXLOWER_PERMISSIVE.encode(&*self.seed)
    }

    /// Returns the public key.
    pub fn get_public_key(&self) -> PublicKey {
        self.public_key
    }

    /// Signs `content` under its type's domain.
    pub fn sign_record<T: Signable>(&self, content: T) -> Signed<T> {
        let signature = self.pair.sign(&compute_signed_message(&content).0);
        let signature = signature.as_ref().try_into().expect("the signature has 64 bytes");
        Signed::from_parts(content, Signature(signature))
    }
}

impl FromStr for SigningKey {
    type Err = KeyParseError;

    fn from_str(text: &str) -> Result<Self, KeyParseError> {
        parse_hex(text).map(Self::from_seed)
    }
}

impl fmt::Debug for SigningKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "SigningKey({:?})", self.public_key)
    }
}

/// A record type that can be signed.
pub trait Signable: BorshSerialize {
    /// Separates this type's signatures from those of every other type.
    const DOMAIN: &'static str;
    /// Whether the type's encoding starts with its [`RecordVersion`]. Otherwise it has only version 1,
    /// and [`Signed`] adds that byte.
    const IS_VERSIONED: bool = false;
}

/// Encodes as the record version, followed by the record's fields.
struct VersionedRecord<'a, T>(&'a T);

impl<T: Signable> BorshSerialize for VersionedRecord<'_, T> {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        if !T::IS_VERSIONED {
            RecordVersion::V1.serialize(writer)?;
        }
        self.0.serialize(writer)
    }
}

fn compute_signed_message<T: Signable>(content: &T) -> Hash {
    hash_record(T::DOMAIN, &VersionedRecord(content))
}

pub(crate) fn is_valid_signature(
    content: &impl Signable,
    signature: &Signature,
    key: &PublicKey,
) -> bool {
    let message = compute_signed_message(content);
    UnparsedPublicKey::new(&ED25519, &key.0).verify(&message.0, &signature.0).is_ok()
}

/// A record and a signature. Decoding does not check the signature: call [`Signed::is_signed_by`].
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Signed<T> {
    /// The signed record.
    pub content: T,
    /// The signature over the record's domain, format version and bytes.
    pub signature: Signature,
}

impl<T: Signable> Signed<T> {
    /// Joins a record and an unchecked signature.
    pub fn from_parts(content: T, signature: Signature) -> Self {
        Self { content, signature }
    }

    /// Returns whether `key` made the signature.
    pub fn is_signed_by(&self, key: &PublicKey) -> bool {
        is_valid_signature(&self.content, &self.signature, key)
    }
}

impl<T: Signable> BorshSerialize for Signed<T> {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        (VersionedRecord(&self.content), &self.signature).serialize(writer)
    }
}

impl<T: Signable + BorshDeserialize> BorshDeserialize for Signed<T> {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        if !T::IS_VERSIONED {
            VersionByte::<{ RecordVersion::V1 as u8 }>::deserialize_reader(reader)?;
        }
        let (content, signature) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self { content, signature })
    }
}

impl<T> Deref for Signed<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.content
    }
}
