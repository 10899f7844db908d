//! Settles the unfinished renames of format 1.
//!
//! Such a rename put a *marker* on the source entry, and was decided by a record in the destination.
//! The marker names the destination only to holders of the destination's root.

use std::time::Duration;

use tokio::time::sleep;
use truckee_client::Capability;
use truckee_format::encode_to_vec;

use crate::entry::{KeySpace, MoveMarker, StoredEntry, decode_value};
use crate::tree::Tree;
use crate::{Directory, Error, Result};

/// The time that a live rename gets to finish.
const MARKER_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq, Eq)]
enum MoveOutcome {
    Accepted,
    Aborted,
    /// The destination cannot be asked and may own the file, so the source entry becomes a link.
    Unknown,
}

impl Directory {
    /// Returns the destination of `marker`, if this directory is the root that sealed it.
    pub(crate) fn unseal_destination(&self, marker: &MoveMarker) -> Option<Capability> {
        self.get_sealer().ok()?.unseal_capability(&marker.sealed_destination).ok()
    }

    /// Finishes or aborts the rename of `name`, through `other_root` or this directory's root.
    pub(crate) async fn settle_marker(
        &self,
        name: &[u8],
        marker: &MoveMarker,
        other_root: &Self,
    ) -> Result<()> {
        sleep(MARKER_TIMEOUT).await;
        match self.decide_move(name, marker, other_root).await {
            // A directory that is being purged keeps the marker, and the entry owns nothing.
            Err(Error::Removed) => Ok(()),
            result => result.map_err(Error::into_definite),
        }
    }

    async fn decide_move(&self, name: &[u8], marker: &MoveMarker, other_root: &Self) -> Result<()> {
        let unseal = |root: &Self| Some((root.unseal_destination(marker)?, root.shared.clone()));
        let Some((capability, root)) = unseal(&self.get_root()).or_else(|| unseal(other_root))
        else {
            return self
                .clear_marker(name, marker.move_id, Some(MoveOutcome::Unknown))
                .await
                .map(drop);
        };
        if !self.clear_marker(name, marker.move_id, None).await? {
            return Ok(());
        }
        let destination = self.directories.open_below_root(&capability, Some(&root)).await?;
        let key = KeySpace::MoveOutcome.build_key(&marker.move_id.to_be_bytes());
        // The record stays, because the client that began the move may only be paused.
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
        self.clear_marker(name, marker.move_id, Some(outcome)).await.map(drop)
    }

    /// Returns whether `name` still has the marker, and applies `outcome` to it if there is one.
    async fn clear_marker(
        &self,
        name: &[u8],
        move_id: u128,
        outcome: Option<MoveOutcome>,
    ) -> Result<bool> {
        let name = name.to_vec();
        let clear_marker = move |tree: &mut Tree| {
            let value = tree.get_value(&KeySpace::Name.build_key(&name))?;
            let Some(value) = value else { return Ok(false) };
            let mut entry: StoredEntry = decode_value(&value)?;
            if entry.marker.take().is_none_or(|marker| marker.move_id != move_id) {
                return Ok(false);
            }
            entry.is_owner &= outcome == Some(MoveOutcome::Aborted);
            match outcome {
                None => {}
                Some(MoveOutcome::Accepted) => tree.remove_entry(&name)?,
                Some(_) => tree.put_entry(&name, &entry)?,
            }
            Ok(true)
        };
        self.shared.store.change_tree(clear_marker).await
    }
}
