//! Makes a share forward its root and ask whether it is final, if the writer's statement does not arrive.

use tokio::time::Instant;
use truckee_protocol::FileRequest;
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

    /// Finishes the commit of a writer that may have died. The peers would otherwise wait for their sweeps.
    fn forward_latest_root(&self) {
        let Some(root) = self.store.get_latest_root().cloned() else { return };
        let placement = &self.get_control().placement;
        let mut peers = placement.get_all_shares();
        peers.remove(self.get_identity().1);
        let request = FileRequest::Commit { epoch: placement.epoch, root };
        self.server.open_remote_file(placement.clone()).notify_shares(placement, peers, &request);
    }

    /// Starts the next inspection, if the share needs one.
    pub(super) fn start_finality_inspection(&mut self) {
        if self.needs_finality_inspection() {
            self.state.recovery.remaining_inspection_count -= 1;
            self.state.recovery.wait_start_time = Some(Instant::now());
            self.forward_latest_root();
            self.request_repair(true);
        }
    }
}
