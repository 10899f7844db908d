//! The rule that settles what an earlier writer left half finished.
//!
//! A new writer applies it to promises. A member of a new placement applies it to the reports of
//! the previous placement's members.

use std::collections::BTreeMap;
use std::sync::Arc;

use truckee_format::{
    Ballot, Encoding, Hash, ProposalBody, ShareIndex, SignedProposal, SignedRoot,
};

use crate::{
    AcceptorReport, Catalog, Epoch, Evidence, FalseHolders, Placement, Quorums, Rank, ShareSet,
    get_root_version,
};

/// What the reports so far allow.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum TakeoverStep {
    /// More reports are needed.
    Wait,
    /// No proposal for the version after the head was ever complete. Any may be proposed.
    Proceed,
    /// The candidate may be complete, and at least k shares claim to hold it.
    ///
    /// Fetch its blocks and propose it again. If that fails, pass the shares that returned invalid
    /// blocks to [`Takeover::reject_holders`] and decide again.
    Recover {
        /// The proposal with the highest ballot.
        candidate: Arc<SignedProposal>,
        /// The shares that claim to hold its blocks.
        holders: ShareSet,
    },
}

/// The reports that one takeover has collected.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Takeover {
    epoch: Epoch,
    quorums: Quorums,
    encoding: Encoding,
    live: ShareSet,
    reports: BTreeMap<ShareIndex, AcceptorReport>,
    abstainers: ShareSet,
    /// The abstainers whose state is intact, and shows that they never voted in the epoch.
    non_voters: ShareSet,
    false_holders: FalseHolders,
    /// Whether only the decisions of earlier epochs matter.
    is_late_join: bool,
}

impl Takeover {
    /// Starts a takeover. `live` has the shares whose servers the roster does not mark lost.
    pub fn new(placement: &Placement, live: ShareSet) -> Self {
        Self {
            epoch: placement.epoch,
            quorums: placement.quorums,
            encoding: placement.encoding,
            live,
            reports: BTreeMap::new(),
            abstainers: ShareSet::default(),
            non_voters: ShareSet::default(),
            false_holders: FalseHolders::default(),
            is_late_join: false,
        }
    }

    /// Adds or replaces the report of the share `index`. Its signatures must have been checked.
    pub fn add_report(&mut self, index: ShareIndex, report: AcceptorReport) {
        if self.live.contains(index) {
            self.reports.insert(index, report);
        }
    }

    /// Sets the members that have installed the placement of a handover, and have no votes to report:
    /// the `non_voters` among them never voted in the epoch, and the others no longer have their state.
    pub fn set_abstainers(&mut self, shares: ShareSet, non_voters: ShareSet) {
        self.abstainers = shares.intersection(self.live);
        self.non_voters = non_voters.intersection(self.abstainers);
    }

    /// Restricts the rule to what earlier epochs have decided, which is all that a share needs to join
    /// this one. Every honest voter holds that, so over f reports suffice.
    pub fn allow_late_join(&mut self) {
        self.is_late_join = true;
    }

    /// Records that `shares` answered a request for the candidate's blocks with invalid ones, or
    /// stated that they do not hold it.
    ///
    /// Do not pass a share that was silent, reported damage, or answered with a root for the
    /// candidate's version: an honest holder does all three.
    pub fn reject_holders(&mut self, candidate: &SignedProposal, shares: ShareSet) {
        self.false_holders.add_shares(&candidate.body, shares);
    }

    /// Excludes each proposal that a reported fence certificate of `placement` covers. Call it only with a
    /// quorum of reports, and with a `catalog` as new as those of their servers: a deletion ends a fence.
    pub fn reject_fenced_proposals(&mut self, placement: &Placement, catalog: &Catalog) {
        self.false_holders.add_fenced_bodies(&self.reports, placement, catalog);
    }

    /// Returns the shares that have reported.
    pub fn get_reporters(&self) -> ShareSet {
        self.reports.keys().copied().collect()
    }

    /// Returns the highest root in the reports.
    pub fn get_head(&self) -> Option<&Arc<SignedRoot>> {
        let roots = self.reports.values().filter_map(|report| report.latest_root.as_ref());
        roots.max_by_key(|root| (root.version, !root.is_certified()))
    }

    /// Returns the shares that say that their data is at the head.
    pub fn get_current_shares(&self) -> ShareSet {
        let version = get_root_version(self.get_head());
        self.select_shares(|report| report.applied_version >= version)
    }

    /// Returns whether a share may hold a proposal for the version after the head. An exclusion only shows
    /// that it is not decided yet: a later takeover or recovery could still commit it.
    pub fn may_hide_proposal(&self) -> bool {
        self.may_miss_proposal() || self.get_evidence().list_signed_proposals().next().is_some()
    }

    /// Returns whether a proposal that no report shows could still commit. If k is at most f, liars alone
    /// can supply one to a sync or a handover.
    pub fn may_miss_proposal(&self) -> bool {
        !self.has_all_reports() || self.encoding.needed_shares() <= self.encoding.tolerated_liars()
    }

    /// Returns whether a report holds a proposal for the version after the head above `ballot`.
    pub fn has_proposal_above(&self, ballot: Ballot) -> bool {
        let (version, rank) =
            (get_root_version(self.get_head()).get_next(), Rank { ballot, origin: None });
        self.reports.values().any(|report| {
            report.accepted.iter().any(|held| held.body.version == version)
                && report.get_held_rank() > Some(rank)
        })
    }

    /// Returns the digest of a reported proposal that another reported one withdraws.
    pub fn find_withdrawn_digest(&self) -> Option<Hash> {
        let proposals = || self.get_evidence().list_signed_proposals();
        let mut digests = proposals().map(|proposal| proposal.body.compute_digest());
        digests.find(|digest| proposals().any(|other| other.body.is_withdrawal_of(digest)))
    }

    /// Removes the withdrawals from the reports, if those show that the version is free. A handover has no
    /// key to commit a withdrawal, so it must keep the withdrawn proposal: liars can complete its votes,
    /// and any other body would then look like a fork to an audit.
    pub fn discard_undecided_withdrawals(&mut self) {
        let Some(digest) = self.find_withdrawn_digest() else { return };
        if self.decide_step() != TakeoverStep::Proceed {
            return;
        }
        let is_withdrawal = |it: &SignedProposal| it.body.is_withdrawal_of(&digest);
        for report in self.reports.values_mut() {
            report.fast_votes.recovery_promise.take_if(|ballot| is_withdrawal(&ballot.origin));
            if report.accepted.take_if(|held| is_withdrawal(held)).is_some() {
                report.fast_votes.remove_subjects(|_| true);
            }
        }
    }

    /// Returns whether every share that is not marked lost has reported.
    pub fn has_all_reports(&self) -> bool {
        self.live.difference(self.get_reporters()).is_empty()
    }

    pub(crate) fn select_shares(&self, predicate: impl Fn(&AcceptorReport) -> bool) -> ShareSet {
        self.reports
            .iter()
            .filter(|(_, report)| predicate(report))
            .map(|(index, _)| *index)
            .collect()
    }

    /// Returns whether enough members have reported or abstained for the rule to apply.
    pub fn has_quorum(&self) -> bool {
        self.quorums.is_handover_quorum(
            &self.encoding,
            self.get_reporters(),
            self.abstainers,
            self.get_evidence().select_quorum_non_voters(),
            self.live,
        )
    }

    /// Applies the rule to the reports so far.
    pub fn decide_step(&self) -> TakeoverStep {
        let reporters = self.get_reporters();
        let suffices_for_late_join = |shares: ShareSet| {
            self.is_late_join && shares.count_shares() > self.encoding.tolerated_liars()
        };
        if !self.has_quorum() && !suffices_for_late_join(reporters) {
            return TakeoverStep::Wait;
        }
        let evidence = self.get_evidence();
        let get_false_holders = |body: &ProposalBody| self.false_holders.get_shares(body);
        let Some(candidate) = evidence.find_candidate(get_false_holders) else {
            return TakeoverStep::Proceed;
        };
        if evidence.has_second_candidate(&candidate.body, get_false_holders) {
            return TakeoverStep::Wait;
        }
        let holders =
            evidence.select_holders(&candidate.body).difference(get_false_holders(&candidate.body));
        let mut heard_shares = reporters;
        if reporters.difference(holders).count_shares() > self.encoding.tolerated_liars() {
            heard_shares = heard_shares.union(self.non_voters);
        }
        let suppliers = holders.difference(self.select_shares(|report| report.lacks_blocks));
        let has_heard_all = self.has_quorum() && self.live.difference(heard_shares).is_empty();
        if suppliers.count_shares() >= self.encoding.needed_shares() {
            TakeoverStep::Recover { candidate: candidate.clone(), holders: suppliers }
        } else if holders.count_shares() >= self.encoding.needed_shares()
            && (!has_heard_all || self.may_be_decided_by_hashes(candidate))
        {
            TakeoverStep::Wait
        } else if suffices_for_late_join(reporters.difference(holders)) {
            TakeoverStep::Proceed
        } else if has_heard_all && !self.may_be_acknowledged(candidate) {
            // A decided proposal keeps k holders while lost plus lying servers are at most W - k.
            TakeoverStep::Proceed
        } else {
            TakeoverStep::Wait
        }
    }

    /// Returns whether readers wait for `candidate`, and a confirmation proves that W members of this epoch
    /// have accepted it. Fewer than k holders then show a loss, and not an unfinished write.
    fn may_be_acknowledged(&self, candidate: &SignedProposal) -> bool {
        let votes = self.get_evidence().collect_votes(&candidate.body);
        votes.may_be_visible(&candidate.body)
            && votes.confirmation.is_some_and(|it| it.get_subject().epoch >= self.epoch)
    }

    /// Returns whether a holder of `candidate` shows a confirmation or a vote without blocks. Such a decision
    /// has only k + f copies. The other holders of its hashes have adopted them, which is no vote.
    fn may_be_decided_by_hashes(&self, candidate: &SignedProposal) -> bool {
        self.reports.values().filter(|report| report.holds_body(&candidate.body)).any(|report| {
            report.fast_votes.confirmation.is_some()
                || (report.lacks_blocks && report.fast_votes.acceptance.is_some())
        })
    }

    /// Returns the reports as evidence about the version after the head.
    pub fn get_evidence(&self) -> Evidence<'_> {
        let Self { epoch, quorums, encoding, non_voters, ref reports, .. } = *self;
        let version = get_root_version(self.get_head()).get_next();
        Evidence { epoch, quorums, encoding, reports, version, non_voters }
    }
}
