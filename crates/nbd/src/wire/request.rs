//! The requests of the transmission phase, and the rules that make one valid.

use std::ops::Range;

use bytes::Buf;

use super::{Errno, Failure, MAX_PAYLOAD_BYTES, ProtocolError, Session};

/// The length of a request without its payload.
pub const REQUEST_HEADER_BYTES: usize = 28;

const REQUEST_MAGIC: u32 = 0x2560_9513;

const CMD_READ: u16 = 0;
const CMD_WRITE: u16 = 1;
const CMD_DISC: u16 = 2;
const CMD_FLUSH: u16 = 3;
const CMD_TRIM: u16 = 4;
const CMD_WRITE_ZEROES: u16 = 6;
const CMD_BLOCK_STATUS: u16 = 7;

const FLAG_FUA: u16 = 1 << 0;
const FLAG_NO_HOLE: u16 = 1 << 1;
const FLAG_DF: u16 = 1 << 2;
const FLAG_REQ_ONE: u16 = 1 << 3;
const FLAG_FAST_ZERO: u16 = 1 << 4;

/// A request's header, whose fields may still be invalid.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Request {
    /// The command flags.
    pub flags: u16,
    /// The command's number.
    pub command_type: u16,
    /// The value that the reply repeats.
    pub cookie: u64,
    /// The first byte.
    pub offset: u64,
    /// The number of bytes.
    pub length: u32,
}

/// What a valid request asks for. Its range lies inside the export.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Command {
    /// Returns the range's data.
    Read,
    /// Replaces the range with the payload.
    Write,
    /// Makes all answered writes durable.
    Flush,
    /// Zeroes the range and frees its space: a trim, or write zeroes without `NO_HOLE`.
    PunchHole,
    /// Zeroes the range and leaves it allocated.
    FillWithZeros,
    /// Lists the data and the holes from the range's start.
    GetBlockStatus {
        /// Whether the reply must have exactly one extent.
        is_single_extent: bool,
    },
}

impl Command {
    /// Returns whether the command changes the file.
    pub(crate) fn changes_data(self) -> bool {
        matches!(self, Self::Write | Self::PunchHole | Self::FillWithZeros)
    }
}

impl Request {
    /// Parses a header and checks its magic number and payload length.
    pub fn parse(bytes: &[u8; REQUEST_HEADER_BYTES]) -> Result<Self, ProtocolError> {
        let mut bytes = &bytes[..];
        let magic = bytes.get_u32();
        if magic != REQUEST_MAGIC {
            return Err(ProtocolError::RequestMagic(magic));
        }
        let request = Self {
            flags: bytes.get_u16(),
            command_type: bytes.get_u16(),
            cookie: bytes.get_u64(),
            offset: bytes.get_u64(),
            length: bytes.get_u32(),
        };
        if request.count_payload_bytes() > MAX_PAYLOAD_BYTES as usize {
            return Err(ProtocolError::PayloadLength(request.length));
        }
        Ok(request)
    }

    /// Returns the number of bytes that follow the header, even if the request is invalid.
    pub fn count_payload_bytes(&self) -> usize {
        if self.command_type == CMD_WRITE { self.length as usize } else { 0 }
    }

    /// Returns the bytes that a valid request concerns.
    pub(crate) fn get_range(&self) -> Range<u64> {
        self.offset..self.offset + u64::from(self.length)
    }

    /// Returns whether the client is ending the connection. Such a request has no reply.
    pub fn is_disconnect(&self) -> bool {
        self.command_type == CMD_DISC
    }

    /// Returns whether a client with structured replies expects one to this request.
    pub(crate) fn returns_content(&self) -> bool {
        matches!(self.command_type, CMD_READ | CMD_BLOCK_STATUS)
    }

    /// Checks the request against `session`, and returns its command or the error to reply with.
    pub fn validate(&self, session: &Session) -> Result<Command, Failure> {
        let refuse = |errno, message| Err(Failure::new(errno, message));
        let has_flag = |flag| self.flags & flag != 0;
        let (command, allowed_flags) = match self.command_type {
            CMD_READ => (Command::Read, if session.has_structured_replies { FLAG_DF } else { 0 }),
            CMD_WRITE => (Command::Write, 0),
            CMD_FLUSH => (Command::Flush, 0),
            CMD_TRIM => (Command::PunchHole, 0),
            CMD_WRITE_ZEROES if has_flag(FLAG_NO_HOLE) => {
                (Command::FillWithZeros, FLAG_NO_HOLE | FLAG_FAST_ZERO)
            }
            CMD_WRITE_ZEROES => (Command::PunchHole, FLAG_FAST_ZERO),
            CMD_BLOCK_STATUS => {
                (Command::GetBlockStatus { is_single_extent: has_flag(FLAG_REQ_ONE) }, FLAG_REQ_ONE)
            }
            _ => return refuse(Errno::Invalid, "unknown command"),
        };
        if has_flag(!(allowed_flags | FLAG_FUA)) {
            return refuse(Errno::Invalid, "a flag is not valid for this command");
        }
        let export = &session.export;
        let is_in_range =
            self.offset.checked_add(self.length.into()).is_some_and(|end| end <= export.size);
        match command {
            _ if command.changes_data() && export.is_read_only => {
                refuse(Errno::NotPermitted, "the export is read-only")
            }
            Command::Flush if self.offset != 0 || self.length != 0 => {
                refuse(Errno::Invalid, "a flush must have offset 0 and length 0")
            }
            _ if !is_in_range => {
                let is_write = matches!(self.command_type, CMD_WRITE | CMD_WRITE_ZEROES);
                let errno = if is_write { Errno::NoSpace } else { Errno::Invalid };
                refuse(errno, "offset plus length is past the end of the export")
            }
            Command::Read if self.length > MAX_PAYLOAD_BYTES => {
                let errno =
                    if session.has_structured_replies { Errno::Overflow } else { Errno::Invalid };
                refuse(errno, "length is over the maximum payload size")
            }
            Command::FillWithZeros if has_flag(FLAG_FAST_ZERO) => {
                refuse(Errno::NotSupported, "zeroing without a hole is no faster than a write")
            }
            Command::GetBlockStatus { .. } if !session.has_allocation_context => {
                refuse(Errno::Invalid, "no metadata context is selected")
            }
            Command::GetBlockStatus { .. } if self.length == 0 => {
                refuse(Errno::Invalid, "a block status request must not have length 0")
            }
            command => Ok(command),
        }
    }
}
