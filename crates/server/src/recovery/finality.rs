//! Makes a share forward its root and ask whether it is final, if the writer's statement does not arrive.

use std::time::Duration;

use tokio::time::Instant;
use truckee_protocol::FileRequest;
use truckee_protocol::machine::share::ShareHost;

use crate::hosted_share::LockedShare;

/// The time from a new root to the first inspection, and between inspections.
const INSPECTION_INTERVAL: Duration = Duration::from_secs(1);
/// The inspections for one root. Each sweep adds another.
const MAX_INSPECTION_COUNT: u8 = 30;
/// With this many watched shares, further ones leave the inspection to the sweep.
const MAX_WATCHED_SHARE_COUNT: usize = 4096;

/// The remaining inspections of one root.
pub(super) struct InspectionSchedule {
    next_time: Instant,
    remaining_count: u8,
}

impl LockedShare<'_> {
    /// Schedules the inspections if the share lacks evidence for its latest root.
    pub(crate) fn schedule_finality_inspections(&mut self) {
        if self.lacks_finality()
            && self.server.watch_list.shares.lock().len() < MAX_WATCHED_SHARE_COUNT
        {
            let next_time = Instant::now() + INSPECTION_INTERVAL;
            self.state.recovery.inspection_schedule =
                Some(InspectionSchedule { next_time, remaining_count: MAX_INSPECTION_COUNT });
            self.watch_share();
        }
    }

    /// Starts an inspection that is due, unless the server `is_busy`. Returns whether more may follow.
    pub(super) fn poll_finality_inspections(&mut self, is_busy: bool) -> bool {
        let lacks_finality = self.lacks_finality();
        let schedule = &mut self.state.recovery.inspection_schedule;
        schedule.take_if(|schedule| !lacks_finality || schedule.remaining_count == 0);
        let Some(schedule) = schedule else { return false };
        if !is_busy && schedule.next_time <= Instant::now() {
            schedule.next_time = Instant::now() + INSPECTION_INTERVAL;
            schedule.remaining_count -= 1;
            self.forward_latest_root();
            self.request_repair(true);
        }
        true
    }

    /// Finishes the commit of a writer that may have died. The peers would otherwise wait for their sweeps.
    fn forward_latest_root(&self) {
        let Some(root) = self.store.get_latest_root().cloned() else { return };
        let placement = &self.get_control().placement;
        let mut peers = placement.get_all_shares();
        peers.remove(self.get_identity().1);
        let request = FileRequest::Commit { epoch: placement.epoch, root };
        self.server.open_remote_file(placement.clone()).notify_shares(placement, peers, &request);
    }
}
