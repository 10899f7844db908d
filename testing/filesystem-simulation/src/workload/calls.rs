//! Makes and records the calls on names, and the reads.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use rustix::fs::OFlags;

use super::blocks::{BLOCK_BYTES, decode_blocks};
use super::updates::LocalFile;
use super::{FileSystem, Inode, Random, Recorder, Result, classify_result};
use crate::checker::{Call, ClientId, Id, Kind, Name, Outcome, Removal, Replacement};

/// It exceeds every file of the workload, and fits one FUSE request.
pub(super) const READ_BYTES: u32 = 512 << 10;

/// What the processes on one mount share.
pub struct Client {
    pub(super) id: ClientId,
    pub(super) recorder: Recorder,
    /// In a shared process a save holds it exclusively, so that no other thread renews its base.
    pub(super) base_lock: tokio::sync::RwLock<()>,
    /// A rename commits its process's unfinished rewrite of the source. So in a shared process, a
    /// rewrite holds this lock shared, and the rename of a file that may have one holds it exclusively.
    pub(super) rewrite_lock: tokio::sync::RwLock<()>,
    root: Id,
    files: Mutex<BTreeMap<u64, Arc<LocalFile>>>,
}

impl Client {
    /// Describes a new mount of `root`, which is one of [`crate::checker::ROOTS`].
    pub fn new(recorder: &Recorder, root: Id) -> Arc<Self> {
        let (id, recorder) = (recorder.allocate_number(), recorder.clone());
        Arc::new(Self {
            id,
            recorder,
            base_lock: Default::default(),
            rewrite_lock: Default::default(),
            root,
            files: Mutex::default(),
        })
    }

    /// Returns the client's identifier in the history.
    pub fn get_id(&self) -> ClientId {
        self.id
    }

    pub(super) fn get_local_file(&self, inode_number: u64) -> Arc<LocalFile> {
        self.files.lock().entry(inode_number).or_default().clone()
    }
}

/// The result of a lookup.
pub(super) struct Descriptor<F: FileSystem> {
    pub(super) id: Id,
    pub(super) path: F::Path,
    pub(super) inode: Inode,
}

/// A process that runs one program.
pub struct Process<F> {
    /// Its system calls.
    pub file_system: F,
    /// Its mount.
    pub client: Arc<Client>,
    /// Decides its program and arguments.
    pub random: Random,
}

impl<F: FileSystem> Process<F> {
    pub(super) async fn record_change<T, R: Future<Output = Result<T>>>(
        &self,
        call: Call,
        request: impl FnOnce(Id) -> R,
    ) -> Result<(Id, T)> {
        self.client.recorder.record_call((self.client.id, call), request, |_| Outcome::Done).await
    }

    pub(super) fn open_root(&self) -> Descriptor<F> {
        let id = self.client.root;
        let inode = Inode { number: 1, kind: Kind::Directory, object: Some(id) };
        Descriptor { id, path: self.file_system.open_root(), inode }
    }

    pub(super) async fn look_up_entry(
        &self,
        parent: &Descriptor<F>,
        name: Name,
    ) -> Result<Descriptor<F>> {
        let result = self.client.recorder.record_call(
            (self.client.id, Call::LookUp((parent.id, name))),
            |_| self.file_system.look_up_entry(&parent.path, name),
            |(_, inode)| Outcome::Found(inode.kind, inode.object),
        );
        let (id, (path, inode)) = result.await?;
        Ok(Descriptor { id, path, inode })
    }

    pub(super) async fn list_names(&self, directory: &Descriptor<F>) -> Result<Vec<Name>> {
        let list_sorted = |_| async {
            let mut names = self.file_system.list_names(&directory.path).await?;
            names.sort();
            Ok(names)
        };
        let call = (self.client.id, Call::List(directory.id));
        let describe_names = |names: &Vec<Name>| Outcome::Names(names.clone());
        Ok(self.client.recorder.record_call(call, list_sorted, describe_names).await?.1)
    }

    pub(super) async fn create_directory(&self, parent: &Descriptor<F>, name: Name) -> Result<()> {
        let request = |id| self.file_system.create_directory(&parent.path, name, id);
        self.record_change(Call::Create((parent.id, name), Kind::Directory), request).await?;
        Ok(())
    }

    pub(super) async fn remove_entry(
        &self,
        parent: &Descriptor<F>,
        name: Name,
        kind: Kind,
    ) -> Result<()> {
        let removal = if kind == Kind::File { Removal::File } else { Removal::EmptyDirectory };
        let request = |_| self.file_system.remove_entry(&parent.path, name, kind);
        self.record_change(Call::Remove((parent.id, name), removal), request).await.map(drop)
    }

    pub(super) async fn rename_entry(
        &self,
        (parent, name): (&Descriptor<F>, Name),
        (new_parent, new_name): (&Descriptor<F>, Name),
        replacement: Replacement,
    ) -> Result<()> {
        let may_commit_rewrite = F::IS_SHARED_PROCESS && name.0 == 'f';
        let _guard =
            if may_commit_rewrite { Some(self.client.rewrite_lock.write().await) } else { None };
        let call = Call::Rename((parent.id, name), (new_parent.id, new_name), replacement);
        let (source, target) = ((&parent.path, name), (&new_parent.path, new_name));
        let may_replace = replacement != Replacement::Nothing;
        let request = |_| self.file_system.rename_entry(source, target, may_replace);
        self.record_change(call, request).await.map(drop)
    }

    /// Renames the file that the process has read through `base`.
    pub(super) async fn move_to_backup(
        &self,
        parent: &Descriptor<F>,
        [name, backup_name]: [Name; 2],
        base: Id,
    ) -> Result<()> {
        let recorder = &self.client.recorder;
        let id = recorder.begin_operation(self.client.id, Call::CheckBase((parent.id, name), base));
        let result = self
            .rename_entry((parent, name), (parent, backup_name), Replacement::Backup(base))
            .await;
        match result {
            Ok(()) => recorder.finish_operation(id, Outcome::Done),
            Err(_) => recorder.discard_read(id),
        }
        result
    }

    /// Opens `target` and makes `call`, which is a read or [`Call::Stat`].
    ///
    /// Processes on one mount see each other's uncommitted writes, which the model does not have.
    /// So the call is recorded only if the mount has none for the file. Returns whether it was.
    pub(super) async fn observe_file(&self, target: &Descriptor<F>, call: Call) -> Result<bool> {
        let (file_system, recorder) = (&self.file_system, &self.client.recorder);
        let local_file = self.client.get_local_file(target.inode.number);
        let (generation, is_stat) =
            (local_file.get_clean_generation(), matches!(call, Call::Stat(_)));
        let id = recorder.begin_operation(self.client.id, call);
        let result = async {
            let file = file_system.open_file(&target.path, OFlags::RDONLY).await?;
            let result = match is_stat {
                true => file_system.get_status(&file).await.map(|(size, mode)| {
                    Outcome::Status((size as usize).div_ceil(BLOCK_BYTES), mode)
                }),
                false => (file_system.read_file(&file, READ_BYTES).await)
                    .map(|bytes| Outcome::Blocks(decode_blocks(&bytes))),
            };
            file_system.close_file(file).await.and(result)
        };
        let result = Box::pin(result).await;
        let is_clean = generation.is_some() && generation == local_file.get_clean_generation();
        match is_clean {
            true => recorder.finish_operation(id, classify_result(&result, Outcome::clone)),
            false => recorder.discard_read(id),
        }
        result.map(|_| is_clean)
    }
}
