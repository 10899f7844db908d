//! Queues one directory's changes, and commits each batch as one conditional edit or forwards it.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};
use truckee_client::{Edit, Error as ClientError, Expiry, Version};

use super::batch::{BatchPlan, ChangeKind, Output, QueuedChange, plan_batch};
use super::receipts::MAX_VERSION_RECEIPTS;
use super::{MAX_CACHED_PAGES, PageStore, Snapshot, get_page_offset};
use crate::backoff::Backoff;
use crate::tree::{Tree, TreeResult};
use crate::{Attributes, Error, Result};

/// A change touches a few pages, so a batch stays far below the limits of an edit.
const MAX_BATCH_CHANGES: usize = 128;
const MAX_QUEUED_CHANGES: usize = 65536;
/// With the client's default timeout, an outage is still reported within 10 s.
const PROGRESS_PROBE_TIMEOUT: Duration = Duration::from_millis(1500);
/// The keys of a submitted change set that count as one change of a batch.
const KEYS_PER_CHANGE: usize = 3;

#[derive(Default)]
pub(super) struct Queue {
    changes: VecDeque<QueuedChange>,
    has_driver: bool,
}

/// Returns how much of [`MAX_BATCH_CHANGES`] `change` takes.
fn get_weight(change: &QueuedChange) -> usize {
    match change.kind {
        ChangeKind::Submitted { key_count } => (key_count / KEYS_PER_CHANGE)
            .clamp(MAX_BATCH_CHANGES / MAX_VERSION_RECEIPTS, MAX_BATCH_CHANGES),
        _ => 1,
    }
}

fn send_errors(changes: impl IntoIterator<Item = QueuedChange>, error: &Error) {
    changes.into_iter().for_each(|change| _ = change.sender.send(Err(error.clone())));
}

impl PageStore {
    /// Applies `change` atomically to the latest version. It may run many times.
    pub(crate) async fn change_tree<T: Send + Sync + 'static>(
        self: &Arc<Self>,
        change: impl Fn(&mut Tree) -> TreeResult<T> + Send + Sync + 'static,
    ) -> Result<T> {
        self.relay.record_writer(None);
        self.queue_change(change, ChangeKind::Forwardable).await
    }

    /// Like [`Self::change_tree`], for the only changes that a directory accepts during its purge.
    pub(crate) async fn change_purge_progress<T: Send + Sync + 'static>(
        self: &Arc<Self>,
        change: impl Fn(&mut Tree) -> TreeResult<T> + Send + Sync + 'static,
    ) -> Result<T> {
        self.queue_change(change, ChangeKind::PurgeProgress).await
    }

    pub(super) async fn queue_change<T: Send + Sync + 'static>(
        self: &Arc<Self>,
        change: impl Fn(&mut Tree) -> TreeResult<T> + Send + Sync + 'static,
        kind: ChangeKind,
    ) -> Result<T> {
        let function = Box::new(move |tree: &mut Tree| Ok(Box::new(change(tree)?) as Output));
        let (sender, receiver) = oneshot::channel();
        {
            let mut queue = self.queue.lock();
            if queue.changes.len() >= MAX_QUEUED_CHANGES {
                return Err(ClientError::Overloaded.into());
            }
            queue.changes.push_back(QueuedChange {
                function,
                sender,
                kind,
                arrival_time: Instant::now(),
            });
            self.start_driver(&mut queue);
        }
        // The sender is dropped only when the runtime shuts down.
        let Ok(result) = receiver.await else { return std::future::pending().await };
        Ok(*result?.downcast().expect("the output has the type that `change` returns"))
    }

    /// Returns `changes` to the front of the queue.
    pub(super) fn requeue_changes(self: &Arc<Self>, changes: Vec<QueuedChange>) {
        let mut queue = self.queue.lock();
        changes.into_iter().rev().for_each(|change| queue.changes.push_front(change));
        self.start_driver(&mut queue);
    }

    fn start_driver(self: &Arc<Self>, queue: &mut Queue) {
        if !std::mem::replace(&mut queue.has_driver, true) {
            self.file.spawn_task(self.clone().drive_queue());
        }
    }

    async fn drive_queue(self: Arc<Self>) {
        loop {
            let mut batch = Vec::new();
            if let Err(error) = self.commit_batch(&mut batch).await {
                send_errors(batch, &error);
                // Changes that waited behind an outage do not each wait for another timeout.
                let error = error.into_definite();
                if error.is_unavailable() {
                    send_errors(self.queue.lock().changes.drain(..), &error);
                }
            }
            let mut queue = self.queue.lock();
            if queue.changes.is_empty() {
                queue.has_driver = false;
                return;
            }
        }
    }

    /// Moves queued changes into `batch`, up to a total weight of `max_weight`.
    fn fill_batch(&self, batch: &mut Vec<QueuedChange>, max_weight: usize) {
        let (changes, mut weight) =
            (&mut self.queue.lock().changes, batch.iter().map(get_weight).sum::<usize>());
        batch.extend(std::iter::from_fn(|| {
            weight += get_weight(changes.front()?);
            changes.pop_front_if(|_| weight <= max_weight)
        }));
    }

    /// Moves queued changes into `batch`, and commits or forwards them, retrying conflicts. After an
    /// error, those that remain in `batch` have no result yet and are not applied.
    async fn commit_batch(self: &Arc<Self>, batch: &mut Vec<QueuedChange>) -> Result<()> {
        let (mut backoff, mut max_weight) = (Backoff::new(&self.entropy), MAX_BATCH_CHANGES);
        let mut has_lost = false;
        // The conditional edit or the committer validates the cached version, so the first attempt reads nothing.
        let mut cached = self.snapshot.lock().clone().filter(|snapshot| {
            snapshot.get_version() == self.get_newest_version() && !self.relay.is_outdated(snapshot)
        });
        loop {
            self.fill_batch(batch, max_weight);
            if batch.is_empty() {
                return Ok(());
            }
            if self.clock.extrapolate_time().is_none()
                && batch.iter().any(|change| change.kind.is_submitted())
            {
                Box::pin(self.refresh_clock()).await?;
            }
            let (snapshot, is_fresh) = match cached.take() {
                Some(snapshot) => (snapshot, false),
                None => (self.fetch_latest_snapshot(&self.file).await?, true),
            };
            let plan_changes = |tree: Tree| {
                let may_forward = self.relay.has_other_committer()
                    && batch.iter().all(|change| change.kind == ChangeKind::Forwardable);
                plan_batch(if may_forward { tree.with_access_log() } else { tree }, batch)
            };
            let mut plan = match snapshot.run_operation(plan_changes).await {
                Ok(plan) if plan.changed_pages.is_empty() && !is_fresh => continue,
                Ok(plan) => plan,
                Err(error) if self.is_superseded(&error, snapshot.get_version()) => {
                    self.wait_for_turn(&mut backoff).await?;
                    continue;
                }
                Err(error) => return Err(error),
            };
            let result = match plan.change_set.take() {
                _ if plan.changed_pages.is_empty() => Ok(true),
                None => self.commit_plan(&snapshot, &plan, is_fresh).await,
                Some(change_set) => {
                    match self.seal_request(snapshot.get_version(), change_set, plan.expiry_time) {
                        Some(request) => {
                            self.file.spawn_task(self.clone().forward_batch(
                                std::mem::take(batch),
                                plan,
                                request,
                            ));
                            return Ok(());
                        }
                        None if batch.len() == 1 => {
                            self.commit_plan(&snapshot, &plan, is_fresh).await
                        }
                        None => {
                            (max_weight, cached) = (batch.len() / 2, Some(snapshot));
                            self.requeue_changes(batch.split_off(max_weight));
                            continue;
                        }
                    }
                }
            };
            if !matches!(result, Ok(false)) {
                let result = result.map(drop);
                plan.send_results(std::mem::take(batch), &result);
                return result;
            }
            // A stale cache is no sign of contention.
            if is_fresh {
                let submitted = batch.extract_if(.., |change| change.kind.is_submitted());
                send_errors(submitted, &Error::Contended { attempt_count: 1 });
                // The first conflict makes the next attempt forward the batch, unless its reads outlast
                // the committer's term.
                let has_known_rival = self.relay.record_conflict();
                if (std::mem::replace(&mut has_lost, true) || has_known_rival) && !batch.is_empty()
                {
                    self.wait_for_turn(&mut backoff).await?;
                }
            }
        }
    }

    async fn refresh_clock(&self) -> Result<()> {
        self.clock.record_reading(self.file.read_server_clocks().await?);
        Ok(())
    }

    async fn wait_for_turn(&self, backoff: &mut Backoff) -> Result<()> {
        backoff.wait_for_retry().await?;
        self.reserve_turn_if_starving(backoff).await
    }

    pub(super) async fn reserve_turn_if_starving(&self, backoff: &Backoff) -> Result<()> {
        // Any other error concerns only the turn, or repeats in the commit.
        if backoff.is_starving()
            && let Err(error @ ClientError::Unavailable(_)) =
                self.file.reserve_turn_for(backoff.get_attempt_duration()).await
        {
            return Err(error.into());
        }
        Ok(())
    }

    /// Returns whether another client has committed after `version`. If so, a write has timed out
    /// behind its rivals, and not for lack of servers.
    async fn has_advanced(&self, version: Version) -> bool {
        let result = timeout(PROGRESS_PROBE_TIMEOUT, self.file.get_status()).await;
        matches!(result, Ok(Ok(status)) if status.version > version)
    }

    /// Returns whether `plan` became the successor of `snapshot`. Unless `is_fresh`, that version may
    /// have been superseded long ago.
    async fn commit_plan(
        &self,
        snapshot: &Snapshot,
        plan: &BatchPlan,
        is_fresh: bool,
    ) -> Result<bool> {
        // Space is freed by changing directories, so that must work on a full grid.
        let mut edit = Edit::new().require_direct_successor(snapshot.get_version()).use_reserve();
        for (index, page) in &plan.changed_pages {
            edit = edit.write(get_page_offset(*index), page.encode());
        }
        edit = edit.set_size(get_page_offset(plan.page_count));
        let expiry = plan.expiry_time.map(|time| Expiry::new(move || time));
        edit = edit.set_expiry(expiry.map(|it| it.with_leases_of(&plan.lease_expiries)));
        if plan.has_changed_names {
            edit = Attributes::update_in_edit(edit, Attributes::touch_times);
        }
        let is_applied = match self.file.commit(edit).await {
            Ok(_) => true,
            Err(ClientError::Conflict { .. } | ClientError::Contended { .. }) => false,
            Err(ClientError::Rejected { reason: Edit::EMPTY_VERSION_REASON }) => false,
            // The next plan rejects the expired changes, even if this machine's clock had stopped.
            Err(ClientError::Rejected { reason: Expiry::REASON }) => {
                Box::pin(self.refresh_clock()).await?;
                false
            }
            Err(ClientError::Indeterminate { pending, cause }) => {
                let (full_count, result) =
                    (cause.count_full_disks(), self.file.resolve_write(pending).await);
                let is_applied =
                    result.map_err(|_| ClientError::Indeterminate { pending, cause })?;
                // Those servers have no reserve left, so they would refuse a retry too.
                if !is_applied && full_count > self.file.get_encoding().tolerated_liars() {
                    return Err(ClientError::DiskFull { full_count }.into());
                }
                is_applied
            }
            Err(error @ ClientError::Unavailable(_)) => {
                let version =
                    if is_fresh { snapshot.get_version() } else { self.get_newest_version() };
                return self.has_advanced(version).await.then_some(false).ok_or(error.into());
            }
            Err(error) => return Err(error.into()),
        };
        if is_applied {
            self.relay.record_commit(&self.file);
            let mut pages = snapshot.pages.lock().clone();
            if pages.len() > MAX_CACHED_PAGES {
                pages.split_off(&1);
            }
            pages.extend(plan.changed_pages.clone());
            self.cache_own_version(snapshot.get_version().get_next(), pages);
        }
        Ok(is_applied)
    }
}
