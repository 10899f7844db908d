//! The rule that shows from a quorum's reports that a proposal is not decided.
//!
//! Takeovers, handovers, reads and recoveries all use it.

use std::collections::BTreeMap;
use std::sync::Arc;

use truckee_format::{Encoding, ProposalBody, ProposalKind, ShareIndex, SignedProposal, Version};

use crate::{
    AcceptorReport, Epoch, FalseHolders, FastVotes, Placement, Quorums, Rank, ShareSet,
    VoteSubject, get_root_version,
};

/// The authenticated reports of one epoch's members, read as evidence about one version.
#[derive(Clone, Copy, Debug)]
pub struct Evidence<'a> {
    pub(crate) epoch: Epoch,
    pub(crate) quorums: Quorums,
    pub(crate) encoding: Encoding,
    pub(crate) reports: &'a BTreeMap<ShareIndex, AcceptorReport>,
    pub(crate) version: Version,
    /// Members without a report whose intact state shows that they never voted in the epoch.
    pub(crate) non_voters: ShareSet,
}

/// A proposal body, and a ballot under which it was proposed.
type RankedProposal<'a> = (Rank, &'a Arc<SignedProposal>);

impl<'a> Evidence<'a> {
    /// Reads `reports` of members of `placement` as evidence about `version`.
    ///
    /// A report with a root of `version` or above counts as a holder of every proposal, since the share
    /// no longer shows what it accepted. Use that root.
    pub fn new(
        placement: &Placement,
        reports: &'a BTreeMap<ShareIndex, AcceptorReport>,
        version: Version,
    ) -> Self {
        let Placement { epoch, quorums, encoding, .. } = *placement;
        Self { epoch, quorums, encoding, reports, version, non_voters: ShareSet::default() }
    }

    fn select_shares(self, predicate: impl Fn(&AcceptorReport) -> bool) -> ShareSet {
        self.reports
            .iter()
            .filter(|(_, report)| predicate(report))
            .map(|(index, _)| *index)
            .collect()
    }

    /// Returns the shares that claim to hold the blocks of `body`, under any ballot.
    pub fn select_holders(self, body: &ProposalBody) -> ShareSet {
        self.select_shares(|report| report.holds_body(body))
    }

    /// Returns whether the servers of an earlier epoch signed `subject`, and did not decide `body`.
    ///
    /// The keys of former members can sign any recovery ballot, which must not exclude a decided rival.
    /// Every honest voter holds what an earlier epoch has decided.
    fn is_obsolete(self, subject: &VoteSubject, body: &ProposalBody) -> bool {
        let lacks_body = |report: &AcceptorReport| {
            !report.holds_body(body) && get_root_version(report.latest_root.as_ref()) < self.version
        };
        subject.is_recovery_before(self.epoch)
            && self.select_shares(lacks_body).count_shares() > self.encoding.tolerated_liars()
    }

    /// Returns whether the ballot of `subject` may exclude the rivals of `body`. One that an earlier epoch
    /// has certified also needs an honest holder.
    fn may_exclude_rivals(self, subject: &VoteSubject, body: &ProposalBody) -> bool {
        !subject.is_recovery_before(self.epoch)
            || (self.select_holders(body).count_shares() > self.encoding.tolerated_liars()
                && !self.is_obsolete(subject, body))
    }

    /// Returns the non-voters that count toward R. None does while a report shows a recovery ballot of an
    /// earlier epoch, because only voters can show that it is obsolete.
    pub(crate) fn select_quorum_non_voters(self) -> ShareSet {
        let mut subjects = self.reports.values().flat_map(|it| it.fast_votes.list_subjects());
        match subjects.any(|it| it.version == self.version && it.is_recovery_before(self.epoch)) {
            true => ShareSet::default(),
            false => self.non_voters,
        }
    }

    /// Returns the recovery ballots of earlier epochs that the reports show, and that decided nothing.
    pub fn list_obsolete_subjects(self) -> Vec<VoteSubject> {
        let mut subjects = Vec::new();
        for report in self.reports.values() {
            for subject in report.fast_votes.list_subjects().filter(|it| it.version == self.version)
            {
                let is_obsolete =
                    report.accepted.iter().any(|held| self.is_obsolete(subject, &held.body));
                subjects.extend((is_obsolete && !subjects.contains(subject)).then_some(subject));
            }
        }
        subjects
    }

    /// Lists each held proposal once for every ballot under which its report shows it.
    fn list_held_proposals(self) -> impl Iterator<Item = RankedProposal<'a>> {
        self.list_ranked_proposals(|evidence, subject, body| !evidence.is_obsolete(subject, body))
    }

    /// Lists each held proposal under its own ballot, and under those of its votes that `is_counted`.
    fn list_ranked_proposals(
        self,
        is_counted: fn(Self, &VoteSubject, &ProposalBody) -> bool,
    ) -> impl Iterator<Item = RankedProposal<'a>> {
        let holders = self.reports.values().filter_map(move |report| {
            Some((
                report,
                report.accepted.as_ref().filter(|held| held.body.version == self.version)?,
            ))
        });
        holders.flat_map(move |(report, held)| {
            let subjects = report.fast_votes.list_subjects();
            let subjects = subjects.filter(move |subject| is_counted(self, subject, &held.body));
            let ranks = subjects.flat_map(|subject| {
                [
                    Some(subject.rank),
                    subject.rank.origin.map(|ballot| Rank { ballot, origin: None }),
                ]
            });
            ranks.flatten().chain([Rank::from(&held.ballot)]).map(move |rank| (rank, held))
        })
    }

    /// Lists the writer-signed proposals that are held, or named in a recovery promise.
    pub fn list_signed_proposals(self) -> impl Iterator<Item = &'a Arc<SignedProposal>> {
        let proposals = self.reports.values().flat_map(|report| {
            let origin = report.fast_votes.recovery_promise.iter().map(|ballot| &ballot.origin);
            origin.chain(&report.accepted)
        });
        proposals.filter(move |proposal| proposal.body.version == self.version)
    }

    /// Returns whether `body` was not decided under the ballot `rank` when the reports were requested.
    /// `false_holders` claim the body, and have returned invalid blocks for it. They count as
    /// non-holders, and their confirmations are void.
    pub fn is_excluded(self, body: &ProposalBody, rank: Rank, false_holders: ShareSet) -> bool {
        // Once a body is decided, every higher ballot repeats it.
        let signed = self.list_signed_proposals().map(|other| (Rank::from(&other.ballot), other));
        let mut proposals = self.list_ranked_proposals(Self::may_exclude_rivals).chain(signed);
        if proposals.any(|(other_rank, other)| other_rank > rank && other.body != *body) {
            return true;
        }
        if self.has_too_few_suppliers(body, false_holders) {
            return true;
        }
        // A confirmation of an earlier epoch proves nothing: if it was part of a decision, the handover
        // has made every honest member a holder. A later epoch's may have replaced this epoch's.
        let confirmers = self.select_shares(|report| {
            let mut subjects = report.fast_votes.confirmation.iter().map(|it| it.get_subject());
            subjects.any(|subject| subject.epoch >= self.epoch && subject.rank >= rank)
                && report.holds_body(body)
        });
        let holders = self.select_shares(|report| {
            // Version-1 members of a handover count a classic body under any ballot, so all do.
            let has_rank = !body.is_fast() || report.get_held_rank() >= Some(rank);
            (has_rank && report.holds_body(body))
                || get_root_version(report.latest_root.as_ref()) >= self.version
        });
        let reporters = self.select_shares(|_| true);
        let mut non_holders = reporters.difference(holders.difference(false_holders));
        // Every honest voter holds what an earlier epoch has decided. So over f non-holders leave
        // only this epoch, in which a non-voter has accepted nothing.
        if non_holders.count_shares() > self.encoding.tolerated_liars() {
            non_holders = non_holders.union(self.non_voters);
        }
        // Only R members are certain to include an honest one of W confirmers.
        self.quorums.is_read_quorum(reporters.union(self.select_quorum_non_voters()))
            && confirmers.difference(false_holders).is_empty()
            && non_holders.count_shares()
                >= self
                    .quorums
                    .get_exclusion_threshold(&self.encoding, body.kind == ProposalKind::Legacy)
    }

    /// Returns whether fewer than k members can have the blocks of `body`. A decision leaves them on k
    /// honest ones. Full shares that adopt the hashes can keep every other rule from excluding it.
    fn has_too_few_suppliers(self, body: &ProposalBody, false_holders: ShareSet) -> bool {
        let non_suppliers = self.select_shares(|report| {
            !report.holds_blocks(body)
                && get_root_version(report.latest_root.as_ref()) < self.version
        });
        self.reports.values().any(|report| report.lacks_blocks)
            && non_suppliers.union(false_holders).count_shares() + self.encoding.needed_shares()
                > self.encoding.total_shares()
    }

    /// Returns whether a rival of `candidate` is not excluded either. That needs an earlier epoch's
    /// recovery ballot, and at most 2f reports.
    pub(crate) fn has_second_candidate(
        self,
        candidate: &ProposalBody,
        get_false_holders: impl Fn(&ProposalBody) -> ShareSet,
    ) -> bool {
        self.reports.len() <= 2 * self.encoding.tolerated_liars()
            && self.list_held_proposals().any(|(rank, held)| {
                held.body != *candidate
                    && !self.is_excluded(&held.body, rank, get_false_holders(&held.body))
            })
    }

    /// Returns a held proposal that may be decided, if any. Over 2f reports leave at most one body.
    ///
    /// A takeover must propose it, and a handover must adopt it.
    pub fn find_candidate(
        self,
        get_false_holders: impl Fn(&ProposalBody) -> ShareSet,
    ) -> Option<&'a Arc<SignedProposal>> {
        let (_, held) = self.list_held_proposals().find(|(rank, held)| {
            !self.is_excluded(&held.body, *rank, get_false_holders(&held.body))
        })?;
        let proposals = self.list_signed_proposals().filter(|proposal| proposal.body == held.body);
        proposals.max_by_key(|proposal| proposal.ballot.content)
    }

    /// Returns a proposal that a client may have acknowledged or read although no report has its
    /// root. If R reports have none, a read may return the version before.
    ///
    /// Only a fast or a confirmed proposal under a writer's ballot qualifies. Every other decision becomes
    /// visible only after its root is durable on W servers.
    pub fn find_pending(self) -> Option<&'a Arc<SignedProposal>> {
        self.find_pending_without(&FalseHolders::default())
    }

    /// Returns whether the kind of `body` and its votes allow a root that needs no write-back. R members
    /// include an honest one of W confirmers.
    pub(crate) fn may_be_visible(self, body: &ProposalBody) -> bool {
        let non_confirmers = self.select_shares(|report| {
            report.get_pending_proposal().is_none_or(|held| held.body != *body)
                && get_root_version(report.latest_root.as_ref()) < self.version
        });
        body.is_fast()
            || (body.kind == ProposalKind::Confirmed
                && !self.quorums.is_read_quorum(non_confirmers))
    }

    /// Like [`Self::find_pending`], and discards the claims of `false_holders`.
    pub fn find_pending_without(
        self,
        false_holders: &FalseHolders,
    ) -> Option<&'a Arc<SignedProposal>> {
        self.list_held_proposals()
            .filter(|(rank, held)| rank.origin.is_none() && self.may_be_visible(&held.body))
            .find(|(rank, held)| {
                !self.is_excluded(&held.body, *rank, false_holders.get_shares(&held.body))
            })
            .map(|(_, held)| held)
    }

    /// Returns the holders of the pending `proposal` whose blocks are worth verifying. That is none if
    /// f false holders would leave too few non-holders to exclude it.
    pub fn select_holders_to_audit(self, proposal: &SignedProposal) -> ShareSet {
        let rank = Some(Rank::from(&proposal.ballot));
        let holders = self.select_shares(|report| {
            report.holds_body(&proposal.body) && report.get_held_rank() >= rank
        });
        let max_non_holder_count =
            self.reports.len() - holders.count_shares() + self.encoding.tolerated_liars();
        if max_non_holder_count < self.quorums.get_exclusion_threshold(&self.encoding, false) {
            return ShareSet::default();
        }
        self.select_holders(&proposal.body)
    }

    /// Returns the highest confirmation and recovery proposal of `body`, to adopt together with it.
    pub fn collect_votes(self, body: &ProposalBody) -> FastVotes {
        let holders = self.reports.values().filter(|report| report.holds_body(body));
        FastVotes::merge_votes(holders.map(|report| &report.fast_votes))
    }
}

impl FastVotes {
    /// Returns the highest confirmation and recovery proposal in `votes`, which concern one body.
    pub fn merge_votes<'a>(votes: impl Iterator<Item = &'a Self> + Clone) -> Self {
        let confirmations = votes.clone().filter_map(|votes| votes.confirmation.clone());
        let proposals = votes.filter_map(|votes| votes.recovery_proposal.clone());
        Self {
            confirmation: confirmations.max_by_key(|confirmation| {
                let subject = confirmation.get_subject();
                (subject.epoch, subject.rank)
            }),
            recovery_proposal: proposals
                .max_by_key(|promises| (promises.subject.rank, promises.subject.epoch)),
            ..Self::default()
        }
    }
}
