//! The space of the copy-on-write store: one file of fixed-size zones that are only appended to.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use truckee_format::NodeId;
use truckee_store::DiskFile;

pub const ZONE_BYTES: u64 = 4 << 20;
const FRAME_HEADER_BYTES: usize = 25;

/// Data of different lifetimes is appended to different zones.
#[derive(Clone, Copy)]
pub enum Stream {
    Edits,
    Relocated,
    Tiles,
}

/// Precedes `item_count` records from the leaf `node` on, or the tile of `node`.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct FrameHeader {
    pub share: u32,
    pub node: NodeId,
    pub item_count: u32,
    /// The length of the items and of any proposal and root after them.
    pub content_bytes: u64,
}

#[derive(Clone, Copy, Default)]
pub struct Zone {
    live_bytes: u32,
    used_bytes: u32,
    /// The value of `Zones::seal_count` when the zone was filled. 0 while it is open or free.
    sealed_at: u32,
}

pub struct Zones {
    pub file: Arc<dyn DiskFile>,
    zones: Vec<Zone>,
    pub free: Vec<usize>,
    heads: [Option<usize>; 3],
    seal_count: u32,
}

impl Zones {
    /// Zone 0 holds the superblocks, so no item has offset 0.
    pub fn new(file: Arc<dyn DiskFile>, zone_count: usize) -> Self {
        let (zones, free) = (vec![Zone::default(); zone_count], (1..zone_count).rev().collect());
        Self { file, zones, free, heads: [None; 3], seal_count: 0 }
    }

    /// Returns how many content bytes fit in `stream`'s zone, which is at least `min_bytes`.
    pub fn reserve_space(&mut self, stream: Stream, min_bytes: usize) -> io::Result<usize> {
        const MAX_CONTENT_BYTES: usize = ZONE_BYTES as usize - FRAME_HEADER_BYTES;
        if let Some(index) = self.heads[stream as usize] {
            let room = MAX_CONTENT_BYTES.saturating_sub(self.zones[index].used_bytes as usize);
            if room >= min_bytes {
                return Ok(room);
            }
            self.seal_count += 1;
            self.zones[index].sealed_at = self.seal_count;
        }
        self.heads[stream as usize] = Some(self.free.pop().ok_or(io::ErrorKind::StorageFull)?);
        Ok(MAX_CONTENT_BYTES)
    }

    /// Appends `items`, which count as live, and `trailer`. Returns the offset of `items`.
    pub fn append_frame(
        &mut self,
        stream: Stream,
        (share, node, item_count): (u32, NodeId, u32),
        items: &[u8],
        trailer: &[u8],
    ) -> io::Result<u64> {
        let content_bytes = items.len() + trailer.len();
        self.reserve_space(stream, content_bytes)?;
        let header = FrameHeader { share, node, item_count, content_bytes: content_bytes as u64 };
        let frame = [&borsh::to_vec(&header)?, items, trailer].concat();
        let index = self.heads[stream as usize].expect("reserve_space opened a zone");
        let zone = &mut self.zones[index];
        let offset = index as u64 * ZONE_BYTES + u64::from(zone.used_bytes);
        zone.used_bytes += frame.len() as u32;
        zone.live_bytes += items.len() as u32;
        self.file.write_at(offset, &frame).map(|()| offset + FRAME_HEADER_BYTES as u64)
    }

    /// Marks the item at `offset` dead. Offset 0 means that there is none.
    pub fn release_item(&mut self, offset: u64, item_bytes: usize) {
        if offset != 0 {
            self.zones[(offset / ZONE_BYTES) as usize].live_bytes -= item_bytes as u32;
        }
    }

    /// Returns the `count` sealed zones with the most dead space times age for each byte of I/O.
    pub fn choose_victims(&self, count: usize) -> Vec<usize> {
        let compute_benefit = |index: &usize| {
            let zone = self.zones[*index];
            let utilization = f64::from(zone.live_bytes) / ZONE_BYTES as f64;
            let age = f64::from(self.seal_count - zone.sealed_at + 1);
            (1.0 - utilization) / (utilization + 1e-6) * age.sqrt()
        };
        let mut sealed: Vec<_> =
            (0..self.zones.len()).filter(|index| self.zones[*index].sealed_at > 0).collect();
        sealed.sort_by(|first, second| compute_benefit(second).total_cmp(&compute_benefit(first)));
        sealed.truncate(count);
        sealed
    }

    /// Returns each frame of a zone with its content and the content's offset.
    pub fn read_frames(&self, index: usize) -> io::Result<Vec<(FrameHeader, Vec<u8>, u64)>> {
        let (zone, mut frames) = (self.zones[index], Vec::new());
        if zone.live_bytes == 0 {
            return Ok(frames);
        }
        let (start, mut bytes) = (index as u64 * ZONE_BYTES, vec![0; zone.used_bytes as usize]);
        self.file.read_at(start, &mut bytes)?;
        let mut rest = &bytes[..];
        while !rest.is_empty() {
            let header = FrameHeader::deserialize(&mut rest)?;
            let offset = start + (bytes.len() - rest.len()) as u64;
            let (content, next) = rest.split_at(header.content_bytes as usize);
            frames.push((header, content.to_vec(), offset));
            rest = next;
        }
        Ok(frames)
    }

    /// Makes a cleaned zone reusable. No durable tree may refer to it.
    pub fn free_zone(&mut self, index: usize) {
        assert_eq!(self.zones[index].live_bytes, 0, "zone {index} has live items");
        self.zones[index] = Zone::default();
        self.free.push(index);
    }
}
