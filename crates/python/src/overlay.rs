//! A file object's uncommitted changes, in an unnamed sparse temporary file.

use std::io;
use std::ops::Range;

use bytes::Bytes;
use rangemap::RangeMap;
use truckee_client::RangeList;
use truckee_client::spill_file::SpillFile;

/// The most bytes that one extent holds in memory.
const MAX_EXTENT_BYTES: u64 = 1 << 20;
/// It is small because writes reach the temporary file unbuffered.
const CHECKSUM_BLOCK_BYTES: u64 = 16 << 10;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Content {
    /// The temporary file has the bytes, at their own offset.
    Data,
    Zeros,
}

/// A replaced range, with its data or with `None` for zeros.
pub(crate) type Extent = (Range<u64>, Option<Bytes>);

pub(crate) struct Overlay {
    temporary_file: SpillFile,
    /// All lie below `size`. The base version has every other byte below `size`.
    changes: RangeMap<u64, Content>,
    size: u64,
    /// Whether a failed write may have replaced a part of an earlier one.
    is_damaged: bool,
}

impl Overlay {
    pub(crate) fn new(base_size: u64) -> io::Result<Self> {
        Ok(Self {
            temporary_file: SpillFile::new(tempfile::tempfile()?)
                .with_block_bytes(CHECKSUM_BLOCK_BYTES),
            changes: RangeMap::new(),
            size: base_size,
            is_damaged: false,
        })
    }

    pub(crate) fn get_size(&self) -> u64 {
        self.size
    }

    pub(crate) fn count_ranges(&self) -> usize {
        self.changes.len()
    }

    pub(crate) fn count_data_bytes(&self) -> u64 {
        let data = self.changes.iter().filter(|(_, content)| **content == Content::Data);
        data.map(|(range, _)| range.end - range.start).sum()
    }

    pub(crate) fn set_size(&mut self, size: u64) {
        if size > self.size {
            self.changes.insert(self.size..size, Content::Zeros);
        }
        self.changes.remove(size..u64::MAX);
        self.size = size;
    }

    /// `data` must not be empty.
    pub(crate) fn write_data(&mut self, offset: u64, data: &[u8]) -> io::Result<()> {
        let end = offset + data.len() as u64;
        self.temporary_file.write_pieces([(offset, data)].into_iter()).inspect_err(|_| {
            let mut overlaps = self.changes.overlapping(offset..end);
            self.is_damaged |= overlaps.any(|(_, content)| *content == Content::Data);
        })?;
        self.set_size(self.size.max(end));
        self.changes.insert(offset..end, Content::Data);
        Ok(())
    }

    /// Fails if the changes are no longer those of the successful writes.
    pub(crate) fn check_intact(&self) -> io::Result<()> {
        let message = "a failed write to $TMPDIR has damaged the uncommitted changes; nothing was \
                       written";
        if self.is_damaged { Err(io::Error::other(message)) } else { Ok(()) }
    }

    /// Returns the unchanged ranges that a version must also replace, so that its runs of segments
    /// fit one proposal. They are ascending, and each fits one extent.
    pub(crate) fn list_joining_ranges(&self, segment_bytes: u64) -> Vec<Range<u64>> {
        let mut runs = RangeList::new(segment_bytes);
        self.changes.iter().for_each(|(range, _)| runs.append_range(range.clone()));
        let runs: Vec<_> =
            runs.ranges.iter().map(|run| run.start..run.end.min(self.size)).collect();
        let split_gap = |gap: Range<u64>| {
            let starts = gap.clone().step_by(MAX_EXTENT_BYTES as usize);
            starts.map(move |start| start..gap.end.min(start + MAX_EXTENT_BYTES))
        };
        runs.iter().flat_map(|run| self.changes.gaps(run)).flat_map(split_gap).collect()
    }

    /// Forgets the changes, which the base version now has.
    pub(crate) fn clear_changes(&mut self) {
        self.changes.clear();
        // A failure only keeps the space until the file object is closed.
        let _ = self.temporary_file.clear_data();
    }

    /// Returns the smallest range with all of `bytes` that come from the base version.
    pub(crate) fn find_base_range(&self, bytes: &Range<u64>) -> Option<Range<u64>> {
        self.changes.gaps(bytes).reduce(|first, last| first.start..last.end)
    }

    /// Applies the changes to `buffer`, which has the bytes from `offset` on.
    pub(crate) fn apply_changes(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let bytes = offset..offset + buffer.len() as u64;
        for (range, content) in self.changes.overlapping(&bytes) {
            let (start, end) = (range.start.max(bytes.start), range.end.min(bytes.end));
            let part = &mut buffer[(start - offset) as usize..(end - offset) as usize];
            match content {
                Content::Data => part.copy_from_slice(&self.read_data(start..end)?),
                Content::Zeros => part.fill(0),
            }
        }
        Ok(())
    }

    /// Yields the changes in ascending order.
    pub(crate) fn read_extents(&self) -> Box<dyn Iterator<Item = io::Result<Extent>> + Send + '_> {
        Box::new(self.changes.iter().flat_map(move |(range, &content)| {
            let step = if content == Content::Data { MAX_EXTENT_BYTES } else { range.end };
            let read_extent =
                move |start| self.read_extent(start..range.end.min(start + step), content);
            range.clone().step_by(step as usize).map(read_extent)
        }))
    }

    fn read_extent(&self, bytes: Range<u64>, content: Content) -> io::Result<Extent> {
        let data = (content == Content::Data).then(|| self.read_data(bytes.clone()));
        Ok((bytes, data.transpose()?))
    }

    fn read_data(&self, bytes: Range<u64>) -> io::Result<Bytes> {
        Ok(self.temporary_file.read_range(bytes, u64::MAX)?.expect("no generation is later"))
    }
}
