//! Collects the history of all clients.

use std::sync::Arc;

use parking_lot::Mutex;
use rustix::io::Errno;

use super::Result;
use crate::checker::{Call, ClientId, Conditions, Id, Operation, Outcome, ROOTS, Refusal};

#[derive(Default)]
struct State {
    operations: Vec<Operation>,
    time: u64,
    conditions: Conditions,
    last_number: u32,
}

/// A history in progress. Clones share it.
#[derive(Clone, Default)]
pub struct Recorder(Arc<Mutex<State>>);

/// Returns the outcome for `result`, with `describe_value` applied to a success.
pub(crate) fn classify_result<T>(
    result: &Result<T>,
    describe_value: impl FnOnce(&T) -> Outcome,
) -> Outcome {
    Outcome::Refused(match result.as_ref().map_err(|errno| *errno) {
        Ok(value) => return describe_value(value),
        Err(Errno::NOENT) => Refusal::NotFound,
        Err(Errno::EXIST) => Refusal::Exists,
        Err(Errno::NOTEMPTY) => Refusal::NotEmpty,
        Err(Errno::ISDIR | Errno::NOTDIR) => Refusal::WrongKind,
        Err(Errno::INVAL) => Refusal::Cycle,
        Err(Errno::STALE) => Refusal::Stale,
        Err(Errno::BUSY) => Refusal::Busy,
        Err(_) => return Outcome::Unknown,
    })
}

impl Recorder {
    /// Sets the conditions of the operations that begin from now on.
    pub fn set_conditions(&self, conditions: Conditions) {
        self.0.lock().conditions = conditions;
    }

    /// Returns a positive number that no other call returns, for a block, name, client or process.
    pub fn allocate_number(&self) -> u32 {
        let mut state = self.0.lock();
        state.last_number += 1;
        state.last_number
    }

    /// Records the start of `call`. Its outcome is unknown until [`Self::finish_operation`].
    pub fn begin_operation(&self, client: ClientId, call: Call) -> Id {
        let mut state = self.0.lock();
        state.time += 1;
        let id = (state.operations.len() + ROOTS.len()) as Id;
        let (start_time, end_time) = (state.time, state.time);
        let (outcome, conditions) = (Outcome::Unknown, state.conditions);
        if !call.is_read_only() {
            tracing::info!("#{id} [{start_time}, ...] client {client}: {call:?}");
        }
        let operation = Operation { id, client, call, outcome, start_time, end_time, conditions };
        state.operations.push(operation);
        id
    }

    /// Records the end of the operation `id`.
    pub fn finish_operation(&self, id: Id, outcome: Outcome) {
        let state = &mut *self.0.lock();
        state.time += 1;
        let operation = &mut state.operations[id as usize - ROOTS.len()];
        (operation.outcome, operation.end_time) = (outcome, state.time);
        tracing::info!("{operation}");
    }

    /// Leaves the unfinished read `id` out of the check.
    pub(crate) fn discard_read(&self, id: Id) {
        self.0.lock().operations[id as usize - ROOTS.len()].conditions = Conditions::Faulty;
    }

    /// Runs `request` as the operation `call`. `request` receives the operation's identifier.
    pub(crate) async fn record_call<T, F: Future<Output = Result<T>>>(
        &self,
        (client, call): (ClientId, Call),
        request: impl FnOnce(Id) -> F,
        describe_value: impl FnOnce(&T) -> Outcome,
    ) -> Result<(Id, T)> {
        let id = self.begin_operation(client, call);
        let result = Box::pin(request(id)).await;
        self.finish_operation(id, classify_result(&result, describe_value));
        Ok((id, result?))
    }

    /// Returns the operations so far.
    pub fn get_history(&self) -> Vec<Operation> {
        self.0.lock().operations.clone()
    }
}
