//! Lists the files that a directory owns.

use truckee_client::Capability;
use truckee_format::WriteKey;

use crate::creation::CreationRecord;
use crate::decision::TransactionId;
use crate::entry::KeySpace;
use crate::page::Record;
use crate::tree::{Tree, TreeResult};
use crate::{Directory, Entry, FileKind, MAX_LIST_ENTRIES, Result, TrashId, TrashedEntry};

/// The key spaces whose records can own a file, in ascending order.
pub(crate) const OWNING_KEY_SPACES: [KeySpace; 4] =
    [KeySpace::Name, KeySpace::Trash, KeySpace::Creation, KeySpace::ScheduleFile];

/// The record through which a directory owns a file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Owner {
    /// The entry with this name.
    Entry(Vec<u8>),
    /// This trash entry.
    Trash(TrashId),
    /// An unfinished creation. Its file may have no version.
    Creation,
    /// The link to the file with the purge schedule that the directory has as a root.
    Schedule,
}

/// A file that a directory is responsible for freeing.
#[derive(Clone, Debug)]
pub struct OwnedFile {
    /// The write capability.
    pub capability: Capability,
    /// The file's type. It is [`FileKind::File`] for every creation and schedule.
    pub kind: FileKind,
    /// What owns it.
    pub owner: Owner,
}

impl Directory {
    /// Returns the files that this directory owns, after deciding the transactions that involve it.
    /// It needs a write capability. Every file below a root has exactly one owner.
    pub async fn list_owned_files(&self) -> Result<Vec<OwnedFile>> {
        self.collect_owned_files(None).await
    }

    /// Like [`Self::list_owned_files`], but ignores the intents of the transaction `own_id`.
    pub(crate) async fn collect_owned_files(
        &self,
        own_id: Option<TransactionId>,
    ) -> Result<Vec<OwnedFile>> {
        self.get_sealer()?;
        let mut files = Vec::new();
        for key_space in OWNING_KEY_SPACES {
            let decode = |tree: &Tree, record: &Record| self.decode_owned_file(tree, record);
            files.extend(self.scan_settled_records(key_space, own_id, decode).await?);
        }
        Ok(files.into_iter().flatten().collect())
    }

    /// Returns the file that `record`, which is in one of [`OWNING_KEY_SPACES`], owns.
    pub(crate) fn decode_owned_file(
        &self,
        tree: &Tree,
        record: &Record,
    ) -> TreeResult<Option<OwnedFile>> {
        let sealer = self.get_sealer()?;
        let (entry, owner) = if record.key[0] == KeySpace::Name as u8 {
            (self.decode_listed_entry(tree, record)?, Owner::Entry(record.key[1..].to_vec()))
        } else if record.key[0] == KeySpace::Trash as u8 {
            let trashed = TrashedEntry::from_record(record, sealer)?;
            (trashed.entry, Owner::Trash(trashed.id))
        } else if record.key[0] == KeySpace::ScheduleFile as u8 {
            let capability = sealer.unseal_capability(&record.value)?;
            return Ok(Some(OwnedFile {
                capability,
                kind: FileKind::File,
                owner: Owner::Schedule,
            }));
        } else {
            let secret = sealer.unseal_value::<CreationRecord>(&record.value)?.write_secret;
            let capability = Capability::Write(WriteKey::from_secret(secret));
            return Ok(Some(OwnedFile {
                capability,
                kind: FileKind::File,
                owner: Owner::Creation,
            }));
        };
        if !entry.is_owner {
            return Ok(None);
        }
        Ok(Some(OwnedFile { capability: entry.get_capability()?, kind: entry.kind, owner }))
    }

    pub(crate) async fn list_owning_entries(
        &self,
        own_id: Option<TransactionId>,
    ) -> Result<Vec<Entry>> {
        let mut entries = self.list_settled_entries(own_id).await?;
        entries.retain(|entry| entry.is_owner);
        Ok(entries)
    }

    pub(crate) async fn list_settled_entries(
        &self,
        own_id: Option<TransactionId>,
    ) -> Result<Vec<Entry>> {
        let decode_entry = |tree: &Tree, record: &Record| self.decode_listed_entry(tree, record);
        self.scan_settled_records(KeySpace::Name, own_id, decode_entry).await
    }

    /// Decides and applies the intents of all names. Applying one sets the modification time, so this
    /// precedes a change of that time which must last.
    pub async fn settle_entries(&self) -> Result<()> {
        self.scan_settled_records(KeySpace::Name, None, |_, _| Ok(())).await.map(drop)
    }

    async fn scan_settled_records<T>(
        &self,
        key_space: KeySpace,
        own_id: Option<TransactionId>,
        decode: impl Fn(&Tree, &Record) -> TreeResult<T>,
    ) -> Result<Vec<T>> {
        let (mut output, mut cursor) = (Vec::new(), Some(key_space.build_key(&[])));
        while let Some(after) = cursor {
            let scan_page = |tree: &Tree| {
                let records = tree.scan_values(&after, MAX_LIST_ENTRIES)?;
                let items: TreeResult<Vec<T>> =
                    records.iter().map(|record| decode(tree, record)).collect();
                Ok((items?, records.get(MAX_LIST_ENTRIES - 1).map(|record| record.key.to_vec())))
            };
            let (items, next_cursor) = self.read_settled_tree(own_id, scan_page).await?;
            output.extend(items);
            cursor = next_cursor;
        }
        Ok(output)
    }
}
