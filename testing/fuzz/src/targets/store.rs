//! A store that opens mutated files. Without a grid, it runs many more inputs than a server.

use std::sync::Arc;

use truckee_format::{
    Ballot, Change, Hash, NodeId, Payload, Proposal, ProposalBody, ProposalKind, SegmentRange,
    Version, View, WriteId,
};
use truckee_store::{MemoryDisk, Result, ShareGuard, Store, StoreError};

use crate::Verdict;
use crate::choices::Choices;
use crate::damage::{FILE_DISKS, build_damaged_disk};
use crate::fixture::{FILES, build_grid_options, get_encoding, run_with_timeout};

/// The first segment of each run of records in the fixture.
const DATA_SEGMENTS: [u64; 4] = [0, 75, 1023, 5120];

fn read_share(share: &ShareGuard) -> Result<()> {
    let version = share.get_applied_version();
    let views = [Some(View::Version(version)), share.get_accepted_digest().map(View::Accepted)];
    let mut results = vec![share.get_historic_root(Version(2)).map(drop)];
    results.push(share.get_history_gap(version).map(drop));
    for start in DATA_SEGMENTS {
        let range = SegmentRange::new(start, start + 4);
        results.push(share.find_damage(range).map(drop));
        for view in views.into_iter().flatten() {
            results.push(share.read_range(view, range, true).map(drop));
        }
    }
    results.into_iter().collect()
}

/// Commits the accepted proposal, or else one that replaces `node` with a hole.
fn commit_version(share: &mut ShareGuard, node: NodeId) -> Result<()> {
    let key = FILES.capability.get_write_key().expect("the fixture can write").get_signing_key();
    if share.get_accepted().is_none() {
        let parent = share.get_applied_root().ok_or(StoreError::ProposalUnavailable)?;
        let body = ProposalBody {
            changes: vec![Change { node, hash: Hash::HOLE }],
            ..ProposalBody::from_parent(
                parent.file_id,
                Some(parent),
                WriteId(1),
                ProposalKind::Legacy,
            )
        };
        let ballot = key.sign_record(Ballot { counter: 1, writer_id: 1 }).into();
        share.accept(
            Arc::new(key.sign_record(Proposal { ballot, body, is_repeated: false })),
            &Payload::default(),
        )?;
    }
    let body = &share.get_accepted().expect("a proposal is accepted").body;
    let hashes = share.get_node_hashes(View::Accepted(body.compute_digest()), &[NodeId::ROOT])?;
    share.record_root(Arc::new(key.sign_root(body.build_root(get_encoding(), hashes[0]))))
}

/// Opens the store, reads, commits two versions and makes a checkpoint.
async fn use_store(disk: &MemoryDisk, node: NodeId) -> Result<()> {
    let store = Store::open(Arc::new(disk.clone()), build_grid_options().server.store)?;
    let use_share = || {
        let share = store.get_share(FILES.capability.get_file_id())?;
        let share = share.ok_or(StoreError::ShareRemoved)?;
        let (index, encoding) = (share.get_share_index(), share.get_encoding());
        assert!(index.as_usize() < encoding.total_shares(), "{encoding:?} has no share {index}");
        let share = &mut share.lock();
        read_share(share).and(commit_version(share, node)).and(commit_version(share, node))
    };
    let result = use_share();
    tokio::select! {
        biased;
        checkpoint_result = store.wait_until_checkpointed() => result.and(checkpoint_result),
        error = store.run() => Err(error),
    }
}

/// Accepted if no operation fails, before or after a restart.
pub(super) fn open_damaged_disk(script: &[u8]) -> Verdict {
    run_with_timeout(async {
        let mut choices = Choices(script);
        let (_, disk) = build_damaged_disk(&FILE_DISKS, &mut choices);
        let mut choose_node = || {
            let level = choices.choose_item(&[0, 1, 6, 7, 12, 30]);
            NodeId { level, index: choices.choose_item(&DATA_SEGMENTS) >> level }
        };
        let first_result = use_store(&disk, choose_node()).await;
        use_store(&disk, choose_node()).await.and(first_result).is_ok().into()
    })
}
