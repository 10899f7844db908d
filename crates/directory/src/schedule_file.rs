//! The file that holds a root's purge schedule, so that changes below the root do not end its cache leases.
//!
//! It has a directory's format and no entries. The root owns it through one record, which never changes.

use futures::future::BoxFuture;
use truckee_client::{Capability, Edit, Version};

use crate::creation::PendingFile;
use crate::entry::KeySpace;
use crate::purge::delete_file;
use crate::tree::Tree;
use crate::{Attributes, Directory, FileKind, Result};

const LINK_KEY: [u8; 2] = [KeySpace::ScheduleFile as u8, 0];

impl Directory {
    /// Returns the schedule file that this directory has as a root, if any.
    pub(crate) async fn find_schedule_file(&self) -> Result<Option<Self>> {
        if let Some(shared) = self.shared.schedule_file.get() {
            return Ok(Some(self.with_shared(shared.clone())));
        }
        let read_link = |tree: &Tree| tree.get_value(&LINK_KEY);
        let link = match self.shared.store.read_cached_tree(read_link) {
            Some((_, Some(link))) => Some(link),
            _ => self.read_tree(read_link).await?,
        };
        let Some(link) = link else { return Ok(None) };
        self.open_schedule_file(&self.get_sealer()?.unseal_capability(&link)?).await.map(Some)
    }

    async fn open_schedule_file(&self, capability: &Capability) -> Result<Self> {
        self.directories.open_below_root(capability, Some(&self.root)).await
    }

    /// Like [`Self::find_schedule_file`], but creates a missing one.
    pub(crate) fn get_schedule_file(&self) -> BoxFuture<'_, Result<Self>> {
        Box::pin(async move {
            let initialize = || async {
                let schedule = match self.find_schedule_file().await? {
                    Some(schedule) => schedule,
                    None => Box::pin(self.create_schedule_file()).await?,
                };
                Result::<_>::Ok(schedule.shared)
            };
            Ok(self
                .with_shared(self.shared.schedule_file.get_or_try_init(initialize).await?.clone()))
        })
    }

    /// Returns another client's schedule file if that was linked first.
    async fn create_schedule_file(&self) -> Result<Self> {
        let (directories, sealer) = (&self.directories, self.get_sealer()?.clone());
        let file =
            directories.get_client().allocate_file(directories.get_directory_encoding()).await?;
        let mut pending = PendingFile::record_file(self, file.clone()).await?;
        let attributes = Attributes::new(FileKind::Directory);
        let schedule = directories.format_directory(file, attributes, Some(&self.root)).await?;
        let key =
            schedule.get_capability().get_write_key().expect("the file was just allocated").clone();
        let add_link = move |tree: &mut Tree| {
            let existing_link = tree.get_value(&LINK_KEY)?;
            if existing_link.is_none() {
                tree.remove_unclaimed_creation(b"", key.get_file_id(), &sealer)?;
                tree.put_value(&LINK_KEY, sealer.seal_value(key.expose_secret()))?;
            }
            Ok(existing_link)
        };
        // The change may commit even if it fails or this future is dropped.
        pending.should_delete_on_drop = false;
        let Some(existing_link) = self.shared.store.change_tree(add_link).await? else {
            return Ok(schedule);
        };
        pending.discard_file().await;
        self.open_schedule_file(&self.get_sealer()?.unseal_capability(&existing_link)?).await
    }

    /// Deletes a directory that no entry owns, if it is still at `version`, and then its schedule file.
    /// It frees no other file that the directory owns.
    pub async fn delete_root(&self, version: Version) -> Result<()> {
        let schedule = match self.find_schedule_file().await {
            Err(error) if error.is_deleted() => None,
            result => result?,
        };
        self.get_file().commit(Edit::new().delete_file().if_version(version)).await?;
        let Some(schedule) = schedule else { return Ok(()) };
        delete_file(schedule.get_file()).await.map_err(crate::Error::into_incomplete)
    }
}
