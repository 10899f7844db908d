//! The steps that follow the walk: a link needs the copy of its primary name, and a removal needs the
//! proof that no entry has failed, since the source may have moved its file to that entry.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Result;
use parking_lot::Mutex;

use super::destination::{DestinationDirectory, Location};
use super::links::record_linked_files;
use super::{Pair, Synchronizer};
use crate::copy::node::{Children, Description};
use crate::copy::{Ancestors, Node};

/// The entries of one directory that wait for the end of the walk.
#[derive(Default)]
pub struct DeferredEntries {
    pub ancestors: Ancestors,
    /// The entries that replace a directory with a file, or the reverse.
    pub blocked_pairs: Vec<Pair>,
    /// Each has the path of its primary name.
    pub links: Vec<(Pair, PathBuf)>,
    /// The entries that `--delete` removes.
    pub extra_children: Children,
}

/// A directory that is complete except for its `entries`.
pub struct DeferredDirectory {
    directory: Arc<DestinationDirectory>,
    source: (Node, Description),
    entries: Mutex<DeferredEntries>,
}

impl Synchronizer {
    /// Finishes `directory` now, or after its `entries`.
    pub(super) async fn finish_or_defer_directory(
        &self,
        directory: Arc<DestinationDirectory>,
        source: (Node, Description),
        entries: DeferredEntries,
    ) -> Result<()> {
        let DeferredEntries { blocked_pairs, links, extra_children, .. } = &entries;
        let is_complete = blocked_pairs.is_empty() && links.is_empty() && extra_children.is_empty();
        // The root may be walked again, and its refusal must fail only an entry.
        if is_complete && !directory.path.as_os_str().is_empty() {
            return Box::pin(self.finish_directory(&directory, &source.1)).await;
        }
        directory.close_records();
        let entries = entries.into();
        self.deferred_directories.lock().push(DeferredDirectory { directory, source, entries });
        Ok(())
    }

    /// Returns the paths of the deferred entries that replace a directory with a file, or the reverse.
    pub(super) fn list_blocked_paths(&self) -> BTreeSet<PathBuf> {
        let mut paths = BTreeSet::new();
        for DeferredDirectory { directory, entries, .. } in &*self.deferred_directories.lock() {
            let entries = entries.lock();
            paths.extend(entries.blocked_pairs.iter().map(|it| directory.path.join(&it.name)));
        }
        paths
    }

    /// Forgets all deferred entries, and returns the paths of those that `--delete` would have removed.
    pub(super) fn discard_deferred_directories(&self) -> BTreeSet<PathBuf> {
        let mut paths = BTreeSet::new();
        for deferred in self.deferred_directories.lock().drain(..) {
            let names = deferred.entries.into_inner().extra_children.into_keys();
            paths.extend(names.map(|name| deferred.directory.path.join(name)));
        }
        paths
    }

    /// Limits `--delete` to the paths that satisfy `is_removable`.
    pub(super) fn retain_extra_children(&self, is_removable: impl Fn(&Path) -> bool) {
        for DeferredDirectory { directory, entries, .. } in &*self.deferred_directories.lock() {
            let children = &mut entries.lock().extra_children;
            children.retain(|name, _| is_removable(&directory.path.join(name)));
        }
    }

    /// Calls `visit` for each of `directories` that still has its path, with its records open.
    async fn visit_deferred_directories(
        &self,
        directories: impl Iterator<Item = &DeferredDirectory>,
        visit: impl AsyncFn(&DeferredDirectory) -> Result<()>,
    ) -> Result<()> {
        let visit_directory = async |deferred: &DeferredDirectory| {
            let directory = &deferred.directory;
            let reopen_and_visit = async {
                directory.reopen_directory().await?;
                visit(deferred).await
            };
            let result = reopen_and_visit.await;
            directory.close_records();
            match result {
                Ok(()) => Ok(()),
                Err(error) if directory.path.as_os_str().is_empty() => {
                    self.report_entry(Path::new("./"), Err(error)).await
                }
                Err(error) => self.report_entry(&directory.path, Err(error)).await,
            }
        };
        self.engine.walk.visit_directories(directories.collect(), visit_directory).await
    }

    /// Syncs the deferred entries, and finishes their directories. It fails only if the command must end.
    pub(super) async fn sync_deferred_entries(self: &Arc<Self>) -> Result<()> {
        let mut directories = std::mem::take(&mut *self.deferred_directories.lock());
        let (walk, primary_paths) = (&self.engine.walk, Mutex::new(BTreeSet::new()));

        let sync_blocked_pairs = async |deferred: &DeferredDirectory| {
            let pairs = std::mem::take(&mut deferred.entries.lock().blocked_pairs);
            let ancestors = deferred.entries.lock().ancestors.clone();
            Box::pin(self.visit_pairs(&deferred.directory, pairs, &ancestors)).await
        };
        let blocked = directories.iter().filter(|it| !it.entries.lock().blocked_pairs.is_empty());
        self.report.decide_removals();
        self.visit_deferred_directories(blocked, sync_blocked_pairs).await?;
        // These directories are new, so they can have only links.
        directories.append(&mut self.deferred_directories.lock());

        let sync_links =
            async |DeferredDirectory { directory, entries, .. }: &DeferredDirectory| {
                let visit_link = async |(pair, primary): (Pair, PathBuf)| {
                    let path = directory.path.join(&pair.name);
                    let result = self.sync_link(directory, pair, &primary).await;
                    primary_paths.lock().insert(primary);
                    self.report_entry(&path, result).await
                };
                let links = std::mem::take(&mut entries.lock().links);
                walk.visit_files(links, visit_link).await
            };
        let linked = directories.iter().filter(|it| !it.entries.lock().links.is_empty());
        self.report.decide_removals();
        self.visit_deferred_directories(linked, sync_links).await?;

        let finish_directory = async |deferred: &DeferredDirectory| {
            let DeferredDirectory { directory, source: (node, description), entries } = deferred;
            let children = std::mem::take(&mut entries.lock().extra_children);
            Box::pin(self.delete_children((node, directory), children)).await?;
            Box::pin(self.finish_directory(directory, description)).await
        };
        self.report.decide_removals();
        self.visit_deferred_directories(directories.iter(), finish_directory).await?;

        match &self.destination_root.location {
            Location::Local(root) if !self.options.dry_run => {
                let paths = primary_paths.into_inner();
                record_linked_files(paths.iter().map(|path| root.path.join(path))).await
            }
            _ => Ok(()),
        }
    }
}
