//! Refuses a stale save of a file that another client's save has moved to a backup name.

use futures::future::try_join_all;
use truckee_client::FileId;
use truckee_directory::{Entry, FileKind, Precondition, find_rename_id};

use crate::conflict::SaveBase;
use crate::errno::Result;
use crate::inode::Node;
use crate::inode::contents::Contents;
use crate::kernel::ProcessId;
use crate::volume::Volume;

impl Volume {
    /// Returns the precondition under which `saver` may give the missing entry `name` of `parent` to
    /// `incoming_id`, or to a new file. It is `None` if a save may be between its two renames, and its
    /// backup is newer than `base`. A file that was only removed can be saved again.
    pub(crate) async fn plan_missing_save(
        &self,
        (parent, name): (&Node, &[u8]),
        (saver, base): (ProcessId, &SaveBase),
        incoming_id: Option<FileId>,
    ) -> Result<Option<Precondition>> {
        let (directory, key) = (parent.get_directory()?, (parent.get_file_id(), name.to_vec()));
        // After this mount's own backup rename, others may have saved the name and moved it again.
        if !self.write_back.bases.lock().find_backup_flag(&key, base).unwrap_or(base.is_read()) {
            return Ok(Some(Precondition::Absent));
        }
        let (entries, precondition) = directory.list_extensions(name, incoming_id).await?;
        let inspect_backup = |entry: Entry| async {
            let status: truckee_directory::Result<_> =
                async { Ok(directory.open_file(&entry).await?.get_status().await?) }.await;
            let status = match status {
                Err(error) if error.is_deleted() => return Ok::<_, truckee_directory::Error>(None),
                result => result?,
            };
            let version =
                find_rename_id(&status).and_then(|id| id.find_directory_version(key.0, name));
            let contents = Contents::new(entry.file_id, &status);
            Ok(version.map(|version| (version, contents, entry)))
        };
        let files = entries.into_iter().filter(|entry| entry.kind == FileKind::File);
        let backups = try_join_all(files.map(inspect_backup)).await?.into_iter().flatten();
        let is_superseded = backups.max_by_key(|backup| backup.0).is_some_and(|backup| {
            let (version, contents, entry) = backup;
            let backup_base = self.find_save_base(&parent.locate_child(&entry.name), saver);
            version >= base.get_directory_version(&key)
                && contents != base.get_contents()
                && !backup_base
                    .is_some_and(|read| read.is_read() && read.get_contents() == contents)
        });
        Ok((!is_superseded).then_some(precondition))
    }
}
