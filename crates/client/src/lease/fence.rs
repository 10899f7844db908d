//! Ends the proposals that are older than a shared lease, so that none commits under it.
//!
//! A read only shows that a proposal is not decided yet. It stays alive until its version has a root.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use truckee_format::SignedRoot;
use truckee_protocol::machine::lease::LeaseRound;
use truckee_protocol::{FileRequest, HeadRequest, Quorums, Refusal, ShareSet};
use truckee_quorum::{Failure, Unavailable};

use crate::{Edit, Error, File, Result};

/// How long a live writer may take to commit or close a classic proposal.
const CLASSIC_ROOT_TIMEOUT: Duration = Duration::from_secs(1);
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(5);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(200);

impl File {
    /// Gives the version after `root` a root if a share may hold a proposal for it, and returns the
    /// latest root. `round` has granted the lease.
    pub(super) async fn close_open_version(
        &self,
        round: &LeaseRound,
        root: Arc<SignedRoot>,
    ) -> Result<Arc<SignedRoot>> {
        let (remote, placement) = (&self.shared.remote, round.get_placement());
        let proposals: Vec<_> = (round.list_open_proposals(root.version.get_next()))
            .filter(|(_, proposal)| remote.authenticate_proposal(proposal))
            .collect();
        let holders: ShareSet = proposals.iter().map(|(index, _)| *index).collect();
        let (live_shares, answered_shares) = (
            placement.get_live_shares(&remote.get_pool().get_roster()),
            round.get_answered_shares(),
        );
        let silent_shares = live_shares.difference(answered_shares);
        // A reader needs only R shares. Without W, no version can be closed.
        if !placement.quorums.is_write_quorum(answered_shares) {
            return Ok(root);
        }
        // Under a lease, shares recover only a proposal that over f of them hold.
        let liar_count = placement.encoding.tolerated_liars();
        let has_honest_holder = holders.count_shares() > liar_count;
        if self.get_write_key().is_err() {
            if !has_honest_holder {
                return Ok(root);
            }
            let is_fast = proposals.iter().any(|(_, proposal)| proposal.body.is_fast());
            return self.wait_for_root(round, holders, root, is_fast).await;
        }
        if holders.is_empty() && silent_shares.count_shares() <= liar_count {
            return Ok(root);
        }
        let fence = Edit::new().if_version(root.version).ignore_leases();
        match self.get_writer()?.commit_edit(fence, self.precondition.clone()).await {
            Ok(_) | Err(Error::Conflict { .. }) => {}
            Err(_) if !has_honest_holder => {}
            Err(error) => return Err(error.into_definite()),
        }
        self.fetch_latest_root().await
    }

    /// Makes `holders` recover their proposal for the version after `parent`, and returns a later root.
    /// Returns `parent` after the timeout if liars among them may lack its blocks. Only a live writer can
    /// finish a proposal unless it `is_fast`.
    async fn wait_for_root(
        &self,
        round: &LeaseRound,
        holders: ShareSet,
        parent: Arc<SignedRoot>,
        is_fast: bool,
    ) -> Result<Arc<SignedRoot>> {
        let (placement, deadline) = (
            round.get_placement(),
            if is_fast { self.get_deadline() } else { Instant::now() + CLASSIC_ROOT_TIMEOUT },
        );
        let request = FileRequest::ReadHead(HeadRequest {
            epoch: placement.epoch,
            known_version: parent.version,
            awaited_version: Some(parent.version.get_next()),
            ..HeadRequest::default()
        });
        let mut poll_interval = MIN_POLL_INTERVAL;
        while Instant::now() < deadline {
            self.shared.remote.notify_shares(placement, holders, &request);
            sleep(poll_interval).await;
            let root = self.fetch_latest_root().await?;
            if root.version > parent.version {
                return Ok(root);
            }
            poll_interval = MAX_POLL_INTERVAL.min(2 * poll_interval);
        }
        if !is_fast || holders.count_shares() < Quorums::get_block_quorum(&placement.encoding) {
            return Ok(parent);
        }
        let failure = ("a member".into(), Failure::Refused(Refusal::Behind));
        Err(Error::Unavailable(Unavailable {
            operation: "finishing an earlier write before the shared lease",
            needed_count: placement.quorums.write.into(),
            usable_count: holders.count_shares(),
            failures: vec![failure; placement.members.len() - holders.count_shares()],
        }))
    }
}
