//! Lies below the level of messages.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Instant, Sleep, sleep};
use truckee_protocol::MAX_MESSAGE_BYTES;
use truckee_transport::Stream;

use super::Lie;
use crate::Random;

/// Shorter than a pool's stall timeout, so that the connection always shows progress.
const TRICKLE_INTERVAL: Duration = Duration::from_millis(900);
const TRICKLE_BYTES: usize = 16;
/// The bytes at the start of a write in which length fields are dense.
const HEADER_REGION_BYTES: usize = 32;

pub(super) struct LyingStream {
    inner: Box<dyn Stream>,
    lie: Lie,
    random: Random,
    /// The writes that still pass unchanged, so that the lie starts in any phase of a connection.
    honest_write_count: u64,
    timer: Pin<Box<Sleep>>,
}

impl LyingStream {
    pub(super) fn new(inner: Box<dyn Stream>, lie: Lie, mut random: Random) -> Self {
        let honest_write_count = random.generate_in(0..=3);
        Self { inner, lie, random, honest_write_count, timer: Box::pin(sleep(Duration::ZERO)) }
    }

    fn corrupt_bytes(&mut self, bytes: &mut [u8]) {
        if self.lie == Lie::SendMalformedFrames {
            let position = self.random.generate_skewed(bytes.len() as u64 - 1);
            bytes[position as usize] ^= 1 << self.random.generate_index(8);
        } else {
            let inner_position = self.random.generate_index(bytes.len().min(HEADER_REGION_BYTES));
            let position = self.random.choose_item(&[0, inner_position]);
            let length = self.random.choose_item(&[u32::MAX, 1 << 30, MAX_MESSAGE_BYTES as u32]);
            bytes[position..]
                .iter_mut()
                .zip(length.to_le_bytes())
                .for_each(|(old, new)| *old = new);
        }
    }
}

impl AsyncRead for LyingStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.inner).poll_read(context, buffer)
    }
}

impl AsyncWrite for LyingStream {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        if self.honest_write_count > 0 || bytes.is_empty() {
            self.honest_write_count = self.honest_write_count.saturating_sub(1);
            return Pin::new(&mut self.inner).poll_write(context, bytes);
        }
        match self.lie {
            Lie::StaySilent => Poll::Ready(Ok(bytes.len())),
            Lie::Trickle => {
                ready!(self.timer.as_mut().poll(context));
                let prefix = &bytes[..bytes.len().min(TRICKLE_BYTES)];
                let result = ready!(Pin::new(&mut self.inner).poll_write(context, prefix));
                self.timer.as_mut().reset(Instant::now() + TRICKLE_INTERVAL);
                Poll::Ready(result)
            }
            _ => {
                let mut bytes = bytes.to_vec();
                self.corrupt_bytes(&mut bytes);
                Pin::new(&mut self.inner).poll_write(context, &bytes)
            }
        }
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.inner).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.inner).poll_shutdown(context)
    }
}
