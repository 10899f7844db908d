//! Joins one connection's large consecutive writes, so that they are uploaded like a stream.
//!
//! Servers write an ordinary edit twice, first to their log, and a stream only once. A write that
//! continues an unanswered one waits until that is answered or its own run is full. While the connection
//! is streaming, each run also waits briefly for its next writes. No other write waits.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, OptionFuture, Shared, WeakShared, join};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use crate::Export;
use crate::wire::Failure;

/// Shorter writes are left to the file's write queue, which merges them into ordinary edits.
pub(crate) const MIN_JOINED_BYTES: usize = 64 << 10;
/// It is half of what `nbdcopy` keeps in flight, so that one run uploads while another commits.
const FULL_RUN_BYTES: u64 = 8 << 20;
/// A connection is streaming for this long after it has filled a run.
const STREAMING_DURATION: Duration = Duration::from_secs(1);
/// Without this wait, a stream's next write could leave alone. Servers would take it for a small edit,
/// and slow the stream down for its sake.
const STREAMING_DELAY: Duration = Duration::from_millis(4);

type CommitFuture<'a> = BoxFuture<'a, Result<(), Failure>>;
type WeakRun<'a> = (Arc<RunBuffer>, WeakShared<CommitFuture<'a>>);

struct RunBuffer {
    offset: u64,
    /// It is `None` once the commit has begun.
    payloads: Mutex<Option<Vec<Bytes>>>,
    became_full: Notify,
}

#[derive(Default)]
pub(crate) struct WriteRuns<'a> {
    /// The unanswered runs by their end. Dropping all requests of a run cancels its commit.
    runs: Mutex<BTreeMap<u64, WeakRun<'a>>>,
    streaming_until: Mutex<Option<Instant>>,
}

impl<'a> WriteRuns<'a> {
    /// Adds `payload` at `offset` to a run, and returns that run's commit.
    pub(crate) fn add_write(
        &self,
        export: &'a Export,
        offset: u64,
        payload: Bytes,
        arrival_time: Instant,
    ) -> Shared<CommitFuture<'a>> {
        let (runs, end) = (&mut *self.runs.lock(), offset + payload.len() as u64);
        runs.retain(|_, (_, commit)| commit.upgrade().is_some());
        let previous =
            runs.remove(&offset).and_then(|(buffer, commit)| Some((buffer, commit.upgrade()?)));
        let (buffer, commit) = match previous {
            Some((buffer, commit))
                if offset - buffer.offset < FULL_RUN_BYTES && buffer.payloads.lock().is_some() =>
            {
                (buffer, commit)
            }
            previous => {
                let is_streaming = Some(Instant::now()) < *self.streaming_until.lock();
                start_run(
                    export,
                    (offset, arrival_time),
                    previous.map(|(_, commit)| commit),
                    is_streaming,
                )
            }
        };
        buffer.payloads.lock().as_mut().expect("only this task begins the commit").push(payload);
        if end - buffer.offset >= FULL_RUN_BYTES {
            buffer.became_full.notify_one();
            *self.streaming_until.lock() = Some(Instant::now() + STREAMING_DURATION);
        }
        runs.insert(end, (buffer, commit.downgrade().expect("the commit has not begun")));
        commit
    }
}

fn start_run<'a>(
    export: &'a Export,
    (offset, arrival_time): (u64, Instant),
    previous_commit: Option<Shared<CommitFuture<'a>>>,
    is_streaming: bool,
) -> (Arc<RunBuffer>, Shared<CommitFuture<'a>>) {
    let payloads = Mutex::new(Some(Vec::new()));
    let buffer = Arc::new(RunBuffer { offset, payloads, became_full: Notify::new() });
    let own_buffer = buffer.clone();
    let commit = async move {
        if is_streaming || previous_commit.is_some() {
            let delay = OptionFuture::from(is_streaming.then(|| sleep(STREAMING_DELAY)));
            tokio::select! {
                biased;
                () = own_buffer.became_full.notified() => {}
                _ = join(OptionFuture::from(previous_commit), delay) => {}
            }
        }
        let payloads = own_buffer.payloads.lock().take().expect("a commit begins once");
        export.write_payloads(offset, payloads, arrival_time).await
    };
    (buffer, commit.boxed().shared())
}
