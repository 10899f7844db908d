//! Each directory's trash: the owning entries that were removed from it, in order of expiry.

use std::fmt;
use std::str::FromStr;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use futures::stream::{self, StreamExt, TryStreamExt};
use truckee_format::Entropy;

use crate::change::Attempt;
use crate::displacement::Displaced;
use crate::entry::{KeySpace, Sealer, StoredEntry};
use crate::page::DirectoryState;
use crate::purge::MAX_CONCURRENT_FILES;
use crate::tree::{Tree, TreeResult};
use crate::{
    Directory, Entry, Error, FileKind, MAX_LIST_ENTRIES, Precondition, Result, validate_name,
};

/// The last millisecond of the year 9999, to which stored times are cut.
const MAX_TIME_MS: u64 = 253_402_300_799_999;

pub(crate) fn get_current_time_ms() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}

fn convert_time(time_ms: u64) -> SystemTime {
    UNIX_EPOCH + Duration::from_millis(time_ms.min(MAX_TIME_MS))
}

/// Names one entry in a directory's trash: its expiry time and 64 random bits. Its text form is
/// 32 hexadecimal digits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct TrashId(u128);

impl TrashId {
    pub(crate) fn generate(retention: Duration, entropy: &Entropy) -> Self {
        let expiry_ms = u128::from(get_current_time_ms()) + retention.as_millis();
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

/// An owning entry that was removed or replaced. Its file is intact until it is purged.
#[derive(Clone, Debug)]
pub struct TrashedEntry {
    /// Its identifier in the trash.
    pub id: TrashId,
    /// The entry as it was.
    pub entry: Entry,
    /// Whether a purge has begun, so that it cannot be restored.
    pub is_purging: bool,
    removal_time_ms: u64,
}

impl TrashedEntry {
    pub(crate) fn new(id: TrashId, entry: Entry) -> Self {
        Self { id, entry, is_purging: false, removal_time_ms: get_current_time_ms() }
    }

    /// Returns when the entry was removed.
    pub fn get_removal_time(&self) -> SystemTime {
        convert_time(self.removal_time_ms)
    }

    /// Returns when its retention period ends.
    pub fn get_expiry_time(&self) -> SystemTime {
        convert_time(self.id.get_expiry_ms())
    }

    fn decode(id: TrashId, value: &[u8], sealer: &Sealer) -> Result<Self> {
        let (name, removal_time_ms, is_purging, stored): (Vec<u8>, _, _, StoredEntry) =
            sealer.unseal_value(value)?;
        let entry = Entry::new(&name, stored, Some(sealer.clone()))?;
        Ok(Self { id, entry, is_purging, removal_time_ms })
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
        let TrashedEntry { id, entry, is_purging, removal_time_ms } = trashed;
        let value = sealer.seal_value(&(&entry.name, removal_time_ms, is_purging, &entry.stored));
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
        let records = self.shared.store.read_tree(|tree| tree.scan_records(&after, limit)).await?;
        let decode_record = |record: &crate::page::Record| {
            let id = record.key[1..]
                .try_into()
                .map_err(|_| Error::Malformed("a trash key has the wrong length"))?;
            TrashedEntry::decode(TrashId(u128::from_be_bytes(id)), &record.value, sealer)
        };
        records.iter().map(decode_record).collect()
    }

    /// Moves an entry out of this directory's trash, to `name`, which must be free.
    pub async fn restore_entry(&self, id: TrashId, name: &[u8]) -> Result<Entry> {
        let entry = self.restore_record(id, name, Precondition::Absent).await?;
        let result = self.set_subtree_state(&entry, DirectoryState::Active).await;
        result.map_err(|error| Error::Incomplete(Box::new(error)))?;
        Ok(entry)
    }

    pub(crate) async fn restore_record(
        &self,
        id: TrashId,
        name: &[u8],
        precondition: Precondition,
    ) -> Result<Entry> {
        validate_name(name)?;
        let sealer = self.get_sealer()?.clone();
        let displacement = self.build_displacement(name, precondition, None, sealer.clone());
        let restore = move |tree: &mut Tree| {
            let trashed =
                tree.get_trashed_entry(id, &sealer)?.filter(|trashed| !trashed.is_purging);
            let stored = trashed.ok_or(Error::NotFound(displacement.name.clone()))?.entry.stored;
            Ok(match displacement.replace_entry(tree, &stored)? {
                Attempt::Applied(displaced) => {
                    tree.remove_value(&id.to_key())?;
                    let entry = Entry::new(&displacement.name, stored, Some(sealer.clone()))?;
                    Attempt::Applied((entry, displaced))
                }
                Attempt::Blocked(name) => Attempt::Blocked(name),
            })
        };
        let (entry, displaced) = self.apply_change(restore).await?;
        if let Displaced::Owner(trashed) = displaced {
            self.schedule_purge(trashed.id).await;
        }
        self.record_location(&entry);
        Ok(entry)
    }

    /// Sets the state of the directory of `entry`, if it is one, and of all that it owns.
    pub(crate) async fn set_subtree_state(
        &self,
        entry: &Entry,
        state: DirectoryState,
    ) -> Result<()> {
        if entry.kind != FileKind::Directory {
            return Ok(());
        }
        let set_state = |directory: Self| async move {
            match directory.shared.store.change_tree(move |tree| tree.set_state(state)).await {
                Err(error) if error.is_deleted() => Ok(()),
                result => result,
            }
        };
        let directories = stream::iter(self.list_subtree(entry).await?.1);
        directories.map(set_state).buffered(MAX_CONCURRENT_FILES).try_collect().await
    }
}
