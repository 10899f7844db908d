//! Encrypts and codes the segments that one version replaces.

use std::collections::BTreeMap;
use std::future::ready;
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::stream::{self, StreamExt, TryStreamExt};
use truckee_format::{Change, ReadKey, SegmentRange, SignedRoot, compute_changes};
use truckee_protocol::get_max_range_segments;
use truckee_quorum::{RemoteFile, TreeSource};
use truckee_transport::Lane;

use super::StagedBlocks;
use super::host::WriteContext;
use super::plan::{Layout, Plan};
use super::upload::{Records, Upload};
use crate::Result;
use crate::range_reader::RangeReader;

/// The old segments that are read at once for edits that replace only a part of them.
const MAX_CONCURRENT_READS: usize = 128;
/// The batches of a large edit that are coded at once, each as a task.
const MAX_ENCODER_COUNT: usize = 8;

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
    let (encoding, segment_bytes) = (remote.get_encoding(), remote.get_encoding().segment_bytes());
    let ranges: Vec<_> = (segments.chunk_by(|left, right| left + 1 == *right))
        .map(|run| SegmentRange::new(run[0], run[0] + run.len() as u64))
        .flat_map(|run| run.split_into_chunks(get_max_range_segments(&encoding)))
        .collect();
    let read_range = |range: SegmentRange| async move {
        let mut plaintext = reader.fetch_plaintext(source, range).await?;
        let take_segment = move |segment| Ok((segment, plaintext.split_to(segment_bytes)));
        Result::<_>::Ok(stream::iter((range.start..range.end).map(take_segment)))
    };
    let reads = stream::iter(ranges).map(read_range).buffered(MAX_CONCURRENT_READS);
    reads.try_flatten().try_collect().await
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
    forces_staging: bool,
) -> Result<EncodedPlan> {
    let WriteContext { remote, key, timeout, .. } = context;
    let Layout { data_runs, partial_segments, ready_changes: mut changes } = layout;
    let old_segments = read_old_segments(context, head, partial_segments).await?;
    let mut upload = Upload::new(remote, key, *timeout, staged);
    upload.forces_staging = forces_staging;
    let (file_id, encoding) = (remote.get_file_id(), remote.get_encoding());
    let segment_count: u64 = data_runs.iter().map(|run| run.count_segments()).sum();
    // Servers write a much shorter run twice, first to their log.
    let batch_segment_count = get_max_range_segments(&encoding);
    let start_encoder = |chunks: Vec<SegmentRange>| {
        let plaintexts: Vec<_> =
            chunks.iter().map(|chunk| plan.build_plaintext(*chunk, &old_segments)).collect();
        let joined =
            if let [only] = &plaintexts[..] { only.clone() } else { plaintexts.concat().into() };
        let indexes: Vec<_> = chunks.iter().flat_map(|chunk| chunk.start..chunk.end).collect();
        let encode = move |remote: &RemoteFile, key: &ReadKey| {
            let batch =
                remote.get_codec().encode_scattered(key, remote.get_entropy(), &indexes, &joined);
            (chunks, plaintexts, batch)
        };
        if segment_count < 2 * batch_segment_count {
            return ready(encode(remote, key.get_read_key())).left_future();
        }
        let runtime = remote.get_pool().get_runtime(Lane::Bulk);
        let (remote, key) = (remote.clone(), key.get_read_key().clone());
        let task = runtime.spawn(async move { encode(&remote, &key) });
        task.map(|result| result.expect("the encoder does not panic")).right_future()
    };
    let batches = stream::iter(list_batches(&data_runs, batch_segment_count));
    let mut encoders = batches.map(start_encoder).buffered(MAX_ENCODER_COUNT);
    let mut leaves = Vec::new();
    while let Some((chunks, plaintexts, mut batch)) = encoders.next().await {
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
