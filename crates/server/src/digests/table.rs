//! One entry in memory for each stored share, from which comparisons and filtered listings are answered.

use std::collections::{BTreeMap, BTreeSet};

use smallvec::SmallVec;
use truckee_format::FileId;
use truckee_protocol::{Bucket, ServerId, ShareDigest};
use truckee_store::LogPosition;

/// Numbers the values that many entries repeat.
pub(crate) struct Interner<T> {
    values: Vec<T>,
    indexes: BTreeMap<T, u16>,
}

impl<T> Default for Interner<T> {
    fn default() -> Self {
        Self { values: Vec::new(), indexes: BTreeMap::new() }
    }
}

/// The index of a value that an [`Interner`] does not hold.
pub(super) const UNKNOWN_INDEX: u16 = u16::MAX;

impl<T: Copy + Ord> Interner<T> {
    pub(super) fn intern_value(&mut self, value: T) -> u16 {
        if self.values.len() < UNKNOWN_INDEX.into() && !self.indexes.contains_key(&value) {
            self.indexes.insert(value, self.values.len() as u16);
            self.values.push(value);
        }
        self.find_index(&value).unwrap_or(UNKNOWN_INDEX)
    }

    pub(crate) fn find_index(&self, value: &T) -> Option<u16> {
        self.indexes.get(value).copied()
    }

    pub(crate) fn get_value(&self, index: u16) -> Option<T> {
        self.values.get(usize::from(index)).copied()
    }

    pub(super) fn get_values(&self) -> &[T] {
        &self.values
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ShareStatus {
    /// The share must be loaded to tell. It may not exist.
    Unknown,
    Settled(ShareDigest),
    Unsettled,
    Released,
}

#[derive(Clone, PartialEq, Eq)]
pub(crate) struct Entry {
    pub(crate) file_id: FileId,
    pub(crate) status: ShareStatus,
    /// The index in [`DigestTable::servers`] of each member.
    pub(crate) members: SmallVec<[u16; 10]>,
    /// An index in [`DigestTable::sync_keys`].
    pub(crate) sync_key: u16,
    pub(crate) read_quorum: u8,
    /// The time from which sweeps visit the share although it equals its peers.
    pub(crate) due_unix_seconds: u32,
    /// Whether the last sweep found a peer without its digest.
    pub(crate) has_mismatch: bool,
    /// Whether two racks can block writes although all shares are sound.
    pub(super) is_crowded: bool,
}

impl Entry {
    pub(super) fn from_status(file_id: FileId, status: ShareStatus) -> Self {
        let (members, read_quorum, due_unix_seconds, is_crowded, has_mismatch) = Default::default();
        Self {
            file_id,
            status,
            members,
            sync_key: UNKNOWN_INDEX,
            read_quorum,
            due_unix_seconds,
            is_crowded,
            has_mismatch,
        }
    }

    pub(crate) fn get_digest(&self) -> Option<ShareDigest> {
        if let ShareStatus::Settled(digest) = self.status { Some(digest) } else { None }
    }
}

/// What a comparison of an unchanged bucket needs.
pub(crate) struct BucketSummary {
    /// For each server in ascending order, the digest of the settled shares that name it.
    pub(crate) digests: Vec<(u16, ShareDigest)>,
    /// The keys of all settled shares.
    pub(super) sync_keys: BTreeSet<u16>,
}

#[derive(Default)]
struct BucketEntries {
    /// Ascending by file.
    entries: Vec<Entry>,
    unknown_count: usize,
    /// `None` after a change.
    summary: Option<BucketSummary>,
}

#[derive(Default)]
pub(crate) struct DigestTable {
    buckets: BTreeMap<Bucket, BucketEntries>,
    pub(crate) servers: Interner<ServerId>,
    /// What a share's sync state depends on: the boot in which it last synced, and its f.
    pub(super) sync_keys: Interner<(u128, usize)>,
    /// The log positions of digests that may not be durable. A later entry of another file does not
    /// cover one that waits for a direct write.
    pub(super) volatile_positions: Vec<LogPosition>,
}

impl DigestTable {
    /// Replaces the entry of `file_id`, apart from its `has_mismatch`, or removes it.
    pub(super) fn set_entry(&mut self, file_id: FileId, mut entry: Option<Entry>) {
        let bucket = self.buckets.entry(Bucket::from_file_id(&file_id)).or_default();
        let position = bucket.entries.binary_search_by_key(&file_id, |it| it.file_id);
        let old_entry = position.ok().map(|index| &bucket.entries[index]);
        if let Some((entry, old_entry)) = entry.as_mut().zip(old_entry) {
            entry.has_mismatch = old_entry.has_mismatch;
        }
        if old_entry == entry.as_ref() {
            return;
        }
        let [old_count, new_count] = [old_entry, entry.as_ref()]
            .map(|it| usize::from(it.is_some_and(|entry| entry.status == ShareStatus::Unknown)));
        (bucket.unknown_count, bucket.summary) =
            (bucket.unknown_count + new_count - old_count, None);
        if position.is_err() && bucket.entries.len() == bucket.entries.capacity() {
            // Doubling would waste a third of the table.
            bucket.entries.reserve_exact(bucket.entries.len() / 8 + 1);
        }
        bucket
            .entries
            .splice(position.map_or_else(|index| index..index, |index| index..index + 1), entry);
    }

    pub(crate) fn set_mismatch(&mut self, file_id: FileId, has_mismatch: bool) {
        if let Some(bucket) = self.buckets.get_mut(&Bucket::from_file_id(&file_id))
            && let Ok(index) = bucket.entries.binary_search_by_key(&file_id, |it| it.file_id)
        {
            bucket.entries[index].has_mismatch = has_mismatch;
        }
    }

    pub(crate) fn get_entries(&self, bucket: Bucket) -> &[Entry] {
        self.buckets.get(&bucket).map_or(&[], |it| &it.entries)
    }

    pub(super) fn get_status(&self, file_id: FileId) -> Option<ShareStatus> {
        let entries = self.get_entries(Bucket::from_file_id(&file_id));
        Some(entries[entries.binary_search_by_key(&file_id, |it| it.file_id).ok()?].status)
    }

    pub(super) fn list_unknown_files(&self, bucket: Bucket) -> impl Iterator<Item = FileId> {
        let bucket = self.buckets.get(&bucket).filter(|it| it.unknown_count > 0);
        let entries = bucket.into_iter().flat_map(|it| &it.entries);
        entries.filter(|it| it.status == ShareStatus::Unknown).map(|it| it.file_id)
    }

    /// Returns the non-empty buckets from `first` on, until they have `share_count` entries.
    pub(super) fn list_buckets(&self, first: Bucket, mut share_count: usize) -> Vec<Bucket> {
        let buckets = self.buckets.range(first..).filter(|(_, it)| !it.entries.is_empty());
        let page = buckets.take_while(|(_, it)| {
            let remaining_count = share_count.saturating_sub(it.entries.len());
            std::mem::replace(&mut share_count, remaining_count) > 0
        });
        page.map(|(bucket, _)| *bucket).collect()
    }

    pub(crate) fn summarize_bucket(&mut self, bucket: Bucket) -> Option<&BucketSummary> {
        let BucketEntries { entries, summary, .. } = self.buckets.get_mut(&bucket)?;
        Some(summary.get_or_insert_with(|| {
            let (mut digests, mut sync_keys) = (BTreeMap::<_, Vec<_>>::new(), BTreeSet::new());
            for (entry, digest) in entries.iter().filter_map(|it| Some((it, it.get_digest()?))) {
                entry.members.iter().for_each(|it| digests.entry(*it).or_default().push(digest));
                sync_keys.insert(entry.sync_key);
            }
            let digests =
                digests.iter().map(|(server, it)| (*server, ShareDigest::from_digests(it)));
            BucketSummary { digests: digests.collect(), sync_keys }
        }))
    }
}
