//! Checks that concurrent managers decide one chain of snapshot catalogs, on the product's register.
//!
//! - A liar grants every vote and reports nothing. A request may reach a server late, or never.
//! - A server may return to any earlier state of its disk, the empty one included.
//! - A server that detects this adopts the votes of a read quorum. Its votes in unfinished rounds do not count.
//! - A manager may know any of the decided catalogs, so no connection has to deliver one.

use std::collections::HashSet;
use std::ops::Range;
use std::sync::Arc;

use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use truckee_format::{Ballot, PublicKey};
use truckee_protocol::{
    Catalog, CatalogBallot, CatalogProposal, CatalogRegister, CatalogRequest, Credential, Role,
    Snapshot,
};

use crate::hashed::compute_hash;
use crate::records::sign_record;

const BURSTS_PER_RUN: usize = 24;

/// An unsafe variant of the register's rules.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum RegisterMutation {
    /// A quorum has one server fewer.
    SmallerQuorum,
    /// A manager proposes its own catalog although a server has accepted another.
    ManagerIgnoresAccepted,
    /// A server accepts a proposal below its promise.
    ServerIgnoresPromise,
}

/// The managers and the faults of one exploration.
#[derive(Clone, Debug, Default)]
pub struct RegisterScenario {
    /// The servers in each manager's roster, and its quorum. Each manager has one ballot, in this order.
    pub rosters: Vec<(Range<usize>, usize)>,
    /// The servers that lie.
    pub liars: Vec<usize>,
    /// The servers whose disks may be wiped or rolled back, any number of times.
    pub rolled_back_servers: Vec<usize>,
    /// The servers that detect such a rollback, and the number of others from which each then syncs.
    pub syncing_servers: (Vec<usize>, usize),
    /// The unsafe variant to run, if any.
    pub mutation: Option<RegisterMutation>,
}

#[derive(Clone, Hash)]
struct Manager {
    /// `None` once it has decided a catalog.
    request: Option<CatalogRequest>,
    replies: Vec<Option<CatalogRegister>>,
}

#[derive(Clone, Hash)]
struct RegisterState {
    servers: Vec<CatalogRegister>,
    managers: Vec<Manager>,
    decided_catalogs: Vec<Arc<Catalog>>,
}

impl RegisterState {
    fn has_one_chain(&self) -> bool {
        let catalogs = &self.decided_catalogs;
        catalogs.iter().all(|later| {
            let mut earlier_catalogs =
                catalogs.iter().filter(|earlier| earlier.serial <= later.serial);
            earlier_catalogs.all(|earlier| later.snapshots.starts_with(&earlier.snapshots))
        })
    }
}

fn add_snapshot(base: &Catalog, manager_index: usize) -> Arc<Catalog> {
    let (mut next, name) = (base.build_successor(), manager_index.to_string());
    next.snapshots.push(Snapshot { serial: next.serial, name, unix_ms: 0, period: None });
    Arc::new(next)
}

impl RegisterScenario {
    fn build_initial_state(&self) -> RegisterState {
        let server_count = self.rosters.iter().map(|(servers, _)| servers.end).max().unwrap_or(0);
        let credential = Credential::new(PublicKey([0; 32]), Role::Manager, "");
        let build_manager = |index| {
            let ballot = Ballot { counter: index as u64, writer_id: 0 };
            let ballot =
                sign_record(CatalogBallot { ballot, manager: sign_record(credential.clone()) });
            Manager {
                request: Some(CatalogRequest::Promise(Arc::new(ballot))),
                replies: vec![None; server_count],
            }
        };
        RegisterState {
            servers: vec![CatalogRegister::default(); server_count],
            managers: (0..self.rosters.len()).map(build_manager).collect(),
            decided_catalogs: vec![Arc::default()],
        }
    }

    /// Lists the states after a server has received a manager's request. In the first, the manager waits on.
    fn list_successors(
        &self,
        state: &RegisterState,
        manager_index: usize,
        server_index: usize,
    ) -> Vec<RegisterState> {
        let Some(request) = state.managers[manager_index].request.clone() else {
            return Vec::new();
        };
        let has_mutation = |mutation| self.mutation == Some(mutation);
        let (mut next, mut register) = (state.clone(), state.servers[server_index].clone());
        register.promised.take_if(|_| has_mutation(RegisterMutation::ServerIgnoresPromise));
        register.apply_request(&request);
        if !self.liars.contains(&server_index) {
            next.servers[server_index] = register.clone();
        }
        if register.has_granted(&request) {
            next.managers[manager_index].replies[server_index].get_or_insert(register);
        }
        let mut successors = vec![next.clone()];
        let manager = &mut next.managers[manager_index];
        let replies: Vec<_> = manager.replies.iter_mut().filter_map(Option::take).collect();
        let quorum = self.rosters[manager_index].1
            - usize::from(has_mutation(RegisterMutation::SmallerQuorum));
        match manager.request.take().filter(|_| replies.len() >= quorum) {
            Some(CatalogRequest::Promise(ballot)) => {
                successors.extend(state.decided_catalogs.iter().map(|base| {
                    let required = CatalogRegister::find_required_catalog(&replies, base.serial)
                        .filter(|_| !has_mutation(RegisterMutation::ManagerIgnoresAccepted));
                    let catalog =
                        required.cloned().unwrap_or_else(|| add_snapshot(base, manager_index));
                    let proposal = sign_record(CatalogProposal { ballot: ballot.clone(), catalog });
                    let mut next = next.clone();
                    next.managers[manager_index].request =
                        Some(CatalogRequest::Propose(Arc::new(proposal)));
                    next
                }))
            }
            Some(CatalogRequest::Propose(proposal)) => {
                next.decided_catalogs.push(proposal.catalog.clone());
                successors.push(next);
            }
            Some(CatalogRequest::Store) | None => {}
        }
        successors
    }

    /// Returns the number of states without rollbacks, or `None` if in one of them a decided catalog
    /// omits a snapshot of an earlier one.
    pub fn explore_all_states(&self) -> Option<usize> {
        let (mut states, mut fingerprints) = (vec![self.build_initial_state()], HashSet::new());
        while let Some(state) = states.pop() {
            state.has_one_chain().then_some(())?;
            for (manager_index, (servers, _)) in self.rosters.iter().enumerate() {
                let successors =
                    servers.clone().flat_map(|it| self.list_successors(&state, manager_index, it));
                states.extend(successors.filter(|it| fingerprints.insert(compute_hash(it))));
            }
        }
        Some(fingerprints.len())
    }

    /// Returns the number of decisions in one random run, or `None` if one omits a snapshot of another.
    ///
    /// Managers visit the servers from either end, so that their quorums overlap as little as possible.
    pub fn explore_random_run(&self, seed: u64) -> Option<usize> {
        let (mut generator, mut state) =
            (Xoshiro256PlusPlus::seed_from_u64(seed), self.build_initial_state());
        let mut old_disks = Vec::new();
        for _ in 0..BURSTS_PER_RUN {
            old_disks.push(state.servers.clone());
            let disk_index = generator.random_range(0..old_disks.len());
            for &server in &self.rolled_back_servers {
                state.servers[server] = old_disks[disk_index][server].clone();
            }
            let (syncing_servers, sync_quorum) = &self.syncing_servers;
            for &server in syncing_servers {
                let mut register = old_disks[disk_index][server].clone();
                let mut peers: Vec<_> =
                    (0..state.servers.len()).filter(|it| *it != server).collect();
                peers.shuffle(&mut generator);
                peers[..*sync_quorum]
                    .iter()
                    .for_each(|it| register.adopt_votes(&state.servers[*it]));
                state.servers[server] = register;
                state.managers.iter_mut().for_each(|manager| manager.replies[server] = None);
            }
            let manager_index = generator.random_range(0..self.rosters.len());
            let mut servers: Vec<_> = self.rosters[manager_index].0.clone().collect();
            if generator.random_bool(if manager_index % 2 == 0 { 0.1 } else { 0.9 }) {
                servers.reverse();
            }
            servers.truncate(generator.random_range(1..=2 * servers.len()));
            for server in servers {
                let mut successors = self.list_successors(&state, manager_index, server);
                if successors.len() > 1 {
                    state = successors.swap_remove(generator.random_range(1..successors.len()));
                    break;
                }
                state = successors.pop().unwrap_or(state);
            }
        }
        state.has_one_chain().then(|| state.decided_catalogs.len() - 1)
    }
}
