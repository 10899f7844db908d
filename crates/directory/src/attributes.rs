//! The type, mode, owner and times that a file keeps in its encrypted root metadata.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use borsh::{BorshDeserialize, BorshSerialize};
use truckee_client::{Edit, Error};
use truckee_format::encode_to_vec;

use crate::Profile;
use crate::file_intent::FileState;

/// Opens the metadata: a tag and the format version.
const MAGIC: [u8; 4] = *b"tka\x01";
/// The bit of the stored mode that holds [`Attributes::is_blind_write`].
const BLIND_WRITE_BIT: u16 = 1 << 15;
/// The same for [`Attributes::is_scratch_directory`].
const SCRATCH_BIT: u16 = 1 << 14;
/// It is set for [`Profile::Archive`].
const ARCHIVE_BIT: u16 = 1 << 13;

/// What a file's bytes mean. It never changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, serde::Serialize)]
#[serde(rename_all = "lowercase")]
pub enum FileKind {
    /// A regular file.
    File,
    /// The bytes are a directory's pages.
    Directory,
    /// The bytes are a symbolic link's target.
    Symlink,
}

/// The POSIX attributes of a file, apart from its size.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Attributes {
    /// The file's type.
    pub kind: FileKind,
    /// The permission bits, up to `0o7777`. The grid does not enforce them.
    pub mode: u16,
    /// The owner, or `None` for whoever looks at the file.
    pub user_id: Option<u32>,
    /// The group, or `None` for that of whoever looks at the file.
    pub group_id: Option<u32>,
    /// `atime`. Reads do not update it.
    pub access_time: SystemTime,
    /// `mtime`.
    pub modification_time: SystemTime,
    /// `ctime`.
    pub change_time: SystemTime,
    /// Whether a mount has written all of the contents without reading those that they replaced.
    pub is_blind_write: bool,
    /// Whether no snapshot keeps the files that are created below it. Only its creation sets this.
    pub is_scratch_directory: bool,
    /// The profile of a directory's new files. Only its creation and [`crate::Directory::set_profile`] set this.
    pub profile: Profile,
    /// When all of the contents were last replaced, if ever. Readers only compare it for equality.
    pub rewrite_time: Option<SystemTime>,
}

/// Each time is signed nanoseconds since 1970.
type StoredAttributes = ([u8; 4], FileKind, u16, Option<u32>, Option<u32>, [i128; 3]);

fn encode_time(time: SystemTime) -> i128 {
    match time.duration_since(UNIX_EPOCH) {
        Ok(elapsed) => elapsed.as_nanos() as i128,
        Err(error) => -(error.duration().as_nanos() as i128),
    }
}

fn decode_time(nanoseconds: i128) -> SystemTime {
    let distance =
        Duration::from_nanos_u128(nanoseconds.unsigned_abs().min(Duration::MAX.as_nanos()));
    let apply = if nanoseconds < 0 { SystemTime::checked_sub } else { SystemTime::checked_add };
    apply(&UNIX_EPOCH, distance).unwrap_or(UNIX_EPOCH)
}

impl Default for Attributes {
    /// The attributes of a file without any: a regular file of mode 0644, dated 1970.
    fn default() -> Self {
        Self::with_time(FileKind::File, UNIX_EPOCH)
    }
}

impl Attributes {
    /// Returns the attributes of a new file: the usual mode, no owner, and the current time.
    pub fn new(kind: FileKind) -> Self {
        Self::with_time(kind, SystemTime::now())
    }

    fn with_time(kind: FileKind, time: SystemTime) -> Self {
        let mode = match kind {
            FileKind::File => 0o644,
            FileKind::Directory => 0o755,
            FileKind::Symlink => 0o777,
        };
        Self {
            kind,
            mode,
            user_id: None,
            group_id: None,
            access_time: time,
            modification_time: time,
            change_time: time,
            is_blind_write: false,
            is_scratch_directory: false,
            profile: Profile::Default,
            rewrite_time: None,
        }
    }

    /// Decodes root metadata. Empty metadata, or that of another application, gives the default.
    pub fn from_metadata(metadata: &[u8]) -> Self {
        Self::parse_metadata(metadata).unwrap_or_default().0
    }

    /// Also returns the bytes after `rewrite_time`, where a later release adds its fields.
    pub(crate) fn parse_metadata(metadata: &[u8]) -> Option<(Self, &[u8])> {
        let mut metadata = FileState::split_metadata(metadata).0;
        let (magic, kind, mode, user_id, group_id, times) =
            StoredAttributes::deserialize(&mut metadata).ok()?;
        let [access_time, modification_time, change_time] = times.map(decode_time);
        let is_scratch_directory = mode & SCRATCH_BIT != 0;
        let profile = if mode & ARCHIVE_BIT != 0 { Profile::Archive } else { Profile::Default };
        let (mode, is_blind_write) = (mode & 0o7777, mode & BLIND_WRITE_BIT != 0);
        let attributes = Self {
            kind,
            mode,
            user_id,
            group_id,
            access_time,
            modification_time,
            change_time,
            is_blind_write,
            is_scratch_directory,
            profile,
            rewrite_time: i128::deserialize(&mut metadata).ok().map(decode_time),
        };
        let unknown_bytes = if attributes.rewrite_time.is_some() { metadata } else { &[] };
        (magic == MAGIC).then_some((attributes, unknown_bytes))
    }

    /// Encodes the attributes for [`Edit::set_metadata`].
    pub fn to_metadata(&self) -> Vec<u8> {
        let times = [self.access_time, self.modification_time, self.change_time].map(encode_time);
        let mode =
            (self.mode & !BLIND_WRITE_BIT) | (BLIND_WRITE_BIT * u16::from(self.is_blind_write));
        let mode = (mode & !SCRATCH_BIT) | (SCRATCH_BIT * u16::from(self.is_scratch_directory));
        let mode =
            (mode & !ARCHIVE_BIT) | (ARCHIVE_BIT * u16::from(self.profile == Profile::Archive));
        let stored: StoredAttributes = (MAGIC, self.kind, mode, self.user_id, self.group_id, times);
        let mut metadata = encode_to_vec(&stored);
        metadata
            .extend(self.rewrite_time.into_iter().flat_map(|time| encode_time(time).to_le_bytes()));
        metadata
    }

    /// Returns these attributes with the scratch flag and the profile in `metadata`.
    pub(crate) fn keep_settings(self, metadata: &[u8]) -> Self {
        let Self { is_scratch_directory, profile, .. } = Self::from_metadata(metadata);
        Self { is_scratch_directory, profile, ..self }
    }

    fn replace_in_metadata(self, metadata: &[u8]) -> Vec<u8> {
        self.keep_settings(metadata).store_in_metadata(metadata)
    }

    /// Returns `metadata` with these attributes. It keeps the transaction state and unknown fields.
    pub fn store_in_metadata(mut self, metadata: &[u8]) -> Vec<u8> {
        let (previous, unknown_bytes) = Self::parse_metadata(metadata).unwrap_or_default();
        if !unknown_bytes.is_empty() {
            self.rewrite_time = self.rewrite_time.or(previous.rewrite_time);
        }
        FileState::split_metadata(metadata)
            .1
            .append_to([&self.to_metadata(), unknown_bytes].concat())
    }

    /// Makes `edit` apply `update` to the attributes that precede it, with no extra round trip.
    pub fn update_in_edit(edit: Edit, update: impl Fn(&mut Self) + Send + Sync + 'static) -> Edit {
        edit.update_metadata(move |metadata| {
            let mut attributes = Self::from_metadata(metadata);
            update(&mut attributes);
            Ok(attributes.replace_in_metadata(metadata))
        })
    }

    /// Records a write: sets the modification and change times to the current time.
    pub fn touch_times(&mut self) {
        self.is_blind_write = false;
        self.modification_time = SystemTime::now();
        self.change_time = self.modification_time;
    }
}

/// The reason of the [`Error::Rejected`] for a file whose mode is read-only.
pub const READ_ONLY_REASON: &str = "permission denied: the file's mode is read-only";

/// Returns whether `mode` denies writing to the file's owner.
pub fn is_read_only_mode(mode: u16) -> bool {
    mode & 0o200 == 0
}

/// Fails with [`Error::Rejected`] unless `metadata` is that of a regular file with a writable mode.
pub fn check_modifiable(metadata: &[u8]) -> Result<(), Error> {
    let attributes = Attributes::from_metadata(metadata);
    let reason = match attributes.kind {
        FileKind::File if is_read_only_mode(attributes.mode) => READ_ONLY_REASON,
        FileKind::File => return Ok(()),
        FileKind::Directory => "the target is a directory",
        FileKind::Symlink => "the target is a symbolic link",
    };
    Err(Error::Rejected { reason })
}

/// Returns the metadata for a copy of a file, with the current change time and without the fields that refer
/// to that file's versions.
pub fn copy_metadata(metadata: &[u8]) -> Vec<u8> {
    let body = FileState::split_metadata(metadata).0;
    let Some((attributes, _)) = Attributes::parse_metadata(body) else { return body.into() };
    Attributes { change_time: SystemTime::now(), ..attributes }.to_metadata()
}

/// Returns `metadata` with the current modification time. Another application's is unchanged.
pub fn touch_metadata(metadata: &[u8]) -> Vec<u8> {
    let body = FileState::split_metadata(metadata).0;
    let mut attributes = match Attributes::parse_metadata(body) {
        Some((attributes, _)) => attributes,
        None if body.is_empty() => Attributes::new(FileKind::File),
        None => return metadata.to_vec(),
    };
    attributes.touch_times();
    attributes.replace_in_metadata(metadata)
}

/// Returns `metadata` with a change time of at least `server_time`, if there is one. A removed file's
/// retention period starts again at its change time, so a slow client must not set that.
pub(crate) fn raise_change_time(metadata: Vec<u8>, server_time: Option<SystemTime>) -> Vec<u8> {
    match server_time.and_then(|time| Some((time, Attributes::parse_metadata(&metadata)?.0))) {
        Some((change_time, attributes)) if attributes.change_time < change_time => {
            Attributes { change_time, ..attributes }.store_in_metadata(&metadata)
        }
        _ => metadata,
    }
}

/// Makes `edit` apply [`check_modifiable`] and [`touch_metadata`]. It costs no round trip.
pub fn mark_modified(edit: Edit) -> Edit {
    edit.update_metadata(|metadata| check_modifiable(metadata).map(|()| touch_metadata(metadata)))
        .set_metadata_commutative(true)
}

/// Makes `edit`, which replaces all contents, set [`Attributes::rewrite_time`] after its other changes
/// of the metadata. A mount's sequential readers then finish in the old version.
pub fn mark_rewritten(edit: Edit) -> Edit {
    let earlier = edit.clone();
    edit.update_metadata(move |metadata| {
        let metadata = earlier.compute_metadata(metadata)?;
        let Some((attributes, _)) = Attributes::parse_metadata(&metadata) else {
            return Ok(metadata);
        };
        let attributes = Attributes { rewrite_time: Some(SystemTime::now()), ..attributes };
        Ok(attributes.replace_in_metadata(&metadata))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn edits_preserve_unknown_metadata_fields() {
        let attributes = Attributes { rewrite_time: Some(UNIX_EPOCH), ..Attributes::default() };
        let metadata = [&attributes.to_metadata()[..], b"later"].concat();
        for edit in [
            Attributes::update_in_edit(Edit::new(), |it| it.user_id = Some(1)),
            Attributes::update_in_edit(Edit::new(), |it| *it = Attributes::new(FileKind::File)),
            mark_modified(Edit::new()),
            mark_rewritten(Edit::new()),
        ] {
            let updated = edit.compute_metadata(&metadata).unwrap();
            let (parsed, unknown_bytes) = Attributes::parse_metadata(&updated).unwrap();
            assert_ne!(parsed, attributes);
            assert_eq!(unknown_bytes, b"later");
        }
    }
}
