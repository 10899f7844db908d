//! Combines the latest version with the changes that this mount has buffered.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use fuser::{FileHandle, INodeNo};
use truckee_client::{File, FileStatus, LeaseMode, Prefetcher, Result, VersionView};
use truckee_directory::Attributes;

use super::Session;
use super::attempt::to_source_error;
use super::batch::Batch;
use super::descriptor::Revision;
use super::event::Event;
use super::job::run_disk_operation;
use super::state::State;
use crate::inode::attributes::InodeAttributes;
use crate::write::changes::Overlay;

/// Returns a function that adds `batch` to a snapshot of the contents before it.
fn capture_attributes(state: &State, batch: &Batch) -> impl Fn(&mut InodeAttributes) + use<> {
    let (change, size, base_time) = (batch.attributes, batch.changes.get_size(), state.base_time);
    let commit_time = batch.commit_time.clone();
    let earlier_batches = state.queue.batches.iter().take_while(|it| !std::ptr::eq(*it, batch));
    let previous = earlier_batches.filter(|it| it.attributes.modification_time.is_some()).last();
    let previous = previous.map(|it| (it.commit_time.clone(), it.attributes));
    move |snapshot| {
        // As in the commit of `batch`, the time of an earlier batch is not another client's.
        let previous_time = previous.as_ref().and_then(|(time, change)| time.get_time(change));
        let base_time = previous_time.unwrap_or(base_time);
        commit_time.update_attributes(&change, &mut snapshot.attributes, base_time);
        (snapshot.size, snapshot.version) = (size, None);
    }
}

/// Returns `view`, its `data` with `overlays`, and whether there are any. It returns `None` if the
/// overlays must be selected again.
async fn apply_overlays(
    view: VersionView,
    data: Bytes,
    overlays: Vec<Overlay>,
) -> Result<Option<(VersionView, Bytes, bool)>> {
    if overlays.is_empty() {
        return Ok(Some((view, data, false)));
    }
    let is_spilled = overlays.iter().any(Overlay::is_spilled);
    let patch_data = move || {
        let mut buffer = Vec::from(data);
        for overlay in overlays {
            if !overlay.patch_buffer(&mut buffer)? {
                return Ok(None);
            }
        }
        Ok(Some(buffer))
    };
    let result = if is_spilled { run_disk_operation(patch_data).await } else { patch_data() };
    Ok(result.map_err(to_source_error)?.map(|buffer| (view, buffer.into(), true)))
}

impl Session {
    /// Runs `fetch`, a freshness round. Also returns what `select` gives for each batch that the
    /// fetched version lacks.
    async fn fetch_with_changes<T, S, F>(
        self: &Arc<Self>,
        fetch: impl Fn() -> F,
        select: impl Fn(&State, &Batch) -> S,
    ) -> Result<(VersionView, T, Vec<S>)>
    where
        F: Future<Output = Result<(VersionView, T)>>,
    {
        let select_all = |state: &State| -> Vec<S> {
            state.queue.batches.iter().map(|batch| select(state, batch)).collect()
        };
        let (base, drop_count, may_regroup, mut selections) = self.inspect_state(|state| {
            let may_regroup = state.queue.may_merge() || state.queue.may_split();
            (Revision::from(&state.base), state.queue.drop_count, may_regroup, select_all(state))
        });
        let (view, value) = fetch().await?;
        let status = view.get_status();
        self.observe_status(status).await?;
        if selections.is_empty() || status.content_id == base.content_id {
            return Ok((view, value, selections));
        }
        let count_committed = |state: &State| {
            let is_own = state.last_foreign_change.version <= base.version
                && state.queue.drop_count == drop_count;
            state.commits.count_batches(base.version, status.version).filter(|_| is_own)
        };
        // The version has the first batches, which this mount has committed during the round.
        if let Some(batch_count) = self.inspect_state(count_committed).filter(|_| !may_regroup) {
            selections.drain(..batch_count.min(selections.len()));
            return Ok((view, value, selections));
        }
        let _pause = self.pause_commits().await?;
        let (view, value) = fetch().await?;
        self.observe_status(view.get_status()).await?;
        Ok((view, value, self.inspect_state(select_all)))
    }

    /// Reads `bytes` from the latest version with the buffered changes, and also returns whether
    /// there were any.
    pub(crate) async fn read_range(
        self: &Arc<Self>,
        reader: &Prefetcher,
        bytes: Range<u64>,
    ) -> Result<(VersionView, Bytes, bool)> {
        let select_overlay = |_: &State, batch: &Batch| batch.changes.select_range(bytes.clone());
        loop {
            let (view, data, overlays) = self
                .fetch_with_changes(|| reader.read_range(bytes.clone()), select_overlay)
                .await?;
            if let Some(result) = apply_overlays(view, data, overlays).await? {
                return Ok(result);
            }
        }
    }

    /// Like [`Self::read_range`], but from the base and without a freshness round, for a writable mapping
    /// of `inode` under a lock with a valid exclusive lease. Each unlock drops its pages only to write them
    /// back, and the kernel would otherwise still serve the same bytes. Returns `None` in any other case.
    pub(super) async fn read_locked_pages(
        &self,
        inode: INodeNo,
        bytes: Range<u64>,
    ) -> Option<(VersionView, Bytes, bool)> {
        let (view, overlays) = self.inspect_state(|state| {
            let is_locked = state.exclusive_lease.as_ref()?.is_valid()
                && state.locks.needs_lease(LeaseMode::Exclusive)
                && state.pages.contains_key(&inode)
                && !state.has_stale_pages(inode)
                && state.list_descriptors(inode).any(|it| it.has_writable_mapping());
            let view = is_locked.then(|| state.file.get_newest_view())??;
            let overlays =
                state.queue.batches.iter().map(|it| it.changes.select_range(bytes.clone()));
            (view.get_status().content_id == state.base.content_id)
                .then(|| (view, overlays.collect()))
        })?;
        let data = Box::pin(view.read(bytes.start, bytes.end - bytes.start)).await.ok()?;
        apply_overlays(view, data, overlays).await.ok()?
    }

    /// Returns the size and attributes of the latest version of `file`, with the buffered changes.
    pub(crate) async fn fetch_attributes(self: &Arc<Self>, file: &File) -> Result<InodeAttributes> {
        let fetch_view = || async { Ok((file.fetch_latest_view().await?, ())) };
        let show_batch = |state: &State, batch: &Batch| {
            batch.commit_time.mark_shown();
            capture_attributes(state, batch)
        };
        let (view, (), changes) = self.fetch_with_changes(fetch_view, show_batch).await?;
        self.extend_pages(&view).await;
        let mut snapshot = view.get_status().into();
        changes.iter().for_each(|add_change| add_change(&mut snapshot));
        Ok(snapshot)
    }

    /// Returns the buffered size, and `attributes` with the buffered changes. It asks no server.
    pub(crate) fn build_attributes(&self, attributes: Attributes) -> InodeAttributes {
        self.inspect_state(|state| {
            let mut snapshot = InodeAttributes { attributes, ..(&state.base).into() };
            for batch in &state.queue.batches {
                capture_attributes(state, batch)(&mut snapshot);
            }
            snapshot
        })
    }

    /// Returns whether no other client is known to have changed the bytes since `status`.
    pub(crate) fn is_current(&self, status: &FileStatus) -> bool {
        self.inspect_state(|state| state.is_current(status.into()))
    }

    /// Returns the size of `view` with this mount's later changes, unless another client has replaced it.
    pub(crate) fn get_visible_size(&self, view: &VersionView) -> u64 {
        let status = view.get_status();
        self.inspect_state(|state| match state.is_current(status.into()) {
            true => state.get_size(),
            false => status.size,
        })
    }

    /// Records that `handle`, which can write, has read `bytes` from `view`.
    pub(crate) fn record_read(
        self: &Arc<Self>,
        handle: FileHandle,
        bytes: Range<u64>,
        view: VersionView,
    ) {
        self.send_event(Event::Read { handle, bytes, view, is_explicit: true });
        self.state.lock().set_rewrite_reader(handle, true);
    }
}
