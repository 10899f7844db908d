//! The only reader of `/proc`: identifies the process of a request, and whether it was killed.

use std::io;

use fuser::INodeNo;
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

/// Counts the writable descriptors of `thread_id` whose `st_ino` is `stat_number`.
fn count_writable_descriptors(thread_id: u32, stat_number: INodeNo) -> io::Result<usize> {
    let is_match = |entry: io::Result<std::fs::DirEntry>| {
        let text = std::fs::read_to_string(entry.ok()?.path()).ok()?;
        let find_field = |key| Some(text.lines().find_map(|line| line.strip_prefix(key))?.trim());
        let access = i32::from_str_radix(find_field("flags:")?, 8).ok()? & libc::O_ACCMODE;
        // Before Linux 5.14 that field is missing, so any descriptor may match.
        let is_file = find_field("ino:").is_none_or(|field| field.parse() == Ok(stat_number.0));
        Some(access != libc::O_RDONLY && is_file)
    };
    match std::fs::read_dir(format!("/proc/{thread_id}/fdinfo")) {
        Ok(entries) => Ok(entries.filter_map(is_match).filter(|is_match| *is_match).count()),
        // Only root can list the descriptors of an exiting thread, which has none left.
        Err(_) if read_status_field(thread_id, "VmSize:").is_none() => Ok(0),
        Err(error) => Err(error),
    }
}

/// A process whose descriptors are hidden may have a duplicate. Such a child counts as having none.
pub(crate) fn search_for_duplicate(
    thread_id: u32,
    stat_number: INodeNo,
    other_count: usize,
) -> bool {
    let has_duplicate =
        |id| count_writable_descriptors(id, stat_number).map(|count| count > other_count);
    has_duplicate(thread_id).unwrap_or(true) || {
        let children =
            std::fs::read_to_string(format!("/proc/{thread_id}/task/{thread_id}/children"));
        let children = children.unwrap_or_default();
        let mut pids = children.split_whitespace().flat_map(str::parse);
        pids.any(|pid| has_duplicate(pid).unwrap_or(false))
    }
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
