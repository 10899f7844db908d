//! Finds the earlier contents of one name.

use fuser::Errno;
use futures::stream::{self, StreamExt, TryStreamExt};
use truckee_client::{File, PinnedReader, RetainedVersion, Version};
use truckee_directory::{Directory, Entry, FileKind, TrashedEntry, find_rename_id};

use super::names::{VersionSource, build_version_name, parse_version_source};
use crate::errno::{Failure, Result};

const MAX_CONCURRENT_BACKUP_CHECKS: usize = 32;

/// Returns whether `entry` has a directory in `.versions`. A read capability reveals no history.
pub(super) fn has_history(entry: &Entry) -> bool {
    entry.kind == FileKind::File && entry.is_writable()
}

/// The entry `file_name` of `directory`, whichever file has it.
pub(crate) struct History {
    pub(super) directory: Directory,
    pub(super) file_name: Vec<u8>,
}

/// One entry of a [`History`].
pub(crate) struct EarlierContents {
    pub(super) file: File,
    /// It is `None` for the latest version of a file in the trash.
    pub(super) retained: Option<RetainedVersion>,
}

impl EarlierContents {
    pub(super) async fn open_reader(&self) -> Result<PinnedReader> {
        Ok(match &self.retained {
            Some(retained) => self.file.open_version(retained.version).await?,
            None => self.file.pin_latest().await?,
        })
    }
}

impl History {
    pub(super) async fn open_current_file(&self) -> Result<File> {
        let entry = self.directory.to_cached().find_entry(&self.file_name).await?;
        Ok(self.directory.open_file(&entry.filter(has_history).ok_or(Errno::ENOENT)?).await?)
    }

    fn build_retained_name(&self, retained: &RetainedVersion) -> Vec<u8> {
        let (source, writer) =
            (VersionSource::Retained(retained.version), retained.writer.as_deref());
        build_version_name(&self.file_name, retained.replaced_time, writer, source)
    }

    /// Returns whether a save has renamed the file of `entry` from this name to a longer one, as vim does.
    async fn is_backup(&self, entry: &Entry) -> truckee_directory::Result<bool> {
        if !entry.name.starts_with(&self.file_name) {
            return Ok(false);
        }
        let fetch_status = async { Ok(self.directory.open_file(entry).await?.get_status().await?) };
        let status: truckee_directory::Result<_> = fetch_status.await;
        match status {
            Err(error) if error.is_deleted() => Ok(false),
            status => Ok(find_rename_id(&status?).is_some_and(|id| {
                id.find_directory_version(self.directory.get_file_id(), &self.file_name).is_some()
            })),
        }
    }

    /// Returns the name of `trashed`, if it belongs to this history.
    async fn build_trashed_name(&self, trashed: &TrashedEntry) -> Result<Option<Vec<u8>>> {
        let TrashedEntry { id, entry, remover, .. } = trashed;
        let (time, source) = (trashed.get_removal_time(), VersionSource::Trashed(*id));
        let is_listed = entry.is_owner
            && has_history(entry)
            && (entry.name == self.file_name || Box::pin(self.is_backup(entry)).await?);
        Ok(is_listed.then(|| build_version_name(&self.file_name, time, remover.as_deref(), source)))
    }

    /// Returns the names in ascending order.
    pub(super) async fn list_names(&self) -> Result<Vec<Vec<u8>>> {
        let list_versions = async { Ok(self.open_current_file().await?.list_versions().await?) };
        let list_trash =
            async { Ok::<_, Failure>(self.directory.list_restorable_entries().await?) };
        let (versions, trash) = tokio::try_join!(biased; list_versions, list_trash)?;
        let mut names: Vec<_> = versions.iter().map(|it| self.build_retained_name(it)).collect();
        let trashed_names: Vec<_> = stream::iter(trash)
            .map(|trashed| async move { self.build_trashed_name(&trashed).await })
            .buffered(MAX_CONCURRENT_BACKUP_CHECKS)
            .try_collect()
            .await?;
        names.extend(trashed_names.into_iter().flatten());
        names.sort();
        Ok(names)
    }

    async fn find_retained(&self, version: Version) -> Result<(File, RetainedVersion)> {
        let file = self.open_current_file().await?;
        let retained = file.list_versions().await?.into_iter().find(|it| it.version == version);
        Ok((file, retained.ok_or(Errno::ENOENT)?))
    }

    /// Fails with `ENOENT` unless [`Self::list_names`] has `name`.
    pub(super) async fn find_contents(&self, name: &[u8]) -> Result<EarlierContents> {
        let contents = match parse_version_source(name).ok_or(Errno::ENOENT)? {
            VersionSource::Retained(version) => {
                let (file, retained) = self.find_retained(version).await?;
                (self.build_retained_name(&retained) == name)
                    .then_some(EarlierContents { file, retained: Some(retained) })
            }
            VersionSource::Trashed(id) => {
                let trashed = self.directory.get_restorable_entry(id, name).await?;
                if self.build_trashed_name(&trashed).await?.as_deref() != Some(name) {
                    return Err(Errno::ENOENT.into());
                }
                Some(EarlierContents {
                    file: self.directory.open_file(&trashed.entry).await?,
                    retained: None,
                })
            }
        };
        Ok(contents.ok_or(Errno::ENOENT)?)
    }
}
