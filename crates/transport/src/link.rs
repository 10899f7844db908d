//! The boundary between the transport and a real or simulated network.

use std::io;

use futures::future::BoxFuture;
use tokio::io::{AsyncRead, AsyncWrite};
use truckee_format::PublicKey;
use truckee_protocol::ServerEntry;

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

/// Opens links to servers.
pub trait Network: Send + Sync {
    /// Connects to `server`. The caller applies the timeout, and compares the link's `peer_key`
    /// with `server.id` before it writes to the stream.
    fn connect(&self, server: &ServerEntry) -> BoxFuture<'static, io::Result<Link>>;
}
