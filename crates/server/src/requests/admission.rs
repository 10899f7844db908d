//! Makes a request wait for its turn at the disk before its dispatch.

use std::sync::Arc;

use futures::FutureExt;
use truckee_protocol::{DiskAccess, FileRequest, Request, Role};
use truckee_transport::{Admission, Caller, RequestPermit};

use crate::Server;
use crate::scheduler::{Work, WorkClass};

/// A request with more record bytes is bulk work. The default encoding's 256 KiB reads and edits fit.
const MAX_SMALL_BYTES: usize = 132 << 10;

/// Returns whether `request` proposes only small edits. A loaded client merges many into one proposal,
/// and slowing that down as bulk work would make its next one larger still.
fn has_only_small_edits(request: &FileRequest) -> bool {
    matches!(request, FileRequest::Propose { payload, .. }
        if payload.runs.iter().all(|run| run.records.len() <= MAX_SMALL_BYTES))
}

impl Server {
    /// Returns the work of `request`, if the scheduler orders it.
    fn classify_request(&self, caller: &Caller, request: &FileRequest) -> Option<Work> {
        let (class, byte_count) = match request.get_disk_access() {
            DiskAccess::None | DiskAccess::Vote => return None,
            DiskAccess::Read(count @ ..=MAX_SMALL_BYTES) => (WorkClass::SmallRead, count),
            DiskAccess::Write(count)
                if count <= MAX_SMALL_BYTES || has_only_small_edits(request) =>
            {
                (WorkClass::SmallWrite, count)
            }
            DiskAccess::Read(count) => (WorkClass::BulkRead, count),
            DiskAccess::Write(count) => (WorkClass::BulkWrite, count),
        };
        Some(Work {
            class,
            // The repairs of all peers together get the share of one credential.
            key: if caller.role == Role::Server { self.id.0 } else { caller.key },
            connection_id: Some(caller.connection_id),
            byte_count,
            is_foreground: matches!(caller.role, Role::Client | Role::HistoryClient)
                && class.is_small()
                && byte_count > 0,
        })
    }

    pub(super) fn admit_request(self: &Arc<Self>, caller: &Caller, request: &Request) -> Admission {
        let Request::File(_, request) = request else { return Admission::Granted(None) };
        let access = request.get_disk_access();
        let work = self.classify_request(caller, request);
        let needs_log_space = access == DiskAccess::Vote && !self.store.has_log_space()
            || access.needs_log_space() && self.store.get_checkpoint_error().is_some();
        let erase_type = |permit| Some(Box::new(permit) as RequestPermit);
        if !needs_log_space && self.request_queues.has_capacity() {
            return match work.map(|work| self.scheduler.admit_work(work)) {
                None => Admission::Granted(None),
                Some(Ok(permit)) => Admission::Granted(erase_type(permit)),
                Some(Err(wait)) => Admission::Queued(wait.map(erase_type).boxed()),
            };
        }
        let server = self.clone();
        Admission::Queued(Box::pin(async move {
            server.request_queues.wait_for_capacity().await;
            if needs_log_space {
                server.scheduler.wait_for_log_space().await;
            }
            erase_type(server.scheduler.wait_for_permit(work?).await)
        }))
    }
}
