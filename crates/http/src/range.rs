//! The `Range` and `Content-Range` headers (RFC 9110, section 14).

use std::ops::Range;

/// One range of a `Range` header, before the file's size is known.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum RangeRequest {
    /// `end` is exclusive.
    Bounded {
        start: u64,
        end: u64,
    },
    Suffix {
        length: u64,
    },
}

/// Parses decimal digits. A position that overflows is past the end of every file.
fn parse_position(digits: &str) -> Option<u64> {
    let is_valid = !digits.is_empty() && digits.bytes().all(|byte| byte.is_ascii_digit());
    is_valid.then(|| digits.parse().unwrap_or(u64::MAX))
}

fn parse_bounds(first: &str, last: &str) -> Option<Range<u64>> {
    let (first, last) = (parse_position(first)?, parse_position(last)?);
    (first <= last).then(|| first..last.saturating_add(1))
}

impl RangeRequest {
    /// Returns `None` for a header to ignore: another unit, bad syntax or several ranges.
    pub(crate) fn parse(header: &str) -> Option<Self> {
        let (_, ranges) =
            header.split_once('=').filter(|(unit, _)| unit.eq_ignore_ascii_case("bytes"))?;
        match ranges.trim_matches([' ', '\t', ',']).split_once('-')? {
            ("", length) => Some(Self::Suffix { length: parse_position(length)? }),
            (first, "") => Some(Self::Bounded { start: parse_position(first)?, end: u64::MAX }),
            (first, last) => {
                parse_bounds(first, last).map(|Range { start, end }| Self::Bounded { start, end })
            }
        }
    }

    /// Returns the selected bytes of a file of `size` bytes, or `None` if the range is unsatisfiable.
    pub(crate) fn select_bytes(self, size: u64) -> Option<Range<u64>> {
        match self {
            Self::Bounded { start, end } => (start < size).then(|| start..end.min(size)),
            Self::Suffix { length } => (length > 0).then(|| size.saturating_sub(length)..size),
        }
    }
}

/// Parses `bytes FIRST-LAST/*`, or the same with a complete length, which must be past `LAST`.
pub(crate) fn parse_content_range(header: &str) -> Option<Range<u64>> {
    let (_, rest) =
        header.split_once(' ').filter(|(unit, _)| unit.eq_ignore_ascii_case("bytes"))?;
    let (range, complete_length) = rest.split_once('/')?;
    let (first, last) = range.split_once('-')?;
    let bytes = parse_bounds(first, last)?;
    (complete_length == "*" || parse_position(complete_length)? >= bytes.end).then_some(bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_select_the_bytes_that_rfc_9110_specifies() {
        for (header, expected) in [
            ("bytes=0-0", Some(0..1)),
            ("BYTES=90-200", Some(90..100)),
            ("bytes=10-", Some(10..100)),
            ("bytes=-10", Some(90..100)),
            ("bytes=-500", Some(0..100)),
            ("bytes=5-99999999999999999999999", Some(5..100)),
            ("bytes=100-", None),
            ("bytes=-0", None),
        ] {
            assert_eq!(
                RangeRequest::parse(header).unwrap().select_bytes(100),
                expected,
                "{header}"
            );
        }
    }

    #[test]
    fn unsupported_ranges_are_ignored() {
        for header in ["items=0-1", "bytes=5-4", "bytes=0-1,5-6", "bytes=-", "bytes=+1-2", ""] {
            assert_eq!(RangeRequest::parse(header), None, "{header}");
        }
    }

    #[test]
    fn content_range_must_be_complete_and_consistent() {
        assert_eq!(parse_content_range("bytes 4-7/*"), Some(4..8));
        assert_eq!(parse_content_range("bytes 4-7/8"), Some(4..8));
        for header in ["bytes 4-7/7", "bytes 7-4/*", "bytes 4-/*", "bytes */8", "bytes=4-7/*"] {
            assert_eq!(parse_content_range(header), None, "{header}");
        }
    }
}
