//! Moves the buffered stores of closed mappings onto another client's edit of other pages.
//!
//! Their write-back has met that client's lease, and no call remains that could report their refusal.

use std::mem::{replace, take};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use tokio::time::sleep;
use truckee_client::{PinnedReader, Result, VersionView};
use truckee_directory::Attributes;

use super::Session;
use super::descriptor::Descriptor;
use super::event::Change;
use super::job::Job;
use super::state::State;
use crate::write::changes::ChangeSet;
use crate::write::retention::ParentRetention;

/// How often the pages are compared while further write-backs or commits overtake the comparison.
const MAX_COMPARISON_COUNT: usize = 16;
const COMMIT_POLL_INTERVAL: Duration = Duration::from_millis(2);

pub(crate) fn get_rewrite_time(view: &VersionView) -> Option<SystemTime> {
    Attributes::from_metadata(&view.get_status().metadata).rewrite_time
}

impl State {
    /// Precedes the buffering of `change`. Pins the base for as long as the queue has only pages without a lease.
    pub(super) fn update_page_base(&mut self, change: &Change) {
        match change {
            Change::Pages { view, .. } if self.exclusive_lease.is_none() => {
                if self.queue.is_empty() {
                    self.page_base = self.pin_base(view.as_deref().cloned());
                }
            }
            Change::Attributes(_) => {}
            _ => self.page_base = None,
        }
    }

    /// Pins the base through `view` or the newest view, if either has its contents.
    fn pin_base(&self, view: Option<VersionView>) -> Option<PinnedReader> {
        let mut views = view.into_iter().chain(self.file.get_newest_view());
        Some(views.find(|it| it.get_status().content_id == self.base.content_id)?.request_pin())
    }

    /// Moves that pin past this mount's commit of some of the pages, and ends it with the last.
    pub(super) fn advance_page_base(&mut self) {
        let is_replaced = |pin: &PinnedReader| pin.get_status().content_id != self.base.content_id;
        if self.queue.is_empty() {
            self.page_base = None;
        } else if self.page_base.as_ref().is_some_and(is_replaced) {
            self.page_base = self.pin_base(None);
        }
    }

    /// Returns the pinned base, if all buffered changes are the pages of closed mappings.
    pub(super) fn find_page_base(&self) -> Option<VersionView> {
        let pin = self.page_base.as_ref()?;
        let mut writers = self.descriptors.values().filter(|it| it.has_writable_mapping());
        (pin.get_status().content_id == self.base.content_id
            && self.commits.pending.is_none()
            && writers.all(Descriptor::is_closed_mapping))
        .then(|| pin.to_view())
    }

    /// Starts the job for which an [`Event::Observe`](super::event::Event) waits, because that would drop such pages.
    pub(super) fn start_page_rebase(&mut self) {
        if self.find_page_base().is_some() && !replace(&mut self.is_rebasing_pages, true) {
            self.jobs.push(Job::RebasePages);
        }
    }

    pub(super) fn finish_page_rebase(&mut self, result: Result<bool>) {
        self.is_rebasing_pages = false;
        match result {
            Ok(is_rebased) => _ = self.page_base.take_if(|_| !is_rebased),
            Err(error) => self.fail_deferred_events(&error),
        }
    }

    /// Moves the base to `latest`, which has not changed the ranges of `compared`. Returns `false` if the queue
    /// no longer has those changes, or a commit of them is running.
    fn rebase_pages(&mut self, compared: &[Arc<ChangeSet>], latest: PinnedReader) -> bool {
        let changes = self.queue.batches.iter().map(|batch| Arc::as_ptr(&batch.changes));
        if self.commits.is_running
            || self.find_page_base().is_none()
            || !changes.eq(compared.iter().map(Arc::as_ptr))
        {
            return false;
        }
        let mut batches = take(&mut self.queue.batches);
        self.observe_status(latest.get_status());
        for batch in &mut batches {
            batch.edit_changes().rebase_writes(self.base.size);
            batch.retention = ParentRetention::Always;
        }
        (self.queue.batches, self.page_base) = (batches, Some(latest));
        // A later page read from the old version would lack the stores.
        for inode in self.list_mapped_inodes() {
            self.drop_pages_in_background(inode);
            // The latest contents have the buffered pages, which are no other client's change.
            for chunk in compared.iter().flat_map(|changes| changes.list_chunks()) {
                if let Ok(Some(data)) = chunk.load_data() {
                    self.finish_merge(inode, chunk.range.start, data);
                }
            }
        }
        true
    }
}

impl Session {
    /// Moves such stores to the latest version. Returns `false` if that has rewritten the file or changed their pages.
    pub(super) async fn rebase_pages(self: &Arc<Self>) -> Result<bool> {
        for _ in 0..MAX_COMPARISON_COUNT {
            let (base, changes) = self.inspect_state(|state| {
                let changes = state.queue.batches.iter().map(|batch| batch.changes.clone());
                (state.find_page_base(), Vec::from_iter(changes))
            });
            let Some(base) = base else { return Ok(true) };
            // Servers may free an unpinned version during the comparison.
            let pin = self.get_file().pin_latest().await?;
            let latest = pin.to_view();
            if get_rewrite_time(&base) != get_rewrite_time(&latest) {
                return Ok(false);
            }
            let ranges = changes.iter().flat_map(|it| it.list_chunks().map(|chunk| chunk.range));
            for bytes in Vec::from_iter(ranges) {
                // The servers may have lost the pin for good.
                if !base.has_same_range(&latest, bytes).await.unwrap_or(false) {
                    return Ok(false);
                }
            }
            while self.inspect_state(|state| state.commits.is_running) {
                sleep(COMMIT_POLL_INTERVAL).await;
            }
            if self.update_pages(|state| state.rebase_pages(&changes, pin)) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
