//! One sequence of steps from the initial state, with the properties checked after each.

use crate::model::Model;
use crate::state::State;
use crate::step::Step;
use crate::{Coverage, Property};

#[derive(Clone)]
pub(crate) struct Run<'a> {
    pub(crate) model: &'a Model,
    pub(crate) state: State,
    pub(crate) steps: Vec<Step>,
    pub(crate) coverage: Coverage,
}

impl<'a> Run<'a> {
    pub(crate) fn new(model: &'a Model) -> Self {
        Self { model, state: State::new(model), steps: Vec::new(), coverage: Coverage::default() }
    }

    /// Takes `step` if it is enabled, and returns whether it was.
    pub(crate) fn try_step(&mut self, step: Step) -> Result<bool, Property> {
        let Some(effects) = self.model.apply_step(&mut self.state, step) else { return Ok(false) };
        self.steps.push(step);
        self.coverage =
            self.coverage.merge(Coverage { state_count: 1, milestones: effects.milestones });
        if let Some(property) = self.model.find_violation(&self.state, &effects) {
            return Err(property);
        }
        if self.state.have_faults_stopped {
            effects.notifications.into_iter().try_for_each(|step| self.try_step(step).map(drop))?;
        }
        Ok(true)
    }
}
