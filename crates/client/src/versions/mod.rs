//! Lists, reads, names, restores and deletes a file's retained versions.

mod history_cache;
mod log;
mod policy;
mod save_limiter;
mod settings;

use std::sync::Arc;
use std::time::{Duration, SystemTime};

pub(crate) use history_cache::{HistoryCache, convert_to_ms};
pub use log::VersionRecord;
pub(crate) use policy::{Author, ListBuilder, ListChange, ListLimits, Save};
pub use save_limiter::SaveLimiter;
pub use settings::DEFAULT_VERSION_RETENTION;
pub(crate) use settings::{VersionSettings, get_user_name};
use truckee_format::{MAX_NAME_BYTES, RetainedEntry, SealedName, SignedRoot, Version};

use truckee_protocol::Refusal;
use truckee_quorum::Failure;

use crate::edit::Step;
use crate::write::StagedBlocks;
use crate::{Edit, Error, File, PinnedReader, Result, Retention, WriteReceipt};

/// An earlier version that the file's servers keep.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RetainedVersion {
    /// The version number.
    pub version: Version,
    /// Its size in bytes.
    pub size: u64,
    /// When the next version replaced it, by the servers' clocks.
    pub replaced_time: SystemTime,
    /// When it expires. A named version does not.
    pub expiry_time: Option<SystemTime>,
    /// `user@host` of the client that wrote its contents, as that client has stated it. It is `None`
    /// for a verify capability, and for a version of an earlier release.
    pub writer: Option<String>,
    /// The name from [`File::keep_version`]. It is `None` for a verify capability.
    pub name: Option<String>,
    /// Whether it is an automatic version that one write has replaced entirely.
    pub is_whole_replacement: bool,
}

/// The latest root, and the unexpired entries of its list, oldest first.
pub(crate) struct Listing {
    pub(crate) latest_root: Arc<SignedRoot>,
    pub(crate) entries: Vec<RetainedEntry>,
}

fn convert_time(unix_ms: u64) -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::from_millis(unix_ms)
}

impl Edit {
    /// Returns the edit that ends the retention of `version`, or of all versions for `None`.
    pub fn from_version_deletion(version: Option<Version>) -> Self {
        Self::from_list_change(version.map_or(ListChange::DeleteAll, ListChange::Delete))
    }

    fn from_list_change(change: ListChange) -> Self {
        let edit = Self { list_change: Some(change), ..Self::new() };
        edit.retry_on_conflict().ignore_leases().use_reserve()
    }
}

impl File {
    /// Returns the retained versions, newest first. The latest version is not among them, nor is one that
    /// only a snapshot keeps.
    pub async fn list_versions(&self) -> Result<Vec<RetainedVersion>> {
        let open_name = |name: &Option<SealedName>| {
            let key_and_name = self.get_capability().get_read_key().zip(name.as_ref());
            key_and_name.map(|(key, name)| key.open_name(name)).transpose()
        };
        let describe_entry = |entry: &RetainedEntry| {
            Ok(RetainedVersion {
                version: entry.version,
                size: entry.size,
                replaced_time: convert_time(entry.replaced_unix_ms),
                expiry_time: entry.get_expiry_unix_ms().map(convert_time),
                writer: open_name(&entry.writer_name)?,
                name: open_name(&entry.name)?,
                is_whole_replacement: entry.automatic.is_some_and(|it| it.is_whole_replacement),
            })
        };
        let mut entries = self.fetch_listing().await?.entries;
        entries.retain_mut(|entry| {
            entry.stamps = None;
            entry.has_reason()
        });
        entries.iter().rev().map(describe_entry).collect()
    }

    /// Returns a reader of `version`, which is retained or the latest.
    ///
    /// A retained version needs a write capability, or a credential that may read history. The reader
    /// does not keep it from expiring or from being deleted, or from being evicted by another client.
    ///
    /// # Errors
    ///
    /// [`Error::VersionNotRetained`], also from later reads.
    pub async fn open_version(&self, version: Version) -> Result<PinnedReader> {
        loop {
            let (root, latest_root) = self.fetch_version_root(version).await?;
            if version < latest_root.version {
                let root = self.shared.history.record_open_version(&root);
                let view = self.build_retained_view(root, latest_root)?;
                view.check_access().await?;
                return Ok(view.request_pin());
            }
            let reader = self.pin_latest().await?;
            if reader.get_status().version == version {
                return Ok(reader);
            }
        }
    }

    /// Retains the latest version under `name` until it is deleted, and returns its number.
    ///
    /// It commits a version with the same contents, also while another client holds a lease. A name
    /// has 1 to 64 bytes, and a file at most 32 named versions.
    pub async fn keep_version(&self, name: &str) -> Result<Version> {
        Ok(Version(self.commit(self.build_naming_edit(name)?).await?.version.0 - 1))
    }

    /// Returns the edit that [`File::keep_version`] commits. It names the parent of its version.
    pub fn build_naming_edit(&self, name: &str) -> Result<Edit> {
        if name.is_empty() {
            return Err(Error::Rejected { reason: "the version's name is empty" });
        }
        Error::check_limit("the name's byte count", name.len() as u64, MAX_NAME_BYTES as u64)?;
        let key = self.get_write_key()?.get_read_key();
        let name = key.seal_name(name, self.shared.remote.get_entropy());
        Ok(Edit::from_list_change(ListChange::NameParent(name.expect("the length is checked"))))
    }

    /// Makes the contents of `version` a new version, and retains the ones that it replaces. No data
    /// passes through the client.
    ///
    /// The file keeps its current metadata. `settings` is as for [`File::write_stream`].
    pub async fn restore_version(&self, version: Version, settings: Edit) -> Result<WriteReceipt> {
        self.commit(self.stage_restore(version, settings).await?).await
    }

    /// Returns the edit that [`File::restore_version`] commits. Commit it soon, and add no step to it.
    pub async fn stage_restore(&self, version: Version, settings: Edit) -> Result<Edit> {
        let key = self.get_write_key()?;
        let edit = Edit { steps: Vec::new(), staged: None, ..settings };
        let (root, latest_root) = self.fetch_version_root(version).await?;
        if version == latest_root.version {
            return match edit.base_version.filter(|base| *base != version) {
                Some(base) => Err(Error::Conflict { base, current: version }),
                None => Ok(edit.if_version(version)),
            };
        }
        let staging =
            StagedBlocks::from_retained(&self.shared.remote, key, version, self.get_deadline());
        let staged = match staging.await {
            Ok(staged) => Some(Arc::new(staged)),
            Err(error) => return Err(self.explain_version_error(version, error).await),
        };
        Ok(Edit { steps: vec![Step::Restore(root)], staged, ..edit }
            .retain_parent(Retention::Always))
    }

    /// Ends the retention of `version`, which frees the space that only it uses.
    pub async fn delete_version(&self, version: Version) -> Result<()> {
        self.commit(Edit::from_version_deletion(Some(version))).await.map(drop)
    }

    /// Ends the retention of all automatic and named versions.
    pub async fn delete_all_versions(&self) -> Result<()> {
        self.commit(Edit::from_version_deletion(None)).await.map(drop)
    }

    /// Records that the save whose last write has `receipt` was not finished. No number of such saves
    /// evicts the last complete version.
    pub async fn record_failed_save(&self, receipt: &WriteReceipt) -> Result<()> {
        let (version, tree_root) = (receipt.version, receipt.content_id.tree_root);
        let change = ListChange::RecordFailedSave { version, tree_root };
        self.commit(Edit::from_list_change(change)).await.map(drop)
    }

    pub(crate) async fn fetch_listing(&self) -> Result<Listing> {
        let (history, deadline) = (&self.shared.history, self.get_deadline());
        loop {
            let latest_root = self.fetch_root_until(deadline).await?;
            if latest_root.retained_digest.is_hole() {
                return Ok(Listing { latest_root, entries: Vec::new() });
            }
            let time = history.fetch_time_since(tokio::time::Instant::now());
            match tokio::try_join!(history.fetch_list(&latest_root), time) {
                Ok((list, time)) => {
                    let catalog = self.shared.remote.get_pool().get_catalog_cell().get_catalog();
                    // Servers free a version by their own clocks, even if this one is behind.
                    let entries = policy::list_unexpired_entries(&list, time.servers.earliest_ms);
                    let entries = entries.iter().filter_map(|it| catalog.prune_entry(it)).collect();
                    return Ok(Listing { latest_root, entries });
                }
                Err(error) => self.check_superseded(&latest_root, deadline, error)?,
            }
        }
    }

    /// Returns the root of `version`, which is retained or the latest, and the latest root.
    async fn fetch_version_root(
        &self,
        version: Version,
    ) -> Result<(Arc<SignedRoot>, Arc<SignedRoot>)> {
        let deadline = self.get_deadline();
        loop {
            let Listing { latest_root, entries } = self.fetch_listing().await?;
            if version == latest_root.version {
                return Ok((latest_root.clone(), latest_root));
            }
            let entry = entries.iter().find(|entry| entry.version == version);
            let entry = entry.ok_or(Error::VersionNotRetained { version })?;
            match self.shared.remote.fetch_retained_root(entry, self.shared.timeout).await {
                Ok(root) => return Ok((root, latest_root)),
                Err(error) => {
                    let error = self.explain_version_error(version, error.into()).await;
                    self.check_superseded(&latest_root, deadline, error)?
                }
            }
        }
    }

    /// Fails with `error` unless a newer root than `root` allows another attempt before `deadline`.
    fn check_superseded(
        &self,
        root: &SignedRoot,
        deadline: tokio::time::Instant,
        error: Error,
    ) -> Result<()> {
        let remote = &self.shared.remote;
        let may_retry = remote.get_highest_version() > root.version
            && !remote.get_pool().is_past_deadline(deadline);
        if may_retry { Ok(()) } else { Err(error) }
    }

    /// Returns the cause of `error`, with which a request for the retained `version` has failed.
    pub(crate) async fn explain_version_error(&self, version: Version, error: Error) -> Error {
        let Error::Unavailable(cause) = &error else { return error };
        let count_refusals = |is_match: fn(&Refusal) -> bool| {
            let failures = cause.failures.iter();
            failures.filter(|(_, it)| matches!(it, Failure::Refused(it) if is_match(it))).count()
        };
        let forbidden_count = count_refusals(|it| matches!(it, Refusal::Forbidden));
        if forbidden_count > self.get_encoding().tolerated_liars() {
            return Error::HistoryForbidden;
        }
        if self.shared.snapshot.is_some() {
            return self.check_snapshot_exists().err().unwrap_or(error);
        }
        let is_absent =
            |it: &Refusal| matches!(it, Refusal::NotRetained { .. } | Refusal::NoSuchShare);
        if count_refusals(is_absent) == 0 {
            return error;
        }
        // Only a signed root proves that the version has ended.
        match Box::pin(self.fetch_listing()).await {
            Ok(listing) if listing.entries.iter().all(|entry| entry.version != version) => {
                Error::VersionNotRetained { version }
            }
            Err(Error::Deleted) => Error::Deleted,
            _ => error,
        }
    }
}
