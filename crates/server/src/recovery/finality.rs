//! Makes a share ask its peers whether its root is final, if the writer's statement does not arrive.

use tokio::time::Instant;
use truckee_protocol::machine::share::ShareHost;

use crate::hosted_share::LockedShare;

/// The inspections for one root, one or two seconds apart. Each sweep adds another.
const MAX_INSPECTION_COUNT: u8 = 16;
/// With this many watched shares, further ones leave the inspection to the sweep.
const MAX_WATCHED_SHARE_COUNT: usize = 4096;

impl LockedShare<'_> {
    /// Schedules the inspections if the share lacks evidence for its latest root.
    pub(super) fn schedule_finality_inspections(&mut self) {
        if self.lacks_finality()
            && self.server.watch_list.shares.lock().len() < MAX_WATCHED_SHARE_COUNT
        {
            self.state.recovery.remaining_inspection_count = MAX_INSPECTION_COUNT;
        }
    }

    pub(super) fn needs_finality_inspection(&self) -> bool {
        self.state.recovery.remaining_inspection_count > 0 && self.lacks_finality()
    }

    /// Starts the next inspection, if the share needs one.
    pub(super) fn start_finality_inspection(&mut self) {
        if self.needs_finality_inspection() {
            self.state.recovery.remaining_inspection_count -= 1;
            self.state.recovery.wait_start_time = Some(Instant::now());
            self.request_repair(true);
        }
    }
}
