//! Finds the root that deleted a file, without a quorum. No version follows it, so it is never stale.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use truckee_format::SignedRoot;
use truckee_protocol::{FileRequest, Refusal, Reply};
use truckee_transport::Lane;

use crate::{Event, Failure, RemoteFile, Round};

const INSPECTION_TIMEOUT: Duration = Duration::from_secs(2);

impl RemoteFile {
    /// Returns an authentic root that deletes the file, if a member has one and no later
    /// [`RemoteFile::read_latest`] can return an older version. It asks for up to 2 s.
    pub async fn find_deletion_root(&self) -> Option<Arc<SignedRoot>> {
        let deadline = Instant::now() + INSPECTION_TIMEOUT;
        'placement: loop {
            let placement = self.get_placement();
            let mut round =
                Round::new(self, Lane::Interactive, deadline).with_single_attempt(&placement);
            // The members that may still answer a read with an older version.
            let mut unknown_shares = placement.get_live_shares(&self.get_pool().get_roster());
            round.send_to_shares(unknown_shares, &FileRequest::Inspect);
            let mut deletion_root = None::<Arc<SignedRoot>>;
            loop {
                match round.receive_event(None).await {
                    Event::Reply(_, Reply::Share(report))
                        if self.follow_move(&report.placement) =>
                    {
                        continue 'placement;
                    }
                    Event::Reply(index, Reply::Share(report)) => {
                        let root = report.acceptor.latest_root.filter(|root| root.deleted);
                        if let Some(root) = root.filter(|root| self.authenticate_root(root)) {
                            unknown_shares.remove(index);
                            deletion_root = Some(root);
                        }
                    }
                    Event::Failed(index, Failure::Refused(Refusal::NoSuchShare)) => {
                        unknown_shares.remove(index)
                    }
                    Event::Ended => return None,
                    _ => {}
                }
                // A read waits for a decided fast proposal, but passes over a classic one.
                let stale_count =
                    unknown_shares.count_shares() + placement.encoding.tolerated_liars();
                if deletion_root.as_ref().is_some_and(|root| {
                    root.is_fast() || stale_count < placement.quorums.read.into()
                }) {
                    return deletion_root;
                }
            }
        }
    }
}
