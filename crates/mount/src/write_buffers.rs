//! Finds the number of buffers in a thread's write, which no request shows.

use std::time::Duration;

use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};

use crate::kernel::ThreadId;

/// How long a thread may take from sending its request to sleeping for the reply.
const SLEEP_TIMEOUT: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(1);

/// Parses `line` of `/proc/TID/syscall`. Returns `None` for a call whose arguments lack the count.
fn parse_buffer_count(line: &str) -> Option<usize> {
    let mut fields = line.split_whitespace();
    match fields.next()?.parse().ok()? {
        libc::SYS_write | libc::SYS_pwrite64 => Some(1),
        libc::SYS_writev | libc::SYS_pwritev | libc::SYS_pwritev2 => {
            usize::from_str_radix(fields.nth(2)?.strip_prefix("0x")?, 16).ok()
        }
        _ => None,
    }
}

/// Implements [`Kernel::count_write_buffers`](crate::Kernel::count_write_buffers). Linux shows the call
/// only to a process that may trace the thread, and only while the thread sleeps.
pub(crate) async fn count_write_buffers(ThreadId(thread_id): ThreadId) -> Option<usize> {
    let deadline = Instant::now() + SLEEP_TIMEOUT;
    loop {
        let is_last_attempt = Instant::now() >= deadline;
        // The read can wait a scheduler tick for the thread to leave its run queue.
        let read_line = move || std::fs::read_to_string(format!("/proc/{thread_id}/syscall"));
        let line = spawn_blocking(read_line).await.ok()?.ok()?;
        if !line.starts_with("running") {
            return parse_buffer_count(&line);
        } else if is_last_attempt {
            return Some(usize::MAX);
        }
        sleep(POLL_INTERVAL).await;
    }
}
