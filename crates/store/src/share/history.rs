//! The roots of a share's recent versions, in a ring of one-sector slots.

use std::collections::BTreeSet;
use std::io;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use truckee_format::{MAX_CERTIFICATE_BYTES, RootProof, SignedRoot, Version};

use super::{Entry, ShareGuard};
use crate::checksum::{FRAME_OVERHEAD_BYTES, decode_frame, encode_frame};
use crate::disk::SECTOR_BYTES;
use crate::error::{check_limit, is_data_loss};
use crate::tree::{FileUpdate, ShareFiles};
use crate::{MAX_HISTORIC_ROOT_COUNT, Result};

const HISTORY_SUFFIX: &str = "history";
/// The most slots in one read or write.
const CHUNK_SLOT_COUNT: usize = 1024;

pub(super) fn check_root_size(root: &SignedRoot) -> Result<()> {
    if let RootProof::Certificate(certificate) = &root.proof {
        let byte_count = certificate.len() as u64;
        return check_limit("the certificate's byte count", byte_count, MAX_CERTIFICATE_BYTES);
    }
    let byte_count = borsh::object_length(root)? as u64;
    check_limit("the root's byte count", byte_count, SECTOR_BYTES - FRAME_OVERHEAD_BYTES)
}

fn get_length(files: &ShareFiles) -> u64 {
    files.context.options.history_length.max(1)
}

/// Returns the versions that the history can hold while `latest` is the latest.
fn get_window(files: &ShareFiles, latest: Version) -> RangeInclusive<u64> {
    latest.0.saturating_sub(get_length(files)) + 1..=latest.0
}

/// Durably writes the `roots` that are within the window. Returns whether it created the file.
pub(super) fn write_history(
    files: &ShareFiles,
    mut roots: Vec<Arc<SignedRoot>>,
    latest: Version,
) -> Result<bool> {
    let (window, length) = (get_window(files, latest), get_length(files));
    roots.retain(|root| window.contains(&root.version.0));
    roots.sort_by_key(|root| root.version);
    roots.dedup_by_key(|root| root.version);
    if roots.is_empty() {
        return Ok(false);
    }
    let (context, path) = (&files.context, files.build_path(HISTORY_SUFFIX));
    let (file, is_new) = match context.open_file(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => {
            context.create_shard(files.get_shard())?;
            (context.create_file(&path)?, true)
        }
        result => (result?, false),
    };
    let file = FileUpdate::begin(context, file)?;
    let get_slot = |root: &SignedRoot| root.version.0 % length;
    let runs = roots.chunk_by(|first, second| get_slot(first) + 1 == get_slot(second));
    for chunk in runs.flat_map(|run| run.chunks(CHUNK_SLOT_COUNT)) {
        let mut bytes = Vec::with_capacity(chunk.len() * SECTOR_BYTES);
        for root in chunk {
            bytes.extend(encode_frame(root, root.version.0));
            bytes.resize(bytes.len().next_multiple_of(SECTOR_BYTES), 0);
        }
        file.write_at(get_slot(&chunk[0]) * SECTOR_BYTES as u64, &bytes)?;
    }
    file.sync_data().map(|()| is_new)
}

/// Reads the stored roots of `versions`. A missing or corrupt slot gives `None`.
fn read_history(files: &ShareFiles, versions: Range<u64>) -> Result<Vec<Option<Arc<SignedRoot>>>> {
    let (slot, length) = (versions.start % get_length(files), get_length(files));
    let slot_count = versions.end - versions.start;
    let mut bytes = vec![0; slot_count as usize * SECTOR_BYTES];
    let (before_wrap, after_wrap) =
        bytes.split_at_mut(slot_count.min(length - slot) as usize * SECTOR_BYTES);
    let result = files.context.open_file(&files.build_path(HISTORY_SUFFIX)).and_then(|file| {
        file.read_at(slot * SECTOR_BYTES as u64, before_wrap)?;
        file.read_at(0, after_wrap)
    });
    match result {
        Err(error) if !is_data_loss(&error) => Err(error.into()),
        _ => {
            let structure = format_args!("the history of file {}", files.file_id);
            let slots = bytes.chunks(SECTOR_BYTES).zip(versions);
            let roots = slots.map(|(slot, version)| decode_frame(slot, version, structure));
            files.context.require_known_format(roots.collect())
        }
    }
}

impl ShareGuard<'_> {
    fn list_unwritten_roots(&self) -> impl DoubleEndedIterator<Item = &Arc<SignedRoot>> {
        let queued = self.core.mutations.iter().flat_map(|mutation| &mutation.historic_roots);
        queued.chain(self.get_applied_root()).chain(self.get_latest_root())
    }

    fn get_history_window(&self) -> RangeInclusive<u64> {
        get_window(self.get_files(), self.core.get_state().get_latest_version())
    }

    /// Returns the root of `version`, if it is recent and the share has seen it.
    pub fn get_historic_root(&self, version: Version) -> Result<Option<Arc<SignedRoot>>> {
        self.check_intact()?;
        if !self.get_history_window().contains(&version.0) {
            return Ok(None);
        }
        if let Some(root) = self.list_unwritten_roots().rfind(|root| root.version == version) {
            return Ok(Some(root.clone()));
        }
        Ok(read_history(self.get_files(), version.0..version.0 + 1)?.pop().flatten())
    }

    /// Adds verified roots to the history, ignoring those newer than the latest or too old.
    pub fn add_historic_roots(&mut self, roots: &[SignedRoot]) -> Result<()> {
        check_limit("the root count", roots.len() as u64, MAX_HISTORIC_ROOT_COUNT)?;
        roots.iter().try_for_each(|root| self.check_root(root))?;
        let window = self.get_history_window();
        let recent =
            roots.iter().filter(|root| window.contains(&root.version.0) && !root.is_certified());
        let roots: Vec<_> = recent.cloned().map(Arc::new).collect();
        if roots.is_empty() { Ok(()) } else { self.submit_entry(Entry::AddHistory(roots)) }
    }

    /// Returns the newest run of missing roots below the version `before`.
    ///
    /// Pass the latest version first, then the start of each result.
    pub fn get_history_gap(&self, before: Version) -> Result<Option<RangeInclusive<Version>>> {
        self.check_intact()?;
        let unwritten: BTreeSet<u64> =
            self.list_unwritten_roots().map(|root| root.version.0).collect();
        let window = self.get_history_window();
        let mut gap: Option<RangeInclusive<Version>> = None;
        let mut end = before.0.min(*window.end());
        while end > *window.start() {
            let start = end.saturating_sub(CHUNK_SLOT_COUNT as u64).max(*window.start());
            let stored = read_history(self.get_files(), start..end)?;
            for (version, root) in (start..end).rev().zip(stored.iter().rev()) {
                if root.is_none() && !unwritten.contains(&version) {
                    gap = Some(Version(version)..=gap.map_or(Version(version), |gap| *gap.end()));
                } else if gap.is_some() {
                    return Ok(gap);
                }
            }
            end = start;
        }
        Ok(gap)
    }
}
