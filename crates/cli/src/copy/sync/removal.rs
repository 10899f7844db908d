//! Removes the entries of a destination that its source lacks.

use std::ffi::{OsStr, OsString};
use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use truckee_directory::{Precondition, TreePreconditions};

use super::destination::{DestinationDirectory, Location, is_temporary_file};
use super::file::build_precondition;
use super::report::Action;
use super::{Pair, Synchronizer};
use crate::copy::leased_files::{check_after_removals, find_leased_file};
use crate::copy::mounts::{check_mounted_directory, check_mounted_file, lock_mounted_file};
use crate::copy::node::Children;
use crate::copy::{Ancestors, Node, Walk};
use crate::exit::{find_cause, ignore_deleted};
use crate::output::escape_path;
use crate::transfer::mode::PERMISSION_BITS;

fn describe_failure(name: &OsStr) -> String {
    format!("cannot delete '{}'", escape_path(name.as_ref()))
}

impl Synchronizer {
    /// Fails unless the entry `node` of `parent` and everything below it may be removed. Returns the
    /// condition for that on a grid, and adds those of the entries below it to `descendants`.
    async fn check_removable(
        &self,
        (parent, name, node): (&DestinationDirectory, &OsStr, &Node),
        walk: &Walk,
        ancestors: &Ancestors,
        descendants: &Mutex<TreePreconditions>,
    ) -> Result<Precondition> {
        self.source_nodes.check_not_source(node)?;
        ensure!(
            !self.user_directory.matches_node(node),
            "it is this user's configuration directory, which has the aliases"
        );
        if !node.is_owned_directory() {
            if let Node::Local(path, _) = node {
                check_mounted_file(path)?;
            }
            Box::pin(self.detach_kept_links(node)).await?;
            return match self.options.force || is_temporary_file(name, node) {
                true => Ok(build_precondition(Some(node), None)),
                false => self.check_replaceable(parent, name, node).await,
            };
        }
        self.destination_links.record_displacement(node);
        let ancestors = ancestors.enter_directory(node)?;
        let list_children = async {
            let directory = parent.open_child(name, Some(node), None).await?;
            Ok((directory.list_children().await?, directory))
        };
        let is_denied = |error: &io::Error| error.kind() == ErrorKind::PermissionDenied;
        let listing = match ignore_deleted(list_children.await) {
            // The removal makes an unreadable local directory readable, and then checks it.
            Err(error) if find_cause(&error).is_some_and(is_denied) => None,
            result => result?,
        };
        if let Some((children, directory)) = listing {
            let check_child = async |(name, child): (OsString, Node)| {
                let check = self.check_removable(
                    (&directory, &name, &child),
                    walk,
                    &ancestors,
                    descendants,
                );
                let precondition =
                    Box::pin(check).await.with_context(|| describe_failure(&name))?;
                descendants
                    .lock()
                    .extend(node.get_file_id().map(|id| ((id, name.into_vec()), precondition)));
                Ok(())
            };
            let (subdirectories, files) =
                children.into_iter().partition(|(_, child)| child.is_owned_directory());
            tokio::try_join!(
                walk.visit_files(files, &check_child),
                walk.visit_directories(subdirectories, &check_child)
            )?;
        }
        Ok(build_precondition(Some(node), None))
    }

    /// Removes the entry `node` of `parent` with everything below it, if it satisfies `precondition`
    /// and the entries below it satisfy `descendants`.
    async fn remove_entry(
        &self,
        (parent, name, node): (&DestinationDirectory, &OsStr, &Node),
        precondition: Precondition,
        descendants: Option<TreePreconditions>,
    ) -> Result<()> {
        match node {
            _ if self.options.dry_run => return Ok(()),
            Node::Local(..) if node.is_directory() => {
                Box::pin(self.remove_local_tree(parent, name, node)).await?
            }
            Node::Local(path, _) => {
                let _lock = lock_mounted_file(path)?;
                fs::remove_file(path)?
            }
            Node::Grid(..) => {
                let directory =
                    parent.get_grid_directory().context("the parent is not on a grid")?;
                self.report.steps.record_step();
                Box::pin(directory.remove_tree_if(name.as_bytes(), precondition, descendants))
                    .await?
            }
        }
        self.report.record_removal();
        Ok(())
    }

    /// A local disk has no trash and no conditional removal, so each file is checked again just before its own.
    async fn remove_local_tree(
        &self,
        parent: &DestinationDirectory,
        name: &OsStr,
        node: &Node,
    ) -> Result<()> {
        let directory = parent.open_child(name, Some(node), Some(PERMISSION_BITS)).await?;
        for name in directory.list_children().await?.into_keys() {
            let Some(child) = directory.find_child(&name).await? else { continue };
            let entry = (&directory, name.as_os_str(), &child);
            let remove_child = async {
                if !child.is_directory() || self.user_directory.matches_node(&child) {
                    self.check_removable(
                        entry,
                        &self.removal_walk,
                        &Ancestors::default(),
                        &Mutex::default(),
                    )
                    .await?;
                }
                self.remove_entry(entry, Precondition::Any, None).await
            };
            remove_child.await.with_context(|| describe_failure(&name))?;
        }
        if let Location::Local(local) = &directory.location {
            fs::remove_dir(&local.path)?;
            local.records.lock().delete_log()?;
        }
        Ok(())
    }

    /// Removes the entry `node`, unless it has someone else's work. Returns `false` if it stays only
    /// because another entry has failed.
    async fn delete_entry(&self, entry: (&DestinationDirectory, &OsStr, &Node)) -> Result<bool> {
        let (ancestors, descendants) = Default::default();
        let precondition =
            self.check_removable(entry, &self.removal_walk, &ancestors, &descendants).await?;
        if !self.report.allows_removals() {
            return Ok(false);
        }
        let descendants = (!self.options.force).then(|| descendants.into_inner());
        self.remove_entry(entry, precondition, descendants).await.map(|()| true)
    }

    /// Deletes `children`, except the scratch data that `source` omits, and reports each result. It
    /// fails only if the command must end, or if `parent` cannot be checked for leases or gets one meanwhile.
    pub(super) async fn delete_children(
        &self,
        (source, parent): (&Node, &DestinationDirectory),
        children: Children,
    ) -> Result<()> {
        let leased_file = match &parent.location {
            _ if children.is_empty() || !self.report.allows_removals() => None,
            Location::Grid(directory) => find_leased_file(directory).await?,
            Location::Local(directory) => {
                check_mounted_directory(&directory.path).map(|()| None)?
            }
            Location::Missing => None,
        };
        let has_removal = AtomicBool::new(false);
        let delete_child = async |(name, listed): (OsString, Node)| {
            let mut path = parent.path.join(&name);
            path.extend(listed.is_directory().then_some(""));
            let delete = async {
                // The listing is as old as the walk.
                let Some(child) = parent.find_child(&name).await? else { return Ok(None) };
                if source.may_have_snapshot_entry(name.as_bytes()).await?
                    || source.omits_child(&child).await?
                {
                    return Ok(None);
                }
                leased_file.clone().map_or(Ok(()), Err)?;
                let is_deleted = self.delete_entry((parent, &name, &child)).await?;
                has_removal.fetch_or(is_deleted && !self.options.dry_run, Ordering::Relaxed);
                if !is_deleted {
                    self.report.print_warning(&path, "is not deleted, because an entry has failed");
                }
                Ok(is_deleted.then_some(Action::Delete))
            };
            self.report_entry(&path, delete.await).await
        };
        let (subdirectories, files) =
            children.into_iter().partition(|(_, child)| child.is_owned_directory());
        tokio::try_join!(
            self.engine.walk.visit_files(files, &delete_child),
            self.engine.walk.visit_directories(subdirectories, &delete_child)
        )?;
        match parent.get_grid_directory().filter(|_| has_removal.load(Ordering::Relaxed)) {
            Some(directory) => check_after_removals(directory).await,
            None => Ok(()),
        }
    }

    /// Removes the file or link `node`, which has the name of the directory `pair.source`.
    pub(super) async fn remove_blocking_file(
        &self,
        parent: &DestinationDirectory,
        pair: &Pair,
        node: &Node,
    ) -> Result<()> {
        let precondition = self.check_replaceable(parent, &pair.name, node).await?;
        ensure!(
            node.is_link() || self.report.allows_removals(),
            "the destination has a file of that name, which is not deleted because an entry has failed"
        );
        Box::pin(self.detach_links_before_replacement(node, Some(&pair.source))).await?;
        self.remove_entry((parent, &pair.name, node), precondition, None).await?;
        match node.is_link() {
            true => Ok(()),
            false => self.report_action(&parent.path.join(&pair.name), Action::Delete),
        }
    }

    /// Removes a directory that has the name of the file or link `pair.source`.
    pub(super) async fn remove_blocking_directory(
        &self,
        parent: &DestinationDirectory,
        pair: &mut Pair,
    ) -> Result<()> {
        let Some(node) = pair.existing.take_if(|node| node.is_directory()) else { return Ok(()) };
        let entry = (parent, pair.name.as_os_str(), &node);
        if node.is_link() {
            let precondition = self.check_replaceable(parent, &pair.name, &node).await?;
            self.remove_entry(entry, precondition, None).await?;
        } else {
            let message = "the destination has a directory of that name";
            ensure!(self.options.delete, "{message}; --delete removes it");
            ensure!(
                self.delete_entry(entry).await?,
                "{message}, which is not deleted because an entry has failed"
            );
        }
        self.report_action(&parent.path.join(&pair.name).join(""), Action::Delete)
    }
}
