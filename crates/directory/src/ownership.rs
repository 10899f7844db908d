//! Lists the files that a directory owns.

use truckee_client::Capability;
use truckee_format::WriteKey;

use crate::creation::CreationRecord;
use crate::decision::TransactionId;
use crate::entry::KeySpace;
use crate::page::Record;
use crate::tree::{Tree, TreeResult};
use crate::{Directory, Entry, FileKind, MAX_LIST_ENTRIES, Result, TrashId, TrashedEntry};

/// The record through which a directory owns a file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Owner {
    /// The entry with this name.
    Entry(Vec<u8>),
    /// This trash entry.
    Trash(TrashId),
    /// An unfinished creation. Its file may have no version.
    Creation,
}

/// A file that a directory is responsible for freeing.
#[derive(Clone, Debug)]
pub struct OwnedFile {
    /// The write capability.
    pub capability: Capability,
    /// The file's type. It is [`FileKind::File`] for every creation.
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
        let sealer = self.get_sealer()?;
        let describe_entry = |entry: &Entry, owner| -> Result<OwnedFile> {
            Ok(OwnedFile { capability: entry.get_capability()?, kind: entry.kind, owner })
        };
        let decode_trash = |_: &Tree, record: &Record| {
            let trashed = TrashedEntry::from_record(record, sealer)?;
            let file = describe_entry(&trashed.entry, Owner::Trash(trashed.id))?;
            Ok(trashed.entry.is_owner.then_some(file))
        };
        let decode_creation = |_: &Tree, record: &Record| {
            let secret = sealer.unseal_value::<CreationRecord>(&record.value)?.write_secret;
            let capability = Capability::Write(WriteKey::from_secret(secret));
            Ok(OwnedFile { capability, kind: FileKind::File, owner: Owner::Creation })
        };
        let mut files = Vec::new();
        for entry in self.list_owning_entries(own_id).await? {
            files.push(describe_entry(&entry, Owner::Entry(entry.name.clone()))?);
        }
        let trash = self.scan_settled_records(KeySpace::Trash, own_id, decode_trash).await?;
        files.extend(trash.into_iter().flatten());
        files.extend(self.scan_settled_records(KeySpace::Creation, own_id, decode_creation).await?);
        Ok(files)
    }

    pub(crate) async fn list_owning_entries(
        &self,
        own_id: Option<TransactionId>,
    ) -> Result<Vec<Entry>> {
        let decode_entry = |tree: &Tree, record: &Record| self.decode_listed_entry(tree, record);
        let mut entries = self.scan_settled_records(KeySpace::Name, own_id, decode_entry).await?;
        entries.retain(|entry| entry.is_owner);
        Ok(entries)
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
