//! The optional prefix with which a released structure gains fields.
//!
//! Without the prefix, the structure keeps its released bytes. Its own first byte must therefore
//! never equal [`EXTENSION_TAG`].

use std::io::{Cursor, Read, Result, Write};

use borsh::{BorshDeserialize, BorshSerialize};

const EXTENSION_TAG: u8 = 0x80;

/// Writes the tag, followed by `extension`.
pub fn write_extension(extension: &impl BorshSerialize, writer: &mut impl Write) -> Result<()> {
    (EXTENSION_TAG, extension).serialize(writer)
}

/// Reads the extension, if there is one. Also returns a reader for the bytes that follow it.
pub fn read_extension<E: BorshDeserialize, R: Read>(
    reader: &mut R,
) -> Result<(Option<E>, impl Read + use<'_, E, R>)> {
    let first_byte = u8::deserialize_reader(reader)?;
    let extension = (first_byte == EXTENSION_TAG).then(|| E::deserialize_reader(reader));
    let unread_byte = Cursor::new([first_byte]).take(extension.is_none().into());
    Ok((extension.transpose()?, unread_byte.chain(reader)))
}
