//! The roots of a share's recent versions, in blocks of consecutive versions.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use truckee_format::{
    DELETED_HISTORY_LENGTH, MAX_CERTIFICATE_BYTES, MAX_ROOT_BYTES, RootProof, SignedRoot, Version,
};

use super::state::State;
use super::{Entry, ShareGuard};
use crate::block::{BlockKind, BlockPointer};
use crate::checkpoint::Transaction;
use crate::error::check_limit;
use crate::reader::{IoMode, Reader, run_inline};
use crate::{IoPriority, MAX_HISTORIC_ROOT_COUNT, Result, StoreOptions};

pub(super) const BLOCK_VERSION_COUNT: u64 = 64;

/// Each history block by its number: its first version divided by [`BLOCK_VERSION_COUNT`].
pub(crate) type HistoryBlocks = BTreeMap<u64, BlockPointer>;
type Roots = Vec<Arc<SignedRoot>>;

pub(super) fn check_root_size(root: &SignedRoot) -> Result<()> {
    if let RootProof::Certificate(certificate) = &root.proof {
        let byte_count = certificate.len() as u64;
        return check_limit("the certificate's byte count", byte_count, MAX_CERTIFICATE_BYTES);
    }
    let byte_count = borsh::object_length(root)? as u64;
    check_limit("the root's byte count", byte_count, MAX_ROOT_BYTES)
}

/// Returns the versions that the history of `state` can hold.
pub(super) fn get_window(options: &StoreOptions, state: &State) -> RangeInclusive<u64> {
    let max_length = if state.is_deleted() { DELETED_HISTORY_LENGTH } else { u64::MAX };
    let latest = state.get_latest_version().0;
    latest.saturating_sub(options.history_length.clamp(1, max_length)) + 1..=latest
}

/// A missing or corrupt block has no roots.
async fn load_roots(reader: &Reader, pointer: Option<BlockPointer>) -> Result<Arc<Roots>> {
    let Some(pointer) = pointer else { return Ok(Arc::default()) };
    Ok(reader.load_block(BlockKind::History, pointer).await?.unwrap_or_default())
}

/// Adds the ascending `roots` to `blocks`, and frees the blocks before `window`. Once there are
/// `block_limit` blocks, each new one replaces the oldest. Blocks.
pub(super) fn write_history(
    transaction: &mut Transaction,
    blocks: &mut HistoryBlocks,
    roots: &[Arc<SignedRoot>],
    window: RangeInclusive<u64>,
    block_limit: usize,
) -> Result<()> {
    let get_number = |root: &SignedRoot| root.version.0 / BLOCK_VERSION_COUNT;
    let numbers: BTreeSet<u64> =
        blocks.keys().copied().chain(roots.iter().map(|root| get_number(root))).collect();
    let last_dropped = numbers.into_iter().nth_back(block_limit.max(blocks.len()));
    let first_number =
        last_dropped.map_or(0, |number| number + 1).max(window.start() / BLOCK_VERSION_COUNT);
    let roots = &roots[roots.partition_point(|root| get_number(root) < first_number)..];
    let kept = blocks.split_off(&first_number);
    for pointer in std::mem::replace(blocks, kept).into_values() {
        transaction.free_block(BlockKind::History, pointer);
    }
    for added in roots.chunk_by(|first, second| get_number(first) == get_number(second)) {
        let (number, mut merged) = (get_number(&added[0]), added.to_vec());
        let stored = run_inline(load_roots(&transaction.reader, blocks.get(&number).copied()))?;
        merged.extend(stored.iter().cloned());
        merged.sort_by_key(|root| root.version);
        merged.dedup_by_key(|root| root.version);
        // Only the newest block is likely to be read again, by the next checkpoint.
        let pointer = match number == window.end() / BLOCK_VERSION_COUNT {
            true => transaction.write_cached_block(BlockKind::History, merged)?,
            false => transaction.write_block(BlockKind::History, &merged)?,
        };
        if let Some(replaced) = blocks.insert(number, pointer) {
            transaction.free_block(BlockKind::History, replaced);
        }
    }
    Ok(())
}

impl ShareGuard<'_> {
    fn get_history_window(&self) -> RangeInclusive<u64> {
        get_window(&self.share.context.options, &self.core.state)
    }

    /// A certified root is too large for the history. Its writer-signed form precedes the next one.
    pub(super) fn add_recent_roots(&mut self, roots: Roots) {
        let signed = roots.into_iter().filter(|root| !root.is_certified());
        self.core.recent_roots.extend(signed.map(|root| (root.version, root)));
        let first_version = Version(*self.get_history_window().start());
        while let Some(oldest) = self.core.recent_roots.first_entry()
            && *oldest.key() < first_version
        {
            oldest.remove();
        }
    }

    fn find_recent_root(&self, version: Version) -> Option<&Arc<SignedRoot>> {
        let mut heads = self.get_latest_root().into_iter().chain(self.get_applied_root());
        heads.find(|root| root.version == version).or_else(|| self.core.recent_roots.get(&version))
    }

    fn load_history_block(&self, version: u64) -> Result<Arc<Roots>> {
        let reader = Reader::for_request(&self.share.context, IoMode::Blocking);
        let pointer = self.core.history_blocks.get(&(version / BLOCK_VERSION_COUNT));
        run_inline(load_roots(&reader, pointer.copied()))
    }

    /// Caches the stored roots of `versions`.
    pub fn prefetch_history(
        &self,
        versions: RangeInclusive<Version>,
    ) -> impl Future<Output = ()> + Send + use<> {
        let mode = IoMode::Async(IoPriority::Foreground);
        let reader = Reader::for_request(&self.share.context, mode);
        let [first, last] =
            [versions.start(), versions.end()].map(|next| next.0 / BLOCK_VERSION_COUNT);
        let blocks = self.core.history_blocks.range(first..).take_while(|block| *block.0 <= last);
        let pointers: Vec<BlockPointer> = blocks.map(|(_, pointer)| *pointer).collect();
        async move {
            for pointer in pointers {
                drop(load_roots(&reader, Some(pointer)).await);
            }
        }
    }

    /// Returns the root of `version`, if it is recent and the share has seen it.
    pub fn get_historic_root(&self, version: Version) -> Result<Option<Arc<SignedRoot>>> {
        self.check_intact()?;
        if !self.get_history_window().contains(&version.0) {
            return Ok(None);
        }
        if let Some(root) = self.find_recent_root(version) {
            return Ok(Some(root.clone()));
        }
        Ok(self.load_history_block(version.0)?.iter().find(|root| root.version == version).cloned())
    }

    /// Adds verified roots to the history, ignoring those newer than the latest or too old.
    pub fn add_historic_roots(&mut self, roots: &[SignedRoot]) -> Result<()> {
        check_limit("the root count", roots.len() as u64, MAX_HISTORIC_ROOT_COUNT)?;
        roots.iter().try_for_each(|root| self.check_root(root))?;
        let window = self.get_history_window();
        let recent =
            roots.iter().filter(|root| window.contains(&root.version.0) && !root.is_certified());
        let roots: Vec<_> = recent.cloned().map(Arc::new).collect();
        if roots.is_empty() {
            return Ok(());
        }
        self.share.context.check_space((roots.len() * MAX_ROOT_BYTES) as u64)?;
        self.submit_entry(Entry::AddHistory(roots))
    }

    /// Returns the newest run of missing roots below the version `before`.
    ///
    /// Pass the latest version first, then the start of each result.
    pub fn get_history_gap(&self, before: Version) -> Result<Option<RangeInclusive<Version>>> {
        self.check_intact()?;
        let window = self.get_history_window();
        let mut gap: Option<RangeInclusive<Version>> = None;
        let mut end = before.0.min(*window.end());
        while end > *window.start() {
            let start =
                ((end - 1) / BLOCK_VERSION_COUNT * BLOCK_VERSION_COUNT).max(*window.start());
            let stored: BTreeSet<Version> =
                self.load_history_block(start)?.iter().map(|root| root.version).collect();
            for version in (start..end).rev().map(Version) {
                if !stored.contains(&version) && self.find_recent_root(version).is_none() {
                    gap = Some(version..=gap.map_or(version, |gap| *gap.end()));
                } else if gap.is_some() {
                    return Ok(gap);
                }
            }
            end = start;
        }
        Ok(gap)
    }
}
