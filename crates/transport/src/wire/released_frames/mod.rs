//! Checks that the frames of each released wire version keep their bytes and their meaning.
//!
//! A line of a fixture has a frame in hexadecimal, a tab, and its `Debug` text. The text detects two fields or
//! variants of one shape that change places. After a rename, edit the text; never edit the bytes.

mod generate;

use data_encoding::HEXLOWER;

use super::attachment::decode_frame;
use super::encode_frame;
use super::frame::LENGTH_BYTES;

#[test]
fn frames_of_wire_version_7_decode_and_encode_unchanged() {
    let lines = Vec::from_iter(include_str!("../../../tests/wire_7.txt").lines());
    assert!(lines.len() > 100, "the fixture has only {} frames", lines.len());
    for line in lines {
        let (hexadecimal, expected_text) = line.split_once('\t').unwrap();
        let bytes = HEXLOWER.decode(hexadecimal.as_bytes()).unwrap();
        let frame = decode_frame(&bytes[LENGTH_BYTES..], None).expect(expected_text);
        assert_eq!(format!("{frame:?}"), expected_text);
        let mut encoded = Vec::new();
        encode_frame(&frame, 0, &mut encoded);
        assert!(encoded == bytes, "the encoding of {expected_text} has changed");
    }
}
