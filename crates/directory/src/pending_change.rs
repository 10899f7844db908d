//! Identifies a change of a directory whose outcome is unknown, and decides it.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use data_encoding::HEXLOWER;
use truckee_client::{Capability, Error as ClientError, File, PendingWrite, Version};
use truckee_format::{Entropy, ReadKey, WriteKey};

use crate::decision::{Decision, extract_public_id};
use crate::entry::Sealer;
use crate::{Directory, Error, Result};

const SEALED_PREFIX: &str = "change-";

/// Identifies an indeterminate change, for [`Directory::resolve_change`]. Its text is no secret.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum PendingChange {
    /// A write of the changed file or directory itself.
    Write(PendingWrite),
    /// A forwarded change or a transaction, sealed for the directory's writers.
    Sealed(Vec<u8>),
}

impl fmt::Display for PendingChange {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Write(pending) => pending.fmt(formatter),
            Self::Sealed(bytes) => write!(formatter, "{SEALED_PREFIX}{}", HEXLOWER.encode(bytes)),
        }
    }
}

impl FromStr for PendingChange {
    type Err = ClientError;

    fn from_str(text: &str) -> Result<Self, ClientError> {
        match text.trim().strip_prefix(SEALED_PREFIX) {
            Some(digits) => (HEXLOWER.decode(digits.as_bytes()).map(Self::Sealed))
                .map_err(|_| ClientError::MalformedPendingWrite),
            None => text.parse().map(Self::Write),
        }
    }
}

/// The plaintext of [`PendingChange::Sealed`].
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum UndecidedChange {
    /// A change set that was submitted to the directory's committer.
    Request { id: u64, base_version: Version },
    /// A transaction, with the write secret of its decision record.
    Transaction { record_secret: [u8; 32] },
}

fn build_sealer(directory: &File, entropy: &Entropy) -> Result<Sealer> {
    let key = directory.get_capability().get_write_key();
    let key = key.ok_or(ClientError::PermissionDenied { required: "write" })?;
    let key = ReadKey::from_secret(key.derive_key("truckee/2/pending-change"));
    Ok(Sealer::from_key(key, entropy.clone()))
}

impl UndecidedChange {
    /// Returns the error of this change of `directory`, which `cause` has left undecided.
    pub(crate) fn build_error(&self, directory: &File, entropy: &Entropy, cause: Error) -> Error {
        let sealer = build_sealer(directory, entropy).expect("only a writer changes a directory");
        let pending = PendingChange::Sealed(sealer.seal_value(self));
        Error::Undecided { pending, cause: Box::new(cause.into_definite()) }
    }
}

impl Directory {
    /// Returns whether the change from [`Error::get_pending_change`] is applied, and decides it if
    /// needed. The answer is final. For a rename, call it on the destination's directory.
    ///
    /// # Errors
    ///
    /// An indeterminate error again if too few servers answer, and [`ClientError::Rejected`] if
    /// `pending` belongs to another file or directory.
    pub async fn resolve_change(&self, pending: &PendingChange) -> Result<bool> {
        let sealed = match pending {
            PendingChange::Write(pending) => {
                return Ok(self.get_file().resolve_write(*pending).await?);
            }
            PendingChange::Sealed(sealed) => sealed,
        };
        let change = build_sealer(self.get_file(), self.get_entropy())?.unseal_value(sealed);
        let reason = "the pending change belongs to another directory";
        let result = match change.map_err(|_| ClientError::Rejected { reason })? {
            UndecidedChange::Request { id, base_version } => {
                self.shared.store.resolve_request(id, base_version).await
            }
            UndecidedChange::Transaction { record_secret } => {
                self.resolve_transaction(record_secret).await
            }
        };
        result.map_err(|error| match error {
            Error::OutcomeUnknown => error,
            _ if error.is_deleted() => Error::OutcomeUnknown,
            _ => Error::Undecided { pending: pending.clone(), cause: error.into_definite().into() },
        })
    }

    async fn resolve_transaction(&self, record_secret: [u8; 32]) -> Result<bool> {
        let capability = Capability::Write(WriteKey::from_secret(record_secret));
        let file = self.directories.get_client().open_file(&capability).await?;
        let decision = Decision {
            id: extract_public_id(&record_secret),
            file,
            base_version: None,
            commit_key: None,
        };
        Ok(decision.force_outcome(&self.directories, Duration::ZERO).await?.is_committed())
    }
}
