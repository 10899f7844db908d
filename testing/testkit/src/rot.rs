//! Flips bits on a server's disk, and records which of them its store has read.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::time::Instant;
use truckee_store::{BlockKind, Disk, FoundBlock, MemoryDisk, find_block_owner, find_blocks};

pub(crate) const PAGE_BYTES: u64 = 4096;
const SECTOR_BYTES: u64 = 512;
pub(crate) const METADATA_PATH: &str = "metadata.0";
pub(crate) const RECORDS_PATH: &str = "records.0";
/// The offset of the length in a frame, after its checksum. See docs/storage.md.
const FRAME_LENGTH_OFFSET: usize = 8;

/// One flipped bit.
#[derive(Clone, Debug)]
pub(crate) struct BitFlip {
    pub(crate) path: String,
    pub(crate) offset: u64,
    /// For a page that starts with a frame, whether the bit lies in that frame and not in padding.
    pub(crate) is_in_frame: bool,
    /// The block of the metadata file that contains the bit, if that was intact.
    pub(crate) block: Option<FoundBlock>,
    /// The first and the last time at which a read returned the flipped bit.
    pub(crate) read_times: Option<(Instant, Instant)>,
    flipped_byte: u8,
}

/// The bit flips of one disk. Clones are handles to the same list.
#[derive(Clone, Default)]
pub(crate) struct RotTracker(Arc<Mutex<Vec<BitFlip>>>);

fn read_metadata(disk: &MemoryDisk) -> Vec<u8> {
    let Ok(file) = disk.open_file(METADATA_PATH) else { return Vec::new() };
    let mut bytes = vec![0; file.get_length().expect("the file was just opened") as usize];
    file.read_at(0, &mut bytes).expect("the file was just opened");
    bytes
}

fn add_file_id(metadata: &[u8], block: FoundBlock) -> FoundBlock {
    FoundBlock { file_id: find_block_owner(metadata, block), ..block }
}

impl RotTracker {
    /// Flips a bit in a tile of `disk`, if it has one. `choice` selects the tile and the bit.
    pub(crate) fn flip_tile_bit(&self, disk: &MemoryDisk, choice: u64) -> Option<BitFlip> {
        let metadata = read_metadata(disk);
        let mut tiles = find_blocks(&metadata);
        tiles.retain(|block| matches!(block.kind, BlockKind::Tile | BlockKind::UpperTile));
        let tile = *tiles.get((choice >> 16) as usize % tiles.len().max(1))?;
        let tile = add_file_id(&metadata, tile);
        let offset = tile.offset + choice % tile.length;
        disk.corrupt_byte(METADATA_PATH, offset);
        Some(self.record_flip(disk, METADATA_PATH.into(), offset, Some(tile)))
    }

    /// Flips a bit in the first byte of a random sector of records. Leaf hashes start at sectors.
    pub(crate) fn flip_sector_start(&self, disk: &MemoryDisk) -> Option<BitFlip> {
        let (path, random_offset) = disk.corrupt_random_byte(|path| path == RECORDS_PATH)?;
        let offset = random_offset - random_offset % SECTOR_BYTES;
        disk.corrupt_byte(&path, random_offset);
        disk.corrupt_byte(&path, offset);
        Some(self.record_flip(disk, path, offset, None))
    }

    /// Flips a random written bit in the files of `disk` that `selects_path` accepts, if one exists.
    pub(crate) fn flip_random_bit(
        &self,
        disk: &MemoryDisk,
        selects_path: impl Fn(&str) -> bool,
    ) -> Option<BitFlip> {
        let metadata = read_metadata(disk);
        let (path, offset) = disk.corrupt_random_byte(selects_path)?;
        let block = find_blocks(&metadata).into_iter().find(|block| {
            path == METADATA_PATH && (block.offset..block.offset + block.length).contains(&offset)
        });
        Some(self.record_flip(disk, path, offset, block.map(|block| add_file_id(&metadata, block))))
    }

    fn record_flip(
        &self,
        disk: &MemoryDisk,
        path: String,
        offset: u64,
        block: Option<FoundBlock>,
    ) -> BitFlip {
        let (mut page, page_offset) = ([0; PAGE_BYTES as usize], (offset % PAGE_BYTES) as usize);
        let file = disk.open_file(&path).expect("the path was just listed");
        file.read_at(offset - page_offset as u64, &mut page).expect("the file was just opened");
        let length = page[FRAME_LENGTH_OFFSET..].first_chunk().expect("a page is longer");
        let frame_bytes =
            (u32::from_le_bytes(*length) as usize).max(FRAME_LENGTH_OFFSET + length.len());
        let (is_in_frame, flipped_byte) = (page_offset < frame_bytes, page[page_offset]);
        let flip = BitFlip { path, offset, is_in_frame, block, read_times: None, flipped_byte };
        self.0.lock().push(flip.clone());
        flip
    }

    /// Records that a read at `offset` of the file `path` has returned `bytes`.
    pub(crate) fn observe_read(&self, path: &str, offset: u64, bytes: &[u8]) {
        for flip in self.0.lock().iter_mut().filter(|flip| flip.path == path) {
            let byte = flip.offset.checked_sub(offset).and_then(|index| bytes.get(index as usize));
            if byte == Some(&flip.flipped_byte) {
                let now = Instant::now();
                flip.read_times.get_or_insert((now, now)).1 = now;
            }
        }
    }

    /// Returns the flips that the store has read. No other can have affected it.
    pub(crate) fn list_read_flips(&self) -> Vec<BitFlip> {
        self.0.lock().iter().filter(|flip| flip.read_times.is_some()).cloned().collect()
    }
}
