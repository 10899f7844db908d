//! Finds out whether a request is the last of its system call.
//!
//! The kernel ends a request after 256 pages, and each buffer of a `readv` or `writev` takes at least
//! one. It marks no request as the last, so the mount looks up the length of the caller's call.

use std::collections::BTreeMap;
use std::ops::Range;

use parking_lot::Mutex;

use crate::kernel::{Kernel, ThreadId};

/// The size of every request of a `write` call but its last. It fits the kernel's 256 pages at any
/// alignment of the caller's buffer. Programs hardly ever write a multiple of it, so a shorter
/// request marks the end of nearly every such call, even if the caller cannot be inspected.
pub const MAX_WRITE_BYTES: usize = 255 * 4096 + 1;
/// A shorter request cannot have 256 pages.
const MIN_SPLIT_BYTES: u64 = 256;
/// The threads with an unfinished call that one descriptor remembers.
pub(crate) const MAX_THREAD_COUNT: usize = 256;

/// Whether more requests of the same call follow a request.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Continuation {
    None,
    /// The request has the maximum size, and the length of its call is unknown.
    Possible,
    Certain,
}

struct UnfinishedCall {
    next_offset: u64,
    end: Option<u64>,
}

#[derive(Default)]
struct State {
    unfinished_calls: BTreeMap<u32, UnfinishedCall>,
    /// The length of the last request that was inspected and was a whole call.
    whole_length: u64,
}

/// Follows the reads, or the writes, of one descriptor.
#[derive(Default)]
pub(crate) struct CallTracker(Mutex<State>);

impl CallTracker {
    /// Classifies the request of `caller` for `bytes`. Unless `must_inspect`, a request as long as
    /// the last whole call counts as one too, so a series of equal calls costs one inspection.
    pub(crate) fn classify_request(
        &self,
        kernel: &dyn Kernel,
        caller: ThreadId,
        bytes: Range<u64>,
        must_inspect: bool,
    ) -> Continuation {
        let (state, length) = (&mut *self.0.lock(), bytes.end - bytes.start);
        let is_maximal = length >= MAX_WRITE_BYTES as u64;
        let end = match state.unfinished_calls.remove(&caller.0) {
            Some(call) if call.next_offset == bytes.start => call.end,
            _ if length < MIN_SPLIT_BYTES => None,
            _ if length == state.whole_length && !is_maximal && !must_inspect => None,
            _ => {
                let call_length = kernel.get_call_length(caller);
                if call_length.is_none_or(|call_length| call_length == length) {
                    state.whole_length = length;
                }
                call_length.map(|call_length| bytes.start.saturating_add(call_length))
            }
        };
        if !end.map_or(is_maximal, |end| end > bytes.end) {
            return Continuation::None;
        }
        if state.unfinished_calls.len() == MAX_THREAD_COUNT {
            state.unfinished_calls.pop_first();
        }
        state.unfinished_calls.insert(caller.0, UnfinishedCall { next_offset: bytes.end, end });
        if end.is_some() { Continuation::Certain } else { Continuation::Possible }
    }
}
