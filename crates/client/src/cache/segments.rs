//! The plaintext of the segments that a client has seen.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;

use bytes::Bytes;
use truckee_cache::WeightedLru;
use truckee_format::{FileId, Hash};

/// The memory of a segment's entry, apart from its plaintext.
const ENTRY_OVERHEAD_BYTES: usize = 192;
/// The cache remembers one missed read for each multiple of this capacity.
const BYTES_PER_RECENT_MISS: usize = 32 << 10;

/// The plaintext of each segment of a range, or `None` for a hole.
#[derive(Default)]
pub(crate) struct CachedSegments(Vec<Option<Arc<[u8]>>>);

impl CachedSegments {
    /// Joins the segments, without a copy if there is only one.
    pub(crate) fn into_plaintext(self, segment_bytes: usize) -> Bytes {
        if let [Some(segment)] = &self.0[..] {
            return Bytes::from_owner(segment.clone());
        }
        let mut plaintext = Vec::with_capacity(self.0.len() * segment_bytes);
        for segment in &self.0 {
            match segment {
                Some(segment) => plaintext.extend_from_slice(segment),
                None => plaintext.resize(plaintext.len() + segment_bytes, 0),
            }
        }
        plaintext.into()
    }
}

struct Segment {
    hash: Hash,
    plaintext: Arc<[u8]>,
}

/// The content that each segment had when it was last seen.
pub(super) struct SegmentCache {
    segments: WeightedLru<(FileId, u64), Segment>,
    capacity_bytes: usize,
    /// The hashes of the positions of recent reads that were not admitted, indexed by themselves.
    recent_misses: Box<[u64]>,
}

impl SegmentCache {
    pub(super) fn new(capacity_bytes: usize) -> Self {
        let recent_misses = vec![0; 1 + capacity_bytes / BYTES_PER_RECENT_MISS].into();
        Self { segments: WeightedLru::default(), capacity_bytes, recent_misses }
    }

    /// Returns whether a read of `byte_count` bytes is worth a copy. A full cache admits only a range that
    /// was read recently, since most others are evicted before their next read.
    pub(super) fn admit_read(
        &mut self,
        file_id: FileId,
        first_segment: u64,
        byte_count: usize,
    ) -> bool {
        let position = (file_id, first_segment);
        if self.segments.get_total_bytes() as usize + byte_count + ENTRY_OVERHEAD_BYTES
            <= self.capacity_bytes
            || self.segments.get_value(&position).is_some()
        {
            return true;
        }
        let hash = BuildHasherDefault::<DefaultHasher>::new().hash_one(position);
        let index = hash as usize % self.recent_misses.len();
        std::mem::replace(&mut self.recent_misses[index], hash) == hash
    }

    /// Makes room for `byte_count` bytes, and returns the last evicted buffer.
    fn evict_segments(&mut self, byte_count: u64) -> Option<Arc<[u8]>> {
        let mut buffer = None;
        while self.segments.get_total_bytes() + byte_count > self.capacity_bytes as u64
            && let Some((_, segment)) = self.segments.remove_oldest()
        {
            buffer = Some(segment.plaintext);
        }
        buffer
    }

    /// Returns the hashes and the plaintext of the segments from `first_segment`, unless one is missing
    /// or differs from its entry in `known_leaves`.
    pub(super) fn find_segments(
        &mut self,
        file_id: FileId,
        first_segment: u64,
        known_leaves: &[Option<Hash>],
    ) -> Option<(Vec<Hash>, CachedSegments)> {
        let find_segment = |(index, known): (u64, &Option<Hash>)| {
            if *known == Some(Hash::HOLE) {
                return Some((Hash::HOLE, None));
            }
            let Segment { hash, plaintext } = self.segments.get_value(&(file_id, index))?;
            known.is_none_or(|known| known == *hash).then(|| (*hash, Some(plaintext.clone())))
        };
        let (leaves, segments) =
            (first_segment..).zip(known_leaves).map(find_segment).collect::<Option<_>>()?;
        Some((leaves, CachedSegments(segments)))
    }

    /// Copies each segment, because a slice would keep the caller's whole buffer allocated.
    pub(super) fn insert_segments(
        &mut self,
        file_id: FileId,
        first_segment: u64,
        leaves: &[Hash],
        plaintext: &[u8],
    ) {
        let segments = leaves.iter().zip(plaintext.chunks(plaintext.len() / leaves.len()));
        for (index, (hash, bytes)) in
            (first_segment..).zip(segments).filter(|(_, (hash, _))| !hash.is_hole())
        {
            match self.segments.get_value(&(file_id, index)) {
                Some(segment) if segment.hash == *hash => {}
                // Only a writer that signs two encodings for one file changes the length.
                Some(segment) if segment.plaintext.len() != bytes.len() => {}
                Some(segment) => {
                    segment.hash = *hash;
                    Arc::make_mut(&mut segment.plaintext).copy_from_slice(bytes);
                }
                None => {
                    let byte_count = (bytes.len() + ENTRY_OVERHEAD_BYTES) as u64;
                    let plaintext = match self
                        .evict_segments(byte_count)
                        .filter(|buffer| buffer.len() == bytes.len())
                    {
                        Some(mut buffer) => {
                            Arc::make_mut(&mut buffer).copy_from_slice(bytes);
                            buffer
                        }
                        None => bytes.into(),
                    };
                    let segment = Segment { hash: *hash, plaintext };
                    self.segments.insert_value((file_id, index), segment, byte_count);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use truckee_format::PublicKey;

    use super::*;

    #[test]
    fn full_cache_admits_a_range_at_its_second_read() {
        let (file_id, mut cache) = (FileId(PublicKey([1; 32])), SegmentCache::new(100 << 10));
        assert!(cache.admit_read(file_id, 0, 4096));
        cache.insert_segments(file_id, 0, &[Hash([1; 32]); 25], &[0; 100 << 10]);
        let is_admitted =
            [24, 100, 100, 101].map(|segment| cache.admit_read(file_id, segment, 4096));
        assert_eq!(is_admitted, [true, false, true, false]);
    }
}
