//! Commits an edit only while a name refers to the file.
//!
//! Data cannot wait in an intent, so the edit itself is the decision of this transaction. Its only
//! intent locks the entry, and a client that needs the entry aborts it with an empty version.

use std::time::Duration;

use tokio::time::timeout;
use truckee_client::{Edit, Error as ClientError, File, WriteReceipt};

use crate::backoff::Backoff;
use crate::decision::{Decision, Outcome};
use crate::entry::KeySpace;
use crate::intent::check_plan;
use crate::tree::Tree;
use crate::{Directory, Entry, Error, Result};

/// The wait for the removal of a lock after an unavailable commit. The outage may include the directory.
const UNLOCK_TIMEOUT: Duration = Duration::from_secs(1);

impl Directory {
    /// Like [`crate::Directories::commit_edit`] on the file of `entry`, but fails with
    /// [`Error::EntryChanged`] unless the name still refers to that file when the edit commits,
    /// and `parent_names` lead from the root to this directory just before that.
    ///
    /// It makes two versions of the directory. An indeterminate write is always one of the file.
    /// An edit that requires a direct successor gets a conflict after an empty version.
    pub async fn commit_to_entry(
        &self,
        parent_names: &[Vec<u8>],
        entry: &Entry,
        mut edit: Edit,
    ) -> Result<WriteReceipt> {
        if !entry.is_writable() {
            return Err(ClientError::PermissionDenied { required: "write" }.into());
        }
        self.check_bulk_change(&entry.name, None).await?;
        let file = self.open_file(entry).await?;
        let may_retry = edit.should_retry_conflicts() && edit.get_base_version().is_none();
        let (mut backoff, mut has_lost) = (Backoff::new(self.get_entropy()), false);
        loop {
            let lost_duration = has_lost.then(|| backoff.get_attempt_duration());
            let attempt =
                self.commit_under_lock(parent_names, entry, &file, edit.clone(), lost_duration);
            match Box::pin(attempt).await {
                Err(Error::Client(ClientError::Conflict { .. })) if may_retry => has_lost = true,
                // That version has ended the transaction, so the edit needs a new one.
                Err(Error::Client(ClientError::Rejected {
                    reason: Edit::EMPTY_VERSION_REASON,
                })) => {
                    if let Some(base) = edit.get_base_version() {
                        let current = base.get_next();
                        if edit.is_direct_successor_required() {
                            return Err(ClientError::Conflict { base, current }.into());
                        }
                        edit = edit.if_version(current);
                    }
                }
                result => return result,
            }
            backoff.wait_for_retry().await?;
        }
    }

    async fn commit_under_lock(
        &self,
        parent_names: &[Vec<u8>],
        entry: &Entry,
        file: &File,
        edit: Edit,
        lost_duration: Option<Duration>,
    ) -> Result<WriteReceipt> {
        let base = match edit.get_base_version() {
            Some(version) => version,
            None => {
                // Aborting a dead writer's lock makes a version, so it precedes the choice of `base`.
                self.read_settled_tree(None, |tree| tree.get_entry(&entry.name)).await?;
                // Any rival's version before the commit fails this attempt.
                let status = match lost_duration {
                    Some(duration) => file.reserve_turn_for(duration).await,
                    None => file.settle_writes().await,
                };
                status.map_err(|error| Error::from(error).into_definite())?.version
            }
        };
        // Nobody could abort a lock on a version that the file does not have yet.
        if edit.get_base_version().is_some() {
            let current = file.get_status().await?.version;
            if current != base {
                return Err(ClientError::Conflict { base, current }.into());
            }
        }
        let id = self.generate_transaction_id().await?;
        let decision =
            Decision { id, file: file.clone(), base_version: Some(base), commit_key: None };
        let (name, file_id) = (entry.name.clone(), entry.file_id);
        let lock_entry = move |tree: &mut Tree| {
            check_plan(tree.get_entry(&name)?.is_some_and(|stored| stored.file_id == file_id))?;
            tree.check_active()?;
            tree.lock_value(&KeySpace::Name.build_key(&name))
        };
        let keys = self.write_intents(&decision, lock_entry).await?;
        let keys = keys.ok_or_else(|| Error::EntryChanged(entry.name.clone()))?;
        let commit = async {
            self.check_path(parent_names).await?;
            Ok(self.directories.commit_edit(file, edit.require_direct_successor(base)).await?)
        };
        let result: Result<_> = commit.await;
        let unlock = self.apply_intents(keys, id, Outcome::Aborted);
        match &result {
            // The edit may still commit, so its lock stays.
            Err(error) if error.is_indeterminate() => {}
            Err(error) if error.is_unavailable() => drop(timeout(UNLOCK_TIMEOUT, unlock).await),
            _ => drop(unlock.await),
        }
        result
    }
}
