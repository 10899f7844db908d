//! The constants of one exploration: its servers, its placements and its caches.

use std::cell::RefCell;
use std::collections::{BTreeMap, HashMap};
use std::rc::Rc;
use std::sync::Arc;

use truckee_format::{Encoding, Hash, RetainedList, ShareIndex, Version};
use truckee_protocol::{Epoch, Incarnation, Member, Placement, Quorums, ShareSet, SignedPlacement};

use crate::drivers::Reaction;
use crate::drivers::share::Answer;
use crate::hashed::Cache;
use crate::records::{FILE_ID, PlacementId, build_server_id, replace_quorums};
use crate::{Mutation, Scenario};

pub(crate) struct Server {
    pub(crate) index: ShareIndex,
    pub(crate) rack: u8,
    pub(crate) is_liar: bool,
}

pub(crate) struct CandidatePlacement {
    /// Its quorums are the mutated ones.
    pub(crate) signed: Arc<SignedPlacement>,
    /// The server of each share index.
    pub(crate) members: Vec<usize>,
    /// The unmutated quorums.
    pub(crate) quorums: Quorums,
}

pub(crate) struct Model {
    pub(crate) scenario: Scenario,
    /// Whether the reductions of the exhaustive search apply.
    pub(crate) is_exhaustive: bool,
    pub(crate) encoding: Encoding,
    pub(crate) servers: Vec<Server>,
    pub(crate) placements: Vec<CandidatePlacement>,
    pub(crate) answers: Cache<Answer>,
    pub(crate) reactions: Cache<Rc<Reaction>>,
    pub(crate) retained_lists: RefCell<HashMap<Hash, Arc<RetainedList>>>,
}

impl Model {
    pub(crate) fn new(scenario: &Scenario, is_exhaustive: bool) -> Self {
        let Scenario { needed_shares, tolerated_liars, ref racks, .. } = *scenario;
        let mut model = Self {
            scenario: scenario.clone(),
            is_exhaustive,
            encoding: Encoding::new(needed_shares, racks.len() as u8, tolerated_liars, 4096)
                .expect("the scenario's encoding is valid"),
            servers: Vec::new(),
            placements: Vec::new(),
            answers: Cache::new(is_exhaustive),
            reactions: Cache::new(is_exhaustive),
            retained_lists: RefCell::default(),
        };
        let members =
            (0..).zip(racks).map(|(index, rack)| model.add_server(index, *rack)).collect();
        model.add_placement(Epoch(0), members);
        for (planned, id) in scenario.moves.iter().zip(1..) {
            let epoch = Epoch(planned.epoch.into());
            let base = model.placements.iter().find(|base| base.signed.epoch.get_next() == epoch);
            let mut members = base.expect("the moves are sorted by epoch").signed.members.clone();
            for &(index, rack) in &planned.targets {
                members[usize::from(index)] = model.add_server(index, rack);
            }
            for &index in &planned.reincarnated_indexes {
                members[usize::from(index)].incarnation = Incarnation(1 + id);
            }
            model.add_placement(epoch, members);
        }
        model
    }

    fn add_server(&mut self, index: u8, rack: u8) -> Member {
        let server = self.servers.len();
        let is_liar = self.scenario.liars.contains(&server);
        self.servers.push(Server { index: ShareIndex(index), rack, is_liar });
        Member {
            server: build_server_id(server),
            rack: rack.to_string(),
            incarnation: Incarnation(1),
        }
    }

    fn add_placement(&mut self, epoch: Epoch, members: Vec<Member>) {
        let (encoding, roster_serial) = (self.encoding, self.placements.len() as u64);
        let quorums = match self.scenario.quorums {
            Some((write, read)) => Quorums { write, read, two_rack_shares: 0 },
            None => Quorums::compute(&encoding, members.iter().map(|member| member.rack.as_str()))
                .expect("the scenario's racks are valid"),
        };
        let placement =
            Placement { file_id: FILE_ID, epoch, encoding, roster_serial, members, quorums };
        let signed = replace_quorums(&placement, |quorums| {
            quorums.write -= u8::from(self.has_mutation(Mutation::SmallerWriteQuorum));
            quorums.read -= u8::from(self.has_mutation(Mutation::SmallerReadQuorum));
        });
        let members = placement.members.iter().map(|member| member.server.0.0[0].into()).collect();
        self.placements.push(CandidatePlacement { signed, members, quorums });
    }

    /// Groups the servers that no move affects, that are equally honest, and that are in one rack
    /// or each alone in theirs. The number of such a server equals its share index.
    pub(crate) fn list_symmetry_classes(&self) -> Vec<Vec<usize>> {
        let mut classes = BTreeMap::<_, Vec<_>>::new();
        for (server, member) in self.placements[0].signed.members.iter().enumerate() {
            let Server { rack, is_liar, .. } = self.servers[server];
            let shares_rack = self.servers.iter().filter(|other| other.rack == rack).count() > 1;
            if self.placements.iter().all(|placement| placement.signed.members[server] == *member) {
                let key = (is_liar, self.get_full_version(server), shares_rack.then_some(rack));
                classes.entry(key).or_default().push(server);
            }
        }
        classes.into_values().filter(|class| class.len() > 1).collect()
    }

    /// Returns the first version whose blocks do not fit on `server`.
    pub(crate) fn get_full_version(&self, server: usize) -> Option<Version> {
        self.scenario
            .full_disks
            .iter()
            .find(|entry| entry.0 == server)
            .map(|entry| Version(entry.1))
    }

    pub(crate) fn has_full_disks(&self) -> bool {
        !self.scenario.full_disks.is_empty()
    }

    pub(crate) fn has_mutation(&self, mutation: Mutation) -> bool {
        self.scenario.mutation == Some(mutation)
    }

    pub(crate) fn get_placement(&self, id: PlacementId) -> &Arc<SignedPlacement> {
        &self.placements[id].signed
    }

    /// Returns the shares of the placement `id` whose servers satisfy `predicate`.
    pub(crate) fn select_members(
        &self,
        id: PlacementId,
        predicate: impl Fn(usize) -> bool,
    ) -> ShareSet {
        let servers = self.placements[id].members.iter().filter(|server| predicate(**server));
        servers.map(|server| self.servers[*server].index).collect()
    }
}
