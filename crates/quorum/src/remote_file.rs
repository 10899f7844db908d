//! What one process knows of a file: its placement, its highest root and its shares' penalties.

use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;
use truckee_format::{
    Encoding, Entropy, FileId, SegmentCodec, SignedBallot, SignedProposal, SignedRoot, Version,
};
use truckee_protocol::{
    AcceptorReport, BootTime, FenceCertificate, FenceReport, FileRequest, Fork, Placement, Request,
    STAMP_WINDOW, ShareSet, SignedPlacement, get_root_version, is_valid_proposal,
};
use truckee_transport::{Lane, Pool};

use crate::cache_lease::CacheLeaseSlot;
use crate::congestion::ReadWindow;
use crate::holder_audit::HolderAudits;
use crate::lookup::LookupState;
use crate::own_writes::OwnWrites;
use crate::pin::PinnedPlacements;
use crate::ranking::SharePenalties;
use crate::segment_counts::SegmentCountReport;
use crate::shared_round::SharedRounds;

/// A handle to the servers of one file. Clones share what they learn.
#[derive(Clone)]
pub struct RemoteFile(pub(crate) Arc<Shared>);

pub(crate) struct Shared {
    pub(crate) pool: Pool,
    pub(crate) entropy: Entropy,
    pub(crate) file_id: FileId,
    encoding: Encoding,
    codec: SegmentCodec,
    /// The share that this handle prefers, so that readers spread over all N.
    pub(crate) first_share: usize,
    pub(crate) state: Mutex<State>,
    /// Signals that `readable_root` has risen.
    pub(crate) confirmation: Notify,
    pub(crate) rounds: SharedRounds,
    pub(crate) cache_lease: OnceLock<CacheLeaseSlot>,
    pub(crate) read_window: ReadWindow,
    pub(crate) fork: OnceLock<Fork>,
    pub(crate) snapshot_root: OnceLock<Arc<SignedRoot>>,
}

pub(crate) struct State {
    pub(crate) placement: Arc<SignedPlacement>,
    pub(crate) pins: PinnedPlacements,
    pub(crate) highest_root: Option<Arc<SignedRoot>>,
    /// The highest root that a read may return without writing it back.
    pub(crate) readable_root: Option<Arc<SignedRoot>>,
    pub(crate) penalties: SharePenalties,
    pub(crate) own_writes: OwnWrites,
    pub(crate) holder_audits: Option<HolderAudits>,
    /// The last proposal whose signature was checked. Most shares report the same one.
    pub(crate) verified_proposal: Option<Arc<SignedProposal>>,
    /// The last fence certificate whose signatures were checked.
    verified_certificate: Option<Arc<FenceCertificate>>,
    /// When a read last saw another client's fast proposal.
    pub(crate) last_foreign_proposal_time: Option<Instant>,
    /// Whether the last freshness round has seen one.
    pub(crate) expects_foreign_proposal: bool,
    /// When a read last found another client's new version.
    pub(crate) last_foreign_root_time: Option<Instant>,
    pub(crate) segment_counts: Vec<SegmentCountReport>,
    pub(crate) lookup: LookupState,
    /// When a read quorum last returned its roots in full.
    pub(crate) last_root_comparison: Option<Instant>,
    pub(crate) ballot_counter: u64,
    /// When a quorum last confirmed `highest_root`, or the handle was built.
    head_check_time: BootTime,
    /// The latest start of such a round. Its replies have delivered any earlier snapshot catalog.
    round_start_time: BootTime,
}

impl RemoteFile {
    /// Builds a handle from a placement that the caller has checked.
    pub fn new(pool: Pool, entropy: Entropy, placement: Arc<SignedPlacement>) -> Self {
        let (encoding, head_check_time) = (placement.encoding, pool.get_boot_time());
        Self(Arc::new(Shared {
            pool,
            file_id: placement.file_id,
            encoding,
            codec: SegmentCodec::new(encoding),
            first_share: entropy.generate_below(encoding.total_shares() as u64) as usize,
            entropy,
            state: Mutex::new(State {
                placement,
                pins: PinnedPlacements::default(),
                highest_root: None,
                readable_root: None,
                penalties: SharePenalties::new(encoding.total_shares()),
                own_writes: OwnWrites::default(),
                holder_audits: None,
                verified_proposal: None,
                verified_certificate: None,
                last_foreign_proposal_time: None,
                expects_foreign_proposal: false,
                last_foreign_root_time: None,
                segment_counts: Vec::new(),
                lookup: LookupState::default(),
                last_root_comparison: None,
                ballot_counter: 0,
                head_check_time,
                round_start_time: head_check_time,
            }),
            confirmation: Notify::new(),
            rounds: SharedRounds::default(),
            cache_lease: OnceLock::new(),
            read_window: ReadWindow::default(),
            fork: OnceLock::new(),
            snapshot_root: OnceLock::new(),
        }))
    }

    /// Returns the file's identifier.
    pub fn get_file_id(&self) -> FileId {
        self.0.file_id
    }

    /// Records that a quorum has just reported its roots, or accepted a successor of the highest one.
    /// No request of that round was sent before `start_time`.
    pub fn record_head_check(&self, start_time: BootTime) {
        let mut state = self.0.state.lock();
        state.head_check_time = self.0.pool.get_boot_time();
        state.round_start_time = state.round_start_time.max(start_time);
    }

    /// Returns whether a successful round has started within [`STAMP_WINDOW`], so that the process
    /// knows every snapshot whose creation has returned. A proposal can still reach the servers in that window.
    pub fn has_recent_round(&self) -> bool {
        const PROPOSAL_TRANSIT_TIME: std::time::Duration = std::time::Duration::from_millis(750);
        self.0.pool.get_boot_time() + PROPOSAL_TRANSIT_TIME
            <= self.get_round_start_time() + STAMP_WINDOW
    }

    /// Returns when the latest successful round started.
    pub fn get_round_start_time(&self) -> BootTime {
        self.0.state.lock().round_start_time
    }

    /// Returns the highest ballot counter that freshness rounds have shown to be promised, or 0.
    pub fn get_ballot_counter(&self) -> u64 {
        self.0.state.lock().ballot_counter
    }

    /// Returns the time since [`Self::record_head_check`], including any suspend.
    pub fn get_head_age(&self) -> std::time::Duration {
        self.0.pool.get_boot_time().get_duration_since(self.0.state.lock().head_check_time)
    }

    /// Returns the file's coding parameters.
    pub fn get_encoding(&self) -> Encoding {
        self.0.encoding
    }

    /// Returns the codec for the file's segments.
    pub fn get_codec(&self) -> &SegmentCodec {
        &self.0.codec
    }

    /// Returns the connections that the handle uses.
    pub fn get_pool(&self) -> &Pool {
        &self.0.pool
    }

    /// Returns the handle's source of randomness.
    pub fn get_entropy(&self) -> &Entropy {
        &self.0.entropy
    }

    /// Returns the highest known placement.
    pub fn get_placement(&self) -> Arc<SignedPlacement> {
        self.0.state.lock().placement.clone()
    }

    /// Switches to `placement` if it is valid and of a higher epoch, and returns whether it did.
    pub fn adopt_placement(&self, placement: &Arc<SignedPlacement>) -> bool {
        if placement.epoch <= self.get_placement().epoch
            || placement.encoding != self.0.encoding
            || self.0.pool.get_roster().check_placement(&self.0.file_id, placement).is_err()
        {
            return false;
        }
        let mut state = self.0.state.lock();
        if placement.epoch > state.placement.epoch {
            let former = std::mem::replace(&mut state.placement, placement.clone());
            state.pins.record_move(former);
            state.penalties = SharePenalties::new(placement.members.len());
        }
        true
    }

    /// Like [`Self::adopt_placement`], for a handle that may have been talking to former members. It
    /// forgets a root that only their certificate proves.
    pub(crate) fn follow_move(&self, placement: &Arc<SignedPlacement>) -> bool {
        let has_moved = self.adopt_placement(placement);
        let mut state = self.0.state.lock();
        if has_moved && state.highest_root.as_ref().is_some_and(|root| root.is_certified()) {
            state.highest_root = state.readable_root.clone();
        }
        has_moved
    }

    /// Returns the highest root that this handle has authenticated. It may be on few servers.
    pub fn get_highest_root(&self) -> Option<Arc<SignedRoot>> {
        self.0.state.lock().highest_root.clone()
    }

    /// Returns the version of [`RemoteFile::get_highest_root`].
    pub fn get_highest_version(&self) -> Version {
        get_root_version(self.0.state.lock().highest_root.as_ref())
    }

    /// Remembers a root that the caller has authenticated.
    pub fn remember_root(&self, root: &Arc<SignedRoot>) {
        self.try_remember_root(root);
    }

    /// Returns `false` if `root` is certified and contradicts a known root.
    fn try_remember_root(&self, root: &Arc<SignedRoot>) -> bool {
        if self.compare_root(root) && root.is_certified() {
            return false;
        }
        self.0.pool.get_catalog_cell().observe_stamp(root.stamp);
        let mut state = self.0.state.lock();
        if root.outranks_root(state.highest_root.as_deref()) {
            state.highest_root = Some(root.clone());
        }
        true
    }

    /// Returns whether the file's key signed `root`, and remembers it if so. Once a fork is known,
    /// it accepts no root.
    pub fn authenticate_root(&self, root: &Arc<SignedRoot>) -> bool {
        let is_known = {
            let state = self.0.state.lock();
            [&state.highest_root, &state.readable_root]
                .iter()
                .any(|known| known.as_ref() == Some(root))
        };
        let is_valid = || {
            root.encoding == self.0.encoding
                && self.0.pool.get_roster().is_valid_root(&self.0.file_id, root)
        };
        (is_known || (is_valid() && self.try_remember_root(root))) && self.get_fork().is_none()
    }

    /// Returns whether the file's key signed `ballot`.
    pub fn is_valid_ballot(&self, ballot: &SignedBallot) -> bool {
        ballot.is_signed_by(&self.0.file_id.0)
    }

    /// Returns whether the file's key has signed `proposal`.
    pub fn authenticate_proposal(&self, proposal: &Arc<SignedProposal>) -> bool {
        let is_known = {
            let state = self.0.state.lock();
            state
                .verified_proposal
                .iter()
                .chain(&state.own_writes.proposal)
                .any(|it| it == proposal)
        };
        let is_valid = is_known || is_valid_proposal(&self.0.file_id, proposal);
        if is_valid && !is_known {
            self.0.state.lock().verified_proposal = Some(proposal.clone());
        }
        is_valid
    }

    fn authenticate_fence_certificate(&self, certificate: &Arc<FenceCertificate>) -> bool {
        let is_known = self.0.state.lock().verified_certificate.as_ref() == Some(certificate);
        let is_valid = is_known || certificate.has_valid_signatures();
        if is_valid && !is_known {
            self.0.state.lock().verified_certificate = Some(certificate.clone());
        }
        is_valid
    }

    /// Returns whether every record in `report` is authentic, apart from a [`FenceReport::Vote`].
    ///
    /// `known_ballot` is one that needs no check.
    pub fn authenticate_report(
        &self,
        report: &AcceptorReport,
        known_ballot: Option<&SignedBallot>,
    ) -> bool {
        let has_valid_fast_votes = || {
            let roster = self.0.pool.get_roster();
            roster.has_valid_fast_votes(&self.0.file_id, report)
                && !roster.has_forged_certifier(&[&self.get_placement()], report)
        };
        report
            .promised
            .as_ref()
            .is_none_or(|ballot| Some(ballot) == known_ballot || self.is_valid_ballot(ballot))
            && report.latest_root.as_ref().is_none_or(|root| self.authenticate_root(root))
            && report.accepted.as_ref().is_none_or(|held| self.authenticate_proposal(held))
            && (report.fast_votes.is_empty() || has_valid_fast_votes())
            && match report.snapshot_fence.as_deref() {
                Some(FenceReport::Certificate(it)) => self.authenticate_fence_certificate(it),
                _ => true,
            }
    }

    /// Sends `request` to `shares` and ignores the replies.
    pub fn notify_shares(&self, placement: &Placement, shares: ShareSet, request: &FileRequest) {
        for index in shares.iter() {
            let request = Request::File(self.0.file_id, request.clone());
            drop(self.0.pool.send(
                placement.get_member(index).server,
                Lane::Interactive,
                request,
                None,
            ));
        }
    }
}
