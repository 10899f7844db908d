//! When a certified root of another placement may be used.
//!
//! At most f of a file's members lie, but nothing bounds what the keys of its former members sign. So
//! their certificate proves no decision by itself.

use std::sync::Arc;

use truckee_format::{ShareIndex, SignedRoot};

use crate::{
    AcceptorReport, FileRequest, Placement, Quorums, Refusal, Reply, Response, RootCertificate,
    ShareSet, VerifiedRoster,
};

impl VerifiedRoster {
    /// Returns whether `root` is certified, and neither by `placement` nor by a valid later one.
    pub fn needs_corroboration(&self, placement: &Placement, root: &SignedRoot) -> bool {
        RootCertificate::from_root(root).is_some_and(|certificate| {
            let certifier = &certificate.confirmations.placement;
            certifier.placement != *placement
                && (certifier.epoch <= placement.epoch
                    || self.check_placement(&placement.file_id, certifier).is_err())
        })
    }

    /// Returns whether a certificate in `report` names a placement that contradicts those in `known`, or
    /// a later one that is not valid. The key of a revoked manager can sign both.
    pub fn has_forged_certifier(&self, known: &[&Placement], report: &AcceptorReport) -> bool {
        report.fast_votes.list_certificates().any(|certificate| {
            let certifier = &certificate.placement;
            match known.iter().find(|placement| placement.epoch == certifier.epoch) {
                Some(placement) => certifier.placement != **placement,
                None => {
                    known.iter().all(|placement| placement.epoch < certifier.epoch)
                        && self.check_placement(&certifier.file_id, certifier).is_err()
                }
            }
        })
    }
}

/// The members that hold a certified root, or its proposal's body with a confirmation.
#[derive(Clone, Copy, Debug, Default)]
pub struct Corroboration {
    root_holders: ShareSet,
    confirmers: ShareSet,
    non_holders: ShareSet,
}

impl Corroboration {
    /// Counts the `report` of the member `index`. It is only a claim, so it needs no authentication.
    pub fn add_report(&mut self, root: &SignedRoot, index: ShareIndex, report: &AcceptorReport) {
        if report.latest_root.iter().any(|held| held.content == root.content) {
            self.root_holders.insert(index);
        } else if report
            .accepted
            .iter()
            .any(|held| held.body.compute_digest() == root.proposal_digest)
        {
            if report.fast_votes.confirmation.is_some() {
                self.confirmers.insert(index);
            }
        } else {
            self.non_holders.insert(index);
        }
    }

    /// Returns whether the root may be used in `placement`, whose `live` members are not marked lost.
    ///
    /// One of over f holders of the root is honest. A losing body can have an honest holder too, so
    /// bodies count only toward W, and only with a confirmation, since W acceptances decide no fast body.
    /// Every honest voter holds both for a body that an earlier epoch has certified.
    pub fn is_sufficient(&self, placement: &Placement, live: ShareSet) -> bool {
        let liar_count = placement.encoding.tolerated_liars();
        let holders = self.root_holders.union(self.confirmers);
        let min_holder_count = live.count_shares().min(placement.quorums.write.into());
        self.root_holders.count_shares() > liar_count
            || holders.count_shares() >= min_holder_count.max(liar_count + 1)
    }

    /// Returns whether the root may be used although liars deny it. Call it only once every member has
    /// answered or timed out.
    ///
    /// R such members include an honest voter of any decided rival, and k + f include k honest holders.
    pub fn is_undisputed(&self, placement: &Placement) -> bool {
        let holders = self.root_holders.union(self.confirmers);
        self.non_holders.count_shares() <= placement.encoding.tolerated_liars()
            && placement.quorums.is_read_quorum(holders)
            && holders.count_shares() >= Quorums::get_block_quorum(&placement.encoding)
    }
}

impl FileRequest {
    /// Returns the root that the share records before it carries out the request.
    pub fn get_root(&self) -> Option<&Arc<SignedRoot>> {
        match self {
            Self::Commit { root, .. }
            | Self::PublishRoot { root, .. }
            | Self::Pin { root, .. }
            | Self::GetRetainedList(root) => Some(root),
            Self::Propose { parent: root, .. }
            | Self::ReadRange { root, .. }
            | Self::GetNodes { root, .. } => root.as_ref(),
            Self::Recover(request) => request.parent.as_ref(),
            Self::ReadHead(request) => request.carried_root.as_ref().map(|(root, _)| root),
            _ => None,
        }
    }
}

/// Returns the root that the receiver of `response` may adopt.
pub fn get_reported_root(response: &Response) -> Option<&Arc<SignedRoot>> {
    match response {
        Ok(Reply::Head(head)) => head.report.latest_root.as_ref(),
        Ok(Reply::Promised { report, .. }) => report.latest_root.as_ref(),
        Ok(Reply::Share(report) | Reply::PeerShare { report, .. }) => {
            report.acceptor.latest_root.as_ref()
        }
        Ok(Reply::Roots(roots)) => roots.first(),
        Err(Refusal::Superseded(root) | Refusal::ViewUnavailable(Some(root))) => Some(root),
        _ => None,
    }
}
