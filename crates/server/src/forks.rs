//! Compares incoming roots with a share's own, and stops the share if the file is forked.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};
use truckee_format::{FileId, Hash, SignedRoot};
use truckee_protocol::machine::share::ShareHost;
use truckee_protocol::{Fork, Refusal};
use truckee_quorum::corroborate_fork;

use crate::Server;
use crate::hosted_share::{HostedShare, LockedShare};

/// Further forks that are not proven are refused only in the request that shows them.
const MAX_SUSPECTED_FORKS: usize = 1024;
const MAX_CONCURRENT_CHECKS: usize = 16;
/// A check is repeated at this interval while its alarm is raised or its verdict is open.
const CHECK_INTERVAL: Duration = Duration::from_secs(10);
/// Any client can cause a check, so they are rate-limited.
const MIN_CHECK_INTERVAL: Duration = Duration::from_millis(200);

/// The forks with a certified root that the members have not refuted, by file and root digests.
#[derive(Default)]
pub(crate) struct SuspectedForks {
    forks: Mutex<BTreeMap<(FileId, Vec<Hash>), Fork>>,
    fork_added: Notify,
}

impl SuspectedForks {
    pub(crate) fn add_fork(&self, fork: &Fork) {
        let digests = fork.get_roots().iter().map(|root| root.proposal_digest);
        let key = (fork.get_file_id(), digests.collect());
        let mut forks = self.forks.lock();
        if forks.len() < MAX_SUSPECTED_FORKS && forks.insert(key, fork.clone()).is_none() {
            self.fork_added.notify_one();
        }
    }
}

/// Raises and clears the alarms of suspected forks.
pub(crate) async fn run_fork_checks(server: &Server) {
    let SuspectedForks { forks, fork_added } = &server.suspected_forks;
    loop {
        if forks.lock().is_empty() {
            fork_added.notified().await;
        } else {
            drop(timeout(CHECK_INTERVAL, fork_added.notified()).await);
        }
        let suspects = stream::iter(forks.lock().clone());
        let check_suspect = |(key, fork): ((FileId, _), Fork)| async move {
            let Ok(hosted) = server.load_share(key.0).await else { return };
            match hosted {
                Some(hosted) if server.update_fork_alarm(&hosted, &fork).await != Some(false) => {}
                _ => drop(forks.lock().remove(&key)),
            }
        };
        Box::pin(suspects.for_each_concurrent(MAX_CONCURRENT_CHECKS, check_suspect)).await;
        sleep(MIN_CHECK_INTERVAL).await;
    }
}

impl Server {
    /// Raises the alarm if the members corroborate the suspected `fork`, and clears it if they refute
    /// it. Returns their verdict.
    pub(crate) async fn update_fork_alarm(
        &self,
        hosted: &Arc<HostedShare>,
        fork: &Fork,
    ) -> Option<bool> {
        let placement = hosted.lock(self).get_control().placement.clone();
        let is_corroborated = corroborate_fork(&self.pool, &placement, fork).await?;
        let (mut share, file_id, version) =
            (hosted.lock(self), placement.file_id, fork.get_version().0);
        if is_corroborated && share.check_fork().is_ok() {
            tracing::error!(%file_id, version, "the file is forked: a certified root contradicts another root");
            share.record_fork(fork);
        } else if is_corroborated {
            // A sync delivers only a proven fork, so the report is repeated for peers that were down.
            share.request_repair(true);
        } else if self.blocked_files.remove_fork(fork) {
            tracing::warn!(%file_id, version, "cleared a fork alarm: too few servers report the certified root");
            share.request_repair(true);
        }
        Some(is_corroborated)
    }
}

impl LockedShare<'_> {
    /// Stops the share from voting and from catching up, so that it keeps its branch.
    pub(crate) fn record_fork(&mut self, fork: &Fork) {
        if self.server.blocked_files.add_fork(fork) {
            if fork.is_proven() {
                self.log_fork(fork);
            }
            // The repair task sends the fork to the peers.
            self.request_repair(true);
        }
    }

    fn refuse_fork(&mut self, fork: Option<Fork>) -> Result<(), Refusal> {
        let Some(fork) = fork else { return self.check_fork() };
        if fork.is_proven() {
            self.record_fork(&fork);
            return Err(Refusal::Forked(fork));
        }
        self.server.suspected_forks.add_fork(&fork);
        self.check_fork()?;
        Err(Refusal::Invalid(format!(
            "the share has another root for version {}",
            fork.get_version()
        )))
    }

    /// Fails if `roots` contradict each other. The share need not have any root of their version.
    pub(crate) fn receive_fork(&mut self, roots: &[Arc<SignedRoot>; 2]) -> Result<(), Refusal> {
        let fork = Fork::find_contradiction(&self.server.pool.get_roster(), &roots[0], &roots[1]);
        self.refuse_fork(fork.filter(|fork| fork.get_file_id() == self.hosted.get_file_id()))
    }

    /// Returns the fork that `root` forms with the applied or the latest root.
    pub(crate) fn find_head_fork(&self, root: &Arc<SignedRoot>) -> Option<Fork> {
        let latest_root = self.store.get_latest_root().filter(|_| self.is_behind());
        let mut own_roots = self.store.get_applied_root().into_iter().chain(latest_root);
        own_roots
            .find_map(|own| Fork::find_contradiction(&self.server.pool.get_roster(), own, root))
    }

    /// Fails if `root` contradicts the applied or the latest root, or a fork is known already.
    pub(crate) fn compare_with_head(&mut self, root: &Arc<SignedRoot>) -> Result<(), Refusal> {
        self.refuse_fork(self.find_head_fork(root))
    }

    /// Like [`Self::compare_with_head`], and reads the history for a root below the applied one.
    pub(crate) fn compare_with_history(&mut self, root: &Arc<SignedRoot>) -> Result<(), Refusal> {
        if root.version >= self.store.get_applied_version() {
            return self.compare_with_head(root);
        }
        let own_root = self.store.get_historic_root(root.version).ok().flatten();
        let roster = self.server.pool.get_roster();
        self.refuse_fork(own_root.and_then(|own| Fork::find_contradiction(&roster, &own, root)))
    }
}
