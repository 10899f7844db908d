//! Combines the latest version with the changes that this mount has buffered.

use std::ops::Range;

use bytes::Bytes;
use fuser::{Errno, FileHandle};
use truckee_client::{File, FileStatus, Result, VersionView};
use truckee_directory::Attributes;

use super::Session;
use super::committer::to_source_error;
use super::state::State;
use crate::attributes::Snapshot;
use crate::errno;
use crate::prefetch::Prefetcher;

impl State {
    /// Returns a function that adds the buffered changes to a snapshot of the base's contents.
    fn capture_changes(&self) -> impl FnOnce(Snapshot) -> Snapshot + use<> {
        let changes: Vec<_> = self.queue.batches.iter().map(|batch| batch.attributes).collect();
        let (size, base_time) = (self.get_size(), self.base_time);
        move |mut snapshot| {
            for change in changes {
                change.update_attributes(&mut snapshot.attributes, base_time);
                (snapshot.size, snapshot.version) = (size, None);
            }
            snapshot
        }
    }
}

impl Session {
    /// Runs `fetch`, a freshness round, and `select` at a time when the queue was empty or applied
    /// to the fetched contents.
    async fn fetch_with_changes<T, S, F>(
        &self,
        fetch: impl Fn() -> F,
        select: impl Fn(&State) -> S,
    ) -> Result<(VersionView, T, S)>
    where
        F: Future<Output = Result<(VersionView, T)>>,
    {
        let (content_id, is_empty, selection) = {
            let state = self.state.lock();
            (state.base.content_id, state.queue.is_empty(), select(&state))
        };
        let (view, value) = fetch().await?;
        if is_empty || view.get_status().content_id == content_id {
            self.observe_status(view.get_status()).await?;
            return Ok((view, value, selection));
        }
        // The version may have some of the batches. With commits excluded, a second round tells.
        let committer = &mut *self.committer.lock().await;
        self.resolve_pending(committer).await?;
        let (view, value) = fetch().await?;
        self.adopt_status(committer, view.get_status()).await;
        Ok((view, value, select(&self.state.lock())))
    }

    /// Reads `bytes` from the latest version with the buffered changes, and also returns whether
    /// there were any.
    pub(crate) async fn read_range(
        &self,
        reader: &Prefetcher,
        bytes: Range<u64>,
    ) -> Result<(VersionView, Bytes, bool)> {
        let select_overlays = |state: &State| -> std::io::Result<Vec<_>> {
            let batches = state.queue.batches.iter();
            batches.map(|batch| batch.changes.select_range(bytes.clone())).collect()
        };
        let (view, data, overlays) =
            self.fetch_with_changes(|| reader.read_range(bytes.clone()), select_overlays).await?;
        let overlays = overlays.map_err(to_source_error)?;
        if overlays.is_empty() {
            return Ok((view, data, false));
        }
        let mut buffer = Vec::from(data);
        overlays.iter().for_each(|overlay| overlay.patch_buffer(&mut buffer));
        Ok((view, buffer.into(), true))
    }

    /// Returns the size and attributes of the latest version of `file`, with the buffered changes.
    pub(crate) async fn fetch_snapshot(&self, file: &File) -> Result<Snapshot> {
        let fetch_view = || async { Ok((file.fetch_latest_view().await?, ())) };
        let (view, (), add_changes) =
            self.fetch_with_changes(fetch_view, State::capture_changes).await?;
        self.extend_pages(&view).await;
        Ok(add_changes(view.get_status().into()))
    }

    /// Returns the buffered size, and `attributes` with the buffered changes. It asks no server.
    pub(crate) fn build_snapshot(&self, attributes: Attributes) -> Snapshot {
        let state = self.state.lock();
        state.capture_changes()(Snapshot { attributes, ..(&state.base).into() })
    }

    /// Fails if `handle` has a lock whose lease is lost.
    pub(crate) fn check_reader(&self, handle: FileHandle) -> errno::Result<()> {
        let state = self.state.lock();
        if state.are_locks_lost && state.locks.list_locks().iter().any(|held| held.handle == handle)
        {
            return Err(Errno::ESTALE.into());
        }
        Ok(())
    }

    pub(crate) fn has_lease(&self) -> bool {
        self.state.lock().has_lease()
    }

    /// Returns whether no other client is known to have changed the bytes since `status`.
    pub(crate) fn is_current(&self, status: &FileStatus) -> bool {
        self.state.lock().is_current(status.into())
    }

    /// Records that `handle` has read from the version with `status`.
    pub(crate) fn finish_read(&self, handle: FileHandle, status: &FileStatus) -> errno::Result<()> {
        self.check_reader(handle)?;
        self.state.lock().get_descriptor(handle)?.record_read(status);
        Ok(())
    }

    /// Fails if another client is known to have changed the file since the base of `handle`.
    pub(crate) fn check_base(&self, handle: FileHandle) -> errno::Result<()> {
        let mut state = self.state.lock();
        let base = state.get_descriptor(handle)?.base;
        if state.is_current(base) { Ok(()) } else { Err(Errno::ESTALE.into()) }
    }
}
