//! The buffered changes to one file that become one version.

use std::collections::BTreeMap;
use std::ops::Range;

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

/// Replaced bytes up to `end`. `None` stands for zeros.
struct Extent {
    end: u64,
    data: Option<Bytes>,
}

/// Returns an upper bound on the aligned power-of-two runs of segments that change with `bytes`.
fn estimate_node_count(bytes: Range<u64>) -> u32 {
    match bytes.end.div_ceil(MIN_SEGMENT_BYTES) - bytes.start / MIN_SEGMENT_BYTES {
        segment_count @ 0..=3 => segment_count as u32,
        segment_count => 2 * segment_count.ilog2() + 3,
    }
}

/// Disjoint replaced ranges, and the file size after them.
#[derive(Default)]
pub(crate) struct ChangeSet {
    extents: BTreeMap<u64, Extent>,
    size: u64,
    /// It includes overwritten data, whose allocation a remaining slice may keep.
    byte_count: usize,
    node_count: u32,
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

    /// Returns whether one more change could exceed the limits of a version.
    pub(crate) fn is_full(&self) -> bool {
        self.byte_count >= MAX_BYTES || self.node_count >= MAX_NODE_COUNT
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
            && previous.data.is_some()
            && end - start <= MAX_JOINED_BYTES as u64
        {
            // The conversion copies nothing while the extent is the buffer's only owner.
            let mut joined = BytesMut::from(self.remove_extent(start).data.unwrap_or_default());
            joined.extend_from_slice(&data);
            (offset, data) = (start, joined.freeze());
        }
        self.insert_extent(offset, Extent { end, data: Some(data) });
        self.size = self.size.max(end);
    }

    /// Zeroes the part of `bytes` that is inside the file.
    pub(crate) fn zero_range(&mut self, bytes: Range<u64>) {
        let end = bytes.end.min(self.size);
        if bytes.start < end {
            self.remove_range(bytes.start..end);
            self.insert_extent(bytes.start, Extent { end, data: None });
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
            let right = data.as_mut().map(|data| data.split_off((offset - start) as usize));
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

    /// Iterates over the replaced ranges in ascending order. `None` stands for zeros.
    pub(crate) fn list_extents(&self) -> impl Iterator<Item = (Range<u64>, Option<&Bytes>)> {
        self.extents.iter().map(|(start, extent)| (*start..extent.end, extent.data.as_ref()))
    }

    /// Returns a set with the same size and only the changes inside `bytes`. It copies no data.
    pub(crate) fn select_range(&self, bytes: Range<u64>) -> Self {
        let mut selection = Self::new(self.size);
        let overlaps = self.extents.range(..bytes.end).rev();
        for (start, extent) in overlaps.take_while(|(_, extent)| extent.end > bytes.start) {
            let (first, end) = (bytes.start.max(*start), bytes.end.min(extent.end));
            let indexes = (first - start) as usize..(end - start) as usize;
            let data = extent.data.as_ref().map(|data| data.slice(indexes));
            selection.insert_extent(first, Extent { end, data });
        }
        selection
    }

    /// Applies a [`Self::select_range`] of `bytes` to `buffer`, which holds the old bytes of that
    /// range, cut at the old end of the file.
    pub(crate) fn patch_buffer(&self, bytes: &Range<u64>, buffer: &mut Vec<u8>) {
        buffer.resize((bytes.end - bytes.start) as usize, 0);
        for (range, data) in self.list_extents() {
            let target = &mut buffer
                [(range.start - bytes.start) as usize..(range.end - bytes.start) as usize];
            match data {
                Some(data) => target.copy_from_slice(data),
                None => target.fill(0),
            }
        }
        buffer.truncate(self.size.min(bytes.end).saturating_sub(bytes.start) as usize);
    }

    pub(crate) fn build_edit(&self) -> Edit {
        let add_extent = |edit: Edit, (range, data): (Range<u64>, Option<&Bytes>)| match data {
            Some(data) => edit.write(range.start, data.clone()),
            None => edit.zero(range.start, range.end - range.start),
        };
        self.list_extents().fold(Edit::new(), add_extent).set_size(self.size)
    }

    /// Returns the offset and the data, if the set equals one write to a file of `old_size` bytes.
    pub(crate) fn to_single_write(&self, old_size: u64) -> Option<(u64, Vec<Bytes>)> {
        let offset = *self.extents.first_key_value()?.0;
        let (mut end, mut chunks) = (offset, Vec::new());
        for (range, data) in self.list_extents() {
            chunks.push(data.filter(|_| range.start == end)?.clone());
            end = range.end;
        }
        (self.size == old_size.max(end)).then_some((offset, chunks))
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
            operations in prop::collection::vec((0..4u8, 0..250usize, 0..80usize, 1..=255u8), 0..30),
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
                    _ => {
                        model.resize(model.len().max(end + 1), 0);
                        model[start..=end].fill(value);
                        changes.write_bytes(start as u64, vec![value; length + 1].into());
                    }
                }
            }
            let cut_range = |file: &[u8]| file.iter().copied().skip(offset).take(length).collect();
            let (bytes, mut buffer): (_, Vec<u8>) =
                (offset as u64..(offset + length) as u64, cut_range(&old));
            changes.select_range(bytes.clone()).patch_buffer(&bytes, &mut buffer);
            prop_assert_eq!(buffer, cut_range(&model));
            if let Some((offset, chunks)) = changes.to_single_write(old.len() as u64) {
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
        assert_eq!(appended.list_extents().count(), 1);
        assert!(!appended.is_full());
        assert!(scattered.is_full());
    }
}
