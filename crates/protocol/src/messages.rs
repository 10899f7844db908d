//! The requests that a server answers, and its replies.

use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use strum::{EnumDiscriminants, VariantNames};
use truckee_format::{
    Encoding, FileId, Hash, NodeId, Payload, RangeData, RecordRun, RetainedList, SegmentRange,
    ShareIndex, Signature, Signed, SignedBallot, SignedProposal, SignedRoot, StagingId, Version,
    View,
};

use crate::{
    AcceptorReport, DurablePosition, Epoch, HeadReply, HeadRequest, HealthReport, Incarnation,
    LeaseClaim, LeaseRequest, Omissions, Placement, PlacementRegister, RecoveryRequest, Refusal,
    RelayRequest, RelayedAnnouncement, ServerId, SignedAnnouncement, SignedManagerBallot,
    SignedPlacement, SignedPlacementProposal, SignedPosition, SignedTombstone, SyncState,
    SyncStatus, VersionVotes, VoteSubject,
};

/// The largest encoded request or reply.
pub const MAX_MESSAGE_BYTES: usize = 4 << 20;
/// The most record bytes that travel with a proposal. Larger writes are staged.
pub const MAX_INLINE_BYTES: usize = 2560 << 10;
/// The most nodes in one [`FileRequest::GetNodes`].
pub const MAX_NODE_COUNT: usize = 8192;
/// The most roots in one [`Reply::Roots`].
pub const MAX_ROOT_COUNT: u32 = 1024;
/// The most entries in one [`Reply::Shares`].
pub const MAX_LISTED_SHARES: u32 = 256;
/// The most pinned versions in a [`ShareSummary`].
pub const MAX_LISTED_PINS: usize = 32;
/// How long a pin lasts unless it is renewed.
pub const PIN_LIFETIME: Duration = Duration::from_secs(60);
/// The most plaintext that one read or staging request covers.
const MAX_RANGE_PLAINTEXT_BYTES: usize = 1 << 20;

/// Returns the most segments in one read or staging request. It is a power of two.
pub fn get_max_range_segments(encoding: &Encoding) -> u64 {
    (MAX_RANGE_PLAINTEXT_BYTES / encoding.segment_bytes()) as u64
}

/// A request to a server.
#[derive(
    Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, EnumDiscriminants, VariantNames,
)]
#[strum(serialize_all = "snake_case")]
#[strum_discriminants(doc = "The variant without its fields, for metrics.")]
pub enum Request {
    /// Asks for [`Reply::Status`].
    GetStatus,
    /// Asks for [`Reply::Shares`]. Only a manager may.
    ListShares {
        /// Lists the files whose identifiers follow this one.
        after: Option<FileId>,
    },
    /// A request about one file.
    File(FileId, FileRequest),
    /// Records the caller's announcement, if any, and asks for [`Reply::Announcements`]. Only a
    /// manager may.
    ExchangeAnnouncements(Option<Arc<SignedAnnouncement>>),
    /// Stores the caller's position, and asks for [`Reply::Position`]. Only a server may.
    KeepPosition {
        /// The position to store, if any.
        position: Option<Arc<SignedPosition>>,
        /// The only position that it may replace.
        checked: Option<DurablePosition>,
    },
    /// Shows the server a position that it signed earlier, and asks for [`Reply::SyncStatus`]. Only a
    /// manager may.
    GetSyncStatus(Option<Arc<SignedPosition>>),
    /// Declares the server's disk current, so that its shares count as synced. Only a manager may.
    TrustDisk,
    /// Asks for [`Reply::Health`]. Only a manager may.
    GetHealth,
    /// Ends a cache lease that was granted on this connection. It gets no reply.
    ReleaseCacheLease(FileId, crate::CacheLeaseId),
    /// Asks for [`Reply::Quarantines`].
    GetQuarantines,
    /// Asks for [`Reply::RebuiltBytes`].
    GetRebuiltBytes,
    /// Durably stores the lowest read quorum of the caller's shares. Only a server may.
    KeepReadQuorum(u8),
    /// Asks for [`Reply::ReadQuorums`] of fewer than [`crate::MIN_UNREPORTED_READ_QUORUM`] servers.
    /// Only a manager may.
    GetReadQuorums(Vec<ServerId>),
    /// Marks stopped servers that no file needs, and asks for [`Reply::EmptyServers`]. Only a manager may.
    MarkEmptyServers(Vec<ServerId>),
    /// Asks for [`Reply::PaddedStatus`].
    GetPaddedStatus(crate::ProbePadding),
    /// Votes on the snapshot catalog, and asks for [`Reply::Catalog`]. Only a manager may.
    Catalog(crate::CatalogRequest),
    /// Has the digests of the shares in ascending buckets that the caller has in common with the
    /// server, and asks for [`Reply::Comparison`]. Only a server may.
    CompareShares(Vec<(crate::Bucket, crate::ShareDigest)>),
    /// Like [`Request::ListShares`], for a part of the shares.
    ListFilteredShares {
        /// The last identifier of the previous page.
        after: Option<FileId>,
        /// The part.
        filter: Box<crate::ShareFilter>,
    },
    /// Asks for [`Reply::Shares`] of up to [`MAX_LISTED_SHARES`] files. Only a manager may.
    DescribeShares(Vec<FileId>),
    /// Replaces the caller's status, which lasts as long as an announcement. Only a manager may.
    PublishStatus(Arc<crate::SignedStatus>),
    /// Asks for [`Reply::PublishedStatus`]. Only a manager may.
    GetPublishedStatus,
    /// Asks for the [`Reply::Placement`] of any share that has R members among these servers, or else for
    /// [`Reply::Done`]. Only a manager may.
    FindReadQuorum(std::collections::BTreeSet<ServerId>),
}

impl Request {
    /// The feature level from which [`Self::FindReadQuorum`] may be sent.
    pub const FIND_READ_QUORUM_FEATURE_LEVEL: u32 = 1;

    /// Returns whether the server sends a response.
    pub fn expects_response(&self) -> bool {
        !matches!(
            self,
            Self::File(_, FileRequest::PublishRoot { .. } | FileRequest::PublishFinality(_))
                | Self::File(
                    _,
                    FileRequest::Relay(RelayRequest::Answer(..) | RelayRequest::Announce)
                )
                | Self::ReleaseCacheLease(..)
        )
    }
}

/// A request about one file.
///
/// One that names an epoch is a vote: only a synced member of that epoch answers it, and only with
/// durable state. The others work in any state, because their answers verify themselves.
#[derive(
    Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, EnumDiscriminants, VariantNames,
)]
#[strum(serialize_all = "snake_case")]
#[strum_discriminants(doc = "The variant without its fields, for metrics.")]
pub enum FileRequest {
    /// Creates an empty share in epoch 0. Needs the file's key.
    Create {
        /// The placement.
        placement: Arc<SignedPlacement>,
        /// Whether a full server takes the space from its reserve.
        uses_reserve: bool,
        /// Whether this repeats a creation whose response was lost. The server may have created the
        /// share, voted and lost its disk since, so the new share syncs before it votes.
        needs_sync: bool,
    },
    /// Asks for [`Reply::Placement`].
    Locate,
    /// Asks for [`Reply::Share`].
    Inspect,
    /// Asks for [`Reply::Promised`]. Needs the file's key.
    Promise {
        /// The placement that the writer uses.
        epoch: Epoch,
        /// The ballot to promise for all future versions.
        ballot: SignedBallot,
    },
    /// Commits `parent`, then asks for [`Reply::Accepted`]. Needs the file's key.
    Propose {
        /// The placement that the writer uses.
        epoch: Epoch,
        /// The root that the proposal follows.
        parent: Option<Arc<SignedRoot>>,
        /// Its `siblings`, as in [`FileRequest::PublishRoot`].
        parent_siblings: Arc<[Hash]>,
        /// The proposal.
        proposal: Arc<SignedProposal>,
        /// This share's records. A share that holds the same candidate needs none.
        payload: Payload,
        /// The ascending subtrees of the parent's tree within which the reply proves the changed nodes.
        proof_subtrees: Vec<NodeId>,
        /// The writer's own cache lease, which does not delay the proposal.
        cache_lease: Option<crate::CacheLeaseId>,
        /// Whether the records may take the second half of a full server's reserve, because the write
        /// helps to free space or may already be decided.
        uses_reserve: bool,
        /// The time of the server's clock from which it answers [`Refusal::Expired`].
        expiry_unix_ms: Option<u64>,
    },
    /// Records a root, and applies the accepted proposal if it matches.
    Commit {
        /// The placement that the sender uses.
        epoch: Epoch,
        /// The root.
        root: Arc<SignedRoot>,
    },
    /// Asks for [`Reply::Range`].
    ReadRange {
        /// The tree to read.
        view: View,
        /// A root to record first, for a share that has missed its commit.
        root: Option<Arc<SignedRoot>>,
        /// The segments.
        range: SegmentRange,
        /// The parts to leave out of a committed version.
        omissions: Omissions,
    },
    /// Asks for [`Reply::Nodes`].
    GetNodes {
        /// The tree to read.
        view: View,
        /// A root to record first, for a share that has missed its commit.
        root: Option<Arc<SignedRoot>>,
        /// The nodes.
        nodes: Vec<NodeId>,
    },
    /// Asks for [`Reply::Roots`].
    GetRoots {
        /// The highest version to return.
        newest: Version,
        /// The most roots to return.
        count: u32,
    },
    /// Records the root, and asks for its [`Reply::RetainedList`].
    GetRetainedList(Arc<SignedRoot>),
    /// Asks for [`Reply::Roots`] with only the root of this retained version.
    GetRetainedRoot(Version),
    /// Like [`FileRequest::Scrub`], in this retained version.
    ScrubRetained(Version, SegmentRange),
    /// Asks for [`Reply::Time`].
    GetTime,
    /// Keeps a version readable for [`PIN_LIFETIME`], or renews such a pin.
    Pin {
        /// A random name for the pin.
        pin_id: u128,
        /// The version's root.
        root: Arc<SignedRoot>,
    },
    /// Releases a pin.
    Unpin {
        /// The pin's name.
        pin_id: u128,
    },
    /// Streams records ahead of their proposal. Needs the file's key.
    Stage {
        /// The staging.
        staging_id: StagingId,
        /// The step to take.
        step: StagingStep,
    },
    /// Asks the server to check these segments of its share, and to rebuild what is damaged.
    Scrub(SegmentRange),
    /// Starts or continues copying a share without voting, and asks for [`Reply::Share`]. Only a
    /// manager may.
    PrepareTarget {
        /// The current placement.
        placement: Arc<SignedPlacement>,
        /// The share to copy.
        share_index: ShareIndex,
    },
    /// Asks for [`Reply::Register`] after promising the ballot. Only a manager may.
    PromisePlacement(Box<SignedManagerBallot>),
    /// Accepts a candidate for the next placement. Only a manager may.
    ProposePlacement(Box<SignedPlacementProposal>),
    /// Installs a decided placement, and asks for [`Reply::Share`]. Anyone may forward one.
    InstallPlacement {
        /// The placement.
        placement: Arc<SignedPlacement>,
        /// The placement of the epoch before it.
        previous: Option<Arc<SignedPlacement>>,
    },
    /// Replaces the share with the grid authority's tombstone. Anyone may forward one.
    InstallTombstone(Arc<SignedTombstone>),
    /// Changes or lists the file's leases. A server may not.
    Lease {
        /// The placement that the client uses.
        epoch: Epoch,
        /// What to do. An acquisition or a renewal asks for [`Reply::LeaseUpdated`].
        request: LeaseRequest,
    },
    /// Acquires a lease, and then acts like [`FileRequest::Promise`].
    PromiseWithLease {
        /// The placement that the writer uses.
        epoch: Epoch,
        /// The ballot to promise for all future versions.
        ballot: SignedBallot,
        /// The lease.
        claim: Arc<LeaseClaim>,
    },
    /// Records that W shares accepted a fast proposal. Needs the file's key.
    Confirm(Arc<Signed<VoteSubject>>),
    /// Like [`FileRequest::Commit`], with no sync and no reply.
    PublishRoot {
        /// The placement that the sender uses.
        epoch: Epoch,
        /// The root.
        root: Arc<SignedRoot>,
        /// Nothing, or the hashes of the changed nodes' siblings below tree level 4, in the order of
        /// `list_siblings`. They spare the share disk reads, and it checks them against the root.
        siblings: Arc<[Hash]>,
    },
    /// Asks for [`Reply::Head`].
    ReadHead(HeadRequest),
    /// Asks for [`Reply::Vote`]. Only a member of the file's placement may.
    Recover(RecoveryRequest),
    /// Repeats a proposal that k + f shares have accepted, and asks for [`Reply::Accepted`]. A share
    /// without its blocks votes with the hashes alone. Needs the file's key.
    ProposeHashes {
        /// The placement that the writer uses.
        epoch: Epoch,
        /// The proposal.
        proposal: Arc<SignedProposal>,
    },
    /// Asks for [`Reply::VersionVotes`].
    GetVotes(Version),
    /// Shows the share two contradictory roots. Anyone may.
    ReportFork([Arc<SignedRoot>; 2]),
    /// Lets a small catch-up to the share's latest root use a full server's reserve, because a write
    /// that may use the reserve waits for it. Needs the file's key.
    CatchUpInReserve,
    /// Asks for [`Reply::Uploads`]. Only a manager may.
    ListUploads,
    /// Records the writer's statement that a version is final. It gets no reply. Needs the file's key.
    PublishFinality(Arc<Signed<crate::FinalVersion>>),
    /// Reaches another writer of the file. Needs the file's key.
    Relay(RelayRequest),
    /// Asks a site cache for [`Reply::ProvenRange`]. A server refuses it.
    ReadThroughCache(Box<crate::CacheRequest>),
    /// Says that a member has missed the creation, so that managers count the file. Needs the file's key.
    ReportMissingShares,
    /// Discards the writer's confirmation of this version under this ballot, from which it will never sign a
    /// root. Needs the file's key.
    RetractConfirmation(Version, truckee_format::Ballot),
    /// Makes the share publish its latest root to these members, which the writer cannot reach. Needs the
    /// file's key.
    ForwardRoot(Vec<ShareIndex>),
    /// Removes the share of a file that its creator will never write, unless it has a version or a
    /// proposal. Needs the file's key.
    ReleaseAllocation,
    /// Stores the result of a snapshot read's fence round, from [`crate::SNAPSHOT_FENCE_FEATURE_LEVEL`] on.
    /// Anyone may send it.
    StoreFenceCertificate(Arc<crate::FenceCertificate>),
    /// Makes the server ask these members for their shares a second later, and treat an absent one like
    /// [`Self::ReportMissingShares`]. Needs the file's key or the role of a server.
    CheckMembers(Vec<ShareIndex>),
}

impl FileRequest {
    /// The feature level from which [`Self::ForwardRoot`] may be sent.
    pub const FORWARD_ROOT_FEATURE_LEVEL: u32 = 1;
    /// The feature level from which [`Self::ReleaseAllocation`] may be sent.
    pub const RELEASE_ALLOCATION_FEATURE_LEVEL: u32 = 1;
    /// The feature level from which [`Self::CheckMembers`] may be sent.
    pub const CHECK_MEMBERS_FEATURE_LEVEL: u32 = 1;
}

/// One step in the life of a staging.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum StagingStep {
    /// Creates it.
    Begin,
    /// Adds records, in any order and any number of times. An empty run only renews the idle timeout.
    Append(RecordRun),
    /// Makes it durable, so that a proposal can name it.
    Seal,
    /// Frees it, unless an accepted proposal needs it.
    Discard,
    /// Creates it sealed, with the whole tree of this retained version. It works on a full disk.
    BeginFromRetained(Version),
}

/// A server's answer to one request.
pub type Response = Result<Reply, Refusal>;

/// The result of a request that a server carried out.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Reply {
    /// The request has no result.
    Done,
    /// The server's capacity.
    Status(ServerStatus),
    /// The next shares in the order of their file identifiers. An empty list is the end.
    Shares(Vec<ShareSummary>),
    /// The highest placement that the server has installed.
    Placement(Arc<SignedPlacement>),
    /// A share's durable state.
    Share(Box<ShareReport>),
    /// The ballot is promised.
    Promised {
        /// The share's state after the promise.
        report: AcceptorReport,
        /// Whether the server has room for more data. A writer does not propose what cannot fit.
        has_space: bool,
        /// Whether the server has recently lacked room, and still has little.
        is_nearly_full: bool,
        /// The unverified list of the share's applied root, unless it is empty. Only the first
        /// N - W + 1 shares send it, of which every write quorum has one.
        retained_list: Option<Arc<RetainedList>>,
        /// The server's wall-clock time in milliseconds since 1970.
        unix_ms: u64,
    },
    /// The parent root and the proposal are durable.
    Accepted {
        /// The requested proof, unless it has over [`MAX_NODE_COUNT`] hashes.
        proof: Option<TreeProof>,
        /// Whether the server has room for more data.
        has_space: bool,
    },
    /// The requested segments.
    Range(RangeData),
    /// The hashes of the requested nodes.
    Nodes(Vec<Hash>),
    /// Roots of consecutive versions, in descending order, as far as the share's history goes.
    Roots(Vec<Arc<SignedRoot>>),
    /// The requested root's retained list.
    RetainedList(Arc<RetainedList>),
    /// The server's wall-clock time.
    Time {
        /// The milliseconds since 1970.
        unix_ms: u64,
    },
    /// The placement register after a promise.
    Register(Box<PlacementRegister>),
    /// The last announcement of each manager that runs, or whose quarantines have not ended.
    Announcements(Vec<RelayedAnnouncement>),
    /// The servers that any manager has quarantined.
    Quarantines(Vec<ServerId>),
    /// The lease is granted, and its record is durable.
    LeaseUpdated {
        /// The version of the share's latest root.
        latest_version: Version,
        /// The last version whose contents the share lets another client change.
        fence_version: Version,
        /// The highest ballot of another client that the share has promised.
        rival_ballot: Option<SignedBallot>,
        /// The highest ballot that a shared lease has followed.
        shared_ballot: Option<truckee_format::Ballot>,
        /// The change for `fence_version` that the share holds, if that version has no root.
        open_proposal: Option<Arc<SignedProposal>>,
    },
    /// The state of a wait for a lease.
    LeaseQueued {
        /// The highest ticket of the file's waiters, or 0.
        last_ticket: u64,
        /// Whether the caller may acquire the lease.
        state: crate::WaitState,
    },
    /// The leases that exclude other clients.
    Leases(Vec<Arc<LeaseClaim>>),
    /// What a server receives in place of [`Reply::Share`].
    PeerShare {
        /// The share's durable state.
        report: Box<ShareReport>,
        /// Whether that state may be old.
        sync_state: SyncState,
        /// The caller's position, if this server is one of its witnesses.
        caller_position: Option<Arc<SignedPosition>>,
    },
    /// The caller's position that the server now holds.
    Position(Option<Arc<SignedPosition>>),
    /// The server's position, rollbacks and blocked shares.
    SyncStatus(Box<SyncStatus>),
    /// The server's failures.
    Health(HealthReport),
    /// The share's latest root and pending proposal.
    Head(Box<HeadReply>),
    /// The server's signature on [`RecoveryRequest::build_vote`]. The vote is durable.
    Vote(Signature),
    /// The share's durable votes on the requested version.
    VersionVotes(Box<VersionVotes>),
    /// The record bytes that the server's repairs have copied from peers since its start.
    RebuiltBytes(u64),
    /// What the server has learned as a witness of each requested server.
    ReadQuorums(Vec<crate::WitnessedQuorum>),
    /// The marked servers that this one witnesses, each with whether it has sent no new position since.
    EmptyServers(Vec<(ServerId, bool)>),
    /// The share's stagings whose clients are connected.
    Uploads(Vec<StagingId>),
    /// Like [`Self::Status`], in full-sized packets.
    PaddedStatus(ServerStatus, crate::ProbePadding),
    /// Answers a commit with the share's evidence that the root is final already.
    Final(crate::Finality),
    /// The server's durable votes on the snapshot catalog.
    Catalog(crate::CatalogReply),
    /// Answers [`RelayRequest::Submit`].
    Submitted {
        /// Whether the caller is the committer, so that its message was not forwarded.
        is_committer: bool,
    },
    /// A site cache's range.
    ProvenRange(Box<crate::ProvenRange>),
    /// The result of [`Request::CompareShares`]. The state that it reports is durable.
    Comparison {
        /// One for each requested bucket.
        answers: Vec<crate::BucketAnswer>,
        /// As in [`Reply::PeerShare`].
        caller_position: Option<Arc<SignedPosition>>,
    },
    /// The status of the running manager with the lowest key, among the current ones if there are any.
    /// It comes with the seconds since the server received it.
    PublishedStatus(Option<(Arc<crate::SignedStatus>, u64)>),
}

/// The hashes that turn a parent's tree root into that of its child.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TreeProof {
    /// The parent's hash at each changed node.
    pub replaced: Vec<Hash>,
    /// The hashes at the changed nodes' siblings.
    pub siblings: Vec<Hash>,
}

/// A server's own account of its capacity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ServerStatus {
    /// The bytes that it can hold.
    pub capacity_bytes: u64,
    /// The bytes that are still free.
    pub free_bytes: u64,
    /// The number of shares that it holds.
    pub share_count: u64,
    /// Whether it has room for a new share.
    pub accepts_new_shares: bool,
    /// Whether it knows of a quarantined server.
    pub has_quarantines: bool,
}

impl ServerStatus {
    /// Returns the free space below which a server of `capacity_bytes` says that it is full. The first
    /// half is for the proposals that have left their writers, and the second for removing files.
    pub fn compute_reserve(capacity_bytes: u64) -> u64 {
        (capacity_bytes / 16).min(256 << 20)
    }
}

/// A share's relation to the highest placement that it has installed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum MembershipState {
    /// A member that votes.
    Voting,
    /// A member that has not yet collected the previous epoch's state.
    Joining,
    /// A copy for a move that is not decided yet.
    Target,
    /// A former member that still holds its data.
    Retired,
    /// A former member that keeps only the placement, to redirect clients.
    Released,
}

/// One entry of a server's inventory.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ShareSummary {
    /// The highest placement that the share has installed.
    pub placement: Arc<SignedPlacement>,
    /// The share's relation to it.
    pub membership_state: MembershipState,
    /// The version of its highest root.
    pub latest_version: Version,
    /// The version of its data.
    pub applied_version: Version,
    /// The file's size in its highest root.
    pub size: u64,
    /// The disk space of the share, without writes that are only in the log so far.
    pub stored_bytes: u64,
    /// The part of it that only retained versions use.
    pub retained_bytes: u64,
    /// Its retained versions.
    pub retention: crate::RetentionReport,
    /// Whether its highest root deletes the file.
    pub deleted: bool,
    /// Whether a client's first read of that root needs W voters, or evidence that it is final.
    pub needs_write_back: bool,
    /// Whether the share has such evidence.
    pub has_finality: bool,
    /// Whether it holds a proposal for a version above `latest_version`.
    pub has_open_proposal: bool,
    /// Whether a connected client has a staging on it.
    pub is_uploading: bool,
    /// The lowest versions that clients have pinned, at most [`MAX_LISTED_PINS`].
    pub pinned_versions: Vec<Version>,
}

/// Everything that a peer or a manager may learn of one share.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct ShareReport {
    /// The highest placement that the share has installed.
    pub placement: Arc<SignedPlacement>,
    /// The placement of the epoch before it, if the share knows it.
    pub previous_placement: Option<Arc<SignedPlacement>>,
    /// Which share it is.
    pub share_index: ShareIndex,
    /// Which copy of that share it is.
    pub incarnation: Incarnation,
    /// Its relation to `placement`.
    pub membership_state: MembershipState,
    /// The last epoch in which it was allowed to vote.
    pub voted_epoch: Option<Epoch>,
    /// Its voting state for versions.
    pub acceptor: AcceptorReport,
    /// Its voting state for the next placement.
    pub register: PlacementRegister,
    /// The ballots that its promised one hides.
    pub displaced_ballots: crate::DisplacedBallots,
    /// The highest ballot that a shared lease of another client has followed.
    pub shared_ballot: Option<SignedBallot>,
    /// Its unexpired leases.
    pub leases: crate::LeaseRecord,
    /// The retained versions that it stores and lacks. A damaged applied version is listed as missing.
    pub retention: crate::RetentionReport,
    /// Its evidence for the highest version that it knows to be final.
    pub finality: Option<crate::Finality>,
}

impl ShareReport {
    /// Returns the applied version, or version 0 if the share knows of damage in it.
    pub fn get_intact_version(&self) -> Version {
        let version = self.acceptor.applied_version;
        if self.retention.missing_versions.contains(&version) { Version(0) } else { version }
    }

    /// Returns whether this is the intact share `index` of `placement`, and has voted in its epoch.
    ///
    /// Only such a share's state counts toward a quorum of that epoch. A move's target never does.
    pub fn has_voted_in(&self, placement: &Placement, index: ShareIndex) -> bool {
        self.incarnation == placement.get_member(index).incarnation
            && self.voted_epoch >= Some(placement.epoch)
    }

    /// Returns whether this is the intact share `index` of `placement`, and has not voted in it.
    pub fn is_non_voter_in(&self, placement: &Placement, index: ShareIndex) -> bool {
        self.incarnation == placement.get_member(index).incarnation
            && self.membership_state != MembershipState::Released
            && self.voted_epoch < Some(placement.epoch)
    }
}
