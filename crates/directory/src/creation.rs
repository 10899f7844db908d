//! Creates files and directories.
//!
//! A *creation record* owns a new file from before its first byte. The change that adds the name
//! removes the record, and fails if it is claimed. Only a client that has claimed it deletes the file.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tokio::runtime::Handle;
use tokio::task::JoinHandle;
use tokio::time::sleep;
use truckee_client::{Encoding, Error as ClientError, File, FileId, FileStatus, WriteReceipt};
use truckee_format::{WriteKey, encode_to_vec};

use crate::directories::write_first_version;
use crate::entry::{KeySpace, Sealer};
use crate::purge::delete_file;
use crate::tree::{Tree, TreeResult};
use crate::{
    Attributes, Directory, Entry, Error, FileKind, Lineage, NewEntry, Precondition, Profile,
    Result, validate_name,
};

pub(crate) const RENEWAL_INTERVAL: Duration = Duration::from_secs(5);
/// How long after its last renewal a record expires. It allows for clocks that differ.
pub(crate) const CREATION_LIFETIME_MS: u64 = 3_600_000;

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct CreationRecord {
    pub(crate) write_secret: [u8; 32],
    pub(crate) expiry_ms: u64,
    /// Whether its creator or a reclaimer has begun to delete the file.
    pub(crate) is_claimed: bool,
}

pub(crate) fn build_creation_key(file_id: FileId) -> Vec<u8> {
    KeySpace::Creation.build_key(&encode_to_vec(&file_id))
}

impl Tree<'_> {
    /// Stores a creation record with a new expiry time and a new ciphertext.
    fn put_creation(
        &mut self,
        key: &[u8],
        write_secret: [u8; 32],
        is_claimed: bool,
        now_ms: u64,
        sealer: &Sealer,
    ) -> TreeResult<()> {
        let expiry_ms = now_ms + CREATION_LIFETIME_MS;
        let record = CreationRecord { write_secret, expiry_ms, is_claimed };
        self.put_value(key, sealer.seal_value(&record))
    }

    /// Removes the creation record of `file_id`, which the entry `name` takes over. It fails if a
    /// reclaimer has claimed the file.
    pub(crate) fn remove_unclaimed_creation(
        &mut self,
        name: &[u8],
        file_id: FileId,
        sealer: &Sealer,
    ) -> TreeResult<()> {
        let key = build_creation_key(file_id);
        if !self.has_unclaimed_creation(&key, sealer)? {
            return Err(Error::EntryChanged(name.to_vec()).into());
        }
        self.remove_value(&key)
    }

    pub(crate) fn has_unclaimed_creation(&self, key: &[u8], sealer: &Sealer) -> TreeResult<bool> {
        let Some(value) = self.get_value(key)? else { return Ok(false) };
        Ok(!sealer.unseal_value::<CreationRecord>(&value)?.is_claimed)
    }
}

/// Renews a file's creation record. Dropping it deletes the file in the background.
pub(crate) struct PendingFile {
    directory: Directory,
    file: File,
    renewal: JoinHandle<()>,
    pub(crate) should_delete_on_drop: bool,
}

impl PendingFile {
    /// Records `file`, which has no version, in `directory`.
    pub(crate) async fn record_file(directory: &Directory, file: File) -> Result<Self> {
        let key = file.get_capability().get_write_key().expect("the file was just allocated");
        let add_record = directory.plan_creation_record(key).await?;
        directory.apply_change(add_record).await.map_err(Error::into_definite)?;
        Ok(Self::from_recorded_file(directory, file))
    }

    pub(crate) fn from_recorded_file(directory: &Directory, file: File) -> Self {
        let write_key = file.get_capability().get_write_key().expect("the file was just allocated");
        let (key, secret) =
            (build_creation_key(write_key.get_file_id()), *write_key.expose_secret());
        let owner = directory.clone();
        let renewal = file.spawn_task(async move {
            loop {
                sleep(RENEWAL_INTERVAL).await;
                let _ = owner.renew_creation(key.clone(), secret).await;
            }
        });
        Self { directory: directory.clone(), file, renewal, should_delete_on_drop: true }
    }

    /// Frees the file. If the grid is unavailable, another client does so later.
    pub(crate) async fn discard_file(mut self) {
        self.should_delete_on_drop = false;
        let _ = self.directory.delete_pending_file(&self.file).await;
    }

    /// Removes the record of a file that is deleted. After a failure, a reclaimer does.
    pub(crate) async fn remove_record(mut self) {
        self.should_delete_on_drop = false;
        let _ = self.directory.remove_creation(self.file.get_capability().get_file_id()).await;
    }
}

impl Drop for PendingFile {
    fn drop(&mut self) {
        self.renewal.abort();
        if self.should_delete_on_drop
            && let Ok(runtime) = Handle::try_current()
        {
            let (directory, file) = (self.directory.clone(), self.file.clone());
            runtime.spawn(async move { directory.delete_pending_file(&file).await });
        }
    }
}

/// A new file that has no name yet. If this process dies, another client frees the file.
///
/// Dropping it frees the file in the background.
pub struct Creation {
    pending: PendingFile,
    name: Vec<u8>,
    kind: FileKind,
    precondition: Precondition,
    parent_names: Option<Vec<Vec<u8>>>,
    links: Vec<(Directory, Entry)>,
}

impl Creation {
    /// Makes [`Creation::link_file`] fail unless `names` still lead from the root to the directory.
    pub fn require_parent_path(self, names: &[Vec<u8>]) -> Self {
        Self { parent_names: Some(names.to_vec()), ..self }
    }

    /// Makes [`Creation::link_file`] also point `links`, each in its directory, at this file. It fails
    /// with [`Error::EntryChanged`] if one has changed.
    pub fn redirect_links(self, links: Vec<(Directory, Entry)>) -> Self {
        Self { links, ..self }
    }

    /// Returns the file, whose first version the caller commits.
    pub fn get_file(&self) -> &File {
        &self.pending.file
    }

    /// Makes the name the file's owning entry. If that definitely fails, it frees the file.
    ///
    /// # Errors
    ///
    /// [`Error::EntryChanged`] also if this process stalled and another client reclaimed the file.
    pub async fn link_file(mut self) -> Result<Entry> {
        if let Some(names) = &self.parent_names
            && let Err(error) = self.pending.directory.check_path(names).await
        {
            return Err(self.discard_after_error(error).await);
        }
        // The change may commit even if this future is dropped.
        self.pending.should_delete_on_drop = false;
        match Box::pin(self.store_owning_entry()).await {
            Err(error) if !error.is_indeterminate() => Err(self.discard_after_error(error).await),
            result => result,
        }
    }

    /// Replaces the creation record with the entry. The same change records a spare, if one is due.
    async fn store_owning_entry(&self) -> Result<Entry> {
        let (directory, capability) =
            (&self.pending.directory, self.get_file().get_capability().clone());
        let (name, file_id, sealer) =
            (self.name.clone(), capability.get_file_id(), directory.get_sealer()?.clone());
        let spare = directory.start_spare();
        let add_spare = match &spare {
            Some(spare) => Some(directory.plan_creation_record(&spare.key).await?),
            None => None,
        };
        let replace_record = move |tree: &mut Tree| {
            add_spare.as_ref().map_or(Ok(()), |add_record| add_record(tree))?;
            tree.remove_unclaimed_creation(&name, file_id, &sealer)
        };
        let entry = NewEntry { kind: self.kind, capability, is_owner: true };
        let entry = directory
            .store_entry(&self.name, &entry, self.precondition, &self.links, replace_record)
            .await?;
        spare.into_iter().for_each(|spare| directory.keep_spare(spare));
        Ok(entry)
    }

    /// Commits `attributes` and `data` as version 1, and calls [`Creation::link_file`].
    pub async fn write_and_link(
        self,
        attributes: Attributes,
        data: Bytes,
    ) -> Result<(Entry, File, FileStatus)> {
        let file = self.get_file().clone();
        let result = write_first_version(&file, attributes, data).await;
        let (entry, status) = self.link_after_write(result).await?;
        Ok((entry, file, status))
    }

    /// Lets `write` commit version 1, and calls [`Creation::link_file`].
    pub async fn store_and_link(
        self,
        write: impl AsyncFnOnce(&File) -> Result<WriteReceipt, ClientError>,
    ) -> Result<(File, WriteReceipt)> {
        let file = self.get_file().clone();
        let result = write(&file).await.map_err(Error::from);
        Ok((file, self.link_after_write(result).await?.1))
    }

    /// Frees the file. If the grid is unavailable, another client does so later.
    pub async fn discard_file(self) {
        self.pending.discard_file().await
    }

    async fn link_after_write<T>(self, result: Result<T>) -> Result<(Entry, T)> {
        match result {
            Ok(output) => Ok((self.link_file().await?, output)),
            Err(error) => Err(self.discard_after_error(error.into_definite()).await),
        }
    }

    async fn discard_after_error(mut self, error: Error) -> Error {
        // During an outage, waiting for the deletion would only add a second timeout.
        match error.is_unavailable() {
            true => self.pending.should_delete_on_drop = true,
            false => self.discard_file().await,
        }
        error
    }
}

impl Directory {
    /// Allocates a regular file or a symbolic link for `name`, and records it in this directory.
    /// `precondition` is checked now, and again by [`Creation::link_file`].
    pub async fn begin_creation(
        &self,
        name: &[u8],
        kind: FileKind,
        precondition: Precondition,
    ) -> Result<Creation> {
        self.begin_creation_with_size(name, kind, precondition, None).await
    }

    /// Like [`Directory::begin_creation`]. The expected `size` is for [`Directory::choose_encoding`].
    pub async fn begin_creation_with_size(
        &self,
        name: &[u8],
        kind: FileKind,
        precondition: Precondition,
        size: Option<u64>,
    ) -> Result<Creation> {
        let encoding = match kind {
            FileKind::File => self.choose_encoding(size).await?,
            _ => self.directories.get_options().encoding,
        };
        self.begin_creation_with_encoding(name, kind, precondition, encoding).await
    }

    /// Like [`Directory::begin_creation`], with `encoding` in place of that of [`Directory::choose_encoding`].
    pub async fn begin_creation_with_encoding(
        &self,
        name: &[u8],
        kind: FileKind,
        precondition: Precondition,
        encoding: Encoding,
    ) -> Result<Creation> {
        if kind == FileKind::Directory {
            return Err(Error::IsDirectory(name.to_vec()));
        }
        Box::pin(self.allocate_creation(name, kind, precondition, encoding, None)).await
    }

    /// Like [`Directory::begin_creation_with_encoding`], for a regular file that replaces that of `entry`
    /// and continues its [`Lineage`].
    pub async fn begin_conversion(
        &self,
        entry: &Entry,
        precondition: Precondition,
        encoding: Encoding,
    ) -> Result<Creation> {
        let original = Lineage::from_capability(&entry.get_capability()?);
        Box::pin(self.allocate_creation(
            &entry.name,
            FileKind::File,
            precondition,
            encoding,
            original,
        ))
        .await
    }

    async fn allocate_creation(
        &self,
        name: &[u8],
        kind: FileKind,
        precondition: Precondition,
        encoding: Encoding,
        original: Option<Lineage>,
    ) -> Result<Creation> {
        validate_name(name)?;
        self.get_sealer()?;
        let checked_name = name.to_vec();
        let check_name = move |tree: &Tree| {
            tree.check_active()?;
            Ok(precondition.check_entry(&checked_name, tree.get_entry(&checked_name)?.as_ref())?)
        };
        let pending = self.reserve_file(encoding, original, check_name).await?;
        if kind == FileKind::File && self.is_scratch().await? {
            pending.file.exclude_from_snapshots();
        }
        Ok(Creation {
            pending,
            name: name.to_vec(),
            kind,
            precondition,
            parent_names: None,
            links: Vec::new(),
        })
    }

    /// Creates a file, or a symbolic link whose target is `data`, unless `name` exists. It takes
    /// three round trips, or two in a series. For a larger file, call [`Directory::store_file`].
    pub async fn create_file(
        &self,
        name: &[u8],
        attributes: Attributes,
        data: impl Into<Bytes>,
    ) -> Result<(Entry, File, FileStatus)> {
        let (data, kind): (Bytes, _) = (data.into(), attributes.kind);
        let size = Some(data.len() as u64);
        let creation =
            self.begin_creation_with_size(name, kind, Precondition::Absent, size).await?;
        creation.write_and_link(attributes, data).await
    }

    /// Allocates a file, lets `write` commit its first version, and makes `name` its owning entry.
    pub async fn store_file(
        &self,
        name: &[u8],
        kind: FileKind,
        precondition: Precondition,
        write: impl AsyncFnOnce(&File) -> Result<WriteReceipt, ClientError>,
    ) -> Result<(File, WriteReceipt)> {
        self.begin_creation(name, kind, precondition).await?.store_and_link(write).await
    }

    /// Creates an empty subdirectory, unless `name` exists.
    pub async fn create_directory(
        &self,
        name: &[u8],
        attributes: Attributes,
    ) -> Result<(Entry, Self)> {
        self.create_directory_with(name, attributes, true).await
    }

    /// Like [`Self::create_directory`], but the subdirectory inherits nothing from this directory.
    pub async fn recreate_directory(
        &self,
        name: &[u8],
        attributes: Attributes,
    ) -> Result<(Entry, Self)> {
        self.create_directory_with(name, attributes, false).await
    }

    async fn create_directory_with(
        &self,
        name: &[u8],
        attributes: Attributes,
        inherits_settings: bool,
    ) -> Result<(Entry, Self)> {
        // The root changes now anyway. After a failure, the first change below it tries again.
        let create_schedule = async {
            if self.is_root() && self.is_writable() {
                drop(self.get_schedule_file().await);
            }
        };
        let creation = Box::pin(self.create_subdirectory(name, attributes, inherits_settings));
        tokio::join!(biased; creation, create_schedule).0
    }

    async fn create_subdirectory(
        &self,
        name: &[u8],
        mut attributes: Attributes,
        inherits_settings: bool,
    ) -> Result<(Entry, Self)> {
        let (kind, encoding) = (FileKind::Directory, self.directories.get_directory_encoding());
        let creation =
            Box::pin(self.allocate_creation(name, kind, Precondition::Absent, encoding, None))
                .await?;
        let file = creation.get_file().clone();
        if inherits_settings {
            let inherited = self.fetch_known_attributes().await?;
            attributes.is_scratch_directory |= inherited.is_scratch_directory;
            if attributes.profile == Profile::Default {
                attributes.profile = inherited.profile;
            }
        }
        let result = self.directories.format_directory(file, attributes, Some(&self.root)).await;
        creation.link_after_write(result).await
    }

    /// Schedules this directory, and returns the change that adds the creation record of `write_key`.
    pub(crate) async fn plan_creation_record(
        &self,
        write_key: &WriteKey,
    ) -> Result<impl Fn(&mut Tree) -> TreeResult<()> + Clone + Send + Sync + use<>> {
        let (key, secret) =
            (build_creation_key(write_key.get_file_id()), *write_key.expose_secret());
        self.schedule_reclamation().await?;
        let (sealer, now_ms) = (self.get_sealer()?.clone(), self.fetch_time_ms().await?);
        Ok(move |tree: &mut Tree| tree.put_creation(&key, secret, false, now_ms, &sealer))
    }

    async fn renew_creation(&self, key: Vec<u8>, write_secret: [u8; 32]) -> Result<()> {
        let (sealer, now_ms) = (self.get_sealer()?.clone(), self.fetch_time_ms().await?);
        let renew_record =
            move |tree: &mut Tree| match tree.has_unclaimed_creation(&key, &sealer)? {
                true => tree.put_creation(&key, write_secret, false, now_ms, &sealer),
                false => Ok(()),
            };
        self.shared.store.change_tree(renew_record).await
    }

    /// Claims the creation record of `file`, and deletes both. A file without a record may have a name.
    async fn delete_pending_file(&self, file: &File) -> Result<()> {
        let file_id = file.get_capability().get_file_id();
        if self.claim_creation(build_creation_key(file_id), None).await?.is_none() {
            return Ok(());
        }
        delete_file(file).await?;
        self.remove_creation(file_id).await
    }

    /// Claims the creation record at `key`, if it exists and has any `expected_value`. Returns the key
    /// of its file, which can then get no name.
    pub(crate) async fn claim_creation(
        &self,
        key: Vec<u8>,
        expected_value: Option<Bytes>,
    ) -> Result<Option<WriteKey>> {
        let (sealer, now_ms) = (self.get_sealer()?.clone(), self.fetch_time_ms().await?);
        // The claim has a new expiry time, so a failed deletion does not delay every command.
        let claim_record = move |tree: &mut Tree| {
            let is_expected = |value: &Bytes| expected_value.as_ref().is_none_or(|it| it == value);
            let Some(value) = tree.get_value(&key)?.filter(is_expected) else { return Ok(None) };
            let secret = sealer.unseal_value::<CreationRecord>(&value)?.write_secret;
            tree.put_creation(&key, secret, true, now_ms, &sealer)?;
            Ok(Some(WriteKey::from_secret(secret)))
        };
        self.apply_change(claim_record).await
    }

    pub(crate) async fn remove_creation(&self, file_id: FileId) -> Result<()> {
        self.apply_change(move |tree| tree.remove_value(&build_creation_key(file_id))).await
    }
}
