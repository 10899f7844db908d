//! The mark that the directory layer leaves at the end of the metadata of a file that it replaces.
//!
//! `docs/directory-internals.md` has the format.

use crate::{Error, Result};

const TAG: &[u8] = b"tk-intent";

pub(crate) struct ReplacementMark {
    pub(crate) transaction_id: [u8; 16],
    /// Whether the file is replaced after an abort of the transaction, and after its commit.
    pub(crate) is_replaced: [bool; 2],
    pub(crate) format_version: u8,
}

impl ReplacementMark {
    pub(crate) fn from_metadata(metadata: &[u8]) -> Option<Self> {
        let (&format_version, rest) = metadata.split_last()?;
        let (rest, flags) = rest.strip_suffix(TAG)?.split_last_chunk::<2>()?;
        let (transaction_id, is_replaced) = (*rest.last_chunk()?, flags.map(|flag| flag == 1));
        Some(Self { transaction_id, is_replaced, format_version })
    }
}

/// Fails if the file with `metadata` is replaced, or if that depends on a transaction.
pub(crate) fn check_not_replaced(metadata: &[u8]) -> Result<()> {
    match ReplacementMark::from_metadata(metadata).map(|mark| mark.is_replaced) {
        None | Some([false, false]) => Ok(()),
        Some([true, true]) => Err(Error::Replaced),
        Some(_) => Err(Error::Rejected {
            reason: "a directory transaction may have replaced the file; use Directories::commit_edit",
        }),
    }
}
