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
use super::precoder::EncodedChunk;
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

/// Codes the plaintext of all `chunks` in one batch.
pub(super) fn encode_chunks(
    remote: &RemoteFile,
    key: &ReadKey,
    chunks: Vec<(SegmentRange, Bytes)>,
) -> Vec<EncodedChunk> {
    let joined = match &chunks[..] {
        [(_, plaintext)] => plaintext.clone(),
        _ => Vec::from_iter(chunks.iter().map(|(_, plaintext)| &plaintext[..])).concat().into(),
    };
    let indexes: Vec<_> = chunks.iter().flat_map(|(range, _)| range.start..range.end).collect();
    let mut batch =
        remote.get_codec().encode_scattered(key, remote.get_entropy(), &indexes, &joined);
    let take_chunk = |(range, plaintext): (SegmentRange, Bytes)| EncodedChunk {
        range,
        plaintext,
        encoded: batch.take_segments(range.count_segments() as usize),
    };
    chunks.into_iter().map(take_chunk).collect()
}

/// Codes `plan`, which follows `head` and has `layout`. Records that do not fit inline are staged.
///
/// It uses each of `precoded`, which is keyed by first segment, that equals a whole run of the plan.
pub(super) async fn encode_plan(
    context: &WriteContext,
    head: Option<&Arc<SignedRoot>>,
    plan: &Plan,
    layout: Layout,
    staged: Option<Arc<StagedBlocks>>,
    mut precoded: BTreeMap<u64, EncodedChunk>,
) -> Result<EncodedPlan> {
    let WriteContext { remote, key, timeout, .. } = context;
    let Layout { data_runs, partial_segments, ready_changes: mut changes } = layout;
    let old_segments = read_old_segments(context, head, partial_segments).await?;
    let mut upload = Upload::new(remote, key, *timeout, staged);
    let (file_id, encoding) = (remote.get_file_id(), remote.get_encoding());
    precoded.retain(|start, chunk| {
        let index = data_runs.partition_point(|run| run.start < *start);
        data_runs.get(index) == Some(&chunk.range)
            && plan.build_plaintext(chunk.range, &old_segments) == chunk.plaintext
    });
    let uncoded_runs =
        Vec::from_iter(data_runs.iter().copied().filter(|run| !precoded.contains_key(&run.start)));
    let segment_count: u64 = uncoded_runs.iter().map(|run| run.count_segments()).sum();
    // Servers write a much shorter run twice, first to their log.
    let batch_segment_count = get_max_range_segments(&encoding);
    let start_encoder = |ranges: Vec<SegmentRange>| {
        let chunks = ranges
            .into_iter()
            .map(|range| (range, plan.build_plaintext(range, &old_segments)))
            .collect();
        if segment_count < 2 * batch_segment_count {
            return ready(encode_chunks(remote, key.get_read_key(), chunks)).left_future();
        }
        let runtime = remote.get_pool().get_runtime(Lane::Bulk);
        let (remote, key) = (remote.clone(), key.get_read_key().clone());
        let task = runtime.spawn(async move { encode_chunks(&remote, &key, chunks) });
        task.map(|result| result.expect("the encoder does not panic")).right_future()
    };
    let batches = stream::iter(list_batches(&uncoded_runs, batch_segment_count));
    let mut chunks = batches.map(start_encoder).buffered(MAX_ENCODER_COUNT).flat_map(stream::iter);
    let mut leaves = Vec::new();
    for run in data_runs {
        leaves.clear();
        while (leaves.len() as u64) < run.count_segments() {
            let EncodedChunk { range, plaintext, encoded } = match precoded.remove(&run.start) {
                Some(chunk) => chunk,
                None => chunks.next().await.expect("every other run is in a batch"),
            };
            context.cache.record_encoding(file_id, &encoding, range, &encoded.leaves, &plaintext);
            leaves.extend(&encoded.leaves);
            upload.add_segments(range.start, encoded).await?;
        }
        changes.extend(compute_changes(run.start, &leaves));
    }
    changes.sort_by_key(|change| change.node.get_segments().start);
    Ok(EncodedPlan { changes, records: upload.finish().await? })
}
