//! Keeps moves from outrunning an upload, whose client must refill each new member from the others.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use truckee_protocol::{FileRequest, Reply, Request, ShareSet};
use truckee_transport::Lane;

use crate::Manager;
use crate::file::FileState;
use crate::plan::Plan;

const LISTING_TIMEOUT: Duration = Duration::from_secs(1);

impl Manager {
    /// Returns whether the moves of trusted shares in `plan` would leave an upload fewer than W members.
    pub(crate) async fn breaks_upload_quorum(&self, file: &FileState, plan: &Plan) -> bool {
        let trusted_shares = file.select_trusted(&self.state.lock().servers);
        let moved_shares = trusted_shares.intersection(plan.iter().map(|it| it.index).collect());
        if moved_shares.is_empty() {
            return false;
        }
        let list_uploads = async |index| {
            let request = Request::File(file.placement.file_id, FileRequest::ListUploads);
            let server = file.get_server(index);
            (index, self.call_server(server, Lane::Interactive, request, LISTING_TIMEOUT).await)
        };
        let mut holders_by_staging = BTreeMap::<_, ShareSet>::new();
        for (index, reply) in join_all(trusted_shares.iter().map(list_uploads)).await {
            let Some(Reply::Uploads(staging_ids)) = reply else { continue };
            for staging_id in staging_ids {
                holders_by_staging.entry(staging_id).or_default().insert(index);
            }
        }
        holders_by_staging.into_values().any(|holders| {
            holders.count_shares() > file.placement.encoding.tolerated_liars()
                && !holders.intersection(moved_shares).is_empty()
                && !file.placement.quorums.is_write_quorum(holders.difference(moved_shares))
        })
    }
}
