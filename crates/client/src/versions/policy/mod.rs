//! Computes a file's next retained list: expiry, names, deletions and thinning. It does no I/O.

use truckee_format::{
    AutomaticRetention, Hash, MAX_AUTOMATIC_VERSIONS, MAX_NAMED_VERSIONS, MAX_WHOLE_REPLACEMENTS,
    RetainedEntry, RetainedList, SealedName, Version,
};

use crate::{Error, Result};

/// The newest versions of other clients that a save never evicts.
const PROTECTED_COLLEAGUE_COUNT: usize = 3;
/// The newest versions, which are evicted after older ones.
const RECENT_COUNT: usize = 3;

/// How many automatic versions a list keeps.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ListLimits {
    /// The versions that a save has wholly replaced. Protected ones can exceed it.
    max_whole_count: usize,
    /// How many of those do not count toward [`MAX_AUTOMATIC_VERSIONS`].
    exempt_whole_count: usize,
}

impl ListLimits {
    pub(crate) fn from_feature_level(feature_level: u32) -> Self {
        let (max_whole_count, exempt_whole_count) = match feature_level {
            0 => (4, 0),
            _ => (MAX_WHOLE_REPLACEMENTS, MAX_WHOLE_REPLACEMENTS),
        };
        Self { max_whole_count, exempt_whole_count }
    }
}

/// Who wrote a version's contents, relative to the client that thins the list.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Author {
    ThisClient,
    /// Another process of the same user and host.
    SameName,
    OtherName,
}

/// An explicit change of the list.
#[derive(Clone, Debug)]
pub(crate) enum ListChange {
    NameParent(SealedName),
    Delete(Version),
    DeleteAll,
    /// Declares the contents of `version` incomplete.
    RecordFailedSave {
        version: Version,
        tree_root: Hash,
    },
}

/// A save that retains its parent.
pub(crate) struct Save {
    pub(crate) parent: RetainedEntry,
    pub(crate) parent_tree_root: Hash,
    pub(crate) expiry_unix_ms: u64,
    pub(crate) is_whole_replacement: bool,
    pub(crate) may_be_partial: bool,
}

/// Returns the entries of `list` as of `now_unix_ms`, oldest first.
pub(crate) fn list_unexpired_entries(list: &RetainedList, now_unix_ms: u64) -> Vec<RetainedEntry> {
    let mut entries = list.get_entries().to_vec();
    entries.retain_mut(|entry| {
        entry.automatic.take_if(|automatic| automatic.expiry_unix_ms <= now_unix_ms);
        entry.has_reason()
    });
    entries
}

/// A list that is being changed.
pub(crate) struct ListBuilder {
    entries: Vec<RetainedEntry>,
}

impl ListBuilder {
    /// Starts from the entries of `list` that have not expired at `now_unix_ms`.
    pub(crate) fn new(list: &RetainedList, now_unix_ms: u64) -> Self {
        Self { entries: list_unexpired_entries(list, now_unix_ms) }
    }

    /// Applies `change`. `parent` describes the version that the commit replaces.
    pub(crate) fn apply_change(
        &mut self,
        change: &ListChange,
        parent: RetainedEntry,
    ) -> Result<()> {
        let release_entry =
            |entry: &mut RetainedEntry| (entry.automatic, entry.name) = (None, None);
        match *change {
            ListChange::NameParent(ref name) => {
                let named_count = self.entries.iter().filter(|entry| entry.name.is_some()).count();
                let subject = "the file's number of named versions";
                Error::check_limit(subject, named_count as u64 + 1, MAX_NAMED_VERSIONS as u64)?;
                self.entries.push(RetainedEntry { name: Some(name.clone()), ..parent });
            }
            ListChange::Delete(version) => {
                let entry = self.entries.iter_mut().find(|entry| entry.version == version);
                release_entry(entry.ok_or(Error::VersionNotRetained { version })?);
            }
            ListChange::DeleteAll => self.entries.iter_mut().for_each(release_entry),
            ListChange::RecordFailedSave { version, tree_root } => {
                let entry = self.entries.iter_mut().find(|entry| entry.version == version);
                if let Some(automatic) = entry.and_then(|entry| entry.automatic.as_mut()) {
                    automatic.is_incomplete = true;
                } else if let Some(newest) = self.find_newest_automatic() {
                    newest.failed_save_tree_root = Some(tree_root);
                }
            }
        }
        Ok(())
    }

    fn find_newest_automatic(&mut self) -> Option<&mut AutomaticRetention> {
        self.entries.iter_mut().rev().find_map(|entry| entry.automatic.as_mut())
    }

    /// Adds the parent of `save`. [`Self::thin_versions`] must follow.
    pub(crate) fn retain_parent(&mut self, save: Save) {
        let Save { parent, parent_tree_root, expiry_unix_ms, is_whole_replacement, may_be_partial } =
            save;
        let failed_root =
            self.find_newest_automatic().and_then(|it| it.failed_save_tree_root.take());
        let automatic = AutomaticRetention {
            expiry_unix_ms,
            is_whole_replacement,
            is_incomplete: failed_root == Some(parent_tree_root),
            may_be_partial,
            failed_save_tree_root: None,
        };
        self.entries.push(RetainedEntry { automatic: Some(automatic), ..parent });
    }

    /// Evicts the automatic versions that exceed a limit, in a file that will have `size` bytes.
    ///
    /// An empty file keeps one more, so `cat VERSION > FILE` evicts nothing before it has read.
    /// `open_version` is being read, and stays.
    pub(crate) fn thin_versions(
        &mut self,
        limits: ListLimits,
        size: u64,
        open_version: Option<Version>,
        get_author: impl Fn(&RetainedEntry) -> Author,
    ) {
        let to_candidate = |entry: &RetainedEntry| {
            let (version, size, time_ms) = (entry.version, entry.size, entry.replaced_unix_ms);
            let automatic = entry.automatic?;
            let (author, is_open) = (get_author(entry), open_version == Some(version));
            Some(Candidate { version, size, time_ms, automatic, author, is_open })
        };
        let mut candidates: Vec<_> = self.entries.iter().filter_map(to_candidate).collect();
        while let Some(index) = choose_eviction(&candidates, limits, usize::from(size == 0)) {
            let version = candidates.remove(index).version;
            let evicted = self.entries.iter_mut().filter(|entry| entry.version == version);
            evicted.for_each(|entry| entry.automatic = None);
        }
    }

    pub(crate) fn build_list(mut self) -> RetainedList {
        self.entries.retain(RetainedEntry::has_reason);
        RetainedList::new(self.entries).expect("each change keeps the order and the limits")
    }
}

/// An automatic version.
struct Candidate {
    version: Version,
    size: u64,
    /// When it was replaced.
    time_ms: u64,
    automatic: AutomaticRetention,
    author: Author,
    is_open: bool,
}

/// Returns the size of the largest complete version after `index`, or 0.
fn find_max_later_size(candidates: &[Candidate], index: usize) -> u64 {
    let later = candidates[index + 1..].iter().filter(|it| !it.automatic.is_incomplete);
    later.map(|candidate| candidate.size).max().unwrap_or(0)
}

/// Returns the indexes of the newest version, the colleagues' newest ones, the open one, and those
/// that may be the last complete one.
fn list_protected_indexes(candidates: &[Candidate]) -> Vec<usize> {
    let newest_index = candidates.len() - 1;
    let complete = (0..candidates.len()).filter(|it| !candidates[*it].automatic.is_incomplete);
    let mut indexes: Vec<_> =
        complete.clone().filter(|index| candidates[*index].author != Author::ThisClient).collect();
    indexes.sort_by_key(|index| std::cmp::Reverse((candidates[*index].author, *index)));
    indexes.truncate(PROTECTED_COLLEAGUE_COUNT);
    indexes.push(newest_index);
    let last_complete_index = match candidates[newest_index].automatic.is_incomplete {
        true => complete.max(),
        // A failed rewrite that nobody has recorded normally leaves a smaller file.
        false => complete
            .filter(|index| !indexes.contains(index))
            .find(|index| candidates[*index].size > find_max_later_size(candidates, *index)),
    };
    indexes.extend(last_complete_index);
    // Only the last step of a failed rewrite is recorded, so its earlier steps look complete.
    let precedes_rewrite =
        |it: &Candidate| it.automatic.is_whole_replacement && !it.automatic.is_incomplete;
    indexes.extend(candidates.iter().rposition(precedes_rewrite));
    let ended_save = |it: &Candidate| precedes_rewrite(it) && !it.automatic.may_be_partial;
    indexes.extend(candidates.iter().rposition(ended_save));
    indexes.extend(candidates.iter().position(|candidate| candidate.is_open));
    indexes
}

/// Returns the index of the version to evict, if `candidates` exceed a limit by over `extra_count`.
fn choose_eviction(
    candidates: &[Candidate],
    limits: ListLimits,
    extra_count: usize,
) -> Option<usize> {
    let now_ms = candidates.last()?.time_ms;
    let mut indexes: Vec<_> = (0..candidates.len()).collect();
    let is_whole = |index: &usize| candidates[*index].automatic.is_whole_replacement;
    let protected_indexes = list_protected_indexes(candidates);
    let whole_count = indexes.iter().copied().filter(is_whole).count();
    indexes.retain(|index| !protected_indexes.contains(index));
    let max_count = MAX_AUTOMATIC_VERSIONS + whole_count.min(limits.exempt_whole_count);
    if whole_count > limits.max_whole_count + extra_count && indexes.iter().any(is_whole) {
        indexes.retain(is_whole);
    } else if candidates.len() > max_count + extra_count {
        indexes.retain(|index| !is_whole(index));
    } else {
        return None;
    }
    // Another client's stale save may have replaced it.
    let newest_own_index = candidates.iter().rposition(|it| it.author == Author::ThisClient);
    let get_rank = |index: &usize| {
        let Candidate { size, automatic, .. } = candidates[*index];
        let precedes_shrink = size * 7 / 8 >= find_max_later_size(candidates, *index);
        let is_recent =
            index + RECENT_COUNT >= candidates.len() || newest_own_index == Some(*index);
        (!automatic.is_incomplete, precedes_shrink, is_recent, !automatic.may_be_partial)
    };
    let lowest_rank @ (.., is_recent, _) = indexes.iter().map(get_rank).min()?;
    indexes.retain(|index| get_rank(index) == lowest_rank);
    if is_recent {
        return Some(indexes[0]);
    }
    // Evicting the smallest interval relative to its age makes the intervals grow geometrically.
    let compute_ratio = |pair: &[usize]| {
        let [previous_ms, time_ms] = [pair[0], pair[1]].map(|index| candidates[index].time_ms);
        time_ms.saturating_sub(previous_ms) as f64 / (now_ms.saturating_sub(time_ms) as f64 + 1.0)
    };
    let pairs = indexes.windows(2);
    let closest = pairs.min_by(|left, right| compute_ratio(left).total_cmp(&compute_ratio(right)));
    Some(closest.map_or(indexes[0], |pair| pair[1]))
}

#[cfg(test)]
mod tests;
