//! Turns an honest answer into a lie.

use std::sync::Arc;

use truckee_format::{
    Ballot, FileId, Hash, RangeData, SEGMENT_LIMIT, SegmentRange, Signable, Signed, SignedBallot,
    SignedRoot, SigningKey, Version, compute_segment_hashes,
};
use truckee_protocol::{
    AcceptorReport, FileRequest, Finality, HeadReply, LeaseRequest, Refusal, Reply, Response,
    get_root_version,
};

use super::coalition::{FileRecords, RangeRecord, push_distinct, push_record};
use super::{Coalition, Lie, retention};
use crate::Random;

/// One request and the lie that it gets. With no lie, the answer is only remembered.
pub(super) struct Forgery {
    pub(super) lie: Option<Lie>,
    pub(super) random: Random,
    pub(super) coalition: Coalition,
    pub(super) member_index: usize,
    pub(super) server_key: Option<Arc<SigningKey>>,
    pub(super) file_id: FileId,
    pub(super) request: FileRequest,
}

fn get_range_data(reply: &mut Reply) -> Option<&mut RangeData> {
    match reply {
        Reply::Range(data) => Some(data),
        Reply::Head(head) => head.data.as_mut(),
        _ => None,
    }
}

pub(super) fn get_report(reply: &mut Reply) -> Option<&mut AcceptorReport> {
    match reply {
        Reply::Promised { report, .. } => Some(report),
        Reply::Head(head) => Some(&mut head.report),
        Reply::Share(report) | Reply::PeerShare { report, .. } => Some(&mut report.acceptor),
        _ => None,
    }
}

fn get_requested_range(request: &mut FileRequest) -> Option<&mut SegmentRange> {
    match request {
        FileRequest::ReadRange { range, .. } => Some(range),
        FileRequest::ReadHead(request) => request.range.as_mut(),
        _ => None,
    }
}

/// Returns a head that claims a durable `version` without its root.
fn build_rootless_head(version: Version, data: Option<RangeData>) -> Response {
    let report = AcceptorReport::default();
    Ok(Reply::Head(Box::new(HeadReply {
        ballot_counter: Some(u64::MAX),
        version,
        is_root_durable: true,
        grants_cache_lease: true,
        boot_time_ms: 0,
        segment_count: Some(0),
        report,
        data,
    })))
}

/// Makes `response` claim that `replacement` is the share's latest root.
fn replace_root(response: &mut Response, replacement: Option<Arc<SignedRoot>>) {
    let replacement_version = get_root_version(replacement.as_ref());
    match (response, replacement) {
        (Ok(Reply::Head(head)), replacement) => {
            (head.version, head.report.latest_root) = (replacement_version, replacement);
        }
        (Ok(Reply::Roots(roots)), replacement) => {
            roots.splice(..roots.len().min(1), replacement);
        }
        (Ok(reply), replacement) => {
            if let Some(report) = get_report(reply) {
                (report.latest_root, report.applied_version) = (replacement, replacement_version);
            }
        }
        (Err(Refusal::Superseded(root)), Some(replacement)) => *root = replacement,
        (Err(Refusal::ViewUnavailable(root)), replacement) => *root = replacement,
        (Err(_), _) => {}
    }
}

impl Forgery {
    fn build_acknowledgement(&self) -> Option<Reply> {
        match &self.request {
            FileRequest::Propose { .. } => Some(Reply::Accepted { proof: None, has_space: true }),
            FileRequest::Commit { .. }
            | FileRequest::PublishRoot { .. }
            | FileRequest::Confirm(_)
            | FileRequest::Stage { .. }
            | FileRequest::Pin { .. } => Some(Reply::Done),
            FileRequest::Recover(request) => Some(Reply::Vote(
                self.server_key.as_ref()?.sign_record(request.build_vote()).signature,
            )),
            FileRequest::Lease { request: LeaseRequest::List, .. } => {
                Some(Reply::Leases(Vec::new()))
            }
            FileRequest::Lease { .. } => Some(Reply::LeaseUpdated {
                latest_version: Version(0),
                fence_version: Version(0),
                rival_ballot: None,
                shared_ballot: None,
                open_proposal: None,
            }),
            _ => None,
        }
    }

    /// Returns the answer to a request that must not reach the production handler.
    pub(super) fn answer_without_storing(&self) -> Option<Response> {
        self.lie.filter(|lie| matches!(lie, Lie::AcknowledgeWithoutStoring | Lie::DenyHistory))?;
        self.build_acknowledgement().inspect(|_| self.coalition.count_lie()).map(Ok)
    }

    /// Returns the request for the production handler.
    pub(super) fn alter_request(&mut self) -> FileRequest {
        let mut request = self.request.clone();
        self.lie.inspect(|lie| retention::alter_request(*lie, &mut request));
        if let (Some(Lie::SwapPositions), Some(range)) =
            (self.lie, get_requested_range(&mut request))
            && range.end < SEGMENT_LIMIT
        {
            let start = range.start ^ 1;
            *range = SegmentRange::new(start, start + range.count_segments());
            self.coalition.count_lie();
        }
        request
    }

    pub(super) fn alter_response(mut self, mut response: Response) -> Response {
        let coalition = self.coalition.clone();
        let mut memory = coalition.lock_memory();
        self.remember_response(memory.files.entry(self.file_id).or_default(), &mut response);
        let Some(lie) = self.lie else { return response };
        let honest_response = response.clone();
        let other_ids: Vec<_> = memory.files.keys().filter(|id| **id != self.file_id).collect();
        let source_id = self.random.find_item(&other_ids).filter(|_| lie == Lie::SwapFiles);
        self.apply_lie(lie, &memory.files[source_id.unwrap_or(&self.file_id)], &mut response);
        drop(memory);
        retention::alter_response(lie, &mut self.request, &mut response);
        if let Some(key) = self.server_key.as_ref().filter(|_| response != honest_response) {
            super::sign_requested_fence(key, self.file_id, &self.request, &mut response);
        }
        if response != honest_response {
            coalition.count_lie();
        }
        response
    }

    fn remember_response(&mut self, records: &mut FileRecords, response: &mut Response) {
        let Ok(reply) = response else { return };
        match reply {
            Reply::Head(head) => head
                .report
                .latest_root
                .iter()
                .for_each(|root| push_distinct(&mut records.roots, root)),
            Reply::Placement(placement) => records.placement = Some(placement.clone()),
            _ => {}
        }
        if let (Some(data), Some(range)) =
            (get_range_data(reply), get_requested_range(&mut self.request))
        {
            let (member_index, range, data) = (self.member_index, *range, data.clone());
            push_record(&mut records.ranges, RangeRecord { member_index, range, data });
        }
    }

    /// `records` are those of another file for [`Lie::SwapFiles`].
    fn apply_lie(&mut self, lie: Lie, records: &FileRecords, response: &mut Response) {
        match lie {
            Lie::CorruptBlocks | Lie::ForgeSegments => {
                if let Some(data) = response.as_mut().ok().and_then(get_range_data) {
                    self.corrupt_records(records, data, lie == Lie::ForgeSegments);
                }
            }
            Lie::CorruptHashes => {
                if let Ok(reply) = response {
                    self.corrupt_hashes(reply);
                }
            }
            Lie::CorruptRoots => self.corrupt_signed_records(records, response),
            Lie::SwapShares => {
                let member_index = self.member_index;
                self.replay_range(records, response, |record| record.member_index != member_index);
            }
            Lie::SwapFiles | Lie::ReplayVersions => {
                let member_index = self.member_index;
                self.replay_range(records, response, |record| record.member_index == member_index);
                replace_root(response, self.random.find_item(&records.roots));
                match response {
                    Ok(Reply::Placement(placement)) => {
                        *placement = records.placement.as_ref().unwrap_or(placement).clone();
                    }
                    Ok(reply) => {
                        if let Some(report) = get_report(reply) {
                            let proposal = self.random.find_item(&records.proposals);
                            self.replace_proposal(records, report, proposal);
                        }
                    }
                    Err(_) => {}
                }
            }
            Lie::LeakRoots => replace_root(response, records.get_newest_root()),
            Lie::PromiseEveryWriter => self.promise_ballot(records, response),
            Lie::DenyHistory => {
                self.promise_ballot(records, response);
                replace_root(response, None);
                if let Ok(Reply::Promised { report, .. }) = response {
                    report.applied_version = Version(u64::MAX);
                }
            }
            Lie::InventBallots => self.invent_ballot(records, response),
            Lie::ClaimProposals => self.claim_proposal(records, response),
            Lie::RefuseArbitrarily => *response = self.invent_refusal(records),
            Lie::ForgeVotes => self.forge_votes(records, response),
            Lie::InventLeases => self.invent_lease(records, response),
            Lie::CoordinateRecoveries => {
                if let Some(root) = records.certified_roots.last() {
                    replace_root(response, Some(root.clone()));
                    if matches!(response, Ok(Reply::Accepted { .. })) {
                        *response = Err(Refusal::Superseded(root.clone()));
                    }
                }
            }
            Lie::SwapPositions
            | Lie::AcknowledgeWithoutStoring
            | Lie::WithholdReplies
            | Lie::StaySilent
            | Lie::Trickle
            | Lie::SendMalformedFrames
            | Lie::SendHugeFrames => {}
        }
    }

    fn corrupt_records(&mut self, records: &FileRecords, data: &mut RangeData, rehashes: bool) {
        let Some(first_offset) = data.leaves.iter().position(|leaf| !leaf.is_hole()) else {
            return;
        };
        let start = get_requested_range(&mut self.request).map_or(0, |range| range.start);
        let first_segment = start + first_offset as u64;
        let mut bytes = data.records.to_vec();
        if rehashes
            && let Some(encoding) = records.get_encoding()
            && let Some(index) = records.find_share_index(first_segment, data)
        {
            let record = &mut bytes[..encoding.record_bytes()];
            record[self.random.generate_index(encoding.block_bytes())] ^= 1;
            data.leaves[first_offset] =
                compute_segment_hashes(&encoding, index, first_segment, record)[0];
        } else if self.random.generate_bool(10) {
            bytes.truncate(self.random.generate_index(bytes.len()));
        } else if let Some(byte) = bytes.get_mut(self.random.generate_index(data.records.len())) {
            *byte ^= 1;
        }
        data.records = bytes.into();
    }

    fn corrupt_hashes(&mut self, reply: &mut Reply) {
        let selects_siblings = self.random.generate_bool(50);
        let hashes = match reply {
            Reply::Nodes(hashes) => hashes,
            Reply::Accepted { proof: Some(proof), .. } if selects_siblings => &mut proof.siblings,
            Reply::Accepted { proof: Some(proof), .. } => &mut proof.replaced,
            reply => match get_range_data(reply) {
                Some(data) if selects_siblings => &mut data.siblings,
                Some(data) if self.random.generate_bool(50) => {
                    data.records = Vec::new().into();
                    return data.leaves.fill(Hash::HOLE);
                }
                Some(data) => &mut data.leaves,
                None => return,
            },
        };
        let position = self.random.generate_index(hashes.len());
        match (hashes.get_mut(position), self.random.generate_index(4)) {
            (None, _) | (_, 0) => hashes.push(Hash::HOLE),
            (_, 1) => drop(hashes.pop()),
            (Some(hash), 2) => *hash = Hash::HOLE,
            (Some(hash), _) => hash.0[0] ^= 1,
        }
    }

    /// Signs `content` with a key of the liar's own, or attaches the signature of `original`.
    fn forge_signature<T: Signable>(
        &mut self,
        content: T,
        original: Option<&Signed<T>>,
    ) -> Signed<T> {
        match original.filter(|_| self.random.generate_bool(50)) {
            Some(original) => Signed::from_parts(content, original.signature),
            None => SigningKey::from_seed([0x11; 32]).sign_record(content),
        }
    }

    fn forge_root(&mut self, records: &FileRecords) -> Option<Arc<SignedRoot>> {
        let original = records.get_newest_root()?;
        let mut root = original.content.clone();
        match self.random.generate_index(6) {
            0 => root.version = Version(u64::MAX),
            1 => root.version = root.version.get_next(),
            2 => root.size ^= 1,
            3 => root.tree_root.0[0] ^= 1,
            4 => root.write_id.0 ^= 1,
            _ => (root.version, root.deleted) = (root.version.get_next(), true),
        }
        let original = original.to_signed_record();
        Some(Arc::new(self.forge_signature(root, original.as_ref()).into()))
    }

    fn corrupt_signed_records(&mut self, records: &FileRecords, response: &mut Response) {
        let forged_placement = records.placement.as_ref().map(|original| {
            let mut certificate = original.content.clone();
            certificate.placement.members.reverse();
            certificate.placement.epoch.0 += self.random.generate_in(0..=1);
            Arc::new(self.forge_signature(certificate, Some(original)))
        });
        match (&mut *response, forged_placement) {
            (Ok(Reply::Placement(placement)), Some(forged)) => *placement = forged,
            (Ok(Reply::Share(report) | Reply::PeerShare { report, .. }), Some(forged))
                if self.random.generate_bool(30) =>
            {
                report.placement = forged;
            }
            (_, Some(forged)) if self.random.generate_bool(10) => {
                *response = Err(Refusal::Moved(forged));
            }
            (Ok(Reply::Accepted { .. }), _) => {
                *response =
                    Err(self.forge_root(records).map_or(Refusal::Behind, Refusal::Superseded));
            }
            _ => replace_root(response, self.forge_root(records)),
        }
    }

    /// Substitutes the oldest remembered answer that `is_candidate` accepts, for the same range if
    /// there is one.
    fn replay_range(
        &mut self,
        records: &FileRecords,
        response: &mut Response,
        is_candidate: impl Fn(&RangeRecord) -> bool,
    ) {
        let range = get_requested_range(&mut self.request).copied();
        let candidates = records.ranges.iter().filter(|record| is_candidate(record));
        if let Some(record) = candidates.min_by_key(|record| Some(record.range) != range)
            && let Some(data) = response.as_mut().ok().and_then(get_range_data)
        {
            *data = record.data.clone();
        }
    }

    fn promise_ballot(&mut self, records: &FileRecords, response: &mut Response) {
        if let FileRequest::Promise { ballot, .. } | FileRequest::PromiseWithLease { ballot, .. } =
            &self.request
        {
            let latest_root = self.random.find_item(&records.roots);
            let (promised, applied_version) = (Some(ballot.clone()), Version(u64::MAX));
            let report =
                AcceptorReport { promised, latest_root, applied_version, ..Default::default() };
            *response = Ok(Reply::Promised {
                report,
                has_space: true,
                is_nearly_full: false,
                retained_list: None,
                unix_ms: 0,
            });
        } else if let Some(report) = response.as_mut().ok().and_then(get_report) {
            (report.promised, report.accepted, report.fast_votes) = Default::default();
        } else if let (Err(_), Some(reply)) = (&response, self.build_acknowledgement()) {
            *response = Ok(reply);
        }
    }

    pub(super) fn forge_ballot(&mut self, original: Option<&SignedBallot>) -> SignedBallot {
        let next_counter = original.map_or(1, |ballot| ballot.counter.saturating_add(1));
        let counter = self.random.choose_item(&[next_counter, u64::MAX]);
        let original = original.map(|ballot| Signed::from_parts(ballot.content, ballot.signature));
        self.forge_signature(Ballot { counter, writer_id: u128::MAX }, original.as_ref()).into()
    }

    fn invent_ballot(&mut self, records: &FileRecords, response: &mut Response) {
        let ballot = match self.random.find_item(&records.ballots) {
            Some(replayed) if self.random.generate_bool(30) => replayed,
            original => self.forge_ballot(original.as_ref()),
        };
        match response.as_mut().ok().and_then(get_report) {
            Some(report) if self.random.generate_bool(50) => report.promised = Some(ballot),
            _ if matches!(
                self.request,
                FileRequest::Promise { .. }
                    | FileRequest::PromiseWithLease { .. }
                    | FileRequest::Propose { .. }
                    | FileRequest::Confirm(_)
                    | FileRequest::Recover(_)
            ) =>
            {
                *response = Err(Refusal::Preempted(ballot));
            }
            _ => {}
        }
    }

    fn claim_proposal(&mut self, records: &FileRecords, response: &mut Response) {
        let head_version =
            if let Ok(Reply::Head(head)) = response { head.version } else { Version(0) };
        let Some(report) = response.as_mut().ok().and_then(get_report) else { return };
        let open_version =
            get_root_version(report.latest_root.as_ref()).max(head_version).get_next();
        let mut proposals = records.proposals.clone();
        proposals.retain(|proposal| proposal.body.version >= open_version);
        let proposal = self.random.find_item(&proposals);
        self.replace_proposal(records, report, proposal);
        if let Some(original) = records.proposals.last().filter(|_| self.random.generate_bool(20)) {
            let mut proposal = original.content.clone();
            proposal.ballot = report.promised.clone().unwrap_or(proposal.ballot);
            (proposal.body.version, proposal.body.deleted) = (open_version, true);
            report.accepted = Some(Arc::new(self.forge_signature(proposal, Some(original))));
        }
    }

    fn invent_refusal(&mut self, records: &FileRecords) -> Response {
        let root = self.random.find_item(&records.roots);
        let build_head = |version| {
            let (report, data) = (AcceptorReport::default(), Some(RangeData::default()));
            Reply::Head(Box::new(HeadReply {
                ballot_counter: Some(u64::MAX),
                version,
                is_root_durable: true,
                grants_cache_lease: true,
                boot_time_ms: 0,
                segment_count: Some(0),
                report,
                data,
            }))
        };
        let responses = [
            Ok(build_head(Version(0))),
            Ok(build_head(Version(u64::MAX))),
            Err(Refusal::Recovering),
            Ok(Reply::Final(Finality::Observed(Version(u64::MAX)))),
            Err(Refusal::LeaseRevoked),
            Err(Refusal::NoSuchShare),
            Err(Refusal::Syncing),
            Err(Refusal::Behind),
            Err(Refusal::Damaged),
            Err(Refusal::DiskFull),
            Err(Refusal::Overloaded("requests".into())),
            Err(Refusal::Forbidden),
            Err(Refusal::StagingUnavailable),
            Err(Refusal::Invalid("\u{1b}[2J\n".repeat(64))),
            Err(records.placement.clone().map_or(Refusal::NoSuchShare, Refusal::Moved)),
            Err(root.clone().map_or(Refusal::Behind, Refusal::Superseded)),
            Err(Refusal::ViewUnavailable(root)),
            Ok(Reply::Done),
            Ok(Reply::Nodes(Vec::new())),
            Ok(Reply::Roots(Vec::new())),
            Ok(Reply::Range(RangeData::default())),
            Ok(Reply::Accepted { proof: None, has_space: false }),
            build_rootless_head(Version(0), Some(RangeData::default())),
            build_rootless_head(Version(u64::MAX), None),
        ];
        self.random.choose_item(&responses)
    }
}
