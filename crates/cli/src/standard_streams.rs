//! Detects standard streams that were closed when the process started.
//!
//! Rust's runtime opens `/dev/null` on them before `main`. An upload would take that for an empty
//! input, and a download would succeed without an output.

use std::fs::File;
use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::os::unix::net::UnixDatagram;
use std::sync::atomic::{AtomicBool, Ordering};

static IS_INPUT_CLOSED: AtomicBool = AtomicBool::new(false);
static IS_OUTPUT_CLOSED: AtomicBool = AtomicBool::new(false);

#[expect(unsafe_code, reason = "only a constructor runs before Rust's runtime")]
// SAFETY: The section holds pointers to C functions. This one needs no state of the runtime.
#[unsafe(link_section = ".init_array")]
#[used]
static CONSTRUCTOR: extern "C" fn() = record_closed_streams;

/// A new descriptor gets the lowest free number. A socket stays on descriptor 0, so that opening
/// `/dev/stdin` fails too.
extern "C" fn record_closed_streams() {
    let occupy =
        |number| UnixDatagram::unbound().ok().filter(|socket| socket.as_raw_fd() == number);
    IS_INPUT_CLOSED.store(occupy(0).map(std::mem::forget).is_some(), Ordering::Relaxed);
    IS_OUTPUT_CLOSED.store(occupy(1).is_some(), Ordering::Relaxed);
}

fn duplicate_stream(stream: BorrowedFd, is_closed: &AtomicBool, name: &str) -> io::Result<File> {
    if is_closed.load(Ordering::Relaxed) {
        return Err(io::Error::other(format!("{name} is closed")));
    }
    Ok(stream.try_clone_to_owned()?.into())
}

/// Duplicates standard input, or fails if the process started without it.
pub fn duplicate_standard_input() -> io::Result<File> {
    duplicate_stream(io::stdin().as_fd(), &IS_INPUT_CLOSED, "standard input")
}

/// Duplicates standard output, or fails if the process started without it.
pub fn duplicate_standard_output() -> io::Result<File> {
    duplicate_stream(io::stdout().as_fd(), &IS_OUTPUT_CLOSED, "standard output")
}
