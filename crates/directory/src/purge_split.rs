//! Gives a file its own trash entry, if it is in use although a purge has claimed its tree.
//!
//! The file can then be restored, so no purge may delete it on the strength of an earlier listing:
//!
//! - An expiry reads the file's version, then its record, and deletes on condition of that version. The
//!   split makes a new version after it has locked the record.
//! - A forced purge deletes without a condition, so its claim excludes every later split.

use std::time::Duration;

use crate::entry::KeySpace;
use crate::intent::check_plan;
use crate::transaction::{Attempt, Transaction};
use crate::{
    Directory, Entry, MAX_NAME_BYTES, NewEntry, OwnedFile, Owner, Result, TrashId, TrashedEntry,
};

/// Ends the key of the record that a forced purge has claimed an entry.
const FORCED_TAG: u8 = 3;
/// Replaces the slashes of the file's path in the name of its entry.
const PATH_SEPARATOR: u8 = b'_';

impl TrashId {
    /// Returns the key of the record `tag` of this entry's purge.
    pub(crate) fn to_progress_key(self, tag: u8) -> Vec<u8> {
        KeySpace::PurgeProgress.build_key(&[&self.to_key()[1..], &[tag]].concat())
    }

    pub(crate) fn to_forced_key(self) -> Vec<u8> {
        self.to_progress_key(FORCED_TAG)
    }
}

/// A record of a frozen directory, and the file that it owns.
pub(crate) struct FrozenRecord<'a> {
    pub(crate) directory: &'a Directory,
    pub(crate) key: &'a [u8],
    pub(crate) file: &'a OwnedFile,
}

impl FrozenRecord<'_> {
    /// Returns whether no split has taken the file.
    pub(crate) async fn is_present(&self) -> Result<bool> {
        self.directory.read_settled_tree(None, |tree| Ok(tree.get_value(self.key)?.is_some())).await
    }

    /// Returns `None` if the record has no name, or another purge has claimed it.
    async fn find_name(&self) -> Result<Option<Vec<u8>>> {
        let sealer = self.directory.get_sealer()?;
        Ok(match self.file.owner {
            Owner::Entry(ref name) => Some(name.clone()),
            Owner::Trash(id) => {
                let trashed = self
                    .directory
                    .read_settled_tree(None, |tree| tree.get_trashed_entry(id, sealer))
                    .await?;
                trashed.filter(|it| !it.is_purging).map(|it| it.entry.name)
            }
            Owner::Creation | Owner::Schedule => None,
        })
    }
}

impl Directory {
    /// Moves the file at the end of `path`, which starts in the tree of the claimed entry `id`, to an entry
    /// of this trash that lasts for `retention`. Returns `false` if the file must stay in the tree.
    pub(crate) async fn split_trashed_file(
        &self,
        id: TrashId,
        path: &[FrozenRecord<'_>],
        retention: Duration,
    ) -> Result<bool> {
        // The purges of earlier releases would not notice the split.
        let can_split = !retention.is_zero() && self.directories.get_feature_level() >= 1;
        let Some(record) = path.last().filter(|_| can_split) else { return Ok(false) };
        let sealer = self.get_sealer()?.clone();
        let Some(tree_entry) = self.read_tree(|tree| tree.get_trashed_entry(id, &sealer)).await?
        else {
            return Ok(false);
        };
        let mut name = tree_entry.entry.name;
        for record in path {
            let Some(next_name) = record.find_name().await? else { return Ok(false) };
            name.push(PATH_SEPARATOR);
            name.extend(next_name);
        }
        let name = &name[name.len().saturating_sub(MAX_NAME_BYTES)..];

        let OwnedFile { capability, kind, .. } = record.file.clone();
        let file = self.directories.get_client().open_file(&capability).await?;
        let stored = NewEntry { kind, capability, is_owner: true }.to_stored(&sealer)?;
        let time_ms = self.fetch_time_ms().await?;
        let new_id = TrashId::generate(time_ms, retention, self.get_entropy());
        let trashed = TrashedEntry::new(
            new_id,
            Entry::new(name, stored, Some(sealer.clone()))?,
            tree_entry.remover,
            time_ms,
        );
        self.schedule_purge(new_id).await?;

        let (mut transaction, key) = (Transaction::new(self), record.key.to_vec());
        transaction.fenced_file = Some(file);
        transaction.add_step(self, move |tree| {
            check_plan(
                tree.get_value(&id.to_key())?.is_some()
                    && tree.get_value(&id.to_forced_key())?.is_none(),
            )?;
            tree.lock_value(&id.to_key())?;
            tree.put_trashed_entry(&trashed, &sealer)
        });
        let frozen = Self { ignores_freeze: true, ..record.directory.clone() };
        transaction.add_step(&frozen, move |tree| {
            check_plan(tree.get_value(&key)?.is_some())?;
            tree.remove_value(&key)
        });
        Ok(transaction.commit().await? == Attempt::Committed || !record.is_present().await?)
    }
}
