//! Finds out whether a request is the last of its system call.
//!
//! The kernel ends a request after 256 pages, and each buffer of a `readv` or `writev` takes at least
//! one. It marks no request as the last, so the mount looks up the length of the caller's call.
//! If it may not, the caller's [`IoCounters`] still tell which requests belong to one call.

use std::collections::BTreeMap;
use std::ops::Range;

use parking_lot::Mutex;

use crate::kernel::{IoCounters, Kernel, ThreadId};

/// The size of every request of a `write` call but its last. It fits the kernel's 256 pages at any
/// alignment of the caller's buffer. Programs hardly ever write a multiple of it, so a shorter
/// request marks the end of nearly every such call, even if the caller cannot be inspected.
pub const MAX_WRITE_BYTES: usize = 255 * 4096 + 1;
/// A shorter request cannot have 256 pages.
const MIN_SPLIT_BYTES: u64 = 256;
const SECTOR_BYTES: u64 = 512;
/// The threads with an unfinished call that one descriptor remembers.
pub(crate) const MAX_THREAD_COUNT: usize = 256;

/// Whether more requests of the same call follow a request.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Continuation {
    None,
    /// The length of the call is unknown.
    Possible,
    Certain,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum CallKind {
    Read,
    BufferedWrite,
    Append,
    SynchronousWrite,
}

/// One request for `bytes`, with the counters of its caller.
pub(crate) struct CallRequest {
    pub(crate) caller: ThreadId,
    pub(crate) bytes: Range<u64>,
    /// They are equal for all requests of a call.
    pub(crate) counters: Option<IoCounters>,
    kind: CallKind,
}

#[derive(Default)]
struct Call {
    next_offset: u64,
    counters: Option<IoCounters>,
    end: Option<u64>,
    /// The end of a write, plus the bytes that its thread has written elsewhere since the last sample.
    max_end: Option<u64>,
    /// Whether no other write call has added to `max_end`, so that its excess is whole sectors.
    is_isolated: bool,
}

impl Call {
    fn find_continuation(&self, request: &CallRequest) -> Continuation {
        let Range { start, end } = request.bytes;
        let is_maximal = end - start >= MAX_WRITE_BYTES as u64;
        let has_remainder = self.is_isolated
            && (self.max_end.and_then(|max_end| max_end.checked_sub(end)))
                .is_some_and(|excess| excess % SECTOR_BYTES != 0);
        match (self.end, request.kind) {
            (Some(call_end), _) if call_end > end => Continuation::Certain,
            (Some(_), _) => Continuation::None,
            _ if end - start < MIN_SPLIT_BYTES || self.max_end == Some(end) => Continuation::None,
            // These two kinds are committed before they return, so they wait only on evidence.
            (_, CallKind::SynchronousWrite) if has_remainder && is_maximal => Continuation::Certain,
            (_, CallKind::Append) if has_remainder => Continuation::Possible,
            _ if is_maximal => Continuation::Possible,
            (_, CallKind::Read | CallKind::BufferedWrite) if self.counters.is_some() => {
                Continuation::Possible
            }
            _ => Continuation::None,
        }
    }
}

#[derive(Default)]
struct State {
    unfinished_calls: BTreeMap<u32, Call>,
    /// The length of the last request that was inspected and was not found to be split.
    whole_length: u64,
    /// The last writer, with the counters that it has once its call returns.
    last_sample: Option<(ThreadId, IoCounters)>,
}

impl State {
    /// Returns what is known of the call that `request` begins.
    fn begin_call(&mut self, kernel: &dyn Kernel, request: &CallRequest) -> Call {
        let CallRequest { caller, bytes: Range { start, end }, counters, kind } = *request;
        let (mut call, length) = (Call { counters, ..Call::default() }, end - start);
        if let Some(current) = counters.filter(|_| kind != CallKind::Read) {
            let next = IoCounters { write_call_count: current.write_call_count + 1, ..current };
            let sample = self.last_sample.replace((caller, next));
            // The counters of a thread start at 0.
            let previous =
                sample.filter(|(thread, _)| *thread == caller).unzip().1.unwrap_or_default();
            let max_length = current.written_bytes.checked_sub(previous.written_bytes);
            call.max_end = max_length.map(|max_length| start.saturating_add(max_length));
            call.is_isolated = previous.write_call_count == current.write_call_count;
        }
        // A series of equal calls costs one inspection, unless each must be committed.
        let is_repeated =
            length == self.whole_length && matches!(kind, CallKind::Read | CallKind::BufferedWrite);
        if length >= MAX_WRITE_BYTES as u64
            || (length >= MIN_SPLIT_BYTES && call.max_end != Some(end) && !is_repeated)
        {
            call.end = kernel.get_call_length(caller).map(|length| start.saturating_add(length));
            if call.end.is_none_or(|call_end| call_end == end) {
                self.whole_length = length;
            }
        }
        call
    }
}

/// Follows the reads, or the writes, of one descriptor.
#[derive(Default)]
pub(crate) struct CallTracker(Mutex<State>);

impl CallTracker {
    /// Starts to follow the writes of a descriptor that `opener` is opening.
    pub(crate) fn from_opener(kernel: &dyn Kernel, opener: ThreadId) -> Self {
        let last_sample = kernel.get_io_counters(opener).map(|counters| (opener, counters));
        Self(Mutex::new(State { last_sample, ..State::default() }))
    }

    /// Samples the counters of `caller`, if its request for `bytes` may be a part of a call.
    pub(crate) fn describe_request(
        &self,
        kernel: &dyn Kernel,
        caller: ThreadId,
        bytes: Range<u64>,
        kind: CallKind,
    ) -> CallRequest {
        let may_be_split = bytes.end - bytes.start >= MIN_SPLIT_BYTES
            || self.0.lock().unfinished_calls.contains_key(&caller.0);
        let mut counters = may_be_split.then(|| kernel.get_io_counters(caller)).flatten();
        if let Some(counters) = counters.as_mut().filter(|_| kind == CallKind::Read) {
            // A read into a mapped file dirties pages between its requests.
            counters.written_bytes = 0;
        }
        CallRequest { caller, bytes, counters, kind }
    }

    pub(crate) fn classify_request(
        &self,
        kernel: &dyn Kernel,
        request: &CallRequest,
    ) -> Continuation {
        let (state, thread_id) = (&mut *self.0.lock(), request.caller.0);
        let call = (state.unfinished_calls.remove(&thread_id))
            .filter(|call| {
                (call.next_offset, call.counters) == (request.bytes.start, request.counters)
            })
            .unwrap_or_else(|| state.begin_call(kernel, request));
        let continuation = call.find_continuation(request);
        if continuation != Continuation::None {
            if state.unfinished_calls.len() == MAX_THREAD_COUNT {
                state.unfinished_calls.pop_first();
            }
            state
                .unfinished_calls
                .insert(thread_id, Call { next_offset: request.bytes.end, ..call });
        }
        continuation
    }
}
