//! Refuses reads of a file that a copy with another encoding has replaced.
//!
//! Later saves go to the copy, so an old link or capability must not return these bytes as the latest.

use truckee_format::{SignedRoot, WriteKey};
use truckee_quorum::RemoteFile;

use crate::replacement_mark::ReplacementMark;
use crate::{Error, File, Result};

/// Ends the transaction's ID in a mark of feature level 0.
const RECODE_LABEL: &[u8] = b"edocerkt";
/// The format of a mark whose transaction is a `recode`, or a restore of its original, with a public record.
const PUBLIC_RECODE_FORMAT: u8 = 4;
/// Follows the transaction's ID in the write secret of a public record.
const PUBLIC_RECORD_TAG: [u8; 16] = *b"tk-public-record";
/// The bytes of a transaction's ID that have its start time. The others are a hash of its commit key.
const TIME_BYTES: std::ops::Range<usize> = 5..8;

impl File {
    /// Returns a handle that keeps reading the file after `truckee recode` has replaced it, as an open
    /// descriptor does after a rename. Reads of its latest version otherwise fail with [`Error::Replaced`].
    pub fn to_recode_exempt(&self) -> Self {
        let mut file = self.clone();
        file.is_recode_exempt = true;
        file
    }

    /// Fails if the latest version, which has `root`, shows that the file is recoded.
    pub(crate) async fn check_not_recoded(&self, root: &SignedRoot) -> Result<()> {
        let status = (!self.is_recode_exempt).then(|| self.build_status(root).ok()).flatten();
        let Some(mark) = status.and_then(|it| ReplacementMark::from_metadata(&it.metadata)) else {
            return Ok(());
        };
        let is_public = mark.format_version == PUBLIC_RECODE_FORMAT;
        let is_recoded = match mark.is_replaced {
            [true, true] => is_public || mark.transaction_id.ends_with(RECODE_LABEL),
            // The command may have died between its decision and its last write of the file.
            [false, true] | [true, false] if is_public && self.shared.snapshot.is_none() => {
                let is_committed =
                    Box::pin(self.is_transaction_committed(mark.transaction_id)).await?;
                mark.is_replaced[usize::from(is_committed)]
            }
            _ => false,
        };
        if is_recoded { Err(Error::Replaced) } else { Ok(()) }
    }

    /// Reads the public record of `transaction_id`. It neither waits for a decision nor makes one.
    async fn is_transaction_committed(&self, transaction_id: [u8; 16]) -> Result<bool> {
        let secret = [transaction_id, PUBLIC_RECORD_TAG].concat();
        let key = WriteKey::from_secret(secret.try_into().expect("both halves have 16 bytes"));
        let (remote, deadline) = (&self.shared.remote, self.get_deadline());
        let read_final_root = async {
            let (pool, entropy) = (remote.get_pool(), remote.get_entropy());
            let record = RemoteFile::locate(pool, entropy, key.get_file_id(), deadline).await?;
            match record.read_latest(None, deadline).await {
                Ok(latest) => Ok(latest.root.filter(|root| root.deleted)),
                Err(cause) => Ok::<_, Error>(Some(record.find_deletion_root().await.ok_or(cause)?)),
            }
        };
        let root = match read_final_root.await {
            // A tombstone aborts the transaction.
            Err(Error::Deleted) => None,
            result => result?,
        };
        let metadata =
            root.map(|root| key.get_read_key().decrypt_metadata(&root.metadata)).transpose()?;
        let Some(commit_key) = metadata.as_ref().and_then(|it| it.strip_prefix(b"committed"))
        else {
            return Ok(false);
        };
        let hash = blake3::derive_key("truckee/2/public-transaction", commit_key);
        let mut bytes = hash.iter().zip(transaction_id).enumerate();
        Ok(bytes.all(|(index, (byte, expected))| *byte == expected || TIME_BYTES.contains(&index)))
    }
}
