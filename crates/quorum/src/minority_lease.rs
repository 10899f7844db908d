//! Detects a lease that an ended client has left on a few shares. Its fence blocks their recovery votes.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;
use truckee_protocol::{FileRequest, LeaseRequest, Refusal, Reply, Role, ShareSet};
use truckee_transport::Lane;

use crate::{Event, Failure, RemoteFile, Round};

const LISTING_TIMEOUT: Duration = Duration::from_secs(1);

impl RemoteFile {
    /// Returns whether W shares answer, and some client's lease is on fewer than R of them. No holder can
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
        let (mut answered_shares, mut leased_shares) =
            (ShareSet::default(), BTreeMap::<_, ShareSet>::new());
        loop {
            let (index, client_ids): (_, Vec<_>) = match round.receive_event(None).await {
                Event::Reply(index, Reply::Leases(claims)) => {
                    (index, claims.iter().map(|claim| claim.client_id).collect())
                }
                Event::Failed(index, Failure::Refused(Refusal::LeaseUnproven(claim))) => {
                    (index, vec![claim.client_id])
                }
                Event::Ended | Event::Moved => break,
                _ => continue,
            };
            answered_shares.insert(index);
            client_ids
                .into_iter()
                .for_each(|id| leased_shares.entry(id).or_default().insert(index));
        }
        placement.quorums.is_write_quorum(answered_shares)
            && leased_shares.values().any(|shares| !placement.quorums.is_read_quorum(*shares))
    }
}
