//! Finds the outcome of an indeterminate write.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use truckee_format::{ProposalKind, SignedRoot, Version};
use truckee_protocol::Refusal;
use truckee_quorum::{Failure, Unavailable};

use crate::write::{find_root, has_left_history};
use crate::{ContentId, Edit, Error, File, PendingWrite, Result, WriteReceipt};

const RETRY_DELAY: Duration = Duration::from_millis(100);

impl File {
    /// Returns whether an indeterminate write was applied. The answer is final.
    ///
    /// If its version is still open, this decides it, which needs a write capability and may commit
    /// the write or a version that changes nothing.
    ///
    /// # Errors
    ///
    /// [`Error::Indeterminate`] again if too few servers answer, and the permanent
    /// [`Error::OutcomeUnknown`] if the version is older than the servers' history. After any error,
    /// the outcome is still unknown.
    pub async fn resolve_write(&self, pending: PendingWrite) -> Result<bool> {
        Ok(self.resolve_write_until(pending, Instant::now()).await?.is_some())
    }

    /// Like [`File::resolve_write`], but tries again after transient errors until `deadline`, and
    /// returns the receipt of an applied write. Its size is that of the write's version.
    pub async fn resolve_write_until(
        &self,
        pending: PendingWrite,
        deadline: Instant,
    ) -> Result<Option<WriteReceipt>> {
        pending.check_file(self.shared.remote.get_file_id())?;
        let root = loop {
            match self.close_version(pending).await {
                Ok(root) => break root,
                Err(error) if error.is_transient() && Instant::now() < deadline => {
                    sleep(RETRY_DELAY).await
                }
                Err(Error::Unavailable(cause) | Error::Indeterminate { cause, .. }) => {
                    return Err(Error::Indeterminate { pending, cause });
                }
                // These errors say that nothing was written, which holds only for the empty version.
                Err(Error::DiskFull { full_count }) => {
                    return Err(self.build_unresolved_error(
                        pending,
                        Refusal::DiskFull,
                        full_count,
                    ));
                }
                Err(Error::Contended { .. } | Error::Overloaded) => {
                    let refusal = Refusal::Overloaded("concurrent writes of this file".into());
                    let member_count = self.shared.remote.get_placement().members.len();
                    return Err(self.build_unresolved_error(pending, refusal, member_count));
                }
                // A tombstone drops the whole history.
                Err(Error::Deleted) => return Err(Error::OutcomeUnknown { pending }),
                Err(error) => return Err(error),
            }
        };
        let (version, size, content_id) = (root.version, root.size, ContentId::from_root(&root));
        Ok((root.write_id == pending.write_id).then_some(WriteReceipt {
            version,
            size,
            content_id,
            retained_version: None,
            has_full_servers: false,
        }))
    }

    /// Returns [`Error::Indeterminate`] for a resolution that `refusal_count` members have refused.
    fn build_unresolved_error(
        &self,
        pending: PendingWrite,
        refusal: Refusal,
        refusal_count: usize,
    ) -> Error {
        let cause = Unavailable {
            operation: "finishing the write",
            needed_count: self.shared.remote.get_placement().quorums.write.into(),
            usable_count: 0,
            failures: vec![("a member".into(), Failure::Refused(refusal)); refusal_count],
        };
        Error::Indeterminate { pending, cause }
    }

    /// Returns the committed root of the version of `pending`, after proposing an empty one if it has
    /// none.
    async fn close_version(&self, pending: PendingWrite) -> Result<Arc<SignedRoot>> {
        let (remote, version) = (&self.shared.remote, pending.version);
        match self.get_write_key() {
            // A takeover finishes a pending proposal sooner than the servers' recovery does.
            Ok(_) => remote.refresh_highest_root(self.get_deadline()).await?,
            Err(_) => drop(remote.read_latest(None, self.get_deadline()).await?),
        }
        if remote.get_highest_version() < version {
            let edit = Edit::new().if_version(Version(version.0 - 1)).ignore_leases();
            // An exclusive handle must recognize the empty version as its own.
            match self.get_writer()?.commit_edit(edit, self.precondition.clone()).await {
                // Full disks refuse only this edit. Its takeover may have finished the pending write.
                Ok(_) | Err(Error::Deleted | Error::DiskFull { .. }) => {}
                Err(Error::Conflict { current, .. }) if current >= version => {}
                Err(error) => return Err(error),
            }
        }
        let root = find_root(remote, version, self.shared.timeout).await.map_err(|error| {
            // A deleted file's shares do not restore the roots that a move or a lost disk has dropped.
            let is_denied = remote.get_highest_root().is_some_and(|root| root.deleted)
                && remote.get_placement().quorums.is_write_quorum(error.denying_shares);
            match Error::from(error) {
                Error::Unavailable(_) if is_denied || has_left_history(remote, version) => {
                    Error::OutcomeUnknown { pending }
                }
                error => error,
            }
        })?;
        // The answer acknowledges the write. A later version proves that a write quorum has this root.
        if remote.get_highest_version() == version {
            remote.wait_until_confirmed(&root, None, self.get_deadline()).await?;
            // Readers return a three-round root at once, but two racks may hold all its copies.
            if root.kind == ProposalKind::Confirmed && root.write_id == pending.write_id {
                remote.commit_root(&root, None, self.get_deadline()).await?;
            }
            if let Ok(key) = self.get_write_key() {
                remote.publish_finality(&root, key.get_signing_key());
            }
        }
        if root.write_id == pending.write_id {
            remote.wait_until_stored(&root, self.get_deadline()).await?;
        }
        Ok(root)
    }
}
