//! Refuses reads of a file that a copy with another encoding has replaced.
//!
//! Later saves go to the copy, so an old link or capability must not return these bytes as the latest.

use truckee_format::SignedRoot;

use crate::{Error, File, Result};

/// Ends the metadata of such a file: the label and the outcome of the transaction, and the directory
/// layer's tag. `docs/directory-internals.md` has the format.
const RECODED_SUFFIX: &[u8] = b"edocerkt\x01\x01tk-intent\x02";

impl File {
    /// Returns a handle that keeps reading the file after `truckee recode` has replaced it, as an open
    /// descriptor does after a rename. Reads of its latest version otherwise fail with [`Error::Replaced`].
    pub fn to_recode_exempt(&self) -> Self {
        let mut file = self.clone();
        file.is_recode_exempt = true;
        file
    }

    /// Fails if the latest version, which has `root`, shows that the file is recoded.
    pub(crate) fn check_not_recoded(&self, root: &SignedRoot) -> Result<()> {
        let is_recoded = !self.is_recode_exempt
            && self.build_status(root).is_ok_and(|it| it.metadata.ends_with(RECODED_SUFFIX));
        if is_recoded { Err(Error::Replaced) } else { Ok(()) }
    }
}
