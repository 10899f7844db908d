//! Keeps the delayed write of a closed TCP connection from replacing a newer write.
//!
//! A client that gives up on a connection closes it and continues on another one, but its kernel
//! still retransmits the old requests. A closed socket answers new data with a reset, so an
//! acknowledged byte proves that the connection was open when that byte was sent. A write waits for
//! such a proof if another connection has written since the last one.

use std::collections::VecDeque;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::time::{Instant, Sleep, sleep};

/// Linux retransmits no sooner. A write that follows a proof within this time needs a new one only if
/// it overlaps a later write of another connection.
pub(crate) const PROOF_LIFETIME: Duration = Duration::from_millis(200);
const MARK_INTERVAL: Duration = Duration::from_millis(20);
const MAX_MARK_COUNT: usize = 64;
const POLL_INTERVAL: Duration = Duration::from_millis(1);
/// A longer time between two polls counts as this, since a stalled export has sent nothing to acknowledge.
const MAX_POLL_GAP: Duration = Duration::from_millis(100);

/// Returns how many of a socket's written bytes its peer has not acknowledged. It fails after a reset.
pub type SendQueueProbe = Box<dyn Fn() -> io::Result<u64> + Send + Sync>;

/// What is known about the peer of one connection.
pub(crate) struct Liveness {
    probe: SendQueueProbe,
    sent_bytes: u64,
    /// Ascending offsets in the output, and when the byte at each was written.
    marks: VecDeque<(u64, Instant)>,
    /// The peer's socket was open at this time.
    proof_time: Instant,
    /// The latest time from which a proof was polled.
    required_time: Instant,
    acknowledged_bytes: u64,
    /// The total time for which proofs were polled, up to `poll_time`.
    poll_duration: Duration,
    poll_time: Instant,
    /// The `poll_duration` when the peer last acknowledged more output, or had none left to acknowledge.
    progress_duration: Duration,
    timer: Pin<Box<Sleep>>,
}

impl Liveness {
    pub(crate) fn new(probe: SendQueueProbe) -> Self {
        let (marks, timer) = (VecDeque::new(), Box::pin(sleep(Duration::ZERO)));
        let (proof_time, poll_time) = (Instant::now(), Instant::now());
        Self {
            probe,
            sent_bytes: 0,
            marks,
            proof_time,
            required_time: proof_time,
            acknowledged_bytes: 0,
            poll_duration: Duration::ZERO,
            poll_time,
            progress_duration: Duration::ZERO,
            timer,
        }
    }

    /// Records that `byte_count` bytes were written after `time`.
    pub(crate) fn record_output(&mut self, byte_count: usize, time: Instant) {
        if self.marks.back().is_none_or(|(_, last_time)| {
            time >= *last_time + MARK_INTERVAL || *last_time < self.required_time
        }) {
            // The oldest mark stays, so that even a very slow link acknowledges one.
            if self.marks.len() == MAX_MARK_COUNT {
                self.marks.pop_back();
            }
            self.marks.push_back((self.sent_bytes, time));
        }
        self.sent_bytes += byte_count as u64;
    }

    /// Returns the time from which a write that arrives now needs a proof, if it lacks one.
    /// `rival_time` is the arrival of the last write of another connection, and `overlap_time` that of
    /// the last recent one that overlaps this write.
    pub(crate) fn find_required_time(
        &self,
        rival_time: Instant,
        overlap_time: Option<Instant>,
    ) -> Option<Instant> {
        let required_time = Some(rival_time).min(Instant::now().checked_sub(PROOF_LIFETIME));
        required_time.max(overlap_time).filter(|time| self.proof_time < *time)
    }

    /// Returns whether only more output can give a proof from `required_time` on.
    pub(crate) fn needs_output(&self, required_time: Instant) -> bool {
        self.marks.back().map_or(self.proof_time, |(_, time)| *time) < required_time
    }

    /// Returns how long [`Self::poll_proof`] has seen the same output unacknowledged.
    pub(crate) fn get_silence_duration(&self) -> Duration {
        self.poll_duration - self.progress_duration
    }

    /// Waits until the peer has acknowledged a byte from `required_time` on.
    pub(crate) fn poll_proof(
        &mut self,
        context: &mut Context<'_>,
        required_time: Instant,
    ) -> Poll<io::Result<()>> {
        self.required_time = self.required_time.max(required_time);
        while self.proof_time < required_time {
            ready!(self.timer.as_mut().poll(context));
            self.poll_duration += self.poll_time.elapsed().min(MAX_POLL_GAP);
            self.poll_time = Instant::now();
            let acknowledged_bytes = self.sent_bytes.saturating_sub((self.probe)()?);
            if acknowledged_bytes > self.acknowledged_bytes || acknowledged_bytes == self.sent_bytes
            {
                (self.acknowledged_bytes, self.progress_duration) =
                    (acknowledged_bytes, self.poll_duration);
            }
            while let Some((_, time)) =
                self.marks.pop_front_if(|(offset, _)| *offset < acknowledged_bytes)
            {
                self.proof_time = time;
            }
            self.timer.as_mut().reset(Instant::now() + POLL_INTERVAL);
        }
        Poll::Ready(Ok(()))
    }
}
