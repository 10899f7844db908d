//! Removes the entries of a destination that its source lacks.

use std::ffi::{OsStr, OsString};
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use truckee_directory::Precondition;

use super::destination::{DestinationDirectory, History, Location};
use super::report::Action;
use super::{Pair, Synchronizer};
use crate::copy::node::Children;
use crate::copy::{Ancestors, Node, Walk};
use crate::exit::{ChangedDestination, ignore_deleted};
use crate::output::escape_path;
use crate::transfer::mode::PERMISSION_BITS;

impl Synchronizer {
    /// Fails if the destination's `node` is the root of the source, which another alias or a mount can hide.
    pub(super) fn check_not_source(&self, node: &Node) -> Result<()> {
        let is_source = node.is_same_file(&self.source_root);
        ensure!(!is_source || node.is_link(), "the destination's directory contains the source");
        Ok(())
    }

    /// Removes the entry `node` of `parent`, with everything below it.
    pub(super) async fn remove_entry(
        &self,
        parent: &DestinationDirectory,
        name: &OsStr,
        node: &Node,
    ) -> Result<()> {
        if node.is_directory() && !node.is_link() {
            self.check_not_source(node)?;
            let check_child = |_: &Path, child: Result<&Node>| match ignore_deleted(child) {
                // The removal makes an unreadable local directory readable, and then checks it.
                Err(_) if parent.is_local => Ok(()),
                child => child?.map_or(Ok(()), |child| self.check_not_source(child)),
            };
            Walk::default()
                .scan_tree(node, Path::new(""), &Ancestors::default(), &check_child)
                .await?;
        }
        match (node, parent.get_grid_directory().zip(node.get_file_id())) {
            (Node::Local(..), _) if node.is_directory() => {
                Box::pin(self.remove_local_tree(parent, name, node)).await?
            }
            _ if self.options.dry_run => {}
            (Node::Local(path, _), _) => fs::remove_file(path)?,
            (Node::Grid(..), slot) => {
                let (directory, file_id) = slot.context("the parent is not on a grid")?;
                self.report.steps.record_step();
                Box::pin(directory.remove_tree(name.as_bytes(), Precondition::File(file_id)))
                    .await?
            }
        }
        Ok(())
    }

    /// A local disk has no trash, so each file gets the check of [`Self::delete_entry`].
    async fn remove_local_tree(
        &self,
        parent: &DestinationDirectory,
        name: &OsStr,
        node: &Node,
    ) -> Result<()> {
        let directory = parent.open_child(name, Some(node), Some(PERMISSION_BITS)).await?;
        for name in directory.list_children().await?.into_keys() {
            let result = self.delete_entry(&directory, &name, None).await;
            result.with_context(|| format!("cannot delete '{}'", escape_path(name.as_ref())))?;
        }
        if let (Location::Local(local), false) = (&directory.location, self.options.dry_run) {
            fs::remove_dir(&local.path)?;
            local.records.lock().delete_log()?;
        }
        Ok(())
    }

    /// Removes the entry `name`, unless it is a copy that someone else has changed. Without `listed`, it
    /// looks the entry up.
    async fn delete_entry(
        &self,
        parent: &DestinationDirectory,
        name: &OsStr,
        listed: Option<Node>,
    ) -> Result<()> {
        let node = match listed {
            None => parent.find_child(name).await?,
            listed => listed,
        };
        let Some(node) = node else { return Ok(()) };
        if !self.options.force {
            let state = self.describe_existing(parent, name, Some(&node)).await?;
            ensure!(!matches!(state, Some((_, History::Modified))), ChangedDestination::default());
        }
        self.remove_entry(parent, name, &node).await
    }

    /// Deletes `children`, except the scratch data that `source` omits, and reports each result. It
    /// fails only if the command must end.
    pub(super) async fn delete_children(
        &self,
        (source, parent): (&Node, &DestinationDirectory),
        children: Children,
    ) -> Result<()> {
        let delete_child = async |(name, child): (OsString, Node)| {
            let mut path = parent.path.join(&name);
            path.extend(child.is_directory().then_some(""));
            let delete = async {
                if source.may_have_snapshot_entry(name.as_bytes()).await?
                    || source.omits_child(&child).await?
                {
                    return Ok(None);
                }
                // The status in a local listing is out of date.
                self.delete_entry(parent, &name, (!parent.is_local).then_some(child)).await?;
                Ok(Some(Action::Delete))
            };
            self.report_entry(&path, delete.await).await
        };
        self.engine.walk.visit_files(children.into_iter().collect(), delete_child).await
    }

    /// Removes a directory that has the name of the file or link `pair.source`.
    pub(super) async fn remove_blocking_directory(
        &self,
        parent: &DestinationDirectory,
        pair: &mut Pair,
    ) -> Result<()> {
        let Some(node) = pair.existing.take_if(|node| node.is_directory()) else { return Ok(()) };
        ensure!(
            self.options.delete || node.is_link(),
            "the destination has a directory of that name; --delete removes it"
        );
        self.remove_entry(parent, &pair.name, &node).await?;
        self.report_action(&parent.path.join(&pair.name).join(""), Action::Delete)
    }
}
