//! Answers a reader's question for the latest version.

use truckee_format::View;
use truckee_protocol::machine::share::ShareHost;
use truckee_protocol::{HeadReply, HeadRequest, Refusal, get_root_version};

use crate::hosted_share::LockedShare;

impl LockedShare<'_> {
    /// Needs no sync: a root or a proposal that a crash takes back is still authentic evidence.
    pub(super) fn read_head(&mut self, request: &HeadRequest) -> Result<HeadReply, Refusal> {
        self.get_machine().check_vote(request.epoch)?;
        if self.is_behind() {
            self.start_repair();
        }
        let view = View::Version(self.store.get_applied_version());
        let data = request.range.and_then(|range| self.read_range(view, range).ok());
        let mut report = self.build_acceptor_report();
        let version = get_root_version(report.latest_root.as_ref());
        report.promised = None;
        report.latest_root.take_if(|_| version <= request.known_version);
        let store = &self.server.store;
        report.fast_votes.acceptance.take_if(|_| !store.is_durable(self.store.get_log_position()));
        let is_root_durable = store.is_durable(self.store.get_root_log_position());
        Ok(HeadReply { version, is_root_durable, report, data })
    }
}
