//! Entry names, which are bytes, and their text forms.

use std::fmt::Write;

use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_encode};

use crate::{Error, Result};

/// The longest name.
pub const MAX_NAME_BYTES: usize = 255;

/// Every byte but the unreserved characters of RFC 3986.
const RESERVED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_').remove(b'~');

/// Checks that `name` is a legal POSIX file name.
pub fn validate_name(name: &[u8]) -> Result<()> {
    if name.len() > MAX_NAME_BYTES {
        return Err(Error::NameTooLong(name.len()));
    }
    if matches!(name, b"" | b"." | b"..") || name.contains(&b'/') || name.contains(&0) {
        return Err(Error::InvalidName(name.to_vec()));
    }
    Ok(())
}

/// Splits `path` at slashes into valid names, ignoring empty and `.` components.
pub fn split_path(path: &[u8]) -> Result<Vec<Vec<u8>>> {
    let names = path.split(|byte| *byte == b'/').filter(|name| !matches!(*name, b"" | b"."));
    names.map(|name| validate_name(name).map(|()| name.to_vec())).collect()
}

/// Returns `name` as one line that is safe to print on a terminal. Distinct names stay distinct.
///
/// A backslash is doubled. Each byte of invalid UTF-8, of a control character, of a line separator
/// or of a bidirectional override becomes `\xNN`.
pub fn escape_name(name: &[u8]) -> String {
    fn push_escapes(text: &mut String, bytes: &[u8]) {
        bytes.iter().for_each(|byte| _ = write!(text, "\\x{byte:02x}"));
    }
    let mut text = String::with_capacity(name.len());
    for chunk in name.utf8_chunks() {
        for character in chunk.valid().chars() {
            if character.is_control()
                || matches!(character, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
            {
                push_escapes(&mut text, character.encode_utf8(&mut [0; 4]).as_bytes());
            } else if character == '\\' {
                text.push_str("\\\\");
            } else {
                text.push(character);
            }
        }
        push_escapes(&mut text, chunk.invalid());
    }
    text
}

/// Percent-encodes `name` as a URL path segment.
pub fn encode_name(name: &[u8]) -> String {
    percent_encode(name, RESERVED).to_string()
}
