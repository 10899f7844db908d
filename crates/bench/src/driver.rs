//! One simulated client: it issues operations on schedule and records how they end.
//!
//! All of its operations are polled in one task. So its writes reach the library in the order in
//! which they register with the model, which is the order of the writes that share a version.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use tokio::time::Instant;
use truckee_client::Version;

use crate::history::{History, HistoryEntry};
use crate::interface::FileHandle;
use crate::operations::CONFLICT;
use crate::report::{Report, Statistics};
use crate::scan::Subject;
use crate::timer::PreciseTimer;
use crate::workload::{Generator, OperationKind, Role, Workload};

/// The most operations that an open-loop client has in flight. A further one counts as `dropped`.
const MAX_IN_FLIGHT: usize = 1024;

/// The times of a run, and the mapping from the monotonic clock to the wall clock.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Schedule {
    /// One moment on both clocks, not after `load_start`.
    pub(crate) origin: (Instant, Duration),
    pub(crate) load_start: Instant,
    pub(crate) measurement_start: Instant,
    pub(crate) end: Instant,
}

impl Schedule {
    pub(crate) fn to_unix_time(self, time: Instant) -> Duration {
        self.origin.1 + (time - self.origin.0)
    }
}

/// What all clients of a process have in common.
pub(crate) struct RunContext {
    pub(crate) workload: Workload,
    pub(crate) schedule: Schedule,
    pub(crate) request_timeout: Duration,
    pub(crate) history: Option<History>,
}

pub(crate) struct Driver {
    pub(crate) client_index: usize,
    pub(crate) subject: Arc<Subject>,
    pub(crate) file: FileHandle,
    pub(crate) role: Role,
}

struct Operation {
    kind: OperationKind,
    range: Range<u64>,
    intended_time: Instant,
}

struct Completion {
    operation: Operation,
    start_time: Instant,
    end_time: Instant,
    version: Option<Version>,
    error: Option<&'static str>,
}

/// Measures how long a client waits for the next answer to operations of one kind.
///
/// A stall starts with an operation or an answer, and ends with a success or a conflict. Other
/// errors do not end it, so an outage with fast failures is one long stall.
#[derive(Default)]
struct StallClock {
    start_time: Option<Instant>,
    in_flight_count: usize,
}

impl StallClock {
    fn begin_operation(&mut self, intended_time: Instant) {
        self.in_flight_count += 1;
        self.start_time.get_or_insert(intended_time);
    }

    /// Returns the length of the stall up to `end_time`.
    fn finish_operation(&mut self, end_time: Instant, is_answered: bool) -> Duration {
        self.in_flight_count -= 1;
        let stall = end_time - self.start_time.expect("an operation is in flight");
        if is_answered {
            self.start_time = (self.in_flight_count > 0).then_some(end_time);
        }
        stall
    }
}

fn count_error(statistics: &mut Statistics, kind: &str) {
    *statistics.errors.entry(kind.to_owned()).or_default() += 1;
}

impl Driver {
    /// Offers this client's load until the end of the schedule, and waits for all of it.
    pub(crate) async fn drive_load(
        &self,
        mut timer: PreciseTimer,
        context: &RunContext,
        report: &Mutex<Report>,
    ) {
        let (schedule, subject) = (context.schedule, &self.subject);
        let mut generator =
            Generator::new(&context.workload, self.role, subject.size, subject.content.seed);
        let (mut running, mut stall_clocks) =
            (FuturesUnordered::new(), <[StallClock; 2]>::default());
        let mut next_time = schedule.load_start
            + self.role.rate.map_or(Duration::ZERO, |rate| generator.draw_interval(rate));
        loop {
            let now = Instant::now();
            if self.role.rate.is_none() {
                next_time = next_time.max(now);
            }
            let may_start = next_time < schedule.end
                && (self.role.rate.is_some() || running.len() < context.workload.depth);
            let completion = if may_start && next_time <= now {
                let (kind, range) = generator.draw_operation();
                let operation = Operation { kind, range, intended_time: next_time };
                next_time +=
                    self.role.rate.map_or(Duration::ZERO, |rate| generator.draw_interval(rate));
                stall_clocks[kind as usize].begin_operation(operation.intended_time);
                if self.role.rate.is_none() || running.len() < MAX_IN_FLIGHT {
                    running.push(self.execute_operation(operation));
                    continue;
                }
                // A rate that the generator cannot even drop fast enough must not starve the rest.
                tokio::task::consume_budget().await;
                let error = Some("dropped");
                Completion { operation, start_time: now, end_time: now, version: None, error }
            } else {
                tokio::select! {
                    biased;
                    Some(completion) = running.next() => completion,
                    () = timer.sleep_until(next_time), if may_start => continue,
                    else => return,
                }
            };
            let is_answered = completion.error.is_none_or(|kind| kind == CONFLICT);
            let stall = stall_clocks[completion.operation.kind as usize]
                .finish_operation(completion.end_time, is_answered);
            self.record_history(context, &completion);
            self.record_completion(context, &completion, stall, &mut report.lock());
        }
    }

    async fn execute_operation(&self, operation: Operation) -> Completion {
        let (start_time, range) = (Instant::now(), operation.range.clone());
        let client = (self.client_index, &self.file);
        let (version, end_time, error) =
            self.subject.execute_operation(client, operation.kind, range).await;
        Completion { operation, start_time, end_time, version, error }
    }

    fn record_history(&self, context: &RunContext, completion: &Completion) {
        let Some(history) = &context.history else { return };
        let Operation { kind, range, intended_time } = &completion.operation;
        let to_unix_us = |time| context.schedule.to_unix_time(time).as_micros() as u64;
        history.append_entry(&HistoryEntry {
            file: self.subject.file_index,
            client: self.client_index,
            kind: *kind,
            offset: range.start,
            length: range.end - range.start,
            intended_unix_us: to_unix_us(*intended_time),
            start_unix_us: to_unix_us(completion.start_time),
            end_unix_us: to_unix_us(completion.end_time),
            version: completion.version.map(|version| version.0),
            error: completion.error,
        });
    }

    fn record_completion(
        &self,
        context: &RunContext,
        completion: &Completion,
        stall: Duration,
        report: &mut Report,
    ) {
        let Operation { kind, range, intended_time } = &completion.operation;
        // An operation that outlasts the warm-up counts, so a stall across its end is not hidden.
        if completion.end_time < context.schedule.measurement_start {
            report.warmup_error_count += u64::from(completion.error.is_some());
            return;
        }
        if self.role.rate.is_some() {
            report.start_delay.record_duration(completion.start_time - *intended_time);
        }
        let unix_time = context.schedule.to_unix_time(completion.end_time);
        report.end_unix_seconds = report.end_unix_seconds.max(unix_time.as_secs_f64());
        let period = report.timeline.entry(unix_time.as_secs()).or_default();
        let statistics = match kind {
            OperationKind::Read => &mut period.read,
            OperationKind::Write => &mut period.write,
        };
        statistics.longest_stall_us = statistics.longest_stall_us.max(stall.as_micros() as u64);
        let latency = completion.end_time - *intended_time;
        if let Some(kind) = completion.error {
            statistics.failure_latency.record_duration(latency);
            return count_error(statistics, kind);
        }
        statistics.latency.record_duration(latency);
        statistics.bytes += range.end - range.start;
        if latency > context.request_timeout {
            count_error(statistics, "timeout");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stall_spans_failures_and_excludes_idle_time() {
        let (mut clock, origin) = (StallClock::default(), Instant::now());
        let mut run_operation = |start_seconds, end_seconds, is_answered| {
            clock.begin_operation(origin + Duration::from_secs(start_seconds));
            clock.finish_operation(origin + Duration::from_secs(end_seconds), is_answered).as_secs()
        };
        assert_eq!(run_operation(0, 1, true), 1);
        assert_eq!(run_operation(10, 11, false), 1);
        assert_eq!(run_operation(15, 16, false), 6);
        assert_eq!(run_operation(20, 22, true), 12);
        assert_eq!(run_operation(30, 31, true), 1);
    }
}
