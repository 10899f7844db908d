//! A trial: the same socket and buffers as `TlsStream`, with rustls's own record layer.

use std::io::{self, BufRead, IoSlice, Write};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::socket::RecordSocket;

pub(super) struct RustlsStream {
    pub(super) socket: RecordSocket,
    pub(super) connection: rustls::Connection,
}

impl AsyncRead for RustlsStream {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        output: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self { socket, connection } = self.get_mut();
        loop {
            let mut reader = connection.reader();
            match reader.fill_buf() {
                Ok(bytes) => {
                    let byte_count = bytes.len().min(output.remaining());
                    output.put_slice(&bytes[..byte_count]);
                    reader.consume(byte_count);
                    return Poll::Ready(Ok(()));
                }
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                Err(error) => return Poll::Ready(Err(error)),
            }
            let range = ready!(socket.poll_record(context))?;
            let mut record = &socket.input[range];
            while !record.is_empty() && connection.read_tls(&mut record)? > 0 {}
            connection.process_new_packets().map_err(io::Error::other)?;
        }
    }
}

impl AsyncWrite for RustlsStream {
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

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let Self { socket, connection } = self.get_mut();
        ready!(socket.poll_send(context))?;
        let byte_count = connection.writer().write_vectored(slices)?;
        while connection.wants_write() {
            connection.write_tls(socket.get_output())?;
        }
        Poll::Ready(Ok(byte_count))
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.socket.poll_send(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.poll_flush(context)
    }
}
