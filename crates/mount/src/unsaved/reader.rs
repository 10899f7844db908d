//! Reads the directories that `recovery` writes.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use bytes::Bytes;
use rangemap::RangeMap;
use truckee_client::{FileId, FileStatus, MAX_FILE_BYTES, Version};
use truckee_directory::escape_name;

/// Enough for a path of 4,096 bytes that are all escaped.
const MAX_LINE_BYTES: u64 = 32 << 10;

/// Where a range of a recovered file comes from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ExtentSource {
    /// The same range of the file `data`.
    Unsaved,
    /// Zeros.
    Zeros,
    /// The same range of the file that the changes are applied to.
    Base,
}

/// The contents of one recovery directory.
#[derive(Debug)]
pub struct UnsavedChanges {
    /// The file's path on the mount, escaped for display.
    pub path: String,
    /// The version that the changes were made to.
    pub version: Version,
    /// The identifiers of the file and its contents, as text. Release 0.1.0 did not record them.
    identifiers: Option<(String, String)>,
    extents: RangeMap<u64, ExtentSource>,
    size: u64,
    data: File,
}

/// How a file relates to the one that unsaved changes were made to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BaseComparison {
    /// It is that file, with the same bytes.
    Unchanged,
    /// It has been written since.
    Changed,
    /// It is another file.
    OtherFile,
    /// It has the same version number, but the directory does not identify its file.
    Unverified,
}

fn build_error(message: String) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, message)
}

fn parse_byte_count(text: &str) -> Option<u64> {
    text.parse().ok().filter(|count| *count <= MAX_FILE_BYTES)
}

impl UnsavedChanges {
    /// Reads `directory`. It ignores a final batch that the mount did not finish writing.
    pub fn load(directory: &Path) -> io::Result<Self> {
        let open_file = |name| {
            File::open(directory.join(name))
                .map_err(|error| io::Error::new(error.kind(), format!("`{name}`: {error}")))
        };
        let mut reader = BufReader::new(open_file("changes")?);
        let mut changes = Self {
            path: String::new(),
            version: Version(0),
            identifiers: None,
            extents: RangeMap::new(),
            size: 0,
            data: open_file("data")?,
        };
        let (mut batch, mut has_batch) = (Vec::new(), false);
        for line_number in 1.. {
            let mut line = Vec::new();
            let byte_count = (&mut reader).take(MAX_LINE_BYTES).read_until(b'\n', &mut line)?;
            if !line.ends_with(b"\n") && (byte_count as u64) < MAX_LINE_BYTES {
                break;
            }
            let text = str::from_utf8(&line).ok().and_then(|text| text.strip_suffix('\n'));
            text.and_then(|text| changes.parse_line(text, &mut batch)).ok_or_else(|| {
                let excerpt = escape_name(line[..line.len().min(80)].trim_ascii_end());
                build_error(format!("line {line_number} of `changes` is invalid: {excerpt}"))
            })?;
            has_batch |= line.starts_with(b"size ");
        }
        if changes.path.is_empty() || !has_batch {
            return Err(build_error("`changes` lacks its header or a `size` line".into()));
        }
        let data_bytes = changes.data.metadata()?.len();
        match changes.extents.iter().rfind(|(_, source)| **source == ExtentSource::Unsaved) {
            Some((Range { end, .. }, _)) if *end > data_bytes => Err(build_error(format!(
                "`data` has {data_bytes} bytes, but `changes` needs {end}"
            ))),
            _ => Ok(changes),
        }
    }

    /// Adds `line` to `batch`, which a `size` line applies. Returns `None` if `line` is invalid.
    fn parse_line(
        &mut self,
        line: &str,
        batch: &mut Vec<(Range<u64>, ExtentSource)>,
    ) -> Option<()> {
        match line.splitn(7, ' ').collect::<Vec<_>>()[..] {
            ["#", "file", file_id, "with", "contents", content_id] => {
                self.identifiers = Some((file_id.into(), content_id.into()));
            }
            ["#", "changes", "to", "version", version, "of", path] => {
                self.version = Version(version.parse().ok()?);
                // The mount has escaped the path, but the file may come from elsewhere.
                self.path = escape_name(path.as_bytes()).replace("\\\\", "\\");
            }
            [operation @ ("write" | "zero"), offset, length] => {
                let (offset, length) = (parse_byte_count(offset)?, parse_byte_count(length)?);
                let end = offset
                    .checked_add(length)
                    .filter(|end| length > 0 && *end <= MAX_FILE_BYTES)?;
                let source =
                    if operation == "write" { ExtentSource::Unsaved } else { ExtentSource::Zeros };
                batch.push((offset..end, source));
            }
            ["size", size] => {
                let size = parse_byte_count(size)?;
                // A truncation lists the bytes that it removes as zeros.
                let truncates = size == 0
                    || size < self.size
                    || batch.iter().any(|(bytes, _)| bytes.end > size);
                self.extents.extend(batch.drain(..));
                if truncates {
                    self.extents.insert(size..u64::MAX, ExtentSource::Zeros);
                }
                self.size = size;
            }
            _ => return None,
        }
        Some(())
    }

    /// Compares the version `status` of `file_id` with the one that the changes were made to.
    pub fn compare_base(&self, file_id: FileId, status: &FileStatus) -> BaseComparison {
        match &self.identifiers {
            Some((expected, _)) if *expected != file_id.to_string() => BaseComparison::OtherFile,
            Some((_, expected)) if *expected == status.content_id.to_string() => {
                BaseComparison::Unchanged
            }
            None if self.version == status.version => BaseComparison::Unverified,
            _ => BaseComparison::Changed,
        }
    }

    /// Returns the file's size after the changes.
    pub fn get_size(&self) -> u64 {
        self.size
    }

    /// Returns whether the changes determine every byte of the file.
    pub fn is_whole_file(&self) -> bool {
        self.extents.gaps(&(0..self.size)).next().is_none()
    }

    /// Returns the consecutive extents of the result of applying the changes to a file of
    /// `base_size` bytes. A longer file keeps its end, unless the changes truncate or rewrite it.
    pub fn list_extents(&self, base_size: u64) -> Vec<(Range<u64>, ExtentSource)> {
        let keeps_end = !self.is_whole_file() && !self.extents.contains_key(&self.size);
        let size = if keeps_end { self.size.max(base_size) } else { self.size };
        let defaults = [(0..size, ExtentSource::Zeros), (0..base_size, ExtentSource::Base)];
        let changed = self.extents.iter().map(|(bytes, source)| (bytes.clone(), *source));
        let extents: RangeMap<_, _> = (defaults.into_iter().chain(changed))
            .map(|(bytes, source)| (bytes.start..bytes.end.min(size), source))
            .filter(|(bytes, _)| !bytes.is_empty())
            .collect();
        extents.into_iter().collect()
    }

    /// Reads `bytes`, which lie in an extent of [`ExtentSource::Unsaved`].
    pub fn read_data(&self, bytes: Range<u64>) -> io::Result<Bytes> {
        let mut buffer = vec![0; (bytes.end - bytes.start) as usize];
        self.data.read_exact_at(&mut buffer, bytes.start)?;
        Ok(buffer.into())
    }
}

#[cfg(test)]
mod tests {
    use super::ExtentSource::{Base, Unsaved, Zeros};
    use super::*;

    fn load_lines(lines: &str) -> io::Result<UnsavedChanges> {
        let directory = tempfile::tempdir()?;
        std::fs::write(directory.path().join("data"), [1; 10])?;
        std::fs::write(
            directory.path().join("changes"),
            format!("# changes to version 2 of /a b\n{lines}"),
        )?;
        UnsavedChanges::load(directory.path())
    }

    #[test]
    fn extents_follow_the_order_of_the_lines() {
        for (lines, expected) in [
            ("write 2 2\nsize 6\n", vec![(0..2, Base), (2..4, Unsaved), (4..8, Base)]),
            ("write 0 6\nsize 6\n", vec![(0..6, Unsaved)]),
            ("zero 3 3\nsize 3\n", vec![(0..3, Base)]),
            ("write 9 1\nsize 10\n", vec![(0..8, Base), (8..9, Zeros), (9..10, Unsaved)]),
            ("write 0 6\nsize 6\nsize 2\nsize 4\n", vec![(0..2, Unsaved), (2..4, Zeros)]),
            ("size 0\n", vec![]),
            ("size 8\nwrite 0 4\nsize 4", vec![(0..8, Base)]),
        ] {
            assert_eq!(load_lines(lines).unwrap().list_extents(8), expected, "{lines}");
        }
    }

    #[test]
    fn damaged_directory_is_refused_with_its_cause() {
        for (lines, expected) in [
            ("write 8 4\nsize 12\n", "`data` has 10 bytes, but `changes` needs 12"),
            ("write 0 4\n", "lacks its header or a `size` line"),
            ("write 1 0\nsize 1\n", "line 2 of `changes` is invalid: write 1 0"),
            ("zero 1 18446744073709551615\n", "line 2"),
            ("size 1\n\x1b[2J\n", "line 3 of `changes` is invalid: \\x1b[2J"),
            (&"x".repeat(1 << 20), "line 2"),
        ] {
            let message = load_lines(lines).unwrap_err().to_string();
            assert!(message.contains(expected), "{message}");
        }
    }
}
