//! Writes and syncs the records of large mutations, beside the group commit.
//!
//! A disk serves requests in order of arrival, and its flush covers every completed write. So a commit or
//! a read waits for the bulk bytes that are in flight or unsynced. See journal/commit-isolation.md.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::context::Context;
use crate::log::EntryWrites;
use crate::reader::{IoMode, run_inline};
use crate::share::DirectWrite;
use crate::{IoPriority, Result};

/// How long a request counts as recent.
const ACTIVITY_TIME: Duration = Duration::from_secs(1);
/// A checkpoint starts after this many bytes of direct writes, so that the extents which they have
/// replaced are reused. Overwriting those is faster than allocating new space and punching the old.
const CHECKPOINT_BYTES: u64 = 128 << 20;

#[derive(Clone, Copy)]
struct WriteLimits {
    job_count: usize,
    /// The longest request.
    request_bytes: usize,
    /// The most bytes that a job writes between two syncs.
    unsynced_bytes: usize,
}

const UNCONTENDED_LIMITS: WriteLimits =
    WriteLimits { job_count: 2, request_bytes: 4 << 20, unsynced_bytes: 4 << 20 };
const CONTENDED_LIMITS: WriteLimits =
    WriteLimits { job_count: 1, request_bytes: 128 << 10, unsynced_bytes: 384 << 10 };

/// The time of the last request of one kind.
#[derive(Default)]
pub(crate) struct RecentActivity(Mutex<Option<Instant>>);

impl RecentActivity {
    pub fn record_request(&self) {
        *self.0.lock() = Some(Instant::now());
    }

    pub fn is_recent(&self) -> bool {
        self.0.lock().is_some_and(|time| time.elapsed() < ACTIVITY_TIME)
    }
}

impl Context {
    /// Returns whether a small edit or a client's read is likely to need the disk soon.
    pub fn is_disk_contended(&self) -> bool {
        self.log.small_edits.is_recent() || self.records.foreground_reads.is_recent()
    }
}

/// Makes `writes` durable. Blocks.
fn write_records<'a>(
    context: &Context,
    writes: impl Iterator<Item = &'a Arc<DirectWrite>>,
    limits: WriteLimits,
) -> Result<()> {
    let (records, mut unsynced_bytes) = (&context.records, 0);
    if records.lacks_file() {
        records.create_files(&context.log)?;
    }
    for write in writes {
        let (mut address, mut bytes) = write.encode_groups();
        // After a failure nothing refers to the extent, and the checkpoint that frees it evicts it.
        write.cache_groups(context, bytes.clone());
        while !bytes.is_empty() {
            let length = bytes.len().min(limits.request_bytes);
            if unsynced_bytes + length > limits.unsynced_bytes {
                records.sync_files(&context.log)?;
                unsynced_bytes = 0;
            }
            let request = vec![(address, bytes.split_to(length))];
            run_inline(records.write_extents(request, IoMode::Blocking))?;
            (address, unsynced_bytes) = (address + length as u64, unsynced_bytes + length);
        }
    }
    records.sync_files(&context.log)
}

/// Attempts the writes of `entries`, and has the entries committed. After a failure the records go to
/// the log instead, so that a full file system cannot stop the entries that free space.
async fn write_entries(
    context: &Arc<Context>,
    entries: Vec<EntryWrites>,
    limits: WriteLimits,
    mode: IoMode,
) -> Result<()> {
    if mode != IoMode::Blocking {
        context.disk.wait_for_write_capacity(entries.len()).await;
    }
    let job = move |context: &Arc<Context>| {
        let writes = entries.iter().flat_map(|entry| &entry.writes);
        let is_written = write_records(context, writes, limits).is_ok();
        context.log.check_health().map(|()| (entries, is_written))
    };
    let (entries, is_written) = mode.run_job(context, job).await?;
    for write in entries.iter().flat_map(|entry| &entry.writes) {
        write.record_result(context, is_written);
    }
    context.log.finish_direct_writes(&entries);
    context.direct_writes.record_request();
    if context.records.allocator.lock().get_logged_bytes() > CHECKPOINT_BYTES
        && context.running_checkpoint_count.get_total() == 0
    {
        context.expedite_checkpoint();
    }
    Ok(())
}

/// Makes all queued direct writes on this thread.
pub(crate) fn flush_direct_writes(context: &Arc<Context>) -> Result<()> {
    let entries = context.log.take_direct_writes(usize::MAX);
    if entries.is_empty() {
        return Ok(());
    }
    run_inline(write_entries(context, entries, UNCONTENDED_LIMITS, IoMode::Blocking))
}

pub(crate) async fn run_direct_writes(context: &Arc<Context>) -> Result<Infallible> {
    let mut jobs = FuturesUnordered::new();
    loop {
        let limits =
            if context.is_disk_contended() { CONTENDED_LIMITS } else { UNCONTENDED_LIMITS };
        while jobs.len() < limits.job_count
            && let entries = context.log.take_direct_writes(limits.unsynced_bytes)
            && !entries.is_empty()
        {
            jobs.push(write_entries(context, entries, limits, IoMode::Async(IoPriority::Bulk)));
        }
        tokio::select! {
            biased;
            Some(result) = jobs.next() => result?,
            () = context.log.entry_deferred.notified() => {}
        }
    }
}
