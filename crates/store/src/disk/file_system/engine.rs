//! Executes requests without blocking the caller, through io_uring or on the thread pool.

use std::io::{self, ErrorKind};
use std::sync::Arc;

use bytes::Bytes;
use futures::future::join_all;
use tokio::sync::OwnedSemaphorePermit;

use super::kernel::{Operation, Request};
use super::ring_driver::RingDriver;
use super::scheduler::Scheduler;
use super::sector_file::SectorFile;
use crate::IoPriority;
use crate::disk::AlignedBuffer;

const WRITE_THREAD_COUNT: usize = 8;

fn list_lengths(writes: &[(u64, Bytes)]) -> impl Iterator<Item = usize> {
    writes.iter().map(|(_, bytes)| bytes.len())
}

#[derive(Debug)]
pub(super) struct Engine {
    scheduler: Scheduler,
    ring: Option<RingDriver>,
}

impl Engine {
    pub fn new(ring: Option<RingDriver>) -> Arc<Self> {
        Arc::new(Self { scheduler: Scheduler::new(), ring })
    }

    pub async fn read_bytes(
        self: Arc<Self>,
        file: Arc<SectorFile>,
        offset: u64,
        length: usize,
        priority: IoPriority,
    ) -> io::Result<Bytes> {
        // A miss in the page cache starts the device read, so admission comes first.
        let permits = self.scheduler.admit_request(priority, length).await;
        let mut buffer = AlignedBuffer::from_zeros(length);
        if !file.try_read_cached(offset, &mut buffer) {
            let request = Request { operation: Operation::Read, file, offset, buffer };
            buffer = self.execute_request(request, Some(permits)).await?;
        }
        Ok(buffer.into_bytes())
    }

    /// Makes all `writes` in one job. It submits as many at once as the scheduler allows, and is woken
    /// once for each such step. The event loop's ring would be woken for each write.
    pub async fn write_ranges(
        self: Arc<Self>,
        file: Arc<SectorFile>,
        writes: Vec<(u64, Bytes)>,
        priority: IoPriority,
    ) -> io::Result<()> {
        if self.ring.is_some() {
            return self.run_write_job(file, writes, priority).await;
        }
        // Without io_uring, only threads give a queue depth.
        let parts = writes.chunks(writes.len().div_ceil(WRITE_THREAD_COUNT).max(1));
        let jobs =
            parts.map(|part| self.clone().run_write_job(file.clone(), part.to_vec(), priority));
        join_all(jobs.collect::<Vec<_>>()).await.into_iter().collect()
    }

    async fn run_write_job(
        self: Arc<Self>,
        file: Arc<SectorFile>,
        writes: Vec<(u64, Bytes)>,
        priority: IoPriority,
    ) -> io::Result<()> {
        let concurrent = if self.ring.is_some() { &writes[..] } else { &writes[..1] };
        let permits = self.scheduler.admit_writes(priority, list_lengths(concurrent)).await;
        let job = move || {
            let align_write = |(offset, bytes)| (offset, AlignedBuffer::align_bytes(bytes));
            let (writes, _permits) = (Vec::from_iter(writes.into_iter().map(align_write)), permits);
            let mut remaining = &writes[..];
            while !remaining.is_empty() {
                let count =
                    self.scheduler.count_concurrent_writes(priority, list_lengths(remaining));
                file.write_to_device(&remaining[..count], self.ring.is_some())?;
                remaining = &remaining[count..];
            }
            Ok(())
        };
        tokio::task::spawn_blocking(job).await?
    }

    pub async fn commit_bytes(
        self: Arc<Self>,
        file: Arc<SectorFile>,
        offset: u64,
        bytes: Bytes,
    ) -> io::Result<()> {
        let _commit_token = self.scheduler.admit_commit();
        let buffer = AlignedBuffer::from_slice(&bytes);
        drop(bytes);
        let request = Request { operation: Operation::DurableWrite, file, offset, buffer };
        self.execute_request(request, None).await.map(drop)
    }

    async fn execute_request(
        &self,
        mut request: Request,
        mut permits: Option<OwnedSemaphorePermit>,
    ) -> io::Result<AlignedBuffer> {
        if let Some(ring) = &self.ring {
            let result;
            (request, result) = ring.execute_request(request, permits.take()).await?;
            match result {
                Ok(byte_count) if byte_count == request.buffer.len() => return Ok(request.buffer),
                Err(error)
                    if !matches!(error.kind(), ErrorKind::Interrupted | ErrorKind::WouldBlock) =>
                {
                    return Err(error);
                }
                // A partial transfer is rare: the end of the file, a bad sector or a full disk. The
                // blocking call repeats it, and tells these cases apart.
                _ => {}
            }
        }
        let job = move || {
            let (Request { operation, file, offset, mut buffer }, _permits) = (request, permits);
            match operation {
                Operation::Read => file.read_sectors(offset, &mut buffer),
                Operation::DurableWrite => file.write_and_sync(offset, &buffer),
            }
            .map(|()| buffer)
        };
        tokio::task::spawn_blocking(job).await?
    }
}
