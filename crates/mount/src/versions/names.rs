//! The names in `.versions/NAME/`: `TIME_WRITER_IDENTIFIER.EXTENSION`.

use std::time::{Duration, SystemTime};

use truckee_client::Version;
use truckee_directory::TrashId;

const MAX_WRITER_BYTES: usize = 96;
const MAX_EXTENSION_BYTES: usize = 32;
/// The end of the year 9999, which is the last time that RFC 3339 can express.
const MAX_UNIX_TIME: Duration = Duration::from_secs(253_402_300_799);

/// Where earlier contents are stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum VersionSource {
    Retained(Version),
    /// The file that a rename has replaced, or that was removed.
    Trashed(TrashId),
}

/// Returns a name that sorts by `time`, opens in the program of `file_name`, and is valid on Windows too.
/// Any client can have chosen `time` and `writer`.
pub(super) fn build_version_name(
    file_name: &[u8],
    time: SystemTime,
    writer: Option<&str>,
    source: VersionSource,
) -> Vec<u8> {
    let time = time.clamp(SystemTime::UNIX_EPOCH, SystemTime::UNIX_EPOCH + MAX_UNIX_TIME);
    let time = humantime::format_rfc3339_seconds(time).to_string().replace(':', "-");
    let is_unsafe = |character: char| !(character.is_alphanumeric() || "@.".contains(character));
    let mut writer = writer.unwrap_or("unknown").replace(is_unsafe, "-");
    writer.truncate(writer.floor_char_boundary(MAX_WRITER_BYTES));
    let stem = match source {
        VersionSource::Retained(version) => format!("{time}_{writer}_v{version}"),
        VersionSource::Trashed(id) => format!("{time}_replaced-by-{writer}_{id}"),
    };
    let dot_index = file_name.iter().rposition(|byte| *byte == b'.').filter(|index| *index > 0);
    let extension = dot_index.map(|index| &file_name[index..]);
    [stem.as_bytes(), extension.filter(|it| it.len() <= MAX_EXTENSION_BYTES).unwrap_or_default()]
        .concat()
}

/// Returns the source that `name` has if it is a result of [`build_version_name`].
pub(super) fn parse_version_source(name: &[u8]) -> Option<VersionSource> {
    let field = name.split(|byte| *byte == b'_').nth(2)?.split(|byte| *byte == b'.').next()?;
    let identifier = str::from_utf8(field).ok()?;
    Some(match identifier.strip_prefix('v') {
        Some(number) => VersionSource::Retained(Version(number.parse().ok()?)),
        None => VersionSource::Trashed(identifier.parse().ok()?),
    })
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn name_has_the_time_the_writer_and_the_extension() {
        let (time, source) = (SystemTime::UNIX_EPOCH, VersionSource::Retained(Version(7)));
        for (file_name, writer, expected) in [
            ("a.b.usdc", Some("zoë@host.example"), "zoë@host.example_v7.usdc"),
            (".profile", None, "unknown_v7"),
            ("notes", Some("../$(x)\n\u{202e}_v1"), "..---x----v1_v7"),
        ] {
            let name = build_version_name(file_name.as_bytes(), time, writer, source);
            assert_eq!(
                String::from_utf8(name).unwrap(),
                format!("1970-01-01T00-00-00Z_{expected}")
            );
        }
    }

    proptest! {
        #[test]
        fn any_writer_and_time_give_a_valid_name_of_the_same_source(
            file_name in "[a-z._]{1,255}",
            writer in "(?s).{0,300}",
            (unix_ms, number, is_trashed) in any::<(u64, u64, bool)>(),
        ) {
            let source = match is_trashed {
                true => VersionSource::Trashed(number.to_string().parse().unwrap()),
                false => VersionSource::Retained(Version(number)),
            };
            let time = SystemTime::UNIX_EPOCH + Duration::from_millis(unix_ms);
            let name = build_version_name(file_name.as_bytes(), time, Some(&writer), source);
            prop_assert!(truckee_directory::validate_name(&name).is_ok());
            prop_assert!(!name.iter().any(u8::is_ascii_control));
            prop_assert_eq!(parse_version_source(&name), Some(source));
        }
    }
}
