//! Visits every reachable state depth-first, up to permutations of servers.
//!
//! Three bounds keep the search finite and small: a lie quotes one request, a repair excludes all other
//! tasks and servers while it runs, and only refusals that carry information are delivered.

use std::collections::HashSet;

use foldhash::fast::FixedState;
use truckee_protocol::FileRequest;

use crate::drivers::Channel;
use crate::liars::EMPTY_LIE;
use crate::model::Model;
use crate::state::State;
use crate::step::{ServerStep, Step, TaskStep};
use crate::symmetry::Symmetry;
use crate::{Counterexample, Coverage, Scenario};

fn add_task_steps(model: &Model, state: &State, task: usize, steps: &mut Vec<Step>) {
    let mut task_steps = Vec::new();
    model.list_task_steps(state, task, &mut task_steps);
    for step in task_steps {
        steps.push(Step::Task(task, step));
        for (position, request) in state.history.list_requests() {
            let mut variant = step;
            match (&mut variant, request) {
                (TaskStep::Exchange { server, lie, .. }, _) if model.servers[*server].is_liar => {
                    lie[0] = Some(position)
                }
                (TaskStep::StartForged(_, lie), FileRequest::Promise { .. }) => {
                    lie[0] = Some(position)
                }
                (TaskStep::StartForged(..), _) => continue,
                _ => break,
            }
            steps.push(Step::Task(task, variant));
        }
    }
}

/// Returns a step in which a liar grants a vote without a report. Taking it first loses no behaviour:
/// the honest vote that it replaces in a quorum can still arrive with a lost reply.
fn find_liar_vote(model: &Model, state: &State) -> Option<Step> {
    for (task_index, task) in state.tasks.iter().enumerate() {
        for channel in [Channel::Main, Channel::WriteBack] {
            let round = task.get_round(channel);
            for (link, &server) in
                round.links.iter().zip(&model.placements[round.placement].members)
            {
                if model.servers[server].is_liar
                    && let Some(
                        FileRequest::Propose { .. }
                        | FileRequest::Confirm(_)
                        | FileRequest::Commit { .. }
                        | FileRequest::Recover(_)
                        | FileRequest::ProposePlacement(_),
                    ) = link.request.as_ref().map(|request| request.get_content())
                {
                    let (lie, delivers_refusal) = (EMPTY_LIE, false);
                    let step = TaskStep::Exchange { channel, server, lie, delivers_refusal };
                    return Some(Step::Task(task_index, step));
                }
            }
        }
    }
    None
}

/// Lists a superset of the enabled steps.
fn list_steps(model: &Model, state: &State) -> Vec<Step> {
    if let Some(step) = find_liar_vote(model, state) {
        return vec![step];
    }
    let mut steps = Vec::new();
    if let Some((task, server)) =
        state.tasks.iter().enumerate().find_map(|(index, task)| Some((index, task.server?)))
    {
        add_task_steps(model, state, task, &mut steps);
        steps.extend(
            state.tasks[task].fetch.as_ref().map(|_| Step::Server(server, ServerStep::CatchUp)),
        );
        return steps;
    }
    // A promise whose reply is lost only makes its share refuse more.
    let requests = state.history.list_requests();
    let requests = requests.filter(|(_, request)| !matches!(request, FileRequest::Promise { .. }));
    for step in requests
        .map(|(position, _)| ServerStep::Receive(position))
        .chain(model.list_own_steps(state))
    {
        let servers = (0..model.servers.len()).filter(|server| state.get_share(*server).is_some());
        steps.extend(servers.map(|server| Step::Server(server, step)));
    }
    (0..state.tasks.len()).for_each(|task| add_task_steps(model, state, task, &mut steps));
    steps
}

/// Checks every property except progress in every state of `scenario`, on the calling thread.
pub fn explore_all_states(scenario: &Scenario) -> Result<Coverage, Counterexample> {
    let model = Model::new(scenario, true);
    let (symmetry, initial) = (Symmetry::new(&model), State::new(&model));
    let mut fingerprints =
        HashSet::<_, FixedState>::from_iter([symmetry.compute_fingerprint(&initial)]);
    // Each entry has a state, the length of its parent's path, and the step from that parent.
    let (mut stack, mut path, mut coverage) =
        (vec![(initial, 0, None)], Vec::new(), Coverage::default());
    while let Some((state, depth, last_step)) = stack.pop() {
        coverage.state_count += 1;
        path.truncate(depth);
        path.extend(last_step);
        let mut copy = state.clone();
        for step in list_steps(&model, &state) {
            let Some(effects) = model.apply_step(&mut copy, step) else { continue };
            let next = std::mem::replace(&mut copy, state.clone());
            coverage.milestones |= effects.milestones;
            if effects.violation.is_none()
                && !fingerprints.insert(symmetry.compute_fingerprint(&next))
            {
                continue;
            }
            if let Some(property) = model.find_violation(&next, &effects) {
                path.push(step);
                return Err(Counterexample::new(&model, property, None, &path));
            }
            stack.push((next, path.len(), Some(step)));
        }
    }
    Ok(coverage)
}
