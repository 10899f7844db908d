//! The decoders of requests and responses.

use std::fmt::Debug;

use borsh::{BorshDeserialize, BorshSerialize};
use truckee_format::encode_to_vec;
use truckee_protocol::{Request, Response};

use crate::Verdict;
use crate::fixture::FILES;
use crate::history::HISTORY;

pub(super) fn build_corpus() -> Vec<Vec<u8>> {
    let exchanges = FILES.exchanges.iter().chain(&HISTORY.exchanges);
    exchanges
        .flat_map(|(request, response)| [encode_to_vec(request), encode_to_vec(response)])
        .collect()
}

/// Signatures cover the encoding of a decoded value, so a value must have only one.
fn decode_canonically<T: BorshSerialize + BorshDeserialize + Debug>(bytes: &[u8]) -> Option<T> {
    let value = borsh::from_slice(bytes).ok()?;
    assert!(encode_to_vec(&value) == bytes, "{value:?} has two encodings");
    Some(value)
}

pub(super) fn decode_message(bytes: &[u8]) -> Verdict {
    let response = decode_canonically::<Response>(bytes);
    if let Some(Err(refusal)) = &response {
        assert!(!refusal.to_string().contains(char::is_control), "{refusal:?} is not escaped");
    }
    (decode_canonically::<Request>(bytes).is_some() || response.is_some()).into()
}
