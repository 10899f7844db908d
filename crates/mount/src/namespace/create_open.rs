//! Serves an `open` with `O_CREAT` whose lookup has found no file.

use bytes::Bytes;
use fuser::{Errno, FileAttr, FileHandle, FileType, OpenAccMode, OpenFlags};
use rustix::fs::OFlags;
use truckee_directory::{FileKind, Precondition};

use crate::errno::{Failure, Result};
use crate::namespace::entries::Creation;
use crate::namespace::rename::MAX_ATTEMPT_COUNT;
use crate::open_file::has_flag;
use crate::session::EmptyOpen;
use crate::volume::Volume;

/// Returns whether the mode in `file_attr` allows `flags` to the user `user_id`, in any group.
fn is_permitted(file_attr: &FileAttr, user_id: u32, flags: OpenFlags) -> bool {
    let can_read = flags.acc_mode() != OpenAccMode::O_WRONLY;
    let can_write = flags.acc_mode() != OpenAccMode::O_RDONLY || has_flag(flags, OFlags::TRUNC);
    let access_bits = 4 * u16::from(can_read) + 2 * u16::from(can_write);
    let required_bits = access_bits * if file_attr.uid == user_id { 0o100 } else { 0o011 };
    file_attr.perm & required_bits == required_bits
}

impl Volume {
    /// Creates a regular file and opens it. Without `O_EXCL`, it opens one that another client has
    /// just created.
    pub async fn create_open_file(
        &self,
        creation: &Creation,
        flags: OpenFlags,
    ) -> Result<(FileAttr, FileHandle)> {
        let change = Box::pin(self.create_or_open_file(creation, flags));
        let (mut file_attr, handle) =
            self.run_entry_change([creation.parent; 2], creation.caller, change).await?;
        // The kernel adopts this size, and the pin may have a later version than the lookup.
        if let Ok(node) = self.get_node(file_attr.ino)
            && let Some(pin) = node.get_pin()
        {
            file_attr = FileAttr {
                ino: node.number,
                ..self.build_file_attr(&node, pin.get_status().into())
            };
        }
        Ok((file_attr, handle))
    }

    async fn create_or_open_file(
        &self,
        creation: &Creation,
        flags: OpenFlags,
    ) -> Result<(FileAttr, FileHandle)> {
        let is_save = flags.acc_mode() != OpenAccMode::O_RDONLY && !has_flag(flags, OFlags::APPEND);
        let is_exclusive = has_flag(flags, OFlags::EXCL);
        for _ in 0..MAX_ATTEMPT_COUNT {
            let precondition = match is_save && !is_exclusive {
                true => Box::pin(self.plan_creating_save(creation)).await?,
                false => Precondition::Absent,
            };
            match self
                .create_file(creation, FileKind::File, Bytes::new(), (precondition, is_save))
                .await
            {
                Ok((node, file_attr, lease)) => {
                    let open_file = self
                        .register_open_file(node, flags.acc_mode(), creation.caller, None)
                        .await?;
                    open_file.session.record_creation(lease);
                    if is_exclusive || has_flag(flags, OFlags::TRUNC) {
                        open_file.session.record_empty_open(open_file.handle, EmptyOpen::Creation);
                    }
                    open_file.base.record_creation();
                    if open_file.node.state.lock().attributes.is_blind_write {
                        open_file.session.mark_blind_writer(open_file.handle);
                    }
                    return Ok((file_attr, open_file.handle));
                }
                Err(Failure(Errno::EEXIST)) if !is_exclusive => {
                    match Box::pin(self.open_existing_file(creation, flags)).await {
                        Err(Failure(Errno::ENOENT)) => {}
                        result => return result,
                    }
                }
                // The backups of the name have changed since the check.
                Err(Failure(Errno::ESTALE)) if precondition != Precondition::Absent => {}
                Err(failure) => return Err(failure),
            }
        }
        Err(Errno::ESTALE.into())
    }

    /// Returns the precondition of `creation`, or fails with `ESTALE` if it is a stale save of a file
    /// that is missing during a backup save.
    async fn plan_creating_save(&self, creation: &Creation) -> Result<Precondition> {
        let (parent, name) = (self.get_node(creation.parent)?, &creation.name);
        let (location, saver) =
            (parent.locate_child(name), self.kernel.identify_process(creation.caller)?);
        let Some(base) = self.find_save_base(&location, saver) else {
            return Ok(Precondition::Absent);
        };
        self.plan_missing_save((&parent, name), (saver, &base), None).await?.ok_or_else(|| {
            self.write_back.bases.lock().refuse_save(&base, &location.path, "nothing was written")
        })
    }

    /// Opens the file that has the name of `creation`. Linux checks no permission after this request.
    /// So in any unclear case this fails with `ESTALE`, and Linux repeats the lookup, though only once.
    async fn open_existing_file(
        &self,
        creation: &Creation,
        flags: OpenFlags,
    ) -> Result<(FileAttr, FileHandle)> {
        let mut file_attr =
            self.look_up_entry(creation.parent, &creation.name, creation.caller).await?;
        // The kernel adopts the size in this reply, even if the lookup has started no probe.
        let is_resized =
            self.get_node(file_attr.ino).is_ok_and(|it| it.has_other_size(file_attr.size));
        let can_open = file_attr.kind == FileType::RegularFile
            && !is_resized
            && is_permitted(&file_attr, creation.owner.uid, flags);
        let result = match can_open {
            true => self.open_inode(file_attr.ino, flags, creation.caller).await,
            false => Err(Errno::ESTALE.into()),
        };
        if has_flag(flags, OFlags::TRUNC) {
            (file_attr.size, file_attr.blocks) = (0, 0);
        }
        result.map(|handle| (file_attr, handle)).map_err(|failure| {
            self.forget_lookups(file_attr.ino, 1);
            // Only an `open` request can wait for a lock without blocking the directory.
            if failure.0 == Errno::EBUSY { Errno::ESTALE.into() } else { failure }
        })
    }
}
