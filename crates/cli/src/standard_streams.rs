//! Detects standard streams that were closed when the process started.
//!
//! Rust's runtime would open `/dev/null` on them before `main`. An upload would take that for an empty
//! input, and a download would succeed without an output.

use std::fs::{self, File};
use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, RawFd};
use std::os::unix::net::UnixDatagram;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};

/// The index of both arrays is the descriptor's number.
const STREAM_NAMES: [&str; 3] = ["standard input", "standard output", "standard error"];
static IS_CLOSED: [AtomicBool; 3] = [const { AtomicBool::new(false) }; 3];

#[expect(unsafe_code, reason = "only a constructor runs before Rust's runtime")]
// SAFETY: The section holds pointers to C functions. This one needs no state of the runtime.
#[unsafe(link_section = ".init_array")]
#[used]
static CONSTRUCTOR: extern "C" fn() = record_closed_streams;

/// A new descriptor gets the lowest free number. An unconnected socket stays on each closed one,
/// so a write to it fails, and so does opening any path to it, such as `/dev/stdout`.
extern "C" fn record_closed_streams() {
    let occupy =
        |number| UnixDatagram::unbound().ok().filter(|socket| socket.as_raw_fd() == number);
    let sockets = [0, 1, 2].map(occupy);
    for (is_closed, socket) in IS_CLOSED.iter().zip(&sockets) {
        is_closed.store(socket.is_some(), Ordering::Relaxed);
    }
    std::mem::forget(sockets);
}

fn check_descriptor(number: usize) -> io::Result<()> {
    if IS_CLOSED.get(number).is_some_and(|is_closed| is_closed.load(Ordering::Relaxed)) {
        return Err(io::Error::other(format!("{} is closed", STREAM_NAMES[number])));
    }
    Ok(())
}

/// Returns the number of this process's descriptor that `path`, a link in procfs, names. It fails for
/// a stream without which the process started.
pub fn find_own_descriptor(path: &Path) -> io::Result<Option<RawFd>> {
    let number = path.file_name().and_then(|name| name.to_str()?.parse::<RawFd>().ok());
    let (Some(number), Some(parent)) = (number, path.parent()) else { return Ok(None) };
    if !fs::canonicalize(parent)?.starts_with(fs::canonicalize("/proc/self")?) {
        return Ok(None);
    }
    check_descriptor(number as usize).map(|()| Some(number))
}

/// Duplicates the descriptor `number`, which the process has inherited.
#[expect(unsafe_code, reason = "the standard library owns only the standard streams")]
pub fn duplicate_descriptor(number: RawFd) -> io::Result<File> {
    // SAFETY: The caller has found the descriptor in procfs, and nothing closes an inherited one.
    duplicate_stream(unsafe { BorrowedFd::borrow_raw(number) })
}

/// Returns standard output, or fails if the process started without it.
pub fn get_standard_output() -> io::Result<io::Stdout> {
    check_descriptor(1).map(|()| io::stdout())
}

fn duplicate_stream(stream: BorrowedFd) -> io::Result<File> {
    check_descriptor(stream.as_raw_fd() as usize)?;
    Ok(stream.try_clone_to_owned()?.into())
}

/// Duplicates standard input, or fails if the process started without it.
pub fn duplicate_standard_input() -> io::Result<File> {
    duplicate_stream(io::stdin().as_fd())
}

/// Duplicates standard output, or fails if the process started without it.
pub fn duplicate_standard_output() -> io::Result<File> {
    duplicate_stream(io::stdout().as_fd())
}
