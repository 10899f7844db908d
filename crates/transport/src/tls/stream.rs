//! The application data of an established TLS connection, as a byte stream.

use std::io::{self, IoSlice};
use std::ops::Range;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::record::{HEADER_BYTES, MAX_CONTENT_BYTES, OVERHEAD_BYTES, Opener, Sealer};
use super::socket::{BUFFER_BYTES, RecordSocket};
use crate::wire::create_format_error;

/// The limit of consecutive records without application data, as in rustls. No frame limit counts
/// them.
const MAX_EMPTY_RECORD_COUNT: u8 = 32;

pub(super) struct TlsStream {
    socket: RecordSocket,
    /// `None` after a shutdown.
    sealer: Option<Sealer>,
    /// `None` after an invalid record, so that no later record is accepted.
    opener: Option<Opener>,
    has_close_notify: bool,
    /// The records since the last one with application data.
    empty_record_count: u8,
    /// The decrypted and unread part of the socket's input.
    plaintext: Range<usize>,
}

impl TlsStream {
    pub(super) fn new(socket: RecordSocket, sealer: Sealer, opener: Opener) -> Self {
        Self {
            socket,
            sealer: Some(sealer),
            opener: Some(opener),
            has_close_notify: false,
            empty_record_count: 0,
            plaintext: 0..0,
        }
    }

    /// Decrypts the next record, and sets `plaintext` or `has_close_notify`.
    fn poll_plaintext(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let Some(opener) = &mut self.opener else {
            return Poll::Ready(Err(create_format_error("an earlier TLS record was invalid")));
        };
        let record = ready!(self.socket.poll_record(context))?;
        let start = record.start + HEADER_BYTES;
        let result = opener.open_record(&mut self.socket.input[record]).and_then(|length| {
            match length {
                None => self.has_close_notify = true,
                Some(0) if self.empty_record_count == MAX_EMPTY_RECORD_COUNT => {
                    return Err(create_format_error(format!(
                        "over {MAX_EMPTY_RECORD_COUNT} consecutive TLS records without data"
                    )));
                }
                Some(0) => self.empty_record_count += 1,
                Some(length) => {
                    (self.plaintext, self.empty_record_count) = (start..start + length, 0)
                }
            }
            Ok(())
        });
        Poll::Ready(result.inspect_err(|_| self.opener = None))
    }
}

impl AsyncRead for TlsStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        output: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        while self.plaintext.is_empty() {
            if self.has_close_notify {
                return Poll::Ready(Ok(()));
            }
            ready!(self.poll_plaintext(context))?;
        }
        let Self { socket, plaintext, .. } = self.get_mut();
        let byte_count = plaintext.len().min(output.remaining());
        output.put_slice(&socket.input[plaintext.start..][..byte_count]);
        plaintext.start += byte_count;
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for TlsStream {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    /// Encrypts each slice from where it is, so each starts a record.
    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let Self { socket, sealer, .. } = self.get_mut();
        let sealer = sealer.as_mut().ok_or(io::ErrorKind::BrokenPipe)?;
        ready!(socket.poll_send(context))?;
        let (output, mut byte_count) = (socket.get_output(), 0);
        for content in slices.iter().flat_map(|slice| slice.chunks(MAX_CONTENT_BYTES)) {
            if output.len() + content.len() + OVERHEAD_BYTES > BUFFER_BYTES {
                break;
            }
            sealer.seal_data(content, output)?;
            byte_count += content.len();
        }
        Poll::Ready(Ok(byte_count))
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.socket.poll_send(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        if let Some(mut sealer) = self.sealer.take() {
            sealer.seal_close_notify(self.socket.get_output());
        }
        ready!(self.socket.poll_send(context))?;
        Pin::new(self.socket.stream.get_stream()?).poll_shutdown(context)
    }
}
