//! The rules of `sync`: it writes only what differs, and continues after an entry has failed.
//!
//! This file walks both trees. `journal/tree-sync.md` has the design.

mod content_digest;
mod destination;
mod extra_links;
mod file;
mod grid_records;
mod level_cache;
mod links;
mod local_records;
mod properties;
mod removal;
mod report;

use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::OsStringExt;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Result, ensure};
use truckee_directory::{Directories, Profile};

use self::destination::DestinationDirectory;
pub(super) use self::file::is_race;
pub(super) use self::grid_records::build_tag_for_copy;
use self::level_cache::LevelCache;
use self::links::Links;
use self::report::{Action, Report};
use super::node::{Children, Description};
use super::omissions::{Omissions, Property};
use super::{Ancestors, Engine, Node, spawn_visit};
use crate::directories::purge_expired_trash;
use crate::exit::UsageError;
use crate::profile::build_profile_parser;
use crate::progress::Progress;
use crate::target::Target;

/// What a sync may change, and what it prints.
#[derive(Clone, clap::Args)]
pub struct SyncOptions {
    /// Removes the entries that the source lacks. On a grid they go to the trash
    #[arg(long)]
    pub delete: bool,
    /// Also replaces or removes files that someone else has changed since the last sync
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

/// The state of one `sync` command.
struct Synchronizer {
    engine: Engine,
    options: SyncOptions,
    source_root: Node,
    destination_root: Arc<DestinationDirectory>,
    level_cache: LevelCache,
    links: Links,
    destination_links: extra_links::DestinationLinks,
    report: Report,
}

/// Returns whether the path of `target` leads through `directory`, or ends there.
async fn is_path_through(target: (&Target, &Directories), directory: &Node) -> Result<bool> {
    let (target, directories) = target;
    if let Some(path) = target.to_local_path() {
        let path = std::path::absolute(path)?;
        let path = path.ancestors().find_map(|it| it.canonicalize().ok()).unwrap_or_default();
        let mut ancestors = path.ancestors().flat_map(Node::from_local_path);
        return Ok(ancestors.any(|ancestor| ancestor.is_same_file(directory)));
    }
    let mut current = target.open_names(directories, &[]).await?;
    for name in target.list_names()? {
        if Node::from_directory(&current).is_same_file(directory) {
            break;
        }
        match current.find_entry(&name).await? {
            Some(entry) => current = current.open_directory(&entry).await?,
            None => break,
        }
    }
    Ok(Node::from_directory(&current).is_same_file(directory))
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
    ensure!(
        !is_path_through(destination, &source_root).await?,
        build_error("the destination is the source, or is inside it")
    );
    let description = source_root.fetch_description().await?;
    let source_mode = is_tree.then_some(description.attributes.mode);
    let root = DestinationDirectory::open_root(destination, source_mode, options.dry_run).await?;
    if let Some(root_node) = root.to_node()?.filter(|_| is_tree) {
        let is_inside = is_path_through(source, &root_node).await?;
        ensure!(!is_inside, build_error("the source is inside the destination"));
    }
    let progress = Progress::start("Syncing", None);
    let (report, omissions) =
        (Report::new(progress.get_bar()), Omissions::with_immediate_warnings(progress.get_bar()));
    let synchronizer = Arc::new(Synchronizer {
        engine: Engine::new(progress, omissions, options.profile),
        options,
        source_root: source_root.clone(),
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
        let ancestors = Ancestors { copy: root.to_node()?, ..Ancestors::default() };
        let children = source_root.list_children().await?;
        let ancestors = ancestors.enter_directory(&source_root)?;
        synchronizer.record_source_omissions(&root.path, &source_root)?;
        synchronizer
            .sync_directory(root.clone(), (&source_root, description), children, &ancestors)
            .await?;
        synchronizer.sync_deferred_links().await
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
        Pair { name, source, mut existing }: Pair,
        ancestors: &Ancestors,
    ) -> Result<()> {
        let (path, ancestors) = (parent.path.join(&name), ancestors.enter_directory(&source)?);
        let (description, children) =
            tokio::try_join!(source.fetch_description(), source.list_children())?;
        self.record_source_omissions(&path, &source)?;
        if let Some(node) = existing.take_if(|node| !node.is_directory() || node.is_link()) {
            self.check_replaceable(parent, &name, &node).await?;
            Box::pin(self.detach_links_before_replacement(&node)).await?;
            self.remove_entry(parent, &name, &node).await?;
        }
        existing.iter().try_for_each(|node| self.check_not_source(node))?;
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

    /// Makes `directory` a copy of the directory `source`, whose entries are `children`.
    async fn sync_directory(
        self: &Arc<Self>,
        directory: Arc<DestinationDirectory>,
        (source_node, source): (&Node, Description),
        children: Children,
        ancestors: &Ancestors,
    ) -> Result<()> {
        let mut extra_children = directory.list_children().await?;
        directory.remove_temporary_files(&mut extra_children, &children)?;
        let (mut files, mut subdirectories, mut links) = (Vec::new(), Vec::new(), Vec::new());
        for (name, source) in children {
            let pair = Pair { existing: extra_children.remove::<OsStr>(&name), name, source };
            match self.find_link_target(&directory, &pair).await? {
                Some(target_path) => links.push((pair, target_path)),
                None if pair.source.is_directory() => subdirectories.push(pair),
                None => files.push(pair),
            }
        }
        let visit_subdirectory = async |pair: Pair| {
            let path = directory.path.join(&pair.name);
            let result = self.sync_subdirectory(&directory, pair, ancestors).await;
            self.report_entry(&path, result.map(|()| None)).await
        };
        let walk = &self.engine.walk;
        tokio::try_join!(
            walk.visit_files(files, async |pair| self.visit_file(&directory, pair).await),
            walk.visit_directories(subdirectories, visit_subdirectory)
        )?;
        if self.options.delete {
            Box::pin(self.delete_children((source_node, &directory), extra_children)).await?;
        }
        if links.is_empty() {
            return Box::pin(self.finish_directory(&directory, &source)).await;
        }
        self.links.defer_directory(directory, source, links);
        Ok(())
    }
}
