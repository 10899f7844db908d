//! What one process knows of a file: its placement, its highest root and its servers' conduct.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;
use truckee_format::{
    Encoding, Entropy, FileId, SegmentCodec, ShareIndex, SignedBallot, SignedProposal, SignedRoot,
    Version,
};
use truckee_protocol::{
    AcceptorReport, FileRequest, Placement, Request, ShareSet, SignedPlacement, get_root_version,
};
use truckee_transport::{Lane, Pool};

use crate::shared_round::SharedRounds;

/// How long a share that returned invalid data is asked last.
pub(crate) const INVALID_REPLY_PENALTY: Duration = Duration::from_secs(60);
/// How long a share that refused, lagged or was outrun by a hedge is asked last.
pub(crate) const LATE_REPLY_PENALTY: Duration = Duration::from_secs(1);
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(3);
const MAX_HEDGE_DELAY: Duration = Duration::from_millis(500);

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
    first_share: usize,
    pub(crate) state: Mutex<State>,
    /// Signals that `confirmed_version` has risen.
    pub(crate) confirmation: Notify,
    /// Lets one task at a time write a root back.
    pub(crate) write_back_lock: tokio::sync::Mutex<()>,
    pub(crate) rounds: SharedRounds,
}

pub(crate) struct State {
    placement: Arc<SignedPlacement>,
    highest_root: Option<Arc<SignedRoot>>,
    /// The highest root that a read may return without writing it back.
    pub(crate) readable_root: Option<Arc<SignedRoot>>,
    /// The highest version whose root is known to be on a write quorum.
    pub(crate) confirmed_version: Version,
    penalized_until: Vec<Option<Instant>>,
    /// The highest version that this process has signed, and is therefore committing.
    pub(crate) own_version: Version,
    pub(crate) last_lookup: Option<Instant>,
}

/// The shares of a placement from the most to the least promising.
pub(crate) struct Ranking {
    pub(crate) shares: Vec<ShareIndex>,
    /// How long to wait for a small reply before asking another share.
    pub(crate) hedge_delay: Duration,
}

impl Ranking {
    /// Returns the shorter delay of a freshness round, whose hedges are cheap: two median round trips.
    pub(crate) fn get_read_hedge_delay(&self) -> Duration {
        MIN_HEDGE_DELAY.max(self.hedge_delay * 2 / 3)
    }
}

impl RemoteFile {
    /// Builds a handle from a placement that the caller has checked.
    pub fn new(pool: Pool, entropy: Entropy, placement: Arc<SignedPlacement>) -> Self {
        let encoding = placement.encoding;
        Self(Arc::new(Shared {
            pool,
            file_id: placement.file_id,
            encoding,
            codec: SegmentCodec::new(encoding),
            first_share: entropy.generate_below(encoding.total_shares() as u64) as usize,
            entropy,
            state: Mutex::new(State {
                placement,
                highest_root: None,
                readable_root: None,
                confirmed_version: Version(0),
                penalized_until: vec![None; encoding.total_shares()],
                own_version: Version(0),
                last_lookup: None,
            }),
            confirmation: Notify::new(),
            write_back_lock: tokio::sync::Mutex::new(()),
            rounds: SharedRounds::default(),
        }))
    }

    /// Returns the file's identifier.
    pub fn get_file_id(&self) -> FileId {
        self.0.file_id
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
            state.placement = placement.clone();
            state.penalized_until.fill(None);
        }
        true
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
        let mut state = self.0.state.lock();
        if root.version > get_root_version(state.highest_root.as_ref()) {
            state.highest_root = Some(root.clone());
        }
    }

    /// Remembers a root that this process has just signed and is about to commit.
    pub fn remember_own_root(&self, root: &Arc<SignedRoot>) {
        self.remember_root(root);
        self.0.state.lock().own_version = root.version;
    }

    /// Returns whether the file's key signed `root`, and remembers it if so.
    pub fn authenticate_root(&self, root: &Arc<SignedRoot>) -> bool {
        let is_known = {
            let state = self.0.state.lock();
            [&state.highest_root, &state.readable_root]
                .iter()
                .any(|known| known.as_ref() == Some(root))
        };
        if is_known {
            return true;
        }
        let is_valid = root.encoding == self.0.encoding && root.is_valid_for(&self.0.file_id);
        if is_valid {
            self.remember_root(root);
        }
        is_valid
    }

    /// Returns whether the file's key signed `ballot`.
    pub fn is_valid_ballot(&self, ballot: &SignedBallot) -> bool {
        ballot.is_signed_by(&self.0.file_id.0)
    }

    /// Returns whether the file's key signed every record in `report`.
    ///
    /// `known_ballot` is one that needs no check.
    pub fn authenticate_report(
        &self,
        report: &AcceptorReport,
        known_ballot: Option<&SignedBallot>,
    ) -> bool {
        let is_valid_proposal = |proposal: &Arc<SignedProposal>| {
            proposal.body.validate().is_ok() && proposal.is_signed_by(&self.0.file_id.0)
        };
        report
            .promised
            .as_ref()
            .is_none_or(|ballot| Some(ballot) == known_ballot || self.is_valid_ballot(ballot))
            && report.latest_root.as_ref().is_none_or(|root| self.authenticate_root(root))
            && report.accepted.as_ref().is_none_or(is_valid_proposal)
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

    /// Returns the shares whose servers are not known to be unreachable.
    pub fn get_reachable_shares(&self, placement: &Placement) -> ShareSet {
        let is_reachable = |index: &ShareIndex| {
            self.0.pool.estimate_latency(placement.get_member(*index).server).is_some()
        };
        placement.encoding.list_share_indexes().filter(is_reachable).collect()
    }

    /// Returns the `count` shares that are most likely to answer quickly and honestly.
    pub fn select_best_shares(&self, placement: &Placement, count: usize) -> ShareSet {
        self.rank_shares(placement, placement.get_all_shares())
            .shares
            .into_iter()
            .take(count)
            .collect()
    }

    /// Returns how long to wait for a small reply before treating it as late.
    pub fn estimate_hedge_delay(&self, placement: &Placement) -> Duration {
        self.rank_shares(placement, placement.get_all_shares()).hedge_delay
    }

    pub(crate) fn penalize_share(&self, index: ShareIndex, duration: Duration) {
        let until = &mut self.0.state.lock().penalized_until[index.as_usize()];
        *until = (*until).max(Some(Instant::now() + duration));
    }

    pub(crate) fn rank_shares(&self, placement: &Placement, candidates: ShareSet) -> Ranking {
        let estimate_latency =
            |index: ShareIndex| self.0.pool.estimate_latency(placement.get_member(index).server);
        let mut shares: Vec<_> =
            candidates.iter().map(|index| (index, estimate_latency(index))).collect();
        // A server that was never contacted reports zero, which says nothing about the network.
        let mut latencies: Vec<_> = shares
            .iter()
            .filter_map(|share| share.1)
            .filter(|latency| !latency.is_zero())
            .collect();
        latencies.sort_unstable();
        let hedge_delay = match latencies.get(latencies.len().saturating_sub(1) / 2) {
            Some(median) => (3 * *median).clamp(MIN_HEDGE_DELAY, MAX_HEDGE_DELAY),
            None => MAX_HEDGE_DELAY / 10,
        };
        let (now, total) = (Instant::now(), placement.members.len());
        let state = self.0.state.lock();
        shares.sort_by_key(|(index, latency)| {
            let penalty = state.penalized_until[index.as_usize()].filter(|until| *until > now);
            let lateness = latency.filter(|latency| *latency > hedge_delay);
            (
                latency.is_none(),
                lateness,
                penalty,
                (index.as_usize() + total - self.0.first_share) % total,
            )
        });
        Ranking { shares: shares.into_iter().map(|share| share.0).collect(), hedge_delay }
    }
}
