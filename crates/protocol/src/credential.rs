//! Credentials that the grid authority issues to clients and managers.

use std::io::{self, Read, Write};
use std::time::{Duration, SystemTime};

use borsh::{BorshDeserialize, BorshSerialize};
use truckee_format::{PublicKey, RecordVersion, Signable, Signed};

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
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Credential {
    /// The holder's key.
    pub key: PublicKey,
    /// The holder's role.
    pub role: Role,
    /// A label for logs and for revocation.
    pub name: String,
    /// The seconds since 1970 from which servers reject the holder's connections. The records that it has
    /// signed stay valid.
    pub expiry_unix_seconds: Option<u64>,
}

/// The end of the year 9999, the last time that RFC 3339 can express.
const MAX_EXPIRY_UNIX_SECONDS: u64 = 253_402_300_799;

/// Converts [`Credential::expiry_unix_seconds`] to a time that can be formatted.
pub fn convert_expiry(unix_seconds: u64) -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::from_secs(unix_seconds.min(MAX_EXPIRY_UNIX_SECONDS))
}

impl Credential {
    /// Describes a credential without an expiry.
    pub fn new(key: PublicKey, role: Role, name: &str) -> Self {
        Self { key, role, name: name.into(), expiry_unix_seconds: None }
    }

    /// Returns when the credential expires.
    pub fn get_expiry_time(&self) -> Option<SystemTime> {
        self.expiry_unix_seconds.map(convert_expiry)
    }

    /// Sets the expiry to `time`, rounded down to a second.
    pub fn with_expiry_time(self, time: Option<SystemTime>) -> Self {
        let elapsed = time.map(|it| it.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default());
        Self { expiry_unix_seconds: elapsed.map(|elapsed| elapsed.as_secs()), ..self }
    }

    fn get_record_version(&self) -> RecordVersion {
        self.expiry_unix_seconds.map_or(RecordVersion::V1, |_| RecordVersion::V2)
    }
}

impl BorshSerialize for Credential {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.get_record_version(), self.key, self.role, &self.name).serialize(writer)?;
        self.expiry_unix_seconds.map_or(Ok(()), |expiry| expiry.serialize(writer))
    }
}

impl BorshDeserialize for Credential {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let version = RecordVersion::deserialize_reader(reader)?;
        let (key, role, name) = BorshDeserialize::deserialize_reader(reader)?;
        let expiry_unix_seconds = match version {
            RecordVersion::V1 => None,
            RecordVersion::V2 => Some(u64::deserialize_reader(reader)?),
        };
        Ok(Self { key, role, name, expiry_unix_seconds })
    }
}

impl Signable for Credential {
    const DOMAIN: &'static str = "credential";
    const IS_VERSIONED: bool = true;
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
