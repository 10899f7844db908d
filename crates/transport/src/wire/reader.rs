//! Splits a byte stream into frames.

use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::{io, mem};

use bytes::Bytes;
use tokio_util::io::poll_read_buf;

use super::attachment::decode_frame;
use super::create_format_error;
use super::frame::{Frame, HEADER_BYTES, LENGTH_BYTES, get_frame_limit, peek_response_id};
use crate::Stream;
use crate::buffers::{acquire_buffer, release_buffer};

/// The buffer for frames up to this size. It holds one TLS record.
pub(crate) const READ_BUFFER_BYTES: usize = 16 << 10;

/// Holds memory only while it has undecoded bytes. Both methods are safe to cancel.
#[derive(Default)]
pub(crate) struct FrameReader {
    buffer: Vec<u8>,
    consumed_bytes: usize,
    /// All bytes read from the stream.
    pub(crate) total_bytes: u64,
}

impl FrameReader {
    fn get_unread(&self) -> &[u8] {
        &self.buffer[self.consumed_bytes..]
    }

    /// Returns whether part of a frame is buffered.
    pub(crate) fn has_unread_bytes(&self) -> bool {
        !self.get_unread().is_empty()
    }

    /// Returns the identifier of the response of which a part is buffered.
    pub(crate) fn get_partial_response_id(&self) -> Option<u64> {
        peek_response_id(self.get_unread())
    }

    fn poll_fill(
        &mut self,
        context: &mut Context<'_>,
        stream: &mut dyn Stream,
        required_bytes: usize,
    ) -> Poll<io::Result<()>> {
        while self.get_unread().len() < required_bytes {
            self.buffer.drain(..self.consumed_bytes);
            self.consumed_bytes = 0;
            acquire_buffer(&mut self.buffer, READ_BUFFER_BYTES);
            if self.buffer.capacity() < required_bytes {
                let mut buffer = Vec::with_capacity(required_bytes);
                buffer.extend_from_slice(&self.buffer);
                release_buffer(&mut mem::replace(&mut self.buffer, buffer));
            }
            let polled = poll_read_buf(Pin::new(&mut *stream), context, &mut self.buffer);
            if self.buffer.is_empty() {
                release_buffer(&mut self.buffer);
            }
            match ready!(polled)? {
                0 => return Poll::Ready(Err(io::ErrorKind::UnexpectedEof.into())),
                byte_count => self.total_bytes += byte_count as u64,
            }
        }
        Poll::Ready(Ok(()))
    }

    /// Returns the size of the next frame, header included, without allocating for its body.
    pub(crate) fn poll_size(
        &mut self,
        context: &mut Context<'_>,
        stream: &mut dyn Stream,
    ) -> Poll<io::Result<usize>> {
        ready!(self.poll_fill(context, stream, HEADER_BYTES))?;
        let [length @ .., tag] =
            *self.get_unread().first_chunk::<HEADER_BYTES>().expect("the header is buffered");
        let frame_bytes = (u32::from_le_bytes(length) as usize).saturating_add(LENGTH_BYTES);
        let limit = get_frame_limit(tag);
        Poll::Ready(if frame_bytes <= limit {
            Ok(frame_bytes)
        } else {
            Err(create_format_error(format!("frame of {frame_bytes} bytes, limit {limit}")))
        })
    }

    /// Returns the next frame.
    pub(crate) fn poll_frame(
        &mut self,
        context: &mut Context<'_>,
        stream: &mut dyn Stream,
    ) -> Poll<io::Result<Frame>> {
        let frame_bytes = ready!(self.poll_size(context, stream))?;
        ready!(self.poll_fill(context, stream, frame_bytes))?;
        if frame_bytes > READ_BUFFER_BYTES {
            let next_bytes = self.buffer.split_off(self.consumed_bytes + frame_bytes);
            let buffer = Bytes::from(mem::replace(&mut self.buffer, next_bytes));
            let body_start = mem::take(&mut self.consumed_bytes) + LENGTH_BYTES;
            return Poll::Ready(decode_frame(&buffer[body_start..], Some(&buffer)));
        }
        let frame = decode_frame(&self.get_unread()[LENGTH_BYTES..frame_bytes], None);
        self.consumed_bytes += frame_bytes;
        Poll::Ready(frame)
    }
}
