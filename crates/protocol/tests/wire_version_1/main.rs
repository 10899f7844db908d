//! Every message of wire version 1 keeps the bytes that release 0.1.0 gave it in `vectors.txt`.
//!
//! Never regenerate that file. A change to a message needs a new variant and a new wire version.

mod messages;

use std::fmt::Debug;

use borsh::{BorshDeserialize, BorshSerialize};
use data_encoding::HEXLOWER;
use truckee_format::encode_to_vec;
use truckee_protocol::{WireVersion, downgrade_request, downgrade_response};

const VECTORS: &str = include_str!("vectors.txt");

fn assert_frozen<T>(prefix: &str, messages: &[T])
where
    T: BorshSerialize + BorshDeserialize + Debug + PartialEq,
{
    let vectors: Vec<_> = VECTORS.lines().filter_map(|line| line.strip_prefix(prefix)).collect();
    assert_eq!(vectors.len(), messages.len());
    for (message, expected) in messages.iter().zip(vectors) {
        let bytes = encode_to_vec(message);
        assert_eq!(HEXLOWER.encode(&bytes), expected, "{message:?}");
        assert_eq!(borsh::from_slice::<T>(&bytes).unwrap(), *message);
    }
}

#[test]
fn requests_keep_their_bytes() {
    let downgrade = |request| downgrade_request(request, WireVersion::V1).unwrap();
    assert_frozen("request ", &Vec::from_iter(messages::build_requests().map(downgrade)));
}

#[test]
fn responses_keep_their_bytes() {
    let downgrade = |response| downgrade_response(response, WireVersion::V1);
    assert_frozen("response ", &Vec::from_iter(messages::build_responses().map(downgrade)));
}
