//! The one write that decides a transaction, and how others read or force it.
//!
//! A *decision record* is an empty file. Deleting it decides the transaction, and the metadata of
//! that final version is the outcome. Servers keep final versions, so an outcome stays readable and
//! nobody needs to know when the last intent is gone. The record's capability grants nothing else.
//!
//! A commit also publishes the key of the transaction's new entries, so an abort reveals none of them.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use tokio::time::{Instant, sleep};
use truckee_client::{
    Client, Edit, Error as ClientError, Expiry, File, Result as ClientResult, Version,
};
use truckee_format::{ReadKey, WriteKey, encode_to_vec};

use crate::entry::{Sealer, StoredEntry};
use crate::transaction_id::is_same_except_time;
use crate::{Directories, Directory, FileKind, NewEntry, Result};

/// How long a writer waits for an undecided transaction before it aborts it.
pub(crate) const DECISION_TIMEOUT: Duration = Duration::from_secs(3);
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(2);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// With a [`CommitKey`], the final metadata of a committed record. Any other means aborted.
const COMMITTED: [u8; 9] = *b"committed";

/// Follows the transaction's ID in the write secret of a public record.
const PUBLIC_RECORD_TAG: [u8; 16] = *b"tk-public-record";

pub(crate) type TransactionId = u128;

/// Returns the key of the *public* record of the transaction `id`, which many files can name with that ID alone.
///
/// Their readers can therefore abort the transaction. Only its coordinator can commit it, because that
/// takes the key of which the ID is a hash.
pub(crate) fn derive_public_record_key(id: TransactionId) -> WriteKey {
    let secret = [id.to_le_bytes(), PUBLIC_RECORD_TAG];
    WriteKey::from_secret(secret.as_flattened().try_into().expect("both halves have 16 bytes"))
}

/// Returns the ID of a transaction whose record has `secret`, provided that this record is public.
pub(crate) fn extract_public_id(secret: &[u8; 32]) -> TransactionId {
    u128::from_le_bytes(*secret.first_chunk().expect("a secret has over 16 bytes"))
}

/// The secret that seals the new entries in the intents of one transaction.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct CommitKey(pub(crate) [u8; 32]);

impl CommitKey {
    /// Returns the ID, without its time, of a transaction with a public record.
    pub(crate) fn derive_public_id(self) -> TransactionId {
        extract_public_id(&blake3::derive_key("truckee/2/public-transaction", &self.0))
    }

    pub(crate) fn to_read_key(self) -> ReadKey {
        ReadKey::from_secret(self.0)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Outcome {
    Committed(CommitKey),
    Aborted,
}

impl Outcome {
    pub(crate) fn is_committed(self) -> bool {
        self != Self::Aborted
    }

    fn from_metadata(metadata: Vec<u8>) -> Self {
        match borsh::from_slice(&metadata) {
            Ok((COMMITTED, secret)) => Self::Committed(CommitKey(secret)),
            _ => Self::Aborted,
        }
    }

    fn to_metadata(self) -> Vec<u8> {
        match self {
            Self::Committed(key) => encode_to_vec(&(COMMITTED, key.0)),
            Self::Aborted => Vec::new(),
        }
    }
}

/// The file whose next version decides a transaction.
#[derive(Clone)]
pub(crate) struct Decision {
    pub(crate) id: TransactionId,
    pub(crate) file: File,
    /// If set, `file` is a regular file, and any successor of this version ends the transaction.
    /// Its intents change no record, so both outcomes have the same effect on them.
    pub(crate) base_version: Option<Version>,
    /// Only the coordinator of a transaction with a decision record has it.
    pub(crate) commit_key: Option<CommitKey>,
}

/// A [`Decision`] in a directory. Its readers can read the outcome, and its writers can abort.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct StoredDecision {
    pub(crate) id: TransactionId,
    link: StoredEntry,
    base_version: Option<Version>,
}

impl StoredDecision {
    /// Returns whether a decision record decides the transaction.
    pub(crate) fn has_record(&self) -> bool {
        self.base_version.is_none()
    }

    /// Returns `None` if the grid authority has deleted the file, which aborts the transaction.
    pub(crate) async fn open_decision(&self, directory: &Directory) -> Result<Option<Decision>> {
        self.open_decision_with(directory, directory.directories.get_client()).await
    }

    pub(crate) async fn open_decision_with(
        &self,
        directory: &Directory,
        client: &Client,
    ) -> Result<Option<Decision>> {
        let capability = self.link.get_capability(directory.get_sealer().ok())?;
        match client.open_file(&capability).await {
            Err(ClientError::Deleted) => Ok(None),
            file => Ok(Some(Decision {
                id: self.id,
                file: file?,
                base_version: self.base_version,
                commit_key: None,
            })),
        }
    }
}

impl Decision {
    pub(crate) fn to_stored(&self, sealer: &Sealer) -> Result<StoredDecision> {
        let capability = self.file.get_capability().clone();
        let link =
            NewEntry { kind: FileKind::File, capability, is_owner: false }.to_stored(sealer)?;
        Ok(StoredDecision { id: self.id, link, base_version: self.base_version })
    }

    pub(crate) fn has_public_record(&self) -> bool {
        self.file.get_capability().get_file_id() == derive_public_record_key(self.id).get_file_id()
    }

    fn parse_outcome(&self, metadata: Vec<u8>) -> Outcome {
        match Outcome::from_metadata(metadata) {
            Outcome::Committed(key)
                if !is_same_except_time(key.derive_public_id(), self.id)
                    && self.has_public_record() =>
            {
                Outcome::Aborted
            }
            outcome => outcome,
        }
    }

    /// Returns `None` while the transaction is undecided.
    pub(crate) async fn read_outcome(&self) -> ClientResult<Option<Outcome>> {
        let result = match self.base_version {
            None => self
                .file
                .get_final_metadata()
                .await
                .map(|value| value.map(|it| self.parse_outcome(it))),
            Some(base) => (self.file.get_status().await)
                .map(|status| (status.version > base).then_some(Outcome::Aborted)),
        };
        match result {
            Err(ClientError::Deleted) => Ok(Some(Outcome::Aborted)),
            result => result,
        }
    }

    /// Tries to decide the transaction as `proposed`, and returns the outcome that won.
    pub(crate) async fn propose_outcome(&self, proposed: Outcome) -> ClientResult<Outcome> {
        self.propose_before(proposed, None).await
    }

    /// Like [`Self::propose_outcome`], with an edit that has `expiry`.
    pub(crate) async fn propose_before(
        &self,
        proposed: Outcome,
        expiry: Option<Expiry>,
    ) -> ClientResult<Outcome> {
        let metadata = proposed.to_metadata();
        let edit = match self.base_version {
            None => Edit::new().delete_file().set_metadata(metadata).retry_on_conflict(),
            Some(base) => Edit::new().if_version(base).ignore_leases(),
        };
        match self.file.commit(edit.set_expiry(expiry)).await {
            Ok(_) => Ok(proposed),
            Err(error @ (ClientError::Deleted | ClientError::Conflict { .. })) => {
                self.read_outcome().await?.ok_or(error)
            }
            Err(error) => Err(error),
        }
    }

    /// Waits up to `timeout` for the outcome, unless the transaction has expired, and then aborts it.
    pub(crate) async fn force_outcome(
        &self,
        directories: &Directories,
        timeout: Duration,
    ) -> ClientResult<Outcome> {
        match self.wait_for_outcome(directories, timeout).await? {
            Some(outcome) => Ok(outcome),
            None => self.propose_outcome(Outcome::Aborted).await,
        }
    }

    /// Like [`Self::force_outcome`] for the writer of `own`. If the empty version of the abort ends `own` too,
    /// it fails with [`Edit::EMPTY_VERSION_REASON`], so that a condition can follow that version.
    pub(crate) async fn force_rival_outcome(
        &self,
        directories: &Directories,
        timeout: Duration,
        own: &Self,
    ) -> ClientResult<Outcome> {
        let get_base = |it: &Self| (it.file.get_capability().get_file_id(), it.base_version);
        let Some(base) = self.base_version.filter(|_| get_base(self) == get_base(own)) else {
            return self.force_outcome(directories, timeout).await;
        };
        if let Some(outcome) = self.wait_for_outcome(directories, timeout).await? {
            return Ok(outcome);
        }
        match self.file.commit(Edit::new().require_direct_successor(base).ignore_leases()).await {
            Ok(_) => Err(ClientError::Rejected { reason: Edit::EMPTY_VERSION_REASON }),
            Err(error @ (ClientError::Deleted | ClientError::Conflict { .. })) => {
                self.read_outcome().await?.ok_or(error)
            }
            Err(error) => Err(error),
        }
    }

    /// Returns `None` after `timeout`, or once the undecided transaction has expired.
    async fn wait_for_outcome(
        &self,
        directories: &Directories,
        timeout: Duration,
    ) -> ClientResult<Option<Outcome>> {
        let (deadline, mut interval) = (Instant::now() + timeout, MIN_POLL_INTERVAL);
        loop {
            // A decided record may have too few shares for a proposal, so even a zero `timeout` reads.
            if let Some(outcome) = self.read_outcome().await? {
                return Ok(Some(outcome));
            }
            if Instant::now() >= deadline
                || directories.is_transaction_expired(self.id, &self.file).await
            {
                return Ok(None);
            }
            sleep(interval).await;
            interval = MAX_POLL_INTERVAL.min(2 * interval);
        }
    }
}
