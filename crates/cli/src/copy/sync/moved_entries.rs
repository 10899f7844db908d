//! Finds the entries that the walk has missed, because they moved from a directory that it listed later to
//! one that it listed earlier. `--delete` would remove their only copies.
//!
//! The overlap search has seen such an entry before the walk, and a scan after the walk sees it again.
//! That distinguishes it from a new entry. An entry that the scan does not find keeps its copy for this run,
//! because it may have moved again, or have been replaced after its move.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Result, anyhow};
use parking_lot::Mutex;

use super::Synchronizer;
use super::extra_links::is_missing_entry;
use super::links::get_identity;
use crate::copy::node::Description;
use crate::copy::{Ancestors, Node};
use crate::exit::ignore_deleted;

/// How often the source is walked before a missed entry fails.
const MAX_WALK_COUNT: usize = 3;

/// The hashes of the entries that the source had before the first walk, and that no walk has listed, each with
/// the hash of its path then.
#[derive(Default)]
pub struct UnlistedEntries(Mutex<HashMap<u64, u64>>);

fn compute_hash(value: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}

/// Returns a value that a rename of `node` does not change.
fn compute_entry_hash(node: &Node) -> u64 {
    let birth_time = match node {
        // A new file may reuse the inode number.
        Node::Local(_, metadata) => metadata.created().ok(),
        Node::Grid(..) => None,
    };
    compute_hash((get_identity(node), node.is_link(), birth_time))
}

impl UnlistedEntries {
    pub fn insert_entry(&self, path: &Path, node: &Node) {
        self.0.lock().insert(compute_entry_hash(node), compute_hash(path));
    }

    pub fn remove_entry(&self, node: &Node) {
        self.0.lock().remove(&compute_entry_hash(node));
    }

    fn contains_entry(&self, node: &Node) -> bool {
        self.0.lock().contains_key(&compute_entry_hash(node))
    }

    fn is_empty(&self) -> bool {
        self.0.lock().is_empty()
    }
}

impl Synchronizer {
    /// Returns the current paths of the entries that no walk has listed, without their descendants.
    async fn find_missed_paths(&self) -> Result<Vec<PathBuf>> {
        let unlisted_entries = &self.source_nodes.unlisted_entries;
        // After a failure the exit code is not 0, and nothing is removed.
        if unlisted_entries.is_empty() || self.options.dry_run || self.report.has_failed_copy() {
            return Ok(Vec::new());
        }
        // The directories at these paths are listed after the walk.
        let (blocked_paths, missed_paths) = (self.list_blocked_paths(), Mutex::new(Vec::new()));
        let visit_entry = |path: &Path, node: Result<&Node>| {
            let node = match node {
                Err(error) if is_missing_entry(&error) => None,
                result => ignore_deleted(result)?,
            };
            let Some(node) = node else { return Ok(false) };
            let is_missed = unlisted_entries.contains_entry(node);
            missed_paths.lock().extend(is_missed.then(|| path.to_owned()));
            Ok(!is_missed
                && !blocked_paths.contains(path)
                && !self.user_directory.matches_node(node))
        };
        let (root, ancestors) = (&self.source_root, Ancestors::default());
        self.engine.walk.scan_tree(root, Path::new(""), &ancestors, &visit_entry).await?;
        Ok(missed_paths.into_inner())
    }

    /// Syncs the root directory, whose source is in the state `description`. It walks the source again if it has
    /// missed an entry.
    pub(super) async fn sync_root_directory(
        self: &Arc<Self>,
        mut description: Description,
    ) -> Result<()> {
        let (source, root) = (&self.source_root, &self.destination_root);
        let ancestors = Ancestors { copy: root.to_node()?, ..Ancestors::default() };
        let ancestors = ancestors.enter_directory(source)?;
        self.record_source_omissions(&root.path, source)?;
        let mut removable_paths: Option<BTreeSet<PathBuf>> = None;
        for walk_count in 1..=MAX_WALK_COUNT {
            let listing = source.fetch_listing().await?;
            self.sync_directory(root.clone(), (source, description), listing, &ancestors).await?;
            // This walk may have missed an entry that an earlier one has copied.
            if let Some(paths) = &removable_paths {
                self.retain_extra_children(|path| paths.contains(path));
            }
            let missed_paths = Box::pin(self.find_missed_paths()).await?;
            let Some(first_path) = missed_paths.first() else { break };
            if walk_count == MAX_WALK_COUNT {
                for path in missed_paths {
                    let error = anyhow!("it moved in the source during {MAX_WALK_COUNT} walks");
                    self.report_entry(&path, Err(error)).await?;
                }
                break;
            }
            self.report.print_warning(first_path, "has moved, so the source is walked again");
            removable_paths = Some(self.discard_deferred_directories());
            root.reopen_directory().await?;
            description = source.fetch_description().await?;
        }
        let unlisted_entries = &self.source_nodes.unlisted_entries;
        let path_hashes: HashSet<u64> = unlisted_entries.0.lock().values().copied().collect();
        self.retain_extra_children(|path| !path_hashes.contains(&compute_hash(path)));
        self.sync_deferred_entries().await
    }
}
