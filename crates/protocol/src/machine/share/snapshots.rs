//! Frees the versions that only deleted snapshots show. The signed catalog proves that, so it asks no peer.

use super::{ShareHost, ShareMachine};
use crate::RetentionReport;

impl<H: ShareHost> ShareMachine<'_, H> {
    /// Frees each listed version that has no reason left in the server's catalog.
    pub fn free_snapshot_versions(&mut self) -> Result<(), H::Error> {
        let RetentionReport { stored_versions, missing_versions, .. } =
            self.host.build_retention_report();
        let catalog = self.host.get_catalog();
        for version in stored_versions.into_iter().chain(missing_versions) {
            let entry = self.host.get_retained_list().find_entry(version);
            if entry.is_some_and(|entry| catalog.prune_entry(entry).is_none()) {
                self.host.log_expiry(version)?;
            }
        }
        Ok(())
    }
}
