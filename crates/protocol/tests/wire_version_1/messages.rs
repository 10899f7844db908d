//! Each variant of wire version 1. Fields of one type have different values, so a swap shows.

use std::sync::Arc;

use truckee_format::*;
use truckee_protocol::*;

const FILE_ID: FileId = FileId(PublicKey([1; 32]));
const BALLOT: Ballot = Ballot { counter: 2, writer_id: 3 };
const EPOCH: Epoch = Epoch(4);
const NODE: NodeId = NodeId { level: 5, index: 6 };

fn attach_signature<T: Signable>(content: T) -> Signed<T> {
    Signed::from_parts(content, Signature([7; 64]))
}

fn build_hashes(byte: u8) -> Vec<Hash> {
    vec![Hash([byte; 32])]
}

fn build_credential() -> SignedCredential {
    attach_signature(Credential { key: PublicKey([8; 32]), role: Role::Manager, name: "m".into() })
}

fn build_placement() -> Arc<SignedPlacement> {
    let members = (0..10).map(|index| {
        let entry = ServerEntry {
            id: ServerId(PublicKey([index; 32])),
            name: String::new(),
            address: String::new(),
            rack: format!("r{index}"),
            state: ServerState::Active,
            weight: 1,
        };
        Member::new(&entry, Incarnation(9))
    });
    let placement = Placement::new(FILE_ID, EPOCH, Encoding::default(), 10, members.collect());
    let (placement, manager) = (placement.unwrap(), Some(build_credential()));
    Arc::new(attach_signature(PlacementCertificate { placement, manager }))
}

fn build_proposal() -> Arc<SignedProposal> {
    let body = ProposalBody {
        file_id: FILE_ID,
        version: Version(11),
        parent: Hash([12; 32]),
        write_id: WriteId(13),
        size: 14,
        deleted: false,
        metadata: EncryptedMetadata(vec![15]),
        changes: vec![Change { node: NODE, hash: Hash([16; 32]) }],
    };
    Arc::new(attach_signature(Proposal { ballot: attach_signature(BALLOT), body }))
}

fn build_root() -> Arc<SignedRoot> {
    let root = build_proposal().body.build_root(Encoding::default(), Hash([17; 32]));
    Arc::new(attach_signature(root).into())
}

fn build_placement_proposal() -> SignedPlacementProposal {
    let ballot = ManagerBallot {
        file_id: FILE_ID,
        epoch: EPOCH,
        ballot: BALLOT,
        manager: build_credential(),
    };
    let placement = build_placement().placement.clone();
    attach_signature(PlacementProposal { ballot: attach_signature(ballot), placement })
}

fn build_tombstone() -> Arc<SignedTombstone> {
    Arc::new(attach_signature(Tombstone { file_id: FILE_ID }))
}

fn build_announcement() -> Arc<SignedAnnouncement> {
    let server = ServerId(PublicKey([18; 32]));
    let quarantines = vec![Quarantine { server, remaining_seconds: 19, evidence: "e".into() }];
    Arc::new(attach_signature(Announcement { manager: build_credential(), quarantines }))
}

pub fn build_requests() -> impl Iterator<Item = Request> {
    use FileRequest::*;
    let (epoch, range, staging_id) = (EPOCH, SegmentRange::new(20, 21), StagingId(22));
    let run = RecordRun { first_segment: 23, records: vec![24].into() };
    let payload = Payload { staging: Some(staging_id), runs: vec![run.clone()] };
    let file_requests = [
        Create(build_placement()),
        Locate,
        Inspect,
        Promise { epoch, ballot: attach_signature(BALLOT) },
        Propose {
            epoch,
            parent: Some(build_root()),
            proposal: build_proposal(),
            payload,
            include_proof: true,
        },
        Commit { epoch, root: build_root() },
        ReadLatest { epoch, known_version: Version(25), range: Some(range) },
        ReadRange { view: View::Version(Version(26)), root: Some(build_root()), range },
        GetNodes { view: View::Accepted(Hash([27; 32])), root: None, nodes: vec![NODE] },
        GetRoots { newest: Version(28), count: 29 },
        Pin { pin_id: 30, root: build_root() },
        Unpin { pin_id: 31 },
        Stage { staging_id, step: StagingStep::Begin },
        Stage { staging_id, step: StagingStep::Append(run) },
        Stage { staging_id, step: StagingStep::Seal },
        Stage { staging_id, step: StagingStep::Discard },
        Scrub(range),
        PrepareTarget { placement: build_placement(), share_index: ShareIndex(3) },
        PromisePlacement(Box::new(build_placement_proposal().content.ballot)),
        ProposePlacement(Box::new(build_placement_proposal())),
        InstallPlacement { placement: build_placement(), previous: None },
        InstallTombstone(build_tombstone()),
    ];
    let server_requests = [
        Request::GetStatus,
        Request::ListShares { after: Some(FILE_ID) },
        Request::ExchangeAnnouncements(Some(build_announcement())),
    ];
    server_requests.into_iter().chain(file_requests.map(|request| Request::File(FILE_ID, request)))
}

fn build_replies() -> Vec<Reply> {
    use MembershipState::*;
    let acceptor = AcceptorReport {
        fast_votes: Default::default(),
        promised: Some(attach_signature(BALLOT)),
        accepted: Some(build_proposal()),
        latest_root: Some(build_root()),
        applied_version: Version(32),
    };
    let register = PlacementRegister {
        promised: Some(build_placement_proposal().content.ballot),
        accepted: Some(build_placement_proposal()),
    };
    let report = ShareReport {
        placement: build_placement(),
        previous_placement: None,
        share_index: ShareIndex(3),
        incarnation: Incarnation(33),
        membership_state: Target,
        voted_epoch: Some(EPOCH),
        acceptor: acceptor.clone(),
        register: PlacementRegister::default(),
    };
    let summaries =
        [Voting, Joining, Target, Retired, Released].map(|membership_state| ShareSummary {
            placement: build_placement(),
            membership_state,
            latest_version: Version(34),
            applied_version: Version(35),
            size: 36,
            stored_bytes: 37,
            deleted: true,
        });
    let data = RangeData {
        leaves: build_hashes(38),
        siblings: build_hashes(39),
        records: vec![40].into(),
    };
    let status = ServerStatus {
        capacity_bytes: 41,
        free_bytes: 42,
        share_count: 43,
        accepts_new_shares: true,
    };
    let proof = TreeProof { replaced: build_hashes(44), siblings: build_hashes(45) };
    vec![
        Reply::Done,
        Reply::Status(status),
        Reply::Shares(summaries.into()),
        Reply::Placement(build_placement()),
        Reply::Share(Box::new(report)),
        Reply::Promised { report: acceptor, has_space: true },
        Reply::Accepted { proof: Some(proof), has_space: false },
        Reply::Latest { version: Version(46), root: Some(build_root()), data: Some(data.clone()) },
        Reply::Range(data),
        Reply::Nodes(build_hashes(47)),
        Reply::Roots(vec![build_root()]),
        Reply::Register(Box::new(register)),
        Reply::Announcements(vec![build_announcement()]),
    ]
}

pub fn build_responses() -> impl Iterator<Item = Response> {
    use Refusal::*;
    let refusals = [
        NoSuchShare,
        Syncing,
        Moved(build_placement()),
        Preempted(attach_signature(BALLOT)),
        RegisterPreempted(Box::new(build_placement_proposal().content.ballot)),
        Superseded(build_root()),
        Behind,
        ViewUnavailable(Some(build_root())),
        StagingUnavailable,
        Damaged,
        DiskFull,
        Overloaded,
        Forbidden,
        Invalid("i".into()),
        StorageFailed("s".into()),
        Tombstoned(build_tombstone()),
    ];
    build_replies().into_iter().map(Ok).chain(refusals.map(Err))
}
