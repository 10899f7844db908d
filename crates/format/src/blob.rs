//! A shared byte string that serializes with one copy.

use std::fmt;
use std::io::{Error, ErrorKind, Read, Result, Write};
use std::ops::Deref;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

/// The most that a length prefix allocates before its bytes have been read.
const MAX_PREALLOCATED_BYTES: usize = 1 << 20;

/// Bytes with a `u32` length prefix. Cloning does not copy them.
#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub struct Blob(pub Bytes);

impl Deref for Blob {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.0
    }
}

impl From<Vec<u8>> for Blob {
    fn from(bytes: Vec<u8>) -> Self {
        Self(bytes.into())
    }
}

impl fmt::Debug for Blob {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Blob({} bytes)", self.0.len())
    }
}

impl BorshSerialize for Blob {
    fn serialize<W: Write>(&self, writer: &mut W) -> Result<()> {
        self.0[..].serialize(writer)
    }
}

impl BorshDeserialize for Blob {
    fn deserialize_reader<R: Read>(reader: &mut R) -> Result<Self> {
        let length = u32::deserialize_reader(reader)? as usize;
        // Unlike Borsh's own `Vec<u8>`, this does not zero the buffer first.
        let mut bytes = Vec::with_capacity(length.min(MAX_PREALLOCATED_BYTES));
        if reader.take(length as u64).read_to_end(&mut bytes)? < length {
            let message = format!("the input ends within a byte string of {length} bytes");
            return Err(Error::new(ErrorKind::InvalidData, message));
        }
        Ok(bytes.into())
    }
}
