//! The replies of one placement's shares to one lease request.

use std::collections::BTreeMap;
use std::sync::Arc;

use truckee_format::{ShareIndex, SignedBallot, SignedProposal, Version, encode_to_vec};

use super::RenewalVerdict;
use crate::{
    KnownRivals, LeaseClaim, LeaseRefusals, LeaseRequest, RecordedLease, Refusal, Reply, ShareSet,
    SignedPlacement, WaitState,
};

/// What the driver of a [`LeaseRound`] does next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LeaseRoundStep {
    /// It waits for further replies.
    Wait,
    /// It waits for a short time, counted from the first such step.
    WaitForStragglers,
    /// It ends the round.
    Finish,
}

/// The tally of one request that was sent to all shares.
///
/// A request that needs the file's key takes a write quorum, and any other a read quorum. So the
/// quorums of two conflicting leases have an honest share in common.
#[derive(Clone, Debug)]
pub struct LeaseRound {
    placement: Arc<SignedPlacement>,
    needed_count: usize,
    /// Whether the result is more complete with the stragglers' replies.
    awaits_all: bool,
    /// Whether that holds while the replies have different fence versions, or an open proposal.
    awaits_fence: bool,
    /// Whether the caller holds the lease. Refusals then end the round only if they show its loss.
    is_renewal: bool,
    replies: BTreeMap<ShareIndex, Reply>,
    /// The granting shares that report an unknown rival, which may have got no quorum.
    suspect_shares: ShareSet,
    /// The shares that report a later shared lease.
    superseding_shares: ShareSet,
    refusals: LeaseRefusals,
}

impl LeaseRound {
    /// Starts the tally of `request`.
    pub fn new(placement: Arc<SignedPlacement>, request: &LeaseRequest) -> Self {
        let quorums = placement.quorums;
        // A lease that over N - W shares still record refuses writes.
        let needs_write_quorum =
            request.needs_writer_key() || matches!(request, LeaseRequest::Release { .. });
        Self {
            placement,
            needed_count: if needs_write_quorum { quorums.write } else { quorums.read }.into(),
            awaits_all: matches!(request, LeaseRequest::List | LeaseRequest::Break(_)),
            awaits_fence: matches!(request, LeaseRequest::Acquire(claim) | LeaseRequest::Renew(claim)
                if claim.fence_version != LeaseClaim::NO_FENCE),
            is_renewal: matches!(
                request,
                LeaseRequest::Renew(_) | LeaseRequest::Extend { grant_count: 1.., .. }
            ),
            superseding_shares: ShareSet::default(),
            replies: BTreeMap::new(),
            suspect_shares: ShareSet::default(),
            refusals: LeaseRefusals::default(),
        }
    }

    /// Records that the share `index` has carried out the request.
    pub fn record_reply(&mut self, index: ShareIndex, reply: Reply) {
        self.refusals.record_grant(index);
        self.replies.insert(index, reply);
    }

    /// Records `refusal` if a lease caused it, and returns whether one did. The driver then asks that
    /// share again, because a rival without a quorum withdraws.
    pub fn record_refusal(&mut self, index: ShareIndex, refusal: &Refusal) -> bool {
        let is_recorded = self.refusals.record_refusal(index, refusal);
        self.judge_suspects();
        is_recorded
    }

    /// Records a grant of a renewal. R unused shares show that a suspect ballot had no write quorum.
    pub fn record_judged_reply(
        &mut self,
        index: ShareIndex,
        reply: Reply,
        verdict: RenewalVerdict,
    ) {
        match verdict {
            RenewalVerdict::Unused => self.record_reply(index, reply),
            RenewalVerdict::Suspect => {
                self.record_reply(index, reply);
                self.suspect_shares.insert(index);
                self.judge_suspects();
            }
            RenewalVerdict::Superseded => {
                self.superseding_shares.insert(index);
                self.record_refusal(index, &Refusal::LeaseRevoked);
            }
        }
    }

    fn is_superseded(&self) -> bool {
        self.superseding_shares.count_shares() > self.placement.encoding.tolerated_liars()
    }

    /// Counts the suspect grants as revocations once fewer than R other shares can grant the lease.
    fn judge_suspects(&mut self) {
        let objectors = self.suspect_shares.union(self.refusals.get_refusing_shares());
        if !self
            .placement
            .quorums
            .is_read_quorum(self.placement.get_all_shares().difference(objectors))
        {
            for index in std::mem::take(&mut self.suspect_shares).iter() {
                self.replies.remove(&index);
                self.refusals.record_refusal(index, &Refusal::LeaseRevoked);
            }
        }
    }

    /// Returns the next step, given the shares that have neither answered nor failed.
    pub fn decide_step(&self, awaited_shares: ShareSet) -> LeaseRoundStep {
        let possible_count = self.get_answered_shares().union(awaited_shares).count_shares();
        let is_final = if self.has_quorum() {
            let is_incomplete = self.awaits_all || (self.awaits_fence && !self.has_uniform_fence());
            !is_incomplete || awaited_shares.is_empty()
        } else if self.is_superseded() {
            true
        } else if self.refusals.is_credible(&self.placement.encoding)
            && (!self.is_renewal || self.is_lease_lost())
        {
            possible_count < self.needed_count
        } else {
            return LeaseRoundStep::Wait;
        };
        if is_final { LeaseRoundStep::Finish } else { LeaseRoundStep::WaitForStragglers }
    }

    /// Returns the size of the quorum.
    pub fn get_needed_count(&self) -> usize {
        self.needed_count
    }

    /// Returns the shares that have carried out the request.
    pub fn get_answered_shares(&self) -> ShareSet {
        self.replies.keys().copied().collect()
    }

    /// Returns whether the request has succeeded.
    pub fn has_quorum(&self) -> bool {
        let other_shares = self.get_answered_shares().difference(self.suspect_shares);
        self.replies.len() >= self.needed_count
            && (self.suspect_shares.is_empty()
                || self.placement.quorums.is_read_quorum(other_shares))
    }

    /// Returns whether R granting shares have no root above `version`.
    pub fn confirms_latest_version(&self, version: Version) -> bool {
        let is_confirmation = |reply: &&Reply| matches!(reply, Reply::LeaseUpdated { latest_version, .. } if *latest_version <= version);
        self.replies.values().filter(is_confirmation).count() >= self.placement.quorums.read.into()
    }

    /// Returns whether a granting share claims a root above `version`.
    pub fn has_root_above(&self, version: Version) -> bool {
        let is_above = |reply: &Reply| matches!(reply, Reply::LeaseUpdated { latest_version, .. } if *latest_version > version);
        self.replies.values().any(is_above)
    }

    /// Returns the lease refusals.
    pub fn get_refusals(&self) -> &LeaseRefusals {
        &self.refusals
    }

    /// Returns whether a renewal without a quorum shows that the lease is lost, and not an outage.
    pub fn is_lease_lost(&self) -> bool {
        let remaining =
            self.placement.get_all_shares().difference(self.refusals.get_refusing_shares());
        self.is_superseded()
            || (self.refusals.is_credible(&self.placement.encoding)
                && !self.placement.quorums.is_write_quorum(remaining))
    }

    /// Returns whether a renewal lacks only shares that refuse it for a lease which no quorum records.
    pub fn is_blocked_by_minority(&self) -> bool {
        let shares = self.get_answered_shares().union(self.refusals.get_refusing_shares());
        self.is_renewal
            && !self.is_lease_lost()
            && (self.replies.len() + 1..=shares.count_shares()).contains(&self.needed_count)
    }

    fn list_fence_versions(&self) -> Vec<Version> {
        let mut versions = Vec::from_iter(self.replies.values().map(|reply| match reply {
            Reply::LeaseUpdated { fence_version, .. } => *fence_version,
            _ => LeaseClaim::NO_FENCE,
        }));
        versions.sort_unstable();
        versions
    }

    /// Returns the lowest version after which R shares hold and accept no change of the contents. No
    /// later change by another client is decided, or can be while the lease lasts.
    pub fn get_fence_version(&self) -> Version {
        let position = usize::from(self.placement.quorums.read) - 1;
        self.list_fence_versions().get(position).copied().unwrap_or(LeaseClaim::NO_FENCE)
    }

    /// Returns the number of shares whose fence is below [`Self::get_fence_version`].
    pub fn count_lower_fences(&self) -> usize {
        let fence_version = self.get_fence_version();
        self.list_fence_versions().partition_point(|version| *version < fence_version)
    }

    /// Returns whether X fences are not above `version`, so that no later change has F acceptances. An
    /// extension's [`Self::get_fence_version`] then shows whether W confirmations can decide one.
    pub fn excludes_fast_quorum(&self, version: Version) -> bool {
        let fence_count = self.list_fence_versions().partition_point(|fence| *fence <= version);
        fence_count
            >= self.placement.quorums.get_exclusion_threshold(&self.placement.encoding, false)
    }

    /// Returns whether R shares have the lowest fence version, so that no further reply is likely to
    /// lower [`Self::get_fence_version`].
    fn has_uniform_fence(&self) -> bool {
        self.count_lower_fences() == 0
            && self.list_open_proposals(self.get_fence_version()).next().is_none()
    }

    /// Returns the highest valid rival ballot of the grants, unless R of them show that a shared lease
    /// has followed it. One of those ballots is not below that of any earlier exclusive lease.
    pub fn find_unrecorded_rival(
        &self,
        is_valid: impl Fn(&SignedBallot) -> bool,
    ) -> Option<&SignedBallot> {
        let reports = Vec::from_iter(self.replies.values().filter_map(|reply| match reply {
            Reply::LeaseUpdated { rival_ballot, shared_ballot, .. } => {
                Some((rival_ballot.as_ref(), *shared_ballot))
            }
            _ => None,
        }));
        let mut rivals = Vec::from_iter(reports.iter().filter_map(|(rival, _)| *rival));
        rivals.sort_by_key(|ballot| std::cmp::Reverse(ballot.content));
        let is_unrecorded = |ballot: &&SignedBallot| {
            let records = reports.iter().filter(|(_, shared)| *shared >= Some(ballot.content));
            records.count() < self.placement.quorums.read.into()
        };
        rivals.into_iter().take_while(is_unrecorded).find(|ballot| is_valid(ballot))
    }

    /// Returns the rival ballots that the granting quorum reports.
    pub fn list_rivals(&self) -> KnownRivals {
        let ballots = self.replies.iter().map(|(index, reply)| match reply {
            Reply::LeaseUpdated { rival_ballot, .. } => {
                (*index, rival_ballot.as_ref().map(|it| it.content))
            }
            _ => (*index, None),
        });
        KnownRivals::from_quorum(ballots.collect())
    }

    /// Returns the proposals for `version` that granting shares hold. They are not authenticated.
    pub fn list_open_proposals(
        &self,
        version: Version,
    ) -> impl Iterator<Item = (ShareIndex, &Arc<SignedProposal>)> {
        self.replies.iter().filter_map(move |(index, reply)| match reply {
            Reply::LeaseUpdated { open_proposal: Some(held), .. }
                if held.body.version == version =>
            {
                Some((*index, held))
            }
            _ => None,
        })
    }

    /// Returns the placement whose shares were asked.
    pub fn get_placement(&self) -> &Arc<SignedPlacement> {
        &self.placement
    }

    /// Returns the highest value that over f shares reach, so that liars cannot raise it.
    fn select_credible<T: Ord + Copy + Default>(
        &self,
        get_value: impl Fn(&Reply) -> Option<T>,
    ) -> T {
        let mut values: Vec<_> = self.replies.values().filter_map(get_value).collect();
        values.sort_unstable();
        values.into_iter().nth_back(self.placement.encoding.tolerated_liars()).unwrap_or_default()
    }

    /// Returns the ticket that follows those of the current waiters.
    pub fn get_next_ticket(&self) -> u64 {
        let last_ticket = self.select_credible(|reply| match reply {
            Reply::LeaseQueued { last_ticket, .. } => Some(*last_ticket),
            _ => None,
        });
        last_ticket.saturating_add(1).min(LeaseClaim::LAST_TICKET - 1)
    }

    /// Returns the state of the caller's wait.
    pub fn get_wait_state(&self) -> WaitState {
        self.select_credible(|reply| match reply {
            Reply::LeaseQueued { state, .. } => Some(*state),
            _ => None,
        })
    }

    /// Returns each holder's newest claim that over f shares list, so that liars cannot invent one.
    pub fn list_claims(&self) -> Vec<Arc<LeaseClaim>> {
        let mut reports = BTreeMap::new();
        for (index, reply) in &self.replies {
            let Reply::Leases(claims) = reply else { continue };
            // A share that has only inherited a lease lists its normalized claim.
            for claim in
                claims.iter().flat_map(|it| [it.clone(), RecordedLease::normalize_claim(it)])
            {
                let key = (claim.generation, claim.revision, encode_to_vec(&claim));
                reports.entry(key).or_insert((claim, ShareSet::default())).1.insert(*index);
            }
        }
        let (liar_count, mut holders) =
            (self.placement.encoding.tolerated_liars(), BTreeMap::new());
        for (claim, reporters) in reports.into_values() {
            if reporters.count_shares() > liar_count {
                holders.insert((claim.client_id, claim.credential.key), claim.clone());
            }
        }
        holders.into_values().collect()
    }
}
