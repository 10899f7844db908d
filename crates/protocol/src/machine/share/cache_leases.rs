//! When a share grants a cache lease, and when such leases stop its acceptances.

use super::{ShareHost, ShareMachine};
use crate::{
    CacheLeaseId, CacheLeaseRequest, ClientId, ConnectionId, Epoch, Refusal, SignedPlacement,
    get_root_version,
};

impl<H: ShareHost> ShareMachine<'_, H> {
    /// Makes the next proposal name `lease`, which its holder has suspended.
    pub fn with_cache_lease(self, lease: Option<CacheLeaseId>) -> Self {
        Self { named_lease: lease, ..self }
    }

    /// Returns whether the share grants `request` with its current latest root.
    ///
    /// A held proposal may already have this share's vote, so the lease could not stop its decision.
    /// Only its writer, which knows what it changes, can use such a lease.
    pub fn grant_cache_lease(
        &mut self,
        epoch: Epoch,
        connection_id: ConnectionId,
        request: CacheLeaseRequest,
    ) -> bool {
        let acceptor = self.host.get_acceptor();
        let latest_version = get_root_version(acceptor.latest_root);
        acceptor.accepted.is_none_or(|held| {
            held.body.version <= latest_version
                || ClientId::from_ballot(&held.ballot) == request.client_id
        }) && self.check_vote(epoch).is_ok()
            && self
                .host
                .update_cache_grants(|grants, now| grants.add_grant(connection_id, request, now))
    }

    /// Every acceptance calls this: under any ballot, and also of a proposal that the share holds.
    pub(super) fn check_cache_leases(&mut self) -> Result<(), Refusal> {
        self.host.update_cache_grants(|grants, now| grants.admit_proposal(self.named_lease, now))
    }

    /// Delays the votes of a share that is completing a handover, unless the grantors of the previous
    /// epoch still block every write quorum: it replaces none of them, and W has not decreased.
    pub(super) fn delay_votes_after_handover(&mut self) {
        let write_quorum = self.host.get_control().placement.quorums.write;
        if self.get_continued_placement().is_none_or(|it| it.quorums.write > write_quorum) {
            self.host.update_cache_grants(|grants, now| grants.delay_votes(now));
        }
    }

    /// Returns the previous placement, if this copy of the share has voted in it under the same index.
    pub(super) fn get_continued_placement(&self) -> Option<&SignedPlacement> {
        let (control, index) = (self.host.get_control(), self.host.get_identity().1);
        control.previous_placement.as_deref().filter(|previous| {
            let (old, new) = (previous.get_member(index), control.placement.get_member(index));
            control.voted_epoch == Some(previous.epoch)
                && (old.server, old.incarnation) == (new.server, new.incarnation)
        })
    }
}
