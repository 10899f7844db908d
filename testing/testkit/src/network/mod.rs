//! Simulated machines and the TCP-like connections between them.
//!
//! A partition delays bytes and never reorders or drops them, as TCP retransmits. Bytes are lost
//! only with their connection.

mod process;
mod state;
mod stream;

use std::hash::Hasher;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
pub use process::Process;
use state::{NodeState, State};
use truckee_format::PublicKey;

use crate::Random;

/// One machine. It runs at most one [`Process`] at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Node(usize);

/// The one-way delay of every write.
#[derive(Clone, Copy, Debug)]
pub struct Latency {
    /// The least delay.
    pub base: Duration,
    /// The most that is added at random, in whole milliseconds.
    pub jitter: Duration,
}

impl Default for Latency {
    fn default() -> Self {
        Self { base: Duration::from_millis(1), jitter: Duration::from_millis(1) }
    }
}

/// The frame bytes that one node has moved, over all its processes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct NodeTraffic {
    /// The bytes that it wrote.
    pub sent_bytes: u64,
    /// The bytes that it read.
    pub received_bytes: u64,
}

/// A seeded network on tokio's clock. Clones are handles to the same network.
#[derive(Clone)]
pub struct SimulatedNetwork(Arc<Mutex<State>>);

impl SimulatedNetwork {
    /// Creates a network without nodes.
    pub fn new(random: Random, latency: Latency) -> Self {
        Self(Arc::new(Mutex::new(State::new(random, latency))))
    }

    /// Adds a machine whose connections prove `key`.
    pub fn add_node(&self, key: PublicKey) -> Node {
        let mut state = self.0.lock();
        let node = Node(state.nodes.len());
        state.nodes.push(NodeState::new(key));
        state.nodes_by_key.insert(key, node);
        node
    }

    /// Returns every node.
    pub fn list_nodes(&self) -> Vec<Node> {
        (0..self.0.lock().nodes.len()).map(Node).collect()
    }

    /// Kills any process of `node`, restores its power and starts a new process.
    pub fn start_process(&self, node: Node) -> Process {
        self.kill_process(node);
        let mut state = self.0.lock();
        let node_state = &mut state.nodes[node.0];
        (node_state.is_running, node_state.has_power) = (true, true);
        let generation = node_state.generation;
        state.wake_waiters();
        Process::new(self.clone(), node, generation)
    }

    /// Kills the process of `node`. Peers receive a random prefix of its bytes in flight, then the
    /// end of the stream, and new connections are refused.
    pub fn kill_process(&self, node: Node) {
        // The listener owns a server, whose destructor may use the network.
        let _listener = self.0.lock().kill_process(node);
    }

    /// Kills the process of `node` inside its next stream write after `write_count` more.
    pub fn kill_after_writes(&self, node: Node, write_count: u64) {
        self.0.lock().nodes[node.0].remaining_write_count = Some(write_count);
    }

    /// Kills the process of `node` silently: peers learn nothing until its next process starts.
    pub fn cut_power(&self, node: Node) {
        self.0.lock().nodes[node.0].has_power = false;
        self.kill_process(node);
    }

    /// Returns whether `node` has a process, paused or not.
    pub fn is_running(&self, node: Node) -> bool {
        self.0.lock().nodes[node.0].is_running
    }

    /// Pauses or resumes the process of `node`. Its timers expire meanwhile, so to the process
    /// this is also a clock that jumps forward.
    pub fn set_paused(&self, node: Node, is_paused: bool) {
        let mut state = self.0.lock();
        state.nodes[node.0].is_paused = is_paused;
        state.wake_waiters();
    }

    /// Suspends every machine for `duration`: boot clocks advance, so leases expire, while `Instant`
    /// and timers do not. Pause a node as well to resume it later than the others.
    pub fn suspend_machines(&self, duration: Duration) {
        self.0.lock().suspended_duration += duration;
    }

    /// Like [`Self::suspend_machines`], but the boot clock of `node` stops, as a hypervisor's pause can make it.
    pub fn stop_boot_clock(&self, node: Node, duration: Duration) {
        self.suspend_machines(duration);
        self.rewind_boot_clock(node, duration);
    }

    /// Makes the boot clock of `node` omit the last `duration`, as if a hypervisor had stopped it for that long.
    pub fn rewind_boot_clock(&self, node: Node, duration: Duration) {
        self.0.lock().nodes[node.0].stopped_duration += duration;
    }

    /// Returns the true wall clock.
    pub fn get_wall_clock(&self) -> Arc<crate::SimulatedWallClock> {
        self.0.lock().wall_clock.clone()
    }

    /// Sets the wall clock of `node` ahead of the true one by `offset_seconds`, or behind if that is negative.
    pub fn set_clock_offset(&self, node: Node, offset_seconds: i64) {
        self.0.lock().nodes[node.0].clock_offset_seconds = offset_seconds;
    }

    /// Adds `delay` to everything that `node` sends or receives from now on.
    pub fn set_extra_delay(&self, node: Node, delay: Duration) {
        self.0.lock().nodes[node.0].extra_delay = delay;
    }

    /// Limits each direction of the link of `node`, which all its connections share.
    pub fn set_link_rate(&self, node: Node, bits_per_second: Option<u32>) {
        self.0.lock().nodes[node.0].bits_per_second = bits_per_second;
    }

    /// Makes the limited link of `node` carry up to 256 KiB of one connection before any of the next.
    /// Small writes bypass that queue, so their round trips do not show the load.
    pub fn enable_deep_queue(&self, node: Node) {
        self.0.lock().nodes[node.0].has_deep_queue = true;
    }

    /// Creates an MTU black hole: a larger write from or to `node` stalls its direction of the connection.
    pub fn limit_packet_size(&self, node: Node, max_sent_bytes: usize, max_received_bytes: usize) {
        self.0.lock().nodes[node.0].max_packet_bytes = [max_sent_bytes, max_received_bytes];
    }

    /// Holds back everything that `sources` send to `destinations`. The reverse direction works.
    pub fn block_direction(&self, sources: &[Node], destinations: &[Node]) {
        self.add_to_block_counts(sources, destinations, 1);
    }

    /// Undoes one [`Self::block_direction`]. Other partitions stay.
    pub fn unblock_direction(&self, sources: &[Node], destinations: &[Node]) {
        self.add_to_block_counts(sources, destinations, -1);
        self.0.lock().wake_waiters();
    }

    fn add_to_block_counts(&self, sources: &[Node], destinations: &[Node], difference: isize) {
        let mut state = self.0.lock();
        for source in sources {
            for destination in destinations {
                let count = state.blocked_routes.entry((*source, *destination)).or_default();
                *count = count.saturating_add_signed(difference);
            }
        }
    }

    /// Cuts `nodes` off from all others, in both directions.
    pub fn isolate_nodes(&self, nodes: &[Node]) {
        let mut others = self.list_nodes();
        others.retain(|node| !nodes.contains(node));
        self.block_direction(nodes, &others);
        self.block_direction(&others, nodes);
    }

    /// Ends every partition.
    pub fn heal_partitions(&self) {
        let mut state = self.0.lock();
        state.blocked_routes.clear();
        state.wake_waiters();
    }

    /// Resets each connection of `node` with a probability of `percent` in 100.
    pub fn reset_connections(&self, node: Node, percent: u64) {
        self.0.lock().reset_connections(node, percent);
    }

    /// Makes the open connections of `node` deliver nothing more, as after a NAT's timeout.
    pub fn drop_connections_silently(&self, node: Node) {
        self.0.lock().drop_connections_silently(node);
    }

    /// Returns the totals of `node`.
    pub fn get_traffic(&self, node: Node) -> NodeTraffic {
        self.0.lock().nodes[node.0].traffic
    }

    /// Returns the bytes that all nodes have sent.
    pub fn count_sent_bytes(&self) -> u64 {
        self.0.lock().nodes.iter().map(|node| node.traffic.sent_bytes).sum()
    }

    /// Returns a digest of the time, connection, length and first bytes of every write so far.
    pub fn get_trace_digest(&self) -> u64 {
        self.0.lock().trace.finish()
    }
}
