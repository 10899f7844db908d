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
use crate::read::decode_range;
use crate::segment_cache::SegmentRun;

/// The old segments that are read at once for edits that replace only a part of them.
const MAX_CONCURRENT_READS: usize = 128;
/// The longest written chunk that the segment cache gets in full.
const MAX_COPIED_CHUNK_BYTES: usize = 64 << 10;

/// The data of one proposal.
pub(super) struct EncodedPlan {
    pub(super) changes: Vec<Change>,
    pub(super) records: Records,
    /// New plaintext for the segment cache.
    pub(super) cached_runs: Vec<SegmentRun>,
}

/// Returns the plaintext of `segments` in the version `head`.
async fn read_old_segments(
    context: &WriteContext,
    head: Option<&Arc<SignedRoot>>,
    mut segments: Vec<u64>,
) -> Result<BTreeMap<u64, Bytes>> {
    let WriteContext { remote, key, timeout, segment_cache, .. } = context;
    let find_cached =
        |segment: &u64| Some((*segment, segment_cache.find_segment(head?, *segment)?));
    let mut old_segments: BTreeMap<_, _> = segments.iter().filter_map(find_cached).collect();
    segments.retain(|segment| !old_segments.contains_key(segment));
    if segments.is_empty() {
        return Ok(old_segments);
    }
    // The shares that are read then need not check the root's signature.
    remote.publish_root();
    let source = &TreeSource::from_root(head, Lane::Interactive, *timeout);
    let read_segment = |segment: u64| async move {
        let range = SegmentRange::new(segment, segment + 1);
        let runs = remote.fetch_range(source, range).await?;
        let plaintext = decode_range(remote.get_codec(), key.get_read_key(), range, &runs);
        plaintext.map(|plaintext| (segment, Bytes::from(plaintext)))
    };
    let reads = stream::iter(segments).map(read_segment).buffered(MAX_CONCURRENT_READS);
    old_segments.append(&mut reads.try_collect().await?);
    Ok(old_segments)
}

/// Copies the segments of `chunk` that a later edit is most likely to rewrite in part: all of a short
/// chunk, and otherwise the last. A slice would keep the caller's whole buffer allocated.
fn copy_for_cache(chunk: SegmentRange, plaintext: &[u8]) -> SegmentRun {
    let is_short = plaintext.len() <= MAX_COPIED_CHUNK_BYTES;
    let start = if is_short { chunk.start } else { chunk.end - 1 };
    let offset = plaintext.len() / chunk.count_segments() as usize * (start - chunk.start) as usize;
    let plaintext = Some(Bytes::copy_from_slice(&plaintext[offset..]));
    SegmentRun { segments: SegmentRange::new(start, chunk.end), plaintext }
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
    let mut cached_runs = Vec::with_capacity(data_runs.len());
    for run in data_runs {
        let mut leaves = Vec::with_capacity(run.count_segments() as usize);
        for chunk in run.split_into_chunks(get_max_range_segments(&remote.get_encoding())) {
            let plaintext = plan.build_plaintext(chunk, &old_segments);
            let encoded =
                codec.encode_segments(key.get_read_key(), entropy, chunk.start, &plaintext);
            cached_runs.push(copy_for_cache(chunk, &plaintext));
            leaves.extend(&encoded.leaves);
            upload.add_segments(chunk.start, encoded).await?;
        }
        changes.extend(compute_changes(run.start, &leaves));
    }
    changes.sort_by_key(|change| change.node.get_segments().start);
    Ok(EncodedPlan { changes, records: upload.finish().await?, cached_runs })
}
