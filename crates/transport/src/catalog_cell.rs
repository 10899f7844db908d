//! The newest snapshot catalog that a process knows.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::RwLock;
use tokio::sync::Notify;
use truckee_format::Stamp;
use truckee_protocol::{
    Catalog, CatalogError, CredentialError, SignedCatalog, Stamper, VerifiedRoster,
};

/// Why a signed catalog is not adopted.
#[derive(Debug, thiserror::Error)]
pub enum CatalogRejection {
    /// No authorized manager signed it.
    #[error("the snapshot catalog's signer is not authorized: {0}")]
    Signer(#[from] CredentialError),
    /// It is over a limit.
    #[error("the snapshot catalog is malformed: {0}")]
    Malformed(#[from] CatalogError),
}

/// A shared catalog whose serial only increases. Every connection sends it before any later message.
#[derive(Default)]
pub struct CatalogCell {
    state: RwLock<(Stamper, Option<Arc<SignedCatalog>>)>,
    serial: AtomicU64,
    revoked_serial: AtomicU64,
    changed: Notify,
}

impl CatalogCell {
    /// Returns the current catalog.
    pub fn get_catalog(&self) -> Arc<Catalog> {
        self.state.read().0.catalog.clone()
    }

    /// Returns the current catalog with its signature, unless its serial is 0.
    pub fn get_signed_catalog(&self) -> Option<Arc<SignedCatalog>> {
        self.state.read().1.clone()
    }

    /// Returns the current catalog's serial.
    pub fn get_serial(&self) -> Stamp {
        Stamp(self.serial.load(Ordering::Acquire))
    }

    /// Returns the highest unverified serial that was rejected because its signer is revoked.
    pub fn get_revoked_serial(&self) -> Stamp {
        Stamp(self.revoked_serial.load(Ordering::Relaxed))
    }

    /// Returns what this process stamps a new body with.
    pub fn get_stamper(&self) -> Stamper {
        self.state.read().0.clone()
    }

    /// Records the `stamp` of an authenticated root.
    pub fn observe_stamp(&self, stamp: Stamp) {
        if stamp > self.get_serial() {
            self.state.write().0.observe_stamp(stamp);
        }
    }

    /// Verifies `signed` against `roster` and adopts it, if its serial is higher.
    pub fn offer_catalog(
        &self,
        roster: &VerifiedRoster,
        signed: Arc<SignedCatalog>,
    ) -> Result<(), CatalogRejection> {
        if signed.catalog.serial > self.get_serial() {
            let result = roster.check_manager_signature(&signed.manager, &signed);
            if result == Err(CredentialError::Revoked) {
                self.revoked_serial.fetch_max(signed.catalog.serial.0, Ordering::Relaxed);
            }
            result?;
            signed.catalog.validate()?;
            self.adopt_catalog(signed);
        }
        Ok(())
    }

    /// Adopts `signed` if its serial is higher. The caller has verified it, possibly before a restart.
    pub fn adopt_catalog(&self, signed: Arc<SignedCatalog>) {
        let mut state = self.state.write();
        if signed.catalog.serial > state.0.catalog.serial {
            self.serial.store(signed.catalog.serial.0, Ordering::Release);
            (state.0.catalog, state.1) = (signed.catalog.clone(), Some(signed));
            drop(state);
            self.changed.notify_waiters();
        }
    }

    /// Waits until the catalog's serial is above `serial`.
    pub async fn wait_for_successor(&self, serial: Stamp) {
        loop {
            let changed = self.changed.notified();
            if self.get_serial() > serial {
                return;
            }
            changed.await;
        }
    }
}
