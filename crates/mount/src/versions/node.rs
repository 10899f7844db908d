//! The kinds of inodes in `.versions` and `.snapshots`, and their attributes.

use fuser::Errno;
use truckee_client::{FileId, PinnedReader, Snapshot};
use truckee_directory::{Directory, FileKind, MAX_LIST_ENTRIES};

use super::history::{EarlierContents, History, has_history};
use super::snapshots::{SnapshotList, SnapshotNode};
use crate::errno::Result;
use crate::inode::attributes::InodeAttributes;

const READ_BITS: u16 = 0o444;
const EXECUTE_BITS: u16 = 0o111;

pub(crate) enum VersionNode {
    /// The `.versions` of this directory.
    Root(Directory),
    /// `.versions/NAME`.
    History(History),
    Contents(EarlierContents),
    SnapshotList(SnapshotList),
    Snapshot(SnapshotNode),
}

/// Consecutive names of a directory in `.versions`.
pub(crate) struct NamePage {
    pub(crate) names: Vec<(FileKind, Vec<u8>)>,
    pub(crate) is_last: bool,
}

impl NamePage {
    pub(super) fn from_kind(
        kind: FileKind,
        names: impl IntoIterator<Item = Vec<u8>>,
        is_last: bool,
    ) -> Self {
        Self { names: names.into_iter().map(|name| (kind, name)).collect(), is_last }
    }
}

impl VersionNode {
    pub(crate) fn get_kind(&self) -> FileKind {
        match self {
            Self::Root(_) | Self::History(_) | Self::SnapshotList(_) => FileKind::Directory,
            Self::Snapshot(node) => node.get_kind(),
            Self::Contents(_) => FileKind::File,
        }
    }

    /// Returns whether it is one version. An open descriptor can still write a file in the trash.
    pub(crate) fn is_immutable(&self) -> bool {
        matches!(
            self,
            Self::Contents(EarlierContents { retained: Some(_), .. }) | Self::Snapshot(_)
        )
    }

    pub(super) fn get_file_id(&self) -> FileId {
        match self {
            Self::Root(directory) | Self::History(History { directory, .. }) => {
                directory.get_file_id()
            }
            Self::Contents(contents) => contents.file.get_capability().get_file_id(),
            Self::SnapshotList(list) => list.directory.get_file_id(),
            Self::Snapshot(node) => node.file.get_capability().get_file_id(),
        }
    }

    pub(super) fn get_snapshot(&self) -> Option<&Snapshot> {
        let Self::Snapshot(node) = self else { return None };
        node.directories.get_client().get_snapshot()
    }

    /// Returns the node of `name`. A [`Self::History`] exists only if it has attributes.
    pub(crate) async fn find_child(&self, name: &[u8]) -> Result<Self> {
        match self {
            Self::Root(directory) => {
                Ok(Self::History(History { directory: directory.clone(), file_name: name.into() }))
            }
            Self::History(history) => history.find_contents(name).await.map(Self::Contents),
            Self::SnapshotList(list) => list.find_child(name).await.map(Self::Snapshot),
            Self::Snapshot(node) => node.find_child(name).await.map(Self::Snapshot),
            Self::Contents(_) => Err(Errno::ENOTDIR.into()),
        }
    }

    /// Returns the current owner and mode of the directory or the file, without write permission. The
    /// kernel enforces them. Only a reader of a file can enter its history.
    pub(crate) async fn fetch_attributes(&self) -> Result<InodeAttributes> {
        let file = match self {
            Self::Root(directory) => directory.get_file().clone(),
            Self::History(history) => history.open_current_file().await?,
            Self::SnapshotList(list) => list.directory.get_file().clone(),
            Self::Snapshot(node) => return node.fetch_attributes().await,
            Self::Contents(contents) => contents.file.clone(),
        };
        let mut result = InodeAttributes::from(&file.to_cached().get_status().await?);
        let attributes = &mut result.attributes;
        attributes.mode &= READ_BITS | EXECUTE_BITS;
        match self {
            Self::History(_) => {
                let read_bits = attributes.mode & READ_BITS;
                attributes.mode = read_bits | read_bits >> 2;
            }
            Self::Contents(EarlierContents { retained: Some(retained), .. }) => {
                (result.size, attributes.modification_time) =
                    (retained.size, retained.replaced_time);
            }
            _ => {}
        }
        let size = if self.get_kind() == FileKind::File { result.size } else { 0 };
        Ok(InodeAttributes { size, ..result })
    }

    /// Returns names that follow `after`. Only the last page can be empty.
    pub(crate) async fn list_names(&self, after: &[u8]) -> Result<NamePage> {
        let (directory, mut after) = match self {
            Self::Root(directory) => (directory.to_cached(), after.to_vec()),
            Self::History(history) => {
                return Ok(NamePage::from_kind(FileKind::File, history.list_names().await?, true));
            }
            Self::SnapshotList(list) => return list.list_names().await,
            Self::Snapshot(node) => return node.list_names(after).await,
            Self::Contents(_) => return Err(Errno::ENOTDIR.into()),
        };
        loop {
            let entries = directory.list_entries(&after, MAX_LIST_ENTRIES).await?;
            let is_last = entries.len() < MAX_LIST_ENTRIES;
            after = entries.last().map_or(after, |entry| entry.name.clone());
            let names: Vec<_> = entries.into_iter().filter(has_history).map(|it| it.name).collect();
            if is_last || !names.is_empty() {
                return Ok(NamePage::from_kind(FileKind::Directory, names, is_last));
            }
        }
    }

    pub(crate) async fn open_reader(&self) -> Result<PinnedReader> {
        match self {
            Self::Contents(contents) => contents.open_reader().await,
            Self::Snapshot(node) => Ok(node.file.pin_latest().await?),
            Self::Root(_) | Self::History(_) | Self::SnapshotList(_) => Err(Errno::EISDIR.into()),
        }
    }
}
