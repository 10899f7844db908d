//! Makes a signal that would dump core end the process at once.
//!
//! Before a dump, even one that `RLIMIT_CORE` forbids, Linux waits for every thread to stop. One that waits
//! for a request to this mount never does, and the [watchdog](super::watchdog) sees no exit. Linux skips
//! that wait for a non-dumpable process. Only the handler sets that flag, since it also excludes debuggers.

#![expect(unsafe_code, reason = "the standard library has no signal handlers")]

use std::ffi::c_int;
use std::ptr::{null, null_mut};
use std::sync::OnceLock;

use libc::{SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGQUIT, SIGSEGV, SIGSYS, SIGTRAP, SIGXCPU};

const SIGNALS: [c_int; 9] =
    [SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGQUIT, SIGSEGV, SIGSYS, SIGTRAP, SIGXCPU];

static PREVIOUS_ACTIONS: OnceLock<[(c_int, libc::sigaction); SIGNALS.len()]> = OnceLock::new();

extern "C" fn handle_signal(signal: c_int) {
    let mut actions = PREVIOUS_ACTIONS.get().into_iter().flatten();
    let Some((_, previous)) = actions.find(|(other, _)| *other == signal) else { return };
    // SAFETY: the calls are async-signal-safe, and `previous` is a result of `sigaction`.
    unsafe {
        libc::prctl(libc::PR_SET_DUMPABLE, 0 as libc::c_ulong);
        libc::sigaction(signal, previous, null_mut());
        // A fault repeats by itself, with the address by which Rust reports a stack overflow.
        if !matches!(signal, SIGBUS | SIGSEGV) {
            libc::raise(signal);
        }
    }
}

/// Installs the handlers for the rest of the process's life.
pub(crate) fn disable_core_dumps() {
    let get_action = |signal| {
        // SAFETY: all zeros are a valid `sigaction`, which the call overwrites.
        unsafe {
            let mut action = std::mem::zeroed();
            libc::sigaction(signal, null(), &mut action);
            (signal, action)
        }
    };
    for (signal, previous) in PREVIOUS_ACTIONS.get_or_init(|| SIGNALS.map(get_action)) {
        let mut action = *previous;
        action.sa_sigaction = handle_signal as extern "C" fn(c_int) as libc::sighandler_t;
        action.sa_flags = libc::SA_ONSTACK | libc::SA_RESTART;
        // SAFETY: `handle_signal` has the signature that these flags require.
        unsafe { libc::sigaction(*signal, &action, null_mut()) };
    }
}
