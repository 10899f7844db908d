//! Checks that a write quorum stores a version for which full shares may have voted without blocks.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use truckee_format::SignedRoot;
use truckee_protocol::{FileRequest, Refusal, Reply, ShareSet};
use truckee_transport::Lane;

use crate::{Event, Failure, RemoteFile, Round, Unavailable};

/// The pause before a share that is catching up is asked again.
const POLL_INTERVAL: Duration = Duration::from_millis(50);

impl RemoteFile {
    /// Waits until W shares durably store the blocks of `root`, or of a later version. It fails before
    /// `deadline` if too many shares have no space for them.
    pub async fn wait_until_stored(
        &self,
        root: &Arc<SignedRoot>,
        deadline: Instant,
    ) -> Result<(), Unavailable> {
        'placement: loop {
            let mut round = Round::new(self, Lane::Interactive, deadline);
            let placement = round.get_placement();
            let (quorums, all_shares) = (placement.quorums, placement.get_all_shares());
            // No proposal leaves before W shares store its parent, unless it discards the contents.
            let is_empty = root.size == 0 && root.extended_attribute_bytes == 0;
            if is_empty || self.get_highest_version() > root.version {
                return Ok(());
            }
            round.send_to_shares(all_shares, &FileRequest::Inspect);
            let [mut holders, mut full_shares] = [ShareSet::default(); 2];
            while quorums.is_write_quorum(all_shares.difference(full_shares)) {
                let (index, report) = match round.receive_event(None).await {
                    Event::Reply(index, Reply::Share(report) | Reply::PeerShare { report, .. }) => {
                        (index, report)
                    }
                    Event::Moved => continue 'placement,
                    Event::Ended => break,
                    Event::Reply(..) | Event::Failed(..) | Event::Timer => continue,
                };
                if report.share_index == index && report.acceptor.stores_version(root) {
                    holders.insert(index);
                    full_shares.remove(index);
                    if quorums.is_write_quorum(holders) {
                        return Ok(());
                    }
                    continue;
                }
                let refusal = if report.acceptor.is_catch_up_blocked {
                    full_shares.insert(index);
                    Refusal::DiskFull
                } else {
                    Refusal::Behind
                };
                self.adopt_placement(&report.placement);
                let commit = FileRequest::Commit { epoch: placement.epoch, root: root.clone() };
                self.notify_shares(&placement, ShareSet::from_iter([index]), &commit);
                round.record_failure(index, Failure::Refused(refusal));
                round.schedule_request(index, FileRequest::Inspect, POLL_INTERVAL);
            }
            return Err(round.build_error("storing the write", quorums.write.into(), holders));
        }
    }
}
