//! Visits every reachable state, depth-first on all cores, up to permutations of servers.

use std::collections::HashSet;
use std::sync::OnceLock;

use foldhash::fast::FixedState;
use parking_lot::Mutex;

use crate::scenario::Model;
use crate::state::State;
use crate::transition::Action;
use crate::{Counterexample, Coverage, Scenario};

const SHARD_COUNT: usize = 1024;
/// The states that a task expands before it offers half of its stack to other threads.
const STATES_PER_SPLIT: u64 = 512;

/// An unexpanded state, and the actions that lead to it.
type Entry = (State, Vec<Action>);

struct Exploration {
    model: Model,
    fingerprints: Vec<Mutex<HashSet<u64, FixedState>>>,
    coverage: Mutex<Coverage>,
    counterexample: OnceLock<Counterexample>,
}

impl Exploration {
    /// Returns whether `state` is new.
    fn insert_state(&self, state: &State) -> bool {
        let fingerprint = state.compute_fingerprint(&self.model);
        self.fingerprints[fingerprint as usize % SHARD_COUNT].lock().insert(fingerprint)
    }

    fn expand_states<'a>(&'a self, scope: &rayon::Scope<'a>, mut stack: Vec<Entry>) {
        let (mut coverage, mut actions) = (Coverage::default(), Vec::new());
        while let Some((state, path)) = stack.pop().filter(|_| self.counterexample.get().is_none())
        {
            coverage.state_count += 1;
            self.model.list_actions(&state, &mut actions);
            for action in actions.drain(..) {
                let Some(next) = self.model.apply_action(&state, action) else { continue };
                coverage.milestones |= next.milestones;
                if !self.insert_state(&next.state) && next.violation.is_none() {
                    continue;
                }
                let path = [&path[..], &[action]].concat();
                match next.find_violation() {
                    Some(property) => drop(self.counterexample.set(Counterexample {
                        property,
                        seed: None,
                        actions: path,
                    })),
                    None => stack.push((next.state, path)),
                }
            }
            if coverage.state_count % STATES_PER_SPLIT == 0
                && rayon_core::current_thread_has_pending_tasks() == Some(false)
            {
                let offered = stack.drain(..stack.len() / 2).collect();
                scope.spawn(|scope| self.expand_states(scope, offered));
            }
        }
        let mut total = self.coverage.lock();
        *total = total.merge(coverage);
    }
}

/// Checks every property in every state of `scenario`.
pub fn explore_all_states(scenario: &Scenario) -> Result<Coverage, Counterexample> {
    let exploration = Exploration {
        model: Model::new(scenario),
        fingerprints: (0..SHARD_COUNT).map(|_| Mutex::default()).collect(),
        coverage: Mutex::default(),
        counterexample: OnceLock::new(),
    };
    let initial = State::new(&exploration.model);
    exploration.insert_state(&initial);
    rayon::scope(|scope| exploration.expand_states(scope, vec![(initial, Vec::new())]));
    exploration.counterexample.into_inner().map_or(Ok(exploration.coverage.into_inner()), Err)
}
