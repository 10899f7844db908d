//! Restores links, and keeps the owners of their files out of the trash, whose purge would end them.

use std::path::{Path, PathBuf};

use anyhow::{Result, bail};
use parking_lot::Mutex;
use truckee_client::Error;
use truckee_directory::{Directory, Entry, FileKind, NewEntry};

use super::locations::ignore_absent_file;
use super::trashed_files::find_trashed_files;
use super::{LostFile, Pair, Restorer};
use crate::copy::predecessors::{fetch_predecessors, is_same_family};
use crate::copy::{Ancestors, Node, Walk};
use crate::exit::{ignore_deleted, is_outage};
use crate::output::escape_path;

impl Restorer {
    /// Records that the snapshot's `link` leads to its file, or to a copy of that by `recode`.
    pub(super) fn record_linked_file(&self, link: &Entry) {
        let copy_ids = self.successors.list_copies(link).into_iter().map(|(_, copy)| copy.file_id);
        self.linked_ids.lock().extend(copy_ids.chain([link.file_id]));
    }

    /// Returns the path of a file that `entry`, whose path is `path`, owns and that is in `linked_ids`.
    pub(super) async fn find_linked_file(
        &self,
        path: &Path,
        (parent, entry): (&Directory, &Entry),
    ) -> Result<Option<PathBuf>> {
        let (node, linked_path) = (Node::from_entry(parent, entry.clone()), Mutex::new(None));
        let visit_entry = |path: &Path, node: Result<&Node>| {
            let file_id =
                ignore_deleted(node)?.filter(|it| !it.is_link()).and_then(Node::get_file_id);
            if file_id.is_some_and(|file_id| self.linked_ids.lock().contains(&file_id)) {
                *linked_path.lock() = Some(path.to_owned());
            }
            Ok(linked_path.lock().is_none() && !self.linked_ids.lock().is_empty())
        };
        if visit_entry(path, Ok(&node))? && node.is_owned_directory() {
            Walk::default().scan_tree(&node, path, &Ancestors::default(), &visit_entry).await?;
        }
        Ok(linked_path.into_inner())
    }

    pub(super) fn report_kept_owner(&self, path: &Path, linked_path: &Path) {
        self.print_message(format_args!(
            "warning: '{}' stays, because links may lead to '{}'",
            escape_path(path),
            escape_path(linked_path)
        ));
    }

    /// Returns whether the file of `entry` is that of the link `pair.source`, or its copy by `recode`.
    async fn has_linked_file(&self, pair: &Pair<'_>, entry: &Entry) -> Result<bool> {
        if entry.file_id == pair.source.file_id || entry.kind != FileKind::File {
            return Ok(entry.file_id == pair.source.file_id);
        }
        let fetch = async { fetch_predecessors(&pair.parent.open_file(entry).await?).await };
        let predecessors = ignore_deleted(Box::pin(fetch).await)?.unwrap_or_default();
        let is_listed = predecessors.count_conversions_since(&pair.source).is_some();
        if !is_listed || is_same_family(entry, &pair.source) {
            return Ok(is_listed);
        }
        // Any file can list any predecessor, so that counts only if the link's own file is unusable, and
        // the file has the snapshot's bytes.
        match self.check_linked_file(pair).await {
            Err(error) if error.is::<LostFile>() => {}
            result => return result.map(|()| false),
        }
        match Box::pin(self.has_source_bytes(pair, entry)).await {
            Ok(true) => Ok(true),
            Err(error) if is_outage(&error) => Err(error),
            _ => {
                let message = "the link's file is recoded or deleted, and the name now leads to an \
                               unverified copy whose bytes may differ from the snapshot's; check it";
                bail!(LostFile(message.into()))
            }
        }
    }

    /// Fails if the file of the link `pair.source` has been deleted or recoded since the snapshot.
    async fn check_linked_file(&self, pair: &Pair<'_>) -> Result<()> {
        let check_file = async {
            let file = pair.parent.open_file(&pair.source).await?;
            let status = file.get_status().await?;
            match pair.parent.get_directories().check_not_recoded(&file, &status).await {
                Err(Error::Replaced) => {
                    bail!(LostFile("`recode` has replaced the link's file; link it again".into()))
                }
                result => Ok(result?),
            }
        };
        if ignore_deleted(check_file.await)?.is_none() {
            let node = self.to_snapshot_node(&pair.source);
            if ignore_absent_file(node.fetch_description().await)?.is_some() {
                bail!(LostFile("the link's file is deleted; copy it with `cp --snapshot`".into()));
            }
        }
        Ok(())
    }

    /// Fails if the file of `link` is in a trash, whose purge would end the link.
    async fn check_not_trashed(&self, pair: &Pair<'_>, link: &Entry) -> Result<()> {
        if self.owned_linked_ids.lock().contains(&link.file_id) {
            return Ok(());
        }
        let paths =
            self.trashed_paths.get_or_init(|| find_trashed_files(pair.parent.get_root())).await;
        let Some(path) = paths.get(&link.file_id) else { return Ok(()) };
        let message = format!(
            "the link's file is in the trash; run `trash restore` for '{}' first",
            escape_path(path)
        );
        bail!(LostFile(message.into()))
    }

    pub(super) async fn restore_link(&self, pair: &Pair<'_>) -> Result<()> {
        let Pair { path, source, parent, .. } = pair;
        let has_same_access = |entry: &Entry| entry.is_writable() == source.is_writable();
        let mut capability = self.copies.lock().get(&source.file_id).cloned();
        if self.find_restored_entry(pair).is_some_and(has_same_access) {
            // An unchanged link needs no file, so only a proven loss is reported.
            return match capability {
                None => match self.check_linked_file(pair).await {
                    Err(error) if error.is::<LostFile>() => Err(error),
                    _ => Box::pin(self.check_not_trashed(pair, source)).await,
                },
                Some(_) => Ok(()),
            };
        }
        // If the target has the original back, a link to its copy must follow.
        let has_original = self.owned_linked_ids.lock().contains(&source.file_id);
        if let (None, Some(entry)) = (&capability, &pair.existing)
            && (entry.file_id == source.file_id || !has_original)
            && self.has_linked_file(pair, entry).await?
        {
            if !entry.is_link() {
                self.report_kept_owner(path, path);
                return Ok(());
            }
            Box::pin(self.check_not_trashed(pair, entry)).await?;
            if has_same_access(entry) {
                return Ok(());
            } else if entry.is_writable() {
                capability = Some(entry.get_capability()?);
            }
        }
        let capability = match capability {
            Some(capability) if source.is_writable() => capability,
            Some(capability) => capability.to_read().expect("a write capability has a read key"),
            None => {
                self.check_linked_file(pair).await?;
                Box::pin(self.check_not_trashed(pair, source)).await?;
                source.get_capability()?
            }
        };
        let precondition = self.vacate_name(pair).await?;
        let link = NewEntry { kind: source.kind, capability, is_owner: false };
        Box::pin(parent.insert_entry(&source.name, &link, precondition)).await?;
        self.report_change("link", path);
        Ok(())
    }
}
