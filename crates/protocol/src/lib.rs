//! Messages, rosters, placements, quorums, and the acceptor and takeover rules.
//!
//! This crate does no I/O and reads no clock, so a model checker can call the rules that the
//! server and the client run. `docs/protocol.md` gives the safety argument.

mod acceptor;
mod announcement;
mod boot_time;
mod clocks;
mod comparison;
mod corroboration;
mod credential;
mod decision_audit;
mod exclusion;
mod false_holders;
mod fast_messages;
mod finality;
mod fork;
mod health;
mod layout;
mod lease;
pub mod machine;
mod messages;
mod notice;
mod omissions;
mod partial_proof;
mod placement;
mod position;
mod priority;
mod probe_padding;
mod proven_range;
mod published_status;
mod quorums;
mod refusal;
mod register;
mod relay;
mod request_cost;
mod retention;
mod roster;
mod selection;
mod snapshot;
mod sync;
mod takeover;
mod tombstone;
mod verification;
mod votes;
mod witnessed_quorum;

pub use acceptor::{Acceptor, AcceptorReport, get_root_version};
pub use announcement::{
    ANNOUNCEMENT_LIFETIME, Announcement, MAX_EVIDENCE_BYTES, MAX_MANAGER_COUNT,
    MAX_QUARANTINE_COUNT, Quarantine, RelayedAnnouncement, SignedAnnouncement,
};
pub use boot_time::BootTime;
pub use clocks::{GridTime, TimeBounds, count_clock_majority};
pub use comparison::{Bucket, BucketAnswer, MAX_COMPARED_SHARES, ShareDigest, ShareFilter};
pub use corroboration::{Corroboration, get_reported_root};
pub use credential::{Credential, CredentialError, Role, SignedCredential, convert_expiry};
pub use decision_audit::{AuditVerdict, CastVote, DecisionAudit, VersionVotes};
pub use exclusion::Evidence;
pub use false_holders::FalseHolders;
pub use fast_messages::{HeadReply, HeadRequest, RecoveryRequest, RecoveryStep};
pub use finality::{FinalVersion, Finality};
pub use fork::Fork;
pub use health::HealthReport;
pub use layout::RackLayout;
pub use lease::*;
pub use messages::*;
pub use notice::{ConnectionId, Notice};
pub use omissions::{CachedProof, Omissions};
pub use partial_proof::PartialTreeProof;
pub use placement::{
    Epoch, Incarnation, Member, Placement, PlacementCertificate, PlacementError, SignedPlacement,
};
pub use position::{
    BootHistory, DurablePosition, MAX_AWAITED_SERVERS, MAX_BOOT_COUNT, MAX_LISTED_FORKS,
    MAX_WITNESS_COUNT, SignedPosition, SyncStatus, select_witnesses,
};
pub use priority::Priority;
pub use probe_padding::{PROBE_PADDING_BYTES, ProbePadding};
pub use proven_range::{CacheRequest, DecodableRun, ProvenRange};
pub use published_status::{PublishedStatus, SignedStatus};
pub use quorums::{CatalogQuorums, QuorumError, Quorums, ShareSet, count_rack_sizes};
pub use refusal::Refusal;
pub use register::{
    ManagerBallot, PlacementProposal, PlacementRegister, SignedManagerBallot,
    SignedPlacementProposal,
};
pub use relay::{COMMITTER_TERM, MAX_RELAYED_BYTES, RelayNotice, RelayRequest};
pub use request_cost::DiskAccess;
pub use retention::{CopyState, RetentionReport};
pub use roster::{
    MAX_FEATURE_LEVEL, MAX_ROSTER_SERVERS, Roster, RosterError, ServerEntry, ServerId, ServerState,
    SignedRoster, VerifiedRoster,
};
pub use selection::{rank_servers, select_servers};
pub use snapshot::*;
pub use sync::{SyncRound, SyncState, SyncStep};
pub use takeover::{Takeover, TakeoverStep};
pub use tombstone::{SignedTombstone, Tombstone};
pub use verification::is_valid_proposal;
pub use votes::{
    Confirmation, FastVotes, Rank, RecoveryBallot, RootCertificate, ServerVote, VoteCertificate,
    VotePhase, VoteSubject,
};
pub use witnessed_quorum::{MIN_UNREPORTED_READ_QUORUM, WitnessedQuorum};
