//! Links over TLS 1.3 and TCP.

mod handshake;
mod identity;
mod randomness;
mod record;
mod socket;
mod stream;

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use rustix::process::{Resource, getrlimit};
use rustls::{ClientConfig, ServerConfig};
use tokio::net::{TcpListener, TcpSocket, TcpStream, ToSocketAddrs, lookup_host};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout};
use truckee_format::SigningKey;
use truckee_listener::accept_tcp_connection;
use truckee_protocol::ServerEntry;

use crate::{Handler, Link, Network, RosterCell, ServeBudget, serve_link};
use handshake::{accept_link, connect_link};
use identity::{create_client_config, create_server_config};

const LISTEN_BACKLOG: u32 = 4096;
/// Further connections wait in the listen backlog.
const MAX_HANDSHAKE_COUNT: usize = 1024;
/// Further connections are closed at once.
const MAX_CONNECTION_COUNT: usize = 32768;
/// The descriptors that incoming connections leave to the store and to outgoing connections, if
/// that is under a quarter of the process's limit.
const MAX_RESERVED_DESCRIPTOR_COUNT: u64 = 2048;
/// The least time between two warnings about closed connections.
const WARNING_INTERVAL: Duration = Duration::from_secs(10);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(4);

/// Connects to the addresses in the roster.
pub struct TlsNetwork(Arc<ClientConfig>);

impl TlsNetwork {
    /// Creates a network whose connections prove `key`.
    pub fn new(key: Arc<SigningKey>) -> Self {
        Self(create_client_config(&key))
    }
}

impl Network for TlsNetwork {
    fn connect(&self, server: &ServerEntry) -> BoxFuture<'static, io::Result<Link>> {
        let (config, address) = (self.0.clone(), server.address.clone());
        async move { connect_link(config, TcpStream::connect(address).await?).await }.boxed()
    }
}

/// A server's listening socket.
pub struct TlsListener {
    listener: TcpListener,
    local_address: SocketAddr,
    config: Arc<ServerConfig>,
}

impl TlsListener {
    /// Listens on the first address to which `address` resolves. Connections prove `key`.
    pub async fn bind(address: impl ToSocketAddrs, key: Arc<SigningKey>) -> io::Result<Self> {
        let address = lookup_host(address).await?.next().ok_or(io::ErrorKind::AddrNotAvailable)?;
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        let listener = socket.listen(LISTEN_BACKLOG)?;
        let local_address = listener.local_addr()?;
        Ok(Self { listener, local_address, config: create_server_config(&key) })
    }

    /// Returns the bound address.
    pub fn local_address(&self) -> SocketAddr {
        self.local_address
    }

    /// Serves connections and never returns. Dropping the future closes all of them.
    pub async fn serve(self, roster: RosterCell, handler: Arc<dyn Handler>) {
        self.serve_adapted(roster, handler, |link| link).await;
    }

    /// Like [`Self::serve`], and passes each authenticated link through `adapt_link` first.
    pub async fn serve_adapted(
        self,
        roster: RosterCell,
        handler: Arc<dyn Handler>,
        adapt_link: impl Fn(Link) -> Link + Clone + Send + 'static,
    ) {
        let (listeners, budget) = ([self.listener], ServeBudget::default());
        let handshake_permits = Arc::new(Semaphore::new(MAX_HANDSHAKE_COUNT));
        let mut connections = JoinSet::new();
        let mut next_warning_time = Instant::now();
        loop {
            let permit = handshake_permits.clone().acquire_owned().await;
            let (stream, address) = accept_tcp_connection("server", &listeners).await;
            while connections.try_join_next().is_some() {}
            let limit = get_connection_limit();
            if connections.len() >= limit {
                if Instant::now() >= next_warning_time {
                    next_warning_time = Instant::now() + WARNING_INTERVAL;
                    tracing::warn!(limit, "too many connections; check the limit of open files");
                }
                continue;
            }
            // Boxed, so that the handshake's state is freed when it ends.
            let handshake =
                Box::pin(timeout(HANDSHAKE_TIMEOUT, accept_link(self.config.clone(), stream)));
            let (roster, handler, budget) = (roster.clone(), handler.clone(), budget.clone());
            let adapt_link = adapt_link.clone();
            connections.spawn(async move {
                let accepted = handshake.await.unwrap_or_else(|elapsed| Err(elapsed.into()));
                drop(permit);
                match accepted {
                    Ok(link) => serve_link(adapt_link(link), roster, handler, budget).await,
                    Err(error) => tracing::debug!(%address, %error, "TLS handshake failed"),
                }
            });
        }
    }
}

/// Reads `RLIMIT_NOFILE` each time, because `prlimit` can change it while the server runs.
fn get_connection_limit() -> usize {
    let descriptor_limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    let reserved_count = MAX_RESERVED_DESCRIPTOR_COUNT.min(descriptor_limit / 4);
    (descriptor_limit - reserved_count).min(MAX_CONNECTION_COUNT as u64) as usize
}
