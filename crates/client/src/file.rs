//! A handle to one file.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tokio::task::JoinHandle;
use tokio::time::Instant;
use truckee_format::{
    Capability, Encoding, Hash, ReadKey, ShareIndex, SignedRoot, Version, WriteKey,
};
use truckee_protocol::{LeasePurpose, Priority};
use truckee_transport::Lane;

use crate::client::SharedFile;
use crate::lease::CacheScope;
use crate::write::{VersionPrecondition, Writer};
use crate::{Edit, Error, Operation, Result, WriteReceipt};

/// An open file. Clones are cheap, and any number of tasks may use them at once.
///
/// Writes that are issued while another is in flight are committed together, in the order of their
/// first poll.
#[derive(Clone)]
pub struct File {
    pub(crate) shared: Arc<SharedFile>,
    capability: Arc<Capability>,
    pub(crate) cache_scope: CacheScope,
    pub(crate) precondition: Option<VersionPrecondition>,
    pub(crate) is_recode_exempt: bool,
    pub(crate) lease_purpose: LeasePurpose,
}

/// One version's attributes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FileStatus {
    /// The version.
    pub version: Version,
    /// The size in bytes.
    pub size: u64,
    /// The decrypted metadata. It is empty for a verify capability.
    pub metadata: Vec<u8>,
    /// Identifies the bytes.
    pub content_id: ContentId,
}

impl FileStatus {
    /// Describes a file before its first version.
    pub(crate) const UNCREATED: Self =
        Self { version: Version(0), size: 0, metadata: Vec::new(), content_id: ContentId::EMPTY };
}

/// Versions of one file with equal identifiers have equal bytes. Writing the same bytes again gives
/// a new identifier, and changing only the metadata or extended attributes does not.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ContentId {
    size: u64,
    pub(crate) tree_root: Hash,
}

impl std::fmt::Display for ContentId {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{}-", self.size)?;
        self.tree_root.0.iter().try_for_each(|byte| write!(formatter, "{byte:02x}"))
    }
}

impl ContentId {
    /// The identifier of a file with no bytes.
    pub const EMPTY: Self = Self { size: 0, tree_root: Hash::HOLE };

    pub(crate) fn from_root(root: &SignedRoot) -> Self {
        match root.size {
            0 => Self::EMPTY,
            size => Self { size, tree_root: root.content_root.unwrap_or(root.tree_root) },
        }
    }
}

/// Where one share is.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ShareLocation {
    /// The share.
    pub index: ShareIndex,
    /// The name of its server.
    pub server: String,
    /// The server's rack.
    pub rack: String,
}

/// Returns `root` if it is a version that can be read.
pub(crate) fn require_version(root: Option<Arc<SignedRoot>>) -> Result<Arc<SignedRoot>> {
    match root {
        None => Err(Error::NoVersion),
        Some(root) if root.deleted => Err(Error::Deleted),
        Some(root) => Ok(root),
    }
}

impl File {
    /// Makes this client's edits of the file take two rounds, as they do on fewer than ten racks.
    ///
    /// It gains nothing in use. Tests need it to build the classic proposals that a move or a
    /// migrated store leaves on a larger grid: see journal/wire-negotiation.md.
    #[doc(hidden)]
    pub fn force_classic_proposals(&self, is_forced: bool) {
        self.shared.forces_classic_proposals.store(is_forced, std::sync::atomic::Ordering::Relaxed);
    }

    pub(crate) fn new(shared: Arc<SharedFile>, capability: Capability) -> Self {
        let cache_scope =
            if shared.uses_read_leases { CacheScope::Bytes } else { CacheScope::Nothing };
        Self {
            shared,
            cache_scope,
            capability: Arc::new(capability),
            precondition: None,
            is_recode_exempt: false,
            lease_purpose: LeasePurpose::Lock,
        }
    }

    /// Returns the capability with which the file was opened.
    pub fn get_capability(&self) -> &Capability {
        &self.capability
    }

    /// Returns the file's coding parameters.
    pub fn get_encoding(&self) -> Encoding {
        self.shared.remote.get_encoding()
    }

    /// Returns the servers of the newest placement that this client has met.
    pub fn list_shares(&self) -> Vec<ShareLocation> {
        let (placement, roster) =
            (self.shared.remote.get_placement(), self.shared.remote.get_pool().get_roster());
        let locate_share = |index| {
            let member = placement.get_member(index);
            let rack = roster.get_server(&member.server).map_or(&member.rack, |entry| &entry.rack);
            ShareLocation {
                index,
                server: roster.get_server_name(&member.server),
                rack: rack.clone(),
            }
        };
        placement.encoding.list_share_indexes().map(locate_share).collect()
    }

    /// Returns the attributes of the latest version. It asks a quorum, unless the handle is from
    /// [`File::to_cached`].
    pub async fn get_status(&self) -> Result<FileStatus> {
        self.build_status(&*self.fetch_root_in_scope(CacheScope::Attributes).await?)
    }

    /// Returns the metadata of the version that deleted the file, or `None` if it is not deleted.
    /// That version is final, so one share can prove it when the file has lost its read quorum.
    ///
    /// # Errors
    ///
    /// [`Error::Deleted`] if the grid authority deleted the file, which leaves no such version.
    pub async fn get_final_metadata(&self) -> Result<Option<Vec<u8>>> {
        let remote = &self.shared.remote;
        let root =
            match self.read_after_fence(|| remote.read_latest(None, self.get_deadline())).await {
                Ok(latest) => latest.root.filter(|root| root.deleted),
                Err(cause) => Some(Box::pin(remote.find_deletion_root()).await.ok_or(cause)?),
            };
        root.map(|root| Ok(self.build_status(&root)?.metadata)).transpose()
    }

    /// Fails with [`Error::Deleted`] if a read quorum reports the file's deletion. It waits for no unfinished write.
    pub async fn check_not_deleted(&self) -> Result<()> {
        let remote = &self.shared.remote;
        match remote.refresh_highest_root(self.get_deadline()).await.map_err(Error::from) {
            _ if remote.get_highest_root().is_some_and(|root| root.deleted) => Err(Error::Deleted),
            result => result,
        }
    }

    /// Settles any write that an earlier writer left half finished, and returns the attributes of the
    /// latest version. It needs a write capability, and makes no version of its own.
    ///
    /// An incomplete write that only unreachable shares hold may still be applied later.
    /// [`File::fence_writes`] excludes that.
    pub async fn settle_writes(&self) -> Result<FileStatus> {
        self.settle_with_priority(Priority::default()).await
    }

    /// Like [`File::settle_writes`], and asks other writers to wait up to 2.5 s for this client's next
    /// write. Use it after a conflict, if that write needs several round trips to prepare.
    pub async fn reserve_turn(&self) -> Result<FileStatus> {
        self.reserve_turn_for(Duration::ZERO).await
    }

    /// Like [`File::reserve_turn`], with a turn of up to 40 s that covers `attempt_duration`.
    pub async fn reserve_turn_for(&self, attempt_duration: Duration) -> Result<FileStatus> {
        let priority = Priority::LONGEST_TURN.max(Priority::from_slow_attempt(attempt_duration));
        self.settle_with_priority(priority).await
    }

    async fn settle_with_priority(&self, priority: Priority) -> Result<FileStatus> {
        // A condition on a future version forces a takeover, and then fails.
        let edit = Edit { priority, ..Edit::new().if_version(Version(u64::MAX)) };
        match self.get_writer()?.commit_edit(edit, None).await {
            Ok(_) | Err(Error::Conflict { .. }) => self.get_status().await,
            Err(error) => Err(error),
        }
    }

    /// Commits a version that changes nothing, after which no earlier unfinished write can be applied.
    ///
    /// Use that version as the base of [`File::to_exclusive`], so that only a live writer causes a
    /// conflict. The version is itself a conflict for every existing exclusive handle.
    pub async fn fence_writes(&self) -> Result<WriteReceipt> {
        self.commit(Edit::new().retry_on_conflict()).await
    }

    /// Returns a handle whose writes succeed only while it has made every version after `base`.
    ///
    /// Once anyone else commits, all writes of the handle and its clones fail with
    /// [`Error::Conflict`]. Unlike conditional edits, its concurrent writes are still batched.
    pub fn to_exclusive(&self, base: Version) -> Self {
        Self { precondition: Some(VersionPrecondition::new(base, None)), ..self.clone() }
    }

    /// Like [`File::to_exclusive`], but other clients' versions that keep the bytes are no conflict.
    pub fn to_content_exclusive(&self, base: &FileStatus) -> Self {
        Self {
            precondition: Some(VersionPrecondition::new(base.version, Some(base.content_id))),
            ..self.clone()
        }
    }

    /// Writes `data` at `offset` as one version, extending the file if needed.
    pub async fn write(&self, offset: u64, data: impl Into<Bytes>) -> Result<WriteReceipt> {
        self.commit(Edit::new().write(offset, data)).await
    }

    /// Writes `data` at the end of the file as one version.
    pub async fn append(&self, data: impl Into<Bytes>) -> Result<WriteReceipt> {
        self.commit(Edit::new().append(data)).await
    }

    /// Shrinks the file, or extends it with zeros.
    pub async fn set_size(&self, size: u64) -> Result<WriteReceipt> {
        self.commit(Edit::new().set_size(size)).await
    }

    /// Deletes the file for good. Every later operation fails with [`Error::Deleted`].
    pub async fn delete(&self) -> Result<WriteReceipt> {
        self.commit(Edit::new().delete_file().retry_on_conflict()).await
    }

    /// Applies `edit` as one version, and returns once it is durable.
    ///
    /// An unconditional edit is based on the newest version, after any write that an earlier writer
    /// left half finished has been settled. It waits in the lease's queue behind other clients' appends, for up
    /// to the client's timeout. An append also waits behind any other writer without a lock.
    ///
    /// # Errors
    ///
    /// [`Error::Conflict`] if another writer wins that version, [`Error::Unavailable`] if the write
    /// was refused, and [`Error::Indeterminate`] if its outcome is unknown.
    pub async fn commit(&self, edit: Edit) -> Result<WriteReceipt> {
        edit.check_limits()?;
        edit.check_steps_after_staging(self.get_encoding().segment_bytes() as u64)?;
        let timer = self.shared.observer.start_timer();
        let result = self.commit_with_lease_queue(edit).await;
        timer.record_result(Operation::Write, result)
    }

    /// Spawns `task`, which outlives its caller, on the client's runtime.
    pub fn spawn_task<F>(&self, task: F) -> JoinHandle<F::Output>
    where
        F: Future<Output: Send + 'static> + Send + 'static,
    {
        self.shared.remote.get_pool().spawn_task(task)
    }

    /// Spawns `task`, which codes or verifies much data, on the pool's runtime for transfers.
    pub fn spawn_bulk_task<F>(&self, task: F) -> JoinHandle<F::Output>
    where
        F: Future<Output: Send> + Send + 'static,
    {
        self.shared.remote.get_pool().get_runtime(Lane::Bulk).spawn(task)
    }

    pub(crate) fn get_deadline(&self) -> Instant {
        Instant::now() + self.shared.timeout
    }

    pub(crate) async fn fetch_latest_root(&self) -> Result<Arc<SignedRoot>> {
        self.fetch_root_until(self.get_deadline()).await
    }

    pub(crate) async fn fetch_root_until(&self, deadline: Instant) -> Result<Arc<SignedRoot>> {
        let timer = self.shared.observer.start_timer();
        let latest = self.read_after_fence(|| self.shared.remote.read_latest(None, deadline)).await;
        let root = latest.and_then(|latest| require_version(latest.root));
        timer.record_result(Operation::Status, root)
    }

    pub(crate) fn build_status(&self, root: &SignedRoot) -> Result<FileStatus> {
        let metadata =
            self.capability.get_read_key().map(|key| key.decrypt_metadata(&root.metadata));
        Ok(FileStatus {
            version: root.version,
            size: root.size,
            metadata: metadata.transpose()?.unwrap_or_default(),
            content_id: ContentId::from_root(root),
        })
    }

    pub(crate) fn get_read_key(&self) -> Result<&ReadKey> {
        self.capability.get_read_key().ok_or(Error::PermissionDenied { required: "read" })
    }

    pub(crate) fn get_write_key(&self) -> Result<&WriteKey> {
        let key = self.capability.get_write_key().filter(|_| self.shared.snapshot.is_none());
        key.ok_or(Error::PermissionDenied { required: "write" })
    }

    pub(crate) fn get_writer(&self) -> Result<&Arc<Writer>> {
        let key = self.get_write_key()?;
        Ok(self.shared.writer.get_or_init(|| Writer::new(&self.shared, key.clone())))
    }
}
