//! Refuses sizes, durations and paths that a parser would accept with an unintended meaning.

use std::path::Path;
use std::time::Duration;

use bytesize::ByteSize;
use humantime_serde::re::humantime;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize};

/// Fails if the size `text` has two readings.
pub fn check_size_text(text: &str) -> Result<(), String> {
    let text = text.trim();
    let number = text.trim_end_matches(|character: char| !character.is_ascii_digit());
    let unit = text[number.len()..].trim_start();
    if text.starts_with('+') {
        Err("a size is absolute, and takes no sign".into())
    } else if let Some((integer, fraction)) = number.split_once('.')
        && fraction.len() == 3
        && (1..=3).contains(&integer.len())
        && integer != "0"
    {
        Err("the '.' may be a decimal point or a thousands separator; use a whole number".into())
    } else if number.contains('.') && matches!(unit, "" | "B" | "b") {
        Err("a fraction needs a unit, as in 1.5GiB".into())
    } else if unit.starts_with(char::is_uppercase) && unit.ends_with('b') {
        Err(format!("{unit:?} is a unit of bits; give bytes, with a capital B"))
    } else {
        Ok(())
    }
}

/// Fails if the duration `text` has the unit `M`, which `humantime` reads as months.
pub fn check_duration_text(text: &str) -> Result<(), String> {
    match text.split(|character: char| !character.is_alphabetic()).any(|unit| unit == "M") {
        true => Err("the unit \"M\" is ambiguous; write \"m\" for minutes, or \"months\"".into()),
        false => Ok(()),
    }
}

/// Parses a duration such as `250ms`, `2s` or `10m`.
pub fn parse_duration(text: &str) -> Result<Duration, String> {
    check_duration_text(text)?;
    humantime::parse_duration(text)
        .map_err(|_| "expected a duration such as 250ms, 2s or 10m".into())
}

/// Fails if `path`, the value of `key`, would name another directory than it appears to.
pub(crate) fn check_path(key: &str, path: &Path) -> Result<(), String> {
    let text = path.to_string_lossy();
    let first_component = text.split('/').next().unwrap_or_default();
    let problem = if text.is_empty() {
        "is empty".into()
    } else if text.trim() != text || text.contains(char::is_control) {
        "has an outer space or a control character".into()
    } else if text.starts_with(['~', '$', '%']) || first_component.contains([':', '\\']) {
        format!(
            "is not expanded and is no absolute path; give the absolute path, or {:?} for a \
             directory of that very name",
            format!("./{text}")
        )
    } else {
        return Ok(());
    };
    Err(format!("{key} {text:?} {problem}"))
}

/// A byte count that is stored as an integer, and may be written as text with a unit.
#[derive(Clone, Copy, Serialize)]
pub(crate) struct Size(pub(crate) u64);

impl<'de> Deserialize<'de> for Size {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let value = toml::Value::deserialize(deserializer)?;
        let build_error = |cause: &str| D::Error::custom(format!("invalid size {value}: {cause}"));
        let byte_count = match &value {
            toml::Value::Integer(byte_count) => u64::try_from(*byte_count).ok(),
            toml::Value::String(text) => {
                check_size_text(text).map_err(|cause| build_error(&cause))?;
                text.trim().parse::<ByteSize>().ok().map(|size| size.0)
            }
            _ => None,
        };
        byte_count.map(Self).ok_or_else(|| {
            build_error("expected a whole number of bytes, or text such as \"9 TiB\" or \"1.5 GB\"")
        })
    }
}

/// A duration that is stored as text.
#[derive(Clone, Copy, Serialize)]
pub(crate) struct Interval(#[serde(with = "humantime_serde")] pub(crate) Duration);

impl<'de> Deserialize<'de> for Interval {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let text = String::deserialize(deserializer)?;
        check_duration_text(&text)
            .and_then(|()| humantime::parse_duration(&text).map_err(|error| error.to_string()))
            .map(Self)
            .map_err(|cause| D::Error::custom(format!("invalid interval {text:?}: {cause}")))
    }
}
