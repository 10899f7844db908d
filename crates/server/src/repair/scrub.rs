//! Rehashes every stored block at a bounded rate, and has the damaged ones rebuilt.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, future};
use tokio::time::sleep;
use truckee_format::{FileId, NodeId, PublicKey, View};
use truckee_protocol::get_max_range_segments;
use truckee_store::StoreError;

use super::sweep::list_file_ids;
use crate::Server;
use crate::hosted_share::HostedShare;

/// The levels that the search for data descends at once.
const STEP_DEPTH: u8 = 6;
/// Data is counted in nodes of this level, whose hashes the store has without reading records.
const COUNTED_LEVEL: u8 = 4;

pub(crate) async fn run_scrubber(server: &Server) {
    loop {
        sleep(server.options.scrub_interval).await;
        // A pass can outlast the process, so a random start gives each share the same chance.
        let start = FileId(PublicKey(server.entropy.generate_bytes()));
        let wrapped =
            list_file_ids(server, None).take_while(|file_id| future::ready(*file_id <= start));
        let mut file_ids = pin!(list_file_ids(server, Some(start)).chain(wrapped));
        while let Some(file_id) = file_ids.next().await {
            if let Ok(Some(hosted)) = server.find_share(file_id) {
                scrub_share(server, &hosted).await;
            }
        }
        server.repair_metrics.scrub_passes.inc();
    }
}

async fn scrub_share(server: &Server, hosted: &Arc<HostedShare>) {
    let encoding = hosted.store_share.get_encoding();
    let chunk_level = get_max_range_segments(&encoding).ilog2() as u8;
    let mut stack = vec![NodeId::ROOT];
    while let Some(node) = stack.pop() {
        let mut record_count = 1;
        {
            let mut share = hosted.lock(server);
            let view = View::Version(share.store.get_applied_version());
            let depth = if node.level > chunk_level {
                STEP_DEPTH.min(node.level - chunk_level)
            } else {
                node.level.saturating_sub(COUNTED_LEVEL)
            };
            let descendants: Vec<_> = node.list_descendants(depth).collect();
            let damage = share.store.get_node_hashes(view, &descendants).and_then(|hashes| {
                let data_nodes = descendants
                    .iter()
                    .zip(hashes)
                    .filter(|(_, hash)| !hash.is_hole())
                    .map(|(node, _)| *node);
                if node.level > chunk_level {
                    stack.extend(data_nodes.rev());
                    return Ok(Vec::new());
                }
                record_count += data_nodes.count() << (node.level - depth);
                share.store.find_damage(node.get_segments())
            });
            match damage {
                Ok(nodes) => share.report_damage(nodes),
                Err(StoreError::Damaged { node }) => share.report_damage([node]),
                Err(_) => return,
            }
        }
        server
            .repair_metrics
            .scrubbed_bytes
            .inc_by(((record_count - 1) * encoding.record_bytes()) as u64);
        let byte_count = record_count * encoding.record_bytes();
        sleep(Duration::from_secs_f64(
            byte_count as f64 / server.options.scrub_bytes_per_second.max(1) as f64,
        ))
        .await;
    }
}
