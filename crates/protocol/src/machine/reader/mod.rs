//! A read's freshness round, which finds a root that no acknowledged or returned version exceeds.
//!
//! The first R answers fix the version. If they cannot exclude a proposal for the next one, the
//! round waits for that version's root or its exclusion, and for nothing later.

mod snapshot;
mod write_back;

use std::collections::BTreeMap;
use std::sync::Arc;

use truckee_format::{
    ProposalBody, SegmentRange, ShareIndex, SignedProposal, SignedRoot, Stamp, Version,
};

use self::snapshot::MemberWait;
pub use self::snapshot::SnapshotRound;
pub use self::write_back::WriteBack;
use super::Timer;
use crate::{
    AcceptorReport, Catalog, Evidence, FalseHolders, Rank, ShareSet, SignedPlacement,
    get_root_version,
};

/// What the caller of a round needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum ReadGoal {
    /// The latest version.
    Version,
    /// The latest size and bytes of the range. Their root may lack an edit elsewhere in the file.
    Bytes,
    /// Only k shares' blocks of the range. Another round supplies the freshness.
    Blocks,
    /// Only the roots of R shares. The result may be stale, so no read may return it.
    Roots,
    /// The latest version, after which the snapshot with this serial gains none. It asks all members.
    Snapshot(Stamp, SnapshotRound),
}

/// The inputs of one round. The caller takes them after its read has begun.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct ReadPlan {
    /// The members to ask.
    pub placement: Arc<SignedPlacement>,
    /// The order in which to ask them.
    pub share_order: Vec<ShareIndex>,
    /// The highest root that this client may return without a write-back.
    pub known_root: Option<Arc<SignedRoot>>,
    /// The first proposal of a body by this client's writer, which raises `known_root` before anyone
    /// can learn that it has decided the proposal.
    pub own_proposal: Option<Arc<SignedProposal>>,
    /// Whether this client has just written, and so expects no other client's version.
    pub is_active_writer: bool,
    /// The segments to fetch from k shares.
    pub range: Option<SegmentRange>,
    /// The shares to ask at the start beyond those that the round needs. They are asked for the range.
    pub spare_count: usize,
    /// What the caller needs.
    pub goal: ReadGoal,
}

/// One share's authenticated answer.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct HeadAnswer {
    /// The version of its latest root.
    pub version: Version,
    /// Whether that root is durable.
    pub is_root_durable: bool,
    /// Its votes. The root may be omitted if it is not above [`ReadPlan::known_root`].
    pub report: AcceptorReport,
    /// Whether it came with blocks.
    pub has_data: bool,
}

/// An input of a [`Reader`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ReaderEvent {
    /// Begins the round.
    Start,
    /// A share has answered.
    Answer(ShareIndex, Box<HeadAnswer>),
    /// A request has failed. The driver may repeat it.
    Failure(ShareIndex),
    /// Like [`Self::Failure`], for a share that is unlikely to answer soon.
    Unreachable(ShareIndex),
    /// Like [`Self::Failure`], for a server that has no share of the file, and so no proposal.
    NoShare(ShareIndex),
    /// This client may now return the root, for a reason outside the round.
    ReadableRoot(Arc<SignedRoot>),
    /// These shares have served invalid blocks for the proposal.
    FalseHolders(Arc<SignedProposal>, ShareSet),
    /// This client's catalog, which is as new as those of the servers that have answered. With it, a fence
    /// certificate can exclude the pending proposal.
    Catalog(Arc<Catalog>),
    /// A timer has expired.
    Timer(Timer),
}

/// An output of a [`Reader`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ReaderAction {
    /// Sends a `ReadHead`.
    Ask {
        /// The share.
        index: ShareIndex,
        /// Whether to ask for the range.
        needs_data: bool,
        /// The version whose root the share should wait for, and recover if necessary.
        awaited_version: Option<Version>,
        /// The pause before the request, if it repeats one.
        delay: Option<Timer>,
    },
    /// Verifies these holders' blocks of the proposal, for [`ReaderEvent::FalseHolders`]. It repeats
    /// while the round waits, so the driver skips the holders that it has audited.
    AuditHolders(Arc<SignedProposal>, ShareSet),
    /// Starts a timer.
    SetTimer(Timer),
    /// Ends the round. The caller may return this root, or report that the file has none.
    Return(Option<Arc<SignedRoot>>),
    /// Ends the round. The caller may return the root after a [`WriteBack`].
    WriteBack {
        /// The root.
        root: Arc<SignedRoot>,
        /// The shares that have it durably.
        holders: ShareSet,
    },
}

/// Returns whether `body` replaces a segment of `range`.
pub fn changes_range(body: &ProposalBody, range: SegmentRange) -> bool {
    let mut changed_ranges = body.changes.iter().map(|change| change.node.get_segments());
    changed_ranges.any(|changed| changed.start < range.end && range.start < changed.end)
}

/// One freshness round in one epoch. After a move, start another.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Reader {
    plan: ReadPlan,
    head: Option<Arc<SignedRoot>>,
    reports: BTreeMap<ShareIndex, AcceptorReport>,
    /// The shares that have `head` durably.
    head_holders: ShareSet,
    asked: ShareSet,
    /// The shares with an unanswered request, and those of them that are neither late nor failing.
    outstanding: ShareSet,
    awaited: ShareSet,
    /// The shares that were asked for blocks, and those that have returned some.
    data_shares: ShareSet,
    data_sources: ShareSet,
    /// The version of the proposal that the first R answers could not exclude.
    pending_version: Option<Version>,
    /// Whether the wait for that version has outlasted a hedge delay.
    is_polling_all: bool,
    /// Whether a share has answered a poll since then, without ending the wait.
    is_root_overdue: bool,
    false_holders: FalseHolders,
    member_wait: MemberWait,
    is_finished: bool,
}

impl Reader {
    /// Creates a round that waits for [`ReaderEvent::Start`].
    pub fn new(plan: ReadPlan) -> Self {
        Self {
            head: plan.known_root.clone(),
            member_wait: MemberWait::new(plan.goal),
            plan,
            reports: BTreeMap::new(),
            head_holders: ShareSet::default(),
            asked: ShareSet::default(),
            outstanding: ShareSet::default(),
            awaited: ShareSet::default(),
            data_shares: ShareSet::default(),
            data_sources: ShareSet::default(),
            pending_version: None,
            is_polling_all: false,
            is_root_overdue: false,
            false_holders: FalseHolders::default(),
            is_finished: false,
        }
    }

    /// Returns the version of [`ReadPlan::known_root`].
    pub fn get_known_version(&self) -> Version {
        get_root_version(self.plan.known_root.as_ref())
    }

    /// Returns the highest root so far.
    pub fn get_head(&self) -> Option<&Arc<SignedRoot>> {
        self.head.as_ref()
    }

    /// Returns the shares that have answered.
    pub fn get_answered_shares(&self) -> ShareSet {
        self.reports.keys().copied().collect()
    }

    /// Returns the shares that have failed, are late with their first answer, or sent no blocks.
    pub fn get_late_shares(&self) -> ShareSet {
        let unanswered = self.asked.difference(self.get_answered_shares());
        unanswered.union(self.data_shares.difference(self.data_sources)).difference(self.awaited)
    }

    /// Returns the version whose decision the round has had to wait for, if any.
    pub fn get_pending_version(&self) -> Option<Version> {
        self.pending_version
    }

    /// Returns whether the driver must pass [`ReaderEvent::Catalog`] after the last event.
    pub fn needs_catalog(&self) -> bool {
        let has_certificate =
            |it: &AcceptorReport| it.find_fence_certificate(&self.plan.placement).is_some();
        self.pending_version.is_some() && self.reports.values().any(has_certificate)
    }

    /// Applies `event`, and appends the resulting actions.
    pub fn handle_event(&mut self, event: ReaderEvent, actions: &mut Vec<ReaderAction>) {
        if self.is_finished {
            return;
        }
        match event {
            ReaderEvent::Start => {}
            ReaderEvent::Answer(index, answer) => self.add_answer(index, *answer),
            ReaderEvent::Failure(index) => self.awaited.remove(index),
            ReaderEvent::Unreachable(index) => {
                self.awaited.remove(index);
                self.member_wait.failed_shares.insert(index);
            }
            ReaderEvent::NoShare(index) => {
                self.awaited.remove(index);
                if matches!(self.plan.goal, ReadGoal::Snapshot(..)) {
                    self.member_wait.absent_shares.insert(index);
                }
            }
            ReaderEvent::ReadableRoot(root) => {
                if root.version >= get_root_version(self.head.as_ref()) {
                    self.raise_head(&root);
                    self.plan.known_root = Some(root);
                }
            }
            ReaderEvent::FalseHolders(proposal, shares) => {
                self.false_holders.add_shares(&proposal.body, shares)
            }
            ReaderEvent::Catalog(catalog) => {
                let placement = &self.plan.placement;
                // R members may miss the deletion of the snapshot, and a decision that has followed it.
                if placement.quorums.is_write_quorum(self.get_answered_shares()) {
                    self.false_holders.add_fenced_bodies(&self.reports, placement, &catalog);
                }
            }
            ReaderEvent::Timer(timer) => {
                self.member_wait.has_expired |= timer == Timer::SnapshotStraggler;
                self.awaited = ShareSet::default();
                self.is_polling_all = self.pending_version.is_some();
            }
        }
        self.advance_round(actions);
    }

    fn raise_head(&mut self, root: &Arc<SignedRoot>) {
        if root.outranks_root(self.head.as_deref()) {
            let replaced = self.head.replace(root.clone());
            if replaced.is_none_or(|replaced| replaced.content != root.content) {
                self.head_holders = ShareSet::default();
            }
        }
    }

    fn add_answer(&mut self, index: ShareIndex, answer: HeadAnswer) {
        let HeadAnswer { version, is_root_durable, mut report, has_data } = answer;
        report.latest_root.iter().for_each(|root| self.raise_head(root));
        let head_version = get_root_version(self.head.as_ref());
        assert!(version <= head_version, "the answer of version {version} has no root");
        if version == head_version && is_root_durable {
            self.head_holders.insert(index);
        }
        // Only its writer can make a decision under a writer's ballot visible, and this one had not.
        if let Some(own) = &self.plan.own_proposal
            && report.accepted.as_ref() == Some(own)
            && report.get_held_rank() == Some(Rank::from(&own.ballot))
            && report.fast_votes.list_subjects().all(|it| it.rank <= Rank::from(&own.ballot))
        {
            (report.accepted, report.fast_votes.confirmation) = (None, None);
        }
        if has_data {
            self.data_sources.insert(index);
        }
        self.outstanding.remove(index);
        self.awaited.remove(index);
        let is_poll = self.reports.insert(index, report).is_some();
        self.is_root_overdue |= is_poll && self.is_polling_all;
    }

    /// Asks the first of `candidates` that has no request outstanding, and returns whether one exists.
    fn ask_share(
        &mut self,
        candidates: ShareSet,
        needs_data: bool,
        actions: &mut Vec<ReaderAction>,
    ) -> bool {
        let candidates = candidates.difference(self.outstanding);
        let mut share_order = self.plan.share_order.iter().copied();
        let Some(index) = share_order.find(|index| candidates.contains(*index)) else {
            return false;
        };
        // A first answer may exclude the proposal, so it must not wait for the root.
        let awaited_version = self.pending_version.filter(|_| self.asked.contains(index));
        let delay = (self.is_polling_all && awaited_version.is_some()).then_some(Timer::RootPoll);
        actions.push(ReaderAction::Ask { index, needs_data, awaited_version, delay });
        for shares in [&mut self.asked, &mut self.outstanding, &mut self.awaited] {
            shares.insert(index);
        }
        if needs_data {
            self.data_shares.insert(index);
        }
        true
    }

    fn count_needed_data(&self) -> usize {
        self.plan.range.map_or(0, |_| self.plan.placement.encoding.needed_shares())
    }

    fn count_expected_data(&self) -> usize {
        self.data_sources.union(self.awaited.intersection(self.data_shares)).count_shares()
    }

    /// Where a new root would need a write-back, asking W shares at once saves a round trip.
    fn count_needed_roots(&self) -> usize {
        let ReadPlan { placement, known_root, .. } = &self.plan;
        let expects_fast_root = placement.quorums.supports_fast_proposals(&placement.encoding)
            && known_root.as_ref().is_some_and(|root| root.is_fast());
        match self.plan.goal {
            ReadGoal::Blocks => 0,
            ReadGoal::Roots => placement.quorums.read.into(),
            ReadGoal::Snapshot(..) => placement.members.len(),
            _ if expects_fast_root || self.plan.is_active_writer => placement.quorums.read.into(),
            _ => placement.quorums.read.max(placement.quorums.write).into(),
        }
    }

    /// Returns the proposal that the caller must not miss, if the answers cannot exclude it.
    fn find_blocking_proposal(&self) -> Option<Arc<SignedProposal>> {
        let version = get_root_version(self.head.as_ref()).get_next();
        if matches!(self.plan.goal, ReadGoal::Blocks | ReadGoal::Roots)
            || self.pending_version.is_some_and(|it| it < version)
        {
            return None;
        }
        let evidence = Evidence::new(&self.plan.placement, &self.reports, version);
        let pending = evidence.find_pending_without(&self.false_holders)?;
        let body = &pending.body;
        let is_irrelevant = self.plan.goal == ReadGoal::Bytes
            && self
                .head
                .as_ref()
                .is_some_and(|it| (it.size, it.deleted) == (body.size, body.deleted))
            && self.plan.range.is_none_or(|range| !changes_range(body, range));
        (!is_irrelevant).then(|| pending.clone())
    }

    fn audit_holders(&self, proposal: &Arc<SignedProposal>, actions: &mut Vec<ReaderAction>) {
        let evidence = Evidence::new(&self.plan.placement, &self.reports, proposal.body.version);
        let holders = evidence.select_holders_to_audit(proposal);
        let holders = holders.difference(self.false_holders.get_shares(&proposal.body));
        if !holders.is_empty() {
            actions.push(ReaderAction::AuditHolders(proposal.clone(), holders));
        }
    }

    fn await_proposal(&mut self, proposal: &Arc<SignedProposal>, actions: &mut Vec<ReaderAction>) {
        let (body, all_shares) = (&proposal.body, self.plan.placement.get_all_shares());
        if self.pending_version.replace(body.version).is_some() {
            while self.is_polling_all && self.ask_share(all_shares, false, actions) {}
            if self.is_root_overdue {
                self.audit_holders(proposal, actions);
            }
            return;
        }
        let evidence = Evidence::new(&self.plan.placement, &self.reports, body.version);
        let holders = evidence.select_holders(body);
        let needs_data = self.plan.range.is_some_and(|range| changes_range(body, range));
        if needs_data {
            (self.data_shares, self.data_sources) = Default::default();
        }
        for _ in 0..if needs_data { self.count_needed_data() } else { 1 } {
            self.ask_share(holders, needs_data, actions);
        }
        self.interrupt_member_wait();
        actions.push(ReaderAction::SetTimer(Timer::PendingProposal));
    }

    fn advance_round(&mut self, actions: &mut Vec<ReaderAction>) {
        let (answered, quorums) = (self.get_answered_shares(), self.plan.placement.quorums);
        let previously_asked = self.asked;
        let spare_count = if previously_asked.is_empty() { self.plan.spare_count } else { 0 };
        while self.pending_version.is_none() {
            let needs_data = self.count_expected_data() < self.count_needed_data() + spare_count;
            let needs_root = answered.union(self.awaited).count_shares()
                < self.count_needed_roots() + spare_count;
            let unasked = self.plan.placement.get_all_shares().difference(self.asked);
            if !(needs_data || needs_root) || !self.ask_share(unasked, needs_data, actions) {
                break;
            }
        }
        if self.asked != previously_asked {
            actions.push(ReaderAction::SetTimer(Timer::Hedge));
        }
        if self.plan.goal != ReadGoal::Blocks {
            if !quorums.is_read_quorum(answered) {
                return;
            }
            if let Some(proposal) =
                self.find_blocking_proposal().or_else(|| self.find_stale_proposal())
            {
                return self.await_proposal(&proposal, actions);
            }
            if self.wait_for_members(actions) {
                return;
            }
            // The head is fresh, and so is every later one.
            self.plan.goal = ReadGoal::Blocks;
        }
        let known_version = get_root_version(self.plan.known_root.as_ref());
        let unreadable_head = self
            .head
            .clone()
            .filter(|head| head.version > known_version && head.needs_write_back());
        let source_count = self.data_sources.count_shares();
        let awaits_data = source_count < self.count_needed_data().min(self.count_expected_data());
        let awaits_holders = unreadable_head.is_some()
            && !self.is_polling_all
            && !quorums.is_write_quorum(self.head_holders)
            && quorums.is_write_quorum(self.head_holders.union(self.awaited));
        if awaits_data && !self.is_polling_all || awaits_holders {
            return;
        }
        self.is_finished = true;
        actions.push(match unreadable_head {
            Some(root) => ReaderAction::WriteBack { root, holders: self.head_holders },
            None => ReaderAction::Return(self.head.clone()),
        });
    }
}
