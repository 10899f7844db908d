//! The size of a format 1 store, and the free space that its migration needs. It writes nothing.

use std::collections::BTreeMap;

use super::import::count_unit_records;
use super::old_files::{build_shard_path, list_shard_files, list_shards};
use super::old_layers::TILE_WIDTH;
use super::old_share::OldShare;
use crate::disk::PAGE_BYTES;
use crate::tree::Geometry;
use crate::{Disk, Result};

/// The largest tile of format 2, which refers to `TILE_WIDTH` groups.
const NEW_TILE_BYTES: usize = 3 << 10;

#[derive(Default)]
pub(super) struct Estimate {
    /// The space of the old records in format 2.
    pub record_bytes: u64,
    /// By how much the shares that grow do so.
    pub growth_bytes: u64,
    /// The largest unit that is stored twice before its old space is freed.
    pub unit_bytes: u64,
}

impl Estimate {
    /// Assumes dense shares. A sparse one has more old tiles for each record, and so grows less.
    pub fn compute(disk: &dyn Disk) -> Result<Self> {
        let mut estimate = Self::default();
        for shard in list_shards(disk)? {
            let directory = build_shard_path(shard);
            let layer_sizes: BTreeMap<_, _> = (disk.list_directory(&directory)?.into_iter())
                .filter(|entry| entry.name.ends_with(".layer"))
                .map(|entry| (format!("{directory}/{}", entry.name), entry.allocated_bytes))
                .collect();
            for (file_id, paths) in list_shard_files(disk, shard)? {
                let OldShare::Intact(state) = OldShare::load(disk, file_id, &paths, Vec::new(), 0)?
                else {
                    continue;
                };
                let geometry = Geometry::from_encoding(&state.layers.encoding);
                let old_bytes: u64 = paths.iter().filter_map(|path| layer_sizes.get(path)).sum();
                let record_count =
                    old_bytes / (geometry.get_record_bytes() + PAGE_BYTES / TILE_WIDTH) as u64;
                let slot_bytes = geometry.get_slot_bytes() as u64;
                let tile_bytes = NEW_TILE_BYTES.div_ceil(TILE_WIDTH * geometry.get_slot_count());
                let new_bytes = record_count * (slot_bytes + tile_bytes as u64);
                let unit_bytes = record_count.min(count_unit_records(&state.layers)) * slot_bytes;
                estimate.record_bytes += record_count * slot_bytes;
                estimate.growth_bytes += new_bytes.saturating_sub(old_bytes);
                estimate.unit_bytes = estimate.unit_bytes.max(unit_bytes);
            }
        }
        Ok(estimate)
    }
}
