//! Decides which lost shares and stopped servers the injected faults explain.
//!
//! The rules follow the table of damage in docs/storage.md. Every other loss fails the seed.

use std::ops::RangeInclusive;

use tokio::time::Instant;
use truckee_store::StoreError;

use super::World;
use super::world::SimulatedFile;
use crate::rot::{BitFlip, PAGE_BYTES};

const LOG_PATH: &str = "log";
/// The offset of the log's ring, after the two superblocks.
const RING_OFFSET: u64 = 2 * PAGE_BYTES;
/// The errors of a halted disk and of a failed sync.
const INJECTED_ERRORS: [&str; 2] = ["the simulated disk has no power", "simulated sync failure"];

/// A wipe or a rollback of a disk.
pub(super) struct Restoration {
    pub(super) server: usize,
    /// The time of the restored snapshot, or `None` for a wipe.
    pub(super) snapshot_time: Option<Instant>,
    pub(super) time: Instant,
}

impl Restoration {
    /// Returns whether it may have removed a share that was created during `creation`.
    fn may_remove_share(&self, creation: &RangeInclusive<Instant>) -> bool {
        *creation.start() <= self.time
            && self.snapshot_time.is_none_or(|time| time < *creation.end())
    }
}

/// Returns whether `offset` of a layer file lies in a tile slot.
fn is_tile_offset(mut offset: u64, record_bytes: u64) -> bool {
    const SLOTS_BYTES: u64 = 2 * PAGE_BYTES;
    const GROUP_TILES_BYTES: u64 = 65 * SLOTS_BYTES;
    let level_12_bytes = GROUP_TILES_BYTES + 4096 * record_bytes;
    let level_18_bytes = SLOTS_BYTES + 64 * level_12_bytes;
    for child_bytes in [SLOTS_BYTES + 64 * level_18_bytes, level_18_bytes, level_12_bytes] {
        let Some(children_offset) = offset.checked_sub(SLOTS_BYTES) else { return true };
        offset = children_offset % child_bytes;
    }
    offset < GROUP_TILES_BYTES
}

impl World {
    /// Returns whether `server` may have lost its share of `file` for good.
    pub(super) fn may_lack_share(&self, server: usize, file: &SimulatedFile) -> bool {
        let is_restored = self.state.lock().restorations.iter().any(|restoration| {
            restoration.server == server && restoration.may_remove_share(&file.creation)
        });
        let flips = self.grid.get_rot_tracker(server).list_read_flips();
        is_restored || flips.iter().any(|flip| self.may_destroy_share(server, flip, file))
    }

    fn may_destroy_share(&self, server: usize, flip: &BitFlip, file: &SimulatedFile) -> bool {
        let Some((first_read_time, last_read_time)) = flip.read_times else { return false };
        if flip.path == LOG_PATH {
            return flip.offset >= RING_OFFSET && *file.creation.start() <= last_read_time;
        }
        // A rotten tile must heal in place, unless a restart replays the log over it.
        let is_replayed_tile = flip.path.ends_with(".layer")
            && is_tile_offset(flip.offset, self.plan.encoding.record_bytes() as u64)
            && flip.is_in_frame
            && first_read_time <= self.grid.get_start_time(server);
        flip.path.contains(&file.capability.get_file_id().to_string())
            && (flip.path.ends_with(".header") || is_replayed_tile)
    }

    /// Returns whether both superblocks of `server` have rotted, so that its store cannot open.
    pub(super) fn has_lost_superblocks(&self, server: usize) -> bool {
        let flips = self.grid.get_rot_tracker(server).list_read_flips();
        let is_rotten = |page_index| {
            flips.iter().any(|flip| {
                flip.path == LOG_PATH && flip.offset / PAGE_BYTES == page_index && flip.is_in_frame
            })
        };
        is_rotten(0) && is_rotten(1)
    }

    /// Returns whether a fault explains that `server` has stopped with `error`.
    ///
    /// A full disk may fail a start, as after a wipe. A running server's error has the `Debug` format,
    /// so a full disk does not excuse it.
    pub(super) fn is_expected_exit(&self, server: usize, error: &str) -> bool {
        let (state, is_injected) =
            (self.state.lock(), INJECTED_ERRORS.iter().any(|text| error.contains(text)));
        (is_injected && state.failing_servers.contains(&server))
            || (error == StoreError::DiskFull.to_string() && state.filled_servers.contains(&server))
            || (error.contains("superblock") && self.has_lost_superblocks(server))
    }
}
