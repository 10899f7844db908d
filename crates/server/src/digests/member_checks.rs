//! Finds a member's absent share before the next sweep: one whose creator may die before it can report
//! it, and one whose state this server has lost.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until, timeout};
use truckee_format::{FileId, ShareIndex};
use truckee_protocol::{FileRequest, Reply, Request, ShareSet, SignedPlacement};
use truckee_quorum::RemoteFile;
use truckee_transport::Lane;

use crate::Server;

/// The time that a slow member gets to create its share.
const CHECK_DELAY: Duration = Duration::from_secs(1);
const REPLY_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_QUEUED_TASKS: usize = 4096;
const MAX_CONCURRENT_TASKS: usize = 64;
/// Further lost shares are left to the sweeps. The reported ones already show that shares are missing.
const MAX_REPORTED_LOSSES: usize = 4096;

enum Task {
    CheckMembers { placement: Arc<SignedPlacement>, shares: ShareSet, due_time: Instant },
    ReportLoss(FileId),
}

pub(super) struct MemberChecks {
    sender: mpsc::Sender<Task>,
    receiver: Mutex<Option<mpsc::Receiver<Task>>>,
    /// The stored shares without a state for which a report has been queued.
    lost_file_ids: Mutex<BTreeSet<FileId>>,
}

impl Default for MemberChecks {
    fn default() -> Self {
        let (sender, receiver) = mpsc::channel(MAX_QUEUED_TASKS);
        Self { sender, receiver: Mutex::new(Some(receiver)), lost_file_ids: Mutex::default() }
    }
}

impl Server {
    /// Queues a [`FileRequest::CheckMembers`]. If the queue is full, the file counts as incomplete.
    pub(crate) fn schedule_member_check(
        &self,
        placement: Arc<SignedPlacement>,
        indexes: &[ShareIndex],
    ) {
        let shares = placement.get_all_shares().iter().filter(|it| indexes.contains(it)).collect();
        let (file_id, due_time) = (placement.file_id, Instant::now() + CHECK_DELAY);
        let task = Task::CheckMembers { placement, shares, due_time };
        if self.digests.member_checks.sender.try_send(task).is_err() {
            self.digests.incomplete_files.lock().insert_file(file_id);
        }
    }

    /// Queues one report of the lost state of `file_id`, which this server can no longer list.
    pub(crate) fn schedule_loss_report(&self, file_id: FileId) {
        let MemberChecks { sender, lost_file_ids, .. } = &self.digests.member_checks;
        let mut file_ids = lost_file_ids.lock();
        if file_ids.len() < MAX_REPORTED_LOSSES
            && !file_ids.contains(&file_id)
            && sender.try_send(Task::ReportLoss(file_id)).is_ok()
        {
            file_ids.insert(file_id);
        }
    }

    /// Allows another report for `file_id`, whose share is being removed or whose report has failed.
    pub(crate) fn clear_loss_report(&self, file_id: FileId) {
        self.digests.member_checks.lost_file_ids.lock().remove(&file_id);
    }

    pub(crate) async fn run_member_checks(&self) {
        let receiver = self.digests.member_checks.receiver.lock().take();
        let mut receiver = receiver.expect("run is called once");
        let run_task = |task| async move {
            match task {
                Task::CheckMembers { placement, shares, due_time } => {
                    sleep_until(due_time).await;
                    self.check_members(&placement, shares).await
                }
                Task::ReportLoss(file_id) => self.report_loss(file_id).await,
            }
        };
        let tasks = stream::poll_fn(|context| receiver.poll_recv(context));
        tasks.for_each_concurrent(MAX_CONCURRENT_TASKS, run_task).await;
    }

    async fn check_members(&self, placement: &SignedPlacement, shares: ShareSet) {
        let file_id = placement.file_id;
        let has_share = |index| async move {
            let request = Request::File(file_id, FileRequest::Locate);
            let server = placement.get_member(index).server;
            let response = self.pool.send(server, Lane::Interactive, request, None);
            matches!(timeout(REPLY_TIMEOUT, response).await, Ok(Ok(Ok(Reply::Placement(_)))))
        };
        // The creator may have released the allocation meanwhile.
        if join_all(shares.iter().map(has_share)).await.contains(&false)
            && !matches!(self.load_share(file_id).await, Ok(None))
        {
            self.digests.incomplete_files.lock().insert_file(file_id);
        }
    }

    /// If it cannot send the report, the next access to the share queues another one.
    async fn report_loss(&self, file_id: FileId) {
        if self.pool.get_roster().feature_level < FileRequest::CHECK_MEMBERS_FEATURE_LEVEL {
            return self.clear_loss_report(file_id);
        }
        let deadline = Instant::now() + REPLY_TIMEOUT;
        let Ok(remote) = RemoteFile::locate(&self.pool, &self.entropy, file_id, deadline).await
        else {
            // A lookup is itself an access, so members that have all lost their shares would trigger each other.
            sleep_until(deadline + REPLY_TIMEOUT).await;
            return self.clear_loss_report(file_id);
        };
        let placement = remote.get_placement();
        if let Some(index) = placement.find_share_index(&self.id) {
            let mut peers = placement.get_all_shares();
            peers.remove(index);
            remote.notify_shares(&placement, peers, &FileRequest::CheckMembers(vec![index]));
        }
    }
}
