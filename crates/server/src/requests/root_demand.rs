//! Tells a file's writer that other clients use the file, so that it stops deferring its roots.

use std::time::Duration;

use tokio::time::Instant;
use truckee_protocol::{ConnectionId, FileRequest, Notice, Role};
use truckee_transport::Caller;

use crate::hosted_share::LockedShare;

/// The least time between two notices to one writer, and how long another client's request counts.
const NOTICE_INTERVAL: Duration = Duration::from_secs(20);

/// Clients may share a credential, so only their connections tell them apart.
#[derive(Default)]
pub(crate) struct RootDemand {
    /// The sender of the last proposal.
    writer: Option<ConnectionId>,
    /// When `writer` was last notified.
    notice_time: Option<Instant>,
    /// The last other client that needed the latest root.
    reader: Option<(ConnectionId, Instant)>,
}

impl LockedShare<'_> {
    pub(super) fn track_root_demand(&mut self, caller: &Caller, request: &FileRequest) {
        let (demand, connection_id) = (&mut self.state.root_demand, caller.connection_id);
        match request {
            _ if demand.writer == Some(connection_id) => return,
            FileRequest::Propose { .. } => {
                (demand.writer, demand.notice_time) = (Some(connection_id), None)
            }
            FileRequest::Locate
            | FileRequest::ReadHead(_)
            | FileRequest::Promise { .. }
            | FileRequest::PromiseWithLease { .. }
                if caller.role == Role::Client =>
            {
                demand.reader = Some((connection_id, Instant::now()))
            }
            _ => return,
        }
        if let Some((writer, (reader, read_time))) = demand.writer.zip(demand.reader)
            && reader != writer
            && demand.notice_time.is_none_or(|time| time + NOTICE_INTERVAL <= read_time)
            && read_time.elapsed() < NOTICE_INTERVAL
        {
            demand.notice_time = Some(read_time);
            let file_id = self.hosted.get_file_id();
            self.server.leases.notices.send_notice(writer, file_id, Notice::RootsRequested);
        }
    }
}
