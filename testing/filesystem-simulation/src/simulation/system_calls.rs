//! Turns system calls into the requests that Linux would send to a mount.

use std::sync::Arc;
use std::time::Duration;

use fuser::{
    FileAttr, FileHandle, FileType, INodeNo, LockOwner, LockType, Mode, OpenFlags, Owner,
    RenameFlags, SetAttr, WriteFlags,
};
use rustix::fs::OFlags;
use rustix::io::Errno;
use tokio::time::sleep;
use truckee_mount::{Creation, Failure, LockKind, LockRequest, ThreadId, Volume};

use super::kernel::{InodeReference, Superblock};
use super::{decode_object_id, encode_object_id};
use crate::checker::{INITIAL_MODE, Id, Kind, Name};
use crate::workload::{FileSystem, Inode, Result};

type RequestResult<T> = std::result::Result<T, Failure>;

/// The system calls of one simulated process.
pub(super) struct SystemCalls {
    pub(super) superblock: Arc<Superblock>,
    pub(super) caller: ThreadId,
    /// All processes of a mount must use one, because `flock` and `fcntl` locks ignore each other there.
    pub(super) lock_kind: LockKind,
}

pub(super) struct OpenFile {
    reference: Arc<InodeReference>,
    handle: FileHandle,
    flags: OpenFlags,
}

pub(super) fn convert_failure(Failure(errno): Failure) -> Errno {
    Errno::from_raw_os_error(errno.code())
}

/// Repeats `request` once after `ESTALE`, as Linux does for each call that takes a path.
pub(super) async fn retry_stale<T, F>(request: impl Fn() -> F) -> Result<T>
where
    F: Future<Output = RequestResult<T>>,
{
    match Box::pin(request()).await.map_err(convert_failure) {
        Err(Errno::STALE) => Box::pin(request()).await.map_err(convert_failure),
        result => result,
    }
}

impl SystemCalls {
    fn get_volume(&self) -> &Arc<Volume> {
        &self.superblock.volume
    }

    fn get_lock_owner(&self) -> LockOwner {
        LockOwner(self.caller.0.into())
    }

    fn build_reference(
        &self,
        number: INodeNo,
        parent: Option<&Arc<InodeReference>>,
    ) -> Arc<InodeReference> {
        let volume = self.get_volume().clone();
        Arc::new(InodeReference { volume, number, parent: parent.cloned() })
    }

    /// Looks up `name`, and follows the symbolic link as which a mount presents a directory link.
    async fn follow_name(&self, parent: INodeNo, name: &[u8]) -> RequestResult<FileAttr> {
        let volume = self.get_volume();
        loop {
            let attributes = volume.look_up_entry(parent, name, self.caller).await?;
            if attributes.kind != FileType::Symlink {
                return Ok(attributes);
            }
            let target = volume.read_link(attributes.ino).await;
            volume.forget_lookups(attributes.ino, 1);
            let target = target?;
            if target.starts_with(b".truckee-deleted/") {
                return Err(fuser::Errno::ESTALE.into());
            }
            match volume.look_up_entry(parent, &target, self.caller).await {
                // The link was replaced between the two lookups, which are one call in the model.
                Err(Failure(fuser::Errno::ENOENT)) => {}
                result => return result,
            }
        }
    }

    /// Looks up an entry and keeps its inode, as Linux does before it removes or renames the entry.
    async fn hold_entry(
        &self,
        (parent, name): (&Arc<InodeReference>, Name),
    ) -> Option<(Arc<InodeReference>, FileType)> {
        let name = name.to_bytes();
        let attributes =
            Box::pin(self.get_volume().look_up_entry(parent.number, &name, self.caller))
                .await
                .ok()?;
        Some((self.build_reference(attributes.ino, Some(parent)), attributes.kind))
    }

    fn build_creation(&self, parent: &InodeReference, name: Name, id: Id) -> Creation {
        let owner = Owner { uid: 1, gid: encode_object_id(id), supplementary_gid: None };
        Creation {
            parent: parent.number,
            name: name.to_bytes(),
            mode: INITIAL_MODE,
            owner,
            caller: self.caller,
        }
    }
}

impl FileSystem for SystemCalls {
    type Path = Arc<InodeReference>;
    type File = OpenFile;

    const IS_SHARED_PROCESS: bool = false;

    fn open_root(&self) -> Self::Path {
        self.build_reference(INodeNo::ROOT, None)
    }

    async fn look_up_entry(&self, parent: &Self::Path, name: Name) -> Result<(Self::Path, Inode)> {
        let name = name.to_bytes();
        let attributes = retry_stale(|| self.follow_name(parent.number, &name)).await?;
        let kind =
            if attributes.kind == FileType::Directory { Kind::Directory } else { Kind::File };
        let inode =
            Inode { number: attributes.gid.into(), kind, object: decode_object_id(attributes.gid) };
        Ok((self.build_reference(attributes.ino, Some(parent)), inode))
    }

    async fn list_names(&self, directory: &Self::Path) -> Result<Vec<Name>> {
        let (volume, mut names) = (self.get_volume(), Vec::new());
        let handle = volume.open_listing(directory.number).map_err(convert_failure)?;
        // One request returns up to 2,048 entries, which is more than the workload creates.
        let result = volume.read_listing(handle, 0, |entry| {
            names.extend((!entry.name.starts_with(b".")).then(|| Name::from_bytes(&entry.name)));
            false
        });
        let result = result.await.map_err(convert_failure);
        volume.release_listing(handle);
        result.map(|()| names)
    }

    async fn create_directory(&self, parent: &Self::Path, name: Name, id: Id) -> Result<()> {
        let _guard = self.superblock.lock_inode(parent.number).await;
        let creation = self.build_creation(parent, name, id);
        let attributes = retry_stale(|| self.get_volume().create_directory(&creation)).await?;
        self.get_volume().forget_lookups(attributes.ino, 1);
        Ok(())
    }

    async fn create_file(
        &self,
        parent: &Self::Path,
        name: Name,
        id: Id,
    ) -> Result<(OpenFile, u64)> {
        let _guard = self.superblock.lock_inode(parent.number).await;
        let creation = self.build_creation(parent, name, id);
        let flags = OpenFlags((OFlags::CREATE | OFlags::EXCL | OFlags::WRONLY).bits() as i32);
        let request = || self.get_volume().create_open_file(&creation, flags);
        let (attributes, handle) = retry_stale(request).await?;
        let reference = self.build_reference(attributes.ino, Some(parent));
        Ok((OpenFile { reference, handle, flags }, attributes.gid.into()))
    }

    async fn remove_entry(&self, parent: &Self::Path, name: Name, kind: Kind) -> Result<()> {
        let _guard = self.superblock.lock_inode(parent.number).await;
        let _inode = self.hold_entry((parent, name)).await;
        let (volume, bytes, is_directory) =
            (self.get_volume(), name.to_bytes(), kind == Kind::Directory);
        retry_stale(|| volume.remove_entry(parent.number, &bytes, is_directory, self.caller)).await
    }

    async fn rename_entry(
        &self,
        source: (&Self::Path, Name),
        target: (&Self::Path, Name),
        may_replace: bool,
    ) -> Result<()> {
        let (parent, new_parent) = (source.0.number, target.0.number);
        let mut guards = vec![self.superblock.lock_inode(parent.min(new_parent)).await];
        if parent != new_parent {
            guards.push(self.superblock.lock_inode(parent.max(new_parent)).await);
        }
        let inodes = [self.hold_entry(source).await, self.hold_entry(target).await];
        // Linux sends no request if both names have one inode. It repeats both lookups if it finds a
        // directory under two parents.
        if let [Some((old, kind)), Some((new, _))] = &inodes
            && old.number == new.number
            && may_replace
            && (*kind != FileType::Directory || parent == new_parent)
        {
            return Ok(());
        }
        let flags = if may_replace { RenameFlags::empty() } else { RenameFlags::RENAME_NOREPLACE };
        let (volume, name, new_name) =
            (self.get_volume(), source.1.to_bytes(), target.1.to_bytes());
        retry_stale(|| {
            volume.rename_entry((parent, &name), (new_parent, &new_name), flags, self.caller)
        })
        .await
    }

    async fn set_mode(&self, path: &Self::Path, mode: u16) -> Result<()> {
        let mut request = SetAttr::default();
        request.mode = Some(Mode::from_bits_truncate(mode));
        retry_stale(|| self.get_volume().set_attributes(path.number, request, None, self.caller))
            .await
            .map(drop)
    }

    async fn open_file(&self, path: &Self::Path, flags: OFlags) -> Result<OpenFile> {
        let flags = OpenFlags(flags.bits() as i32);
        let handle =
            retry_stale(|| self.get_volume().open_file(path.number, flags, self.caller)).await?;
        Ok(OpenFile { reference: path.clone(), handle, flags })
    }

    async fn get_status(&self, file: &OpenFile) -> Result<(u64, u16)> {
        let result =
            self.get_volume().get_attributes(file.reference.number, Some(file.handle), self.caller);
        let attributes = Box::pin(result).await.map_err(convert_failure)?;
        Ok((attributes.size, attributes.perm))
    }

    async fn read_file(&self, file: &OpenFile, length: u32) -> Result<Vec<u8>> {
        let result = self.get_volume().read_file(file.handle, 0, length, self.caller);
        Ok(Box::pin(result).await.map_err(convert_failure)?.into())
    }

    async fn write_file(&self, file: &OpenFile, offset: u64, data: Vec<u8>) -> Result<()> {
        let flags = (file.flags, WriteFlags::empty());
        let result =
            self.get_volume().write_file(file.handle, offset, data.into(), flags, self.caller);
        Box::pin(result).await.map_err(convert_failure)
    }

    async fn truncate_file(&self, file: &OpenFile, size: u64) -> Result<()> {
        let mut request = SetAttr::default();
        request.size = Some(size);
        let result = self.get_volume().set_attributes(
            file.reference.number,
            request,
            Some(file.handle),
            self.caller,
        );
        Box::pin(result).await.map(drop).map_err(convert_failure)
    }

    async fn lock_file(&self, file: &OpenFile) -> Result<()> {
        let (kind, ThreadId(pid)) = (self.lock_kind, self.caller);
        let request =
            LockRequest::for_whole_file(kind, self.get_lock_owner(), LockType::Write, pid);
        let result = self.get_volume().set_lock(file.handle, request, true, Default::default());
        Box::pin(result).await.map_err(convert_failure)
    }

    async fn sync_file(&self, file: &OpenFile) -> Result<()> {
        Box::pin(self.get_volume().sync_file(file.handle)).await.map_err(convert_failure)
    }

    async fn close_file(&self, file: OpenFile) -> Result<()> {
        let result = Box::pin(self.get_volume().flush_handle(
            file.handle,
            self.get_lock_owner(),
            self.caller,
        ))
        .await;
        Box::pin(self.get_volume().release_file(file.handle)).await;
        result.map_err(convert_failure)
    }

    async fn sleep_for(&self, duration: Duration) {
        sleep(duration).await;
    }
}
