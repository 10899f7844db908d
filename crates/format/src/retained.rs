//! The list of a file's earlier versions that its shares keep. Every root has the list's digest.

use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Hash, SealedName, SignedRoot, Stamp, Version, hash_record};

/// The most entries with an [`AutomaticRetention`] that a writer keeps beside a file's contents. From
/// feature level 1 on, whole replacements do not count.
pub const MAX_AUTOMATIC_VERSIONS: usize = 16;
/// The most automatic entries that are whole replacements, from feature level 1 on.
pub const MAX_WHOLE_REPLACEMENTS: usize = 128;
/// An emptied file can have one more.
const MAX_AUTOMATIC_ENTRIES: usize = MAX_AUTOMATIC_VERSIONS + MAX_WHOLE_REPLACEMENTS + 1;
/// The most entries with a name.
pub const MAX_NAMED_VERSIONS: usize = 32;
/// The most entries with a [`StampRange`]: one for each snapshot that a catalog may hold.
pub const MAX_SNAPSHOT_VERSIONS: usize = 128;
/// The most entries in a list. Each reason has its own limit, so none can displace another.
pub const MAX_RETAINED_VERSIONS: usize =
    MAX_AUTOMATIC_ENTRIES + MAX_NAMED_VERSIONS + MAX_SNAPSHOT_VERSIONS;

/// The retention of a version that a save replaced. Only writers read its other fields, to thin the list.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct AutomaticRetention {
    /// When it ends, in milliseconds since 1970 by the median of the servers' clocks.
    pub expiry_unix_ms: u64,
    /// Whether the save replaced all contents, so that the version shares no records with its child.
    pub is_whole_replacement: bool,
    /// Whether the version has the contents that a failed save left.
    pub is_incomplete: bool,
    /// Whether its save may not have ended with it: a later step replaced it, or its end was never written.
    pub may_be_partial: bool,
    /// The tree root that a later failed save left. Only the newest automatic entry has one.
    pub failed_save_tree_root: Option<Hash>,
}

/// The snapshots that show a version: those with a serial in `(after, through]`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct StampRange {
    /// The version's own stamp.
    pub after: Stamp,
    /// The stamp of its child.
    pub through: Stamp,
}

impl StampRange {
    /// Returns whether the snapshot with `serial` shows the version.
    pub fn contains(self, serial: Stamp) -> bool {
        self.after < serial && serial <= self.through
    }
}

/// One retained version. It has at least one of the reasons `automatic`, `name` and `stamps`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct RetainedEntry {
    /// The version number.
    pub version: Version,
    /// The digest of its writer-signed root.
    pub root_digest: Hash,
    /// The `size` of that root.
    pub size: u64,
    /// The `writer_name` of that root.
    pub writer_name: Option<SealedName>,
    /// When its child was proposed, in milliseconds since 1970.
    pub replaced_unix_ms: u64,
    /// Keeps the version until it expires or a writer thins the list.
    pub automatic: Option<AutomaticRetention>,
    /// Keeps the version until a writer deletes it.
    pub name: Option<SealedName>,
    /// Keeps the version while a snapshot in the range exists.
    pub stamps: Option<StampRange>,
}

impl RetainedEntry {
    /// Describes the writer-signed `root`. The caller must add a reason.
    pub fn from_root(root: &SignedRoot, replaced_unix_ms: u64) -> Self {
        Self {
            version: root.version,
            root_digest: root.compute_digest(),
            size: root.size,
            writer_name: root.writer_name.clone(),
            replaced_unix_ms,
            automatic: None,
            name: None,
            stamps: None,
        }
    }

    /// Returns whether the entry has a reason. A list rejects one without.
    pub fn has_reason(&self) -> bool {
        self.automatic.is_some() || self.name.is_some() || self.stamps.is_some()
    }

    /// Returns when the entry expires, or `None` if a name or a snapshot keeps it.
    pub fn get_expiry_unix_ms(&self) -> Option<u64> {
        let automatic = self.automatic.filter(|_| self.name.is_none() && self.stamps.is_none());
        automatic.map(|automatic| automatic.expiry_unix_ms)
    }

    /// Returns whether the entry may replace `previous`. Its `automatic` and `name` may differ, and
    /// its `stamps` may be removed. It may not expire later, since a share may have freed it by then.
    fn is_update_of(&self, previous: &Self) -> bool {
        let (automatic, name) = (self.automatic, self.name.clone());
        let stamps = self.stamps.and(previous.stamps);
        let get_expiry = |entry: &Self| entry.get_expiry_unix_ms().unwrap_or(u64::MAX);
        *self == Self { automatic, name, stamps, ..previous.clone() }
            && get_expiry(self) <= get_expiry(previous)
    }
}

/// Why a retained list is malformed, or may not follow another.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RetainedListError {
    /// Too many entries have one reason.
    #[error("the file would retain {count} {reason} versions; the limit is {limit}")]
    TooManyEntries {
        /// `automatic`, `named` or `snapshot`.
        reason: &'static str,
        /// The number of entries with that reason.
        count: usize,
        /// Their limit.
        limit: usize,
    },
    /// The versions repeat or descend.
    #[error("the retained versions are not strictly ascending")]
    UnorderedVersions,
    /// The entry has no reason, an empty stamp range or version 0.
    #[error("the entry of retained version {0} has no valid expiry, name or stamp range")]
    InvalidEntry(Version),
    /// The entry neither describes the parent nor repeats an entry of the parent's list.
    #[error("the entry of retained version {0} matches neither the parent nor the parent's list")]
    UnknownVersion(Version),
}

/// A file's retained versions, in ascending order and within the limits. Decoding checks both.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize)]
pub struct RetainedList {
    entries: Vec<RetainedEntry>,
}

impl RetainedList {
    /// Validates `entries`.
    pub fn new(entries: Vec<RetainedEntry>) -> Result<Self, RetainedListError> {
        let check_count = |reason, limit, has_reason: fn(&&RetainedEntry) -> bool| match entries
            .iter()
            .filter(has_reason)
            .count()
        {
            count if count > limit => {
                Err(RetainedListError::TooManyEntries { reason, count, limit })
            }
            _ => Ok(()),
        };
        check_count("automatic", MAX_AUTOMATIC_ENTRIES, |entry| entry.automatic.is_some())?;
        check_count("named", MAX_NAMED_VERSIONS, |entry| entry.name.is_some())?;
        check_count("snapshot", MAX_SNAPSHOT_VERSIONS, |entry| entry.stamps.is_some())?;
        if !entries.is_sorted_by(|first, second| first.version < second.version) {
            return Err(RetainedListError::UnorderedVersions);
        }
        let invalid_entry = entries.iter().find(|entry| {
            entry.version == Version(0)
                || !entry.has_reason()
                || entry.stamps.is_some_and(|range| range.after >= range.through)
        });
        match invalid_entry {
            Some(entry) => Err(RetainedListError::InvalidEntry(entry.version)),
            None => Ok(Self { entries }),
        }
    }

    /// Returns the entries, oldest first.
    pub fn get_entries(&self) -> &[RetainedEntry] {
        &self.entries
    }

    /// Returns whether no version is retained.
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// Returns the entry of `version`.
    pub fn find_entry(&self, version: Version) -> Option<&RetainedEntry> {
        let index = self.entries.binary_search_by_key(&version, |entry| entry.version).ok()?;
        Some(&self.entries[index])
    }

    /// Returns the entry of the version that the snapshot with `serial` shows.
    pub fn find_snapshot_entry(&self, serial: Stamp) -> Option<&RetainedEntry> {
        self.entries.iter().find(|entry| entry.stamps.is_some_and(|range| range.contains(serial)))
    }

    /// Returns the digest that a root holds. That of the empty list is [`Hash::HOLE`].
    pub fn compute_digest(&self) -> Hash {
        if self.is_empty() { Hash::HOLE } else { hash_record("retained-list", self) }
    }

    /// Checks that `next` may follow this list, which is that of the root of `parent_version`. Entries
    /// may be removed or get other reasons, and only the parent may be added.
    pub fn check_successor(
        &self,
        next: &Self,
        parent_version: Version,
    ) -> Result<(), RetainedListError> {
        let is_known = |entry: &RetainedEntry| {
            entry.version == parent_version
                || self.find_entry(entry.version).is_some_and(|known| entry.is_update_of(known))
        };
        match next.entries.iter().find(|entry| !is_known(entry)) {
            Some(entry) => Err(RetainedListError::UnknownVersion(entry.version)),
            None => Ok(()),
        }
    }
}

impl BorshDeserialize for RetainedList {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        Self::new(Vec::deserialize_reader(reader)?)
            .map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
    }
}
