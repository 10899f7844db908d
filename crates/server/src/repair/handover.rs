//! Carries the voting state of one epoch into the next.
//!
//! Every member of a new placement, continuing or not, votes only after it holds whatever a write
//! quorum of the previous placement may have completed.

use std::sync::Arc;

use tokio::time::Instant;
use truckee_format::{Payload, ShareIndex, SignedProposal};
use truckee_protocol::machine::share::ShareHost;
use truckee_protocol::{
    FastVotes, FileRequest, ShareReport, ShareSet, SignedPlacement, Takeover, TakeoverStep,
};
use truckee_quorum::RemoteFile;
use truckee_store::StagingBase;

use super::peers::PeerReports;
use super::sink::Sink;
use super::{Repair, RepairError, RepairResult};

impl Repair<'_> {
    pub(super) async fn join_placement(&self) -> RepairResult {
        let (report, position) = {
            let share = self.hosted.lock(self.server);
            (share.build_report(), share.store.get_log_position())
        };
        // This share's own report counts only if no crash can take the installation back.
        self.server.store.wait_until_durable(position).await?;
        let mut result = Err(RepairError::TooFewPeers);
        if let Some(previous) = &report.previous_placement {
            result = self.take_state_from(previous, &report).await;
        }
        if result.is_err() {
            // A late joiner may find the previous members gone. Those that vote now have their state.
            result = self.take_state_from(&report.placement, &report).await;
        }
        let mut share = self.hosted.lock(self.server);
        if share.get_control().placement.epoch != report.placement.epoch {
            return Ok(());
        }
        result?;
        // An unsynced share must still sync: it may have voted in this epoch before a rollback, which
        // the previous members cannot know.
        share.get_machine().finish_handover(report.placement.epoch)?;
        tracing::debug!(file_id = %report.placement.file_id, epoch = report.placement.epoch.0, "joined a placement");
        Ok(())
    }

    /// Adopts the state of a write quorum of `voters` that has installed the placement in `own`.
    async fn take_state_from(
        &self,
        voters: &Arc<SignedPlacement>,
        own: &ShareReport,
    ) -> RepairResult {
        let has_installed = |report: &ShareReport| report.placement.epoch >= own.placement.epoch;
        let counts = |index: ShareIndex, report: &ShareReport| {
            report.has_voted_in(voters, index) && has_installed(report)
        };
        let mut own_takeover =
            Takeover::new(voters, voters.get_live_shares(&self.server.pool.get_roster()));
        if voters.get_member(own.share_index).server == self.server.id
            && counts(own.share_index, own)
        {
            own_takeover.add_report(own.share_index, own.acceptor.clone());
        }
        let build_takeover = |peers: &PeerReports| {
            let mut takeover = own_takeover.clone();
            for (index, report) in
                peers.reports.iter().filter(|(index, report)| counts(*index, report))
            {
                takeover.add_report(*index, report.acceptor.clone());
            }
            takeover
        };
        let hedge_delay = self.remote.estimate_hedge_delay(voters);
        let mut straggler_deadline = None;
        let has_unsynced_member = |peers: &PeerReports| {
            !peers.are_all_synced() || !self.hosted.lock(self.server).is_synced()
        };
        let get_deadline = |peers: &PeerReports| match build_takeover(peers).decide_step() {
            _ if has_unsynced_member(peers)
                && !self.build_sync_round(voters, peers).has_quorum() =>
            {
                None
            }
            TakeoverStep::Wait => None,
            TakeoverStep::Proceed => Some(Instant::now()),
            TakeoverStep::Recover { candidate, .. }
                if self.build_own_report().covers_proposal(&candidate) =>
            {
                Some(Instant::now())
            }
            // A false holder is known only after the fetch, and more reports may then be needed.
            TakeoverStep::Recover { .. } => {
                Some(*straggler_deadline.get_or_insert_with(|| Instant::now() + hedge_delay))
            }
        };
        let request = FileRequest::InstallPlacement {
            placement: own.placement.clone(),
            previous: own.previous_placement.clone(),
        };
        let mut peers = self.ask_peers(voters, &request, get_deadline).await?;
        let mut takeover = build_takeover(&peers);
        // Abstainers count only now, so that every voter that answers in time has been heard.
        let own_index = voters.find_share_index(&self.server.id);
        peers.reports.extend(own_index.map(|index| (index, own.clone())));
        let installers = peers.select_shares(|_, report| has_installed(report));
        takeover.set_abstainers(
            installers.difference(takeover.get_reporters()),
            peers.select_shares(|index, report| report.is_non_voter_in(voters, index)),
        );
        loop {
            match takeover.decide_step() {
                TakeoverStep::Wait => return Err(RepairError::TooFewPeers),
                TakeoverStep::Proceed => break,
                TakeoverStep::Recover { candidate, holders } => {
                    let votes = takeover.get_evidence().collect_votes(&candidate.body);
                    match self.adopt_candidate(voters, &candidate, &votes, holders).await? {
                        None => break,
                        Some(false_holders) => takeover.reject_holders(&candidate, false_holders),
                    }
                }
            }
        }
        if has_unsynced_member(&peers) {
            self.apply_sync_rule(voters, &peers).await?;
        }
        Ok(())
    }

    /// Makes the share a holder of `candidate`. If it cannot be fetched, returns the false holders.
    pub(super) async fn adopt_candidate(
        &self,
        voters: &Arc<SignedPlacement>,
        candidate: &Arc<SignedProposal>,
        votes: &FastVotes,
        holders: ShareSet,
    ) -> RepairResult<Option<ShareSet>> {
        let is_covered = || self.build_own_report().covers_votes(candidate, votes);
        while !is_covered() && self.hosted.lock(self.server).is_behind() {
            self.catch_up_on_own_branch().await?;
        }
        if is_covered() {
            return Ok(None);
        }
        let is_held = self.build_own_report().holds_body(&candidate.body);
        let mut sink = Sink::new(self, StagingBase::Empty).await;
        if !is_held {
            let remote = RemoteFile::new(
                self.server.pool.clone(),
                self.server.entropy.clone(),
                voters.clone(),
            );
            let result = self.copy_proposal(&remote, &candidate.body, holders, &mut sink).await;
            match result {
                _ if is_covered() => return Ok(None),
                // In another epoch the same indexes name other servers, whose denials prove nothing.
                Err(RepairError::Fetch(error))
                    if remote.get_placement().epoch == voters.epoch
                        && !error.denying_shares.intersection(holders).is_empty() =>
                {
                    return Ok(Some(error.denying_shares));
                }
                result => result?,
            }
        }
        if !is_covered() {
            let payload = Payload { staging: sink.staging_id, runs: sink.runs.clone() };
            let mut share = self.hosted.lock(self.server);
            share.get_machine().adopt_proposal(candidate, votes, &payload)?;
        }
        Ok(None)
    }
}
