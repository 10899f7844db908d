//! Limits the handshakes of one source address, which has no credential yet.

use std::collections::HashMap;
use std::net::{IpAddr, Ipv6Addr};
use std::sync::Arc;

use parking_lot::Mutex;

/// The number of running handshakes of each source that has any.
#[derive(Clone, Default)]
pub(super) struct SourceCounts(Arc<Mutex<HashMap<IpAddr, usize>>>);

/// Counts one handshake until it is dropped.
pub(super) struct SourcePermit {
    counts: SourceCounts,
    source: IpAddr,
}

impl SourceCounts {
    /// Returns `None` if the source of `address` has `limit` handshakes. One host can use a whole IPv6 /64.
    pub(super) fn acquire_permit(&self, address: IpAddr, limit: usize) -> Option<SourcePermit> {
        let source = match address.to_canonical() {
            IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
            address => address,
        };
        let mut counts = self.0.lock();
        let count = counts.get(&source).copied().unwrap_or(0);
        (count < limit).then(|| {
            counts.insert(source, count + 1);
            SourcePermit { counts: self.clone(), source }
        })
    }
}

impl Drop for SourcePermit {
    fn drop(&mut self) {
        let mut counts = self.counts.0.lock();
        if let Some(count @ 2..) = counts.remove(&self.source) {
            counts.insert(self.source, count - 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn addresses_of_one_host_share_a_limit_until_their_permits_are_dropped() {
        let counts = SourceCounts::default();
        let acquire_permit = |address: &str| counts.acquire_permit(address.parse().unwrap(), 1);
        let permits =
            ["10.0.0.1", "::ffff:10.0.0.2", "fd00::1", "fd00:0:0:1::1"].map(acquire_permit);
        assert!(permits.iter().all(Option::is_some));
        assert!(["::ffff:10.0.0.1", "fd00::2"].map(acquire_permit).iter().all(Option::is_none));
        drop(permits);
        assert!(counts.0.lock().is_empty());
    }
}
