//! Moves changes that cannot be committed to the recovery directory, and fails their writers.

use std::sync::Arc;

use fuser::Errno;
use truckee_client::FileStatus;

use super::Session;
use super::committer::Committer;
use super::local_disk::run_disk_operation;
use crate::changes::ChangeSet;
use crate::errno::Failure;
use crate::recovery::{RecoveryFiles, RecoveryOrigin};

impl Session {
    /// Fails everything that relied on excluding other clients. Buffered appends do not.
    pub(super) async fn forfeit_leases(&self, committer: &mut Committer, reason: &str) {
        let is_positional = {
            let state = &mut *self.state.lock();
            (state.exclusive_lease, state.shared_lease) = (None, None);
            state.are_locks_lost = !state.locks.list_locks().is_empty();
            let mut has_holders = state.are_locks_lost;
            for descriptor in state.descriptors.values_mut() {
                if std::mem::take(&mut descriptor.holds_lease) {
                    (descriptor.is_refused, has_holders) = (true, true);
                }
            }
            if has_holders {
                tracing::error!("this mount has lost its lease on {}: {reason}", state.path);
            }
            state.queue.is_positional()
        };
        if is_positional {
            self.drop_batches(committer, Errno::ESTALE.into(), reason).await;
        }
    }

    /// Empties the queue into a new recovery directory.
    pub(super) async fn drop_batches(
        &self,
        committer: &mut Committer,
        failure: Failure,
        reason: &str,
    ) {
        let batches = {
            let state = &mut *self.state.lock();
            let batches = std::mem::take(&mut state.queue.batches);
            for (handle, descriptor) in &mut state.descriptors {
                if batches.iter().any(|batch| batch.writers.contains(handle)) {
                    (descriptor.failure, descriptor.holds_lease) = (Some(failure), false);
                }
            }
            batches
        };
        let reason = match committer.take_pending() {
            Some(pending) => format!("{reason}; the earlier write {pending} may be applied"),
            None => reason.into(),
        };
        (committer.recovery, committer.last_failure) = (None, None);
        let changes = batches.iter().map(|batch| batch.changes.clone()).collect();
        self.save_changes(committer, changes, &reason).await;
        batches.into_iter().for_each(|batch| batch.report_outcome(Err(failure)));
        self.queue_advanced.notify_waiters();
    }

    /// Adds `changes` to the session's recovery directory, and logs `reason` if that is a new one.
    pub(super) async fn save_changes(
        &self,
        committer: &mut Committer,
        changes: Vec<Arc<ChangeSet>>,
        reason: &str,
    ) {
        let path = self.state.lock().path.clone();
        let FileStatus { version, content_id, .. } = self.get_base();
        let origin =
            RecoveryOrigin { path: path.clone(), file_id: self.file_id, version, content_id };
        let (parent, existing) =
            (self.write_back.recovery_directory.clone(), committer.recovery.take());
        let is_new = existing.is_none();
        let save = move || {
            let mut files = existing.map_or_else(|| RecoveryFiles::create(&parent, &origin), Ok)?;
            changes.iter().try_for_each(|changes| files.save_changes(changes))?;
            Ok::<_, std::io::Error>(files)
        };
        match run_disk_operation(save).await {
            Ok(files) => {
                if is_new {
                    let directory = files.get_directory().display();
                    tracing::error!(
                        "cannot commit {path}: {reason}; unsaved data is in {directory}"
                    );
                }
                committer.recovery = Some(files);
            }
            Err(error) => tracing::error!(
                "cannot commit {path}: {reason}; cannot keep the unsaved data in {}: {error}",
                self.write_back.recovery_directory.display()
            ),
        }
    }
}
