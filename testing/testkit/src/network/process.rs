//! One run of a program on a node.

use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::task::JoinHandle;
use truckee_format::hash_record;
use truckee_protocol::{BootTime, ServerEntry};
use truckee_transport::{Link, Network};

use super::state::Socket;
use super::stream::SimulatedStream;
use super::{Node, SimulatedNetwork};

/// A process, which is also the [`Network`] of its pool.
///
/// A kill aborts the tasks from [`Process::spawn_task`]. Tasks that production code spawned may run
/// on until they time out, but their streams and disk are fenced, so nothing observes them.
#[derive(Clone)]
pub struct Process {
    network: SimulatedNetwork,
    node: Node,
    generation: u64,
}

impl Process {
    pub(super) fn new(network: SimulatedNetwork, node: Node, generation: u64) -> Self {
        Self { network, node, generation }
    }

    /// Returns the machine that runs the process.
    pub fn get_node(&self) -> Node {
        self.node
    }

    /// Returns whether the process has not been killed.
    pub fn is_alive(&self) -> bool {
        self.network.0.lock().nodes[self.node.0].generation == self.generation
    }

    /// Kills the process unless it is dead.
    pub fn kill_process(&self) {
        if self.is_alive() {
            self.network.kill_process(self.node);
        }
    }

    fn poll_runnable(&self, context: &mut Context<'_>) -> Poll<()> {
        let mut state = self.network.0.lock();
        let node_state = &state.nodes[self.node.0];
        if node_state.generation != self.generation {
            Poll::Pending
        } else if node_state.is_paused {
            state.waiters.push(context.waker().clone());
            Poll::Pending
        } else {
            Poll::Ready(())
        }
    }

    /// Returns a future that polls `future` only while the process is alive and not paused.
    pub fn guard_future<F: Future>(&self, future: F) -> impl Future<Output = F::Output> + use<F> {
        let (process, mut future) = (self.clone(), Box::pin(future));
        poll_fn(move |context| {
            ready!(process.poll_runnable(context));
            future.as_mut().poll(context)
        })
    }

    /// Runs `future` as a task of the process. A kill cancels it.
    pub fn spawn_task<F>(&self, future: F) -> JoinHandle<F::Output>
    where
        F: Future<Output: Send + 'static> + Send + 'static,
    {
        let task = tokio::spawn(self.guard_future(future));
        if self.is_alive() {
            let tasks = &mut self.network.0.lock().nodes[self.node.0].tasks;
            tasks.retain(|task| !task.is_finished());
            tasks.push(task.abort_handle());
        } else {
            task.abort();
        }
        task
    }

    /// Accepts connections from now on, and runs `serve` on each as a task.
    pub fn accept_links<F>(&self, serve: impl Fn(Link) -> F + Send + Sync + 'static)
    where
        F: Future<Output = ()> + Send + 'static,
    {
        if self.is_alive() {
            let process = self.clone();
            let listener = Arc::new(move |link| drop(process.spawn_task(serve(link))));
            self.network.0.lock().nodes[self.node.0].listener = Some(listener);
        }
    }

    async fn open_link(self, target: Node) -> io::Result<Link> {
        let delay = self.network.0.lock().generate_delay(self.node, target);
        tokio::time::sleep(2 * delay).await;
        poll_fn(|context| {
            ready!(self.poll_runnable(context));
            let mut state = self.network.0.lock();
            if state.is_route_open(self.node, target) && state.is_route_open(target, self.node) {
                return Poll::Ready(());
            }
            state.waiters.push(context.waker().clone());
            Poll::Pending
        })
        .await;
        let mut state = self.network.0.lock();
        let listener = state.nodes[target.0].listener.clone();
        let listener = listener.ok_or(io::ErrorKind::ConnectionRefused)?;
        let id = state.next_socket_id;
        state.next_socket_id += 2;
        state.sockets.extend([(id, Socket::new(self.node)), (id + 1, Socket::new(target))]);
        let (own_key, target_key) = (state.nodes[self.node.0].key, state.nodes[target.0].key);
        drop(state);
        let build_link = |socket_id, peer_key| Link {
            stream: Box::new(SimulatedStream::new(self.network.clone(), socket_id)),
            peer_key,
            channel_binding: hash_record("simulated link", &id).0,
        };
        listener(build_link(id + 1, own_key));
        Ok(build_link(id, target_key))
    }
}

impl Network for Process {
    fn connect(&self, server: &ServerEntry) -> BoxFuture<'static, io::Result<Link>> {
        let (process, target) =
            (self.clone(), self.network.0.lock().nodes_by_key.get(&server.id.0).copied());
        async move { process.open_link(target.ok_or(io::ErrorKind::HostUnreachable)?).await }
            .boxed()
    }

    fn get_wall_time(&self) -> std::time::SystemTime {
        let state = self.network.0.lock();
        let offset_seconds = state.nodes[self.node.0].clock_offset_seconds;
        let offset = std::time::Duration::from_secs(offset_seconds.unsigned_abs());
        let time = crate::WallClock::get_time(&*state.wall_clock);
        if offset_seconds < 0 { time - offset } else { time + offset }
    }

    fn get_boot_time(&self) -> BootTime {
        let state = self.network.0.lock();
        BootTime(
            state.start_time.elapsed() + state.suspended_duration
                - state.nodes[self.node.0].stopped_duration,
        )
    }
}
