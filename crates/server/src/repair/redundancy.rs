//! Verifies that a file no longer needs a share that does not vote: a lost, retired or abandoned one.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use truckee_format::{FileId, Version};
use truckee_protocol::{FileRequest, Reply, ShareSet, SignedPlacement, SyncState};
use truckee_quorum::{Event, RemoteFile, Round};
use truckee_transport::Lane;

use crate::Server;

/// The timeout of a lookup, and of one round of inspections.
const ROUND_TIMEOUT: Duration = Duration::from_secs(2);
/// A check takes two rounds, and starts again when it finds a newer placement.
const MAX_ROUND_COUNT: usize = 6;

enum RoundOutcome {
    /// A member has shown a signed deletion.
    Deleted,
    /// A quorum of members has applied the required version.
    Quorum,
    NewerPlacement,
    TooFewHolders,
}

impl Server {
    /// Returns whether the file has a signed deletion, or a write quorum of its other members has
    /// applied its latest version. That is the durability of an acknowledged write.
    pub(crate) async fn is_share_redundant(&self, placement: Arc<SignedPlacement>) -> bool {
        let remote = RemoteFile::new(self.pool.clone(), self.entropy.clone(), placement);
        if let Ok(Some(hosted)) = self.find_share(remote.get_file_id()) {
            hosted.store_share.lock().get_latest_root().inspect(|root| remote.remember_root(root));
        }
        // The first round learns the version. The second lets the members of a busy file apply it.
        let mut required_version = None;
        for _ in 0..MAX_ROUND_COUNT {
            match self.inspect_members(&remote, required_version.unwrap_or(Version(0))).await {
                _ if remote.get_fork().is_some() => return false,
                RoundOutcome::Quorum if required_version.is_none() => {
                    required_version = Some(remote.get_highest_version());
                }
                RoundOutcome::Quorum | RoundOutcome::Deleted => return true,
                RoundOutcome::NewerPlacement => required_version = None,
                RoundOutcome::TooFewHolders => return false,
            }
        }
        false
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
        required_version: Version,
    ) -> RoundOutcome {
        let placement = remote.get_placement();
        let live_shares = placement.get_live_shares(&self.pool.get_roster());
        let own_share: ShareSet = placement.find_share_index(&self.id).into_iter().collect();
        let mut round = Round::new(remote, Lane::Interactive, Instant::now() + ROUND_TIMEOUT)
            .with_single_attempt(&placement);
        round.send_to_shares(live_shares.difference(own_share), &FileRequest::Inspect);
        let mut holders = ShareSet::default();
        while !placement.quorums.is_recovery_quorum(&placement.encoding, holders, live_shares) {
            let (index, report) = match round.receive_event(None).await {
                Event::Reply(_, Reply::PeerShare { sync_state: SyncState::RolledBack, .. }) => {
                    continue;
                }
                Event::Reply(index, Reply::PeerShare { report, .. }) => (index, report),
                Event::Failed(_, failure) if failure.get_tombstone().is_some() => {
                    return RoundOutcome::Deleted;
                }
                Event::Ended => return RoundOutcome::TooFewHolders,
                _ => continue,
            };
            if remote.adopt_placement(&report.placement) {
                return RoundOutcome::NewerPlacement;
            }
            if remote.authenticate_report(&report.acceptor, None)
                && report.has_voted_in(&placement, index)
                && report.acceptor.applied_version >= required_version
            {
                holders.insert(index);
            }
            if remote.get_highest_root().is_some_and(|root| root.deleted) {
                return RoundOutcome::Deleted;
            }
        }
        RoundOutcome::Quorum
    }
}
