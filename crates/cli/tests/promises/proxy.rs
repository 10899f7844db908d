//! A loopback TCP proxy that can block each direction between any two nodes.

use std::collections::BTreeSet;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::watch;

/// The index of a server, the manager or a client.
pub type Node = usize;
/// The sender and the receiver of bytes.
type Direction = (Node, Node);

#[derive(Clone)]
struct Controls {
    blocked_directions: watch::Sender<BTreeSet<Direction>>,
    /// Each notification closes the open connections to its servers, or all for `None`.
    reset_signal: watch::Sender<Option<Vec<Node>>>,
}

pub struct Proxy {
    runtime: Runtime,
    controls: Controls,
}

impl Controls {
    /// Like TCP, a blocked direction delays bytes and delivers them when it is unblocked.
    async fn forward_bytes(
        &self,
        direction: Direction,
        mut input: ReadHalf<'_>,
        mut output: WriteHalf<'_>,
    ) -> io::Result<()> {
        let (mut blocked, mut buffer) = (self.blocked_directions.subscribe(), vec![0; 64 << 10]);
        loop {
            let result = input.read(&mut buffer).await;
            drop(blocked.wait_for(|directions| !directions.contains(&direction)).await);
            match result? {
                0 => return output.shutdown().await,
                byte_count => output.write_all(&buffer[..byte_count]).await?,
            }
        }
    }

    async fn forward_connection(
        self,
        (caller, server): Direction,
        mut inbound: TcpStream,
        address: SocketAddr,
    ) -> io::Result<()> {
        let (mut reset, mut outbound) =
            (self.reset_signal.subscribe(), TcpStream::connect(address).await?);
        inbound.set_nodelay(true).and(outbound.set_nodelay(true))?;
        let ((requests, reply_sink), (replies, request_sink)) = (inbound.split(), outbound.split());
        let forwarding = futures::future::try_join(
            self.forward_bytes((caller, server), requests, request_sink),
            self.forward_bytes((server, caller), replies, reply_sink),
        );
        let wait_for_reset = async {
            while reset.changed().await.is_ok()
                && reset.borrow().as_ref().is_some_and(|servers| !servers.contains(&server))
            {
            }
        };
        tokio::select! {
            biased;
            () = wait_for_reset => Ok(()),
            result = forwarding => result.map(drop),
        }
    }
}

impl Proxy {
    pub fn start() -> Self {
        let runtime = Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
        let (blocked_directions, reset_signal) = Default::default();
        Self { runtime, controls: Controls { blocked_directions, reset_signal } }
    }

    /// Returns the address through which `caller` reaches `server`, which listens on `address`.
    pub fn add_route(&self, caller: Node, server: Node, address: SocketAddr) -> SocketAddr {
        let listener = self.runtime.block_on(TcpListener::bind((Ipv4Addr::LOCALHOST, 0))).unwrap();
        let (route_address, controls) = (listener.local_addr().unwrap(), self.controls.clone());
        self.runtime.spawn(async move {
            loop {
                let (stream, _) = listener.accept().await.expect("the proxy accepts a connection");
                tokio::spawn(controls.clone().forward_connection(
                    (caller, server),
                    stream,
                    address,
                ));
            }
        });
        route_address
    }

    /// Delays all bytes from `senders` to `receivers`. The reverse direction still works.
    pub fn block_direction(&self, senders: &[Node], receivers: &[Node]) {
        self.controls.blocked_directions.send_modify(|directions| {
            for sender in senders {
                directions.extend(receivers.iter().map(|receiver| (*sender, *receiver)));
            }
        });
    }

    pub fn block_both_directions(&self, first: &[Node], second: &[Node]) {
        self.block_direction(first, second);
        self.block_direction(second, first);
    }

    pub fn unblock_all_directions(&self) {
        self.controls.blocked_directions.send_modify(BTreeSet::clear);
    }

    /// Closes every connection and discards the bytes in flight.
    pub fn reset_connections(&self) {
        self.controls.reset_signal.send_replace(None);
    }

    /// Like [`Self::reset_connections`], for the connections to `servers`.
    pub fn reset_connections_to(&self, servers: &[Node]) {
        self.controls.reset_signal.send_replace(Some(servers.to_vec()));
    }
}
