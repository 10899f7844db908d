//! A log-structured store: records and tiles are appended once, and a cleaner reclaims zones.
//!
//! It commits edits, reads ranges with proofs, checkpoints and cleans. It has no replay, pins,
//! checksums or history, which would only add to its costs. journal/copy-on-write-store.md says
//! why it is not the product's store.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::io;
use std::sync::Arc;

use borsh::BorshDeserialize;
use truckee_format::{Encoding, Hash, NodeId, RangeData, RecordRun, SegmentRange, hash_children};
use truckee_store::{DiskFile, StoreOptions};

use crate::zones::{Stream, ZONE_BYTES, Zones};

const TILE_HEIGHT: u8 = 6;
const TILE_WIDTH: usize = 1 << TILE_HEIGHT;
const TILE_BYTES: usize = size_of::<StoredTile>();
/// Stands for the signed proposal and root, at the size that the product's log needs for them.
const EDIT_TRAILER: [u8; 800] = [0; 800];
/// The bytes of edits between checkpoints: half of the product's log.
const CHECKPOINT_INTERVAL_BYTES: usize = 32 << 20;
/// Zones that are kept free for the cleaner. They come on top of the capacity.
const RESERVED_ZONE_COUNT: usize = 48;
const CLEANING_BATCH_ZONE_COUNT: usize = 24;

/// The upper hashes, the children's hashes and the children's offsets.
type StoredTile = ([Hash; TILE_WIDTH / 2], [Hash; TILE_WIDTH], [u64; TILE_WIDTH]);
/// Sorts children before their parents.
type TileKey = (u8, u32, u64);

#[derive(Clone)]
struct Tile {
    /// In heap order; the children's hashes start at `TILE_WIDTH`.
    hashes: [Hash; 2 * TILE_WIDTH],
    /// 0 for a hole, and for a child tile that is dirty.
    offsets: [u64; TILE_WIDTH],
}

impl Tile {
    const EMPTY: Self = Self { hashes: [Hash::HOLE; 2 * TILE_WIDTH], offsets: [0; TILE_WIDTH] };

    fn rehash_node(&mut self, index: usize) {
        self.hashes[index] = hash_children(&self.hashes[2 * index], &self.hashes[2 * index + 1]);
    }

    fn encode_bytes(&self) -> io::Result<Vec<u8>> {
        let upper = self.hashes.first_chunk::<{ TILE_WIDTH / 2 }>().expect("the array is longer");
        let children = self.hashes.last_chunk::<TILE_WIDTH>().expect("the array is longer");
        borsh::to_vec(&(upper, children, self.offsets))
    }

    fn decode_bytes(bytes: &[u8]) -> io::Result<Self> {
        let (upper, children, offsets) = StoredTile::try_from_slice(bytes)?;
        let mut tile = Self { offsets, ..Self::EMPTY };
        tile.hashes[..TILE_WIDTH / 2].copy_from_slice(&upper);
        tile.hashes[TILE_WIDTH..].copy_from_slice(&children);
        (TILE_WIDTH / 2..TILE_WIDTH).for_each(|index| tile.rehash_node(index));
        Ok(tile)
    }
}

fn build_key(share: u32, node: NodeId) -> TileKey {
    (node.level, share, node.index)
}

/// Returns the tile that points to `node`, and the pointer's index in it.
fn find_parent(node: NodeId) -> (NodeId, usize) {
    let parent = NodeId { level: node.level + TILE_HEIGHT, index: node.index >> TILE_HEIGHT };
    (parent, node.index as usize % TILE_WIDTH)
}

pub struct CopyOnWriteStore {
    zones: Zones,
    record_bytes: usize,
    root_offsets: Vec<u64>,
    dirty_tiles: BTreeMap<TileKey, Arc<Tile>>,
    cached_tiles: HashMap<TileKey, Arc<Tile>>,
    cache_order: VecDeque<TileKey>,
    edited_bytes: usize,
    checkpoint_count: u64,
}

impl CopyOnWriteStore {
    /// Creates a store that is `fill` full once each of its shares has `segment_count` records.
    pub fn new(file: Arc<dyn DiskFile>, share_count: u32, segment_count: u64, fill: f64) -> Self {
        let record_bytes = Encoding::default().record_bytes();
        let leaf_bytes = (record_bytes + TILE_BYTES / TILE_WIDTH) as u64;
        let capacity_bytes = (u64::from(share_count) * segment_count * leaf_bytes) as f64 / fill;
        let zone_count = 1 + capacity_bytes as usize / ZONE_BYTES as usize + RESERVED_ZONE_COUNT;
        Self {
            zones: Zones::new(file, zone_count),
            record_bytes,
            root_offsets: vec![0; share_count as usize],
            dirty_tiles: BTreeMap::new(),
            cached_tiles: HashMap::new(),
            cache_order: VecDeque::new(),
            edited_bytes: 0,
            checkpoint_count: 0,
        }
    }

    fn cache_tile(&mut self, key: TileKey, tile: Arc<Tile>) {
        if self.cached_tiles.insert(key, tile).is_none() {
            self.cache_order.push_back(key);
        }
        if self.cache_order.len() * size_of::<Tile>()
            > StoreOptions::default().tile_cache_bytes as usize
        {
            self.cached_tiles.remove(&self.cache_order.pop_front().expect("the cache is full"));
        }
    }

    /// Returns where the record or tile of `node` is stored.
    fn get_offset(&mut self, share: u32, node: NodeId) -> io::Result<u64> {
        if node == NodeId::ROOT {
            return Ok(self.root_offsets[share as usize]);
        }
        let (parent, index) = find_parent(node);
        Ok(self.load_tile(share, parent)?.offsets[index])
    }

    /// Points `node` at `offset`, and releases what it pointed at.
    fn set_offset(&mut self, share: u32, node: NodeId, offset: u64) -> io::Result<()> {
        let pointer = if node == NodeId::ROOT {
            &mut self.root_offsets[share as usize]
        } else {
            let (parent, index) = find_parent(node);
            &mut self.modify_tile(share, parent)?.offsets[index]
        };
        let previous = std::mem::replace(pointer, offset);
        let item_bytes = if node.level == 0 { self.record_bytes } else { TILE_BYTES };
        self.zones.release_item(previous, item_bytes);
        Ok(())
    }

    fn load_tile(&mut self, share: u32, node: NodeId) -> io::Result<Arc<Tile>> {
        let key = build_key(share, node);
        if let Some(tile) = self.dirty_tiles.get(&key).or(self.cached_tiles.get(&key)) {
            return Ok(tile.clone());
        }
        let (offset, mut bytes) = (self.get_offset(share, node)?, [0; TILE_BYTES]);
        if offset == 0 {
            return Ok(Arc::new(Tile::EMPTY));
        }
        self.zones.file.read_at(offset, &mut bytes)?;
        let tile = Arc::new(Tile::decode_bytes(&bytes)?);
        self.cache_tile(key, tile.clone());
        Ok(tile)
    }

    /// Makes the tile of `node` and its ancestors dirty.
    fn modify_tile(&mut self, share: u32, node: NodeId) -> io::Result<&mut Tile> {
        let key = build_key(share, node);
        if !self.dirty_tiles.contains_key(&key) {
            let tile = self.load_tile(share, node)?;
            self.set_offset(share, node, 0)?;
            self.dirty_tiles.insert(key, tile);
        }
        Ok(Arc::make_mut(self.dirty_tiles.get_mut(&key).expect("the tile is dirty")))
    }

    /// Sets the hashes of `first` and its right neighbours, and rehashes their ancestors.
    fn set_hashes(&mut self, share: u32, first: NodeId, mut hashes: &[Hash]) -> io::Result<()> {
        if first == NodeId::ROOT {
            return Ok(());
        }
        let (first_parent, mut start) = find_parent(first);
        let mut parent_hashes = Vec::new();
        while !hashes.is_empty() {
            let (chunk, rest) = hashes.split_at(hashes.len().min(TILE_WIDTH - start));
            let index = first_parent.index + parent_hashes.len() as u64;
            let tile = self.modify_tile(share, NodeId { index, ..first_parent })?;
            let (low, high) = (TILE_WIDTH + start, TILE_WIDTH + start + chunk.len() - 1);
            tile.hashes[low..=high].copy_from_slice(chunk);
            for shift in 1..=TILE_HEIGHT {
                (low >> shift..=high >> shift).for_each(|index| tile.rehash_node(index));
            }
            parent_hashes.push(tile.hashes[1]);
            (hashes, start) = (rest, 0);
        }
        self.set_hashes(share, first_parent, &parent_hashes)
    }

    pub fn get_hash(&mut self, share: u32, node: NodeId) -> io::Result<Hash> {
        let level = node.level.max(1).next_multiple_of(TILE_HEIGHT);
        let width = 1 << (level - node.level);
        let tile = self.load_tile(share, NodeId { level, index: node.index / width })?;
        Ok(tile.hashes[(width + node.index % width) as usize])
    }

    fn append_records(
        &mut self,
        stream: Stream,
        (share, mut segment): (u32, u64),
        mut records: &[u8],
        trailer: &[u8],
    ) -> io::Result<()> {
        while !records.is_empty() {
            let room = self.zones.reserve_space(stream, self.record_bytes + trailer.len())?;
            let count = records.len().min(room - trailer.len()) / self.record_bytes;
            let (chunk, rest) = records.split_at(count * self.record_bytes);
            let identity = (share, NodeId::from_segment(segment), count as u32);
            let offset = self.zones.append_frame(stream, identity, chunk, trailer)?;
            for offset in (offset..).step_by(self.record_bytes).take(count) {
                self.set_offset(share, NodeId::from_segment(segment), offset)?;
                segment += 1;
            }
            records = rest;
        }
        Ok(())
    }

    /// Durably replaces the records of `run`, whose hashes are `leaves`, with one sync.
    pub fn write_run(&mut self, share: u32, run: &RecordRun, leaves: &[Hash]) -> io::Result<()> {
        self.append_records(
            Stream::Edits,
            (share, run.first_segment),
            &run.records,
            &EDIT_TRAILER,
        )?;
        self.set_hashes(share, NodeId::from_segment(run.first_segment), leaves)?;
        self.zones.file.sync_data()?;
        self.edited_bytes += run.records.len() + EDIT_TRAILER.len();
        while self.zones.free.len() < RESERVED_ZONE_COUNT {
            let victims = self.zones.choose_victims(CLEANING_BATCH_ZONE_COUNT);
            victims.iter().try_for_each(|index| self.clean_zone(*index))?;
            self.write_checkpoint()?;
            victims.into_iter().for_each(|index| self.zones.free_zone(index));
        }
        if self.edited_bytes >= CHECKPOINT_INTERVAL_BYTES {
            self.write_checkpoint()
        } else {
            Ok(())
        }
    }

    /// Appends a zone's live records again, and makes its live tiles dirty.
    fn clean_zone(&mut self, index: usize) -> io::Result<()> {
        for (header, content, offset) in self.zones.read_frames(index)? {
            let (share, node, record_bytes) = (header.share, header.node, self.record_bytes);
            if node.level > 0 {
                if self.get_offset(share, node)? == offset {
                    self.modify_tile(share, node)?;
                }
                continue;
            }
            let mut live = Vec::new();
            for item in 0..header.item_count as usize {
                let leaf = NodeId::from_segment(node.index + item as u64);
                if self.get_offset(share, leaf)? == offset + (item * record_bytes) as u64 {
                    live.push(item);
                }
            }
            for run in live.chunk_by(|first, second| first + 1 == *second) {
                let records = &content[run[0] * record_bytes..][..run.len() * record_bytes];
                self.append_records(
                    Stream::Relocated,
                    (share, node.index + run[0] as u64),
                    records,
                    &[],
                )?;
            }
        }
        Ok(())
    }

    /// Appends the dirty tiles, then switches all shares with one superblock: two syncs in all.
    pub fn write_checkpoint(&mut self) -> io::Result<()> {
        while let Some((key @ (level, share, index), tile)) = self.dirty_tiles.pop_first() {
            let (node, bytes) = (NodeId { level, index }, tile.encode_bytes()?);
            let offset = self.zones.append_frame(Stream::Tiles, (share, node, 1), &bytes, &[])?;
            self.set_offset(share, node, offset)?;
            self.cache_tile(key, tile);
        }
        self.zones.file.sync_data()?;
        (self.edited_bytes, self.checkpoint_count) = (0, self.checkpoint_count + 1);
        let superblock = borsh::to_vec(&(self.checkpoint_count, &self.root_offsets))?;
        self.zones.file.write_at(self.checkpoint_count % 2 * ZONE_BYTES / 2, &superblock)?;
        self.zones.file.sync_data()
    }

    /// Returns the records of `range`, which has no hole, with their leaves and proof.
    pub fn read_range(&mut self, share: u32, range: SegmentRange) -> io::Result<RangeData> {
        let (mut data, mut offsets, mut records) = (RangeData::default(), Vec::new(), Vec::new());
        for node in truckee_format::list_siblings(range.list_covering_nodes()) {
            data.siblings.push(self.get_hash(share, node)?);
        }
        for leaf in (range.start..range.end).map(NodeId::from_segment) {
            data.leaves.push(self.get_hash(share, leaf)?);
            offsets.push(self.get_offset(share, leaf)?);
        }
        for extent in offsets.chunk_by(|first, second| first + self.record_bytes as u64 == *second)
        {
            let start = records.len();
            records.resize(start + extent.len() * self.record_bytes, 0);
            self.zones.file.read_at(extent[0], &mut records[start..])?;
        }
        Ok(RangeData { records: records.into(), ..data })
    }
}
