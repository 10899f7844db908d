//! The rule by which a share whose disk may be old starts to vote again.
//!
//! A restarted share applies it to the reports of its peers. A handover applies it too, because the
//! members of the previous placement may have restarted.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use truckee_format::{ShareIndex, SignedProposal};

use crate::{AcceptorReport, FastVotes, Placement, ShareSet, get_root_version};

/// What a server knows about the age of one share. The discriminants ascend in suspicion.
///
/// The file `boot-history` stores a variant's index in this declaration, so new variants go last.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
)]
#[borsh(use_discriminant = false)]
pub enum SyncState {
    /// The share has synced since its server started, or the operator trusts its disk.
    #[default]
    Synced = 0,
    /// It has not synced yet, and nothing indicates a rollback.
    Restarted = 2,
    /// It has not synced since its server's data directory was replaced by a copy.
    Copied = 3,
    /// It has not synced since its server was rolled back, or the server is still checking for that.
    RolledBack = 4,
    /// It has restarted, and over f of its server's witnesses have since shown no lost position.
    Witnessed = 1,
}

/// What the answers so far allow.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SyncStep {
    /// More answers are needed.
    Wait,
    /// The share may have accepted `candidate` and lost it. Fetch and accept it, or call
    /// [`SyncRound::reject_candidate`] if that fails. Then decide again.
    Adopt {
        /// The proposal.
        candidate: Arc<SignedProposal>,
        /// The shares that claim to hold it.
        holders: ShareSet,
    },
    /// The share may vote.
    Vote,
}

/// The answers that one share has collected since its server started or detected a rollback.
#[derive(Clone, Debug)]
pub struct SyncRound<'a> {
    placement: &'a Placement,
    own_state: SyncState,
    /// The members that have not answered, and that the roster does not mark lost.
    silent_shares: ShareSet,
    /// The members that the roster marks lost.
    lost_shares: ShareSet,
    reports: BTreeMap<ShareIndex, (SyncState, Option<Arc<SignedProposal>>)>,
    fast_votes: BTreeMap<ShareIndex, FastVotes>,
    /// The members that hold only the hashes of their proposal.
    hash_holders: ShareSet,
    /// The proposals whose fetch has failed, each with the members that turned out not to hold it.
    rejected_candidates: Vec<(Arc<SignedProposal>, ShareSet)>,
}

impl AcceptorReport {
    /// Returns whether the share has a root for the version of `proposal`, or a proposal for that
    /// version under at least as high a ballot.
    pub fn covers_proposal(&self, proposal: &SignedProposal) -> bool {
        get_root_version(self.latest_root.as_ref()) >= proposal.body.version
            || self.accepted.as_ref().is_some_and(|held| {
                held.body.version == proposal.body.version
                    && held.ballot.content >= proposal.ballot.content
            })
    }
}

impl<'a> SyncRound<'a> {
    /// Starts a round for a share in `own_state`. `live` has the members of `placement` that the
    /// roster does not mark lost.
    pub fn new(placement: &'a Placement, live: ShareSet, own_state: SyncState) -> Self {
        Self {
            placement,
            own_state,
            silent_shares: live,
            lost_shares: placement.get_all_shares().difference(live),
            reports: BTreeMap::new(),
            fast_votes: BTreeMap::new(),
            hash_holders: ShareSet::default(),
            rejected_candidates: Vec::new(),
        }
    }

    /// Records that the share itself is the intact member `index`.
    pub fn add_own_share(&mut self, index: ShareIndex) {
        self.add_report(index, self.own_state, None);
    }

    /// Adds the answer of the intact member `index`, which holds `accepted`.
    ///
    /// The share must first have adopted that member's root, ballot and register, where higher.
    pub fn add_report(
        &mut self,
        index: ShareIndex,
        state: SyncState,
        accepted: Option<Arc<SignedProposal>>,
    ) {
        self.silent_shares.remove(index);
        self.reports.insert(index, (state, accepted));
    }

    /// Adds the member's further votes on the proposal in its report.
    ///
    /// A forged recovery ballot of an earlier epoch must not replace a decided rival. The share needs no
    /// such ballot, because its handover has adopted what those epochs decided.
    pub fn add_fast_votes(&mut self, index: ShareIndex, mut votes: FastVotes) {
        votes.remove_subjects(|subject| subject.is_recovery_before(self.placement.epoch));
        self.fast_votes.insert(index, votes);
    }

    /// Returns the highest confirmation and recovery ballot of the body of `proposal`. The share may
    /// have lost those too, so it adopts them with the proposal.
    pub fn collect_votes(&self, proposal: &SignedProposal) -> FastVotes {
        let holders = self.select_holders(|held| held.body == proposal.body);
        FastVotes::merge_votes(holders.iter().filter_map(|index| self.fast_votes.get(&index)))
    }

    /// Records that `shares` lack the blocks of the proposals in their reports.
    pub fn set_hash_holders(&mut self, shares: ShareSet) {
        self.hash_holders = shares;
    }

    /// Records that `shares` have answered without votes to report, so waiting for them is useless.
    pub fn add_abstainers(&mut self, shares: ShareSet) {
        self.silent_shares = self.silent_shares.difference(shares);
    }

    /// Makes the share as suspect as the most suspect member that has answered. A joining share's
    /// votes come from those members, so it lacks whatever their old disks have lost.
    pub fn inherit_sync_state(&mut self) {
        let states = self.reports.values().map(|(state, _)| *state);
        self.own_state = states.fold(self.own_state, SyncState::max);
    }

    /// Records that the blocks of `candidate` could not be fetched. `denying_shares` denied having
    /// them, or returned invalid ones.
    pub fn reject_candidate(&mut self, candidate: Arc<SignedProposal>, denying_shares: ShareSet) {
        self.rejected_candidates.push((candidate, denying_shares));
    }

    fn is_rejected(&self, proposal: &SignedProposal) -> bool {
        self.rejected_candidates.iter().any(|(rejected, _)| rejected.body == proposal.body)
    }

    fn select_by_state(&self, max_state: SyncState) -> ShareSet {
        let reports = self.reports.iter().filter(|(_, (state, _))| *state <= max_state);
        reports.map(|(index, _)| *index).collect()
    }

    fn select_holders(&self, predicate: impl Fn(&SignedProposal) -> bool) -> ShareSet {
        let reports = self.reports.iter();
        let holders = reports.filter(|(_, (_, held))| held.as_deref().is_some_and(&predicate));
        holders.map(|(index, _)| *index).collect()
    }

    /// Returns whether the synced members outside `excluded` include a member of every write quorum.
    fn has_synced_quorum(&self, excluded: ShareSet) -> bool {
        let (quorums, unsuspected) =
            (self.placement.quorums, self.select_by_state(SyncState::Restarted));
        let synced = self.select_by_state(SyncState::Synced).difference(excluded);
        let unsuspected = unsuspected.difference(excluded);
        // The share itself may be on an old disk, so it is not among the R. Fewer leave no margin for
        // liars, so W members must have answered in all.
        quorums.is_read_quorum(synced)
            || (quorums.is_write_quorum(unsuspected)
                && !quorums.is_write_quorum(self.placement.get_all_shares().difference(synced)))
    }

    /// Returns the members that count without being synced. Once no member is silent, waiting gains
    /// nothing: copied disks then count, and so do rolled-back ones if they number at most f, as liars
    /// would.
    fn select_restarted_shares(&self) -> ShareSet {
        let witnessed = self.select_by_state(SyncState::Witnessed);
        let reporters = self.select_by_state(SyncState::RolledBack);
        let rolled_back = reporters.difference(self.select_by_state(SyncState::Copied));
        // A lost member may have held a write, just as a silent one may. One that answers without a
        // share may only have missed the creation, which must not block a restart without two racks.
        let max_lost_count = usize::from(self.placement.quorums.two_rack_shares)
            .saturating_sub(self.silent_shares.count_shares());
        let members = self.silent_shares.iter().map(|index| self.placement.get_member(index));
        match members.map(|member| &member.rack).collect::<BTreeSet<_>>().len() {
            0 if rolled_back.count_shares() <= self.placement.encoding.tolerated_liars() => {
                reporters
            }
            0 => reporters.difference(rolled_back),
            1 | 2 if self.lost_shares.difference(reporters).count_shares() <= max_lost_count => {
                self.select_by_state(SyncState::Restarted)
            }
            // Witnesses lag, so some may be old disks. W members include 2W - N of every write quorum.
            _ if self.placement.quorums.is_write_quorum(witnessed) => witnessed,
            _ => ShareSet::default(),
        }
    }

    /// Returns whether enough members have answered, provided that the share covers their proposals.
    pub fn has_quorum(&self) -> bool {
        self.has_synced_quorum(ShareSet::default())
            || self.placement.quorums.is_read_quorum(self.select_restarted_shares())
    }

    /// Applies the rule to the answers so far. `own` is the share's current voting state.
    pub fn decide_step(&self, own: &AcceptorReport) -> SyncStep {
        if !self.has_quorum() {
            return SyncStep::Wait;
        }
        let (quorums, restarted) = (self.placement.quorums, self.select_restarted_shares());
        let uncovered =
            self.select_holders(|held| !own.covers_votes(held, &self.collect_votes(held)));
        if self.has_synced_quorum(uncovered) {
            return SyncStep::Vote;
        }
        if let Some((candidate, holders)) = self.find_candidate(own) {
            return SyncStep::Adopt { candidate, holders };
        }
        if self.needs_another_fetch(own) || self.awaits_confirmed_proposal(own) {
            return SyncStep::Wait;
        }
        let excluded = if self.own_state <= SyncState::Restarted {
            // After a power loss, a proposal that cannot be fetched must not block reads.
            ShareSet::default()
        } else if self.silent_shares.is_empty() {
            // A proposal with fewer than k holders among all members can never be fetched.
            let holders =
                uncovered.intersection(self.select_holders(|held| self.is_rejected(held)));
            // Any other may be decided, and a share on an old disk is no evidence against it.
            let old_disks = restarted.difference(self.select_by_state(SyncState::Restarted));
            if holders.is_empty() { holders } else { holders.union(old_disks) }
        } else {
            uncovered
        };
        if quorums.is_read_quorum(restarted.difference(excluded)) {
            SyncStep::Vote
        } else {
            SyncStep::Wait
        }
    }

    /// Returns whether k members still claim a proposal whose fetch has failed, and the share needs it.
    ///
    /// Liars can withhold blocks for ever. If W honest members answer and cannot supply the blocks,
    /// over W - k of them lack the proposal, so the share then goes on without it.
    fn needs_another_fetch(&self, own: &AcceptorReport) -> bool {
        let needed_count = self.placement.encoding.needed_shares();
        self.rejected_candidates.iter().any(|(candidate, denying_shares)| {
            let holders =
                self.select_holders(|held| held.body == candidate.body).difference(*denying_shares);
            let non_holders = self.select_by_state(SyncState::RolledBack).difference(holders);
            !own.covers_votes(candidate, &self.collect_votes(candidate))
                && holders.count_shares() >= needed_count
                && non_holders.count_shares() + needed_count <= self.placement.quorums.write.into()
        })
    }

    /// Returns whether `own` lacks a confirmed fast proposal that a silent member may still supply.
    ///
    /// W members accepted it, so two racks and f liars leave k holders. Fewer indicate old disks.
    fn awaits_confirmed_proposal(&self, own: &AcceptorReport) -> bool {
        let proposals = || self.reports.values().filter_map(|(_, held)| held.as_deref());
        !self.silent_shares.is_empty()
            && proposals().filter(|held| held.body.is_fast()).any(|held| {
                let votes = self.collect_votes(held);
                let mut subjects = votes.confirmation.iter().map(|it| it.get_subject());
                !own.covers_votes(held, &votes)
                    && subjects.any(|subject| {
                        subject.epoch >= self.placement.epoch
                            && !proposals().any(|rival| {
                                rival.body != held.body
                                    && rival.body.version == held.body.version
                                    && rival.ballot.content > subject.rank.ballot
                            })
                    })
            })
    }

    /// Returns whether a vote would skip a proposal that the share may have lost, although too few
    /// members answer for any write. The share then gains nothing by voting, and only serves reads.
    pub fn is_vote_premature(&self, own: &AcceptorReport) -> bool {
        let uncovered =
            self.select_holders(|held| !own.covers_votes(held, &self.collect_votes(held)));
        let answering_shares = self.placement.get_all_shares().difference(self.silent_shares);
        !uncovered.is_empty()
            && !self.has_synced_quorum(uncovered)
            && !self.placement.quorums.is_write_quorum(answering_shares)
    }

    /// Returns the highest proposal that `own` does not cover and k members hold, with those members.
    fn find_candidate(&self, own: &AcceptorReport) -> Option<(Arc<SignedProposal>, ShareSet)> {
        let proposals = self.reports.values().filter_map(|(_, held)| held.as_ref());
        // Once every member has answered, no further supplier of the blocks can appear.
        let non_suppliers =
            if self.silent_shares.is_empty() { self.hash_holders } else { ShareSet::default() };
        proposals
            .filter(|held| !own.covers_votes(held, &self.collect_votes(held)))
            .filter(|held| !self.is_rejected(held))
            .map(|held| (held.clone(), self.select_holders(|other| other.body == held.body)))
            .filter(|(_, holders)| {
                holders.difference(non_suppliers).count_shares()
                    >= self.placement.encoding.needed_shares()
            })
            .max_by_key(|(held, _)| held.ballot.content)
    }
}
