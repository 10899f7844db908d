//! The only reader of `/proc`: identifies the process of a request, and whether it was killed.

use std::io;

use procfs::process::StatFlags;
use rustix::process::{Pid, PidfdFlags, pidfd_open};

use crate::kernel::{CloseCause, ProcessId, ThreadId};

/// The index of the thread's flags among the fields of `/proc/TID/stat` that follow its name.
const FLAGS_FIELD_INDEX: usize = 6;

/// Returns `None` if `result` shows that a thread has exited or is hidden. Only a shortage is an error.
fn check_shortage<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error)
            if matches!(error.raw_os_error(), Some(libc::EMFILE | libc::ENFILE | libc::ENOMEM)) =>
        {
            Err(error)
        }
        result => Ok(result.ok()),
    }
}

/// The `/proc` status of a thread. It is empty if the mount cannot see that.
#[derive(Default)]
struct ThreadStatus(String);

impl ThreadStatus {
    /// The file has the thread's name, which need not be UTF-8. Linux escapes its line breaks.
    fn read_file(thread_id: u32) -> io::Result<Self> {
        let status = check_shortage(std::fs::read(format!("/proc/{thread_id}/status")))?;
        Ok(Self(String::from_utf8_lossy(&status.unwrap_or_default()).into()))
    }

    /// Returns the value of the line that starts with `key`.
    fn find_field(&self, key: &str) -> Option<&str> {
        Some(self.0.lines().find_map(|line| line.strip_prefix(key))?.trim())
    }

    /// Returns the signal set `key`, or an empty one.
    fn get_signal_mask(&self, key: &str) -> u64 {
        self.find_field(key).and_then(|mask| u64::from_str_radix(mask, 16).ok()).unwrap_or(0)
    }

    /// Linux turns a signal that ends a process into a pending `SIGKILL` of each of its threads.
    fn has_fatal_signal(&self) -> bool {
        self.get_signal_mask("SigPnd:") & (1 << (libc::SIGKILL - 1)) != 0
    }
}

/// Returns whether a `kill` has ended the process of `status`. Linux never dequeues that signal,
/// and shows it to every user.
fn has_terminating_signal(status: &ThreadStatus) -> bool {
    let [pending, blocked, ignored, caught] =
        ["ShdPnd:", "SigBlk:", "SigIgn:", "SigCgt:"].map(|key| status.get_signal_mask(key));
    [libc::SIGHUP, libc::SIGINT, libc::SIGKILL, libc::SIGTERM]
        .iter()
        .any(|signal| pending & !(blocked | ignored | caught) & (1 << (signal - 1)) != 0)
}

pub(crate) fn has_fatal_signal(ThreadId(thread_id): ThreadId) -> bool {
    ThreadStatus::read_file(thread_id).is_ok_and(|status| status.has_fatal_signal())
}

/// Returns whether the mount has `CAP_DAC_OVERRIDE` or `CAP_DAC_READ_SEARCH`.
pub(crate) fn can_override_modes() -> bool {
    const CAPABILITY_MASK: u64 = 0b110;
    let status = procfs::process::Process::myself().and_then(|process| process.status());
    status.is_ok_and(|status| status.capeff & CAPABILITY_MASK != 0)
}

/// Returns the parent of process `pid`, if the mount can see it.
pub(crate) fn get_parent_pid(pid: u32) -> Option<u32> {
    let parent_pid = ThreadStatus::read_file(pid).ok()?.find_field("PPid:")?.parse().ok();
    parent_pid.filter(|parent_pid| *parent_pid != 0)
}

/// Returns the thread group of `thread_id`. A hidden thread counts as a process.
pub(crate) fn identify_process(ThreadId(thread_id): ThreadId) -> io::Result<ProcessId> {
    let pid =
        ThreadStatus::read_file(thread_id)?.find_field("Tgid:").and_then(|it| it.parse().ok());
    let pid = pid.unwrap_or(thread_id as i32);
    // From Linux 6.9, the inode number of a pidfd is never reused. Before, it is a constant.
    let read_inode_number =
        |pid| Ok(rustix::fs::fstat(pidfd_open(pid, PidfdFlags::empty())?)?.st_ino);
    let generation = check_shortage(Pid::from_raw(pid).map_or(Ok(0), read_inode_number))?;
    Ok(ProcessId { pid: pid as u32, generation: generation.unwrap_or(0) })
}

/// Returns why `thread_id`, which waits in a `close`, makes it.
pub(crate) fn find_close_cause(ThreadId(thread_id): ThreadId) -> io::Result<CloseCause> {
    let thread_status = ThreadStatus::read_file(thread_id)?;
    // An exiting thread gives up its memory before its descriptors. Until then, reading `stat`
    // could wait for an `exec` that waits for this `close`.
    if thread_status.find_field("VmSize:").is_some() {
        // A thread that is killed in `fork` closes the descriptors of its abandoned child.
        return Ok(if thread_status.has_fatal_signal() {
            CloseCause::Signal
        } else {
            CloseCause::Call
        });
    }
    let Some(stat) = check_shortage(std::fs::read(format!("/proc/{thread_id}/stat")))? else {
        return Ok(CloseCause::Unknown);
    };
    // The thread's name precedes these fields. The last is the status that `wait` will report.
    let stat = String::from_utf8_lossy(&stat);
    let fields: Vec<_> = stat.rsplit(')').next().unwrap_or("").split_whitespace().collect();
    let flags = fields.get(FLAGS_FIELD_INDEX).and_then(|field| field.parse::<u32>().ok());
    Ok(match flags.zip(fields.last().and_then(|field| field.parse().ok())) {
        None => CloseCause::Unknown,
        Some((_, status)) if libc::WIFSIGNALED(status) => CloseCause::Signal,
        // A mount that may not trace the process reads a status of 0. The flag is also set if
        // another thread has called `exit`.
        Some((flags, 0)) if flags & StatFlags::PF_SIGNALED.bits() != 0 => {
            match has_terminating_signal(&thread_status) {
                true => CloseCause::Signal,
                false => CloseCause::PossibleSignal,
            }
        }
        Some(_) => CloseCause::Exit,
    })
}
