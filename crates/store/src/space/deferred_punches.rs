//! Returns large freed extents to the file system slowly while clients wait for the disk.
//!
//! A punch may become a discard, and a flush of the device waits for every discard in flight. An extent
//! that is reused meanwhile is never punched. See journal/flow-control.md.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::{Extent, ExtentSet};
use crate::context::Context;
use crate::disk::PAGE_BYTES;
use crate::reader::IoMode;
use crate::{IoPriority, Result};

const MIN_DEFERRED_BYTES: u64 = 128 << 10;
const MAX_DEFERRED_COUNT: usize = 16384;
/// With less free space than this and the deferred bytes together, nothing is deferred.
const MIN_FREE_BYTES: u64 = 1 << 30;
const PUNCH_BYTES: u64 = 512 << 10;
/// A pause is this many times as long as the punch before it.
const PAUSE_FACTOR: u32 = 15;
/// The longest time after which the task notices an idle or full disk.
const MAX_PAUSE: Duration = Duration::from_secs(1);
/// An extent first waits for its reuse through this many of those pauses.
const REUSE_PAUSE_COUNT: usize = 5;

/// Free extents that still take space in the file system.
#[derive(Default)]
pub(crate) struct DeferredPunches {
    /// What the current pass punches.
    current: ExtentSet,
    next: ExtentSet,
}

impl DeferredPunches {
    /// Returns `false` if the caller must punch `extent` itself.
    pub fn add_extent(&mut self, extent: Extent) -> bool {
        let is_deferred =
            extent.length >= MIN_DEFERRED_BYTES && self.next.count_extents() < MAX_DEFERRED_COUNT;
        self.next.extend(is_deferred.then_some(extent));
        is_deferred
    }

    pub fn remove_extent(&mut self, extent: Extent) {
        self.current.remove_extent(extent);
        self.next.remove_extent(extent);
    }

    fn get_total_bytes(&self) -> u64 {
        self.current.get_total_bytes() + self.next.get_total_bytes()
    }

    fn start_pass(&mut self) {
        self.current = std::mem::take(&mut self.next);
    }

    fn take_extent(&mut self) -> Option<Extent> {
        let first = self.current.list_extents().next()?;
        let extent = Extent { length: first.length.min(PUNCH_BYTES), ..first };
        self.current.remove_extent(extent);
        Some(extent)
    }
}

impl Context {
    pub fn may_defer_punches(&self) -> bool {
        let deferred_bytes = self.records.allocator.lock().deferred_punches.get_total_bytes();
        (self.is_disk_contended() || self.direct_writes.is_recent())
            && self.get_space().is_ok_and(|it| it.free_bytes > MIN_FREE_BYTES + deferred_bytes)
    }
}

pub(crate) async fn run_deferred_punches(context: &Arc<Context>) -> Result<Infallible> {
    let volume = &context.records;
    let take_extent = || volume.allocator.lock().deferred_punches.take_extent();
    loop {
        volume.punch_deferred.notified().await;
        volume.allocator.lock().deferred_punches.start_pass();
        for _ in (0..REUSE_PAUSE_COUNT).take_while(|_| context.may_defer_punches()) {
            sleep(MAX_PAUSE).await;
        }
        while let Some(extent) = take_extent() {
            let punch = move |context: &Arc<Context>| {
                context.records.punch_free_pages(extent, PAGE_BYTES as u64);
                Ok(())
            };
            let start_time = Instant::now();
            IoMode::Async(IoPriority::Background).run_job(context, punch).await?;
            if context.may_defer_punches() {
                sleep(MAX_PAUSE.min(PAUSE_FACTOR * start_time.elapsed())).await;
            }
        }
    }
}
