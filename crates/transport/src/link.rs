//! The boundary between the transport and a real or simulated network.

use std::io;
use std::time::Duration;

use futures::future::BoxFuture;
use rustix::time::{ClockId, clock_gettime};
use tokio::io::{AsyncRead, AsyncWrite};
use truckee_format::PublicKey;
use truckee_protocol::{BootTime, ServerEntry};

/// A reliable, ordered byte stream.
pub trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Stream for T {}

/// A confidential stream to a peer that has proved its key.
pub struct Link {
    /// The stream.
    pub stream: Box<dyn Stream>,
    /// The key that the peer proved.
    pub peer_key: PublicKey,
    /// A value that both ends share, and that no other link has.
    pub channel_binding: [u8; 32],
}

/// Opens links to servers, and reads the local machine's clock for leases.
pub trait Network: Send + Sync {
    /// Resolves the host name in `address` for a following [`Network::connect`].
    fn resolve_address(&self, _address: &str) -> BoxFuture<'static, io::Result<()>> {
        Box::pin(std::future::ready(Ok(())))
    }

    /// Connects to `server`. The caller applies the timeout, and compares the link's `peer_key`
    /// with `server.id` before it writes to the stream.
    fn connect(&self, server: &ServerEntry) -> BoxFuture<'static, io::Result<Link>>;

    /// Reads `CLOCK_BOOTTIME`.
    fn get_boot_time(&self) -> BootTime {
        let time = clock_gettime(ClockId::Boottime);
        BootTime(Duration::try_from(time).expect("CLOCK_BOOTTIME is not negative"))
    }

    /// Reads the wall clock.
    fn get_wall_time(&self) -> std::time::SystemTime {
        std::time::SystemTime::now()
    }
}
