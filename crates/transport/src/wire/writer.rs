//! Coalesces frames into few stream writes.

use std::collections::VecDeque;
use std::io::IoSlice;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::{io, mem};

use bytes::{Buf, Bytes};

use super::attachment::take_attachment;
use super::frame::{Frame, encode_frame};
use crate::Stream;
use crate::buffers::{acquire_buffer, release_buffer};

/// Frames share a chunk until it has this size, which is what TLS encrypts for one system call.
const CHUNK_BYTES: usize = 112 << 10;
const MAX_SLICES_PER_WRITE: usize = 16;

/// The encoded frames that a stream has not yet taken. It holds no buffer while it is empty.
#[derive(Default)]
pub(crate) struct FrameWriter {
    chunks: VecDeque<Bytes>,
    chunk_bytes: usize,
    /// The frames that follow `chunks`.
    tail: Vec<u8>,
    needs_flush: bool,
    /// All bytes written to the stream.
    pub(crate) total_bytes: u64,
}

impl FrameWriter {
    /// Returns the number of bytes that the stream has not yet taken.
    pub(crate) fn get_queued_bytes(&self) -> usize {
        self.chunk_bytes + self.tail.len()
    }

    /// Returns whether enough is queued for a full-size write.
    pub(crate) fn has_full_chunk(&self) -> bool {
        self.get_queued_bytes() >= CHUNK_BYTES
    }

    /// Returns whether every frame has left the stream's own buffer too.
    pub(crate) fn is_flushed(&self) -> bool {
        self.get_queued_bytes() == 0 && !self.needs_flush
    }

    pub(crate) fn push_frame(&mut self, mut frame: Frame) {
        let attachment = take_attachment(&mut frame);
        acquire_buffer(&mut self.tail, CHUNK_BYTES);
        encode_frame(&frame, attachment.iter().map(Bytes::len).sum(), &mut self.tail);
        attachment.into_iter().for_each(|records| self.push_encoded(records));
        if self.tail.len() >= CHUNK_BYTES {
            self.seal_tail();
        }
    }

    pub(crate) fn push_encoded(&mut self, frame: Bytes) {
        self.seal_tail();
        self.push_chunk(frame);
    }

    fn seal_tail(&mut self) {
        // A short chunk must not keep a whole buffer allocated.
        let is_short = self.tail.len() < self.tail.capacity() / 2;
        let chunk = if is_short { self.tail.clone() } else { mem::take(&mut self.tail) };
        release_buffer(&mut self.tail);
        self.push_chunk(chunk.into());
    }

    fn push_chunk(&mut self, chunk: Bytes) {
        if !chunk.is_empty() {
            self.chunk_bytes += chunk.len();
            self.chunks.push_back(chunk);
        }
    }

    /// Removes the first `byte_count` queued bytes.
    fn consume_bytes(&mut self, mut byte_count: usize) {
        if byte_count == self.get_queued_bytes() {
            byte_count = self.chunk_bytes;
            release_buffer(&mut self.tail);
        } else if byte_count > self.chunk_bytes {
            self.seal_tail();
        }
        self.chunk_bytes -= byte_count;
        while let Some(chunk) = self.chunks.pop_front_if(|chunk| chunk.len() <= byte_count) {
            byte_count -= chunk.len();
        }
        if byte_count > 0 {
            self.chunks[0].advance(byte_count);
        }
    }

    /// Writes and flushes every queued frame.
    pub(crate) fn poll_flush(
        &mut self,
        context: &mut Context<'_>,
        stream: &mut dyn Stream,
    ) -> Poll<io::Result<()>> {
        while self.get_queued_bytes() > 0 {
            let mut slices = [IoSlice::new(&self.tail); MAX_SLICES_PER_WRITE];
            slices
                .iter_mut()
                .zip(&self.chunks)
                .for_each(|(slice, chunk)| *slice = IoSlice::new(chunk));
            let slices = &slices[..MAX_SLICES_PER_WRITE.min(self.chunks.len() + 1)];
            let byte_count = ready!(Pin::new(&mut *stream).poll_write_vectored(context, slices))?;
            if byte_count == 0 {
                return Poll::Ready(Err(io::ErrorKind::WriteZero.into()));
            }
            self.consume_bytes(byte_count);
            self.total_bytes += byte_count as u64;
            self.needs_flush = true;
        }
        if self.needs_flush {
            ready!(Pin::new(stream).poll_flush(context))?;
            self.needs_flush = false;
        }
        Poll::Ready(Ok(()))
    }
}
