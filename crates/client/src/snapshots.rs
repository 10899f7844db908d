//! Lists the grid's snapshots, and opens files as one of them shows them.

use std::sync::atomic::Ordering;
use std::sync::{Arc, OnceLock};

use futures::future::BoxFuture;
use tokio::time::Instant;
use truckee_format::{SignedRoot, Stamp};
use truckee_protocol::{Catalog, Snapshot};
use truckee_quorum::{RemoteFile, TreeSource, fetch_catalog};
use truckee_transport::{Lane, Pool};

use crate::{Capability, Client, Edit, Error, File, Result};

/// The servers that are asked for a snapshot before all are.
const SAMPLED_SERVER_COUNT: usize = 4;

/// The snapshot that a client reads.
pub(crate) struct SnapshotBinding {
    initial: Arc<Snapshot>,
    /// It is empty while `initial` is from one server's catalog, which may be old.
    confirmed: OnceLock<Arc<Snapshot>>,
}

impl SnapshotBinding {
    pub(crate) fn new(snapshot: Snapshot, is_confirmed: bool) -> Self {
        let initial = Arc::new(snapshot);
        let confirmed = if is_confirmed { initial.clone().into() } else { OnceLock::new() };
        Self { initial, confirmed }
    }

    pub(crate) fn get_snapshot(&self) -> &Arc<Snapshot> {
        self.confirmed.get().unwrap_or(&self.initial)
    }

    /// Fixes the snapshot to the one that has the name in `catalog`, which a file's round has delivered.
    fn confirm_snapshot(&self, catalog: &Catalog) {
        let current = catalog.find_snapshot(&self.initial.name);
        self.confirmed.get_or_init(|| current.cloned().map_or(self.initial.clone(), Arc::new));
    }
}

/// Fails if the catalog of `pool` no longer lists `snapshot`.
fn check_snapshot_exists(pool: &Pool, snapshot: &Snapshot) -> Result<()> {
    match pool.get_catalog_cell().get_catalog().snapshots.contains(snapshot) {
        true => Ok(()),
        false => Err(Error::SnapshotNotFound { name: snapshot.name.clone() }),
    }
}

impl Client {
    /// Returns the grid's snapshots and their schedule. It asks all servers.
    pub async fn fetch_catalog(&self) -> Result<Arc<Catalog>> {
        Ok(fetch_catalog(&self.0.pool, Instant::now() + self.0.options.timeout).await?)
    }

    /// Returns a read-only client that opens every file as the snapshot `name` shows it. It shares this
    /// client's connections and cache.
    ///
    /// A file that has changed since then needs a write capability, or a credential that may read history.
    /// If unreachable servers may hold a write that was unfinished at the snapshot, opening that file
    /// commits an empty version, or fails with [`Error::Unavailable`] without a write capability.
    ///
    /// # Errors
    ///
    /// [`Error::SnapshotNotFound`], also from later reads.
    pub async fn open_snapshot(&self, name: &str) -> Result<Self> {
        let find_snapshot = |catalog: Arc<Catalog>| catalog.find_snapshot(name).cloned();
        if let Some(snapshot) = self.sample_catalog().await.and_then(find_snapshot) {
            return Ok(self.bind_snapshot(SnapshotBinding::new(snapshot, false)));
        }
        let snapshot = find_snapshot(self.fetch_catalog().await?);
        let snapshot = snapshot.ok_or_else(|| Error::SnapshotNotFound { name: name.into() })?;
        Ok(self.to_snapshot_client(snapshot))
    }

    /// Returns the catalog of any server, so that a render farm does not connect to all of them. If it
    /// is old, the first file's round delivers the current one.
    async fn sample_catalog(&self) -> Option<Arc<Catalog>> {
        let (pool, roster) = (&self.0.pool, self.0.pool.get_roster());
        let first_index =
            self.0.entropy.generate_below(roster.servers.len().max(1) as u64) as usize;
        let servers = roster.servers.iter().cycle().skip(first_index).take(SAMPLED_SERVER_COUNT);
        let probes: Vec<_> = servers.map(|entry| pool.probe(entry.id)).collect();
        let first_reply = futures::future::select_ok(Some(probes).filter(|it| !it.is_empty())?);
        tokio::time::timeout(self.0.options.timeout / 16, first_reply).await.ok()?.ok()?.0.ok()?;
        Some(pool.get_catalog_cell().get_catalog())
    }

    /// Returns the snapshot that this client reads, if it is from [`Client::open_snapshot`].
    pub fn get_snapshot(&self) -> Option<&Snapshot> {
        self.0.snapshot.as_ref().map(|(binding, _)| &**binding.get_snapshot())
    }

    /// Returns the client of the latest versions, if this one reads a snapshot.
    pub fn get_live_client(&self) -> Option<&Self> {
        self.0.snapshot.as_ref().map(|(_, live_client)| live_client)
    }

    /// Makes `remote` read the version that this client's snapshot shows, if it has one.
    pub(crate) async fn apply_snapshot(
        &self,
        remote: RemoteFile,
        capability: &Capability,
    ) -> Result<RemoteFile> {
        if let Some((binding, live_client)) = &self.0.snapshot {
            let mut snapshot = binding.get_snapshot();
            let mut result = Box::pin(self.fetch_snapshot_root(&remote, snapshot)).await;
            // The name may have been used again since the sampled catalog.
            let catalog = self.0.pool.get_catalog_cell().get_catalog();
            if result.is_ok() || !catalog.snapshots.contains(snapshot) {
                binding.confirm_snapshot(&catalog);
            }
            if binding.get_snapshot() != snapshot {
                snapshot = binding.get_snapshot();
                result = Box::pin(self.fetch_snapshot_root(&remote, snapshot)).await;
            }
            if matches!(&result, Err(Error::Unavailable(cause)) if cause.has_undecided_snapshot_write())
                && capability.get_write_key().is_some()
            {
                // The second read reports whether this version, or any other, has been committed.
                let _ = live_client.commit_empty_version(capability).await;
                result = Box::pin(self.fetch_snapshot_root(&remote, snapshot)).await;
            }
            // A writer drops a version only after the servers that answered have the deleting catalog.
            check_snapshot_exists(&self.0.pool, snapshot)?;
            let build_error = || Error::NotInSnapshot { name: snapshot.name.clone() };
            remote.set_snapshot_root(result?.ok_or_else(build_error)?);
        }
        Ok(remote)
    }

    /// Commits a version that changes nothing, after which the existing snapshots can gain no other. The
    /// result is boxed because [`Client::open_file`] calls this.
    fn commit_empty_version<'a>(&'a self, capability: &'a Capability) -> BoxFuture<'a, Result<()>> {
        Box::pin(async move {
            let edit = Edit::new().retry_on_conflict().ignore_leases().use_reserve();
            self.open_file(capability).await?.commit(edit).await.map(drop)
        })
    }

    async fn fetch_snapshot_root(
        &self,
        remote: &RemoteFile,
        snapshot: &Snapshot,
    ) -> Result<Option<Arc<SignedRoot>>> {
        let (serial, timeout) = (snapshot.serial, self.0.options.timeout);
        let deadline = Instant::now() + timeout;
        loop {
            let head = match remote.read_snapshot_head(serial, deadline).await? {
                Some(head) if head.stamp >= serial => head,
                head => return Ok(head),
            };
            let fetch_listed_root = async {
                let list = remote.fetch_retained_list(&head, timeout).await?;
                let Some(entry) = list.find_snapshot_entry(serial) else { return Ok(None) };
                remote.fetch_retained_root(entry, timeout).await.map(Some)
            };
            match fetch_listed_root.await {
                Err(_)
                    if remote.get_highest_version() > head.version
                        && !self.0.pool.is_past_deadline(deadline) => {}
                result => return Ok(result?),
            }
        }
    }
}

impl File {
    /// Makes a file from [`Client::allocate_file`] a scratch file, which no snapshot shows or retains. It
    /// has no effect once the file has a version.
    pub fn exclude_from_snapshots(&self) {
        self.set_scratch(true);
    }

    /// Like [`File::exclude_from_snapshots`] if `is_scratch`. Otherwise it undoes that call.
    pub fn set_scratch(&self, is_scratch: bool) {
        self.shared.creates_scratch_file.store(is_scratch, Ordering::Relaxed);
    }

    /// Returns whether this client has seen a version of the file, and it is a scratch file.
    pub fn is_scratch(&self) -> bool {
        self.shared.remote.get_highest_root().is_some_and(|root| root.stamp == Stamp::SCRATCH)
    }

    /// Returns the source of the blocks of `root`, if the handle reads a snapshot. Servers keep that
    /// version however the file changes.
    pub(crate) fn build_snapshot_source(
        &self,
        root: &Arc<SignedRoot>,
        lane: Lane,
    ) -> Option<TreeSource> {
        self.shared.snapshot.as_ref()?;
        let latest_root = self.shared.remote.get_highest_root()?;
        Some(self.build_retained_source(root, &latest_root, lane))
    }

    /// Fails if the handle reads a snapshot that has been deleted.
    pub(crate) fn check_snapshot_exists(&self) -> Result<()> {
        let pool = self.shared.remote.get_pool();
        self.shared
            .snapshot
            .as_ref()
            .map_or(Ok(()), |snapshot| check_snapshot_exists(pool, snapshot))
    }
}
