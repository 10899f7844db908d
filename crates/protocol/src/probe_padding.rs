//! Makes a probe as large as an edit, so that a path that drops large packets fails it too.

use std::io::{Error, ErrorKind, Read, Result, Write};

use borsh::{BorshDeserialize, BorshSerialize};

/// It fills a packet at any MTU up to the largest common jumbo frame.
pub const PROBE_PADDING_BYTES: usize = 9216;

/// Encodes as [`PROBE_PADDING_BYTES`] zeros, and takes no memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ProbePadding;

impl BorshSerialize for ProbePadding {
    fn serialize<W: Write>(&self, writer: &mut W) -> Result<()> {
        writer.write_all(&[0; PROBE_PADDING_BYTES])
    }
}

impl BorshDeserialize for ProbePadding {
    fn deserialize_reader<R: Read>(reader: &mut R) -> Result<Self> {
        let bytes = <[u8; PROBE_PADDING_BYTES]>::deserialize_reader(reader)?;
        let padding = (bytes == [0; PROBE_PADDING_BYTES]).then_some(Self);
        padding.ok_or_else(|| Error::new(ErrorKind::InvalidData, "a probe's padding is not zero"))
    }
}
