//! Prepares a share for a root whose proposal, and so whose retained list, it has missed.

use std::sync::Arc;

use tokio::time::Instant;
use truckee_format::{RetainedList, SignedRoot, Version};
use truckee_protocol::machine::share::ShareHost;
use truckee_protocol::{CopyState, FileRequest, Reply, RetentionReport};
use truckee_quorum::{Event, RemoteFile, Round};
use truckee_store::RetainedState;
use truckee_transport::Lane;

use crate::prefetch::Prefetch;
use crate::repair::{FETCH_TIMEOUT, Repair, RepairResult};

impl Repair<'_> {
    /// Returns the retained list of `root`, which must be offered to the store with that root.
    pub(in crate::repair) async fn prepare_retained_list(
        &self,
        remote: &RemoteFile,
        root: &Arc<SignedRoot>,
    ) -> RepairResult<Arc<RetainedList>> {
        let known_list = self.hosted.store_share.lock().find_retained_list(root.retained_digest);
        let list = match known_list {
            Some(list) => list,
            None => remote.fetch_retained_list(root, FETCH_TIMEOUT).await?,
        };
        self.record_listed_roots(remote, &list).await?;
        // On a full disk, the catch-up may need the space of the versions that `root` has dropped.
        let mut store = self.hosted.store_share.lock();
        if store.get_applied_version() < root.version {
            let mut versions = store.list_retained_versions(RetainedState::Stored);
            versions.retain(|version| list.find_entry(*version).is_none());
            versions.into_iter().try_for_each(|version| store.expire_retained(version))?;
        }
        Ok(list)
    }

    /// Returns whether the peers confirm the expiry of `version` in `list`, which the share has not applied.
    pub(in crate::repair) async fn confirm_expiry(
        &self,
        list: &RetainedList,
        version: Version,
    ) -> bool {
        let catalog = self.server.pool.get_catalog_cell().get_catalog();
        let own = RetentionReport::new(list, &catalog, self.server.options.get_unix_ms(), |_| {
            CopyState::Missing
        });
        if !own.expired_versions.contains(&version) {
            return false;
        }
        let placement = self.remote.get_placement();
        let own_share = placement.find_share_index(&self.server.id).into_iter().collect();
        let mut round =
            Round::new(&self.remote, Lane::Interactive, Instant::now() + FETCH_TIMEOUT / 10)
                .with_single_attempt(&placement);
        round.send_to_shares(
            placement.get_all_shares().difference(own_share),
            &FileRequest::Inspect,
        );
        let mut reports = Vec::new();
        while !own.is_expiry_agreed(version, &placement.encoding, &reports) {
            match round.receive_event(None).await {
                Event::Reply(_, Reply::PeerShare { report, .. }) => reports.push(report.retention),
                Event::Ended => return false,
                _ => {}
            }
        }
        true
    }

    /// Records the roots of the listed versions whose blocks the share has under a certified root, or as
    /// its accepted proposal. The store retains only a tree whose writer-signed root is applied.
    async fn record_listed_roots(&self, remote: &RemoteFile, list: &RetainedList) -> RepairResult {
        let versions = {
            let store = self.hosted.store_share.lock();
            let certified_root = store.get_applied_root().filter(|root| root.is_certified());
            [certified_root.map(|it| it.version), store.get_accepted().map(|it| it.body.version)]
        };
        for entry in versions.into_iter().filter_map(|version| list.find_entry(version?)) {
            match remote.fetch_retained_root(entry, FETCH_TIMEOUT).await {
                Ok(root) => {
                    Box::pin(Prefetch::from_root(&root).fill_caches(self.hosted)).await;
                    // Damage that keeps the proposal from being applied must not block its own healing.
                    self.hosted.lock(self.server).adopt_root(&root)?;
                }
                // An entry whose root is lost must not block the catch-up.
                Err(error)
                    if remote.get_placement().quorums.is_read_quorum(error.denying_shares) => {}
                Err(error) => return Err(error.into()),
            }
        }
        Ok(())
    }
}
