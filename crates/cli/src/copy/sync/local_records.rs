//! Records what `sync` has written to one local directory, in a log in the user's configuration directory.
//!
//! A file's record is appended before the rename that gives the file its name, so a kill loses none.
//! A record that a power failure loses only makes its file count as changed by someone else.

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::ffi::{OsStr, OsString};
use std::fs::{self, File, Metadata, TryLockError};
use std::io::{self, Read, Write};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result, bail};
use borsh::{BorshDeserialize, BorshSerialize};
use rustix::fs::Timespec;
use tempfile::NamedTempFile;
use truckee_config::get_user_directory;
use truckee_directory::SourceFingerprint;
use truckee_format::encode_to_vec;

use super::content_digest::ContentDigest;
use super::destination::History;
use super::directory_records::RecordedProperties;
use super::file::{compute_adopted_fingerprint, compute_digest};
use crate::copy::mounts::is_in_grid_mount;
use crate::copy::node::{Description, ignore_not_found};

/// The other directories whose records the log of one path keeps, such as disks that share a mount point.
const MAX_OTHER_DIRECTORIES: usize = 7;

/// The name of the record of the directory itself.
const DIRECTORY_NAME: &str = ".";

type Digest = SourceFingerprint;
/// The records of each name.
type FileRecords = HashMap<Digest, Vec<FileRecord>>;

/// One state in which a sync has left a file.
#[derive(Clone, PartialEq, BorshSerialize, BorshDeserialize)]
struct FileRecord {
    name: Digest,
    source: SourceFingerprint,
    /// The digest of the inode number, the size and the modification time.
    status: Digest,
    /// It is `None` if this sync is about to change it.
    change_time: Option<(i64, i64)>,
    /// The digest of the size, the modification time, the mode, the owner and the extended attributes. It
    /// is `None` if they were unreadable, or if the record is pending.
    attributes: Option<Digest>,
    /// It is `None` if the file was unreadable.
    contents: Option<ContentDigest>,
    /// Whether the name may still have the file of the previous record.
    is_pending: bool,
}

#[derive(BorshSerialize, BorshDeserialize)]
enum LogEntry {
    /// The following records are of this directory, and not of another one that has had its path.
    Directory(Digest),
    File(FileRecord),
    /// A sync has reached the end of the directory. Without it, release 0.3.0 overwrites unrecorded files.
    Finished,
}

/// `new_time` replaces the modification time.
fn compute_status_digest(metadata: &Metadata, new_time: Option<Timespec>) -> Digest {
    let time =
        new_time.map_or((metadata.mtime(), metadata.mtime_nsec()), |it| (it.tv_sec, it.tv_nsec));
    compute_digest(&(metadata.ino(), metadata.len(), time))
}

fn get_change_time(metadata: &Metadata) -> Option<(i64, i64)> {
    Some((metadata.ctime(), metadata.ctime_nsec()))
}

/// The records of one directory.
#[derive(Default)]
pub struct LocalRecords {
    directory_path: PathBuf,
    log_path: PathBuf,
    /// The locked log. A dry run has none.
    log: Option<File>,
    entry_count: usize,
    directory: Digest,
    files: FileRecords,
    is_finished: bool,
    /// The most recent is first.
    other_directories: VecDeque<(Digest, FileRecords)>,
}

impl LocalRecords {
    /// Loads the records of the directory at the canonical `path`.
    pub fn open(path: &Path, is_dry_run: bool) -> Result<Self> {
        let log_directory = get_user_directory()?.join("sync");
        let log_path =
            log_directory.join(&blake3::hash(path.as_os_str().as_bytes()).to_hex()[..32]);
        let metadata = fs::metadata(path)?;
        let birth_time = metadata.created().ok().and_then(|it| it.duration_since(UNIX_EPOCH).ok());
        let directory = compute_digest(&(metadata.ino(), birth_time.map(|time| time.as_nanos())));
        let mut records =
            Self { directory_path: path.into(), log_path: log_path.clone(), ..Self::default() };
        let result = records.load_log(&log_directory, is_dry_run).and_then(|()| {
            match records.directory == directory {
                true => Ok(()),
                false => Ok(records.append_entry(LogEntry::Directory(directory))?),
            }
        });
        result.with_context(|| format!("cannot use the records in {}", log_path.display()))?;
        Ok(records)
    }

    fn load_log(&mut self, log_directory: &Path, is_dry_run: bool) -> Result<()> {
        if is_dry_run {
            self.replay_entries(&ignore_not_found(fs::read(&self.log_path))?.unwrap_or_default());
            return Ok(());
        }
        fs::DirBuilder::new().recursive(true).mode(0o700).create(log_directory)?;
        let mut log = File::options().read(true).append(true).create(true).open(&self.log_path)?;
        match log.try_lock() {
            Err(TryLockError::WouldBlock) => bail!("another sync is writing to the directory"),
            result => result?,
        }
        let mut bytes = Vec::new();
        log.read_to_end(&mut bytes)?;
        log.set_len(self.replay_entries(&bytes) as u64)?;
        self.log = Some(log);
        Ok(())
    }

    /// Applies the valid entries at the start of `bytes`, and returns their length.
    fn replay_entries(&mut self, bytes: &[u8]) -> usize {
        let (mut remaining_bytes, mut valid_length) = (bytes, 0);
        while let Ok(entry) = LogEntry::deserialize(&mut remaining_bytes) {
            // A power failure can leave zeros at the end.
            if matches!(entry, LogEntry::Directory(it) if it == Digest::default()) {
                break;
            }
            self.apply_entry(entry);
            valid_length = bytes.len() - remaining_bytes.len();
        }
        valid_length
    }

    fn apply_entry(&mut self, entry: LogEntry) {
        self.entry_count += 1;
        match entry {
            LogEntry::Directory(directory) => self.switch_directory(directory),
            LogEntry::Finished => self.is_finished = true,
            LogEntry::File(record) if record.is_pending => {
                self.files.entry(record.name).or_default().push(record)
            }
            LogEntry::File(record) => _ = self.files.insert(record.name, vec![record]),
        }
    }

    fn append_entry(&mut self, entry: LogEntry) -> io::Result<()> {
        self.log.iter().try_for_each(|mut log| log.write_all(&encode_to_vec(&entry)))?;
        self.apply_entry(entry);
        Ok(())
    }

    fn switch_directory(&mut self, directory: Digest) {
        self.is_finished = false;
        let others = &mut self.other_directories;
        others.push_front((self.directory, std::mem::take(&mut self.files)));
        let index = others.iter().position(|(other, _)| *other == directory);
        (self.directory, self.files) =
            index.and_then(|index| others.remove(index)).unwrap_or((directory, FileRecords::new()));
        others.retain(|(_, files)| !files.is_empty());
        others.truncate(MAX_OTHER_DIRECTORIES);
    }

    fn compute_attribute_digest(&self, name: &OsStr, metadata: &Metadata) -> Option<Digest> {
        let description =
            Description::from_local(&self.directory_path.join(name), metadata.clone());
        let extended_attributes = description.ok()?.extended_attributes;
        Some(compute_digest(&(
            (metadata.len(), metadata.mtime(), metadata.mtime_nsec()),
            metadata.mode(),
            metadata.uid(),
            metadata.gid(),
            extended_attributes,
        )))
    }

    /// Like [`Self::compute_attribute_digest`], as release 0.3.0 has recorded it: without the size and the time.
    fn compute_legacy_digest(&self, name: &OsStr, metadata: &Metadata) -> Option<Digest> {
        let description =
            Description::from_local(&self.directory_path.join(name), metadata.clone());
        let extended_attributes = description.ok()?.extended_attributes;
        Some(compute_digest(&(
            metadata.mode(),
            metadata.uid(),
            metadata.gid(),
            extended_attributes,
        )))
    }

    /// Returns the last record of `name` that the file with `metadata` may match. Another change time
    /// proves no change, because adding or removing a hard link sets it too.
    fn find_record(&self, name: &OsStr, metadata: &Metadata) -> Option<&FileRecord> {
        let status = compute_status_digest(metadata, None);
        self.files.get(&compute_digest(&name.as_bytes()))?.iter().rfind(|record| {
            record.status == status
                && (record.is_pending
                    || record.change_time == get_change_time(metadata)
                    || record.attributes == self.compute_attribute_digest(name, metadata)
                    || record.attributes == self.compute_legacy_digest(name, metadata))
        })
    }

    /// Returns the digest of the file with `metadata`, if its change time proves that a record is current.
    pub fn find_content_digest(&self, name: &OsStr, metadata: &Metadata) -> Option<ContentDigest> {
        self.find_record(name, metadata)
            .filter(|it| it.change_time == get_change_time(metadata))?
            .contents
    }

    /// Returns the history of the file with `metadata`, or `None` if that depends on its `contents`.
    pub fn find_history(
        &self,
        name: &OsStr,
        metadata: &Metadata,
        contents: Option<ContentDigest>,
    ) -> Option<History> {
        let name_digest = compute_digest(&name.as_bytes());
        if let Some(record) = self.find_record(name, metadata)
            && (record.change_time == get_change_time(metadata)
                || record.contents == Some(contents?))
        {
            return Some(History::Unmodified(record.source));
        }
        // exFAT gives files and directories other inode numbers at each mount.
        let directories = self.other_directories.iter().map(|(_, files)| files);
        let records =
            [&self.files].into_iter().chain(directories).flat_map(|it| it.get(&name_digest));
        for record in records.flatten().filter(|record| record.attributes.is_some()) {
            if record.attributes == self.compute_attribute_digest(name, metadata)
                && record.contents == Some(contents?)
            {
                // In a mount of a grid, another inode may be a link to an equal file.
                let path = self.directory_path.join(name);
                return Some(History::Unmodified(match is_in_grid_mount(&path, metadata) {
                    true => compute_adopted_fingerprint(record.source),
                    false => record.source,
                }));
            }
        }
        let mut records = self.files.get(&name_digest).into_iter().flatten();
        Some(if records.all(|it| it.is_pending) { History::Unrecorded } else { History::Modified })
    }

    /// Records that the file with `metadata` is a copy of `source`. If `is_pending`, it is about to get `name`.
    pub fn record_file(
        &mut self,
        name: &OsStr,
        metadata: &Metadata,
        (source, contents): (SourceFingerprint, Option<ContentDigest>),
        is_pending: bool,
    ) -> io::Result<()> {
        let attributes =
            if is_pending { None } else { self.compute_attribute_digest(name, metadata) };
        let (name, status) =
            (compute_digest(&name.as_bytes()), compute_status_digest(metadata, None));
        let change_time = get_change_time(metadata).filter(|_| !is_pending);
        let record =
            FileRecord { name, source, status, change_time, attributes, contents, is_pending };
        match self.files.get(&name).is_some_and(|records| records.last() == Some(&record)) {
            true => Ok(()),
            false => self.append_entry(LogEntry::File(record)),
        }
    }

    /// Records that the file with `metadata`, a copy of `source`, is about to get new attributes and
    /// `modification_time`.
    pub fn record_attribute_change(
        &mut self,
        name: &OsStr,
        metadata: &Metadata,
        (source, contents): (SourceFingerprint, Option<ContentDigest>),
        modification_time: Timespec,
    ) -> io::Result<()> {
        let name = compute_digest(&name.as_bytes());
        [None, Some(modification_time)].into_iter().try_for_each(|new_time| {
            let status = compute_status_digest(metadata, new_time);
            let record = FileRecord {
                name,
                source,
                status,
                change_time: None,
                attributes: None,
                contents,
                is_pending: true,
            };
            self.append_entry(LogEntry::File(record))
        })
    }

    /// Returns the properties with which the last sync has left the directory.
    pub fn find_directory_properties(&self) -> Option<RecordedProperties> {
        let record = self.files.get(&compute_digest(&DIRECTORY_NAME.as_bytes()))?.last()?;
        Some(RecordedProperties(record.source))
    }

    pub fn record_directory_properties(
        &mut self,
        properties: RecordedProperties,
    ) -> io::Result<()> {
        if self.find_directory_properties() == Some(properties) {
            return Ok(());
        }
        self.append_entry(LogEntry::File(FileRecord {
            name: compute_digest(&DIRECTORY_NAME.as_bytes()),
            source: properties.0,
            status: Digest::default(),
            change_time: None,
            attributes: None,
            contents: None,
            is_pending: false,
        }))
    }

    /// Closes the log of the directory, whose entries now have `names`, and compacts it if most of it is
    /// obsolete. No record may follow.
    pub fn finish_log(&mut self, names: &BTreeSet<OsString>) -> io::Result<()> {
        if !self.is_finished {
            self.append_entry(LogEntry::Finished)?;
        }
        let Some(log) = self.log.take() else { return Ok(()) };
        let mut entries = Vec::new();
        for (directory, files) in self.other_directories.drain(..).rev() {
            entries.push(LogEntry::Directory(directory));
            entries.extend(files.into_values().flatten().map(LogEntry::File));
        }
        entries.extend([LogEntry::Directory(self.directory), LogEntry::Finished]);
        let names = names.iter().map(|name| name.as_bytes()).chain([DIRECTORY_NAME.as_bytes()]);
        let records = names.filter_map(|name| self.files.remove(&compute_digest(&name)));
        entries.extend(records.flatten().map(LogEntry::File));
        if self.entry_count <= 2 * entries.len() {
            return log.sync_data();
        }
        let mut compacted_log = NamedTempFile::new_in(self.log_path.with_file_name(""))?;
        compacted_log.write_all(&Vec::from_iter(entries.iter().flat_map(encode_to_vec)))?;
        compacted_log.as_file().sync_data()?;
        compacted_log.persist(&self.log_path)?;
        Ok(())
    }

    /// Deletes the log of a directory that is removed.
    pub fn delete_log(&mut self) -> io::Result<()> {
        self.log.take().map_or(Ok(()), |_| fs::remove_file(&self.log_path))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finished_log_has_the_entry_that_release_0_3_needs() {
        // The second count causes a compaction.
        for entry_count in [0, 100] {
            let directory = tempfile::tempdir().unwrap();
            let log_path = directory.path().join("log");
            let mut records =
                LocalRecords { log_path: log_path.clone(), entry_count, ..Default::default() };
            records.load_log(directory.path(), false).unwrap();
            records.append_entry(LogEntry::Directory([1; 12])).unwrap();
            records.finish_log(&BTreeSet::new()).unwrap();
            let expected = [LogEntry::Directory([1; 12]), LogEntry::Finished];
            assert_eq!(fs::read(log_path).unwrap(), encode_to_vec(&expected));
        }
    }

    #[test]
    fn record_of_release_0_3_outlasts_a_new_change_time() {
        let directory = tempfile::tempdir().unwrap();
        let (name, contents) = (OsStr::new("link"), Some([1; 12]));
        let metadata = File::create(directory.path().join(name)).unwrap().metadata().unwrap();
        let mut records =
            LocalRecords { directory_path: directory.path().into(), ..Default::default() };
        records.record_file(name, &metadata, ([2; 12], contents), false).unwrap();
        let description = Description::from_local(&directory.path().join(name), metadata.clone());
        let attributes = (
            metadata.mode(),
            metadata.uid(),
            metadata.gid(),
            description.unwrap().extended_attributes,
        );
        let record = &mut records.files.values_mut().next().unwrap()[0];
        (record.attributes, record.change_time) = (Some(compute_digest(&attributes)), Some((0, 0)));
        assert!(
            records.find_history(name, &metadata, contents) == Some(History::Unmodified([2; 12]))
        );
    }
}
