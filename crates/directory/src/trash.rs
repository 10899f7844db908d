//! Each directory's trash: the entries that were removed from it, in order of expiry.

use std::fmt;
use std::str::FromStr;
use std::time::{Duration, SystemTime};

use borsh::{BorshDeserialize, BorshSerialize};
use truckee_format::{Entropy, Version};

use crate::entry::{KeySpace, Sealer, StoredEntry};
use crate::grid_time::{MAX_TIME_MS, convert_time};
use crate::page::Record;
use crate::tree::{Tree, TreeResult};
use crate::{Directory, Entry, Error, MAX_LIST_ENTRIES, Result};

/// The longest description of a remover. A trash record then fits a page's limit inside an intent.
const MAX_REMOVER_BYTES: usize = 190;

const COPY_FLAG: u8 = 1;
const FINISHED_JOURNAL_FLAG: u8 = 2;
const UNCONFIRMED_FLAG: u8 = 4;
const ORPHANED_JOURNAL_FLAG: u8 = 8;

/// Names one entry in a directory's trash: its expiry time and 64 random bits. Its text form is
/// 32 hexadecimal digits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct TrashId(u128);

impl TrashId {
    pub(crate) fn generate(now_ms: u64, retention: Duration, entropy: &Entropy) -> Self {
        let expiry_ms = u128::from(now_ms) + retention.as_millis();
        Self(expiry_ms.min(MAX_TIME_MS.into()) << 64 | entropy.generate_u128() >> 64)
    }

    pub(crate) fn get_expiry_ms(self) -> u64 {
        (self.0 >> 64) as u64
    }

    pub(crate) fn to_key(self) -> Vec<u8> {
        KeySpace::Trash.build_key(&self.0.to_be_bytes())
    }
}

impl fmt::Display for TrashId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:032x}", self.0)
    }
}

impl FromStr for TrashId {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        u128::from_str_radix(text, 16).map(Self)
    }
}

/// An entry that was removed or replaced. Purging it deletes its file only if it is the owner.
#[derive(Clone, Debug)]
pub struct TrashedEntry {
    /// Its identifier in the trash.
    pub id: TrashId,
    /// The entry as it was.
    pub entry: Entry,
    /// Whether a purge has begun, so that it cannot be restored.
    pub is_purging: bool,
    /// Whether it is a copy of a version that was overwritten in place, and never had the name.
    pub is_copy: bool,
    /// The credential and host that removed it, as that client states them. Format 1 has none.
    pub remover: Option<String>,
    /// Whether no client has compared its removal time with the servers' clocks since its commit, which may
    /// have come much later. At its expiry, a purge then starts its retention period again.
    pub is_unconfirmed: bool,
    /// Whether it is a database's journal that the holder of the database's lock has removed.
    pub(crate) is_finished_journal: bool,
    /// Whether it is a journal whose database had no entry at the removal.
    pub(crate) is_orphaned_journal: bool,
    pub(crate) removal_time_ms: u64,
    /// How long after `removal_time_ms` a purge has started the retention period again, or 0.
    expiry_delay_ms: u64,
    /// The version of the directory on which the removal was planned. Feature level 0 has none.
    pub(crate) directory_version: Option<Version>,
}

/// The last fields of a trash record. Format 1 lacks the remover. Only a copy, or a record with a version, has the flags.
/// An `expiry_delay_ms` other than 0 follows the version.
struct RecordSuffix {
    remover: Option<String>,
    flags: u8,
    directory_version: Option<Version>,
    expiry_delay_ms: u64,
}

impl BorshSerialize for RecordSuffix {
    fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
        self.remover.serialize(writer)?;
        match self.directory_version {
            Some(version) if self.expiry_delay_ms == 0 => (self.flags, version).serialize(writer),
            Some(version) => (self.flags, version, self.expiry_delay_ms).serialize(writer),
            None if self.flags & COPY_FLAG != 0 => COPY_FLAG.serialize(writer),
            None => Ok(()),
        }
    }
}

impl BorshDeserialize for RecordSuffix {
    fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
        let mut bytes = Vec::new();
        reader.read_to_end(&mut bytes)?;
        let rest = &mut &bytes[..];
        let remover = if rest.is_empty() { None } else { BorshDeserialize::deserialize(rest)? };
        let flags = if rest.is_empty() { 0 } else { u8::deserialize(rest)? };
        let directory_version =
            (!rest.is_empty()).then(|| Version::deserialize(rest)).transpose()?;
        let expiry_delay_ms = if rest.is_empty() { 0 } else { borsh::from_slice(rest)? };
        Ok(Self { remover, flags, directory_version, expiry_delay_ms })
    }
}

impl TrashedEntry {
    pub(crate) fn new(
        id: TrashId,
        entry: Entry,
        mut remover: Option<String>,
        removal_time_ms: u64,
    ) -> Self {
        if let Some(text) = &mut remover {
            text.truncate(text.floor_char_boundary(MAX_REMOVER_BYTES));
        }
        Self {
            id,
            entry,
            is_purging: false,
            is_copy: false,
            is_finished_journal: false,
            is_unconfirmed: false,
            is_orphaned_journal: false,
            remover,
            removal_time_ms,
            expiry_delay_ms: 0,
            directory_version: None,
        }
    }

    /// Records that the retention period starts again at `start_ms`. The caller sets the identifier with that expiry.
    pub(crate) fn restart_retention(&mut self, start_ms: u64) {
        self.expiry_delay_ms = start_ms.saturating_sub(self.removal_time_ms);
        // The new field must not raise the record's maximum size.
        if let Some(text) = &mut self.remover {
            text.truncate(text.floor_char_boundary(MAX_REMOVER_BYTES - size_of::<u64>()));
        }
    }

    /// Returns when the entry was removed.
    pub fn get_removal_time(&self) -> SystemTime {
        convert_time(self.removal_time_ms)
    }

    /// Returns a key that orders the removals of one name in one directory, whatever the clocks said.
    pub fn get_removal_order(&self) -> impl Ord + use<> {
        (self.directory_version, self.removal_time_ms)
    }

    /// Returns when its retention period ends.
    pub fn get_expiry_time(&self) -> SystemTime {
        convert_time(self.id.get_expiry_ms())
    }

    /// Returns the retention period that its remover has chosen.
    pub(crate) fn get_retention(&self) -> Duration {
        let start_ms = self.removal_time_ms.saturating_add(self.expiry_delay_ms);
        Duration::from_millis(self.id.get_expiry_ms().saturating_sub(start_ms))
    }

    pub(crate) fn from_record(record: &Record, sealer: &Sealer) -> Result<Self> {
        let id = record.key[1..].try_into();
        let id = id.map_err(|_| Error::Malformed("a trash key has the wrong length"))?;
        Self::decode(TrashId(u128::from_be_bytes(id)), &record.value, sealer)
    }

    fn decode(id: TrashId, value: &[u8], sealer: &Sealer) -> Result<Self> {
        let (name, removal_time_ms, is_purging, stored, suffix): (
            Vec<u8>,
            _,
            _,
            StoredEntry,
            RecordSuffix,
        ) = sealer.unseal_value(value)?;
        let entry = Entry::new(&name, stored, Some(sealer.clone()))?;
        let RecordSuffix { remover, flags, directory_version, expiry_delay_ms } = suffix;
        let [is_copy, is_finished_journal, is_unconfirmed, is_orphaned_journal] =
            [COPY_FLAG, FINISHED_JOURNAL_FLAG, UNCONFIRMED_FLAG, ORPHANED_JOURNAL_FLAG]
                .map(|it| flags & it != 0);
        Ok(Self {
            id,
            entry,
            is_purging,
            is_copy,
            is_finished_journal,
            is_unconfirmed,
            is_orphaned_journal,
            remover,
            removal_time_ms,
            expiry_delay_ms,
            directory_version,
        })
    }
}

impl Tree<'_> {
    pub(crate) fn get_trashed_entry(
        &self,
        id: TrashId,
        sealer: &Sealer,
    ) -> TreeResult<Option<TrashedEntry>> {
        let value = self.get_value(&id.to_key())?;
        Ok(value.map(|value| TrashedEntry::decode(id, &value, sealer)).transpose()?)
    }

    pub(crate) fn put_trashed_entry(
        &mut self,
        trashed: &TrashedEntry,
        sealer: &Sealer,
    ) -> TreeResult<()> {
        let TrashedEntry {
            id,
            entry,
            is_purging,
            is_copy,
            is_finished_journal,
            is_unconfirmed,
            is_orphaned_journal,
            remover,
            removal_time_ms,
            expiry_delay_ms,
            directory_version,
        } = trashed;
        let suffix = RecordSuffix {
            remover: remover.clone(),
            flags: (COPY_FLAG * u8::from(*is_copy))
                | (FINISHED_JOURNAL_FLAG * u8::from(*is_finished_journal))
                | (UNCONFIRMED_FLAG * u8::from(*is_unconfirmed))
                | (ORPHANED_JOURNAL_FLAG * u8::from(*is_orphaned_journal)),
            directory_version: *directory_version,
            expiry_delay_ms: *expiry_delay_ms,
        };
        let value =
            sealer.seal_value(&(&entry.name, removal_time_ms, is_purging, &entry.stored, suffix));
        self.put_value(&id.to_key(), value)
    }
}

impl Directory {
    /// Returns this directory's trash in order of expiry. It needs a write capability.
    pub async fn list_trash(&self) -> Result<Vec<TrashedEntry>> {
        let mut trash: Vec<TrashedEntry> = Vec::new();
        loop {
            let after = trash.last().map_or(TrashId::default(), |trashed| trashed.id);
            let page = self.list_trash_page(after, MAX_LIST_ENTRIES).await?;
            let is_last_page = page.len() < MAX_LIST_ENTRIES;
            trash.extend(page);
            if is_last_page {
                return Ok(trash);
            }
        }
    }

    pub(crate) async fn list_trash_page(
        &self,
        after: TrashId,
        limit: usize,
    ) -> Result<Vec<TrashedEntry>> {
        let (sealer, after) = (self.get_sealer()?, after.to_key());
        let records = self.read_tree(|tree| tree.scan_values(&after, limit)).await?;
        records.iter().map(|record| TrashedEntry::from_record(record, sealer)).collect()
    }
}
