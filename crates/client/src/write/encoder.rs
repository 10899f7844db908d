//! Encrypts and codes the segments that one version replaces.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::stream::{self, StreamExt, TryStreamExt};
use truckee_format::{Change, SegmentRange, SignedRoot, compute_changes};
use truckee_protocol::get_max_range_segments;
use truckee_quorum::TreeSource;
use truckee_transport::Lane;

use super::StagedBlocks;
use super::host::WriteContext;
use super::plan::{Layout, Plan};
use super::upload::{Records, Upload};
use crate::Result;
use crate::range_reader::RangeReader;

/// The old segments that are read at once for edits that replace only a part of them.
const MAX_CONCURRENT_READS: usize = 128;

/// The data of one proposal.
pub(super) struct EncodedPlan {
    pub(super) changes: Vec<Change>,
    pub(super) records: Records,
}

/// Returns the plaintext of `segments` in the version `head`.
async fn read_old_segments(
    context: &WriteContext,
    head: Option<&Arc<SignedRoot>>,
    segments: Vec<u64>,
) -> Result<BTreeMap<u64, Bytes>> {
    if segments.is_empty() {
        return Ok(BTreeMap::new());
    }
    let WriteContext { remote, key, timeout, cache, .. } = context;
    let reader = &RangeReader { remote, cache, key: key.get_read_key() };
    let source = &TreeSource::from_root(head, Lane::Interactive, *timeout);
    let read_segment = |segment: u64| async move {
        Ok((
            segment,
            reader.fetch_plaintext(source, SegmentRange::new(segment, segment + 1)).await?,
        ))
    };
    stream::iter(segments).map(read_segment).buffered(MAX_CONCURRENT_READS).try_collect().await
}

/// Divides `runs` into chunks, and those into batches of at most `max_count` segments.
fn list_batches(runs: &[SegmentRange], max_count: u64) -> Vec<Vec<SegmentRange>> {
    let (mut batches, mut segment_count) = (Vec::<Vec<SegmentRange>>::new(), 0);
    for chunk in runs.iter().flat_map(|run| run.split_into_chunks(max_count)) {
        segment_count += chunk.count_segments();
        match batches.last_mut() {
            Some(batch) if segment_count <= max_count => batch.push(chunk),
            _ => {
                segment_count = chunk.count_segments();
                batches.push(vec![chunk]);
            }
        }
    }
    batches
}

/// Codes `plan`, which follows `head` and has `layout`. Records that do not fit inline are staged.
pub(super) async fn encode_plan(
    context: &WriteContext,
    head: Option<&Arc<SignedRoot>>,
    plan: &Plan,
    layout: Layout,
    staged: Option<Arc<StagedBlocks>>,
) -> Result<EncodedPlan> {
    let WriteContext { remote, key, timeout, .. } = context;
    let Layout { data_runs, partial_segments, ready_changes: mut changes } = layout;
    let old_segments = read_old_segments(context, head, partial_segments).await?;
    let (codec, entropy) = (remote.get_codec(), remote.get_entropy());
    let mut upload = Upload::new(remote, key, *timeout, staged);
    let (file_id, encoding) = (remote.get_file_id(), remote.get_encoding());
    let mut leaves = Vec::new();
    for chunks in list_batches(&data_runs, get_max_range_segments(&encoding)) {
        let plaintexts: Vec<_> =
            chunks.iter().map(|chunk| plan.build_plaintext(*chunk, &old_segments)).collect();
        let joined =
            if let [only] = &plaintexts[..] { only.clone() } else { plaintexts.concat().into() };
        let indexes: Vec<_> = chunks.iter().flat_map(|chunk| chunk.start..chunk.end).collect();
        let mut batch = codec.encode_scattered(key.get_read_key(), entropy, &indexes, &joined);
        for (chunk, plaintext) in chunks.into_iter().zip(plaintexts) {
            let encoded = batch.take_segments(chunk.count_segments() as usize);
            context.cache.record_encoding(file_id, &encoding, chunk, &encoded.leaves, &plaintext);
            leaves.extend(&encoded.leaves);
            upload.add_segments(chunk.start, encoded).await?;
        }
    }
    let mut leaves = &leaves[..];
    for run in data_runs {
        let own_leaves;
        (own_leaves, leaves) = leaves.split_at(run.count_segments() as usize);
        changes.extend(compute_changes(run.start, own_leaves));
    }
    changes.sort_by_key(|change| change.node.get_segments().start);
    Ok(EncodedPlan { changes, records: upload.finish().await? })
}
