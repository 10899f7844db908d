//! Carries the records of a large frame by reference.
//!
//! Borsh copies every byte string in both directions. So the sender encodes the frame with empty records
//! and appends them as its *attachment*, and the receiver gives the frame slices of its buffer.
//! Several records, such as the runs of a long edit, share an attachment if their lengths are equal.

use std::{io, mem, slice};

use borsh::BorshDeserialize;
use bytes::Bytes;
use truckee_protocol::{FileRequest, Reply, Request, StagingStep};

use super::{Frame, create_format_error};

/// Shorter records cost less to copy than their own TLS record does.
const MIN_ATTACHMENT_BYTES: usize = 16 << 10;
/// A slice keeps its whole buffer allocated. It is copied if the rest exceeds this fraction of it.
const MAX_WASTE_DIVISOR: usize = 8;
/// A server writes a run of this length at once, so its slice does not outlive the others.
const MIN_TRANSIENT_BYTES: usize = 256 << 10;

/// Iterates over the records of `frame` that an attachment may supply.
fn list_records(frame: &mut Frame) -> impl Iterator<Item = &mut Bytes> {
    let (runs, data): (&mut [_], _) = match frame {
        Frame::Request { request: Request::File(_, request), .. } => match request {
            FileRequest::Propose { payload, .. } => (&mut payload.runs, None),
            FileRequest::Stage { step: StagingStep::Append(run), .. } => {
                (slice::from_mut(run), None)
            }
            _ => (&mut [], None),
        },
        Frame::Response { response: Ok(Reply::Range(data)), .. } => (&mut [], Some(data)),
        Frame::Response { response: Ok(Reply::Head(head)), .. } => (&mut [], head.data.as_mut()),
        _ => (&mut [], None),
    };
    runs.iter_mut().map(|run| &mut run.records.0).chain(data.map(|data| &mut data.records.0))
}

/// Removes the longest records from `frame`, if they are long enough for an attachment.
pub(super) fn take_attachment(frame: &mut Frame) -> Vec<Bytes> {
    let length = list_records(frame).map(|records| records.len()).max().unwrap_or(0);
    if length < MIN_ATTACHMENT_BYTES || list_records(frame).any(|records| records.is_empty()) {
        return Vec::new();
    }
    list_records(frame).filter(|records| records.len() == length).map(mem::take).collect()
}

/// Decodes `body`. If `buffer` contains it, the frame's records may be slices of that.
pub(super) fn decode_frame(mut body: &[u8], buffer: Option<&Bytes>) -> io::Result<Frame> {
    let mut frame = Frame::deserialize(&mut body).map_err(create_format_error)?;
    if body.is_empty() {
        return Ok(frame);
    }
    let empty_count = list_records(&mut frame).filter(|records| records.is_empty()).count();
    if !body.len().is_multiple_of(empty_count) {
        let length = body.len();
        return Err(create_format_error(format!(
            "attachment of {length} bytes for {empty_count} empty records"
        )));
    }
    let length = body.len() / empty_count;
    let buffer = buffer.filter(|buffer| {
        length >= MIN_TRANSIENT_BYTES || buffer.len() - length <= length / MAX_WASTE_DIVISOR
    });
    let empty_records = list_records(&mut frame).filter(|records| records.is_empty());
    for (records, part) in empty_records.zip(body.chunks(length)) {
        *records = buffer.map_or_else(|| Bytes::copy_from_slice(part), |it| it.slice_ref(part));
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
            assert!(*list_records(&mut frame).next().unwrap() == vec![7; byte_count]);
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
