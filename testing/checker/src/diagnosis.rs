//! Checks sizes and bytes, and names the cause of a mismatch by replaying with one rule relaxed.

use crate::replay::{Mismatch, replay_schedule};
use crate::schedule::{Domain, build_schedule, compute_domains};
use crate::{Operation, Violation, ViolationKind, WriteOutcome};

/// The latest acknowledged writes before a mismatch that are each tried as its cause.
const MAX_LOST_WRITE_CANDIDATES: usize = 64;

fn build_violation(operations: &[&Operation], mismatch: Mismatch) -> Violation {
    let kind =
        if mismatch.is_search_complete { mismatch.kind } else { ViolationKind::SearchLimitReached };
    Violation::new(kind, mismatch.description, &[operations[mismatch.event.operation_index]])
}

/// Checks that one sequence of versions explains every size and byte.
pub(crate) fn check_contents(operations: &[&Operation]) -> Result<(), Violation> {
    let domains = compute_domains(operations, |_| false);
    let events = build_schedule(operations, &domains, |_| true);
    let Err(mismatch) = replay_schedule(operations, &events, true) else { return Ok(()) };
    let failed_event = mismatch.event;
    let mut violation = build_violation(operations, mismatch);
    if !matches!(violation.kind, ViolationKind::WrongData | ViolationKind::WrongSize) {
        return Err(violation);
    }
    let is_explained_by = |domains: &[Domain]| {
        let mut events = build_schedule(operations, domains, |_| true);
        events.retain(|event| event.version <= failed_event.version);
        replay_schedule(operations, &events, true).is_ok()
    };
    let is_refusal =
        |outcome: &WriteOutcome| matches!(outcome, WriteOutcome::Refused | WriteOutcome::Deleted);
    if is_explained_by(&compute_domains(operations, is_refusal)) {
        violation.kind = ViolationKind::RefusedWriteApplied;
    } else if is_explained_by(&compute_domains(operations, |_| true)) {
        violation.kind = ViolationKind::ConflictingWriteApplied;
    } else {
        let is_candidate = |index: &usize| {
            *index != failed_event.operation_index
                && matches!(domains[*index], Domain::Exactly(version) if version <= failed_event.version)
        };
        let is_lost = |index: &usize| {
            let mut domains = domains.clone();
            domains[*index] = Domain::Never;
            is_explained_by(&domains)
        };
        if let Some(index) = (0..operations.len())
            .rev()
            .filter(is_candidate)
            .take(MAX_LOST_WRITE_CANDIDATES)
            .find(is_lost)
        {
            violation.kind = ViolationKind::LostWrite;
            violation.operations.push(operations[index].clone());
        }
    }
    Err(violation)
}

/// Checks that each read by itself shows some sequence of writes that began before it ended.
pub(crate) fn check_integrity(operations: &[&Operation]) -> Result<(), Violation> {
    let strict_domains = compute_domains(operations, |_| false);
    if replay_schedule(operations, &build_schedule(operations, &strict_domains, |_| true), true)
        .is_ok()
    {
        return Ok(());
    }
    for (read_index, read) in operations.iter().enumerate() {
        if read.get_returned_read().is_none() {
            continue;
        }
        // After a fork, a write can hold a version on one side and be retried at a later version
        // on the other. That is rare and makes the search far larger, so it is tried second.
        let replay_read = |allows_retries: bool| {
            let compute_domain = |operation: &&Operation| match operation.get_write() {
                Some(write) if operation.get_earliest_start() <= read.get_latest_end() => {
                    match (write.base_version, operation.get_acknowledgement()) {
                        (Some(base), _) => Domain::Possibly(base.saturating_add(1)),
                        (None, Some((version, _))) if !allows_retries => Domain::Possibly(version),
                        _ if write.is_rejected() && !allows_retries => Domain::Never,
                        _ => Domain::From(1),
                    }
                }
                _ => Domain::Never,
            };
            let domains: Vec<_> = operations.iter().map(compute_domain).collect();
            replay_schedule(
                operations,
                &build_schedule(operations, &domains, |index| index == read_index),
                false,
            )
        };
        replay_read(false)
            .or_else(|_| replay_read(true))
            .map_err(|mismatch| build_violation(operations, mismatch))?;
    }
    Ok(())
}
