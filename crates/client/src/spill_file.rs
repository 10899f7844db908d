//! A local file for buffered data that does not fit in memory. Every read of it is verified, because
//! a file system may return zeros or old bytes after a failed write-back.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use parking_lot::RwLock;
use tokio::runtime::{Handle, RuntimeFlavor};

/// The default of [`SpillFile::with_block_bytes`].
const BLOCK_BYTES: u64 = 64 << 10;

type Checksum = [u8; 16];

enum BlockContents {
    /// The checksum of the block, in which bytes past the end of the file count as zeros.
    Stored(Checksum),
    /// The last write has failed, so the file may have any part of these bytes.
    Unwritten(Box<[u8]>),
}

struct Block {
    contents: BlockContents,
    /// The value of [`SpillFile::get_generation`] at its last write.
    generation: u64,
}

/// A sparse file with a checksum in memory for each written block.
pub struct SpillFile {
    /// It is `None` only during the drop.
    file: Option<File>,
    /// The written blocks, by offset. The lock is held during disk operations.
    blocks: RwLock<BTreeMap<u64, Block>>,
    generation: AtomicU64,
    block_bytes: u64,
}

fn compute_checksum(data: &[u8]) -> Checksum {
    *blake3::hash(data).as_bytes().first_chunk().expect("a hash has 32 bytes")
}

/// Returns the indexes of `bytes` in a buffer that starts at the offset `origin`.
pub fn to_indexes(bytes: &Range<u64>, origin: u64) -> Range<usize> {
    (bytes.start - origin) as usize..(bytes.end - origin) as usize
}

impl SpillFile {
    /// `file` must be empty.
    pub fn new(file: File) -> Self {
        Self {
            file: Some(file),
            blocks: RwLock::default(),
            generation: AtomicU64::new(0),
            block_bytes: BLOCK_BYTES,
        }
    }

    /// Sets the aligned range that one checksum covers, before any write. A write hashes its blocks twice.
    pub fn with_block_bytes(mut self, block_bytes: u64) -> Self {
        self.block_bytes = block_bytes;
        self
    }

    /// Removes all data. It blocks.
    pub fn clear_data(&mut self) -> io::Result<()> {
        self.get_file().set_len(0)?;
        self.blocks.get_mut().clear();
        Ok(())
    }

    /// Returns the file, whose own reads and writes bypass the checksums.
    pub fn get_file(&self) -> &File {
        self.file.as_ref().expect("the file is open until the drop")
    }

    /// Returns how many calls of [`Self::write_pieces`] have begun. It does not block.
    pub fn get_generation(&self) -> u64 {
        self.generation.load(Ordering::SeqCst)
    }

    /// Yields the offset of each block that `bytes` overlaps, and the overlap.
    fn split_into_blocks(&self, bytes: Range<u64>) -> impl Iterator<Item = (u64, Range<u64>)> {
        let block_bytes = self.block_bytes;
        (bytes.start - bytes.start % block_bytes..bytes.end)
            .step_by(block_bytes as usize)
            .map(move |start| (start, bytes.start.max(start)..bytes.end.min(start + block_bytes)))
    }

    /// Fills the zeroed `buffer` with the verified bytes of the block at `offset`.
    fn read_block(&self, offset: u64, block: Option<&Block>, buffer: &mut [u8]) -> io::Result<()> {
        match block.map(|block| &block.contents) {
            None => {}
            Some(BlockContents::Unwritten(data)) => buffer.copy_from_slice(data),
            Some(BlockContents::Stored(checksum)) => {
                let mut length = 0;
                while length < buffer.len() {
                    match self.get_file().read_at(&mut buffer[length..], offset + length as u64) {
                        Ok(0) => break,
                        Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                        result => length += result?,
                    }
                }
                if compute_checksum(buffer) != *checksum {
                    let message = format!(
                        "the local disk has corrupted the buffered data at offset {offset}"
                    );
                    return Err(io::Error::new(io::ErrorKind::InvalidData, message));
                }
            }
        }
        Ok(())
    }

    /// Returns the verified `bytes`, or `None` if one of their blocks was written after `max_generation`.
    /// It blocks.
    pub fn read_range(&self, bytes: Range<u64>, max_generation: u64) -> io::Result<Option<Bytes>> {
        let (blocks, origin) = (self.blocks.read(), bytes.start - bytes.start % self.block_bytes);
        let mut buffer = vec![0; (bytes.end.next_multiple_of(self.block_bytes) - origin) as usize];
        for (offset, _) in self.split_into_blocks(bytes.clone()) {
            let block = blocks.get(&offset);
            if block.is_some_and(|block| block.generation > max_generation) {
                return Ok(None);
            }
            let indexes = to_indexes(&(offset..offset + self.block_bytes), origin);
            self.read_block(offset, block, &mut buffer[indexes])?;
        }
        Ok(Some(Bytes::from(buffer).slice(to_indexes(&bytes, origin))))
    }

    /// Writes each of `pieces`, an offset and its data, in order. After a failure all other ranges
    /// stay readable. It blocks.
    pub fn write_pieces<'a>(
        &self,
        pieces: impl Iterator<Item = (u64, &'a [u8])>,
    ) -> io::Result<()> {
        let generation = self.generation.fetch_add(1, Ordering::SeqCst) + 1;
        let mut block_writes: BTreeMap<u64, Vec<_>> = BTreeMap::new();
        for (origin, data) in pieces {
            for (offset, bytes) in self.split_into_blocks(origin..origin + data.len() as u64) {
                let part = &data[to_indexes(&bytes, origin)];
                block_writes.entry(offset).or_default().push((bytes, part));
            }
        }
        for (offset, writes) in block_writes {
            let (mut blocks, mut buffer) =
                (self.blocks.write(), vec![0; self.block_bytes as usize]);
            let block = blocks.get(&offset);
            if writes.iter().all(|(_, part)| part.len() < buffer.len()) {
                self.read_block(offset, block, &mut buffer)?;
            }
            for (bytes, part) in &writes {
                buffer[to_indexes(bytes, offset)].copy_from_slice(part);
            }
            let result = match block.map(|block| &block.contents) {
                Some(BlockContents::Unwritten(_)) => self.get_file().write_all_at(&buffer, offset),
                _ => (writes.iter())
                    .try_for_each(|(bytes, part)| self.get_file().write_all_at(part, bytes.start)),
            };
            let contents = match result {
                Ok(()) => BlockContents::Stored(compute_checksum(&buffer)),
                Err(_) => BlockContents::Unwritten(buffer.into()),
            };
            blocks.insert(offset, Block { contents, generation });
            result?;
        }
        Ok(())
    }

    /// Returns whether the file itself has all that [`Self::read_range`] returns for `bytes`. It blocks.
    pub fn has_stored_range(&self, bytes: Range<u64>) -> bool {
        let blocks = self.blocks.read();
        let mut selected = blocks.range(bytes.start - bytes.start % self.block_bytes..bytes.end);
        selected.all(|(_, block)| matches!(block.contents, BlockContents::Stored(_)))
    }
}

/// The last `close` waits for the disk, and its caller may hold the mutex of a session.
impl Drop for SpillFile {
    fn drop(&mut self) {
        if let Ok(runtime) = Handle::try_current()
            && runtime.runtime_flavor() != RuntimeFlavor::CurrentThread
        {
            let file = self.file.take();
            runtime.spawn_blocking(move || drop(file));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_spill_file(data: &[u8]) -> SpillFile {
        let spill_file = SpillFile::new(tempfile::tempfile().unwrap());
        spill_file.write_pieces([(10, data)].into_iter()).unwrap();
        spill_file
    }

    #[test]
    fn corrupted_block_is_neither_read_nor_given_a_new_checksum() {
        for is_truncated in [false, true] {
            let spill_file = create_spill_file(&[7; 100]);
            match is_truncated {
                true => spill_file.get_file().set_len(50).unwrap(),
                false => spill_file.get_file().write_all_at(&[0], 50).unwrap(),
            }
            assert!(spill_file.write_pieces([(110, &[8][..])].into_iter()).is_err());
            let error = spill_file.read_range(10..110, u64::MAX).unwrap_err();
            assert_eq!(error.kind(), io::ErrorKind::InvalidData);
        }
    }

    #[test]
    fn read_detects_a_later_write_to_its_block_only() {
        let spill_file = create_spill_file(b"old");
        let generation = spill_file.get_generation();
        spill_file.write_pieces([(BLOCK_BYTES, &b"far"[..])].into_iter()).unwrap();
        assert_eq!(spill_file.read_range(10..13, generation).unwrap().unwrap(), "old");
        spill_file.write_pieces([(10, &b"new"[..])].into_iter()).unwrap();
        assert_eq!(spill_file.read_range(10..13, generation).unwrap(), None);
    }

    #[test]
    fn failed_write_keeps_the_block_readable_and_can_be_repeated() {
        let mut spill_file = create_spill_file(b"old");
        let writable = spill_file.file.replace(File::open("/dev/null").unwrap());
        let block = [8; BLOCK_BYTES as usize];
        assert!(spill_file.write_pieces([(0, &block[..])].into_iter()).is_err());
        assert!(!spill_file.has_stored_range(10..13));
        assert_eq!(spill_file.read_range(10..13, u64::MAX).unwrap().unwrap(), [8; 3][..]);
        spill_file.file = writable;
        spill_file.write_pieces([(11, &[9][..])].into_iter()).unwrap();
        assert!(spill_file.has_stored_range(10..13));
        assert_eq!(spill_file.read_range(10..13, u64::MAX).unwrap().unwrap(), [8, 9, 8][..]);
    }
}
