//! Reads and writes TOML files.

use std::fmt::Display;
use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::sync::Arc;

use serde::de::{DeserializeOwned, Error};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use truckee_format::SigningKey;
use zeroize::Zeroizing;

use crate::ConfigError;
use crate::atomic_write::{FileKind, get_directory, write_atomically};
use crate::values::check_path;

/// Above the text of a roster at its limits.
const MAX_FILE_BYTES: u64 = 16 << 20;
/// An alphanumeric word of this length in a parser's message may be a key or part of one.
const MIN_REDACTED_BYTES: usize = 16;

/// A value that is stored as its `Display` text.
#[derive(Clone, Copy)]
pub(crate) struct Text<T>(pub(crate) T);

impl<T: Display> Serialize for Text<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(&self.0)
    }
}

impl<'de, T: FromStr<Err: Display>> Deserialize<'de> for Text<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Zeroizing::new(String::deserialize(deserializer)?).parse().map(Self).map_err(Error::custom)
    }
}

/// A private key that is stored as hexadecimal text.
pub(crate) struct PrivateKey(pub(crate) Arc<SigningKey>);

impl Serialize for PrivateKey {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&Zeroizing::new(self.0.expose_text()))
    }
}

impl<'de> Deserialize<'de> for PrivateKey {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Text::deserialize(deserializer).map(|Text(key)| Self(Arc::new(key)))
    }
}

pub(crate) fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T, ConfigError> {
    let mut text = Zeroizing::new(String::new());
    File::open(path)
        .and_then(|file| file.take(MAX_FILE_BYTES + 1).read_to_string(&mut text))
        .map_err(|cause| ConfigError::from_read(path, cause))?;
    if text.len() as u64 > MAX_FILE_BYTES {
        return Err(ConfigError::from_invalid(path, format!("over {MAX_FILE_BYTES} bytes")));
    }
    toml::from_str(&text)
        .map_err(|error| ConfigError::from_invalid(path, describe_parse_error(&error, &text)))
}

/// The parser's own `Display` quotes the line, and its message may quote a value.
fn describe_parse_error(error: &toml::de::Error, text: &str) -> String {
    let is_separator = |character: char| !character.is_ascii_alphanumeric();
    let mut message = error.message().to_owned();
    for word in error.message().split(is_separator) {
        if word.len() >= MIN_REDACTED_BYTES {
            message = message.replacen(word, "<redacted>", 1);
        }
    }
    match error.span().filter(|span| span.end > 0).and_then(|span| text.get(..span.start)) {
        Some(prefix) => format!("line {}: {message}", prefix.split('\n').count()),
        None => message,
    }
}

/// Writes `value` below the comment line `title`, and creates missing directories.
pub(crate) fn write_toml(
    path: &Path,
    title: &str,
    value: &impl Serialize,
    kind: FileKind,
) -> Result<(), ConfigError> {
    let text = toml::to_string_pretty(value).map(Zeroizing::new);
    let text = text.map_err(|error| ConfigError::from_write(path, io::Error::other(error)))?;
    write_atomically(path, format_args!("# {title}\n{}", *text), kind)
}

/// Resolves `value`, which the file at `path` contains, against that file's directory.
pub(crate) fn resolve_path(path: &Path, value: &Path) -> Result<PathBuf, ConfigError> {
    Ok(get_directory(path).map_err(|cause| ConfigError::from_read(path, cause))?.join(value))
}

/// Undoes [`resolve_path`] for a `value` below the file's directory, so that the two can move.
pub(crate) fn relativize_path(path: &Path, value: &Path) -> Result<PathBuf, ConfigError> {
    let directory = get_directory(path).map_err(|cause| ConfigError::from_write(path, cause))?;
    let relative = value.strip_prefix(directory).ok();
    Ok(relative.filter(|relative| check_path("path", relative).is_ok()).unwrap_or(value).into())
}
