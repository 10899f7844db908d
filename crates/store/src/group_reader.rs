//! Cached reads of whole groups, and of some of their slots.

use bytes::{Bytes, BytesMut};
use futures::future::join_all;

use crate::Result;
use crate::cache::{AccessPattern, Cache};
use crate::disk::SECTOR_BYTES;
use crate::reader::Reader;
use crate::space::Extent;

/// A longer read is part of a transfer.
const MAX_RANDOM_READ_BYTES: u64 = 256 << 10;

/// A request for consecutive slots of one group.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct GroupRead {
    pub group: Extent,
    pub part: Extent,
}

/// Consecutive slots of one group. The cache holds one for each group.
#[derive(Clone)]
pub(crate) struct GroupPart {
    pub address: u64,
    pub bytes: Bytes,
}

impl GroupPart {
    pub fn get_extent(&self) -> Extent {
        Extent { address: self.address, length: self.bytes.len() as u64 }
    }

    /// Includes the padding of an aligned buffer.
    pub fn measure_memory(&self) -> usize {
        self.bytes.len() + SECTOR_BYTES
    }

    fn get_bytes(&self, extent: Extent) -> Option<&[u8]> {
        let start = extent.address.checked_sub(self.address)? as usize;
        self.bytes.get(start..start + extent.length as usize)
    }
}

impl Cache<GroupPart> {
    /// Applies a write of `extent` to the cached part of its group. `encode_slots` returns its bytes.
    pub fn patch_group<'a>(
        &self,
        group_address: u64,
        extent: Extent,
        encode_slots: impl FnOnce() -> &'a [u8],
    ) {
        let is_slice = self.is_sequential(group_address);
        let Some(mut part) = self.remove_value(group_address) else { return };
        if is_slice {
            // It would keep its transfer's whole buffer in memory, with no charge.
            part.bytes = Bytes::copy_from_slice(&part.bytes);
        }
        if let Some(Extent { address, length }) = extent.intersect(part.get_extent()) {
            let mut bytes = BytesMut::from(part.bytes);
            bytes[(address - part.address) as usize..][..length as usize].copy_from_slice(
                &encode_slots()[(address - extent.address) as usize..][..length as usize],
            );
            part.bytes = bytes.freeze();
        }
        let byte_count = part.measure_memory();
        self.insert_value(group_address, part, byte_count);
    }
}

/// The result of a read, in ascending order of address. It lacks what the disk has lost.
#[derive(Default)]
pub(crate) struct GroupContents {
    parts: Vec<GroupPart>,
    pub access: AccessPattern,
}

impl GroupContents {
    pub fn get_bytes(&self, extent: Extent) -> Option<&[u8]> {
        let count = self.parts.partition_point(|part| part.address <= extent.address);
        self.parts[..count].last()?.get_bytes(extent)
    }
}

impl Reader {
    fn cache_part(&self, group: Extent, part: &GroupPart, is_slice: bool, access: AccessPattern) {
        let records = &self.context.records;
        if self.skips_cache {
            // A transient read error can leave a corrupt copy of an intact group in the cache.
            let cached = records.cache.visit_value(group.address, |cached| cached.clone());
            if cached.is_some_and(|it| part.get_bytes(it.get_extent()) != Some(&it.bytes)) {
                records.cache.remove_value(group.address);
            }
        } else {
            // A cached slice keeps the whole buffer in memory.
            let needs_copy = is_slice && access == AccessPattern::Random;
            let bytes =
                if needs_copy { Bytes::copy_from_slice(&part.bytes) } else { part.bytes.clone() };
            let (part, byte_count) = (GroupPart { bytes, ..*part }, part.measure_memory());
            self.insert_cached(records, group.address, part, byte_count, access);
        }
    }

    /// Reads adjacent parts with one request.
    async fn read_adjacent_parts(
        &self,
        reads: &[GroupRead],
        access: AccessPattern,
    ) -> Result<Vec<GroupPart>> {
        let (records, address) = (&self.context.records, reads[0].part.address);
        let whole = Extent { address, length: reads.iter().map(|read| read.part.length).sum() };
        let mut parts = Vec::with_capacity(reads.len());
        let Some(mut bytes) = self.read_extent(records, whole).await? else {
            // One bad sector must not mark the neighbouring groups as damaged.
            for &GroupRead { part, .. } in if reads.len() > 1 { reads } else { &[] } {
                let bytes = self.read_extent(records, part).await?;
                parts.extend(bytes.map(|bytes| GroupPart { address: part.address, bytes }));
            }
            return Ok(parts);
        };
        for &GroupRead { group, part } in reads {
            let part =
                GroupPart { address: part.address, bytes: bytes.split_to(part.length as usize) };
            self.cache_part(group, &part, reads.len() > 1, access);
            parts.push(part);
        }
        Ok(parts)
    }

    pub async fn read_groups(
        &self,
        groups: impl IntoIterator<Item = Extent>,
    ) -> Result<GroupContents> {
        self.read_group_parts(
            groups.into_iter().map(|group| GroupRead { group, part: group }).collect(),
        )
        .await
    }

    /// A read that the cache covers in part also reads the cached slots, so that a busy group ends up
    /// cached whole.
    pub async fn read_group_parts(&self, mut reads: Vec<GroupRead>) -> Result<GroupContents> {
        reads.sort_unstable();
        reads.dedup();
        let byte_count: u64 = reads.iter().map(|read| read.part.length).sum();
        let is_short = byte_count <= MAX_RANDOM_READ_BYTES || reads.len() == 1;
        let access = if is_short { AccessPattern::Random } else { AccessPattern::Sequential };
        let (mut parts, mut missing) = (Vec::with_capacity(reads.len()), Vec::new());
        for read @ GroupRead { group, part } in reads {
            match self.get_cached(&self.context.records, group.address)? {
                Some(cached) if cached.get_bytes(part).is_some() => parts.push(cached),
                Some(cached) => {
                    let start = part.address.min(cached.address);
                    let end = part.get_end().max(cached.get_extent().get_end());
                    let union = Extent::from_bounds(start, end.min(group.get_end()));
                    missing.push(GroupRead { group, part: union.unwrap_or(part) });
                }
                None => missing.push(read),
            }
        }
        if !missing.is_empty() {
            let mut requests = Vec::new();
            for adjacent in
                missing.chunk_by(|left, right| left.part.get_end() == right.part.address)
            {
                requests.push(self.read_adjacent_parts(adjacent, access));
            }
            for result in join_all(requests).await {
                parts.extend(result?);
            }
            parts.sort_unstable_by_key(|part| part.address);
        }
        Ok(GroupContents { parts, access })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn patched_part_releases_the_buffer_of_its_transfer() {
        for (address, expected) in [(2, [0, 0, 7, 7]), (4, [0; 4])] {
            let cache = Cache::new(0, |_| None);
            cache.set_capacity(1 << 20, 1 << 20);
            let part = GroupPart { address: 0, bytes: Bytes::from(vec![0; 1 << 20]).slice(..4) };
            cache.insert_by_access(0, part, 4, AccessPattern::Sequential);
            assert!(cache.get_value(0).is_some());
            cache.patch_group(0, Extent { address, length: 4 }, || &[7; 4]);
            let bytes = cache.remove_value(0).unwrap().bytes.try_into_mut().unwrap();
            assert_eq!((&bytes[..], bytes.capacity()), (&expected[..], 4));
        }
    }
}
