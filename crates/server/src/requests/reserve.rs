//! Keeps the second half of a full server's reserve for the writes that free space.

use truckee_format::{Payload, ProposalBody};
use truckee_protocol::machine::share::ShareHost;
use truckee_protocol::{Epoch, Refusal, ServerStatus, get_root_version};

use crate::Server;
use crate::hosted_share::LockedShare;

impl Server {
    /// Returns whether `byte_count` more bytes of records leave half of the reserve.
    pub(crate) fn leaves_reserve(&self, byte_count: usize) -> bool {
        let usage = self.store.get_usage();
        let reserve_bytes = ServerStatus::compute_reserve(usage.capacity_bytes);
        byte_count == 0 || usage.free_bytes >= reserve_bytes / 2 + byte_count as u64
    }
}

impl LockedShare<'_> {
    /// Repeats a catch-up that did not fit, and lets it use the reserve.
    pub(super) fn start_catch_up_in_reserve(&mut self) {
        let version = get_root_version(self.store.get_latest_root());
        let refusals = &mut self.state.space_refusals;
        refusals.reserve_version = refusals.reserve_version.max(version);
        (refusals.catch_up_free_bytes, refusals.is_retry_requested) = (None, true);
        self.start_repair();
    }

    /// Refuses new records, and copies of retained ones, that would take that half without `uses_reserve`.
    pub(super) fn check_reserve(
        &mut self,
        epoch: Epoch,
        body: &ProposalBody,
        payload: &Payload,
        uses_reserve: bool,
    ) -> Result<(), Refusal> {
        let byte_count =
            payload.count_record_bytes() + self.store.estimate_proposal_copies(body) as usize;
        let was_refused = self.state.space_refusals.refused_write_id == Some(body.write_id);
        if uses_reserve && byte_count > 0 && !was_refused {
            self.state.space_refusals.reserve_version = body.version;
        }
        if uses_reserve
            || self.server.leaves_reserve(byte_count)
            || body.version <= get_root_version(self.store.get_latest_root())
            || self.store.get_accepted().is_some_and(|accepted| accepted.body == *body)
        {
            return Ok(());
        }
        self.get_machine().check_vote(epoch)?;
        self.state.space_refusals.refused_write_id = Some(body.write_id);
        self.server.store.report_space_shortage();
        Err(Refusal::DiskFull)
    }
}
