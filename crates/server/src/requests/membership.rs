//! The requests that create shares and decide placements.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::Instant;
use truckee_format::{FileId, ShareIndex, Version};
use truckee_protocol::machine::share::{Control, ShareHost};
use truckee_protocol::{
    Epoch, Incarnation, MAX_LISTED_SHARES, Member, MembershipState, Refusal, Reply, Response,
    ShareFilter, ShareSummary, SignedManagerBallot, SignedPlacement, SignedPlacementProposal,
    SignedTombstone, get_root_version,
};

use super::Answered;
use crate::Server;
use crate::error::convert_store_error;
use crate::hosted_share::{HostedShare, LockedShare};
use crate::rollback::StoreStatus;

/// How long a copy belongs to the manager that last asked for it. Managers poll more often.
const TARGET_CLAIM_TIME: Duration = Duration::from_secs(4);
/// Moves open the connection to one peer at most once in this time.
const MIN_PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// The shares that one listing loads at once.
const CONCURRENT_LOAD_COUNT: usize = 8;

/// A share that last synced in an unknown boot is as suspect as the server's oldest share.
const UNKNOWN_BOOT_ID: u128 = 0;

impl Server {
    fn check_placement(&self, file_id: FileId, placement: &SignedPlacement) -> Result<(), Refusal> {
        let roster = self.pool.get_roster();
        // A connection delivers a newer roster before any request, so such a serial is invented.
        if placement.roster_serial > roster.serial {
            return Err(Refusal::Invalid(
                "the placement names a roster that does not exist".into(),
            ));
        }
        roster
            .check_placement(&file_id, placement)
            .map_err(|error| Refusal::Invalid(error.to_string()))
    }

    fn add_share(
        &self,
        replaced: Option<&Arc<HostedShare>>,
        index: ShareIndex,
        control: &Control,
        uses_reserve: bool,
    ) -> Result<Arc<HostedShare>, Refusal> {
        // A share is never freed completely, so creations must leave room for the writes that free space.
        if !(self.has_space() || (uses_reserve && self.store.has_spare_headroom())) {
            return Err(Refusal::DiskFull);
        }
        if self.rollback_detector.get_store_status() != StoreStatus::Established {
            return Err(Refusal::Syncing);
        }
        self.read_quorums.check_reported(control.placement.quorums.read)?;
        self.replace_share(replaced, index, control).map_err(convert_store_error)
    }

    /// Creates a share. Only the live creator can ask, so after its first request nothing was missed.
    pub(super) fn create_share(
        &self,
        file_id: FileId,
        existing: Option<Arc<HostedShare>>,
        placement: Arc<SignedPlacement>,
        uses_reserve: bool,
        needs_sync: bool,
    ) -> Answered {
        self.check_placement(file_id, &placement)?;
        let index = placement.find_share_index(&self.id).filter(|index| {
            placement.epoch == Epoch(0)
                && placement.get_member(*index).incarnation == Incarnation::CREATED
        });
        let (Some(index), None) = (index, existing) else {
            return Err(Refusal::Invalid(
                "the share exists, or the placement does not create one here".into(),
            ));
        };
        if self.has_lost_share(file_id).map_err(convert_store_error)? {
            return Err(Refusal::Invalid("the share exists, and has lost its state".into()));
        }
        let mut control =
            Control::new(placement, Incarnation::CREATED, self.rollback_detector.get_boot_id());
        control.voted_epoch = Some(Epoch(0));
        if needs_sync {
            control.synced_boot_id = UNKNOWN_BOOT_ID;
            self.leases.cache.update_grants(file_id, |grants, now| grants.delay_votes(now));
        } else {
            self.leases.cache.record_creation(file_id);
        }
        let hosted = self.add_share(None, index, &control, uses_reserve)?;
        let mut share = hosted.lock(self);
        if !share.is_synced() {
            // A snapshot read may have counted the missing share as a non-holder.
            share
                .get_machine()
                .promise_snapshot_fence(self.pool.get_catalog_cell().get_serial())?;
            share.start_repair();
        }
        Ok(share.answer_durably(Reply::Done))
    }

    /// Fails if a target would replace a lost or retired share whose blocks may still be needed.
    pub(super) async fn check_replaceable(
        &self,
        file_id: FileId,
        placement: &Arc<SignedPlacement>,
    ) -> Result<(), Refusal> {
        let has_blocks = match self.load_share(file_id).await.map_err(convert_store_error)? {
            Some(hosted) if hosted.get_tombstone().is_some() => false,
            Some(hosted) => {
                self.check_placement(file_id, placement)?;
                let mut share = hosted.lock(self);
                share.offer_placement(placement, None).map_err(convert_store_error)?;
                // A manager with an older placement is redirected, which replaces nothing.
                share.get_membership_state() == MembershipState::Retired
                    && share.get_control().placement.epoch == placement.epoch
            }
            None => {
                self.check_placement(file_id, placement)?;
                self.has_lost_share(file_id).map_err(convert_store_error)?
            }
        };
        if has_blocks && !self.is_share_redundant(placement.clone()).await {
            return Err(Refusal::Syncing);
        }
        Ok(())
    }

    /// Starts or continues a copy of the share `index` that votes only once a placement names it.
    pub(super) fn prepare_target(
        &self,
        file_id: FileId,
        existing: Option<Arc<HostedShare>>,
        placement: Arc<SignedPlacement>,
        index: ShareIndex,
    ) -> Answered {
        self.check_placement(file_id, &placement)?;
        if index.as_usize() >= placement.members.len() {
            return Err(Refusal::Invalid(format!("the file has no share {index}")));
        }
        let (mut is_reusable, mut kept_control) = (false, None);
        if let Some(hosted) = &existing {
            let mut share = hosted.lock(self);
            share.offer_placement(&placement, None).map_err(convert_store_error)?;
            if share.get_control().placement.epoch > placement.epoch {
                return Err(Refusal::Moved(share.get_control().placement.clone()));
            }
            match share.get_membership_state() {
                MembershipState::Voting | MembershipState::Joining => {
                    return Ok(share.answer_with_report());
                }
                MembershipState::Target if hosted.store_share.get_share_index() == index => {
                    is_reusable = true
                }
                // Two managers that want different shares here would restart each other's copy forever.
                MembershipState::Target
                    if share
                        .state
                        .last_request
                        .is_some_and(|time| time.elapsed() < TARGET_CLAIM_TIME) =>
                {
                    return Ok(share.answer_with_report());
                }
                // The other manager's placement may yet be decided, and it names this incarnation. A copy
                // that has never voted has no vote to lose, so it can join under any index.
                MembershipState::Target => kept_control = Some(share.get_control().clone()),
                // `check_replaceable` has found a retired share redundant. Its release may never
                // come, if its successor is the one that died.
                MembershipState::Retired | MembershipState::Released => {}
            }
        }
        let hosted = match existing {
            Some(hosted) if is_reusable => hosted,
            replaced => {
                let control = kept_control.unwrap_or_else(|| {
                    Control::new(
                        placement,
                        Incarnation(self.entropy.generate_u128().max(1)),
                        self.rollback_detector.get_boot_id(),
                    )
                });
                self.add_share(replaced.as_ref(), index, &control, false)?
            }
        };
        let mut share = hosted.lock(self);
        share.state.last_request = Some(Instant::now());
        if !share.state.is_repairing {
            share.state.needs_resync = true;
            share.start_repair();
        }
        Ok(share.answer_with_report())
    }

    pub(super) fn accept_tombstone(
        &self,
        hosted: Arc<HostedShare>,
        tombstone: &Arc<SignedTombstone>,
    ) -> Answered {
        if !self.pool.get_roster().is_valid_tombstone(&hosted.get_file_id(), tombstone) {
            return Err(Refusal::Forbidden);
        }
        let replacement =
            self.install_tombstone(&hosted, tombstone).map_err(convert_store_error)?;
        Ok(replacement.lock(self).answer_durably(Reply::Done))
    }

    pub(super) async fn list_shares(
        &self,
        mut after: Option<FileId>,
        filter: Option<&ShareFilter>,
    ) -> Response {
        let (mut summaries, limit) = (Vec::new(), MAX_LISTED_SHARES as usize);
        while summaries.is_empty() {
            let file_ids = match filter {
                Some(filter) => self.select_files(after, filter, limit).await,
                None => self.store.load_share_list(after, limit).await,
            };
            let file_ids = file_ids.map_err(convert_store_error)?;
            let Some(last) = file_ids.last() else { break };
            after = Some(*last);
            summaries = self.describe_shares(file_ids).await?;
        }
        Ok(Reply::Shares(summaries))
    }

    /// Returns the summaries of those of `file_ids` that have a share here.
    pub(super) async fn describe_shares(
        &self,
        file_ids: Vec<FileId>,
    ) -> Result<Vec<ShareSummary>, Refusal> {
        if file_ids.len() > MAX_LISTED_SHARES as usize {
            return Err(Refusal::Invalid(format!(
                "the request names over {MAX_LISTED_SHARES} files"
            )));
        }
        let loads = stream::iter(file_ids).map(|file_id| self.load_share(file_id));
        let (mut shares, mut summaries) = (loads.buffered(CONCURRENT_LOAD_COUNT), Vec::new());
        while let Some(hosted) = shares.try_next().await.map_err(convert_store_error)? {
            let Some(hosted) = hosted else { continue };
            let is_uploading =
                !self.uploads.list_connected_uploads(hosted.get_file_id()).is_empty();
            summaries.push(hosted.lock(self).build_summary(is_uploading));
        }
        Ok(summaries)
    }
}

impl LockedShare<'_> {
    fn build_summary(&self, is_uploading: bool) -> ShareSummary {
        let latest_root = self.store.get_latest_root();
        ShareSummary {
            placement: self.get_control().placement.clone(),
            membership_state: self.get_effective_membership_state(),
            latest_version: get_root_version(latest_root),
            applied_version: match self.has_applied_damage() {
                true => Version(0),
                false => self.store.get_applied_version(),
            },
            size: latest_root.map_or(0, |root| root.size),
            stored_bytes: self.store.measure_stored_bytes(),
            retained_bytes: self.store.get_retained_bytes(),
            retention: self.build_retention_report(),
            deleted: latest_root.is_some_and(|root| root.deleted)
                || self.get_control().tombstone.is_some(),
            needs_write_back: latest_root.is_some_and(|root| root.needs_write_back()),
            has_finality: self.get_control().get_finality(get_root_version(latest_root)).is_some(),
            has_open_proposal: (self.store.get_accepted())
                .is_some_and(|held| held.body.version > get_root_version(latest_root)),
            is_uploading,
            pinned_versions: self.list_client_pins(),
        }
    }

    pub(super) fn promise_placement(&mut self, ballot: &SignedManagerBallot) -> Answered {
        self.get_machine().check_vote(ballot.epoch)?;
        if !self
            .server
            .pool
            .get_roster()
            .is_valid_manager_ballot(&self.get_control().placement, ballot)
        {
            return Err(Refusal::Forbidden);
        }
        // Writes stall during the handover that follows, so its connections open now.
        let mut probe_times = self.server.repair_limits.probe_times.lock();
        probe_times.retain(|_, time| time.elapsed() < MIN_PROBE_INTERVAL);
        for Member { server, .. } in &self.get_control().placement.members {
            if *server != self.server.id && !probe_times.contains_key(server) {
                probe_times.insert(*server, Instant::now());
                drop(self.server.pool.probe(*server));
            }
        }
        drop(probe_times);
        let register = self.get_machine().promise_placement(ballot)?;
        Ok(self.answer_durably(Reply::Register(Box::new(register))))
    }

    pub(super) fn accept_placement(&mut self, proposal: &SignedPlacementProposal) -> Answered {
        self.get_machine().check_vote(proposal.ballot.epoch)?;
        if !self
            .server
            .pool
            .get_roster()
            .is_valid_placement_proposal(&self.get_control().placement, proposal)
        {
            return Err(Refusal::Invalid(
                "the proposed placement breaks the rack rule or is not signed by a manager".into(),
            ));
        }
        let register = self.get_machine().accept_placement(proposal)?;
        Ok(self.answer_durably(Reply::Register(Box::new(register))))
    }
}
