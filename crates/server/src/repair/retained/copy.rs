//! Copies or heals one retained version. It shares every subtree that the share has in another version.

use std::sync::Arc;

use tokio::time::Instant;
use truckee_format::{NodeId, SignedRoot, Version, View};
use truckee_protocol::machine::repair::InspectionMachine;
use truckee_protocol::machine::share::ShareHost;
use truckee_quorum::{RemoteFile, TreeSource, TreeWalk};
use truckee_store::{StagingBase, StoreError};
use truckee_transport::Lane;

use super::holders::Holders;
use crate::hosted_share::LockedShare;
use crate::repair::difference::Difference;
use crate::repair::sink::{CopyPurpose, Sink};
use crate::repair::{FETCH_TIMEOUT, Repair, RepairError, RepairResult, SpaceShortage};

impl LockedShare<'_> {
    /// Returns the stored tree that probably differs least from the retained `version`.
    fn select_staging_base(&self, version: Version) -> StagingBase {
        if self.store.get_retained_root(version).is_some() {
            return StagingBase::Retained(version);
        }
        let stored_versions = self.build_retention_report().stored_versions;
        let successor = stored_versions.into_iter().find(|stored| *stored > version);
        successor.map_or(StagingBase::Applied, StagingBase::Retained)
    }
}

impl Repair<'_> {
    /// Lets the peers confirm the expiry of missing versions, which they may have freed already.
    pub(super) async fn skip_expired_versions(&self) {
        let own = self.hosted.lock(self.server).build_retention_report();
        if own.missing_versions.iter().any(|version| own.expired_versions.contains(version)) {
            let attempt = self.run_machine(|share, actions| {
                InspectionMachine::start(share, share.get_live_shares(), actions)
            });
            // After a failure, the versions are fetched.
            drop(Box::pin(attempt).await);
        }
    }

    /// Copies `version` from the members, or else from any other holders in the grid.
    pub(super) async fn fetch_retained_version(&self, version: Version) -> RepairResult {
        let result = self.copy_retained_version(&self.remote, version, None).await.map(drop);
        let placement = self.remote.get_placement();
        if !matches!(result, Err(RepairError::Fetch(_)))
            || !placement.quorums.is_read_quorum(self.remote.get_reachable_shares(&placement))
        {
            return result;
        }
        let all_holders = Holders::search_grid(self.server, &self.remote, version).await;
        let mut holders = all_holders.clone();
        loop {
            self.adopt_findings()?;
            let remote = self.server.open_remote_file(holders.build_placement());
            let error = match self.copy_retained_version(&remote, version, None).await {
                Err(RepairError::Fetch(error)) => error,
                result => return result.map(drop),
            };
            if holders.replace_failed_servers(&error) {
                continue;
            }
            if !holders.is_unrecoverable(&remote, &error) {
                return Err(error.into());
            }
            // Former members free the version after this share's verdict, so the copy comes first.
            if self.find_retained_root(&remote, version).await.is_ok() {
                let copy = self.copy_retained_version(&remote, version, Some(&all_holders));
                if Box::pin(copy).await?.is_empty() {
                    return Ok(());
                }
            }
            let mut share = self.hosted.lock(self.server);
            if share.list_versions_to_fetch().contains(&version)
                && share.state.retention.mark_unrecoverable(version)
            {
                tracing::error!(file_id = %placement.file_id, version = version.0, %error, "a retained version is unrecoverable");
            }
            return Err(error.into());
        }
    }

    async fn find_retained_root(
        &self,
        remote: &RemoteFile,
        version: Version,
    ) -> RepairResult<Arc<SignedRoot>> {
        let list = {
            let store = self.hosted.store_share.lock();
            if let Some(root) = store.get_retained_root(version) {
                return Ok(root.clone());
            }
            store.get_retained_list().clone()
        };
        let entry = list.find_entry(version).ok_or(RepairError::Outdated)?;
        Ok(remote.fetch_retained_root(entry, FETCH_TIMEOUT).await?)
    }

    /// With `partial_holders`, it skips the subtrees that those cannot supply, and returns them.
    async fn copy_retained_version(
        &self,
        remote: &RemoteFile,
        version: Version,
        partial_holders: Option<&Holders>,
    ) -> RepairResult<Vec<NodeId>> {
        let (server, hosted) = (self.server, self.hosted);
        let damaged_nodes = hosted.lock(server).state.retention.list_damaged_nodes(version);
        let purpose = CopyPurpose::RetainedVersion { is_healing: !damaged_nodes.is_empty() };
        let mut sink = Sink::new(self, purpose).await;
        let root = self.find_retained_root(remote, version).await?;
        let (base, latest_root) = {
            let share = hosted.lock(server);
            // A share that is behind may have released parts of its applied tree.
            if !share.list_versions_to_fetch().contains(&version) {
                return Err(RepairError::Outdated);
            }
            let latest_root = share.store.get_latest_root().expect("a root lists the version");
            (share.select_staging_base(version), latest_root.clone())
        };
        let (free_bytes, unix_ms) = (server.get_status().free_bytes, server.options.get_unix_ms());
        let shortage = hosted.lock(server).state.retention.space_shortages.get(&version).copied();
        if shortage.is_some_and(|last| last.is_persisting(free_bytes, &latest_root, unix_ms)) {
            return Err(StoreError::DiskFull.into());
        }
        hosted.lock(server).state.retention.space_shortages.remove(&version);
        let staging_id = sink.create_staging(base)?;
        let mut source = TreeSource::from_retained(&root, &latest_root, Lane::Bulk, FETCH_TIMEOUT);
        source.excluded = remote.get_placement().find_share_index(&server.id).into_iter().collect();
        let copy = async {
            let base = View::Staged(staging_id);
            let mut difference = Difference::new(&mut sink, base, &damaged_nodes).await?;
            let Some(holders) = partial_holders else {
                let walk = TreeWalk::from_root(remote, &source);
                return sink
                    .copy_tree(remote, &source, walk, Some(difference))
                    .await
                    .map(|()| Vec::new());
            };
            let lost_nodes =
                self.copy_intact_ranges(holders, &source, &mut sink, &mut difference).await?;
            sink.finish_copy().await.map(|()| lost_nodes)
        };
        let result = Box::pin(copy).await;
        if let Err(RepairError::Store(StoreError::Damaged { node })) = result {
            let mut share = hosted.lock(server);
            match base {
                StagingBase::Retained(version) => share.report_retained_damage(version, [node]),
                StagingBase::Applied | StagingBase::Empty => share.report_damage([node]),
            }
        }
        if matches!(result, Err(RepairError::Store(StoreError::DiskFull))) && sink.staged_bytes > 0
        {
            let shortage = SpaceShortage {
                time: Instant::now(),
                staged_bytes: sink.staged_bytes,
                free_bytes,
                file_bytes: latest_root.size,
                retained_digest: latest_root.retained_digest,
                expiry_unix_ms: None,
            };
            hosted.lock(server).state.retention.space_shortages.insert(version, shortage);
        }
        let lost_nodes = result.inspect_err(|_| {
            hosted.lock(server).state.retention.discarded_bytes += sink.staged_bytes
        })?;
        hosted.store_share.lock().install_retained(root, staging_id)?;
        if lost_nodes.is_empty() {
            hosted.lock(server).state.retention.record_copy(version, &damaged_nodes);
            self.share_healed_subtrees(version, &damaged_nodes).await;
            server.repair_metrics.healed_ranges.inc_by(damaged_nodes.len() as u64);
        } else {
            let mut share = hosted.lock(server);
            share.state.retention.record_healing(version, &damaged_nodes);
            for node in &lost_nodes {
                share.record_damage(node.get_segments());
                share.state.retention.add_damage(version, *node);
            }
        }
        Ok(lost_nodes)
    }
}
