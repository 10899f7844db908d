//! Keeps a file's last retained list and the last reading of its servers' clocks.

use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use truckee_format::{Hash, RetainedList, SignedRoot, Version};
use truckee_protocol::GridTime;
use truckee_quorum::RemoteFile;

use crate::server_time::{ClockReading, fetch_reading};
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
        let pool = remote.get_pool().clone();
        let clock = GridClock::new(pool.clone(), Arc::new(move || pool.get_wall_time()));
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

    /// Returns a reading whose round began at `instant` or later. An earlier one may precede a pause that
    /// no clock of the client shows.
    pub(crate) async fn read_clocks_since(&self, instant: Instant) -> Result<ClockReading> {
        let deadline = Instant::now() + self.timeout;
        let _guard = self.clock_refresh.lock().await;
        if let Some(reading) = self.clock.find_reading_since(instant) {
            return Ok(reading);
        }
        let reading = Box::pin(fetch_reading(&self.remote, deadline)).await?;
        self.clock.record_reading(reading);
        Ok(reading)
    }

    /// Returns the time by a recent reading.
    pub(crate) async fn fetch_time(&self) -> Result<GridTime> {
        match self.clock.extrapolate_time() {
            Some(time) => Ok(time),
            None => self.fetch_time_since(self.clock.get_refresh_instant()).await,
        }
    }

    /// Starts to read the servers' clocks if a later edit could otherwise have to wait for that.
    pub(crate) fn prefetch_time(self: &Arc<Self>) {
        let instant = self.clock.get_refresh_instant();
        if self.clock.find_reading_since(instant).is_none() && self.clock_refresh.try_lock().is_ok()
        {
            let cache = self.clone();
            // After a failure, the edit that needs the time reads it itself.
            let prefetch = async move { cache.read_clocks_since(instant).await };
            drop(self.remote.get_pool().spawn_task(prefetch));
        }
    }

    /// Returns the current time by [`Self::read_clocks_since`].
    pub(crate) async fn fetch_time_since(&self, instant: Instant) -> Result<GridTime> {
        Ok(self.clock.extrapolate_reading(&self.read_clocks_since(instant).await?))
    }
}
