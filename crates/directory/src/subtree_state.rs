//! Passes a directory's removed or active state down to its subdirectories.
//!
//! Each step is a transaction that locks the child's entry while the parent has the state. So a
//! paused remover cannot close a directory that has been restored since.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::{self, StreamExt, TryStreamExt};
use tokio::time::Instant;

use crate::ancestry::MAX_PATH_DEPTH;
use crate::backoff::Backoff;
use crate::entry::KeySpace;
use crate::intent::check_plan;
use crate::page::DirectoryState;
use crate::purge::MAX_CONCURRENT_FILES;
use crate::transaction::{Attempt, Transaction};
use crate::tree::{Tree, TreeResult};
use crate::{Directory, Entry, Error, FileKind, Result};

/// A command's purge has 3 s, in which it must also save where this one has stopped.
const MAX_PROPAGATION_TIME: Duration = Duration::from_secs(1);

impl Directory {
    /// Fails with [`Error::Removed`] if the directory is in the trash. If the version that the last
    /// lookup or listing read is active, it takes no round trip.
    pub async fn check_active(&self) -> Result<()> {
        if self.shared.store.read_cached_tree(|tree| tree.check_active()).is_some() {
            return Ok(());
        }
        match self.read_tree(|tree| tree.check_active()).await {
            Err(Error::Removed) if self.is_writable() => self.reactivate_directory().await,
            Err(Error::Removed) => self.list_closed_ancestry().await.map(drop),
            result => result,
        }
    }

    /// Gives `state` to all below the directory of `entry`, which has just been removed or restored.
    /// That change is complete whether or not this succeeds.
    pub(crate) async fn propagate_state(&self, entry: &Entry, state: DirectoryState) {
        self.set_descendant_states(entry, state, Some(state)).await
    }

    /// Activates all below the directory of `entry`, which is about to be restored. A crash after the
    /// restore then leaves no visible directory closed.
    pub(crate) async fn activate_descendants(&self, entry: &Entry) {
        self.set_descendant_states(entry, DirectoryState::Active, None).await
    }

    /// Passes this directory's state down, as an interrupted removal or restore has failed to. After
    /// [`MAX_PROPAGATION_TIME`] it returns the directories that have yet to pass it on.
    pub(crate) async fn resume_propagation(&self) -> Result<Vec<Self>> {
        let deadline = Instant::now() + MAX_PROPAGATION_TIME;
        match self.read_settled_tree(None, |tree| tree.get_state()).await? {
            DirectoryState::Purging => Ok(Vec::new()),
            state => self.set_subtree_state(state, Some(state), Some(deadline)).await,
        }
    }

    /// Returns the directories whose children it has not visited by `deadline`.
    async fn set_subtree_state(
        &self,
        state: DirectoryState,
        parent_state: Option<DirectoryState>,
        deadline: Option<Instant>,
    ) -> Result<Vec<Self>> {
        let (mut visited, mut pending) = (BTreeSet::from([self.get_file_id()]), vec![self.clone()]);
        while let Some(parent) = pending.pop() {
            let mut entries = parent.list_owning_entries(None).await?;
            entries
                .retain(|entry| entry.kind == FileKind::Directory && visited.insert(entry.file_id));
            let steps = stream::iter(entries)
                .map(|entry| parent.set_child_state(entry, state, parent_state));
            let children: Vec<_> = steps.buffered(MAX_CONCURRENT_FILES).try_collect().await?;
            pending.extend(children.into_iter().flatten());
            if deadline.is_some_and(|deadline| Instant::now() >= deadline) {
                break;
            }
        }
        Ok(pending)
    }

    async fn set_descendant_states(
        &self,
        entry: &Entry,
        state: DirectoryState,
        parent_state: Option<DirectoryState>,
    ) {
        let propagate = async {
            let top = self.open_directory(entry).await?;
            if parent_state.is_none() && top.read_tree(|tree| tree.has_entries()).await? {
                top.schedule_closure().await?;
                top.set_subtree_state(state, parent_state, None).await?;
                // A collector may have used the first record to close them again.
                return top.schedule_closure().await;
            }
            top.set_subtree_state(state, parent_state, None).await.map(drop)
        };
        if entry.kind == FileKind::Directory
            && entry.is_owner
            && let Err(error) = Box::pin(propagate).await
            && !error.is_deleted()
        {
            tracing::warn!("cannot set the state of every subdirectory to {state:?}: {error}");
        }
    }

    /// Gives `state` to the subdirectory of `entry` and returns it, provided that this directory has
    /// `parent_state`, if one is given, and still owns it.
    async fn set_child_state(
        &self,
        entry: Entry,
        state: DirectoryState,
        parent_state: Option<DirectoryState>,
    ) -> Result<Option<Self>> {
        let child = match self.open_directory(&entry).await {
            Err(error) if error.is_deleted() => return Ok(None),
            result => result?,
        };
        let key = KeySpace::Name.build_key(&entry.name);
        let is_applicable = move |tree: &Tree| -> TreeResult<bool> {
            let current = tree.get_state()?;
            Ok(parent_state
                .map_or(current != DirectoryState::Purging, |expected| current == expected)
                && tree.get_entry(&entry.name)?.as_ref() == Some(&entry.stored))
        };
        let mut backoff = Backoff::new(self.get_entropy());
        while self.read_tree(&is_applicable).await? {
            match child.read_settled_tree(None, |tree| tree.get_state()).await {
                Ok(current) if current == state => return Ok(Some(child)),
                Ok(DirectoryState::Purging) => break,
                Err(error) if error.is_deleted() => break,
                result => result?,
            };
            let (mut transaction, is_applicable, key) =
                (Transaction::new(self), is_applicable.clone(), key.clone());
            transaction.add_step(self, move |tree| {
                check_plan(is_applicable(tree)?)?;
                tree.lock_value(&key)
            });
            transaction.add_step(&child, move |tree| tree.set_state(state));
            if transaction.commit().await? == Attempt::Committed {
                return Ok(Some(child));
            }
            backoff.wait_for_retry().await?;
        }
        Ok(None)
    }

    /// Clears the removed state of a directory that an active directory owns, as an interrupted
    /// restore leaves it. Any other directory gives [`Error::Removed`].
    pub(crate) fn reactivate_directory(&self) -> BoxFuture<'_, Result<()>> {
        Box::pin(async move {
            for (parent, entry) in self.list_closed_ancestry().await?.into_iter().rev() {
                let state = DirectoryState::Active;
                let result = parent.set_child_state(entry, state, Some(state)).await;
                result.map_err(Error::into_definite)?.ok_or(Error::Removed)?;
            }
            Ok(())
        })
    }

    /// Returns the owning entries, each with its directory, that lead up from this directory to an
    /// active one. It fails with [`Error::Removed`] if the last lookups have found no such path.
    async fn list_closed_ancestry(&self) -> Result<Vec<(Self, Entry)>> {
        let (mut ancestry, mut child) = (Vec::new(), self.clone());
        while ancestry.len() < MAX_PATH_DEPTH {
            let location = child.shared.location.lock().clone().ok_or(Error::Removed)?;
            let parent = child.with_shared(location.parent);
            let entry = parent.find_entry(&location.name).await?;
            let entry =
                entry.filter(|entry| entry.is_owner && entry.file_id == child.get_file_id());
            ancestry.push((parent.clone(), entry.ok_or(Error::Removed)?));
            if parent.read_tree(|tree| tree.get_state()).await? == DirectoryState::Active {
                return Ok(ancestry);
            }
            child = parent;
        }
        Err(Error::Removed)
    }
}
