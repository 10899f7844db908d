//! Parses and formats sizes and durations.

use std::num::NonZeroUsize;
use std::time::{Duration, SystemTime};

use bytesize::ByteSize;
use truckee_client::{MAX_CACHE_BYTES, MAX_TIMEOUT};
use truckee_config::check_size_text;
pub use truckee_config::parse_duration;

const MAX_THREAD_COUNT: usize = 1024;
const MAX_INTERVAL: Duration = Duration::from_secs(365 * 24 * 60 * 60);
const MAX_TIME_OFFSET: Duration = Duration::from_hours(100 * 366 * 24);

/// Parses a byte count such as `4096`, `4KiB` or `1.5GB`. As in `dd`, `4K` is 4096 and `4KB` 4000.
pub fn parse_size(text: &str) -> Result<u64, String> {
    check_size_text(text)?;
    let has_bare_prefix = text.to_ascii_lowercase().ends_with(['k', 'm', 'g', 't']);
    let size = format!("{text}{}", if has_bare_prefix { "iB" } else { "" }).parse::<ByteSize>();
    size.map(|size| size.0).map_err(|_| "expected a size such as 4096, 4KiB or 60GiB".into())
}

/// Parses a duration that is above zero and at most a day.
pub fn parse_timeout(text: &str) -> Result<Duration, String> {
    let timeout = parse_duration(text)?;
    if timeout.is_zero() || timeout > MAX_TIMEOUT {
        return Err("expected a duration above 0s and up to 24h".into());
    }
    Ok(timeout)
}

/// Parses a duration of up to a year.
pub fn parse_interval(text: &str) -> Result<Duration, String> {
    let interval = parse_duration(text)?;
    if interval > MAX_INTERVAL {
        return Err("expected a duration of up to 365 days".into());
    }
    Ok(interval)
}

/// Parses a UTC time, a date, which means its start, or a duration that `apply_offset` turns into a time.
fn parse_time(
    text: &str,
    apply_offset: fn(SystemTime, Duration) -> SystemTime,
) -> Result<SystemTime, String> {
    let time = humantime::parse_rfc3339_weak(text)
        .or_else(|_| humantime::parse_rfc3339_weak(&format!("{text}T00:00:00")));
    let offset = parse_duration(text).ok().filter(|offset| *offset <= MAX_TIME_OFFSET);
    time.ok().or(offset.map(|offset| apply_offset(SystemTime::now(), offset))).ok_or_else(|| {
        "expected a duration of up to 100 years such as 90d, or a UTC time such as 2027-06-30 or \
         2027-06-30T18:00:00Z"
            .into()
    })
}

/// Parses a future UTC time or date, or a duration from now.
pub fn parse_future_time(text: &str) -> Result<SystemTime, String> {
    let time = Some(parse_time(text, |now, offset| now + offset)?);
    time.filter(|time| *time > SystemTime::now())
        .ok_or_else(|| "expected a time in the future".into())
}

/// Parses a UTC time or date, or a duration before now.
pub fn parse_past_time(text: &str) -> Result<SystemTime, String> {
    parse_time(text, |now, offset| now - offset)
}

/// Parses the size of a client's cache.
pub fn parse_cache_size(text: &str) -> Result<u64, String> {
    let size = Some(parse_size(text)?).filter(|size| *size <= MAX_CACHE_BYTES as u64);
    size.ok_or_else(|| format!("expected a size of up to {}", format_size(MAX_CACHE_BYTES as u64)))
}

/// Parses a number of threads.
pub fn parse_thread_count(text: &str) -> Result<NonZeroUsize, String> {
    let count = text.parse().ok().filter(|count: &NonZeroUsize| count.get() <= MAX_THREAD_COUNT);
    count.ok_or_else(|| format!("expected a number from 1 up to {MAX_THREAD_COUNT}"))
}

/// Formats `byte_count` with a binary unit and one decimal.
pub fn format_size(byte_count: u64) -> String {
    ByteSize(byte_count).display().iec().to_string()
}

/// Formats an inclusive range of version numbers.
pub fn format_version_range([first, last]: [u64; 2]) -> String {
    if first == last { first.to_string() } else { format!("{first}-{last}") }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sizes_take_binary_and_decimal_suffixes() {
        for (text, expected) in [
            ("0", 0),
            ("4398046511105", (4 << 40) + 1),
            ("4KiB", 4096),
            ("4k", 4096),
            ("4KB", 4000),
            ("60GiB", 60 << 30),
            ("1.5 MiB", 3 << 19),
        ] {
            assert_eq!(parse_size(text), Ok(expected), "{text}");
        }
    }

    #[test]
    fn malformed_sizes_are_rejected() {
        for text in [
            "", "k", "+4096", " +4KiB", "-1", "-4KiB", "1.5", "1,024", "0x10", "4XB", "1e3",
            "9.000MB", "9Gb",
        ] {
            assert!(parse_size(text).is_err(), "{text}");
        }
    }
}
