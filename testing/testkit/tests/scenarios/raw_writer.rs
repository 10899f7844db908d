//! A writer and a recovery coordinator whose every message a test sends itself.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;
use truckee_client::File;
use truckee_format::{
    Ballot, Capability, Entropy, NodeId, Payload, Proposal, ProposalBody, ProposalKind, RecordRun,
    SegmentCodec, ShareIndex, SignedBallot, SignedProposal, SignedRoot, SigningKey, StagingId,
    Version, WriteId, compute_changes,
};
use truckee_protocol::{
    AcceptorReport, Epoch, FileRequest, HeadReply, HeadRequest, Rank, RecoveryBallot,
    RecoveryRequest, RecoveryStep, Reply, Request, Response, SignedPlacement, StagingStep,
    TreeProof, VoteCertificate, VoteSubject,
};
use truckee_testkit::SimulatedGrid;
use truckee_transport::Lane;

use crate::support::{
    KIB, RawManager, assert_contents, create_filled_file, reopen_file, start_grid,
    wait_until_current,
};

/// A fast proposal for version 2 that replaces the first segments.
pub struct FastEdit {
    pub body: ProposalBody,
    payloads: Vec<Payload>,
    /// The whole file after the edit.
    pub contents: Vec<u8>,
}

impl FastEdit {
    /// Wraps a `body` that has no records and leaves the file empty.
    pub fn from_body(body: ProposalBody) -> Self {
        Self { body, payloads: vec![Payload::default(); 10], contents: Vec::new() }
    }
}

/// A file at version 1 on ten of 16 racks. Methods take share indexes.
pub struct RawWriter {
    pub grid: SimulatedGrid,
    pub file: File,
    /// The file that raw requests address.
    pub capability: Capability,
    /// The server of each share.
    pub holders: Vec<usize>,
    pub placement: Arc<SignedPlacement>,
    pub parent: Arc<SignedRoot>,
    pub old_contents: Vec<u8>,
    pub manager: RawManager,
}

impl RawWriter {
    pub async fn start() -> Self {
        Self::from_grid(start_grid(16, 0)).await
    }

    pub async fn from_grid(grid: SimulatedGrid) -> Self {
        let (file, old_contents) = create_filled_file(&grid, 12 * KIB).await;
        wait_until_current(&file).await;
        sleep(Duration::from_secs(5)).await;
        let (holders, manager) = (grid.list_holders(&file), RawManager::create(&grid, &file));
        let report = manager.inspect_share(&grid, holders[0]).await;
        let (placement, parent) = (report.placement, report.acceptor.latest_root.unwrap());
        Self {
            capability: file.get_capability().clone(),
            grid,
            file,
            holders,
            placement,
            parent,
            old_contents,
            manager,
        }
    }

    pub fn get_signing_key(&self) -> &Arc<SigningKey> {
        self.capability.get_write_key().unwrap().get_signing_key()
    }

    pub fn sign_ballot(&self, counter: u64) -> SignedBallot {
        self.get_signing_key().sign_record(Ballot { counter, writer_id: 1 }).into()
    }

    pub fn build_edit(&self, byte: u8) -> FastEdit {
        self.build_long_edit(byte, 4096)
    }

    pub fn build_long_edit(&self, byte: u8, length: usize) -> FastEdit {
        let mut contents = vec![byte; length];
        contents.extend(self.old_contents.iter().skip(length));
        let read_key = self.capability.get_read_key().unwrap();
        let codec = SegmentCodec::new(self.placement.encoding);
        let encoded = codec.encode_segments(
            read_key,
            &Entropy::from_seed([byte; 32]),
            0,
            &contents[..length],
        );
        let body = ProposalBody {
            size: contents.len() as u64,
            changes: compute_changes(0, &encoded.leaves),
            ..ProposalBody::from_parent(
                self.capability.get_file_id(),
                Some(&self.parent),
                WriteId(byte.into()),
                ProposalKind::Fast,
            )
        };
        let payloads = encoded.shares.iter().map(|records| {
            let run = RecordRun { first_segment: 0, records: records.to_vec().into() };
            Payload { staging: None, runs: vec![run] }
        });
        FastEdit { body, payloads: payloads.collect(), contents }
    }

    pub fn sign_proposal(&self, edit: &FastEdit, counter: u64) -> Arc<SignedProposal> {
        let proposal = Proposal {
            ballot: self.sign_ballot(counter),
            body: edit.body.clone(),
            is_repeated: false,
        };
        Arc::new(self.get_signing_key().sign_record(proposal))
    }

    pub fn sign_root(&self, edit: &FastEdit, proof: &TreeProof) -> Arc<SignedRoot> {
        let tree_root = proof.apply_changes(&self.parent.tree_root, &edit.body.changes).unwrap();
        Arc::new(
            self.get_signing_key()
                .sign_root(edit.body.build_root(self.placement.encoding, tree_root)),
        )
    }

    /// Sends `request` with a proof of the file's key.
    pub async fn send_request(&self, index: usize, request: FileRequest) -> Response {
        let (server, request) = (
            self.grid.get_server_id(self.holders[index]),
            Request::File(self.capability.get_file_id(), request),
        );
        let pool = self.manager.client.get_pool();
        pool.send(server, Lane::Interactive, request, Some(self.get_signing_key())).await.unwrap()
    }

    /// Sends `request` from the server of share 0.
    pub async fn send_as_member(&self, index: usize, request: FileRequest) -> Response {
        let (server, request) = (
            self.grid.get_server_id(self.holders[index]),
            Request::File(self.capability.get_file_id(), request),
        );
        let pool = self.grid.get_server_pool(self.holders[0]).unwrap();
        pool.send(server, Lane::Interactive, request, None).await.unwrap()
    }

    /// Moves the records of `edit` into a staging on each share in `indexes`.
    pub async fn stage_edit(&self, indexes: Range<usize>, edit: &mut FastEdit) {
        let staging_id = StagingId(1);
        for index in indexes {
            let run = edit.payloads[index].runs.remove(0);
            let chunks = run.records.chunks(256 * self.placement.encoding.record_bytes());
            let appends = (0..).step_by(256).zip(chunks).map(|(first_segment, records)| {
                StagingStep::Append(RecordRun { first_segment, records: records.to_vec().into() })
            });
            for step in [StagingStep::Begin].into_iter().chain(appends).chain([StagingStep::Seal]) {
                self.send_request(index, FileRequest::Stage { staging_id, step }).await.unwrap();
            }
            edit.payloads[index].staging = Some(staging_id);
        }
    }

    pub async fn send_promise(&self, index: usize, counter: u64) -> Response {
        self.send_request(
            index,
            FileRequest::Promise { epoch: Epoch(0), ballot: self.sign_ballot(counter) },
        )
        .await
    }

    pub async fn send_proposal(&self, index: usize, edit: &FastEdit, counter: u64) -> Response {
        let request = FileRequest::Propose {
            cache_lease: None,
            parent_siblings: Arc::default(),
            epoch: self.placement.epoch,
            parent: (edit.body.version > Version(1)).then(|| self.parent.clone()),
            proposal: self.sign_proposal(edit, counter),
            payload: edit.payloads[index].clone(),
            proof_subtrees: vec![NodeId::ROOT],
            expiry_unix_ms: None,
            uses_reserve: false,
        };
        self.send_request(index, request).await
    }

    /// Makes the shares in `indexes` accept `edit`, and returns its tree proof.
    pub async fn propose_edit(
        &self,
        indexes: Range<usize>,
        edit: &FastEdit,
        counter: u64,
    ) -> TreeProof {
        let mut tree_proof = None;
        for index in indexes {
            match self.send_proposal(index, edit, counter).await {
                Ok(Reply::Accepted { proof, .. }) => tree_proof = proof,
                other => panic!("expected an acceptance from share {index}, got {other:?}"),
            }
        }
        tree_proof.unwrap()
    }

    pub async fn send_confirmation(&self, index: usize, edit: &FastEdit, counter: u64) -> Response {
        let subject =
            VoteSubject::new(Epoch(0), Rank::from(&self.sign_ballot(counter)), &edit.body);
        self.send_request(
            index,
            FileRequest::Confirm(Arc::new(self.get_signing_key().sign_record(subject))),
        )
        .await
    }

    pub async fn read_head(&self, index: usize, awaited_version: Option<Version>) -> HeadReply {
        let request =
            HeadRequest { epoch: self.placement.epoch, awaited_version, ..HeadRequest::default() };
        match self.send_request(index, FileRequest::ReadHead(request)).await {
            Ok(Reply::Head(head)) => *head,
            other => panic!("expected a head from share {index}, got {other:?}"),
        }
    }

    pub async fn collect_reports(
        &self,
        indexes: Range<usize>,
    ) -> BTreeMap<ShareIndex, AcceptorReport> {
        let mut reports = BTreeMap::new();
        for index in indexes {
            reports.insert(ShareIndex(index as u8), self.read_head(index, None).await.report);
        }
        reports
    }

    /// Builds the promise step for the recovery ballot (`promised_counter`, `origin_counter`).
    pub fn build_recovery(
        &self,
        edit: &FastEdit,
        promised_counter: u64,
        origin_counter: u64,
    ) -> RecoveryRequest {
        let ballot = RecoveryBallot {
            promised: self.sign_ballot(promised_counter),
            origin: self.sign_proposal(edit, origin_counter),
        };
        let (parent, ballot) = (Some(self.parent.clone()), Arc::new(ballot));
        RecoveryRequest { epoch: Epoch(0), parent, ballot, step: RecoveryStep::Promise }
    }

    /// Makes the shares in `indexes` grant `request`.
    pub async fn collect_votes(
        &self,
        indexes: Range<usize>,
        request: &RecoveryRequest,
    ) -> Arc<VoteCertificate> {
        let mut signatures = Vec::new();
        for index in indexes {
            match self.send_as_member(index, FileRequest::Recover(request.clone())).await {
                Ok(Reply::Vote(signature)) => signatures.push((ShareIndex(index as u8), signature)),
                other => panic!("expected a vote from share {index}, got {other:?}"),
            }
        }
        let (subject, placement) = (request.build_vote().subject, self.placement.clone());
        Arc::new(VoteCertificate { subject, placement, signatures })
    }

    /// Asserts that a new client reads `expected`, and that another one can then write on top of it.
    pub async fn assert_readable_and_writable(&self, expected: &[u8]) {
        assert_contents(&reopen_file(&self.grid, &self.file).await, expected).await;
        reopen_file(&self.grid, &self.file).await.write(8 * KIB, vec![0xee; 4096]).await.unwrap();
        let expected = [&expected[..8192], &[0xee; 4096], &expected[12288..]].concat();
        assert_contents(&reopen_file(&self.grid, &self.file).await, &expected).await;
    }
}
