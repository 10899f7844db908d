//! Seeded random runs, for configurations that are too large to exhaust.
//!
//! A violation needs quorums that overlap as little as possible and processes that stall at the
//! wrong moment, and uniform choices almost never give those. So each run draws its own skewed
//! weights for the kinds of steps and for the servers, and runs one task at a time in bursts.

use std::ops::Range;

use parking_lot::Mutex;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;
use truckee_protocol::FileRequest;
use truckee_protocol::machine::Timer;

use crate::drivers::{Channel, Process};
use crate::model::Model;
use crate::progress::check_progress;
use crate::run::Run;
use crate::snapshots::CatalogStep;
use crate::state::{State, Task};
use crate::step::{ServerStep, Step, TaskStep};
use crate::{Counterexample, Coverage, Property, Scenario};

const BURSTS_PER_RUN: usize = 120;
/// A run ends after this many empty bursts for each task in a row.
const MAX_IDLE_COUNT: usize = 6;
const STALL_FACTOR: f64 = 1.0 / 128.0;
const SEEDS_PER_BATCH: u64 = 64;
const STEP_KIND_COUNT: usize = 28;
/// Without a weight for pausing, a rare step would be certain whenever it is the only one.
const PAUSE_WEIGHT: f64 = 1.0 / 4096.0;

/// An index for a kind of step, and the range of the base-2 logarithm of its weight.
type StepKind = (usize, Range<f64>);

/// Draws 2 to the power of a uniform exponent.
fn draw_weight(generator: &mut Xoshiro256PlusPlus, exponents: Range<f64>) -> f64 {
    generator.random_range(exponents).exp2()
}

fn classify_task_step(task: &Task, step: TaskStep) -> StepKind {
    let has_round = !task.get_round(Channel::Main).links.is_empty();
    match step {
        TaskStep::Exchange { .. } => (0, 0.0..1.0),
        TaskStep::Start if has_round => (1, -20.0..-8.0),
        TaskStep::EndRound => (21, -20.0..-3.0),
        TaskStep::Start | TaskStep::StartOn(_) | TaskStep::StartForged(..) => (2, 0.0..1.0),
        TaskStep::ExpireTimer(Timer::PeerRound) => (3, -14.0..-2.0),
        TaskStep::ExpireTimer(Timer::RecoveryRound | Timer::Reacceptance) => (4, -16.0..-8.0),
        TaskStep::ExpireTimer(_) => (5, -8.0..6.0),
        TaskStep::FinishFetch => (6, -14.0..4.0),
        TaskStep::FailFetch(Some(_)) => (7, -4.0..8.0),
        TaskStep::FailFetch(None) => (8, -18.0..-8.0),
        TaskStep::LearnRoot(_) => (9, -24.0..-6.0),
        TaskStep::LearnPlacement(_) => (10, -14.0..0.0),
    }
}

fn classify_server_step(state: &State, step: ServerStep) -> StepKind {
    match step {
        ServerStep::CatchUp => (11, -6.0..3.0),
        ServerStep::FetchRetainedVersion => (23, -8.0..3.0),
        ServerStep::Catalog(CatalogStep::SignCatalog) => (24, -5.0..3.0),
        ServerStep::Catalog(CatalogStep::ReceiveCatalog) => (25, -6.0..4.0),
        ServerStep::Catalog(CatalogStep::FinishCreation) => (26, -2.0..3.0),
        ServerStep::Catalog(CatalogStep::FreeVersions) => (27, -4.0..1.0),
        ServerStep::ReceiveForgery(_) => (22, -4.0..1.0),
        ServerStep::Wipe => (12, -6.0..1.0),
        ServerStep::Die => (13, -5.0..2.0),
        ServerStep::SyncLog => (14, -8.0..0.0),
        ServerStep::LosePower => (15, -5.0..1.0),
        ServerStep::TakeSnapshot => (16, -8.0..1.0),
        ServerStep::RollBack => (17, -4.0..2.0),
        ServerStep::Reconnect => unreachable!("only the progress check reconnects a server"),
        ServerStep::Receive(position) => match state.history.requests[position].get_content() {
            FileRequest::PublishRoot { .. } | FileRequest::PublishFinality(_) => (18, -10.0..2.0),
            FileRequest::InstallPlacement { .. } | FileRequest::StoreFenceCertificate(_) => {
                (19, -1.0..4.0)
            }
            _ => (20, -12.0..0.0),
        },
    }
}

/// The random choices of one run. The last row of weights is for the servers' own steps.
struct Scheduler {
    generator: Xoshiro256PlusPlus,
    kind_weights: [Option<f64>; STEP_KIND_COUNT],
    server_weights: Vec<Vec<f64>>,
    /// The servers that only clients, managers and coordinators reach.
    isolated_servers: Vec<usize>,
    /// The probability with which each part of a lie quotes a request.
    claim_probability: f64,
    delivers_refusals: bool,
}

impl Scheduler {
    fn new(run: &Run, seed: u64) -> Self {
        let mut generator = Xoshiro256PlusPlus::seed_from_u64(seed);
        let row_count = run.state.tasks.len() + 1;
        let isolation_probability = if generator.random_bool(0.2) { 0.3 } else { 0.0 };
        let servers = 0..run.model.servers.len();
        let mut scheduler = Self {
            isolated_servers: servers
                .filter(|_| generator.random_bool(isolation_probability))
                .collect(),
            kind_weights: [None; STEP_KIND_COUNT],
            server_weights: vec![Vec::new(); row_count],
            claim_probability: draw_weight(&mut generator, -7.0..0.0),
            delivers_refusals: generator.random_bool(0.5),
            generator,
        };
        (0..row_count).for_each(|row| scheduler.redraw_server_weights(run.model, row));
        scheduler
    }

    /// Liars usually answer first. The others follow in random order, or in the reverse of another
    /// task's.
    fn redraw_server_weights(&mut self, model: &Model, row: usize) {
        let Self { generator, server_weights, .. } = self;
        let opposed = &server_weights[generator.random_range(0..server_weights.len())];
        let is_opposed = !opposed.is_empty() && generator.random_bool(0.6);
        let weights = model.servers.iter().enumerate().map(|(index, server)| match () {
            () if server.is_liar && generator.random_bool(0.9) => 16.0,
            () if is_opposed && !server.is_liar => 2f64.powi(-8) / opposed[index],
            () => draw_weight(generator, -10.0..2.0),
        });
        server_weights[row] = weights.collect();
    }

    fn get_kind_weight(&mut self, (kind, exponents): StepKind) -> f64 {
        *self.kind_weights[kind].get_or_insert_with(|| draw_weight(&mut self.generator, exponents))
    }

    /// Draws an index by `weights`, or `None` with `pause_weight`.
    fn choose_index(&mut self, weights: &[f64], pause_weight: f64) -> Option<usize> {
        let total = weights.iter().sum::<f64>() + pause_weight;
        let mut remaining = self.generator.random::<f64>() * total;
        weights.iter().position(|weight| {
            remaining -= weight;
            remaining < 0.0
        })
    }

    /// Makes the choices that `step` leaves open. Lies prefer recent requests.
    fn complete_step(&mut self, run: &Run, mut step: TaskStep) -> TaskStep {
        let (claims, probability) = match &mut step {
            TaskStep::Exchange { server, lie, delivers_refusal, .. } => {
                *delivers_refusal = self.delivers_refusals;
                let claim_count = if run.model.servers[*server].is_liar { lie.len() } else { 0 };
                (&mut lie[..claim_count], self.claim_probability)
            }
            TaskStep::StartForged(_, lie) => {
                let requests = run.state.history.list_requests();
                let promises = requests.filter(|(_, it)| matches!(it, FileRequest::Promise { .. }));
                let promise = promises.filter(|_| self.generator.random_bool(0.8)).last();
                lie[0] = promise.map(|(position, _)| position);
                return step;
            }
            _ => return step,
        };
        let request_count = run.state.history.requests.len();
        for claim in claims {
            if request_count > 0 && self.generator.random_bool(probability) {
                *claim = (0..2).map(|_| self.generator.random_range(0..request_count)).max();
            }
        }
        step
    }

    /// Takes one step of a task. Returns `false` if it has none, or pauses.
    fn take_task_step(&mut self, run: &mut Run, task_index: usize) -> Result<bool, Property> {
        let (mut steps, task) = (Vec::with_capacity(16), &run.state.tasks[task_index]);
        run.model.list_task_steps(&run.state, task_index, &mut steps);
        let compute_weight = |step: &TaskStep| {
            let server_weight = match *step {
                TaskStep::Exchange { server, .. }
                    if task.server.is_some() && self.isolated_servers.contains(&server) =>
                {
                    0.0
                }
                // A share that is polled must not starve those that have not answered.
                TaskStep::Exchange { channel, server, .. } => {
                    let index = run.model.servers[server].index.as_usize();
                    let response_count = task.get_round(channel).links[index].response_count;
                    let weight = self.server_weights[task_index][server];
                    if response_count < 2 { weight } else { PAUSE_WEIGHT / 2.0 }
                }
                TaskStep::StartOn(server) => self.server_weights[task_index][server],
                _ => 1.0,
            };
            server_weight * self.get_kind_weight(classify_task_step(task, *step))
        };
        let mut weights: Vec<_> = steps.iter().map(compute_weight).collect();
        while let Some(index) = self.choose_index(&weights, PAUSE_WEIGHT) {
            if run.try_step(Step::Task(task_index, self.complete_step(run, steps[index])))? {
                return Ok(true);
            }
            weights[index] = 0.0;
        }
        Ok(false)
    }

    /// Lets up to `server_count` servers take the same step.
    fn take_server_steps(
        &mut self,
        run: &mut Run,
        mut server_count: usize,
    ) -> Result<(), Property> {
        let deliveries = (0..run.state.history.requests.len()).map(ServerStep::Receive);
        let steps: Vec<_> = run.model.list_own_steps(&run.state).chain(deliveries).collect();
        let kinds = steps.iter().map(|step| classify_server_step(&run.state, *step));
        let weights: Vec<_> = kinds.map(|kind| self.get_kind_weight(kind)).collect();
        let Some(index) = self.choose_index(&weights, 1.0) else { return Ok(()) };
        let mut weights = self.server_weights[run.state.tasks.len()].clone();
        self.isolated_servers.iter().for_each(|server| weights[*server] = 0.0);
        while let Some(server) = self.choose_index(&weights, 0.0).filter(|_| server_count > 0) {
            weights[server] = 0.0;
            server_count -= usize::from(run.try_step(Step::Server(server, steps[index]))?);
        }
        Ok(())
    }

    /// Runs one task, or the servers' own steps if `row` is the last, and returns whether any step ran.
    fn run_burst(
        &mut self,
        run: &mut Run,
        row: usize,
        max_length: usize,
    ) -> Result<bool, Property> {
        let step_count = run.steps.len();
        if row == run.state.tasks.len() {
            let max_count =
                if self.generator.random_bool(0.5) { run.model.servers.len() } else { 1 };
            let server_count = self.generator.random_range(1..=max_count);
            self.take_server_steps(run, server_count)?;
        } else {
            let end = step_count + self.generator.random_range(1..=max_length);
            while run.steps.len() < end && self.take_task_step(run, row)? {}
        }
        Ok(run.steps.len() > step_count)
    }

    fn run_bursts(&mut self, run: &mut Run) -> Result<(), Property> {
        let exponents = run.state.tasks.iter().map(|task| match *task.process {
            Process::Repair(_) => 2.0..6.0,
            Process::Recovery(_) => -2.0..4.0,
            _ => 0.0..4.0,
        });
        let exponents = exponents.chain(std::iter::once(1.0..5.0));
        let base_weights: Vec<_> =
            exponents.map(|range| draw_weight(&mut self.generator, range)).collect();
        let max_length = run.model.encoding.total_shares() << self.generator.random_range(0..3);
        let stall_probability = draw_weight(&mut self.generator, -5.0..-1.0);
        let max_step_count = run.model.scenario.max_step_count.unwrap_or(usize::MAX);
        // A row's weight falls while it stalls, and each time that it has nothing to do.
        let mut weights = base_weights.clone();
        for _ in 0..BURSTS_PER_RUN {
            let (mut remaining_weights, mut idle_count) = (weights.clone(), 0);
            let row = loop {
                let row = self.choose_index(&remaining_weights, 0.0).unwrap_or(0);
                if run.steps.len() >= max_step_count || idle_count == MAX_IDLE_COUNT * weights.len()
                {
                    return Ok(());
                } else if self.run_burst(run, row, max_length)? {
                    break row;
                }
                remaining_weights[row] /= 8.0;
                idle_count += 1;
            };
            let stalls = self.generator.random_bool(stall_probability);
            weights[row] = base_weights[row] * if stalls { STALL_FACTOR } else { 1.0 };
            if self.generator.random_bool(0.3) {
                self.redraw_server_weights(run.model, row);
            }
        }
        Ok(())
    }
}

fn explore_run(scenario: &Scenario, seed: u64) -> Result<Coverage, Counterexample> {
    let model = Model::new(scenario, false);
    let mut run = Run::new(&model);
    match Scheduler::new(&run, seed).run_bursts(&mut run).and_then(|()| check_progress(&mut run)) {
        Ok(()) => Ok(run.coverage),
        Err(property) => Err(Counterexample::new(&model, property, Some(seed), &run.steps)),
    }
}

/// Checks one run of `build_scenario(seed)` for each seed, and reports the lowest that fails.
pub fn explore_random_runs(
    build_scenario: impl Fn(u64) -> Scenario + Sync,
    seeds: Range<u64>,
) -> Result<Coverage, Counterexample> {
    let total = Mutex::new(Coverage::default());
    let find_counterexample = |seed| {
        let result = explore_run(&build_scenario(seed), seed);
        let mut total = total.lock();
        result.map(|coverage| *total = total.merge(coverage)).err()
    };
    for start in seeds.clone().step_by(SEEDS_PER_BATCH as usize) {
        let batch = start..seeds.end.min(start.saturating_add(SEEDS_PER_BATCH));
        if let Some(counterexample) = batch.into_par_iter().find_map_first(find_counterexample) {
            return Err(counterexample);
        }
    }
    Ok(total.into_inner())
}
