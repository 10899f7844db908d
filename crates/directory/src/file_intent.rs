//! A regular file's part in a transaction: a suffix of its metadata that every writer checks.
//!
//! Metadata has no room for a sealed capability, so the key of the decision record derives from the
//! file's write key and the transaction's id. A tree removal or a `recode` has a public record.

use std::sync::Arc;

use parking_lot::Mutex;
use truckee_client::{
    Capability, Edit, Error, File, FileId, FileStatus, MAX_METADATA_BYTES, Result, Retention,
    Version, WriteReceipt,
};
use truckee_format::{WriteKey, encode_to_vec};

use crate::attributes::raise_change_time;
use crate::decision::{
    DECISION_TIMEOUT, Decision, Outcome, TransactionId, derive_public_record_key,
};
use crate::file_leases::commit_despite_shared_leases;
use crate::intent::Outcomes;
use crate::{BulkOperation, Directories};

/// Ends the suffix: a tag and the format version.
const MAGIC: [u8; 10] = *b"tk-intent\x02";
/// The same for a transaction with a public record, from feature level 1 on.
const PUBLIC_MAGIC: [u8; 10] = *b"tk-intent\x03";
/// The same for a `recode` or a restore of its original, whose outcome every reader of the file must learn.
const PUBLIC_RECODE_MAGIC: [u8; 10] = *b"tk-intent\x04";
pub(crate) const SUFFIX_BYTES: usize = size_of::<TransactionId>() + 2 + MAGIC.len();
/// Without the mark, later writes would go to the trash.
const NO_ROOM_REASON: &str =
    "a file with over 100 bytes of metadata cannot be marked as replaced; remove it first";

/// Whether a file counts as replaced, for each outcome of the transaction `id`. If both are equal,
/// the state is final.
#[derive(Clone, Copy, Default)]
pub(crate) struct FileState {
    id: TransactionId,
    was_replaced: bool,
    is_replaced: bool,
    /// Whether a rename has ever checked the file's bytes. It is stored as a suffix in
    /// which both other flags are false.
    is_rename_source: bool,
    /// The operation, if its transaction has a public record: the removal of a whole tree, or a `recode`.
    public_operation: Option<BulkOperation>,
}

/// Returns the last [`crate::Directory::rename_entry_if`] that has checked the file of `status`. The
/// file may have lost its name in it, which [`crate::Directory::find_settled_entry`] tells.
pub fn find_rename_id(status: &FileStatus) -> Option<RenameId> {
    let state = FileState::split_metadata(&status.metadata).1;
    state.is_rename_source.then_some(RenameId(state.id))
}

/// Identifies the last [`crate::Directory::rename_entry_if`] that has checked a file.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct RenameId(TransactionId);

/// The low bits of a [`RenameId`], which are a time and random bits. The higher ones are its label.
const RANDOM_BIT_COUNT: u32 = 64;
/// The low bits of a label, which are a hash of the source. The higher ones are a version.
const SOURCE_BIT_COUNT: u32 = 24;

/// Returns the label of a rename of the entry `name` that was planned at `version` of `directory_id`.
pub(crate) fn build_rename_label(directory_id: FileId, name: &[u8], version: Version) -> u64 {
    let hash = blake3::keyed_hash(&directory_id.0.0, name);
    let [first, second, third, ..] = *hash.as_bytes();
    version.0 << SOURCE_BIT_COUNT | u64::from(u32::from_le_bytes([first, second, third, 0]))
}

/// Replaces the high bits of the random `id` with `label`.
pub(crate) fn add_rename_label(id: TransactionId, label: u64) -> TransactionId {
    u128::from(label) << RANDOM_BIT_COUNT | u128::from(id as u64)
}

impl RenameId {
    /// Returns the version of `directory_id` at which the rename was planned, if its source was the
    /// entry `name` there. That orders the renames of one name.
    pub fn find_directory_version(self, directory_id: FileId, name: &[u8]) -> Option<Version> {
        let label = (self.0 >> RANDOM_BIT_COUNT) as u64;
        let version = Version(label >> SOURCE_BIT_COUNT);
        (build_rename_label(directory_id, name, version) == label).then_some(version)
    }

    /// Removes this ID from `file`, whose rename was undone. It keeps any later one.
    pub async fn remove_from_file(self, file: &File) -> Result<()> {
        let edit = Edit::new().update_metadata(move |metadata| {
            Ok(match FileState::split_metadata(metadata) {
                (body, state) if state.is_rename_source && state.id == self.0 => body.to_vec(),
                _ => metadata.to_vec(),
            })
        });
        file.commit(edit.retry_on_conflict().ignore_leases()).await.map(drop)
    }
}

impl FileState {
    /// Separates the state from the application's metadata.
    pub(crate) fn split_metadata(metadata: &[u8]) -> (&[u8], Self) {
        let (body, suffix) = metadata.split_at(metadata.len().saturating_sub(SUFFIX_BYTES));
        match borsh::from_slice(suffix) {
            Ok((
                id,
                was_replaced,
                is_replaced,
                magic @ (MAGIC | PUBLIC_MAGIC | PUBLIC_RECODE_MAGIC),
            )) => {
                let public_operation = match magic {
                    PUBLIC_MAGIC => Some(BulkOperation::Mirror),
                    PUBLIC_RECODE_MAGIC => Some(BulkOperation::Recode),
                    _ => None,
                };
                let state = Self {
                    id,
                    was_replaced,
                    is_replaced,
                    is_rename_source: false,
                    public_operation,
                };
                (body, Self { is_rename_source: state.is_live(), ..state })
            }
            _ => (metadata, Self::default()),
        }
    }

    /// Appends the state to `body`. Another application's metadata may leave no room for a [`RenameId`].
    pub(crate) fn append_to(self, mut body: Vec<u8>) -> Vec<u8> {
        if (!self.is_live() || self.is_rename_source)
            && body.len() + SUFFIX_BYTES <= MAX_METADATA_BYTES
        {
            let magic = match self.public_operation.filter(|_| !self.is_live()) {
                Some(BulkOperation::Mirror) => PUBLIC_MAGIC,
                Some(BulkOperation::Recode) => PUBLIC_RECODE_MAGIC,
                None => MAGIC,
            };
            body.extend(encode_to_vec(&(self.id, self.was_replaced, self.is_replaced, magic)));
        }
        body
    }

    /// Returns whether the file is neither replaced nor in a transaction.
    pub(crate) fn is_live(self) -> bool {
        !self.was_replaced && !self.is_replaced
    }

    /// Returns whether the state depends on the outcome of a transaction.
    pub(crate) fn is_pending(self) -> bool {
        self.was_replaced != self.is_replaced
    }

    /// Returns the operation that has displaced the file, or that is deciding to.
    pub(crate) fn find_bulk_operation(self) -> Option<BulkOperation> {
        self.public_operation
            .or(BulkOperation::from_label((self.id >> RANDOM_BIT_COUNT) as u64))
            .filter(|_| !self.is_live())
    }

    fn apply_outcome(self, outcome: Outcome) -> Self {
        let is_replaced = if outcome.is_committed() { self.is_replaced } else { self.was_replaced };
        Self { was_replaced: is_replaced, is_replaced, ..self }
    }

    /// Returns `next`, unless the file stays replaced. Its mark then keeps the ID of the transaction that has
    /// displaced it, which a restore and the refusals of a bulk command depend on.
    fn advance_state(self, next: Self) -> Self {
        if self.is_replaced && next.is_replaced { self } else { next }
    }

    /// Returns the final state, unless it depends on an outcome that is not in `outcomes`.
    fn resolve_state(self, outcomes: &Outcomes) -> Option<Self> {
        if self.was_replaced == self.is_replaced {
            return Some(self);
        }
        outcomes.get(&self.id).map(|outcome| self.apply_outcome(*outcome))
    }
}

pub(crate) fn derive_record_key(file_key: &WriteKey, id: TransactionId) -> WriteKey {
    let key = file_key.derive_key("truckee/2/decision-record");
    WriteKey::from_secret(blake3::keyed_hash(&key, &id.to_le_bytes()).into())
}

/// Makes the intent of the transaction `id` final. It fails if another writer already has.
pub(crate) async fn apply_file_intent(
    file: &File,
    id: TransactionId,
    outcome: Outcome,
) -> Result<WriteReceipt> {
    update_mark(file, id, move |state| state.apply_outcome(outcome)).await
}

/// Makes `file` live. It fails unless the file has the mark of the transaction `id`, pending or final.
pub(crate) async fn remove_mark(file: &File, id: TransactionId) -> Result<WriteReceipt> {
    update_mark(file, id, |_| FileState::default()).await
}

async fn update_mark(
    file: &File,
    id: TransactionId,
    update_state: impl Fn(FileState) -> FileState + Send + Sync + 'static,
) -> Result<WriteReceipt> {
    let edit =
        Edit::new().update_metadata(move |metadata| match FileState::split_metadata(metadata) {
            (body, state) if state.id == id => Ok(update_state(state).append_to(body.to_vec())),
            _ => Err(Error::Rejected { reason: "the intent is already applied" }),
        });
    file.commit(edit.retry_on_conflict().ignore_leases()).await
}

impl Directories {
    /// Like [`File::commit`], for a regular file that a directory may own. Every interface saves through
    /// it. It takes no further round trip unless a transaction involves the file.
    ///
    /// The default of [`Edit::retain_parent`] is [`Retention::Always`] here.
    ///
    /// # Errors
    ///
    /// [`Error::Replaced`] if the file is in the trash because another one took its name. A file
    /// that these `Directories` replaced stays writable for them while it has a [`crate::FileHold`].
    pub async fn commit_edit(&self, file: &File, edit: Edit) -> Result<WriteReceipt> {
        let (directories, file_id) = (self.clone(), file.get_capability().get_file_id());
        let check_state =
            move |state: FileState| directories.is_writable(&file_id, state).then_some(state);
        self.commit_with_state(file, edit, check_state).await
    }

    /// Like [`File::keep_version`], with the errors of [`Self::commit_edit`].
    pub async fn keep_version(&self, file: &File, name: &str) -> Result<Version> {
        Ok(Version(self.commit_edit(file, file.build_naming_edit(name)?).await?.version.0 - 1))
    }

    /// Ends the retention of `version`, or of all versions for `None`, with the errors of
    /// [`Self::commit_edit`].
    pub async fn delete_versions(&self, file: &File, version: Option<Version>) -> Result<()> {
        self.commit_edit(file, Edit::from_version_deletion(version)).await.map(drop)
    }

    /// Like [`Self::commit_edit`], but on top of a version that has a [`RenameId`], it
    /// fails with [`Error::Replaced`] unless `has_name` returns `true` for that version's rename.
    /// `checked_id` is a rename for which it already has.
    pub async fn commit_edit_if_named<F: Future<Output = crate::Result<bool>>>(
        &self,
        file: &File,
        edit: Edit,
        mut checked_id: Option<RenameId>,
        has_name: impl Fn(RenameId) -> F,
    ) -> Result<WriteReceipt> {
        let file_id = file.get_capability().get_file_id();
        loop {
            let unchecked_id = Arc::new(Mutex::new(None));
            let check_state = {
                let (directories, unchecked_id) = (self.clone(), unchecked_id.clone());
                move |state: FileState| {
                    let id = Some(RenameId(state.id))
                        .filter(|id| state.is_rename_source && checked_id != Some(*id));
                    *unchecked_id.lock() = id;
                    (id.is_none() && directories.is_writable(&file_id, state)).then_some(state)
                }
            };
            match self.commit_with_state(file, edit.clone(), check_state).await {
                Err(Error::Replaced) => {}
                result => return result,
            }
            let id = unchecked_id.lock().ok_or(Error::Replaced)?;
            match Box::pin(has_name(id)).await.map_err(crate::Error::into_definite) {
                Ok(true) => checked_id = Some(id),
                Err(crate::Error::Client(error)) => return Err(error),
                Ok(false) | Err(_) => return Err(Error::Replaced),
            }
        }
    }

    /// Fails as [`Self::commit_edit`] would on the version of `status`. It takes no round trip unless
    /// a transaction involves that version.
    pub async fn check_writable(&self, file: &File, status: &FileStatus) -> Result<()> {
        let mut state = FileState::split_metadata(&status.metadata).1;
        if state.is_pending() {
            state = state.apply_outcome(Box::pin(self.force_file_outcome(file, state)).await?);
        }
        let file_id = file.get_capability().get_file_id();
        self.is_writable(&file_id, state).then_some(()).ok_or(Error::Replaced)
    }

    fn is_writable(&self, file_id: &FileId, state: FileState) -> bool {
        !state.is_replaced || self.is_replaced_locally(file_id)
    }

    /// Commits `edit` with an intent to make the file replaced or live.
    pub(crate) async fn write_file_intent(
        &self,
        file: &File,
        edit: Edit,
        decision: &Decision,
        is_replaced: bool,
    ) -> Result<WriteReceipt> {
        let edit = if is_replaced { edit } else { edit.ignore_leases() };
        // A restore has a public record only for a recoded file, which stays one after an abort.
        let operation =
            if is_replaced { self.get_bulk_operation() } else { Some(BulkOperation::Recode) };
        let (id, public_operation) =
            (decision.id, operation.filter(|_| decision.has_public_record()));
        let add_intent =
            move |state| Some(FileState { id, is_replaced, public_operation, ..state });
        let commit = |edit| self.commit_with_state(file, edit, add_intent);
        if self.get_bulk_operation().is_some() {
            return commit(edit).await;
        }
        commit_despite_shared_leases(file, edit, commit).await
    }

    /// Commits a version whose [`RenameId`] is the transaction `id`.
    pub(crate) async fn mark_rename_source(
        &self,
        file: &File,
        id: TransactionId,
    ) -> Result<WriteReceipt> {
        let add_mark = move |state| Some(FileState { id, is_rename_source: true, ..state });
        let commit = |edit| self.commit_with_state(file, edit, add_mark);
        commit_despite_shared_leases(file, Edit::new(), commit).await
    }

    /// Commits `edit` with the state that `update_state` computes from the file's final state.
    /// `None` refuses a replaced file.
    async fn commit_with_state(
        &self,
        file: &File,
        edit: Edit,
        update_state: impl Fn(FileState) -> Option<FileState> + Clone + Send + Sync + 'static,
    ) -> Result<WriteReceipt> {
        let edit = edit.set_default_retention(Retention::Always).ignore_replacement_mark();
        let mut outcomes = Outcomes::new();
        loop {
            let undecided_state = Arc::new(Mutex::new(None));
            let attempt = edit.clone().update_metadata({
                let (edit, outcomes) = (edit.clone(), outcomes.clone());
                let (update_state, undecided_state) =
                    (update_state.clone(), undecided_state.clone());
                let correct_clock = file.build_clock_correction();
                move |metadata| {
                    let (body, state) = FileState::split_metadata(metadata);
                    let final_state = state.resolve_state(&outcomes);
                    *undecided_state.lock() = final_state.is_none().then_some(state);
                    let state = final_state.ok_or(Error::Replaced)?;
                    let state = state.advance_state(update_state(state).ok_or(Error::Replaced)?);
                    // The caller may pass on metadata that it has read, suffix included.
                    let metadata = raise_change_time(edit.compute_metadata(body)?, correct_clock());
                    let body = FileState::split_metadata(&metadata).0;
                    if !state.is_live() && body.len() + SUFFIX_BYTES > MAX_METADATA_BYTES {
                        return Err(Error::Rejected { reason: NO_ROOM_REASON });
                    }
                    Ok(state.append_to(body.to_vec()))
                }
            });
            match file
                .commit(attempt.set_metadata_commutative(edit.is_metadata_commutative()))
                .await
            {
                Err(Error::Replaced) => {}
                result => return result,
            }
            let state = undecided_state.lock().ok_or(Error::Replaced)?;
            outcomes.insert(state.id, Box::pin(self.force_file_outcome(file, state)).await?);
        }
    }

    async fn force_file_outcome(&self, file: &File, state: FileState) -> Result<Outcome> {
        let id = state.id;
        let capability = Capability::Write(match file.get_capability().get_write_key() {
            _ if state.public_operation.is_some() => derive_public_record_key(id),
            Some(file_key) => derive_record_key(file_key, id),
            None => return Err(Error::PermissionDenied { required: "write" }),
        });
        let force_outcome = async {
            let file = self.get_client().open_file(&capability).await?;
            Decision { id, file, base_version: None, commit_key: None }
                .force_outcome(self, DECISION_TIMEOUT)
                .await
        };
        // The caller's own edit has not left this process.
        match force_outcome.await.map_err(Error::into_definite) {
            Err(Error::Deleted) => Ok(Outcome::Aborted),
            result => result,
        }
    }
}
