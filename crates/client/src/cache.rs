//! A bounded cache of one file's plaintext segments. It answers only for a version that the caller
//! has shown to be the latest.

use std::collections::BTreeMap;

use bytes::Bytes;
use truckee_format::{Change, SegmentRange, Version};
use truckee_quorum::VARIANTS;

struct Entry {
    plaintext: Bytes,
    /// The segment is unchanged from this version to the cache's.
    first_version: Version,
    last_use: u64,
}

#[derive(Default)]
pub(crate) struct SegmentCache {
    version: u64,
    entries: BTreeMap<u64, Entry>,
    segments_by_use: BTreeMap<u64, u64>,
    use_count: u64,
    /// Whether the last read met another client's version, so that the next hit is unlikely.
    is_contended: bool,
}

impl SegmentCache {
    pub(crate) fn expects_hit(&self, range: SegmentRange) -> bool {
        !self.is_contended
            && self.entries.range(range.start..range.end).count() as u64 == range.count_segments()
    }

    pub(crate) fn read_segments(&mut self, range: SegmentRange, version: Version) -> Option<Bytes> {
        let mut plaintext = Vec::new();
        for segment in range.start..range.end {
            let entry = self.entries.get_mut(&segment)?;
            if !(entry.first_version.0..=self.version).contains(&version.0) {
                return None;
            }
            plaintext
                .reserve(range.count_segments() as usize * entry.plaintext.len() - plaintext.len());
            plaintext.extend_from_slice(&entry.plaintext);
            self.segments_by_use.remove(&entry.last_use);
            self.use_count += 1;
            entry.last_use = self.use_count;
            self.segments_by_use.insert(self.use_count, segment);
        }
        Some(plaintext.into())
    }

    pub(crate) fn insert_segments(
        &mut self,
        version: Version,
        first_segment: u64,
        plaintext: &[u8],
        segment_bytes: usize,
    ) {
        if version.0 > self.version {
            *self = Self { version: version.0, is_contended: true, ..Self::default() };
            return;
        }
        if version.0 < self.version {
            return;
        }
        self.is_contended = false;
        for (segment, plaintext) in (first_segment..).zip(plaintext.chunks(segment_bytes)) {
            self.use_count += 1;
            let plaintext = Bytes::copy_from_slice(plaintext);
            let entry = Entry { plaintext, first_version: version, last_use: self.use_count };
            if let Some(replaced) = self.entries.insert(segment, entry) {
                self.segments_by_use.remove(&replaced.last_use);
            }
            self.segments_by_use.insert(self.use_count, segment);
        }
        while self.entries.len() * segment_bytes > VARIANTS.cache_bytes {
            let (_, segment) = self.segments_by_use.pop_first().expect("each entry has a use");
            self.entries.remove(&segment);
        }
    }

    /// Advances to this client's own `version`, and drops the segments that it changed.
    pub(crate) fn apply_changes(&mut self, version: Version, changes: &[Change]) {
        if version.0 > self.version + 1 {
            *self = Self::default();
        }
        self.version = self.version.max(version.0);
        for segments in changes.iter().map(|change| change.node.get_segments()) {
            for (_, entry) in self.entries.extract_if(segments.start..segments.end, |_, _| true) {
                self.segments_by_use.remove(&entry.last_use);
            }
        }
    }
}
