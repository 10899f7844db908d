//! A list of changes that becomes one version.

use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use bytes::Bytes;
use truckee_format::{Change, Hash, MAX_FILE_BYTES, MAX_METADATA_BYTES, SignedRoot, Version};
use truckee_protocol::Priority;

use crate::extended_attributes::ExtendedAttributeUpdate;
use crate::versions::ListChange;
use crate::write::StagedBlocks;
use crate::{ContentId, Error, Expiry, Result};

/// The most data in one [`Edit`]. [`crate::File::write_stream`] has no such limit.
pub const MAX_EDIT_BYTES: usize = 64 << 20;

#[derive(Clone, Debug)]
pub(crate) enum Step {
    Write {
        offset: u64,
        data: Bytes,
    },
    Append(Bytes),
    Zero {
        offset: u64,
        length: u64,
    },
    SetSize(u64),
    /// Whole segments that are already on the servers. They end at the byte `end`, with holes from `data_end` on.
    Staged {
        changes: Vec<Change>,
        end: u64,
        data_end: u64,
    },
    /// Replaces the whole tree with that of this root, which the edit's staging has.
    Restore(Arc<SignedRoot>),
}

/// Returns the bytes of a [`Step::Staged`].
pub(crate) fn locate_staged_bytes(changes: &[Change], end: u64, segment_bytes: u64) -> Range<u64> {
    changes.first().map_or(end, |change| change.node.get_segments().start * segment_bytes)..end
}

type UpdateFunction = dyn Fn(&[u8]) -> Result<Vec<u8>> + Send + Sync;

/// Computes a version's metadata from that of its parent.
#[derive(Clone)]
pub(crate) struct MetadataUpdate(Arc<UpdateFunction>);

impl std::fmt::Debug for MetadataUpdate {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("MetadataUpdate")
    }
}

impl MetadataUpdate {
    pub(crate) fn compute_metadata(&self, previous: &[u8]) -> Result<Vec<u8>> {
        // A panic must not end the task that commits every edit of the file.
        let result = catch_unwind(AssertUnwindSafe(|| self.0(previous)));
        let reason = "the function of update_metadata has panicked";
        let metadata = result.unwrap_or(Err(Error::Rejected { reason }))?;
        let byte_count = metadata.len() as u64;
        Error::check_limit("the metadata's byte count", byte_count, MAX_METADATA_BYTES as u64)?;
        Ok(metadata)
    }
}

/// When an edit keeps the version that it replaces as an automatic [`crate::RetainedVersion`].
///
/// No mode retains an empty file, or a version of which the edit leaves every byte and extended
/// attribute in place, unless [`Edit::retain_extended_parent`] asks for it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Retention {
    /// The replaced bytes are freed.
    #[default]
    Never,
    /// If the edit truncates the file, or is this client's first overwrite after another client's change.
    AfterOtherClient,
    /// If the edit truncates the file, overwrites any byte or replaces its extended attributes. Use it
    /// for the first edit of a save.
    Always,
}

/// Changes that [`crate::File::commit`] applies in order, all in one version or not at all.
///
/// An edit holds up to [`MAX_EDIT_BYTES`], in up to 2,048 aligned power-of-two runs of segments.
/// An edit with no step still makes a version.
#[derive(Clone, Debug, Default)]
#[must_use]
pub struct Edit {
    pub(crate) steps: Vec<Step>,
    pub(crate) metadata: Option<MetadataUpdate>,
    pub(crate) has_ordered_metadata_update: bool,
    pub(crate) allows_later_edits: bool,
    pub(crate) extended_attributes: Option<ExtendedAttributeUpdate>,
    pub(crate) base_version: Option<Version>,
    pub(crate) requires_direct_successor: bool,
    pub(crate) expiry: Option<Expiry>,
    pub(crate) retries_conflicts: bool,
    pub(crate) deletes_file: bool,
    pub(crate) ignores_leases: bool,
    pub(crate) skips_lease_queue: bool,
    pub(crate) ignores_replacement_mark: bool,
    pub(crate) uses_reserve: bool,
    pub(crate) retention: Option<Retention>,
    pub(crate) retains_extended_parent: bool,
    pub(crate) continues_save: bool,
    pub(crate) counts_as_whole_replacement: bool,
    pub(crate) frees_space_if_full: bool,
    pub(crate) list_change: Option<ListChange>,
    pub(crate) priority: Priority,
    pub(crate) staged: Option<Arc<StagedBlocks>>,
    /// The [`truckee_format::ProposalBody::withdrawn_digest`] of an edit that changes nothing.
    pub(crate) withdrawn_digest: Option<Hash>,
}

/// An acknowledged write.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WriteReceipt {
    /// The version that holds the write. One client's concurrent unconditional writes may share it, if
    /// each has one range and those are disjoint, or after [`Edit::allow_later_edits_in_version`].
    pub version: Version,
    /// The file's size right after this write, which is where an append ends.
    pub size: u64,
    /// The contents of `version`.
    pub content_id: ContentId,
    /// The parent of `version`, if the commit has retained it. A resolved write reports none.
    pub retained_version: Option<Version>,
    /// Whether over f servers had no room for more data. A resolved write reports `false`.
    pub has_full_servers: bool,
}

impl Edit {
    /// Starts an edit that changes nothing.
    pub fn new() -> Self {
        Self::default()
    }

    fn add_step(mut self, step: Step) -> Self {
        self.steps.push(step);
        self
    }

    /// Writes `data` at `offset`, extending the file if needed. Empty data changes nothing.
    pub fn write(self, offset: u64, data: impl Into<Bytes>) -> Self {
        self.add_step(Step::Write { offset, data: data.into() })
    }

    /// Writes `data` at the end of the file.
    pub fn append(self, data: impl Into<Bytes>) -> Self {
        self.add_step(Step::Append(data.into()))
    }

    /// Zeroes up to `length` bytes from `offset` and frees their space. It never extends the file.
    pub fn zero(self, offset: u64, length: u64) -> Self {
        self.add_step(Step::Zero { offset, length })
    }

    /// Shrinks the file, or extends it with zeros that take no space.
    pub fn set_size(self, size: u64) -> Self {
        self.add_step(Step::SetSize(size))
    }

    /// Replaces the file's encrypted metadata, which holds up to [`MAX_METADATA_BYTES`].
    pub fn set_metadata(self, metadata: impl Into<Vec<u8>>) -> Self {
        let metadata = metadata.into();
        self.update_metadata(move |_| Ok(metadata.clone()))
    }

    /// Replaces the metadata with the result of `update`, which receives the metadata that precedes
    /// the edit. It costs no round trip. `update` may run more than once, and its error, normally
    /// [`Error::Rejected`], fails the edit.
    pub fn update_metadata(
        mut self,
        update: impl Fn(&[u8]) -> Result<Vec<u8>> + Send + Sync + 'static,
    ) -> Self {
        self.metadata = Some(MetadataUpdate(Arc::new(update)));
        self.set_metadata_commutative(false)
    }

    /// States whether the latest [`Self::update_metadata`] only checks the metadata or records the write,
    /// as a modification time does. Disjoint writes with such updates may share a version.
    pub fn set_metadata_commutative(mut self, is_commutative: bool) -> Self {
        self.has_ordered_metadata_update = !is_commutative;
        self
    }

    /// Returns whether the edit has no metadata update, or a [commutative](Self::set_metadata_commutative) one.
    pub fn is_metadata_commutative(&self) -> bool {
        !self.has_ordered_metadata_update
    }

    /// The reason in the [`Error::Rejected`] of an edit from [`Self::require_direct_successor`]. That edit is
    /// never applied.
    pub const EMPTY_VERSION_REASON: &str =
        "the writer had to commit an empty version in place of the change";

    /// Like [`Self::if_version`], but if the writer has to commit the next version as an empty one, the edit
    /// fails with [`Self::EMPTY_VERSION_REASON`].
    pub fn require_direct_successor(mut self, version: Version) -> Self {
        self.requires_direct_successor = true;
        self.if_version(version)
    }

    /// Makes the edit follow `version`, or fails with [`Error::Conflict`]. Only empty versions with which the
    /// writer has replaced a refused proposal of this edit can lie between the two.
    pub fn if_version(mut self, version: Version) -> Self {
        self.base_version = Some(version);
        self
    }

    /// Makes the edit fail with [`Expiry::ERROR`] unless it reaches the servers before `expiry`, if any.
    pub fn set_expiry(mut self, expiry: Option<Expiry>) -> Self {
        self.expiry = expiry;
        self
    }

    pub(crate) fn compute_expiry_time(&self) -> Option<crate::BootTime> {
        self.expiry.as_ref().map(Expiry::compute_time)
    }

    /// When another writer wins the version, applies the edit to the winner's version instead of
    /// failing. A conditional edit, or one through an exclusive handle, still fails.
    pub fn retry_on_conflict(mut self) -> Self {
        self.retries_conflicts = true;
        self
    }

    /// Lets this client's later edits join the edit's version, even if they overwrite it. The caller
    /// must then not pass its [`WriteReceipt::version`] to [`Self::if_version`].
    pub fn allow_later_edits_in_version(mut self) -> Self {
        self.allows_later_edits = true;
        self
    }

    /// Lets an edit that changes only the metadata commit while another client holds a lease. It has
    /// no effect on any other edit.
    pub fn ignore_leases(mut self) -> Self {
        self.ignores_leases = true;
        self
    }

    /// Lets the edit change the bytes of a file that a directory has marked as replaced. Its
    /// [`Self::update_metadata`] must check that mark instead.
    pub fn ignore_replacement_mark(mut self) -> Self {
        self.ignores_replacement_mark = true;
        self
    }

    /// Makes the edit fail with [`Error::Leased`] whatever the holder, for a caller that waits for the lease itself.
    pub fn skip_lease_queue(mut self) -> Self {
        self.skips_lease_queue = true;
        self
    }

    /// Lets a small edit commit on servers that are full, from the space that they keep in reserve.
    /// It is meant for edits that lead to freeing space, such as the removal of a directory entry.
    pub fn use_reserve(mut self) -> Self {
        self.uses_reserve = true;
        self
    }

    /// Sets when the version that the edit replaces stays restorable. The default is [`Retention::Never`].
    pub fn retain_parent(mut self, retention: Retention) -> Self {
        self.retention = Some(retention);
        self
    }

    /// Like [`Retention::Always`], but also retains a parent that the edit only extends.
    pub fn retain_extended_parent(mut self) -> Self {
        self.retains_extended_parent = true;
        self.retain_parent(Retention::Always)
    }

    /// Makes the retained parent count toward the same limit as `original`, of which it is a copy.
    pub fn retain_copy_of(mut self, original: &crate::RetainedVersion) -> Self {
        self.counts_as_whole_replacement = original.is_whole_replacement;
        self.retain_parent(Retention::Always)
    }

    /// Like [`Edit::retain_parent`], unless that has been called.
    pub fn set_default_retention(mut self, retention: Retention) -> Self {
        self.retention.get_or_insert(retention);
        self
    }

    pub(crate) fn get_retention(&self) -> Retention {
        self.retention.unwrap_or_default()
    }

    /// States that the replaced version is an earlier step of the same save. If it is retained, it does
    /// not evict the version from before that save.
    pub fn continue_save(mut self) -> Self {
        self.continues_save = true;
        self
    }

    /// Makes a truncation to size 0 retain nothing if over f of the file's servers are nearly full.
    pub fn free_space_if_full(mut self) -> Self {
        self.frees_space_if_full = true;
        self
    }

    /// Makes this the final version, which deletes the file and its retained versions.
    pub fn delete_file(mut self) -> Self {
        (self.deletes_file, self.list_change) = (true, Some(ListChange::DeleteAll));
        self.set_size(0)
    }

    /// Returns whether [`Edit::require_direct_successor`] was called.
    pub fn is_direct_successor_required(&self) -> bool {
        self.requires_direct_successor
    }

    /// Returns the version that [`Edit::if_version`] set.
    pub fn get_base_version(&self) -> Option<Version> {
        self.base_version
    }

    /// Returns whether [`Edit::retry_on_conflict`] was called.
    pub fn should_retry_conflicts(&self) -> bool {
        self.retries_conflicts
    }

    /// Returns the metadata that the edit gives a file whose metadata is `previous`.
    pub fn compute_metadata(&self, previous: &[u8]) -> Result<Vec<u8>> {
        match &self.metadata {
            Some(update) => update.compute_metadata(previous),
            None => Ok(previous.to_vec()),
        }
    }

    pub(crate) fn count_data_bytes(&self) -> usize {
        let get_length = |step: &Step| match step {
            Step::Write { data, .. } | Step::Append(data) => data.len(),
            Step::Zero { .. } | Step::SetSize(_) | Step::Staged { .. } | Step::Restore(_) => 0,
        };
        self.steps.iter().map(get_length).sum()
    }

    /// Returns whether a replacement mark refuses the edit. A purge deletes marked files.
    pub(crate) fn needs_live_file(&self) -> bool {
        !self.steps.is_empty() && !self.deletes_file && !self.ignores_replacement_mark
    }

    pub(crate) fn is_lease_exempt(&self) -> bool {
        self.ignores_leases && self.steps.is_empty() && self.extended_attributes.is_none()
    }

    /// Returns whether it is an unconditional change of the contents, which can follow any version that a lease's holder commits.
    pub(crate) fn may_wait_for_lease(&self) -> bool {
        let has_own_data = |step: &Step| !matches!(step, Step::Staged { .. } | Step::Restore(_));
        !(self.skips_lease_queue || self.base_version.is_some() || self.steps.is_empty())
            && self.steps.iter().all(has_own_data)
    }

    pub(crate) fn is_append_only(&self) -> bool {
        self.steps.iter().all(|step| matches!(step, Step::Append(_)))
    }

    pub(crate) fn ends_at_size_zero(&self) -> bool {
        let is_empty = |step: &Step| matches!(step, Step::Write { data, .. } if data.is_empty());
        matches!(self.steps.iter().rfind(|step| !is_empty(step)), Some(Step::SetSize(0)))
    }

    /// Returns whether the edit must have a version to itself.
    pub(crate) fn requires_own_batch(&self) -> bool {
        self.base_version.is_some()
            || self.list_change.is_some()
            || self.staged.is_some()
            || self.withdrawn_digest.is_some()
            || self.extended_attributes.is_some()
    }

    /// Returns whether each edit is one write, and the two have no byte in common.
    fn is_disjoint_write(&self, other: &Self) -> bool {
        let ([Step::Write { offset, data }], [Step::Write { offset: start, data: other }]) =
            (&self.steps[..], &other.steps[..])
        else {
            return false;
        };
        offset + data.len() as u64 <= *start || start + other.len() as u64 <= *offset
    }

    /// Returns whether either edit can count as the last one of a version that has both.
    fn commutes_with(&self, other: &Self) -> bool {
        let has_metadata_conflict = self.metadata.is_some()
            && other.metadata.is_some()
            && (self.has_ordered_metadata_update
                || other.has_ordered_metadata_update
                || (self.steps.is_empty() && other.steps.is_empty()));
        !has_metadata_conflict
            && (self.steps.is_empty() || other.steps.is_empty() || self.is_disjoint_write(other))
    }

    /// Returns whether the edit may follow `earlier` in one version. A condition on that version must
    /// not miss the edit, and a save may not replace contents that no version would hold.
    pub(crate) fn may_share_version_with(&self, earlier: &Self) -> bool {
        if !earlier.allows_later_edits && !self.commutes_with(earlier) {
            return false;
        }
        match self.get_retention() {
            _ if self.steps.is_empty() || earlier.steps.is_empty() => true,
            Retention::Never => true,
            Retention::AfterOtherClient => {
                !self.steps.iter().any(|step| matches!(step, Step::SetSize(_)))
            }
            // The retained parent undoes both of two disjoint saves.
            Retention::Always => {
                (earlier.get_retention() == Retention::Always && self.is_disjoint_write(earlier))
                    || self.steps.iter().all(|step| matches!(step, Step::Append(_)))
            }
        }
    }

    pub(crate) fn check_limits(&self) -> Result<()> {
        Error::check_limit(
            "the edit's byte count",
            self.count_data_bytes() as u64,
            MAX_EDIT_BYTES as u64,
        )?;
        self.compute_size(0).map(drop)
    }

    /// Fails if a step changes bytes that an earlier one has staged, since those are already coded.
    pub(crate) fn check_steps_after_staging(&self, segment_bytes: u64) -> Result<()> {
        let mut staged: Vec<Range<u64>> = Vec::new();
        for step in &self.steps {
            let changed = match step {
                Step::Write { offset, data } => *offset..offset.saturating_add(data.len() as u64),
                Step::Zero { offset, length } => *offset..offset.saturating_add(*length),
                Step::SetSize(size) => *size..u64::MAX,
                Step::Append(_) => continue,
                Step::Restore(_) if self.steps.len() == 1 && self.extended_attributes.is_none() => {
                    continue;
                }
                Step::Restore(_) => {
                    return Err(Error::Rejected { reason: "a restore cannot have further steps" });
                }
                Step::Staged { changes, end, .. } => {
                    staged.push(locate_staged_bytes(changes, *end, segment_bytes));
                    continue;
                }
            };
            if staged.iter().any(|it| changed.start.max(it.start) < changed.end.min(it.end)) {
                let reason =
                    "a later step of the edit changes its staged bytes; commit it separately";
                return Err(Error::Rejected { reason });
            }
        }
        Ok(())
    }

    /// Returns the size that a file of `size` bytes has after the edit.
    pub(crate) fn compute_size(&self, mut size: u64) -> Result<u64> {
        for step in &self.steps {
            size = step.compute_size(size);
            Error::check_limit("the file size", size, MAX_FILE_BYTES)?;
        }
        Ok(size)
    }
}

impl Step {
    pub(crate) fn compute_size(&self, size: u64) -> u64 {
        match self {
            Self::Write { data, .. } if data.is_empty() => size,
            Self::Write { offset, data } => size.max(offset.saturating_add(data.len() as u64)),
            Self::Append(data) => size + data.len() as u64,
            Self::Zero { .. } => size,
            Self::SetSize(size) => *size,
            Self::Staged { end, .. } => size.max(*end),
            Self::Restore(root) => root.size,
        }
    }
}
