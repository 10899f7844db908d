//! Changes several files atomically.
//!
//! 1. Each participant gets intents, in the version that checks its conditions.
//! 2. One write to the decision record commits or aborts them all.
//! 3. The intents are replaced with their final values. Whoever meets one can do that.
//!
//! Directories are prepared in the order of their ids and a regular file last, so transactions do not
//! wait for each other in a cycle. A change to one directory needs none of this, and is one version.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::{self, StreamExt};
use truckee_client::{Capability, Edit, Error as ClientError, Expiry, File, FileId, Version};
use truckee_format::WriteKey;

use crate::ancestry::DirectoryMove;
use crate::creation::PendingFile;
use crate::decision::{CommitKey, Decision, Outcome, derive_public_record_key};
use crate::file_intent::{add_rename_label, apply_file_intent, derive_record_key};
use crate::pending_change::UndecidedChange;
use crate::purge::MAX_CONCURRENT_FILES;
use crate::transaction_id::set_start_time;
use crate::tree::{Tree, TreeResult};
use crate::tree_removal::TreeStep;
use crate::{BulkOperation, Directories, Directory, Error, Result};

type Step = Arc<dyn Fn(&mut Tree) -> TreeResult<()> + Send + Sync>;

/// What a transaction does to a regular file.
pub(crate) struct FileStep {
    pub(crate) file: File,
    pub(crate) name: Vec<u8>,
    pub(crate) expected_version: Option<Version>,
    /// Whether the file enters the trash or leaves it.
    pub(crate) is_replaced: bool,
}

impl FileStep {
    /// Returns the version that has the intent, unless the file is deleted.
    pub(crate) async fn write_intent(
        &self,
        directories: &Directories,
        decision: &Decision,
    ) -> Result<Option<Version>> {
        let edit = match self.expected_version {
            Some(version) => Edit::new().if_version(version),
            None => Edit::new().retry_on_conflict(),
        };
        match directories.write_file_intent(&self.file, edit, decision, self.is_replaced).await {
            Ok(receipt) => Ok(Some(receipt.version)),
            Err(ClientError::Deleted) if self.expected_version.is_none() => Ok(None),
            Err(ClientError::Conflict { .. } | ClientError::Deleted) => {
                Err(Error::EntryChanged(self.name.clone()))
            }
            Err(error) => Err(error.into()),
        }
    }
}

/// A condition on the bytes of a regular file that a transaction renames.
///
/// A version of the file checks it after the directories have their intents. A writer that finds
/// this version can therefore learn the outcome from [`Directory::find_settled_entry`].
pub(crate) struct ContentCheck {
    /// A handle from [`File::to_content_exclusive`].
    pub(crate) file: File,
    pub(crate) name: Vec<u8>,
    /// The high bits of the transaction's ID.
    pub(crate) label: u64,
}

/// The result of [`Transaction::commit`].
#[derive(PartialEq, Eq)]
pub(crate) enum Attempt {
    Committed,
    /// Nothing changed, and the caller plans again.
    Aborted {
        /// The regular file's version, if only this transaction has advanced it.
        file_version: Option<Version>,
    },
}

/// A planned change.
pub(crate) struct Transaction {
    /// The participant that owns the decision record until the decision.
    home: Directory,
    steps: BTreeMap<FileId, (Directory, Vec<Step>)>,
    pub(crate) file_step: Option<FileStep>,
    /// Whether `file_step` takes a file with the mark of `recode` out of the trash.
    pub(crate) restores_recoded_file: bool,
    pub(crate) tree_step: Option<TreeStep>,
    /// A file that gets an empty version once the directories have their intents.
    pub(crate) fenced_file: Option<File>,
    pub(crate) content_check: Option<ContentCheck>,
    pub(crate) directory_move: Option<DirectoryMove>,
    /// Whether full servers take the decision record, which is never freed, from their reserve.
    pub(crate) uses_reserve: bool,
}

/// The intents that a transaction has written.
#[derive(Default)]
pub(crate) struct Intents {
    pub(crate) keys: Vec<(Directory, BTreeSet<Bytes>)>,
    file_version: Option<Version>,
    /// The files that a [`TreeStep`] may have marked.
    pub(crate) tree_files: Vec<Capability>,
}

fn combine_steps(steps: &[Step]) -> impl Fn(&mut Tree) -> TreeResult<()> + Clone + use<> {
    let steps = steps.to_vec();
    move |tree| steps.iter().try_for_each(|step| step(tree))
}

impl Transaction {
    pub(crate) fn new(home: &Directory) -> Self {
        let (steps, file_step, content_check, directory_move) = Default::default();
        Self {
            home: home.clone(),
            steps,
            file_step,
            tree_step: None,
            fenced_file: None,
            content_check,
            directory_move,
            uses_reserve: true,
            restores_recoded_file: false,
        }
    }

    /// Adds `step` after the earlier steps of `directory`. It may run many times.
    pub(crate) fn add_step(
        &mut self,
        directory: &Directory,
        step: impl Fn(&mut Tree) -> TreeResult<()> + Send + Sync + 'static,
    ) {
        let entry = self.steps.entry(directory.get_file_id());
        entry.or_insert_with(|| (directory.clone(), Vec::new())).1.push(Arc::new(step));
    }

    /// Applies all steps or none.
    pub(crate) fn commit(self) -> BoxFuture<'static, Result<Attempt>> {
        Box::pin(async move {
            if self.steps.len() > 1 || self.file_step.is_some() || self.content_check.is_some() {
                return self.commit_with_intents().await;
            }
            let (directory, steps) = self.steps.values().next().expect("a transaction has a step");
            let (change, expiry) = (combine_steps(steps), self.home.expiry.clone());
            let pool = directory.directories.get_client().get_pool().clone();
            let change = move |tree: &mut Tree| {
                if let Some(time) = expiry.as_ref().map(Expiry::compute_time) {
                    if time <= pool.get_boot_time() {
                        return Err(Error::from(Expiry::ERROR).into());
                    }
                    tree.limit_expiry(time);
                    tree.lease_expiries.extend(expiry.clone().filter(Expiry::has_leases));
                }
                change(tree)
            };
            Ok(match directory.run_change(None, change).await? {
                Some(()) => Attempt::Committed,
                None => Attempt::Aborted { file_version: None },
            })
        })
    }

    async fn commit_with_intents(self) -> Result<Attempt> {
        self.recall_cache_leases();
        let (decision, record) = match self.create_record().await.map_err(Error::into_definite)? {
            Some(created) => created,
            None => return Ok(Attempt::Aborted { file_version: None }),
        };
        let mut intents = Intents::default();
        match self.write_intents(&decision, &mut intents).await.map_err(Error::into_definite) {
            Ok(true) => {
                let key = decision.commit_key.expect("the coordinator has the key");
                self.decide_and_apply(decision, record, intents, Outcome::Committed(key)).await
            }
            Ok(false) => self.decide_and_apply(decision, record, intents, Outcome::Aborted).await,
            Err(error) => {
                let abort = self.decide_and_apply(decision, record, intents, Outcome::Aborted);
                let task = tokio::spawn(abort);
                // During an outage, waiting would only add a second timeout.
                if !error.is_unavailable() {
                    let _ = task.await;
                }
                Err(error)
            }
        }
    }

    /// Starts to recall the participants' cache leases, so that the waits for their holders overlap
    /// each other and the creation of the decision record. Without it, each write would recall its own.
    fn recall_cache_leases(&self) {
        let directories = self.steps.values().map(|(directory, _)| directory.get_file());
        let files = (directories.chain(self.file_step.as_ref().map(|step| &step.file)))
            .chain(self.content_check.as_ref().map(|check| &check.file));
        for file in files {
            let file = file.clone();
            tokio::spawn(async move { file.recall_cache_leases().await });
        }
    }

    /// Creates the decision record. Returns `None` if it was reclaimed at once.
    async fn create_record(&self) -> Result<Option<(Decision, PendingFile)>> {
        let entropy = self.home.get_entropy();
        let file_key =
            self.file_step.as_ref().and_then(|step| step.file.get_capability().get_write_key());
        let operation = self.home.directories.get_bulk_operation();
        let label = (self.content_check.as_ref().map(|check| check.label))
            .or(operation.filter(|_| self.file_step.is_some()).map(BulkOperation::to_label));
        // A reader of a recoded file has no write key from which to derive the record's.
        let is_public = self.tree_step.is_some()
            || ((self.restores_recoded_file || label == Some(BulkOperation::Recode.to_label()))
                && self.home.directories.get_feature_level() >= 1);
        let label = label.filter(|_| !is_public);
        let (mut ids, time_ms) = (BTreeMap::new(), self.home.fetch_time_ms().await?);
        let mut generate_key = || {
            let commit_key = is_public.then(|| CommitKey(entropy.generate_bytes()));
            let id =
                commit_key.map_or_else(|| entropy.generate_u128(), CommitKey::derive_public_id);
            let id = set_start_time(id, time_ms);
            let id = label.map_or(id, |label| add_rename_label(id, label));
            let key = match file_key {
                _ if is_public => derive_public_record_key(id),
                Some(file_key) => derive_record_key(file_key, id),
                None => WriteKey::generate(entropy),
            };
            ids.insert(key.get_file_id(), (id, commit_key));
            key
        };
        let (client, encoding) =
            (self.home.directories.get_client(), self.home.get_file().get_encoding());
        // With a server draining or lost, the directory's own counts may no longer fit the roster.
        let mut result =
            client.allocate_file_with_keys(encoding, self.uses_reserve, &mut generate_key).await;
        if matches!(result, Err(ClientError::Placement(_))) {
            let encoding = encoding.with_adaptive_counts();
            result =
                client.allocate_file_with_keys(encoding, self.uses_reserve, generate_key).await;
        }
        let file = result?;
        let record = PendingFile::record_file(&self.home, file.clone()).await?;
        // Servers discard a file without a version, and no intent may name a file that can vanish.
        match file.commit(Edit::new()).await {
            Err(ClientError::Deleted | ClientError::Conflict { .. }) => return Ok(None),
            result => result?,
        };
        let (id, commit_key) = ids[&file.get_capability().get_file_id()];
        let commit_key = commit_key.or_else(|| Some(CommitKey(entropy.generate_bytes())));
        Ok(Some((Decision { id, file, base_version: None, commit_key }, record)))
    }

    /// Step 1. Returns whether the plan was current.
    async fn write_intents(&self, decision: &Decision, intents: &mut Intents) -> Result<bool> {
        for (directory, steps) in self.steps.values() {
            match directory.write_intents(decision, combine_steps(steps)).await? {
                Some(keys) => intents.keys.push((directory.clone(), keys)),
                None => return Ok(false),
            }
        }
        if let Some(directory_move) = &self.directory_move
            && !directory_move.check_for_cycle(decision.id).await?
        {
            return Ok(false);
        }
        if let Some(file) = &self.fenced_file {
            file.commit(Edit::new().retry_on_conflict().ignore_leases()).await?;
        }
        if let Some(tree_step) = &self.tree_step {
            Box::pin(tree_step.write_intents(decision, intents)).await?;
        }
        let directories = &self.home.directories;
        if let Some(ContentCheck { file, name, .. }) = &self.content_check {
            match directories.mark_rename_source(file, decision.id).await {
                Err(ClientError::Conflict { .. } | ClientError::Deleted) => {
                    return Err(Error::EntryChanged(name.clone()));
                }
                result => result?,
            };
        }
        let Some(step) = &self.file_step else { return Ok(true) };
        intents.file_version = step.write_intent(directories, decision).await?;
        // Whoever locks a main file after this check finds the mark on its journal.
        if step.is_replaced && directories.get_bulk_operation().is_some() {
            Box::pin(self.home.check_any_lease(&step.name, None)).await?;
        }
        Ok(true)
    }

    fn set_replaced_locally(&self, outcome: Outcome) {
        if let Some(step) = &self.file_step {
            let is_replaced = step.is_replaced && outcome.is_committed();
            let file_id = step.file.get_capability().get_file_id();
            self.home.directories.set_replaced_locally(&file_id, is_replaced);
        }
    }

    /// Step 2.
    async fn decide_outcome(&self, decision: &Decision, proposed: Outcome) -> Result<Outcome> {
        if proposed == Outcome::Aborted {
            let result = decision.propose_outcome(proposed).await;
            return result.map_err(|error| Error::from(error).into_definite());
        }
        // A local writer may learn the outcome before this task does.
        self.set_replaced_locally(proposed);
        let result = match decision.propose_before(proposed, self.home.expiry.clone()).await {
            Err(ClientError::Indeterminate { cause, .. }) => {
                let result = decision.propose_before(proposed, self.home.expiry.clone()).await;
                Ok(result.map_err(|_| {
                    let key = decision.file.get_capability().get_write_key();
                    let record_secret = *key.expect("the coordinator has the key").expose_secret();
                    let (home, cause) = (&self.home, Error::Client(cause.into()));
                    let change = UndecidedChange::Transaction { record_secret };
                    change.build_error(home.get_file(), home.get_entropy(), cause)
                })?)
            }
            result => result,
        };
        self.set_replaced_locally(*result.as_ref().unwrap_or(&Outcome::Aborted));
        Ok(result?)
    }

    /// Steps 2 and 3. A failure of step 3 leaves intents for others, and changes no result.
    async fn decide_and_apply(
        self,
        decision: Decision,
        record: PendingFile,
        intents: Intents,
        proposed: Outcome,
    ) -> Result<Attempt> {
        let (id, outcome) = (decision.id, self.decide_outcome(&decision, proposed).await?);
        let apply_in_directories = stream::iter(intents.keys)
            .map(|(directory, keys): (Directory, _)| async move {
                directory.apply_intents(keys, id, outcome).await
            })
            .buffered(MAX_CONCURRENT_FILES)
            .count();
        let apply_in_file = async {
            let (step, intent_version) = self.file_step.as_ref().zip(intents.file_version)?;
            let version = apply_file_intent(&step.file, id, outcome).await.ok()?.version;
            (version == intent_version.get_next()).then_some(version)
        };
        let (_, _, file_version) =
            tokio::join!(biased; apply_in_directories, record.remove_record(), apply_in_file);
        if !outcome.is_committed() {
            Box::pin(self.home.directories.clear_aborted_marks(intents.tree_files, id)).await;
        }
        Ok(match outcome {
            Outcome::Committed(_) => Attempt::Committed,
            Outcome::Aborted => Attempt::Aborted { file_version },
        })
    }
}
