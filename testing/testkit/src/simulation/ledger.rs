//! Counts the votes that servers have sent, and checks each decision of a writer or a coordinator.
//!
//! A decision with too few votes fails the seed at once, even if no fault then loses the version. The
//! thresholds are computed here, apart from the code that they judge.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::successors;

use tokio::time::Instant;
use truckee_format::{Ballot, FileId, Hash, Root, SignedProposal, SignedRoot, Version};
use truckee_protocol::{AcceptorReport, Epoch, Placement, Rank, ServerId, VoteSubject};

/// The honest servers that have voted on one body under one ballot in one epoch.
#[derive(Clone, Debug, Default)]
pub(super) struct Tally {
    is_fast: bool,
    /// When the first request for these votes arrived.
    start_time: Option<Instant>,
    pub(super) acceptors: BTreeSet<ServerId>,
    /// The acceptors that were asked to store the blocks, and not only the hashes.
    pub(super) block_holders: BTreeSet<ServerId>,
    pub(super) confirmers: BTreeSet<ServerId>,
}

#[derive(Default)]
struct VersionRecord {
    tallies: BTreeMap<(Epoch, Rank, Hash), Tally>,
    root: Option<Root>,
    /// The proposals that have an authentic root. There are several only in a fork.
    committed_digests: BTreeSet<Hash>,
    /// The servers that a request has brought the root, each with the last such time.
    root_recipients: BTreeMap<ServerId, Instant>,
    /// When the first proposal arrived.
    proposal_time: Option<Instant>,
    /// The servers that have reported its blocks, which they may have fetched from their peers.
    reported_holders: BTreeSet<ServerId>,
    /// The proposals of size 0. They have no blocks, so a hash vote stores all of one.
    zero_size_digests: BTreeSet<Hash>,
    is_acknowledged: bool,
}

#[derive(Default)]
pub(super) struct Ledger {
    placements: BTreeMap<(FileId, Epoch), Placement>,
    versions: BTreeMap<(FileId, Version), VersionRecord>,
    /// The roots of all branches, by their digests.
    roots: BTreeMap<Hash, Root>,
    durable_roots: BTreeSet<(FileId, ServerId, Hash)>,
    /// When each honest server last accepted a proposal.
    pub(super) vote_times: BTreeMap<ServerId, Instant>,
    /// When each honest server last sent its report to a peer, by sender and peer.
    pub(super) report_times: BTreeMap<(ServerId, ServerId), Instant>,
    /// When each honest server last told a peer that it has restarted and knows of no rollback.
    pub(super) unsuspected_times: BTreeMap<ServerId, Instant>,
    /// The highest writer ballot that each honest server has reported or accepted.
    promised_ballots: BTreeMap<(FileId, ServerId), Ballot>,
    /// Each counts as a voter for everything.
    pub(super) liars: BTreeSet<ServerId>,
    /// The first broken invariant that holds with at most f liars.
    pub(super) violation: Option<String>,
}

fn get_contents(root: &Root) -> (u64, Hash, bool) {
    (root.size, root.tree_root, root.deleted)
}

impl Ledger {
    fn record_violation(&mut self, message: String) {
        tracing::error!(message, "an invariant is broken");
        self.violation.get_or_insert(message);
    }

    pub(super) fn list_placements(&self) -> impl Iterator<Item = &Placement> {
        self.placements.values()
    }

    pub(super) fn record_placement(&mut self, placement: &Placement) {
        let entry = self.placements.entry((placement.file_id, placement.epoch));
        if entry.or_insert_with(|| placement.clone()) != placement {
            self.record_violation(format!(
                "two placements were signed for epoch {}",
                placement.epoch
            ));
        }
    }

    pub(super) fn get_tally(&mut self, subject: &VoteSubject) -> &mut Tally {
        let record = self.versions.entry((subject.file_id, subject.version)).or_default();
        let tally = record.tallies.entry((subject.epoch, subject.rank, subject.digest));
        tally.or_insert(Tally {
            is_fast: true,
            start_time: Some(Instant::now()),
            ..Tally::default()
        })
    }

    pub(super) fn record_proposal(&mut self, subject: &VoteSubject, proposal: &SignedProposal) {
        self.get_tally(subject).is_fast = proposal.body.is_fast();
        let record = self.versions.entry((subject.file_id, subject.version)).or_default();
        record.proposal_time.get_or_insert_with(Instant::now);
        record.zero_size_digests.extend((proposal.body.size == 0).then_some(subject.digest));
        let mut keys = record.tallies.keys();
        if keys.any(|(_, rank, digest)| *rank == subject.rank && *digest != subject.digest) {
            self.record_violation(format!("one ballot proposed two bodies: {subject:?}"));
        }
    }

    fn count_votes(&self, placement: &Placement, voters: &BTreeSet<ServerId>) -> usize {
        let servers = placement.members.iter().map(|member| &member.server);
        servers.filter(|server| voters.contains(server) || self.liars.contains(server)).count()
    }

    /// Checks that W servers have accepted what a confirmation names.
    pub(super) fn check_confirmation(&mut self, subject: &VoteSubject) {
        let acceptors = self.get_tally(subject).acceptors.clone();
        let placement = &self.placements[&(subject.file_id, subject.epoch)];
        let count = self.count_votes(placement, &acceptors);
        if count < placement.quorums.write.into() {
            self.record_violation(format!("confirmed after {count} acceptances: {subject:?}"));
        }
    }

    /// Checks that k + f servers have accepted a proposal whose writer asks for hash votes.
    pub(super) fn check_block_quorum(&mut self, subject: &VoteSubject) {
        let acceptors = self.get_tally(subject).acceptors.clone();
        let placement = &self.placements[&(subject.file_id, subject.epoch)];
        let count = self.count_votes(placement, &acceptors);
        if count < placement.encoding.needed_shares() + placement.encoding.tolerated_liars() {
            self.record_violation(format!("hash votes after {count} acceptances: {subject:?}"));
        }
    }

    fn is_decisive(&self, placement: &Placement, tally: &Tally) -> bool {
        let (encoding, write) = (placement.encoding, usize::from(placement.quorums.write));
        let fast =
            encoding.total_shares() - write + encoding.tolerated_liars() + encoding.needed_shares();
        self.count_votes(placement, &tally.acceptors) >= fast.max(write)
            || self.count_votes(placement, &tally.confirmers) >= write
    }

    /// Checks that `version` is decided, for the body with `digest` if there is one.
    pub(super) fn check_decision(
        &mut self,
        file_id: FileId,
        version: Version,
        digest: Option<Hash>,
    ) {
        let tallies = self.versions.get(&(file_id, version)).map(|record| &record.tallies);
        let is_decided = tallies.into_iter().flatten().any(|((epoch, _, voted_digest), tally)| {
            let placement = self.placements.get(&(file_id, *epoch));
            digest.is_none_or(|digest| digest == *voted_digest)
                && placement.is_some_and(|placement| self.is_decisive(placement, tally))
        });
        if !is_decided {
            let state = if digest.is_some() { "has a root" } else { "is acknowledged" };
            self.record_violation(format!(
                "version {version} {state} before its decision: {tallies:?}"
            ));
        }
    }

    pub(super) fn record_promise(&mut self, file_id: FileId, server: ServerId, ballot: Ballot) {
        let promised = self.promised_ballots.entry((file_id, server)).or_insert(ballot);
        *promised = ballot.max(*promised);
    }

    /// Returns whether one of `servers` has promised the highest ballot that was proposed by `time`.
    pub(super) fn is_highest_ballot_promised<'a>(
        &self,
        file_id: FileId,
        time: Instant,
        servers: impl Iterator<Item = &'a ServerId>,
    ) -> bool {
        let tallies = self.list_records(file_id).flat_map(|(_, record)| &record.tallies);
        let earlier_tallies = tallies.filter(|(_, tally)| tally.start_time <= Some(time));
        servers.filter_map(|id| self.promised_ballots.get(&(file_id, *id))).max()
            >= earlier_tallies.map(|((_, rank, _), _)| &rank.ballot).max()
    }

    fn list_records(
        &self,
        file_id: FileId,
    ) -> impl DoubleEndedIterator<Item = (Version, &VersionRecord)> {
        let records = self.versions.range((file_id, Version(0))..=(file_id, Version(u64::MAX)));
        records.map(|((_, version), record)| (*version, record))
    }

    /// Returns whether a server outside `old_disks` has synced the root of a decided fast proposal's rival.
    /// A vote counts only if it followed its server's last rollback, whose time is in `old_disks`.
    pub(super) fn has_overridden_decision(
        &self,
        file_id: FileId,
        old_disks: &BTreeMap<ServerId, Instant>,
    ) -> bool {
        let mut roots =
            self.list_durable_roots(file_id).filter(|(id, _)| !old_disks.contains_key(id));
        roots.any(|(_, root)| {
            let tallies = &self.versions[&(file_id, root.version)].tallies;
            tallies.iter().any(|((epoch, _, digest), tally)| {
                let mut intact = tally.clone();
                for voters in [&mut intact.acceptors, &mut intact.confirmers] {
                    voters.retain(|id| old_disks.get(id) < tally.start_time.as_ref());
                }
                *digest != root.proposal_digest
                    && tally.is_fast
                    && self.is_decisive(&self.placements[&(file_id, *epoch)], &intact)
            })
        })
    }

    pub(super) fn record_held_blocks(&mut self, report: &AcceptorReport, server: ServerId) {
        let accepted = report.accepted.iter().filter(|_| !report.lacks_blocks);
        let applied = report.latest_root.iter().map(|root| (root.file_id, report.applied_version));
        for key in accepted.map(|it| (it.body.file_id, it.body.version)).chain(applied) {
            self.versions.entry(key).or_default().reported_holders.insert(server);
        }
    }

    /// Checks that W servers have stored the blocks of `version`, or have applied it or a successor.
    fn check_storage(&mut self, file_id: FileId, version: Version) {
        let Some(record) = self.versions.get(&(file_id, version)) else { return };
        let roots = self.list_durable_roots(file_id).filter(|(_, root)| root.version >= version);
        let mut holders: BTreeSet<_> = roots.map(|(server, _)| server).collect();
        for ((_, _, digest), tally) in &record.tallies {
            let has_zero_size = record.zero_size_digests.contains(digest);
            holders.extend(if has_zero_size { &tally.acceptors } else { &tally.block_holders });
        }
        holders.extend(&record.reported_holders);
        let is_stored = self.list_placements().any(|placement| {
            placement.file_id == file_id
                && self.count_votes(placement, &holders) >= placement.quorums.write.into()
        });
        if !is_stored {
            self.record_violation(format!(
                "version {version} is acknowledged with blocks only on {holders:?}"
            ));
        }
    }

    pub(super) fn record_acknowledgement(&mut self, file_id: FileId, version: Version) {
        self.check_decision(file_id, version, None);
        self.check_storage(file_id, version);
        self.versions.entry((file_id, version)).or_default().is_acknowledged = true;
    }

    pub(super) fn record_root_recipient(&mut self, root: &SignedRoot, server: ServerId) {
        let record = self.versions.entry((root.file_id, root.version)).or_default();
        record.root_recipients.insert(server, Instant::now());
        self.roots.entry(root.compute_digest()).or_insert_with(|| root.content.clone());
    }

    /// Records that `server` has sent a reply which proves that it has synced `root`.
    pub(super) fn record_durable_root(&mut self, root: &SignedRoot, server: ServerId) {
        self.record_root_recipient(root, server);
        self.durable_roots.insert((root.file_id, server, root.compute_digest()));
    }

    fn list_durable_roots(
        &self,
        file_id: FileId,
    ) -> impl Iterator<Item = (ServerId, &Root)> + Clone {
        let entries = self.durable_roots.iter().filter(move |entry| entry.0 == file_id);
        entries.map(|(_, server, digest)| (*server, &self.roots[digest]))
    }

    /// Returns whether the servers outside `excluded` have synced roots of two branches.
    pub(super) fn has_durable_fork(&self, file_id: FileId, excluded: &[ServerId]) -> bool {
        let roots = self.list_durable_roots(file_id).filter(|(id, _)| !excluded.contains(id));
        let mut digests = BTreeMap::new();
        roots.flat_map(|(_, root)| successors(Some(root), |root| self.roots.get(&root.parent))).any(
            |root| {
                *digests.entry(root.version).or_insert(root.proposal_digest) != root.proposal_digest
            },
        )
    }

    /// Considers the decided versions of `file_id` that were proposed by `proposal_time`. For each whose
    /// root or successor none of the servers in `start_times` has, it counts the acceptors among them.
    /// Readers ignore a classic proposal, so one whose root W servers have synced also has the count 0.
    pub(super) fn count_rootless_holders(
        &self,
        file_id: FileId,
        proposal_time: Instant,
        start_times: &BTreeMap<ServerId, Instant>,
    ) -> Vec<usize> {
        let roots = self.list_durable_roots(file_id).filter(|(id, _)| start_times.contains_key(id));
        let durable_version = roots.map(|(_, root)| root.version).max().unwrap_or_default();
        let records = self
            .versions
            .range((file_id, durable_version.get_next())..=(file_id, Version(u64::MAX)));
        let rootless_records = records.rev().take_while(|(_, record)| {
            start_times
                .iter()
                .all(|(id, start_time)| record.root_recipients.get(id) <= Some(start_time))
        });
        let mut counts = Vec::new();
        for ((_, version), record) in
            rootless_records.filter(|(_, record)| record.proposal_time <= Some(proposal_time))
        {
            let roots = self.list_durable_roots(file_id).filter(|it| it.1.version >= *version);
            let root_holders = roots.map(|(id, _)| id).collect();
            for ((epoch, ..), tally) in &record.tallies {
                let placement = &self.placements[&(file_id, *epoch)];
                if !self.is_decisive(placement, tally) {
                    continue;
                }
                counts
                    .push(tally.acceptors.iter().filter(|id| start_times.contains_key(id)).count());
                let is_final =
                    self.count_votes(placement, &root_holders) >= placement.quorums.write.into();
                counts.extend((is_final && !tally.is_fast).then_some(0));
            }
        }
        counts
    }

    /// Lists the authentic roots of `version`, in any branch, that keep their parent's contents.
    pub(super) fn list_empty_roots(
        &self,
        file_id: FileId,
        version: Version,
    ) -> impl Iterator<Item = &Root> {
        self.roots.values().filter(move |root| {
            (root.file_id, root.version) == (file_id, version)
                && self.versions[&(file_id, version)]
                    .committed_digests
                    .contains(&root.proposal_digest)
                && self.roots.get(&root.parent).map(get_contents) == Some(get_contents(root))
        })
    }

    /// Returns the roots after `version` whose contents differ from those of their parents.
    pub(super) fn list_changes_after(
        &self,
        file_id: FileId,
        version: Version,
    ) -> impl Iterator<Item = &Root> {
        self.list_records(file_id).filter_map(|(_, record)| record.root.as_ref()).filter(
            move |root| {
                root.version > version
                    && self.roots.get(&root.parent).map(get_contents) != Some(get_contents(root))
            },
        )
    }

    /// Returns whether hash votes have decided a file's latest version, and fewer than k servers outside
    /// `old_disks` have accepted its blocks.
    pub(super) fn needs_blocks_of(&self, file_id: FileId, old_disks: &[ServerId]) -> bool {
        let mut tallies = self.list_records(file_id).flat_map(|(_, record)| &record.tallies).rev();
        let get_placement = |epoch: &Epoch| &self.placements[&(file_id, *epoch)];
        let decision =
            tallies.find(|((epoch, ..), tally)| self.is_decisive(get_placement(epoch), tally));
        decision.is_some_and(|((epoch, ..), tally)| {
            let holders = tally.block_holders.iter().filter(|id| !old_disks.contains(id));
            tally.block_holders != tally.acceptors
                && holders.count() < get_placement(epoch).encoding.needed_shares()
        })
    }

    pub(super) fn has_root(&self, root: &Root) -> bool {
        let record = self.versions.get(&(root.file_id, root.version));
        record.is_some_and(|record| record.root.as_ref() == Some(root))
    }

    /// Records the content of a writer-signed or certified root.
    pub(super) fn record_root(&mut self, root: &Root) {
        self.check_decision(root.file_id, root.version, Some(root.proposal_digest));
        let record = self.versions.entry((root.file_id, root.version)).or_default();
        record.committed_digests.insert(root.proposal_digest);
        if record.root.get_or_insert_with(|| root.clone()) != root {
            self.record_violation(format!("version {} has two roots", root.version));
        }
    }
}
