//! Removes the shares that have lost their state, or whose creation or move was abandoned.

use std::collections::BTreeMap;
use std::sync::Arc;

use tokio::time::Instant;
use truckee_format::{FileId, SignedProposal, Version};
use truckee_protocol::machine::repair::{InspectionMachine, RepairOutcome};
use truckee_protocol::machine::share::ShareHost;
use truckee_protocol::{Epoch, Evidence, MembershipState, ShareSet};

use super::sweep::Sweep;
use super::{Repair, RepairError, RepairResult};
use crate::hosted_share::HostedShare;

/// The unfinished creations and moves whose age is tracked at once.
const MAX_TRACKED_SHARES: usize = 16384;

impl Sweep<'_> {
    /// Removes a share that has lost its state, once the file no longer needs its blocks.
    pub(super) async fn remove_lost_share(&self, file_id: FileId) -> RepairResult {
        let server = self.server;
        if !server.has_lost_share(file_id)? {
            return Ok(());
        }
        if !server.is_lost_share_redundant(file_id).await {
            tracing::warn!(%file_id, "keeping a share that has lost its state: no write quorum holds its file");
            return Err(RepairError::TooFewPeers);
        }
        server.remove_share(file_id, None)?;
        tracing::warn!(%file_id, "removed a share that has lost its state");
        server.repair_metrics.lost_shares.inc();
        Ok(())
    }

    /// Removes a move's target that no placement names, and a share of a file with no version.
    ///
    /// A share that is gone counts in no quorum.
    pub(super) async fn expire_if_abandoned(&self, hosted: &Arc<HostedShare>) -> RepairResult {
        let (server, file_id) = (self.server, hosted.get_file_id());
        let is_unfinished = || {
            let share = hosted.lock(server);
            let membership_state = share.get_membership_state();
            membership_state == MembershipState::Target
                || (membership_state != MembershipState::Released
                    && share.store.get_latest_root().is_none())
        };
        if !is_unfinished() {
            return Ok(());
        }
        let last_request = hosted.get_last_request();
        let idle_since = self.old_idle_times.get(&file_id).copied().unwrap_or_else(Instant::now);
        let idle_since = last_request.map_or(idle_since, |time| time.max(idle_since));
        if self.idle_times.lock().len() < MAX_TRACKED_SHARES {
            self.idle_times.lock().insert(file_id, idle_since);
        }
        if idle_since.elapsed() < server.options.abandonment_timeout {
            return Ok(());
        }
        let had_root = has_root(hosted);
        if self.is_expendable(hosted).await?
            && has_root(hosted) == had_root
            && is_unfinished()
            && hosted.get_last_request() == last_request
        {
            tracing::info!(file_id = %file_id, "removing a share whose creation or move was abandoned");
            server.remove_share(file_id, Some(hosted))?;
        }
        Ok(())
    }

    /// Returns whether the peers confirm that an abandoned share holds nothing that the file needs.
    async fn is_expendable(&self, hosted: &Arc<HostedShare>) -> RepairResult<bool> {
        let server = self.server;
        let repair = Repair::new(server, hosted);
        let placement = repair.remote.get_placement();
        // This adopts any root or newer placement that a peer has.
        let attempt = repair.run_machine(|share, actions| {
            InspectionMachine::start(share, share.get_live_shares(), actions)
        });
        let (inspection, RepairOutcome::Done) = attempt.await? else { return Ok(false) };
        let peers = inspection.get_round();
        // The next manager must complete an accepted candidate, however long it has waited.
        let incarnation = hosted.lock(server).get_control().incarnation;
        if peers.has_candidate_member(server.id, incarnation) {
            return Ok(false);
        }
        if has_root(hosted) {
            return Ok(server.is_share_redundant(placement).await);
        }
        let live_shares = placement.get_live_shares(&server.pool.get_roster());
        let own_share: ShareSet = placement.find_share_index(&server.id).into_iter().collect();
        let answered = peers.get_answered_shares();
        let has_silent_peer = !live_shares.difference(answered.union(own_share)).is_empty();
        // A fast first version may be acknowledged although no share has its root. Only voters can
        // exclude it: a target or a joining member has not adopted it yet.
        let (own_report, voters) = (hosted.lock(server).build_report(), peers.select_voters());
        let own_vote = own_share.iter().filter(|index| own_report.has_voted_in(&placement, *index));
        let reports = (peers.list_reports().filter(|(index, _)| voters.contains(*index)))
            .chain(own_vote.map(|index| (index, &own_report)));
        let reports: BTreeMap<_, _> =
            reports.map(|(index, report)| (index, report.acceptor.clone())).collect();
        let evidence = Evidence::new(&placement, &reports, Version(1));
        let has_moved = placement.epoch > Epoch(0);
        let may_be_recoverable = |pending: &Arc<SignedProposal>| {
            let holder_count = evidence.select_holders(&pending.body).count_shares();
            has_silent_peer || has_moved || holder_count >= placement.encoding.needed_shares()
        };
        // Until a handover has ended, only former members may hold the version.
        let is_handing_over =
            has_moved && !placement.quorums.is_write_quorum(reports.keys().copied().collect());
        if is_handing_over || evidence.find_pending().is_some_and(may_be_recoverable) {
            return Ok(false);
        }
        // A silent peer may have the root that commits this share's proposal.
        Ok(!has_silent_peer
            || (placement.quorums.is_sync_quorum(answered)
                && hosted.store_share.lock().get_accepted().is_none()))
    }
}

fn has_root(hosted: &HostedShare) -> bool {
    hosted.store_share.lock().get_latest_root().is_some()
}
