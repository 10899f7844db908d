//! The three kinds of inodes in `.versions`, and their attributes.

use fuser::Errno;
use truckee_client::{FileId, PinnedReader};
use truckee_directory::{Directory, FileKind, MAX_LIST_ENTRIES};

use super::history::{EarlierContents, History, has_history};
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
}

/// Consecutive names of a directory in `.versions`.
pub(crate) struct NamePage {
    pub(crate) kind: FileKind,
    pub(crate) names: Vec<Vec<u8>>,
    pub(crate) is_last: bool,
}

impl VersionNode {
    pub(crate) fn get_kind(&self) -> FileKind {
        match self {
            Self::Root(_) | Self::History(_) => FileKind::Directory,
            Self::Contents(_) => FileKind::File,
        }
    }

    /// Returns whether it is one version. An open descriptor can still write a file in the trash.
    pub(crate) fn is_immutable(&self) -> bool {
        matches!(self, Self::Contents(EarlierContents { retained: Some(_), .. }))
    }

    pub(super) fn get_file_id(&self) -> FileId {
        match self {
            Self::Root(directory) | Self::History(History { directory, .. }) => {
                directory.get_file_id()
            }
            Self::Contents(contents) => contents.file.get_capability().get_file_id(),
        }
    }

    /// Returns the node of `name`. A [`Self::History`] exists only if it has attributes.
    pub(crate) async fn find_child(&self, name: &[u8]) -> Result<Self> {
        match self {
            Self::Root(directory) => {
                Ok(Self::History(History { directory: directory.clone(), file_name: name.into() }))
            }
            Self::History(history) => history.find_contents(name).await.map(Self::Contents),
            Self::Contents(_) => Err(Errno::ENOTDIR.into()),
        }
    }

    /// Returns the current owner and mode of the directory or the file, without write permission. The
    /// kernel enforces them. Only a reader of a file can enter its history.
    pub(crate) async fn fetch_attributes(&self) -> Result<InodeAttributes> {
        let file = match self {
            Self::Root(directory) => directory.get_file().clone(),
            Self::History(history) => history.open_current_file().await?,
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
            Self::Root(_) | Self::Contents(_) => {}
        }
        let size = if self.get_kind() == FileKind::File { result.size } else { 0 };
        Ok(InodeAttributes { size, ..result })
    }

    /// Returns names that follow `after`. Only the last page can be empty.
    pub(crate) async fn list_names(&self, after: &[u8]) -> Result<NamePage> {
        let (directory, mut after) = match self {
            Self::Root(directory) => (directory.to_cached(), after.to_vec()),
            Self::History(history) => {
                return Ok(NamePage {
                    kind: FileKind::File,
                    names: history.list_names().await?,
                    is_last: true,
                });
            }
            Self::Contents(_) => return Err(Errno::ENOTDIR.into()),
        };
        loop {
            let entries = directory.list_entries(&after, MAX_LIST_ENTRIES).await?;
            let is_last = entries.len() < MAX_LIST_ENTRIES;
            after = entries.last().map_or(after, |entry| entry.name.clone());
            let names: Vec<_> = entries.into_iter().filter(has_history).map(|it| it.name).collect();
            if is_last || !names.is_empty() {
                return Ok(NamePage { kind: FileKind::Directory, names, is_last });
            }
        }
    }

    pub(crate) async fn open_reader(&self) -> Result<PinnedReader> {
        match self {
            Self::Contents(contents) => contents.open_reader().await,
            Self::Root(_) | Self::History(_) => Err(Errno::EISDIR.into()),
        }
    }
}
