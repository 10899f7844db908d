//! Checks which operations succeeded and which failed against the faults of their time.

use std::ops::Range;
use std::time::Instant;

use crate::history::{Action, Operation, WriteOutcome};
use crate::workload::{CLIENTS, LONG_TIMEOUT};

/// What the docs promise during a fault.
#[derive(Clone, Debug, PartialEq)]
pub enum Expectation {
    /// No operation with the long timeout fails.
    Available,
    /// No read with the long timeout fails.
    ReadsAvailable,
    /// Any operation may fail.
    Unspecified,
    /// Promise 4: these clients reach fewer than W servers, and with `prevents_reads` fewer than R.
    Outage { client_indexes: Range<usize>, prevents_reads: bool },
}

/// The times of one fault.
pub struct Round {
    pub description: String,
    pub expectation: Expectation,
    /// From before the injection until all shares are current again.
    pub degraded_period: Range<Instant>,
    /// From after the injection until before the fault's removal.
    pub fault_period: Range<Instant>,
}

impl Round {
    fn permits_failure(&self, operation: &Operation) -> bool {
        let is_promised = self.expectation == Expectation::Available
            || (self.expectation == Expectation::ReadsAvailable && !operation.is_write());
        !is_promised
            && operation.start_time < self.degraded_period.end
            && operation.end_time > self.degraded_period.start
    }

    fn forbids_success(&self, operation: &Operation) -> bool {
        let Expectation::Outage { client_indexes, prevents_reads } = &self.expectation else {
            return false;
        };
        client_indexes.contains(&operation.client_index)
            && (operation.is_write() || *prevents_reads)
            && operation.start_time > self.fault_period.start
            && operation.end_time < self.fault_period.end
    }
}

/// Returns the first success without a quorum, or the first failure that no round permits.
pub fn check_availability(operations: &[Operation], rounds: &[Round]) -> Result<(), String> {
    for operation in operations {
        if operation.is_success()
            && let Some(round) = rounds.iter().find(|round| round.forbids_success(operation))
        {
            return Err(format!("promise 4: success during {}: {operation:?}", round.description));
        }
        let has_failed = operation.failure.is_some()
            || matches!(operation.action, Action::Write { outcome: WriteOutcome::Unknown, .. });
        if has_failed
            && CLIENTS.get(operation.client_index).is_none_or(|spec| spec.timeout == LONG_TIMEOUT)
            && !rounds.iter().any(|round| round.permits_failure(operation))
        {
            let round = rounds.iter().rfind(|it| it.degraded_period.start < operation.end_time);
            let description = round.map_or("no fault", |round| &round.description);
            return Err(format!("availability: failure during {description}: {operation:?}"));
        }
    }
    Ok(())
}
