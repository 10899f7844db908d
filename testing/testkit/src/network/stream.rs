//! The byte stream of one socket.

use std::hash::Hash;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, Waker, ready};

use bytes::Bytes;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Instant, Sleep, sleep_until};

use super::SimulatedNetwork;
use super::state::SocketId;

/// The most bytes in flight in one direction.
const WINDOW_BYTES: usize = 256 << 10;
/// Through a link with a limited rate, TCP's congestion window holds this fraction of a second.
const LIMITED_WINDOWS_PER_SECOND: usize = 500;
const MIN_WINDOW_BYTES: usize = 8 << 10;
/// The bytes of each write that enter the trace digest.
const TRACED_BYTES: usize = 128;

/// After its process is killed, every operation is pending forever.
pub(super) struct SimulatedStream {
    network: SimulatedNetwork,
    id: SocketId,
    timer: Pin<Box<Sleep>>,
}

impl SimulatedStream {
    pub(super) fn new(network: SimulatedNetwork, id: SocketId) -> Self {
        Self { network, id, timer: Box::pin(sleep_until(Instant::now())) }
    }
}

impl Drop for SimulatedStream {
    fn drop(&mut self) {
        self.network.0.lock().close_socket(self.id);
    }
}

impl AsyncRead for SimulatedStream {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self { network, id, timer } = self.get_mut();
        let mut state = network.0.lock();
        if !state.is_socket_open(*id) {
            return Poll::Pending;
        }
        let socket = state.get_socket(*id);
        let node = socket.node;
        socket.read_waker = Some(context.waker().clone());
        let Some(&(arrival_time, _)) = socket.incoming.front() else { return Poll::Pending };
        if arrival_time > Instant::now() {
            if timer.deadline() != arrival_time {
                timer.as_mut().reset(arrival_time);
            }
            ready!(timer.as_mut().poll(context));
        }
        let source = state.get_socket(*id ^ 1).node;
        if state.nodes[node.0].is_paused || !state.is_route_open(source, node) {
            state.waiters.push(context.waker().clone());
            return Poll::Pending;
        }
        let socket = state.get_socket(*id);
        let byte_count = socket.incoming[0].1.len().min(buffer.remaining());
        if byte_count > 0 {
            buffer.put_slice(&socket.incoming[0].1.split_to(byte_count));
            socket.incoming.pop_front_if(|(_, chunk)| chunk.is_empty());
            socket.incoming_bytes -= byte_count;
            state.nodes[node.0].traffic.received_bytes += byte_count as u64;
            state.get_socket(*id ^ 1).write_waker.take().into_iter().for_each(Waker::wake);
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for SimulatedStream {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let (id, mut state) = (self.id, self.network.0.lock());
        if !state.is_socket_open(id) {
            return Poll::Pending;
        } else if bytes.is_empty() {
            return Poll::Ready(Ok(0));
        }
        let (node, destination) = (state.get_socket(id).node, state.get_socket(id ^ 1).node);
        if state.nodes[node.0].is_paused {
            state.waiters.push(context.waker().clone());
            return Poll::Pending;
        }
        let route = [node, destination];
        let nodes = route.iter().map(|node| &state.nodes[node.0]);
        let rate = nodes.filter(|it| !it.has_deep_queue).filter_map(|it| it.bits_per_second).min();
        let (window_bytes, max_write_bytes) = rate.map_or((WINDOW_BYTES, WINDOW_BYTES), |rate| {
            let window_bytes = MIN_WINDOW_BYTES.max(rate as usize / 8 / LIMITED_WINDOWS_PER_SECOND);
            (window_bytes, window_bytes / 2)
        });
        let free_bytes = window_bytes.saturating_sub(state.get_socket(id ^ 1).incoming_bytes);
        if free_bytes == 0 {
            state.get_socket(id).write_waker = Some(context.waker().clone());
            return Poll::Pending;
        }
        let bytes = &bytes[..bytes.len().min(free_bytes).min(max_write_bytes)];
        match &mut state.nodes[node.0].remaining_write_count {
            Some(0) => {
                drop(state);
                self.network.kill_process(node);
                return Poll::Pending;
            }
            Some(write_count) => *write_count -= 1,
            None => {}
        }
        let now = Instant::now();
        (now - state.start_time, id, bytes.len(), &bytes[..bytes.len().min(TRACED_BYTES)])
            .hash(&mut state.trace);
        state.nodes[node.0].traffic.sent_bytes += bytes.len() as u64;
        let arrival_time =
            state.reserve_bandwidth(route, bytes.len()) + state.generate_delay(node, destination);
        let max_packet_bytes = (state.nodes[node.0].max_packet_bytes[0])
            .min(state.nodes[destination.0].max_packet_bytes[1]);
        state.get_socket(id ^ 1).is_unreachable |= bytes.len() > max_packet_bytes;
        state.get_socket(id ^ 1).push_chunk(arrival_time, Bytes::copy_from_slice(bytes));
        Poll::Ready(Ok(bytes.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        let mut state = self.network.0.lock();
        if state.is_socket_open(self.id) {
            state.get_socket(self.id ^ 1).push_chunk(Instant::now(), Bytes::new());
        }
        Poll::Ready(Ok(()))
    }
}
