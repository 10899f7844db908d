//! The credential that a pool presents, which a renewal replaces while the pool runs.

use parking_lot::RwLock;
use truckee_protocol::SignedCredential;

use super::CallError;
use crate::Rejection;

/// Holds the credential for a pool's new connections. A server has none.
pub struct CredentialCell(pub(super) RwLock<Option<SignedCredential>>);

impl CredentialCell {
    pub(super) fn get_credential(&self) -> Option<SignedCredential> {
        self.0.read().clone()
    }

    /// Installs `renewed`, which must be for the same key. Open connections keep the previous expiry.
    pub fn replace_credential(&self, renewed: SignedCredential) {
        *self.0.write() = Some(renewed);
    }

    /// Classifies `rejection`. The expiry of a replaced credential needs only a new connection.
    pub(super) fn convert_rejection(&self, rejection: Rejection) -> CallError {
        let own_expiry = self.0.read().as_ref().and_then(|it| it.expiry_unix_seconds);
        match rejection {
            Rejection::Expired { expiry_unix_seconds }
                if own_expiry != Some(expiry_unix_seconds) =>
            {
                CallError::ConnectionLost
            }
            rejection => CallError::Rejected(rejection),
        }
    }
}
