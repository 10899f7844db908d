//! Gives each caller its own pins of a share, and a quota of them.
//!
//! A stored pin's identifier has a zero bit, a bit for a server, 62 bits of a hash of the caller's
//! key, and 64 bits of a hash of the caller's name for the pin.

use std::ops::RangeInclusive;

use truckee_format::{Version, hash_record};
use truckee_protocol::machine::share::ShareHost;
use truckee_protocol::{MAX_LISTED_PINS, MembershipState, PIN_LIFETIME, Refusal, Reply, Role};
use truckee_store::MAX_PIN_COUNT;
use truckee_transport::Caller;

use super::Answered;
use crate::hosted_share::LockedShare;

/// A server pins a version only while it copies a share.
const MAX_SERVER_PIN_COUNT: usize = 8;
const MAX_ALL_SERVERS_PIN_COUNT: usize = 64;
/// It leaves room for other credentials, whatever servers hold.
const MAX_CREDENTIAL_PIN_COUNT: usize = MAX_PIN_COUNT - 2 * MAX_ALL_SERVERS_PIN_COUNT;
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
        self.store.count_pins(CLIENT_IDS) > 0
    }

    pub(super) fn list_client_pins(&self) -> Vec<Version> {
        self.store.list_pinned_versions(CLIENT_IDS).into_iter().take(MAX_LISTED_PINS).collect()
    }

    fn check_pin_quota(&self, caller: &Caller) -> Result<(), Refusal> {
        let check_count = |ids, limit, scope| match self.store.count_pins(ids) < limit {
            true => Ok(()),
            false => Err(Refusal::Overloaded(format!("{limit} pins of a file for {scope}"))),
        };
        if caller.role != Role::Server {
            return check_count(get_caller_ids(caller), MAX_CREDENTIAL_PIN_COUNT, "one credential");
        }
        check_count(get_caller_ids(caller), MAX_SERVER_PIN_COUNT, "one server")?;
        check_count(SERVER_IDS, MAX_ALL_SERVERS_PIN_COUNT, "all servers")
    }

    pub(super) fn pin_version(
        &mut self,
        caller: &Caller,
        pin_id: u128,
        version: Version,
    ) -> Answered {
        let id = derive_stored_id(caller, pin_id);
        if self.store.count_pins(id..=id) == 0 {
            self.check_pin_quota(caller)?;
        }
        self.store
            .pin(id, version, PIN_LIFETIME)
            .map_err(|error| self.handle_store_error(error))?;
        Ok(self.answer_durably(Reply::Done))
    }

    pub(super) fn release_pin(&mut self, caller: &Caller, pin_id: u128) -> Answered {
        self.store.unpin(derive_stored_id(caller, pin_id));
        if self.get_membership_state() == MembershipState::Retired && !self.has_client_pin() {
            self.start_repair();
        }
        Ok(Reply::Done.into())
    }
}
