//! A TCP socket that sends and receives whole TLS records. It holds a buffer only while that has bytes.

use std::io;
use std::ops::Range;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::AsyncWrite;
use tokio::net::TcpStream;
use tokio_util::io::poll_read_buf;

use super::event_loops::MovableStream;
use super::record::{MAX_CONTENT_BYTES, OVERHEAD_BYTES, measure_record};
use crate::buffers::{acquire_buffer, release_buffer};

/// The records of one system call. They hold a share's part of a 256 KiB edit or read.
const BUFFER_RECORD_COUNT: usize = 7;
pub(super) const BUFFER_BYTES: usize = BUFFER_RECORD_COUNT * (MAX_CONTENT_BYTES + OVERHEAD_BYTES);

pub(super) struct RecordSocket {
    pub(super) stream: MovableStream,
    pub(super) input: Vec<u8>,
    /// The offset in `input` of the next record.
    input_offset: usize,
    output: Vec<u8>,
    /// The offset in `output` of the next byte to send.
    output_offset: usize,
}

impl RecordSocket {
    pub(super) fn new(stream: TcpStream) -> io::Result<Self> {
        stream.set_nodelay(true)?;
        Ok(Self {
            stream: MovableStream::new(stream),
            input: Vec::new(),
            input_offset: 0,
            output: Vec::new(),
            output_offset: 0,
        })
    }

    /// Returns the range of `input` that holds the next record. It is valid until the next call.
    pub(super) fn poll_record(
        &mut self,
        context: &mut Context<'_>,
    ) -> Poll<io::Result<Range<usize>>> {
        loop {
            let start = self.input_offset;
            if let Some(record_bytes) = measure_record(&self.input[start..])? {
                self.input_offset += record_bytes;
                return Poll::Ready(Ok(start..self.input_offset));
            }
            self.input.drain(..start);
            self.input_offset = 0;
            let polled = self.poll_fill(context);
            if self.input.is_empty() {
                release_buffer(&mut self.input);
            }
            if ready!(polled)? == 0 {
                return Poll::Ready(Err(io::ErrorKind::UnexpectedEof.into()));
            }
        }
    }

    fn poll_fill(&mut self, context: &mut Context<'_>) -> Poll<io::Result<usize>> {
        let stream = self.stream.get_stream()?;
        ready!(stream.poll_read_ready(context))?;
        acquire_buffer(&mut self.input, BUFFER_BYTES);
        poll_read_buf(Pin::new(stream), context, &mut self.input)
    }

    /// Returns the buffer to which records are appended for `poll_send`.
    pub(super) fn get_output(&mut self) -> &mut Vec<u8> {
        acquire_buffer(&mut self.output, BUFFER_BYTES);
        &mut self.output
    }

    /// Sends all of the output.
    pub(super) fn poll_send(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        while let unsent @ [_, ..] = &self.output[self.output_offset..] {
            match ready!(Pin::new(self.stream.get_stream()?).poll_write(context, unsent))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                byte_count => self.output_offset += byte_count,
            }
        }
        self.output_offset = 0;
        release_buffer(&mut self.output);
        Poll::Ready(Ok(()))
    }
}
