//! The state of the model, in small integers. In every identifier except a placement's, 0 is none.

use std::hash::{BuildHasher, Hash, Hasher};

use arrayvec::ArrayVec;
use truckee_protocol::SyncState;

use crate::Mutation;
use crate::scenario::{Model, Role};

pub(crate) const MAX_SERVERS: usize = 18;
pub(crate) const MAX_ACTORS: usize = 10;
pub(crate) const MAX_WRITES_PER_WRITER: u8 = 3;
const MAX_WRITERS: usize = 3;
const MAX_PLACEMENTS: usize = 4;
/// The ballots that have one counter: one for each writer, or for each manager.
pub(crate) const BALLOTS_PER_COUNTER: u8 = 4;

/// `counter * BALLOTS_PER_COUNTER + id`, with `id` from 1. It is below 32.
pub(crate) type BallotId = u8;
/// Names a proposal body, and the root that commits it.
pub(crate) type WriteId = u8;
/// An index into [`Model::placements`]. Placement 0 is the creator's.
pub(crate) type PlacementId = u8;

/// A ballot and the write or placement that it proposes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Vote {
    pub(crate) ballot: BallotId,
    pub(crate) value: u8,
}

/// What a process has heard from one server in its current round.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Reply {
    pub(crate) is_present: bool,
    pub(crate) accepted: Vote,
    pub(crate) root: WriteId,
    /// Whether the server then failed to prove that it holds `accepted`.
    pub(crate) has_denied: bool,
    pub(crate) sync_state: SyncState,
    /// Whether the server had no votes to report to a sync.
    pub(crate) is_abstention: bool,
}

/// Everything on one server's disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Share {
    /// 0 if the server has no share.
    pub(crate) incarnation: u8,
    pub(crate) placement: PlacementId,
    /// One more than the last epoch in which the share voted.
    pub(crate) voted_epoch_end: u8,
    pub(crate) is_released: bool,
    pub(crate) promised: BallotId,
    pub(crate) accepted: Vote,
    pub(crate) latest_root: WriteId,
    pub(crate) applied_root: WriteId,
    pub(crate) register_promised: BallotId,
    pub(crate) register_accepted: Vote,
}

/// All state that names one server, so that permuting servers only permutes nodes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Node {
    pub(crate) share: Share,
    /// The highest incarnation that the server has had.
    pub(crate) last_incarnation: u8,
    pub(crate) was_wiped: bool,
    pub(crate) is_lost: bool,
    pub(crate) sync_state: SyncState,
    /// The share to which a rollback returns.
    pub(crate) snapshot: Share,
    pub(crate) was_rolled_back: bool,
    /// One more than the index of the actor that runs this share's handover or sync.
    pub(crate) joiner: u8,
    pub(crate) replies: [Reply; MAX_ACTORS],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) enum Phase {
    #[default]
    Idle,
    /// Collects promises, latest roots or handover reports.
    Collect,
    Propose,
    /// Commits or writes back a root.
    Commit,
}

/// A writer, a reader, a manager or a handover.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Actor {
    pub(crate) phase: Phase,
    /// The placement whose members it asks.
    pub(crate) placement: PlacementId,
    /// The last ballot counter that it used.
    pub(crate) counter: u8,
    /// The number of writes or reads that it has begun.
    pub(crate) operation_count: u8,
    /// What the current round proposes or commits. For a handover, the placement to join.
    pub(crate) value: u8,
    /// The parent of a writer's next proposal, while it may propose under its ballot.
    pub(crate) session_head: Option<WriteId>,
    /// A writer's write that has no outcome yet.
    pub(crate) pending_write: WriteId,
    /// For a reader, the versions that were acknowledged and returned when its read began.
    pub(crate) min_versions: (u8, u8),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct WriteRecord {
    pub(crate) version: u8,
    pub(crate) parent: WriteId,
    pub(crate) is_deletion: bool,
    /// A bit for each ballot that has signed it.
    pub(crate) ballots: u32,
    pub(crate) has_root: bool,
    /// Whether its writer reported a conflict or a refusal.
    pub(crate) is_rejected: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct PlacementRecord {
    /// A bit for each ballot that has signed it.
    pub(crate) ballots: u32,
    pub(crate) is_decided: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct State {
    pub(crate) nodes: ArrayVec<Node, MAX_SERVERS>,
    pub(crate) actors: ArrayVec<Actor, MAX_ACTORS>,
    /// Entry 0 stands for the empty version 0.
    pub(crate) writes: ArrayVec<WriteRecord, { 1 + MAX_WRITERS * MAX_WRITES_PER_WRITER as usize }>,
    pub(crate) placements: ArrayVec<PlacementRecord, MAX_PLACEMENTS>,
    pub(crate) acknowledged_version: u8,
    /// The highest version that a reader has returned after a full write-back.
    pub(crate) returned_version: u8,
    pub(crate) restart_count: u8,
}

/// Lists the votes for `value`, given a bit for each ballot.
fn list_votes(value: usize, ballots: u32) -> impl Iterator<Item = Vote> {
    let end = (u32::BITS - ballots.leading_zeros()) as u8;
    (0..end)
        .filter(move |ballot| ballots & 1 << ballot != 0)
        .map(move |ballot| Vote { ballot, value: value as u8 })
}

impl State {
    pub(crate) fn new(model: &Model) -> Self {
        let write_count = 1 + model.scenario.writers.len() * usize::from(MAX_WRITES_PER_WRITER);
        let mut state = Self {
            nodes: model.servers.iter().map(|_| Node::default()).collect(),
            actors: model.roles.iter().map(|_| Actor::default()).collect(),
            writes: (0..write_count).map(|_| WriteRecord::default()).collect(),
            placements: model.placements.iter().map(|_| PlacementRecord::default()).collect(),
            acknowledged_version: 0,
            returned_version: 0,
            restart_count: 0,
        };
        state.placements[0].is_decided = true;
        for node in &mut state.nodes[..model.encoding.total_shares()] {
            node.share = Share { incarnation: 1, voted_epoch_end: 1, ..Share::default() };
            (node.last_incarnation, node.snapshot) = (1, node.share);
        }
        if model.scenario.has_creator {
            state.actors[0].session_head = Some(0);
        }
        if model.has_mutation(Mutation::SecondWriterSkipsPromise) {
            assert_eq!(model.roles[1], Role::Writer);
            state.actors[1].session_head = Some(0);
        }
        state
    }

    pub(crate) fn get_write(&self, write: WriteId) -> &WriteRecord {
        &self.writes[usize::from(write)]
    }

    pub(crate) fn get_version(&self, write: WriteId) -> u8 {
        self.get_write(write).version
    }

    pub(crate) fn list_roots(&self) -> impl Iterator<Item = WriteId> {
        (0..).zip(&self.writes).filter(|(_, record)| record.has_root).map(|(write, _)| write)
    }

    pub(crate) fn find_root(&self, version: u8) -> Option<WriteId> {
        self.list_roots().find(|root| self.get_version(*root) == version)
    }

    pub(crate) fn list_proposals(&self) -> impl Iterator<Item = Vote> {
        self.writes.iter().enumerate().flat_map(|(write, record)| list_votes(write, record.ballots))
    }

    pub(crate) fn list_placement_proposals(&self) -> impl Iterator<Item = Vote> {
        self.placements.iter().enumerate().flat_map(|(id, record)| list_votes(id, record.ballots))
    }

    pub(crate) fn list_decided_placements(&self) -> impl Iterator<Item = PlacementId> {
        (0..).zip(&self.placements).filter(|(_, record)| record.is_decided).map(|(id, _)| id)
    }

    /// Returns a 64-bit hash that is the same for all permutations of interchangeable servers.
    pub(crate) fn compute_fingerprint(&self, model: &Model) -> u64 {
        let hashing = foldhash::quality::FixedState::with_seed(0);
        let hash_node = |(node, server): (&Node, &crate::scenario::Server)| {
            let mut hasher = hashing.build_hasher();
            (server.symmetry_class as u8, node.share, node.last_incarnation).hash(&mut hasher);
            (node.was_wiped, node.is_lost, node.joiner).hash(&mut hasher);
            (node.sync_state, node.snapshot, node.was_rolled_back).hash(&mut hasher);
            Reply::hash_slice(&node.replies[..self.actors.len()], &mut hasher);
            hasher.finish()
        };
        let node_sum =
            self.nodes.iter().zip(&model.servers).map(hash_node).fold(0, u64::wrapping_add);
        let counters = (self.acknowledged_version, self.returned_version, self.restart_count);
        hashing.hash_one((node_sum, &self.actors, &self.writes, &self.placements, counters))
    }
}
