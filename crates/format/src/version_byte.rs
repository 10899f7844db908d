//! The byte that opens a versioned structure.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

/// Encodes as the byte `VERSION`. Decoding rejects every other value.
///
/// A server's control records and the store's frames each have their own version.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct VersionByte<const VERSION: u8>;

impl<const VERSION: u8> BorshSerialize for VersionByte<VERSION> {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        VERSION.serialize(writer)
    }
}

impl<const VERSION: u8> BorshDeserialize for VersionByte<VERSION> {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        match u8::deserialize_reader(reader)? {
            version if version == VERSION => Ok(Self),
            version => Err(io::Error::new(
                io::ErrorKind::InvalidData,
                format!("unsupported format version {version}, expected {VERSION}"),
            )),
        }
    }
}
