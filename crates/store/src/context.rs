//! What all shares of a store have in common: the disk, the log, caches and space accounting.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use truckee_format::NodeId;

use crate::cache::Cache;
use crate::disk::{DirectoryEntry, Disk, DiskDirectory, DiskFile, DiskSpace, PAGE_BYTES};
use crate::error::is_descriptor_shortage;
use crate::log::Log;
use crate::tree::{Location, Tile};
use crate::{Result, StoreError, StoreOptions};

pub(crate) const SHARES_DIRECTORY: &str = "shares";

/// Checkpoints start when this fraction of the overlay or the log is used.
const CHECKPOINT_FILL: f64 = 0.5;
/// Above this fraction, checkpoints are not keeping up: they run unpaced, and writers are delayed.
const THROTTLE_FILL: f64 = 0.8;
/// A writer's delay halfway between [`THROTTLE_FILL`] and a full log.
const WRITE_DELAY_SCALE: Duration = Duration::from_millis(30);
const MAX_WRITE_DELAY: Duration = Duration::from_millis(100);

/// Returns the directory of the shares whose file id starts with the byte `shard`.
pub(crate) fn build_shard_path(shard: u8) -> String {
    format!("{SHARES_DIRECTORY}/{shard:02x}")
}

/// A total that several threads update.
#[derive(Clone, Default)]
pub(crate) struct Counter(Arc<AtomicU64>);

impl Counter {
    pub fn get_total(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }

    /// Adds `amount` and returns the previous total.
    pub fn add_amount(&self, amount: u64) -> u64 {
        self.0.fetch_add(amount, Ordering::Relaxed)
    }

    pub fn subtract_amount(&self, amount: u64) {
        let subtract = |total: u64| Some(total.saturating_sub(amount));
        let _ = self.0.fetch_update(Ordering::Relaxed, Ordering::Relaxed, subtract);
    }

    /// Adds `amount` until the result is dropped.
    pub fn charge_amount(&self, amount: u64) -> Charge {
        self.add_amount(amount);
        Charge { counter: self.clone(), amount }
    }
}

/// A contribution to a [`Counter`].
pub(crate) struct Charge {
    counter: Counter,
    amount: u64,
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.counter.subtract_amount(self.amount);
    }
}

/// An open directory. A failure to open it can be retried; a failure to sync it stops the store.
pub(crate) struct OpenDirectory<'a> {
    log: &'a Log,
    directory: Arc<dyn DiskDirectory>,
}

impl OpenDirectory<'_> {
    pub fn sync_names(&self) -> Result<()> {
        self.log.require_success(self.directory.sync_names())
    }
}

pub(crate) struct Context {
    pub disk: Arc<dyn Disk>,
    pub options: StoreOptions,
    pub log: Log,
    /// Keyed by the share's serial, the tile's node and its location.
    pub tiles: Cache<(u64, NodeId, Location), Arc<Tile>>,
    /// Keyed by the share's serial and the layer.
    pub layer_files: Cache<(u64, u8), Arc<dyn DiskFile>>,
    /// The shards whose directories exist durably.
    pub shards: Mutex<BTreeSet<u8>>,
    pub next_serial: Counter,
    pub share_count: Counter,
    pub staging_count: Counter,
    /// The disk space of layer and history files.
    pub data_bytes: Counter,
    /// The disk space that checkpoints of logged records will need.
    pub reserved_bytes: Counter,
    pub overlay_bytes: Counter,
    pub share_cache_bytes: Counter,
    /// The bytes written to any file but the log.
    pub data_written_bytes: Counter,
    /// Whether a write was refused for lack of space since the last round of checkpoints.
    pub was_disk_full: AtomicBool,
    /// Whether a staging was started on a share with few spare layers since the last round began.
    pub was_short_of_layers: AtomicBool,
    pub maintenance_requested: Notify,
}

impl Context {
    pub fn new(disk: Arc<dyn Disk>, options: StoreOptions, log: Log, shards: BTreeSet<u8>) -> Self {
        Self {
            tiles: Cache::new(options.tile_cache_bytes as usize / size_of::<Tile>()),
            layer_files: Cache::new(options.open_file_count),
            disk,
            options,
            log,
            shards: Mutex::new(shards),
            next_serial: Counter::default(),
            share_count: Counter::default(),
            staging_count: Counter::default(),
            data_bytes: Counter::default(),
            reserved_bytes: Counter::default(),
            overlay_bytes: Counter::default(),
            share_cache_bytes: Counter::default(),
            data_written_bytes: Counter::default(),
            was_disk_full: AtomicBool::new(false),
            was_short_of_layers: AtomicBool::new(false),
            maintenance_requested: Notify::new(),
        }
    }

    /// Calls `open`. If no descriptor is free, it closes the cached layer files and calls it again.
    fn open_descriptor<T>(&self, open: impl Fn() -> io::Result<T>) -> io::Result<T> {
        match open() {
            Err(error) if is_descriptor_shortage(&error) => {
                self.layer_files.clear_values();
                open()
            }
            result => result,
        }
    }

    pub fn open_file(&self, path: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.open_descriptor(|| self.disk.open_file(path))
    }

    pub fn create_file(&self, path: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.open_descriptor(|| self.disk.create_file(path))
    }

    pub fn list_directory(&self, path: &str) -> io::Result<Vec<DirectoryEntry>> {
        self.open_descriptor(|| self.disk.list_directory(path))
    }

    pub fn open_directory(&self, path: &str) -> Result<OpenDirectory<'_>> {
        let directory = self.open_descriptor(|| self.disk.open_directory(path))?;
        Ok(OpenDirectory { log: &self.log, directory })
    }

    /// Stops the store if `decoded`, the result of `decode_frame`, is an error.
    pub fn require_known_format<T>(&self, decoded: Result<T>) -> Result<T> {
        decoded.map_err(|error| self.log.record_failure(error))
    }

    pub fn create_shard(&self, shard: u8) -> Result<()> {
        let mut shards = self.shards.lock();
        if !shards.contains(&shard) {
            self.disk.create_directory(&build_shard_path(shard))?;
            self.open_directory(SHARES_DIRECTORY)?.sync_names()?;
            shards.insert(shard);
        }
        Ok(())
    }

    /// Returns the store's disk usage, counting one page for each header.
    pub fn get_used_bytes(&self) -> u64 {
        let header_bytes = self.share_count.get_total() * PAGE_BYTES as u64;
        self.log.get_capacity_bytes() + self.data_bytes.get_total() + header_bytes
    }

    /// Returns the capacity and the space left for new records, within both disk and quota.
    pub fn get_space(&self) -> Result<DiskSpace> {
        let disk = self.disk.get_space()?;
        let quota_bytes = self.options.capacity_bytes.unwrap_or(u64::MAX);
        let free_bytes = (disk.free_bytes.saturating_sub(self.options.headroom_bytes))
            .min(quota_bytes.saturating_sub(self.get_used_bytes()))
            .saturating_sub(self.reserved_bytes.get_total());
        Ok(DiskSpace { capacity_bytes: disk.capacity_bytes.min(quota_bytes), free_bytes })
    }

    /// Fails unless `byte_count` more bytes fit.
    pub fn check_space(&self, byte_count: u64) -> Result<()> {
        if byte_count > 0 && byte_count > self.get_space()?.free_bytes {
            // A checkpoint replaces reservations with real usage, which is less.
            self.was_disk_full.store(true, Ordering::Relaxed);
            return Err(StoreError::DiskFull);
        }
        Ok(())
    }

    /// Returns the used fraction of the overlay or the log, whichever is higher.
    fn get_fill(&self) -> f64 {
        let overlay = self.overlay_bytes.get_total() as f64 / self.options.overlay_bytes as f64;
        overlay.max(self.log.get_used_bytes() as f64 / self.log.get_capacity_bytes() as f64)
    }

    /// Returns whether checkpoints must run now, even at the expense of retention.
    pub fn needs_checkpoint(&self) -> bool {
        self.get_fill() > CHECKPOINT_FILL
    }

    /// Returns whether checkpoints must run without pacing.
    pub fn is_overlay_nearly_full(&self) -> bool {
        self.get_fill() > THROTTLE_FILL
    }

    /// Returns whether new mutations must wait for a checkpoint.
    pub fn is_overlay_full(&self) -> bool {
        self.get_fill() > 1.0
    }

    /// Returns how long to hold back a writer, so that the free space lasts for the current round.
    pub fn get_write_delay(&self) -> Duration {
        compute_write_delay(self.get_fill())
    }
}

/// The delay grows without bound toward a full log, up to [`MAX_WRITE_DELAY`].
fn compute_write_delay(fill: f64) -> Duration {
    let ratio = (fill - THROTTLE_FILL).max(0.0) / (1.0 - fill).max(0.01);
    WRITE_DELAY_SCALE.mul_f64(ratio.min(100.0)).min(MAX_WRITE_DELAY)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn write_delay_starts_at_throttle_fill_and_is_bounded() {
        let delays = [0.0, 0.8, 0.85, 0.9, 0.95, 1.0, 1.5].map(compute_write_delay);
        assert_eq!(delays[..2], [Duration::ZERO; 2]);
        assert!(delays[1..6].is_sorted_by(|first, second| first < second), "{delays:?}");
        assert_eq!(delays[5..], [MAX_WRITE_DELAY; 2]);
    }
}
