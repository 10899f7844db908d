//! The operations that an administrator starts on many files at once.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::join_all;
use futures::stream::{self, StreamExt};
use truckee_format::{FileId, PublicKey};
use truckee_protocol::{
    FileRequest, PlacementCertificate, Reply, Request, ServerId, SignedPlacement,
};
use truckee_transport::Lane;

use crate::file::{FileKind, FileState};
use crate::probe::PROBE_TIMEOUT;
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
            // A deleted file without data that is beyond recovery is readable from its remaining shares.
            let is_recoverable = quorums.is_read_quorum(voters.union(file.select_lagging()));
            (!quorums.is_write_quorum(voters)
                || !quorums.is_decisive_quorum(&file.placement.encoding, voters))
                && !file.has_revoked_signer
                && (file.has_data() || (file.kind == FileKind::Deleted && is_recoverable))
        };
        self.run_batch(Goal::Recover, is_selected).await
    }

    /// Replaces every placement that the manager with `key` signed by one that this manager signs.
    ///
    /// Stop that manager first, and revoke its key only after a report without failures. A deleted
    /// file that can never have a quorum again keeps its signature, and is no failure.
    pub async fn resign_placements(&self, key: PublicKey) -> BatchReport {
        let is_selected = |file: &FileState| {
            file.is_signed_by(key)
                && key != self.credential.key
                && file.kind != FileKind::Unconfirmed
        };
        self.run_batch(Goal::Resign(key), is_selected).await
    }

    /// Signs again, with the same epoch, each current placement of the revoked manager with `key`.
    ///
    /// It is for the moves that this manager made after [`Manager::resign_placements`], and for the
    /// files that had no quorum then. The servers must have the roster that revokes `key`.
    pub async fn restore_placements(&self, key: PublicKey) -> BatchReport {
        let is_selected = |file: &FileState| {
            file.has_revoked_signer && file.is_signed_by(key) && !file.has_tombstone()
        };
        self.run_batch(Goal::Restore, is_selected).await
    }

    /// Signs the placement of `file` with this manager's key and the same epoch.
    pub(crate) fn sign_same_placement(&self, file: &FileState) -> Arc<SignedPlacement> {
        let (placement, manager) =
            (file.placement.placement.clone(), Some(self.credential.clone()));
        Arc::new(self.key.sign_record(PlacementCertificate { placement, manager }))
    }

    async fn restore_placement(&self, file: &mut FileState) -> Result<(), MoveError> {
        file.placement = self.sign_same_placement(file);
        let (placement, roster) = (file.placement.clone(), self.pool.get_roster());
        let request =
            FileRequest::InstallPlacement { placement: placement.clone(), previous: None };
        let request = Request::File(placement.file_id, request);
        let members = placement.get_live_shares(&roster).iter().map(|index| file.get_server(index));
        let servers = members.chain(file.former_holders.iter().copied());
        let replies = servers.map(|server| {
            self.call_server(server, Lane::Interactive, request.clone(), PROBE_TIMEOUT)
        });
        let is_installed = |reply: &&Option<Reply>| matches!(reply, Some(Reply::Share(report)) if report.placement == placement);
        let installed_count = join_all(replies).await.iter().filter(is_installed).count();
        // The other members get the signature from these when they next sync.
        if installed_count <= placement.encoding.tolerated_liars() {
            return Err(MoveError::NotInstalled { installed_count });
        }
        self.update_lagging_members(&self.open_remote_file(&placement), file).await;
        Ok(())
    }

    /// Returns whether `goal` has changed the placement of `file`.
    async fn process_file(&self, mut file: FileState, goal: Goal) -> Result<bool, MoveError> {
        let epoch = file.placement.epoch;
        if goal == Goal::Restore {
            return self.restore_placement(&mut file).await.map(|()| true);
        }
        if goal == Goal::Recover && file.placement.quorums.is_write_quorum(file.select_voters()) {
            let remote = self.open_remote_file(&file.placement);
            let inspection = self.inspect_file(&remote, &[]).await;
            return self.check_handover(&remote, &inspection).await.map(|()| false);
        }
        let voters =
            Vec::from_iter(file.select_voters().iter().map(|index| file.get_server(index)));
        let result = Box::pin(self.repair_file(&mut file, goal)).await;
        if goal == Goal::Recover && result.is_ok() {
            self.check_retained_versions(&file, &voters).await?;
        }
        if let Goal::Resign(key) = goal
            && file.is_signed_by(key)
        {
            let is_movable = file.kind != FileKind::Deleted
                || file.has_data()
                || file.is_repairable_deletion(&self.pool.get_roster());
            return if is_movable { result.and(Err(MoveError::NoTarget)) } else { Ok(false) };
        }
        result.map(|()| file.placement.epoch > epoch)
    }

    /// Fails if fewer than k servers can have a retained version of `file`. A move does not wait for those.
    /// `earlier_voters` are the servers that voted before the move.
    async fn check_retained_versions(
        &self,
        file: &FileState,
        earlier_voters: &[ServerId],
    ) -> Result<(), MoveError> {
        if file.retained_versions.is_empty() {
            return Ok(());
        }
        let inspection = self.inspect_file(&self.open_remote_file(&file.placement), &[]).await;
        let servers = earlier_voters.iter().chain(&file.former_holders);
        let former_count =
            servers.filter(|it| inspection.placement.find_share_index(it).is_none()).count();
        let needed_count = file.placement.encoding.needed_shares();
        for version in file.retained_versions.iter().map(|retained| retained.version) {
            let holder_count =
                inspection.select_version_holders(version).count_shares() + former_count;
            if holder_count < needed_count {
                return Err(MoveError::TooFewVersionHolders {
                    version,
                    holder_count,
                    needed_count,
                });
            }
        }
        Ok(())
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
            self.scan_grid(false, collect_file).await;
            report.unlisted_server_count = self.get_status().unlisted_server_count;
            let is_last_batch = files.len() < MAX_BATCH_FILES;
            last_file_id = files.keys().next_back().copied();
            let process_file = |(file_id, file): (FileId, FileState)| async move {
                (file_id, Box::pin(self.process_file(file, goal)).await)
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
