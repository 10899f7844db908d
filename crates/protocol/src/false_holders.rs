//! The shares that claim a proposal and have been shown not to hold it.

use std::collections::BTreeMap;

use truckee_format::{Hash, ProposalBody, ShareIndex};

use crate::{AcceptorReport, Catalog, Placement, ShareSet};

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

    /// Discards all claims of each body that a fence certificate of `placement` in `reports` covers. Call it
    /// only with W reports, and with a `catalog` as new as those of their servers: a deletion ends a fence.
    pub(crate) fn add_fenced_bodies(
        &mut self,
        reports: &BTreeMap<ShareIndex, AcceptorReport>,
        placement: &Placement,
        catalog: &Catalog,
    ) {
        for certificate in reports.values().filter_map(|it| it.find_fence_certificate(placement)) {
            let proposals = reports.values().filter_map(|report| report.accepted.as_ref());
            for held in proposals.filter(|held| certificate.covers_body(&held.body, catalog)) {
                self.add_shares(&held.body, placement.get_all_shares());
            }
        }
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
