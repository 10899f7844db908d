//! Runs tree operations against a directory's file: loads pages, caches them, batches changes and
//! commits each batch as one conditional edit.

use std::any::Any;
use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::stream::{self, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::timeout;
use truckee_client::{Edit, Error as ClientError, File, Version, VersionView};
use truckee_format::Entropy;

use crate::backoff::Backoff;
use crate::page::{DirectoryState, PAGE_BYTES, Page, PageIndex};
use crate::tree::{Interruption, Pages, Tree, TreeResult};
use crate::{Attributes, Error, FileKind, Result};

/// The cached pages of one directory, above which the next operation starts from an empty cache.
const MAX_CACHED_PAGES: usize = 1024;
const MAX_CONCURRENT_READS: usize = 64;
/// A change touches a few pages, so a batch stays far below the limits of an edit.
const MAX_BATCH_CHANGES: usize = 128;
const MAX_QUEUED_CHANGES: usize = 65536;
/// With the client's default timeout, an outage is still reported within 10 s.
const PROGRESS_PROBE_TIMEOUT: Duration = Duration::from_millis(1500);
/// The failure of an operation that meets an intent and does not resolve it.
const BLOCKED: Error = Error::Contended { attempt_count: 1 };

/// The pages that have been loaded from one version.
pub(crate) struct Snapshot {
    view: VersionView,
    pages: Mutex<Pages>,
}

impl Snapshot {
    pub(crate) fn get_version(&self) -> Version {
        self.view.get_status().version
    }

    fn is_reusable(&self, version: Version) -> bool {
        self.get_version() == version && self.pages.lock().len() <= MAX_CACHED_PAGES
    }

    /// Runs `operation` on the pages that are loaded.
    fn try_operation<T>(&self, operation: impl Fn(Tree) -> TreeResult<T>) -> TreeResult<T> {
        let page_count = (self.view.get_status().size / PAGE_BYTES as u64) as PageIndex;
        operation(Tree::new(&self.pages.lock(), page_count, self.get_version()))
    }

    /// Runs `operation` until it has all the pages that it needs.
    pub(crate) async fn run_operation<T>(
        &self,
        operation: impl Fn(Tree) -> TreeResult<T>,
    ) -> Result<T> {
        loop {
            let missing_pages = match self.try_operation(&operation) {
                Ok(output) => return Ok(output),
                Err(Interruption::Failed(error)) => return Err(error),
                Err(Interruption::Blocked(_)) => return Err(BLOCKED),
                Err(Interruption::MissingPages(indexes)) => indexes,
            };
            let load_page = |index| async move {
                let bytes = self.view.read(get_page_offset(index), PAGE_BYTES as u64).await?;
                Ok::<_, Error>((index, Arc::new(Page::decode(bytes)?)))
            };
            let loads = stream::iter(missing_pages).map(load_page).buffered(MAX_CONCURRENT_READS);
            let pages: Vec<_> = loads.try_collect().await?;
            self.pages.lock().extend(pages);
        }
    }
}

type Output = Box<dyn Any + Send + Sync>;
type ChangeFunction = dyn Fn(&mut Tree) -> TreeResult<Output> + Send + Sync;

struct QueuedChange {
    function: Box<ChangeFunction>,
    sender: oneshot::Sender<Result<Output>>,
    /// Whether the change also applies to a directory that is being purged.
    is_purge_progress: bool,
}

#[derive(Default)]
struct Queue {
    changes: VecDeque<QueuedChange>,
    has_driver: bool,
}

/// What a batch of changes does to one version.
struct BatchPlan {
    outputs: Vec<Result<Output>>,
    /// For each change, whether it has modified a page.
    has_effects: Vec<bool>,
    changed_pages: Pages,
    page_count: PageIndex,
    has_changed_names: bool,
}

impl BatchPlan {
    /// Returns each change's result after the commit has failed with `error`. The pending write of
    /// an indeterminate commit says nothing about a change that is not part of it.
    fn split_failure(&self, error: &Error) -> Vec<Result<Output>> {
        let select_error = |has_effect: &bool| match has_effect {
            true => Err(error.clone()),
            false => Err(error.clone().into_definite()),
        };
        self.has_effects.iter().map(select_error).collect()
    }
}

/// Returns whether a clone of `base` has modified a page, which copies it.
fn has_modified_pages(base: &Tree, clone: &Tree) -> bool {
    let is_shared =
        |(index, page)| base.changed_pages.get(index).is_some_and(|old| Arc::ptr_eq(old, page));
    !clone.changed_pages.iter().all(is_shared)
}

fn get_page_offset(index: PageIndex) -> u64 {
    u64::from(index) * PAGE_BYTES as u64
}

/// Applies each change atomically: one that fails leaves no trace.
fn plan_batch(mut tree: Tree, changes: &[QueuedChange]) -> TreeResult<BatchPlan> {
    let (mut outputs, mut missing_pages) = (Vec::new(), BTreeSet::new());
    let mut has_effects = vec![false; changes.len()];
    for (change, has_effect) in changes.iter().zip(&mut has_effects) {
        let is_frozen =
            tree.get_header_state()? == DirectoryState::Purging && !change.is_purge_progress;
        let mut attempt = tree.clone();
        match (change.function)(&mut attempt) {
            Ok(_) if is_frozen && has_modified_pages(&tree, &attempt) => {
                outputs.push(Err(Error::Removed));
            }
            Ok(output) => {
                *has_effect = has_modified_pages(&tree, &attempt);
                tree = attempt;
                outputs.push(Ok(output));
            }
            Err(Interruption::Failed(error)) => outputs.push(Err(error)),
            Err(Interruption::Blocked(_)) => outputs.push(Err(BLOCKED)),
            Err(Interruption::MissingPages(indexes)) => missing_pages.extend(indexes),
        }
    }
    if !missing_pages.is_empty() {
        return Err(Interruption::MissingPages(missing_pages));
    }
    tree.upgrade_format()?;
    let Tree { changed_pages, page_count, has_changed_names, .. } = tree;
    Ok(BatchPlan { outputs, has_effects, changed_pages, page_count, has_changed_names })
}

/// One directory's file, with its page cache and its queue of changes.
pub(crate) struct PageStore {
    pub(crate) file: File,
    entropy: Entropy,
    snapshot: Mutex<Option<Arc<Snapshot>>>,
    /// Whether the last read found a newer version than the cached one.
    was_cache_stale: AtomicBool,
    queue: Mutex<Queue>,
}

impl PageStore {
    pub(crate) fn new(file: File, entropy: Entropy) -> Arc<Self> {
        let (snapshot, was_cache_stale, queue) = Default::default();
        Arc::new(Self { file: file.to_uncached(), entropy, snapshot, was_cache_stale, queue })
    }

    fn get_cached_version(&self) -> Option<Version> {
        self.snapshot.lock().as_ref().map(|snapshot| snapshot.get_version())
    }

    /// Caches `pages` of the version of `view`, and returns the snapshot of that version.
    fn cache_snapshot(&self, view: VersionView, pages: Pages) -> Arc<Snapshot> {
        let (version, mut cached) = (view.get_status().version, self.snapshot.lock());
        if let Some(cached) = cached.as_ref().filter(|cached| cached.is_reusable(version)) {
            return cached.clone();
        }
        let snapshot = Arc::new(Snapshot { view, pages: Mutex::new(pages) });
        if cached.as_ref().is_none_or(|cached| cached.get_version() <= version) {
            *cached = Some(snapshot.clone());
        }
        snapshot
    }

    /// Caches `pages` as those of `version`, which this store has just committed.
    pub(crate) fn cache_own_version(&self, version: Version, pages: Pages) {
        match self.file.get_newest_view() {
            Some(view) if view.get_status().version == version => {
                self.cache_snapshot(view, pages);
            }
            _ => *self.snapshot.lock() = None,
        }
    }

    /// Like [`Self::fetch_latest_snapshot`], but moves no page while the cache stays current.
    pub(crate) async fn validate_snapshot(&self, uses_cache_lease: bool) -> Result<Arc<Snapshot>> {
        let file = if uses_cache_lease { &self.file.to_cached() } else { &self.file };
        let is_probably_current =
            !self.was_cache_stale.load(Ordering::Relaxed) || self.file.get_cached_view().is_some();
        if self.get_cached_version().is_some() && is_probably_current {
            let version = file.get_status().await?.version;
            let cached = self.snapshot.lock().clone();
            if let Some(snapshot) = cached.filter(|cached| cached.is_reusable(version)) {
                return Ok(snapshot);
            }
        }
        Box::pin(self.fetch_latest_snapshot(file)).await
    }

    async fn fetch_latest_snapshot(&self, file: &File) -> Result<Arc<Snapshot>> {
        let (view, bytes) = file.read_with_view(0, PAGE_BYTES as u64).await?;
        let is_stale =
            self.get_cached_version().is_some_and(|cached| cached < view.get_status().version);
        self.was_cache_stale.store(is_stale, Ordering::Relaxed);
        if Attributes::from_metadata(&view.get_status().metadata).kind != FileKind::Directory {
            return Err(Error::NotDirectory);
        }
        Ok(self.cache_snapshot(view, Pages::from([(0, Arc::new(Page::decode(bytes)?))])))
    }

    /// Returns whether `error` may only mean that servers no longer retain the version that was read.
    pub(crate) fn is_superseded(&self, error: &Error, version: Version) -> bool {
        matches!(error, Error::Client(ClientError::Unavailable(_)))
            && self.file.get_newest_view().is_some_and(|view| view.get_status().version > version)
    }

    /// Runs `operation` on the cached version, if its pages suffice. That version may be stale.
    pub(crate) fn read_cached_tree<T>(
        &self,
        operation: impl Fn(&Tree) -> TreeResult<T>,
    ) -> Option<(Version, T)> {
        let snapshot = self.snapshot.lock().clone()?;
        Some((snapshot.get_version(), snapshot.try_operation(|tree| operation(&tree)).ok()?))
    }

    /// Returns whether the cached entries are final, because the directory is being purged.
    pub(crate) fn is_purging(&self) -> bool {
        let state = self.read_cached_tree(|tree| tree.get_header_state());
        matches!(state, Some((_, DirectoryState::Purging)))
    }

    /// Applies `change` atomically to the latest version. It may run many times.
    pub(crate) async fn change_tree<T: Send + Sync + 'static>(
        self: &Arc<Self>,
        change: impl Fn(&mut Tree) -> TreeResult<T> + Send + Sync + 'static,
    ) -> Result<T> {
        self.queue_change(change, false).await
    }

    /// Like [`Self::change_tree`], for the only change that a directory accepts during its purge.
    pub(crate) async fn change_purge_progress(
        self: &Arc<Self>,
        change: impl Fn(&mut Tree) -> TreeResult<()> + Send + Sync + 'static,
    ) -> Result<()> {
        self.queue_change(change, true).await
    }

    async fn queue_change<T: Send + Sync + 'static>(
        self: &Arc<Self>,
        change: impl Fn(&mut Tree) -> TreeResult<T> + Send + Sync + 'static,
        is_purge_progress: bool,
    ) -> Result<T> {
        let function = Box::new(move |tree: &mut Tree| Ok(Box::new(change(tree)?) as Output));
        let (sender, receiver) = oneshot::channel();
        {
            let mut queue = self.queue.lock();
            if queue.changes.len() >= MAX_QUEUED_CHANGES {
                return Err(ClientError::Overloaded.into());
            }
            queue.changes.push_back(QueuedChange { function, sender, is_purge_progress });
            if !std::mem::replace(&mut queue.has_driver, true) {
                self.file.spawn_task(self.clone().drive_queue());
            }
        }
        // The sender is dropped only when the runtime shuts down.
        let Ok(result) = receiver.await else { return std::future::pending().await };
        Ok(*result?.downcast().expect("the output has the type that `change` returns"))
    }

    async fn drive_queue(self: Arc<Self>) {
        loop {
            let mut batch = Vec::new();
            let (outputs, failure) = match self.commit_batch(&mut batch).await {
                Ok((plan, Ok(()))) => (plan.outputs, None),
                Ok((plan, Err(error))) => (plan.split_failure(&error), Some(error)),
                Err(error) => (batch.iter().map(|_| Err(error.clone())).collect(), Some(error)),
            };
            for (change, output) in batch.into_iter().zip(outputs) {
                let _ = change.sender.send(output);
            }
            // Changes that waited behind an outage do not each wait for another timeout.
            if let Some(error) = failure.map(Error::into_definite).filter(Error::is_unavailable) {
                for change in self.queue.lock().changes.drain(..) {
                    let _ = change.sender.send(Err(error.clone()));
                }
            }
            let mut queue = self.queue.lock();
            if queue.changes.is_empty() {
                queue.has_driver = false;
                return;
            }
        }
    }

    /// Moves queued changes into `batch` and commits them, retrying conflicts. Returns the last plan
    /// and the result of its commit.
    async fn commit_batch(&self, batch: &mut Vec<QueuedChange>) -> Result<(BatchPlan, Result<()>)> {
        let mut backoff = Backoff::new(&self.entropy);
        // The conditional edit validates the cached version, so the first attempt reads nothing.
        let mut cached = self.snapshot.lock().clone().filter(|snapshot| {
            let newest_version = self.file.get_newest_view().map(|view| view.get_status().version);
            newest_version == Some(snapshot.get_version())
        });
        loop {
            {
                let changes = &mut self.queue.lock().changes;
                batch.extend(changes.drain(..changes.len().min(MAX_BATCH_CHANGES - batch.len())));
            }
            let (snapshot, is_fresh) = match cached.take() {
                Some(snapshot) => (snapshot, false),
                None => (self.fetch_latest_snapshot(&self.file).await?, true),
            };
            match snapshot.run_operation(|tree| plan_batch(tree, batch)).await {
                Ok(plan) if plan.changed_pages.is_empty() && is_fresh => return Ok((plan, Ok(()))),
                Ok(plan) if plan.changed_pages.is_empty() => continue,
                Ok(plan) => match self.commit_plan(&snapshot, &plan, is_fresh).await {
                    Ok(false) => {}
                    result => return Ok((plan, result.map(drop))),
                },
                Err(error) if self.is_superseded(&error, snapshot.get_version()) => {}
                Err(error) => return Err(error),
            }
            // A stale cache is no sign of contention.
            if is_fresh {
                backoff.wait_for_retry().await?;
                // Any other error concerns only the turn, or repeats in the commit.
                if backoff.is_starving()
                    && let Err(error @ ClientError::Unavailable(_)) =
                        self.file.reserve_turn_for(backoff.get_attempt_duration()).await
                {
                    return Err(error.into());
                }
            }
        }
    }

    /// Returns whether another client has committed after `version`. If so, a write has timed out
    /// behind its rivals, and not for lack of servers.
    async fn has_advanced(&self, version: Version) -> bool {
        let result = timeout(PROGRESS_PROBE_TIMEOUT, self.file.get_status()).await;
        matches!(result, Ok(Ok(status)) if status.version > version)
    }

    fn get_newest_version(&self) -> Version {
        self.file.get_newest_view().map_or(Version(0), |view| view.get_status().version)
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
        let mut edit = Edit::new().if_version(snapshot.get_version()).use_reserve();
        for (index, page) in &plan.changed_pages {
            edit = edit.write(get_page_offset(*index), page.encode());
        }
        edit = edit.set_size(get_page_offset(plan.page_count));
        if plan.has_changed_names {
            edit = Attributes::update_in_edit(edit, Attributes::touch_times);
        }
        let is_applied = match self.file.commit(edit).await {
            Ok(_) => true,
            Err(ClientError::Conflict { .. } | ClientError::Contended { .. }) => false,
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
