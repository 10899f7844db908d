//! Carries the records of a large frame by reference.
//!
//! Borsh copies every byte string in both directions. So the sender encodes the frame with empty records
//! and appends them as its *attachment*, and the receiver gives the frame a slice of its buffer.

use std::io;

use borsh::BorshDeserialize;
use bytes::Bytes;
use truckee_protocol::{FileRequest, Reply, Request, StagingStep};

use super::{Frame, create_format_error};

/// Shorter records cost less to copy than their own TLS record does.
const MIN_ATTACHMENT_BYTES: usize = 16 << 10;
/// A slice keeps its whole buffer allocated. It is copied if the rest exceeds this fraction of it.
const MAX_WASTE_DIVISOR: usize = 8;

/// Returns the records that an attachment of `frame` supplies.
fn find_records(frame: &mut Frame) -> Option<&mut Bytes> {
    let records = match frame {
        Frame::Request { request: Request::File(_, request), .. } => match request {
            FileRequest::Propose { payload, .. } => &mut payload.runs.first_mut()?.records,
            FileRequest::Stage { step: StagingStep::Append(run), .. } => &mut run.records,
            _ => return None,
        },
        Frame::Response { response: Ok(Reply::Range(data)), .. } => &mut data.records,
        Frame::Response { response: Ok(Reply::Head(head)), .. } => &mut head.data.as_mut()?.records,
        _ => return None,
    };
    Some(&mut records.0)
}

/// Removes the attachment from `frame`. It is empty unless the frame has long records.
pub(super) fn take_attachment(frame: &mut Frame) -> Bytes {
    let records = find_records(frame).filter(|records| records.len() >= MIN_ATTACHMENT_BYTES);
    records.map(std::mem::take).unwrap_or_default()
}

/// Decodes `body`. If `buffer` contains it, the frame's records may be a slice of that.
pub(super) fn decode_frame(mut body: &[u8], buffer: Option<&Bytes>) -> io::Result<Frame> {
    let mut frame = Frame::deserialize(&mut body).map_err(create_format_error)?;
    if !body.is_empty() {
        let Some(records) = find_records(&mut frame).filter(|records| records.is_empty()) else {
            return Err(create_format_error(format!(
                "{} bytes after a frame's fields",
                body.len()
            )));
        };
        *records = match buffer {
            Some(buffer) if buffer.len() - body.len() <= body.len() / MAX_WASTE_DIVISOR => {
                buffer.slice_ref(body)
            }
            _ => Bytes::copy_from_slice(body),
        };
    }
    Ok(frame)
}

#[cfg(test)]
mod tests {
    use truckee_format::RangeData;

    use super::*;

    fn build_frame(byte_count: usize) -> Frame {
        let data = RangeData { records: vec![7; byte_count].into(), ..RangeData::default() };
        Frame::Response { id: 1, response: Ok(Reply::Range(data)) }
    }

    fn build_body(frame: &Frame, attachment: &[u8]) -> Bytes {
        [&borsh::to_vec(frame).unwrap(), attachment].concat().into()
    }

    #[test]
    fn only_a_long_attachment_shares_its_buffer() {
        for (byte_count, is_slice) in [(100, false), (MIN_ATTACHMENT_BYTES, true)] {
            let body = build_body(&build_frame(0), &vec![7; byte_count]);
            let mut frame = decode_frame(&body, Some(&body)).unwrap();
            assert!(*find_records(&mut frame).unwrap() == vec![7; byte_count]);
            assert_eq!(!body.is_unique(), is_slice);
        }
    }

    #[test]
    fn attachment_needs_empty_records() {
        for frame in [Frame::Heartbeat, build_frame(1)] {
            let error = decode_frame(&build_body(&frame, &[7]), None).unwrap_err();
            assert_eq!(error.kind(), io::ErrorKind::InvalidData);
        }
    }
}
