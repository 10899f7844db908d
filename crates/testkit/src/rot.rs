//! Flips bits on a server's disk, and records which of them its store has read.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::time::Instant;
use truckee_store::{Disk, MemoryDisk};

pub(crate) const PAGE_BYTES: u64 = 4096;
/// The offset of the length in a frame, after its checksum. See docs/storage.md.
const FRAME_LENGTH_OFFSET: usize = 8;

/// One flipped bit.
#[derive(Clone, Debug)]
pub(crate) struct BitFlip {
    pub(crate) path: String,
    pub(crate) offset: u64,
    /// For a page that starts with a frame, whether the bit lies in that frame and not in padding.
    pub(crate) is_in_frame: bool,
    /// The first and the last time at which a read returned the flipped bit.
    pub(crate) read_times: Option<(Instant, Instant)>,
    flipped_byte: u8,
}

/// The bit flips of one disk. Clones are handles to the same list.
#[derive(Clone, Default)]
pub(crate) struct RotTracker(Arc<Mutex<Vec<BitFlip>>>);

impl RotTracker {
    /// Flips a random written bit in the files of `disk` that `selects_path` accepts, if one exists.
    pub(crate) fn flip_random_bit(
        &self,
        disk: &MemoryDisk,
        selects_path: impl Fn(&str) -> bool,
    ) -> Option<BitFlip> {
        let (path, offset) = disk.corrupt_random_byte(selects_path)?;
        let (mut page, page_offset) = ([0; PAGE_BYTES as usize], (offset % PAGE_BYTES) as usize);
        let file = disk.open_file(&path).expect("the path was just listed");
        file.read_at(offset - page_offset as u64, &mut page).expect("the file was just opened");
        let length = page[FRAME_LENGTH_OFFSET..].first_chunk().expect("a page is longer");
        let frame_bytes =
            (u32::from_le_bytes(*length) as usize).max(FRAME_LENGTH_OFFSET + length.len());
        let (is_in_frame, flipped_byte) = (page_offset < frame_bytes, page[page_offset]);
        let flip = BitFlip { path, offset, is_in_frame, read_times: None, flipped_byte };
        self.0.lock().push(flip.clone());
        Some(flip)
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
