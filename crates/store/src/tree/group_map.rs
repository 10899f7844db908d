//! What the cache keeps of an evicted tile of groups: their locations, without the hashes.
//!
//! That takes a twentieth of the memory while the groups are adjacent, and is enough for a read that
//! returns no proof.

use std::any::Any;
use std::sync::Arc;

use super::{Geometry, Location, Tile};

pub(crate) struct GroupMap {
    /// One bit for each child that is not a hole.
    child_mask: u64,
    /// One bit for each child that does not continue the previous one with the same slots.
    start_mask: u64,
    /// The location of each child in `start_mask`.
    starts: Box<[Location]>,
}

/// Returns the location of the group that lies `distance` equal groups after `start`.
fn advance_location(geometry: Geometry, start: Location, distance: u32) -> Location {
    let extent = start.get_group_extent(geometry);
    Location::from_group(
        extent.address + u64::from(distance) * extent.length,
        start.get_slot_mask(),
    )
}

impl GroupMap {
    /// Returns the map of `block` and its memory, if that is a tile of groups without lost content.
    pub fn summarize_block(
        block: &Arc<dyn Any + Send + Sync>,
    ) -> Option<(Arc<dyn Any + Send + Sync>, usize)> {
        let tile = block.downcast_ref::<Tile>().filter(|tile| !tile.has_lost_content())?;
        let geometry = tile.group_geometry?;
        let (mut child_mask, mut start_mask, mut starts, mut expected) = (0, 0, Vec::new(), None);
        for (index, _, location) in tile.list_stored_children() {
            child_mask |= 1 << index;
            if expected != Some((index, location)) {
                start_mask |= 1 << index;
                starts.push(location);
            }
            expected = Some((index + 1, advance_location(geometry, location, 1)));
        }
        let byte_count = size_of::<Self>() + size_of_val(&starts[..]);
        Some((Arc::new(Self { child_mask, start_mask, starts: starts[..].into() }), byte_count))
    }

    /// Returns [`Location::NONE`] for a hole.
    pub fn get_location(&self, geometry: Geometry, index: usize) -> Location {
        if self.child_mask >> index & 1 == 0 {
            return Location::NONE;
        }
        let earlier_starts = self.start_mask << (63 - index);
        let start = self.starts[earlier_starts.count_ones() as usize - 1];
        advance_location(geometry, start, earlier_starts.leading_zeros())
    }
}
