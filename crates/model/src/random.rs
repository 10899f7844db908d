//! Seeded random runs, for configurations that are too large to exhaust.
//!
//! A violation needs quorums that overlap as little as possible and processes that stall at the
//! wrong moment, and uniform choices almost never give those. So each run draws its own skewed
//! weights for the kinds of steps and for the servers, and runs one process at a time in bursts.

use std::ops::Range;

use parking_lot::Mutex;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;

use crate::actors::ActorStep;
use crate::progress::check_progress;
use crate::scenario::{Model, Role};
use crate::servers::ServerStep;
use crate::state::{MAX_ACTORS, MAX_SERVERS, State};
use crate::transition::{Action, Transition};
use crate::{Counterexample, Coverage, Milestone, Property, Scenario};

const BURSTS_PER_RUN: usize = 200;
const STEP_KIND_COUNT: usize = 18;

/// Draws 2 to the power of a uniform exponent.
fn draw_weight(generator: &mut Xoshiro256PlusPlus, exponents: Range<f64>) -> f64 {
    generator.random_range(exponents).exp2()
}

/// Returns an index for the kind of `action`, the range of its weight's exponent, and its server.
fn classify_action(action: Action) -> (usize, Range<f64>, Option<usize>) {
    match action {
        Action::Actor(_, ActorStep::Ask(server, None)) => (0, 0.0..1.0, Some(server)),
        Action::Actor(_, ActorStep::Ask(server, Some(_))) => (1, -8.0..0.0, Some(server)),
        Action::Actor(_, ActorStep::ReceiveDenial(_)) => (2, -4.0..8.0, None),
        Action::Actor(_, ActorStep::BeginHandover(server, _) | ActorStep::BeginSync(server)) => {
            (3, 0.0..1.0, Some(server))
        }
        Action::Actor(_, ActorStep::Begin | ActorStep::LearnRoot) => (4, 0.0..1.0, None),
        Action::Actor(_, ActorStep::Decide) => (5, -6.0..6.0, None),
        Action::Actor(_, ActorStep::FollowMove(_)) => (6, -14.0..0.0, None),
        Action::Actor(_, ActorStep::Abort) => (7, -20.0..-8.0, None),
        Action::Server(server, step) => {
            let (kind, exponents) = match step {
                ServerStep::ReceiveProposal(_) | ServerStep::ReceivePlacementProposal(_) => {
                    (8, -14.0..0.0)
                }
                ServerStep::ReceiveRoot(_) => (9, -14.0..0.0),
                ServerStep::InstallPlacement(_) => (10, 0.0..6.0),
                ServerStep::CatchUp => (11, -10.0..2.0),
                ServerStep::Release => (12, -4.0..6.0),
                ServerStep::Wipe => (13, -12.0..0.0),
                ServerStep::Die => (14, -10.0..2.0),
                ServerStep::TakeSnapshot => (15, -12.0..0.0),
                ServerStep::Restart => (16, -18.0..-4.0),
                ServerStep::RollBack => (17, -12.0..2.0),
            };
            (kind, exponents, Some(server))
        }
    }
}

/// The random choices of one run. The last row of weights is for the servers' own steps.
struct Scheduler {
    generator: Xoshiro256PlusPlus,
    kind_weights: [Option<f64>; STEP_KIND_COUNT],
    process_weights: Vec<f64>,
    server_weights: [[f64; MAX_SERVERS]; MAX_ACTORS + 1],
}

impl Scheduler {
    fn new(model: &Model, seed: u64) -> Self {
        let mut generator = Xoshiro256PlusPlus::seed_from_u64(seed);
        let mut process_weights: Vec<_> = model
            .roles
            .iter()
            .map(|role| {
                let is_repair = matches!(role, Role::Joiner | Role::Syncer);
                draw_weight(&mut generator, if is_repair { 2.0..6.0 } else { 0.0..4.0 })
            })
            .collect();
        process_weights.push(draw_weight(&mut generator, 0.0..5.0));
        let mut scheduler = Self {
            generator,
            kind_weights: [None; STEP_KIND_COUNT],
            process_weights,
            server_weights: [[0.0; MAX_SERVERS]; MAX_ACTORS + 1],
        };
        (0..=model.roles.len()).for_each(|process| scheduler.redraw_server_weights(model, process));
        scheduler
    }

    /// Liars answer first. The others follow in random order, or in the reverse of another process's.
    fn redraw_server_weights(&mut self, model: &Model, process: usize) {
        let opposed = self.server_weights[self.generator.random_range(0..=model.roles.len())];
        let is_opposed = opposed[0] > 0.0 && self.generator.random_bool(0.6);
        for (index, server) in model.servers.iter().enumerate() {
            self.server_weights[process][index] = match () {
                () if server.is_liar => 16.0,
                () if is_opposed => 2f64.powi(-8) / opposed[index],
                () => draw_weight(&mut self.generator, -10.0..2.0),
            };
        }
    }

    fn choose_index(&mut self, weights: &[f64]) -> usize {
        let mut remaining = self.generator.random::<f64>() * weights.iter().sum::<f64>();
        let is_chosen = |weight: &f64| {
            remaining -= weight;
            remaining < 0.0
        };
        weights.iter().position(is_chosen).unwrap_or(weights.len() - 1)
    }

    /// Takes one step of `process`. Returns `None` if it has none, or pauses.
    fn take_step<'a>(
        &mut self,
        model: &'a Model,
        state: &State,
        process: usize,
    ) -> Option<(Action, Transition<'a>)> {
        let mut actions = Vec::with_capacity(64);
        if process < model.roles.len() {
            model.list_actor_actions(state, process, &mut actions);
        } else {
            model.list_server_actions(state, &mut actions);
        }
        let compute_weight = |action: &Action| {
            let (kind, exponents, server) = classify_action(*action);
            let kind_weight = *self.kind_weights[kind]
                .get_or_insert_with(|| draw_weight(&mut self.generator, exponents));
            kind_weight * server.map_or(1.0, |server| self.server_weights[process][server])
        };
        let mut weights: Vec<_> = actions.iter().map(compute_weight).collect();
        // Without this weight for pausing, a rare step would be certain whenever it is the only one.
        weights.push(2f64.powi(-12));
        loop {
            let index = self.choose_index(&weights);
            let action = *actions.get(index)?;
            if let Some(next) = model.apply_action(state, action) {
                return Some((action, next));
            }
            weights[index] = 0.0;
        }
    }
}

fn explore_run(model: &Model, seed: u64) -> Result<Coverage, Counterexample> {
    let (mut scheduler, mut state) = (Scheduler::new(model, seed), State::new(model));
    let (mut actions, mut milestones) = (Vec::new(), 0);
    let process_weights = scheduler.process_weights.clone();
    let max_burst_length = model.encoding.total_shares() << scheduler.generator.random_range(0..3);
    for _ in 0..BURSTS_PER_RUN {
        let process = scheduler.choose_index(&process_weights);
        if scheduler.generator.random_bool(0.3) {
            scheduler.redraw_server_weights(model, process);
        }
        for _ in 0..scheduler.generator.random_range(1..=max_burst_length) {
            let Some((action, next)) = scheduler.take_step(model, &state, process) else { break };
            actions.push(action);
            if let Some(property) = next.find_violation() {
                return Err(Counterexample { property, seed: Some(seed), actions });
            }
            milestones |= next.milestones;
            state = next.state;
        }
    }
    match check_progress(model, &state) {
        Some(false) => {
            return Err(Counterexample { property: Property::Progress, seed: Some(seed), actions });
        }
        Some(true) => milestones |= 1 << Milestone::FinishedMove as u32,
        None => {}
    }
    Ok(Coverage { state_count: actions.len() as u64, milestones })
}

/// Checks one run of `build_scenario(seed)` for each seed, and reports the lowest that fails.
pub fn explore_random_runs(
    build_scenario: impl Fn(u64) -> Scenario + Sync,
    seeds: Range<u64>,
) -> Result<Coverage, Counterexample> {
    const SEEDS_PER_BATCH: u64 = 2048;
    let total = Mutex::new(Coverage::default());
    let find_counterexample = |seed| {
        let result = explore_run(&Model::new(&build_scenario(seed)), seed);
        let mut total = total.lock();
        result.map(|coverage| *total = total.merge(coverage)).err()
    };
    for start in seeds.clone().step_by(SEEDS_PER_BATCH as usize) {
        let batch = start..seeds.end.min(start + SEEDS_PER_BATCH);
        if let Some(counterexample) = batch.into_par_iter().find_map_first(find_counterexample) {
            return Err(counterexample);
        }
    }
    Ok(total.into_inner())
}
