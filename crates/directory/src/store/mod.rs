//! Runs tree operations against a directory's file. This file loads and caches its pages.
//!
//! `commit` queues changes, and `batch` plans them. While other clients write too, `forwarding` sends
//! each batch to one of them as a `change_set`, which `receipts` decides once. `relay` tracks who that is.

mod batch;
mod change_set;
mod commit;
mod forwarding;
mod receipts;
mod relay;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use futures::stream::{self, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use tokio::time::Instant;
use truckee_client::relay::NoticeSubscription;
use truckee_client::{Client, Error as ClientError, File, GridClock, Version, VersionView};
use truckee_format::{Entropy, ReadKey};

use self::commit::Queue;
use self::forwarding::subscribe_store;
use self::relay::RelayState;
use crate::entry::Sealer;
use crate::page::{DirectoryState, PAGE_BYTES, Page, PageIndex};
use crate::tree::{Interruption, Pages, Tree, TreeResult};
use crate::{Attributes, Error, FileKind, Result};

/// The cached pages of one directory, above which the next operation starts from an empty cache.
const MAX_CACHED_PAGES: usize = 1024;
const MAX_CONCURRENT_READS: usize = 64;
/// The failure of an operation that meets an intent and does not resolve it.
const BLOCKED: Error = Error::Contended { attempt_count: 1 };

/// The pages that have been loaded from one version.
pub(crate) struct Snapshot {
    view: VersionView,
    pages: Mutex<Pages>,
    creation_time: Instant,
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

fn get_page_offset(index: PageIndex) -> u64 {
    u64::from(index) * PAGE_BYTES as u64
}

/// One directory's file, with its page cache and its queue of changes.
pub(crate) struct PageStore {
    pub(crate) file: File,
    entropy: Entropy,
    clock: Arc<GridClock>,
    snapshot: Mutex<Option<Arc<Snapshot>>>,
    /// Whether the last read found a newer version than the cached one.
    was_cache_stale: AtomicBool,
    queue: Mutex<Queue>,
    relay: Arc<RelayState>,
    /// A read-only store has neither of these.
    relay_sealer: Option<Sealer>,
    _subscription: Option<NoticeSubscription>,
}

impl PageStore {
    pub(crate) fn new(file: File, client: &Client, clock: Arc<GridClock>) -> Arc<Self> {
        let (snapshot, was_cache_stale, queue, relay) = Default::default();
        let (write_key, entropy) = (file.get_capability().get_write_key(), client.get_entropy());
        let relay_key =
            write_key.map(|key| ReadKey::from_secret(key.derive_key("truckee/2/directory-relay")));
        Arc::new_cyclic(|store| Self {
            file: file.to_uncached(),
            entropy: entropy.clone(),
            clock,
            snapshot,
            was_cache_stale,
            queue,
            relay: Arc::clone(&relay),
            relay_sealer: relay_key.map(|key| Sealer::from_key(key, entropy.clone())),
            _subscription: write_key
                .map(|key| subscribe_store(client, key.get_file_id(), store.clone(), relay)),
        })
    }

    fn get_newest_version(&self) -> Version {
        self.file.get_newest_view().map_or(Version(0), |view| view.get_status().version)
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
        let snapshot =
            Arc::new(Snapshot { view, pages: Mutex::new(pages), creation_time: Instant::now() });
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
}
