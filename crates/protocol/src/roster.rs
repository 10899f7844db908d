//! The signed list of a grid's servers.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::io::{self, Read, Write};
use std::ops::Deref;
use std::sync::OnceLock;

use borsh::{BorshDeserialize, BorshSerialize};
use truckee_format::{PublicKey, RecordVersion, Signable, Signed};

use crate::{CredentialError, Role, SignedCredential};

/// The highest feature level that this release supports.
pub const MAX_FEATURE_LEVEL: u32 = 1;
/// The most servers in a roster.
pub const MAX_ROSTER_SERVERS: usize = 8192;
const MAX_REVOKED_KEYS: usize = 32768;
pub(crate) const MAX_LABEL_BYTES: usize = 64;
const MAX_ADDRESS_BYTES: usize = 260;

/// Names a server. It is the public key that the server proves in the TLS handshake.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct ServerId(pub PublicKey);

impl fmt::Display for ServerId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// What the grid does with a server.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ServerState {
    /// Holds shares and takes new ones.
    Active,
    /// Still votes, takes no new shares, and has its shares moved away.
    Draining,
    /// Gone for good. Its key is revoked, as is that of a server that the roster omits.
    Lost,
}

/// One server of a roster.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ServerEntry {
    /// The server's key.
    pub id: ServerId,
    /// The unique name by which people know it.
    pub name: String,
    /// `host:port`.
    pub address: String,
    /// Its failure domain.
    pub rack: String,
    /// Its state.
    pub state: ServerState,
    /// Its capacity relative to the other servers. It receives shares in proportion.
    pub weight: u32,
    /// The machine that it shares with other servers, if any. [`Roster`] encodes it.
    #[borsh(skip)]
    pub host: Option<String>,
}

/// The grid's membership at one time.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Roster {
    /// Increases with every change.
    pub serial: u64,
    /// The servers.
    pub servers: Vec<ServerEntry>,
    /// The keys of revoked credentials and removed servers.
    pub revoked_keys: Vec<PublicKey>,
    /// Selects the messages and stored formats that processes use. It starts at 0.
    pub feature_level: u32,
}

impl Signable for Roster {
    const DOMAIN: &'static str = "roster";
    const IS_VERSIONED: bool = true;
}

impl BorshSerialize for Roster {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let version = self.get_record_version();
        (version, self.serial, &self.servers, &self.revoked_keys).serialize(writer)?;
        if version == RecordVersion::V2 {
            self.feature_level.serialize(writer)?;
            self.servers.iter().try_for_each(|entry| entry.host.serialize(writer))?;
        }
        Ok(())
    }
}

impl BorshDeserialize for Roster {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let version = RecordVersion::deserialize_reader(reader)?;
        let (serial, servers, revoked_keys) = BorshDeserialize::deserialize_reader(reader)?;
        let mut roster = Self { serial, servers, revoked_keys, feature_level: 0 };
        if version == RecordVersion::V2 {
            roster.feature_level = u32::deserialize_reader(reader)?;
            for entry in &mut roster.servers {
                entry.host = Option::deserialize_reader(reader)?;
            }
        }
        version.check_canonical(roster.get_record_version())?;
        Ok(roster)
    }
}

/// A roster signed by the grid authority.
pub type SignedRoster = Signed<Roster>;

/// Why a roster is not usable.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RosterError {
    /// The signature does not match.
    #[error("the roster is not signed by this grid's authority, or was edited after signing")]
    WrongSignature,
    /// The grid uses features that this release lacks.
    #[error(
        "the grid has feature level {0}, and this release supports up to {MAX_FEATURE_LEVEL}; upgrade it"
    )]
    UnsupportedFeatureLevel(u32),
    /// The roster is newer than the current one, but [`VerifiedRoster::can_succeed`] is false.
    #[error("the newer roster undoes a revocation, a lost or added server, or the feature level")]
    Diverged,
    /// A list is over its limit.
    #[error("the roster has over {MAX_ROSTER_SERVERS} servers or {MAX_REVOKED_KEYS} revoked keys")]
    TooLarge,
    /// Two servers have the same value in a field that must be unique.
    #[error("server {server:?} has the same {field} as another server")]
    Duplicate {
        /// The name of the second server.
        server: String,
        /// The field.
        field: &'static str,
    },
    /// The servers of one host have different racks.
    #[error("the servers of host {0:?} are in different racks")]
    HostInSeveralRacks(String),
    /// A field has an invalid value.
    #[error("server {server:?} is invalid: expected {expectation}")]
    InvalidField {
        /// The server's name.
        server: String,
        /// What the field must be.
        expectation: &'static str,
    },
}

fn is_valid_text(text: &str, max_bytes: usize) -> bool {
    (1..=max_bytes).contains(&text.len())
        && text.trim() == text
        && !text.chars().any(char::is_control)
}

impl ServerEntry {
    /// Returns the name of its machine, which holds at most one share of a file.
    pub fn get_host(&self) -> &str {
        self.host.as_ref().unwrap_or(&self.name)
    }

    /// Returns what is expected of the first field whose value is invalid.
    pub fn find_invalid_field(&self) -> Option<&'static str> {
        let port = self
            .address
            .rsplit_once(':')
            .filter(|(host, _)| !host.is_empty())
            .and_then(|(_, port)| port.parse::<u16>().ok());
        if !is_valid_text(&self.name, MAX_LABEL_BYTES) {
            Some("a name of 1 to 64 bytes without control characters or outer spaces")
        } else if !is_valid_text(&self.rack, MAX_LABEL_BYTES) {
            Some("a rack of 1 to 64 bytes without control characters or outer spaces")
        } else if !is_valid_text(&self.address, MAX_ADDRESS_BYTES) || port.unwrap_or(0) == 0 {
            Some("an address of the form host:port")
        } else if self.host.as_ref().is_some_and(|host| !is_valid_text(host, MAX_LABEL_BYTES)) {
            Some("a host of 1 to 64 bytes without control characters or outer spaces")
        } else if self.weight == 0 {
            Some("a weight of at least 1")
        } else {
            None
        }
    }
}

impl Roster {
    fn get_record_version(&self) -> RecordVersion {
        let has_host = self.servers.iter().any(|entry| entry.host.is_some());
        if has_host || self.feature_level > 0 { RecordVersion::V2 } else { RecordVersion::V1 }
    }

    /// Checks limits, field values and uniqueness.
    pub fn validate(&self) -> Result<(), RosterError> {
        if self.feature_level > MAX_FEATURE_LEVEL {
            return Err(RosterError::UnsupportedFeatureLevel(self.feature_level));
        }
        if self.servers.len() > MAX_ROSTER_SERVERS || self.revoked_keys.len() > MAX_REVOKED_KEYS {
            return Err(RosterError::TooLarge);
        }
        let (mut ids, mut names, mut addresses) =
            (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
        let mut host_racks = BTreeMap::new();
        for entry in &self.servers {
            if let Some(expectation) = entry.find_invalid_field() {
                return Err(RosterError::InvalidField { server: entry.name.clone(), expectation });
            }
            let field = if !ids.insert(entry.id) {
                "key"
            } else if !names.insert(&entry.name) {
                "name"
            } else if entry.state != ServerState::Lost && !addresses.insert(&entry.address) {
                "address"
            } else if entry.state != ServerState::Lost
                && host_racks
                    .insert(entry.get_host(), &entry.rack)
                    .is_some_and(|it| *it != entry.rack)
            {
                return Err(RosterError::HostInSeveralRacks(entry.get_host().into()));
            } else {
                continue;
            };
            return Err(RosterError::Duplicate { server: entry.name.clone(), field });
        }
        Ok(())
    }
}

/// A well-formed roster whose signature has been checked, with indexes for lookups.
#[derive(Debug)]
pub struct VerifiedRoster {
    authority: PublicKey,
    signed: SignedRoster,
    server_indexes: BTreeMap<ServerId, usize>,
    revoked_keys: BTreeSet<PublicKey>,
    /// Managers' credentials whose signature has been verified. Every record of a move has one.
    verified_managers: [OnceLock<SignedCredential>; crate::MAX_MANAGER_COUNT],
}

impl VerifiedRoster {
    /// Checks `signed` against the grid's `authority` key.
    pub fn new(authority: PublicKey, signed: SignedRoster) -> Result<Self, RosterError> {
        if !signed.is_signed_by(&authority) {
            return Err(RosterError::WrongSignature);
        }
        signed.validate()?;
        let server_indexes = signed.servers.iter().map(|entry| entry.id).zip(0..).collect();
        let revoked_keys = signed.revoked_keys.iter().copied().collect();
        Ok(Self {
            authority,
            signed,
            server_indexes,
            revoked_keys,
            verified_managers: Default::default(),
        })
    }

    /// Returns the key that signed the roster.
    pub fn get_authority(&self) -> PublicKey {
        self.authority
    }

    /// Returns the roster with its signature.
    pub fn get_signed(&self) -> &SignedRoster {
        &self.signed
    }

    /// Returns a server's entry, in any state.
    pub fn get_server(&self, id: &ServerId) -> Option<&ServerEntry> {
        self.server_indexes.get(id).map(|index| &self.signed.servers[*index])
    }

    /// Returns a server's entry, unless its key is revoked.
    pub fn get_live_server(&self, id: &ServerId) -> Option<&ServerEntry> {
        self.get_server(id).filter(|entry| entry.state != ServerState::Lost)
    }

    /// Returns a server's name, or its key if the roster omits it.
    pub fn get_server_name(&self, id: &ServerId) -> String {
        self.get_server(id).map_or_else(|| id.to_string(), |entry| entry.name.clone())
    }

    /// Returns whether the credential for `key` is revoked.
    pub fn is_revoked(&self, key: &PublicKey) -> bool {
        self.revoked_keys.contains(key)
    }

    /// Returns whether this roster keeps the permanent changes of `older`. Only a second copy of the
    /// grid's directory signs a higher serial that does not.
    pub fn can_succeed(&self, older: &Roster) -> bool {
        let keeps_server = |entry: &ServerEntry| match self.get_server(&entry.id) {
            Some(kept) => entry.state != ServerState::Lost || kept.state == ServerState::Lost,
            // Release 0.3.0 removes a server without revoking its key.
            None => older.feature_level == 0 || self.is_revoked(&entry.id.0),
        };
        self.feature_level >= older.feature_level
            && older.revoked_keys.iter().all(|key| self.is_revoked(key))
            && older.servers.iter().all(keeps_server)
    }

    fn is_issued(&self, credential: &SignedCredential) -> bool {
        if self.verified_managers.iter().map_while(OnceLock::get).any(|it| it == credential) {
            return true;
        }
        let is_issued = credential.is_signed_by(&self.authority);
        if is_issued
            && credential.role == Role::Manager
            && let Some(slot) = self.verified_managers.iter().find(|slot| slot.get().is_none())
        {
            slot.get_or_init(|| credential.clone());
        }
        is_issued
    }

    /// Checks that the authority issued `credential` and has not revoked it.
    pub fn check_credential(&self, credential: &SignedCredential) -> Result<(), CredentialError> {
        if credential.role == Role::Server {
            Err(CredentialError::WrongRole)
        } else if !self.is_issued(credential) {
            Err(CredentialError::WrongAuthority)
        } else if self.is_revoked(&credential.key) {
            Err(CredentialError::Revoked)
        } else {
            Ok(())
        }
    }

    /// Checks that `credential` is a valid manager's, and that its key signed `record`.
    pub fn check_manager_signature<T: Signable>(
        &self,
        credential: &SignedCredential,
        record: &Signed<T>,
    ) -> Result<(), CredentialError> {
        self.check_credential(credential)?;
        if credential.role != Role::Manager || !record.is_signed_by(&credential.key) {
            return Err(CredentialError::WrongRole);
        }
        Ok(())
    }
}

impl Deref for VerifiedRoster {
    type Target = Roster;

    fn deref(&self) -> &Roster {
        &self.signed.content
    }
}
