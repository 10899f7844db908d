//! Divides the store's stagings among uploads, so that killed ones block nobody and repair has a reserve.
//!
//! A staging outlives its connection, because the uploader may reconnect. Until it does, any other
//! upload that needs the staging's slot or space takes it.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::time::Instant;
use truckee_format::{FileId, PublicKey, StagingId};
use truckee_protocol::{ConnectionId, Refusal, StagingStep};
use truckee_store::{MAX_SHARE_STAGING_COUNT, Share};
use truckee_transport::Caller;

use crate::Server;
use crate::hosted_share::HostedShare;

/// Uploads leave one in this many of the store's stagings to repair.
const REPAIR_RESERVE_DIVISOR: usize = 32;
/// The other stagings of a share are for its catch-up, the adoption of a proposal and a retained version.
const MAX_FILE_UPLOAD_COUNT: usize = MAX_SHARE_STAGING_COUNT - 3;

type UploadId = (FileId, StagingId);

struct Upload {
    share: Arc<Share>,
    caller_key: PublicKey,
    /// The connection of its last step, unless that has closed.
    connection_id: Option<ConnectionId>,
    last_step_time: Instant,
}

/// The uploads since the server's start. One whose staging has ended stays until the next one begins.
#[derive(Default)]
pub(crate) struct Uploads(Mutex<BTreeMap<UploadId, Upload>>);

impl Uploads {
    pub(super) fn close_connection(&self, connection_id: ConnectionId) {
        for upload in self.0.lock().values_mut() {
            upload.connection_id.take_if(|id| *id == connection_id);
        }
    }

    /// Returns the stagings of `file_id` that connected clients have begun. No share may be locked.
    pub(super) fn list_connected_uploads(&self, file_id: FileId) -> Vec<StagingId> {
        let uploads = self.0.lock();
        let range = uploads.range((file_id, StagingId(0))..=(file_id, StagingId(u128::MAX)));
        let connected = range.filter(|((_, id), upload)| {
            upload.connection_id.is_some() && upload.share.lock().has_staging(*id)
        });
        connected.map(|((_, id), _)| *id).collect()
    }

    /// Discards the longest idle upload without a connection that satisfies `predicate`, and returns
    /// whether there was one.
    fn discard_abandoned_upload(&self, predicate: impl Fn(&Upload) -> bool) -> bool {
        let mut uploads = self.0.lock();
        let abandoned =
            uploads.iter().filter(|(_, it)| it.connection_id.is_none() && predicate(it));
        let Some((&id, upload)) = abandoned.min_by_key(|(_, upload)| upload.last_step_time) else {
            return false;
        };
        upload.share.lock().discard_staging(id.1);
        uploads.remove(&id).is_some()
    }

    /// Makes the uploads that satisfy `predicate` fewer than `limit`. `scope` names them in the refusal.
    fn enforce_limit(
        &self,
        limit: usize,
        scope: &str,
        predicate: impl Fn(&Upload) -> bool,
    ) -> Result<(), Refusal> {
        let upload_count = self.0.lock().values().filter(|upload| predicate(upload)).count();
        if upload_count < limit || self.discard_abandoned_upload(predicate) {
            return Ok(());
        }
        Err(Refusal::Overloaded(format!("{limit} uploads for one {scope}")))
    }
}

impl Server {
    /// Checks `step` against the limits on uploads, and records who uses the staging. No share may be locked.
    pub(super) fn admit_staging_step(
        &self,
        caller: &Caller,
        hosted: &HostedShare,
        staging_id: StagingId,
        step: &StagingStep,
    ) -> Result<(), Refusal> {
        let (uploads, share, id) =
            (&self.uploads, &hosted.store_share, (hosted.get_file_id(), staging_id));
        uploads.0.lock().remove(&id);
        if matches!(step, StagingStep::Begin | StagingStep::BeginFromRetained(_)) {
            uploads.0.lock().retain(|(_, id), upload| upload.share.lock().has_staging(*id));
            let staging_count = self.options.store.staging_count;
            let server_limit = staging_count - staging_count.div_ceil(REPAIR_RESERVE_DIVISOR);
            uploads
                .enforce_limit(MAX_FILE_UPLOAD_COUNT, "file", |it| Arc::ptr_eq(&it.share, share))?;
            uploads
                .enforce_limit(staging_count / 2, "credential", |it| it.caller_key == caller.key)?;
            uploads.enforce_limit(server_limit, "server", |_| true)?;
        } else if *step == StagingStep::Discard || !share.lock().has_staging(staging_id) {
            return Ok(());
        }
        while !self.has_space() && uploads.discard_abandoned_upload(|_| true) {}
        let upload = Upload {
            share: share.clone(),
            caller_key: caller.key,
            connection_id: Some(caller.connection_id),
            last_step_time: Instant::now(),
        };
        uploads.0.lock().insert(id, upload);
        Ok(())
    }
}
