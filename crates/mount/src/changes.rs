//! The buffered changes to one file that become one version.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use truckee_client::Edit;

/// The data at which a set takes no further change.
const MAX_BYTES: usize = 48 << 20;
/// The estimated tree nodes at which a set takes no further change. A version has at most 2,048.
const MAX_NODE_COUNT: u32 = 1700;
/// Adjacent writes are joined up to this size, so that small appends cost few tree nodes.
const MAX_JOINED_BYTES: usize = 1 << 20;
/// The smallest segment size, which gives the highest node count.
const MIN_SEGMENT_BYTES: u64 = 4096;
/// The size of the chunks in which spilled data is read back.
const SPILLED_CHUNK_BYTES: u64 = 1 << 20;

#[derive(Clone)]
enum Data {
    Zeros,
    Memory(Bytes),
    /// The bytes are in this local file, at the offset that they have in the grid's file.
    Spilled(Arc<File>),
}

/// Replaced bytes up to `end`.
#[derive(Clone)]
struct Extent {
    end: u64,
    data: Data,
}

/// A replaced range whose data, if it has any, fits in memory.
pub(crate) struct Chunk {
    pub(crate) range: Range<u64>,
    data: Data,
}

impl Chunk {
    pub(crate) fn is_spilled(&self) -> bool {
        matches!(self.data, Data::Spilled(_))
    }

    /// Returns the bytes, or `None` for zeros. It blocks if the chunk is spilled.
    pub(crate) fn load_data(&self) -> io::Result<Option<Bytes>> {
        Ok(match &self.data {
            Data::Zeros => None,
            Data::Memory(data) => Some(data.clone()),
            Data::Spilled(file) => {
                let mut buffer = vec![0; (self.range.end - self.range.start) as usize];
                file.read_exact_at(&mut buffer, self.range.start)?;
                Some(buffer.into())
            }
        })
    }
}

/// Returns an upper bound on the aligned power-of-two runs of segments that change with `bytes`.
fn estimate_node_count(bytes: Range<u64>) -> u32 {
    match bytes.end.div_ceil(MIN_SEGMENT_BYTES) - bytes.start / MIN_SEGMENT_BYTES {
        segment_count @ 0..=3 => segment_count as u32,
        segment_count => 2 * segment_count.ilog2() + 3,
    }
}

/// Disjoint replaced ranges, and the file size after them.
#[derive(Clone, Default)]
pub(crate) struct ChangeSet {
    extents: BTreeMap<u64, Extent>,
    size: u64,
    /// The data in memory. It includes overwritten data, whose allocation a slice may keep.
    byte_count: usize,
    node_count: u32,
    spill_file: Option<Arc<File>>,
}

impl ChangeSet {
    /// Starts an empty set for a file of `size` bytes.
    pub(crate) fn new(size: u64) -> Self {
        Self { size, ..Self::default() }
    }

    pub(crate) fn get_size(&self) -> u64 {
        self.size
    }

    pub(crate) fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    pub(crate) fn count_extents(&self) -> usize {
        self.extents.len()
    }

    pub(crate) fn is_memory_full(&self) -> bool {
        self.byte_count >= MAX_BYTES
    }

    /// Returns whether one more change could exceed the limits of an [`Edit`].
    pub(crate) fn is_full(&self) -> bool {
        !self.can_merge(&Self::default())
    }

    /// Returns whether the set would not be full after [`Self::merge_changes`].
    pub(crate) fn can_merge(&self, later: &Self) -> bool {
        self.byte_count + later.byte_count < MAX_BYTES
            && self.node_count + later.node_count < MAX_NODE_COUNT
            && self.spill_file.is_none()
            && later.spill_file.is_none()
    }

    /// Applies `later`, which started at this set's size.
    pub(crate) fn merge_changes(&mut self, later: Self) {
        for (start, extent) in later.extents {
            self.remove_range(start..extent.end);
            self.insert_extent(start, extent);
        }
        self.byte_count += later.byte_count;
        self.size = later.size;
    }

    /// Moves a set that only appends, and is not spilled, to the end of a file of `size` bytes.
    pub(crate) fn rebase_appends(&mut self, size: u64) {
        let extents = std::mem::take(&mut self.extents);
        (self.size, self.node_count) = (size, 0);
        for (start, Extent { end, data }) in extents {
            let new_end = self.size + (end - start);
            self.insert_extent(self.size, Extent { end: new_end, data });
            self.size = new_end;
        }
    }

    pub(crate) fn get_spill_file(&self) -> Option<&Arc<File>> {
        self.spill_file.as_ref()
    }

    /// Writes the data that is in memory to `file`, and returns an equal set that has none in
    /// memory. `file` is the set's spill file, if it has one. It blocks.
    pub(crate) fn spill_data(&self, file: Arc<File>) -> io::Result<Self> {
        let mut spilled = Self::new(self.size);
        for (&(mut start), Extent { end, data }) in &self.extents {
            match data {
                Data::Zeros => {
                    spilled.insert_extent(start, Extent { end: *end, data: Data::Zeros });
                    continue;
                }
                Data::Memory(data) => file.write_all_at(data, start)?,
                Data::Spilled(_) => {}
            }
            if let Some((&previous_start, previous)) = spilled.extents.last_key_value()
                && previous.end == start
                && matches!(previous.data, Data::Spilled(_))
            {
                spilled.remove_extent(previous_start);
                start = previous_start;
            }
            spilled.insert_extent(start, Extent { end: *end, data: Data::Spilled(file.clone()) });
        }
        Ok(Self { spill_file: Some(file), ..spilled })
    }

    pub(crate) fn write_bytes(&mut self, mut offset: u64, mut data: Bytes) {
        if data.is_empty() {
            return;
        }
        let end = offset + data.len() as u64;
        self.byte_count += data.len();
        self.remove_range(offset..end);
        if let Some((&start, previous)) = self.extents.range(..offset).next_back()
            && previous.end == offset
            && matches!(previous.data, Data::Memory(_))
            && end - start <= MAX_JOINED_BYTES as u64
            && let Data::Memory(previous_data) = self.remove_extent(start).data
        {
            // The conversion copies nothing while the extent is the buffer's only owner.
            let mut joined = BytesMut::from(previous_data);
            joined.extend_from_slice(&data);
            (offset, data) = (start, joined.freeze());
        }
        self.insert_extent(offset, Extent { end, data: Data::Memory(data) });
        self.size = self.size.max(end);
    }

    /// Zeroes the part of `bytes` that is inside the file.
    pub(crate) fn zero_range(&mut self, bytes: Range<u64>) {
        let end = bytes.end.min(self.size);
        if bytes.start < end {
            self.remove_range(bytes.start..end);
            self.insert_extent(bytes.start, Extent { end, data: Data::Zeros });
        }
    }

    pub(crate) fn set_size(&mut self, size: u64) {
        // The zeros hide the old bytes if the file grows again.
        self.zero_range(size..self.size);
        self.size = size;
    }

    fn insert_extent(&mut self, start: u64, extent: Extent) {
        self.node_count += estimate_node_count(start..extent.end);
        self.extents.insert(start, extent);
    }

    fn remove_extent(&mut self, start: u64) -> Extent {
        let extent = self.extents.remove(&start).expect("an extent begins at start");
        self.node_count -= estimate_node_count(start..extent.end);
        extent
    }

    fn split_extent(&mut self, offset: u64) {
        if let Some((&start, extent)) = self.extents.range(..offset).next_back()
            && extent.end > offset
        {
            let Extent { end, mut data } = self.remove_extent(start);
            let right = match &mut data {
                Data::Memory(data) => Data::Memory(data.split_off((offset - start) as usize)),
                data => data.clone(),
            };
            self.insert_extent(start, Extent { end: offset, data });
            self.insert_extent(offset, Extent { end, data: right });
        }
    }

    fn remove_range(&mut self, bytes: Range<u64>) {
        self.split_extent(bytes.start);
        self.split_extent(bytes.end);
        while let Some((&start, _)) = self.extents.range(bytes.clone()).next() {
            self.remove_extent(start);
        }
    }

    /// Iterates over the replaced ranges in ascending order.
    pub(crate) fn list_chunks(&self) -> impl Iterator<Item = Chunk> + Send {
        self.extents.iter().flat_map(|(&start, Extent { end, data })| {
            let step = if let Data::Spilled(_) = data { SPILLED_CHUNK_BYTES } else { end - start };
            (start..*end).step_by(step as usize).map(move |first| Chunk {
                range: first..(first + step).min(*end),
                data: data.clone(),
            })
        })
    }

    /// Returns the first chunk of `bytes`, whose start must be replaced.
    pub(crate) fn select_chunk(&self, bytes: Range<u64>) -> Chunk {
        let (start, extent) =
            self.extents.range(..=bytes.start).next_back().expect("bytes.start is replaced");
        let range = bytes.start..bytes.end.min(extent.end).min(bytes.start + SPILLED_CHUNK_BYTES);
        let data = match &extent.data {
            Data::Memory(data) => Data::Memory(
                data.slice((range.start - start) as usize..(range.end - start) as usize),
            ),
            data => data.clone(),
        };
        Chunk { range, data }
    }

    /// Returns the changes inside `bytes`. It reads spilled data, and copies no other.
    pub(crate) fn select_range(&self, bytes: Range<u64>) -> io::Result<Overlay> {
        let overlaps = self.extents.range(..bytes.end).rev();
        let mut pieces = Vec::new();
        for (start, extent) in overlaps.take_while(|(_, extent)| extent.end > bytes.start) {
            let range = bytes.start.max(*start)..bytes.end.min(extent.end);
            let to_indexes =
                |origin| (range.start - origin) as usize..(range.end - origin) as usize;
            let data = match &extent.data {
                Data::Memory(data) => Some(data.slice(to_indexes(*start))),
                data => Chunk { range: range.clone(), data: data.clone() }.load_data()?,
            };
            pieces.push((to_indexes(bytes.start), data));
        }
        Ok(Overlay {
            pieces,
            length: self.size.min(bytes.end).saturating_sub(bytes.start) as usize,
        })
    }

    /// Adds the changes to `edit`. It blocks if the set is spilled.
    pub(crate) fn extend_edit(&self, mut edit: Edit) -> io::Result<Edit> {
        for chunk in self.list_chunks() {
            let Range { start, end } = chunk.range;
            edit = match chunk.load_data()? {
                Some(data) => edit.write(start, data),
                None => edit.zero(start, end - start),
            };
        }
        Ok(edit.set_size(self.size))
    }

    /// Returns the offset, if the set equals one write to a file of `old_size` bytes.
    pub(crate) fn find_single_write(&self, old_size: u64) -> Option<u64> {
        let offset = *self.extents.first_key_value()?.0;
        let end = self.extents.iter().try_fold(offset, |end, (start, extent)| {
            (*start == end && !matches!(extent.data, Data::Zeros)).then_some(extent.end)
        })?;
        (self.size == old_size.max(end)).then_some(offset)
    }
}

/// The changes of one set to the result of one read.
pub(crate) struct Overlay {
    /// `None` stands for zeros.
    pieces: Vec<(Range<usize>, Option<Bytes>)>,
    /// The length of the result, cut at the new end of the file.
    length: usize,
}

impl Overlay {
    /// Applies the changes to `buffer`, which holds the old bytes, cut at the old end of the file.
    pub(crate) fn patch_buffer(&self, buffer: &mut Vec<u8>) {
        buffer.resize(self.length, 0);
        for (indexes, data) in &self.pieces {
            match data {
                Some(data) => buffer[indexes.clone()].copy_from_slice(data),
                // Only zeros can lie past the end of the file.
                None => {
                    buffer[indexes.start.min(self.length)..indexes.end.min(self.length)].fill(0)
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn patched_range_matches_a_byte_vector(
            old in prop::collection::vec(any::<u8>(), 0..200),
            operations in prop::collection::vec((0..6u8, 0..250usize, 0..80usize, 1..=255u8), 0..30),
            (offset, length) in (0..300usize, 0..300usize),
        ) {
            let (mut model, mut changes) = (old.clone(), ChangeSet::new(old.len() as u64));
            for (kind, start, length, value) in operations {
                let end = start + length;
                match kind {
                    0 => {
                        model.resize(start, 0);
                        changes.set_size(start as u64);
                    }
                    1 => {
                        model.iter_mut().take(end).skip(start).for_each(|byte| *byte = 0);
                        changes.zero_range(start as u64..end as u64);
                    }
                    2 => {
                        let create_file = || Arc::new(tempfile::tempfile().unwrap());
                        let file = changes.get_spill_file().cloned().unwrap_or_else(create_file);
                        changes = changes.spill_data(file).unwrap();
                    }
                    _ => {
                        model.resize(model.len().max(end + 1), 0);
                        model[start..=end].fill(value);
                        let data = Bytes::from(vec![value; length + 1]);
                        if kind == 3 {
                            let mut later = ChangeSet::new(changes.get_size());
                            later.write_bytes(start as u64, data);
                            changes.merge_changes(later);
                        } else {
                            changes.write_bytes(start as u64, data);
                        }
                    }
                }
            }
            let cut_range = |file: &[u8]| file.iter().copied().skip(offset).take(length).collect();
            let (bytes, mut buffer): (_, Vec<u8>) =
                (offset as u64..(offset + length) as u64, cut_range(&old));
            changes.select_range(bytes).unwrap().patch_buffer(&mut buffer);
            prop_assert_eq!(buffer, cut_range(&model));
            if let Some(offset) = changes.find_single_write(old.len() as u64) {
                let load_data = |chunk: Chunk| chunk.load_data().unwrap().unwrap();
                let chunks: Vec<_> = changes.list_chunks().map(load_data).collect();
                let (mut file, data) = (old, chunks.concat());
                file.resize(file.len().max(offset as usize + data.len()), 0);
                file[offset as usize..][..data.len()].copy_from_slice(&data);
                prop_assert_eq!(file, model);
            }
        }
    }

    #[test]
    fn small_appends_join_and_scattered_writes_fill_the_set() {
        let (mut appended, mut scattered) = (ChangeSet::new(0), ChangeSet::new(0));
        for index in 0..u64::from(MAX_NODE_COUNT) {
            appended.write_bytes(index * 100, vec![1; 100].into());
            scattered.write_bytes(index * 8192, vec![1; 100].into());
        }
        assert_eq!(appended.count_extents(), 1);
        assert!(!appended.is_full());
        assert!(scattered.is_full());
    }
}
