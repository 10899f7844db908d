//! The contents of a file as extents. A clone takes constant time.

use imbl::OrdMap;

use crate::fill_bytes;

/// Where the bytes of an extent come from.
#[derive(Clone, Copy, Default)]
pub(crate) struct Source {
    /// The position of the write in the file's order. A write never replaces a later one, so
    /// writes may be inserted in any order.
    pub(crate) sequence: usize,
    /// The seed, and the file offset of its stream's first byte. `None` stands for zeros.
    pub(crate) stream: Option<(u64, u64)>,
}

/// Maps each extent's start to its source. An extent ends where the next one starts.
#[derive(Clone)]
pub(crate) struct Extents(OrdMap<u64, Source>);

impl Default for Extents {
    fn default() -> Self {
        Self(OrdMap::unit(0, Source::default()))
    }
}

impl Extents {
    fn get_source(&self, offset: u64) -> Source {
        *self.0.get_prev(&offset).expect("an extent starts at offset 0").1
    }

    /// Lists the extents within `start..end`, which is not empty. The first begins at `start`.
    fn list_extents(&self, start: u64, end: u64) -> Vec<(u64, Source)> {
        let mut extents = vec![(start, self.get_source(start))];
        if start + 1 < end {
            extents.extend(self.0.range(start + 1..end).map(|(offset, source)| (*offset, *source)));
        }
        extents
    }

    /// Sets the bytes in `start..end` that no later write has set.
    pub(crate) fn insert_range(&mut self, start: u64, end: u64, source: Source) {
        if start >= end {
            return;
        }
        self.0.insert(end, self.get_source(end));
        let mut is_previous_replaced = false;
        for (offset, old_source) in self.list_extents(start, end) {
            let is_replaced = old_source.sequence <= source.sequence;
            if is_replaced && is_previous_replaced {
                self.0.remove(&offset);
            } else if is_replaced {
                self.0.insert(offset, source);
            }
            is_previous_replaced = is_replaced;
        }
    }

    /// Returns whether a write with this `sequence` would set any byte in `start..end`.
    pub(crate) fn is_visible(&self, start: u64, end: u64, sequence: usize) -> bool {
        start < end
            && self.list_extents(start, end).iter().any(|(_, source)| source.sequence < sequence)
    }

    /// Fills `buffer`, which is not empty, with the bytes from `start`.
    pub(crate) fn read_range(&self, start: u64, mut buffer: &mut [u8]) {
        for (offset, source) in
            self.list_extents(start, start + buffer.len() as u64).into_iter().rev()
        {
            let (rest, part) = buffer.split_at_mut((offset - start) as usize);
            match source.stream {
                Some((seed, origin)) => fill_bytes(seed, offset - origin, part),
                None => part.fill(0),
            }
            buffer = rest;
        }
    }
}
