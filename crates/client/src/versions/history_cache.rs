//! Keeps a file's last retained list and its servers' time, so that retaining takes no round trip.

use std::sync::{Arc, Weak};
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use tokio::time::Instant;
use truckee_format::{Hash, RetainedList, SignedRoot, Version};
use truckee_quorum::RemoteFile;

use crate::server_time::fetch_median_time;
use crate::{GridClock, Result};

pub(crate) struct HistoryCache {
    remote: RemoteFile,
    timeout: Duration,
    /// The newest known list, with the version and the list digest of its root.
    list: Mutex<(Version, Hash, Arc<RetainedList>)>,
    /// The root of the retained version that was opened last, while it has a reader.
    open_root: Mutex<Weak<SignedRoot>>,
    pub(crate) clock: GridClock,
    /// It is held while the servers' clocks are read.
    clock_refresh: tokio::sync::Mutex<()>,
}

pub(crate) fn convert_to_ms(duration: Duration) -> u64 {
    duration.as_millis().try_into().unwrap_or(u64::MAX)
}

impl HistoryCache {
    pub(crate) fn new(remote: RemoteFile, timeout: Duration) -> Arc<Self> {
        let clock = GridClock::new(remote.get_pool().clone(), Arc::new(SystemTime::now));
        let list = Mutex::new((Version(0), Hash::HOLE, Arc::default()));
        let (open_root, clock_refresh) = Default::default();
        Arc::new(Self { remote, timeout, list, open_root, clock, clock_refresh })
    }

    /// Returns a copy of `root`. This client's saves do not evict its version while the copy exists.
    pub(crate) fn record_open_version(&self, root: &SignedRoot) -> Arc<SignedRoot> {
        let root = Arc::new(root.clone());
        *self.open_root.lock() = Arc::downgrade(&root);
        root
    }

    pub(crate) fn get_open_version(&self) -> Option<Version> {
        self.open_root.lock().upgrade().map(|root| root.version)
    }

    /// Stores `list` if it is that of `root`.
    pub(crate) fn remember_list(&self, root: &SignedRoot, list: &Arc<RetainedList>) {
        let mut cached = self.list.lock();
        if root.version > cached.0 && list.compute_digest() == root.retained_digest {
            *cached = (root.version, root.retained_digest, list.clone());
        }
    }

    /// Returns the newest known list.
    pub(crate) fn get_newest_list(&self) -> Arc<RetainedList> {
        self.list.lock().2.clone()
    }

    /// Returns the list of `root`.
    pub(crate) async fn fetch_list(&self, root: &Arc<SignedRoot>) -> Result<Arc<RetainedList>> {
        let (_, digest, list) = self.list.lock().clone();
        if digest == root.retained_digest {
            return Ok(list);
        }
        let list = Box::pin(self.remote.fetch_retained_list(root, self.timeout)).await?;
        self.remember_list(root, &list);
        Ok(list)
    }

    /// Returns the servers' time in milliseconds since 1970.
    pub(crate) async fn fetch_time_ms(&self) -> Result<u64> {
        let time = match self.clock.extrapolate_time() {
            Some(time) => time,
            None => Box::pin(self.refresh_clock()).await?,
        };
        Ok(convert_to_ms(time))
    }

    /// Like [`Self::fetch_time_ms`], but always asks the servers.
    pub(crate) async fn fetch_fresh_time_ms(&self) -> Result<u64> {
        self.read_clocks(Instant::now() + self.timeout).await.map(convert_to_ms)
    }

    async fn read_clocks(&self, deadline: Instant) -> Result<Duration> {
        fetch_median_time(&self.remote, deadline)
            .await
            .inspect(|time| self.clock.record_time(*time))
    }

    /// Starts to read the servers' clocks if a later edit could otherwise have to wait for that.
    pub(crate) fn prefetch_time(self: &Arc<Self>) {
        if self.clock.needs_refresh() && self.clock_refresh.try_lock().is_ok() {
            let cache = self.clone();
            // After a failure, the edit that needs the time reads it itself.
            drop(self.remote.get_pool().spawn_task(async move { cache.refresh_clock().await }));
        }
    }

    async fn refresh_clock(&self) -> Result<Duration> {
        let deadline = Instant::now() + self.timeout;
        let _guard = self.clock_refresh.lock().await;
        match self.clock.extrapolate_time() {
            Some(time) if !self.clock.needs_refresh() => Ok(time),
            _ => self.read_clocks(deadline).await,
        }
    }
}
