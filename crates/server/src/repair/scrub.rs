//! Rehashes every stored block at a bounded rate, and has the damaged ones rebuilt.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, future};
use tokio::time::sleep;
use truckee_format::{FileId, NodeId, PublicKey, View};
use truckee_protocol::get_max_range_segments;
use truckee_store::{IoPriority, Share, StoreError, TreeView};

use super::sweep::list_file_ids;
use crate::Server;
use crate::hosted_share::HostedShare;
use crate::scheduler::WorkClass;

/// The levels that the search for data descends at once.
const STEP_DEPTH: u8 = 6;

pub(crate) async fn run_scrubber(server: &Server) {
    loop {
        sleep(server.options.scrub_interval).await;
        if let Err(error) = server.store.scrub_tables().await {
            tracing::warn!(%error, "cannot scrub the store's tables");
        }
        // A pass can outlast the process, so a random start gives each share the same chance.
        let start = FileId(PublicKey(server.entropy.generate_bytes()));
        let wrapped =
            list_file_ids(server, None).take_while(|file_id| future::ready(*file_id <= start));
        let mut file_ids = pin!(list_file_ids(server, Some(start)).chain(wrapped));
        while let Some(file_id) = file_ids.next().await {
            if let Ok(Some(hosted)) = server.load_share(file_id).await {
                scrub_share(server, &hosted).await;
            }
        }
        server.repair_metrics.scrub_passes.inc();
    }
}

fn get_applied_view(share: &Share) -> Result<TreeView, StoreError> {
    let guard = share.lock();
    guard.get_view(View::Version(guard.get_applied_version()), IoPriority::Background)
}

/// Scrubs `node` if it is small, and otherwise pushes its descendants that have data onto `stack`.
/// Returns the number of records that it has read, and the damaged nodes.
async fn scrub_node(
    share: &Share,
    node: NodeId,
    stack: &mut Vec<NodeId>,
) -> Result<(usize, Vec<NodeId>), StoreError> {
    let chunk_level = get_max_range_segments(&share.get_encoding()).ilog2() as u8;
    if node.level <= chunk_level {
        let record_count = get_applied_view(share)?.count_records(node).await?;
        let damage = get_applied_view(share)?.find_damage(node.get_segments()).await?;
        return Ok((record_count, damage));
    }
    let descendants: Vec<_> =
        node.list_descendants(STEP_DEPTH.min(node.level - chunk_level)).collect();
    let hashes = get_applied_view(share)?.get_node_hashes(&descendants).await?;
    let data_nodes = descendants.into_iter().zip(hashes).filter(|(_, hash)| !hash.is_hole());
    stack.extend(data_nodes.map(|(node, _)| node).rev());
    Ok((0, Vec::new()))
}

async fn scrub_share(server: &Server, hosted: &Arc<HostedShare>) {
    let record_bytes = hosted.store_share.get_encoding().record_bytes();
    let bytes_per_second = server.options.scrub_bytes_per_second.max(1) as f64;
    let chunk_bytes =
        get_max_range_segments(&hosted.store_share.get_encoding()) as usize * record_bytes;
    let mut stack = vec![NodeId::ROOT];
    while let Some(node) = stack.pop() {
        let permit = server.scheduler.admit_background(WorkClass::Scrub, chunk_bytes).await;
        let result = scrub_node(&hosted.store_share, node, &mut stack).await;
        drop(permit);
        let (record_count, damage) = match result {
            Ok(result) => result,
            Err(StoreError::Damaged { node }) => (0, vec![node]),
            // Other requests kept the disk busy until a checkpoint ended the view.
            Err(StoreError::Busy(_)) => {
                stack.push(node);
                (0, Vec::new())
            }
            Err(_) => return,
        };
        hosted.lock(server).report_damage(damage);
        server.repair_metrics.scrubbed_bytes.inc_by((record_count * record_bytes) as u64);
        let byte_count = (record_count + 1) * record_bytes;
        sleep(Duration::from_secs_f64(byte_count as f64 / bytes_per_second)).await;
    }
}
