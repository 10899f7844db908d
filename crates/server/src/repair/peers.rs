//! Compares a share with its peers: after a restart, in sweeps, and before it frees its data.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use truckee_format::ShareIndex;
use truckee_protocol::machine::share::{Control, ShareHost};
use truckee_protocol::{
    FileRequest, MembershipState, Placement, Refusal, Reply, ShareReport, ShareSet,
    SignedPlacement, SyncState, get_root_version,
};
use truckee_quorum::{Event, Failure, Round};
use truckee_transport::Lane;

use super::{Repair, RepairError, RepairResult};

/// How long a share waits for all of its peers, once enough of them have answered.
const STRAGGLER_TIMEOUT: Duration = Duration::from_millis(500);
const PEER_TIMEOUT: Duration = Duration::from_secs(2);

/// What the members of one placement have said.
#[derive(Default)]
pub(super) struct PeerReports {
    /// The authenticated reports.
    pub(super) reports: Vec<(ShareIndex, ShareReport)>,
    /// The members that say that they have no share.
    pub(super) absent_shares: ShareSet,
    /// The states of the reporters that are not synced.
    unsynced_states: BTreeMap<ShareIndex, SyncState>,
}

impl PeerReports {
    pub(super) fn get_state(&self, index: ShareIndex) -> SyncState {
        self.unsynced_states.get(&index).copied().unwrap_or(SyncState::Synced)
    }

    pub(super) fn are_all_synced(&self) -> bool {
        self.unsynced_states.is_empty()
    }

    pub(super) fn select_shares(
        &self,
        predicate: impl Fn(ShareIndex, &ShareReport) -> bool,
    ) -> ShareSet {
        self.reports
            .iter()
            .filter(|(index, report)| predicate(*index, report))
            .map(|(index, _)| *index)
            .collect()
    }

    /// Returns the members that have voted in `placement`, except those that were rolled back.
    fn select_voters(&self, placement: &Placement) -> ShareSet {
        self.select_shares(|index, report| {
            report.has_voted_in(placement, index) && self.get_state(index) != SyncState::RolledBack
        })
    }
}

impl Repair<'_> {
    /// Sends `request` to the other members of `placement`, and adopts the highest placement, ballots
    /// and root in their reports. `get_deadline` may end the wait early after each report.
    pub(super) async fn ask_peers(
        &self,
        placement: &Arc<SignedPlacement>,
        request: &FileRequest,
        mut get_deadline: impl FnMut(&PeerReports) -> Option<Instant>,
    ) -> RepairResult<PeerReports> {
        let mut round = Round::new(&self.remote, Lane::Interactive, Instant::now() + PEER_TIMEOUT)
            .with_single_attempt(placement);
        let own_share: ShareSet = placement.find_share_index(&self.server.id).into_iter().collect();
        round.send_to_shares(placement.get_all_shares().difference(own_share), request);
        let mut peers = PeerReports::default();
        loop {
            match round.receive_event(None).await {
                Event::Reply(index, Reply::PeerShare { report, sync_state, caller_position }) => {
                    if let Some(position) = caller_position {
                        self.server.rollback_detector.check_position(&position);
                    }
                    if self.adopt_report(&report)? {
                        peers.reports.push((index, *report));
                        if sync_state != SyncState::Synced {
                            peers.unsynced_states.insert(index, sync_state);
                        }
                    }
                }
                // A peer on wire version 1 reports no state. It counts as synced, as it does for its
                // own release, so that an upgrade costs no availability.
                Event::Reply(index, Reply::Share(report)) if self.adopt_report(&report)? => {
                    peers.reports.push((index, *report))
                }
                Event::Failed(index, Failure::Refused(Refusal::NoSuchShare)) => {
                    peers.absent_shares.insert(index)
                }
                Event::Failed(_, Failure::Refused(Refusal::Tombstoned(tombstone))) => {
                    self.server.install_tombstone(self.hosted, &tombstone)?;
                    return Err(RepairError::Outdated);
                }
                Event::Ended if self.remote.get_fork().is_some() => {
                    return Err(RepairError::Forked);
                }
                Event::Ended => return Ok(peers),
                _ => {}
            }
            if let Some(deadline) = get_deadline(&peers) {
                round.set_deadline(deadline);
            }
        }
    }

    /// Returns whether `report` is authentic, and raises the share's state to it if so.
    fn adopt_report(&self, report: &ShareReport) -> RepairResult<bool> {
        let mut share = self.hosted.lock(self.server);
        share.store.get_applied_root().inspect(|root| self.remote.remember_root(root));
        if !self.remote.authenticate_report(&report.acceptor, share.get_control().promised.as_ref())
        {
            return Ok(false);
        }
        share.offer_placement(&report.placement, report.previous_placement.as_ref())?;
        let (roster, control) = (self.server.pool.get_roster(), share.get_control());
        let (own, mut register) = (&control.register, report.register.clone());
        register.promised.take_if(|ballot| {
            own.promised.as_ref() == Some(ballot)
                || !roster.is_valid_manager_ballot(&control.placement, ballot)
        });
        // A synced share has lost no acceptance.
        register.accepted.take_if(|proposal| {
            share.is_synced()
                || own.accepted.as_ref() == Some(proposal)
                || !roster.is_valid_placement_proposal(&control.placement, proposal)
        });
        share.get_machine().adopt_register(&register)?;
        if let Some(root) = &report.acceptor.latest_root {
            share.compare_with_history(root).map_err(|_| RepairError::Forked)?;
            share.record_root(root)?;
        }
        share.get_machine().adopt_promises(&report.acceptor)?;
        Ok(true)
    }

    pub(super) fn get_placement(&self) -> Arc<SignedPlacement> {
        self.hosted.lock(self.server).get_control().placement.clone()
    }

    /// Asks all peers, and waits for them or a timeout.
    pub(super) async fn inspect_peers(
        &self,
        placement: &Arc<SignedPlacement>,
    ) -> RepairResult<PeerReports> {
        let straggler_deadline = Instant::now() + STRAGGLER_TIMEOUT;
        let get_deadline = |peers: &PeerReports| {
            self.build_sync_round(placement, peers).has_quorum().then_some(straggler_deadline)
        };
        let peers = self.ask_peers(placement, &FileRequest::Inspect, get_deadline).await?;
        // Members that are still joining show as well as voters that the placement is in use.
        let members = peers.select_voters(placement).union(peers.select_shares(|_, report| {
            report.membership_state == MembershipState::Joining
                && report.placement.epoch == placement.epoch
        }));
        if !placement.quorums.is_sync_quorum(members)
            && self.get_placement().epoch == placement.epoch
        {
            // The file may have moved on while every known peer was replaced.
            self.remote.clone().refresh_placement().await;
        }
        Ok(peers)
    }

    /// Frees a former member's data once the new placement no longer needs it.
    pub(super) async fn release_if_replaced(&self) -> RepairResult {
        let (placement, own_index) =
            (self.get_placement(), self.hosted.store_share.get_share_index());
        // A share may hold an acknowledged version only as its accepted proposal. The new members
        // know that version once they vote; a second look lets them apply it on a busy file.
        let voters = self.inspect_peers(&placement).await?.select_voters(&placement);
        if !placement.quorums.is_write_quorum(voters) {
            return Err(RepairError::TooFewPeers);
        }
        let version = get_root_version(self.hosted.store_share.lock().get_latest_root());
        let peers = self.inspect_peers(&placement).await?;
        let holders = peers
            .select_shares(|_, report| report.acceptor.applied_version >= version)
            .intersection(peers.select_voters(&placement));
        let joiners =
            peers.select_shares(|_, report| report.membership_state == MembershipState::Joining);
        let share = self.hosted.lock(self.server);
        if share.get_control().placement.epoch != placement.epoch {
            return Ok(());
        }
        if !placement.quorums.is_write_quorum(holders)
            || !holders.contains(own_index)
            || joiners.count_shares() > placement.encoding.tolerated_liars()
        {
            return Err(RepairError::TooFewPeers);
        }
        let mut tombstone = Control::new(
            placement,
            share.get_control().incarnation,
            self.server.rollback_detector.get_boot_id(),
        );
        tombstone.is_released = true;
        drop(share);
        self.server.replace_share(Some(self.hosted), own_index, &tombstone)?;
        tracing::info!(file_id = %self.hosted.get_file_id(), share = own_index.0, "released a share that has moved");
        Ok(())
    }
}
