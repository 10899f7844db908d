//! An in-process network on duplex streams.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::{BoxFuture, ready};
use parking_lot::Mutex;
use tokio::task::JoinSet;
use truckee_format::{PublicKey, hash_record};
use truckee_protocol::{ServerEntry, ServerId};

use crate::{Handler, Link, Network, RosterCell, ServeBudget, serve_link};

const STREAM_BUFFER_BYTES: usize = 256 << 10;

/// Connects pools to handlers in one process. Clones share the same servers.
#[derive(Clone, Default)]
pub struct MemoryNetwork(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    servers: BTreeMap<ServerId, Server>,
    link_count: u64,
}

struct Server {
    roster: RosterCell,
    handler: Arc<dyn Handler>,
    budget: ServeBudget,
    connections: JoinSet<()>,
}

struct Endpoint {
    network: MemoryNetwork,
    key: PublicKey,
}

impl MemoryNetwork {
    /// Creates a network without servers.
    pub fn new() -> Self {
        Self::default()
    }

    /// Serves `id` with `handler`, and closes the connections of any earlier handler.
    pub fn add_server(&self, id: ServerId, roster: RosterCell, handler: Arc<dyn Handler>) {
        let server =
            Server { roster, handler, budget: ServeBudget::default(), connections: JoinSet::new() };
        let _replaced = self.0.lock().servers.insert(id, server);
    }

    /// Closes the connections of `id` and refuses new ones.
    pub fn remove_server(&self, id: ServerId) {
        let _removed = self.0.lock().servers.remove(&id);
    }

    /// Returns the network as the holder of `key` uses it.
    pub fn create_endpoint(&self, key: PublicKey) -> Arc<dyn Network> {
        Arc::new(Endpoint { network: self.clone(), key })
    }
}

impl Endpoint {
    fn open_link(&self, id: ServerId) -> io::Result<Link> {
        let mut state = self.network.0.lock();
        state.link_count += 1;
        let channel_binding = hash_record("memory link", &state.link_count).0;
        let server = state.servers.get_mut(&id).ok_or(io::ErrorKind::ConnectionRefused)?;
        let (client_stream, server_stream) = tokio::io::duplex(STREAM_BUFFER_BYTES);
        while server.connections.try_join_next().is_some() {}
        server.connections.spawn(serve_link(
            Link { stream: Box::new(server_stream), peer_key: self.key, channel_binding },
            server.roster.clone(),
            server.handler.clone(),
            server.budget.clone(),
        ));
        Ok(Link { stream: Box::new(client_stream), peer_key: id.0, channel_binding })
    }
}

impl Network for Endpoint {
    fn connect(&self, server: &ServerEntry) -> BoxFuture<'static, io::Result<Link>> {
        ready(self.open_link(server.id)).boxed()
    }
}
