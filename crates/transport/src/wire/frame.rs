//! A frame is a little-endian `u32` body length, then the Borsh encoding of a [`Frame`] and its attachment.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use truckee_format::{FileId, Signature, Stamp};
use truckee_protocol::{
    MAX_MESSAGE_BYTES, Notice, Request, Response, SignedCatalog, SignedCredential, SignedRoster,
};

use super::delta::RequestDelta;

/// The wire version of feature level 0. Each level adds one.
pub(crate) const BASE_WIRE_VERSION: u16 = 7;
/// The highest version of frames and messages that this release speaks.
pub(crate) const WIRE_VERSION: u16 = BASE_WIRE_VERSION + truckee_protocol::MAX_FEATURE_LEVEL as u16;
pub(crate) const LENGTH_BYTES: usize = 4;
/// The bytes that decide a frame's limit: its length and its variant tag.
pub(crate) const HEADER_BYTES: usize = LENGTH_BYTES + 1;
/// The largest frame from a peer that is not yet admitted.
pub(crate) const MAX_HELLO_BYTES: usize = 4 << 10;
/// The largest frame. It holds a roster at every limit of `Roster::validate`.
pub(crate) const MAX_FRAME_BYTES: usize = 5 << 20;
/// The header, request identifier and optional signature around a message.
const MAX_ENVELOPE_BYTES: usize = HEADER_BYTES + 8 + 65;
const ROSTER_TAG: u8 = 4;
const RESPONSE_TAG: u8 = 7;

/// Why a server does not admit a caller.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum Rejection {
    /// The server does not speak the caller's wire version.
    #[error(
        "the server uses wire version {server_version} and the caller {WIRE_VERSION}; upgrade the older one"
    )]
    UnsupportedVersion {
        /// The server's wire version.
        server_version: u16,
    },
    /// Another authority signed the credential.
    #[error("the credential is not signed by its grid's authority")]
    WrongAuthority,
    /// The credential names another key than the one that the caller proved.
    #[error("the credential was issued for another key")]
    WrongKey,
    /// The credential claims the server role.
    #[error("the credential does not grant the client or manager role")]
    WrongRole,
    /// The roster revokes the credential.
    #[error("the credential is revoked")]
    Revoked,
    /// The caller has no credential and is no live server.
    #[error("the caller has no credential, and the roster omits its key or marks it lost")]
    UnknownServer,
    /// The credential has expired by the server's clock.
    #[error(
        "the credential expired at {}; ask the administrator to run `truckee admin credential renew`",
        humantime::format_rfc3339_seconds(truckee_protocol::convert_expiry(*.expiry_unix_seconds))
    )]
    Expired {
        /// The expiry of the credential that the caller presented.
        expiry_unix_seconds: u64,
    },
    /// The newer of the two sides' rosters undoes a permanent change of the other.
    #[error(
        "two copies of the grid's directory have signed different rosters for the server and the caller; \
         run `truckee admin push` in each copy, or replace the caller's roster.toml with a server's"
    )]
    DivergedRoster,
}

/// The first two variants keep their encoding in every wire version, so that any two releases can
/// report a mismatch.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(crate) enum Frame {
    /// The caller's first frame.
    Hello { wire_version: u16, roster_serial: u64, credential: Option<SignedCredential> },
    /// The server's last frame.
    Rejected(Rejection),
    /// Admits the caller.
    Welcome { roster_serial: u64 },
    /// Asks a caller without a credential for the newer roster that lists it.
    RosterNeeded,
    /// A roster that is newer than the receiver's last known one.
    Roster(SignedRoster),
    /// The server is alive, and has unanswered requests.
    Heartbeat,
    /// A request. Identifiers increase on each connection.
    Request { id: u64, writer_proof: Option<Signature>, request: Request },
    /// The answer to request `id`.
    Response { id: u64, response: Response },
    /// The sender has the roster with this serial, and needs no copy of it.
    RosterSerial(u64),
    /// A server's message that answers no request.
    Notice(FileId, Notice),
    /// A heartbeat which adds that requests are waiting for their turn. It has the milliseconds for
    /// which the disk has finished none of them.
    Busy(u32),
    /// A request that is coded against the connection's previous proposal.
    RequestDelta(Box<RequestDelta>),
    /// A heartbeat which adds that bytes have arrived for the request with this identifier.
    Receiving(u64),
    /// A snapshot catalog that is newer than the receiver's last known one.
    Catalog(Arc<SignedCatalog>),
    /// The sender has the snapshot catalog with this serial, and needs no copy of it.
    CatalogSerial(Stamp),
}

/// Returns the identifier of the response that starts with `bytes`, if they reach that far.
pub(crate) fn peek_response_id(bytes: &[u8]) -> Option<u64> {
    let (header, fields) = bytes.split_first_chunk::<HEADER_BYTES>()?;
    let id = fields.first_chunk().copied().map(u64::from_le_bytes);
    id.filter(|_| header[LENGTH_BYTES] == RESPONSE_TAG)
}

/// Returns the largest frame, header included, with variant `tag`.
pub(crate) fn get_frame_limit(tag: u8) -> usize {
    if tag == ROSTER_TAG { MAX_FRAME_BYTES } else { MAX_MESSAGE_BYTES + MAX_ENVELOPE_BYTES }
}

/// Returns the length of the encoding of `value`, without copying its byte strings.
pub(crate) fn measure_bytes(value: &impl BorshSerialize) -> usize {
    borsh::object_length(value).unwrap_or(usize::MAX)
}

/// Appends `frame`, which the caller has checked against its limit, to `output`. The caller then sends
/// `attachment_bytes`.
pub(crate) fn encode_frame(frame: &Frame, attachment_bytes: usize, output: &mut Vec<u8>) {
    let start = output.len();
    output.extend([0; LENGTH_BYTES]);
    frame.serialize(output).expect("serializing into a Vec cannot fail");
    let (length, fields) = output[start..].split_at_mut(LENGTH_BYTES);
    let body_bytes = u32::try_from(fields.len() + attachment_bytes);
    length.copy_from_slice(&body_bytes.expect("the frame is within its limit").to_le_bytes());
}
