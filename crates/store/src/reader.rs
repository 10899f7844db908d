//! Cached reads of blocks, and the epochs that keep their addresses valid.
//!
//! Everything that reads is written once, as `async` code. In [`IoMode::Blocking`] such a future
//! does its I/O inline and is ready at its first poll.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use borsh::BorshDeserialize;
use bytes::Bytes;
use futures::FutureExt;
use tokio::time::Instant;

use crate::block::{BlockKind, BlockPointer, MAX_BLOCK_BYTES};
use crate::cache::AccessPattern;
use crate::checksum::update_checksum;
use crate::context::Context;
use crate::disk::{IoPriority, SECTOR_BYTES, run_job};
use crate::error::is_data_loss;
use crate::space::{Extent, Volume};
use crate::{Result, StoreError};

/// How long a checkpoint waits for the readers of an epoch before it makes them fail.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(1);
const DRAIN_POLL_INTERVAL: Duration = Duration::from_millis(1);
/// How often a checkpoint or a replay repeats a read that has failed with `EIO`.
const READ_RETRY_COUNT: u32 = 2;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum IoMode {
    Async(IoPriority),
    Blocking,
}

impl IoMode {
    /// Runs `job` where it may block.
    pub async fn run_job<T: Send + 'static>(
        self,
        context: &Arc<Context>,
        job: impl FnOnce(&Arc<Context>) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        if self == Self::Blocking {
            return job(context);
        }
        let job_context = context.clone();
        run_job(&*context.disk, move || job(&job_context)).await
    }
}

/// Returns the output of a future whose I/O uses [`IoMode::Blocking`].
pub(crate) fn run_inline<T>(future: impl Future<Output = T>) -> T {
    future.now_or_never().expect("a future in the blocking mode never waits")
}

/// The readers that started between two steps of a checkpoint.
#[derive(Default)]
pub(crate) struct ReadEpoch {
    is_expired: AtomicBool,
}

/// Returns once every earlier reader has finished, or can only fail.
pub(crate) async fn drain_readers(context: &Context, mode: IoMode) {
    let epoch = std::mem::take(&mut *context.read_epoch.lock());
    let deadline = Instant::now() + DRAIN_TIMEOUT;
    while mode != IoMode::Blocking && Arc::strong_count(&epoch) > 1 && Instant::now() < deadline {
        tokio::time::sleep(DRAIN_POLL_INTERVAL).await;
    }
    epoch.is_expired.store(true, Ordering::SeqCst);
}

#[derive(Clone)]
pub(crate) struct Reader {
    pub context: Arc<Context>,
    mode: IoMode,
    /// `None` if no checkpoint can run concurrently.
    epoch: Option<Arc<ReadEpoch>>,
    pub skips_cache: bool,
}

impl Reader {
    /// Starts a reader for a request. Create it before taking the pointers that it will follow.
    pub fn for_request(context: &Arc<Context>, mode: IoMode) -> Self {
        Self { epoch: Some(context.read_epoch.lock().clone()), ..Self::for_store(context, mode) }
    }

    /// Starts a reader for a checkpoint or for replay.
    pub fn for_store(context: &Arc<Context>, mode: IoMode) -> Self {
        Self { context: context.clone(), mode, epoch: None, skips_cache: false }
    }

    /// Makes the reader read the disk even if the cache has the content, and check every copy.
    pub fn skip_cache(self) -> Self {
        Self { skips_cache: true, ..self }
    }

    /// Fails if a checkpoint may have overwritten or freed what this reader has read.
    pub fn check_epoch(&self) -> Result<()> {
        if self.epoch.as_ref().is_some_and(|epoch| epoch.is_expired.load(Ordering::SeqCst)) {
            return Err(StoreError::Busy("disk requests"));
        }
        Ok(())
    }

    pub fn get_cached<V: Clone>(&self, volume: &Volume<V>, address: u64) -> Result<Option<V>> {
        let value = if self.skips_cache { None } else { volume.cache.get_value(address) };
        self.check_epoch().map(|()| value)
    }

    pub fn insert_cached<V: Clone>(
        &self,
        volume: &Volume<V>,
        address: u64,
        value: V,
        bytes: usize,
        access: AccessPattern,
    ) {
        if !self.skips_cache && self.check_epoch().is_ok() {
            volume.cache.insert_by_access(address, value, bytes, access);
            if self.check_epoch().is_err() {
                volume.cache.remove_value(address);
            }
        }
    }

    /// Returns `None` if the disk has lost the bytes.
    pub async fn read_extent<V: Clone>(
        &self,
        volume: &Volume<V>,
        extent: Extent,
    ) -> Result<Option<Bytes>> {
        if self.mode == IoMode::Blocking && self.epoch.is_some() {
            self.context.blocking_read_count.add_amount(1);
        }
        // What a checkpoint or a replay cannot read is lost for good, even if the error was transient.
        let mut retry_count = if self.epoch.is_none() { READ_RETRY_COUNT } else { 0 };
        loop {
            let result = volume.read_extent(extent, self.mode).await;
            self.check_epoch()?;
            match result {
                Err(error) if is_data_loss(&error) && retry_count > 0 => retry_count -= 1,
                Err(error) if is_data_loss(&error) => return Ok(None),
                result => return Ok(Some(result?)),
            }
        }
    }

    /// Reads a block from the disk, and repairs a corrupt copy. Returns `None` if no copy is intact.
    pub async fn read_block<T: BorshDeserialize>(
        &self,
        kind: BlockKind,
        pointer: BlockPointer,
    ) -> Result<Option<T>> {
        if pointer.get_copy_bytes() > MAX_BLOCK_BYTES
            || !pointer.address.is_multiple_of(SECTOR_BYTES as u64)
        {
            return Ok(None);
        }
        let (mut intact, mut corrupt_address) = (None, None);
        for copy in pointer.list_copies(kind) {
            if intact.is_some() && !self.skips_cache {
                break;
            }
            let bytes = self.read_extent(&self.context.metadata, copy).await?.unwrap_or_default();
            let decoded = pointer.decode_copy(kind, copy.address, &bytes);
            match decoded.map_err(|error| self.context.log.record_failure(error))? {
                Some(content) => intact = intact.or(Some((content, bytes))),
                None => {
                    tracing::warn!(?kind, address = copy.address, "found a corrupt block");
                    self.context.log.failed_checksum_count.add_amount(1);
                    corrupt_address = Some(copy.address);
                }
            }
        }
        let Some((content, bytes)) = intact else { return Ok(None) };
        if let Some(address) = corrupt_address {
            match Box::pin(self.rewrite_copy(address, bytes.into())).await {
                Ok(()) => tracing::info!(?kind, address, "repaired a block from its other copy"),
                Err(error) => tracing::warn!(?kind, address, %error, "cannot repair a block"),
            }
        }
        Ok(Some(content))
    }

    /// Durably overwrites the corrupt copy at `address` with `bytes`, those of the intact one.
    async fn rewrite_copy(&self, address: u64, mut bytes: Vec<u8>) -> Result<()> {
        update_checksum(&mut bytes, address);
        // The block is allocated now. Only an epoch tells whether it still is when the job runs.
        let mut reader = self.clone();
        reader.epoch.get_or_insert_with(|| self.context.read_epoch.lock().clone());
        let write_copy = move |context: &Arc<Context>| {
            let repair_lock = context.repair_lock.lock();
            reader.check_epoch()?;
            run_inline(
                context.metadata.write_extents(vec![(address, bytes.into())], IoMode::Blocking),
            )?;
            drop(repair_lock);
            context.metadata.sync_files(&context.log)
        };
        self.mode.run_job(&self.context, write_copy).await
    }

    pub fn get_cached_block<T: Send + Sync + 'static>(
        &self,
        address: u64,
    ) -> Result<Option<Arc<T>>> {
        let value = self.get_cached(&self.context.metadata, address)?;
        Ok(value.and_then(|value| value.downcast().ok()))
    }

    pub fn get_block_summary<T: Send + Sync + 'static>(
        &self,
        address: u64,
    ) -> Result<Option<Arc<T>>> {
        let summary = self.context.metadata.cache.get_summary(address);
        self.check_epoch().map(|()| summary.and_then(|summary| summary.downcast().ok()))
    }

    pub fn cache_block<T: Send + Sync + 'static>(&self, address: u64, value: Arc<T>, bytes: usize) {
        self.insert_cached(&self.context.metadata, address, value, bytes, AccessPattern::Random);
    }

    /// Like [`Reader::read_block`], through the cache.
    pub async fn load_block<T: BorshDeserialize + Send + Sync + 'static>(
        &self,
        kind: BlockKind,
        pointer: BlockPointer,
    ) -> Result<Option<Arc<T>>> {
        if let Some(content) = self.get_cached_block(pointer.address)? {
            return Ok(Some(content));
        }
        let content = self.read_block::<T>(kind, pointer).await?.map(Arc::new);
        if let Some(content) = &content {
            self.cache_block(pointer.address, content.clone(), 2 * pointer.get_copy_bytes());
        }
        Ok(content)
    }
}
