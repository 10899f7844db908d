//! The rules of `snapshot restore`: it reuses the files that still exist, and copies the others.
//!
//! This file walks the tree. `journal/snapshot-restore.md` has the design.

mod contents;
mod entries;
mod links;
mod locations;
mod successors;
mod trashed_files;

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::ffi::OsStr;
use std::fmt::Display;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use futures::TryStreamExt;
use parking_lot::Mutex;
use tokio::sync::OnceCell;
use truckee_client::{Capability, FileId};
use truckee_directory::{
    Attributes, BulkOperation, Directories, Directory, Entry, FileKind, escape_name,
};

pub(super) use self::contents::trash_dropped_attributes;
use self::locations::{Locations, build_displaced_name, build_displaced_prefix};
use self::successors::Successors;
use self::trashed_files::{check_alias_owner, check_alias_trash};
use super::directory::restrict_grid_directory;
use super::leased_files::{check_after_removals, find_leased_file};
use super::node::Description;
use super::{Ancestors, Engine, Node, Omissions};
use crate::directories::check_live_directory;
use crate::exit::{AppliedSteps, describe_error, is_outage};
use crate::output::{escape_path, print_line, print_message};
use crate::progress::Progress;
use crate::target::Target;

/// One walk of the tree. Each needs the results of the previous one in all directories.
#[derive(Clone, Copy, PartialEq)]
enum Pass {
    Directories,
    Files,
    /// Restores links and the attributes of directories, and removes new entries.
    Cleanup,
}

/// The failure of an entry whose file no later run can restore. It prevents no removal.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct LostFile(Cow<'static, str>);

/// An entry of the snapshot, and the live directory that must have it.
struct Pair<'a> {
    path: PathBuf,
    source: Entry,
    parent: &'a Directory,
    /// What `parent` had under the name when it was listed.
    existing: Option<Entry>,
}

/// The state of one `snapshot restore` command.
struct Restorer {
    engine: Engine,
    snapshot: Directories,
    keeps_new_entries: bool,
    skips_owner_search: bool,
    /// The names that lead from the target's capability to its parent.
    parent_names: Vec<Vec<u8>>,
    locations: Locations,
    successors: Successors,
    /// The copy of each file of the snapshot that could not be reused.
    copies: Mutex<HashMap<FileId, Capability>>,
    /// The files that the snapshot's links lead to, and unverified copies by `recode`, which other links may lead to.
    linked_ids: Mutex<HashSet<FileId>>,
    /// Those of `linked_ids` whose owners the snapshot has in the target.
    owned_linked_ids: Mutex<HashSet<FileId>>,
    /// The files in a trash below the target's capability. The first link to any other file causes their scan.
    trashed_paths: OnceCell<HashMap<FileId, PathBuf>>,
    failed_paths: Mutex<BTreeSet<PathBuf>>,
    lost_file_count: AtomicUsize,
    steps: AppliedSteps,
}

pub(super) fn is_owned_directory(entry: &Entry) -> bool {
    entry.kind == FileKind::Directory && !entry.is_link()
}

pub(super) async fn list_entries(directory: &Directory) -> Result<BTreeMap<Vec<u8>, Entry>> {
    let entries = directory.stream_entries().map_ok(|entry| (entry.name.clone(), entry));
    Ok(entries.try_collect().await?)
}

/// Makes `target` in the layer `live` what it is in the layer `snapshot`. With `skips_owner_search`, a file that
/// is named by its own capability need not be below an alias.
pub async fn restore_target(
    target: &Target,
    (snapshot, live): (Directories, Directories),
    keeps_new_entries: bool,
    skips_owner_search: bool,
) -> Result<()> {
    let origin = target.to_origin().resolve_capability(live.get_client()).await?;
    ensure!(origin.get_write_key().is_some(), "a restore needs a write capability");
    let (live, mut parent_names) = (live.to_bulk(BulkOperation::Mirror), target.list_names()?);
    parent_names.pop();
    let restorer = Restorer {
        parent_names,
        linked_ids: Mutex::default(),
        owned_linked_ids: Mutex::default(),
        trashed_paths: OnceCell::new(),
        lost_file_count: AtomicUsize::default(),
        engine: Engine::new(Progress::start("Restoring", None), Omissions::default(), None),
        snapshot,
        keeps_new_entries,
        skips_owner_search,
        locations: Locations::default(),
        successors: Successors::default(),
        copies: Mutex::default(),
        failed_paths: Mutex::default(),
        steps: AppliedSteps::default(),
    };
    let result = Box::pin(restorer.restore_argument(target, &origin, &live)).await;
    let copied_bytes = ByteSize(restorer.engine.progress.get_bar().position());
    restorer.engine.progress.hide_bar();
    restorer.engine.omissions.print_warnings();
    result.map_err(|error| restorer.steps.convert_error(error, true))?;
    print_message(format_args!("copied: {copied_bytes}"));
    let failure_count = restorer.failed_paths.lock().len();
    ensure!(
        failure_count == 0,
        "the restore is incomplete; run it again to resume; failed entries: {failure_count}"
    );
    let lost_count = restorer.lost_file_count.into_inner();
    ensure!(lost_count == 0, "the restore has finished, but has omitted entries: {lost_count}");
    Ok(())
}

impl Restorer {
    async fn restore_argument(
        &self,
        target: &Target,
        origin: &Capability,
        live: &Directories,
    ) -> Result<()> {
        let (node, _) = Node::open_argument(target, &self.snapshot).await?;
        let names = target.list_names()?;
        let Some((name, parent_names)) = names.split_last() else {
            let path = Path::new(".");
            if node.is_directory() {
                let (source, root) =
                    tokio::try_join!(self.snapshot.open_root(origin), live.open_root(origin))?;
                check_live_directory(&root).await?;
                Box::pin(self.scan_locations(path, &root, &Ancestors::default())).await?;
                return self.restore_tree(path, &source, &root).await;
            }
            let file = live.get_client().open_file(origin).await?;
            live.check_writable(&file, &file.get_status().await?).await?;
            Box::pin(check_alias_trash(live, origin.get_file_id())).await?;
            if !self.skips_owner_search {
                Box::pin(check_alias_owner(live, origin.get_file_id())).await?;
            }
            return self
                .revert_file(path, &node.fetch_description().await?, (live, file), None)
                .await;
        };
        let (source_parent, parent) = self.open_parents(origin, parent_names, live).await?;
        let (source, existing) =
            tokio::try_join!(source_parent.get_entry(name), parent.find_entry(name))?;
        let path = PathBuf::from(OsStr::from_bytes(name));
        let pair = Pair { path, source, parent: &parent, existing };
        Box::pin(self.restore_named_target(&pair, &source_parent)).await
    }

    /// Restores `pair`, which is the target, and whose source is in `source_parent`.
    async fn restore_named_target(&self, pair: &Pair<'_>, source_parent: &Directory) -> Result<()> {
        let (Pair { path, source, parent, .. }, ancestors) = (pair, Ancestors::default());
        // An interrupted restore may have left temporary names. Any other entry of `parent` is outside the target.
        let (mut entries, _) =
            parent.list_extensions(&build_displaced_prefix(&source.name), None).await?;
        entries.extend(pair.existing.clone());
        entries.retain(|entry| !entry.is_link());
        let may_be_source =
            |entry: &Entry| entry.file_id == source.file_id || entry.name == source.name;
        let top = (Path::new(""), *parent);
        let trash = self.record_entries(top, entries.clone(), may_be_source, &ancestors).await?;
        entries.extend(trash.into_iter().filter(|entry| entry.file_id == source.file_id));
        self.scan_subdirectories(top, entries, &ancestors).await?;
        match source.kind {
            _ if source.is_link() => {
                self.record_linked_file(source);
                self.restore_link(pair).await?
            }
            FileKind::Directory => {
                let directory = self.restore_directory(pair).await?;
                let source = source_parent.open_directory(source).await?;
                self.restore_tree(path, &source, &directory).await?
            }
            _ => self.restore_file(pair).await?,
        }
        self.remove_displaced_entry(pair).await
    }

    /// Removes the former entry of `pair` if it has a temporary name, once no other path can need it.
    async fn remove_displaced_entry(&self, pair: &Pair<'_>) -> Result<()> {
        let Some(existing) = pair.existing.as_ref().filter(|it| !it.is_link()) else {
            return Ok(());
        };
        let name = build_displaced_name(&existing.name, existing.file_id);
        let path = pair.path.with_file_name(OsStr::from_bytes(&name));
        match pair.parent.find_entry(&name).await?.filter(|_| self.may_remove_entries()) {
            Some(entry) => self.remove_new_entry(&path, pair.parent, &entry).await,
            None => Ok(()),
        }
    }

    /// Returns the names that lead from the target's capability to the directory at `path`.
    fn list_directory_names(&self, path: &Path) -> Vec<Vec<u8>> {
        let names = path.iter().filter(|name| *name != ".").map(|name| name.as_bytes().to_vec());
        self.parent_names.iter().cloned().chain(names).collect()
    }

    /// Opens the directory at `names` in the snapshot and in `live`, where it creates the missing ones.
    async fn open_parents(
        &self,
        origin: &Capability,
        names: &[Vec<u8>],
        live: &Directories,
    ) -> Result<(Directory, Directory)> {
        let (mut source, mut directory) =
            tokio::try_join!(self.snapshot.open_root(origin), live.open_root(origin))?;
        for name in names {
            let source_entry = source.get_entry(name).await?;
            source = source.open_directory(&source_entry).await?;
            directory = match directory.find_entry(name).await? {
                Some(entry) if entry.is_link() && entry.file_id != source_entry.file_id => {
                    bail!("'{}' is now a link to another directory; remove it", escape_name(name))
                }
                Some(entry) => directory.open_directory(&entry).await?,
                None => self.create_directory(&source, &directory, name).await?,
            };
        }
        check_live_directory(&directory).await?;
        Ok((source, directory.to_path_bound(names)))
    }

    /// Creates an empty directory with the attributes of `source`.
    async fn create_directory(
        &self,
        source: &Directory,
        parent: &Directory,
        name: &[u8],
    ) -> Result<Directory> {
        let attributes = Attributes::from_metadata(&source.get_file().get_status().await?.metadata);
        self.steps.record_step();
        Ok(Box::pin(parent.recreate_directory(name, attributes)).await?.1)
    }

    async fn restore_tree(&self, path: &Path, source: &Directory, root: &Directory) -> Result<()> {
        let ancestors = Ancestors::default();
        for pass in [Pass::Directories, Pass::Files, Pass::Cleanup] {
            Box::pin(self.visit_directory(pass, path, (source, root), &ancestors)).await?;
        }
        Ok(())
    }

    async fn visit_directory(
        &self,
        pass: Pass,
        path: &Path,
        (source, parent): (&Directory, &Directory),
        ancestors: &Ancestors,
    ) -> Result<()> {
        let (node, parent) =
            (Node::from_directory(source), &parent.to_path_bound(&self.list_directory_names(path)));
        let ancestors = ancestors.enter_directory(&node)?;
        let (source_entries, mut new_entries) =
            tokio::try_join!(list_entries(source), list_entries(parent))?;
        // The files that return must not be readable by users whom the snapshot's mode excludes.
        if pass == Pass::Directories {
            let mode =
                Attributes::from_metadata(&source.get_file().get_status().await?.metadata).mode;
            if Box::pin(restrict_grid_directory(parent, mode)).await? {
                self.steps.record_step();
                self.report_change("attributes", &path.join(""));
            }
        }
        let build_pair = |(name, source): (Vec<u8>, Entry)| {
            let existing = new_entries.remove(&name);
            Pair { path: path.join(OsStr::from_bytes(&name)), source, parent, existing }
        };
        let pairs = source_entries.into_iter().map(build_pair);
        let pairs = pairs.inspect(|pair| {
            let file_id = pair.source.file_id;
            if pass == Pass::Files
                && !pair.source.is_link()
                && self.linked_ids.lock().contains(&file_id)
            {
                self.owned_linked_ids.lock().insert(file_id);
            }
        });
        let (subdirectories, files) = pairs.partition(|pair| is_owned_directory(&pair.source));
        let visit_file = async |pair: Pair| {
            let result = match (pass, pair.source.is_link()) {
                (Pass::Directories, true) => {
                    self.record_linked_file(&pair.source);
                    Ok(())
                }
                (Pass::Directories, false) => {
                    self.successors.record_original(&pair.source);
                    self.protect_unverified_copies(&pair.source);
                    Ok(())
                }
                (Pass::Files, false) => Box::pin(self.restore_file(&pair)).await,
                (Pass::Cleanup, true) => match Box::pin(self.restore_link(&pair)).await {
                    Ok(()) => Box::pin(self.remove_displaced_entry(&pair)).await,
                    failure => failure,
                },
                _ => Ok(()),
            };
            self.report_result(&pair.path, parent, result).await
        };
        let visit_subdirectory = async |pair: Pair| {
            let visit = async {
                let directory = match pass {
                    Pass::Directories => Box::pin(self.restore_directory(&pair)).await?,
                    _ => {
                        let entry = self.find_restored_entry(&pair);
                        parent.open_directory(entry.context("another client has moved it")?).await?
                    }
                };
                let directories = (&source.open_directory(&pair.source).await?, &directory);
                Box::pin(self.visit_directory(pass, &pair.path, directories, &ancestors)).await
            };
            self.report_result(&pair.path, parent, visit.await).await
        };
        let walk = &self.engine.walk;
        tokio::try_join!(
            walk.visit_files(files, visit_file),
            walk.visit_directories(subdirectories, visit_subdirectory)
        )?;
        if pass != Pass::Cleanup {
            return Ok(());
        }
        parent.check_path(&self.list_directory_names(path)).await?;
        self.remove_new_entries((path, parent), &node, new_entries.into_values().collect()).await?;
        Box::pin(parent.settle_entries()).await?;
        let file = (parent.get_directories(), parent.get_file().clone());
        let description = node.fetch_description().await?;
        let current = Description::fetch_latest(file.1.clone()).await?;
        Box::pin(trash_dropped_attributes(
            (parent, b"directory"),
            &current,
            &description,
            &self.steps,
        ))
        .await?;
        Box::pin(self.revert_file(&path.join(""), &description, file, None)).await
    }

    /// After a failure, a new entry may still own a file of the snapshot.
    fn may_remove_entries(&self) -> bool {
        !self.keeps_new_entries && self.failed_paths.lock().is_empty()
    }

    /// Removes the `entries` of `parent` that `source`, its version in the snapshot, lacks.
    async fn remove_new_entries(
        &self,
        (path, parent): (&Path, &Directory),
        source: &Node,
        entries: Vec<Entry>,
    ) -> Result<()> {
        if entries.is_empty() || !self.may_remove_entries() {
            return Ok(());
        }
        let leased_file = find_leased_file(parent).await?;
        let has_removal = AtomicBool::new(false);
        let remove_entry = async |entry: Entry| {
            let path = path.join(OsStr::from_bytes(&entry.name));
            let remove = async {
                if source.omits_child(&Node::from_entry(parent, entry.clone())).await? {
                    return Ok(());
                }
                leased_file.clone().map_or(Ok(()), Err)?;
                has_removal.store(true, Ordering::Relaxed);
                self.remove_new_entry(&path, parent, &entry).await
            };
            self.report_result(&path, parent, remove.await).await
        };
        self.engine.walk.visit_files(entries, remove_entry).await?;
        match has_removal.load(Ordering::Relaxed) {
            true => self.report_result(path, parent, check_after_removals(parent).await).await,
            false => Ok(()),
        }
    }

    async fn remove_new_entry(&self, path: &Path, parent: &Directory, entry: &Entry) -> Result<()> {
        match self.find_linked_file(path, (parent, entry)).await? {
            Some(linked_path) => self.report_kept_owner(path, &linked_path),
            None => self.remove_entry(path, parent, entry).await?,
        }
        Ok(())
    }

    fn print_message(&self, message: impl Display) {
        self.engine.progress.get_bar().suspend(|| print_message(message));
    }

    fn report_change(&self, verb: &str, path: &Path) {
        // A closed standard output must not leave a tree half restored.
        let line = format!("{verb} {}", escape_path(path));
        _ = self.engine.progress.get_bar().suspend(|| print_line(line));
    }

    /// Prints the failure of the entry at `path`. It fails only if the root of `parent` is unavailable too.
    async fn report_result(
        &self,
        path: &Path,
        parent: &Directory,
        result: Result<()>,
    ) -> Result<()> {
        let Err(error) = result else { return Ok(()) };
        let error = error.context(format!("cannot restore '{}'", escape_path(path)));
        if is_outage(&error) && Box::pin(parent.get_root().get_file().get_status()).await.is_err() {
            return Err(error);
        }
        if error.is::<LostFile>() {
            self.lost_file_count.fetch_add(1, Ordering::Relaxed);
        } else if !self.failed_paths.lock().insert(path.into()) {
            return Ok(());
        }
        self.print_message(format_args!("error: {}", describe_error(&error)));
        Ok(())
    }
}
