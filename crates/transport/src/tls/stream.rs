//! The application data of an established TLS connection, as a byte stream.

use std::io;
use std::ops::Range;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::record::{HEADER_BYTES, MAX_CONTENT_BYTES, Opener, Sealer};
use super::socket::{BUFFER_RECORD_COUNT, RecordSocket};

pub(super) struct TlsStream {
    socket: RecordSocket,
    /// `None` after a shutdown.
    sealer: Option<Sealer>,
    /// `None` after the peer's shutdown or an invalid record, so that no later record is accepted.
    opener: Option<Opener>,
    /// The decrypted and unread part of the socket's input.
    plaintext: Range<usize>,
}

impl TlsStream {
    pub(super) fn new(socket: RecordSocket, sealer: Sealer, opener: Opener) -> Self {
        Self { socket, sealer: Some(sealer), opener: Some(opener), plaintext: 0..0 }
    }
}

impl AsyncRead for TlsStream {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        output: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self { socket, opener, plaintext, .. } = self.get_mut();
        while Range::is_empty(plaintext) {
            let Some(cipher) = opener else { return Poll::Ready(Ok(())) };
            let record = ready!(socket.poll_record(context))?;
            let start = record.start + HEADER_BYTES;
            match cipher.open_record(&mut socket.input[record]) {
                Ok(Some(length)) => *plaintext = start..start + length,
                result => {
                    *opener = None;
                    return Poll::Ready(result.map(drop));
                }
            }
        }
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
        let Self { socket, sealer, .. } = self.get_mut();
        let sealer = sealer.as_mut().ok_or(io::ErrorKind::BrokenPipe)?;
        ready!(socket.poll_send(context))?;
        let byte_count = bytes.len().min(BUFFER_RECORD_COUNT * MAX_CONTENT_BYTES);
        sealer.seal_data(&bytes[..byte_count], socket.get_output());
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
        Pin::new(&mut self.socket.stream).poll_shutdown(context)
    }
}
