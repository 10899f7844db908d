//! Spreads a listener's connections over further event loops while one thread cannot serve them.
//!
//! Waking another thread costs more than a small request. So each connection belongs to one loop, which
//! reads, answers and writes it, and all belong to the listener's own loop unless that is saturated.

use std::cell::Cell;
use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::task::Poll;
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use tokio::net::TcpStream;
use tokio::runtime::{Builder, Handle};
use tokio::time::sleep;
use tokio_util::sync::{CancellationToken, DropGuard};
use tokio_util::task::AbortOnDropHandle;

const BUSY_SAMPLE_INTERVAL: Duration = Duration::from_millis(200);
const IDLE_SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// A loop is added once each takes this part of a core. CPU time, unlike busy time, stays lower on a
/// machine that has no free core.
const MAX_UTILIZATION: f64 = 0.7;
/// A loop is retired once the others would each take less than this.
const MIN_UTILIZATION: f64 = 0.6;

thread_local! {
    /// The index of the loop that this thread runs. It is 0 on every thread but a further loop's.
    static LOOP_INDEX: Cell<usize> = const { Cell::new(0) };
}

/// Starts a thread called `name` with a current-thread runtime. It ends when the guard is dropped.
pub fn start_runtime_thread(name: &str) -> io::Result<(Handle, DropGuard)> {
    let (runtime, token) =
        (Builder::new_current_thread().enable_all().build()?, CancellationToken::new());
    let (handle, stop) = (runtime.handle().clone(), token.clone().cancelled_owned());
    let (sender, receiver) = std::sync::mpsc::channel::<tokio::runtime::Runtime>();
    let run_loop = move || receiver.recv().map(|runtime| runtime.block_on(stop));
    match std::thread::Builder::new().name(name.into()).spawn(run_loop) {
        Ok(_) => drop(sender.send(runtime)),
        Err(error) => {
            // Dropping a runtime inside another one panics.
            runtime.shutdown_background();
            return Err(error);
        }
    }
    Ok((handle, token.drop_guard()))
}

/// Returns the number of loops for a load that takes `core_count` cores on `loop_count` loops.
fn compute_loop_count(loop_count: usize, core_count: f64) -> usize {
    if core_count > MAX_UTILIZATION * loop_count as f64 {
        loop_count + 1
    } else if core_count < MIN_UTILIZATION * (loop_count - 1) as f64 {
        loop_count - 1
    } else {
        loop_count
    }
}

/// The event loops that serve one listener's connections.
pub struct EventLoops {
    /// The loops from index 1 on. A retired one keeps its idle connections.
    further_loops: Mutex<Vec<(Handle, DropGuard)>>,
    active_count: AtomicUsize,
    connection_count: AtomicUsize,
}

impl EventLoops {
    pub(super) fn new() -> Self {
        Self { further_loops: Mutex::default(), active_count: 1.into(), connection_count: 0.into() }
    }

    /// Makes each connection move to one of `loop_count` loops when it is next woken.
    pub fn set_loop_count(&self, loop_count: usize) -> io::Result<()> {
        let mut loops = self.further_loops.lock();
        for index in loops.len() + 1..loop_count {
            loops.push(start_runtime_thread(&format!("event-loop-{index}"))?);
        }
        self.active_count.store(loop_count.max(1), Ordering::Relaxed);
        Ok(())
    }

    /// Returns the CPU time of all loops.
    async fn measure_cpu_time(&self) -> Duration {
        let read_clock = || clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default();
        let tasks: Vec<_> = (self.further_loops.lock().iter())
            .map(|(handle, _)| handle.spawn(async move { read_clock() }))
            .collect();
        let mut cpu_time: Duration = read_clock();
        for task in tasks {
            cpu_time += task.await.unwrap_or_default();
        }
        cpu_time
    }

    /// Keeps as many loops active as the load needs, up to `max_loop_count`. Run it on the listener's
    /// runtime, which must have one thread.
    pub async fn run_scaling(&self, max_loop_count: usize) {
        let (mut last_time, mut last_cpu_time) = (Instant::now(), self.measure_cpu_time().await);
        let mut core_count = 0.0;
        loop {
            sleep(if core_count > 0.2 { BUSY_SAMPLE_INTERVAL } else { IDLE_SAMPLE_INTERVAL }).await;
            let (cpu_time, time) = (self.measure_cpu_time().await, Instant::now());
            core_count = cpu_time.saturating_sub(last_cpu_time).div_duration_f64(time - last_time);
            (last_time, last_cpu_time) = (time, cpu_time);
            let loop_count =
                compute_loop_count(self.active_count.load(Ordering::Relaxed), core_count);
            if let Err(error) = self.set_loop_count(loop_count.min(max_loop_count)) {
                tracing::debug!(%error, loop_count, "cannot start an event loop");
            }
        }
    }

    /// Runs `connection` to its end, always on the loop to which it belongs.
    pub(super) async fn run_connection(self: Arc<Self>, connection: BoxFuture<'static, ()>) {
        let number = self.connection_count.fetch_add(1, Ordering::Relaxed);
        let select_loop = move |loops: &Self| number % loops.active_count.load(Ordering::Relaxed);
        let mut unfinished = Some(connection);
        while let Some(mut connection) = unfinished {
            let (index, loops) = (select_loop(&self), self.clone());
            let run_until_moved = async move {
                LOOP_INDEX.set(index);
                let has_moved = poll_fn(|context| match select_loop(&loops) == index {
                    true => connection.poll_unpin(context).map(|()| false),
                    false => Poll::Ready(true),
                });
                has_moved.await.then_some(connection)
            };
            unfinished = match index.checked_sub(1) {
                None => run_until_moved.await,
                Some(further_index) => {
                    let task = self.further_loops.lock()[further_index].0.spawn(run_until_moved);
                    AbortOnDropHandle::new(task).await.ok().flatten()
                }
            };
        }
    }
}

/// A socket that registers itself with the loop that polls it.
pub(super) struct MovableStream {
    /// `None` after a registration has failed.
    stream: Option<TcpStream>,
    loop_index: usize,
}

impl MovableStream {
    /// `stream` was not opened on a further loop.
    pub(super) fn new(stream: TcpStream) -> Self {
        Self { stream: Some(stream), loop_index: 0 }
    }

    pub(super) fn get_stream(&mut self) -> io::Result<&mut TcpStream> {
        if let Some(stream) = self.stream.take_if(|_| self.loop_index != LOOP_INDEX.get()) {
            self.stream = Some(TcpStream::from_std(stream.into_std()?)?);
            self.loop_index = LOOP_INDEX.get();
        }
        self.stream.as_mut().ok_or(io::ErrorKind::NotConnected.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn loop_count_follows_the_cpu_time() {
        let cases =
            [(1, 0.0, 1), (1, 0.65, 1), (1, 0.9, 2), (2, 0.65, 2), (2, 0.3, 1), (2, 1.8, 3)];
        for (loop_count, core_count, expected) in cases {
            assert_eq!(compute_loop_count(loop_count, core_count), expected);
        }
    }
}
