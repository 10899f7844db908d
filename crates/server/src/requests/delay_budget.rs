//! Bounds the memory of requests whose replies wait for other processes. Their frames no longer count
//! towards the transport's limits.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::BorshSerialize;
use parking_lot::Mutex;
use truckee_format::PublicKey;
use truckee_protocol::{Refusal, Role};
use truckee_transport::Caller;

const MAX_TOTAL_BYTES: usize = 32 << 20;
const MAX_CREDENTIAL_BYTES: usize = 16 << 20;
/// Small enough that lying servers leave most of the total to others.
const MAX_SERVER_BYTES: usize = 4 << 20;
/// The memory of a waiting request beyond its encoded length.
const REQUEST_OVERHEAD_BYTES: usize = 2048;

#[derive(Default)]
struct Usage {
    total_bytes: usize,
    caller_bytes: BTreeMap<PublicKey, usize>,
}

#[derive(Default)]
pub(crate) struct DelayBudget(Arc<Mutex<Usage>>);

/// One request's part of the budget, until it is dropped.
pub(super) struct DelayPermit {
    usage: Arc<Mutex<Usage>>,
    key: PublicKey,
    byte_count: usize,
}

impl DelayBudget {
    pub(super) fn reserve_request(
        &self,
        caller: &Caller,
        request: &impl BorshSerialize,
    ) -> Result<DelayPermit, Refusal> {
        let byte_count = REQUEST_OVERHEAD_BYTES + borsh::object_length(request).unwrap_or(0);
        let limit =
            if caller.role == Role::Server { MAX_SERVER_BYTES } else { MAX_CREDENTIAL_BYTES };
        let mut usage = self.0.lock();
        let caller_bytes = byte_count + usage.caller_bytes.get(&caller.key).unwrap_or(&0);
        if caller_bytes > limit || usage.total_bytes + byte_count > MAX_TOTAL_BYTES {
            return Err(Refusal::Overloaded(format!(
                "{MAX_TOTAL_BYTES} bytes of waiting requests, or {limit} for one caller"
            )));
        }
        usage.total_bytes += byte_count;
        usage.caller_bytes.insert(caller.key, caller_bytes);
        Ok(DelayPermit { usage: self.0.clone(), key: caller.key, byte_count })
    }
}

impl Drop for DelayPermit {
    fn drop(&mut self) {
        let mut usage = self.usage.lock();
        usage.total_bytes -= self.byte_count;
        let caller_bytes = usage.caller_bytes.remove(&self.key).unwrap_or_default();
        if caller_bytes > self.byte_count {
            usage.caller_bytes.insert(self.key, caller_bytes - self.byte_count);
        }
    }
}
