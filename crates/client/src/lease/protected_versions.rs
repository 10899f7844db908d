//! The undecided versions of other files that a client has proposed under one lease.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::join_all;
use truckee_format::{FileId, Version};
use truckee_protocol::get_root_version;
use truckee_quorum::RemoteFile;

use crate::Edit;
use crate::write::Writer;

#[derive(Clone)]
struct ProtectedVersion {
    remote: RemoteFile,
    writer: Arc<Writer>,
    version: Version,
    /// Whether a write has ended as indeterminate since the client last granted a lock on the lease.
    has_new_failure: bool,
    /// The generation for which the client's own reads need a fence, or 0.
    required_generation: u64,
}

impl ProtectedVersion {
    /// Returns whether a later read may miss the version. A root that this client has only signed or seen is
    /// not enough.
    fn is_undecided(&self) -> bool {
        self.remote.get_highest_version() <= self.version
            && get_root_version(self.remote.get_readable_root().as_ref()) < self.version
    }
}

/// For each file, the highest version that the client has proposed under a lease.
#[derive(Clone, Default)]
pub(super) struct ProtectedVersions(BTreeMap<FileId, ProtectedVersion>);

impl ProtectedVersions {
    /// Forgets the versions that every later read finds, and returns whether any other remains.
    pub(super) fn retain_undecided(&mut self) -> bool {
        self.0.retain(|_, protected| protected.is_undecided());
        !self.0.is_empty()
    }

    pub(super) fn record_proposal(
        &mut self,
        remote: &RemoteFile,
        writer: &Arc<Writer>,
        version: Version,
    ) {
        self.retain_undecided();
        let protected = self.0.entry(remote.get_file_id()).or_insert_with(|| ProtectedVersion {
            remote: remote.clone(),
            writer: writer.clone(),
            version,
            has_new_failure: false,
            required_generation: 0,
        });
        protected.version = protected.version.max(version);
    }

    pub(super) fn record_failure(&mut self, file_id: FileId) {
        self.0.entry(file_id).and_modify(|protected| protected.has_new_failure = true);
    }

    /// Follows the grant of a lock, whose holder must fence each file with a failed write.
    pub(super) fn require_fences(&mut self, allocate_generation: impl Fn() -> u64) {
        for protected in self.0.values_mut() {
            if std::mem::take(&mut protected.has_new_failure) {
                protected.required_generation = allocate_generation();
            }
        }
    }

    /// Returns the generation for which `file_id` needs a fence, or 0.
    pub(super) fn get_required_generation(&self, file_id: FileId) -> u64 {
        let protected = self.0.get(&file_id).filter(|protected| protected.is_undecided());
        protected.map_or(0, |protected| protected.required_generation)
    }

    /// Returns the versions that a fence would decide. None becomes the first version of a file.
    pub(super) fn select_fenceable(&self) -> Self {
        let mut versions = self.clone();
        versions.0.retain(|_, protected| protected.version > Version(1));
        versions
    }

    /// Tries once to finish each version, or to commit it as empty.
    pub(super) async fn decide_versions(self) {
        let commits = self.0.values().map(|ProtectedVersion { writer, version, .. }| {
            let edit = Edit::new().if_version(Version(version.0 - 1));
            writer.commit_edit(edit.ignore_leases().use_reserve(), None)
        });
        // `retain_undecided` shows the outcomes.
        join_all(commits).await;
    }
}
