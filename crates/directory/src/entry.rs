//! Directory entries, their stored form, and the sealing that hides write secrets from readers.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use truckee_format::{
    Capability, EncryptedMetadata, Entropy, FileId, ReadKey, WriteKey, encode_to_vec,
};

use crate::intent::BlockingIntent;
use crate::tree::{Tree, TreeResult};
use crate::{Error, FileKind, Result, encode_name, validate_name};

/// The first byte of a key, which says what its record is.
#[derive(Clone, Copy)]
pub(crate) enum KeySpace {
    Name = 0,
    Trash = 1,
    PurgeSchedule = 2,
    MoveOutcome = 3,
    Creation = 4,
    State = 5,
    LastArrival = 6,
    PurgeProgress = 7,
    Receipt = 8,
    ScheduleFile = 9,
    TreeRemoval = 10,
}

impl KeySpace {
    pub(crate) fn build_key(self, suffix: &[u8]) -> Vec<u8> {
        [&[self as u8], suffix].concat()
    }
}

pub(crate) fn decode_value<T: BorshDeserialize>(bytes: &[u8]) -> Result<T> {
    borsh::from_slice(bytes).map_err(|_| Error::Malformed("a record has an invalid value"))
}

pub(crate) fn unseal_value<T: BorshDeserialize>(key: &ReadKey, sealed: &[u8]) -> Result<T> {
    let plaintext = key.decrypt_metadata(&EncryptedMetadata(sealed.to_vec()));
    decode_value(&plaintext.map_err(|_| Error::Malformed("a sealed value does not decrypt"))?)
}

/// Encrypts values that only holders of a directory's write capability, or of a commit key, may see.
#[derive(Clone)]
pub(crate) struct Sealer {
    key: ReadKey,
    entropy: Entropy,
}

impl Sealer {
    pub(crate) fn new(key: &WriteKey, entropy: Entropy) -> Self {
        Self::from_key(ReadKey::from_secret(key.derive_key("truckee/1/directory-seal")), entropy)
    }

    pub(crate) fn from_key(key: ReadKey, entropy: Entropy) -> Self {
        Self { key, entropy }
    }

    /// Encrypts `value` with AES-256-GCM, under a key derived from a fresh salt.
    pub(crate) fn seal_value(&self, value: &impl BorshSerialize) -> Vec<u8> {
        self.key.encrypt_metadata(&encode_to_vec(value), &self.entropy).0
    }

    pub(crate) fn unseal_value<T: BorshDeserialize>(&self, sealed: &[u8]) -> Result<T> {
        unseal_value(&self.key, sealed)
    }

    pub(crate) fn unseal_capability(&self, sealed: &[u8]) -> Result<Capability> {
        Ok(Capability::Write(WriteKey::from_secret(self.unseal_value(sealed)?)))
    }
}

/// Marks the source entry of a rename across directories, in format 1.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct MoveMarker {
    pub(crate) move_id: u128,
    /// The destination's write secret, sealed for the root through which it was opened.
    pub(crate) sealed_destination: Vec<u8>,
}

#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct StoredEntry {
    pub(crate) kind: FileKind,
    pub(crate) is_owner: bool,
    pub(crate) file_id: FileId,
    read_secret: [u8; 32],
    sealed_write_secret: Option<Vec<u8>>,
    /// While it is set, the destination may own the file, whatever `is_owner` says.
    pub(crate) marker: Option<MoveMarker>,
}

impl StoredEntry {
    /// Returns a write capability if the entry has one and `sealer` is given, or else a read capability.
    pub(crate) fn get_capability(&self, sealer: Option<&Sealer>) -> Result<Capability> {
        let Some((sealer, sealed)) = sealer.zip(self.sealed_write_secret.as_ref()) else {
            return Ok(Capability::Read(self.file_id, ReadKey::from_secret(self.read_secret)));
        };
        let capability = sealer.unseal_capability(sealed)?;
        if capability.get_file_id() != self.file_id {
            return Err(Error::Malformed("an entry's write secret belongs to another file"));
        }
        Ok(capability)
    }
}

impl Tree<'_> {
    /// Decodes the record of `name`. A marker that the caller has not dealt with is a blocking intent.
    pub(crate) fn decode_entry(&self, name: &[u8], value: &[u8]) -> TreeResult<StoredEntry> {
        let entry: StoredEntry = decode_value(value)?;
        match entry.marker {
            Some(marker) if !self.context.outcomes.contains_key(&marker.move_id) => {
                Err(BlockingIntent::Marker { name: name.to_vec(), marker }.into())
            }
            _ => Ok(entry),
        }
    }

    pub(crate) fn get_entry(&self, name: &[u8]) -> TreeResult<Option<StoredEntry>> {
        let value = self.get_value(&KeySpace::Name.build_key(name))?;
        value.map(|value| self.decode_entry(name, &value)).transpose()
    }

    pub(crate) fn put_entry(&mut self, name: &[u8], entry: &StoredEntry) -> TreeResult<()> {
        self.has_changed_names |= self.context.decision.is_none();
        self.put_value(&KeySpace::Name.build_key(name), encode_to_vec(entry))
    }

    pub(crate) fn remove_entry(&mut self, name: &[u8]) -> TreeResult<()> {
        self.has_changed_names |= self.context.decision.is_none();
        self.remove_value(&KeySpace::Name.build_key(name))
    }

    pub(crate) fn has_entries(&self) -> TreeResult<bool> {
        Ok(!self.scan_values(&KeySpace::Name.build_key(&[]), 1)?.is_empty())
    }
}

/// What [`crate::Directory::insert_entry`] stores under a name.
#[derive(Clone, Debug)]
pub struct NewEntry {
    /// The type in the file's attributes.
    pub kind: FileKind,
    /// A write or read capability.
    pub capability: Capability,
    /// Whether removing the entry deletes the file. Set it only for a file that was just created.
    pub is_owner: bool,
}

impl NewEntry {
    pub(crate) fn to_stored(&self, sealer: &Sealer) -> Result<StoredEntry> {
        let build_error = |required| truckee_client::Error::PermissionDenied { required };
        let read_key = self.capability.get_read_key().ok_or(build_error("read"))?;
        let write_key = self.capability.get_write_key();
        if self.is_owner && write_key.is_none() {
            return Err(build_error("write").into());
        }
        Ok(StoredEntry {
            kind: self.kind,
            is_owner: self.is_owner,
            file_id: self.capability.get_file_id(),
            read_secret: *read_key.expose_secret(),
            sealed_write_secret: write_key.map(|key| sealer.seal_value(key.expose_secret())),
            marker: None,
        })
    }
}

/// One name in a directory.
#[derive(Clone)]
pub struct Entry {
    /// The name.
    pub name: Vec<u8>,
    /// The file's type.
    pub kind: FileKind,
    /// The file's identifier, which no rename changes.
    pub file_id: FileId,
    /// Whether removing the entry deletes the file. An unfinished rename of format 1 clears it.
    pub is_owner: bool,
    pub(crate) stored: StoredEntry,
    sealer: Option<Sealer>,
}

impl Entry {
    pub(crate) fn new(name: &[u8], stored: StoredEntry, sealer: Option<Sealer>) -> Result<Self> {
        // A copy to a local directory relies on this, since another user may have written the name.
        validate_name(name).map_err(|_| Error::Malformed("an entry has an invalid name"))?;
        let is_owner = stored.is_owner && stored.marker.is_none();
        let (kind, file_id) = (stored.kind, stored.file_id);
        Ok(Self { name: name.to_vec(), kind, file_id, is_owner, stored, sealer })
    }

    /// Returns whether the entry was made as a link. Unlike `is_owner`, no rename affects it.
    pub fn is_link(&self) -> bool {
        !self.stored.is_owner
    }

    /// Returns whether [`Entry::get_capability`] gives a write capability.
    pub fn is_writable(&self) -> bool {
        self.sealer.is_some() && self.has_write_secret()
    }

    /// Returns whether the entry gives a write capability to the writers of its directory.
    pub fn has_write_secret(&self) -> bool {
        self.stored.sealed_write_secret.is_some()
    }

    /// Returns the file's capability: a read capability if the entry or its directory has no more.
    pub fn get_capability(&self) -> Result<Capability> {
        self.stored.get_capability(self.sealer.as_ref())
    }

    /// Returns the entry's form in a JSON listing.
    pub fn to_summary(&self) -> EntrySummary {
        EntrySummary {
            name: String::from_utf8_lossy(&self.name).into_owned(),
            encoded_name: encode_name(&self.name),
            kind: self.kind,
            is_owner: self.is_owner,
            is_writable: self.is_writable(),
        }
    }
}

impl fmt::Debug for Entry {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.to_summary().fmt(formatter)
    }
}

/// An [`Entry`] in a JSON listing. It holds no capability.
#[derive(Clone, Debug, serde::Serialize)]
pub struct EntrySummary {
    name: String,
    encoded_name: String,
    #[serde(rename = "type")]
    kind: FileKind,
    is_owner: bool,
    is_writable: bool,
}
