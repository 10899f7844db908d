//! The operations that an administrator starts on many files at once.

use std::collections::BTreeMap;

use futures::stream::{self, StreamExt};
use truckee_format::{FileId, PublicKey};

use crate::file::{FileKind, FileState};
use crate::repair::Goal;
use crate::{Manager, MoveError};

/// The files that one scan collects. If there are more, another scan follows.
const MAX_BATCH_FILES: usize = 16384;

/// The result of an operation on many files.
#[derive(Clone, Debug, Default)]
pub struct BatchReport {
    /// The number of files that have a new placement.
    pub changed_count: usize,
    /// The files that still need the operation, and why. A retry is safe.
    pub failures: Vec<(FileId, MoveError)>,
    /// The servers that are not marked lost and did not list their shares.
    pub unlisted_server_count: usize,
}

impl Manager {
    /// Re-places every file that has fewer than W voters, from at least R survivors.
    ///
    /// The roster must mark every other holder lost: only then can no write quorum of the old
    /// placement ever form again. It needs no running manager, and may run beside one. It also
    /// reports the files that a running manager cannot move because a write is undecided.
    pub async fn recover_files(&self) -> BatchReport {
        let is_selected = |file: &FileState| {
            let (quorums, voters) = (file.placement.quorums, file.select_voters());
            // A deleted file that is beyond recovery is readable from its remaining shares.
            let is_recoverable = quorums.is_read_quorum(voters.union(file.select_lagging()));
            (!quorums.is_write_quorum(voters)
                || !quorums.is_decisive_quorum(&file.placement.encoding, voters))
                && (file.kind == FileKind::Live
                    || (file.kind == FileKind::Deleted && is_recoverable))
        };
        self.run_batch(Goal::Recover, is_selected).await
    }

    /// Replaces every placement that the manager with `key` signed by one that this manager signs.
    ///
    /// Stop that manager first, and revoke its key only after a report without failures. A deleted
    /// file that can never have a quorum again keeps its signature, and is no failure.
    pub async fn resign_placements(&self, key: PublicKey) -> BatchReport {
        let is_selected = |file: &FileState| {
            let signer = file.placement.manager.as_ref().map(|credential| credential.key);
            signer == Some(key) && key != self.credential.key && file.kind != FileKind::Unconfirmed
        };
        self.run_batch(Goal::Resign(key), is_selected).await
    }

    async fn run_batch(&self, goal: Goal, is_selected: impl Fn(&FileState) -> bool) -> BatchReport {
        self.probe_grid(false).await;
        tokio::select! {
            biased;
            report = self.process_files(goal, is_selected) => report,
            never = self.run_probes(false) => match never {},
        }
    }

    async fn process_files(
        &self,
        goal: Goal,
        is_selected: impl Fn(&FileState) -> bool,
    ) -> BatchReport {
        let (mut report, mut last_file_id) = (BatchReport::default(), None);
        loop {
            let mut files = BTreeMap::new();
            let collect_file = |file: FileState| {
                if Some(file.placement.file_id) > last_file_id && is_selected(&file) {
                    files.insert(file.placement.file_id, file);
                    if files.len() > MAX_BATCH_FILES {
                        files.pop_last();
                    }
                }
            };
            self.scan_grid(collect_file).await;
            report.unlisted_server_count = self.get_status().unlisted_server_count;
            let is_last_batch = files.len() < MAX_BATCH_FILES;
            last_file_id = files.keys().next_back().copied();
            let process_file = |(file_id, mut file): (FileId, FileState)| async move {
                let epoch = file.placement.epoch;
                if goal == Goal::Recover
                    && file.placement.quorums.is_write_quorum(file.select_voters())
                {
                    let remote = self.open_remote_file(&file.placement);
                    let inspection = self.inspect_file(&remote, &[]).await;
                    return (
                        file_id,
                        self.check_handover(&remote, &inspection).await.map(|()| false),
                    );
                }
                let result = match Box::pin(self.repair_file(&mut file, goal)).await {
                    Err(MoveError::NoQuorum { .. })
                        if file.kind == FileKind::Deleted
                            && goal != Goal::Recover
                            && !file.is_repairable_deletion(&self.pool.get_roster()) =>
                    {
                        Ok(())
                    }
                    result => result,
                };
                (file_id, result.map(|()| file.placement.epoch > epoch))
            };
            let mut results =
                stream::iter(files).map(process_file).buffer_unordered(self.count_repair_slots());
            while let Some((file_id, result)) = results.next().await {
                match result {
                    Ok(is_changed) => report.changed_count += usize::from(is_changed),
                    Err(error) => report.failures.push((file_id, error)),
                }
            }
            if is_last_batch {
                return report;
            }
        }
    }
}
