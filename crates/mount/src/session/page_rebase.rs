//! Moves the buffered stores of closed mappings onto another client's edit of other pages.
//!
//! Their write-back has met that client's lease, and no call remains that could report their refusal.

use std::mem::{replace, take};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use tokio::time::sleep;
use truckee_client::{Result, VersionView};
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
        if !matches!(change, Change::Pages { .. }) || self.exclusive_lease.is_some() {
            self.page_base.take_if(|_| !matches!(change, Change::Attributes(_)));
        } else if self.queue.is_empty() {
            let is_base = |it: &VersionView| it.get_status().content_id == self.base.content_id;
            self.page_base = self.file.get_newest_view().filter(is_base).map(|it| it.request_pin());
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
    fn rebase_pages(&mut self, compared: &[Arc<ChangeSet>], latest: &VersionView) -> bool {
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
        (self.queue.batches, self.page_base) = (batches, Some(latest.request_pin()));
        // A later page read from the old version would lack the stores.
        for inode in self.list_mapped_inodes() {
            self.drop_pages_in_background(inode);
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
            let latest = self.get_file().fetch_latest_view().await?;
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
            if self.update_pages(|state| state.rebase_pages(&changes, &latest)) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
