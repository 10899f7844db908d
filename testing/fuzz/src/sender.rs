//! A writer and manager that builds valid requests, mutates them, and signs them again.

use std::sync::Arc;

use futures::future::join_all;
use truckee_format::{
    Ballot, BallotRecord, Capability, Change, Encoding, Hash, NodeId, Payload, Proposal,
    ProposalBody, ProposalKind, RecordRun, SegmentCodec, SegmentRange, ShareIndex, Signable,
    Signed, SignedBallot, SigningKey, StagingId, View, WriteId, WriteKey, compute_changes,
};
use truckee_protocol::{
    Announcement, Epoch, FileRequest, HeadRequest, Incarnation, ManagerBallot, Member, Placement,
    PlacementCertificate, PlacementProposal, Quarantine, Reply, Request, Role, ServerId,
    ShareReport, SignedPlacement, StagingStep, Tombstone,
};
use truckee_testkit::{SimulatedClient, SimulatedGrid};
use truckee_transport::Lane;

use crate::choices::Choices;
use crate::mutation::{MUTATION_SCRIPT_BYTES, mutate_value};

pub(crate) struct Sender<'a> {
    grid: &'a SimulatedGrid,
    client: SimulatedClient,
    pub(crate) choices: Choices<'a>,
    pub(crate) key: WriteKey,
    /// The most advanced state that a share has reported.
    report: ShareReport,
}

fn sign_again<T: Signable + Clone>(record: &mut Signed<T>, key: &SigningKey) {
    *record = key.sign_record(record.content.clone());
}

/// Sends to all `requests`' servers at once, and returns the successful replies.
async fn send_requests(
    client: &SimulatedClient,
    key: &WriteKey,
    requests: impl Iterator<Item = (ServerId, Request)>,
) -> Vec<Reply> {
    let key = Some(key.get_signing_key());
    let calls = requests
        .map(|(server, request)| client.get_pool().send(server, Lane::Interactive, request, key));
    join_all(calls).await.into_iter().flatten().flatten().collect()
}

async fn query_servers(client: &SimulatedClient, key: &WriteKey, query: FileRequest) -> Vec<Reply> {
    let (roster, request) =
        (client.get_pool().get_roster(), Request::File(key.get_file_id(), query));
    send_requests(client, key, roster.servers.iter().map(|entry| (entry.id, request.clone()))).await
}

async fn fetch_report(client: &SimulatedClient, key: &WriteKey) -> Option<ShareReport> {
    let replies = query_servers(client, key, FileRequest::Inspect).await;
    let reports = replies.into_iter().filter_map(|reply| match reply {
        Reply::Share(report) => Some(*report),
        _ => None,
    });
    reports.max_by_key(|ShareReport { placement, acceptor, .. }| {
        (placement.epoch, acceptor.applied_version, acceptor.accepted.is_some())
    })
}

impl<'a> Sender<'a> {
    /// The number of steps that [`Sender::run_step`] knows.
    pub(crate) const STEP_COUNT: usize = 20;

    pub(crate) async fn connect(
        grid: &'a SimulatedGrid,
        capability: &Capability,
        choices: Choices<'a>,
    ) -> Self {
        let client = grid.create_client_with_role(Role::Manager);
        let key = capability.get_write_key().expect("the capability can write").clone();
        let report = fetch_report(&client, &key).await.expect("the file exists");
        Self { grid, client, choices, key, report }
    }

    async fn refresh_report(&mut self) {
        if let Some(report) = fetch_report(&self.client, &self.key).await {
            self.report = report;
        }
    }

    fn sign_placement(&self, mut certificate: PlacementCertificate) -> Arc<SignedPlacement> {
        let Placement { file_id, epoch, encoding, roster_serial, .. } = certificate.placement;
        let members = certificate.members.clone();
        // With matching quorums, a mutated encoding or member passes the server's validation.
        if let Ok(placement) = Placement::new(file_id, epoch, encoding, roster_serial, members) {
            certificate.placement = placement;
        }
        let key = if epoch == Epoch(0) { self.key.get_signing_key() } else { &self.client.key };
        Arc::new(key.sign_record(certificate))
    }

    fn sign_request(&self, request: &mut FileRequest) {
        let (file_key, manager_key) = (self.key.get_signing_key(), &self.client.key);
        let sign_ballot = |ballot: &mut SignedBallot| {
            *ballot = file_key
                .sign_record(BallotRecord { ballot: ballot.content, priority: ballot.priority })
                .into();
        };
        match request {
            FileRequest::Promise { ballot, .. } => sign_ballot(ballot),
            FileRequest::Propose { parent, proposal, .. } => {
                parent
                    .iter_mut()
                    .for_each(|root| *root = Arc::new(file_key.sign_root(root.content.clone())));
                sign_ballot(&mut Arc::make_mut(proposal).content.ballot);
                sign_again(Arc::make_mut(proposal), file_key);
            }
            FileRequest::Commit { root, .. }
            | FileRequest::Pin { root, .. }
            | FileRequest::ReadRange { root: Some(root), .. }
            | FileRequest::GetNodes { root: Some(root), .. } => {
                *root = Arc::new(file_key.sign_root(root.content.clone()));
            }
            FileRequest::Create { placement, .. }
            | FileRequest::PrepareTarget { placement, .. }
            | FileRequest::InstallPlacement { placement, .. } => {
                *placement = self.sign_placement(placement.content.clone());
            }
            FileRequest::PromisePlacement(ballot) => sign_again(ballot, manager_key),
            FileRequest::ProposePlacement(proposal) => {
                sign_again(&mut proposal.content.ballot, manager_key);
                sign_again(proposal, manager_key);
            }
            _ => {}
        }
    }

    /// Sends each request to its server. All get the same mutations, so that a quorum may accept
    /// them, and some may be dropped, so that shares fall behind.
    async fn send_mutated(&mut self, mut requests: Vec<(ServerId, FileRequest)>) -> Vec<Reply> {
        let mutation_count = self.choices.choose_item(&[0, 0, 0, 0, 1, 1, 1, 2]);
        let script = self.choices.split_script(MUTATION_SCRIPT_BYTES * mutation_count);
        for _ in 0..self.choices.choose_item(&[0, 0, 0, 0, 0, 1, 1, 4]).min(requests.len()) {
            requests.remove(self.choices.choose_index(requests.len()));
        }
        for (_, request) in requests.iter_mut().filter(|_| mutation_count > 0) {
            let mut choices = script;
            (0..mutation_count).for_each(|_| mutate_value(request, &mut choices));
            self.sign_request(request);
        }
        let file_id = self.key.get_file_id();
        let requests =
            requests.into_iter().map(|(server, request)| (server, Request::File(file_id, request)));
        send_requests(&self.client, &self.key, requests).await
    }

    async fn send_to_members(&mut self, build_request: impl Fn(usize) -> FileRequest) {
        let members = self.report.placement.members.iter().enumerate();
        let requests = members.map(|(index, member)| (member.server, build_request(index)));
        self.send_mutated(requests.collect()).await;
    }

    async fn send_to_all(&mut self, request: FileRequest) -> Vec<Reply> {
        let servers = self.grid.get_roster().content.servers;
        self.send_mutated(servers.iter().map(|entry| (entry.id, request.clone())).collect()).await
    }

    /// Sends mutations of a recorded `request` to all servers. A request about a file goes to the sender's.
    pub(crate) async fn replay_request(&mut self, mut request: Request) {
        if let Request::File(_, request) = request {
            return drop(self.send_to_all(request).await);
        }
        mutate_value(&mut request, &mut self.choices);
        let servers = self.grid.get_roster().content.servers.into_iter();
        send_requests(&self.client, &self.key, servers.map(|it| (it.id, request.clone()))).await;
    }

    /// Has the shares promise a new ballot and accept a proposal under it.
    pub(crate) async fn propose_version(&mut self, is_staged: bool) {
        self.refresh_report().await;
        let (entropy, acceptor) = (self.client.get_entropy().clone(), self.report.acceptor.clone());
        let Placement { file_id, epoch, encoding, .. } = self.report.placement.placement;
        let counter = acceptor.promised.map_or(1, |ballot| ballot.counter.saturating_add(1));
        let ballot: SignedBallot =
            self.key.get_signing_key().sign_record(Ballot { counter, writer_id: 1 }).into();
        self.send_to_members(|_| FileRequest::Promise { epoch, ballot: ballot.clone() }).await;

        let first_segment = self.choices.choose_item(&[1023, 0, 62, 4095, (1 << 30) - 3]);
        let plaintext = vec![1; self.choices.choose_item(&[9000, 1, 4097])];
        let (codec, read_key) = (SegmentCodec::new(encoding), self.key.get_read_key());
        let encoded = codec.encode_segments(read_key, &entropy, first_segment, &plaintext);
        let mut changes = compute_changes(first_segment, &encoded.leaves);
        if self.choices.choose_one_in(3) {
            let level = self.choices.choose_index(30) as u8;
            changes.push(Change { node: NodeId { level, index: 1 }, hash: Hash::HOLE });
            changes.sort_by_key(|change| change.node.get_segments().start);
        }
        let build_run = |index: usize| RecordRun {
            first_segment,
            records: encoded.shares[index].to_vec().into(),
        };
        let staging_id = StagingId(entropy.generate_u128());
        if is_staged {
            let build_request = |step| FileRequest::Stage { staging_id, step };
            self.send_to_members(|_| build_request(StagingStep::Begin)).await;
            self.send_to_members(|index| build_request(StagingStep::Append(build_run(index))))
                .await;
            self.send_to_members(|_| build_request(StagingStep::Seal)).await;
        }
        let parent = acceptor.latest_root;
        let body = ProposalBody {
            size: parent.as_ref().map_or(0, |root| root.size).max(8 << 20),
            metadata: self.key.get_read_key().encrypt_metadata(&[], &entropy),
            changes,
            ..ProposalBody::from_parent(
                file_id,
                parent.as_deref(),
                WriteId(entropy.generate_u128()),
                ProposalKind::Legacy,
            )
        };
        let proposal = Arc::new(self.key.get_signing_key().sign_record(Proposal {
            ballot,
            body,
            is_repeated: false,
        }));
        self.send_to_members(|index| FileRequest::Propose {
            cache_lease: None,
            parent_siblings: Arc::default(),
            epoch,
            parent: parent.clone(),
            proposal: proposal.clone(),
            payload: match is_staged {
                true => Payload { staging: Some(staging_id), runs: Vec::new() },
                false => Payload { staging: None, runs: vec![build_run(index)] },
            },
            proof_subtrees: Vec::from_iter((index < 2).then_some(NodeId::ROOT)),
            expiry_unix_ms: None,
            uses_reserve: false,
        })
        .await;
    }

    /// Commits the proposal that a share has accepted, with any mutations that it has.
    pub(crate) async fn commit_version(&mut self) {
        self.refresh_report().await;
        let Some(proposal) = self.report.acceptor.accepted.clone() else { return };
        let view = View::Accepted(proposal.body.compute_digest());
        let query = FileRequest::GetNodes { view, root: None, nodes: vec![NodeId::ROOT] };
        let replies = query_servers(&self.client, &self.key, query).await;
        let Some(Reply::Nodes(hashes)) = replies.first() else { return };
        let Placement { epoch, encoding, .. } = self.report.placement.placement;
        let root = proposal.body.build_root(encoding, hashes[0]);
        let root = Arc::new(self.key.get_signing_key().sign_root(root));
        self.send_to_members(|_| FileRequest::Commit { epoch, root: root.clone() }).await;
    }

    /// Creates a file without a version. If that succeeds, later steps use it.
    async fn create_file(&mut self) {
        let (needed, total, liars) = self.choices.choose_item(&[(2, 6, 1), (1, 4, 0), (4, 7, 0)]);
        let segment_bytes = self.choices.choose_item(&[4096, 4096, 64 << 10, 1 << 20]);
        let encoding = Encoding::new(needed, total, liars, segment_bytes).unwrap();
        let (key, roster) = (WriteKey::generate(self.client.get_entropy()), self.grid.get_roster());
        let entries = roster.servers.iter().take(total.into());
        let members = entries.map(|entry| Member::new(entry, Incarnation::CREATED)).collect();
        let placement =
            Placement::new(key.get_file_id(), Epoch(0), encoding, roster.serial, members).unwrap();
        let previous_key = std::mem::replace(&mut self.key, key);
        let placement = self.sign_placement(PlacementCertificate { placement, manager: None });
        self.send_to_all(FileRequest::Create { placement, uses_reserve: false, needs_sync: false })
            .await;
        match fetch_report(&self.client, &self.key).await {
            Some(report) => self.report = report,
            None => self.key = previous_key,
        }
    }

    /// Moves a share to a server that holds none.
    async fn move_share(&mut self) {
        let (current, roster) = (self.report.placement.clone(), self.grid.get_roster());
        let mut entries = roster.servers.iter();
        let Some(target) = entries.find(|entry| current.find_share_index(&entry.id).is_none())
        else {
            return;
        };
        let share_index = ShareIndex(self.choices.choose_index(current.members.len()) as u8);
        let request = FileRequest::PrepareTarget { placement: current.clone(), share_index };
        let replies = self.send_mutated(vec![(target.id, request)]).await;
        let Some(Reply::Share(report)) = replies.first() else { return };
        let mut placement =
            Placement { epoch: current.epoch.get_next(), ..current.placement.clone() };
        placement.members[share_index.as_usize()] = Member::new(target, report.incarnation);

        let (manager, manager_key) = (self.client.credential.clone(), self.client.key.clone());
        let ballot = manager_key.sign_record(ManagerBallot {
            file_id: current.file_id,
            epoch: current.epoch,
            ballot: Ballot { counter: 1, writer_id: 1 },
            manager: manager.clone(),
        });
        self.send_to_all(FileRequest::PromisePlacement(Box::new(ballot.clone()))).await;
        let proposal = PlacementProposal { ballot, placement: placement.clone() };
        let proposal = Box::new(manager_key.sign_record(proposal));
        self.send_to_all(FileRequest::ProposePlacement(proposal)).await;
        let placement =
            self.sign_placement(PlacementCertificate { placement, manager: Some(manager) });
        self.send_to_all(FileRequest::InstallPlacement { placement, previous: Some(current) })
            .await;
    }

    async fn send_manager_requests(&mut self) {
        let (manager, server) = (self.client.credential.clone(), self.grid.get_server_id(0));
        let quarantine = Quarantine { server, remaining_seconds: 60, evidence: "test".into() };
        let mut announcement = Announcement { manager, quarantines: vec![quarantine] };
        mutate_value(&mut announcement, &mut self.choices);
        let announcement = Arc::new(self.client.key.sign_record(announcement));
        let requests = [
            Request::GetStatus,
            Request::GetPaddedStatus(truckee_protocol::ProbePadding),
            Request::ListShares { after: None },
            Request::ExchangeAnnouncements(Some(announcement)),
        ];
        send_requests(&self.client, &self.key, requests.into_iter().map(|it| (server, it))).await;
    }

    /// Runs the exchange with the index `step`.
    pub(crate) async fn run_step(&mut self, step: usize) {
        self.refresh_report().await;
        let (epoch, acceptor) = (self.report.placement.epoch, self.report.acceptor.clone());
        let (version, root) = (acceptor.applied_version, acceptor.latest_root);
        let view = match acceptor.accepted.filter(|_| self.choices.choose_one_in(2)) {
            Some(proposal) => View::Accepted(proposal.body.compute_digest()),
            None => View::Version(version),
        };
        let start = self.choices.choose_item(&[0, 61, 1022, (1 << 30) - 4]);
        let range = SegmentRange::new(start, start + self.choices.choose_item(&[1, 4]));
        let nodes = vec![NodeId::from_segment(start), NodeId { level: 7, index: 0 }, NodeId::ROOT];
        let request = match step {
            0 => FileRequest::ReadHead(HeadRequest {
                cache_lease: None,
                epoch,
                known_version: version,
                range: Some(range),
                ..HeadRequest::default()
            }),
            1 => FileRequest::ReadRange { view, root, range, omissions: Default::default() },
            2 => FileRequest::GetNodes { view, root, nodes },
            3 if self.choices.choose_one_in(2) => FileRequest::GetVotes(version),
            3 => FileRequest::GetRoots { newest: version, count: 3 },
            4 if let Some(root) = root => FileRequest::Pin { pin_id: 1, root },
            4 | 5 => FileRequest::Unpin { pin_id: 1 },
            6 => FileRequest::Scrub(range),
            7 => return self.send_manager_requests().await,
            8 | 9 => return self.propose_version(step == 9).await,
            10..16 => {
                self.propose_version(step % 2 == 1).await;
                return self.commit_version().await;
            }
            16 | 17 => return self.move_share().await,
            18 => return self.create_file().await,
            _ => {
                let tombstone = Tombstone { file_id: self.key.get_file_id() };
                let tombstone = self.grid.get_authority().sign_record(tombstone);
                FileRequest::InstallTombstone(Arc::new(tombstone))
            }
        };
        self.send_to_all(request).await;
    }
}
