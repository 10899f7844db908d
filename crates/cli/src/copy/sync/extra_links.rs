//! Keeps the contents of the links in a grid's destination whose names do not share that file in the source.
//!
//! A file on a grid is updated in place, which would also change what those links show. One that a
//! directory or a link replaces goes to the trash, whose purge would end them.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use tokio::sync::OnceCell;
use truckee_client::FileId;
use truckee_directory::Error;

use super::links::{PrimaryPaths, find_node, find_primary_paths, get_identity};
use super::report::Action;
use super::{Pair, Synchronizer};
use crate::copy::open_file::OpenFile;
use crate::copy::{Ancestors, Node, Walk};
use crate::exit::{find_cause, ignore_deleted};

type LinkPaths = BTreeMap<Option<FileId>, Vec<PathBuf>>;

#[derive(Default)]
pub struct DestinationLinks {
    /// The links below the destination, by their file. The first update or replacement causes their scan.
    paths: OnceCell<LinkPaths>,
    /// The files of the links that stay although the source has separate files under their names.
    kept_file_ids: Mutex<BTreeSet<Option<FileId>>>,
    /// The owners of the links below the destination. The first link to be replaced causes their scan.
    owner_paths: OnceCell<PrimaryPaths>,
    /// The files that this run may have displaced before that scan.
    displaced_ids: Mutex<BTreeSet<Option<FileId>>>,
}

impl DestinationLinks {
    /// Records that the destination's `node` is about to be replaced or removed.
    pub fn record_displacement(&self, node: &Node) {
        self.displaced_ids.lock().extend((!node.is_link()).then(|| node.get_file_id()));
    }

    pub fn record_kept_link(&self, link: &Node) {
        self.kept_file_ids.lock().insert(link.get_file_id());
    }
}

async fn find_link_paths(root: Node) -> Result<LinkPaths> {
    let paths = Mutex::new(LinkPaths::new());
    let visit_entry = |path: &Path, node: Result<&Node>| {
        if let Some(link) = ignore_deleted(node)?.filter(|node| node.is_link()) {
            paths.lock().entry(link.get_file_id()).or_default().push(path.into());
        }
        Ok(true)
    };
    Walk::default().scan_tree(&root, Path::new(""), &Ancestors::default(), &visit_entry).await?;
    Ok(paths.into_inner())
}

pub(super) fn is_missing_entry(error: &anyhow::Error) -> bool {
    let kind = find_cause(error).map(io::Error::kind);
    matches!(kind, Some(ErrorKind::NotFound | ErrorKind::NotADirectory))
        || matches!(find_cause(error), Some(Error::NotFound(_) | Error::NotDirectory))
}

impl Synchronizer {
    /// Runs `scan` on the root of the destination. A walk is not `Send`, unlike the task of a file.
    async fn scan_destination<T: Send + 'static, F: Future<Output = Result<T>>>(
        &self,
        scan: impl FnOnce(Node) -> F + Send + 'static,
    ) -> Result<T> {
        let root = self.destination_root.to_node()?.context("the destination is missing")?;
        let runtime = tokio::runtime::Handle::current();
        tokio::task::spawn_blocking(move || runtime.block_on(scan(root))).await?
    }

    /// Returns whether `node` is a live link that no sync of this source can have made. A link has no record,
    /// but a sync links only to its own copies, and an upload only to files and with write access.
    pub(super) async fn is_foreign_link(&self, node: &Node) -> Result<bool> {
        let (Node::Grid(directories, origin), true) = (node, node.is_link()) else {
            return Ok(false);
        };
        let fetch_status = async {
            let file = origin.open_file(directories).await?;
            Ok((file.get_status().await?, file))
        };
        let Some((status, file)) = ignore_deleted(fetch_status.await)? else { return Ok(false) };
        let is_upload = matches!(self.source_root, Node::Local(..));
        if !self.source_root.is_directory()
            || (is_upload && (node.is_directory() || node.is_read_only_link()))
        {
            return Ok(true);
        }
        // A sync that was killed may have displaced the owner.
        match directories.check_lockable(&file, &status).await {
            Err(truckee_client::Error::Replaced) => return Ok(false),
            result => result?,
        }
        let links = &self.destination_links;
        let scan_owners = || self.scan_destination(async |root| find_primary_paths(&root).await);
        let paths = links.owner_paths.get_or_try_init(scan_owners).await?;
        Ok(paths.get(&get_identity(node)).is_none_or(Vec::is_empty)
            && !links.displaced_ids.lock().contains(&node.get_file_id()))
    }

    /// Replaces each such link to `owner`, which is open as `contents`, with a copy. `source` takes the name of
    /// `owner`. Without one, `owner` is deleted, and so are the links that the source lacks.
    pub(super) async fn detach_extra_links(
        &self,
        owner: &Node,
        contents: &OpenFile,
        source: Option<&Node>,
    ) -> Result<()> {
        let scan_links = || self.scan_destination(find_link_paths);
        let links = self.destination_links.paths.get_or_try_init(scan_links).await?;
        for path in links.get(&owner.get_file_id()).map_or(&[][..], Vec::as_slice) {
            let is_extra = match find_node(&self.source_root, path).await {
                Err(error) if is_missing_entry(&error) => source.is_some(),
                result => Some(get_identity(&result?)) != source.map(get_identity),
            };
            if is_extra {
                self.detach_link(path, owner, contents).await?;
            }
        }
        Ok(())
    }

    /// Like [`Self::detach_extra_links`], for any entry `node` that a directory or a link is about to replace.
    pub(super) async fn detach_links_before_replacement(
        &self,
        node: &Node,
        source: Option<&Node>,
    ) -> Result<()> {
        if !matches!(node, Node::Grid(..)) || node.is_link() || node.is_directory() {
            return Ok(());
        }
        let Some(contents) = ignore_deleted(node.open_file(0).await)? else { return Ok(()) };
        self.detach_extra_links(node, &contents, source).await
    }

    /// Like [`Self::detach_extra_links`], for any entry `node` that is about to be deleted.
    pub(super) async fn detach_kept_links(&self, node: &Node) -> Result<()> {
        let is_linked = self.destination_links.kept_file_ids.lock().contains(&node.get_file_id());
        match is_linked && self.report.allows_removals() {
            true => self.detach_links_before_replacement(node, None).await,
            false => Ok(()),
        }
    }

    async fn detach_link(&self, path: &Path, owner: &Node, contents: &OpenFile) -> Result<()> {
        let mut parent = self.destination_root.clone();
        for name in path {
            let Some(child) = parent.find_child(name).await? else { break };
            if child.is_link() && child.get_file_id() == owner.get_file_id() {
                let pair = Pair { name: name.into(), source: owner.clone(), existing: Some(child) };
                return match self.copy_open_file(&parent, &pair, contents).await {
                    // The sync of that name has replaced the link first.
                    Err(error) if matches!(find_cause(&error), Some(Error::EntryChanged(_))) => {
                        Ok(())
                    }
                    result => result.and_then(|()| self.report_action(path, Action::Update)),
                };
            } else if child.is_link() || !child.is_directory() {
                break;
            }
            parent = parent.open_child(name, Some(&child), None).await?.into();
        }
        Ok(())
    }
}
