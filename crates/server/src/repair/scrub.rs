//! Rehashes every stored block at a bounded rate, and has the damaged ones rebuilt.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, future};
use tokio::time::sleep;
use truckee_format::{FileId, PublicKey, Version};
use truckee_protocol::machine::share::ShareHost;
use truckee_protocol::{MembershipState, get_max_range_segments};
use truckee_store::{IoPriority, ScrubStep, StoreError};

use super::sweep::list_file_ids;
use super::{FETCH_TIMEOUT, Repair};
use crate::Server;
use crate::hosted_share::HostedShare;
use crate::scheduler::WorkClass;

pub(crate) async fn run_scrubber(server: &Server) {
    loop {
        sleep(server.options.scrub_interval).await;
        if let Err(error) = server.store.scrub_tables().await {
            tracing::warn!(%error, "cannot scrub the store's tables");
        }
        Box::pin(scrub_state_files(server)).await;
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

/// Rewrites from memory each corrupt file that the next start would read.
async fn scrub_state_files(server: &Server) {
    server.rollback_detector.scrub_files().await;
    server.witness_table.scrub_file().await;
    server.read_quorums.scrub_file().await;
    server.empty_servers.scrub_file().await;
    server.announcements.scrub_file().await;
    server.snapshots.scrub_file().await;
}

/// Scrubs all versions of the share from `start_segment` on, and reports their damage.
pub(super) async fn scrub_chunk(
    server: &Server,
    hosted: &Arc<HostedShare>,
    start_segment: u64,
    class: WorkClass,
) -> Result<ScrubStep, StoreError> {
    let encoding = hosted.store_share.get_encoding();
    let max_record_count = get_max_range_segments(&encoding);
    let chunk_bytes = max_record_count as usize * encoding.record_bytes();
    let permit = server.scheduler.admit_background(class, chunk_bytes).await;
    let (applied_version, view) = {
        let store = hosted.store_share.lock();
        (store.get_applied_version(), store.get_version_set_view(IoPriority::Background)?)
    };
    let step = match view.scrub_from(start_segment, max_record_count).await {
        // Other requests kept the disk busy until a checkpoint ended the view.
        Err(StoreError::Busy(_)) => {
            ScrubStep { next_segment: Some(start_segment), ..ScrubStep::default() }
        }
        result => result?,
    };
    drop(permit);
    let mut share = hosted.lock(server);
    for &(version, node) in &step.damage {
        if version == applied_version {
            share.report_damage([node]);
        }
        // A root may have retained the applied version meanwhile.
        share.report_retained_damage(version, [node]);
    }
    Ok(step)
}

async fn scrub_share(server: &Server, hosted: &Arc<HostedShare>) {
    // After an error, the next pass tries again.
    _ = hosted.store_share.scrub_header(IoPriority::Background).await;
    _ = hosted.store_share.scrub_history().await;
    if hosted.lock(server).get_membership_state() == MembershipState::Voting {
        let repair = Repair::new(server, hosted);
        _ = Box::pin(repair.fill_history_within(Version(u64::MAX), FETCH_TIMEOUT)).await;
    }
    let record_bytes = hosted.store_share.get_encoding().record_bytes() as u64;
    let bytes_per_second = server.options.scrub_bytes_per_second.max(1) as f64;
    let mut next_segment = Some(0);
    while let Some(start_segment) = next_segment {
        let Ok(step) = scrub_chunk(server, hosted, start_segment, WorkClass::Scrub).await else {
            return;
        };
        next_segment = step.next_segment;
        server.repair_metrics.scrubbed_bytes.inc_by(step.record_count * record_bytes);
        let byte_count = (step.record_count + 1) * record_bytes;
        sleep(Duration::from_secs_f64(byte_count as f64 / bytes_per_second)).await;
    }
}
