//! Framing and connection state that the calling and the serving side share.

mod attachment;
mod catalog;
mod channel;
mod delta;
mod frame;
mod proof;
mod reader;
#[cfg(test)]
mod released_frames;
mod writer;

pub(crate) use channel::Channel;
pub(crate) use delta::DeltaCoder;
pub use frame::Rejection;
pub(crate) use frame::{
    BASE_WIRE_VERSION, Frame, MAX_FRAME_BYTES, MAX_HELLO_BYTES, WIRE_VERSION, encode_frame,
    measure_bytes,
};
pub(crate) use proof::ProofCache;
pub(crate) use reader::READ_BUFFER_BYTES;

use std::io;
use std::time::Duration;

/// How often a server tells a waiting caller that it is still working.
pub(crate) const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);
/// A frame that grows by less between two checks does not advance.
pub(crate) const MIN_ADVANCE_BYTES: u64 = 1 << 10;
/// The most frames that a connection handles before it yields to other tasks.
pub(crate) const MAX_FRAMES_PER_POLL: usize = 256;

/// Returns the error for bytes that break the wire format.
pub(crate) fn create_format_error(message: impl ToString) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, message.to_string())
}
