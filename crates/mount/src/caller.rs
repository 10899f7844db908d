//! The only reader of `/proc`: identifies the process of a request, and whether it was killed.

use procfs::process::StatFlags;
use rustix::process::{Pid, PidfdFlags, pidfd_open};

use crate::kernel::{CloseCause, ProcessId, ThreadId};

/// The index of the thread's flags among the fields of `/proc/TID/stat` that follow its name.
const FLAGS_FIELD_INDEX: usize = 6;

/// Returns the value of the line that starts with `key` in the `/proc` status of `thread_id`.
///
/// The file has the thread's name, which need not be UTF-8. Linux escapes its line breaks.
fn read_status_field(thread_id: u32, key: &str) -> Option<String> {
    let status = std::fs::read(format!("/proc/{thread_id}/status")).ok()?;
    let status = String::from_utf8_lossy(&status);
    Some(status.lines().find_map(|line| line.strip_prefix(key))?.trim().into())
}

/// Returns the signal set `key` in the `/proc` status of `thread_id`, or an empty one.
fn read_signal_mask(thread_id: u32, key: &str) -> u64 {
    let mask = read_status_field(thread_id, key);
    mask.and_then(|mask| u64::from_str_radix(&mask, 16).ok()).unwrap_or(0)
}

/// Returns whether a `kill` has ended the process of `thread_id`. Linux never dequeues that signal,
/// and shows it to every user.
fn has_terminating_signal(thread_id: u32) -> bool {
    let [pending, blocked, ignored, caught] =
        ["ShdPnd:", "SigBlk:", "SigIgn:", "SigCgt:"].map(|key| read_signal_mask(thread_id, key));
    [libc::SIGHUP, libc::SIGINT, libc::SIGKILL, libc::SIGTERM]
        .iter()
        .any(|signal| pending & !(blocked | ignored | caught) & (1 << (signal - 1)) != 0)
}

/// Linux turns a signal that ends a process into a pending `SIGKILL` of each of its threads.
pub(crate) fn has_fatal_signal(ThreadId(thread_id): ThreadId) -> bool {
    read_signal_mask(thread_id, "SigPnd:") & (1 << (libc::SIGKILL - 1)) != 0
}

/// Returns whether the mount has `CAP_DAC_OVERRIDE` or `CAP_DAC_READ_SEARCH`.
pub(crate) fn can_override_modes() -> bool {
    const CAPABILITY_MASK: u64 = 0b110;
    let status = procfs::process::Process::myself().and_then(|process| process.status());
    status.is_ok_and(|status| status.capeff & CAPABILITY_MASK != 0)
}

/// Returns the parent of process `pid`, if the mount can see it.
pub(crate) fn get_parent_pid(pid: u32) -> Option<u32> {
    read_status_field(pid, "PPid:")?.parse().ok().filter(|parent_pid| *parent_pid != 0)
}

/// Returns the thread group of `thread_id`. A hidden thread counts as a process.
pub(crate) fn get_process_id(ThreadId(thread_id): ThreadId) -> ProcessId {
    let pid = read_status_field(thread_id, "Tgid:").and_then(|value| value.parse().ok());
    let pid = pid.unwrap_or(thread_id as i32);
    // From Linux 6.9, the inode number of a pidfd is never reused. Before, it is a constant.
    let pidfd = Pid::from_raw(pid).and_then(|pid| pidfd_open(pid, PidfdFlags::empty()).ok());
    let stat = pidfd.and_then(|pidfd| rustix::fs::fstat(pidfd).ok());
    ProcessId { pid: pid as u32, generation: stat.map_or(0, |stat| stat.st_ino) }
}

/// Returns why `thread_id`, which waits in a `close`, makes it.
pub(crate) fn find_close_cause(ThreadId(thread_id): ThreadId) -> CloseCause {
    // An exiting thread gives up its memory before its descriptors. Until then, reading `stat`
    // could wait for an `exec` that waits for this `close`.
    if read_status_field(thread_id, "VmSize:").is_some() {
        return CloseCause::Call;
    }
    let Ok(stat) = std::fs::read(format!("/proc/{thread_id}/stat")) else {
        return CloseCause::Unknown;
    };
    // The thread's name precedes these fields. The last is the status that `wait` will report.
    let stat = String::from_utf8_lossy(&stat);
    let fields: Vec<_> = stat.rsplit(')').next().unwrap_or("").split_whitespace().collect();
    let flags = fields.get(FLAGS_FIELD_INDEX).and_then(|field| field.parse::<u32>().ok());
    match flags.zip(fields.last().and_then(|field| field.parse().ok())) {
        None => CloseCause::Unknown,
        Some((_, status)) if libc::WIFSIGNALED(status) => CloseCause::Signal,
        // A mount that may not trace the process reads a status of 0. The flag is also set if
        // another thread has called `exit`.
        Some((flags, 0)) if flags & StatFlags::PF_SIGNALED.bits() != 0 => {
            match has_terminating_signal(thread_id) {
                true => CloseCause::Signal,
                false => CloseCause::PossibleSignal,
            }
        }
        Some(_) => CloseCause::Exit,
    }
}
