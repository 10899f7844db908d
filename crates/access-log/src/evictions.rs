//! Finds the periods whose lines a log has deleted before they were collected.

use std::path::Path;
use std::time::SystemTime;

use crate::files::NAME_PREFIX;
use crate::record::PERIOD;
use crate::{AccessKind, AccessRecord, AccessTotals, LOG_EXTENSION};

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct CollectedFile {
    /// The minute of its first line.
    start_time: SystemTime,
    number: u64,
    size_bytes: u64,
    /// The final size of the file before it. Release 0.3.0 recorded none.
    previous_bytes: Option<u64>,
}

/// Returns `None` unless `path` has the name of a log's file.
fn parse_file_name(path: &Path, size_bytes: u64) -> Option<CollectedFile> {
    let name = path.file_name()?.to_str()?.strip_prefix(NAME_PREFIX)?;
    let mut fields = name.strip_suffix(LOG_EXTENSION)?.strip_suffix('.')?.split('-');
    let (number, mut time) = (fields.next()?.parse().ok()?, fields.next()?.to_owned());
    if time.len() != "YYYYMMDDTHHMMSSZ".len() || !time.is_ascii() {
        return None;
    }
    for (index, separator) in [(13, ':'), (11, ':'), (6, '-'), (4, '-')] {
        time.insert(index, separator);
    }
    let start_time = humantime::parse_rfc3339(&time).ok()?;
    let previous_bytes = fields.next().and_then(|field| field.parse().ok());
    Some(CollectedFile { start_time, number, size_bytes, previous_bytes })
}

/// Returns an [`AccessKind::Lost`] record without totals for each file whose predecessor is absent or
/// incomplete. `files` has the path and size of each collected file of one log.
pub fn list_evicted_periods<'a>(
    files: impl IntoIterator<Item = (&'a Path, u64)>,
) -> Vec<AccessRecord> {
    let files = files.into_iter().filter_map(|(path, size)| parse_file_name(path, size));
    let mut files = Vec::from_iter(files);
    files.sort();
    let find_gap = |(index, file): (usize, &CollectedFile)| {
        let previous = files[..index].last();
        let is_complete = file.number <= 1
            || file.previous_bytes == Some(0)
            || previous.is_some_and(|previous| {
                previous.number == file.number - 1
                    && Some(previous.size_bytes) >= file.previous_bytes
            });
        (!is_complete).then(|| AccessRecord {
            time: previous.map_or(SystemTime::UNIX_EPOCH, |previous| previous.start_time),
            end_time: Some(file.start_time + PERIOD),
            credential: None,
            key: None,
            file: None,
            access: AccessKind::Lost,
            totals: AccessTotals::default(),
        })
    };
    files.iter().enumerate().filter_map(find_gap).collect()
}
