//! Renames. Within a directory a rename is one version. Across directories it is four:
//!
//! 1. The source entry gets a marker. From then on it does not own the file.
//! 2. The destination stores the entry, and records the move as accepted. This decides the rename.
//! 3. The source entry is removed.
//! 4. The destination's record is removed.
//!
//! So the file always has a name, and never two owners. Whoever meets a marker settles the move:
//! they record it as aborted in the destination unless it is accepted, and then finish or clear the
//! source entry.

use std::time::Duration;

use tokio::time::sleep;
use truckee_client::FileId;
use truckee_format::encode_to_vec;

use crate::change::{Attempt, MAX_ATTEMPTS};
use crate::displacement::{Displaced, Displacement};
use crate::entry::{KeySpace, MoveMarker, StoredEntry, decode_value};
use crate::store::back_off;
use crate::tree::{Tree, TreeResult};
use crate::{Directory, Entry, Error, FileKind, NewEntry, Precondition, Result, validate_name};

/// How often and how long a marker is polled, so that a live rename can finish before it is aborted.
const MARKER_POLL_COUNT: u32 = 20;
const MARKER_POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, PartialEq, Eq)]
enum MoveOutcome {
    Accepted,
    Aborted,
    /// The destination cannot be asked, so the source entry must not own the file again.
    Unknown,
}

fn build_outcome_key(move_id: u128) -> Vec<u8> {
    KeySpace::MoveOutcome.build_key(&move_id.to_be_bytes())
}

fn get_source_entry(tree: &Tree, name: &[u8], expected: Option<FileId>) -> TreeResult<StoredEntry> {
    let entry = tree.get_entry(name)?;
    let entry = entry.filter(|entry| expected.is_none_or(|file_id| entry.file_id == file_id));
    Ok(entry.ok_or_else(|| Error::NotFound(name.to_vec()))?)
}

impl Directory {
    /// Gives the entry `name` the name `new_name` in `destination`, as POSIX `rename` does.
    ///
    /// `precondition` applies to the entry that is replaced, which goes to the trash. A directory
    /// replaces only an empty directory. If both names refer to one file, nothing changes.
    pub async fn rename_entry(
        &self,
        name: &[u8],
        destination: &Self,
        new_name: &[u8],
        precondition: Precondition,
    ) -> Result<()> {
        validate_name(new_name)?;
        self.get_sealer()?;
        destination.get_sealer()?;
        let (source, target) =
            tokio::try_join!(biased; self.get_entry(name), destination.find_entry(new_name))?;
        if let Some(target) = target.filter(|target| target.file_id == source.file_id) {
            if source.stored.marker.is_some() {
                // This may repeat a rename that was interrupted after it was accepted.
                return self.settle_move(name, &destination.get_root()).await;
            }
            if target.stored.marker.is_some() {
                destination.settle_move(new_name, &self.get_root()).await?;
                return Box::pin(self.rename_entry(name, destination, new_name, precondition))
                    .await;
            }
            return match precondition {
                Precondition::Absent => Err(Error::AlreadyExists(new_name.to_vec())),
                _ => Ok(()),
            };
        }
        let is_directory = Some(source.kind == FileKind::Directory);
        let displacement =
            destination.prepare_displacement(new_name, precondition, is_directory).await?;
        let (moved, displaced) =
            match self.move_entry(name, &source, destination, displacement).await? {
                Some(result) => result,
                None => {
                    return Box::pin(self.rename_entry(name, destination, new_name, precondition))
                        .await;
                }
            };
        if let Err((error, trash_id)) =
            destination.confirm_displacement(displaced, precondition).await
        {
            let sealer = self.get_sealer()?.clone();
            let original = self.build_displacement(name, Precondition::Absent, None, sealer);
            let result = destination.move_entry(new_name, &moved, self, original).await;
            result.map_err(|error| Error::Incomplete(Box::new(error)))?;
            destination.undo_displacement(trash_id, new_name, Precondition::Absent).await?;
            return Err(error);
        }
        Ok(())
    }

    /// Returns the new entry and what it displaced, or `None` if `name` no longer refers to the file
    /// of `source`, or the displaced entry now does.
    async fn move_entry(
        &self,
        name: &[u8],
        source: &Entry,
        destination: &Self,
        displacement: Displacement,
    ) -> Result<Option<(Entry, Displaced)>> {
        let new_name = displacement.name.clone();
        let result = if self.get_file_id() == destination.get_file_id() {
            let (name, file_id) = (name.to_vec(), source.file_id);
            self.apply_change(move |tree| {
                let entry = get_source_entry(tree, &name, Some(file_id))?;
                if entry.marker.is_some() {
                    return Ok(Attempt::Blocked(name.clone()));
                }
                Ok(match store_moved_entry(tree, &displacement, &entry)? {
                    Attempt::Applied(displaced) => {
                        tree.remove_entry(&name)?;
                        Attempt::Applied((entry, displaced))
                    }
                    Attempt::Blocked(name) => Attempt::Blocked(name),
                })
            })
            .await
        } else {
            self.move_across_directories(name, source, destination, &displacement).await
        };
        let (stored, displaced) = match result {
            Err(Error::NotFound(_)) => return Ok(None),
            result => result?,
        };
        let entry = Entry::new(&new_name, stored, Some(destination.get_sealer()?.clone()))?;
        destination.record_location(&entry);
        Ok(Some((entry, displaced)))
    }

    async fn move_across_directories(
        &self,
        name: &[u8],
        source: &Entry,
        destination: &Self,
        displacement: &Displacement,
    ) -> Result<(StoredEntry, Displaced)> {
        for attempt_count in 1..=MAX_ATTEMPTS {
            let (move_id, entry) = self.mark_source(name, source.file_id, destination).await?;
            let error = match self.offer_entry(move_id, &entry, destination, displacement).await {
                Ok(Some(accepted)) => {
                    let result = self.finish_move(name, move_id, MoveOutcome::Accepted).await;
                    result.map_err(|error| Error::Incomplete(Box::new(error)))?;
                    destination.forget_move(move_id).await;
                    return Ok(accepted);
                }
                Err(error) if error.is_indeterminate() => return Err(error),
                result => result.err(),
            };
            let rollback = self.finish_move(name, move_id, MoveOutcome::Aborted).await;
            if let Some(error) = error.or(rollback.err()) {
                return Err(error.into_definite());
            }
            back_off(self.get_entropy(), attempt_count + 3).await;
        }
        Err(Error::Contended { attempt_count: MAX_ATTEMPTS })
    }

    /// Step 1. Returns the identifier of the move, and the entry as it was.
    async fn mark_source(
        &self,
        name: &[u8],
        file_id: FileId,
        destination: &Self,
    ) -> Result<(u128, Entry)> {
        let (move_id, root) = (self.get_entropy().generate_u128(), destination.get_root());
        let key = destination.get_capability().get_write_key().expect("the caller checked it");
        let sealed_destination = root.get_sealer()?.seal_value(key.expose_secret());
        let (marker, source_name) = (MoveMarker { move_id, sealed_destination }, name.to_vec());
        let set_marker = move |tree: &mut Tree| {
            let entry = get_source_entry(tree, &source_name, Some(file_id))?;
            if entry.marker.is_some() {
                return Ok(None);
            }
            let mut marked = entry.clone();
            marked.marker = Some(marker.clone());
            tree.put_entry(&source_name, &marked)?;
            Ok(Some(entry))
        };
        for _ in 0..MAX_ATTEMPTS {
            let result = self.shared.store.change_tree(set_marker.clone()).await;
            match result.map_err(Error::into_definite)? {
                Some(entry) => {
                    return Ok((
                        move_id,
                        Entry::new(name, entry, Some(self.get_sealer()?.clone()))?,
                    ));
                }
                None => self.settle_move(name, &root).await?,
            }
        }
        Err(Error::Contended { attempt_count: MAX_ATTEMPTS })
    }

    /// Step 2. Returns `None` if the move must start again.
    async fn offer_entry(
        &self,
        move_id: u128,
        entry: &Entry,
        destination: &Self,
        displacement: &Displacement,
    ) -> Result<Option<(StoredEntry, Displaced)>> {
        if entry.kind == FileKind::Directory && !self.check_for_cycle(entry, destination).await? {
            return Ok(None);
        }
        let (kind, capability, is_owner) = (entry.kind, entry.get_capability()?, entry.is_owner);
        let stored =
            NewEntry { kind, capability, is_owner }.to_stored(destination.get_sealer()?)?;
        let (displacement, key) = (displacement.clone(), build_outcome_key(move_id));
        let accept_move = move |tree: &mut Tree| {
            if tree.get_value(&key)?.is_some() {
                return Ok(Attempt::Applied(None));
            }
            Ok(match store_moved_entry(tree, &displacement, &stored)? {
                Attempt::Applied(displaced) => {
                    tree.put_value(&key, encode_to_vec(&true))?;
                    Attempt::Applied(Some((stored.clone(), displaced)))
                }
                Attempt::Blocked(name) => Attempt::Blocked(name),
            })
        };
        destination.apply_change(accept_move).await
    }

    /// Step 3, or the rollback of step 1. It does nothing if the marker is gone.
    async fn finish_move(&self, name: &[u8], move_id: u128, outcome: MoveOutcome) -> Result<()> {
        let name = name.to_vec();
        let clear_marker = move |tree: &mut Tree| {
            let Some(mut entry) = tree.get_entry(&name)? else { return Ok(()) };
            if entry.marker.take().is_none_or(|marker| marker.move_id != move_id) {
                return Ok(());
            }
            if outcome == MoveOutcome::Accepted {
                return tree.remove_entry(&name);
            }
            entry.is_owner &= outcome == MoveOutcome::Aborted;
            tree.put_entry(&name, &entry)
        };
        self.shared.store.change_tree(clear_marker).await
    }

    /// Step 4. A failure leaves a record of 22 bytes.
    async fn forget_move(&self, move_id: u128) {
        let key = build_outcome_key(move_id);
        let _ = self.shared.store.change_tree(move |tree| tree.remove_value(&key)).await;
    }

    /// Waits for the rename that has marked `name`, and decides it if it does not finish.
    ///
    /// The marker is unsealed with the key of `other_root` or of this directory's root.
    pub(crate) async fn settle_move(&self, name: &[u8], other_root: &Self) -> Result<()> {
        let get_marker = || {
            self.shared
                .store
                .read_tree(|tree| Ok(tree.get_entry(name)?.and_then(|entry| entry.marker)))
        };
        let Some(marker) = get_marker().await? else { return Ok(()) };
        for _ in 0..MARKER_POLL_COUNT {
            sleep(MARKER_POLL_INTERVAL).await;
            if get_marker().await?.as_ref() != Some(&marker) {
                return Ok(());
            }
        }
        self.decide_move(name, &marker, other_root).await.map_err(Error::into_definite)
    }

    async fn decide_move(&self, name: &[u8], marker: &MoveMarker, other_root: &Self) -> Result<()> {
        let unseal_destination = |root: &Self| {
            let capability = root.get_sealer().ok()?.unseal_capability(&marker.sealed_destination);
            Some((capability.ok()?, root.shared.clone()))
        };
        let Some((capability, root)) =
            unseal_destination(&self.get_root()).or_else(|| unseal_destination(other_root))
        else {
            return self.finish_move(name, marker.move_id, MoveOutcome::Unknown).await;
        };
        let destination = self.directories.open_below_root(&capability, Some(&root)).await?;
        let key = build_outcome_key(marker.move_id);
        // An aborted record stays, because the client that began the move may only be paused.
        let abort_move = move |tree: &mut Tree| match tree.get_value(&key)? {
            Some(value) => Ok(decode_value::<bool>(&value)?),
            None => tree.put_value(&key, encode_to_vec(&false)).map(|()| false),
        };
        let outcome = match destination.shared.store.change_tree(abort_move).await {
            Ok(true) => MoveOutcome::Accepted,
            // A directory that is being purged has no record of the move, and never accepts it.
            Ok(false) | Err(Error::Removed) => MoveOutcome::Aborted,
            Err(error) if error.is_deleted() => MoveOutcome::Unknown,
            Err(error) => return Err(error),
        };
        self.finish_move(name, marker.move_id, outcome).await?;
        if outcome == MoveOutcome::Accepted {
            destination.forget_move(marker.move_id).await;
        }
        Ok(())
    }
}

/// Fails with `NotFound` if the name already refers to the moved file, so that the rename restarts.
fn store_moved_entry(
    tree: &mut Tree,
    displacement: &Displacement,
    entry: &StoredEntry,
) -> TreeResult<Attempt<Displaced>> {
    if tree.get_entry(&displacement.name)?.is_some_and(|target| target.file_id == entry.file_id) {
        return Err(Error::NotFound(displacement.name.clone()).into());
    }
    displacement.replace_entry(tree, entry)
}
