//! The replies of the transmission phase.

use std::borrow::Cow;

use bytes::{BufMut, Bytes, BytesMut};

use super::{ALLOCATION_CONTEXT_ID, Request, Session};

const SIMPLE_REPLY_MAGIC: u32 = 0x6744_6698;
const STRUCTURED_REPLY_MAGIC: u32 = 0x668e_33ef;
const FLAG_DONE: u16 = 1 << 0;

const TYPE_NONE: u16 = 0;
const TYPE_OFFSET_DATA: u16 = 1;
const TYPE_BLOCK_STATUS: u16 = 5;
const TYPE_ERROR: u16 = (1 << 15) + 1;

const STATE_HOLE: u32 = 1 << 0;
const STATE_ZERO: u32 = 1 << 1;

/// The protocol's limit for a string.
const MAX_MESSAGE_BYTES: usize = 4096;

/// The protocol's error numbers that this server uses.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Errno {
    /// `EPERM`.
    NotPermitted = 1,
    /// `EIO`.
    InputOutput = 5,
    /// `EINVAL`.
    Invalid = 22,
    /// `ENOSPC`.
    NoSpace = 28,
    /// `EOVERFLOW`.
    Overflow = 75,
    /// `ENOTSUP`.
    NotSupported = 95,
}

/// Why a request failed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Failure {
    /// The number that the client gets.
    pub errno: Errno,
    /// The cause, which a structured reply also carries.
    pub message: Cow<'static, str>,
}

impl Failure {
    pub(crate) fn new(errno: Errno, message: impl Into<Cow<'static, str>>) -> Self {
        Self { errno, message: message.into() }
    }
}

/// A run of bytes with one allocation state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Extent {
    /// The number of bytes, which is not 0.
    pub length: u32,
    /// Whether the bytes take no space and read as zeros.
    pub is_hole: bool,
}

/// The result of a request that succeeded.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Response {
    /// There is nothing to return.
    Empty,
    /// The bytes of a read.
    Data(Bytes),
    /// Consecutive extents from the request's offset.
    Extents(Vec<Extent>),
}

/// Appends the reply to `request` to `output`, except for a read's data, which it returns so that
/// the caller can send it next without a copy.
pub fn encode_reply(
    session: &Session,
    request: &Request,
    result: Result<Response, Failure>,
    output: &mut BytesMut,
) -> Bytes {
    let is_structured = session.has_structured_replies && request.returns_content();
    encode_reply_as(is_structured, request, result, output)
}

/// Returns the bytes with which a simple or structured reply begins.
pub(crate) fn get_reply_magic(is_structured: bool) -> [u8; 4] {
    if is_structured { STRUCTURED_REPLY_MAGIC } else { SIMPLE_REPLY_MAGIC }.to_be_bytes()
}

/// Like [`encode_reply`]. Once they are negotiated, any request may get a structured reply.
pub(crate) fn encode_reply_as(
    is_structured: bool,
    request: &Request,
    result: Result<Response, Failure>,
    output: &mut BytesMut,
) -> Bytes {
    if !is_structured {
        output.put_u32(SIMPLE_REPLY_MAGIC);
        output.put_u32(result.as_ref().map_or_else(|failure| failure.errno as u32, |_| 0));
        output.put_u64(request.cookie);
        return if let Ok(Response::Data(data)) = result { data } else { Bytes::new() };
    }
    let mut begin_chunk = |chunk_type, length: usize| {
        output.put_u32(STRUCTURED_REPLY_MAGIC);
        output.put_u16(FLAG_DONE);
        output.put_u16(chunk_type);
        output.put_u64(request.cookie);
        output.put_u32(length as u32);
    };
    match result {
        Ok(Response::Data(data)) if !data.is_empty() => {
            begin_chunk(TYPE_OFFSET_DATA, 8 + data.len());
            output.put_u64(request.offset);
            return data;
        }
        Ok(Response::Empty | Response::Data(_)) => begin_chunk(TYPE_NONE, 0),
        Ok(Response::Extents(extents)) => {
            begin_chunk(TYPE_BLOCK_STATUS, 4 + 8 * extents.len());
            output.put_u32(ALLOCATION_CONTEXT_ID);
            for extent in extents {
                output.put_u32(extent.length);
                output.put_u32(if extent.is_hole { STATE_HOLE | STATE_ZERO } else { 0 });
            }
        }
        Err(Failure { errno, message }) => {
            let message = &message[..message.floor_char_boundary(MAX_MESSAGE_BYTES)];
            begin_chunk(TYPE_ERROR, 6 + message.len());
            output.put_u32(errno as u32);
            output.put_u16(message.len() as u16);
            output.put_slice(message.as_bytes());
        }
    }
    Bytes::new()
}
