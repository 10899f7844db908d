//! Gives each caller its own pins of a share, and a quota of them.
//!
//! A pin's identifier has a zero bit, a bit for a server, 62 bits of a hash of the caller's
//! key, and 64 bits of a hash of the caller's name for the pin. Clients get readers' pins, whose logged
//! pins are in the clients' range too.

use std::ops::RangeInclusive;

use truckee_format::{Version, hash_record};
use truckee_protocol::machine::share::ShareHost;
use truckee_protocol::{MAX_LISTED_PINS, MembershipState, PIN_LIFETIME, Refusal, Reply, Role};
use truckee_store::{MAX_PIN_COUNT, MAX_READER_PIN_COUNT};
use truckee_transport::Caller;

use super::Answered;
use crate::hosted_share::LockedShare;

/// A server pins a version only while it copies a share.
const MAX_SERVER_PIN_COUNT: usize = 8;
const MAX_ALL_SERVERS_PIN_COUNT: usize = 64;
/// These leave room for other credentials, whatever servers hold.
const MAX_CREDENTIAL_PIN_COUNT: usize = MAX_READER_PIN_COUNT / 2;
const MAX_CREDENTIAL_VERSION_COUNT: usize = MAX_PIN_COUNT - 2 * MAX_ALL_SERVERS_PIN_COUNT;
const SERVER_BIT: u128 = 1 << 126;
const CLIENT_IDS: RangeInclusive<u128> = 0..=SERVER_BIT - 1;
const SERVER_IDS: RangeInclusive<u128> = SERVER_BIT..=2 * SERVER_BIT - 1;

fn hash_to_integer(domain: &str, value: &impl borsh::BorshSerialize) -> u128 {
    let hash = hash_record(domain, value);
    u64::from_le_bytes(*hash.0.first_chunk().expect("a hash has 32 bytes")).into()
}

fn get_caller_ids(caller: &Caller) -> RangeInclusive<u128> {
    let role_bit = if caller.role == Role::Server { SERVER_BIT } else { 0 };
    let first_id = role_bit | hash_to_integer("truckee pin owner", &caller.key) >> 2 << 64;
    first_id..=first_id | u128::from(u64::MAX)
}

fn derive_stored_id(caller: &Caller, pin_id: u128) -> u128 {
    get_caller_ids(caller).start() | hash_to_integer("truckee pin name", &pin_id)
}

impl LockedShare<'_> {
    pub(crate) fn has_client_pin(&self) -> bool {
        self.store.get_reader_pin_count() > 0 || self.store.count_pins(CLIENT_IDS) > 0
    }

    pub(super) fn list_client_pins(&self) -> Vec<Version> {
        let mut versions = self.store.list_pinned_versions(CLIENT_IDS);
        versions.extend(
            Some(self.store.get_applied_version()).filter(|it| self.store.has_reader_pin(*it)),
        );
        versions.into_iter().take(MAX_LISTED_PINS).collect()
    }

    /// Fails unless `caller` may set the pin `id` to `version`.
    fn check_pin_quota(&self, caller: &Caller, id: u128, version: Version) -> Result<(), Refusal> {
        let check_count = |count, limit, subject, scope| match count < limit {
            true => Ok(()),
            false => Err(Refusal::Overloaded(format!("{limit} {subject} of a file for {scope}"))),
        };
        let (store, ids) = (&self.store, get_caller_ids(caller));
        if caller.role == Role::Server {
            if store.count_pins(id..=id) > 0 {
                return Ok(());
            }
            check_count(store.count_pins(ids), MAX_SERVER_PIN_COUNT, "pins", "one server")?;
            return check_count(
                store.count_pins(SERVER_IDS),
                MAX_ALL_SERVERS_PIN_COUNT,
                "pins",
                "all servers",
            );
        }
        if !store.has_reader_pin(version) {
            let version_count = store.list_reader_versions(ids.clone()).len();
            check_count(
                version_count,
                MAX_CREDENTIAL_VERSION_COUNT,
                "pinned versions",
                "one credential",
            )?;
        }
        if store.get_reader_pin_count() < MAX_CREDENTIAL_PIN_COUNT
            || store.count_reader_pins(id..=id, 1) > 0
        {
            return Ok(());
        }
        let pin_count = store.count_reader_pins(ids, MAX_CREDENTIAL_PIN_COUNT);
        check_count(pin_count, MAX_CREDENTIAL_PIN_COUNT, "pins", "one credential")
    }

    /// A pin is not durable when it is answered. A crash that loses it can only make a read fail.
    ///
    /// If the share has dropped `version`, a client's pin keeps the version that the refusal names. That
    /// version could otherwise end within the round trip of the client's next request.
    pub(super) fn pin_version(
        &mut self,
        caller: &Caller,
        pin_id: u128,
        version: Version,
    ) -> Answered {
        let result = self.set_pin(caller, pin_id, version);
        if let Err(Refusal::ViewUnavailable(Some(latest))) = &result
            && latest.version > version
            && caller.role != Role::Server
            && self.get_membership_state() != MembershipState::Retired
        {
            drop(self.set_pin(caller, pin_id, latest.version));
        }
        result
    }

    fn set_pin(&mut self, caller: &Caller, pin_id: u128, version: Version) -> Answered {
        let id = derive_stored_id(caller, pin_id);
        self.check_pin_quota(caller, id, version)?;
        let result = match caller.role {
            Role::Server => self.store.pin(id, version, PIN_LIFETIME),
            _ => self.store.add_reader_pin(id, version, PIN_LIFETIME),
        };
        result.map(|()| Reply::Done.into()).map_err(|error| self.handle_store_error(error))
    }

    pub(super) fn release_pin(&mut self, caller: &Caller, pin_id: u128) -> Answered {
        let id = derive_stored_id(caller, pin_id);
        match caller.role {
            Role::Server => self.store.unpin(id),
            _ => self.store.remove_reader_pin(id),
        }
        if self.get_membership_state() == MembershipState::Retired && !self.has_client_pin() {
            self.start_repair();
        }
        Ok(Reply::Done.into())
    }
}
