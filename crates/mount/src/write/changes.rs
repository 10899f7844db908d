//! The buffered changes to one file that become one version.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use fuser::Errno;
use rangemap::RangeMap;
use truckee_client::{Edit, MAX_EDIT_BYTES, MAX_FILE_BYTES};

use super::spill_file::{SpillFile, to_indexes};
use crate::errno::Result;

/// The data at which a set takes no further change.
const MAX_BYTES: usize = 48 << 20;
/// The estimated tree nodes at which a set takes no further change. A version has at most 2,048.
pub(crate) const MAX_NODE_COUNT: u32 = 1700;
/// Adjacent writes are joined up to this size, so that small appends cost few tree nodes.
const MAX_JOINED_BYTES: usize = 1 << 20;
/// The smallest segment size, which gives the highest node count.
const MIN_SEGMENT_BYTES: u64 = 4096;
/// The size of the chunks in which spilled data is read back.
const SPILLED_CHUNK_BYTES: u64 = 1 << 20;

pub(crate) fn check_file_size(size: u64) -> Result<u64> {
    if size > MAX_FILE_BYTES { Err(Errno::EFBIG.into()) } else { Ok(size) }
}

#[derive(Clone)]
enum Data {
    Zeros,
    /// The bytes of one write, with its offset. Later writes may have replaced some of them.
    Memory(u64, Bytes),
    /// The bytes are in this local file, at the offset that they have in the grid's file.
    Spilled(Arc<SpillFile>),
}

/// Equal neighbours join into one extent.
impl PartialEq for Data {
    fn eq(&self, other: &Self) -> bool {
        matches!((self, other), (Self::Zeros, Self::Zeros) | (Self::Spilled(_), Self::Spilled(_)))
    }
}

type Extents = RangeMap<u64, Data>;

/// A replaced range whose data, if it has any, fits in memory.
pub(crate) struct Chunk {
    pub(crate) range: Range<u64>,
    data: Data,
}

impl Chunk {
    pub(crate) fn is_spilled(&self) -> bool {
        matches!(self.data, Data::Spilled(_))
    }

    pub(crate) fn has_data(&self) -> bool {
        self.data != Data::Zeros
    }

    pub(crate) fn is_spilled_to(&self, file: &Arc<SpillFile>) -> bool {
        matches!(&self.data, Data::Spilled(own) if Arc::ptr_eq(own, file))
    }

    /// Returns an equal chunk that is not spilled. It blocks.
    pub(crate) fn load_into_memory(self) -> io::Result<Self> {
        let data = self.load_data()?.map_or(Data::Zeros, |it| Data::Memory(self.range.start, it));
        Ok(Self { data, ..self })
    }

    /// Returns the bytes, or `None` for zeros. It blocks if the chunk is spilled.
    pub(crate) fn load_data(&self) -> io::Result<Option<Bytes>> {
        self.load_generation(u64::MAX)
    }

    /// Like [`Self::load_data`], but also returns `None` if a spill after `max_generation` may have
    /// replaced the bytes.
    fn load_generation(&self, max_generation: u64) -> io::Result<Option<Bytes>> {
        match &self.data {
            Data::Zeros => Ok(None),
            Data::Memory(origin, data) => Ok(Some(data.slice(to_indexes(&self.range, *origin)))),
            Data::Spilled(file) => file.read_range(self.range.clone(), max_generation),
        }
    }
}

fn select_chunks(extents: &Extents, bytes: Range<u64>) -> impl Iterator<Item = Chunk> + Send {
    extents.overlapping(bytes.clone()).flat_map(move |(extent, data)| {
        let (start, end) = (extent.start.max(bytes.start), extent.end.min(bytes.end));
        let step = if let Data::Spilled(_) = data { SPILLED_CHUNK_BYTES } else { extent.end };
        (start..end)
            .step_by(step as usize)
            .map(move |first| Chunk { range: first..(first + step).min(end), data: data.clone() })
    })
}

/// Returns an upper bound on the aligned power-of-two runs of segments that change with `bytes`.
fn estimate_node_count(bytes: &Range<u64>) -> u32 {
    match bytes.end.div_ceil(MIN_SEGMENT_BYTES) - bytes.start / MIN_SEGMENT_BYTES {
        segment_count @ 0..=3 => segment_count as u32,
        segment_count => 2 * segment_count.ilog2() + 3,
    }
}

/// Disjoint replaced ranges, and the file size after them.
#[derive(Clone, Default)]
pub(crate) struct ChangeSet {
    extents: Extents,
    /// Mapped pages that are newer than `extents`, and that [`Self::split_off_pages`] distributes before
    /// a commit or a save. They count toward no version's tree nodes until then.
    deferred_pages: Extents,
    size: u64,
    /// The data in memory. It includes overwritten data, whose allocation a slice may keep.
    byte_count: usize,
    node_count: u32,
    spill_file: Option<Arc<SpillFile>>,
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

    /// Returns whether one version of the set may need `node_count` tree nodes. Adjacent extents with data
    /// share theirs.
    pub(crate) fn needs_node_count(&self, node_count: u32) -> bool {
        self.node_count >= node_count && {
            let runs: RangeMap<_, _> = self
                .extents
                .iter()
                .map(|(bytes, data)| (bytes.clone(), *data == Data::Zeros))
                .collect();
            runs.iter().map(|(bytes, _)| estimate_node_count(bytes)).sum::<u32>() >= node_count
        }
    }

    /// Returns whether the data may exceed the limit of an [`Edit`].
    pub(crate) fn exceeds_edit_bytes(&self) -> bool {
        self.spill_file.is_some() || self.byte_count > MAX_EDIT_BYTES
    }

    /// Returns the fraction of its limit on bytes or on nodes that the set takes, whichever is larger.
    pub(crate) fn get_fill(&self) -> f64 {
        let node_fill = f64::from(self.node_count) / f64::from(MAX_NODE_COUNT);
        node_fill.max(self.byte_count as f64 / MAX_BYTES as f64)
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
        later.extents.into_iter().for_each(|(bytes, data)| self.insert_extent(bytes, data));
        self.byte_count += later.byte_count;
        self.size = later.size;
    }

    /// Moves a set that only appends, and is not spilled, to the end of a file of `size` bytes.
    pub(crate) fn rebase_appends(&mut self, size: u64) {
        for (bytes, data) in std::mem::replace(self, Self::new(size)).extents {
            if let Data::Memory(origin, data) = data {
                self.write_bytes(self.size, data.slice(to_indexes(&bytes, origin)));
            }
        }
    }

    /// Moves a set that only overwrites bytes below `size` to a file of that size.
    pub(crate) fn rebase_writes(&mut self, size: u64) {
        self.size = size;
    }

    /// Returns an equal set that has no data in memory. It calls `create_file` unless the set has a
    /// spill file. It blocks.
    pub(crate) fn spill_data(
        &self,
        create_file: impl Fn() -> io::Result<File>,
    ) -> io::Result<Self> {
        let create_spill_file = || create_file().map(SpillFile::new).map(Arc::new);
        let file = self.spill_file.clone().map_or_else(create_spill_file, Ok)?;
        let extents = self.extents.iter().chain(self.deferred_pages.iter());
        file.write_pieces(extents.filter_map(|(bytes, data)| match data {
            Data::Memory(origin, buffer) => {
                Some((bytes.start, &buffer[to_indexes(bytes, *origin)]))
            }
            _ => None,
        }))?;
        let mut spilled = Self { spill_file: Some(file.clone()), ..Self::new(self.size) };
        let to_spilled = |data: &Data| match data {
            Data::Memory(..) => Data::Spilled(file.clone()),
            _ => data.clone(),
        };
        for (bytes, data) in self.extents.iter() {
            spilled.insert_extent(bytes.clone(), to_spilled(data));
        }
        for (bytes, data) in self.deferred_pages.iter() {
            spilled.deferred_pages.insert(bytes.clone(), to_spilled(data));
        }
        Ok(spilled)
    }

    pub(crate) fn get_spill_file(&self) -> Option<&Arc<SpillFile>> {
        self.spill_file.as_ref()
    }

    pub(crate) fn has_deferred_pages(&self) -> bool {
        !self.deferred_pages.is_empty()
    }

    /// Like [`Self::write_bytes`], for mapped pages that may go into a later version than the rest.
    pub(crate) fn defer_pages(&mut self, offset: u64, data: Bytes) {
        if !data.is_empty() {
            let end = offset + data.len() as u64;
            (self.byte_count, self.size) = (self.byte_count + data.len(), self.size.max(end));
            self.deferred_pages.insert(offset..end, Data::Memory(offset, data));
        }
    }

    /// Removes the deferred pages, and returns the sets that write them after this one.
    pub(crate) fn split_off_pages(&mut self) -> Vec<Self> {
        let mut sets: Vec<Self> = Vec::new();
        for (bytes, data) in std::mem::take(&mut self.deferred_pages) {
            let mut set = sets
                .pop_if(|last| last.node_count < MAX_NODE_COUNT && !last.is_memory_full())
                .unwrap_or_else(|| Self::new(self.size));
            match &data {
                Data::Spilled(file) => set.spill_file = Some(file.clone()),
                _ => set.byte_count += (bytes.end - bytes.start) as usize,
            }
            set.insert_extent(bytes, data);
            sets.push(set);
        }
        sets
    }

    pub(crate) fn write_bytes(&mut self, mut offset: u64, mut data: Bytes) {
        if data.is_empty() {
            return;
        }
        let end = offset + data.len() as u64;
        (self.byte_count, self.size) = (self.byte_count + data.len(), self.size.max(end));
        self.deferred_pages.remove(offset..end);
        if let Some((bytes, Data::Memory(origin, buffer))) =
            offset.checked_sub(1).and_then(|last| self.extents.get_key_value(&last))
            && end - bytes.start <= MAX_JOINED_BYTES as u64
        {
            let (start, previous_data) =
                (bytes.start, buffer.slice(to_indexes(&(bytes.start..offset), *origin)));
            self.edit_extents(start..end, RangeMap::remove);
            // A copy of a shared buffer would take memory that `byte_count` lacks.
            match previous_data.try_into_mut() {
                Ok(mut joined) => {
                    joined.extend_from_slice(&data);
                    (offset, data) = (start, joined.freeze());
                }
                Err(shared) => self.insert_extent(start..offset, Data::Memory(start, shared)),
            }
        }
        self.insert_extent(offset..end, Data::Memory(offset, data));
    }

    /// Zeroes the part of `bytes` that is inside the file.
    pub(crate) fn zero_range(&mut self, bytes: Range<u64>) {
        let end = bytes.end.min(self.size);
        if bytes.start < end {
            self.deferred_pages.remove(bytes.start..end);
            self.insert_extent(bytes.start..end, Data::Zeros);
        }
    }

    pub(crate) fn set_size(&mut self, size: u64) {
        // The zeros hide the old bytes if the file grows again.
        self.zero_range(size..self.size);
        self.size = size;
    }

    fn insert_extent(&mut self, bytes: Range<u64>, data: Data) {
        self.edit_extents(bytes, |extents, bytes| extents.insert(bytes, data));
    }

    /// Applies `edit` to `bytes`, and updates the node count of the extents in and beside them.
    fn edit_extents(&mut self, bytes: Range<u64>, edit: impl FnOnce(&mut Extents, Range<u64>)) {
        let affected = bytes.start.saturating_sub(1)..bytes.end + 1;
        let count_nodes = |extents: &Extents| -> u32 {
            extents.overlapping(&affected).map(|(bytes, _)| estimate_node_count(bytes)).sum()
        };
        self.node_count -= count_nodes(&self.extents);
        edit(&mut self.extents, bytes);
        self.node_count += count_nodes(&self.extents);
    }

    /// Iterates over the replaced ranges in ascending order.
    pub(crate) fn list_chunks(&self) -> impl Iterator<Item = Chunk> + Send {
        self.list_range_chunks(0..u64::MAX)
    }

    /// Like [`Self::list_chunks`], inside `bytes`.
    pub(crate) fn list_range_chunks(
        &self,
        bytes: Range<u64>,
    ) -> impl Iterator<Item = Chunk> + Send {
        debug_assert!(!self.has_deferred_pages(), "deferred_pages must be split off first");
        select_chunks(&self.extents, bytes)
    }

    /// Returns the first chunk of `bytes`, whose start must be replaced.
    pub(crate) fn select_chunk(&self, bytes: Range<u64>) -> Chunk {
        select_chunks(&self.extents, bytes).next().expect("bytes.start is replaced")
    }

    /// Returns the changes inside `bytes`. It neither reads nor copies their data.
    pub(crate) fn select_range(&self, bytes: Range<u64>) -> Overlay {
        let bytes = bytes.start..self.size.clamp(bytes.start, bytes.end);
        let chunks = select_chunks(&self.extents, bytes.clone())
            .chain(select_chunks(&self.deferred_pages, bytes.clone()));
        let generation = self.spill_file.as_ref().map_or(0, |file| file.get_generation());
        Overlay { chunks: chunks.collect(), bytes, generation }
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
        let offset = self.extents.first_range_value()?.0.start;
        let end = self.extents.iter().try_fold(offset, |end, (bytes, data)| {
            (bytes.start == end && *data != Data::Zeros).then_some(bytes.end)
        })?;
        (self.size == old_size.max(end)).then_some(offset)
    }
}

/// The changes of one set to the result of one read.
pub(crate) struct Overlay {
    chunks: Vec<Chunk>,
    /// The range of the result, cut at the new end of the file.
    bytes: Range<u64>,
    /// That of the spill file when the chunks were selected.
    generation: u64,
}

impl Overlay {
    pub(crate) fn is_spilled(&self) -> bool {
        self.chunks.iter().any(Chunk::is_spilled)
    }

    /// Applies the changes to `buffer`, which holds the old bytes, cut at the old end of the file.
    /// Returns `false` if a later spill may have replaced them. It blocks if they are spilled.
    pub(crate) fn patch_buffer(&self, buffer: &mut Vec<u8>) -> io::Result<bool> {
        buffer.resize((self.bytes.end - self.bytes.start) as usize, 0);
        for chunk in &self.chunks {
            let target = &mut buffer[to_indexes(&chunk.range, self.bytes.start)];
            match chunk.load_generation(self.generation)? {
                Some(data) => target.copy_from_slice(&data),
                None if chunk.is_spilled() => return Ok(false),
                None => target.fill(0),
            }
        }
        Ok(true)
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
                    2 => changes = changes.spill_data(tempfile::tempfile).unwrap(),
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
            let node_counts = changes.extents.iter().map(|(bytes, _)| estimate_node_count(bytes));
            prop_assert_eq!(changes.node_count, node_counts.sum::<u32>());
            let cut_range = |file: &[u8]| file.iter().copied().skip(offset).take(length).collect();
            let (bytes, mut buffer): (_, Vec<u8>) =
                (offset as u64..(offset + length) as u64, cut_range(&old));
            prop_assert!(changes.select_range(bytes).patch_buffer(&mut buffer).unwrap());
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

        #[test]
        fn deferred_pages_match_a_byte_vector_before_and_after_the_split(
            operations in prop::collection::vec((0..6u8, 0..250usize, 1..80usize, 1..=255u8), 0..30),
        ) {
            let (mut model, mut changes) = (vec![7; 200], ChangeSet::new(200));
            for (kind, start, length, value) in operations {
                if kind == 0 {
                    model.resize(start, 0);
                    changes.set_size(start as u64);
                } else if kind == 1 {
                    changes = changes.spill_data(tempfile::tempfile).unwrap();
                } else {
                    model.resize(model.len().max(start + length), 0);
                    model[start..][..length].fill(value);
                    let add_data = if kind < 4 { ChangeSet::write_bytes } else { ChangeSet::defer_pages };
                    add_data(&mut changes, start as u64, vec![value; length].into());
                }
            }
            let (unsplit, later) = (changes.clone(), changes.split_off_pages());
            for sets in [vec![unsplit], [vec![changes], later].concat()] {
                let mut buffer = vec![7; 200];
                for set in sets {
                    prop_assert!(set.select_range(0..400).patch_buffer(&mut buffer).unwrap());
                }
                prop_assert_eq!(&buffer, &model);
            }
        }
    }

    #[test]
    fn descending_overwrites_keep_no_uncounted_memory() {
        const ROW_BYTES: u64 = 256;
        let mut changes = ChangeSet::new(0);
        changes.write_bytes(0, vec![0; 128 << 10].into());
        for offset in (0..changes.get_size() / ROW_BYTES).rev().map(|index| index * ROW_BYTES) {
            changes.write_bytes(offset, vec![1; ROW_BYTES as usize].into());
        }
        let buffer_lengths = changes.extents.iter().map(|(_, data)| match data {
            Data::Memory(_, buffer) => buffer.len(),
            _ => 0,
        });
        assert!(buffer_lengths.sum::<usize>() <= changes.get_byte_count());
    }

    #[test]
    fn selection_of_spilled_data_does_not_read_the_disk() {
        let mut changes = ChangeSet::new(0);
        changes.write_bytes(0, "data".into());
        let changes = changes.spill_data(tempfile::tempfile).unwrap();
        let overlay = changes.select_range(0..4);
        changes.get_spill_file().unwrap().get_file().set_len(0).unwrap();
        assert!(overlay.patch_buffer(&mut Vec::new()).is_err());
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
