//! The NBD protocol's messages as pure parsers and encoders. All integers are big-endian.
//!
//! No input makes a parser panic or allocate.

mod handshake;
mod reply;
mod request;

pub use handshake::{
    GREETING, Handshake, HandshakeStep, MAX_OPTION_BYTES, OPTION_HEADER_BYTES, OptionHeader,
};
pub use reply::{Errno, Extent, Failure, Response, encode_reply};
pub(crate) use reply::{encode_reply_as, get_reply_magic};
pub use request::{Command, REQUEST_HEADER_BYTES, Request};

/// The most data in one read or write.
pub const MAX_PAYLOAD_BYTES: u32 = 32 << 20;

/// The identifier that this server gives to the `base:allocation` context.
const ALLOCATION_CONTEXT_ID: u32 = 1;

/// What a client is told about the export.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ExportInfo {
    /// The size in bytes.
    pub size: u64,
    /// Whether commands that change data are refused.
    pub is_read_only: bool,
    /// Whether a write ends the right to write of every earlier connection.
    pub has_single_writer: bool,
    /// The alignment at which a write needs no read.
    pub preferred_block_bytes: u32,
}

/// What one connection has negotiated.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Session {
    /// The export as the client knows it.
    pub export: ExportInfo,
    /// Whether replies may be structured.
    pub has_structured_replies: bool,
    /// Whether the client has selected `base:allocation`.
    pub has_allocation_context: bool,
}

/// A violation after which the connection is closed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProtocolError {
    /// The client flags have a bit that the server did not offer.
    #[error("unknown client flags {0:#x}")]
    ClientFlags(u32),
    /// An option starts with the wrong magic number.
    #[error("invalid option magic {0:#x}")]
    OptionMagic(u64),
    /// An option has more than [`MAX_OPTION_BYTES`].
    #[error("option length {0} is over the limit of {MAX_OPTION_BYTES}")]
    OptionLength(u32),
    /// `NBD_OPT_EXPORT_NAME`, which has no error reply, names another export.
    #[error("unknown export name: only the default export, with the empty name, exists")]
    UnknownExport,
    /// A request starts with the wrong magic number.
    #[error("invalid request magic {0:#x}")]
    RequestMagic(u32),
    /// A write has more than [`MAX_PAYLOAD_BYTES`].
    #[error("write length {0} is over the limit of {MAX_PAYLOAD_BYTES}")]
    PayloadLength(u32),
}

impl From<ProtocolError> for std::io::Error {
    fn from(error: ProtocolError) -> Self {
        Self::new(std::io::ErrorKind::InvalidData, error)
    }
}
