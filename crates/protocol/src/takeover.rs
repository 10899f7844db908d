//! The rule that settles what an earlier writer left half finished.
//!
//! A new writer applies it to promises. A member of a new placement applies it to the reports of
//! the previous placement's members.

use std::collections::BTreeMap;
use std::sync::Arc;

use truckee_format::{Encoding, Hash, ShareIndex, SignedProposal, SignedRoot};

use crate::{AcceptorReport, Placement, Quorums, ShareSet, get_root_version};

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
        /// The shares that claim to hold it.
        holders: ShareSet,
    },
}

/// The reports that one takeover has collected.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Takeover {
    quorums: Quorums,
    encoding: Encoding,
    live: ShareSet,
    reports: BTreeMap<ShareIndex, AcceptorReport>,
    abstainers: ShareSet,
    /// The abstainers whose state is intact, and shows that they never voted in the epoch.
    non_voters: ShareSet,
    /// For each proposal digest, the shares that claimed it and failed to prove it.
    false_holders: BTreeMap<Hash, ShareSet>,
}

impl Takeover {
    /// Starts a takeover. `live` has the shares whose servers the roster does not mark lost.
    pub fn new(placement: &Placement, live: ShareSet) -> Self {
        Self {
            quorums: placement.quorums,
            encoding: placement.encoding,
            live,
            reports: BTreeMap::new(),
            abstainers: ShareSet::default(),
            non_voters: ShareSet::default(),
            false_holders: BTreeMap::new(),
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

    /// Records that `shares` answered a request for the candidate's blocks with invalid ones.
    ///
    /// Do not pass a share that was silent, or that answered with a root for the candidate's
    /// version: an honest holder does both.
    pub fn reject_holders(&mut self, candidate: &SignedProposal, shares: ShareSet) {
        let rejected = self.false_holders.entry(candidate.body.compute_digest()).or_default();
        *rejected = rejected.union(shares);
    }

    /// Returns the shares that have reported.
    pub fn get_reporters(&self) -> ShareSet {
        self.reports.keys().copied().collect()
    }

    /// Returns the highest root in the reports.
    pub fn get_head(&self) -> Option<&Arc<SignedRoot>> {
        let roots = self.reports.values().filter_map(|report| report.latest_root.as_ref());
        roots.max_by_key(|root| root.version)
    }

    /// Returns the shares that say that their data is at the head.
    pub fn get_current_shares(&self) -> ShareSet {
        let version = get_root_version(self.get_head());
        self.select_shares(|report| report.applied_version >= version)
    }

    /// Returns whether k shares may hold a proposal for the version after the head. A later takeover
    /// could then commit it, even if this one has found it incomplete.
    pub fn may_hide_proposal(&self) -> bool {
        let open_version = get_root_version(self.get_head()).get_next();
        let non_holders = self.select_shares(|report| {
            report.accepted.as_ref().is_none_or(|held| held.body.version != open_version)
        });
        self.live.difference(non_holders).count_shares() >= self.encoding.needed_shares()
    }

    fn select_shares(&self, predicate: impl Fn(&AcceptorReport) -> bool) -> ShareSet {
        self.reports
            .iter()
            .filter(|(_, report)| predicate(report))
            .map(|(index, _)| *index)
            .collect()
    }

    /// Applies the rule to the reports so far.
    pub fn decide_step(&self) -> TakeoverStep {
        let reporters = self.get_reporters();
        if !self.quorums.is_handover_quorum(&self.encoding, reporters, self.abstainers, self.live) {
            return TakeoverStep::Wait;
        }
        let open_version = get_root_version(self.get_head()).get_next();
        let proposals = self.reports.values().filter_map(|report| report.accepted.as_ref());
        // If a proposal is complete, every proposal under a higher ballot repeats it.
        let Some(candidate) = proposals
            .filter(|held| held.body.version == open_version)
            .max_by_key(|held| held.ballot.content)
        else {
            return TakeoverStep::Proceed;
        };
        let rejected = self.false_holders.get(&candidate.body.compute_digest());
        let holders = self
            .select_shares(|report| {
                report.accepted.as_ref().is_some_and(|held| held.body == candidate.body)
            })
            .difference(rejected.copied().unwrap_or_default());
        let mut non_holders = reporters.difference(holders);
        // Every honest voter holds what an earlier epoch has completed. So over f non-holders leave
        // only this epoch, in which a non-voter has accepted nothing.
        if non_holders.count_shares() > self.encoding.tolerated_liars() {
            non_holders = non_holders.union(self.non_voters);
        }
        if self.quorums.is_read_quorum(non_holders) {
            // One of them would be an honest member of the write quorum that completed it.
            TakeoverStep::Proceed
        } else if holders.count_shares() >= self.encoding.needed_shares() {
            TakeoverStep::Recover { candidate: candidate.clone(), holders }
        } else if self.live.difference(holders.union(non_holders)).is_empty() {
            // A complete proposal keeps k holders while lost plus lying servers are at most W - k.
            TakeoverStep::Proceed
        } else {
            TakeoverStep::Wait
        }
    }
}
