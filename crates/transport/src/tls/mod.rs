//! Links over TLS 1.3 and TCP.

mod addresses;
mod event_loops;
mod handshake;
mod identity;
mod randomness;
mod record;
mod socket;
mod source_limit;
mod stream;

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use rustix::process::{Resource, getrlimit};
use rustls::{ClientConfig, ServerConfig};
use tokio::net::{TcpListener, ToSocketAddrs, lookup_host};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout};
use truckee_format::SigningKey;
use truckee_listener::{accept_tcp_connection, bind_service_listener};
use truckee_protocol::ServerEntry;

use crate::{Handler, Link, Network, RosterCell, ServeBudget, serve_link};
use addresses::{AddressCache, connect_any_address};
pub use event_loops::{EventLoops, start_runtime_thread};
use handshake::{accept_link, connect_link};
use identity::{create_client_config, create_server_config};
use source_limit::SourceCounts;

/// Further connections wait in the listen backlog.
const MAX_HANDSHAKE_COUNT: usize = 4096;
/// One source address gets this fraction of the handshakes and of the connections for its handshakes.
/// Its further connections are closed at once.
const SOURCE_LIMIT_DIVISOR: usize = 4;
/// Further connections are closed at once.
const MAX_CONNECTION_COUNT: usize = 32768;
/// The descriptors that incoming connections leave to the store and to outgoing connections, if
/// that is under a quarter of the process's limit.
const MAX_RESERVED_DESCRIPTOR_COUNT: u64 = 2048;
/// The least time between two warnings about closed connections.
const WARNING_INTERVAL: Duration = Duration::from_secs(10);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(4);

/// Connects to the addresses in the roster.
pub struct TlsNetwork {
    config: Arc<ClientConfig>,
    addresses: Arc<AddressCache>,
}

impl TlsNetwork {
    /// Creates a network whose connections prove `key`.
    pub fn new(key: Arc<SigningKey>) -> Self {
        let addresses = Arc::new(AddressCache::from_system_resolver());
        Self { config: create_client_config(&key), addresses }
    }
}

impl Network for TlsNetwork {
    fn resolve_address(&self, address: &str) -> BoxFuture<'static, io::Result<()>> {
        self.addresses.clone().refresh_name(address.into()).boxed()
    }

    fn connect(&self, server: &ServerEntry) -> BoxFuture<'static, io::Result<Link>> {
        let (config, addresses) =
            (self.config.clone(), self.addresses.get_addresses(&server.address));
        async move { connect_link(config, connect_any_address(&addresses).await?).await }.boxed()
    }
}

/// A server's listening socket.
pub struct TlsListener {
    listener: TcpListener,
    local_address: SocketAddr,
    config: Arc<ServerConfig>,
    budget: ServeBudget,
    event_loops: Arc<EventLoops>,
}

impl TlsListener {
    /// Listens on the first address to which `address` resolves. Connections prove `key`.
    pub async fn bind(address: impl ToSocketAddrs, key: Arc<SigningKey>) -> io::Result<Self> {
        let address = lookup_host(address).await?.next().ok_or(io::ErrorKind::AddrNotAvailable)?;
        let listener = bind_service_listener(address)?;
        let local_address = listener.local_addr()?;
        Ok(Self {
            listener,
            local_address,
            event_loops: EventLoops::new().into(),
            config: create_server_config(&key),
            budget: ServeBudget::default(),
        })
    }

    /// Replaces the default memory limits.
    pub fn with_budget(self, budget: ServeBudget) -> Self {
        Self { budget, ..self }
    }

    /// Returns the bound address.
    pub fn local_address(&self) -> SocketAddr {
        self.local_address
    }

    /// Returns the loops that serve the connections. There is one until the caller adds more.
    pub fn get_event_loops(&self) -> Arc<EventLoops> {
        self.event_loops.clone()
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
        let (listeners, budget) = ([self.listener], self.budget);
        let handshake_permits = Arc::new(Semaphore::new(MAX_HANDSHAKE_COUNT));
        let source_counts = SourceCounts::default();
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
            let source_limit = limit.min(MAX_HANDSHAKE_COUNT).div_ceil(SOURCE_LIMIT_DIVISOR);
            let Some(source_permit) = source_counts.acquire_permit(address.ip(), source_limit)
            else {
                if Instant::now() >= next_warning_time {
                    next_warning_time = Instant::now() + WARNING_INTERVAL;
                    tracing::warn!(%address, source_limit, "too many TLS handshakes from one address");
                }
                continue;
            };
            // Boxed, so that the handshake's state is freed when it ends.
            let handshake =
                Box::pin(timeout(HANDSHAKE_TIMEOUT, accept_link(self.config.clone(), stream)));
            let (roster, handler, budget) = (roster.clone(), handler.clone(), budget.clone());
            let adapt_link = adapt_link.clone();
            let connection = Box::pin(async move {
                let accepted = handshake.await.unwrap_or_else(|elapsed| Err(elapsed.into()));
                drop((permit, source_permit));
                match accepted {
                    Ok(link) => serve_link(adapt_link(link), roster, handler, budget).await,
                    Err(error) => tracing::debug!(%address, %error, "TLS handshake failed"),
                }
            });
            connections.spawn(self.event_loops.clone().run_connection(connection));
        }
    }
}

/// Reads `RLIMIT_NOFILE` each time, because `prlimit` can change it while the server runs.
fn get_connection_limit() -> usize {
    let descriptor_limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    let reserved_count = MAX_RESERVED_DESCRIPTOR_COUNT.min(descriptor_limit / 4);
    (descriptor_limit - reserved_count).min(MAX_CONNECTION_COUNT as u64) as usize
}
