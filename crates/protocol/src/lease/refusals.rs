//! What the shares of one round have said about leases.

use std::collections::BTreeMap;
use std::sync::Arc;

use truckee_format::{Encoding, ShareIndex};

use crate::{LeaseClaim, Placement, Refusal, ShareSet};

/// The lease refusals of one round. Up to f of them may be lies.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct LeaseRefusals {
    rivals: BTreeMap<ShareIndex, Arc<LeaseClaim>>,
    revoking_shares: ShareSet,
    /// The shares in `rivals` whose lease may be a liar's invention.
    unproven_shares: ShareSet,
    granting_shares: ShareSet,
    /// The granting shares that lack the latest version, and so count for no write quorum.
    lagging_shares: ShareSet,
}

impl LeaseRefusals {
    /// Records `refusal` if a lease caused it, and returns whether one did.
    pub fn record_refusal(&mut self, index: ShareIndex, refusal: &Refusal) -> bool {
        match refusal {
            Refusal::Leased(claim) => {
                self.rivals.insert(index, claim.clone());
                self.unproven_shares.remove(index);
            }
            Refusal::LeaseUnproven(claim) => {
                self.rivals.insert(index, claim.clone());
                self.unproven_shares.insert(index);
            }
            Refusal::LeaseRevoked => self.revoking_shares.insert(index),
            _ => return false,
        }
        self.granting_shares.remove(index);
        true
    }

    /// Records that the share `index` has carried out the request.
    pub fn record_grant(&mut self, index: ShareIndex) {
        self.remove_refusal(index);
        self.granting_shares.insert(index);
        self.lagging_shares.remove(index);
    }

    /// Records that the last answer of the share `index` was no lease refusal.
    pub(crate) fn remove_refusal(&mut self, index: ShareIndex) {
        self.rivals.remove(&index);
        self.revoking_shares.remove(index);
        self.unproven_shares.remove(index);
    }

    /// Records that `shares` have promised, but lack the latest version.
    pub(crate) fn set_lagging_shares(&mut self, shares: ShareSet) {
        self.lagging_shares = shares;
    }

    /// Returns whether any share has carried out the request.
    pub fn has_grant(&self) -> bool {
        !self.granting_shares.is_empty()
    }

    /// Returns the shares whose last answer was a lease refusal.
    pub fn get_refusing_shares(&self) -> ShareSet {
        self.revoking_shares.union(self.rivals.keys().copied().collect())
    }

    /// Returns whether an honest share is among those that refuse for a proven lease.
    pub fn is_credible(&self, encoding: &Encoding) -> bool {
        self.get_refusing_shares().difference(self.unproven_shares).count_shares()
            > encoding.tolerated_liars()
    }

    /// Returns whether refusals that are not credible are all that prevents a write quorum. A client that died
    /// while it acquired or released a lease leaves this state until that lease expires.
    pub fn is_blocked_by_minority(&self, placement: &Placement) -> bool {
        let ready_shares = self.granting_shares.difference(self.lagging_shares);
        let answered_shares = ready_shares.union(self.get_refusing_shares());
        !self.is_credible(&placement.encoding)
            && !placement.quorums.is_write_quorum(ready_shares)
            && placement.quorums.is_write_quorum(answered_shares)
    }

    /// Returns whether an honest share says that the caller's lease is revoked.
    pub fn is_revoked(&self, encoding: &Encoding) -> bool {
        self.revoking_shares.count_shares() > encoding.tolerated_liars()
    }

    /// Returns the lease that most shares report, if the refusals are credible.
    pub fn find_holder(&self, encoding: &Encoding) -> Option<&Arc<LeaseClaim>> {
        self.find_reported_lease().filter(|_| self.is_credible(encoding))
    }

    /// Returns the lease that most shares report, even if all of them may be liars.
    pub(crate) fn find_reported_lease(&self) -> Option<&Arc<LeaseClaim>> {
        let count_reports = |claim| {
            let proven =
                self.rivals.iter().filter(|(index, _)| !self.unproven_shares.contains(**index));
            proven.filter(|(_, other)| *other == claim).count()
        };
        self.rivals.values().max_by_key(|claim| count_reports(*claim))
    }
}
