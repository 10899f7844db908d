//! A bulk command's removal of a tree: one transaction closes every directory and marks every file.
//!
//! A lock, a save or a new entry therefore precedes the removal and fails it, or follows it and is refused.
//! The marks keep the transaction's ID, by which a restore finds them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use futures::future::join_all;
use futures::stream::{self, StreamExt, TryStreamExt};
use truckee_client::{Capability, Error as ClientError, FileId};
use truckee_format::encode_to_vec;
use truckee_protocol::RackLayout;

use crate::decision::{Decision, TransactionId};
use crate::entry::{KeySpace, decode_value};
use crate::file_intent::remove_mark;
use crate::page::DirectoryState;
use crate::purge::MAX_CONCURRENT_FILES;
use crate::transaction::{FileStep, Intents};
use crate::tree::{Tree, TreeResult};
use crate::{Directories, Directory, Entry, Error, FileKind, Precondition, Result};

/// The number of entries between two checks for space. A smaller tree may take its marks from the reserve.
const SPACE_CHECK_INTERVAL: u64 = 256;
/// The space of one mark, as bytes of a file before their encoding.
const MARK_BYTES: u64 = 3 << 10;
const NO_SPACE_REASON: &str = "no space: the servers are too full to mark each file of the tree; remove it with `truckee rm -r`";

/// The precondition of each entry of a tree, by the identifier of its directory and its name.
pub type TreePreconditions = BTreeMap<(FileId, Vec<u8>), Precondition>;

/// The part of a transaction that is inside the removed directory `top`.
pub(crate) struct TreeStep {
    pub(crate) top: Directory,
    /// If it is set, an entry that it lacks fails the transaction.
    pub(crate) preconditions: Option<Arc<TreePreconditions>>,
}

fn build_removal_key() -> Vec<u8> {
    KeySpace::TreeRemoval.build_key(&[])
}

impl Tree<'_> {
    /// Returns the transaction that has marked the files below this directory.
    fn get_removal_id(&self) -> TreeResult<Option<TransactionId>> {
        Ok(self.get_value(&build_removal_key())?.map(|value| decode_value(&value)).transpose()?)
    }

    pub(crate) fn clear_removal_id(&mut self) -> TreeResult<()> {
        match self.get_removal_id()? {
            Some(_) => self.remove_value(&build_removal_key()),
            None => Ok(()),
        }
    }
}

/// Gives `None` for a deleted or forked file, which accepts no write anyway.
pub(crate) fn ignore_unwritable_file<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if error.is_deleted() => Ok(None),
        Err(Error::Client(ClientError::Forked { .. })) => Ok(None),
        result => result.map(Some),
    }
}

/// Calls `visit_directory` for `top` and each directory that it owns, and then `visit_file` for each
/// other file that the returned entries own.
async fn walk_tree<D, F>(
    top: &Directory,
    visit_directory: impl Fn(Directory) -> D,
    visit_file: impl Fn(Directory, Entry) -> F,
) -> Result<()>
where
    D: Future<Output = Result<Vec<Entry>>>,
    F: Future<Output = Result<()>>,
{
    let mut visited = BTreeSet::from([top.get_file_id()]);
    let mut pending = vec![top.clone()];
    while !pending.is_empty() {
        let parents = pending.split_off(pending.len().saturating_sub(MAX_CONCURRENT_FILES));
        let listings = join_all(parents.iter().cloned().map(&visit_directory)).await;
        let mut children = Vec::new();
        for (parent, listing) in parents.into_iter().zip(listings) {
            let entries = ignore_unwritable_file(listing)?.into_iter().flatten();
            let entries = entries.filter(|it| it.is_owner && visited.insert(it.file_id));
            children.extend(entries.map(|entry| (parent.clone(), entry)));
        }
        let visit_file = &visit_file;
        let visits = stream::iter(children).map(|(parent, entry): (Directory, Entry)| async move {
            let result = match entry.kind {
                FileKind::Directory => parent.open_directory(&entry).await.map(Some),
                _ => visit_file(parent, entry).await.map(|()| None),
            };
            ignore_unwritable_file(result).map(Option::flatten)
        });
        let subdirectories: Vec<_> = visits.buffered(MAX_CONCURRENT_FILES).try_collect().await?;
        pending.extend(subdirectories.into_iter().flatten());
    }
    Ok(())
}

impl TreeStep {
    /// Writes the intents of `decision` from the top down, and adds them to `intents`.
    pub(crate) async fn write_intents(
        &self,
        decision: &Decision,
        intents: &mut Intents,
    ) -> Result<()> {
        let (id, intents) = (decision.id, &parking_lot::Mutex::new(intents));
        let listed_count = &AtomicU64::new(0);
        let close_directory = |directory: Directory| async move {
            let is_top = directory.get_file_id() == self.top.get_file_id();
            let close_tree = move |tree: &mut Tree| match is_top {
                true => tree.put_value(&build_removal_key(), encode_to_vec(&id)),
                false => tree.set_state(DirectoryState::Removed),
            };
            let keys = directory.write_intents(decision, close_tree).await?;
            intents.lock().keys.extend(keys.map(|keys| (directory.clone(), keys)));
            // Each later change of a name meets the intent, so this listing is complete.
            let entries = directory.list_settled_entries(Some(id)).await?;
            for entry in &entries {
                self.get_precondition(&directory, entry)
                    .check_entry(&entry.name, Some(&entry.stored))
                    .map_err(|_| Error::EntryChanged(entry.name.clone()))?;
            }
            // Marks free nothing, so they must leave the reserve to removals and deletions.
            let entry_count = entries.len() as u64;
            let previous_count = listed_count.fetch_add(entry_count, Ordering::Relaxed);
            if previous_count % SPACE_CHECK_INTERVAL + entry_count >= SPACE_CHECK_INTERVAL
                && Box::pin(directory.lacks_space_for_marks(entry_count)).await
            {
                return Err(ClientError::Rejected { reason: NO_SPACE_REASON }.into());
            }
            Ok(entries)
        };
        let mark_file = |parent: Directory, entry: Entry| async move {
            let step = FileStep::plan_displacement(
                &parent,
                &entry,
                self.get_precondition(&parent, &entry),
            )
            .await?;
            intents.lock().tree_files.push(step.file.get_capability().clone());
            step.write_intent(&parent.directories, decision).await.map(drop)
        };
        walk_tree(&self.top, close_directory, mark_file).await
    }

    fn get_precondition(&self, parent: &Directory, entry: &Entry) -> Precondition {
        let Some(preconditions) = &self.preconditions else { return Precondition::Any };
        let precondition = preconditions.get(&(parent.get_file_id(), entry.name.clone()));
        precondition.copied().unwrap_or(Precondition::Absent)
    }
}

impl Directories {
    /// Makes the file of `capability` live, if it has the mark of the transaction `id`.
    async fn clear_mark(&self, capability: &Capability, id: TransactionId) -> Result<()> {
        let file = self.get_client().open_file(capability).await?;
        match remove_mark(&file, id).await {
            Ok(_) | Err(ClientError::Rejected { .. }) => Ok(()),
            Err(error) => Err(Error::from(error).into_definite()),
        }
    }

    /// Clears the marks of the aborted transaction `id`. A file's next writer clears one that remains.
    pub(crate) async fn clear_aborted_marks(&self, files: Vec<Capability>, id: TransactionId) {
        let clear_mark = |capability| async move { _ = self.clear_mark(&capability, id).await };
        stream::iter(files).for_each_concurrent(MAX_CONCURRENT_FILES, clear_mark).await
    }
}

impl Directory {
    /// Returns whether this directory's servers lack the space for their part of `entry_count` marks, and for
    /// those before the next check. A server of the smallest rack has the largest part.
    async fn lacks_space_for_marks(&self, entry_count: u64) -> bool {
        let (client, file) = (self.directories.get_client(), self.get_file());
        let layout = RackLayout::from_roster(&client.get_pool().get_roster());
        let share_count = file.get_encoding().total_shares() as u64;
        let server_count = (layout.count_balanced_servers() as u64).max(share_count);
        let mark_count = (entry_count * share_count).div_ceil(server_count) + SPACE_CHECK_INTERVAL;
        client.lacks_space(file, mark_count * MARK_BYTES).await
    }

    /// Clears the marks of the files below `entry`, which is about to be restored. A crash after the
    /// restore then leaves no visible file marked.
    pub(crate) async fn clear_tree_marks(&self, entry: &Entry) -> Result<()> {
        if entry.kind != FileKind::Directory || !entry.is_owner {
            return Ok(());
        }
        let clear_marks = async {
            let top = self.open_directory(entry).await?;
            let Some(id) = top.read_tree(|tree| tree.get_removal_id()).await? else {
                return Ok(());
            };
            // A closed directory still lets its entries be removed. A file's own restore clears its mark.
            let list_entries = |directory: Directory| async move {
                let mut entries = directory.list_settled_entries(None).await?;
                let trash = directory.list_trash().await?.into_iter().map(|it| it.entry);
                entries.extend(trash.filter(|entry| entry.kind == FileKind::Directory));
                Ok(entries)
            };
            let clear_mark = |_, entry: Entry| async move {
                self.directories.clear_mark(&entry.get_capability()?, id).await
            };
            walk_tree(&top, list_entries, clear_mark).await
        };
        ignore_unwritable_file(clear_marks.await).map(drop)
    }
}
