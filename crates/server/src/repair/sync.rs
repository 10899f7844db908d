//! Drives the rule by which a share votes again after a restart or a rollback.

use std::sync::Arc;

use truckee_protocol::machine::share::ShareHost;
use truckee_protocol::{
    AcceptorReport, ShareReport, SignedPlacement, SyncRound, SyncState, SyncStep,
};

use super::peers::PeerReports;
use super::{Repair, RepairError, RepairResult};

impl Repair<'_> {
    /// Learns what the peers know. After a restart the disk may be old, so no vote precedes this.
    pub(super) async fn sync_with_peers(&self) -> RepairResult {
        // A rollback that is detected during the step changes the boot id, and so voids the answers.
        let boot_id = self.server.rollback_detector.get_boot_id();
        let (placement, placement_change) = {
            let mut share = self.hosted.lock(self.server);
            share.state.needs_resync = false;
            (share.get_control().placement.clone(), self.hosted.placement_change.notified())
        };
        // A new placement needs this task for its handover, which must not wait for a silent peer.
        let peers = tokio::select! {
            biased;
            () = placement_change => PeerReports::default(),
            peers = self.collect_sync_reports(&placement) => peers?,
        };
        let is_synced = self.hosted.lock(self.server).is_synced();
        let result =
            if is_synced { Ok(()) } else { self.apply_sync_rule(&placement, &peers).await };
        let mut share = self.hosted.lock(self.server);
        if share.get_control().placement.epoch != placement.epoch {
            share.state.needs_resync = true;
            return Ok(());
        }
        self.server.blocked_files.set_waiting(placement.file_id, result.is_err());
        result?;
        Ok(share.get_machine().finish_sync(boot_id)?)
    }

    async fn collect_sync_reports(
        &self,
        placement: &Arc<SignedPlacement>,
    ) -> RepairResult<PeerReports> {
        let peers = self.inspect_peers(placement).await?;
        let round = self.build_sync_round(placement, &peers);
        let is_synced = self.hosted.lock(self.server).is_synced();
        if !is_synced
            && round.has_quorum()
            && round.decide_step(&self.build_own_report()) != SyncStep::Vote
        {
            // A live writer's proposals have roots by now, which saves fetching them.
            self.inspect_peers(placement).await?;
        }
        Ok(peers)
    }

    pub(super) fn build_own_report(&self) -> AcceptorReport {
        self.hosted.lock(self.server).build_acceptor_report()
    }

    /// Feeds the share's own state and the answers of the members of `placement` to the rule.
    pub(super) fn build_sync_round<'a>(
        &self,
        placement: &'a SignedPlacement,
        peers: &PeerReports,
    ) -> SyncRound<'a> {
        let (own_report, own_state): (ShareReport, SyncState) = {
            let share = self.hosted.lock(self.server);
            (share.build_report(), share.get_sync_state())
        };
        let live = placement.get_live_shares(&self.server.pool.get_roster());
        let mut round = SyncRound::new(placement, live, own_state);
        let own_index = placement.find_share_index(&self.server.id);
        round.add_abstainers(own_index.into_iter().collect());
        round.add_abstainers(peers.select_shares(|_, _| true).union(peers.absent_shares));
        if let Some(index) = own_index.filter(|index| own_report.has_voted_in(placement, *index)) {
            round.add_own_share(index);
        }
        for (index, report) in &peers.reports {
            if Some(*index) != own_index && report.has_voted_in(placement, *index) {
                round.add_report(*index, peers.get_state(*index), report.acceptor.accepted.clone());
                round.add_fast_votes(*index, report.acceptor.fast_votes.clone());
            }
        }
        round
    }

    /// Adopts the peers' confirmations of the held proposal, which an old disk may have lost.
    fn adopt_lost_votes(&self, round: &SyncRound) -> RepairResult {
        let mut share = self.hosted.lock(self.server);
        let Some(held) = share.get_pending_proposal().cloned() else { return Ok(()) };
        let votes = round.collect_votes(&held);
        Ok(share.get_machine().adopt_proposal(&held, &votes, &Default::default())?)
    }

    /// Adopts the proposals that the rule demands, and fails unless it then lets the share vote.
    pub(super) async fn apply_sync_rule(
        &self,
        placement: &Arc<SignedPlacement>,
        peers: &PeerReports,
    ) -> RepairResult {
        let mut round = self.build_sync_round(placement, peers);
        self.adopt_lost_votes(&round)?;
        loop {
            match round.decide_step(&self.build_own_report()) {
                SyncStep::Wait => return Err(RepairError::TooFewPeers),
                SyncStep::Vote => return Ok(()),
                SyncStep::Adopt { candidate, holders } => {
                    if let Err(error) = self
                        .adopt_candidate(
                            placement,
                            &candidate,
                            &round.collect_votes(&candidate),
                            holders,
                        )
                        .await
                    {
                        tracing::debug!(file_id = %placement.file_id, %error, "cannot adopt a proposal");
                    }
                    // This changes nothing if the share now covers the candidate.
                    round.reject_candidate(candidate);
                }
            }
        }
    }
}
