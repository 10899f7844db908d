//! The configuration and the bounds of one exploration.

use std::collections::BTreeMap;
use std::sync::Arc;

use truckee_format::{Encoding, PublicKey, ShareIndex};
use truckee_protocol::{
    Epoch, Incarnation, Member, Placement, PlacementCertificate, ServerId, SignedPlacement,
};

use crate::Mutation;
use crate::rules::{FILE_ID, wrap_record};
use crate::state::PlacementId;

/// The placement that one manager proposes.
#[derive(Clone, Debug)]
pub struct Move {
    /// The epoch to decide. Moves with the same epoch race.
    pub epoch: u8,
    /// The share index and rack of each new server. The other members are those of the first
    /// move of the previous epoch.
    pub targets: Vec<(u8, u8)>,
    /// The indexes whose wiped servers return with a new incarnation.
    pub reincarnated_indexes: Vec<u8>,
}

/// Whether a server that restarts on an old disk learns of that.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Rollbacks {
    /// A witness always tells it.
    #[default]
    Detected,
    /// No witness does.
    Undetected,
    /// No witness does, and over two racks are silent in each round that counts its old disk.
    UndetectedInLargeOutage,
}

/// A grid, the processes that use one file on it, and the faults that may occur.
#[derive(Clone, Debug, Default)]
pub struct Scenario {
    /// k.
    pub needed_shares: u8,
    /// f.
    pub tolerated_liars: u8,
    /// The rack of each share in epoch 0. Its length is N.
    pub racks: Vec<u8>,
    /// The servers that lie. The targets of `moves` are numbered from N.
    pub liars: Vec<usize>,
    /// The number of writes and of ballots for each writer.
    pub writers: Vec<(u8, u8)>,
    /// Whether the first writer is the creator, which starts with ballot counter 0 and no promise.
    pub has_creator: bool,
    /// Whether the first writer's last write deletes the file.
    pub has_deletion: bool,
    /// The number of reads by one reader, which remembers nothing between them.
    pub read_count: u8,
    /// One move for each manager.
    pub moves: Vec<Move>,
    /// The number of ballots for each manager.
    pub manager_ballot_count: u8,
    /// Whether a handover excludes all other steps, which shrinks the state space.
    pub has_atomic_handover: bool,
    /// Whether former members free their data.
    pub has_release: bool,
    /// The shares that may lose their disk, expire, or never be created.
    pub wipe_count: u8,
    /// The servers that may die and be marked lost in the roster.
    pub loss_count: u8,
    /// The number of restarts, each on the server's own disk or on an old one.
    pub restart_count: u8,
    /// Whether an old disk may have any earlier state, rather than only the initial one.
    pub has_snapshots: bool,
    /// Whether servers detect an old disk.
    pub rollbacks: Rollbacks,
    /// The unsafe variant to run, if any.
    pub mutation: Option<Mutation>,
}

/// What one process does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Role {
    Writer,
    Reader,
    Manager(PlacementId),
    /// Runs the handover of one share at a time.
    Joiner,
    /// Runs the sync of one restarted share at a time.
    Syncer,
}

pub(crate) struct Server {
    pub(crate) index: ShareIndex,
    pub(crate) rack: u8,
    pub(crate) is_liar: bool,
    /// Servers of one class are interchangeable.
    pub(crate) symmetry_class: usize,
}

pub(crate) struct CandidatePlacement {
    /// Its `roster_serial` is its [`PlacementId`], and its quorums are the mutated ones.
    pub(crate) signed: Arc<SignedPlacement>,
    pub(crate) epoch: u8,
    /// The server and incarnation for each share index.
    pub(crate) members: Vec<(usize, u8)>,
    /// W - L, from the unmutated quorums.
    pub(crate) durable_share_count: usize,
}

/// A scenario with its servers, placements and processes listed.
pub(crate) struct Model {
    pub(crate) scenario: Scenario,
    pub(crate) encoding: Encoding,
    pub(crate) servers: Vec<Server>,
    pub(crate) placements: Vec<CandidatePlacement>,
    pub(crate) roles: Vec<Role>,
}

impl Model {
    pub(crate) fn new(scenario: &Scenario) -> Self {
        let share_count = scenario.racks.len();
        let encoding = Encoding::new(
            scenario.needed_shares,
            share_count as u8,
            scenario.tolerated_liars,
            4096,
        )
        .expect("the scenario's encoding is valid");
        let mut model = Self {
            scenario: scenario.clone(),
            encoding,
            servers: vec![],
            placements: vec![],
            roles: vec![],
        };
        let members = (0..)
            .zip(&scenario.racks)
            .map(|(index, rack)| (model.add_server(index, *rack), 1))
            .collect();
        model.add_placement(0, members);
        model.roles.extend(scenario.writers.iter().map(|_| Role::Writer));
        model.roles.extend((scenario.read_count > 0).then_some(Role::Reader));
        for (planned, id) in scenario.moves.iter().zip(1..) {
            let base = model.placements.iter().find(|base| base.epoch + 1 == planned.epoch);
            let mut members = base.expect("the moves are sorted by epoch").members.clone();
            for &(index, rack) in &planned.targets {
                members[usize::from(index)] = (model.add_server(index, rack), 1);
            }
            for &index in &planned.reincarnated_indexes {
                members[usize::from(index)].1 = 1 + id;
            }
            model.add_placement(planned.epoch, members);
            model.roles.push(Role::Manager(id));
        }
        model.roles.extend((scenario.restart_count > 0).then_some(Role::Syncer));
        if !scenario.moves.is_empty() && !scenario.writers.is_empty() {
            model
                .roles
                .extend(vec![Role::Joiner; if scenario.has_atomic_handover { 1 } else { 2 }]);
        }
        model.assign_symmetry_classes();
        model
    }

    fn add_server(&mut self, index: u8, rack: u8) -> usize {
        let server = self.servers.len();
        let is_liar = self.scenario.liars.contains(&server);
        self.servers.push(Server {
            index: ShareIndex(index),
            rack,
            is_liar,
            symmetry_class: server,
        });
        server
    }

    fn add_placement(&mut self, epoch: u8, members: Vec<(usize, u8)>) {
        let build_member = |&(server, incarnation): &(usize, u8)| Member {
            server: ServerId(PublicKey([server as u8; 32])),
            rack: self.servers[server].rack.to_string(),
            incarnation: Incarnation(incarnation.into()),
        };
        let (id, listed_members) =
            (self.placements.len() as u64, members.iter().map(build_member).collect());
        let mut placement =
            Placement::new(FILE_ID, Epoch(epoch.into()), self.encoding, id, listed_members)
                .expect("the scenario's racks are valid");
        let quorums = &mut placement.quorums;
        let durable_share_count = usize::from(quorums.write - quorums.two_rack_shares);
        quorums.write -= u8::from(self.has_mutation(Mutation::SmallerWriteQuorum));
        quorums.read -= u8::from(self.has_mutation(Mutation::SmallerReadQuorum));
        let signed = Arc::new(wrap_record(PlacementCertificate { placement, manager: None }));
        self.placements.push(CandidatePlacement { signed, epoch, members, durable_share_count });
    }

    /// Groups the servers that no move affects, that are equally honest, and that are in one rack
    /// or each alone in theirs.
    fn assign_symmetry_classes(&mut self) {
        let mut classes = BTreeMap::new();
        for server in 0..self.encoding.total_shares() {
            let Server { rack, is_liar, .. } = self.servers[server];
            let shares_rack = self.servers.iter().filter(|other| other.rack == rack).count() > 1;
            if self.placements.iter().all(|placement| placement.members[server] == (server, 1)) {
                self.servers[server].symmetry_class =
                    *classes.entry((is_liar, shares_rack.then_some(rack))).or_insert(server);
            }
        }
    }

    pub(crate) fn has_mutation(&self, mutation: Mutation) -> bool {
        self.scenario.mutation == Some(mutation)
    }

    pub(crate) fn get_placement(&self, id: PlacementId) -> &CandidatePlacement {
        &self.placements[usize::from(id)]
    }

    /// Returns the incarnation with which the placement `id` lists `server`, if it does.
    pub(crate) fn find_incarnation(&self, id: PlacementId, server: usize) -> Option<u8> {
        let (member, incarnation) =
            self.get_placement(id).members[self.servers[server].index.as_usize()];
        (member == server).then_some(incarnation)
    }
}
