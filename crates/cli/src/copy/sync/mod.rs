//! The rules of `sync`: it writes only what differs, and continues after an entry has failed.
//!
//! This file walks both trees. `journal/tree-sync.md` has the design.

mod content_digest;
mod deferred;
mod destination;
mod directory_records;
mod export_probe;
mod extra_links;
mod file;
mod grid_records;
mod level_cache;
mod links;
mod local_records;
mod mappings;
mod moved_entries;
mod overlap;
mod properties;
mod removal;
mod report;
mod user_directory;

use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::OsStringExt;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use truckee_directory::{BulkOperation, Directories, Profile};

use self::deferred::{DeferredDirectory, DeferredEntries};
use self::destination::{DestinationDirectory, Location};
pub(super) use self::file::is_race;
pub(super) use self::grid_records::build_tag_for_copy;
use self::level_cache::LevelCache;
use self::links::Links;
use self::overlap::{SourceNodes, check_overlap};
use self::report::{Action, Report};
use self::user_directory::UserDirectory;
use super::local_names::{change_case, list_case_changes};
use super::node::{Children, Description, Listing};
use super::omissions::{Omissions, Property};
use super::{Ancestors, Engine, Node, Walk, spawn_visit};
use crate::directories::purge_expired_trash;
use crate::exit::{AppliedSteps, UsageError};
use crate::profile::build_profile_parser;
use crate::progress::Progress;
use crate::target::Target;

/// What a sync may change, and what it prints.
#[derive(Clone, clap::Args)]
pub struct SyncOptions {
    /// Removes the entries that the source lacks. On a grid they go to the trash
    #[arg(long)]
    pub delete: bool,
    /// Also replaces or removes files that no sync has written, or that someone has changed since
    #[arg(long, short)]
    pub force: bool,
    /// Prints the changes, and makes none
    #[arg(long, short = 'n')]
    pub dry_run: bool,
    /// Prints each change
    #[arg(long, short)]
    pub verbose: bool,
    /// Gives the copies this encoding instead of their sources' one
    #[arg(long, value_name = "NAME", value_parser = build_profile_parser())]
    pub profile: Option<Profile>,
}

/// One name in a source directory, and what the destination has under it.
struct Pair {
    name: OsString,
    source: Node,
    existing: Option<Node>,
}

impl Pair {
    /// Returns whether the destination's data must be removed first, because only one side is a directory.
    fn is_blocked(&self) -> bool {
        let is_directory = self.source.is_directory();
        self.existing.as_ref().is_some_and(|it| !it.is_link() && it.is_directory() != is_directory)
    }
}

/// The state of one `sync` command.
struct Synchronizer {
    engine: Engine,
    options: SyncOptions,
    source_root: Node,
    source_nodes: SourceNodes,
    user_directory: UserDirectory,
    destination_root: Arc<DestinationDirectory>,
    level_cache: LevelCache,
    links: Links,
    destination_links: extra_links::DestinationLinks,
    deferred_directories: Mutex<Vec<DeferredDirectory>>,
    /// Limits the checks below a directory that is removed, whose visit holds a permit of the main walk.
    removal_walk: Walk,
    report: Report,
}

/// Makes the directory `destination` a copy of the directory `source`, or copies a file into it. Each
/// argument comes with the directory layer of its grid.
pub async fn sync_tree(
    source: (&Target, &Directories),
    destination: (&Target, &Directories),
    options: SyncOptions,
) -> Result<()> {
    let (source_root, name) = Node::open_argument(source.0, source.1).await?;
    let is_tree = source_root.is_directory();
    let build_error = |message: &str| UsageError(message.into());
    ensure!(is_tree || !options.delete, build_error("--delete needs a directory as the source"));
    ensure!(is_tree || name.is_some(), build_error("the source is a file without a name; use cp"));
    let destination = (destination.0, &destination.1.to_bulk(BulkOperation::Mirror));
    let check_trees = check_overlap((source, &source_root), destination, &options);
    let source_nodes = Box::pin(check_trees).await?;
    let description = source_root.fetch_description().await?;
    let source_mode = is_tree.then_some(description.attributes.mode);
    let steps = Arc::new(AppliedSteps::default());
    let open_root =
        DestinationDirectory::open_root(destination, source_mode, options.dry_run, steps.clone());
    let root = open_root.await.map_err(|error| steps.convert_error(error, true))?;
    let progress = Progress::start("Syncing", None);
    let (report, omissions) = (
        Report::new(progress.get_bar(), steps),
        Omissions::with_immediate_warnings(progress.get_bar()),
    );
    let synchronizer = Arc::new(Synchronizer {
        engine: Engine::new(progress, omissions, options.profile),
        options,
        source_root: source_root.clone(),
        source_nodes,
        user_directory: UserDirectory::load(),
        deferred_directories: Mutex::default(),
        removal_walk: Walk::default(),
        destination_root: root.into(),
        level_cache: LevelCache::default(),
        links: Links::default(),
        destination_links: Default::default(),
        report,
    });
    let root = &synchronizer.destination_root;
    let sync_root = async {
        if let Some(name) = name.filter(|_| !is_tree).map(OsString::from_vec) {
            let pair = Pair { existing: root.find_child(&name).await?, name, source: source_root };
            synchronizer.visit_file(root, pair).await?;
            return root.flush_directory().await;
        }
        synchronizer.sync_root_directory(description).await
    };
    let result = Box::pin(sync_root).await;
    synchronizer.level_cache.evict_oldest_levels();
    if let Some(directory) = root.get_grid_directory()
        && result.is_ok()
        && !synchronizer.options.dry_run
    {
        purge_expired_trash(directory).await;
    }
    synchronizer.report_outcome(result)
}

impl Synchronizer {
    /// Records what no copy of `source` keeps.
    fn record_source_omissions(&self, path: &Path, source: &Node) -> Result<()> {
        match source {
            Node::Local(path, metadata) => {
                self.engine.omissions.record_local_attributes(path, metadata)?
            }
            _ if source.is_link() => {
                self.engine.omissions.record_omission(Property::GridLink, path)
            }
            Node::Grid(..) => {}
        }
        Ok(())
    }

    /// Syncs a file or symbolic link, and reports the result. It fails only if the command must end.
    async fn visit_file(
        self: &Arc<Self>,
        parent: &Arc<DestinationDirectory>,
        mut pair: Pair,
    ) -> Result<()> {
        let (path, is_upload) =
            (parent.path.join(&pair.name), parent.get_grid_directory().is_some());
        if let Err(error) = Box::pin(self.remove_blocking_directory(parent, &mut pair)).await {
            return self.report_entry(&path, Err(error)).await;
        }
        let (synchronizer, parent) = (self.clone(), parent.clone());
        let sync_file = Box::pin(async move { synchronizer.sync_file(&parent, pair).await });
        // A download stays in this task, so that a signal removes its temporary file.
        let result = if is_upload { spawn_visit(sync_file).await } else { sync_file.await };
        self.report_entry(&path, result).await
    }

    async fn sync_subdirectory(
        self: &Arc<Self>,
        parent: &DestinationDirectory,
        mut pair: Pair,
        ancestors: &Ancestors,
    ) -> Result<()> {
        let (path, ancestors) =
            (parent.path.join(&pair.name), ancestors.enter_directory(&pair.source)?);
        let (description, children) =
            tokio::try_join!(pair.source.fetch_description(), pair.source.fetch_listing())?;
        self.record_source_omissions(&path, &pair.source)?;
        if let Some(node) = pair.existing.take_if(|node| !node.is_owned_directory()) {
            Box::pin(self.remove_blocking_file(parent, &pair, &node)).await?;
        }
        let Pair { name, source, existing } = pair;
        existing.iter().try_for_each(|node| self.source_nodes.check_not_source(node))?;
        let mode = description.attributes.mode;
        let directory = parent.open_child(&name, existing.as_ref(), Some(mode)).await?;
        if existing.is_none() {
            self.report_action(&path.join(""), Action::Create)?;
        }
        Box::pin(self.sync_directory(
            directory.into(),
            (&source, description),
            children,
            &ancestors,
        ))
        .await
    }

    /// Syncs `pairs` of `parent`, and reports the results. It fails only if the command must end.
    async fn visit_pairs(
        self: &Arc<Self>,
        parent: &Arc<DestinationDirectory>,
        pairs: Vec<Pair>,
        ancestors: &Ancestors,
    ) -> Result<()> {
        let visit_subdirectory = async |pair: Pair| {
            let path = parent.path.join(&pair.name);
            let result = self.sync_subdirectory(parent, pair, ancestors).await;
            self.report_entry(&path, result.map(|()| None)).await
        };
        let (subdirectories, files) = pairs.into_iter().partition(|it| it.source.is_directory());
        let walk = &self.engine.walk;
        tokio::try_join!(
            walk.visit_files(files, async |pair| self.visit_file(parent, pair).await),
            walk.visit_directories(subdirectories, visit_subdirectory)
        )?;
        Ok(())
    }

    /// Renames each of the `existing` entries of a local `directory` to which a name in `children`
    /// resolves although its case differs.
    fn apply_case_changes(
        &self,
        directory: &DestinationDirectory,
        existing: &mut Children,
        children: &Children,
    ) -> Result<()> {
        let Location::Local(local) = &directory.location else { return Ok(()) };
        for (old_name, new_name) in list_case_changes(&local.path, existing, children)? {
            if !self.options.dry_run {
                change_case(&local.path, &old_name, &new_name)?;
            }
            self.report_action(&directory.path.join(&new_name), Action::Rename)?;
            let path = local.path.join(&new_name);
            existing.remove(&old_name);
            existing.insert(new_name, Node::Local(path.clone(), path.symlink_metadata()?.into()));
        }
        Ok(())
    }

    /// Makes `directory` a copy of the directory `source`, whose entries are `children`.
    async fn sync_directory(
        self: &Arc<Self>,
        directory: Arc<DestinationDirectory>,
        (source_node, source): (&Node, Description),
        Listing { mut children, failures }: Listing,
        ancestors: &Ancestors,
    ) -> Result<()> {
        children.values().for_each(|child| self.source_nodes.unlisted_entries.remove_entry(child));
        let mut extra_children = directory.list_children().await?;
        directory.remove_temporary_files(&mut extra_children, &children)?;
        for (name, error) in failures {
            extra_children.remove(&name);
            self.report_entry(&directory.path.join(name), Err(error)).await?;
        }
        let entries = children.iter().chain(&extra_children);
        let user_directories = entries.filter(|(_, node)| self.user_directory.matches_node(node));
        for name in Vec::from_iter(user_directories.map(|(name, _)| name.clone())) {
            let message = "is skipped, because it is this user's configuration directory";
            self.report.print_warning(&directory.path.join(&name), message);
            children.remove(&name);
            extra_children.remove(&name);
        }
        self.apply_case_changes(&directory, &mut extra_children, &children)?;
        let mut pairs = Vec::new();
        let mut deferred = DeferredEntries { ancestors: ancestors.clone(), ..Default::default() };
        for (name, source) in children {
            let pair = Pair { existing: extra_children.remove::<OsStr>(&name), name, source };
            match self.find_link_target(&directory, &pair).await? {
                Some(target_path) => deferred.links.push((pair, target_path)),
                None if pair.is_blocked() => deferred.blocked_pairs.push(pair),
                None => pairs.push(pair),
            }
        }
        self.visit_pairs(&directory, pairs, ancestors).await?;
        if self.options.delete {
            deferred.extra_children = extra_children;
        }
        self.finish_or_defer_directory(directory, (source_node.clone(), source), deferred).await
    }
}
