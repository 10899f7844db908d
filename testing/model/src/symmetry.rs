//! Gives states that differ only by a permutation of interchangeable servers one fingerprint.
//!
//! A machine's fields are private, so it is permuted by replaying its inputs with permuted senders.
//! The fingerprint covers the whole resulting machine.

use std::hash::{BuildHasher, Hash, Hasher};

use truckee_format::ShareIndex;

use crate::drivers::Stimulus;
use crate::hashed::{Cache, compute_hash};
use crate::model::Model;
use crate::state::{State, Task};

const MAX_SERVER_COUNT: usize = 16;

/// The new number of each server.
type Permutation = [u8; MAX_SERVER_COUNT];

impl Task {
    /// Records `stimulus`, or restarts the trace if the resulting process names no server.
    pub(crate) fn extend_trace(&mut self, stimulus: Stimulus) {
        let mut links = self.rounds.iter().flat_map(|round| &round.links);
        if self.server.is_none()
            && links.all(|link| link.last_response.is_none() && stimulus.lost_servers == 0)
        {
            self.trace = (self.process.clone(), Vec::new());
        } else {
            self.trace.1.push(stimulus);
        }
    }
}

fn permute_stimulus(stimulus: &Stimulus, permutation: &Permutation) -> Stimulus {
    let Stimulus { input, sender, host, lost_servers, catalog_serial } = stimulus.clone();
    let lost_bits = (0..).zip(permutation).map(|(old, new)| (lost_servers >> old & 1) << new);
    Stimulus {
        input,
        sender: sender.map(|index| ShareIndex(permutation[index.as_usize()])),
        host: host.map(|(server, share)| (permutation[server].into(), share)),
        lost_servers: lost_bits.sum(),
        catalog_serial,
    }
}

fn compute_set_hash(values: &[impl Hash]) -> u64 {
    values.iter().map(compute_hash).fold(0, u64::wrapping_add)
}

pub(crate) struct Symmetry<'a> {
    model: &'a Model,
    classes: Vec<Vec<usize>>,
    permuted_hashes: Cache<u64>,
}

impl<'a> Symmetry<'a> {
    pub(crate) fn new(model: &'a Model) -> Self {
        let server_count = model.servers.len();
        assert!(server_count <= MAX_SERVER_COUNT, "{server_count} servers are too many to exhaust");
        Self { model, classes: model.list_symmetry_classes(), permuted_hashes: Cache::new(true) }
    }

    /// Sorts each class by what its servers hold and have answered, and returns the resulting order.
    fn sort_servers(&self, state: &State) -> Permutation {
        let mut order: Permutation = std::array::from_fn(|server| server as u8);
        for class in &self.classes {
            let mut keys = [(0, 0); MAX_SERVER_COUNT];
            for (key, &server) in keys.iter_mut().zip(class) {
                let mut hasher = foldhash::quality::FixedState::with_seed(0).build_hasher();
                state.nodes[server].hash(&mut hasher);
                for task in &state.tasks {
                    (task.server == Some(server)).hash(&mut hasher);
                    for link in task.rounds.iter().filter_map(|round| round.links.get(server)) {
                        (&link.request, &link.last_response).hash(&mut hasher);
                    }
                }
                *key = (hasher.finish(), server as u8);
            }
            keys[..class.len()].sort_unstable();
            class.iter().zip(keys).for_each(|(position, (_, server))| order[*position] = server);
        }
        order
    }

    fn compute_process_hash(&self, task: &Task, permutation: &Permutation) -> u64 {
        let (base, stimuli) = &task.trace;
        if stimuli.is_empty() || permutation.is_sorted() {
            return compute_hash(&task.process);
        }
        self.permuted_hashes.get_or_compute((&task.process, permutation), || {
            compute_hash(stimuli.iter().fold(base.clone(), |process, stimulus| {
                let stimulus = permute_stimulus(stimulus, permutation);
                self.model.compute_reaction(&process, &stimulus).process.clone()
            }))
        })
    }

    /// Returns the 64-bit hash of `state` with its servers in canonical order.
    pub(crate) fn compute_fingerprint(&self, state: &State) -> u64 {
        let (order, mut permutation) = (self.sort_servers(state), Permutation::default());
        (0..).zip(order).for_each(|(new, old)| permutation[usize::from(old)] = new);
        let order = order.map(usize::from);
        let mut hasher = foldhash::quality::FixedState::with_seed(0).build_hasher();
        order[..state.nodes.len()].iter().for_each(|server| state.nodes[*server].hash(&mut hasher));
        for task in &state.tasks {
            let server = task.server.map(|server| permutation[server]);
            (
                self.compute_process_hash(task, &permutation),
                server,
                &task.timers,
                &task.fetch,
                task.catalog_serial,
            )
                .hash(&mut hasher);
            for round in &task.rounds {
                (round.placement, round.links.len()).hash(&mut hasher);
                for link in order[..round.links.len()].iter().map(|index| &round.links[*index]) {
                    (&link.request, link.last_response.is_some()).hash(&mut hasher);
                }
            }
        }
        let history = &state.history;
        (compute_set_hash(&history.requests), compute_set_hash(&history.rejected_writes))
            .hash(&mut hasher);
        (
            state.visibility.version,
            state.acknowledged_version,
            &state.snapshots,
            state.power_loss_count,
            state.rollback_count,
        )
            .hash(&mut hasher);
        hasher.finish()
    }
}
