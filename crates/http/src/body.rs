//! The body of a request: its framing, its codings and its bytes.

use std::io;
use std::time::Duration;

use futures::{StreamExt, stream};
use http_body_util::BodyExt;
use hyper::StatusCode;
use hyper::body::{Body as _, Incoming};
use hyper::header::{self, HeaderName};
use tokio::io::AsyncRead;
use tokio::time::timeout;
use tokio_util::io::StreamReader;

use crate::failure::Failure;
use crate::{Request, Result};

/// A body up to this size is buffered, and needs no transfer permit.
pub(crate) const MAX_SMALL_BODY_BYTES: u64 = 1 << 20;

/// Returns the lowercase members of the comma-separated lists in all `name` headers.
fn list_members(request: &Request, name: HeaderName) -> Vec<Vec<u8>> {
    (request.headers.get_all(name).iter())
        .flat_map(|value| value.as_bytes().split(|byte| *byte == b','))
        .map(|member| member.trim_ascii().to_ascii_lowercase())
        .filter(|member| !member.is_empty())
        .collect()
}

/// Refuses the transfer codings and expectations that hyper accepts but does not implement
/// (RFC 9112, section 6.1, and RFC 9110, section 10.1.1).
pub(crate) fn check_framing(request: &Request) -> Result<()> {
    let codings = list_members(request, header::TRANSFER_ENCODING);
    if !codings.is_empty() && codings != [b"chunked"] {
        let message = "the only supported Transfer-Encoding is chunked, applied once";
        return Err(Failure::new(StatusCode::NOT_IMPLEMENTED, "unsupported_encoding", message));
    }
    if list_members(request, header::EXPECT).iter().any(|member| member != b"100-continue") {
        let message = "the only supported Expect is 100-continue";
        return Err(Failure::new(StatusCode::EXPECTATION_FAILED, "expectation_failed", message));
    }
    Ok(())
}

/// Refuses a request whose body is empty only because no header states its length.
pub(crate) fn require_length(request: &Request) -> Result<()> {
    let names = [header::CONTENT_LENGTH, header::TRANSFER_ENCODING];
    if !names.iter().any(|name| request.headers.contains_key(name)) {
        let message = "replacing a file needs Content-Length or Transfer-Encoding: chunked";
        return Err(Failure::new(StatusCode::LENGTH_REQUIRED, "length_required", message));
    }
    Ok(())
}

/// Refuses a body whose bytes are not the file's bytes as they stand.
pub(crate) fn check_content_headers(request: &Request, allows_range: bool) -> Result<()> {
    if list_members(request, header::CONTENT_ENCODING).iter().any(|member| member != b"identity") {
        let (status, message) =
            (StatusCode::UNSUPPORTED_MEDIA_TYPE, "Content-Encoding is not supported");
        let failure = Failure::new(status, "unsupported_encoding", message);
        return Err(failure.with_header(header::ACCEPT_ENCODING, "identity"));
    }
    match request.headers.get_all(header::CONTENT_RANGE).iter().count() {
        1.. if !allows_range => {
            Err(Failure::from_bad_request("Content-Range needs the method PATCH"))
        }
        2.. => Err(Failure::from_bad_request("Content-Range is repeated")),
        _ => Ok(()),
    }
}

/// A body that is written to a file.
pub(crate) struct Upload {
    pub(crate) body: Incoming,
    /// The length that `Content-Range` states.
    pub(crate) expected_length: Option<u64>,
}

impl Upload {
    pub(crate) fn is_small(&self) -> bool {
        let length = self.expected_length.or(self.body.size_hint().exact());
        length.is_some_and(|length| length <= MAX_SMALL_BODY_BYTES)
    }

    /// Returns a reader that fails if the body stalls, is cut short or does not have
    /// `expected_length` bytes, so that nothing is committed.
    pub(crate) fn into_reader(self, stall_timeout: Duration) -> impl AsyncRead + Unpin {
        let Self { body, expected_length } = self;
        let read_chunk = move |(mut body, byte_count): (Incoming, u64)| async move {
            let frame = timeout(stall_timeout, body.frame()).await?;
            let frame = frame.transpose().map_err(io::Error::other)?;
            let chunk = frame.map(|frame| frame.into_data().unwrap_or_default());
            let byte_count = byte_count + chunk.as_ref().map_or(0, |chunk| chunk.len() as u64);
            if let Some(expected) = expected_length
                && (byte_count > expected || (chunk.is_none() && byte_count < expected))
            {
                let message =
                    format!("the body does not have the {expected} bytes of Content-Range");
                return Err(io::Error::other(message));
            }
            Ok(chunk.map(|chunk| (chunk, (body, byte_count))))
        };
        StreamReader::new(stream::try_unfold((body, 0), read_chunk).fuse().boxed())
    }
}
