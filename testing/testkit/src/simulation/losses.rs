//! Decides which lost shares and stopped servers the injected faults explain.
//!
//! The rules follow the table of damage in docs/storage.md. Every other loss fails the seed.

use std::ops::RangeInclusive;

use tokio::time::Instant;
use truckee_store::{BlockKind, StoreError};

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
        flip.block.is_some_and(|block| match block.kind {
            _ if block.file_id.is_some_and(|owner| owner != file.capability.get_file_id()) => false,
            BlockKind::Header => true,
            BlockKind::Tile => first_read_time <= self.grid.get_start_time(server),
            BlockKind::UpperTile => {
                first_read_time <= self.grid.get_start_time(server)
                    && self.has_two_rotten_copies(server, block.kind)
            }
            BlockKind::Checkpoint | BlockKind::IndexPage | BlockKind::History => false,
        })
    }

    /// Returns whether `server` has read rot in two blocks that may be copies of each other.
    fn has_two_rotten_copies(&self, server: usize, kind: BlockKind) -> bool {
        let flips = self.grid.get_rot_tracker(server).list_read_flips();
        let blocks = flips.iter().filter_map(|flip| flip.block).filter(|block| block.kind == kind);
        blocks.clone().any(|first| {
            let mut later = blocks.clone().filter(|second| second.offset > first.offset);
            later.any(|second| (second.stamp, second.length) == (first.stamp, first.length))
        })
    }

    /// Returns whether `error` names the superblock, the checkpoint block or an index page, and both
    /// copies of such a structure have rotted, so that `server` cannot run.
    pub(super) fn has_lost_both_copies(&self, server: usize, error: &str) -> bool {
        let flips = self.grid.get_rot_tracker(server).list_read_flips();
        let is_rotten = |page_index| {
            flips.iter().any(|flip| {
                flip.path == LOG_PATH && flip.offset / PAGE_BYTES == page_index && flip.is_in_frame
            })
        };
        [
            ("the superblock", is_rotten(0) && is_rotten(1)),
            ("the checkpoint block", self.has_two_rotten_copies(server, BlockKind::Checkpoint)),
            ("an index page", self.has_two_rotten_copies(server, BlockKind::IndexPage)),
        ]
        .iter()
        .any(|(name, is_lost)| *is_lost && error.contains(&format!("both copies of {name}")))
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
            || self.has_lost_both_copies(server, error)
    }
}
