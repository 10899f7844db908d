//! Credentials that the grid authority issues to clients and managers.

use borsh::{BorshDeserialize, BorshSerialize};
use truckee_format::{PublicKey, Signable, Signed};

/// What a peer may ask of a server.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Role {
    /// Creates files, and uses those for which it has a capability.
    Client,
    /// Also lists shares and changes placements.
    Manager,
    /// A member of the roster. No credential grants this role.
    Server,
    /// A client that may also read the retained versions of files whose write capability it lacks.
    HistoryClient,
}

impl Role {
    /// Returns whether the role may read retained versions without the file's key.
    pub fn may_read_history(self) -> bool {
        self != Self::Client
    }
}

/// Admits the holder of one key to the grid.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Credential {
    /// The holder's key.
    pub key: PublicKey,
    /// The holder's role.
    pub role: Role,
    /// A label for logs and for revocation.
    pub name: String,
}

impl Signable for Credential {
    const DOMAIN: &'static str = "credential";
}

/// A credential signed by the grid authority.
pub type SignedCredential = Signed<Credential>;

/// Why a credential is not valid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CredentialError {
    /// Another key signed it.
    #[error("the credential is not signed by this grid's authority")]
    WrongAuthority,
    /// The roster lists its key as revoked.
    #[error("the credential is revoked")]
    Revoked,
    /// It does not grant the role that the operation needs.
    #[error("the credential does not grant the required role")]
    WrongRole,
}
