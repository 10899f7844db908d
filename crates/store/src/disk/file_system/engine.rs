//! Executes requests without blocking the caller, through io_uring or on the thread pool.

use std::io::{self, ErrorKind};
use std::sync::Arc;

use bytes::Bytes;
use tokio::sync::OwnedSemaphorePermit;

use super::buffer::AlignedBuffer;
use super::kernel::{Operation, Request};
use super::ring_driver::RingDriver;
use super::scheduler::Scheduler;
use super::sector_file::SectorFile;
use crate::IoPriority;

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

    pub async fn write_bytes(
        self: Arc<Self>,
        file: Arc<SectorFile>,
        offset: u64,
        bytes: Bytes,
        priority: IoPriority,
    ) -> io::Result<()> {
        let permits = self.scheduler.admit_request(priority, bytes.len()).await;
        let buffer = AlignedBuffer::from_slice(&bytes);
        drop(bytes);
        let request = Request { operation: Operation::Write, file, offset, buffer };
        self.execute_request(request, Some(permits)).await.map(drop)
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
        let end = request.offset + request.buffer.len() as u64;
        if let Some(ring) = &self.ring
            && (request.operation != Operation::Write || request.file.is_write_one_call(end))
        {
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
                Operation::Write => file.write_to_device(offset, &buffer),
                Operation::DurableWrite => file.write_and_sync(offset, &buffer),
            }
            .map(|()| buffer)
        };
        tokio::task::spawn_blocking(job).await?
    }
}
