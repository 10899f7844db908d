//! The log's directory: numbered files of JSON lines, of which the oldest are deleted.

use std::fs::{self, DirBuilder, File};
use std::io::{self, BufRead, BufReader, BufWriter, Read, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use truckee_config::AccessLogConfig;

use crate::AccessRecord;

/// The extension of a log's files.
pub const LOG_EXTENSION: &str = "jsonl";
pub(crate) const NAME_PREFIX: &str = "access-";
/// It has the `lost` line that the log has yet to get, or else only spaces.
const GAP_FILE_NAME: &str = "gap.jsonl";
/// The constant size of that file, so that a full disk can take a new line.
const GAP_FILE_BYTES: usize = 512;
/// A file has up to this fraction of the log's size.
const FILE_SIZE_DIVISOR: u64 = 16;
/// Longer than any line of an honest server.
const MAX_LINE_BYTES: u64 = 4096;
/// The log leaves this much of its file system free, or half of a smaller one. It exceeds a store's headroom
/// by far more than one flush, so the log never takes the space that a full store needs for deletions.
const MIN_FREE_BYTES: u64 = 256 << 20;

pub(crate) struct LogFiles {
    config: AccessLogConfig,
    /// The file that this process appends to, and its size. A failed write ends it.
    current: Option<(BufWriter<File>, u64)>,
}

impl LogFiles {
    pub(crate) fn new(config: AccessLogConfig) -> Self {
        Self { config, current: None }
    }

    /// Returns the record of [`Self::save_gap`], also from an earlier process.
    pub(crate) fn load_gap(&self) -> io::Result<Option<AccessRecord>> {
        let mut gap = None;
        match read_records(&self.config.directory.join(GAP_FILE_NAME), |it| it.add_to_gap(&mut gap))
        {
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
            _ => Ok(gap),
        }
    }

    /// Overwrites the gap file in place.
    pub(crate) fn save_gap(&self, gap: Option<&AccessRecord>) -> io::Result<()> {
        self.create_directory()?;
        let line = gap.map(serde_json::to_string).transpose()?.unwrap_or_default();
        let path = self.config.directory.join(GAP_FILE_NAME);
        let mut file = File::options().write(true).create(true).truncate(false).open(path)?;
        file.write_all(format!("{line:width$}\n", width = GAP_FILE_BYTES - 1).as_bytes())?;
        file.sync_data()
    }

    fn create_directory(&self) -> io::Result<()> {
        DirBuilder::new().recursive(true).mode(0o750).create(&self.config.directory)
    }

    fn check_free_space(&self) -> io::Result<()> {
        let status = rustix::fs::statvfs(&self.config.directory)?;
        let [total_bytes, free_bytes] =
            [status.f_blocks, status.f_bavail].map(|count| count.saturating_mul(status.f_frsize));
        let min_bytes = MIN_FREE_BYTES.min(total_bytes / 2);
        if free_bytes < min_bytes {
            let message =
                format!("its disk has {free_bytes} free bytes; the log needs {min_bytes}");
            return Err(io::Error::new(io::ErrorKind::StorageFull, message));
        }
        Ok(())
    }

    /// Returns the number, path and size of each file, oldest first.
    fn list_files(&self) -> io::Result<Vec<(u64, PathBuf, u64)>> {
        let describe_file = |entry: fs::DirEntry| {
            let name = entry.file_name().into_string().ok()?;
            let (number, _) =
                name.strip_prefix(NAME_PREFIX)?.strip_suffix(LOG_EXTENSION)?.split_once('-')?;
            Some((number.parse().ok()?, entry.path(), entry.metadata().ok()?.len()))
        };
        let mut files: Vec<_> =
            fs::read_dir(&self.config.directory)?.flatten().filter_map(describe_file).collect();
        files.sort();
        Ok(files)
    }

    /// Deletes old files until a full one fits, and creates it. `time` keeps names distinct after a reinstallation.
    /// The name ends with the previous file's size, which shows a reader whether it has all of that file.
    fn create_file(&self, time: SystemTime) -> io::Result<BufWriter<File>> {
        let (files, size_bytes) = (self.list_files()?, self.config.size_bytes);
        let mut kept_bytes = size_bytes / FILE_SIZE_DIVISOR;
        for (_, path, file_bytes) in files.iter().rev() {
            kept_bytes += file_bytes;
            // Each failed write can leave an empty file.
            if kept_bytes > size_bytes || *file_bytes == 0 {
                fs::remove_file(path)?;
            }
        }
        let (number, previous_bytes) =
            files.last().map_or((1, 0), |(number, _, bytes)| (number.saturating_add(1), *bytes));
        let time = humantime::format_rfc3339_seconds(time).to_string().replace([':', '-'], "");
        let name = format!("{NAME_PREFIX}{number:06}-{time}-{previous_bytes}.{LOG_EXTENSION}");
        let file = File::create_new(self.config.directory.join(name))?;
        File::open(&self.config.directory)?.sync_all()?;
        Ok(BufWriter::new(file))
    }

    /// Appends and syncs `records`.
    pub(crate) fn append_records(&mut self, records: &[AccessRecord]) -> io::Result<()> {
        if records.is_empty() {
            return Ok(());
        }
        self.create_directory()?;
        self.check_free_space()?;
        let sync_file = |(file, _): &mut (BufWriter<File>, u64)| {
            file.flush().and_then(|()| file.get_ref().sync_data())
        };
        // A collector may have deleted the file.
        let mut current = (self.current.take())
            .filter(|(file, _)| file.get_ref().metadata().is_ok_and(|it| it.nlink() > 0));
        for record in records {
            let line = serde_json::to_string(record)? + "\n";
            let max_offset =
                (self.config.size_bytes / FILE_SIZE_DIVISOR).saturating_sub(line.len() as u64);
            current.take_if(|(_, size)| *size > max_offset).iter_mut().try_for_each(sync_file)?;
            let (file, size) = match &mut current {
                Some(current) => current,
                None => current.insert((self.create_file(record.time)?, 0)),
            };
            file.write_all(line.as_bytes())?;
            *size += line.len() as u64;
        }
        current.iter_mut().try_for_each(sync_file)?;
        self.current = current;
        Ok(())
    }
}

/// Passes each record in the untrusted file at `path` to `visit`, and returns the number of malformed lines.
pub fn read_records(path: &Path, mut visit: impl FnMut(AccessRecord)) -> io::Result<u64> {
    let (mut reader, mut line, mut malformed_count) =
        (BufReader::new(File::open(path)?), Vec::new(), 0);
    while (&mut reader).take(MAX_LINE_BYTES).read_until(b'\n', &mut line)? > 0 {
        if !line.ends_with(b"\n") {
            reader.skip_until(b'\n')?;
        }
        let text = line.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&line).trim_ascii();
        match serde_json::from_slice(text) {
            Ok(record) => visit(record),
            Err(_) => malformed_count += u64::from(!text.is_empty()),
        }
        line.clear();
    }
    Ok(malformed_count)
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use super::*;
    use crate::{AccessKind, AccessTotals};

    fn build_record(request_count: u64) -> AccessRecord {
        AccessRecord {
            time: SystemTime::UNIX_EPOCH,
            end_time: None,
            credential: Some("a\n\"b".into()),
            key: None,
            file: None,
            access: AccessKind::Read,
            totals: AccessTotals { request_count, ..AccessTotals::default() },
        }
    }

    #[test]
    fn log_keeps_the_newest_records_within_its_size_across_restarts() {
        let directory = tempfile::tempdir().unwrap();
        let config = AccessLogConfig { directory: directory.path().into(), size_bytes: 64 << 10 };
        fs::write(directory.path().join("other.jsonl"), vec![0; 1 << 20]).unwrap();
        for start in (0..2000).step_by(200) {
            let records = Vec::from_iter((start..start + 200).map(build_record));
            LogFiles::new(config.clone()).append_records(&records).unwrap();
        }
        let (mut counts, mut total_bytes) = (Vec::new(), 0);
        for (_, path, file_bytes) in LogFiles::new(config).list_files().unwrap() {
            assert_eq!(read_records(&path, |it| counts.push(it.totals.request_count)).unwrap(), 0);
            total_bytes += file_bytes;
        }
        assert!((56 << 10..=64 << 10).contains(&total_bytes), "{total_bytes}");
        assert_eq!(counts, Vec::from_iter(counts[0]..2000));
        assert!(directory.path().join("other.jsonl").exists());
    }

    /// The log deletes its oldest file, whichever credential has filled the newer ones.
    #[test]
    #[should_panic(expected = "later records have evicted the first one")]
    fn credential_cannot_evict_its_own_record() {
        let directory = tempfile::tempdir().unwrap();
        let config = AccessLogConfig { directory: directory.path().into(), size_bytes: 64 << 10 };
        let mut files = LogFiles::new(config);
        files.append_records(&Vec::from_iter((0..2000).map(build_record))).unwrap();
        let mut has_first_record = false;
        for (_, path, _) in files.list_files().unwrap() {
            read_records(&path, |it| has_first_record |= it == build_record(0)).unwrap();
        }
        assert!(has_first_record, "later records have evicted the first one");
    }

    #[test]
    fn collected_files_show_each_period_that_the_log_has_evicted() {
        let directory = tempfile::tempdir().unwrap();
        let config = AccessLogConfig { directory: directory.path().into(), size_bytes: 64 << 10 };
        let get_time = |minute| SystemTime::UNIX_EPOCH + std::time::Duration::from_mins(minute);
        // Each collection interval leaves a partial copy of the newest file.
        for interval in (400..700).step_by(10).chain([100, 2000]) {
            fs::remove_dir_all(&directory).unwrap();
            let mut files = LogFiles::new(config.clone());
            let (mut sizes, mut minutes) = (BTreeMap::new(), BTreeSet::new());
            for start in (0..3).map(|index| index * interval) {
                let records = (start..start + interval)
                    .map(|minute| AccessRecord { time: get_time(minute), ..build_record(minute) });
                files.append_records(&Vec::from_iter(records)).unwrap();
                for (_, path, size) in files.list_files().unwrap() {
                    read_records(&path, |it| _ = minutes.insert(it.totals.request_count)).unwrap();
                    sizes.insert(path, size);
                }
            }
            let gaps = crate::list_evicted_periods(sizes.iter().map(|(path, it)| (&**path, *it)));
            assert_eq!(gaps.is_empty(), minutes.len() as u64 == 3 * interval, "{interval}");
            for time in (0..3 * interval).filter(|it| !minutes.contains(it)).map(get_time) {
                assert!(gaps.iter().any(|gap| gap.time <= time && gap.ends_after(time)));
            }
        }
    }

    #[test]
    fn reader_accepts_crlf_and_bom_and_counts_malformed_lines() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let (line, long_line) =
            (serde_json::to_string(&build_record(1)).unwrap(), "x".repeat(9999));
        fs::write(&file, format!("\u{feff}{line}\r\n\r\n{long_line}\n{line}\n{}", &line[..9]))
            .unwrap();
        let mut records = Vec::new();
        assert_eq!(read_records(file.path(), |record| records.push(record)).unwrap(), 2);
        assert_eq!(records, [build_record(1), build_record(1)]);
    }
}
