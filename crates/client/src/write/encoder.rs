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
    for run in data_runs {
        let mut leaves = Vec::with_capacity(run.count_segments() as usize);
        for chunk in run.split_into_chunks(get_max_range_segments(&encoding)) {
            let plaintext = plan.build_plaintext(chunk, &old_segments);
            let encoded =
                codec.encode_segments(key.get_read_key(), entropy, chunk.start, &plaintext);
            context.cache.record_encoding(file_id, &encoding, chunk, &encoded.leaves, &plaintext);
            leaves.extend(&encoded.leaves);
            upload.add_segments(chunk.start, encoded).await?;
        }
        changes.extend(compute_changes(run.start, &leaves));
    }
    changes.sort_by_key(|change| change.node.get_segments().start);
    Ok(EncodedPlan { changes, records: upload.finish().await? })
}
