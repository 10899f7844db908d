//! Codes a writer's requests against the previous proposal of their connection.
//!
//! A root repeats most of its proposal, and the next proposal most of that root. In full, the two add
//! three fifths to the record of a 4 KiB edit. The coding is lossless: a request is sent whole unless every
//! omitted field has the value that the receiver derives.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use truckee_format::{
    Change, Encoding, EncryptedMetadata, FileId, Hash, NodeId, Payload, Proposal, ProposalBody,
    RetainedUpdate, Root, RootProof, Signature, Signed, SignedProposal, SignedRoot, Version,
    WriteId,
};
use truckee_protocol::{CacheLeaseId, Epoch, FileRequest, HeadRequest, Request};

use super::{Frame, create_format_error};

/// These bound the memory of a [`Reference`] to about 3 KiB, apart from a retained list.
const MAX_CHANGE_COUNT: usize = 8;
const MAX_SIBLING_COUNT: usize = 4 * MAX_CHANGE_COUNT;
/// With more record bytes, a delta saves under 4%.
const MAX_RECORD_BYTES: usize = 15 << 10;

/// A root and its published siblings.
type CarriedRoot = (Arc<SignedRoot>, Arc<[Hash]>);

/// A `Propose` for the version after the reference's, or without `proposal` a `PublishRoot`.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct RequestDelta {
    /// The request's identifier minus that of the reference.
    id_step: u16,
    /// The root of the reference, unless an earlier request has carried it.
    root: Option<RootDelta>,
    proposal: Option<ProposalDelta>,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
struct RootDelta {
    tree_root: Hash,
    encoding: Encoding,
    signature: Signature,
    siblings: Arc<[Hash]>,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
struct ProposalDelta {
    write_id: WriteId,
    /// This and `metadata` are `None` if they equal the reference's.
    size: Option<u64>,
    written_size: Option<Option<u64>>,
    metadata: Option<EncryptedMetadata>,
    changes: Vec<Change>,
    signature: Signature,
    payload: Payload,
    proof_subtrees: Vec<NodeId>,
    expiry_unix_ms: Option<u64>,
    cache_lease: Option<CacheLeaseId>,
}

/// The last `Propose` of a connection.
struct Reference {
    id: u64,
    writer_proof: Option<Signature>,
    file_id: FileId,
    epoch: Epoch,
    proposal: Arc<SignedProposal>,
    uses_reserve: bool,
    /// The last root of the file that a request has carried since.
    root: Option<CarriedRoot>,
}

/// Returns whether `body.build_root` gives `root`, apart from its two arguments.
fn is_root_of(root: &Root, body: &ProposalBody) -> bool {
    *root == body.build_root(root.encoding, root.tree_root)
}

impl Reference {
    /// Returns `None` unless [`Self::expand_delta`] can restore `request`.
    fn build_delta(&self, id: u64, request: &FileRequest) -> Option<RequestDelta> {
        let previous = &self.proposal.body;
        let (epoch, root, siblings, proposal) = match request {
            FileRequest::PublishRoot { epoch, root, siblings } => (epoch, root, siblings, None),
            FileRequest::Propose {
                epoch,
                parent: Some(root),
                parent_siblings,
                proposal,
                payload,
                proof_subtrees,
                expiry_unix_ms,
                cache_lease,
                uses_reserve,
            } if payload.count_record_bytes() <= MAX_RECORD_BYTES => {
                let ProposalBody {
                    file_id,
                    version,
                    parent,
                    write_id,
                    size,
                    deleted,
                    metadata,
                    changes,
                    kind,
                    withdrawn_digest,
                    stamp,
                    retained,
                    writer_name,
                    extended_attribute_bytes,
                    content_root,
                    written_size,
                } = &proposal.body;
                let is_successor = proposal.ballot == self.proposal.ballot
                    && *uses_reserve == self.uses_reserve
                    && (*file_id, *deleted) == (previous.file_id, false)
                    && !proposal.is_repeated
                    && (*kind, *withdrawn_digest, *stamp) == (previous.kind, None, previous.stamp)
                    && *retained == RetainedUpdate::Unchanged(root.retained_digest)
                    && *writer_name == previous.writer_name
                    && *extended_attribute_bytes == previous.extended_attribute_bytes
                    && content_root.is_none()
                    && previous.version.0.checked_add(1) == Some(version.0)
                    && *parent == root.compute_digest();
                let delta = is_successor.then(|| ProposalDelta {
                    write_id: *write_id,
                    size: (*size != previous.size).then_some(*size),
                    written_size: (*written_size != previous.written_size).then_some(*written_size),
                    metadata: (*metadata != previous.metadata).then(|| metadata.clone()),
                    changes: changes.clone(),
                    signature: proposal.signature,
                    payload: payload.clone(),
                    proof_subtrees: proof_subtrees.clone(),
                    expiry_unix_ms: *expiry_unix_ms,
                    cache_lease: *cache_lease,
                })?;
                (epoch, root, parent_siblings, Some(delta))
            }
            _ => return None,
        };
        let root = match (&self.root, &root.proof) {
            _ if *epoch != self.epoch => return None,
            (Some(known), _) if (&known.0, &known.1) == (root, siblings) => None,
            (_, &RootProof::Signature(signature)) if is_root_of(root, previous) => {
                let Root { tree_root, encoding, .. } = root.content;
                Some(RootDelta { tree_root, encoding, signature, siblings: siblings.clone() })
            }
            _ => return None,
        };
        Some(RequestDelta { id_step: (id - self.id).try_into().ok()?, root, proposal })
    }

    fn expand_delta(&self, delta: RequestDelta) -> Option<FileRequest> {
        let (epoch, previous) = (self.epoch, &self.proposal.body);
        let (root, siblings) = match delta.root {
            None => self.root.clone()?,
            Some(RootDelta { tree_root, encoding, signature, siblings }) => {
                let content = previous.build_root(encoding, tree_root);
                (Arc::new(Signed::from_parts(content, signature).into()), siblings)
            }
        };
        let Some(delta) = delta.proposal else {
            return Some(FileRequest::PublishRoot { epoch, root, siblings });
        };
        let body = ProposalBody {
            file_id: previous.file_id,
            version: Version(previous.version.0.checked_add(1)?),
            parent: root.compute_digest(),
            write_id: delta.write_id,
            size: delta.size.unwrap_or(previous.size),
            deleted: false,
            metadata: delta.metadata.unwrap_or_else(|| previous.metadata.clone()),
            changes: delta.changes,
            kind: previous.kind,
            withdrawn_digest: None,
            stamp: previous.stamp,
            retained: RetainedUpdate::Unchanged(root.retained_digest),
            writer_name: previous.writer_name.clone(),
            extended_attribute_bytes: previous.extended_attribute_bytes,
            content_root: None,
            written_size: delta.written_size.unwrap_or(previous.written_size),
        };
        let proposal = Proposal { ballot: self.proposal.ballot.clone(), body, is_repeated: false };
        Some(FileRequest::Propose {
            epoch,
            parent: Some(root),
            parent_siblings: siblings,
            proposal: Arc::new(Signed::from_parts(proposal, delta.signature)),
            payload: delta.payload,
            proof_subtrees: delta.proof_subtrees,
            expiry_unix_ms: delta.expiry_unix_ms,
            cache_lease: delta.cache_lease,
            uses_reserve: self.uses_reserve,
        })
    }
}

/// One end of a connection. Both ends see the same requests, so they have the same reference.
#[derive(Default)]
pub(crate) struct DeltaCoder(Option<Reference>);

impl DeltaCoder {
    fn update_reference(&mut self, frame: &Frame) {
        let &Frame::Request { id, writer_proof, request: Request::File(file_id, ref request) } =
            frame
        else {
            return;
        };
        match request {
            &FileRequest::Propose { epoch, ref proposal, uses_reserve, .. } => {
                let proposal =
                    (proposal.body.changes.len() <= MAX_CHANGE_COUNT).then(|| proposal.clone());
                self.0 = proposal.map(|proposal| Reference {
                    id,
                    writer_proof,
                    file_id,
                    epoch,
                    proposal,
                    uses_reserve,
                    root: None,
                });
            }
            FileRequest::PublishRoot { root, siblings, .. }
            | FileRequest::ReadHead(HeadRequest { carried_root: Some((root, siblings)), .. }) => {
                if let Some(reference) = &mut self.0
                    && reference.file_id == file_id
                    && !root.is_certified()
                    && siblings.len() <= MAX_SIBLING_COUNT
                {
                    reference.root = Some((root.clone(), siblings.clone()));
                }
            }
            _ => {}
        }
    }

    fn find_delta(&self, frame: &Frame) -> Option<RequestDelta> {
        let Frame::Request { id, writer_proof, request: Request::File(file_id, request) } = frame
        else {
            return None;
        };
        let reference = self
            .0
            .as_ref()
            .filter(|it| (&it.file_id, &it.writer_proof) == (file_id, writer_proof))?;
        reference.build_delta(*id, request)
    }

    /// Returns the frame to send in place of the request `frame`.
    pub(crate) fn compress_frame(&mut self, frame: Frame) -> Frame {
        let delta = self.find_delta(&frame);
        self.update_reference(&frame);
        delta.map_or(frame, |delta| Frame::RequestDelta(Box::new(delta)))
    }

    /// Returns the frame that the received `frame` stands for.
    pub(crate) fn expand_frame(&mut self, mut frame: Frame) -> io::Result<Frame> {
        if let Frame::RequestDelta(delta) = frame {
            let expanded = self.0.as_ref().and_then(|reference| {
                Some(Frame::Request {
                    id: reference.id.checked_add(delta.id_step.into())?,
                    writer_proof: reference.writer_proof,
                    request: Request::File(reference.file_id, reference.expand_delta(*delta)?),
                })
            });
            frame = expanded
                .ok_or_else(|| create_format_error("the request delta has no valid reference"))?;
        }
        self.update_reference(&frame);
        Ok(frame)
    }
}

#[cfg(test)]
mod tests {
    use truckee_format::{Ballot, ProposalKind, RecordRun, SigningKey};

    use super::*;

    /// The two ends of a connection, and its writer's last root.
    #[derive(Default)]
    struct Fixture {
        coders: [DeltaCoder; 2],
        request_id: u64,
        root: Option<Arc<SignedRoot>>,
    }

    fn build_key() -> SigningKey {
        SigningKey::from_seed([1; 32])
    }

    fn build_siblings() -> Arc<[Hash]> {
        [Hash([2; 32]); 4].into()
    }

    impl Fixture {
        /// Checks that `request` arrives unchanged, and returns the length of its frame's body.
        fn transfer_request(&mut self, request: FileRequest) -> io::Result<usize> {
            self.request_id += 1;
            let request = Request::File(FileId(build_key().get_public_key()), request);
            let frame = Frame::Request {
                id: self.request_id,
                writer_proof: Some(Signature([3; 64])),
                request,
            };
            let expected_bytes = borsh::to_vec(&frame)?;
            let sent_bytes = borsh::to_vec(&self.coders[0].compress_frame(frame))?;
            let received = self.coders[1].expand_frame(borsh::from_slice(&sent_bytes)?)?;
            assert_eq!(borsh::to_vec(&received)?, expected_bytes);
            Ok(sent_bytes.len())
        }

        fn transfer_proposal(&mut self, modify_proposal: fn(&mut Proposal)) -> io::Result<usize> {
            let (key, parent) = (build_key(), self.root.clone());
            let body = ProposalBody {
                size: 4096,
                metadata: EncryptedMetadata(vec![4; 32]),
                changes: vec![Change { node: NodeId::from_segment(0), hash: Hash([5; 32]) }],
                ..ProposalBody::from_parent(
                    FileId(key.get_public_key()),
                    parent.as_deref(),
                    WriteId(self.request_id.into()),
                    ProposalKind::Fast,
                )
            };
            let mut proposal = Proposal {
                ballot: key.sign_record(Ballot { counter: 1, writer_id: 6 }).into(),
                body,
                is_repeated: false,
            };
            modify_proposal(&mut proposal);
            self.root = Some(
                key.sign_root(proposal.body.build_root(Encoding::default(), Hash([7; 32]))).into(),
            );
            let runs = vec![RecordRun { first_segment: 0, records: vec![8; 1504].into() }];
            self.transfer_request(FileRequest::Propose {
                epoch: Epoch(0),
                parent,
                parent_siblings: build_siblings(),
                proposal: key.sign_record(proposal).into(),
                payload: Payload { staging: None, runs },
                proof_subtrees: Vec::new(),
                expiry_unix_ms: None,
                uses_reserve: false,
                cache_lease: None,
            })
        }
    }

    #[test]
    fn consecutive_edits_send_each_field_once() -> io::Result<()> {
        let mut fixture = Fixture::default();
        fixture.transfer_proposal(|_| {})?;
        let delta_bytes = fixture.transfer_proposal(|_| {})?;
        assert!(delta_bytes < 1900, "{delta_bytes} bytes");
        let (epoch, root, siblings) = (Epoch(0), fixture.root.clone().unwrap(), build_siblings());
        let root_bytes =
            fixture.transfer_request(FileRequest::PublishRoot { epoch, root, siblings })?;
        assert_eq!(root_bytes + fixture.transfer_proposal(|_| {})?, delta_bytes + 5);
        assert_eq!(
            fixture.transfer_proposal(|proposal| proposal.body.metadata.0[0] = 0)?,
            delta_bytes + 36
        );
        assert_eq!(
            fixture.transfer_proposal(|proposal| proposal.body.size = 1)?,
            delta_bytes + 36 + 8
        );
        Ok(())
    }

    #[test]
    fn proposal_that_does_not_follow_the_reference_is_sent_whole() -> io::Result<()> {
        let modifications: [fn(&mut Proposal); 13] = [
            |proposal| proposal.body.file_id.0.0[0] ^= 1,
            |proposal| proposal.ballot.content.counter += 1,
            |proposal| proposal.body.version.0 += 1,
            |proposal| proposal.body.parent = Hash::HOLE,
            |proposal| proposal.body.deleted = true,
            |proposal| proposal.is_repeated = true,
            |proposal| proposal.body.kind = ProposalKind::Classic,
            |proposal| proposal.body.withdrawn_digest = Some(Hash::HOLE),
            |proposal| proposal.body.stamp.0 += 1,
            |proposal| proposal.body.retained = RetainedUpdate::Replaced(Arc::default()),
            |proposal| proposal.body.writer_name = borsh::from_slice(&[0; 4]).ok(),
            |proposal| proposal.body.extended_attribute_bytes = 1,
            |proposal| proposal.body.content_root = Some(Hash::HOLE),
        ];
        for modify_proposal in modifications {
            let mut fixture = Fixture::default();
            fixture.transfer_proposal(|_| {})?;
            assert!(fixture.transfer_proposal(modify_proposal)? > 2300);
        }
        let mut fixture = Fixture::default();
        fixture.transfer_proposal(|_| {})?;
        fixture.request_id += u64::from(u16::MAX);
        assert!(fixture.transfer_proposal(|_| {})? > 2300);
        Ok(())
    }

    #[test]
    fn root_of_another_proposal_or_epoch_is_sent_whole() -> io::Result<()> {
        let modifications: [fn(&mut Root, &mut Epoch); 9] = [
            |root, _| root.file_id.0.0[0] ^= 1,
            |root, _| root.version.0 += 1,
            |root, _| root.size += 1,
            |root, _| root.proposal_digest.0[0] ^= 1,
            |root, _| root.write_id.0 += 1,
            |root, _| root.parent.0[0] ^= 1,
            |root, _| root.deleted = true,
            |root, _| root.metadata.0[0] ^= 1,
            |_, epoch| epoch.0 += 1,
        ];
        for modify_request in modifications {
            let (mut fixture, mut epoch) = (Fixture::default(), Epoch(0));
            fixture.transfer_proposal(|_| {})?;
            let (mut root, siblings) = (fixture.root.take().unwrap(), build_siblings());
            modify_request(&mut Arc::make_mut(&mut root).content, &mut epoch);
            assert!(
                fixture.transfer_request(FileRequest::PublishRoot { epoch, root, siblings })? > 500
            );
        }
        Ok(())
    }

    #[test]
    fn delta_without_a_reference_is_a_format_error() {
        let mut fixture = Fixture::default();
        fixture.transfer_proposal(|_| {}).unwrap();
        fixture.coders[1] = DeltaCoder::default();
        assert_eq!(
            fixture.transfer_proposal(|_| {}).unwrap_err().kind(),
            io::ErrorKind::InvalidData
        );
    }
}
