//! The key, the randomness and the knowledge of the file that the writer machine uses.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tokio::time::Instant;
use truckee_format::{
    BallotRecord, Change, EncryptedMetadata, Hash, ProposalBody, ProposalKind, RetainedList, Root,
    SealedName, Signable, Signed, SignedProposal, SignedRoot, WriteId, WriteKey, list_siblings,
};
use truckee_protocol::machine::writer::{RecordSource, WriterHost};
use truckee_protocol::{
    ClientId, Placement, Priority, ShareSet, SignedPlacement, Stamper, TreeProof,
};
use truckee_quorum::{RemoteFile, Unavailable};

use super::VersionPrecondition;
use super::contention::Contention;
use super::expiry::ExpiryState;
use super::retention::Authorship;
use super::round_expiry::{RoundExpiry, ServerOffsets};
use crate::cache::ReadCache;
use crate::client::SharedFile;
use crate::lease::{ClientIdentity, LeaseSlot};
use crate::server_time::ClockLag;
use crate::versions::{HistoryCache, VersionSettings};

/// A published root is accompanied by its changes' siblings below this tree level.
const PUBLISHED_SIBLING_LEVELS: u8 = 4;

/// How long a session's head counts as recent. Other writers cannot commit as many versions in that
/// time as the servers' history holds.
const MAX_HEAD_AGE: Duration = Duration::from_secs(1);

/// What every step of one file's writer needs.
pub(super) struct WriteContext {
    pub(super) remote: RemoteFile,
    pub(super) key: WriteKey,
    pub(super) timeout: Duration,
    pub(super) identity: Arc<ClientIdentity>,
    pub(super) cache: Arc<ReadCache>,
    pub(super) history: Arc<HistoryCache>,
    pub(super) clock_lag: ClockLag,
    pub(super) settings: Arc<VersionSettings>,
    /// It is sealed once, so that consecutive proposals need not repeat it on the wire.
    pub(super) writer_name: SealedName,
    forces_classic_proposals: Arc<AtomicBool>,
    pub(super) creates_scratch_file: Arc<AtomicBool>,
    pub(super) lease_slot: Arc<LeaseSlot>,
    server_offsets: Arc<ServerOffsets>,
}

impl WriteContext {
    pub(super) fn new(shared: &SharedFile, key: WriteKey) -> Arc<Self> {
        let (remote, identity) = (shared.remote.clone(), shared.identity.clone());
        let (timeout, cache) = (shared.timeout, shared.cache.clone());
        let forces_classic_proposals = shared.forces_classic_proposals.clone();
        let (history, settings) = (shared.history.clone(), shared.version_settings.clone());
        let writer_name = key.get_read_key().seal_name(&settings.writer_name, remote.get_entropy());
        let writer_name = writer_name.expect("the writer's name is cut to the limit");
        Arc::new(Self {
            remote,
            key,
            timeout,
            identity,
            cache,
            history,
            clock_lag: ClockLag::new(shared),
            settings,
            writer_name,
            forces_classic_proposals,
            creates_scratch_file: shared.creates_scratch_file.clone(),
            lease_slot: shared.lease_slot.clone(),
            server_offsets: shared.server_offsets.clone(),
        })
    }

    pub(super) fn get_boot_time(&self) -> crate::BootTime {
        self.remote.get_pool().get_boot_time()
    }

    pub(super) fn has_old_head(&self) -> bool {
        // A lease excludes other writers, and its renewals are rounds.
        !self.remote.has_recent_round()
            || (self.remote.get_head_age() > MAX_HEAD_AGE && !self.lease_slot.has_valid_lease())
    }

    /// Learns the highest root if the session's head is not recent. Only the root of a proposal's
    /// version decides its outcome, so no proposal may leave for a version that is older than the history.
    pub(super) async fn refresh_old_head(&self) -> Result<(), Unavailable> {
        if self.has_old_head() {
            Box::pin(self.remote.refresh_highest_root(Instant::now() + self.timeout)).await?;
        }
        Ok(())
    }

    /// Runs a new round, which shows every snapshot, and reads the servers' clocks beside it if `needs_clocks`.
    pub(super) async fn repeat_round(&self, needs_clocks: bool) -> crate::Result<()> {
        let now = Instant::now();
        let run_round = async { Ok(self.remote.refresh_highest_root(now + self.timeout).await?) };
        let read_clocks = async {
            match needs_clocks {
                true => self.history.read_clocks_since(now).await.map(drop),
                false => Ok(()),
            }
        };
        tokio::try_join!(biased; run_round, read_clocks).map(drop)
    }

    /// Returns a proposal that follows `head` and changes nothing.
    pub(super) fn build_empty_body(&self, head: Option<&Arc<SignedRoot>>) -> ProposalBody {
        let write_id = WriteId(self.remote.get_entropy().generate_u128());
        let kind = self.select_proposal_kind();
        let file_id = self.remote.get_file_id();
        let mut body = ProposalBody::from_parent(file_id, head.map(Arc::as_ref), write_id, kind);
        if head.is_none() {
            body.metadata = self.encrypt_metadata(&[]);
        }
        body
    }

    fn select_proposal_kind(&self) -> ProposalKind {
        if self.forces_classic_proposals.load(Ordering::Relaxed) {
            return ProposalKind::Classic;
        }
        let feature_level = self.remote.get_pool().get_roster().feature_level;
        self.remote.get_placement().select_proposal_kind(feature_level)
    }

    pub(super) fn encrypt_metadata(&self, metadata: &[u8]) -> EncryptedMetadata {
        self.key.get_read_key().encrypt_metadata(metadata, self.remote.get_entropy())
    }
}

pub(super) struct Host {
    pub(super) context: Arc<WriteContext>,
    /// The exclusive handle whose write is being decided. It must recognize an empty version as its own.
    pub(super) precondition: Option<VersionPrecondition>,
    pub(super) contention: Contention,
    pub(super) expiry: ExpiryState,
    pub(super) round_expiry: RoundExpiry,
    /// The lag of the client's clock when the running write computed its metadata, if it did.
    pub(super) clock_lag_ms: Option<RangeInclusive<u64>>,
    /// Whether the latest batch is exempt from leases, and the client has none on the file.
    pub(super) is_lease_exempt: bool,
    pub(super) authorship: Authorship,
    /// Whether over f promises of the last ballot have reported that.
    pub(super) has_nearly_full_servers: bool,
    /// Whether all edits of the latest batch may use a full server's reserve.
    pub(super) uses_reserve: bool,
    /// The empty bodies that this writer has generated for the latest such version.
    pub(super) empty_bodies: Vec<ProposalBody>,
    /// The last proposal of one of its writes, whose body the machine may have stamped.
    pub(super) own_proposal: Option<Arc<SignedProposal>>,
    /// The retained list that the machine last fetched or proposed.
    pub(super) last_list: Arc<RetainedList>,
    /// The tree root that was last proved, with its changes and their siblings.
    proved_tree: Option<(Hash, Vec<Change>, Vec<Hash>)>,
}

impl Host {
    pub(super) fn new(context: Arc<WriteContext>) -> Self {
        let pool = context.remote.get_pool().clone();
        Self {
            round_expiry: RoundExpiry::new(pool, context.server_offsets.clone()),
            context,
            precondition: None,
            contention: Contention::default(),
            expiry: ExpiryState::default(),
            authorship: Authorship::default(),
            has_nearly_full_servers: false,
            uses_reserve: false,
            clock_lag_ms: None,
            is_lease_exempt: false,
            empty_bodies: Vec::new(),
            own_proposal: None,
            last_list: Arc::default(),
            proved_tree: None,
        }
    }

    /// Returns whether the metadata of the running write has a time from before a stop of the client's clocks.
    pub(super) fn has_old_metadata(&self) -> bool {
        self.clock_lag_ms
            .as_ref()
            .is_some_and(|lag_ms| self.context.clock_lag.has_fallen_behind(lag_ms))
    }

    /// Records a `proposal` that is about to leave with `records`.
    pub(super) fn record_proposal(
        &mut self,
        proposal: &Arc<SignedProposal>,
        records: RecordSource,
    ) {
        if records == RecordSource::Own {
            self.own_proposal = Some(proposal.clone());
        }
        if let Some(list) = proposal.body.get_new_retained_list() {
            self.last_list = list.clone();
        }
    }

    /// Keeps the verified `proof` until the root is signed.
    pub(super) fn remember_proof(&mut self, tree_root: Hash, changes: &[Change], proof: TreeProof) {
        self.proved_tree = Some((tree_root, changes.to_vec(), proof.siblings));
    }
}

/// Returns those `siblings` of `changes` that spare servers disk reads when they apply the root.
fn select_published_siblings(changes: &[Change], siblings: &[Hash]) -> Vec<Hash> {
    let nodes = list_siblings(changes.iter().map(|change| change.node));
    let siblings = nodes.iter().zip(siblings);
    siblings
        .filter(|(node, _)| node.level < PUBLISHED_SIBLING_LEVELS)
        .map(|(_, hash)| *hash)
        .collect()
}

impl WriterHost for Host {
    fn get_placement(&self) -> Arc<SignedPlacement> {
        self.context.remote.get_placement()
    }

    fn get_live_shares(&self, placement: &Placement) -> ShareSet {
        placement.get_live_shares(&self.context.remote.get_pool().get_roster())
    }

    fn get_highest_root(&self) -> Option<Arc<SignedRoot>> {
        self.context.remote.get_highest_root()
    }

    fn get_stamper(&self) -> Stamper {
        self.context.remote.get_pool().get_catalog_cell().get_stamper()
    }

    fn find_retained_list(&self, root: &SignedRoot) -> Option<Arc<RetainedList>> {
        let lists =
            [Arc::default(), self.context.history.get_newest_list(), self.last_list.clone()];
        lists.into_iter().find(|list| list.compute_digest() == root.retained_digest)
    }

    fn generate_ballot(&mut self, counter: u64, is_lease_exempt: bool) -> BallotRecord {
        let WriteContext { remote, identity, .. } = &*self.context;
        let client_id =
            if is_lease_exempt { ClientId::LEASE_EXEMPT } else { identity.get_client_id() };
        let priority = if is_lease_exempt { Priority(0) } else { self.contention.get_priority() };
        let nonce = remote.get_entropy().generate_u128() as u64;
        let ballot = client_id.build_ballot(counter, nonce);
        self.contention.record_own_ballot(ballot);
        BallotRecord { ballot, priority: priority.to_ballot_priority() }
    }

    fn prefers_exempt_ballot(&self) -> bool {
        self.is_lease_exempt && !self.contention.needs_priority()
    }

    fn is_fenced(&self, proposal: &SignedProposal) -> bool {
        let identity = &self.context.identity;
        proposal.body.version > identity.get_fence_version()
            && ClientId::from_ballot(&proposal.ballot) != identity.get_client_id()
    }

    fn is_write_expired(&self) -> bool {
        let placement = self.get_placement();
        self.expiry.is_expired(&placement, self.context.get_boot_time())
            || self.expiry.has_met_version_fence(&placement)
            || self.has_old_metadata()
    }

    fn get_counter_step(&self) -> u64 {
        self.contention.get_counter_step()
    }

    fn must_yield(&self) -> bool {
        self.contention.has_prior_rival()
    }

    fn generate_empty_body(
        &mut self,
        head: Option<&Arc<SignedRoot>>,
        withdrawn_digest: Option<Hash>,
    ) -> ProposalBody {
        let body = ProposalBody { withdrawn_digest, ..self.context.build_empty_body(head) };
        self.empty_bodies.retain(|earlier| earlier.version == body.version);
        self.empty_bodies.push(body.clone());
        if let Some(precondition) = &self.precondition {
            precondition.record_attempt(body.write_id);
        }
        body
    }

    fn sign_record<T: Signable>(&mut self, content: T) -> Signed<T> {
        self.context.key.get_signing_key().sign_record(content)
    }

    fn sign_root(&mut self, root: Root) -> Arc<SignedRoot> {
        let (remote, key) = (&self.context.remote, self.context.key.get_signing_key());
        let root = Arc::new(key.sign_root(root));
        let proved = self.proved_tree.take().filter(|(hash, ..)| *hash == root.tree_root);
        let mut published_siblings = Vec::new();
        if let Some((_, changes, siblings)) = proved {
            published_siblings = select_published_siblings(&changes, &siblings);
            self.context.cache.record_tree(&root.file_id, changes, &siblings);
        }
        remote.remember_own_root(&root, key, published_siblings.into());
        root
    }
}
