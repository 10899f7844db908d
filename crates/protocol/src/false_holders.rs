//! The shares that claim a proposal and have been shown not to hold it.

use std::collections::BTreeMap;

use truckee_format::{Hash, ProposalBody};

use crate::ShareSet;

/// The false holders of each proposal body in one epoch.
///
/// An honest share verifies the blocks of a pending proposal before it serves them, so invalid blocks
/// prove a lie. A liar could as well have reported no proposal, so discarding its claim is safe.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct FalseHolders(BTreeMap<Hash, ShareSet>);

impl FalseHolders {
    /// Records `shares` as false holders of `body`.
    pub fn add_shares(&mut self, body: &ProposalBody, shares: ShareSet) {
        let recorded = self.0.entry(body.compute_digest()).or_default();
        *recorded = recorded.union(shares);
    }

    /// Returns the false holders of `body`.
    pub fn get_shares(&self, body: &ProposalBody) -> ShareSet {
        if self.0.is_empty() {
            // The common case computes no digest.
            return ShareSet::default();
        }
        self.0.get(&body.compute_digest()).copied().unwrap_or_default()
    }
}
