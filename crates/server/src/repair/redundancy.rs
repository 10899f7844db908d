//! Drives the [`RedundancyCheck`] of a share that no repair task owns: a lost, replaced or abandoned one.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use truckee_format::FileId;
use truckee_protocol::machine::repair::{FreeingReason, RedundancyCheck, RedundancyVerdict};
use truckee_protocol::{FileRequest, Reply, ShareSet, SignedPlacement};
use truckee_quorum::{Event, RemoteFile, Round};
use truckee_transport::Lane;

use crate::Server;

/// The timeout of a lookup, and of one round of inspections.
const ROUND_TIMEOUT: Duration = Duration::from_secs(2);
/// A check takes two rounds, and starts again when it finds a newer placement.
const MAX_ROUND_COUNT: usize = 6;

impl Server {
    /// Returns whether the file has a tombstone, or its other members make this share redundant.
    pub(crate) async fn is_share_redundant(&self, placement: Arc<SignedPlacement>) -> bool {
        let remote = self.open_remote_file(placement);
        if let Ok(Some(hosted)) = self.find_share(remote.get_file_id()) {
            hosted.store_share.lock().get_latest_root().inspect(|root| remote.remember_root(root));
        }
        let mut check = self.start_redundancy_check(&remote);
        for _ in 0..MAX_ROUND_COUNT {
            match self.inspect_members(&remote, &mut check).await {
                _ if remote.get_fork().is_some() => return false,
                RedundancyVerdict::Repeat => {}
                verdict => return verdict == RedundancyVerdict::Redundant,
            }
        }
        false
    }

    fn start_redundancy_check(&self, remote: &RemoteFile) -> RedundancyCheck {
        let placement = remote.get_placement();
        let live_shares = placement.get_live_shares(&self.pool.get_roster());
        RedundancyCheck::new(placement, live_shares, FreeingReason::Unusable)
    }

    /// Like [`Self::is_share_redundant`], for a share that has lost its placement.
    pub(super) async fn is_lost_share_redundant(&self, file_id: FileId) -> bool {
        let deadline = Instant::now() + ROUND_TIMEOUT;
        match RemoteFile::locate(&self.pool, &self.entropy, file_id, deadline).await {
            Ok(remote) => self.is_share_redundant(remote.get_placement()).await,
            Err(error) => {
                error.failures.iter().any(|(_, failure)| failure.get_tombstone().is_some())
            }
        }
    }

    async fn inspect_members(
        &self,
        remote: &RemoteFile,
        check: &mut RedundancyCheck,
    ) -> RedundancyVerdict {
        let placement = remote.get_placement();
        let live_shares = placement.get_live_shares(&self.pool.get_roster());
        let own_share: ShareSet = placement.find_share_index(&self.id).into_iter().collect();
        let mut round = Round::new(remote, Lane::Interactive, Instant::now() + ROUND_TIMEOUT)
            .with_single_attempt(&placement);
        round.send_to_shares(live_shares.difference(own_share), &FileRequest::Inspect);
        let mut reports = BTreeMap::new();
        loop {
            let (index, report, sync_state) = match round.receive_event(None).await {
                Event::Reply(index, Reply::PeerShare { report, sync_state, .. }) => {
                    (index, report, sync_state)
                }
                Event::Failed(_, failure) if failure.get_tombstone().is_some() => {
                    return RedundancyVerdict::Redundant;
                }
                Event::Ended => return RedundancyVerdict::Needed,
                _ => continue,
            };
            if remote.adopt_placement(&report.placement) {
                *check = self.start_redundancy_check(remote);
                return RedundancyVerdict::Repeat;
            }
            if remote.authenticate_report(&report.acceptor, None)
                && report.retention.is_well_formed()
            {
                reports.insert(index, (*report, sync_state));
            }
            let verdict = check.judge_round(remote.get_highest_root().as_ref(), &reports);
            if verdict != RedundancyVerdict::Needed {
                return verdict;
            }
        }
    }
}
