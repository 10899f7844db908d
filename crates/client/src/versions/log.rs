//! Lists who wrote a file's recent versions, from their signed roots.

use truckee_format::{HISTORY_LENGTH, SignedRoot, Version};
use truckee_protocol::MAX_ROOT_COUNT;

use crate::{ContentId, Error, File, Result};

/// What the root of one version says.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VersionRecord {
    /// The version number.
    pub version: Version,
    /// Its size in bytes.
    pub size: u64,
    /// It equals the previous version's if the contents do.
    pub content_id: ContentId,
    /// As in [`crate::RetainedVersion::writer`].
    pub writer: Option<String>,
    /// The decrypted metadata.
    pub metadata: Vec<u8>,
}

impl File {
    /// Returns consecutive versions from the latest down, as far as the servers keep their roots: at most
    /// 16,384. It needs a read capability. A lying server cannot alter a record.
    pub async fn list_version_records(&self) -> Result<Vec<VersionRecord>> {
        let key = self.get_capability().get_read_key();
        let key = key.ok_or(Error::PermissionDenied { required: "read" })?;
        let describe_root = |root: &SignedRoot| -> Result<VersionRecord> {
            Ok(VersionRecord {
                version: root.version,
                size: root.size,
                content_id: ContentId::from_root(root),
                writer: root.writer_name.as_ref().map(|name| key.open_name(name)).transpose()?,
                metadata: key.decrypt_metadata(&root.metadata)?,
            })
        };
        let (remote, timeout) = (&self.shared.remote, self.shared.timeout);
        let mut oldest = self.fetch_root_until(self.get_deadline()).await?;
        let mut records = vec![describe_root(&oldest)?];
        while oldest.version > Version(1) && (records.len() as u64) < HISTORY_LENGTH {
            let roots = match remote
                .fetch_roots(Version(oldest.version.0 - 1), MAX_ROOT_COUNT, timeout)
                .await
            {
                Ok(roots) => roots,
                // Moved shares and those on full disks keep fewer roots.
                Err(error)
                    if remote.get_placement().quorums.is_write_quorum(error.denying_shares) =>
                {
                    break;
                }
                Err(error) => return Err(error.into()),
            };
            if roots[0].compute_digest() != oldest.parent {
                return Err(Error::Forked { version: roots[0].version });
            }
            for root in roots {
                records.push(describe_root(&root)?);
                oldest = root;
            }
        }
        Ok(records)
    }
}
