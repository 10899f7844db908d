//! Builds and commits random edits for the measurement programs.

use std::sync::Arc;
use std::time::{Duration, Instant};

use truckee_format::{
    Ballot, Change, Encoding, Entropy, Hash, Payload, Proposal, ProposalBody, ProposalKind,
    RecordRun, RetainedList, RetainedUpdate, ShareIndex, Signature, Signed, View, WriteId,
    compute_segment_hashes, fold_tree, list_siblings,
};
use truckee_store::{Result, Share};

const SIGNATURE: Signature = Signature([0; 64]);

pub fn generate_run(entropy: &Entropy, first_segment: u64, count: u64) -> (RecordRun, Vec<Hash>) {
    let encoding = Encoding::default();
    let mut records = vec![0; count as usize * encoding.record_bytes()];
    entropy.fill_bytes(&mut records);
    let leaves = compute_segment_hashes(&encoding, ShareIndex(0), first_segment, &records);
    (RecordRun { first_segment, records: records.into() }, leaves)
}

/// Returns the time spent in `accept` and `record_root`.
///
/// `offered_siblings` has the hashes of all siblings of `changes`. Otherwise the share reads them.
pub fn commit_changes(
    share: &Share,
    changes: Vec<Change>,
    payload: Payload,
    offered_siblings: Option<Vec<Hash>>,
    retained_list: Option<RetainedList>,
) -> Result<Duration> {
    let mut guard = share.lock();
    let applied = guard.get_applied_version();
    let sibling_nodes = list_siblings(changes.iter().map(|change| change.node));
    let siblings = match &offered_siblings {
        Some(siblings) => siblings.clone(),
        None => guard.get_node_hashes(View::Version(applied), &sibling_nodes)?,
    };
    let tree_root = fold_tree(&changes, &siblings).expect("the changes are ascending");
    let body = ProposalBody {
        version: applied.get_next(),
        parent: guard.get_applied_root().map_or(Hash::HOLE, |root| root.compute_digest()),
        size: 0,
        metadata: Default::default(),
        changes,
        retained: match retained_list {
            Some(list) => RetainedUpdate::Replaced(Arc::new(list)),
            None => RetainedUpdate::Unchanged(
                guard.get_applied_root().map_or(Hash::HOLE, |root| root.retained_digest),
            ),
        },
        ..ProposalBody::from_parent(share.get_file_id(), None, WriteId(0), ProposalKind::Fast)
    };
    let root = Signed::from_parts(body.build_root(Encoding::default(), tree_root), SIGNATURE);
    let ballot = Signed::from_parts(Ballot { counter: 1, writer_id: 1 }, SIGNATURE).into();
    let proposal = Signed::from_parts(Proposal { ballot, body, is_repeated: false }, SIGNATURE);
    let start = Instant::now();
    guard.accept(Arc::new(proposal), &payload)?;
    if offered_siblings.is_some() {
        let low = sibling_nodes.iter().zip(siblings).filter(|(node, _)| node.level < 4);
        guard.offer_siblings(root.proposal_digest, &low.map(|(_, hash)| hash).collect::<Vec<_>>());
    }
    guard.record_root(Arc::new(root.into()))?;
    Ok(start.elapsed())
}
