//! What a change to another file needs of the lease that protects it.

use std::sync::Arc;

use truckee_format::{FileId, Version};
use truckee_protocol::BootTime;
use truckee_protocol::machine::lease::LeaseEvent;
use truckee_quorum::RemoteFile;

use super::lock_fence::supports_lock_fences;
use super::session::SessionDriver;
use crate::Lease;
use crate::write::Writer;

/// A reference to a lease that does not keep it past its unlock.
#[derive(Clone)]
pub(crate) struct ProtectingLease {
    driver: Arc<SessionDriver>,
    /// The expiry time that a released lease keeps.
    first_expiry_time: BootTime,
}

impl ProtectingLease {
    pub(crate) fn new(lease: &Lease) -> Self {
        Self { driver: lease.guard.driver.clone(), first_expiry_time: lease.get_expiry_time() }
    }

    pub(crate) fn get_expiry_time(&self) -> BootTime {
        match self.driver.is_lost() {
            true => BootTime::default(),
            false => self.driver.get_expiry_time().max(self.first_expiry_time),
        }
    }

    /// Returns whether a renewal that starts now succeeds, or the holder has released the lease.
    pub(crate) async fn verify_with_renewal(self) -> bool {
        if supports_lock_fences(self.driver.get_shared_file()) {
            self.driver.apply_event(LeaseEvent::ProtectsChange);
        }
        self.driver.share_renewal().await.is_ok() && !self.driver.is_lost()
    }

    /// Delays the lease's release and downgrade until `version` of the file `remote` is decided.
    pub(crate) fn record_proposal(
        &self,
        remote: &RemoteFile,
        writer: &Arc<Writer>,
        version: Version,
    ) {
        self.driver.access_protected_versions(|it| it.record_proposal(remote, writer, version));
    }

    /// Records that the last proposal for `file_id` has ended as indeterminate.
    pub(crate) fn record_failure(&self, file_id: FileId) {
        self.driver.access_protected_versions(|it| it.record_failure(file_id));
    }
}
