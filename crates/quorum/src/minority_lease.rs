//! Detects a lease that an ended client has left on a few shares. Its fence blocks their recovery votes.

use std::time::Duration;

use tokio::time::Instant;
use truckee_protocol::{FileRequest, LeaseRequest, Refusal, Reply, Role, ShareSet};
use truckee_transport::Lane;

use crate::{Event, Failure, RemoteFile, Round};

const LISTING_TIMEOUT: Duration = Duration::from_secs(1);

impl RemoteFile {
    /// Returns whether W shares answer, and some but fewer than R of them record a lease. No holder can
    /// rely on those alone. It is false for servers and managers, which retry later instead of waiting.
    pub(crate) async fn has_minority_lease(&self) -> bool {
        if self.get_pool().get_credential().is_none_or(|it| it.role == Role::Manager) {
            return false;
        }
        let placement = self.get_placement();
        let round = Round::new(self, Lane::Interactive, Instant::now() + LISTING_TIMEOUT);
        let mut round = round.with_single_attempt(&placement);
        let request = FileRequest::Lease { epoch: placement.epoch, request: LeaseRequest::List };
        round.send_to_shares(placement.get_all_shares(), &request);
        let [mut free_shares, mut leased_shares] = [ShareSet::default(); 2];
        loop {
            match round.receive_event(None).await {
                Event::Reply(index, Reply::Leases(claims)) if claims.is_empty() => {
                    free_shares.insert(index)
                }
                Event::Reply(index, Reply::Leases(_))
                | Event::Failed(index, Failure::Refused(Refusal::LeaseUnproven(_))) => {
                    leased_shares.insert(index)
                }
                Event::Ended | Event::Moved => break,
                _ => {}
            }
        }
        placement.quorums.is_write_quorum(free_shares.union(leased_shares))
            && !leased_shares.is_empty()
            && !placement.quorums.is_read_quorum(leased_shares)
    }
}
