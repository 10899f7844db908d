//! The nodes, connections and partitions of one network.

use std::collections::{BTreeMap, VecDeque};
use std::hash::DefaultHasher;
use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

use bytes::Bytes;
use tokio::task::AbortHandle;
use tokio::time::Instant;
use truckee_format::PublicKey;
use truckee_transport::Link;

use super::{Latency, Node, NodeTraffic};
use crate::Random;

/// Writes of up to this size bypass a deep queue.
const MAX_UNQUEUED_BYTES: usize = 8 << 10;

pub(super) type Listener = Arc<dyn Fn(Link) + Send + Sync>;

pub(super) struct NodeState {
    pub(super) key: PublicKey,
    /// Counts kills. A process of an earlier generation is dead.
    pub(super) generation: u64,
    pub(super) is_running: bool,
    pub(super) is_paused: bool,
    pub(super) has_power: bool,
    pub(super) extra_delay: Duration,
    /// The time that its boot clock has missed.
    pub(super) stopped_duration: Duration,
    pub(super) clock_offset_seconds: i64,
    /// The limit of each direction, if any.
    pub(super) bits_per_second: Option<u32>,
    /// Whether the limited link queues a whole window of each connection, so that they alternate in bursts.
    pub(super) has_deep_queue: bool,
    /// When the limited link has sent, and received, everything that is queued for it.
    link_idle_times: [Option<Instant>; 2],
    /// The largest write that the node can send, and receive.
    pub(super) max_packet_bytes: [usize; 2],
    pub(super) remaining_write_count: Option<u64>,
    pub(super) listener: Option<Listener>,
    pub(super) tasks: Vec<AbortHandle>,
    pub(super) traffic: NodeTraffic,
}

impl NodeState {
    pub(super) fn new(key: PublicKey) -> Self {
        Self {
            key,
            generation: 0,
            is_running: false,
            is_paused: false,
            has_power: true,
            extra_delay: Duration::ZERO,
            stopped_duration: Duration::ZERO,
            clock_offset_seconds: 0,
            bits_per_second: None,
            has_deep_queue: false,
            link_idle_times: [None; 2],
            max_packet_bytes: [usize::MAX; 2],
            remaining_write_count: None,
            listener: None,
            tasks: Vec::new(),
            traffic: NodeTraffic::default(),
        }
    }
}

/// One end of a connection, with the bytes that travel toward it.
pub(super) struct Socket {
    pub(super) node: Node,
    /// Arrival times and bytes. An empty chunk is the end of the stream.
    pub(super) incoming: VecDeque<(Instant, Bytes)>,
    pub(super) incoming_bytes: usize,
    pub(super) is_closed: bool,
    /// Whether the network discards everything that is sent to it.
    pub(super) is_unreachable: bool,
    pub(super) read_waker: Option<Waker>,
    pub(super) write_waker: Option<Waker>,
}

impl Socket {
    pub(super) fn new(node: Node) -> Self {
        Self {
            node,
            incoming: VecDeque::new(),
            incoming_bytes: 0,
            is_closed: false,
            is_unreachable: false,
            read_waker: None,
            write_waker: None,
        }
    }

    pub(super) fn push_chunk(&mut self, arrival_time: Instant, chunk: Bytes) {
        if !self.is_closed && !self.is_unreachable {
            self.incoming_bytes += chunk.len();
            self.incoming.push_back((arrival_time, chunk));
            self.read_waker.take().into_iter().for_each(Waker::wake);
        }
    }

    fn truncate_incoming(&mut self, chunk_count: usize) {
        self.incoming.truncate(chunk_count);
        self.incoming_bytes = self.incoming.iter().map(|(_, chunk)| chunk.len()).sum();
    }
}

/// Identifies a socket. Its peer's identifier differs in the lowest bit.
pub(super) type SocketId = u64;

pub(super) struct State {
    pub(super) random: Random,
    latency: Latency,
    pub(super) start_time: Instant,
    /// The time that has passed on the boot clocks, and not on tokio's clock.
    pub(super) suspended_duration: Duration,
    pub(super) wall_clock: Arc<crate::SimulatedWallClock>,
    pub(super) nodes: Vec<NodeState>,
    pub(super) nodes_by_key: BTreeMap<PublicKey, Node>,
    pub(super) sockets: BTreeMap<SocketId, Socket>,
    pub(super) next_socket_id: SocketId,
    /// The number of partitions that block each source from each destination.
    pub(super) blocked_routes: BTreeMap<(Node, Node), usize>,
    /// The tasks that a pause, a partition or a power loss holds up.
    pub(super) waiters: Vec<Waker>,
    pub(super) trace: DefaultHasher,
}

impl State {
    pub(super) fn new(random: Random, latency: Latency) -> Self {
        Self {
            random,
            latency,
            start_time: Instant::now(),
            suspended_duration: Duration::ZERO,
            wall_clock: Arc::new(crate::SimulatedWallClock::new()),
            nodes: Vec::new(),
            nodes_by_key: BTreeMap::new(),
            sockets: BTreeMap::new(),
            next_socket_id: 0,
            blocked_routes: BTreeMap::new(),
            waiters: Vec::new(),
            trace: DefaultHasher::new(),
        }
    }

    pub(super) fn wake_waiters(&mut self) {
        self.waiters.drain(..).for_each(Waker::wake);
    }

    pub(super) fn is_route_open(&self, source: Node, destination: Node) -> bool {
        self.nodes[source.0].has_power
            && self.nodes[destination.0].has_power
            && self.blocked_routes.get(&(source, destination)).is_none_or(|count| *count == 0)
    }

    pub(super) fn generate_delay(&mut self, source: Node, destination: Node) -> Duration {
        let jitter = self.random.generate_delay(self.latency.jitter.as_millis() as u64);
        self.latency.base
            + jitter
            + self.nodes[source.0].extra_delay
            + self.nodes[destination.0].extra_delay
    }

    /// Queues `byte_count` bytes on the limited links of a route, and returns when they have passed.
    pub(super) fn reserve_bandwidth(&mut self, route: [Node; 2], byte_count: usize) -> Instant {
        let mut time = Instant::now();
        for (direction, node) in route.into_iter().enumerate() {
            let NodeState { bits_per_second, link_idle_times, has_deep_queue, .. } =
                &mut self.nodes[node.0];
            if let Some(rate) = *bits_per_second
                && (!*has_deep_queue || byte_count > MAX_UNQUEUED_BYTES)
            {
                time = time.max(link_idle_times[direction].unwrap_or(time))
                    + Duration::from_secs(8 * byte_count as u64) / rate;
                link_idle_times[direction] = Some(time);
            }
        }
        time
    }

    pub(super) fn get_socket(&mut self, id: SocketId) -> &mut Socket {
        self.sockets.get_mut(&id).expect("a socket exists until both ends are closed")
    }

    /// Returns whether the socket `id` may still read and write.
    pub(super) fn is_socket_open(&self, id: SocketId) -> bool {
        self.sockets.get(&id).is_some_and(|socket| !socket.is_closed)
    }

    pub(super) fn close_socket(&mut self, id: SocketId) {
        if !self.is_socket_open(id) {
            return;
        }
        let arrival_time = Instant::now() + self.latency.base;
        let socket = self.get_socket(id);
        socket.is_closed = true;
        socket.truncate_incoming(0);
        let peer = self.get_socket(id ^ 1);
        peer.push_chunk(arrival_time, Bytes::new());
        peer.write_waker.take().into_iter().for_each(Waker::wake);
        if peer.is_closed {
            self.sockets.remove(&id);
            self.sockets.remove(&(id ^ 1));
        }
    }

    fn list_open_sockets(&self, node: Node) -> Vec<SocketId> {
        let open =
            self.sockets.iter().filter(|(_, socket)| socket.node == node && !socket.is_closed);
        open.map(|(id, _)| *id).collect()
    }

    pub(super) fn kill_process(&mut self, node: Node) -> Option<Listener> {
        for id in self.list_open_sockets(node) {
            let chunk_count = self.get_socket(id ^ 1).incoming.len();
            let kept_count = self.random.generate_index(chunk_count + 1);
            self.get_socket(id ^ 1).truncate_incoming(kept_count);
            self.close_socket(id);
        }
        let node_state = &mut self.nodes[node.0];
        node_state.generation += 1;
        (node_state.is_running, node_state.is_paused) = (false, false);
        node_state.remaining_write_count = None;
        node_state.tasks.drain(..).for_each(|task| task.abort());
        node_state.listener.take()
    }

    pub(super) fn drop_connections_silently(&mut self, node: Node) {
        for id in self.list_open_sockets(node) {
            self.get_socket(id).is_unreachable = true;
            self.get_socket(id ^ 1).is_unreachable = true;
        }
    }

    pub(super) fn reset_connections(&mut self, node: Node, percent: u64) {
        for id in self.list_open_sockets(node) {
            if self.random.generate_bool(percent) {
                for end in [id, id ^ 1] {
                    let socket = self.get_socket(end);
                    socket.truncate_incoming(0);
                    socket.push_chunk(Instant::now(), Bytes::new());
                    socket.write_waker.take().into_iter().for_each(Waker::wake);
                }
            }
        }
    }
}
