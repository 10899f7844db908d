//! The fixed newstyle handshake: options go in, and reply bytes come out.

use bytes::{Buf, BufMut};

use super::{ALLOCATION_CONTEXT_ID, ExportInfo, MAX_PAYLOAD_BYTES, ProtocolError, Session};

/// The server's first bytes: two magic numbers, then the flags for fixed newstyle and no zeroes.
pub const GREETING: &[u8; 18] = b"NBDMAGICIHAVEOPT\x00\x03";
/// The length of an option's header.
pub const OPTION_HEADER_BYTES: usize = 16;
/// The most data in one option.
pub const MAX_OPTION_BYTES: u32 = 64 << 10;

const OPTION_MAGIC: u64 = u64::from_be_bytes(*b"IHAVEOPT");
const OPTION_REPLY_MAGIC: u64 = 0x0003_e889_0455_65a9;
const CLIENT_FIXED_NEWSTYLE: u32 = 1 << 0;
const CLIENT_NO_ZEROES: u32 = 1 << 1;
const EXPORT_NAME_PADDING_BYTES: usize = 124;

const OPT_EXPORT_NAME: u32 = 1;
const OPT_ABORT: u32 = 2;
const OPT_LIST: u32 = 3;
const OPT_INFO: u32 = 6;
const OPT_GO: u32 = 7;
const OPT_STRUCTURED_REPLY: u32 = 8;
const OPT_LIST_META_CONTEXT: u32 = 9;
const OPT_SET_META_CONTEXT: u32 = 10;

const REP_ACK: u32 = 1;
const REP_SERVER: u32 = 2;
const REP_INFO: u32 = 3;
const REP_META_CONTEXT: u32 = 4;
const REP_ERR_UNSUP: u32 = (1 << 31) + 1;
const REP_ERR_INVALID: u32 = (1 << 31) + 3;
const REP_ERR_UNKNOWN: u32 = (1 << 31) + 6;

const INFO_EXPORT: u16 = 0;
const INFO_BLOCK_SIZE: u16 = 3;

const FLAG_HAS_FLAGS: u16 = 1 << 0;
const FLAG_READ_ONLY: u16 = 1 << 1;
const FLAG_SEND_FLUSH: u16 = 1 << 2;
const FLAG_SEND_FUA: u16 = 1 << 3;
const FLAG_SEND_TRIM: u16 = 1 << 5;
const FLAG_SEND_WRITE_ZEROES: u16 = 1 << 6;
const FLAG_SEND_DF: u16 = 1 << 7;
const FLAG_CAN_MULTI_CONN: u16 = 1 << 8;
const FLAG_SEND_FAST_ZERO: u16 = 1 << 11;

const ALLOCATION_CONTEXT: &[u8] = b"base:allocation";

/// The fixed part of an option.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OptionHeader {
    /// The option's number.
    pub option: u32,
    /// The length of the data that follows, at most [`MAX_OPTION_BYTES`].
    pub length: u32,
}

impl OptionHeader {
    /// Parses a header and checks its magic number and length.
    pub fn parse(bytes: &[u8; OPTION_HEADER_BYTES]) -> Result<Self, ProtocolError> {
        let mut bytes = &bytes[..];
        match (bytes.get_u64(), bytes.get_u32(), bytes.get_u32()) {
            (OPTION_MAGIC, option, length @ ..=MAX_OPTION_BYTES) => Ok(Self { option, length }),
            (OPTION_MAGIC, _, length) => Err(ProtocolError::OptionLength(length)),
            (magic, ..) => Err(ProtocolError::OptionMagic(magic)),
        }
    }
}

/// What follows an option's replies.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HandshakeStep {
    /// The client sends another option.
    Continue,
    /// The transmission phase begins.
    Transmit(Session),
    /// The connection closes.
    Close,
}

/// An error reply's type and message.
struct Rejection(u32, &'static str);

const MALFORMED: Rejection = Rejection(REP_ERR_INVALID, "the option's data is malformed");

/// The state of one connection's handshake.
#[derive(Debug)]
pub struct Handshake {
    session: Session,
    omits_padding: bool,
}

fn take_string<'a>(data: &mut &'a [u8]) -> Result<&'a [u8], Rejection> {
    let length = data.try_get_u32().map_err(|_| MALFORMED)?;
    data.split_off(..length as usize).ok_or(MALFORMED)
}

fn check_export_name(name: &[u8]) -> Result<(), Rejection> {
    let message = "only the default export, with the empty name, exists";
    name.is_empty().then_some(()).ok_or(Rejection(REP_ERR_UNKNOWN, message))
}

fn encode_option_reply(output: &mut Vec<u8>, option: u32, reply_type: u32, fields: &[&[u8]]) {
    output.put_u64(OPTION_REPLY_MAGIC);
    output.put_u32(option);
    output.put_u32(reply_type);
    output.put_u32(fields.iter().map(|field| field.len() as u32).sum());
    fields.iter().for_each(|field| output.put_slice(field));
}

impl Handshake {
    /// Starts from the flags that the client sent in answer to [`GREETING`].
    pub fn new(export: ExportInfo, client_flags: u32) -> Result<Self, ProtocolError> {
        if client_flags & !(CLIENT_FIXED_NEWSTYLE | CLIENT_NO_ZEROES) != 0 {
            return Err(ProtocolError::ClientFlags(client_flags));
        }
        Ok(Self {
            session: Session { export, ..Session::default() },
            omits_padding: client_flags & CLIENT_NO_ZEROES != 0,
        })
    }

    /// Applies one option, and appends its replies to `output`.
    pub fn handle_option(
        &mut self,
        option: u32,
        data: &[u8],
        output: &mut Vec<u8>,
    ) -> Result<HandshakeStep, ProtocolError> {
        if option == OPT_EXPORT_NAME {
            check_export_name(data).map_err(|_| ProtocolError::UnknownExport)?;
            output.put_u64(self.session.export.size);
            output.put_u16(self.compute_transmission_flags());
            output.put_bytes(0, if self.omits_padding { 0 } else { EXPORT_NAME_PADDING_BYTES });
            return Ok(HandshakeStep::Transmit(self.session));
        }
        let result = match option {
            OPT_ABORT => Ok(()),
            OPT_LIST | OPT_STRUCTURED_REPLY if !data.is_empty() => Err(MALFORMED),
            OPT_LIST => {
                encode_option_reply(output, option, REP_SERVER, &[&0_u32.to_be_bytes()]);
                Ok(())
            }
            OPT_STRUCTURED_REPLY => {
                self.session.has_structured_replies = true;
                Ok(())
            }
            OPT_INFO | OPT_GO => self.describe_export(option, data, output),
            OPT_LIST_META_CONTEXT | OPT_SET_META_CONTEXT => {
                self.match_contexts(option, data, output)
            }
            _ => Err(Rejection(REP_ERR_UNSUP, "the option is not supported")),
        };
        if let Err(Rejection(reply_type, message)) = result {
            encode_option_reply(output, option, reply_type, &[message.as_bytes()]);
            return Ok(HandshakeStep::Continue);
        }
        encode_option_reply(output, option, REP_ACK, &[]);
        Ok(match option {
            OPT_ABORT => HandshakeStep::Close,
            OPT_GO => HandshakeStep::Transmit(self.session),
            _ => HandshakeStep::Continue,
        })
    }

    fn compute_transmission_flags(&self) -> u16 {
        let access_flags = if self.session.export.is_read_only {
            FLAG_READ_ONLY
        } else {
            FLAG_SEND_TRIM | FLAG_SEND_WRITE_ZEROES | FLAG_SEND_FAST_ZERO
        };
        let reply_flags = if self.session.has_structured_replies { FLAG_SEND_DF } else { 0 };
        // The export has no cache, so every connection sees every answered write.
        let sharing_flags =
            if self.session.export.has_single_writer { 0 } else { FLAG_CAN_MULTI_CONN };
        let common_flags = FLAG_HAS_FLAGS | FLAG_SEND_FLUSH | FLAG_SEND_FUA;
        common_flags | access_flags | reply_flags | sharing_flags
    }

    /// Sends the block sizes even unasked: their minimum is 1, so a client may ignore them.
    fn describe_export(
        &self,
        option: u32,
        mut data: &[u8],
        output: &mut Vec<u8>,
    ) -> Result<(), Rejection> {
        let name = take_string(&mut data)?;
        let request_count = data.try_get_u16().map_err(|_| MALFORMED)?;
        if data.len() != 2 * usize::from(request_count) {
            return Err(MALFORMED);
        }
        check_export_name(name)?;
        let (export, flags) = (self.session.export, self.compute_transmission_flags());
        let attributes: [&[u8]; _] =
            [&INFO_EXPORT.to_be_bytes(), &export.size.to_be_bytes(), &flags.to_be_bytes()];
        encode_option_reply(output, option, REP_INFO, &attributes);
        let sizes = [1, export.preferred_block_bytes, MAX_PAYLOAD_BYTES].map(u32::to_be_bytes);
        let block_sizes = [&INFO_BLOCK_SIZE.to_be_bytes(), sizes.as_flattened()];
        encode_option_reply(output, option, REP_INFO, &block_sizes);
        Ok(())
    }

    fn match_contexts(
        &mut self,
        option: u32,
        mut data: &[u8],
        output: &mut Vec<u8>,
    ) -> Result<(), Rejection> {
        let is_listing = option == OPT_LIST_META_CONTEXT;
        if !is_listing {
            // Even a selection that fails replaces the previous one.
            self.session.has_allocation_context = false;
            if !self.session.has_structured_replies {
                return Err(Rejection(REP_ERR_INVALID, "negotiate structured replies first"));
            }
        }
        let name = take_string(&mut data)?;
        let query_count = data.try_get_u32().map_err(|_| MALFORMED)?;
        let mut is_match = is_listing && query_count == 0;
        for _ in 0..query_count {
            let query = take_string(&mut data)?;
            is_match |= query == ALLOCATION_CONTEXT || (is_listing && query == b"base:");
        }
        if !data.is_empty() {
            return Err(MALFORMED);
        }
        check_export_name(name)?;
        if is_match {
            self.session.has_allocation_context |= !is_listing;
            let context_id = if is_listing { 0 } else { ALLOCATION_CONTEXT_ID };
            let fields = [&context_id.to_be_bytes(), ALLOCATION_CONTEXT];
            encode_option_reply(output, option, REP_META_CONTEXT, &fields);
        }
        Ok(())
    }
}
